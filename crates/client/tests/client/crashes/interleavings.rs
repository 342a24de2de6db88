//! Other processes use a clone while its sync waits for the remote.

use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Barrier, Mutex};
use std::time::Duration;

use anabranch_client::{
    ConflictPolicy, ErrorCode, Options, PushOptions, Repository, ResetMode, Result, SchemaVersion,
    Side, SyncReport,
};
use anabranch_store::StateFile;
use itertools::iproduct;

use super::checker::map_in_parallel;
use super::host::{Fault, Host, INITIAL_SEED, NEIGHBOR, VICTIM};
use super::{push_from_neighbor, upgrade_from_neighbor};
use crate::support::{
    INCREMENT, Remote, SWITCH, TRACKER_ROWS, TestClone, assert_fails, run_with_both_stores,
};

const VIEW_COUNT: &str = "SELECT view_count FROM issues WHERE id = 'a'";

/// A moment at which an operation has released the clone's lock.
#[derive(Clone, Copy, Debug, PartialEq)]
enum PausePoint {
    BeforeRequest,
    AfterReply,
    /// The mirror has the entries, and the operation holds a write guard.
    AfterMirror,
}

const PAUSE_POINTS: [PausePoint; 3] =
    [PausePoint::BeforeRequest, PausePoint::AfterReply, PausePoint::AfterMirror];

fn format_addition(amount: u32) -> String {
    format!("UPDATE issues SET view_count = view_count + {amount}")
}

/// Opens the victim in a process that fails if it has to wait for the clone's lock.
fn open_other_process(host: &Host) -> TestClone {
    let options = Options { lock_timeout: Duration::ZERO, ..host.spawn_process().get_options() };
    host.remote.wrap(Repository::open(Path::new(VICTIM), options).unwrap())
}

/// A process that uses the victim and lets another process act at one [`PausePoint`].
struct PausedProcess<'a> {
    host: Host<'a>,
    options: Options,
    point: PausePoint,
    /// The other process acts once after each of this many releases of the lock.
    max_pause_count: usize,
}

impl<'a> PausedProcess<'a> {
    fn new(host: &Host<'a>, point: PausePoint) -> Self {
        let host = host.spawn_process();
        Self { options: host.get_options(), host, point, max_pause_count: 1 }
    }

    fn run_operation<T>(
        self,
        operation: impl FnOnce(&TestClone) -> T,
        interfere: impl FnMut(&TestClone) + Send + 'static,
    ) -> T {
        let Self { host, mut options, point, max_pause_count } = self;
        let has_entries = Arc::new(AtomicBool::new(false));
        let progress_flag = Arc::clone(&has_entries);
        options.progress = Some(Arc::new(move |progress| {
            progress_flag.fetch_or(progress.phase == "applying log entries", Ordering::SeqCst);
        }));
        let clone = host.remote.wrap(Repository::open(Path::new(VICTIM), options).unwrap());
        let (client, other) = (clone.get_remote_client(None).unwrap(), open_other_process(&host));
        let path = Path::new(VICTIM).join(".anabranch/state");
        let state_file = StateFile::open(host.spawn_process().process.to_shared(), &path).unwrap();
        let pause_count = Arc::new(AtomicUsize::new(0));
        let (hook_count, hook_state) = (Arc::clone(&pause_count), Mutex::new((None, interfere)));
        host.process.set_operation_hook(move || {
            let Ok(mut hook_state) = hook_state.lock() else { return };
            let (bytes_at_release, interfere) = &mut *hook_state;
            if hook_count.load(Ordering::SeqCst) == max_pause_count {
                return;
            }
            if state_file.lock(Duration::ZERO).unwrap().is_none() {
                *bytes_at_release = Some(client.get_bytes_received());
                return has_entries.store(false, Ordering::SeqCst);
            }
            let is_reached = |bytes: &mut u64| match point {
                PausePoint::BeforeRequest => true,
                PausePoint::AfterReply => client.get_bytes_received() > *bytes,
                PausePoint::AfterMirror => has_entries.load(Ordering::SeqCst),
            };
            if bytes_at_release.take_if(is_reached).is_some() {
                hook_count.fetch_add(1, Ordering::SeqCst);
                interfere(&other);
            }
        });
        let result = operation(&clone);
        host.process.set_operation_hook(|| {});
        assert!(pause_count.load(Ordering::SeqCst) > 0, "the lock was not free at {point:?}");
        result
    }
}

