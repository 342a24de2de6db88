//! Finds the writes that a choice supersedes with a write of its own, because no amendment can discard them.

use anabranch_table::{MergeRule, SchemaVersion};

use super::sides::Sides;
use super::{ConflictedMerge, Side};
use crate::stamp::find_heads;
use crate::{Assignment, Result, WriteId};

impl ConflictedMerge<'_> {
    /// Returns the writes that decide a key or a cell until `assignments` are made at `version`, other than
    /// those that only the opposite of `loser` has. The rows of no side show what a part of the merge has
    /// written, so that is listed whichever side wins.
    pub fn list_superseded_writes(
        &self,
        version: SchemaVersion,
        assignments: &[Assignment],
        loser: Side,
    ) -> Result<Vec<WriteId>> {
        let (schema, mut superseded) = (self.history.get_schema(self.merged, version)?, Vec::new());
        Sides::run_with_window(self, true, |sides| {
            for Assignment { row, cells, column_indexes, .. } in assignments {
                for (index, column) in schema.require_table(row.table)?.columns.iter().enumerate() {
                    let value = cells.as_ref().map(|cells| &cells[index]);
                    // An assigned counter includes the increments.
                    if column_indexes.as_ref().is_some_and(|it| !it.contains(&index))
                        || (value.is_some() && column.merge_rule == Some(MergeRule::Sum))
                    {
                        continue;
                    }
                    let (cells, keys) = sides.list_path_targets(
                        SchemaVersion(1)..=version,
                        row,
                        Some(&[column.id]),
                    )?;
                    let mut writes = Vec::new();
                    for target in cells.iter().chain(&keys) {
                        let history = sides.read_target(target)?;
                        let effective = history.list_effective(|it| !sides.is_resolving(it));
                        writes.extend(effective.into_iter().map(|write| (target, write.clone())));
                    }
                    writes.sort_by_key(|(_, write)| write.stamp.position);
                    for (target, write) in find_heads(writes.iter(), |(_, write)| &write.stamp) {
                        let side = sides.find_side(&write.stamp);
                        let is_lost = match target.column.and_then(|id| write.find_cell_change(id))
                        {
                            // Equal values conflict too if both transactions read the cell.
                            Some(cell) => {
                                value != Some(&cell.after)
                                    || (column_indexes.is_some() && side == Some(loser))
                            }
                            None => write.is_delete() != value.is_none(),
                        };
                        if is_lost
                            && (side != Some(loser.to_opposite()) || sides.is_part(&write.stamp))
                        {
                            superseded.push(WriteId {
                                commit: write.stamp.id,
                                target: (*target).clone(),
                            });
                        }
                    }
                }
            }
            Ok(superseded)
        })
    }
}
