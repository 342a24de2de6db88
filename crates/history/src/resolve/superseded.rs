//! Finds the writes that a choice supersedes with a write of its own, because no amendment can discard them.

use anabranch_table::{MergeRule, SchemaVersion};

use super::sides::Sides;
use super::{ConflictedMerge, Side};
use crate::omitted_write::WriteSummary;
use crate::stamp::find_heads;
use crate::{Assignment, Conflict, ConflictKind, Result, WriteId};

impl ConflictedMerge<'_> {
    /// Returns whether `conflict` is that of a delete by `winner` whose author had undeliverable updates of the
    /// row. The other side must not have written the row, and no write or migration may have changed its key.
    pub fn is_delete_after_omitted_update(
        &self,
        conflict: &Conflict,
        winner: Side,
    ) -> Result<bool> {
        let (ConflictKind::Existence, [row]) = (conflict.kind, &conflict.rows[..]) else {
            return Ok(false);
        };
        if self.find_side_row(winner, conflict.version, row)? != Some(None) {
            return Ok(false);
        }
        Sides::run_with_window(self, true, |sides| {
            let mut has_omitted_update = false;
            for version in (1..=conflict.version.0).rev().map(SchemaVersion) {
                let record = self.history.get_record(self.merged, version)?;
                if record.schema.get_table(row.table).is_none() {
                    break;
                }
                let key = sides.read_key(version, row)?;
                let is_winning = |stamp| sides.find_side(stamp) != Some(winner.to_opposite());
                let amending = key.amended.iter().flat_map(|it| it.list_commits());
                let position = self.merged.get_first_position(version);
                let omitted = sides.writes.reader.list_omitted_writes(version, row, position)?;
                let mut summaries = omitted.iter().flat_map(|(_, summaries)| summaries);
                if (version.0 > 1 && !record.lineage_map.is_identity(row.table))
                    || !key.writes.iter().map(|it| &it.stamp).chain(amending).all(is_winning)
                    || key.writes.iter().any(|it| it.write.kind.is_key_update())
                    || !summaries.all(|it| matches!(it, WriteSummary::Update(_)))
                {
                    return Ok(false);
                }
                has_omitted_update |= !omitted.is_empty();
            }
            Ok(has_omitted_update)
        })
    }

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
