//! A requester learns the outcome of its claim, script or resolution, wherever its process or host fails.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::path::Path;

use anabranch_client::{
    ConflictPolicy, Error, Options, OutcomeId, Repository, Result, ResultSet, ScriptOptions, Side,
};

use super::host::{Fault, Host, INITIAL_SEED, NEIGHBOR, VICTIM};
use super::push_from_neighbor;
use crate::remote_scripts::{TAKE_ISSUE, describe_outcome};
use crate::support::{INCREMENT, TRACKER_ROWS, TestClone, format_rows, run_with_both_stores};

const THEIRS: ConflictPolicy = ConflictPolicy::Choose(Side::Theirs);
const CLAIM: &str =
    "UPDATE issues SET assignee = 'ada' WHERE id = 'a' AND assignee IS NULL RETURNING id";

/// What an agent has read, each with the ID of its outcome.
type Reports = BTreeSet<(Vec<OutcomeId>, String)>;

/// Runs `call` as the command line does. Its output is a step of the process, which a fault can precede.
fn run_command(
    host: &Host,
    reports: &RefCell<Reports>,
    call: impl FnOnce(&TestClone) -> Result<Reports>,
) -> Result<()> {
    let options = Options { defers_receipts: true, ..host.get_options() };
    let clone = host.remote.wrap(Repository::open(Path::new(VICTIM), options)?);
    let result = call(&clone);
    let file_system = &clone.get_options().file_system;
    if file_system.sync_directory(Path::new("/")).is_ok() {
        let receipt = clone.take_receipt(result.is_ok());
        reports.borrow_mut().extend(result.as_ref().map_or_else(describe_error, Clone::clone));
        receipt.confirm();
    }
    result.map(drop)
}

fn describe_error(error: &Error) -> Reports {
    match error {
        Error::ClaimLost(_) => [(Vec::new(), "lost".to_owned())].into(),
        Error::AfterResolution { discarded_writes, outcome_ids, .. } => {
            discarded_writes.iter().map(|it| (outcome_ids.clone(), it.table.clone())).collect()
        }
        _ => Reports::new(),
    }
}

fn sync_clone(clone: &TestClone) -> Result<Reports> {
    let report = clone.repository.sync(None, THEIRS)?;
    let scripts = report.settled_scripts.iter().map(|it| (vec![it.id], describe_outcome(it)));
    let claims = report
        .settled_claims
        .iter()
        .map(|it| (vec![it.id], format_rows(it.result_set.as_ref().unwrap())));
    let writes = report.writes.discarded.iter();
    let writes = writes.map(|it| (report.outcome_ids.clone(), it.table.clone()));
    Ok(scripts.chain(claims).chain(writes).collect())
}

/// Interrupts `call` at every step, and the next sync at half of that step. Once a sync has succeeded, the
/// agent must have read exactly what `query_expected` returns, unless that is empty, and under one ID.
fn check_outcome(
    prepare: impl Fn(&Host) + Sync,
    call: impl Fn(&TestClone) -> Result<Reports> + Sync,
    query_expected: &str,
) {
    run_with_both_stores(|remote| {
        let create_host = |seed| {
            let host = Host::create(remote, seed, TRACKER_ROWS);
            host.create_clone(VICTIM).unwrap();
            prepare(&host);
            host
        };
        let reports = RefCell::default();
        let operation = |host: &Host| run_command(host, &reports, &call);
        let sync = |host: &Host| run_command(host, &reports, sync_clone);
        let mut late_report_count = 0;
        for step in 0..=create_host(INITIAL_SEED).count_steps(operation) {
            for fault in Fault::ALL {
                reports.take();
                let mut host = create_host(fault.derive_seed(step));
                let _ = host.run_with_fault(fault, step, operation);
                let is_reported = !reports.borrow().is_empty();
                let _ = host.run_with_fault(fault, step / 2, sync);
                sync(&host).unwrap();

                let neighbor = host.open_clone(NEIGHBOR).unwrap();
                neighbor.sync();
                let (actual, expected) = (reports.take(), neighbor.query(query_expected));
                let texts = Vec::from_iter(actual.iter().map(|(_, text)| text));
                let expected = Vec::from_iter(Some(&expected).filter(|it| !it.is_empty()));
                assert_eq!(texts, expected, "{fault:?} at step {step}: {actual:?}");
                late_report_count += usize::from(!is_reported && !actual.is_empty());

                sync(&host).unwrap();
                assert_eq!(reports.take(), Reports::new(), "{fault:?} at step {step}");
            }
        }
        assert!(late_report_count > 0);
    });
}

