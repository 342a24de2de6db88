//! Restarts, lost and damaged disks, and garbage collection.

use std::path::Path;

use anabranch_base::ErrorCode;
use anabranch_protocol::{ClientOptions, NodeRole, RemoteClient};
use anabranch_server::Limits;
use anabranch_server::testing::TestCluster;

use crate::clone::TestClone;
use crate::damage::read_metric;
use crate::{
    DATABASE, clone_tracker, create_node_client, create_tracker, format_bulk_insert, wait_until,
};

fn create_frequent_checkpoint_limits() -> Limits {
    Limits { checkpoint_entry_count: 8, cache_mib: 0, ..Limits::default() }
}

fn start_with_frequent_checkpoints() -> TestCluster {
    TestCluster::start_for_failover_with(3, create_frequent_checkpoint_limits())
}

fn write_issues(clone: &mut TestClone, ids: std::ops::Range<i64>) {
    for id in ids {
        clone.write(&format!("UPDATE issues SET title = 'edited {id}' WHERE id = {id} * 97"));
    }
}

/// Downloads every chunk of the head from the node with `index`.
pub fn assert_node_has_head(cluster: &TestCluster, index: usize, expected: &TestClone) {
    let clone = TestClone::download(create_node_client(cluster, index), None);
    assert_eq!(clone.compute_root_hash(), expected.compute_root_hash());
}

#[test]
fn acknowledged_pushes_survive_rolling_and_total_restarts() {
    let mut cluster = start_with_frequent_checkpoints();
    let mut clone = create_tracker(&cluster);
    clone.write(&format_bulk_insert(1, 30_000));
    let stale = clone_tracker(&cluster).commit("UPDATE issues SET title = 'stale' WHERE id = 97");
    for round in 0..3 {
        let leader = cluster.wait_until_serving();
        cluster.stop_node(leader);
        write_issues(&mut clone, round * 30 + 1..round * 30 + 31);
        cluster.start_node(leader);
    }
    (0..3).for_each(|index| cluster.stop_node(index));
    (0..3).for_each(|index| cluster.start_node(index));
    (0..3).for_each(|index| assert_node_has_head(&cluster, index, &clone));
    // Only the checkpointed write index can show this conflict.
    assert!(matches!(clone.push(&stale), anabranch_protocol::PushStatus::Conflicted(_)));
}

#[test]
fn node_with_an_empty_disk_rejoins() {
    let mut cluster = start_with_frequent_checkpoints();
    let mut clone = create_tracker(&cluster);
    clone.write(&format_bulk_insert(1, 30_000));
    write_issues(&mut clone, 1..40);
    cluster.stop_node(0);
    std::fs::remove_dir_all(&cluster.get_report().nodes[0].data_directory).unwrap();
    cluster.start_node(0);
    assert_node_has_head(&cluster, 0, &clone);
}

fn flip_bytes(directory: &Path, stride: usize) {
    for entry in std::fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            flip_bytes(&path, stride);
            continue;
        }
        let mut bytes = std::fs::read(&path).unwrap();
        bytes.iter_mut().step_by(stride).for_each(|byte| *byte ^= 0x40);
        std::fs::write(&path, bytes).unwrap();
    }
}

#[test]
fn node_with_a_damaged_store_repairs_itself() {
    let mut cluster = start_with_frequent_checkpoints();
    let mut clone = create_tracker(&cluster);
    clone.write(&format_bulk_insert(1, 30_000));
    for (index, subdirectory) in ["store/segments", "store"].into_iter().enumerate() {
        let first_id = index as i64 * 100 + 1;
        write_issues(&mut clone, first_id..first_id + 30);
        cluster.wait_until_serving();
        cluster.stop_node(index);
        flip_bytes(&cluster.get_report().nodes[index].data_directory.join(subdirectory), 10_007);
        cluster.start_node(index);
        write_issues(&mut clone, first_id + 30..first_id + 60);
        assert_node_has_head(&cluster, index, &clone);
    }
}

