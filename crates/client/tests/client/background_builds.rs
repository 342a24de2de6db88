//! A fetch daemon builds the next version ahead, so that the cost of `migrate` does not follow the data.

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Barrier};
use std::time::{Duration, Instant};

use anabranch_client::{
    ConflictPolicy, MigrationSource, Options, Progress, PushOptions, Side, UpgradeMode,
};
use anabranch_store::{ChunkHash, DiskStore, GcOptions, OsFileSystem};
use parking_lot::Mutex;

use crate::support::{
    Remote, SWITCH, TRACKER_MIGRATIONS, TRACKER_ROWS, TestClone, assert_converged,
    format_event_insert, measure_directory,
};

const STAGE: PushOptions = PushOptions { upgrade: UpgradeMode::Stage, ..SWITCH };

/// Returns a remote whose further clones share a store, and a clone with a store of its own.
fn start_large_remote() -> (Remote, TestClone) {
    let rows_sql = format!("{TRACKER_ROWS} {}", format_event_insert(30_000));
    let remote = Remote::start(&TRACKER_MIGRATIONS, &rows_sql);
    let admin = remote.create_clone("admin");
    (Remote { shares_store: true, ..remote }, admin)
}

struct StopOnDrop<'a>(&'a AtomicBool);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Calls `run` while a fetch daemon follows the shared store.
fn run_with_daemon(remote: &Remote, run: impl FnOnce()) {
    let (daemon, should_stop) = (remote.create_clone("daemon"), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| daemon.follow(None, &should_stop).unwrap());
        let _stop = StopOnDrop(&should_stop);
        run();
    });
}

