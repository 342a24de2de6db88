//! A commit that may have been pushed never applies twice.

use std::path::Path;

use anabranch_client::{ErrorCode, PushOptions, ResetMode};
use anabranch_store::StateFile;

use super::checker::allocate_seed;
use super::host::{Fault, Host, VICTIM};
use crate::support::{INCREMENT, TRACKER_ROWS, run_with_both_stores};

#[test]
fn reset_after_an_interrupted_push_never_lets_a_commit_apply_twice() {
    run_with_both_stores(|remote| {
        let create_host = || {
            let host = Host::create(remote, allocate_seed(), TRACKER_ROWS);
            host.create_clone(VICTIM).unwrap().commit_sql(INCREMENT);
            host
        };
        let push = |host: &Host| host.open_clone(VICTIM)?.push(PushOptions::default()).map(drop);
        let step_count = create_host().count_steps(push);
        for fault in Fault::ALL {
            let mut settled_count = 0;
            for step in 0..=step_count {
                let mut host = create_host();
                host.run_with_fault(fault, step, push).ok();
                let victim = host.open_clone(VICTIM).unwrap();
                let unpushed_count = victim.count_unpushed();
                match victim.reset("HEAD~1", ResetMode::KeepChanges) {
                    Ok(()) => assert!(victim.commit("again").unwrap().is_some()),
                    Err(error) => {
                        assert_eq!(error.get_code(), ErrorCode::Usage, "{error}");
                        settled_count += unpushed_count;
                    }
                }
                victim.sync();
                let counts = victim.query("SELECT view_count FROM issues");
                assert_eq!(counts, "1, 1", "{fault:?} at step {step}");
            }
            let stops_process = !matches!(fault, Fault::FullDisk | Fault::FailedSync);
            assert!(settled_count > 0 || !stops_process, "{fault:?} lost no acknowledgement");
        }
    });
}

#[test]
fn reset_of_an_unsent_commit_contacts_the_remote_only_after_a_reboot() {
    run_with_both_stores(|remote| {
        let mut host = Host::create(remote, allocate_seed(), TRACKER_ROWS);
        host.create_clone(VICTIM).unwrap();
        for is_rebooted in [false, true, false] {
            host.open_clone(VICTIM).unwrap().commit_sql(INCREMENT);
            if is_rebooted {
                host.process = host.process.lose_all_unsynced();
            }
            let victim = host.open_clone(VICTIM).unwrap();
            victim.reset("HEAD~1", ResetMode::Hard).unwrap();
            assert_eq!(victim.get_bytes_received() > 0, is_rebooted);
            assert_eq!(victim.query("SELECT view_count FROM issues"), "0, 0");
        }
    });
}

#[test]
fn commits_are_durably_in_doubt_before_their_request_leaves() {
    run_with_both_stores(|remote| {
        let host = Host::create(remote, allocate_seed(), TRACKER_ROWS);
        let victim = host.create_clone(VICTIM).unwrap();
        victim.commit_sql(INCREMENT);
        let (client, other) =
            (victim.get_remote_client(None).unwrap(), host.process.spawn_process());
        let path = Path::new(VICTIM).join(".anabranch/state");
        let state_file = StateFile::open(other.to_shared(), &path).unwrap();
        let (generation, sent_count) =
            (state_file.read().unwrap().generation, client.get_bytes_sent());
        // Unlike the file's marker, a generation survives a crash of the file system.
        host.process.set_operation_hook(move || {
            let is_sent = client.get_bytes_sent() > sent_count;
            assert!(!is_sent || state_file.read().unwrap().generation > generation);
        });
        victim.push(PushOptions::default()).unwrap();
        host.process.set_operation_hook(|| {});
    });
}
