//! Beside a fetch daemon, a sync keeps the entries of its reply in the clone, and does not advance the mirror.

use anabranch_client::{PushOptions, Result};
use anabranch_store::ChunkHash;

use super::checker::Scenario;
use super::host::{FAULTLESS_SEED, Host, INITIAL_SEED, NEIGHBOR, VICTIM};
use super::tails::{open_store, push_event_update, start_remote};
use super::{push_from_neighbor, upgrade_from_neighbor};
use crate::support::{INCREMENT, Remote, TRACKER_ROWS, assert_converged, format_event_insert};

/// It changes the base and the lineage of the rekey.
const LATE_SQL: &str = "INSERT INTO events VALUES ('e3', 'a', 'late');
    UPDATE events SET kind = 'edited' WHERE id = 'e1'; DELETE FROM events WHERE id = 'e2'";

fn list_mirrors(host: &Host) -> Vec<(String, ChunkHash)> {
    open_store(host).list_references("mirror-").unwrap()
}

fn sync_victim(host: &Host) -> Result<()> {
    host.open_clone(VICTIM)?.try_sync().map(drop)
}

/// Returns the number of disk syncs in a sync of the victim, which must change no mirror.
fn count_disk_syncs(host: &Host) -> u64 {
    let (mirrors, host) = (list_mirrors(host), host.spawn_process());
    sync_victim(&host).unwrap();
    let sync_count = host.process.get_sync_count();
    assert_eq!(list_mirrors(&host), mirrors);
    let root_hash = host.open_clone(VICTIM).unwrap().verify().unwrap().root_hash;
    assert_eq!(root_hash, host.get_remote_root());
    sync_count
}

/// Returns a host with 2,000 events, whose victim has a commit.
fn create_host(remote: &Remote, seed: u64) -> Host<'_> {
    let host = Host::create(remote, seed, &format!("{TRACKER_ROWS} {}", format_event_insert(2000)));
    host.create_clone(VICTIM).unwrap().commit_sql(INCREMENT);
    host
}

#[test]
fn sync_with_many_short_entries_writes_only_the_state_file() {
    let remote = start_remote(true);
    let host = create_host(&remote, INITIAL_SEED);
    (0..50).for_each(|_| push_from_neighbor(&host, INCREMENT));
    assert_eq!(count_disk_syncs(&host), 1);
}

#[test]
fn reply_that_exceeds_the_state_file_goes_to_the_private_store_and_survives_every_fault() {
    let remote = start_remote(true);
    let prepare = |seed| {
        let host = create_host(&remote, seed);
        (0..6).for_each(|digit| push_event_update(&host, digit));
        host
    };
    assert!(count_disk_syncs(&prepare(FAULTLESS_SEED)) > 1);
    Scenario { prepare: &prepare, operation: &sync_victim }.assert_recovers();
}

#[test]
fn reply_with_a_large_commit_or_too_many_changes_advances_the_mirror() {
    let remote = start_remote(true);
    for (commit_count, pattern) in [(1, "n%"), (45, "n%0")] {
        let host = create_host(&remote, INITIAL_SEED);
        for kind in 0..commit_count {
            let sql = format!("UPDATE events SET kind = '{kind}' WHERE id LIKE '{pattern}'");
            push_from_neighbor(&host, &sql);
        }
        let mirrors = list_mirrors(&host);
        sync_victim(&host).unwrap();
        assert_ne!(list_mirrors(&host), mirrors, "{commit_count} commits");
    }
}

