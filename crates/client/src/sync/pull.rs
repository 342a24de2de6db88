//! Moving the clone to the remote's state.
//!
//! A pull never moves a clone backwards. Its mirror was fetched after the branch's last change
//! other than a commit, or else the operation has restarted. So the mirror has every entry that the
//! clone has pulled, and every commit that the clone knows to be acknowledged.

use anabranch_base::ErrorCode;
use anabranch_history::{Commit, HistoryError};
use anabranch_mirror::{Mirror, MirrorError, MissingHistory, VersionRange};
use anabranch_table::SchemaVersion;
use itertools::Itertools;

use super::exchange::{Exchange, Interruption, StepResult};
use super::log_retention::{find_longer_log, retain_own_log};
use super::push::Refusal;
use super::round_trip::{FetchedMirror, PullTarget, fetch_mirror};
use crate::merging::{MergeSource, Merging, keep_undeliverable_commits};
use crate::pending::PendingCommit;
use crate::remote::{create_version_error, require_common_chain, require_same_version};
use crate::storage::{BranchState, Workspace};
use crate::{ConflictPolicy, Error, Result, VersionError};

impl Workspace {
    /// Returns the versions that merging `pending` and the working set with the remote needs.
    pub(crate) fn get_pull_range<'a>(
        &'a self,
        pending: impl IntoIterator<Item = &'a Commit>,
    ) -> VersionRange {
        let commits = pending.into_iter().chain(self.get_working_set().get_stashed_commits());
        let newest = self.get_version();
        let oldest = commits.filter_map(Commit::get_oldest_written_version).fold(newest, Ord::min);
        VersionRange { oldest, newest }
    }
}

/// What a pull needs to know of the unacknowledged commits, which may be too large to hold at once.
#[derive(Default)]
struct PendingSummary {
    has_commits: bool,
    visible_count: u64,
    /// One that writes to the oldest version.
    oldest_writer: Option<Commit>,
}

fn summarize_pending_commits(workspace: &Workspace) -> Result<PendingSummary> {
    let add_commit = |summary: PendingSummary, PendingCommit { commit, .. }| PendingSummary {
        has_commits: true,
        visible_count: summary.visible_count + u64::from(commit.is_visible()),
        oldest_writer: (summary.oldest_writer.into_iter().chain([commit]))
            .filter(|it| it.get_oldest_written_version().is_some())
            .min_by_key(Commit::get_oldest_written_version),
    };
    workspace.read_unacknowledged_commits()?.fold_ok(PendingSummary::default(), add_commit)
}

/// Pulls, using `fetched` if a push has brought the entries. `refusal` is the remote's answer to
/// that push, if it did not accept the commits.
pub(super) fn pull_entries(
    exchange: &mut Exchange,
    fetched: Option<Box<FetchedMirror>>,
    policy: ConflictPolicy,
    refusal: Option<Refusal>,
) -> StepResult<()> {
    let result = fetch_and_merge(exchange, fetched, policy, refusal);
    // The merge misses an accepted claim if a restore has renumbered the entries. At a retired
    // version there may be no merge before `migrate`, which needs the claim's local writes.
    let is_final = match &result {
        Err(Interruption::Failure(Error::SchemaVersion(VersionError::Undeliverable {
            ..
        }))) => false,
        Err(Interruption::Failure(error)) => error.get_code() == ErrorCode::SchemaVersion,
        result => result.is_ok(),
    };
    if is_final
        && let Some(claim) = exchange.update.read_claim()?
        && exchange.report.acknowledged_commits.contains(&claim.commit.id())
    {
        exchange.update.accept_local_tables(&claim)?;
    }
    result
}

