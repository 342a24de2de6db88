//! Resolves the `moved` conflict of a row that the losing side has moved in the same way itself.
//!
//! Its insert is concurrent with the migration's copy of the row, so their `MERGE SUM` cells would
//! add up once its delete is undone.

use anabranch_table::{MergeRule, Value};

use super::choice::Choice;
use super::sides::{Cells, SideWrite};
use super::{ConflictedMerge, Resolution, Side};
use crate::history::get_table;
use crate::{
    AmendmentKind, CellChange, Conflict, ConflictKind, HistoryError, Result, RowDelta, WriteKind,
    add_difference,
};

impl Choice<'_> {
    /// If `losing` deletes the row of `conflict`, and the loser has inserted a row that it has become,
    /// makes its counts count once. For `theirs`, returns our inserts to retract. `ours` subtracts the counts
    /// in `resolution`, because other commits may have built on the insert. It fails if the insert has other
    /// counts than the deleted row, and so may be a copy or an independent row.
    pub fn remove_repeated_counts(
        &self,
        resolution: &mut Resolution,
        conflict: &Conflict,
        losing: &[SideWrite],
    ) -> Result<Vec<SideWrite>> {
        let (ConflictedMerge { history, merged, .. }, schema) =
            (*self.merge, &self.merged_rows.schema);
        let is_live =
            |it: &&SideWrite| (it.version, it.undo) == (self.version, AmendmentKind::Retract);
        let delete = losing.iter().filter(is_live).find(|it| it.is_removal());
        let (
            ConflictKind::Moved,
            Some(SideWrite { row: source, delta: RowDelta::Delete(deleted), .. }),
        ) = (conflict.kind, delete)
        else {
            return Ok(Vec::new());
        };
        let (source_table, mut inserts) = (get_table(schema, source.table)?, Vec::new());
        let deleted = source_table.decode_row(&source.key, deleted)?;
        for row in &conflict.rows[1..] {
            let table = get_table(schema, row.table)?;
            let counters = table.columns.iter().enumerate();
            let counters =
                Vec::from_iter(counters.filter(|it| it.1.merge_rule == Some(MergeRule::Sum)));
            if counters.is_empty() {
                continue;
            }
            let cells = Cells { row: row.clone(), columns: None };
            let writes = self.sides.list_writes(self.winner.to_opposite(), self.version, &cells)?;
            let newest = writes.into_iter().rfind(|it| is_live(&it) && !it.is_update());
            let (
                Some(SideWrite {
                    delta: RowDelta::Insert(inserted),
                    kind: WriteKind::Edit,
                    stamp,
                    ..
                }),
                Some(copy),
                Some(total),
            ) = (
                &newest,
                history.get_base_row(merged, self.version, row)?,
                self.merged_rows.get_row(history.get_nodes(), row.table, &row.key)?,
            )
            else {
                continue;
            };
            let (inserted, mut changes) = (table.decode_row(&row.key, inserted)?, Vec::new());
            for (index, column) in counters {
                let source_index =
                    source_table.columns.iter().position(|it| it.name == column.name);
                let (count, original) =
                    (&inserted[index], source_index.map_or(&copy[index], |it| &deleted[it]));
                if [count, original].iter().any(|it| matches!(it, Value::Null | Value::Integer(0)))
                {
                    continue;
                }
                let after = add_difference(&total[index], count, &Value::Integer(0));
                let is_copy = count == original
                    || (self.winner == Side::Theirs && delete.is_some_and(|it| it.stamp == *stamp));
                let Some(after) = after.filter(|_| is_copy) else {
                    if self.winner == Side::Theirs {
                        continue;
                    }
                    return Err(HistoryError::RefusedChoice(format!(
                        "the other side has deleted the row and inserted row {} of {}, whose {} may include that row's count",
                        table.format_key(&row.key),
                        table.name,
                        column.name
                    )));
                };
                changes.push(CellChange { column: column.id, before: total[index].clone(), after });
            }
            match self.winner {
                Side::Ours => {
                    resolution.writes.add_update(history, merged, self.version, row, changes)?
                }
                Side::Theirs => inserts.extend(newest.filter(|_| !changes.is_empty())),
            }
        }
        Ok(inserts)
    }
}
