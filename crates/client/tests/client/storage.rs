//! A clone survives being moved, copied, damaged and left behind, and its store stays bounded.

mod moved_stores;
mod repairs;

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anabranch_client::{
    ConflictPolicy, ErrorCode, Options, ProgressCallback, PushOptions, Repository, Result,
    ResultSet, Side,
};
use anabranch_server::Limits;
use anabranch_server::testing::TestCluster;
use itertools::Itertools;

use crate::support::{
    INCREMENT, Remote, SWITCH, TRACKER_MIGRATIONS, TRACKER_ROWS, TestClone, assert_converged,
    assert_fails, copy_directory, format_event_insert, format_rows, measure_directory,
};

const EVENT_COUNT: usize = 6000;
/// Changes every chunk of the events table.
const REWRITE_EVENTS: &str = "UPDATE events SET kind = kind || '+' WHERE issue_id = 'a'";

/// Occurs in one event in the middle of the table. Compression leaves these bytes as they are.
const MARKER: &str = "QZX-7Y3W-JVK9";

fn start_remote(shares_store: bool) -> Remote {
    let rows_sql = format!(
        "{TRACKER_ROWS} {} UPDATE events SET kind = '<{MARKER}>' WHERE id = 'n3000'",
        format_event_insert(EVENT_COUNT)
    );
    Remote { shares_store, ..Remote::start_on_disk(&TRACKER_MIGRATIONS, &rows_sql) }
}

/// Returns a clone with an unpushed commit, an uncommitted change, a local row and a second branch.
fn create_busy_clone(remote: &Remote, name: &str) -> TestClone {
    let clone = remote.create_clone(name);
    clone.commit_sql(&format!("{INCREMENT}; DELETE FROM events WHERE id = 'e2'"));
    clone.create_branch("saved", None, false).unwrap();
    clone.run_sql("INSERT INTO events VALUES ('x', 'b', 'x'); INSERT INTO leases VALUES ('a')");
    clone
}

/// Checks that `clone` has the work of [`create_busy_clone`], and delivers it.
#[track_caller]
fn assert_work_is_delivered(remote: &Remote, clone: &TestClone) {
    assert_eq!(clone.query("SELECT * FROM leases"), "a");
    assert_eq!(clone.query_at("saved", "SELECT count(DISTINCT id) FROM events"), "6001");
    clone.commit("the rest").unwrap().unwrap();
    assert_converged(remote, &[clone]);
    assert_eq!(clone.query("SELECT view_count FROM issues"), "1, 1");
    assert_eq!(clone.query("SELECT kind FROM events WHERE issue_id = 'b'"), "x");
}

/// Moves the remote and the store on from another clone, and collects what that releases.
fn advance_and_collect(remote: &Remote, name: &str) -> TestClone {
    let other = remote.create_clone(name);
    other.commit_sql(REWRITE_EVENTS);
    other.sync();
    other.collect_garbage(false).unwrap();
    other
}

fn get_store_directory(remote: &Remote, clone: &TestClone) -> PathBuf {
    remote.get_store_directory().unwrap_or(clone.get_directory().join(".anabranch/store"))
}

fn list_segments(remote: &Remote, clone: &TestClone) -> Vec<PathBuf> {
    let entries = fs::read_dir(get_store_directory(remote, clone).join("segments")).unwrap();
    entries.map(|entry| entry.unwrap().path()).collect()
}

/// Overwrites one byte of every chunk in `segments` that contains [`MARKER`].
fn damage_marked_chunks(segments: &[PathBuf]) {
    for path in segments {
        let file = fs::File::options().write(true).open(path).unwrap();
        let contents = fs::read(path).unwrap();
        for offset in contents.windows(MARKER.len()).positions(|bytes| bytes == MARKER.as_bytes()) {
            file.write_all_at(b"?", offset as u64).unwrap();
        }
    }
}

fn scan_events(remote: &Remote, name: &str) -> Result<ResultSet> {
    let repository = Repository::open(&remote.get_path(name), remote.get_options())?;
    repository.connect_sql()?.query("SELECT count(kind) FROM events", &[])
}

#[test]
fn moved_clone_keeps_its_data_through_garbage_collection() {
    for shares_store in [false, true] {
        let remote = start_remote(shares_store);
        let root = create_busy_clone(&remote, "original").get_root();
        fs::rename(remote.get_path("original"), remote.get_path("moved")).unwrap();
        advance_and_collect(&remote, "other");
        let moved = remote.open_clone("moved", remote.get_options());
        assert_eq!(moved.verify().unwrap().root_hash, root);
        assert_work_is_delivered(&remote, &moved);
    }
}