fn sync_with_pause(
    host: &Host,
    point: PausePoint,
    interfere: impl FnMut(&TestClone) + Send + 'static,
) -> Result<SyncReport> {
    PausedProcess::new(host, point).run_operation(TestClone::try_sync, interfere)
}

/// Runs `test` for each of `points`, with private and with shared stores, and as beside a daemon. The victim has an
/// unpushed commit that adds 1 to the view count, and has not pulled one that adds 10.
fn check_points(points: &[PausePoint], test: impl Fn(&Host, &TestClone, PausePoint) + Sync) {
    let check_remote = |remote: &Remote| {
        map_in_parallel(points, |&point| {
            let host = Host::create(remote, INITIAL_SEED, TRACKER_ROWS);
            let victim = host.create_clone(VICTIM).unwrap();
            victim.commit_sql(INCREMENT);
            push_from_neighbor(&host, &format_addition(10));
            test(&host, &victim, point);
        });
    };
    run_with_both_stores(check_remote);
    check_remote(&Remote { shares_store: true, keeps_tails: true, ..Remote::start_tracker() });
}

/// Checks the victim's rows, and that its other commits are acknowledged.
#[track_caller]
fn assert_state(victim: &TestClone, view_count: u32, unpushed_count: u64) {
    assert_eq!(victim.query(VIEW_COUNT), view_count.to_string());
    assert_eq!(victim.count_unpushed(), unpushed_count);
    victim.collect_garbage(false).unwrap();
    victim.verify().unwrap();
}

/// Checks that the victim has nothing to push, and that the remote has the same rows.
#[track_caller]
fn assert_synced(host: &Host, victim: &TestClone, view_count: u32) {
    assert_state(victim, view_count, 0);
    assert_eq!(victim.get_root(), host.get_remote_root());
    assert_eq!(victim.sync().acknowledged_commits, []);
}

#[test]
fn commit_during_a_sync_is_pushed_and_an_edit_stays_uncommitted() {
    check_points(&PAUSE_POINTS, |host, victim, point| {
        let report = sync_with_pause(host, point, |other| {
            other.commit_sql(&format_addition(100));
            other.run_sql(&format_addition(1000));
        });
        let report = report.unwrap();
        assert_eq!((report.acknowledged_commits.len(), report.pulled_commit_count), (2, 1));
        assert_state(victim, 1111, 0);
        victim.reset("HEAD", ResetMode::Hard).unwrap();
        assert_synced(host, victim, 111);
    });
}

#[test]
fn commit_during_a_push_or_a_pull_stays_unpushed() {
    check_points(&PAUSE_POINTS[..2], |host, victim, point| {
        let commit = |other: &TestClone| _ = other.commit_sql(&format_addition(100));
        let push = |clone: &TestClone| clone.push(PushOptions::default());
        PausedProcess::new(host, point).run_operation(push, commit).unwrap();
        assert_state(victim, 101, 1);
        PausedProcess::new(host, point).run_operation(TestClone::try_pull, commit).unwrap();
        assert_state(victim, 211, 2);
        assert_eq!(victim.sync().acknowledged_commits.len(), 2);
        assert_synced(host, victim, 211);
    });
}

