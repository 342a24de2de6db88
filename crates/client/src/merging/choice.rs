//! Makes one side win conflicts of a stopped merge.

use anabranch_base::ErrorCode;
use anabranch_history::resolve::ConflictedMerge;
use anabranch_history::{
    Assignment, Conflict, ConflictOrigin, HistoryError, MAX_CONFLICT_COUNT, MergeRequest,
};
use anabranch_protocol::DEFAULT_BRANCH;
use anabranch_table::{MergeRule, SchemaVersion};

use super::draft::Draft;
use super::stop::Stop;
use super::{MergeSource, Merging, Side};
use crate::remote::fetch_first_live_version;
use crate::{Error, Result};

impl Merging<'_> {
    /// Decides the conflicts of `stop` that need no choice. Returns whether there were any.
    pub(super) fn decide_automatically(&mut self, stop: &Stop) -> Result<bool> {
        let history = self.update.get_history().clone();
        let merge = stop.to_merge(&history);
        let is_accepted =
            |it: &&_| self.accepts_consequences && stop.accepts_consequences(it, Side::Ours);
        let accepted = Vec::from_iter(stop.conflicts.iter().filter(is_accepted).cloned());
        // Most clones have the rows of the default branch, local or remote, so those keep their keys.
        let moved_side = match &self.source {
            MergeSource::Branch { name, .. } if name.rsplit('/').next() == Some(DEFAULT_BRANCH) => {
                Side::Ours
            }
            _ => stop.incoming_side,
        };
        let Draft { resolution, has_renumbering, .. } = &mut self.drafts[stop.stage];
        if resolution.choose_side(&merge, &accepted, Side::Ours)? {
            return Ok(true);
        }
        let is_renumbered = self.renumbers_inserts
            && resolution.renumber_inserts(&merge, &stop.conflicts, moved_side)?;
        *has_renumbering |= is_renumbered;
        // One round for each full list would take quadratic time.
        self.lists_all_conflicts |= is_renumbered && stop.conflicts.len() >= MAX_CONFLICT_COUNT;
        Ok(is_renumbered)
    }

    /// Renumbered inserts can block a choice, or exceed a push. If they have caused `error`, this starts again
    /// without renumbering and returns `true`.
    pub(super) fn restart_without_renumbering(&mut self, error: &Error) -> bool {
        let has_earlier_choice = self.resumed_drafts.iter().any(Draft::has_choice);
        let restarts = std::mem::take(&mut self.is_blocked_by_renumbering)
            || (error.get_code() == ErrorCode::Limit
                && self.drafts.iter().any(|draft| draft.has_renumbering)
                && !has_earlier_choice);
        if restarts {
            self.has_discarded_choices |= has_earlier_choice;
            (self.drafts, self.resumed_drafts, self.renumbers_inserts) = Default::default();
        }
        restarts
    }

    /// Returns whether `winner`, which has won every conflict of the stage of `stop` so far, would win all of them
    /// if no insert had been renumbered.
    fn can_win_without_renumbering(&self, stop: &Stop, winner: Side) -> Result<bool> {
        if !self.drafts[stop.stage].has_renumbering
            || self.drafts[stop.stage].has_other_winner(winner)
        {
            return Ok(false);
        }
        let (mut draft, draft_merge) = (Draft::default(), stop.to_draft_merge(self.update));
        let oldest_live_version = self.get_oldest_live_version(stop);
        let merge = ConflictedMerge {
            oldest_live_version,
            parts: &[],
            ..stop.to_merge(draft_merge.history)
        };
        loop {
            let own_commit = draft_merge.create_own_commit(&draft)?;
            let resolving_commit = Some(own_commit.id());
            let commits = &[draft_merge.request.commits, &[own_commit]].concat();
            let (merged, conflicts) = draft_merge.merge_commits(commits)?;
            let request = MergeRequest { commits, ..merge.request };
            let merge = ConflictedMerge { request, resolving_commit, merged: &merged, ..merge };
            if !draft.resolution.choose_side(&merge, &conflicts, winner)? {
                return Ok(conflicts.is_empty());
            }
        }
    }

    /// Returns the origin of each conflict of `stop`, which `winner` is about to win.
    pub(super) fn list_origins(&self, stop: &Stop, winner: Side) -> Result<Vec<ConflictOrigin>> {
        let merge = stop.to_merge(self.update.get_history());
        match self.drafts[stop.stage].resolution.list_origins(&merge, &stop.conflicts, winner) {
            Err(error @ HistoryError::RefusedChoice(_)) => {
                Err(self.create_refusal(error.to_string()))
            }
            origins => Ok(origins?),
        }
    }

    /// Makes `winner` win `conflicts`, which are some or all of those of `stop`. Fails if it can win
    /// none of them. Those that remain are reported by the next attempt.
    pub(super) fn choose_side(
        &mut self,
        stop: &Stop,
        conflicts: &[Conflict],
        winner: Side,
    ) -> Result<()> {
        match conflicts.first() {
            Some(first) if self.add_choice(stop, conflicts, winner, false)? == 0 => {
                Err(self.refuse_side(stop, first, winner))
            }
            _ => Ok(()),
        }
    }

    /// Makes `winner` win those conflicts of `stop` that need no user, and returns their number.
    pub(super) fn choose_unattended(
        &mut self,
        stop: &Stop,
        winner: Side,
        is_first: bool,
    ) -> Result<usize> {
        // Another conflict had hidden that a migration would lose these rows.
        let conflicts = stop.conflicts.iter();
        let accepts_losses = is_first || winner == Side::Theirs;
        let conflicts =
            conflicts.filter(|it| accepts_losses || !stop.accepts_consequences(it, winner));
        let conflicts = Vec::from_iter(conflicts.cloned());
        let decided_count = self.add_choice(stop, &conflicts, winner, true)?;
        if decided_count > 0 {
            return Ok(decided_count);
        }
        let oldest_live_version = self.get_oldest_live_version(stop);
        let merge =
            ConflictedMerge { oldest_live_version, ..stop.to_merge(self.update.get_history()) };
        let mut attended = self.drafts[stop.stage].resolution.clone();
        if !attended.choose_side(&merge, &stop.conflicts, winner).unwrap_or(false) {
            return Err(self.refuse_side(stop, &stop.conflicts[0], winner));
        }
        let message = format!(
            "the merge has {} further conflict(s), in which that side would discard more than \
             the earlier ones named; the first: {}",
            stop.conflicts.len(),
            stop.conflicts[0].message
        );
        let hint =
            "run `anabranch conflicts`, then `anabranch resolve` with --ours, --theirs or --sql";
        Err(Error::refuse_with_hint(ErrorCode::Conflict, message, hint))
    }

    fn refuse_side(&mut self, stop: &Stop, conflict: &Conflict, winner: Side) -> Error {
        let Conflict { message, version, .. } = conflict;
        self.is_side_refused = true;
        let message = format!("the rows of that side do not resolve the conflict: {message}");
        if *version >= self.get_oldest_live_version(stop) {
            return self.refuse_choice(stop, winner, message);
        }
        let message =
            format!("{message}; no write of the retired schema version {version} can be discarded");
        let hint = "choose the other side; if that is refused too, run `anabranch merge --abort`, then \
            `anabranch sync` on the default branch, and merge any other branch into that one";
        Error::refuse_with_hint(ErrorCode::Conflict, message, hint)
    }

    fn refuse_choice(&mut self, stop: &Stop, winner: Side, message: String) -> Error {
        self.is_side_refused = true;
        match self.can_win_without_renumbering(stop, winner) {
            Ok(can_win) => self.is_blocked_by_renumbering = can_win,
            Err(error) => return error,
        }
        self.create_refusal(message)
    }

    fn create_refusal(&self, message: String) -> Error {
        let mut hint =
            "choose the other side and then repeat the write that it discards, or correct the rows with \
            `anabranch resolve --sql`".to_owned();
        if self.resumed_drafts.iter().any(Draft::has_choice) {
            hint += "; the earlier choices of this merge still apply, so to change them run \
                `anabranch merge --abort` and repeat the merge or the sync";
        }
        Error::refuse_with_hint(ErrorCode::Conflict, message, hint)
    }

    /// Adds to the draft of `stop` what makes `winner` win `conflicts`, and returns the number of those
    /// that it can win.
    fn add_choice(
        &mut self,
        stop: &Stop,
        conflicts: &[Conflict],
        winner: Side,
        is_unattended: bool,
    ) -> Result<usize> {
        let history = self.update.get_history().clone();
        let oldest_live_version = self.get_oldest_live_version(stop);
        let merge = ConflictedMerge { oldest_live_version, ..stop.to_merge(&history) };
        let mut decide_conflicts = || {
            let recovered = merge.list_recovered_rows(conflicts, winner)?;
            if let count @ 1.. = self.assign_rows(stop, recovered, winner)? {
                return Ok(count.min(conflicts.len()));
            }
            merge.require_recovery_order(conflicts, winner)?;
            let resolution = &mut self.drafts[stop.stage].resolution;
            let count = match is_unattended {
                true => resolution.choose_unattended(&merge, conflicts, winner)?,
                false => {
                    conflicts.len()
                        * usize::from(resolution.choose_side(&merge, conflicts, winner)?)
                }
            };
            // A policy may have left a choice that a user can make.
            if count > 0
                || stop.get_version() < oldest_live_version
                || (is_unattended && resolution.clone().choose_side(&merge, conflicts, winner)?)
            {
                return Ok(count);
            }
            // No choice discards a write at a retired version, or one of the winner's own statements.
            // A later write supersedes it.
            self.assign_rows(stop, list_winning_cells(&merge, conflicts, winner)?, winner)
        };
        match decide_conflicts() {
            Ok(count @ 1..) => {
                self.drafts[stop.stage].record_decisions(conflicts, Some(winner));
                Ok(count)
            }
            Err(Error::History(error @ HistoryError::RefusedChoice(_))) => {
                Err(self.refuse_choice(stop, winner, error.to_string()))
            }
            result => result,
        }
    }

    /// Adds a part that makes `assignments` for `winner`, except for those that were made before, since they did not
    /// end their conflicts. Returns the number of the others.
    fn assign_rows(
        &mut self,
        stop: &Stop,
        mut assignments: Vec<Assignment>,
        winner: Side,
    ) -> Result<usize> {
        let (history, version) = (self.update.get_history(), stop.get_version());
        assignments.retain(|it| self.drafts[stop.stage].record_assignment(version, it));
        if assignments.is_empty() {
            return Ok(0);
        }
        let changeset = history.record_assignments(&stop.conflicted, version, &assignments)?;
        self.drafts[stop.stage].add_writes(&stop.to_draft_merge(self.update), changeset)?;
        let merge = stop.to_merge(history);
        let superseded =
            merge.list_superseded_writes(version, &assignments, winner.to_opposite())?;
        self.drafts[stop.stage].record_superseded_writes(superseded);
        Ok(assignments.len())
    }

    /// Returns the oldest version that a resolution of `stop` may amend. The default branch could never
    /// merge a commit that amends a version which it has retired.
    pub(super) fn get_oldest_live_version(&self, stop: &Stop) -> SchemaVersion {
        let own_version = stop.start.get_first_live_version().max(self.oldest_live_version);
        let upstream = self.update.state.branch.upstream.as_ref();
        let is_pull = matches!(self.source, MergeSource::Remote { .. });
        if own_version >= self.update.get_version()
            || upstream.is_none_or(|it| is_pull && it.branch == DEFAULT_BRANCH)
        {
            return own_version;
        }
        let version = *self
            .default_branch_version
            .get_or_init(|| fetch_first_live_version(self.update).unwrap_or_default());
        // The default branch already refuses such a commit of ours, which must still be able to lose.
        let ours = stop.get_incoming_commits().iter().filter(|_| stop.incoming_side == Side::Ours);
        let written = ours.filter_map(|commit| commit.get_oldest_written_version());
        // So must a write of a conflict at such a version in that branch, whose next sync reports it anyway.
        let conflicting =
            (self.update.state.branch_name == DEFAULT_BRANCH).then(|| stop.get_version());
        written.chain(conflicting).fold(version, Ord::min).max(own_version)
    }
}