#[test]
fn agent_learns_the_rows_of_its_script_at_every_step() {
    let take_issue = |clone: &TestClone| {
        let (mut connection, mut rows) = (clone.connect_sql()?, Default::default());
        let report = connection.execute_on_remote(TAKE_ISSUE, &["ada".into()], "", None, &mut rows);
        Ok([(report?.push.unwrap().outcome_ids, format_rows(&rows))].into())
    };
    check_outcome(|_| {}, take_issue, "SELECT id FROM issues WHERE assignee = 'ada'");
}

#[test]
fn agent_learns_that_its_claim_has_won_at_every_step() {
    for sql in [CLAIM.to_owned(), format!("{CLAIM}; INSERT INTO leases VALUES ('a')")] {
        let claim = |clone: &TestClone| {
            let options = ScriptOptions {
                commit_message: Some("claim"),
                is_claim: true,
                ..Default::default()
            };
            let mut rows = ResultSet::default();
            let report = clone.connect_sql()?.execute_script(&sql, options, &mut rows)?;
            Ok([(report.push.unwrap().outcome_ids, format_rows(&rows))].into())
        };
        check_outcome(|_| {}, claim, "SELECT id FROM issues WHERE assignee = 'ada'");
    }
}

#[test]
fn agent_learns_the_write_that_the_leader_discards_at_every_step() {
    let prepare = |host: &Host| {
        push_from_neighbor(host, "UPDATE issues SET title = 'theirs' WHERE id = 'a'");
        let victim = host.open_clone(VICTIM).unwrap();
        victim.commit_sql("UPDATE issues SET title = 'ours' WHERE id = 'a'");
    };
    check_outcome(prepare, sync_clone, "SELECT 'issues' FROM issues WHERE title = 'theirs'");
}

#[test]
fn agent_learns_the_write_that_its_clone_discards_at_every_step() {
    let prepare = |host: &Host| {
        push_from_neighbor(host, "DELETE FROM issues WHERE id = 'b'");
        host.open_clone(VICTIM).unwrap().commit_sql("INSERT INTO comments VALUES ('c', 'b')");
    };
    let query = "SELECT 'comments' WHERE NOT EXISTS (SELECT * FROM comments WHERE id = 'c')";
    check_outcome(prepare, sync_clone, query);
}

#[test]
fn delivered_outcome_adds_no_disk_sync_to_later_commands() {
    run_with_both_stores(|remote| {
        let host = Host::create(remote, INITIAL_SEED, TRACKER_ROWS);
        host.create_clone(VICTIM).unwrap();
        let count_syncs = |operation: &dyn Fn(TestClone)| {
            let host = host.spawn_process();
            operation(host.open_clone(VICTIM).unwrap());
            host.process.get_sync_count()
        };
        let measure_commands = || {
            let idle_count = count_syncs(&|clone| _ = clone.sync());
            let commit_count = count_syncs(&|clone| _ = clone.commit_sql(INCREMENT));
            (idle_count, commit_count, count_syncs(&|clone| _ = clone.sync()))
        };
        measure_commands();
        let expected = measure_commands();
        count_syncs(&|clone| _ = crate::remote_scripts::take_issue(&clone, "ada").unwrap());
        assert_eq!(measure_commands(), expected);
    });
}
