//! Attempts of changes that arrive after their commands have ended, and changes during a freeze.

use anabranch_base::{ErrorCode, Record};
use anabranch_migrate::{MigrationFile, compute_chain_hash};
use anabranch_protocol::{
    BranchPath, Change, DEFAULT_BRANCH, DatabaseId, ExpectedHistory, Fence, Request, Role,
    UpgradeState,
};
use anabranch_server::testing::TestCluster;
use anabranch_table::SchemaVersion;

use crate::access::{connect, renew_fence, send};
use crate::clone::TestClone;
use crate::{DATABASE, clone_tracker, create_tracker};

const SUPERSEDED: Option<ErrorCode> = Some(ErrorCode::Unavailable);
const DELETION: &str = "DELETE FROM issues;";

/// Returns an attempt of `change` as its sender would encode it now.
fn create_attempt(cluster: &TestCluster, change: Change) -> Vec<u8> {
    let mut request = Request::Change(Fence::default(), change);
    let token = cluster.get_credentials().token;
    renew_fence(&mut connect(cluster, cluster.wait_until_serving(), &token), &mut request).unwrap();
    request.to_record()
}

fn deliver_attempt(cluster: &TestCluster, attempt: &[u8]) -> Option<ErrorCode> {
    // This read waits until the leader accepts changes.
    cluster.create_client(DATABASE).list_clones().ok();
    let token = cluster.get_credentials().token;
    send(&mut connect(cluster, cluster.wait_until_serving(), &token), attempt).unwrap()
}

fn create_path(branch: &str) -> BranchPath {
    BranchPath { database: DATABASE.into(), branch: branch.into() }
}

fn create_upgrade(clone: &TestClone, history: ExpectedHistory) -> Change {
    let migration =
        MigrationFile { version: SchemaVersion(2), name: "test".into(), text: DELETION.into() };
    let chain_hash = compute_chain_hash(&clone.branch.get_chain_hash(), &migration).unwrap();
    let path = create_path(DEFAULT_BRANCH);
    Change::StartUpgrade { path, history, migration, chain_hash, should_switch: true }
}

#[test]
fn deletion_removes_neither_a_later_branch_nor_a_later_push() {
    let mut cluster = TestCluster::start(1);
    let mut clone = create_tracker(&cluster);
    let (client, start) = (cluster.create_client(DATABASE), clone.branch.get_tip());
    let deletion = || Change::DeleteBranch { path: create_path("task") };
    client.create_branch("task", DEFAULT_BRANCH, start).unwrap();
    let [repeated, abandoned] = [(); 2].map(|()| create_attempt(&cluster, deletion()));
    assert_eq!(deliver_attempt(&cluster, &repeated), None);
    client.create_branch("task", DEFAULT_BRANCH, start).unwrap();
    cluster.stop_node(0);
    cluster.start_node(0);
    assert_eq!(deliver_attempt(&cluster, &repeated), None);
    assert_eq!(deliver_attempt(&cluster, &abandoned), SUPERSEDED);

    let abandoned = create_attempt(&cluster, deletion());
    clone.branch_name = "task".into();
    clone.write("INSERT INTO issues (id) VALUES (1)");
    assert_eq!(deliver_attempt(&cluster, &abandoned), SUPERSEDED);
    assert_eq!(client.get_database_status().unwrap().branches[1].commit_count, 1);

    // After several renewals, a client omits the tip of a branch that keeps receiving pushes.
    let Ok(Request::Change(fence, change)) = Request::from_record(&abandoned) else { panic!() };
    let attempt = Request::Change(Fence { deleted_tip: None, ..fence }, change).to_record();
    assert_eq!(deliver_attempt(&cluster, &attempt), None);
    assert_eq!(client.get_database_status().unwrap().branches.len(), 1);
}

#[test]
fn no_change_undoes_a_later_one_of_its_subject() {
    let mut cluster = TestCluster::start(1);
    let replica = cluster.create_node();
    let address = cluster.get_report().nodes[replica].address.clone();
    let (clone, client) = (create_tracker(&cluster), cluster.create_client(DATABASE));
    let check = |delayed: Change, make_later_change: &dyn Fn()| {
        let attempt = create_attempt(&cluster, delayed.clone());
        make_later_change();
        assert_eq!(deliver_attempt(&cluster, &attempt), SUPERSEDED, "{delayed:?}");
    };
    let (path, entry) = (create_path("task"), clone.branch.get_tip());
    check(
        Change::CreateBranch {
            path,
            source: DEFAULT_BRANCH.into(),
            entry,
            id: anabranch_protocol::BranchId([1; 8]),
        },
        &|| {
            client.delete_branch("task").unwrap();
        },
    );
    check(create_upgrade(&clone, ExpectedHistory::default()), &|| {
        client.cancel_upgrade(DEFAULT_BRANCH).unwrap();
    });
    check(Change::CancelUpgrade { path: create_path(DEFAULT_BRANCH) }, &|| {
        clone.request_upgrade(DELETION, false).unwrap();
    });
    check(Change::SetFrozen { database: DATABASE.into(), is_frozen: false }, &|| {
        client.set_frozen(true).unwrap();
    });
    let status = client.get_database_status().unwrap();
    let [main] = &status.branches[..] else { panic!("{status:?}") };
    assert!(status.is_frozen && main.upgrade.as_ref().unwrap().state == UpgradeState::Staged);

    check(Change::RemoveNode { address: address.clone() }, &|| {
        client.add_node(&address, false).unwrap();
    });
    check(Change::AddNode { address: address.clone(), is_voter: true }, &|| {
        client.remove_node(&address).unwrap();
    });
    check(Change::RevokeToken { id: 1 }, &|| {
        client.create_token(Role::Admin, "second", None).unwrap();
    });
    check(Change::CreateDatabase { database: DATABASE.into(), id: status.id }, &|| {
        client.delete_database(status.id).unwrap();
    });
    let cluster_status = client.get_cluster_status().unwrap();
    assert_eq!((cluster_status.nodes.len(), cluster_status.databases.len()), (1, 0));
}

