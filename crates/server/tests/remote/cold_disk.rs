//! Pushes whose rows are not in the page cache.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use anabranch_history::Commit;
use anabranch_protocol::{PushStatus, UpgradeState};
use anabranch_server::Limits;
use anabranch_server::testing::{ColdDisk, TestCluster};

use crate::clone::TestClone;
use crate::damage::read_metric;
use crate::{
    clone_tracker, create_client, create_node_client, create_tracker, format_bulk_insert,
    wait_until,
};

const PUSH_COUNT: usize = 24;
const MIGRATION: &str = "
    ALTER TABLE issues ADD COLUMN length INTEGER;
    UPDATE issues SET length = length(title)";

#[derive(Clone, Copy, PartialEq)]
enum Rollout {
    None,
    Staged,
    Switched,
}

struct ColdRemote {
    cluster: TestCluster,
    disk: Arc<ColdDisk>,
    admin: TestClone,
    /// Each commit writes a leaf of its own.
    pushes: Vec<(TestClone, Commit)>,
}

fn start_cold_remote(rollout: Rollout) -> ColdRemote {
    let cluster = TestCluster::start_with(1, false, Limits { cache_mib: 0, ..Limits::default() });
    let mut admin = create_tracker(&cluster);
    admin.write(&format_bulk_insert(1, 50_000));
    let mut pushes = Vec::from_iter((1..=2 * PUSH_COUNT).map(|index| {
        let clone = clone_tracker(&cluster);
        let id = index * 1000;
        let commit =
            clone.commit(&format!("UPDATE issues SET title = title || '!' WHERE id = {id}"));
        (clone, commit)
    }));
    match rollout {
        Rollout::None => {}
        Rollout::Staged => {
            assert!(matches!(admin.request_upgrade(MIGRATION, false), Ok(UpgradeState::Staged)));
        }
        Rollout::Switched => admin.upgrade(MIGRATION),
    }
    pushes.iter_mut().filter(|_| rollout == Rollout::Switched).for_each(|it| it.0.migrate());
    let disk = cluster.simulate_cold_disk(0);
    ColdRemote { cluster, disk, admin, pushes }
}

fn push_commit((clone, commit): &mut (TestClone, Commit)) {
    assert!(matches!(clone.push(commit), PushStatus::Accepted(_)));
}

/// Sends half of the pushes one after the other, and the others at once while the disk answers no read.
fn check_cold_pushes(rollout: Rollout) {
    const WARM_WRITE: &str = "UPDATE issues SET views = views + 1 WHERE id = 1";
    let ColdRemote { cluster, disk, mut admin, mut pushes } = start_cold_remote(rollout);
    let (earlier, concurrent) = pushes.split_at_mut(PUSH_COUNT);
    admin.write(WARM_WRITE);
    earlier.iter_mut().for_each(push_commit);
    admin.write(WARM_WRITE);
    let read_counts = || {
        ["deferred_pushes_total", "merge_disk_reads_total"].map(|it| read_metric(&cluster, 0, it))
    };
    let [deferred_count, read_count] = read_counts();
    std::thread::scope(|scope| {
        let _guard = disk.block_reads();
        concurrent.iter_mut().for_each(|push| drop(scope.spawn(|| push_commit(push))));
        wait_until("all pushes read the disk at once", || disk.count_waiting_reads() >= PUSH_COUNT);
        // They have not entered a round, and they delay no other push.
        admin.write(WARM_WRITE);
        assert_eq!(read_counts(), [deferred_count, read_count]);
    });
    if rollout != Rollout::Switched {
        assert_eq!(read_metric(&cluster, 0, "prepared_pushes_total"), 1, "only the import");
        admin.upgrade(MIGRATION);
    }
    admin.pull();
    let query = "SELECT count(*) FROM issues WHERE title LIKE '%!' AND length = length(title)";
    assert_eq!(admin.query_integer(query), 2 * PUSH_COUNT as i64);
}

