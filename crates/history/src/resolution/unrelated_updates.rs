//! Finds the older updates that the lineage traces a conflict to, although they cannot have caused it.
//!
//! The lineage relates whole rows, but an update loses one cell at a time.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use anabranch_table::{SchemaVersion, TableId};
use itertools::Itertools;

use super::ConflictedMerge;
use super::choice::Choice;
use super::sides::SideWrite;
use crate::{Conflict, ConflictKind, Result, WriteKind};

/// Returns whether `write` only assigns a cell, and gives no key to another row.
fn is_plain_update(write: &SideWrite) -> bool {
    write.is_update() && !write.kind.is_key_update() && write.kind != WriteKind::Replacement
}

/// Removes from `writes`, the updates of a source of a row of `table` at `version`, those whose columns
/// the migrations keep only in other tables. If none would remain, the cause is unknown and all stay.
pub(super) fn remove_updates_of_other_tables(
    merge: &ConflictedMerge,
    version: SchemaVersion,
    table: TableId,
    writes: &mut Vec<SideWrite>,
) -> Result<()> {
    if writes.len() < 2 || !writes.iter().all(|it| is_plain_update(it) && it.row.table != table) {
        return Ok(());
    }
    let ConflictedMerge { history, merged, .. } = *merge;
    let schema = history.get_schema(merged, version)?;
    let get_column = |write: &SideWrite| (write.version, write.row.table, write.to_part().3);
    let (mut unrelated, mut has_related_update) = (BTreeSet::new(), false);
    for key @ (first_version, source, column) in writes.iter().map(get_column).unique() {
        let Some(column) = column else { continue };
        let mut dependents = BTreeSet::new();
        let mut is_kept =
            schema.get_table(source).is_some_and(|it| it.get_column(column).is_some());
        for next in (first_version.0 + 1..=version.0).map(SchemaVersion) {
            let plan = history.get_plan(merged, next)?;
            plan.get_data_flow().add_column_dependents(source, column, &mut dependents);
            // A column from which a migration derives the key of the source is not thereby copied.
            dependents.remove(&source);
            is_kept |= !dependents.is_empty();
        }
        if dependents.contains(&table) {
            has_related_update = true;
        } else if is_kept {
            unrelated.insert(key);
        }
    }
    if has_related_update {
        writes.retain(|write| !unrelated.contains(&get_column(write)));
    }
    Ok(())
}

impl<'a> Choice<'a> {
    /// Returns this choice without the loser's older updates of a moved row or an absent parent that
    /// cannot have changed its key. Undoing them would not resolve `conflicts`, but would count as progress,
    /// and one that is retracted has not lost to the move.
    pub fn exclude_updates_without_move(&self, conflicts: &[Conflict]) -> Result<Choice<'a>> {
        let (loser, mut sides) = (self.winner.to_opposite(), self.sides.clone());
        let (mut other_cells, mut can_move) = (Vec::new(), BTreeMap::new());
        for conflict in conflicts.iter().filter(|_| self.version.0 > 1) {
            let absent_parent = self.find_absent_parent(conflict)?;
            for cells in self.list_cells(conflict)? {
                if conflict.kind != ConflictKind::Moved && absent_parent.as_ref() != Some(&cells) {
                    other_cells.push(cells);
                    continue;
                }
                let writes = self.sides.list_all_writes(loser, self.version, &cells)?;
                let has_only_updates = writes.iter().all(is_plain_update);
                if !writes.iter().all(|it| is_plain_update(it) || it.is_own_and_retracted()) {
                    continue;
                }
                for write in writes {
                    // It returns with a delete or a move to which it can have lost.
                    if write.is_own_and_retracted()
                        && (!has_only_updates || self.follows_rekey(&write)?)
                    {
                        continue;
                    }
                    let key = (write.version, write.row.table, write.to_part().3);
                    let is_possible_cause = match can_move.entry(key) {
                        Entry::Occupied(entry) => *entry.get(),
                        Entry::Vacant(entry) => *entry.insert(self.can_move_row(&write)?),
                    };
                    sides.excluded_updates.extend((!is_possible_cause).then(|| write.to_part()));
                }
            }
        }
        // An update can cause another of the conflicts.
        for cells in &other_cells {
            if sides.excluded_updates.is_empty() {
                break;
            }
            for write in self.sides.list_writes(loser, self.version, cells)? {
                sides.excluded_updates.remove(&write.to_part());
            }
        }
        let merged_rows = self.merged_rows.clone();
        Ok(Choice { sides, merged_rows, dependency_index: OnceLock::new(), ..*self })
    }

    /// Returns whether a migration before `write` derives keys for its table.
    fn follows_rekey(&self, write: &SideWrite) -> Result<bool> {
        let ConflictedMerge { history, merged, .. } = *self.merge;
        for version in (2..=write.version.0).map(SchemaVersion) {
            if !history.get_record(merged, version)?.lineage_map.is_identity(write.row.table) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns `false` if the migrations between `update` and the conflicts derive new keys for its
    /// table, and nothing in them depends on its column.
    fn can_move_row(&self, update: &SideWrite) -> Result<bool> {
        let ConflictedMerge { history, merged, .. } = *self.merge;
        let (version, _, row, Some(column)) = update.to_part() else { return Ok(true) };
        let mut keeps_keys = true;
        for next in (version.0 + 1..=self.version.0).map(SchemaVersion) {
            let plan = history.get_plan(merged, next)?;
            let data_flow = plan.get_data_flow();
            if data_flow.is_reading_column(row.table, column)
                || data_flow.list_selecting_columns().contains(&(row.table, column))
            {
                return Ok(true);
            }
            keeps_keys &= plan.lineage_map().is_identity(row.table);
        }
        Ok(keeps_keys)
    }
}
