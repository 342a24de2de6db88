//! Every operation on a clone is atomic and durable under kills, power losses and full disks.

pub mod checker;
mod costs;
mod extensions;
mod host;
mod identity;
mod interleavings;
mod lazy_clones;
mod low_disk;
mod missed_history;
mod outcomes;
mod pauses;
mod push_marks;
mod random_histories;
mod remote_scripts;
mod restored_databases;
mod tails;

use anabranch_client::{
    ErrorCode, MigrationSource, PushOptions, Result, SchemaVersion, ScriptOptions,
};

use self::checker::Scenario;
use self::host::{FAULTLESS_SEED, Fault, Host, INITIAL_SEED, NEIGHBOR, VICTIM};
use crate::support::{
    INCREMENT, Remote, SWITCH, TRACKER_MIGRATIONS, TRACKER_ROWS, TestClone, format_event_insert,
    run_with_both_stores,
};

/// The fewest rows for which a migration has several tasks, spill files and checkpoints.
const CHECKPOINTED_ROW_COUNT: usize = 4 * 4096;

/// Creates the victim with an unpushed commit, an uncommitted change and a local row.
fn create_busy_victim(host: &Host) -> TestClone {
    let victim = host.create_clone(VICTIM).unwrap();
    victim.commit_sql(&format!("{INCREMENT}; DELETE FROM events WHERE id = 'e1'"));
    victim.run_sql("INSERT INTO events VALUES ('x', 'a', 'x'); INSERT INTO leases VALUES ('a')");
    victim
}

/// Pushes a commit from the neighbor without pulling it into the store.
fn push_from_neighbor(host: &Host, sql: &str) {
    let neighbor = host.open_clone(NEIGHBOR).unwrap();
    neighbor.commit_sql(sql);
    neighbor.push(PushOptions::default()).unwrap();
}

fn upgrade_from_neighbor(host: &Host) {
    let neighbor = host.open_clone(NEIGHBOR).unwrap();
    neighbor.migrate_to(2);
    neighbor.push(SWITCH).unwrap();
}

fn commit_title(host: &Host) -> Result<()> {
    let options = ScriptOptions { commit_message: Some("title"), ..ScriptOptions::default() };
    host.open_clone(VICTIM)?.run_script("UPDATE issues SET title = 'new'", options).map(drop)
}

fn migrate_from_files(host: &Host) -> Result<()> {
    let source = MigrationSource::Files(&host.remote.migrations);
    host.open_clone(VICTIM)?.migrate(source, Some(SchemaVersion(2))).map(drop)
}

/// Checks an `operation` that does not change the remote, on copies of one prepared disk.
fn check_local_operation(
    event_count: usize,
    prepare: impl Fn(&mut Host),
    operation: impl Fn(&Host) -> Result<()> + Sync,
) {
    run_with_both_stores(|remote| {
        let rows_sql = format!("{TRACKER_ROWS} {}", format_event_insert(event_count));
        let mut template = Host::create(remote, INITIAL_SEED, &rows_sql);
        prepare(&mut template);
        Scenario { prepare: &|seed| template.copy(seed), operation: &operation }.assert_recovers();
    });
}

/// Checks an `operation` that changes the remote, on a new database for each fault.
fn check_remote_operation(
    prepare: impl Fn(&Host) + Sync,
    operation: impl Fn(&Host) -> Result<()> + Sync,
) {
    run_with_both_stores(|remote| {
        let create_host = |seed| {
            let host = Host::create(remote, seed, TRACKER_ROWS);
            prepare(&host);
            host
        };
        Scenario { prepare: &create_host, operation: &operation }.assert_recovers();
    });
}

#[test]
fn commit_is_atomic_and_durable_at_every_step() {
    check_local_operation(10, |host| drop(create_busy_victim(host)), commit_title);
}

#[test]
fn commit_that_spills_inline_chunks_is_atomic_and_durable_at_every_step() {
    // The first exceeds the state file, and the second also the buffer of delayed puts.
    for title_length in [50_000, 300_000] {
        let commit_long_title = |host: &Host| {
            let sql = format!("UPDATE issues SET title = id || '{}'", "x".repeat(title_length));
            let options = ScriptOptions { commit_message: Some("title"), ..Default::default() };
            host.open_clone(VICTIM)?.run_script(&sql, options).map(drop)
        };
        check_local_operation(10, |host| drop(create_busy_victim(host)), commit_long_title);
    }
}

#[test]
fn checker_reports_a_disk_that_ignores_syncs() {
    run_with_both_stores(|remote| {
        let template = Host::create(remote, INITIAL_SEED, TRACKER_ROWS);
        create_busy_victim(&template);
        let copy_without_syncs = |seed| {
            let host = template.copy(seed);
            host.process.ignore_syncs(true);
            host
        };
        let scenario = Scenario { prepare: &copy_without_syncs, operation: &commit_title };
        assert!(scenario.list_failures().len() > 10);
    });
}

#[test]
fn interrupted_push_is_applied_exactly_once() {
    check_remote_operation(
        |host| drop(create_busy_victim(host)),
        |host| host.open_clone(VICTIM)?.push(PushOptions::default()).map(drop),
    );
}