#[test]
fn copied_clone_gets_its_own_id_and_their_common_commit_applies_once() {
    for shares_store in [false, true] {
        let remote = start_remote(shares_store);
        let original = create_busy_clone(&remote, "original");
        let root = original.get_root();
        copy_directory(original.get_directory(), &remote.get_path("copy"));
        // The copy has no pin until it is opened, so this removes chunks that it needs.
        original.delete_branch("saved", true).unwrap();
        advance_and_collect(&remote, "other");
        original.sync();
        original.collect_garbage(false).unwrap();

        let copy = remote.open_clone("copy", remote.get_options());
        assert_eq!(copy.verify().unwrap().root_hash, root);
        assert_work_is_delivered(&remote, &copy);
        let clones = remote.cluster.create_client("tracker").list_clones().unwrap();
        assert_eq!(clones.iter().filter(|clone| clone.name == "original").count(), 2);
    }
}

#[test]
fn deleted_clone_releases_its_part_of_a_shared_store() {
    let remote = start_remote(true);
    drop(create_busy_clone(&remote, "deleted"));
    let other = advance_and_collect(&remote, "other");
    if remote.keeps_tails {
        // The store has the last sync only after a fetch, and the clone leaves the old trees at its next pull.
        other.fetch(None).unwrap();
        other.collect_garbage(false).unwrap();
        other.try_pull().unwrap();
    }
    let pinned_bytes = other.collect_garbage(false).unwrap().bytes_after;
    fs::remove_dir_all(remote.get_path("deleted")).unwrap();
    let released_bytes = pinned_bytes - other.collect_garbage(false).unwrap().bytes_after;
    assert!(released_bytes > 20 << 10, "{released_bytes}");
    assert_converged(&remote, &[&other]);
}

#[test]
fn deleted_shared_store_is_an_error_and_is_repaired_with_unpushed_work_kept() {
    for version in [1, 3] {
        let remote = start_remote(true);
        let names = ["busy", "idle"];
        let (busy, idle) = (create_busy_clone(&remote, "busy"), remote.create_clone("idle"));
        advance_and_collect(&remote, "other");
        busy.migrate_to(version);
        let roots = [busy, idle].map(|clone| clone.get_root());
        fs::remove_dir_all(remote.get_store_directory().unwrap()).unwrap();
        assert_fails(scan_events(&remote, "busy"), ErrorCode::Missing);

        for (name, root) in names.into_iter().zip(roots) {
            let clone = Repository::open_for_repair(&remote.get_path(name), remote.get_options());
            assert_eq!(clone.unwrap().repair().unwrap().root_hash, root, "{name}");
        }
        let [busy, idle] = names.map(|name| remote.open_clone(name, remote.get_options()));
        busy.collect_garbage(false).unwrap();
        idle.verify().unwrap();
        busy.push(SWITCH).unwrap();
        assert_work_is_delivered(&remote, &busy);
    }
}

#[test]
fn damaged_control_file_is_an_error_and_is_repaired_with_unpushed_work_kept() {
    for shares_store in [false, true] {
        let remote = start_remote(shares_store);
        let root = create_busy_clone(&remote, "busy").get_root();
        let own_store = remote.get_path("busy/.anabranch/store");
        for store in remote.get_store_directory().into_iter().chain([own_store]) {
            fs::write(store.join("control"), []).unwrap();
        }
        assert_fails(scan_events(&remote, "busy"), ErrorCode::Corrupt);
        let clone = Repository::open_for_repair(&remote.get_path("busy"), remote.get_options());
        assert_eq!(clone.unwrap().repair().unwrap().root_hash, root);
        assert_work_is_delivered(&remote, &remote.open_clone("busy", remote.get_options()));
    }
}

#[test]
fn unpushed_bulk_commit_is_repaired_after_the_clone_has_pulled_and_migrated() {
    let remote = start_remote(true);
    let clone = remote.create_clone("clone");
    clone.commit_sql("DELETE FROM events WHERE id = 'n2000'");
    clone.push(PushOptions::default()).unwrap();
    clone.commit_sql(&format_event_insert(12_000).replace("'n' ||", "'bulk' ||"));
    advance_and_collect(&remote, "other");
    clone.try_pull().unwrap();
    clone.migrate_to(2);
    let root = clone.get_root();
    fs::remove_dir_all(remote.get_store_directory().unwrap()).unwrap();

    let clone = Repository::open_for_repair(&remote.get_path("clone"), remote.get_options());
    let clone = remote.wrap(clone.unwrap());
    assert_eq!(clone.repair().unwrap().root_hash, root);
    clone.collect_garbage(false).unwrap();
    clone.push(SWITCH).unwrap();
    assert_converged(&remote, &[&clone]);
    assert_eq!(clone.get_root(), root);
}

