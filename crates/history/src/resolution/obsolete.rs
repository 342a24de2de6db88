//! Resolves the conflicts of an old version that a newer version has made obsolete.
//!
//! One side updates a row, migrates and deletes it, while the other side deletes it. Without the
//! migration the two deletes merge. With it, the old version has an update and a delete. It needs a
//! row all the same, and since both sides have deleted that row, no user has to choose it.
//!
//! That choice is a [`crate::WriteKind::Provisional`] write, which must not outlive the deletes.

use anabranch_table::{RowId, SchemaVersion};

use super::sides::{Cells, SideWrite, Sides};
use super::{ConflictedMerge, Resolution, Side};
use crate::history::get_table;
use crate::merge::index_commits;
use crate::{AmendmentKind, Conflict, ConflictKind, Result};

impl Resolution {
    /// Resolves those of `conflicts` whose rows every writing side has since deleted. Returns whether
    /// there were any.
    pub fn resolve_obsolete_conflicts(
        &mut self,
        merge: &ConflictedMerge,
        conflicts: &[Conflict],
    ) -> Result<bool> {
        let ConflictedMerge { history, branch, timeline, request, merged, .. } = *merge;
        let Some(version) =
            conflicts.first().map(|it| it.version).filter(|it| *it < merged.get_version())
        else {
            return Ok(false);
        };
        let (reader, entry) = index_commits(history, branch, timeline, request)?;
        let (sides, schema) =
            (Sides::new(merge, &reader, &entry), history.get_schema(merged, version)?);
        let previous = self.writes.clone();
        for Conflict { kind, rows, columns, .. } in conflicts {
            let rows = match kind {
                ConflictKind::Cell | ConflictKind::Existence => &rows[..],
                ConflictKind::ForeignKey => &rows[..rows.len().saturating_sub(1)],
                _ => continue,
            };
            for row in rows {
                let deletes = list_newer_deletes(merge, &sides, version, row)?;
                if deletes.is_empty() {
                    continue;
                }
                // Where both sides have the row, it stays, because migrations may derive others from it.
                let kept = match kind {
                    ConflictKind::Cell => history.get_head_at(merged, version)?.get_row(
                        history.get_nodes(),
                        row.table,
                        &row.key,
                    )?,
                    _ => None,
                };
                let table = get_table(&schema, row.table)?;
                let indexes: Vec<_> =
                    columns.iter().filter_map(|name| table.find_column_index(name)).collect();
                self.writes.set_row(
                    history,
                    merged,
                    version,
                    row,
                    kept.as_ref(),
                    Some(&indexes),
                )?;
                self.writes.mark_provisional(version, row);
                // A concurrent retraction cannot name the provisional write, so it must conflict.
                for delete in deletes.into_iter().filter(|it| it.undo == AmendmentKind::Retract) {
                    self.amend_write(AmendmentKind::Confirm, delete);
                }
            }
        }
        Ok(self.writes != previous)
    }
}

/// Returns the sides' removals of `row` after `version`, or none if a side that wrote it keeps it.
fn list_newer_deletes(
    merge: &ConflictedMerge,
    sides: &Sides,
    version: SchemaVersion,
    row: &RowId,
) -> Result<Vec<SideWrite>> {
    let mut newest = version;
    while newest < merge.merged.get_version() {
        let next = merge.history.get_record(merge.merged, SchemaVersion(newest.0 + 1))?;
        if !next.lineage_map.is_identity(row.table) || next.schema.get_table(row.table).is_none() {
            break;
        }
        newest.0 += 1;
    }
    let mut last_writes = Vec::new();
    for side in [Side::Ours, Side::Theirs] {
        let writes = sides.list_writes(side, newest, &Cells { row: row.clone(), columns: None })?;
        last_writes.extend(
            writes
                .into_iter()
                .filter(|it| it.is_own || !it.is_update())
                .max_by_key(|it| (it.version, it.stamp.position)),
        );
    }
    let is_removed = last_writes.iter().all(SideWrite::is_removal);
    last_writes.retain(|write| is_removed && write.version > version);
    Ok(last_writes)
}