fn fetch_and_merge(
    exchange: &mut Exchange,
    fetched: Option<Box<FetchedMirror>>,
    policy: ConflictPolicy,
    mut refusal: Option<Refusal>,
) -> StepResult<()> {
    let mut fetched = fetched.or_else(|| refusal.as_mut()?.fetched.take());
    let refusals = refusal.as_ref().map_or(&[][..], |refusal| &refusal.conflicts);
    let (mut missing, mut is_log_retained) = (MissingHistory::default(), false);
    let chain = loop {
        let head = exchange.update.get_head();
        // A later commit may have removed the cause of the refusal.
        if refusal.as_ref().is_some_and(|refusal| refusal.tip != head.get_tip()) {
            return Err(Interruption::Restart);
        }
        let pending = summarize_pending_commits(exchange.update)?;
        let mut range = exchange.update.get_pull_range(&pending.oldest_writer);
        range.oldest = refusals.iter().map(|it| it.version).fold(range.oldest, Ord::min);
        fetched.take_if(|fetched| fetched.range != range);
        let Some(current) = &mut fetched else {
            let target = PullTarget::new(exchange.update, range, pending.has_commits)?;
            let entry = exchange.update.state.branch.get_last_upstream_entry();
            let fetch = |remote: &mut _, stores: &_| fetch_mirror(remote, stores, &target, entry);
            (fetched, missing) = (Some(exchange.call_remote(fetch)?), MissingHistory::default());
            is_log_retained = false;
            continue;
        };
        if current.unstored.is_some()
            && (!can_adopt(exchange.update, &current.mirror, &pending)?
                || find_longer_log(exchange.update, &current.mirror.branch).is_some())
            && let Some((pull, reply)) = current.unstored.take()
        {
            current.mirror = exchange.call_remote(|remote, stores| {
                Ok(remote.open_mirrors(stores)?.complete_pull(pull, &reply)?)
            })?;
            continue;
        }
        if !std::mem::replace(&mut is_log_retained, true) && retain_own_log(exchange, current)? {
            continue;
        }
        exchange.update.keep_guards(current.guard.take());
        match merge_mirror(exchange, &current.mirror, &pending, policy, refusal.as_ref()) {
            Ok(()) => {
                if current.unstored.is_some() {
                    exchange.update.set_head(current.mirror.branch.clone());
                }
                break &current.chain;
            }
            Err(error) => error.record_missing_history(&mut missing)?,
        }
        let branch = &current.mirror.branch;
        (current.mirror, current.guard) = exchange.call_remote(|remote, stores| {
            let (mirrors, missing) =
                (remote.open_mirrors(stores)?, missing.with_held_versions(branch));
            let guard = stores.shared.begin_write()?;
            Ok((mirrors.load_state(branch.get_tip(), branch.get_version(), missing)?, Some(guard)))
        })?;
        (current.unstored, is_log_retained) = (None, false);
    };
    let (update, remote_version) = (&mut *exchange.update, SchemaVersion(chain.len() as u32));
    update.state.branch.progress.upstream_version = remote_version;
    if update.get_version() >= remote_version {
        let state = &mut update.state;
        state.delivery.record_complete_pull(&mut state.branch.progress);
    }
    update.release_unused_local_tables()?;
    if update.get_version() < remote_version {
        require_same_version(update.get_head(), chain)?;
    }
    Ok(())
}

/// Pulls up to the remote's upgrade, and fails with a version error. A conflict is left to the
/// sync after `migrate`, because a commit that follows the upgrade may have ended it.
pub(super) fn pull_older_version(
    exchange: &mut Exchange,
    fetched: Box<FetchedMirror>,
) -> StepResult<()> {
    let version_error = create_version_error(exchange.update.get_head(), &fetched.chain);
    let stopped_merge = exchange.update.state.stopped_merge.clone();
    match pull_entries(exchange, Some(fetched), ConflictPolicy::Stop, None) {
        Err(Interruption::Failure(Error::Conflict { .. })) => {
            exchange.update.state.stopped_merge = stopped_merge;
            Err(version_error.into())
        }
        result => result,
    }
}

