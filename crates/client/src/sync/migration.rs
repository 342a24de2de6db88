//! A sync that follows the remote's upgrades.

use std::cell::Cell;

use anabranch_history::{Conflict, Side};
use anabranch_migrate::{MigrateError, RowFailure};
use anabranch_store::ChunkHash;
use anabranch_table::RowId;
use itertools::Itertools;

use super::exchange::{Exchange, StepResult};
use super::pull::pull_entries;
use super::push::Refusal;
use super::scripts::settle_request;
use super::{SyncReport, push_and_pull, run_steps};
use crate::connections::ConnectionCache;
use crate::outcomes::{ReportScope, deliver_report};
use crate::storage::{CloneStorage, Update, Workspace};
use crate::upgrade::apply_migrations;
use crate::{
    ConflictPolicy, Error, ErrorCode, MigrateReport, MigrationSource, Result, VersionError,
};

/// What a sync does first, because the last migration has failed without it.
#[derive(Default, PartialEq)]
enum Preparation {
    #[default]
    Nothing,
    /// Pulls up to the upgrade, with the policy.
    Pull,
    /// Also applies the policy to the commits on which the migration has failed.
    ResolveFailures,
    /// Applies the policy to the uncommitted changes of this working set, on which the migration has failed.
    ResolveUncommittedFailures(ChunkHash, Vec<Conflict>),
}

impl Preparation {
    fn run(&self, exchange: &mut Exchange, policy: ConflictPolicy) -> StepResult<()> {
        let (conflicts, working_set) = match self {
            Self::Nothing => return Ok(()),
            Self::Pull => (Vec::new(), None),
            Self::ResolveFailures => (list_migration_conflicts(exchange.update)?, None),
            Self::ResolveUncommittedFailures(hash, conflicts) => (conflicts.clone(), Some(*hash)),
        };
        let tip = exchange.update.get_head().get_tip();
        let refusal = (!conflicts.is_empty()).then_some(Refusal {
            conflicts,
            tip,
            working_set,
            fetched: None,
        });
        pull_entries(exchange, None, policy, refusal)
    }
}

/// Returns the conflicts that a failed migration has recorded as a stopped pull.
fn list_migration_conflicts(workspace: &Workspace) -> Result<Vec<Conflict>> {
    Ok(workspace.read_stopped_merge()?.map_or(Vec::new(), |it| it.into_refusals(workspace)))
}

/// Returns those of the next migration's `failures` that name a synced row with an uncommitted change.
fn list_uncommitted_conflicts(
    workspace: &Workspace,
    failures: &[RowFailure],
) -> Result<Vec<Conflict>> {
    let (nodes, edited) = (workspace.stores.get_nodes(), workspace.get_snapshot()?);
    let (committed, mut conflicts) =
        (workspace.get_history().get_head(workspace.get_head())?, Vec::new());
    for failure in failures {
        for RowId { table, key } in &failure.rows {
            if edited.schema.get_table(*table).is_some_and(|it| !it.is_local)
                && edited.get_row(nodes, *table, key)? != committed.get_row(nodes, *table, key)?
            {
                conflicts.push(Conflict::from_failure(workspace.get_version(), failure.clone()));
                break;
            }
        }
    }
    Ok(conflicts)
}

/// Implements [`crate::Repository::migrate_and_sync`]. It tries the sync first, so a clone at the
/// remote's version makes one request.
pub(crate) fn migrate_and_sync(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    remote: Option<&str>,
    policy: ConflictPolicy,
) -> Result<(MigrateReport, SyncReport)> {
    let (mut migration, mut total) = (MigrateReport::default(), SyncReport::default());
    let mut preparation = Preparation::Nothing;
    let result = loop {
        let (result, progress) = attempt_sync(storage, connections, remote, (policy, &preparation));
        let error = match result {
            Ok(report) => break Ok(report),
            Err(Error::AfterResolution { cause, .. }) => *cause,
            Err(error) => error,
        };
        let has_resolved = progress.resolved_conflict_count > 0;
        total = progress.prepend_report(total);
        let Error::SchemaVersion(VersionError::Older { local, .. }) = error else {
            break Err(error);
        };
        let (mut report, working_set) =
            (MigrateReport::default(), storage.read_state()?.working_set);
        let result = count_pulled_commits(storage, &mut total.pulled_commit_count, || {
            migrate_from_remote(storage, connections, remote, &mut report)
        });
        let last_preparation = std::mem::take(&mut preparation);
        let has_pulled = last_preparation != Preparation::Nothing && report.applied.is_empty();
        let is_choosing = matches!(policy, ConflictPolicy::Choose(_));
        // A migration lists only its first failures, so their resolution repeats while it resolves any.
        let has_progressed = has_resolved || last_preparation == Preparation::Pull;
        match result {
            // A lazy clone that is far behind has to resolve its conflicts before each migration.
            Err(Error::Refused { code: ErrorCode::Limit, .. }) if !has_pulled => {
                preparation = Preparation::Pull
            }
            // A conflict can have kept out the commits that corrected those rows.
            Err(Error::Migrate(MigrateError::RowsRejected { .. }))
                if is_choosing && !has_pulled =>
            {
                preparation = Preparation::Pull
            }
            Err(Error::Migrate(MigrateError::RowsRejected { .. }))
                if is_choosing
                    && has_progressed
                    && !list_migration_conflicts(&*storage.load_workspace()?)?.is_empty() =>
            {
                preparation = Preparation::ResolveFailures
            }
            Err(Error::Migrate(MigrateError::RowsRejected { ref failures, .. }))
                if policy == ConflictPolicy::Choose(Side::Theirs)
                    && has_progressed
                    && let Some(hash) = working_set
                    && let conflicts =
                        list_uncommitted_conflicts(&*storage.load_workspace()?, failures)?
                    && !conflicts.is_empty() =>
            {
                preparation = Preparation::ResolveUncommittedFailures(hash, conflicts)
            }
            Ok(()) if report.schema_version > local => {}
            Ok(()) => break Err(error),
            Err(error) => break Err(error),
        }
        migration.append_report(report);
    };
    let result = match result {
        Ok(report) => {
            migration.schema_version = storage.load_workspace()?.get_version();
            Ok(report.prepend_report(total))
        }
        Err(error) => Err(total.add_resolution_to(error)),
    };
    Ok((migration, deliver_report(storage, result)?))
}

