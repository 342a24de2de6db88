//! Detects a write that is concurrent with a delete after which the key was inserted again.
//!
//! The insert supersedes the delete, so the newest writes alone agree that the row exists. But the
//! update was meant for the deleted row and must not change the new one. The deletes of release
//! 0.1.0 do not count, because it has merged such updates.

use anabranch_table::{Row, RowId, SchemaVersion, TableSchema, Value};

use super::cell::{Candidate, ColumnReference, DecodedWrite};
use super::row::RowMerger;
use crate::history::get_table;
use crate::stamp::{Stamp, find_heads};
use crate::timeline::SkippedCopies;
use crate::{Result, WriteKind};

fn is_counted_delete(write: &DecodedWrite) -> bool {
    write.is_delete() && !write.write.kind.is_legacy()
}

fn is_reinsert(write: &DecodedWrite) -> bool {
    write.get_inserted_row().is_some()
        && matches!(write.write.kind, WriteKind::Edit | WriteKind::KeyUpdate)
        && write.write.observed_base.is_some()
}

/// If the newest of `writes` to set the counter `at` is a reinsert, and the base cell has changed only
/// by amendments, returns the cell that it saw. Undoing an increment of the deleted row must not
/// change the new one.
pub(super) fn find_replaced_counter<'a>(
    rows: &RowMerger,
    row: &RowId,
    writes: &'a [DecodedWrite],
    at: ColumnReference,
) -> Result<Option<&'a Value>> {
    let resets = find_heads(writes.iter().filter(|it| !it.is_update()), |it| &it.stamp);
    let [insert] = resets[..] else { return Ok(None) };
    if !is_reinsert(insert) {
        return Ok(None);
    }
    let has_seen = |stamp: &Stamp| insert.stamp.includes(stamp);
    let inherited = rows.list_inherited(row, at.column.id, get_seen_prefix(&resets))?;
    let is_only_amended = inherited.amended.iter().any(|it| it.is_stale_in_view(has_seen))
        && inherited.candidates.iter().flat_map(|it| &it.stamp).all(has_seen);
    Ok(insert.get_observed_value(at).filter(|_| is_only_amended))
}

