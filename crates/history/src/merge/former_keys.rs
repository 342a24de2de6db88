//! Detects a write that is concurrent with an update of its row's primary key.
//!
//! After that update the former key is free or belongs to another row, while the row lives on. So the
//! write can neither be applied under that key nor be absorbed like a second delete.

use anabranch_table::RowId;

use super::cell::DecodedWrite;
use super::key_writes::KeyWrites;
use super::row::RowMerger;
use crate::{Result, WriteKind};

impl DecodedWrite {
    pub(super) fn is_former_key(&self) -> bool {
        self.write.kind == WriteKind::FormerKey
    }

    /// Returns whether the row that had this key was deleted or has got another key.
    pub(super) fn is_row_removal(&self) -> bool {
        self.is_counted_delete() || self.is_former_key()
    }
}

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
