//! Processes a batch of pushes. Each push is accepted or refused whole, and a refused push does not
//! affect the others.
//!
//! The whole batch is merged at once, which hashes each changed tree node once. Only if that fails
//! are the pushes that may be to blame merged apart.

mod preparation;

use std::collections::HashSet;

use anabranch_base::{ErrorCode, encode};
use anabranch_table::RowId;
use itertools::Itertools;

pub use self::preparation::Preparation;
use crate::{
    Branch, ClaimGuard, Commit, Conflict, Entry, History, HistoryError, LateResolution,
    MergeOutcome, MergeRequest, PreparedMerge, PushPolicy, Result, TableWrites, Upgrade,
    WriteIndex,
};

/// A push whose CHECK constraints may compare more bytes than this delays other pushes noticeably.
const EXPENSIVE_CHECK_COST: u64 = 1 << 24;

/// The encoded length at which the conflicts of a result end.
const MAX_CONFLICT_LIST_LENGTH: usize = 1 << 20;

/// The commits of one push.
#[derive(Clone, Debug, Default)]
pub struct Push {
    /// The commits, ancestors first.
    pub commits: Vec<Commit>,
    /// The guard of the last commit, if the push is a claim.
    pub claim_guard: Option<ClaimGuard>,
    /// If set, plain conflicts are resolved by a further commit, instead of refusing the push.
    pub policy: Option<PushPolicy>,
    /// Whether that commit may write to an older version than `commits`.
    pub late_resolution: LateResolution,
    /// The ID of the pushing token.
    pub token_id: Option<u64>,
    /// The result of [`History::prepare_pushes`], if it was called.
    pub prepared: Option<PreparedMerge>,
}

impl Push {
    /// Returns whether a commit writes to a version older than the newest of `branch`, or its resolution may.
    pub fn is_late(&self, branch: &Branch) -> bool {
        self.late_resolution == LateResolution::Allowed
            || self.list_late_commits(branch).next().is_some()
    }

    /// Returns the commits that write to a version older than the newest of `branch`.
    pub fn list_late_commits(&self, branch: &Branch) -> impl Iterator<Item = &Commit> {
        let newest = branch.get_version();
        let is_late =
            move |it: &&Commit| it.get_oldest_written_version().is_some_and(|it| it < newest);
        self.commits.iter().filter(is_late)
    }

    fn list_writes(&self) -> impl Iterator<Item = &(anabranch_table::TableId, TableWrites)> {
        let changesets = self.commits.iter().flat_map(|commit| commit.list_affected_changesets());
        changesets.flat_map(|changeset| &changeset.tables)
    }

    /// Returns the number of rows that the push writes or guards, which is `usize::MAX` with a bulk write.
    pub fn count_rows(&self) -> usize {
        let count_writes = |(_, writes): &(_, TableWrites)| match writes {
            TableWrites::Rows(writes) => writes.len(),
            TableWrites::Bulk(_) => usize::MAX,
        };
        let guarded_row_count = self.claim_guard.as_ref().map_or(0, |guard| guard.rows.len());
        self.list_writes().map(count_writes).fold(0, usize::saturating_add).max(guarded_row_count)
    }

    fn has_commit(&self, id: crate::CommitId) -> bool {
        self.commits.iter().any(|commit| commit.id() == id)
    }

    fn is_writing_any(&self, rows: &HashSet<&RowId>) -> bool {
        self.list_writes().any(|&(table, ref writes)| match writes {
            TableWrites::Rows(writes) => {
                writes.iter().any(|write| rows.contains(&RowId { table, key: write.key.clone() }))
            }
            TableWrites::Bulk(_) => true,
        })
    }
}

/// The decision on one push. It holds once the entries of its batch are committed.
#[derive(Debug)]
pub enum PushResult {
    /// The log has every commit of the push, at the entry with this index or before it.
    Accepted {
        /// The index of that entry.
        entry_index: u64,
    },
    /// Nothing was merged, because of these conflicts.
    Conflicted(Vec<Conflict>),
    /// Nothing was merged, because the push is invalid or storage failed.
    Failed(HistoryError),
}

impl PushResult {
    /// Keeps the first of `conflicts` up to a total size. The clone finds the others by itself, or in
    /// its next push.
    fn from_conflicts(conflicts: Vec<Conflict>) -> Self {
        let mut length = 0;
        let conflicts = conflicts.into_iter().take_while_inclusive(|conflict| {
            length += encode(conflict).len();
            length < MAX_CONFLICT_LIST_LENGTH
        });
        Self::Conflicted(conflicts.collect())
    }
}

