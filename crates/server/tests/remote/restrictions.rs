//! Tokens that are restricted to a database, to branches or to an author.

use std::sync::Arc;
use std::time::Duration;

use anabranch_base::{ErrorCode, Record};
use anabranch_history::Commit;
use anabranch_protocol::{
    Credentials, DEFAULT_BRANCH, RemoteClient, Request, Role, RootId, TokenRestrictions,
};
use anabranch_server::testing::TestCluster;
use anabranch_store::{ChunkFetcher, ChunkHash, ChunkStore, MemoryStore};
use anabranch_tree::{PathQuery, PathTarget};

use crate::access::{connect, list_requests, send};
use crate::clone::TestClone;
use crate::{DATABASE, SCHEMA, create_client, create_tracker, format_bulk_insert};

const OTHER_DATABASE: &str = "other";

fn create_token(cluster: &TestCluster, restrictions: TokenRestrictions) -> String {
    let admin = cluster.create_client(DATABASE);
    admin.create_restricted_token(Role::Admin, "restricted", None, restrictions).unwrap().0
}

fn restrict_to_database(name: &str) -> TokenRestrictions {
    TokenRestrictions { database: Some(name.into()), ..Default::default() }
}

/// Returns a client whose admin token is restricted to the database `name`.
fn create_restricted_client(cluster: &TestCluster, name: &str) -> Arc<RemoteClient> {
    let credentials = Credentials::from_token(create_token(cluster, restrict_to_database(name)));
    Arc::new(create_client(cluster.get_url(name), &credentials))
}

/// Returns the names of the requests of [`list_requests`] that are refused, or else of the others.
fn select_requests(restrictions: TokenRestrictions, is_refused: bool) -> Vec<&'static str> {
    let cluster = TestCluster::start(1);
    let clone = create_tracker(&cluster);
    let mut connection = connect(&cluster, 0, &create_token(&cluster, restrictions));
    let mut requests = list_requests(&clone);
    let (leader_address, request) = (String::new(), requests[0].1.to_record().into());
    requests.push((Role::Read, Request::Relay { leader_address, request, follows_failure: false }));
    requests.retain(|(_, request)| {
        let code = send(&mut connection, &request.to_record()).unwrap();
        (code == Some(ErrorCode::Unauthorized)) == is_refused
    });
    let mut names = Vec::from_iter(requests.iter().map(|(_, request)| request.get_name()));
    names.sort();
    names.dedup();
    names
}

/// A new request belongs in this list only if its handler omits the other databases, as tested below.
#[test]
fn token_of_another_database_makes_only_the_requests_that_are_filtered() {
    assert_eq!(
        select_requests(restrict_to_database(OTHER_DATABASE), false),
        [
            "FindMissingChunks",
            "GetChunks",
            "GetClusterStatus",
            "GetNodeStatus",
            "ListMembers",
            "PutChunks",
            "Relay"
        ]
    );
}

#[test]
fn restrictions_refuse_exactly_the_writes_beyond_them() {
    let cluster_changes = ["AddNode", "CreateToken", "ListTokens", "RemoveNode", "RevokeToken"];
    let database_changes = [
        "DeleteDatabase",
        "ForgetClones",
        "RecoverDatabase",
        "RestoreDatabase",
        "SetFrozen",
        "Sync",
    ];
    let branch_changes = [
        "CancelUpgrade",
        "CreateBranch",
        "CreateDatabase",
        "DeleteBranch",
        "RecoverBranch",
        "RetireVersion",
        "StartUpgrade",
    ];
    let author = TokenRestrictions { author: Some("ada".into()), ..Default::default() };
    let branches = TokenRestrictions { branches: vec!["main-*".into()], ..Default::default() };
    for (restrictions, mut expected) in [
        (restrict_to_database(DATABASE), cluster_changes.to_vec()),
        (author, [&cluster_changes[..], &database_changes].concat()),
        (branches, [&cluster_changes[..], &database_changes, &branch_changes].concat()),
    ] {
        expected.sort();
        assert_eq!(select_requests(restrictions, true), expected);
    }
}

/// Returns the hashes on the path from the root of the commit's new tree to its last long value.
fn list_last_path(clone: &TestClone, commit: &Commit) -> Vec<ChunkHash> {
    let store = clone.history.get_nodes().get_chunk_store();
    let root = commit.list_trees().iter().max_by_key(|tree| tree.len()).unwrap().root_hash();
    let get_child = |hash: &ChunkHash| store.get_chunk(hash).unwrap().references().last().copied();
    std::iter::successors(root, get_child).collect()
}

fn write_long_rows(clone: &mut TestClone) -> Commit {
    let insert = format_bulk_insert(1, 12_000);
    clone.write(&format!(
        "{insert}; UPDATE issues SET body = printf('%100000d', 1) WHERE id = 12000"
    ))
}