#[test]
fn refusal_is_final_and_other_subjects_supersede_nothing() {
    let cluster = TestCluster::start(1);
    let (mut admin, mut old) = (create_tracker(&cluster), clone_tracker(&cluster));
    old.pull();
    admin.upgrade(DELETION);
    let (path, version) = (create_path(DEFAULT_BRANCH), SchemaVersion(1));
    let retirement = || Change::RetireVersion { path: path.clone(), version, is_forced: false };
    let refused = create_attempt(&cluster, retirement());
    assert_eq!(deliver_attempt(&cluster, &refused), Some(ErrorCode::Usage));
    old.migrate();
    assert_eq!(deliver_attempt(&cluster, &refused), SUPERSEDED);

    let current = create_attempt(&cluster, retirement());
    cluster.create_client("other").create_database().unwrap();
    admin.client.delete_branch("task").unwrap();
    assert_eq!(deliver_attempt(&cluster, &current), None);
    let status = admin.client.get_database_status().unwrap();
    assert_eq!(status.branches[0].first_live_version, SchemaVersion(2));
}

#[test]
fn concurrent_changes_of_one_subject_all_succeed() {
    let cluster = TestCluster::start(1);
    let client = cluster.create_client(DATABASE);
    std::thread::scope(|scope| {
        for _ in 0..32 {
            scope.spawn(|| client.create_token(Role::Read, "reader", None).unwrap());
        }
    });
    assert_eq!(client.list_tokens().unwrap().len(), 33);
}

#[test]
fn upgrade_needs_the_history_of_its_sender() {
    let cluster = TestCluster::start(1);
    let clone = create_tracker(&cluster);
    let mut lost_entry = clone.branch.get_tip();
    lost_entry.index += 1;
    for history in [
        ExpectedHistory { database_id: None, entry: Some(lost_entry) },
        ExpectedHistory { database_id: Some(DatabaseId([1; 32])), entry: None },
    ] {
        let attempt = create_attempt(&cluster, create_upgrade(&clone, history));
        assert_eq!(deliver_attempt(&cluster, &attempt), Some(ErrorCode::HistoryMismatch));
    }
    let main = clone.client.get_database_status().unwrap().branches.remove(0);
    assert_eq!((main.chain.len(), main.upgrade), (1, None));
}

#[test]
fn freeze_stops_upgrades_and_retirements() {
    let cluster = TestCluster::start(1);
    let mut clone = create_tracker(&cluster);
    clone.upgrade("ALTER TABLE issues ADD COLUMN owner TEXT;");
    clone.write("INSERT INTO issues (id) VALUES (1)");
    clone.client.set_frozen(true).unwrap();
    let frozen = clone.client.get_database_status().unwrap();
    let errors = [
        clone.request_upgrade(DELETION, true).unwrap_err(),
        clone.request_upgrade(DELETION, false).unwrap_err(),
        clone.client.retire_version(DEFAULT_BRANCH, SchemaVersion(1), true).unwrap_err(),
    ];
    assert_eq!(errors.map(|error| error.get_code()), [ErrorCode::Unavailable; 3]);
    assert_eq!(clone.client.get_database_status().unwrap(), frozen);
}

#[test]
fn running_upgrade_does_not_switch_after_a_freeze() {
    let cluster = TestCluster::start(1);
    let clone = create_tracker(&cluster);
    let attempt = create_attempt(&cluster, create_upgrade(&clone, ExpectedHistory::default()));
    let get_main = || clone.client.get_database_status().unwrap().branches.remove(0);
    assert_eq!(deliver_attempt(&cluster, &attempt), None);
    clone.client.set_frozen(true).unwrap();
    // On a slow machine, the switch can precede the freeze.
    let frozen_tip = get_main().tip;
    crate::wait_until("the upgrade has stopped", || {
        get_main().upgrade.is_none_or(|upgrade| upgrade.state == UpgradeState::Staged)
    });
    assert_eq!(get_main().tip, frozen_tip);
}
