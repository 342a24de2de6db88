//! The work that the thread which merges all pushes does for an expensive one.

use std::sync::atomic::{AtomicBool, Ordering};

use anabranch_protocol::{BranchPath, DEFAULT_BRANCH, PushStatus, UpgradeState};
use anabranch_server::Limits;
use anabranch_server::testing::TestCluster;

use crate::clone::TestClone;
use crate::operations::fetch_page;
use crate::{
    DATABASE, clone_tracker, create_node_client, create_tracker, format_bulk_insert, wait_until,
};

const ROW_COUNT: u64 = 100_000;
/// The budget of a batch of one push, and what the operation that exceeds it may add.
const MAX_PUSH_WORK: u64 = 3000;
const RUNNING_TOTAL: &str = "
    ALTER TABLE issues ADD COLUMN total INTEGER;
    UPDATE issues SET total = sums.total
    FROM (SELECT id, count(*) OVER (ORDER BY id) AS total FROM issues) sums WHERE sums.id = issues.id";

fn read_metric(cluster: &TestCluster, index: usize, name: &str) -> u64 {
    let (page, prefix) = (fetch_page(cluster, index, "/metrics"), format!("anabranch_{name} "));
    page.lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok()).expect(name)
}

/// Returns the work of the sole node's merge thread during `action`.
fn count_merge_work(cluster: &TestCluster, action: impl FnOnce()) -> u64 {
    let initial_work = read_metric(cluster, 0, "merge_work_total");
    action();
    read_metric(cluster, 0, "merge_work_total") - initial_work
}

fn create_main_path() -> BranchPath {
    BranchPath { database: DATABASE.into(), branch: DEFAULT_BRANCH.into() }
}

#[test]
fn ordinary_push_needs_no_preparation_and_no_other_thread() {
    let cluster = TestCluster::start(1);
    let mut clone = create_tracker(&cluster);
    clone.write(&format_bulk_insert(1, ROW_COUNT));
    let work = count_merge_work(&cluster, || {
        drop(clone.write("UPDATE issues SET title = 'a' WHERE id = 7"))
    });
    assert!((1..1000).contains(&work), "{work}");
    assert_eq!(read_metric(&cluster, 0, "prepared_pushes_total"), 1);
    // A push finds the pipeline idle unless the record of its clone is being replicated.
    (0..20).for_each(|id| drop(clone.write(&format!("DELETE FROM issues WHERE id = {id} + 1"))));
    assert!(read_metric(&cluster, 0, "direct_rounds_total") >= 10);
}

#[test]
fn records_of_clones_are_updated_outside_the_rounds() {
    let cluster = TestCluster::start(1);
    let admin = create_tracker(&cluster);
    let work = count_merge_work(&cluster, || (0..20).for_each(|_| clone_tracker(&cluster).pull()));
    assert!(admin.client.list_clones().unwrap().len() >= 20);
    assert_eq!(work, 0);
}

#[test]
fn push_that_recomputes_a_staged_aggregate_leaves_the_merge_thread() {
    const TOTALS: &str = "
        CREATE TABLE totals (views INTEGER PRIMARY KEY, total INTEGER CHECK (total <= 100001));
        INSERT INTO totals SELECT views, count(*) FROM issues GROUP BY views";
    let cluster = TestCluster::start(1);
    let mut admin = create_tracker(&cluster);
    admin.write(&format_bulk_insert(1, ROW_COUNT));
    assert!(matches!(admin.request_upgrade(TOTALS, false), Ok(UpgradeState::Staged)));
    let work = count_merge_work(&cluster, || {
        admin.write("INSERT INTO issues (id) VALUES (0)");
        let excess = admin.commit("INSERT INTO issues (id) VALUES (-1)");
        assert!(matches!(admin.push(&excess), PushStatus::Conflicted(_)));
    });
    assert!(work < 2 * MAX_PUSH_WORK, "{work}");
    admin.upgrade(TOTALS);
    assert_eq!(admin.query_integer("SELECT total FROM totals"), ROW_COUNT as i64 + 1);
}

