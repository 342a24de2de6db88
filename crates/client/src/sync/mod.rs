//! Exchanging commits with a remote.
//!
//! A sync has four steps and usually one round trip:
//!
//! 1. Under the clone's lock, `push` reads the unacknowledged commits and marks them as in doubt.
//! 2. Without a lock or a write guard, `round_trip` sends them with the last entry of the store's
//!    mirror. The reply has the status of the push and the entries after that one.
//! 3. The mirror applies those entries.
//! 4. Under the lock again, `pull` merges the clone's work into the mirror without any network
//!    call. Missing history is fetched without the lock, and the merge is repeated.
//!
//! `exchange` decides what happens if another process has changed the clone in between.

mod batches;
mod claim;
mod clone;
mod exchange;
mod fetch;
mod grafts;
mod log_retention;
mod lost_migrations;
mod migration;
mod other_remotes;
mod pull;
mod push;
mod remote_resolution;
mod remote_upgrade;
mod report;
mod round_trip;
mod scripts;
mod sent_commits;
mod upstream;

use anabranch_base::ErrorCode;
use anabranch_history::{Commit, CommitKind, HistoryError};
use anabranch_mirror::MissingHistory;

pub use self::clone::CloneRequest;
pub(crate) use self::clone::create_clone;
use self::exchange::{Exchange, Interruption, LockPolicy, StepResult};
pub use self::fetch::DaemonTarget;
pub(crate) use self::fetch::{fetch_entries, follow_current_branch, get_daemon_target};
pub(crate) use self::migration::migrate_and_sync;
pub(crate) use self::other_remotes::record_unsettled_push;
use self::other_remotes::select_upstream;
use self::pull::{pull_entries, pull_older_version};
pub use self::push::PushOptions;
use self::push::{PushResult, push_commits};
use self::remote_resolution::report_missed_resolutions;
pub use self::remote_upgrade::UpgradeMode;
pub use self::report::SyncReport;
pub(crate) use self::scripts::run_scripts;
use self::scripts::settle_request;
use self::upstream::{Attachment, attach_upstream};
use crate::connections::ConnectionCache;
use crate::merging::{MergeSource, Merging, keep_repeated_commits};
use crate::outcomes::{ReportScope, deliver_report};
use crate::storage::{CloneStorage, Update};
use crate::{ConflictPolicy, Error, Result, VersionError};

/// How often a sync that resolves conflicts by itself pushes before it gives up on a contended row.
const MAX_PUSH_COUNT: usize = 20;

/// Implements [`crate::Repository::sync`].
pub(crate) fn sync_branch(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    remote: Option<&str>,
    policy: ConflictPolicy,
) -> Result<SyncReport> {
    let result = settle_request(Update::begin(storage)?, connections, |update| {
        run_steps(update, connections, remote, ReportScope::Sync, |it| push_and_pull(it, policy))
    });
    deliver_report(storage, result)
}

/// Implements [`crate::Repository::sync_script`].
pub(crate) fn sync_script(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    branch_name: Option<&str>,
    policy: ConflictPolicy,
) -> Result<SyncReport> {
    let result = settle_request(Update::begin(storage)?, connections, |update| {
        sync_named_branch(update, connections, branch_name, policy, ReportScope::Sync)
    });
    deliver_report(storage, result)
}

/// Syncs, unless the current branch is not `branch_name`.
fn sync_named_branch(
    update: Update,
    connections: &ConnectionCache,
    branch_name: Option<&str>,
    policy: ConflictPolicy,
    scope: ReportScope,
) -> Result<SyncReport> {
    let current_name = &update.state.branch_name;
    if let Some(name) = branch_name.filter(|name| name != current_name) {
        return Err(Error::refuse_with_hint(
            crate::ErrorCode::Cancelled,
            format!("another process switched from the branch {name:?} to {current_name:?}"),
            format!("run `anabranch switch {name}`, then repeat the command"),
        ));
    }
    run_steps(update, connections, None, scope, |exchange| push_and_pull(exchange, policy))
}