#[test]
fn interrupted_sync_is_applied_exactly_once() {
    let prepare = |host: &Host| {
        create_busy_victim(host);
        push_from_neighbor(host, INCREMENT);
    };
    check_remote_operation(prepare, |host| host.open_clone(VICTIM)?.try_sync().map(drop));
}

#[test]
fn interrupted_claim_is_settled_by_the_next_sync() {
    let claim = |host: &Host| {
        let victim = host.open_clone(VICTIM)?;
        if victim.get_status()?.claim_in_doubt.is_none() {
            let options = ScriptOptions {
                commit_message: Some("claim"),
                is_claim: true,
                ..Default::default()
            };
            let sql = format!(
                "{INCREMENT}, assignee = 'me' WHERE assignee IS NULL;
                 INSERT OR IGNORE INTO leases VALUES ('a')"
            );
            return victim.run_script(&sql, options).map(drop);
        }
        victim.try_sync().map(drop)
    };
    check_remote_operation(|host| drop(host.create_clone(VICTIM).unwrap()), claim);
}

#[test]
fn pull_is_atomic_and_keeps_unpushed_work_at_every_step() {
    let prepare = |host: &mut Host| {
        create_busy_victim(host);
        push_from_neighbor(host, INCREMENT);
        push_from_neighbor(host, "UPDATE events SET kind = 'edited' WHERE id LIKE 'n%0'");
    };
    check_local_operation(500, prepare, |host| host.open_clone(VICTIM)?.try_pull().map(drop));
}

#[test]
fn interrupted_clone_is_absent_or_complete_and_resumes() {
    let create_clone = |host: &Host| match host.create_clone(VICTIM) {
        // The interrupted attempt had written its state file.
        Err(error) if error.get_code() == ErrorCode::Usage => host.open_clone(VICTIM).map(drop),
        result => result.map(drop),
    };
    check_local_operation(2000, |host| push_from_neighbor(host, INCREMENT), create_clone);
}

#[test]
fn interrupted_clone_is_absent_or_has_the_rows_of_its_local_statements() {
    let schema = format!("{}; INSERT INTO leases VALUES ('seed')", TRACKER_MIGRATIONS[0]);
    for shares_store in [false, true] {
        let remote = Remote { shares_store, ..Remote::start(&[&schema], TRACKER_ROWS) };
        let template = Host::create(&remote, INITIAL_SEED, TRACKER_ROWS);
        let create_clone = |host: &Host| host.create_clone(VICTIM).map(drop);
        for step in 0..=template.copy(FAULTLESS_SEED).count_steps(create_clone) {
            for fault in [Fault::Kill, Fault::DroppedWrites] {
                let mut host = template.copy(fault.derive_seed(step));
                let _ = host.run_with_fault(fault, step, create_clone);
                let clone = host.open_clone(VICTIM).or_else(|_| host.create_clone(VICTIM)).unwrap();
                assert_eq!(clone.query("SELECT * FROM leases"), "seed", "{fault:?} at step {step}");
            }
        }
    }
}

#[test]
fn clone_that_reported_a_write_error_can_be_repeated() {
    run_with_both_stores(|remote| {
        let template = Host::create(remote, INITIAL_SEED, TRACKER_ROWS);
        let create_clone = |host: &Host| host.create_clone(VICTIM).map(drop);
        let step_count = template.copy(FAULTLESS_SEED).count_steps(create_clone);
        for fault in [Fault::FullDisk, Fault::FailedSync] {
            for step in 0..step_count {
                let mut host = template.copy(fault.derive_seed(step));
                if host.run_with_fault(fault, step, create_clone).is_err() {
                    let result = create_clone(&host);
                    assert!(result.is_ok(), "{fault:?} at step {step}: {result:?}");
                }
            }
        }
    });
}

#[test]
fn migration_from_the_remote_is_atomic_at_every_step() {
    let prepare = |host: &mut Host| {
        create_busy_victim(host);
        upgrade_from_neighbor(host);
    };
    let migrate =
        |host: &Host| host.open_clone(VICTIM)?.migrate(MigrationSource::Remote, None).map(drop);
    check_local_operation(100, prepare, migrate);
}

#[test]
fn checkpointed_migration_reaches_the_root_of_a_clean_run_from_every_step() {
    let prepare = |host: &mut Host| drop(create_busy_victim(host));
    check_local_operation(CHECKPOINTED_ROW_COUNT, prepare, migrate_from_files);
}

#[test]
fn resumed_migration_reaches_the_root_of_a_clean_run_from_every_step() {
    let interrupt_migration = |host: &mut Host| {
        create_busy_victim(host);
        let count_steps = |host: &Host| host.copy(FAULTLESS_SEED).count_steps(migrate_from_files);
        let step_count = count_steps(host);
        host.run_with_fault(Fault::TornWrites, step_count * 2 / 3, migrate_from_files).unwrap_err();
        let status = host.open_clone(VICTIM).unwrap().get_migration_status().unwrap();
        assert_eq!((status.pending_version, status.is_running), (Some(SchemaVersion(2)), false));
        assert!(count_steps(host) < step_count * 3 / 4, "the resumed run starts from zero");
    };
    check_local_operation(CHECKPOINTED_ROW_COUNT, interrupt_migration, migrate_from_files);
}