#[test]
fn migration_result_of_a_merged_bulk_commit_serves_the_other_clones_of_the_store() {
    let remote = start_remote(true);
    let (clone, other) = (remote.create_clone("clone"), remote.create_clone("other"));
    clone.create_branch("import", None, true).unwrap();
    clone.commit_sql(&format_event_insert(12_000).replace("'n' ||", "'bulk' ||"));
    clone.switch_branch("main").unwrap();
    clone.merge("import", ConflictPolicy::Stop).unwrap();
    clone.migrate_to(2);
    other.migrate_to(2);
    assert_eq!(other.verify().unwrap().row_count, 6004);
}

#[test]
fn repair_replaces_the_shared_copy_of_unpushed_rows_so_that_the_store_can_be_collected() {
    let remote = start_remote(true);
    let clone = remote.create_clone("clone");
    clone.commit_sql("INSERT INTO comments SELECT hex(randomblob(40)), 'a' FROM events");
    clone.migrate_to(2);
    let root = clone.get_root();
    for entry in remote.get_store_directory().unwrap().join("segments").read_dir().unwrap() {
        let segment = fs::File::options().write(true).open(entry.unwrap().path()).unwrap();
        segment.set_len(50_000).unwrap();
    }
    let clone = Repository::open_for_repair(&remote.get_path("clone"), remote.get_options());
    let clone = remote.wrap(clone.unwrap());
    assert_eq!(clone.repair().unwrap().root_hash, root);
    clone.commit_sql(INCREMENT);
    clone.collect_garbage(false).unwrap();
    assert_eq!(clone.query("SELECT count(*) FROM comments"), "6002");
}

#[test]
fn clone_pins_itself_again_in_a_store_that_another_clone_recreated() {
    let remote = start_remote(true);
    let root = create_busy_clone(&remote, "busy").get_root();
    fs::remove_dir_all(remote.get_store_directory().unwrap()).unwrap();
    remote.create_clone("recreator");
    assert_eq!(remote.open_clone("busy", remote.get_options()).get_root(), root);
    fs::remove_dir_all(remote.get_path("recreator")).unwrap();
    advance_and_collect(&remote, "other");
    let busy = remote.open_clone("busy", remote.get_options());
    assert_eq!(busy.verify().unwrap().root_hash, root);
    assert_work_is_delivered(&remote, &busy);
}

#[test]
fn damaged_store_is_an_error_and_is_repaired_with_unpushed_work_kept() {
    for (shares_store, version) in [(false, 1), (true, 1), (false, 2), (true, 2)] {
        let remote = start_remote(shares_store);
        let clone = create_busy_clone(&remote, "clone");
        clone.migrate_to(version);
        let root = clone.get_root();
        damage_marked_chunks(&list_segments(&remote, &clone));
        assert_fails(scan_events(&remote, "clone"), ErrorCode::Corrupt);

        let clone = remote.open_clone("clone", remote.get_options());
        assert_fails(clone.verify(), ErrorCode::Corrupt);
        let report = clone.repair().unwrap();
        assert_eq!((report.is_repaired, report.root_hash), (true, root));
        clone.push(SWITCH).unwrap();
        assert_work_is_delivered(&remote, &clone);
    }
}

#[test]
fn missing_empty_and_damaged_are_three_different_answers() {
    let remote = start_remote(false);
    let clone = remote.create_clone("clone");
    assert_eq!(clone.query("SELECT count(*) FROM comments"), "0");
    assert_fails(clone.connect_sql().unwrap().query("SELECT * FROM wisps", &[]), ErrorCode::Sql);
    let (segments, root) = (list_segments(&remote, &clone), clone.get_root());
    drop(clone);
    damage_marked_chunks(&segments);
    assert_fails(scan_events(&remote, "clone"), ErrorCode::Corrupt);
    segments.iter().for_each(|path| fs::remove_file(path).unwrap());
    assert_fails(scan_events(&remote, "clone"), ErrorCode::Missing);

    let clone = Repository::open_for_repair(&remote.get_path("clone"), remote.get_options());
    assert_eq!(clone.unwrap().repair().unwrap().root_hash, root);
    assert_eq!(format_rows(&scan_events(&remote, "clone").unwrap()), "6002");
}