#[test]
fn reset_during_a_sync_discards_a_commit_only_if_the_remote_never_accepts_it() {
    check_points(&PAUSE_POINTS, |host, victim, point| {
        let is_discarded = point == PausePoint::BeforeRequest;
        let report = sync_with_pause(host, point, |other| {
            other.reset("HEAD~1", ResetMode::Hard).unwrap();
            other.commit_sql(&format_addition(100));
        });
        assert_eq!(report.unwrap().acknowledged_commits.len(), if is_discarded { 1 } else { 2 });
        assert_synced(host, victim, if is_discarded { 110 } else { 111 });
    });
}

#[test]
fn switch_during_a_sync_cancels_the_pull_and_marks_only_the_pushed_branch() {
    check_points(&PAUSE_POINTS, |host, victim, point| {
        victim.create_branch("topic", Some("HEAD~1"), false).unwrap();
        let result = sync_with_pause(host, point, |other| {
            other.switch_branch("topic").unwrap();
            other.commit_sql(&format_addition(100));
        });
        assert_fails(result, ErrorCode::Cancelled);
        assert_state(victim, 100, 1);
        victim.switch_branch("main").unwrap();
        assert_state(victim, 1, 0);
        assert_eq!(victim.sync().pulled_commit_count, 1);
        assert_synced(host, victim, 11);
    });
}

#[test]
fn sync_or_pull_that_another_overtakes_does_not_move_the_clone_backwards() {
    let operations = [TestClone::try_sync, TestClone::try_pull];
    for (operation, should_pull) in iproduct!(operations, [false, true]) {
        check_points(&PAUSE_POINTS, |host, victim, point| {
            let neighbor = host.open_clone(NEIGHBOR).unwrap();
            let result = PausedProcess::new(host, point).run_operation(operation, move |other| {
                neighbor.commit_sql(&format_addition(1000));
                neighbor.push(PushOptions::default()).unwrap();
                other.commit_sql(&format_addition(100));
                other.push(PushOptions::default()).unwrap();
                if should_pull {
                    other.try_pull().unwrap();
                }
            });
            result.unwrap();
            assert_synced(host, victim, 1111);
        });
    }
}

#[test]
fn acknowledgement_follows_commits_that_a_pull_has_moved() {
    check_points(&[PausePoint::BeforeRequest], |host, victim, point| {
        victim.create_branch("topic", Some("HEAD~1"), false).unwrap();
        // The switch ends the sync, so the marks are those of its first request.
        let result = sync_with_pause(host, point, |other| {
            other.commit_sql(&format_addition(100));
            other.try_pull().unwrap();
            other.switch_branch("topic").unwrap();
        });
        assert_fails(result, ErrorCode::Cancelled);
        victim.switch_branch("main").unwrap();
        assert_state(victim, 111, 1);
        victim.reset("HEAD~1", ResetMode::Hard).unwrap();
        victim.sync();
        assert_synced(host, victim, 11);
    });
}

#[test]
fn migration_during_a_sync_makes_it_continue_at_the_new_version() {
    check_points(&PAUSE_POINTS[..2], |host, victim, point| {
        upgrade_from_neighbor(host);
        let report = sync_with_pause(host, point, |other| _ = other.migrate_from_remote());
        assert_eq!(report.unwrap().acknowledged_commits.len(), 1);
        assert_synced(host, victim, 11);
    });
}

#[test]
fn unpublished_migration_during_a_sync_is_kept() {
    check_points(&PAUSE_POINTS, |host, victim, point| {
        let result = sync_with_pause(host, point, |other| _ = other.migrate_to(2));
        assert_fails(result, ErrorCode::SchemaVersion);
        assert_state(victim, 1, 0);
        assert_eq!(victim.push(SWITCH).unwrap().upgraded_versions, [SchemaVersion(2)]);
        victim.sync();
        assert_synced(host, victim, 11);
    });
}

