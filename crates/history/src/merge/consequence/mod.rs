//! Finds the rows that late commits would lose on their way through a migration.
//!
//! A *consequence* is a written row that the migration drops, or a row that no late commit wrote and
//! that the migration now removes or rekeys. Like the check of claims, this decides only whether
//! commits are accepted. It changes no row, so the contents stay a function of the set of commits.
//! `journal/decisions/late-commit-consequences.md` has the reasons.

mod acceptances;
mod bystanders;
mod causes;
mod changed_values;
mod lost_cells;
mod overwritten_cells;
mod redirects;
mod successors;
mod unconfirmed_copies;
mod untraced_copies;
mod writes;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use anabranch_table::{RowId, SchemaVersion};
use itertools::Itertools;

use self::acceptances::Acceptances;
use self::bystanders::Bystanders;
use self::causes::CauseFinder;
use self::changed_values::ChangedValues;
use self::lost_cells::LostCells;
pub(super) use self::redirects::{RedirectFinder, RedirectedRows, is_same_key, limit_redirects};
use self::successors::SuccessorTracer;
use self::writes::LateWrites;
use super::MergeRequest;
use crate::history::get_table;
use crate::timeline::TimelineReader;
use crate::{Branch, Conflict, ConflictKind, Entry, History, Result};

/// The number of other rows that the message of a conflict names.
const MESSAGE_ROW_COUNT: usize = 5;

/// The number of other rows that [`Conflict::rows`] lists.
const LISTED_ROW_COUNT: usize = 100;

/// The most candidates that a check remembers, so as not to trace them again.
const VISITED_ROW_COUNT: usize = 1 << 16;

/// A row of one schema version.
type VersionedRow = (SchemaVersion, RowId);

/// The consequences of each written row that has any.
type Causes = BTreeMap<VersionedRow, BTreeSet<VersionedRow>>;

/// Checks the incoming commits of one merge against the migration that creates `version`.
#[derive(Clone, Copy)]
pub(super) struct ConsequenceCheck<'a> {
    pub history: &'a History,
    /// The branch before the merge, with current runs.
    pub before: &'a Branch,
    /// The merge's result so far: the older versions, and this version's base and run, are final.
    pub after: &'a Branch,
    pub version: SchemaVersion,
}

impl<'a> ConsequenceCheck<'a> {
    /// Returns a conflict for the consequences that no commit of `entry` accepts. Unless the
    /// caller will resolve them, a conflict may name an affected row instead of its cause.
    pub fn find_conflicts(
        self,
        reader: &TimelineReader,
        entry: &Entry,
        request: MergeRequest,
    ) -> Result<Vec<Conflict>> {
        let (finds_causes, limit) =
            (request.keeps_conflicted_rows, request.get_max_conflict_count());
        let writes = LateWrites::new(self, reader, entry)?;
        if writes.is_empty() {
            return Ok(Vec::new());
        }
        let acceptances = Acceptances::new(self, reader, entry);
        let mut causes = self.find_dropped_rows(&writes, &acceptances, limit)?;

        let (finder, bystanders) = (CauseFinder(self), Bystanders(self));
        let (mut affected, mut baseline) = (BTreeSet::new(), None);
        let mut visited = BTreeSet::new();
        bystanders.visit_candidates(&mut |row| {
            if visited.len() == VISITED_ROW_COUNT {
                visited.clear();
            }
            // A row is a candidate for each of its changed copies, and a trace evaluates all of them.
            if !visited.insert(row.clone())
                || acceptances.covers_row(&row)?
                || writes.is_written(&row)?
                || !bystanders.is_affected(&row)?
                || bystanders.is_harmless_move(&row)?
            {
                return Ok(ControlFlow::Continue(()));
            }
            let baseline = match &baseline {
                Some(baseline) => baseline,
                None => baseline.insert(finder.build_baseline(&writes)?),
            };
            if !Bystanders(ConsequenceCheck { after: baseline, ..self }).is_affected(&row)? {
                affected.insert(row);
            }
            Ok(match finds_causes || affected.len() < limit {
                true => ControlFlow::Continue(()),
                false => ControlFlow::Break(()),
            })
        })?;
        let found = match baseline.filter(|_| finds_causes && !affected.is_empty()) {
            Some(baseline) => {
                let select =
                    |from: &Branch, to: &Branch| finder.select_affected(from, to, &affected);
                finder.find_causes(baseline, &writes, &affected, select)?
            }
            None => affected.into_iter().map(|row| (row.clone(), [row].into())).collect(),
        };
        for (cause, rows) in found {
            causes.entry(cause).or_default().extend(rows);
        }

        if causes.is_empty() {
            return ChangedValues(self).find_conflicts(&writes, &acceptances, finds_causes, limit);
        }
        let oldest = causes.keys().next().map(|(version, _)| *version);
        let causes = causes.into_iter().take_while(|((version, _), _)| Some(*version) == oldest);
        causes.map(|(cause, rows)| self.create_conflict(cause, rows)).collect()
    }

