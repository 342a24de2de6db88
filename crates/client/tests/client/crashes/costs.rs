//! The file operations of short commands, each in a new process.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anabranch_client::{ConflictPolicy, Options, Repository, Side};

use super::host::{Host, INITIAL_SEED, NEIGHBOR, VICTIM};
use crate::support::{INCREMENT, TRACKER_ROWS, TestClone, run_with_both_stores};

#[derive(Debug)]
struct Cost {
    sync_count: u64,
    /// Writes, allocations and directory changes.
    write_count: u64,
    state_read_count: u64,
    segment_listing_count: u64,
    operation_count: u64,
}

fn measure_cost(host: &Host, operation: impl FnOnce(TestClone)) -> Cost {
    let (host, operation_count) = (host.spawn_process(), Arc::new(AtomicU64::new(0)));
    let counter = Arc::clone(&operation_count);
    host.process.set_operation_hook(move || _ = counter.fetch_add(1, Ordering::Relaxed));
    // The check of the pins reads the whole clone.
    let options = Options { unpinned_chunk_callback: None, ..host.get_options() };
    operation(host.remote.wrap(Repository::open(Path::new(VICTIM), options).unwrap()));
    let count_reads = |path| host.process.get_read_count(Path::new(path)).unwrap();
    let shared_count = if host.remote.shares_store { count_reads("/store/segments") } else { 0 };
    Cost {
        sync_count: host.process.get_sync_count(),
        write_count: host.process.get_mutation_count() - host.process.get_sync_count(),
        state_read_count: count_reads("/victim/.anabranch/state"),
        segment_listing_count: count_reads("/victim/.anabranch/store/segments") + shared_count,
        operation_count: operation_count.load(Ordering::Relaxed),
    }
}

#[test]
fn small_commit_and_its_sync_make_few_file_operations() {
    run_with_both_stores(|remote| {
        let host = Host::create(remote, INITIAL_SEED, TRACKER_ROWS);
        let victim = host.create_clone(VICTIM).unwrap();
        victim.commit_sql(INCREMENT);
        victim.sync();

        let commit = measure_cost(&host, |clone| _ = clone.commit_sql(INCREMENT));
        let sync = measure_cost(&host, |clone| _ = clone.sync());
        // The state, and after the sync its marker.
        assert_eq!((commit.write_count, commit.sync_count), (2, 1), "{commit:?}");
        // Each write of the state first reads the marker, to check that no other writer has replaced it.
        assert!(commit.state_read_count <= 13 && commit.segment_listing_count <= 2, "{commit:?}");
        assert!(commit.operation_count <= 70, "{commit:?}");
        // The state, and the pulled entry unless the state file holds it.
        assert_eq!(sync.sync_count, 2 - u64::from(remote.keeps_tails), "{sync:?}");
        assert!(sync.state_read_count <= 13 && sync.segment_listing_count <= 8, "{sync:?}");
        assert!(sync.operation_count <= 150, "{sync:?}");
    });
}

#[test]
fn conflict_that_the_leader_resolves_adds_no_disk_sync() {
    run_with_both_stores(|remote| {
        let host = Host::create(remote, INITIAL_SEED, TRACKER_ROWS);
        let (victim, rival) =
            (host.create_clone(VICTIM).unwrap(), host.open_clone(NEIGHBOR).unwrap());
        let count_syncs = |our_sql: &str, their_sql: &str, conflict_count| {
            rival.sync();
            victim.sync();
            rival.commit_sql(their_sql);
            rival.sync();
            victim.commit_sql(our_sql);
            let policy = ConflictPolicy::Choose(Side::Ours);
            let cost = measure_cost(&host, |clone| {
                let report = clone.repository.sync(None, policy).unwrap();
                assert_eq!(report.resolved_conflict_count, conflict_count);
            });
            cost.sync_count
        };
        count_syncs(INCREMENT, INCREMENT, 0);
        let plain_count = count_syncs(INCREMENT, INCREMENT, 0);
        let [ours, theirs] =
            ["ours", "theirs"].map(|it| format!("UPDATE issues SET title = '{it}'"));
        assert_eq!(count_syncs(&ours, &theirs, 2), plain_count);
        // The clone saves its own resolution with the mark of its second push.
        let insert = "INSERT INTO comments VALUES ('c', 'a')";
        let count = count_syncs(insert, "DELETE FROM issues WHERE id = 'a'", 1);
        assert!(count <= plain_count + 2, "{count} syncs, and {plain_count} without a conflict");
    });
}