/// Syncs after a transaction on `branch_name` that [`crate::CommitMode::Sync`] has committed. Nobody reads
/// the report, so it leaves a request in doubt, and all outcomes recorded.
pub(crate) fn sync_transaction(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    branch_name: &str,
) -> Result<SyncReport> {
    sync_named_branch(
        Update::begin(storage)?,
        connections,
        Some(branch_name),
        ConflictPolicy::Stop,
        ReportScope::Nothing,
    )
}

/// Implements [`crate::Repository::push`].
pub(crate) fn push_branch(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    options: PushOptions,
) -> Result<SyncReport> {
    let update = Update::begin(storage)?;
    if options.recovers_lost_commits {
        update.require_full_clone("recover the commits that a remote has lost")?;
    }
    let result = run_steps(update, connections, options.remote, ReportScope::Push, |exchange| {
        push_or_stop(exchange, options)?;
        // Only a pull settles an accepted claim that has local writes.
        match exchange.update.has_claim_with_local_writes()? {
            true => pull_entries(exchange, None, ConflictPolicy::Stop, None),
            false => Ok(()),
        }
    });
    deliver_report(storage, result)
}

/// Implements [`crate::Repository::pull`].
pub(crate) fn pull_branch(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    remote: Option<&str>,
    policy: ConflictPolicy,
) -> Result<SyncReport> {
    let steps = |exchange: &mut Exchange| attach_and_pull(exchange, policy);
    let result = run_steps(Update::begin(storage)?, connections, remote, ReportScope::Pull, steps);
    deliver_report(storage, result)
}

/// Pulls without a policy, for a caller that shows no report.
pub(crate) fn pull_without_report(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    remote: Option<&str>,
) -> Result<SyncReport> {
    let steps = |exchange: &mut Exchange| attach_and_pull(exchange, ConflictPolicy::Stop);
    run_steps(Update::begin(storage)?, connections, remote, ReportScope::Nothing, steps)
}

fn attach_and_pull(exchange: &mut Exchange, policy: ConflictPolicy) -> StepResult<()> {
    select_upstream(exchange, Attachment::Pull)?;
    pull_entries(exchange, None, policy, None)
}

impl Update {
    /// Makes the entries that the upstream has lost the branch's own work, without saving that. Its
    /// lost migrations are then unpublished, and it holds the rows from before them.
    pub(crate) fn rewind_to_common_entry(&mut self, connections: &ConnectionCache) -> Result<()> {
        let Some(upstream) = self.state.branch.upstream.clone() else { return Ok(()) };
        let mut exchange =
            Exchange::new(self, connections, Some(&upstream.remote), LockPolicy::Keep)?;
        // A branch that was never pushed has the upstream of its source.
        exchange.remote.upstream = upstream;
        exchange.run_with_restarts(|it| attach_upstream(it, Attachment::Rewind).map(drop))?;
        let (head, index) =
            (exchange.update.get_head(), exchange.update.state.branch.progress.common_index);
        let entry = exchange.remote.to_log().fetch_entry_reference(index)?;
        let mirrors = exchange.remote.open_mirrors(&exchange.update.stores)?;
        let mirror =
            mirrors.load_state(entry, head.get_version_at(index), MissingHistory::default())?;
        let source = MergeSource::from_mirror(mirror.hash);
        Merging::new(self, connections, source).run(ConflictPolicy::Stop).map(drop)
    }

    /// Pulls the entries before the remote's next upgrade into the workspace, without saving them.
    /// Other processes can change the clone before that.
    pub(crate) fn pull_up_to_upgrade(&mut self, connections: &ConnectionCache) -> Result<()> {
        let remote = self.state.branch.upstream.as_ref().map(|upstream| upstream.remote.clone());
        let mut exchange =
            Exchange::new(self, connections, remote.as_deref(), LockPolicy::Release)?;
        if exchange.update.state.branch.upstream.as_ref() != Some(&exchange.remote.upstream) {
            return Ok(());
        }
        match exchange.run_with_restarts(|it| pull_entries(it, None, ConflictPolicy::Stop, None)) {
            Err(Error::SchemaVersion(VersionError::Older { .. })) => Ok(()),
            // As with any other conflict, the sync after the migration reports it.
            Err(Error::History(error @ HistoryError::RepeatedCommit { .. })) => {
                Err(Error::Conflict { conflict_count: 1, first: error.to_string() })
            }
            result => result,
        }
    }
}