/// The state of a branch after a batch.
pub struct BatchOutcome {
    /// The branch with `entries` appended.
    pub branch: Branch,
    /// The index of `branch`.
    pub index: WriteIndex,
    /// The staged upgrade, propagated to the new head.
    pub staged: Option<Upgrade>,
    /// The new entries, in order. Usually there is one.
    pub entries: Vec<Entry>,
    /// One result for each push, in order.
    pub results: Vec<PushResult>,
}

impl BatchOutcome {
    fn new(branch: &Branch, index: &WriteIndex, staged: Option<&Upgrade>) -> Self {
        let (entries, results) = Default::default();
        Self {
            branch: branch.clone(),
            index: index.clone(),
            staged: staged.cloned(),
            entries,
            results,
        }
    }

    fn add_merged(&mut self, merged: crate::Merged) -> PushResult {
        self.index.add_layer(merged.records);
        self.entries.push(merged.entry);
        self.branch = merged.branch;
        if let (Some(staged), Some(run)) = (&mut self.staged, merged.staged_run) {
            staged.run = run;
        }
        PushResult::Accepted { entry_index: self.branch.tip.index }
    }
}

impl History {
    /// Merges `pushes` into `branch`. A push that makes the `staged` migration fail is a conflict.
    pub fn merge_pushes(
        &self,
        branch: &Branch,
        index: &WriteIndex,
        pushes: &[Push],
        staged: Option<&Upgrade>,
        time: i64,
    ) -> BatchOutcome {
        let mut outcome = BatchOutcome::new(branch, index, staged);
        let (prepared, unprepared): (Vec<_>, Vec<_>) =
            (0..pushes.len()).partition(|&push_index| pushes[push_index].prepared.is_some());
        // A claim is checked against the effects of all earlier commits, so it is merged alone.
        let (claims, others): (Vec<_>, Vec<_>) = unprepared
            .into_iter()
            .partition(|&push_index| pushes[push_index].claim_guard.is_some());
        // A stack: the last group is merged first.
        let mut groups = vec![others];
        groups.extend(prepared.into_iter().chain(claims).rev().map(|push_index| vec![push_index]));
        let mut results = Vec::with_capacity(pushes.len());
        while let Some(group) = groups.pop() {
            if group.is_empty() {
                continue;
            }
            if !outcome.entries.is_empty()
                && outcome
                    .branch
                    .get_unpersisted_bytes()
                    .saturating_sub(branch.get_unpersisted_bytes())
                    > self.max_merge_size as u64
            {
                let refuse = |&index| (index, PushResult::Failed(HistoryError::BatchFull));
                results.extend(group.iter().map(refuse));
                continue;
            }
            let members: Vec<_> = group.iter().map(|&push_index| &pushes[push_index]).collect();
            match self.merge_group(&mut outcome, &members, time) {
                PushResult::Accepted { entry_index } => results.extend(
                    group.iter().map(|&index| (index, PushResult::Accepted { entry_index })),
                ),
                result if group.len() == 1 => results.push((group[0], result)),
                result => groups.extend(split_group(group, pushes, &result).into_iter().rev()),
            }
        }
        results.sort_by_key(|(push_index, _)| *push_index);
        outcome.results = results.into_iter().map(|(_, result)| result).collect();
        outcome
    }

    fn merge_group(&self, state: &mut BatchOutcome, pushes: &[&Push], time: i64) -> PushResult {
        let staged = state.staged.as_ref();
        match self.merge_members(&state.branch, &state.index, pushes, staged, time, false) {
            Ok(MergeOutcome::Merged(merged)) => state.add_merged(*merged),
            Ok(MergeOutcome::Unchanged) => {
                PushResult::Accepted { entry_index: state.branch.tip.index }
            }
            Ok(MergeOutcome::Conflicted(result)) => PushResult::from_conflicts(result.conflicts),
            Err(error) => PushResult::Failed(error),
        }
    }