#[test]
fn stale_clone_catches_up_by_tree_difference_and_keeps_its_pending_work() {
    for shares_store in [false, true] {
        let limits = Limits { tree_difference_commit_count: 100, ..Limits::default() };
        let rows_sql = format!("{TRACKER_ROWS} {}", format_event_insert(EVENT_COUNT));
        let cluster = TestCluster::start_with(1, false, limits);
        let remote = Remote::start_on(cluster, &TRACKER_MIGRATIONS, &rows_sql);
        let writer = remote.create_clone("writer");
        let remote = Remote { shares_store, ..remote };
        let (busy, conflicting) =
            (create_busy_clone(&remote, "busy"), remote.create_clone("conflicting"));
        let idle = remote.create_clone("idle");
        conflicting.commit_sql("UPDATE issues SET title = 'stale' WHERE id = 'a'");
        // More entries than a download brings along.
        for index in 0..300 {
            writer
                .commit_sql(&format!("UPDATE issues SET title = 't{index}', updated_at = {index}"));
            writer.sync();
        }
        let progress: ProgressCallback =
            Arc::new(|progress| assert_eq!(progress.phase, "downloading"));
        let options = Options { progress: Some(progress), ..remote.get_options() };
        assert_eq!(remote.open_clone("idle", options).sync().pulled_commit_count, 300);
        assert_eq!(busy.try_pull().unwrap().pulled_commit_count, 300);
        assert_work_is_delivered(&remote, &busy);
        assert_fails(conflicting.try_sync(), ErrorCode::Conflict);
        conflicting.resolve(Side::Ours, None, &[]).unwrap();
        assert_converged(&remote, &[&conflicting, &busy, &idle, &writer]);
        assert_eq!(idle.query("SELECT title, updated_at FROM issues"), "stale|299, t299|299");
        assert_eq!(idle.read_log(None).unwrap().count(), writer.read_log(None).unwrap().count());
    }
}

#[test]
fn many_commits_in_one_entry_are_pulled_by_tree_difference() {
    let limits = Limits { tree_difference_commit_count: 100, ..Limits::default() };
    let cluster = TestCluster::start_with(1, false, limits);
    let remote = Remote::start_on(cluster, &TRACKER_MIGRATIONS, TRACKER_ROWS);
    let (writer, stale) = (remote.create_clone("writer"), remote.create_clone("stale"));
    for index in 0..101 {
        writer.commit_sql(&format!("UPDATE issues SET title = 't{index}'"));
    }
    writer.sync();
    let progress: ProgressCallback = Arc::new(|progress| assert_eq!(progress.phase, "downloading"));
    let options = Options { progress: Some(progress), ..remote.get_options() };
    assert_eq!(remote.open_clone("stale", options).sync().pulled_commit_count, 101);
    assert_converged(&remote, &[&stale, &writer]);
}

#[test]
fn new_clone_holds_a_bounded_number_of_commits_and_fetches_older_ones() {
    const COMMITS_PER_ENTRY: usize = 2500;
    let mut remote = Remote::start_tracker();
    let writer = remote.create_clone("writer");
    let initial_count = writer.read_log(None).unwrap().count();
    for _ in 0..4 {
        (0..COMMITS_PER_ENTRY).for_each(|_| _ = writer.commit_sql(INCREMENT));
        writer.sync();
    }
    remote.create_clone("clone");
    let options = Options { retry_timeout: Some(Duration::ZERO), ..remote.get_options() };
    let offline = remote.open_clone("clone", options);
    remote.cluster.stop_node(0);
    let mut log = offline.read_log(None).unwrap();
    assert_eq!(log.by_ref().take(4 * COMMITS_PER_ENTRY).flatten().count(), 4 * COMMITS_PER_ENTRY);
    assert_fails(log.next().unwrap(), ErrorCode::Unavailable);
    remote.cluster.start_node(0);
    let log = remote.open_clone("clone", remote.get_options()).read_log(None).unwrap();
    assert_eq!(log.map(Result::unwrap).count(), initial_count + 4 * COMMITS_PER_ENTRY);
}