/// Returns the values that `winner` has in the cells of the `cell` conflicts among `conflicts`. No write
/// supersedes an increment, so the conflicts of counters are left out. A delete that conflicts only with the
/// absence of its author's undeliverable updates is repeated.
fn list_winning_cells(
    merge: &ConflictedMerge,
    conflicts: &[Conflict],
    winner: Side,
) -> Result<Vec<Assignment>> {
    let mut assignments = Vec::new();
    for conflict in conflicts {
        if merge.is_delete_after_omitted_update(conflict, winner)? {
            let row = conflict.rows[0].clone();
            assignments.push(Assignment {
                row,
                cells: None,
                column_indexes: None,
                is_provisional: false,
            });
        }
    }
    for conflict in conflicts.iter().filter(|conflict| conflict.is_between_cells()) {
        let row = conflict.rows[0].clone();
        if let Some(cells @ Some(_)) = merge.find_side_row(winner, conflict.version, &row)? {
            let schema = merge.history.get_schema(merge.merged, conflict.version)?;
            let table = schema.require_table(row.table)?;
            let indexes = conflict.columns.iter().filter_map(|it| table.find_column_index(it));
            if indexes.clone().any(|index| table.columns[index].merge_rule == Some(MergeRule::Sum))
            {
                continue;
            }
            assignments.push(Assignment {
                row,
                cells,
                column_indexes: Some(indexes.collect()),
                is_provisional: false,
            });
        }
    }
    Ok(assignments)
}
