//! Merges a long series of commits in batches, so that its memory does not grow with their number.
//!
//! A prefix of the series need not have a merged state, and a choice must tell the sides apart. So if one batch
//! does not simply merge, all are discarded, and the stage merges the whole series at once.

use std::collections::HashSet;

use anabranch_history::{
    BatchMerge, BatchResult, Branch, Commit, CommitId, HistoryError, LogTimeline, MergeRequest,
    Parent,
};
use anabranch_table::SchemaVersion;
use itertools::Itertools;

use super::{StageMerger, StageResult};
use crate::Result;
use crate::commit_factory::CommitFactory;
use crate::pending::{PendingCommit, PendingLog, create_stream_nodes};

/// A series of this many batches is merged at once, which reads it only once and has no work to discard.
const MAX_SHORT_BATCH_COUNT: usize = 5;

/// What the first stage has added to its target.
#[derive(Default)]
pub(super) struct MergedSeries {
    /// The added commits that have no added descendant.
    pub tips: Vec<Commit>,
    /// The tips of the current branch that one of them names as a parent.
    pub former_tips: Vec<Parent>,
    /// The number of users' commits that the target lacked.
    pub merged_commit_count: u64,
    pub own_commit: Option<CommitId>,
    /// Whether an added commit is no header, and whether one has a bulk write.
    pub has_commits: bool,
    pub has_trees: bool,
}

impl MergedSeries {
    fn add_commits(&mut self, commits: Vec<Commit>, current_tips: &[Parent]) {
        self.has_commits |= !commits.iter().all(Commit::is_header);
        self.has_trees |= commits.iter().any(|commit| !commit.list_trees().is_empty());
        let parents: HashSet<_> =
            commits.iter().flat_map(|commit| &commit.parents).map(Parent::get_id).collect();
        self.former_tips.extend(current_tips.iter().filter(|it| parents.contains(&it.get_id())));
        self.tips.retain(|commit| !parents.contains(&commit.id()));
        self.tips.extend(commits.into_iter().filter(|commit| !parents.contains(&commit.id())));
    }
}

/// Returns the commits of `log`, unless they are more than [`MAX_SHORT_BATCH_COUNT`] batches.
pub(super) fn list_short_series(log: PendingLog) -> Result<Option<Vec<PendingCommit>>> {
    let mut batches = log.read_batches()?;
    let commits = batches.by_ref().take(MAX_SHORT_BATCH_COUNT).flatten_ok().try_collect()?;
    Ok(batches.next().transpose()?.is_none().then_some(commits))
}

impl StageMerger<'_> {
    /// Returns what [`Self::merge_batches`] would, for a stage that has merged at once.
    pub(super) fn summarize_stage(&self, result: StageResult) -> (Branch, MergedSeries) {
        let StageResult { branch, commits, merged_commit_count, own_commit } = result;
        let own_commit = own_commit.as_ref().map(Commit::id);
        let mut series = MergedSeries { merged_commit_count, own_commit, ..Default::default() };
        series.add_commits(commits, &self.update.state.branch.tips);
        (branch, series)
    }

    /// Merges the commits of `log` into `start`, and then the result of `create_own_commit`. Calls `visit` with
    /// each commit of `log`, and whether `start` lacked it. Returns `None` if they have to be merged at once.
    pub(super) fn merge_batches(
        &self,
        start: &Branch,
        log: PendingLog,
        mut visit: impl FnMut(&PendingCommit, bool),
        create_own_commit: impl FnOnce(&MergedSeries) -> Result<Option<Commit>>,
    ) -> Result<Option<(Branch, MergedSeries)>> {
        let log = PendingLog { nodes: &create_stream_nodes(log.nodes), ..log };
        let Some(timeline) = self.create_series_timeline(start, log)? else { return Ok(None) };
        let request = MergeRequest {
            time: CommitFactory::new(self.update.storage.get_options()).get_time(),
            checks_late_commits: self.checks_late_commits,
            ..MergeRequest::default()
        };
        let mut merge = BatchMerge::new(self.update.get_history(), start, &timeline);
        let mut merge_batch =
            |commits: &[Commit]| match merge.merge_batch(MergeRequest { commits, ..request }) {
                Ok(BatchResult::Merged(commits)) => Ok(Some(commits)),
                Ok(BatchResult::Conflicted) | Err(HistoryError::RepeatedCommit { .. }) => Ok(None),
                Err(error) => Err(error),
            };
        let (mut series, tips) = (MergedSeries::default(), &self.update.state.branch.tips);
        for batch in log.read_batches()? {
            let batch = batch?;
            let commits = Vec::from_iter(batch.iter().map(|pending| pending.commit.clone()));
            let Some(merged) = merge_batch(&commits)? else { return Ok(None) };
            let merged_ids: HashSet<_> = merged.iter().map(Commit::id).collect();
            batch.iter().for_each(|it| visit(it, merged_ids.contains(&it.commit.id())));
            series.merged_commit_count += merged.iter().filter(|it| it.is_visible()).count() as u64;
            series.add_commits(merged, tips);
        }
        if let Some(commit) = create_own_commit(&series)? {
            series.own_commit = Some(commit.id());
            let Some(merged) = merge_batch(&[commit])? else { return Ok(None) };
            series.add_commits(merged, tips);
        }
        Ok(Some((merge.into_branch(), series)))
    }

    /// Returns the timeline of `start` for the commits of `log`, unless they have to be merged at once.
    fn create_series_timeline(
        &self,
        start: &Branch,
        log: PendingLog,
    ) -> Result<Option<LogTimeline>> {
        let (history, head) = (self.update.get_history(), self.update.get_head());
        if !self.drafts[0].is_empty() || self.update.state.mode.is_lazy {
            return Ok(None);
        }
        let (mut timeline, mut oldest_version) = (LogTimeline::default(), start.get_version());
        for batch in log.read_batches()? {
            let commits = Vec::from_iter(batch?.into_iter().map(|pending| pending.commit));
            // Whether a graft replaces such a commit depends on the others.
            let may_be_replaced = |commit: &Commit| {
                commit.has_legacy_writes() || history.require_deliverable(start, commit).is_err()
            };
            if commits.iter().any(may_be_replaced) {
                return Ok(None);
            }
            timeline.select_commits(history, head, &commits);
            let versions = commits.iter().filter_map(Commit::get_oldest_written_version);
            oldest_version = versions.fold(oldest_version, Ord::min);
        }
        // Each batch with a late commit would run the steps of such a migration again in full.
        let is_incremental = |previous| {
            let plan = history.get_plan(start, SchemaVersion(previous + 1));
            plan.is_ok_and(|plan| !plan.needs_recomputation())
        };
        Ok((oldest_version.0..start.get_version().0).all(is_incremental).then_some(timeline))
    }
}
