//! The resolutions of a history without the merge guard.

mod duplicate_parents;
mod separated_rows;
mod statements;

use std::collections::HashSet;

use anabranch_base::{ErrorCode, HASH_LENGTH, compute_hash, encode};
use anabranch_history::{
    Changeset, Conflict, ConflictKind, ConflictOrigin, HistoryError, Resolution, WriteKind,
};
use anabranch_table::RowId;

use super::stop::Stop;
use super::{Merging, Side};
use crate::{Error, Result};

impl Merging<'_> {
    /// Makes `side` win those conflicts of `stop` that need no user, and returns their number.
    pub(super) fn choose_legacy_unattended(
        &mut self,
        stop: &Stop,
        side: Side,
        is_first: bool,
    ) -> Result<usize> {
        let origins = self.list_origins(stop, side)?;
        let needs_user = |conflict: &Conflict, origin| {
            // `theirs` gives the rows of a history without our writes, whatever depends on them.
            (origin, side) == (ConflictOrigin::SideEffect, Side::Ours)
                || stop.is_side_effect
                || (!is_first && stop.accepts_consequences(conflict, side))
        };
        let conflicts = stop.conflicts.iter().zip(origins);
        let conflicts = conflicts.filter(|&(conflict, origin)| !needs_user(conflict, origin));
        let named = conflicts.clone().filter(|(_, origin)| *origin != ConflictOrigin::Dependency);
        let named: Vec<_> = named.map(|(conflict, _)| conflict).collect();
        let conflicts: Vec<_> = conflicts.map(|(conflict, _)| conflict.clone()).collect();
        if conflicts.is_empty() {
            let message = format!(
                "the merge has {} further conflict(s), in which that side would discard more than \
                 the earlier ones named; the first: {}",
                stop.conflicts.len(),
                stop.conflicts[0].message
            );
            let hint = "run `anabranch conflicts`, then `anabranch resolve` with --ours, --theirs or --sql";
            return Err(Error::refuse_with_hint(ErrorCode::Conflict, message, hint));
        }
        self.choose_side(stop, &conflicts, side)?;
        self.record_named_conflicts(stop, named).map(|()| conflicts.len())
    }

    pub(super) fn list_legacy_origins(
        &self,
        stop: &Stop,
        side: Side,
    ) -> Result<Vec<ConflictOrigin>> {
        if stop.is_side_effect {
            return Ok(vec![ConflictOrigin::SideEffect; stop.conflicts.len()]);
        }
        let merge = stop.to_legacy_merge(self.update.get_history());
        Ok(self.resolutions[stop.stage].list_origins(&merge, &stop.conflicts, side)?)
    }

    pub(super) fn decide_legacy_conflicts(&mut self, stop: &Stop) -> Result<bool> {
        let merge = stop.to_legacy_merge(self.update.get_history());
        let is_accepted =
            |it: &&_| self.accepts_consequences && stop.accepts_consequences(it, Side::Ours);
        let accepted = Vec::from_iter(stop.conflicts.iter().filter(is_accepted).cloned());
        let resolution = &mut self.resolutions[stop.stage];
        Ok(resolution.choose_side(&merge, &accepted, Side::Ours)?
            || resolution.resolve_obsolete_conflicts(&merge, &stop.conflicts)?)
    }

    pub(super) fn apply_legacy_sql(&mut self, stop: &Stop, sql: &str) -> Result<usize> {
        let previous = stop.has_later_separation().then(|| self.resolutions[stop.stage].clone());
        let resolved_count = self.record_legacy_sql(stop, sql)?;
        let (history, next) = (self.update.get_history(), &self.resolutions[stop.stage]);
        match previous.map(|it| stop.check_separated_rows(history, &it, next)).transpose() {
            Err(HistoryError::RefusedChoice(reason)) => Err(Error::refuse_with_hint(
                ErrorCode::Conflict,
                format!("the statements cannot write that row: {reason}"),
                "choose a side, or run `anabranch merge --abort`, correct the rows with a commit \
                 and repeat the merge or the sync",
            )),
            result => Ok(result.map(|_| resolved_count)?),
        }
    }

    /// Records that a side has been chosen for `conflicts` themselves, and not as a consequence of others.
    pub(super) fn record_named_conflicts<'c>(
        &mut self,
        stop: &Stop,
        conflicts: impl IntoIterator<Item = &'c Conflict>,
    ) -> Result<()> {
        if self.update.get_history().uses_guard() {
            return Ok(());
        }
        let (merge, resolution) =
            (stop.to_legacy_merge(self.update.get_history()), &mut self.resolutions[stop.stage]);
        // The choice has recorded those of this kind that its side can accept.
        let mut conflicts = conflicts.into_iter().filter(|it| it.kind != ConflictKind::Undone);
        Ok(conflicts.try_for_each(|conflict| resolution.record_named_conflict(&merge, conflict))?)
    }

    /// Fails if our row of one of `conflicts` would replace the other side's new row, although an
    /// uncommitted change moves it to another key. The stage of `stop` does not have that change.
    fn check_uncommitted_key_updates(&self, stop: &Stop, conflicts: &[Conflict]) -> Result<()> {
        let (history, working_set) = (self.update.get_history(), self.update.get_working_set());
        if stop.stage != 0 || conflicts.is_empty() || !working_set.is_dirty() {
            return Ok(());
        }
        let changesets = working_set.get_stashed_commits().iter().flat_map(|it| &it.changesets);
        let stashed: HashSet<_> = changesets
            .flat_map(Changeset::list_row_writes)
            .filter_map(|(row, write)| (write.kind == WriteKind::FormerKey).then_some(row))
            .collect();
        let (rows, mut vacated, mut converted) =
            (self.update.get_snapshot()?, Vec::new(), HashSet::new());
        let is_vacated = |row: &RowId| -> Result<bool> {
            Ok((stashed.contains(row) || working_set.reads.get_read_columns(row).has_former_key())
                && rows.schema.get_table(row.table).is_some()
                && rows.get_row(history.get_nodes(), row.table, &row.key)?.is_none())
        };
        let (version, merge) = (stop.get_version(), stop.to_legacy_merge(history));
        for row in conflicts.iter().filter(|it| it.kind == ConflictKind::Cell).map(|it| &it.rows[0])
        {
            if is_vacated(row)? {
                vacated.push(row);
            } else if let Some(target) =
                merge.find_converted_row(self.update.get_clean_branch(), version, row)?
                && is_vacated(&target)?
            {
                vacated.push(row);
                converted.insert(row);
            }
        }
        if !vacated.is_empty()
            && let Some((row, is_moved)) = merge.find_their_new_row(version, &vacated)?
        {
            let schema = history.get_schema(&stop.conflicted, version)?;
            let table = schema.require_table(row.table)?;
            let message = format!(
                "that side would delete the other side's new row {} of {}, although an uncommitted \
                 change moves our row to another key",
                table.format_key(&row.key),
                table.name
            );
            // `theirs` would undo a key update that brought our row there, with all later writes.
            let hint = if is_moved {
                "run `anabranch commit`, repeat the merge or the sync, and give their row another \
                 key with `anabranch resolve --sql`"
            } else if converted.contains(row) {
                "to keep both rows, run `anabranch commit`, repeat the merge or the sync, choose --theirs \
                 for that key, and insert our row again"
            } else {
                "to keep both rows, run `anabranch commit`, repeat the merge or the sync, and \
                choose --theirs for that key"
            };
            return Err(Error::refuse_with_hint(ErrorCode::Conflict, message, hint));
        }
        Ok(())
    }

    /// Returns the hash of a choice for `conflicts`. Fails if this command has applied that choice to the
    /// same resolutions: an automatic resolution has undone it, and would do so in every further round.
    pub(super) fn require_new_choice(
        &self,
        stop: &Stop,
        conflicts: &[Conflict],
    ) -> Result<[u8; HASH_LENGTH]> {
        let hash = compute_hash(&encode(&(stop.stage, &self.resolutions, conflicts)));
        match conflicts.first().filter(|_| self.applied_choices.contains(&hash)) {
            None => Ok(hash),
            Some(Conflict { message, .. }) => Err(Error::refuse_with_hint(
                ErrorCode::Conflict,
                format!("the conflict returns after each choice of that side: {message}"),
                "choose the other side, or delete the conflicting row with `anabranch resolve --sql`",
            )),
        }
    }

    /// Makes `side` win `conflicts`, which are some or all of those of `stop`.
    pub(super) fn choose_legacy_side(
        &mut self,
        stop: &Stop,
        conflicts: &[Conflict],
        side: Side,
    ) -> Result<()> {
        if let Some(conflict) = conflicts.first()
            && (stop.is_side_effect && conflict.kind == ConflictKind::ReusedKey)
        {
            let message = format!("neither side can win the conflict: {}", conflict.message);
            let hint = "assign that reference or delete its row with `anabranch resolve --sql`, or run \
                `anabranch merge --abort` and repeat the merge or the sync with other choices";
            return Err(Error::refuse_with_hint(ErrorCode::Conflict, message, hint));
        }
        if side == Side::Ours {
            self.check_uncommitted_key_updates(stop, conflicts)?;
        }
        let choice_hash = self.require_new_choice(stop, conflicts)?;
        let merge = stop.to_legacy_merge(self.update.get_history());
        let resolution = &mut self.resolutions[stop.stage];
        let choose_side = |it: &mut Resolution| it.choose_side(&merge, conflicts, side);
        let message = match stop.extend_resolution(merge.history, resolution, choose_side) {
            Ok(false) if let Some(Conflict { message, .. }) = conflicts.first() => {
                format!("the rows of that side do not resolve the conflict: {message}")
            }
            Err(error @ HistoryError::RefusedChoice(_)) => error.to_string(),
            result => return Ok(result.map(|_| _ = self.applied_choices.insert(choice_hash))?),
        };
        let mut hint =
            "choose the other side, or correct the rows with `anabranch resolve --sql`".to_owned();
        if !self.resolutions.iter().all(Resolution::is_empty) {
            hint += "; the earlier choices of this merge still apply, so to change them run \
                `anabranch merge --abort` and repeat the merge or the sync";
        }
        Err(Error::refuse_with_hint(ErrorCode::Conflict, message, hint))
    }
}
