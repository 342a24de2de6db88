//! Detects a write that is concurrent with a delete after which the key was inserted again.
//!
//! The insert supersedes the delete, so the newest writes alone agree that the row exists. But the
//! update was meant for the deleted row and must not change the new one. The deletes of release
//! 0.1.0 do not count, because it has merged such updates.

use anabranch_table::{RowId, SchemaVersion, TableSchema, Value};

use super::amended::{AmendedWrite, list_amended_writes};
use super::cell::{Candidate, ColumnReference, DecodedWrite, Inherited};
use super::existence::RowHeads;
use super::key_writes::KeyWrites;
use super::row::RowMerger;
use crate::history::get_table;
use crate::stamp::{Stamp, find_heads};
use crate::timeline::SkippedCopies;
use crate::{Result, WriteKind};

pub(super) fn is_reinsert(write: &DecodedWrite) -> bool {
    write.get_inserted_row().is_some()
        && (write.write.kind == WriteKind::Edit || write.write.kind.is_reusing_key())
        && write.write.observed_base.is_some()
}

/// If a reinsert is among the newest of `writes` to set the counter `at`, and inherited writes explain
/// the change of its base cell, returns the values of the older inserts that are concurrent with them.
/// The rest of that change concerns the deleted row, and must not change the new one.
pub(super) fn find_concurrent_counters(
    rows: &RowMerger,
    row: &RowId,
    writes: &[DecodedWrite],
    at: ColumnReference,
) -> Result<Option<Vec<Value>>> {
    let resets = find_heads(writes.iter().filter(|it| !it.is_update()), |it| &it.stamp);
    if !resets.iter().any(|it| is_reinsert(it)) {
        return Ok(None);
    }
    let prefix = resets.iter().map(|it| it.stamp.ancestors.get_prefix()).min().unwrap_or(0);
    let Inherited { mut candidates, amended } = rows.list_inherited(row, at.column.id, prefix)?;
    candidates.retain(|candidate| !resets.iter().all(|it| candidate.is_seen_by(it)));
    let is_explained = rows.history.uses_guard()
        || !candidates.is_empty()
        || amended.iter().any(|write| resets.iter().any(|it| write.is_stale_for(it)));
    candidates.retain(|candidate| !resets.iter().any(|it| candidate.is_seen_by(it)));
    let is_concurrent =
        |candidate: &Candidate| !resets.iter().any(|it| candidate.descends_from(it));
    let values =
        candidates.into_iter().map(|it| (!it.is_update && is_concurrent(&it)).then_some(it.value));
    Ok(values.collect::<Option<_>>().filter(|_| is_explained))
}

