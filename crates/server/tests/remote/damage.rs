//! Lost files, and chunks that some or all nodes have lost.

use std::num::NonZeroU32;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anabranch_base::compute_hash;
use anabranch_protocol::{ClientOptions, NodeDamage, PushStatus, RemoteClient, UpgradeState};
use anabranch_server::testing::{TestCluster, create_client_options};
use anabranch_server::{Limits, back_up_database, restore_database};
use anabranch_store::{Chunk, ChunkHash, ChunkStore, DiskStore, OsFileSystem};

use crate::clone::TestClone;
use crate::faults::assert_node_has_head;
use crate::operations::fetch_page;
use crate::{DATABASE, SCHEMA, clone_tracker, create_tracker, format_bulk_insert, wait_until};

const MIGRATION: &str = "UPDATE issues SET title = 'migrated ' || id;";
const COUNT_MIGRATED_ROWS: &str = "SELECT count(*) FROM issues WHERE title = 'migrated ' || id";
const EDIT_MARKED_ROW: &str = "UPDATE issues SET views = views + 1 WHERE id = 7000";

/// Returns a text that no compression shortens.
fn get_marker() -> String {
    ChunkHash(compute_hash(b"marker")).to_string()
}

/// Starts a cluster with a tracker in which one row has the marker, and with a second database.
fn start_cluster(
    node_count: usize,
    checkpoint_entry_count: u64,
) -> (TestCluster, TestClone, TestClone) {
    let scrub_chunks_per_second = NonZeroU32::new(20_000).unwrap();
    let limits = Limits {
        checkpoint_entry_count,
        scrub_chunks_per_second,
        cache_mib: 0,
        ..Limits::default()
    };
    let cluster = TestCluster::start_for_failover_with(node_count, limits);
    let mut clone = create_tracker(&cluster);
    clone.write(&format_bulk_insert(1, 20_000));
    clone.write(&format!("UPDATE issues SET title = '{}' WHERE id = 7000", get_marker()));
    let client = Arc::new(cluster.create_client("other"));
    client.create_database().unwrap();
    let mut other = TestClone::download(client, None);
    other.upgrade(SCHEMA);
    other.write("INSERT INTO issues (id) VALUES (1)");
    write_until_checkpoints(&cluster, &mut other);
    (cluster, clone, other)
}

/// Pushes through `clone` until each node has started and finished a checkpoint.
fn write_until_checkpoints(cluster: &TestCluster, clone: &mut TestClone) {
    for index in 0..cluster.get_report().nodes.len() {
        let count_checkpoints = || read_metric(cluster, index, "checkpoint_seconds_count");
        let expected_count = count_checkpoints() + 3;
        wait_until("the node has written checkpoints", || {
            clone.write("UPDATE issues SET views = views + 1 WHERE id = 1");
            count_checkpoints() >= expected_count
        });
    }
}

pub fn read_metric(cluster: &TestCluster, index: usize, name: &str) -> u64 {
    let (page, prefix) = (fetch_page(cluster, index, "/metrics"), format!("anabranch_{name} "));
    page.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
}

fn wait_for_scrub(cluster: &TestCluster, index: usize) -> NodeDamage {
    let get_damage = || cluster.get_node(index).get_status().damage;
    wait_until("a scrub has ended", || {
        read_metric(cluster, index, "scrubs_total") > 0 && !get_damage().is_scrub_pending
    });
    get_damage()
}

/// The location of one stored copy of a chunk.
struct StoredChunk {
    path: PathBuf,
    hash_offset: u64,
    chunk: Chunk,
}

impl StoredChunk {
    /// Damages the record, or undoes that.
    fn flip_byte(&self) {
        let file = std::fs::File::options().read(true).write(true).open(&self.path).unwrap();
        let mut byte = [0];
        file.read_exact_at(&mut byte, self.hash_offset).unwrap();
        file.write_all_at(&[!byte[0]], self.hash_offset).unwrap();
    }
}