/// Returns whether one of `writes` updates `row` although an unseen commit has deleted it.
pub(super) fn has_update_of_deleted_row<'a>(
    rows: &RowMerger,
    table: &TableSchema,
    row: &RowId,
    writes: impl IntoIterator<Item = &'a DecodedWrite>,
) -> Result<bool> {
    let updates: Vec<_> = writes.into_iter().filter(|write| write.is_update()).collect();
    if has_unseen_delete(rows, &updates, rows.version, table, row)? {
        return Ok(true);
    }
    for update in updates {
        if has_unseen_delete_of_sources(rows, update, rows.version, row)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns whether one of `writes` inserts `row` again after its base row was deleted, and none of the
/// `heads` among them saw an update that the base row inherits from an older version. `is_base_seen`
/// states that one of `heads` had the current base row underneath it.
pub(super) fn has_reinsert_over_updated_base(
    rows: &RowMerger,
    table: &TableSchema,
    row: &RowId,
    writes: &[DecodedWrite],
    heads: &[&DecodedWrite],
    base_row: Option<&Row>,
    is_base_seen: bool,
) -> Result<bool> {
    let Some(base_row) = base_row else { return Ok(false) };
    // The delete itself may precede `writes`, which start where an incoming commit left off.
    if !writes.iter().any(is_reinsert) {
        return Ok(false);
    }
    // Without the lineage, the changed base row is the only evidence of such an update.
    if !is_base_seen
        && rows.get_lineage().has_retired_lineage(row)?
        && !rows.is_only_amended(table, row, base_row, writes)?
    {
        return Ok(true);
    }
    has_unseen_inherited_write(rows, table, row, heads, |candidate| candidate.is_update)
}

/// Returns whether none of the `deletes` of `row` saw an insert that its base row inherits from an
/// older version. The inserted row can equal the one that they saw.
pub(super) fn has_delete_of_reinserted_base(
    rows: &RowMerger,
    table: &TableSchema,
    row: &RowId,
    deletes: &[&DecodedWrite],
) -> Result<bool> {
    if get_seen_prefix(deletes) >= rows.older_write_end_position
        || !deletes.iter().any(|delete| is_counted_delete(delete))
    {
        return Ok(false);
    }
    has_unseen_inherited_write(rows, table, row, deletes, |candidate| !candidate.is_update)
}

fn get_seen_prefix(heads: &[&DecodedWrite]) -> u64 {
    heads.iter().map(|head| head.stamp.ancestors.get_prefix()).max().unwrap_or(0)
}

fn has_unseen_inherited_write(
    rows: &RowMerger,
    table: &TableSchema,
    row: &RowId,
    heads: &[&DecodedWrite],
    is_counted: fn(&Candidate) -> bool,
) -> Result<bool> {
    let is_unseen = |stamp: &Stamp| !heads.iter().any(|head| head.stamp.includes(stamp));
    for column in &table.columns {
        let inherited = rows.list_inherited(row, column.id, get_seen_prefix(heads))?.candidates;
        if inherited.iter().filter(|it| is_counted(it)).flat_map(|it| &it.stamp).any(is_unseen) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns whether an incoming commit may delete the key of `row` at an older version, directly or by
/// restoring a delete.
pub(super) fn may_delete_older_row(rows: &RowMerger, row: &RowId) -> Result<bool> {
    let (reader, position) = (rows.reader, rows.reader.branch.end_position);
    let skipped = &SkippedCopies::None;
    for &version in rows.branch.versions.keys().filter(|&&version| version < rows.version) {
        if reader.may_have_delete(version, row, position, skipped)?
            || !reader
                .list_row_amendments(version, row.table, &row.key, position, skipped)?
                .is_empty()
            || !reader.list_bulk_amendments(version, row.table, position, skipped)?.is_empty()
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns whether a commit that one of `updates` did not see has deleted `row` of `version`.
fn has_unseen_delete(
    rows: &RowMerger,
    updates: &[&DecodedWrite],
    version: SchemaVersion,
    table: &TableSchema,
    row: &RowId,
) -> Result<bool> {
    let sets = updates.iter().map(|update| &update.stamp.ancestors);
    let Some(prefix) = sets.clone().map(|set| set.get_prefix()).min() else { return Ok(false) };
    if !rows.reader.may_have_delete(version, row, prefix, &rows.reader.find_seen_copies(sets)?)? {
        return Ok(false);
    }
    let is_unseen = |stamp| updates.iter().any(|update| !update.stamp.includes(stamp));
    let writes = rows.list_writes(version, table, &row.key, prefix)?;
    Ok(writes.iter().any(|write| is_counted_delete(write) && is_unseen(&write.stamp)))
}

/// Returns whether commits that `update` did not see have deleted all rows that its author saw
/// migrated into `row` of `version`.
fn has_unseen_delete_of_sources(
    rows: &RowMerger,
    update: &DecodedWrite,
    version: SchemaVersion,
    row: &RowId,
) -> Result<bool> {
    if update.stamp.ancestors.get_prefix() >= rows.older_write_end_position {
        return Ok(false);
    }
    let sources = list_observed_sources(rows, update, version, row)?;
    for source in &sources {
        let previous = SchemaVersion(version.0 - 1);
        let schema = rows.history.get_schema(rows.branch, previous)?;
        let table = get_table(&schema, source.table)?;
        if !has_unseen_delete(rows, &[update], previous, table, source)?
            && !has_unseen_delete_of_sources(rows, update, previous, source)?
        {
            return Ok(false);
        }
    }
    Ok(!sources.is_empty()
        && (version == rows.version || !rows.is_independent_row(update, version, row)?))
}

/// Returns the rows of the previous version that the author of `write` saw underneath `row`.
pub(super) fn list_observed_sources(
    rows: &RowMerger,
    write: &DecodedWrite,
    version: SchemaVersion,
    row: &RowId,
) -> Result<Vec<RowId>> {
    let Some(base) = &write.write.observed_base else { return Ok(Vec::new()) };
    if rows.history.get_record(rows.branch, version)?.lineage_map.is_identity(row.table) {
        let previous = rows.history.get_schema(rows.branch, SchemaVersion(version.0 - 1))?;
        return Ok(Vec::from_iter(previous.get_table(row.table).map(|_| row.clone())));
    }
    let origins = base.origins.iter().filter(|it| it.version == version && it.target == *row);
    Ok(origins.map(|origin| origin.source.clone()).collect())
}
