//! Continues a stopped merge with a user's choice.

use std::collections::HashSet;

use anabranch_base::{ErrorCode, HASH_LENGTH, compute_hash, encode};
use anabranch_history::{
    Changeset, CommitId, Conflict, ConflictKind, ConflictOrigin, History, HistoryError, Resolution,
    WriteKind,
};
use anabranch_table::RowId;

use super::attempt::Attempt;
use super::report::ListedConflicts;
use super::stop::Stop;
use super::{Merging, Side};
use crate::announcement::finish_merge;
use crate::connections::ConnectionCache;
use crate::remote::list_work_versions;
use crate::storage::{CloneStorage, Update};
use crate::{Error, Result};

/// What a resolution did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ResolveReport {
    /// The number of conflicts that were resolved.
    pub resolved_count: usize,
    /// The number of conflicts now. At zero the merge is complete and the clone has moved.
    pub remaining_count: usize,
    /// The commit that holds the resolution, once the merge is complete.
    pub commit: Option<CommitId>,
}

/// Implements [`crate::Repository::resolve`].
pub(crate) fn resolve_conflicts(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    side: Side,
    table: Option<&str>,
    keys: &[String],
) -> Result<ResolveReport> {
    let mut update = Update::begin(storage)?;
    let work_versions = list_work_versions(&update)?;
    let (mut merging, reports) = Merging::resume(&mut update, connections)?;
    merging.lists_all_conflicts = table.is_none();
    let selection = Selection { side, listed: ListedConflicts::new(&reports), table, keys };
    let result = merging.resolve_selection(&selection);
    if result.as_ref().is_err_and(|error| error.get_code() != ErrorCode::Conflict) {
        return result;
    }
    finish_merge(update, &work_versions)?;
    result
}

/// Implements [`crate::Repository::resolve_with_sql`].
pub(crate) fn resolve_with_sql(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    sql: &str,
) -> Result<ResolveReport> {
    let mut update = Update::begin(storage)?;
    let work_versions = list_work_versions(&update)?;
    let (mut merging, _) = Merging::resume(&mut update, connections)?;
    let (mut attempt, resolved_count) = merging.fetch_and_retry(|merging| {
        let attempt = merging.attempt_merge()?;
        let Attempt::Stopped(stop) = &attempt else { return Ok((attempt, 0)) };
        let previous = stop.has_later_separation().then(|| merging.resolutions[stop.stage].clone());
        let resolved_count = merging.apply_sql(stop, sql)?;
        let (history, next) = (merging.update.get_history(), &merging.resolutions[stop.stage]);
        match previous.map(|it| stop.check_separated_rows(history, &it, next)).transpose() {
            Err(HistoryError::RefusedChoice(reason)) => Err(Error::refuse_with_hint(
                ErrorCode::Conflict,
                format!("the statements cannot write that row: {reason}"),
                "choose a side, or run `anabranch merge --abort`, correct the rows with a commit \
                 and repeat the merge or the sync",
            )),
            result => Ok(result.map(|_| (attempt, resolved_count))?),
        }
    })?;
    if let Attempt::Stopped(_) = attempt {
        attempt = merging.fetch_and_retry(Merging::attempt_merge)?;
    }
    let report = merging.finish_attempt(&attempt, resolved_count)?;
    finish_merge(update, &work_versions).map(|()| report)
}

/// The conflicts that one call of `resolve` decides.
struct Selection<'a> {
    side: Side,
    listed: ListedConflicts,
    /// Without a table, the conflicts of the writes that depend on the losing ones are decided too.
    table: Option<&'a str>,
    keys: &'a [String],
}

impl Selection<'_> {
    /// Returns the conflicts of `stop` that have one of the requested rows.
    fn select_rows<'s>(&self, history: &History, stop: &'s Stop) -> Result<Vec<&'s Conflict>> {
        let schema = history.get_schema(&stop.conflicted, stop.get_version())?;
        let Some(table) = self.table.and_then(|name| schema.find_table(name)) else {
            return Ok(Vec::new());
        };
        let keys = self.keys.chunks(table.primary_key.len()).map(|values| table.parse_key(values));
        let keys = keys.collect::<Result<Vec<_>, _>>()?;
        let is_selected =
            |row: &RowId| row.table == table.id && (keys.is_empty() || keys.contains(&row.key));
        Ok(stop.conflicts.iter().filter(|it| it.rows.iter().any(is_selected)).collect())
    }
}

