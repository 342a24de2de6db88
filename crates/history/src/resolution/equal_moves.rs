//! Resolves the `moved` conflict of a row that the losing side has moved in the same way itself.
//!
//! Its insert is concurrent with the migration's copy of the row, so their `MERGE SUM` cells would
//! add up once its delete is undone.

use anabranch_table::MergeRule;

use super::Side;
use super::choice::Choice;
use super::sides::{Cells, SideWrite};
use crate::history::get_table;
use crate::{AmendmentKind, Conflict, ConflictKind, HistoryError, Result, RowDelta, WriteKind};

impl Choice<'_> {
    /// Returns the loser's inserts of the rows that the row of `conflict` has become, if `losing`
    /// deletes that row and they have a counter.
    pub fn list_repeated_inserts(
        &self,
        conflict: &Conflict,
        losing: &[SideWrite],
    ) -> Result<Vec<SideWrite>> {
        let mut inserts = Vec::new();
        if conflict.kind != ConflictKind::Moved
            || !losing.iter().any(|write| write.version == self.version && write.is_removal())
        {
            return Ok(inserts);
        }
        for row in &conflict.rows[1..] {
            let table = get_table(&self.merged_rows.schema, row.table)?;
            if table.columns.iter().any(|column| column.merge_rule == Some(MergeRule::Sum)) {
                let cells = Cells { row: row.clone(), columns: None };
                let writes =
                    self.sides.list_writes(self.winner.to_opposite(), self.version, &cells)?;
                let (updates, writes): (Vec<_>, Vec<_>) =
                    writes.into_iter().partition(SideWrite::is_update);
                let first_index = inserts.len();
                inserts.extend(writes.into_iter().filter(|write| {
                    matches!(write.delta, RowDelta::Insert(_))
                        && (write.version, write.undo, write.kind)
                            == (self.version, AmendmentKind::Retract, WriteKind::Edit)
                }));
                // `ours` discards no write that the conflict does not name.
                let is_updated =
                    |insert: &SideWrite| updates.iter().any(|it| it.stamp.includes(&insert.stamp));
                if self.winner == Side::Ours && inserts[first_index..].iter().any(is_updated) {
                    return Err(HistoryError::RefusedChoice(format!(
                        "the other side has itself moved the row to {} of {}, and has updated it there",
                        table.format_key(&row.key),
                        table.name
                    )));
                }
            }
        }
        Ok(inserts)
    }
}
