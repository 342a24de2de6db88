//! Finds the older updates that the lineage traces a conflict to, although they cannot have caused it.
//!
//! The lineage relates whole rows, but an update loses one cell at a time.

use std::collections::BTreeSet;

use anabranch_table::{SchemaVersion, TableId};
use itertools::Itertools;

use super::ConflictedMerge;
use super::sides::SideWrite;
use crate::{Result, WriteKind};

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