/// Returns whether one of `writes` updates `row` although an unseen commit has deleted it.
pub(super) fn has_update_of_deleted_row<'a>(
    rows: &RowMerger,
    table: &TableSchema,
    row: &RowId,
    writes: impl IntoIterator<Item = &'a DecodedWrite>,
) -> Result<bool> {
    let updates: Vec<_> = writes.into_iter().filter(|write| write.is_update()).collect();
    let is_removal = DecodedWrite::is_row_removal;
    if has_unseen_removal(rows, &updates, rows.version, table, row, is_removal)? {
        return Ok(true);
    }
    for update in updates {
        let older = KeyWrites::read_older(rows, row, update.stamp.ancestors.get_prefix())?;
        if older.list_writes().any(|it| it.is_row_removal() && !update.stamp.includes(&it.stamp))
            || older.amended.iter().any(|it| it.has_existence_conflict(update))
            || has_unseen_removal_of_sources(rows, update, rows.version, row, is_removal)?
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns whether one of `writes` is an update that `heads` had only as retracted, and that is
/// concurrent with a delete and with every insert since.
pub(super) fn has_restored_update_of_deleted_row(
    writes: &[DecodedWrite],
    heads: &[&DecodedWrite],
    amended: &[AmendedWrite],
) -> bool {
    amended.iter().any(|update| {
        let Some(column) = update.column else { return false };
        let mut unseen =
            writes.iter().filter(|it| !it.is_update() && !update.target.includes(&it.stamp));
        writes.iter().any(|it| it.stamp.position == update.target.position && it.is_writing(column))
            && update.is_stale_in_view(|stamp| heads.iter().any(|head| head.stamp.includes(stamp)))
            && unseen.clone().any(DecodedWrite::is_counted_delete)
            && !unseen.any(|it| it.stamp.includes(&update.target))
    })
}

/// Returns whether one of `writes` inserts the row again after its base row was deleted, and none of
/// the `heads` among them saw an update that the base row inherits from an older version.
pub(super) fn has_reinsert_over_updated_base(
    heads: &RowHeads,
    writes: &[DecodedWrite],
) -> Result<bool> {
    // The delete itself may precede `writes`, which start where an incoming commit left off.
    let reinserts = find_heads(writes.iter().filter(|it| is_reinsert(it)), |it| &it.stamp);
    if heads.base_row.is_none() || reinserts.is_empty() {
        return Ok(false);
    }
    // Without the lineage, the changed base row is the only evidence of such an update.
    if !heads.is_base_seen
        && heads.rows.get_lineage().has_retired_lineage(heads.row)?
        && !(RowHeads { heads: &reinserts, ..*heads }).is_base_explained()?
    {
        return Ok(true);
    }
    heads.has_unseen_inherited_write(&reinserts)
}

/// If `heads` are reinserts, removes the `inherited` updates that descend from a delete of `row`. They
/// resolve an older version's conflict on the deleted row, and have already merged with that delete.
/// The base cell must have the value that one of `heads` observed.
pub(super) fn remove_updates_of_deleted_row(
    rows: &RowMerger,
    table: &TableSchema,
    row: &RowId,
    heads: &[&DecodedWrite],
    inherited: &mut Vec<Candidate>,
) -> Result<()> {
    let is_unseen_resolution = |candidate: &Candidate| {
        candidate.is_update
            && candidate.is_resolution
            && !heads.iter().any(|head| candidate.is_seen_by(head))
    };
    if !heads.is_empty()
        && heads.iter().all(|head| is_reinsert(head))
        && inherited.iter().any(is_unseen_resolution)
    {
        let position = rows.branch.get_first_position(rows.version);
        let mut deletes = rows.list_writes(rows.version, table, &row.key, position)?;
        deletes.retain(DecodedWrite::is_delete);
        inherited.retain(|it| {
            !is_unseen_resolution(it) || !deletes.iter().any(|delete| it.descends_from(delete))
        });
    }
    Ok(())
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

/// Returns whether a commit that one of `updates` did not see has a write to `row` of `version` that
/// `is_removal` accepts. It may accept only deletes and former keys.
fn has_unseen_removal(
    rows: &RowMerger,
    updates: &[&DecodedWrite],
    version: SchemaVersion,
    table: &TableSchema,
    row: &RowId,
    is_removal: fn(&DecodedWrite) -> bool,
) -> Result<bool> {
    let sets = updates.iter().map(|update| &update.stamp.ancestors);
    let Some(prefix) = sets.clone().map(|set| set.get_prefix()).min() else { return Ok(false) };
    if !rows.reader.may_have_delete(version, row, prefix, &rows.reader.find_seen_copies(sets)?)? {
        return Ok(false);
    }
    let is_unseen = |stamp| updates.iter().any(|update| !update.stamp.includes(stamp));
    let (writes, _) =
        rows.get_writes().list_live_with_newest_values(version, table, &row.key, prefix)?;
    Ok(writes.iter().any(|write| is_removal(write) && is_unseen(&write.stamp)))
}

/// How commits that the author of a write did not see have removed its sources.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Removal {
    /// By amendments that a merged remote branch has accepted with the write, as earlier releases did.
    Acknowledged,
    /// The same for the log itself. They count once an amendment of the row exposes the write again.
    Logged,
    Conflicting,
}

/// Finds an insert or a delete of `source` that the author of the update `write` had with another status.
/// A key update does not count, because a migration can derive one key from both of its keys.
fn find_undone_replacement(
    rows: &RowMerger,
    write: &DecodedWrite,
    version: SchemaVersion,
    table: &TableSchema,
    source: &RowId,
) -> Result<Option<Removal>> {
    if !write.is_update() {
        return Ok(None);
    }
    let (stamp, prefix) = (&write.stamp, write.stamp.ancestors.get_prefix());
    let mut amended = list_amended_writes(rows.reader, version, table, &source.key, prefix)?;
    amended.retain(|it| it.column.is_none() && !it.has_moved_row() && it.is_stale_for(write));
    let classify_amendment = |amendment: &Stamp| {
        if rows.share_merged_log(amendment, stamp) {
            Removal::Acknowledged
        } else if amendment.position.max(stamp.position) < rows.entry.first_position {
            Removal::Logged
        } else {
            Removal::Conflicting
        }
    };
    Ok(amended.iter().flat_map(AmendedWrite::list_commits).map(classify_amendment).max())
}

/// Returns whether commits that `update` did not see have removed all rows that its author saw
/// migrated into `row` of `version`.
pub(super) fn has_unseen_removal_of_sources(
    rows: &RowMerger,
    update: &DecodedWrite,
    version: SchemaVersion,
    row: &RowId,
    is_removal: fn(&DecodedWrite) -> bool,
) -> Result<bool> {
    let removal = find_removal_of_sources(rows, update, version, row, is_removal)?;
    if removal != Some(Removal::Logged) {
        return Ok(removal == Some(Removal::Conflicting));
    }
    let schema = rows.history.get_schema(rows.branch, version)?;
    let (table, position) = (get_table(&schema, row.table)?, rows.entry.first_position);
    Ok(!list_amended_writes(rows.reader, version, table, &row.key, position)?.is_empty())
}

fn find_removal_of_sources(
    rows: &RowMerger,
    update: &DecodedWrite,
    version: SchemaVersion,
    row: &RowId,
    is_removal: fn(&DecodedWrite) -> bool,
) -> Result<Option<Removal>> {
    if update.stamp.ancestors.get_prefix() >= rows.older_write_end_position {
        return Ok(None);
    }
    let mut removal = None;
    for source in &list_observed_sources(rows, update, version, row)? {
        let previous = SchemaVersion(version.0 - 1);
        let schema = rows.history.get_schema(rows.branch, previous)?;
        let table = get_table(&schema, source.table)?;
        let found = match has_unseen_removal(rows, &[update], previous, table, source, is_removal)?
        {
            true => Some(Removal::Conflicting),
            false => find_undone_replacement(rows, update, previous, table, source)?
                .max(find_removal_of_sources(rows, update, previous, source, is_removal)?),
        };
        if found.is_none() {
            return Ok(None);
        }
        removal = removal.max(found);
    }
    if removal.is_some()
        && version < rows.version
        && rows.is_independent_row(update, version, row)?
    {
        return Ok(None);
    }
    Ok(removal)
}

/// Returns the rows of the previous version that the author of `write` saw underneath `row`.
pub(in crate::merge) fn list_observed_sources(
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