#[track_caller]
fn wait_until(description: &str, is_reached: impl Fn() -> bool) {
    let start_time = Instant::now();
    while !is_reached() {
        assert!(start_time.elapsed() < Duration::from_secs(120), "timed out until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn list_references(remote: &Remote, prefix: &str) -> Vec<(String, ChunkHash)> {
    let store = DiskStore::open(Arc::new(OsFileSystem), &remote.get_store_directory().unwrap());
    store.unwrap().list_references(prefix).unwrap()
}

fn count_references(remote: &Remote, prefix: &str) -> usize {
    list_references(remote, prefix).len()
}

fn count_chunk_bytes(remote: &Remote) -> u64 {
    let store = DiskStore::open(Arc::new(OsFileSystem), &remote.get_store_directory().unwrap());
    store.unwrap().get_usage().unwrap().total_bytes
}

/// Migrates the clone `name`, and returns the phases of its bulk work.
fn list_migration_phases(remote: &Remote, name: &str) -> Vec<String> {
    let phases = Arc::new(Mutex::new(Vec::new()));
    let recorded = Arc::clone(&phases);
    let record = move |progress: &Progress| recorded.lock().push(progress.phase.clone());
    let options = Options { progress: Some(Arc::new(record)), ..remote.get_options() };
    remote.open_clone(name, options).migrate_from_remote();
    let mut phases = std::mem::take(&mut *phases.lock());
    phases.retain(|phase| phase != "applying log entries");
    phases
}

#[test]
fn plain_upgrade_leaves_no_bulk_work_to_the_clones_of_an_active_store() {
    let (remote, admin) = start_large_remote();
    let clone = remote.create_clone("clone");
    clone.commit_sql("INSERT INTO events VALUES ('late', 'b', 'pending')");
    run_with_daemon(&remote, || {
        admin.migrate_to(2);
        admin.push(STAGE).unwrap();
        wait_until("the store has built the version", || {
            count_references(&remote, "migration-") == 1
        });
        // Propagating this many rows at once would run the rekey again.
        let writer = remote.create_clone("writer");
        writer.commit_sql(&format_event_insert(5000).replace("'n' ||", "'m' ||"));
        writer.sync();
        admin.push(SWITCH).unwrap();
        wait_until("the daemon has switched", || count_references(&remote, "mirror-") >= 2);
        assert_eq!(list_migration_phases(&remote, "clone"), [""; 0]);
    });
    assert!(measure_directory(clone.get_directory()) < 256 << 10);
    assert_converged(&remote, &[&clone, &admin]);
    assert_eq!(clone.query("SELECT count(*), sum(kind = 'pending') FROM events"), "35003|1");
}

#[test]
fn clones_that_migrate_at_once_bring_an_old_result_up_to_date_only_once() {
    const CLONE_COUNT: usize = 8;
    let (remote, admin) = start_large_remote();
    let names = Vec::from_iter((0..CLONE_COUNT).map(|index| format!("clone-{index}")));
    let clones = Vec::from_iter(names.iter().map(|name| remote.create_clone(name)));
    for (name, clone) in names.iter().zip(&clones) {
        clone.commit_sql(&format!("INSERT INTO events VALUES ('{name}', '{name}', 'pending')"));
    }
    admin.migrate_to(2);
    admin.push(STAGE).unwrap();
    clones[0].prepare_migration(MigrationSource::Remote).unwrap();
    // Propagating this many rows runs the rekey again, whose tasks report from threads of their own.
    let writer = remote.create_clone("writer");
    writer.commit_sql(&format_event_insert(5000).replace("'n' ||", "'m' ||"));
    writer.sync();
    admin.push(PushOptions { store_timeout: Some(Duration::ZERO), ..SWITCH }).unwrap();
    let (barrier, rekeying_names) =
        (Barrier::new(CLONE_COUNT), Arc::new(Mutex::new(HashSet::new())));
    let migrate = |name: &String| {
        let (names, own_name) = (Arc::clone(&rekeying_names), name.clone());
        let own_thread = std::thread::current().id();
        let record = move |_: &Progress| {
            names
                .lock()
                .extend((std::thread::current().id() != own_thread).then(|| own_name.clone()));
        };
        let options = Options { progress: Some(Arc::new(record)), ..remote.get_options() };
        let clone = remote.open_clone(name, options);
        barrier.wait();
        clone.migrate_from_remote();
    };
    std::thread::scope(|scope| names.iter().for_each(|name| _ = scope.spawn(|| migrate(name))));
    // A second one replaces the first if an overloaded machine delays its heartbeat.
    assert!((1..=2).contains(&rekeying_names.lock().len()), "{rekeying_names:?}");
    assert_converged(&remote, &Vec::from_iter(&clones));
    assert_eq!(clones[0].query("SELECT count(*), sum(kind = 'pending') FROM events"), "35010|8");
}

#[test]
fn daemon_builds_the_versions_that_were_published_without_it() {
    let (remote, admin) = start_large_remote();
    let clone = remote.create_clone("clone");
    clone.commit_sql("UPDATE issues SET title = 'ours' WHERE id = 'a'");
    admin.migrate_to(3);
    admin.push(PushOptions { store_timeout: Some(Duration::ZERO), ..SWITCH }).unwrap();
    admin.commit_sql("UPDATE issues SET title = 'theirs' WHERE id = 'a'");
    admin.sync();
    let should_stop = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| clone.follow(None, &should_stop).unwrap());
        wait_until("the store has both versions", || count_references(&remote, "migration-") == 2);
        should_stop.store(true, Ordering::Relaxed);
    });
    assert_eq!(list_migration_phases(&remote, "clone"), [""; 0]);
    clone.repository.sync(None, ConflictPolicy::Choose(Side::Ours)).unwrap();
    assert_converged(&remote, &[&clone, &admin]);
    assert_eq!(admin.query("SELECT title FROM issues WHERE id = 'a'"), "ours");
}

#[test]
fn cancelled_upgrade_releases_the_result_of_the_daemon() {
    let (remote, admin) = start_large_remote();
    run_with_daemon(&remote, || {
        admin.migrate_to(2);
        admin.push(STAGE).unwrap();
        wait_until("the store has built the version", || {
            count_references(&remote, "migration-") == 1
        });
        remote.cluster.create_client("tracker").cancel_upgrade("main").unwrap();
        wait_until("the result is released", || count_references(&remote, "migration-") == 0);
        assert_eq!(count_references(&remote, "source-"), 0);
    });
}