    /// Returns the written rows that reach this migration and lose their successors or cells there.
    fn find_dropped_rows(
        self,
        writes: &LateWrites,
        acceptances: &Acceptances,
        limit: usize,
    ) -> Result<Causes> {
        let (tracer, mut dropped) = (self.create_tracer(self.after), Causes::new());
        if !self.can_drop_rows()? {
            return Ok(dropped);
        }
        for row in writes.list_changed_rows() {
            let row = row?;
            #[cfg(debug_assertions)]
            if self.history.mutation == Some(crate::Mutation::AcceptAnyRowUnderDroppedKey)
                && self
                    .create_tracer(self.before)
                    .trace_row(&row)?
                    .is_some_and(|it| it.is_dropped())
            {
                continue;
            }
            if !acceptances.covers_row(&row)?
                && let Some(successors) = tracer.trace_row(&row)?
                && (successors.is_dropped()
                    || LostCells(self).is_losing(&row, &successors, true)?)
                && !writes.changes_only_discarded_columns(&row)?
                && !acceptances.covers_successors(&row)?
            {
                dropped.insert(row.clone(), [row].into());
            }
            if dropped.len() == limit {
                break;
            }
        }
        Ok(dropped)
    }

    fn can_drop_rows(self) -> Result<bool> {
        Ok(self.after.get_run(self.version).is_some()
            && self.history.get_plan(self.after, self.version)?.get_data_flow().can_drop_rows())
    }

    fn create_tracer(self, branch: &'a Branch) -> SuccessorTracer<'a> {
        SuccessorTracer { history: self.history, branch, version: self.version }
    }

    fn format_row(self, (version, row): &VersionedRow) -> Result<String> {
        let schema = self.history.get_schema(self.after, *version)?;
        let table = get_table(&schema, row.table)?;
        Ok(format!("row {} of {}", table.format_key(&row.key), table.name))
    }

    fn create_conflict(
        self,
        cause: VersionedRow,
        rows: BTreeSet<VersionedRow>,
    ) -> Result<Conflict> {
        let others = || rows.iter().filter(|row| **row != cause);
        let mut names: Vec<_> =
            others().take(MESSAGE_ROW_COUNT).map(|row| self.format_row(row)).try_collect()?;
        if let count @ 1.. = others().count() - names.len() {
            names.push(format!("and {count} more"));
        }
        let (version, subject, names) = (self.version, self.format_row(&cause)?, names.join(", "));
        let successors = self.create_tracer(self.after).trace_row(&cause)?;
        let dropped = match successors.is_some_and(|successors| !successors.outputs.is_empty()) {
            true => format!("values of {subject}"),
            false => subject.clone(),
        };
        let message = match (rows.contains(&cause), names.is_empty()) {
            (true, true) => format!("a late commit would make migration {version} drop {dropped}"),
            (true, false) => format!(
                "a late commit would make migration {version} drop {dropped}, and remove or rekey \
                 {names}"
            ),
            (false, _) => format!(
                "a late write to {subject} would make migration {version} remove or rekey {names}"
            ),
        };
        let listed = others().filter(|row| row.0 == cause.0).take(LISTED_ROW_COUNT);
        Ok(Conflict {
            version: cause.0,
            kind: ConflictKind::Migration,
            rows: [&cause].into_iter().chain(listed).map(|(_, row)| row.clone()).collect(),
            columns: Vec::new(),
            message,
            consequences: Vec::from_iter(rows),
            causes: Vec::new(),
        })
    }
}