#[test]
fn chunks_of_another_database_cannot_be_read_found_or_named() {
    let cluster = TestCluster::start(1);
    let mut owner = create_tracker(&cluster);
    owner.upgrade("ALTER TABLE issues ADD COLUMN body TEXT");
    let secret_commit = write_long_rows(&mut owner);
    let path = list_last_path(&owner, &secret_commit);
    let value = owner.history.get_nodes().get_chunk_store().get_chunk(path.last().unwrap());
    assert!(path.len() >= 3 && value.unwrap().bytes().len() > 100_000, "{path:?}");

    let client = create_restricted_client(&cluster, OTHER_DATABASE);
    client.create_database().unwrap();
    let mut outsider = TestClone::download(Arc::clone(&client), None);
    outsider.upgrade(SCHEMA);
    outsider.upgrade("ALTER TABLE issues ADD COLUMN body TEXT");
    let names = client.get_cluster_status().unwrap().databases.into_iter().map(|it| it.name);
    assert_eq!(Vec::from_iter(names), [OTHER_DATABASE]);
    // The owner's lease and its proofs are of no use to the other token.
    let insider = create_restricted_client(&cluster, DATABASE);
    insider.get_branch(DEFAULT_BRANCH, None).unwrap();
    for hash in path.iter().rev() {
        assert_eq!(insider.fetch_chunks(&[*hash]).unwrap()[0].hash(), *hash);
        assert_eq!(client.fetch_chunks(&[*hash]).unwrap_err().get_code(), ErrorCode::Missing);
    }

    let read_path = |client: &RemoteClient| {
        let root = client.get_root(DEFAULT_BRANCH, Default::default(), Default::default()).unwrap();
        let query = PathQuery::new(path[0], PathTarget::Rank(0));
        client.get_paths(&[RootId::new(DEFAULT_BRANCH, &root.branch)], &[query])
    };
    assert_eq!(read_path(&insider).unwrap()[0].hash(), path[0]);
    assert_eq!(read_path(&client).unwrap_err().get_code(), ErrorCode::RootExpired);

    // A commit that names the trees needs all of their chunks, even with a copy of the root.
    let content = anabranch_history::CommitContent {
        parents: vec![anabranch_history::Parent::Entry(outsider.branch.get_tip())],
        ..(*secret_commit).clone()
    };
    let (commits, source) = ([Commit::new(content)], MemoryStore::default());
    let root = owner.history.get_nodes().get_chunk_store().get_chunk(&path[0]).unwrap();
    source.put_chunks(std::slice::from_ref(&root)).unwrap();
    let token = create_token(&cluster, restrict_to_database(OTHER_DATABASE));
    let mut connection = connect(&cluster, 0, &token);
    let upload = Request::PutChunks { chunks: anabranch_store::PackedChunks::pack(&[root]) };
    assert_eq!(send(&mut connection, &upload.to_record()).unwrap(), None);
    let branch = anabranch_protocol::BranchPath {
        database: OTHER_DATABASE.into(),
        branch: DEFAULT_BRANCH.into(),
    };
    let push = Request::Sync(branch, Box::new(outsider.create_request(&commits)));
    assert_eq!(send(&mut connection, &push.to_record()).unwrap(), Some(ErrorCode::Unavailable));
    let error =
        client.sync(DEFAULT_BRANCH, outsider.create_request(&commits), &source).unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::Missing, "{error}");
    outsider.pull();
    assert_eq!(outsider.query_integer("SELECT count(*) FROM issues"), 0);

    // Whoever has the same rows can write and read them.
    write_long_rows(&mut outsider);
    assert_eq!(TestClone::download(client, None).compute_root_hash(), owner.compute_root_hash());
}

#[test]
fn bulk_update_with_a_restricted_token_uploads_only_its_new_chunks() {
    let cluster = TestCluster::start(1);
    create_tracker(&cluster).write(&format_bulk_insert(1, 200_000));
    let mut clone = TestClone::download(create_restricted_client(&cluster, DATABASE), None);
    let downloaded_length = clone.client.get_bytes_received();
    let sent_length = clone.client.get_bytes_sent();
    clone.write("UPDATE issues SET views = 1 WHERE id <= 11000");
    assert!(clone.client.get_bytes_sent() - sent_length < downloaded_length / 8);
}

#[test]
fn restrictions_survive_a_restart_and_a_restricted_admin_is_not_the_last_one() {
    let mut cluster = TestCluster::start(1);
    let restrictions = TokenRestrictions {
        branches: vec!["a/*".into(), "b".into()],
        author: Some("ada".into()),
        ..restrict_to_database(DATABASE)
    };
    create_token(&cluster, restrictions.clone());
    cluster.stop_node(0);
    cluster.start_node(0);
    let admin = cluster.create_client(DATABASE);
    assert_eq!(admin.list_tokens().unwrap()[1].restrictions, restrictions);
    assert_eq!(admin.revoke_token(1).unwrap_err().get_code(), ErrorCode::Usage);
    let error = admin.create_restricted_token(Role::Read, "", None, restrictions).unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::Usage);
}

#[test]
fn forgotten_clone_blocks_no_retirement_until_it_returns() {
    let cluster = TestCluster::start(3);
    let mut active = create_tracker(&cluster);
    let mut idle = crate::clone_tracker(&cluster);
    idle.pull();
    active.upgrade("ALTER TABLE issues ADD COLUMN body TEXT");
    let admin = Arc::clone(&active.client);
    let list_ids = || Vec::from_iter(admin.list_clones().unwrap().iter().map(|it| it.id));
    let retire = || admin.retire_version(DEFAULT_BRANCH, anabranch_table::SchemaVersion(1), false);
    admin.forget_clones(Duration::from_secs(3600)).unwrap();
    assert_eq!(list_ids().len(), 2);
    admin.forget_clones(Duration::ZERO).unwrap();
    assert_eq!(list_ids(), []);
    active.pull();
    assert_eq!(list_ids(), [active.id]);
    idle.pull();
    assert_eq!(retire().unwrap_err().get_code(), ErrorCode::Usage);
    admin.forget_clones(Duration::ZERO).unwrap();
    retire().unwrap();
}