#[test]
fn abort_during_an_upgrade_of_the_remote_repeats_no_commit() {
    // The push releases the lock for a status, the older commit, the upgrade and the newer commit.
    for release_count in 1..=4 {
        check_points(&PAUSE_POINTS[..2], |host, victim, point| {
            victim.migrate_to(2);
            victim.commit_sql(&format_addition(100));
            let paused =
                PausedProcess { max_pause_count: release_count, ..PausedProcess::new(host, point) };
            let mut pause_count = 0;
            let abort = move |other: &TestClone| {
                pause_count += 1;
                if pause_count == release_count {
                    // A published migration cannot be aborted.
                    assert!(other.abort_migration().is_ok() || release_count >= 3);
                }
            };
            if let Err(error) = paused.run_operation(|clone| clone.push(SWITCH), abort) {
                assert_eq!(error.get_code(), ErrorCode::SchemaVersion, "{error}");
            }
            victim.migrate_from_remote();
            victim.sync();
            assert_synced(host, victim, 111);
        });
    }
}

#[test]
fn claim_during_a_sync_is_applied_once() {
    check_points(&PAUSE_POINTS, |host, victim, point| {
        let claim = format!("{} WHERE id = 'a'", format_addition(100));
        let result = sync_with_pause(host, point, move |other| {
            other.try_pull().unwrap();
            other.claim(&claim).unwrap();
        });
        result.unwrap();
        assert_synced(host, victim, 111);
    });
}

#[test]
fn claim_in_doubt_that_two_syncs_send_is_applied_once() {
    let remote = Remote::start_tracker();
    let claim =
        |host: &Host| host.open_clone(VICTIM)?.claim(&format!("{INCREMENT} WHERE id = 'a'"));
    for point in [PausePoint::BeforeRequest, PausePoint::AfterReply] {
        let mut host = Host::create(&remote, INITIAL_SEED, TRACKER_ROWS);
        host.create_clone(VICTIM).unwrap();
        // A claim is refused once an earlier one is in doubt.
        let is_refused = |result: Result<()>| result.unwrap_err().get_code() == ErrorCode::Usage;
        let mut step = 0;
        while !is_refused(host.run_with_fault(Fault::Kill, step, |host| claim(host).map(drop))) {
            step += 1;
        }
        sync_with_pause(&host, point, |other| _ = other.sync()).unwrap();
        assert_synced(&host, &host.open_clone(VICTIM).unwrap(), 1);
        claim(&host).unwrap();
    }
}

/// Kills a sync of the victim at `point`, which leaves its commits in doubt.
fn interrupt_sync(host: &Host, point: PausePoint) {
    let paused = PausedProcess::new(host, point);
    let process = paused.host.process.clone();
    paused.run_operation(TestClone::try_sync, move |_| process.kill()).unwrap_err();
}

#[test]
fn settlement_blocks_no_commit_and_discards_none_that_was_made_meanwhile() {
    check_points(&PAUSE_POINTS[..2], |host, victim, point| {
        let commit = |other: &TestClone| _ = other.commit_sql(&format_addition(100));
        interrupt_sync(host, PausePoint::BeforeRequest);
        let reset = |clone: &TestClone| clone.reset("HEAD~1", ResetMode::Hard);
        let result = PausedProcess::new(host, point).run_operation(reset, commit);
        assert_fails(result, ErrorCode::Cancelled);
        assert_state(victim, 101, 2);

        interrupt_sync(host, PausePoint::AfterMirror);
        let create_branch = |clone: &TestClone| clone.create_branch("topic", None, false);
        PausedProcess::new(host, point).run_operation(create_branch, commit).unwrap();
        assert_state(victim, 201, 1);
        victim.sync();
        assert_synced(host, victim, 211);
    });
}

#[test]
fn collection_during_a_round_trip_neither_waits_nor_removes_what_the_sync_needs() {
    check_points(&[PausePoint::AfterReply], |host, victim, point| {
        victim.fetch(None).unwrap();
        push_from_neighbor(host, &format_addition(100));
        // The mirror that the request was made for becomes garbage.
        let result = sync_with_pause(host, point, |other| {
            other.fetch(None).unwrap();
            other.collect_garbage(false).unwrap();
        });
        result.unwrap();
        assert_synced(host, &open_other_process(host), 111);
    });
}