/// Puts the unacknowledged commits `pending` and the uncommitted changes on top of `mirror`. It
/// makes no network call, and fails without a change if `mirror` lacks history that the merge needs.
fn merge_mirror(
    exchange: &mut Exchange,
    mirror: &Mirror,
    pending: &PendingSummary,
    policy: ConflictPolicy,
    refusal: Option<&Refusal>,
) -> Result<()> {
    require_common_chain(exchange.update.get_head(), mirror.branch.get_chain(), "the remote")?;
    require_last_entry(exchange.update, mirror)?;
    let Exchange {
        update,
        connections,
        report,
        is_first_push,
        unpulled_resolution_count,
        own_resolutions,
        ..
    } = exchange;
    let is_undeliverable =
        |it: &Commit| update.get_history().require_deliverable(&mirror.branch, it).is_err();
    let commits = update.read_unacknowledged_commits()?.map_ok(|pending| pending.commit);
    let undeliverable = commits.filter_ok(is_undeliverable).next().transpose()?;
    keep_undeliverable_commits(update, &mirror.branch, undeliverable.as_slice())?;
    let mut known_count = update.state.branch.progress.pushed_commit_count;
    if can_adopt(update, mirror, pending)? {
        let upstream = update.state.branch.upstream.clone();
        let state = BranchState::from_published(&mirror.branch, mirror.hash, upstream);
        update.set_stored_branch(state, mirror.branch.clone());
        update.state.stopped_merge = None;
    } else {
        let is_only_author = *is_first_push && mirror.branch.get_commit_count() == known_count;
        let (mirror, conflicts) =
            (mirror.hash, refusal.map_or(Vec::new(), |it| it.conflicts.clone()));
        let (refusals, uncommitted_refusals) = match refusal.and_then(|it| it.working_set) {
            None => (conflicts, Vec::new()),
            Some(hash) if update.state.working_set == Some(hash) => (Vec::new(), conflicts),
            // A later edit may have corrected the rows.
            Some(_) => Default::default(),
        };
        let source = MergeSource::Remote { mirror, refusals, checks_late_commits: true };
        let merging = Merging::new(update, connections, source)
            .without_fetching()
            .with_uncommitted_refusals(uncommitted_refusals);
        let merged = merging.with_accepted_consequences(is_only_author).run(policy)?;
        own_resolutions.extend(merged.commit.filter(|_| merged.resolved_conflict_count > 0));
        report.record_resolution(update, merged.resolved_conflict_count, merged.writes)?;
        // The commits that the merge found in the mirror were delivered by an unanswered push.
        known_count += pending.visible_count.saturating_sub(merged.merged_commit_count);
    }
    known_count += std::mem::take(unpulled_resolution_count);
    report.pulled_commit_count += mirror.branch.get_commit_count().saturating_sub(known_count);
    Ok(())
}

/// Returns whether the clone has no work to merge with `mirror`. `pending` are its unacknowledged commits.
fn can_adopt(workspace: &Workspace, mirror: &Mirror, pending: &PendingSummary) -> Result<bool> {
    // The mirror ends before an upgrade, and a commit may have been acknowledged after that.
    let last_entry = workspace.state.branch.get_last_upstream_entry();
    Ok(!pending.has_commits
        && last_entry.is_none_or(|it| it.index <= mirror.get_last_index())
        && mirror.branch.get_version() == workspace.get_version()
        && !workspace.get_working_set().is_dirty()
        && !workspace.has_claim_with_local_writes()?)
}

/// Fails if `mirror` shows that the remote has lost the last entry that the clone knows of. The
/// remote has just confirmed that entry, so only a restore from a backup since then can do that.
fn require_last_entry(workspace: &Workspace, mirror: &Mirror) -> Result<()> {
    let state = &workspace.state.branch;
    // The request that brought a lazy clone's root has required that entry.
    let entry = state.get_last_upstream_entry().filter(|_| !workspace.state.mode.is_lazy);
    let Some(entry) = entry else { return Ok(()) };
    let is_lost =
        match mirror.branch.find_entry_reference(workspace.stores.get_nodes(), entry.index) {
            Ok(Some(found)) => found != entry,
            // An acknowledging entry can follow the upgrade before which the mirror ends.
            Ok(None) => entry == state.published,
            Err(HistoryError::EntryNotHeld(_)) => false,
            Err(error) => return Err(error.into()),
        };
    if is_lost { Err(MirrorError::LostEntry(entry).into()) } else { Ok(()) }
}