#[test]
fn late_commit_that_changes_many_rows_leaves_the_merge_thread() {
    let cluster = TestCluster::start(1);
    let mut admin = create_tracker(&cluster);
    admin.upgrade("CREATE TABLE projects (id INTEGER PRIMARY KEY, name TEXT)");
    admin.write(&format!(
        "INSERT INTO projects VALUES (0, 'old'); {}",
        format_bulk_insert(1, 20_000)
    ));
    let late = admin.commit("UPDATE projects SET name = 'new'");
    admin.upgrade(
        "ALTER TABLE issues ADD COLUMN project TEXT;
         UPDATE issues SET project = (SELECT name FROM projects WHERE id = issues.views)",
    );
    let work = count_merge_work(&cluster, || {
        assert!(matches!(admin.push(&late), PushStatus::Accepted(_)))
    });
    assert!(work < MAX_PUSH_WORK, "{work}");
    assert_eq!(admin.query_integer("SELECT count(*) FROM issues WHERE project = 'new'"), 20_000);
    assert_eq!(read_metric(&cluster, 0, "merge_syncs_total"), 0);
}

#[test]
fn late_pushes_beyond_their_bound_are_retried_and_leave_slots_to_other_pushes() {
    let limits = Limits { max_pending_push_count: 8, ..Limits::default() };
    let cluster = TestCluster::start_with(1, false, limits);
    let mut admin = create_tracker(&cluster);
    let clones = Vec::from_iter((0..5).map(|_| clone_tracker(&cluster)));
    admin.upgrade("ALTER TABLE issues ADD COLUMN body TEXT");
    let guard = cluster.block_preparations(0, &create_main_path(), "issues");
    let refusal_count = read_metric(&cluster, 0, "unavailable_total");
    std::thread::scope(|scope| {
        for (id, mut clone) in (1..).zip(clones) {
            scope.spawn(move || {
                let commit = clone.commit(&format!("INSERT INTO issues (id) VALUES ({id})"));
                clone.migrate();
                assert!(matches!(clone.push(&commit), PushStatus::Accepted(_)));
            });
        }
        wait_until("a late push is refused", || {
            read_metric(&cluster, 0, "unavailable_total") > refusal_count
        });
        admin.write("INSERT INTO issues (id) VALUES (0)");
        drop(guard);
    });
    admin.pull();
    assert_eq!(admin.query_integer("SELECT count(*) FROM issues"), 6);
}

#[test]
fn pushes_that_a_switch_holds_beyond_their_bound_are_retried_and_leave_slots_to_others() {
    let limits = Limits { max_pending_push_count: 8, ..Limits::default() };
    let cluster = TestCluster::start_with(1, false, limits);
    let mut admin = create_tracker(&cluster);
    let clones = Vec::from_iter((0..3).map(|_| clone_tracker(&cluster)));
    std::thread::scope(|scope| {
        // The switch queues behind this guard, and the pushes behind the switch.
        let guard = cluster.block_switch_lock(0, &create_main_path());
        let refusal_count = read_metric(&cluster, 0, "unavailable_total");
        scope.spawn(|| admin.upgrade("ALTER TABLE issues ALTER title TYPE INTEGER"));
        for (index, mut clone) in (1..).zip(clones) {
            scope.spawn(move || {
                (index * 1_000_000..).find(|id| {
                    let commit = clone.commit(&format!("INSERT INTO issues VALUES ({id}, '1', 0)"));
                    clone.push(&commit) == PushStatus::VersionMismatch
                })
            });
        }
        wait_until("a held push is refused", || {
            read_metric(&cluster, 0, "unavailable_total") > refusal_count
        });
        cluster.create_client("other").create_database().unwrap();
        drop(guard);
    });
}

