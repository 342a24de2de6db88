//! Follows a chain of dependent writes in one round.
//!
//! A discarded insert can leave a child without its parent, and that child another one. A merge for
//! each link would take quadratic time. So the discards are applied to the merged rows directly, and
//! the constraints of the changed rows give the conflicts that the next merge would report.

use std::collections::BTreeMap;

use anabranch_table::{Row, RowChange, Snapshot, TableId, find_violations};
use itertools::Itertools;

use super::choice::{Choice, Decision};
use super::sides::Sides;
use super::{ConflictOrigin, Resolution, Side};
use crate::history::get_table;
use crate::merge::DecodedWrite;
use crate::{Conflict, Result, RowDelta, WriteTarget};

type TableChanges = (TableId, Vec<RowChange>);

impl Resolution {
    /// Decides the violations that `rows` have without the losing writes of `discarded`, until there are
    /// none whose origin `is_followed` accepts, or until the rows cannot be derived without a merge.
    pub(super) fn discard_dependents(
        &mut self,
        sides: &Sides,
        winner: Side,
        mut rows: Snapshot,
        mut discarded: Vec<WriteTarget>,
        is_followed: impl Fn(ConflictOrigin) -> bool,
    ) -> Result<()> {
        let (nodes, version) = (sides.merge.history.get_nodes(), rows.schema.version);
        while !discarded.is_empty() {
            let choice = Choice { sides, resolution: self, winner };
            let Some(changes) = choice.list_row_changes(&rows, discarded)? else { return Ok(()) };
            rows.apply_changes(nodes, &changes)?;
            let mut conflicts = Vec::new();
            for (table, changes) in &changes {
                let violations = find_violations(nodes, &rows, *table, changes)?.into_iter();
                conflicts.extend(violations.map(|it| Conflict::from_violation(version, it)));
            }
            let decide =
                |conflict| Ok((conflict, Decision::from(choice.find_causes(conflict, &rows)?)));
            let mut decided = conflicts.iter().map(decide).collect::<Result<Vec<_>>>()?;
            decided.retain(|(_, decision)| !decision.discards.is_empty());
            choice.retain_origins(&mut decided, &is_followed)?;
            discarded = self.apply_decisions(sides, winner, &decided)?;
        }
        Ok(())
    }
}

impl Choice<'_> {
    /// Returns how `rows` change without the losing writes of `discarded`, if those writes alone tell.
    fn list_row_changes(
        &self,
        rows: &Snapshot,
        mut discarded: Vec<WriteTarget>,
    ) -> Result<Option<Vec<TableChanges>>> {
        if discarded.iter().any(|target| target.version != rows.schema.version) {
            return Ok(None);
        }
        // A key precedes its cells, so a row returns before its cells do.
        discarded.sort();
        let mut tables = BTreeMap::<_, Vec<_>>::new();
        for (id, targets) in &discarded.iter().chunk_by(|target| &target.row) {
            let before = rows.get_row(self.sides.merge.history.get_nodes(), id.table, &id.key)?;
            let mut after = before.clone();
            for target in targets {
                let Some(restored) = self.undo_writes(rows, target, after)? else {
                    return Ok(None);
                };
                after = restored;
            }
            if before != after {
                let change = RowChange { key: id.key.clone(), before, after };
                tables.entry(id.table).or_default().push(change);
            }
        }
        Ok(Some(Vec::from_iter(tables)))
    }

    /// Returns `row` as it was before the losing writes of `target`. Returns `None` unless the first of
    /// them descends from all other writes, none of which is amended.
    fn undo_writes(
        &self,
        rows: &Snapshot,
        target: &WriteTarget,
        row: Option<Row>,
    ) -> Result<Option<Option<Row>>> {
        let (sides, history) = (self.sides, self.sides.read_target(target)?);
        let mut amendments = history.list_amended().flat_map(|it| it.get_amendments());
        if history.is_sum() || amendments.any(|(stamp, _)| !sides.is_resolving(stamp)) {
            return Ok(None);
        }
        let restore = &self.resolution.restores[target];
        let (losing, others): (Vec<_>, Vec<_>) =
            history.list_writes().partition(|it| restore.is_discarded(&it.stamp));
        let has_others =
            |first: &&&DecodedWrite| others.iter().all(|it| first.stamp.descends_from(&it.stamp));
        let Some(first) = losing.first().filter(has_others) else { return Ok(None) };
        let table = get_table(&rows.schema, target.row.table)?;
        Ok(match (target.column, row) {
            // The cells of a reused key may since have been written for the other row.
            (None, _) if matches!(first.write.delta, RowDelta::Update(_)) => None,
            (None, _) => Some(first.get_deleted_row().cloned()),
            (Some(_), None) => Some(None),
            (Some(column), Some(mut row)) => {
                let cell = first.find_cell_change(column).zip(table.get_column_index(column));
                cell.map(|(cell, index)| {
                    row[index] = cell.before.clone();
                    Some(row)
                })
            }
        })
    }
}
