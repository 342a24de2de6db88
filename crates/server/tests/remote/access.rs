//! Tokens, roles and TLS.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anabranch_base::{ErrorCode, Record, decode_prefix};
use anabranch_history::{EntryReference, TimelineQuery, TracedMerge};
use anabranch_migrate::MigrationFile;
use anabranch_protocol::{
    BranchPath, Change, CloneId, Credentials, DEFAULT_BRANCH, DatabaseId, Failure, Fence, Request,
    Role, RootId, TokenHash, TraceRequest, TracedWork,
};
use anabranch_server::Limits;
use anabranch_server::testing::TestCluster;
use anabranch_store::{ChunkHash, PackedChunks};
use anabranch_table::{ChainHash, SchemaVersion};
use anabranch_transport::{BlockingConnection, ConnectOptions, TransportError};
use anabranch_tree::{PathQuery, PathTarget};
use strum::EnumCount;

use crate::clone::TestClone;
use crate::{DATABASE, create_client, create_tracker, wait_until};

/// Returns each kind of request with the weakest role that may make it. None changes the cluster.
pub fn list_requests(clone: &TestClone) -> Vec<(Role, Request)> {
    use Request as R;
    let path = || BranchPath { database: DATABASE.into(), branch: DEFAULT_BRANCH.into() };
    let (database, address) = (|| DATABASE.to_owned(), String::new);
    let (version, chain_hash, id) = (SchemaVersion(1), ChainHash([1; 32]), DatabaseId([1; 32]));
    let migration = MigrationFile { version, name: "a".into(), text: "DROP TABLE issues;".into() };
    let commit = clone.commit(
        "INSERT INTO issues (id, title) VALUES (-1, 'a'); UPDATE issues SET views = views + 1;
         DELETE FROM issues WHERE id = 2",
    );
    let reads = [
        R::Sync(path(), Box::new(clone.create_request(&[]))),
        R::GetEntries { path: path(), first: 1, last: 1 },
        R::GetBranch { path: path(), version: Some(version), oldest_version: None },
        R::GetChunks { hashes: vec![ChunkHash([1; 32])], lease: None },
        R::GetMigrations { path: path(), after: SchemaVersion(0) },
        R::PollUpgrade { path: path(), chain_hash, store_timeout: None },
        R::GetDatabaseStatus { database: database() },
        R::ListClones { database: database() },
        R::GetBackup { database: database() },
        R::ReadFeed(path(), Box::default()),
        R::GetClusterStatus,
        R::GetNodeStatus,
        R::ListMembers,
        R::Relay {
            leader_address: address(),
            request: R::GetNodeStatus.to_record().into(),
            follows_failure: false,
        },
        R::GetFence { deleted_branch: Some(path()) },
        R::GetRoot { path: path(), history: Default::default(), request: Default::default() },
        R::GetPaths {
            database: database(),
            roots: vec![RootId::new(DEFAULT_BRANCH, &clone.branch)],
            queries: vec![PathQuery::new(ChunkHash([1; 32]), PathTarget::Rank(1))],
        },
        R::Trace {
            path: path(),
            request: Box::new(TraceRequest {
                work: TracedWork::Merge(TracedMerge {
                    entry: clone.branch.get_tip(),
                    versions: (version, version),
                    commits: vec![commit.clone()],
                }),
                known_chunks: vec![1],
            }),
        },
        R::ScanTimeline {
            path: path(),
            entry: clone.branch.get_tip(),
            queries: vec![TimelineQuery { subject: "G".into(), first_position: 0 }],
        },
    ];
    let writes = [
        R::Sync(path(), Box::new(clone.create_request(&[commit]))),
        R::FindMissingChunks { hashes: vec![ChunkHash([1; 32])] },
        R::PutChunks { chunks: PackedChunks::pack(&[anabranch_store::Chunk::new(&[], b"abc")]) },
        R::SettleCommits { path: path(), clone: CloneId([1; 32]), push_epoch: 0, commits: vec![] },
        R::Change(
            Fence::default(),
            Change::CreateBranch {
                id: anabranch_protocol::BranchId([1; 8]),
                path: path(),
                source: DEFAULT_BRANCH.into(),
                entry: EntryReference::default(),
            },
        ),
        R::Change(
            Fence::default(),
            Change::RecoverBranch {
                id: anabranch_protocol::BranchId([1; 8]),
                path: path(),
                source: DEFAULT_BRANCH.into(),
                entry: EntryReference::default(),
            },
        ),
        R::Change(Fence::default(), Change::DeleteBranch { path: path() }),
    ];
    let administration = [
        R::Change(
            Fence::default(),
            Change::StartUpgrade {
                path: path(),
                history: Default::default(),
                migration,
                chain_hash,
                should_switch: true,
            },
        ),
        R::Change(Fence::default(), Change::CancelUpgrade { path: path() }),
        R::Change(
            Fence::default(),
            Change::RetireVersion { path: path(), version, is_forced: false },
        ),
        R::Change(Fence::default(), Change::CreateDatabase { database: database(), id }),
        R::Change(Fence::default(), Change::RecoverDatabase { database: database(), id }),
        R::Change(Fence::default(), Change::DeleteDatabase { database: database(), id }),
        R::Change(Fence::default(), Change::SetFrozen { database: database(), is_frozen: false }),
        R::Change(
            Fence::default(),
            Change::RestoreDatabase { database: database(), root: ChunkHash([1; 32]) },
        ),
        R::Change(Fence::default(), Change::AddNode { address: address(), is_voter: false }),
        R::Change(Fence::default(), Change::RemoveNode { address: address() }),
        R::Change(
            Fence::default(),
            Change::CreateToken {
                hash: TokenHash([1; 32]),
                role: Role::Read,
                name: "a".into(),
                lifetime_seconds: None,
                restrictions: Default::default(),
            },
        ),
        R::Change(
            Fence::default(),
            Change::ForgetClones { database: database(), inactive_for: Duration::MAX },
        ),
        R::ListTokens,
        R::Change(Fence::default(), Change::RevokeToken { id: 99 }),
    ];
    let reads = reads.map(|request| (Role::Read, request)).into_iter();
    let writes = writes.map(|request| (Role::Write, request));
    reads.chain(writes).chain(administration.map(|request| (Role::Admin, request))).collect()
}