/// Returns the records of node `index` whose chunk contains `needle`. There must be one.
fn find_chunks(cluster: &TestCluster, index: usize, needle: &[u8]) -> Vec<StoredChunk> {
    let directory = cluster.get_report().nodes[index].data_directory.join("store");
    let store = DiskStore::open(Arc::new(OsFileSystem), &directory).unwrap();
    let mut found = Vec::new();
    for entry in std::fs::read_dir(directory.join("segments")).unwrap() {
        let path = entry.unwrap().path();
        // The chunk's length precedes its hash in the header of a record.
        for (offset, window) in
            std::fs::read(&path).unwrap().windows(36).enumerate().skip(4).step_by(8)
        {
            let length = u32::from_le_bytes(window[..4].try_into().unwrap()) as usize;
            if (1..1 << 20).contains(&length)
                && let Some(chunk) = store.find_chunk(&ChunkHash(window[4..].try_into().unwrap()))
                && chunk.bytes().len() == length
                && chunk.bytes().windows(needle.len()).any(|window| window == needle)
            {
                found.push(StoredChunk {
                    path: path.clone(),
                    hash_offset: offset as u64 + 4,
                    chunk,
                });
            }
        }
    }
    assert!(!found.is_empty(), "node {index} has no chunk with {needle:?}");
    found
}

/// Damages the leaves of the primary tree, the index and the logs that have the marker.
fn damage_marked_chunks(cluster: &TestCluster, index: usize) -> Vec<StoredChunk> {
    let chunks = find_chunks(cluster, index, get_marker().as_bytes());
    chunks.iter().for_each(StoredChunk::flip_byte);
    chunks
}

fn shorten_retry_timeout(cluster: &TestCluster, clone: &mut TestClone) {
    cluster.wait_until_serving();
    let options =
        ClientOptions { retry_timeout: Duration::from_secs(2), ..create_client_options() };
    let client = RemoteClient::new(cluster.get_url(DATABASE), &cluster.get_credentials(), options);
    clone.client = client.unwrap().into();
}

#[test]
fn each_node_in_turn_restores_a_lost_file_before_it_votes() {
    let (mut cluster, clone, mut other) = start_cluster(3, 8);
    for index in 0..3 {
        // The rows then are in another file than the newest checkpoint.
        wait_until("a collection succeeds", || cluster.get_node(index).collect_garbage().is_ok());
        write_until_checkpoints(&cluster, &mut other);
        cluster.stop_node(index);
        let chunks = find_chunks(&cluster, index, get_marker().as_bytes());
        chunks.iter().for_each(|stored| drop(std::fs::remove_file(&stored.path)));
        cluster.start_node(index);
        wait_until("Raft has started", || cluster.get_node(index).get_status().applied_index > 0);
        assert!(read_metric(&cluster, index, "repaired_chunks_total") > 100);
        find_chunks(&cluster, index, get_marker().as_bytes());
        wait_for_scrub(&cluster, index);
        cluster.wait_until_serving();
    }
    (0..3).for_each(|index| assert_node_has_head(&cluster, index, &clone));
}

#[test]
fn scrub_repairs_chunks_that_no_request_reads() {
    let (mut cluster, ..) = start_cluster(3, 8);
    cluster.stop_node(0);
    damage_marked_chunks(&cluster, 0);
    cluster.start_node(0);
    assert_eq!(wait_for_scrub(&cluster, 0).unrepairable_chunk_count, 0);
    assert!(read_metric(&cluster, 0, "repaired_chunks_total") >= 2);
    assert!(read_metric(&cluster, 0, "last_scrub_chunks") > 100);
    assert!(find_chunks(&cluster, 0, get_marker().as_bytes()).len() >= 2);
}

#[test]
fn running_sole_voter_rewrites_files_that_were_deleted() {
    let (mut cluster, clone, mut other) = start_cluster(1, 8);
    let directory = cluster.get_report().nodes[0].data_directory.join("store/segments");
    for entry in std::fs::read_dir(directory).unwrap() {
        std::fs::remove_file(entry.unwrap().path()).unwrap();
    }
    // Only the node's open descriptors have the chunks, so it must not stop before the repair ends.
    wait_until("the repair has begun", || read_metric(&cluster, 0, "repaired_chunks_total") > 0);
    wait_for_scrub(&cluster, 0);
    write_until_checkpoints(&cluster, &mut other);
    cluster.stop_node(0);
    cluster.start_node(0);
    assert_node_has_head(&cluster, 0, &clone);
}