#[test]
fn daemon_releases_the_result_of_an_upgrade_that_was_cancelled_while_none_ran() {
    let (remote, admin) = start_large_remote();
    let clone = remote.create_clone("clone");
    let follow_until = |description, result_count| {
        let should_stop = AtomicBool::new(false);
        std::thread::scope(|scope| {
            scope.spawn(|| clone.follow(None, &should_stop).unwrap());
            let _stop = StopOnDrop(&should_stop);
            wait_until(description, || count_references(&remote, "migration-") == result_count);
        });
    };
    admin.migrate_to(2);
    admin.push(STAGE).unwrap();
    follow_until("the store has built the version", 1);
    remote.cluster.create_client("tracker").cancel_upgrade("main").unwrap();
    follow_until("the result is released", 0);
    assert_eq!(count_references(&remote, "source-"), 0);
}

/// Returns options with which each task of a store's bulk run is followed by a complete collection of that
/// store, and whether each of those has succeeded. The input loses its reference first if `releases_input`.
fn collect_after_each_task(
    remote: &Remote,
    releases_input: bool,
) -> (Options, Arc<Mutex<Vec<bool>>>) {
    let (directory, outcomes) =
        (remote.get_store_directory().unwrap(), Arc::<Mutex<Vec<_>>>::default());
    let recorded = Arc::clone(&outcomes);
    let collect = move |_: &Progress| {
        let (mut outcomes, store) =
            (recorded.lock(), DiskStore::open(Arc::new(OsFileSystem), &directory).unwrap());
        let Some((name, _)) = store.list_references("source-").unwrap().pop() else { return };
        if releases_input && outcomes.len() == 1 {
            store.delete_reference(&name).unwrap();
        } else if releases_input && outcomes.len() > 1 {
            return;
        }
        // A guard of the migration itself would last until this returns.
        let options = GcOptions {
            is_exhaustive: true,
            writer_timeout: Duration::from_secs(30),
            ..GcOptions::default()
        };
        let is_collected = !outcomes.contains(&false) && store.collect_garbage(&options).is_ok();
        outcomes.push(is_collected);
    };
    (Options { progress: Some(Arc::new(collect)), ..remote.get_options() }, outcomes)
}

#[test]
fn no_command_stops_garbage_collection_while_it_runs_a_migration() {
    for (command, releases_input) in
        [("local", false), ("published", false), ("prepare", false), ("published", true)]
    {
        let (remote, admin) = start_large_remote();
        remote
            .create_clone("clone")
            .commit_sql("INSERT INTO events VALUES ('late', 'b', 'pending')");
        admin.migrate_to(2);
        admin.push(PushOptions { store_timeout: Some(Duration::ZERO), ..SWITCH }).unwrap();
        let (options, outcomes) = collect_after_each_task(&remote, releases_input);
        let clone = remote.open_clone("clone", options);
        match command {
            "local" => drop(clone.migrate_to(2)),
            "prepare" => drop(clone.prepare_migration(MigrationSource::Remote).unwrap()),
            _ => {}
        }
        clone.migrate_from_remote();
        let outcomes = outcomes.lock().clone();
        assert!(outcomes.len() >= 2 && !outcomes.contains(&false), "{command}: {outcomes:?}");
        drop(clone);
        let clone = remote.open_clone("clone", remote.get_options());
        assert_converged(&remote, &[&clone, &admin]);
        assert_eq!(clone.query("SELECT count(*), sum(kind = 'pending') FROM events"), "30003|1");
        let store = DiskStore::open(Arc::new(OsFileSystem), &remote.get_store_directory().unwrap());
        assert!(store.unwrap().verify(&[], None).unwrap().is_intact());
    }
}

#[test]
fn migrate_completes_the_build_that_the_daemon_has_started() {
    let (remote, admin) = start_large_remote();
    let clone = remote.create_clone("clone");
    clone.commit_sql("INSERT INTO events VALUES ('late', 'b', 'pending')");
    admin.migrate_to(2);
    run_with_daemon(&remote, || {
        admin.push(PushOptions { store_timeout: Some(Duration::ZERO), ..SWITCH }).unwrap();
        wait_until("the build has started", || {
            count_references(&remote, "source-") + count_references(&remote, "migration-") > 0
        });
        clone.migrate_from_remote();
        assert_converged(&remote, &[&clone, &admin]);
    });
    assert_eq!(count_references(&remote, "source-"), 0);
    assert_eq!(clone.query("SELECT count(*), sum(kind = 'pending') FROM events"), "30003|1");
}

