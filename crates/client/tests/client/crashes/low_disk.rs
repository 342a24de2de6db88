//! A fetch daemon's build of the next version, on a disk that lacks the space for it.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::channel;
use std::time::Duration;

use anabranch_client::{Options, PushOptions, Repository, UpgradeMode, Warning};

use super::host::{Host, INITIAL_SEED, NEIGHBOR, VICTIM};
use crate::support::{INCREMENT, Remote, SWITCH, TRACKER_ROWS, format_event_insert};

/// Less than the estimate for 30,000 rows, and more than that but less than a build's reserve.
const FREE_BYTE_COUNTS: [u64; 2] = [2 << 20, 32 << 20];

#[test]
fn build_without_disk_space_leaves_nothing_and_delays_neither_syncs_nor_the_switch() {
    let remote = Remote { shares_store: true, ..Remote::start_tracker() };
    let rows_sql = format!("{TRACKER_ROWS} {}", format_event_insert(30_000));
    for free_bytes in FREE_BYTE_COUNTS {
        let host = Host::create(&remote, INITIAL_SEED, &rows_sql);
        let clone = host.create_clone(VICTIM).unwrap();
        let admin_host = host.copy(1);
        let admin = admin_host.open_clone(NEIGHBOR).unwrap();
        admin.migrate_to(2);
        let used_bytes = host.process.get_used_bytes();
        host.process.set_capacity(Some(used_bytes + free_bytes));
        host.process.report_capacity();

        let (sender, receiver) = channel();
        let warnings = Arc::new(move |warning: &Warning| _ = sender.send(warning.clone()));
        let options = Options { warnings: Some(warnings), ..host.spawn_process().get_options() };
        let (daemon, should_stop) =
            (Repository::open(VICTIM.as_ref(), options).unwrap(), AtomicBool::new(false));
        let (warning, sync_result, switch_result) = std::thread::scope(|scope| {
            scope.spawn(|| daemon.follow(None, &should_stop).unwrap());
            let staged = admin.push(PushOptions { upgrade: UpgradeMode::Stage, ..SWITCH });
            let warning = staged.map(|_| receiver.recv_timeout(Duration::from_secs(120)));
            let script = anabranch_client::ScriptOptions {
                commit_message: Some("Count"),
                ..Default::default()
            };
            let sync_result = clone.run_script(INCREMENT, script).and_then(|_| clone.try_sync());
            // The default wait for stores is 30 minutes.
            let switch_result = admin.push(SWITCH);
            // The switch starts a second attempt, unless the first is still ending. A daemon that
            // stops during an attempt keeps its checkpoint, so this waits for the second failure.
            _ = receiver.recv_timeout(Duration::from_secs(60));
            should_stop.store(true, Ordering::Relaxed);
            (warning, sync_result, switch_result)
        });
        let Warning::BuildFailed { cause, .. } = warning.unwrap().unwrap() else { panic!() };
        assert!(cause.contains("free"), "{cause}");
        assert_eq!(sync_result.unwrap().acknowledged_commits.len(), 1);
        assert_eq!(switch_result.unwrap().upgraded_versions.len(), 1);
        let files = host.process.list_files();
        let is_run_reference = |path: &Path| {
            let name = path.strip_prefix("/store/references").ok().and_then(Path::to_str);
            name.is_some_and(|name| !name.starts_with("mirror-"))
        };
        assert!(!files.iter().any(|(path, _)| is_run_reference(path)), "{files:?}");
        assert!(host.process.get_used_bytes() < used_bytes + (1 << 20), "{files:?}");

        host.process.set_capacity(None);
        clone.migrate_from_remote();
        clone.sync();
        admin.sync();
        assert_eq!(clone.get_root(), admin.get_root());
        assert_eq!(clone.query("SELECT count(*) FROM events"), "30002");
        assert_eq!(clone.query("SELECT sum(view_count) FROM issues"), "2");
    }
}
