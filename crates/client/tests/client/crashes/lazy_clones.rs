//! The operations of a lazy clone, whose cache is never synced and whose retained chunks must be.

use anabranch_client::{ErrorCode, MigrationSource, Result};

use super::checker::Scenario;
use super::host::{Host, INITIAL_SEED, VICTIM};
use super::{create_busy_victim, push_from_neighbor, upgrade_from_neighbor};
use crate::support::{CloneKind, INCREMENT, Remote, TRACKER_ROWS, format_event_insert};

fn start_remote() -> Remote {
    Remote { clone_kind: CloneKind::Lazy, ..Remote::start_tracker() }
}

fn create_host(remote: &Remote, seed: u64) -> Host<'_> {
    Host::create(remote, seed, &format!("{TRACKER_ROWS} {}", format_event_insert(500)))
}

/// Checks an `operation` that does not change the remote, in a clone that has work and has missed a commit.
fn check_local_operation(prepare: impl Fn(&Host), operation: impl Fn(&Host) -> Result<()> + Sync) {
    let remote = start_remote();
    let template = create_host(&remote, INITIAL_SEED);
    create_busy_victim(&template);
    push_from_neighbor(&template, "UPDATE events SET kind = 'edited' WHERE id LIKE 'n%0'");
    prepare(&template);
    Scenario { prepare: &|seed| template.copy(seed), operation: &operation }.assert_recovers();
}

#[test]
fn write_and_pull_of_a_lazy_clone_are_atomic_and_durable_at_every_step() {
    let sql = "UPDATE events SET kind = 'new' WHERE id = 'n333'";
    check_local_operation(
        |_| (),
        |host| host.open_clone(VICTIM)?.run_script(sql, Default::default()).map(drop),
    );
    check_local_operation(|_| (), |host| host.open_clone(VICTIM)?.try_pull().map(drop));
}

#[test]
fn interrupted_completion_of_a_lazy_clone_loses_nothing() {
    check_local_operation(|_| (), |host| host.open_clone(VICTIM)?.fetch_complete().map(drop));
}

#[test]
fn interrupted_upgrade_of_a_lazy_clone_loses_nothing() {
    let prepare = |host: &Host| {
        upgrade_from_neighbor(host);
        // Otherwise the pull before the migration would be a step of its own.
        host.open_clone(VICTIM).unwrap().try_pull().unwrap_err();
    };
    check_local_operation(prepare, |host| {
        host.open_clone(VICTIM)?.migrate(MigrationSource::Remote, None).map(drop)
    });
}

#[test]
fn interrupted_sync_of_a_lazy_clone_is_applied_exactly_once() {
    let remote = start_remote();
    let prepare = |seed| {
        let host = create_host(&remote, seed);
        create_busy_victim(&host);
        push_from_neighbor(&host, INCREMENT);
        host
    };
    let operation = |host: &Host| host.open_clone(VICTIM)?.try_sync().map(drop);
    Scenario { prepare: &prepare, operation: &operation }.assert_recovers();
}

#[test]
fn interrupted_lazy_clone_is_absent_or_usable() {
    let remote = start_remote();
    let template = create_host(&remote, INITIAL_SEED);
    let operation = |host: &Host| match host.create_clone(VICTIM) {
        // The interrupted attempt had written its state file.
        Err(error) if error.get_code() == ErrorCode::Usage => host.open_clone(VICTIM).map(drop),
        result => result.map(drop),
    };
    Scenario { prepare: &|seed| template.copy(seed), operation: &operation }.assert_recovers();
}
