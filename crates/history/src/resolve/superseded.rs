//! Finds the writes that a choice supersedes with a write of its own, because no amendment can discard them.

use anabranch_table::{MergeRule, SchemaVersion};

use super::sides::Sides;
use super::{ConflictedMerge, Side};
use crate::{Assignment, Result, WriteId};

impl ConflictedMerge<'_> {
    /// Returns the writes of `loser` alone that stop deciding a key or a cell if `assignments` are made at
    /// `version`. The assignment of a whole row spares the writes that agree with it.
    pub fn list_superseded_writes(
        &self,
        version: SchemaVersion,
        assignments: &[Assignment],
        loser: Side,
    ) -> Result<Vec<WriteId>> {
        let (schema, mut writes) = (self.history.get_schema(self.merged, version)?, Vec::new());
        Sides::run(self, |sides| {
            for Assignment { row, cells, column_indexes, .. } in assignments {
                let columns = schema.require_table(row.table)?.columns.iter().enumerate();
                let is_assigned =
                    |(index, _): &_| column_indexes.iter().all(|it| it.contains(index));
                for (index, column) in columns.filter(is_assigned) {
                    let (targets, keys) = sides.list_path_targets(
                        SchemaVersion(1)..=version,
                        row,
                        Some(&[column.id]),
                    )?;
                    let value = cells.as_ref().map(|cells| &cells[index]);
                    // An assigned counter includes the increments.
                    let has_increments =
                        value.is_some() && column.merge_rule == Some(MergeRule::Sum);
                    let targets = targets.into_iter().filter(|_| !has_increments);
                    for target in targets.chain(keys) {
                        let history = sides.read_target(&target)?;
                        let mut losing = history.list_effective(|it| !sides.is_resolving(it));
                        losing.retain(|write| sides.find_side(&write.stamp) == Some(loser));
                        let Some(newest) = losing.last() else { continue };
                        let agrees = match target.column.and_then(|id| newest.find_cell_change(id))
                        {
                            Some(cell) => column_indexes.is_none() && value == Some(&cell.after),
                            None => newest.is_delete() == value.is_none(),
                        };
                        let commits = losing.iter().filter(|_| !agrees).map(|it| it.stamp.id);
                        writes.extend(
                            commits.map(|commit| WriteId { commit, target: target.clone() }),
                        );
                    }
                }
            }
            Ok(())
        })?;
        Ok(writes)
    }
}
