//! Selects the increments of `MERGE SUM` cells that lose a conflict with a constraint or a migration.
//!
//! No increment replaces another, so none of them is the only write that the cell shows. Those with
//! the sign of their side's net change lose, newest first, until the conflict is gone. A CHECK
//! constraint is evaluated for that, and any other cause needs trial merges.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use anabranch_sql::find_check_violations;
use anabranch_table::{MergeRule, RowChange, Value};
use itertools::Itertools;

use super::choice::Choice;
use super::sides::SideWrite;
use crate::history::get_table;
use crate::{AmendmentKind, Conflict, ConflictKind, Result, RowDelta};

/// Each count of increments up to this one is tried. Larger ones are found by a binary search.
const MAX_LINEAR_COUNT: usize = 8;

/// The search for the number of `increments` that must lose `conflict`.
struct IncrementSearch<'a> {
    conflict: &'a Conflict,
    /// The losing writes that are no increments, and then the increments that may lose, newest first.
    candidates: Vec<SideWrite>,
    other_write_count: usize,
    /// They lose only if the conflict remains without all `candidates`.
    opposite_increments: Vec<SideWrite>,
    /// The conflict remains if this many increments are undone.
    insufficient_count: usize,
    sufficient_count: Option<usize>,
}

impl IncrementSearch<'_> {
    /// Returns the number of increments to undo in the next trial, unless the search has ended.
    fn get_next_count(&self) -> Option<usize> {
        let (low, total) =
            (self.insufficient_count, self.candidates.len() - self.other_write_count);
        let count = match self.sufficient_count {
            Some(high) => low.midpoint(high),
            None if low < MAX_LINEAR_COUNT => total.min(low + 1),
            None => total.min(2 * low),
        };
        (count > low).then_some(count)
    }

    fn into_losing_writes(mut self) -> Vec<SideWrite> {
        match self.sufficient_count {
            Some(count) => self.candidates.truncate(self.other_write_count + count),
            None => self.candidates.extend(self.opposite_increments),
        }
        self.candidates
    }
}