#[test]
fn cold_pushes_wait_for_the_disk_together_and_outside_the_rounds() {
    check_cold_pushes(Rollout::None);
}

#[test]
fn cold_pushes_to_a_staged_version_wait_for_the_disk_together() {
    check_cold_pushes(Rollout::Staged);
}

#[test]
fn cold_late_pushes_wait_for_the_disk_together_and_outside_their_queue() {
    check_cold_pushes(Rollout::Switched);
}

#[test]
fn cold_pushes_on_a_fast_disk_are_merged_once() {
    for rollout in [Rollout::None, Rollout::Staged] {
        let ColdRemote { cluster, disk, mut admin, mut pushes } = start_cold_remote(rollout);
        disk.set_fast(true);
        let read_counts = || {
            ["deferred_pushes_total", "rehearsal_seconds_count"]
                .map(|name| read_metric(&cluster, 0, name))
        };
        // This loads the internal nodes, which a real node preloads.
        admin.write("UPDATE issues SET views = views + 1 WHERE id = 1");
        let initial_counts = read_counts();
        pushes.iter_mut().for_each(push_commit);
        assert_eq!(read_counts(), initial_counts);
        admin.pull();
        let query = "SELECT count(*) FROM issues WHERE title LIKE '%!'";
        assert_eq!(admin.query_integer(query), 2 * PUSH_COUNT as i64);
    }
}

#[test]
fn pushes_are_no_longer_rehearsed_once_their_rows_are_cached() {
    let ColdRemote { cluster, mut admin, mut pushes, .. } = start_cold_remote(Rollout::None);
    pushes.iter_mut().for_each(push_commit);
    let mut count_rehearsals = |push_count| {
        for _ in 0..push_count {
            admin.write("UPDATE issues SET views = views + 1 WHERE id = 1");
        }
        read_metric(&cluster, 0, "rehearsal_seconds_count")
    };
    assert_eq!(count_rehearsals(150), count_rehearsals(20));
}

#[test]
fn leader_propagates_a_staged_version_only_in_its_rounds() {
    let ColdRemote { cluster, mut pushes, .. } = start_cold_remote(Rollout::Staged);
    let count_propagations = || read_metric(&cluster, 0, "propagation_seconds_count");
    let initial_count = count_propagations();
    for push in &mut pushes[..8] {
        push_commit(push);
        wait_until("the build follows the head", || cluster.are_builds_current(0));
    }
    assert_eq!(count_propagations(), initial_count);
}

/// The blocked disk stands for the time that a follower takes to build the indexes of a bulk commit.
#[test]
#[should_panic(expected = "the follower has not answered for another database")]
fn follower_answers_reads_of_other_databases_while_it_replays_a_bulk_commit() {
    let cluster = TestCluster::start_with(3, false, Limits { cache_mib: 0, ..Limits::default() });
    let mut admin = create_tracker(&cluster);
    admin.write(&format_bulk_insert(1, 50_000));
    cluster.create_client("other").create_database().unwrap();
    let follower = (cluster.wait_until_serving() + 1) % 3;
    let url = create_node_client(&cluster, follower).get_url().with_database("other").unwrap();
    let client = Arc::new(create_client(url, &cluster.get_credentials()));
    let disk = cluster.simulate_cold_disk(follower);
    TestClone::download(client.clone(), None);

    let guard = disk.block_reads();
    // The blocked disk alone delays no download.
    TestClone::download(client.clone(), None);
    admin.write("UPDATE issues SET title = title || '!'");
    wait_until("the follower replays the bulk commit", || disk.count_waiting_reads() > 0);
    let (sender, receiver) = mpsc::channel();
    let reader = std::thread::spawn(move || {
        TestClone::download(client, None);
        sender.send(())
    });
    let has_answered = receiver.recv_timeout(Duration::from_secs(3)).is_ok();
    drop(guard);
    reader.join().unwrap().unwrap();
    assert!(has_answered, "the follower has not answered for another database");
}