fn delete_segments(cluster: &TestCluster) {
    let directory = cluster.get_report().nodes[0].data_directory.join("store/segments");
    let entries: Vec<_> = std::fs::read_dir(directory).unwrap().collect();
    entries.into_iter().for_each(|entry| std::fs::remove_file(entry.unwrap().path()).unwrap());
}

#[test]
fn sole_voter_that_stops_right_after_a_deletion_keeps_its_data() {
    let (mut cluster, clone, _) = start_cluster(1, 8);
    for _ in 0..2 {
        delete_segments(&cluster);
        cluster.stop_node(0);
        cluster.start_node(0);
        assert_node_has_head(&cluster, 0, &clone);
    }
}

#[test]
fn checkpoint_after_a_deletion_survives_a_crash() {
    // At this rate no scrub ends, so only the restoration of the files can save the rows.
    let scrub_chunks_per_second = NonZeroU32::MIN;
    let limits = Limits { checkpoint_entry_count: 8, scrub_chunks_per_second, ..Limits::default() };
    let mut cluster = TestCluster::start_for_failover_with(1, limits);
    let mut clone = create_tracker(&cluster);
    clone.write(&format_bulk_insert(1, 20_000));
    write_until_checkpoints(&cluster, &mut clone);
    delete_segments(&cluster);
    write_until_checkpoints(&cluster, &mut clone);
    cluster.kill_node(0);
    cluster.start_node(0);
    assert_node_has_head(&cluster, 0, &clone);
}

#[test]
fn chunk_that_no_node_has_fails_only_the_requests_that_need_it() {
    let (mut cluster, mut clone, mut other) = start_cluster(3, 8);
    (0..3).for_each(|index| cluster.stop_node(index));
    let damaged: Vec<_> = (0..3).map(|index| find_chunks(&cluster, index, b"issue 7001")).collect();
    damaged.iter().flatten().for_each(StoredChunk::flip_byte);
    (0..3).for_each(|index| cluster.start_node(index));
    shorten_retry_timeout(&cluster, &mut clone);
    let commit = clone.commit(EDIT_MARKED_ROW);
    let error = clone.sync(std::slice::from_ref(&commit)).unwrap_err().to_string();
    assert!(damaged[0].iter().any(|it| error.contains(&it.chunk.hash().to_string())), "{error}");

    clone.client = cluster.create_client(DATABASE).into();
    clone.write("UPDATE issues SET views = 1 WHERE id = 15000");
    write_until_checkpoints(&cluster, &mut other);
    wait_until("a collection succeeds", || cluster.get_node(1).collect_garbage().is_ok());
    cluster.stop_node(2);
    std::fs::remove_dir_all(&cluster.get_report().nodes[2].data_directory).unwrap();
    cluster.start_node(2);
    cluster.wait_until_serving();
    for index in 0..3 {
        wait_until("the loss is reported", || {
            read_metric(&cluster, index, "unrepairable_chunks") > 0
        });
    }

    damaged[0].iter().for_each(StoredChunk::flip_byte);
    for index in 0..3 {
        wait_until("the chunks are back", || {
            read_metric(&cluster, index, "unrepairable_chunks") == 0
        });
    }
    assert!(matches!(clone.push(&commit), PushStatus::Accepted(_)));
    assert_eq!(clone_tracker(&cluster).query_integer("SELECT sum(views) FROM issues"), 2);
}

#[test]
fn follower_that_needs_a_chunk_which_its_peers_no_longer_do_replaces_its_state() {
    let (mut cluster, mut clone, _) = start_cluster(3, 200);
    let follower = (cluster.wait_until_serving() + 1) % 3;
    let list_leaves = |index| {
        let marked = find_chunks(&cluster, index, get_marker().as_bytes());
        let mut leaves = find_chunks(&cluster, index, b"issue 7001");
        leaves.retain(|leaf| marked.iter().any(|other| other.chunk == leaf.chunk));
        leaves
    };
    let old_leaves: Vec<_> = (0..3).flat_map(list_leaves).collect();
    cluster.stop_node(follower);
    clone.write(EDIT_MARKED_ROW);
    (1..3).for_each(|offset| assert_node_has_head(&cluster, (follower + offset) % 3, &clone));
    old_leaves.iter().for_each(StoredChunk::flip_byte);
    cluster.start_node(follower);
    assert_node_has_head(&cluster, follower, &clone);
    assert_eq!(wait_for_scrub(&cluster, follower), NodeDamage::default());
}