impl Choice<'_> {
    /// Returns whether `losing` has only updates, and more than one increment among them.
    pub fn has_several_increments(&self, losing: &[SideWrite]) -> Result<bool> {
        if losing.len() < 2 || !losing.iter().all(SideWrite::is_update) {
            return Ok(false);
        }
        let increments = losing.iter().map(|write| self.find_increment(write));
        Ok(increments.flatten_ok().process_results(|it| it.count())? > 1)
    }

    /// Returns those of the losing writes of each conflict that cannot stand.
    pub fn select_violating_increments(
        &self,
        conflicts: Vec<(&Conflict, Vec<SideWrite>)>,
    ) -> Result<Vec<SideWrite>> {
        let searches = conflicts.into_iter().map(|(it, losing)| self.create_search(it, losing));
        let mut searches: Vec<_> = searches.try_collect()?;
        loop {
            let counts = searches.iter().map(IncrementSearch::get_next_count).collect_vec();
            let open = searches.iter().zip(&counts).enumerate();
            let open = open.filter_map(|(index, (search, count))| Some((index, search, (*count)?)));
            if open.clone().next().is_none() {
                let losing = searches.into_iter().flat_map(IncrementSearch::into_losing_writes);
                return Ok(losing.collect());
            }
            let remaining = self.list_remaining_conflicts(
                &open.clone().map(|(index, search, _)| (index, search.conflict)).collect_vec(),
                open.flat_map(|(_, it, count)| &it.candidates[..it.other_write_count + count]),
                |left, right| (left.kind, &left.columns) == (right.kind, &right.columns),
            )?;
            for (index, (search, count)) in searches.iter_mut().zip(counts).enumerate() {
                match count {
                    Some(count) if remaining.contains(&index) => search.insufficient_count = count,
                    Some(count) => search.sufficient_count = Some(count),
                    None => {}
                }
            }
        }
    }

    fn create_search<'c>(
        &self,
        conflict: &'c Conflict,
        losing: Vec<SideWrite>,
    ) -> Result<IncrementSearch<'c>> {
        let (mut candidates, mut increments) = (Vec::new(), Vec::new());
        let mut net_changes = BTreeMap::<_, i128>::new();
        for write in losing {
            match self.find_increment(&write)? {
                Some((name, difference)) => {
                    *net_changes.entry(name.clone()).or_default() += difference;
                    increments.push((write, name, difference));
                }
                None => candidates.push(write),
            }
        }
        increments.sort_by_key(|(write, ..)| Reverse(write.stamp.position));
        let (other_write_count, mut opposite_increments) = (candidates.len(), Vec::new());
        for (write, name, difference) in increments {
            match difference.signum() == net_changes[&name].signum() {
                true => candidates.push(write),
                false => opposite_increments.push(write),
            }
        }
        let sufficient_count = self.evaluate_check(conflict, &candidates, other_write_count)?;
        Ok(IncrementSearch {
            conflict,
            candidates,
            other_write_count,
            opposite_increments,
            insufficient_count: sufficient_count.map_or(0, |count| count - 1),
            sufficient_count,
        })
    }

    /// Returns the smallest positive number of increments among `candidates` without which the row of
    /// `conflict` satisfies its CHECK constraint, if all candidates are writes to that row's table.
    fn evaluate_check(
        &self,
        conflict: &Conflict,
        candidates: &[SideWrite],
        other_write_count: usize,
    ) -> Result<Option<usize>> {
        let (ConflictKind::Check, [id]) = (conflict.kind, &conflict.rows[..]) else {
            return Ok(None);
        };
        let (nodes, rows) = (self.merge.history.get_nodes(), &self.merged_rows);
        let table = get_table(&rows.schema, id.table)?;
        let Some(mut row) = rows.get_row(nodes, id.table, &id.key)? else { return Ok(None) };
        for (count, write) in (1usize..).zip(candidates) {
            let RowDelta::Update(cells) = &write.delta else { return Ok(None) };
            let index = table.get_column_index(cells[0].column);
            let Some(index) = index.filter(|_| write.row.table == id.table) else {
                return Ok(None);
            };
            row[index] = match (self.find_increment(write)?, &row[index], write.undo) {
                (Some((_, difference)), Value::Integer(value), _) => {
                    let Ok(value) = (i128::from(*value) - difference).try_into() else { break };
                    Value::Integer(value)
                }
                (None, _, AmendmentKind::Retract) if write.version == self.version => {
                    cells[0].before.clone()
                }
                _ => break,
            };
            let change = RowChange { key: id.key.clone(), before: None, after: Some(row.clone()) };
            let violations = find_check_violations(table, &[change])?;
            if count > other_write_count
                && violations.iter().all(|it| it.columns != conflict.columns)
            {
                return Ok(Some(count - other_write_count));
            }
        }
        Ok(None)
    }

    /// Returns the name of the `MERGE SUM` column that `write` updates, and what its side added to it.
    /// A renamed column has its merged name. One of a copied table keeps its name, but not its ID.
    fn find_increment(&self, write: &SideWrite) -> Result<Option<(String, i128)>> {
        let RowDelta::Update(cells) = &write.delta else { return Ok(None) };
        let schema = self.merge.history.get_schema(self.merge.merged, write.version)?;
        let column = get_table(&schema, write.row.table)?.get_column(cells[0].column);
        let (Some(column), Value::Integer(before), Value::Integer(after)) = (
            column.filter(|column| column.merge_rule == Some(MergeRule::Sum)),
            &cells[0].before,
            &cells[0].after,
        ) else {
            return Ok(None);
        };
        let sign = if write.undo == AmendmentKind::Retract { 1 } else { -1 };
        let merged_table = self.merged_rows.schema.get_table(write.row.table);
        let column = merged_table.and_then(|table| table.get_column(column.id)).unwrap_or(column);
        Ok(Some((column.name.clone(), sign * (i128::from(*after) - i128::from(*before)))))
    }
}