#[test]
fn merge_of_work_from_before_two_upgrades_downloads_no_entry_that_the_store_has() {
    let (remote, admin) = start_large_remote();
    let [clone, late, current] = ["clone", "late", "current"].map(|it| remote.create_clone(it));
    clone.commit_sql("UPDATE events SET kind = 'edited' WHERE id = 'e1'");
    late.commit_sql("DELETE FROM events WHERE id = 'e2'");
    for version in [2, 3] {
        admin.migrate_to(version);
        admin.push(PushOptions { store_timeout: Some(Duration::ZERO), ..SWITCH }).unwrap();
        for _ in 0..30 {
            let insert = "INSERT INTO events (issue_id, kind) VALUES ('b', hex(randomblob(1000)))";
            admin.commit_sql(insert);
            admin.sync();
        }
        current.migrate_and_sync(None, ConflictPolicy::Stop).unwrap();
    }
    late.migrate_and_sync(None, ConflictPolicy::Stop).unwrap();
    clone.migrate_from_remote();
    let report = clone.try_pull().unwrap();
    assert_eq!(report.pulled_commit_count, 31);
    assert!(report.bytes_received < 10_000, "{report:?}");
    assert_eq!(clone.query("SELECT count(*), sum(kind = 'edited') FROM events"), "30061|1");
    assert_converged(&remote, &[&clone, &late, &admin]);
}

#[test]
fn daemon_leaves_no_work_over_the_missed_commits_to_clones_that_skip_a_version() {
    let (remote, admin) = start_large_remote();
    admin.commit_sql(
        "INSERT INTO issues (id, title) SELECT id, hex(randomblob(100)) FROM events;
         UPDATE issues SET title = '' WHERE id = 'a'",
    );
    admin.sync();
    let [pending, conflicting, late] =
        ["pending", "conflicting", "late"].map(|it| remote.create_clone(it));
    pending.commit_sql("UPDATE issues SET title = 'pending' WHERE id = 'b'");
    conflicting.commit_sql("UPDATE issues SET title = 'ours' WHERE id = 'a'");
    late.commit_sql("UPDATE issues SET status = 'late' WHERE id LIKE 'n%00'");
    run_with_daemon(&remote, || {
        admin.migrate_to(2);
        admin.push(SWITCH).unwrap();
        late.migrate_and_sync(None, ConflictPolicy::Stop).unwrap();
        admin.sync();
        admin.commit_sql("UPDATE issues SET title = 'theirs' WHERE id = 'a' OR id LIKE 'n%50'");
        admin.sync();
        late.sync();
        admin.migrate_to(3);
        admin.push(STAGE).unwrap();
        // The reference of the initial run first names the result, whose input no longer changes.
        wait_until("the store has the initial run and the index", || {
            let [initial, indexes, results] = ["initial-run-", "entry-index-", "migration-"]
                .map(|it| list_references(&remote, it));
            initial.iter().any(|(_, hash)| results.iter().all(|(_, it)| it != hash))
                && indexes.iter().any(|(name, _)| name.ends_with("-3"))
        });
        admin.push(SWITCH).unwrap();
        late.migrate_and_sync(None, ConflictPolicy::Stop).unwrap();
    });
    // Either clone would otherwise rewrite 300 leaves of 4 KiB.
    for clone in [&pending, &conflicting] {
        let size = count_chunk_bytes(&remote);
        clone.migrate_from_remote();
        let growth = count_chunk_bytes(&remote) - size;
        assert!(growth < 128 << 10, "{growth}");
    }
    let query = "SELECT sum(status = 'late'), sum(title IN ('pending', 'ours')) FROM issues";
    assert_eq!([&pending, &conflicting].map(|it| it.query(query)), ["300|1", "0|1"]);
    conflicting.repository.sync(None, ConflictPolicy::Choose(Side::Ours)).unwrap();
    assert_converged(&remote, &[&pending, &conflicting, &late, &admin]);
    assert_eq!(admin.query(query), "300|2");

    remote
        .open_clone("daemon", remote.get_options())
        .migrate_and_sync(None, ConflictPolicy::Stop)
        .unwrap();
    pending.collect_garbage(false).unwrap();
    assert_eq!(["initial-run-", "entry-index-"].map(|it| count_references(&remote, it)), [0, 0]);
}