/// Runs `migrate`, which pulls up to each upgrade, and adds the commits that arrived to `count`.
fn count_pulled_commits(
    storage: &CloneStorage,
    count: &mut u64,
    migrate: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let read_counts = || {
        let workspace = storage.load_workspace()?;
        let remote_count = workspace.state.branch.progress.pushed_commit_count;
        Ok::<_, Error>((workspace.get_head().get_commit_count(), remote_count))
    };
    let (before, result, after) = (read_counts()?, migrate(), read_counts()?);
    // A concurrent commit raises only the first count, and an acknowledgement only the second.
    *count += after.0.saturating_sub(before.0).min(after.1.saturating_sub(before.1));
    result
}

/// Also returns what the sync has done before it failed.
fn attempt_sync(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    remote: Option<&str>,
    (policy, preparation): (ConflictPolicy, &Preparation),
) -> (Result<SyncReport>, SyncReport) {
    let progress = Cell::default();
    let steps = |exchange: &mut Exchange| {
        let result =
            preparation.run(exchange, policy).and_then(|()| push_and_pull(exchange, policy));
        result.inspect_err(|_| progress.set(exchange.report.clone()))
    };
    let sync = |update| run_steps(update, connections, remote, ReportScope::Sync, steps);
    let result = Update::begin(storage).and_then(|it| settle_request(it, connections, sync));
    (result, progress.into_inner())
}

fn migrate_from_remote(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    remote: Option<&str>,
    report: &mut MigrateReport,
) -> Result<()> {
    let state = storage.read_state()?;
    let remote = remote.unwrap_or(state.get_default_remote());
    let branch_name = format!("{remote}/{}", state.branch_name);
    let source = match &state.branch.upstream {
        Some(upstream) if upstream.remote != remote => MigrationSource::Branch(&branch_name),
        _ => MigrationSource::Remote,
    };
    apply_migrations(storage, connections, source, None, report)
}

impl MigrateReport {
    fn append_report(&mut self, later: Self) {
        self.applied.extend(later.applied);
        self.is_resumed |= later.is_resumed;
        self.dropped_row_count += later.dropped_row_count;
        self.dropped_rows.extend(later.dropped_rows);
    }
}

impl SyncReport {
    /// Returns this report with what an `earlier` sync has pushed, pulled and resolved.
    fn prepend_report(mut self, mut earlier: Self) -> Self {
        let commits = earlier.acknowledged_commits.into_iter().chain(self.acknowledged_commits);
        self.acknowledged_commits = commits.unique().collect();
        self.pulled_commit_count += earlier.pulled_commit_count;
        self.resolved_conflict_count += earlier.resolved_conflict_count;
        self.dropped_rows.splice(..0, earlier.dropped_rows);
        self.resolution_reservations.splice(..0, earlier.resolution_reservations);
        self.other_reservations.splice(..0, earlier.other_reservations);
        earlier.writes.append_listing(self.writes);
        Self { writes: earlier.writes, ..self }
    }

    /// Returns `cause` together with what the policy has resolved before it.
    pub(crate) fn add_resolution_to(&mut self, cause: Error) -> Error {
        match self.resolved_conflict_count {
            0 => cause,
            count => Error::AfterResolution {
                resolved_conflict_count: count,
                discarded_writes: std::mem::take(&mut self.writes.discarded),
                accepted_losses: std::mem::take(&mut self.writes.accepted_losses),
                outcome_ids: Vec::new(),
                reservations: std::mem::take(&mut self.resolution_reservations),
                cause: cause.into(),
            },
        }
    }
}