#[test]
fn waiting_late_pushes_share_one_recomputation_and_a_conflict_refuses_only_its_push() {
    const PUSH_COUNT: u64 = 12;
    let cluster = TestCluster::start(1);
    let mut admin = create_tracker(&cluster);
    admin.write(&format_bulk_insert(1, 2000));
    let mut clones = Vec::from_iter((0..PUSH_COUNT).map(|_| clone_tracker(&cluster)));
    let mut commits = Vec::from_iter(
        clones
            .iter()
            .zip(5000..)
            .map(|(clone, id)| clone.commit(&format!("INSERT INTO issues (id) VALUES ({id})"))),
    );
    commits[5] = clones[5].commit("UPDATE issues SET title = 'late' WHERE id = 1");
    admin.write("UPDATE issues SET title = 'early' WHERE id = 1");
    admin.upgrade(RUNNING_TOTAL);
    clones.iter_mut().for_each(TestClone::migrate);
    let initial_index = admin.branch.get_tip().index;
    let statuses: Vec<_> = std::thread::scope(|scope| {
        let guard = cluster.block_preparations(0, &create_main_path(), "issues");
        let pushes = clones.iter_mut().zip(&commits);
        let threads = Vec::from_iter(pushes.map(|(clone, it)| scope.spawn(|| clone.push(it))));
        wait_until("all pushes wait", || read_metric(&cluster, 0, "pending_pushes") >= PUSH_COUNT);
        drop(guard);
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    for (index, status) in statuses.iter().enumerate() {
        assert_eq!(matches!(status, PushStatus::Accepted(_)), index != 5, "{index}: {status:?}");
    }
    admin.pull();
    // The first group was taken before the others arrived.
    assert!(admin.branch.get_tip().index <= initial_index + 2);
    assert_eq!(admin.query_integer("SELECT max(total) FROM issues"), 2011);
    assert_eq!(admin.query_integer("SELECT title = 'early' FROM issues WHERE id = 1"), 1);
}

#[test]
fn bulk_push_beside_other_commits_needs_no_sync_in_a_round_and_survives_a_crash() {
    let mut cluster = TestCluster::start_for_failover();
    let mut admin = create_tracker(&cluster);
    let mut writer = clone_tracker(&cluster);
    let readers =
        [0, 1, 2].map(|index| TestClone::download(create_node_client(&cluster, index), None));
    let sum_metric = |name| (0..3).map(|index| read_metric(&cluster, index, name)).sum::<u64>();
    let (is_finished, mut bulk_row_count) = (AtomicBool::new(false), 0);
    let written_count = std::thread::scope(|scope| {
        let writes = scope.spawn(|| {
            let ids = (1..).take_while(|_| !is_finished.load(Ordering::Relaxed));
            ids.map(|id| writer.write(&format!("INSERT INTO issues (id) VALUES (-{id})"))).count()
        });
        while sum_metric("carried_chunks_total") == 0 && bulk_row_count < 400_000 {
            admin.write(&format_bulk_insert(bulk_row_count + 1, bulk_row_count + 20_000));
            bulk_row_count += 20_000;
        }
        is_finished.store(true, Ordering::Relaxed);
        writes.join().unwrap() as u64
    });
    assert!(sum_metric("carried_chunks_total") > 0);
    assert_eq!(sum_metric("merge_syncs_total"), 0);

    (0..3).for_each(|index| cluster.kill_node(index));
    (0..3).for_each(|index| cluster.start_node(index));
    cluster.wait_until_serving();
    for (index, mut reader) in readers.into_iter().enumerate() {
        cluster.get_node(index).collect_garbage().unwrap();
        reader.pull();
        let row_count = reader.query_integer("SELECT count(*) FROM issues");
        assert_eq!(row_count as u64, bulk_row_count + written_count);
        assert_eq!(read_metric(&cluster, index, "repaired_chunks_total"), 0);
    }
}

#[test]
fn group_of_late_pushes_is_prepared_once_on_the_result_of_the_previous_one() {
    const CLONE_COUNT: u64 = 8;
    const PUSH_COUNT: u64 = 10;
    let cluster = TestCluster::start(3);
    let mut admin = create_tracker(&cluster);
    admin.write("INSERT INTO issues (id) VALUES (0)");
    let clones = Vec::from_iter((0..CLONE_COUNT).map(|_| clone_tracker(&cluster)));
    admin.upgrade("ALTER TABLE issues ADD COLUMN body TEXT");
    let sum_metric = |name| (0..3).map(|index| read_metric(&cluster, index, name)).sum::<u64>();
    let (initial_work, initial_pass_count) =
        (sum_metric("merge_work_total"), sum_metric("preparation_seconds_count"));
    std::thread::scope(|scope| {
        for (index, mut clone) in (0..).zip(clones) {
            scope.spawn(move || {
                let ids = index * PUSH_COUNT + 1..=(index + 1) * PUSH_COUNT;
                let insert = |id| clone.commit(&format!("INSERT INTO issues (id) VALUES ({id})"));
                let commits = Vec::from_iter(ids.map(insert));
                clone.migrate();
                for commit in commits {
                    assert!(matches!(clone.push(&commit), PushStatus::Accepted(_)));
                }
            });
        }
    });
    // Each round has adopted its preparation as it was.
    assert_eq!(sum_metric("merge_work_total"), initial_work);
    assert!(
        sum_metric("preparation_seconds_count") - initial_pass_count <= CLONE_COUNT * PUSH_COUNT
    );
    admin.pull();
    let row_count = admin.query_integer("SELECT count(*) FROM issues");
    assert_eq!(row_count as u64, CLONE_COUNT * PUSH_COUNT + 1);
}

#[test]
fn late_push_does_not_wait_for_the_preparation_of_unrelated_tables() {
    let cluster = TestCluster::start(1);
    let mut admin = create_tracker(&cluster);
    admin.upgrade("CREATE TABLE notes (id INTEGER PRIMARY KEY)");
    admin.write(&format_bulk_insert(1, 2000));
    let mut clone = clone_tracker(&cluster);
    let issue = clone.commit("INSERT INTO issues (id) VALUES (0)");
    let note = admin.commit("INSERT INTO notes VALUES (1)");
    admin.upgrade(RUNNING_TOTAL);
    clone.migrate();
    std::thread::scope(|scope| {
        let _guard = cluster.block_preparations(0, &create_main_path(), "issues");
        scope.spawn(|| assert!(matches!(clone.push(&issue), PushStatus::Accepted(_))));
        wait_until("the push waits", || read_metric(&cluster, 0, "pending_pushes") >= 1);
        assert!(matches!(admin.push(&note), PushStatus::Accepted(_)));
    });
    assert_eq!(
        clone.query_integer("SELECT max(total) + (SELECT count(*) FROM notes) FROM issues"),
        2002
    );
}

#[test]
fn only_bulk_entries_and_switches_of_a_large_branch_make_a_checkpoint_due() {
    let cluster = TestCluster::start(1);
    let mut admin = create_tracker(&cluster);
    admin.write(&format_bulk_insert(1, 20_000));
    assert_eq!(cluster.get_bulk_generation(0), 0);
    admin.write(&format_bulk_insert(20_001, 500_000));
    let generation = cluster.get_bulk_generation(0);
    admin.write("UPDATE issues SET title = 'a' WHERE id = 1");
    assert!(generation > 0 && cluster.get_bulk_generation(0) == generation);
    admin.upgrade("CREATE TABLE notes (id INTEGER PRIMARY KEY)");
    assert!(cluster.get_bulk_generation(0) > generation);
    wait_until("a checkpoint follows", || read_metric(&cluster, 0, "checkpoint_seconds_count") > 0);
}