#[test]
fn interrupted_garbage_collection_loses_nothing() {
    let prepare = |host: &mut Host| {
        let victim = create_busy_victim(host);
        push_from_neighbor(host, "UPDATE events SET kind = 'edited' WHERE id LIKE 'n%'");
        victim.try_pull().unwrap();
    };
    let collect = |host: &Host| host.open_clone(VICTIM)?.collect_garbage(false).map(drop);
    check_local_operation(500, prepare, collect);
}

#[test]
fn claim_is_reported_as_lost_only_once_its_discard_is_durable() {
    const CLAIM: &str = "UPDATE issues SET assignee = 'a' WHERE id = 'a' AND assignee IS NULL";
    run_with_both_stores(|remote| {
        let template = Host::create(remote, INITIAL_SEED, TRACKER_ROWS);
        template.create_clone(VICTIM).unwrap();
        push_from_neighbor(&template, CLAIM);
        for fault in [Fault::FullDisk, Fault::FailedSync, Fault::DroppedWrites] {
            for step in 0..40 {
                let mut host = template.copy(fault.derive_seed(step));
                let claim = |host: &Host| host.open_clone(VICTIM)?.claim(CLAIM).map(drop);
                let code = host.run_with_fault(fault, step, claim).unwrap_err().get_code();
                let status = host.open_clone(VICTIM).unwrap().get_status().unwrap();
                let is_in_doubt = status.claim_in_doubt.is_some();
                assert!(code != ErrorCode::Conflict || !is_in_doubt, "{fault:?} at step {step}");
            }
        }
    });
}

#[test]
fn failed_write_has_no_effect_unless_its_error_is_in_doubt() {
    run_with_both_stores(|remote| {
        // Only a write that spills from the state file is certain to need disk space.
        let long_sql = &*format!("{INCREMENT}, title = id || hex(randomblob(25000))");
        for (sql, commit_message, is_claim) in [
            (INCREMENT, None, false),
            (INCREMENT, Some("edit"), false),
            (INCREMENT, Some("edit"), true),
            (long_sql, None, false),
            (long_sql, Some("edit"), false),
        ] {
            let options = ScriptOptions { commit_message, is_claim, ..ScriptOptions::default() };
            let write = |host: &Host| host.open_clone(VICTIM)?.run_script(sql, options).map(drop);
            let create_host = |seed| {
                let host = Host::create(remote, seed, TRACKER_ROWS);
                host.create_clone(VICTIM).map(|_| host).unwrap()
            };
            let mut codes = Vec::new();
            for step in 0..create_host(INITIAL_SEED).count_steps(write) {
                for fault in [Fault::FullDisk, Fault::FailedSync, Fault::FailedSyncByIndex] {
                    let mut host = create_host(fault.derive_seed(step));
                    let code =
                        host.run_with_fault(fault, step, write).err().map(|error| error.get_code());
                    let victim = host.open_clone(VICTIM).unwrap();
                    victim.sync();
                    match (code, &*victim.query("SELECT view_count FROM issues")) {
                        (None | Some(ErrorCode::InDoubt), "1, 1")
                        | (Some(ErrorCode::DiskFull | ErrorCode::InDoubt), "0, 0") => {
                            codes.extend(code)
                        }
                        outcome => panic!("{fault:?} at step {step} gave {outcome:?}"),
                    }
                }
            }
            assert!(codes.contains(&ErrorCode::InDoubt), "{codes:?}");
            assert!(sql == INCREMENT || codes.contains(&ErrorCode::DiskFull), "{codes:?}");
        }
    });
}

#[test]
fn lease_adds_no_sync_to_a_read_a_commit_or_a_pull() {
    run_with_both_stores(|remote| {
        let host = Host::create(remote, INITIAL_SEED, TRACKER_ROWS);
        host.create_clone(VICTIM).unwrap().commit_sql(INCREMENT);
        host.open_clone(VICTIM).unwrap().sync();
        let neighbor = host.open_clone(NEIGHBOR).unwrap();
        neighbor.commit_sql(INCREMENT);
        neighbor.push(PushOptions::default()).unwrap();
        let count_syncs = |operation: fn(TestClone)| {
            let host = host.spawn_process();
            host.process.advance_time(std::time::Duration::from_hours(1));
            operation(host.open_clone(VICTIM).unwrap());
            host.process.get_sync_count()
        };
        assert_eq!(count_syncs(|clone| _ = clone.query("SELECT * FROM issues")), 0);
        let pull_sync_count = 2 - u64::from(remote.keeps_tails);
        assert_eq!(count_syncs(|clone| _ = clone.try_pull().unwrap()), pull_sync_count);
        assert_eq!(count_syncs(|clone| _ = clone.commit_sql(INCREMENT)), 1);
    });
}