/// Restarts a sole voter whose replay needs a damaged leaf, and returns the copies of that leaf.
fn suspend_tracker(cluster: &mut TestCluster, clone: &mut TestClone) -> Vec<StoredChunk> {
    clone.write(EDIT_MARKED_ROW);
    cluster.stop_node(0);
    let damaged = find_chunks(cluster, 0, b"issue 7001");
    damaged.iter().for_each(StoredChunk::flip_byte);
    cluster.start_node(0);
    wait_until("the tracker is suspended", || read_metric(cluster, 0, "suspended_databases") == 1);
    damaged
}

#[test]
fn database_that_cannot_be_replayed_is_suspended_and_keeps_its_commits() {
    let (mut cluster, mut clone, mut other) = start_cluster(1, 200);
    let damaged = suspend_tracker(&mut cluster, &mut clone);
    write_until_checkpoints(&cluster, &mut other);
    cluster.stop_node(0);
    cluster.start_node(0);
    other.write("UPDATE issues SET title = 'served' WHERE id = 1");
    shorten_retry_timeout(&cluster, &mut clone);
    for error in [clone.sync(&[]).unwrap_err(), clone.client.create_database().unwrap_err()] {
        assert!(error.to_string().contains("\"tracker\" is suspended"), "{error}");
    }

    damaged.iter().for_each(StoredChunk::flip_byte);
    let views = clone_tracker(&cluster).query_integer("SELECT views FROM issues WHERE id = 7000");
    assert_eq!(views, 1);
}

#[test]
fn suspended_database_can_be_deleted() {
    let (mut cluster, mut clone, _) = start_cluster(1, 200);
    let id = clone.client.get_database_status().unwrap().id;
    suspend_tracker(&mut cluster, &mut clone);
    let damage = clone.client.get_cluster_status().unwrap().nodes.remove(0).damage;
    assert_eq!(damage.suspended_databases[DATABASE], id.to_string());
    clone.client.delete_database(id).unwrap();
    assert_eq!(create_tracker(&cluster).query_integer("SELECT count(*) FROM issues"), 0);
}

#[test]
fn sole_voter_rebuilds_a_damaged_write_index() {
    let (mut cluster, mut clone, mut other) = start_cluster(1, 8);
    let stale = clone.commit("UPDATE issues SET title = 'stale' WHERE id = 5");
    let accepted = clone.write("UPDATE issues SET title = 'accepted' WHERE id = 5");
    write_until_checkpoints(&cluster, &mut other);
    cluster.stop_node(0);
    let index_key = [&b"C"[..], &accepted.id().0].concat();
    find_chunks(&cluster, 0, &index_key).iter().for_each(StoredChunk::flip_byte);
    cluster.start_node(0);
    assert!(matches!(clone.push(&stale), PushStatus::Conflicted(_)));
    assert_eq!(wait_for_scrub(&cluster, 0), NodeDamage::default());
}

#[test]
fn sole_voter_recomputes_a_damaged_result_of_a_staged_migration() {
    let (mut cluster, mut clone, mut other) = start_cluster(1, 8);
    clone.request_upgrade(MIGRATION, false).unwrap();
    write_until_checkpoints(&cluster, &mut other);
    cluster.stop_node(0);
    find_chunks(&cluster, 0, b"migrated 7001").iter().for_each(StoredChunk::flip_byte);
    cluster.start_node(0);
    clone.upgrade(MIGRATION);
    assert_eq!(clone_tracker(&cluster).query_integer(COUNT_MIGRATED_ROWS), 20_000);
    assert_eq!(wait_for_scrub(&cluster, 0), NodeDamage::default());
}