pub fn connect(cluster: &TestCluster, index: usize, token: &str) -> BlockingConnection {
    let options = ConnectOptions { silence_timeout: TIMEOUT, ..ConnectOptions::new(token) };
    let address = &cluster.get_report().nodes[index].address;
    BlockingConnection::connect(address, &options, Instant::now() + TIMEOUT).unwrap()
}

const TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the class of the failure, if the node answers with one.
pub fn send(
    connection: &mut BlockingConnection,
    request: &[u8],
) -> Result<Option<ErrorCode>, TransportError> {
    let response = connection.call(request, Instant::now() + TIMEOUT)?;
    let result: Result<(), Failure> = decode_prefix("response", &response).unwrap();
    Ok(result.err().map(|failure| failure.get_code()))
}

/// Gives `request` a current fence if it is a change.
pub fn renew_fence(
    connection: &mut BlockingConnection,
    request: &mut Request,
) -> Result<(), Failure> {
    if let Request::Change(fence, change) = request {
        let request = Request::GetFence { deleted_branch: change.get_deleted_branch().cloned() };
        let response = connection.call(&request.to_record(), Instant::now() + TIMEOUT).unwrap();
        *fence = decode_prefix::<Result<_, Failure>>("response", &response).unwrap()?;
    }
    Ok(())
}