/// No client reads from the leader after `damage_segments`, so only the follower meets the damage. It
/// would avoid the damage after an election, or by replaying the log, for which it computes the indexes.
fn assert_follower_catches_up_from_a_damaged_leader(damage_segments: impl Fn(&Path)) {
    let mut cluster = TestCluster::start_with(3, false, create_frequent_checkpoint_limits());
    let mut clone = create_tracker(&cluster);
    let damaged = cluster.wait_until_serving();
    let (intact, lagging) = ((damaged + 1) % 3, (damaged + 2) % 3);
    cluster.stop_node(lagging);
    clone.write(&format_bulk_insert(1, 30_000));
    let missed_index = cluster.get_node(damaged).get_status().applied_index;
    // The largest segment then has the rows, but not the newest checkpoint. Without that, the node
    // would rejoin at its start, which needs the lagging node.
    wait_until("a collection succeeds", || cluster.get_node(damaged).collect_garbage().is_ok());
    let count_checkpoints = || read_metric(&cluster, damaged, "checkpoint_seconds_count");
    let initial_count = count_checkpoints();
    write_issues(&mut clone, 1..40);
    // The first checkpoint can have begun before the collection, and the last is not in the log yet.
    let mut ids = 40..;
    wait_until("a checkpoint follows the collection", || {
        let id = ids.next().unwrap();
        write_issues(&mut clone, id..id + 1);
        count_checkpoints() >= initial_count + 3
    });
    wait_until("the log lacks an entry that the follower has missed", || {
        cluster.get_node(damaged).get_purged_index().unwrap() >= missed_index
    });
    cluster.stop_node(damaged);
    damage_segments(&cluster.get_report().nodes[damaged].data_directory.join("store/segments"));
    cluster.start_node(damaged);
    while cluster.wait_until_serving() == intact {
        cluster.stop_node(intact);
        cluster.start_node(intact);
    }
    let before = cluster.get_node(damaged).get_status();
    cluster.start_node(lagging);
    assert_node_has_head(&cluster, lagging, &clone);
    assert_eq!(before.role, NodeRole::Leader);
    assert_eq!(cluster.get_node(lagging).get_status().term, before.term);
    assert!(cluster.get_node(lagging).count_installed_checkpoints().unwrap() > 0);
    assert!(read_metric(&cluster, damaged, "repaired_chunks_total") > 0);
}

fn edit_largest_file(directory: &Path, edit: impl Fn(&Path)) {
    let paths = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    edit(&paths.max_by_key(|path| path.metadata().unwrap().len()).unwrap());
}

#[test]
fn follower_catches_up_from_a_leader_with_corrupt_or_missing_chunks() {
    let corrupt_file = |path: &Path| {
        let mut bytes = std::fs::read(path).unwrap();
        let length = bytes.len();
        bytes[length * 3 / 4..].iter_mut().step_by(5003).for_each(|it| *it ^= 0x40);
        std::fs::write(path, bytes).unwrap();
    };
    assert_follower_catches_up_from_a_damaged_leader(|it| edit_largest_file(it, corrupt_file));
    let remove_file = |path: &Path| std::fs::remove_file(path).unwrap();
    assert_follower_catches_up_from_a_damaged_leader(|it| edit_largest_file(it, remove_file));
}

#[test]
fn garbage_collection_under_load_keeps_all_live_chunks() {
    let mut cluster = start_with_frequent_checkpoints();
    let mut clone = create_tracker(&cluster);
    clone.write(&format_bulk_insert(1, 30_000));
    let first_version = clone_tracker(&cluster);
    clone.request_upgrade("ALTER TABLE issues REKEY id FROM (title);", false).unwrap();
    let mut removed_count = 0;
    std::thread::scope(|scope| {
        let writes = scope.spawn(|| write_issues(&mut clone, 1..150));
        while !writes.is_finished() || removed_count == 0 {
            for index in 0..3 {
                match cluster.get_node(index).collect_garbage() {
                    Ok(report) => removed_count += report.removed_segment_count,
                    Err(error) => assert_eq!(error.get_code(), ErrorCode::Unavailable, "{error}"),
                }
            }
        }
    });
    clone.upgrade("ALTER TABLE issues REKEY id FROM (title);");
    for index in 0..3 {
        assert_node_has_head(&cluster, index, &clone);
        assert_eq!(read_metric(&cluster, index, "repaired_chunks_total"), 0);
    }
    (0..3).for_each(|index| cluster.stop_node(index));
    (0..3).for_each(|index| cluster.start_node(index));
    let mut reader = first_version;
    reader.migrate();
    assert_eq!(reader.compute_root_hash(), clone.compute_root_hash());
}

#[test]
fn node_without_a_quorum_answers_unavailable() {
    let mut cluster = TestCluster::start_for_failover();
    let mut clone = create_tracker(&cluster);
    let leader = cluster.wait_until_serving();
    (1..3).for_each(|offset| cluster.stop_node((leader + offset) % 3));
    let options = ClientOptions { retry_timeout: Default::default(), ..ClientOptions::default() };
    let url = create_node_client(&cluster, leader).get_url().clone();
    clone.client = RemoteClient::new(url, &cluster.get_credentials(), options).unwrap().into();
    let commit = clone.commit("INSERT INTO issues (id) VALUES (1)");
    for commits in [&[][..], std::slice::from_ref(&commit)] {
        assert_eq!(clone.sync(commits).unwrap_err().get_code(), ErrorCode::Unavailable);
    }
    wait_until("the node reports that it is unhealthy", || {
        crate::operations::fetch_page(&cluster, leader, "/health").starts_with("HTTP/1.1 503")
    });

    (1..3).for_each(|offset| cluster.start_node((leader + offset) % 3));
    clone.client = cluster.create_client(DATABASE).into();
    clone.push(&commit);
    assert_eq!(clone.branch.get_commit_count(), 1);
}