#[test]
fn refusal_of_commits_that_were_resolved_meanwhile_is_no_conflict() {
    check_points(&PAUSE_POINTS[..2], |host, victim, point| {
        victim.commit_sql("UPDATE issues SET title = 'ours'");
        push_from_neighbor(host, "UPDATE issues SET title = 'theirs'");
        let report = sync_with_pause(host, point, |other| {
            other.pull(None, ConflictPolicy::Choose(Side::Ours)).unwrap();
        });
        assert_eq!(report.unwrap().resolved_conflict_count, 0);
        assert_eq!(victim.query("SELECT title FROM issues"), "ours, ours");
        assert_synced(host, victim, 11);
    });
}

#[test]
fn refused_push_leaves_commits_in_doubt_that_another_push_has_sent() {
    check_points(&[PausePoint::BeforeRequest], |host, victim, point| {
        let barrier = Arc::new(Barrier::new(2));
        let create_wait = || {
            let barrier = Arc::clone(&barrier);
            move |_: &TestClone| _ = (barrier.wait(), barrier.wait())
        };
        let mut refused = PausedProcess::new(host, point);
        refused.options.credentials.as_mut().unwrap().token.push('0');
        std::thread::scope(|scope| {
            // This sync starts while the refused one is paused, and is paused until the reset.
            scope.spawn(|| {
                barrier.wait();
                sync_with_pause(host, point, create_wait()).unwrap();
            });
            let refusal = refused.run_operation(TestClone::try_sync, create_wait());
            let reset = victim.reset("HEAD~1", ResetMode::Hard);
            barrier.wait();
            assert_fails(refusal, ErrorCode::Unauthorized);
            reset.unwrap();
        });
        assert_synced(host, victim, 10);
    });
}

#[test]
fn sync_ends_although_another_process_writes_whenever_the_lock_is_free() {
    for should_push in [false, true] {
        check_points(&[PausePoint::AfterReply], |host, victim, point| {
            let paused = PausedProcess { max_pause_count: 50, ..PausedProcess::new(host, point) };
            let result = paused.run_operation(TestClone::try_sync, move |other| {
                other.commit_sql(&format_addition(100));
                if should_push {
                    other.push(PushOptions::default()).unwrap();
                }
            });
            assert_eq!(result.unwrap().pulled_commit_count, 1);
            match should_push {
                true => assert_synced(host, victim, 411),
                false => assert_state(victim, 211, 1),
            }
        });
    }
}

#[test]
fn sync_with_an_unavailable_remote_blocks_no_commit_and_leaves_none_in_doubt() {
    let mut remote = Remote::start_tracker();
    let stopped_url = remote.get_url();
    remote.cluster.stop_node(0);
    check_points(&[PausePoint::BeforeRequest], |host, victim, point| {
        victim.set_remote_url("origin", &stopped_url).unwrap();
        let mut paused = PausedProcess::new(host, point);
        paused.options.retry_timeout = Some(Duration::from_millis(50));
        let commit = |other: &TestClone| _ = other.commit_sql(&format_addition(100));
        assert_fails(paused.run_operation(TestClone::try_sync, commit), ErrorCode::Unavailable);
        assert_state(victim, 101, 2);
        victim.reset("HEAD~2", ResetMode::Hard).unwrap();
        assert_state(victim, 0, 0);
    });
}

#[test]
fn sync_continues_at_the_url_that_another_process_has_set() {
    check_points(&PAUSE_POINTS, |host, victim, point| {
        let old_client = victim.get_remote_client(None).unwrap();
        let name = format!("{}-moved", old_client.get_url().get_database().unwrap());
        let (client, backup) =
            (host.remote.cluster.create_client(&name), host.remote.get_path(&name));
        anabranch_server::back_up_database(&old_client, &backup, &|_| {}).unwrap();
        anabranch_server::restore_database(&backup, &client).unwrap();
        let url = client.get_url().to_string();
        sync_with_pause(host, point, move |other| other.set_remote_url("origin", &url).unwrap())
            .unwrap();
        assert_state(victim, 11, 0);
        assert_eq!(client.get_database_status().unwrap().branches[0].root_hash, victim.get_root());
    });
}