#[test]
fn shared_store_is_collected_while_clones_sync_migrate_and_read() {
    const WRITER_COUNT: usize = 4;
    const ROUND_COUNT: usize = 12;
    let remote = start_remote(true);
    let (collector, is_finished) = (remote.create_clone("collector"), AtomicBool::new(false));
    let names: Vec<_> = (0..WRITER_COUNT).map(|index| format!("writer-{index}")).collect();
    names.iter().for_each(|name| drop(remote.create_clone(name)));
    let write = |name: &str| {
        let mut reader = remote.open_clone(name, remote.get_options()).connect_sql().unwrap();
        reader.query("BEGIN", &[]).unwrap();
        for round in 0..ROUND_COUNT {
            let clone = remote.open_clone(name, remote.get_options());
            let label = format!("'{name}-{round}'");
            let values = match clone.get_status().unwrap().schema_version.0 {
                1 => format!("VALUES ({label}, 'b', {label})"),
                _ => format!("(issue_id, kind) VALUES ('b', {label})"),
            };
            clone.commit_sql(&format!("{INCREMENT}; INSERT INTO events {values}"));
            if name == names[0] && round % 4 == 3 && round < 8 {
                clone.migrate_to(round as u32 / 4 + 2);
                clone.push(SWITCH).unwrap();
            }
            while let Err(error) = clone.try_sync() {
                assert_eq!(error.get_code(), ErrorCode::SchemaVersion, "{error}");
                clone.migrate_from_remote();
            }
            assert_eq!(clone.query("SELECT count(kind) FROM events WHERE issue_id = 'a'"), "6001");
        }
        let snapshot = reader.query("SELECT count(kind) FROM events", &[]).unwrap();
        assert_eq!(format_rows(&snapshot), "6002");
    };
    std::thread::scope(|scope| {
        let collection = scope.spawn(|| {
            while !is_finished.load(Ordering::Relaxed) {
                collector.collect_garbage(false).unwrap();
                collector.migrate_from_remote();
                if let Err(error) = collector.try_pull() {
                    assert_eq!(error.get_code(), ErrorCode::SchemaVersion, "{error}");
                }
            }
        });
        let writers: Vec<_> = names.iter().map(|name| scope.spawn(|| write(name))).collect();
        let results: Vec<_> = writers.into_iter().map(|writer| writer.join()).collect();
        is_finished.store(true, Ordering::Relaxed);
        assert!(collection.join().is_ok() && results.iter().all(Result::is_ok));
    });
    let clones: Vec<_> =
        names.iter().map(|name| remote.open_clone(name, remote.get_options())).collect();
    clones.iter().for_each(|clone| drop(clone.migrate_from_remote()));
    assert_converged(&remote, &Vec::from_iter(&clones));
    assert_eq!(
        clones[0]
            .query("SELECT view_count, (SELECT count(*) FROM events) FROM issues WHERE id = 'a'"),
        "48|6050"
    );
}

#[test]
fn operations_without_a_change_add_no_commit_and_no_byte() {
    for shares_store in [false, true] {
        let remote = start_remote(shares_store);
        let clone = remote.upgrade_to(3);
        clone.sync();
        let measure = || {
            let sizes = [clone.get_directory().to_owned(), get_store_directory(&remote, &clone)];
            (clone.get_status().unwrap(), sizes.map(|directory| measure_directory(&directory)))
        };
        let before = measure();
        clone.run_sql("UPDATE issues SET title = title");
        assert_eq!(clone.commit("nothing").unwrap(), None);
        assert!(clone.migrate_from_remote().applied.is_empty());
        assert!(clone.sync().acknowledged_commits.is_empty());
        assert_eq!(measure(), before);
    }
}

#[test]
fn verify_reports_a_local_row_without_its_parent() {
    let migration = "CREATE TABLE issues (id INTEGER PRIMARY KEY);
        CREATE LOCAL TABLE notes (id INTEGER PRIMARY KEY);
        CREATE LOCAL TABLE tags (note_id INTEGER PRIMARY KEY REFERENCES notes)";
    let remote = Remote::start_on_disk(&[migration], "INSERT INTO issues VALUES (1)");
    let clone = remote.create_clone("a");
    clone.run_sql("INSERT INTO notes VALUES (1); INSERT INTO tags VALUES (1)");
    clone.verify().unwrap();
    let result = clone.edit_rows(|_, transaction| {
        let table_id = transaction.snapshot.schema.find_table("notes").unwrap().id;
        Ok(transaction.snapshot.tables.remove(&table_id))
    });
    result.unwrap();
    assert_fails(clone.verify(), ErrorCode::Corrupt);
}

#[test]
fn path_that_only_leads_through_a_clone_does_not_open_it() {
    let remote = start_remote(false);
    let clone = remote.create_clone("clone");
    let sibling = clone.get_directory().join("../sibling");
    std::fs::create_dir(&sibling).unwrap();
    let link = clone.get_directory().join("link");
    std::os::unix::fs::symlink(&sibling, &link).unwrap();
    for path in [sibling, link] {
        assert_fails(Repository::open(&path, Options::default()).map(drop), ErrorCode::NotFound);
    }
}