#[test]
fn restarted_follower_with_a_damaged_result_of_a_staged_migration_serves_the_right_rows() {
    let (mut cluster, mut clone, mut other) = start_cluster(3, 8);
    clone.request_upgrade(MIGRATION, false).unwrap();
    let follower = (cluster.wait_until_serving() + 1) % 3;
    wait_until("the follower has built the version", || cluster.are_builds_current(follower));
    write_until_checkpoints(&cluster, &mut other);
    cluster.stop_node(follower);
    find_chunks(&cluster, follower, b"migrated 7001").iter().for_each(StoredChunk::flip_byte);
    cluster.start_node(follower);
    clone.upgrade(MIGRATION);
    let reader = TestClone::download(crate::create_node_client(&cluster, follower), None);
    assert_eq!(reader.query_integer(COUNT_MIGRATED_ROWS), 20_000);
}

#[test]
fn sole_voter_keeps_its_chunks_when_the_control_file_is_damaged() {
    let (mut cluster, clone, _) = start_cluster(1, 8);
    cluster.stop_node(0);
    let directory = cluster.get_report().nodes[0].data_directory.join("store");
    std::fs::write(directory.join("control"), [0; 512]).unwrap();
    cluster.start_node(0);
    assert_node_has_head(&cluster, 0, &clone);
}

#[test]
fn node_restores_the_deleted_directories_of_its_store() {
    let (mut cluster, clone, _) = start_cluster(3, 8);
    cluster.stop_node(0);
    let directory = cluster.get_report().nodes[0].data_directory.join("store");
    for name in ["segments", "references", "pins", "retained"] {
        std::fs::remove_dir_all(directory.join(name)).unwrap();
    }
    cluster.start_node(0);
    assert_node_has_head(&cluster, 0, &clone);
    wait_until("a collection succeeds", || cluster.get_node(0).collect_garbage().is_ok());
}

/// Restarts all nodes without the chunks that contain one of `needles`, and returns their copies.
fn lose_chunks(cluster: &mut TestCluster, needles: &[&str]) -> Vec<StoredChunk> {
    let (indexes, mut damaged) = (0..cluster.get_report().nodes.len(), Vec::new());
    for index in indexes.clone() {
        cluster.stop_node(index);
        damaged.extend(needles.iter().flat_map(|it| find_chunks(cluster, index, it.as_bytes())));
    }
    damaged.iter().for_each(StoredChunk::flip_byte);
    indexes.for_each(|index| cluster.start_node(index));
    damaged
}

#[test]
fn restore_replaces_a_chunk_that_every_node_has_lost() {
    let (mut cluster, clone, _) = start_cluster(3, 200);
    let directory = tempfile::tempdir().unwrap();
    let id = back_up_database(&clone.client, directory.path(), &|_| {}).unwrap().id;
    lose_chunks(&mut cluster, &["issue 7001"]);
    clone.client.delete_database(id).unwrap();
    restore_database(directory.path(), &clone.client).unwrap();
    let query = "SELECT id FROM issues WHERE title || '' = 'issue 7001'";
    assert_eq!(clone_tracker(&cluster).query_integer(query), 7001);
}

#[test]
fn upgrade_that_needs_a_lost_chunk_fails_and_can_be_repeated() {
    let (mut cluster, mut clone, _) = start_cluster(1, 8);
    let damaged = lose_chunks(&mut cluster, &["issue 7001"]);
    let error = match clone.request_upgrade(MIGRATION, true).unwrap() {
        UpgradeState::Failed(failure) => failure.message,
        state => panic!("expected a failure, got {state:?}"),
    };
    assert!(damaged.iter().any(|it| error.contains(&it.chunk.hash().to_string())), "{error}");

    damaged.iter().for_each(StoredChunk::flip_byte);
    clone.upgrade(MIGRATION);
    assert_eq!(clone_tracker(&cluster).query_integer(COUNT_MIGRATED_ROWS), 20_000);
}

#[test]
fn switch_that_cannot_be_replayed_suspends_only_its_database() {
    let (mut cluster, mut clone, mut other) = start_cluster(1, 200);
    clone.upgrade(MIGRATION);
    let damaged = lose_chunks(&mut cluster, &["issue 7001", "migrated 7001"]);
    other.write("UPDATE issues SET title = 'served' WHERE id = 1");
    assert_eq!(read_metric(&cluster, 0, "suspended_databases"), 1);

    damaged.iter().for_each(StoredChunk::flip_byte);
    assert_eq!(clone_tracker(&cluster).query_integer(COUNT_MIGRATED_ROWS), 20_000);
}
