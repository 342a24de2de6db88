//! The memory of a sync that needs the log entries which a catch-up by tree difference skipped.

use std::sync::{Arc, Mutex};

use anabranch_server::Limits;
use anabranch_server::testing::TestCluster;
use itertools::Itertools;

use super::host::{Host, INITIAL_SEED, NEIGHBOR, VICTIM};
use crate::support::{Remote, TRACKER_MIGRATIONS, TRACKER_ROWS, format_event_insert};

#[test]
fn sync_with_uncommitted_changes_stores_missed_entries_while_it_receives_them() {
    let limits = Limits { tree_difference_commit_count: 100, ..Limits::default() };
    let cluster = TestCluster::start_with(1, false, limits);
    let remote = Remote::start_on(cluster, &TRACKER_MIGRATIONS, TRACKER_ROWS);
    let host = Host::create(&remote, INITIAL_SEED, &format_event_insert(200));
    let (victim, neighbor) =
        (host.create_clone(VICTIM).unwrap(), host.open_clone(NEIGHBOR).unwrap());
    victim.run_sql("INSERT INTO issues (id) VALUES ('uncommitted')");
    // The last 256 entries come with the trees, so they are small.
    for index in 0..500 {
        let condition = if index < 180 { "true" } else { "id = 'n1'" };
        neighbor
            .commit_sql(&format!("UPDATE events SET kind = hex(randomblob(20)) WHERE {condition}"));
        neighbor.sync();
    }
    // What arrives between two file operations is in memory at once.
    let (client, totals) =
        (victim.get_remote_client(None).unwrap(), Arc::new(Mutex::new(Vec::new())));
    let hook_totals = Arc::clone(&totals);
    host.process
        .set_operation_hook(move || hook_totals.lock().unwrap().push(client.get_bytes_received()));
    let report = victim.sync();
    host.process.set_operation_hook(|| {});
    let totals = totals.lock().unwrap();
    let max_bytes =
        totals.iter().tuple_windows().map(|(before, after)| after - before).max().unwrap();
    assert!(
        max_bytes < report.bytes_received / 2,
        "{max_bytes} of {} bytes",
        report.bytes_received
    );
    assert_eq!(report.pulled_commit_count, 500);
    assert_eq!(victim.query("SELECT id FROM issues"), "uncommitted");
}