#[test]
fn commit_that_is_discarded_after_the_use_of_another_remote_is_never_accepted() {
    check_points(&[PausePoint::BeforeRequest], |host, victim, point| {
        victim.add_remote("nearby", &victim.list_remotes().unwrap()[0].1).unwrap();
        let discard = |other: &TestClone| {
            other.pull(Some("nearby"), ConflictPolicy::Stop).unwrap();
            other.reset("HEAD~1", ResetMode::Hard).unwrap();
        };
        sync_with_pause(host, point, discard).unwrap();
        assert_synced(host, victim, 10);
    });
}

#[test]
fn commit_of_a_branch_that_is_deleted_during_its_push_is_never_accepted() {
    check_points(&[PausePoint::BeforeRequest], |host, victim, point| {
        victim.create_branch("other", Some("HEAD~1"), false).unwrap();
        let root = host.get_remote_root();
        let discard = |other: &TestClone| {
            other.switch_branch("other").unwrap();
            other.delete_branch("main", true).unwrap();
        };
        assert_fails(sync_with_pause(host, point, discard), ErrorCode::Cancelled);
        assert_eq!(host.get_remote_root(), root);
    });
}

const CLAIM: &str =
    "UPDATE issues SET assignee = 'claimant', slug = 'taken' WHERE id = 'a' AND assignee IS NULL";

#[test]
fn independent_writes_go_ahead_of_a_waiting_claim_whether_it_wins_or_loses() {
    for wins in [true, false] {
        check_points(&PAUSE_POINTS[..2], |host, victim, point| {
            if !wins {
                push_from_neighbor(host, "UPDATE issues SET assignee = 'neighbor' WHERE id = 'a'");
            }
            let result = PausedProcess::new(host, point).run_operation(
                |clone| clone.claim(CLAIM),
                |other| {
                    other.run_sql("INSERT INTO issues (id) VALUES ('c')");
                    other.commit("insert").unwrap().unwrap();
                    let update = "UPDATE issues SET title = 'edit' WHERE id = 'b'";
                    other.connect_sql().unwrap().query(update, &[]).unwrap();
                },
            );
            let rows = victim.query("SELECT assignee, title FROM issues ORDER BY id");
            if wins {
                assert!(result.unwrap().commit.is_some());
                assert_eq!(rows, "claimant|, NULL|edit, NULL|");
            } else {
                assert_fails(result, ErrorCode::Conflict);
                assert_eq!(rows, "NULL|, NULL|edit, NULL|");
            }
            victim.commit("update").unwrap().unwrap();
            victim.sync();
            assert_synced(host, victim, 11);
        });
    }
}

#[test]
fn writes_that_depend_on_a_waiting_claim_follow_it() {
    check_points(&PAUSE_POINTS[..1], |host, victim, point| {
        let write = |other: &TestClone| {
            for sql in [
                "UPDATE issues SET title = 'same row' WHERE id = 'a'",
                "INSERT INTO events SELECT 'free', id, 'read' FROM issues WHERE assignee IS NULL LIMIT 1",
                "INSERT INTO issues (id, slug) VALUES ('c', 'taken')",
                "INSERT INTO issues (id) VALUES ('c') RETURNING id",
            ] {
                // This process does not wait for a lock.
                assert_fails(other.run_script(sql, Default::default()), ErrorCode::Unavailable);
            }
            assert_fails(other.try_sync(), ErrorCode::Unavailable);
        };
        PausedProcess::new(host, point).run_operation(|clone| clone.claim(CLAIM), write).unwrap();
        assert_eq!(victim.query("SELECT assignee, title FROM issues"), "claimant|, NULL|");
        victim.sync();
        assert_synced(host, victim, 11);
    });
}