impl Merging<'_> {
    /// Decides the conflicts of `selection` until none of them is left. An error with the code
    /// `conflict` leaves a stopped merge to save.
    fn resolve_selection(&mut self, selection: &Selection) -> Result<ResolveReport> {
        let (mut resolved_count, mut first_round) = (0, None::<Vec<Conflict>>);
        loop {
            let (attempt, chosen) = self.fetch_and_retry(|merging| {
                let attempt = merging.attempt_merge()?;
                let Attempt::Stopped(stop) = &attempt else { return Ok((attempt, Vec::new())) };
                let chosen = match (selection.table, &first_round) {
                    (None, _) => merging.choose_listed(stop, selection),
                    (Some(_), None) => merging.choose_rows(stop, selection),
                    (Some(_), Some(first)) => merging.choose_again(stop, first, selection.side),
                };
                if chosen.as_ref().is_err_and(|error| error.get_code() == ErrorCode::Conflict) {
                    merging.record_stop(stop)?;
                }
                chosen.map(|chosen| (attempt, chosen))
            })?;
            if chosen.is_empty() {
                return self.finish_attempt(&attempt, resolved_count);
            }
            if selection.table.is_none() || first_round.is_none() {
                resolved_count += chosen.len();
            }
            first_round.get_or_insert(chosen);
        }
    }

    /// Decides and returns the listed conflicts of `stop`, and those that depend on earlier choices.
    fn choose_listed(&mut self, stop: &Stop, selection: &Selection) -> Result<Vec<Conflict>> {
        let (history, side, mut chosen) = (self.update.get_history(), selection.side, Vec::new());
        let mut named = Vec::new();
        for (conflict, origin) in stop.conflicts.iter().zip(self.list_origins(stop, side)?) {
            let is_listed = selection.listed.contains(history, stop, conflict)?;
            named.extend(is_listed.then_some(conflict));
            if (origin == ConflictOrigin::Dependency && !stop.accepts_consequences(conflict, side))
                || is_listed
            {
                chosen.push(conflict.clone());
            }
        }
        self.choose_side(stop, &chosen, side)?;
        self.record_named_conflicts(stop, named).map(|()| chosen)
    }

    /// Decides and returns the listed conflicts of `stop` that have one of the requested rows.
    fn choose_rows(&mut self, stop: &Stop, selection: &Selection) -> Result<Vec<Conflict>> {
        let (history, mut chosen) = (self.update.get_history(), Vec::new());
        let requested = selection.select_rows(history, stop)?;
        if requested.is_empty() {
            let names = [selection.table.unwrap_or_default(), &selection.keys.join(" ")].join(" ");
            let message = format!("no conflict matches {}", names.trim_end());
            let hint = "run `anabranch conflicts` to list them";
            return Err(Error::refuse_with_hint(ErrorCode::NotFound, message, hint));
        }
        for conflict in requested {
            if selection.listed.contains(history, stop, conflict)? {
                chosen.push(conflict.clone());
            }
        }
        self.choose_side(stop, &chosen, selection.side)?;
        self.record_named_conflicts(stop, &chosen).map(|()| chosen)
    }

    /// Decides and returns those of the `earlier` conflicts that `stop` still has, if `side` can win them.
    fn choose_again(
        &mut self,
        stop: &Stop,
        earlier: &[Conflict],
        side: Side,
    ) -> Result<Vec<Conflict>> {
        let earlier: HashSet<_> =
            earlier.iter().map(|it| (it.version, &it.rows, &it.message)).collect();
        let remaining = stop
            .conflicts
            .iter()
            .filter(|it| earlier.contains(&(it.version, &it.rows, &it.message)));
        let remaining: Vec<_> = remaining.cloned().collect();
        self.require_new_choice(stop, &remaining)?;
        match self.choose_side(stop, &remaining, side) {
            Err(error) if error.get_code() == ErrorCode::Conflict => Ok(Vec::new()),
            result => result.map(|()| remaining),
        }
    }

    /// Records `attempt` if it has stopped, and returns the report of the resolution.
    fn finish_attempt(
        &mut self,
        attempt: &Attempt,
        resolved_count: usize,
    ) -> Result<ResolveReport> {
        let mut report = ResolveReport { resolved_count, ..ResolveReport::default() };
        match attempt {
            Attempt::Merged(merged) => report.commit = merged.commit,
            Attempt::Stopped(stop) => {
                self.record_stop(stop)?;
                report.remaining_count = stop.conflicts.len();
            }
        }
        Ok(report)
    }

    /// Records that a side has been chosen for `conflicts` themselves, and not as a consequence of others.
    pub(super) fn record_named_conflicts<'c>(
        &mut self,
        stop: &Stop,
        conflicts: impl IntoIterator<Item = &'c Conflict>,
    ) -> Result<()> {
        let (merge, resolution) =
            (stop.to_merge(self.update.get_history()), &mut self.resolutions[stop.stage]);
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
        let (version, merge) = (stop.get_version(), stop.to_merge(history));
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
    fn require_new_choice(&self, stop: &Stop, conflicts: &[Conflict]) -> Result<[u8; HASH_LENGTH]> {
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
    pub(super) fn choose_side(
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
        let merge = stop.to_merge(self.update.get_history());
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
