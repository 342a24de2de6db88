//! Automatic garbage collection returns disk space without a request from the user.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anabranch_client::{GarbageCollector, MigrationSource, Options, Repository};

use crate::support::{
    INCREMENT, Remote, SWITCH, TRACKER_MIGRATIONS, TRACKER_ROWS, assert_converged,
    measure_directory,
};

#[test]
fn old_version_is_collected_when_the_last_clone_leaves_it() {
    const EVENTS: &str = "INSERT INTO events WITH RECURSIVE series (n) AS
        (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 6000)
        SELECT n, 'a', hex(randomblob(400)) FROM series";
    for (shares_store, has_pending_commit) in [(true, true), (true, false), (false, true)] {
        let remote = Remote::start(&TRACKER_MIGRATIONS, &format!("{TRACKER_ROWS} {EVENTS}"));
        let admin = remote.create_clone("admin");
        let remote = Remote { shares_store, ..remote };
        let is_due = Arc::new(AtomicBool::new(false));
        let [first, last] = ["first", "last"].map(|name| {
            remote.create_clone(name).collect_garbage(false).unwrap();
            let is_due = Arc::clone(&is_due);
            let garbage_collector = GarbageCollector::External(Arc::new(move |_| {
                is_due.store(true, Ordering::Relaxed)
            }));
            remote.open_clone(name, Options { garbage_collector, ..remote.get_options() })
        });
        let directory = remote.get_store_directory().unwrap_or(remote.get_path("last"));
        let copy_bytes = measure_directory(&directory);
        admin.migrate_to(2);
        admin.push(SWITCH).unwrap();
        first.migrate_from_remote();
        first.sync();
        if has_pending_commit {
            last.commit_sql(INCREMENT);
        }
        last.prepare_migration(MigrationSource::Remote).unwrap();
        last.collect_garbage(false).unwrap();
        assert!(measure_directory(&directory) > copy_bytes * 7 / 4);

        is_due.store(false, Ordering::Relaxed);
        last.migrate_from_remote();
        last.sync();
        assert!(is_due.load(Ordering::Relaxed));
        assert_converged(&remote, &[&first, &last, &admin]);
        drop((first, last));
        let last = Repository::open(&remote.get_path("last"), remote.get_options()).unwrap();
        last.collect_due_garbage().unwrap();
        assert!(measure_directory(&directory) < copy_bytes * 5 / 4);
        last.verify().unwrap();
    }
}

#[test]
#[cfg(target_os = "linux")]
fn fetch_daemon_closes_removed_segments() {
    use std::time::{Duration, Instant};

    let remote = Remote { shares_store: true, ..Remote::start_tracker() };
    let daemon = remote.create_clone("daemon");
    daemon.get_status().unwrap();
    remote.create_clone("other").collect_garbage(false).unwrap();
    let directory = remote.get_store_directory().unwrap().canonicalize().unwrap();
    let has_removed_segment = || {
        let descriptors = std::fs::read_dir("/proc/self/fd").unwrap().flatten();
        let mut paths = descriptors.filter_map(|entry| entry.path().read_link().ok());
        paths.any(|path| path.starts_with(&directory) && !path.exists())
    };
    assert!(has_removed_segment());
    let (should_stop, deadline) =
        (AtomicBool::new(false), Instant::now() + Duration::from_secs(120));
    std::thread::scope(|scope| {
        scope.spawn(|| daemon.follow(None, &should_stop).unwrap());
        while has_removed_segment() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(10));
        }
        should_stop.store(true, Ordering::Relaxed);
    });
    assert!(!has_removed_segment());
}

#[test]
fn paused_reader_of_a_diff_delays_no_collection() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    clone.commit_sql("UPDATE issues SET view_count = 1");
    let differences = clone.read_diff(Some("HEAD~1"), Some("HEAD"), None).unwrap();
    let (sender, receiver) = std::sync::mpsc::channel();
    let repository = clone.repository.clone();
    std::thread::spawn(move || sender.send(repository.collect_garbage(false).is_ok()));
    assert_eq!(receiver.recv_timeout(std::time::Duration::from_secs(60)), Ok(true));
    assert_eq!(differences.map(Result::unwrap).count(), 2);
}

#[test]
fn mirror_is_removed_once_no_clone_has_its_branch_or_has_recently_read_it() {
    let remote = Remote { shares_store: true, ..Remote::start_tracker() };
    let (collector, task) = (remote.create_clone("collector"), remote.create_clone("task"));
    for name in ["saved", "read", "deleted", "current"] {
        task.create_branch(name, None, true).unwrap();
        task.commit_sql(INCREMENT);
        task.sync();
    }
    let count_mirrors = |clone: &Repository| {
        clone.collect_garbage(false).unwrap();
        let directory = remote.get_store_directory().unwrap().join("references");
        let names = std::fs::read_dir(directory).unwrap().map(|it| it.unwrap().file_name());
        names.filter(|name| name.to_string_lossy().starts_with("mirror-")).count()
    };
    assert_eq!(count_mirrors(&collector), 5);

    collector.query_at("origin/read", "SELECT count(*) FROM issues");
    task.delete_branch("read", true).unwrap();
    task.delete_branch("deleted", true).unwrap();
    assert_eq!(count_mirrors(&collector), 4);
    let options = Options { lease_timeout: std::time::Duration::ZERO, ..remote.get_options() };
    assert_eq!(count_mirrors(&remote.open_clone("collector", options)), 3);
    task.verify().unwrap();

    drop(task);
    std::fs::remove_dir_all(remote.get_path("task")).unwrap();
    assert_eq!(count_mirrors(&collector), 1);
    collector.switch_branch("deleted").unwrap();
    collector.verify().unwrap();
}