#[test]
fn every_call_refuses_missing_wrong_revoked_expired_and_too_weak_tokens() {
    let cluster = TestCluster::start(3);
    let clone = create_tracker(&cluster);
    let create_token = |role, lifetime| clone.client.create_token(role, "test", lifetime).unwrap();
    let (revoked, record) = create_token(Role::Admin, None);
    clone.client.revoke_token(record.id).unwrap();
    let node_directory = cluster.get_report().nodes[0].config_file.with_file_name("");
    let node_credential = std::fs::read_to_string(node_directory.join("node.credential")).unwrap();
    let mut tokens = vec![
        (String::new(), None),
        ("anb_wrong".into(), None),
        (node_credential.trim().into(), None),
        (revoked, None),
        (create_token(Role::Admin, Some(Duration::ZERO)).0, None),
    ];
    tokens
        .extend([Role::Read, Role::Write, Role::Admin].map(|r| (create_token(r, None).0, Some(r))));

    let requests = list_requests(&clone);
    let names: BTreeSet<_> = requests.iter().map(|(_, request)| request.get_name()).collect();
    assert_eq!(names.len(), Request::COUNT - 1 + Change::COUNT);
    for (index, (token, role)) in (0..3).flat_map(|index| tokens.iter().map(move |t| (index, t))) {
        for (required_role, request) in &requests {
            // A node without contact to the leader cannot know that a token is invalid.
            let mut code = None;
            wait_until("the node answers", || {
                let result = send(&mut connect(&cluster, index, token), &request.to_record());
                code = result.unwrap_or_else(|error| Some(error.get_code()));
                code != Some(ErrorCode::Unavailable) || *role >= Some(*required_role)
            });
            let is_refused = code == Some(ErrorCode::Unauthorized);
            assert_eq!(
                is_refused,
                *role < Some(*required_role),
                "{role:?}: {}",
                request.get_name()
            );
        }
    }
}

#[test]
fn revocation_closes_open_connections_on_every_node() {
    let cluster = TestCluster::start(3);
    let admin = cluster.create_client(DATABASE);
    let (token, record) = admin.create_token(Role::Read, "agent", None).unwrap();
    let request = Request::GetNodeStatus.to_record();
    let mut connections: Vec<_> = (0..3).map(|index| connect(&cluster, index, &token)).collect();
    connections
        .iter_mut()
        .for_each(|connection| assert_eq!(send(connection, &request).unwrap(), None));
    admin.revoke_token(record.id).unwrap();
    for connection in &mut connections {
        wait_until("the connection is closed", || send(connection, &request).is_err());
    }
    assert!(admin.list_tokens().unwrap()[1].is_revoked);
}

#[test]
fn last_admin_token_cannot_be_revoked() {
    let cluster = TestCluster::start(1);
    let first = cluster.create_client(DATABASE);
    assert_eq!(first.revoke_token(1).unwrap_err().get_code(), ErrorCode::Usage);
    let (token, _) = first.create_token(Role::Admin, "second", None).unwrap();
    create_client(cluster.get_url(DATABASE), &Credentials::from_token(token))
        .revoke_token(1)
        .unwrap();
    assert_eq!(first.list_tokens().unwrap_err().get_code(), ErrorCode::Unauthorized);
}

#[test]
fn tls_cluster_is_trusted_only_through_its_own_authority() {
    let mut cluster = TestCluster::start_with(3, true, Limits::default());
    let mut clone = create_tracker(&cluster);
    clone.write("INSERT INTO issues (id) VALUES (1)");
    let other = TestCluster::start_with(1, true, Limits::default());
    let credentials =
        Credentials { token: cluster.get_credentials().token, ..other.get_credentials() };
    let error = create_client(cluster.get_url(DATABASE), &credentials).list_tokens().unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::Unauthorized);

    let replica = cluster.create_node();
    cluster.start_node(replica);
    clone.client.add_node(&cluster.get_report().nodes[replica].address, false).unwrap();
    let copy = TestClone::download(crate::create_node_client(&cluster, replica), None);
    assert_eq!(copy.compute_root_hash(), clone.compute_root_hash());
}