    /// Only with `is_expensive`, or to catch up a preparation, may CHECK constraints exceed [`EXPENSIVE_CHECK_COST`].
    fn merge_members(
        &self,
        branch: &Branch,
        index: &WriteIndex,
        pushes: &[&Push],
        staged: Option<&Upgrade>,
        time: i64,
        is_expensive: bool,
    ) -> Result<MergeOutcome> {
        if let [push @ Push { prepared: Some(prepared), .. }] = pushes
            && let Some(resolution) =
                prepared.merged.entry.find_plain_resolution(|id| push.has_commit(id))
        {
            let commits = [&push.commits, std::slice::from_ref(resolution)].concat();
            let resolved = Push { commits, policy: None, ..Push::clone(push) };
            let merge = |push: &Push, is_expensive| {
                self.merge_and_resolve_members(branch, index, &[push], staged, time, is_expensive)
            };
            return match merge(&resolved, true)? {
                MergeOutcome::Merged(merged)
                    if merged.entry.find_plain_resolution(|id| push.has_commit(id)).is_some() =>
                {
                    Ok(MergeOutcome::Merged(merged))
                }
                // Another push has written the cells since, or a repeated one has been accepted.
                _ => merge(&Push { prepared: None, ..Push::clone(push) }, is_expensive),
            };
        }
        let is_expensive = is_expensive || pushes.iter().any(|push| push.prepared.is_some());
        self.merge_and_resolve_members(branch, index, pushes, staged, time, is_expensive)
    }

    fn merge_and_resolve_members(
        &self,
        branch: &Branch,
        index: &WriteIndex,
        pushes: &[&Push],
        staged: Option<&Upgrade>,
        time: i64,
        is_expensive: bool,
    ) -> Result<MergeOutcome> {
        let commits =
            pushes.iter().flat_map(|push| push.commits.iter().map(|c| (c.clone(), push.token_id)));
        let (commits, token_ids): (Vec<_>, Vec<_>) = commits.unzip();
        let policy = match pushes {
            [push] if push.claim_guard.is_none() => {
                push.policy.as_ref().map(|policy| (policy, push.late_resolution))
            }
            _ => None,
        };
        let request = MergeRequest {
            commits: &commits,
            keeps_conflicted_rows: policy.is_some(),
            token_ids: &token_ids,
            staged,
            prepared: pushes.first().and_then(|push| push.prepared.as_ref()),
            time,
            claim_guard: pushes.first().and_then(|push| push.claim_guard.as_ref()),
            checks_late_commits: true,
            ..MergeRequest::default()
        };
        let history = self.with_max_check_cost((!is_expensive).then_some(EXPENSIVE_CHECK_COST));
        let merge = |request| history.merge(branch, index, request);
        let outcome = merge(request)?;
        if let (MergeOutcome::Conflicted(conflicted), Some(policy)) = (&outcome, policy) {
            let request = MergeRequest { prepared: None, ..request };
            match history.resolve_plain_conflicts(branch, index, request, conflicted, policy) {
                Ok(Some(merged)) => return Ok(MergeOutcome::Merged(merged)),
                Err(error @ (HistoryError::ExpensiveCheck | HistoryError::DeferredResolution)) => {
                    return Err(error);
                }
                // The caller discards a merge that has exceeded its budget.
                Err(error) if error.get_code() == ErrorCode::Cancelled => return Err(error),
                // In the other cases the conflicts are a valid answer, and the clone resolves them.
                Err(error) => {
                    tracing::warn!(%error, code = %error.get_code(), "cannot resolve the conflicts of a push");
                }
                Ok(None) => {
                    let (count, first) = (conflicted.conflicts.len(), &conflicted.conflicts[0]);
                    tracing::debug!(count, kind = ?first.kind, "left the conflicts of a push to its clone");
                }
            }
        }
        if let (MergeOutcome::Merged(_), Some((claim, commits))) = (&outcome, commits.split_last())
            && request.claim_guard.is_some_and(|guard| !guard.has_matched_rows)
            && claim.changesets.is_empty()
        {
            let request = MergeRequest { commits, claim_guard: None, ..request };
            return merge(request);
        }
        Ok(outcome)
    }
}

/// Splits a group that failed with `result` into smaller groups, in the order to merge them.
fn split_group(mut group: Vec<usize>, pushes: &[Push], result: &PushResult) -> Vec<Vec<usize>> {
    if let PushResult::Conflicted(conflicts) = result {
        let rows: HashSet<_> = conflicts.iter().flat_map(|conflict| &conflict.rows).collect();
        let (candidates, others): (Vec<_>, Vec<_>) =
            group.iter().partition(|&&push_index| pushes[push_index].is_writing_any(&rows));
        if !candidates.is_empty() {
            let candidates = candidates.into_iter().map(|push_index| vec![push_index]);
            return [others].into_iter().chain(candidates).collect();
        }
    }
    let second_half = group.split_off(group.len() / 2);
    vec![group, second_half]
}
