//! Finds references to a row that was deleted before a different one was inserted under its key.

use std::borrow::Borrow;

use anabranch_table::{ColumnId, Key, RowId, SchemaVersion, Value};

use super::ReferenceCheck;
use crate::history::get_table;
use crate::merge::LostAncestors;
use crate::merge::amended::AmendedWrite;
use crate::merge::cell::DecodedWrite;
use crate::merge::key_writes::KeyWrites;
use crate::stamp::Stamp;
use crate::timeline::SkippedCopies;
use crate::{Result, WriteKind};

/// A delete, and the later insert of the different row that has the key now.
pub(super) struct Reinsert {
    delete: Stamp,
    amended_delete: Option<AmendedWrite>,
    insert: Stamp,
    /// The resolutions that have written the inserted row. They accept the references that they had.
    resolutions: Vec<Stamp>,
    /// Whether an incoming commit makes the insert or amends a write to the key.
    is_incoming: bool,
}

/// Returns whether the cells of two rows differ, or cannot be compared because each row has a column
/// that the other's schema version lacks, and not all of those cells are NULL.
pub(super) fn may_differ<V: Borrow<Value>>(
    left: &[(ColumnId, V)],
    right: &[(ColumnId, V)],
) -> bool {
    let [left_nulls, right_nulls] = [(left, right), (right, left)].map(|(row, other)| {
        let own = row.iter().filter(|(id, _)| other.iter().all(|it| it.0 != *id));
        Vec::from_iter(own.map(|(_, value)| value.borrow().is_null()))
    });
    let has_replaced_column = !left_nulls.is_empty() && !right_nulls.is_empty();
    left.iter()
        .any(|(id, value)| right.iter().any(|it| it.0 == *id && it.1.borrow() != value.borrow()))
        || (has_replaced_column && [left_nulls, right_nulls].concat().contains(&false))
}

impl ReferenceCheck<'_> {
    /// Returns the reinserts of the parent's `key`, back to the last migration that changed keys.
    pub(super) fn list_reinserts(&self, key: &Key) -> Result<Vec<Reinsert>> {
        let (rows, row) = (self.check.rows, RowId { table: self.parent.id, key: key.clone() });
        let (position, mut versions, mut reinserts) = (self.first_position, Vec::new(), Vec::new());
        for version in (1..=rows.version.0).map(SchemaVersion) {
            if rows.reader.may_have_delete(version, &row, position, &SkippedCopies::None)? {
                versions.push(version);
            }
        }
        let Some(&first_version) = versions.first() else { return Ok(reinserts) };
        let range = first_version..=rows.version;
        let writes = KeyWrites::read(rows.get_writes(), &row, range, rows.version, position)?;
        let entry_position = self.check.entry.first_position;
        let is_amended = writes
            .amended
            .iter()
            .any(|it| it.is_amended_since(entry_position) && it.column.is_none());
        for (insert_version, insert) in writes.find_heads(|write| !write.is_update()) {
            // A bulk write gives all of its inserts the kind of a key update if a statement read the key.
            let is_new_row = insert.write.kind == WriteKind::Edit
                || (insert.is_bulk
                    && insert.write.kind == WriteKind::KeyUpdate
                    && !insert.write.is_moved_insert());
            if insert.is_delete() || !is_new_row {
                continue;
            }
            let inserted = self.list_plain_cells(*insert_version, insert)?;
            let resolutions = writes.list_writes().filter(|it| {
                it.write.kind.is_resolution() && it.stamp.descends_from(&insert.stamp)
            });
            let resolutions = Vec::from_iter(resolutions.map(|write| write.stamp.clone()));
            for &version in &versions {
                for delete in writes.list_writes_at(version) {
                    if delete.is_counted_delete()
                        && !delete.write.kind.is_key_update()
                        && insert.stamp.descends_from(&delete.stamp)
                        && may_differ(&self.list_plain_cells(version, delete)?, &inserted)
                        && !self.are_parts_of_one_commit(&delete.stamp, &insert.stamp)?
                    {
                        reinserts.push(Reinsert {
                            delete: delete.stamp.clone(),
                            amended_delete: (writes.amended.iter())
                                .find(|it| it.target.id == delete.stamp.id)
                                .map(|it| it.select_amendments(|_| true)),
                            insert: insert.stamp.clone(),
                            resolutions: resolutions.clone(),
                            is_incoming: is_amended || insert.stamp.position >= entry_position,
                        });
                    }
                }
            }
        }
        Ok(reinserts)
    }

    /// Returns whether `delete` holds stashed changes of `insert`. Such a commit updates the row.
    pub(super) fn are_parts_of_one_commit(&self, delete: &Stamp, insert: &Stamp) -> Result<bool> {
        Ok(insert.position == delete.position + 1
            && self.check.rows.reader.has_stashed_deletes(delete)?)
    }

    /// Returns the cells without a merge rule of the row that `write` inserts or deletes at `version`.
    pub(super) fn list_plain_cells<'w>(
        &self,
        version: SchemaVersion,
        write: &'w DecodedWrite,
    ) -> Result<Vec<(ColumnId, &'w Value)>> {
        let schema = self.check.rows.history.get_schema(self.check.rows.branch, version)?;
        let row = write.get_inserted_row().or(write.get_deleted_row()).into_iter().flatten();
        let cells = get_table(&schema, self.parent.id)?.columns.iter().zip(row);
        Ok(cells.filter(|it| it.0.merge_rule.is_none()).map(|it| (it.0.id, it.1)).collect())
    }

    /// Returns whether a reference to the parent's `key` means the row that `reinsert` has replaced.
    /// `authors` have made the newest writes to the reference, and `amended` are its amended writes.
    pub(super) fn has_deleted_parent(
        &self,
        key: &Key,
        Reinsert { delete, amended_delete, insert, resolutions, is_incoming }: &Reinsert,
        authors: &[&Stamp],
        amended: &[&AmendedWrite],
    ) -> Result<bool> {
        let is_accepted =
            |stamp: &Stamp| resolutions.iter().chain([insert]).any(|it| it.includes(stamp));
        let entry_position = self.check.entry.first_position;
        let is_incoming =
            *is_incoming || amended.iter().any(|it| it.is_amended_since(entry_position));
        let is_unchecked = |stamp: &Stamp| {
            !is_accepted(stamp)
                // An earlier release has accepted such references.
                && (is_incoming || stamp.position >= entry_position)
                && !self.check.are_acknowledged(insert, stamp)
        };
        // The delete could not reach a reference that has returned since.
        let has_returned = |write: &&AmendedWrite| {
            write.is_stale_in_view(is_accepted)
                && write.get_newest_amendment().is_some_and(is_unchecked)
        };
        if !authors.iter().copied().any(is_unchecked) && !amended.iter().any(has_returned) {
            return Ok(false);
        }
        for author in authors {
            let is_stale = |it: &AmendedWrite| it.is_stale_in_view(|stamp| author.includes(stamp));
            let lost = LostAncestors::find(
                &self.check.rows.reader.recovery_grafts,
                author,
                WriteKind::Edit,
            );
            if (author.includes(delete) && !amended_delete.iter().any(is_stale))
                || lost.is_some_and(|it| it.may_contain(insert))
                || self.has_joined_insert(key, insert, author)?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
