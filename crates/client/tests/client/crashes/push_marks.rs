//! A commit that may have been pushed never applies twice.

use std::path::Path;

use anabranch_client::{
    ConflictPolicy, ErrorCode, Options, PushOptions, Repository, ResetMode, Side,
};
use anabranch_store::{FileSystem, OpenMode, StateFile};

use super::host::{Fault, Host, INITIAL_SEED, VICTIM};
use crate::support::{
    INCREMENT, Remote, TRACKER_ROWS, TestClone, assert_fails, run_with_both_stores,
};

#[test]
fn reset_after_an_interrupted_push_never_lets_a_commit_apply_twice() {
    run_with_both_stores(|remote| {
        let create_host = |seed| {
            let host = Host::create(remote, seed, TRACKER_ROWS);
            host.create_clone(VICTIM).unwrap().commit_sql(INCREMENT);
            host
        };
        let push = |host: &Host| host.open_clone(VICTIM)?.push(PushOptions::default()).map(drop);
        let step_count = create_host(INITIAL_SEED).count_steps(push);
        for fault in Fault::ALL {
            let mut settled_count = 0;
            for step in 0..=step_count {
                let mut host = create_host(fault.derive_seed(step));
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
        let mut host = Host::create(remote, INITIAL_SEED, TRACKER_ROWS);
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
        let host = Host::create(remote, INITIAL_SEED, TRACKER_ROWS);
        host.create_clone(VICTIM).unwrap();
        let options = Options { defers_push_marks: false, ..host.get_options() };
        let victim = remote.wrap(Repository::open(Path::new(VICTIM), options).unwrap());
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

/// The names of replaced commits keep the rows right even without a mark, so the refusal is the evidence.
#[test]
fn reset_removes_no_delivered_commit_however_its_unsynced_mark_is_lost() {
    let state_path = Path::new(VICTIM).join(".anabranch/state");
    let lose_mark = |host: &mut Host, loss| match loss {
        "power loss" => host.process = host.process.lose_all_unsynced(),
        "remount" => host.process = host.process.crash_and_remount(),
        "damaged marker" => host.process.flip_byte(&state_path, 0).unwrap(),
        _ => {}
    };
    let losses = ["none", "power loss", "remount", "damaged marker"];
    run_with_both_stores(|remote| {
        for (loss, has_synced) in losses.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            let create_host = |seed| {
                let host = Host::create(remote, seed, TRACKER_ROWS);
                let victim = host.create_clone(VICTIM).unwrap();
                if has_synced {
                    commit_title(&victim, "earlier");
                    victim.sync();
                }
                victim.commit_sql(INCREMENT);
                // The annotation from before the push is on the disk, so it returns after a crash.
                let file = host.process.open(&state_path, OpenMode::ReadWrite).unwrap();
                file.sync_data().unwrap();
                host
            };
            let sync = |host: &Host| host.open_clone(VICTIM)?.try_sync().map(drop);
            let mut settled_count = 0;
            for step in 0..=create_host(INITIAL_SEED).count_steps(sync) {
                let mut host = create_host(Fault::Kill.derive_seed(step));
                let initial_root = host.get_remote_root();
                host.run_with_fault(Fault::Kill, step, sync).ok();
                lose_mark(&mut host, loss);
                let victim = host.open_clone(VICTIM).unwrap();
                // A write that loads no workspace must not hide the loss.
                victim.set_remote_url("origin", &victim.list_remotes().unwrap()[0].1).unwrap();
                let (is_delivered, unpushed_count) =
                    (host.get_remote_root() != initial_root, victim.count_unpushed());
                let error_code =
                    victim.reset("HEAD~1", ResetMode::KeepChanges).err().map(|it| it.get_code());
                assert_eq!(
                    error_code,
                    is_delivered.then_some(ErrorCode::Usage),
                    "{loss} at {step}"
                );
                settled_count += u64::from(is_delivered) * unpushed_count;
                assert_eq!(victim.commit("again").unwrap().is_none(), is_delivered);
                victim.sync();
                assert_eq!(victim.query("SELECT view_count FROM issues"), "1, 1");
            }
            assert!(settled_count > 0, "{loss} lost no acknowledgement");
        }
    });
}

const TITLE_QUERY: &str = "SELECT title FROM issues WHERE id = 'a'";

fn commit_title(clone: &TestClone, title: &str) {
    clone.commit_sql(&format!("UPDATE issues SET title = '{title}' WHERE id = 'a'"));
}

/// Calls `check` after each step at which a push of `VICTIM` that conflicts with `a` can be killed.
fn check_killed_pushes(check: impl Fn(&Host)) {
    let remote = Remote::start_tracker();
    let create_host = |seed| {
        let host = Host::create(&remote, seed, TRACKER_ROWS);
        for name in [VICTIM, "b", "a"] {
            commit_title(&host.create_clone(name).unwrap(), name);
        }
        host.open_clone("a").unwrap().sync();
        host
    };
    let push = |host: &Host| match host.open_clone(VICTIM)?.push(PushOptions::default()) {
        Err(error) if error.get_code() == ErrorCode::Conflict => Ok(()),
        result => result.map(drop),
    };
    for step in 0..=create_host(INITIAL_SEED).count_steps(push) {
        let mut host = create_host(Fault::Kill.derive_seed(step));
        host.run_with_fault(Fault::Kill, step, push).ok();
        check(&host);
    }
}

#[test]
fn theirs_against_a_commit_in_doubt_conflicts_with_a_concurrent_ours() {
    check_killed_pushes(|host| {
        let [victim, a, b] = [VICTIM, "a", "b"].map(|name| host.open_clone(name).unwrap());
        victim.pull(None, ConflictPolicy::Choose(Side::Theirs)).unwrap();
        b.create_branch("other", None, false).unwrap();
        b.pull(None, ConflictPolicy::Choose(Side::Ours)).unwrap();
        b.sync();
        take_their_title(&victim);
        for clone in [&b, &victim, &a] {
            clone.sync();
            assert_eq!(clone.query(TITLE_QUERY), "b");
        }
    });
}

#[test]
fn ours_for_a_commit_in_doubt_conflicts_with_an_overwrite_of_the_losing_write() {
    check_killed_pushes(|host| {
        let [victim, a] = [VICTIM, "a"].map(|name| host.open_clone(name).unwrap());
        assert_fails(victim.try_sync(), ErrorCode::Conflict);
        victim.resolve(Side::Ours, None, &[]).unwrap();
        victim.sync();
        commit_title(&a, VICTIM);
        take_their_title(&a);
        a.sync();
        assert_eq!(a.query(TITLE_QUERY), VICTIM);
    });
}

/// Asserts that a sync of `clone` stops at the title and changes no row, and resolves that with `theirs`.
fn take_their_title(clone: &TestClone) {
    let root = clone.get_root();
    assert_fails(clone.try_sync(), ErrorCode::Conflict);
    assert_eq!(clone.get_root(), root);
    let conflicts = clone.list_conflicts().unwrap().into_iter().map(|it| it.message);
    let expected = "row id = 'a' of issues has concurrent writes to title";
    assert_eq!(Vec::from_iter(conflicts), [expected]);
    assert_eq!(clone.resolve(Side::Theirs, None, &[]).unwrap().remaining_count, 0);
}
