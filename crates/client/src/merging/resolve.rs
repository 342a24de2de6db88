//! Continues a stopped merge with a user's choice.

use std::collections::{BTreeSet, HashSet};

use anabranch_base::ErrorCode;
use anabranch_history::{CommitId, Conflict, ConflictOrigin, History};
use anabranch_table::{RowId, SchemaVersion};

use super::attempt::Attempt;
use super::report::ListedConflicts;
use super::statements::check_earlier_statements;
use super::stop::Stop;
use super::{Merging, Side, WriteListing};
use crate::announcement::finish_resolution;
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
    /// The writes that all choices of the merge have discarded and kept, once it is complete.
    pub writes: WriteListing,
    /// Whether earlier choices of the merge no longer applied, because the clone has changed, a
    /// renumbered row blocked them, or an earlier release made them. Their conflicts are listed again.
    pub has_discarded_choices: bool,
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
    let (listed, renumbers_inserts) = (ListedConflicts::new(&reports), merging.renumbers_inserts);
    let selection = Selection { side, listed, table, keys, renumbers_inserts };
    let report = merging.resolve_selection(&selection)?;
    finish_step(update, &work_versions, report)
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
    // The statements can write the rows of conflicts beyond the listed ones.
    merging.lists_all_conflicts = true;
    let (mut attempt, resolved_count) = merging.fetch_and_retry(|merging| {
        let attempt = merging.attempt_merge()?;
        let Attempt::Stopped(stop) = &attempt else { return Ok((attempt, 0)) };
        let resolved_count = merging.apply_sql(stop, sql)?;
        Ok((attempt, resolved_count))
    })?;
    if let Attempt::Stopped(_) = attempt {
        attempt = merging.fetch_and_retry(Merging::attempt_merge)?;
    }
    let report = merging.finish_attempt(&attempt, resolved_count)?;
    finish_step(update, &work_versions, report)
}

/// Saves the step that has `report`. Only the last step of a merge has a listing to keep.
fn finish_step(
    update: Update,
    work_versions: &BTreeSet<SchemaVersion>,
    report: ResolveReport,
) -> Result<ResolveReport> {
    let conflict_count = if report.remaining_count == 0 { report.resolved_count } else { 0 };
    finish_resolution(update, work_versions, conflict_count, &report.writes).map(|()| report)
}

/// The conflicts that one call of `resolve` decides.
struct Selection<'a> {
    side: Side,
    listed: ListedConflicts,
    /// Without a table, the conflicts of the writes that depend on the losing ones are decided too.
    table: Option<&'a str>,
    keys: &'a [String],
    /// Whether the merge that found `listed` renumbered inserts.
    renumbers_inserts: bool,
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
    /// Decides the conflicts of `selection` until none of them is left. After an error, the clone must
    /// not be saved, because the drafts have the choices of the earlier rounds.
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
        for (conflict, origin) in stop.conflicts.iter().zip(self.list_origins(stop, side)?) {
            let is_listed = selection.listed.contains(history, stop, conflict)?;
            if (origin == ConflictOrigin::Dependency && !stop.accepts_consequences(conflict, side))
                || is_listed
            {
                chosen.push(conflict.clone());
            }
        }
        self.choose_side(stop, &chosen, side)?;
        Ok(chosen)
    }

    /// Decides and returns the listed conflicts of `stop` that have one of the requested rows.
    fn choose_rows(&mut self, stop: &Stop, selection: &Selection) -> Result<Vec<Conflict>> {
        let (history, mut chosen) = (self.update.get_history(), Vec::new());
        let requested = selection.select_rows(history, stop)?;
        // Without renumbering, the collisions of an older version come first.
        if requested.is_empty() && self.renumbers_inserts == selection.renumbers_inserts {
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
        Ok(chosen)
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
        let mut report = ResolveReport {
            resolved_count,
            has_discarded_choices: self.has_discarded_choices,
            ..ResolveReport::default()
        };
        match attempt {
            Attempt::Merged(merged) => {
                (report.commit, report.writes) = (merged.commit, merged.writes.clone())
            }
            Attempt::Stopped(stop) => {
                if self.drafts[stop.stage].has_statements() {
                    let merge = stop.to_merge(self.update.get_history());
                    check_earlier_statements(&merge, &stop.conflicts)?;
                }
                self.record_stop(stop)?;
                report.remaining_count = stop.conflicts.len();
            }
        }
        Ok(report)
    }
}
