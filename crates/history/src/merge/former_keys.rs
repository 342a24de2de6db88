//! Detects a write that is concurrent with an update of its row's primary key.
//!
//! After that update the former key is free or belongs to another row, while the row lives on. So the
//! write can neither be applied under that key nor be absorbed like a second delete.

use anabranch_table::RowId;

use super::amended::AmendedWrite;
use super::cell::DecodedWrite;
use super::existence::RowHeads;
use super::key_writes::KeyWrites;
use super::reinsert::has_unseen_removal_of_sources;
use super::row::RowMerger;
use crate::Result;

/// Returns whether a key update is concurrent with another write to `row`, and no resolution has
/// superseded both. `heads` are the newest of `writes`; one of the two may be at an older version.
pub(super) fn has_concurrent_key_update(
    rows: &RowMerger,
    row: &RowId,
    writes: &[DecodedWrite],
    heads: &[&DecodedWrite],
) -> Result<bool> {
    let mut former_keys = writes.iter().filter(|write| write.is_former_key());
    if former_keys.clone().any(|write| heads.iter().any(|it| !it.stamp.includes(&write.stamp))) {
        return Ok(true);
    }
    // A migration can have changed the key. For an update, the rule on deleted rows follows it.
    for head in heads.iter().filter(|head| head.is_delete()) {
        if has_unseen_removal_of_sources(
            rows,
            head,
            rows.version,
            row,
            DecodedWrite::is_former_key,
        )? {
            return Ok(true);
        }
    }
    let has_former_key = former_keys.next().is_some();
    let prefix = heads.iter().map(|head| head.stamp.ancestors.get_prefix()).min().unwrap_or(0);
    let older = KeyWrites::read_older(rows, row, prefix)?;
    let mut older = older.list_writes();
    Ok(older.any(|old| {
        let is_concurrent = |new: &&DecodedWrite| {
            !new.stamp.includes(&old.stamp) && !old.stamp.includes(&new.stamp)
        };
        // Every head descends from the key updates among `writes`.
        (old.is_former_key() && heads.iter().any(is_concurrent))
            || (has_former_key
                && heads.iter().all(is_concurrent)
                && writes.iter().any(|it| it.is_former_key() && is_concurrent(&it)))
    }))
}

/// Returns whether a key update among `writes` has copied a row that has since changed underneath it,
/// through an older version or through the undoing of an update. The copy would lack that change.
pub(super) fn has_outdated_key_update(
    row_heads: &RowHeads,
    writes: &[DecodedWrite],
    amended: &mut [AmendedWrite],
) -> Result<bool> {
    let RowHeads { rows, table, row, heads, is_base_seen, .. } = *row_heads;
    let key_updates = Vec::from_iter(writes.iter().filter(|write| write.is_former_key()));
    if key_updates.is_empty() {
        return Ok(false);
    }
    rows.get_writes().mark_replaced_updates(rows.version, table, &row.key, amended)?;
    let mut updates = amended.iter().filter(|it| it.column.is_some() && !it.is_replaced);
    Ok(!is_base_seen
        || updates.any(|update| {
            key_updates.iter().any(|write| update.is_stale_for(write))
                && heads.iter().all(|head| update.is_stale_for(head))
        }))
}