#[test]
fn reply_that_updates_many_bytes_of_rows_advances_the_mirror() {
    let remote = start_remote(true);
    // The row count, the bytes of the unchanged cell of each row, and whether the mirror advances.
    for (row_count, cell_size, should_advance) in
        [(1000, 400, false), (4, 50_000, false), (8, 50_000, true), (400, 4000, true)]
    {
        let rows_sql = format!(
            "{TRACKER_ROWS} WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series WHERE i < {row_count})
            INSERT INTO events SELECT 'n' || i, 'a', printf('%0{cell_size}d', i) FROM series"
        );
        let host = Host::create(&remote, INITIAL_SEED, &rows_sql);
        host.create_clone(VICTIM).unwrap().commit_sql(INCREMENT);
        for digit in 0..row_count.min(10) {
            let pattern = format!("n%{}", (digit + 1) % 10);
            let sql = format!("UPDATE events SET issue_id = 'b' WHERE id LIKE '{pattern}'");
            push_from_neighbor(&host, &sql);
        }
        let mirrors = list_mirrors(&host);
        sync_victim(&host).unwrap();
        assert_eq!(
            list_mirrors(&host) != mirrors,
            should_advance,
            "{row_count} rows of {cell_size} bytes"
        );
        let victim = host.open_clone(VICTIM).unwrap();
        let query =
            "SELECT count(*), min(length(kind)) FROM events WHERE id LIKE 'n%' AND issue_id = 'b'";
        assert_eq!(victim.query(query), format!("{row_count}|{cell_size}"));
        assert_eq!(victim.verify().unwrap().root_hash, host.get_remote_root());
    }
}

#[test]
fn sync_with_a_late_commit_of_another_clone_writes_only_the_state_file_and_survives_every_fault() {
    let remote = start_remote(true);
    let prepare = |seed| {
        let host = Host::create(&remote, seed, TRACKER_ROWS);
        let [victim, late] = [VICTIM, "/late"].map(|it| host.create_clone(it).unwrap());
        late.commit_sql(LATE_SQL);
        upgrade_from_neighbor(&host);
        late.migrate_from_remote();
        victim.migrate_from_remote();
        victim.sync();
        host.open_clone(NEIGHBOR).unwrap().sync();
        victim.commit_sql(INCREMENT);
        late.push(PushOptions::default()).unwrap();
        host
    };
    assert_eq!(count_disk_syncs(&prepare(FAULTLESS_SEED)), 1);
    Scenario { prepare: &prepare, operation: &sync_victim }.assert_recovers();
}

#[test]
fn clone_whose_extension_has_a_late_commit_keeps_its_work_through_a_repair_and_an_upgrade() {
    for deletes_store in [false, true] {
        let remote = start_remote(true);
        let [clone, late] = ["clone", "late"].map(|name| remote.create_clone(name));
        late.commit_sql(LATE_SQL);
        remote.upgrade_to(2);
        late.migrate_from_remote();
        clone.migrate_from_remote();
        clone.sync();
        late.push(PushOptions::default()).unwrap();
        clone.sync();
        clone.commit_sql("UPDATE events SET issue_id = 'b' WHERE kind = 'late'");
        clone.run_sql("UPDATE events SET issue_id = 'c' WHERE kind = 'edited'");
        let root_hash = clone.get_root();
        drop((clone, late));
        if deletes_store {
            std::fs::remove_dir_all(remote.get_store_directory().unwrap()).unwrap();
            remote.create_clone("new");
        }
        let clone = remote.open_clone("clone", remote.get_options());
        assert_eq!(clone.verify().unwrap().root_hash, root_hash);
        remote.upgrade_to(3);
        clone.migrate_from_remote();
        clone.commit_sql(INCREMENT);
        clone.sync();
        let rows = clone.query("SELECT kind, issue_id FROM events ORDER BY kind");
        assert_eq!(rows, "edited|c, late|b");
        assert_converged(&remote, &[&clone]);
    }
}

#[test]
fn long_backlog_comes_with_the_reply_unless_other_pulls_hold_both_permits() {
    let remote = start_remote(true);
    let template = Host::create(&remote, INITIAL_SEED, TRACKER_ROWS);
    template.create_clone(VICTIM).unwrap();
    (0..257).for_each(|_| push_from_neighbor(&template, INCREMENT));
    let request_counts = [0, 1, 2].map(|held_count| {
        let host = template.copy(INITIAL_SEED);
        let (store, reference) = (open_store(&host), list_mirrors(&host).remove(0).0);
        let acquire = |index| store.try_polled_lock(&format!("{reference}-reply-{index}"));
        let _permits = Vec::from_iter((0..held_count).map(|it| acquire(it).unwrap().unwrap()));
        let victim = host.open_clone(VICTIM).unwrap();
        let client = victim.get_remote_client(None).unwrap();
        let earlier_count = client.get_request_count();
        victim.sync();
        assert_eq!(victim.query("SELECT view_count FROM issues"), "257, 257");
        client.get_request_count() - earlier_count
    });
    assert_eq!(request_counts, [1, 1, 2]);
}