/// Runs `steps`. If they have moved commits to a branch, they run again for the other commits. The
/// first error is still the result, because no later command repeats it. That does not apply to resolutions
/// of this operation's policy, which the second run makes again.
fn run_past_undeliverable_commits(
    exchange: &mut Exchange,
    steps: &impl Fn(&mut Exchange) -> StepResult<()>,
) -> Result<()> {
    let result = exchange.run_with_restarts(steps);
    let Err(Error::SchemaVersion(VersionError::Undeliverable { commits, branch, .. })) = &result
    else {
        return result;
    };
    if commits.is_empty() || !commits.iter().all(|id| exchange.own_resolutions.remove(id)) {
        exchange.run_with_restarts(steps).ok();
        return result;
    }
    let repeated = run_past_undeliverable_commits(exchange, steps);
    // A merge replaces the resolutions by grafts only while the branch keeps them.
    let is_kept = |commit: &Commit| {
        commits.contains(&commit.id()) && !matches!(commit.kind, CommitKind::Graft { .. })
    };
    if exchange.update.state.branch_name != exchange.remote.get_name()
        || exchange.update.list_unacknowledged_commits()?.iter().any(|it| is_kept(&it.commit))
    {
        return result;
    }
    let mut branches = exchange.update.read_saved_branches()?;
    branches.0.remove(branch);
    exchange.update.write_saved_branches(&branches).and(repeated)
}

/// Runs `steps` by [`run_past_undeliverable_commits`]. The report also has the recorded outcomes of `scope`,
/// and needs [`deliver_report`].
fn run_steps(
    update: Update,
    connections: &ConnectionCache,
    remote: Option<&str>,
    scope: ReportScope,
    steps: impl Fn(&mut Exchange) -> StepResult<()>,
) -> Result<SyncReport> {
    Exchange::run_operation(update, connections, remote, LockPolicy::Release, |exchange| {
        exchange.is_reported = scope != ReportScope::Nothing;
        let result = run_past_undeliverable_commits(exchange, &steps);
        let result = result.map_err(|error| {
            let branch = exchange.update.state.branch.clone();
            keep_repeated_commits(exchange.update, &branch, error)
        });
        let result = result.and_then(|()| report_missed_resolutions(exchange));
        let result = result.and_then(|()| exchange.report.add_records(exchange.update, scope));
        result.map_err(|cause| exchange.report.add_resolution_to(cause))
    })
}

fn push_and_pull(exchange: &mut Exchange, policy: ConflictPolicy) -> StepResult<()> {
    for push_count in 1..=MAX_PUSH_COUNT {
        let policy = if push_count < MAX_PUSH_COUNT { policy } else { ConflictPolicy::Stop };
        match push_commits(exchange, PushOptions::default(), Some(policy))? {
            // Commits that were made meanwhile follow once. Later ones stay for the next sync, or
            // else a steady writer would keep this one from ending.
            PushResult::Accepted(_)
                if push_count == 1 && exchange.update.has_unacknowledged_commits() => {}
            PushResult::Accepted(Some(fetched))
                if fetched.chain.len() > exchange.update.get_head().get_chain().len() =>
            {
                return pull_older_version(exchange, fetched);
            }
            PushResult::Accepted(fetched) => return pull_entries(exchange, fetched, policy, None),
            PushResult::Refused(refusal) => pull_entries(exchange, None, policy, Some(refusal))?,
        }
    }
    Err(create_repeated_refusal_error())
}

/// Pushes, and pulls only after a refusal, to record its conflicts or to remove its cause.
fn push_or_stop(exchange: &mut Exchange, options: PushOptions) -> StepResult<()> {
    for _ in 0..MAX_PUSH_COUNT {
        let PushResult::Refused(refusal) = push_commits(exchange, options, None)? else {
            return Ok(());
        };
        pull_entries(exchange, None, ConflictPolicy::Stop, Some(refusal))?;
    }
    Err(create_repeated_refusal_error())
}

fn create_repeated_refusal_error() -> Interruption {
    let message =
        format!("the remote refused {MAX_PUSH_COUNT} pushes that had merged after a pull");
    Error::refuse(ErrorCode::Unavailable, message).into()
}
