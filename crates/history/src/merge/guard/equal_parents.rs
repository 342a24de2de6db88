//! Decides whether the references of two inserts with equal values mean the same parents.
//!
//! Rule 5 checks only the newest write of a reference, so it misses an insert whose cell an update of
//! the other insert has superseded.

use anabranch_table::{ForeignKey, Key, RowId, SchemaVersion, TableSchema};

use super::key_check::KeyCheck;
use super::path::{Cells, PathReader, View};
use super::retired_sources::RetiredSources;
use crate::Result;
use crate::merge::cell::{ColumnReference, DecodedWrite};
use crate::stamp::Stamp;

impl KeyCheck<'_> {
    /// Returns whether each reference of two inserts of this version means one row.
    pub(super) fn have_same_parents(&self, [first, second]: [&DecodedWrite; 2]) -> Result<bool> {
        let list_keys = |insert: &DecodedWrite| {
            let metadata = insert.write.metadata.as_ref().filter(|it| !it.lacks_parents)?;
            let keys = metadata
                .parents
                .iter()
                .filter_map(|it| Some((it.foreign_key_index, it.key.clone()?)));
            Some(Vec::from_iter(keys))
        };
        Ok(list_keys(first).zip(list_keys(second)).is_none_or(|(left, right)| left == right)
            && self.has_same_parents(first, &second.stamp)?)
    }

    /// Returns whether the parents of `insert` are those that the commit `other` had under their keys. Only
    /// updated references are compared.
    pub(super) fn has_same_parents(&self, insert: &DecodedWrite, other: &Stamp) -> Result<bool> {
        let (rows, version) = (self.rows, self.key.version);
        let schema = rows.history.get_schema(rows.branch, version)?;
        let first_position = insert.stamp.ancestors.get_prefix().min(other.ancestors.get_prefix());
        let paths =
            PathReader { rows, retired_sources: &RetiredSources::default(), first_position };
        for (index, foreign_key) in self.table.foreign_keys.iter().enumerate() {
            let is_updated = self
                .history
                .list_cell_writes()
                .any(|it| it.column.is_some_and(|it| foreign_key.columns.contains(&it)));
            let Some(parent) = schema.get_table(foreign_key.parent_table).filter(|_| is_updated)
            else {
                continue;
            };
            let Some(key) = self.find_parent_key(insert, index, foreign_key, parent) else {
                if self.may_hide_other_parent([&insert.stamp, other], insert, foreign_key) {
                    return Ok(false);
                }
                continue;
            };
            // No path shows whether a late commit has given a copy without lineage to another row.
            for version in
                (2..=version.0).map(SchemaVersion).filter(|_| paths.may_lack_older_writes())
            {
                if rows
                    .history
                    .get_plan(rows.branch, version)?
                    .get_data_flow()
                    .has_sourceless_insert(parent.id)
                {
                    return Ok(false);
                }
            }
            let (row, columns) =
                (RowId { table: parent.id, key }, foreign_key.parent_columns.clone());
            let writes = paths.list_writes(&Cells { version, row, columns })?;
            // Each author may have had its own one of two equal inserts of the parent.
            let is_different = writes.iter().any(|write| {
                write.is_effective(&|it| insert.stamp.includes(it))
                    != write.is_effective(&|it| other.includes(it))
                    && !(write.is_plain_insert && write.is_effective(&|_| true))
            });
            if is_different {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns whether `insert` has not recorded which row has the UNIQUE value that it refers to, and an
    /// update of that reference lacks one of the two `authors`.
    fn may_hide_other_parent(
        &self,
        authors: [&Stamp; 2],
        insert: &DecodedWrite,
        ForeignKey { columns, .. }: &ForeignKey,
    ) -> bool {
        let values =
            insert.get_inserted_row().and_then(|it| self.table.select_non_null_cells(columns, it));
        values.is_some()
            && insert.write.metadata.as_ref().is_some_and(|it| it.lacks_parents)
            && self.history.list_cell_writes().any(|update| {
                update.is_effective()
                    && update.column.is_some_and(|it| columns.contains(&it))
                    && !authors.iter().all(|it| update.get_stamp().includes(it))
            })
    }

    /// Returns the primary key of the row to which `insert` refers, unless it is NULL or not recorded.
    fn find_parent_key(
        &self,
        insert: &DecodedWrite,
        index: usize,
        foreign_key: &ForeignKey,
        parent: &TableSchema,
    ) -> Option<Key> {
        let observed = insert.find_observed_parent(index);
        let find_value = |column| {
            let index = foreign_key.parent_columns.iter().position(|it| it == column)?;
            let index = self.table.get_column_index(foreign_key.columns[index])?;
            Some(insert.get_inserted_row()?[index].clone()).filter(|value| !value.is_null())
        };
        observed.and_then(|it| it.key.clone()).or_else(|| {
            let values: Option<Vec<_>> = parent.primary_key.iter().map(find_value).collect();
            Some(Key::from_values(&values?))
        })
    }
}

impl PathReader<'_> {
    /// Returns whether `table` has no primary key, the insert of the row `seen` in `view` has been discarded,
    /// and `merged` comes from a concurrent insert of the same values. Under one key, they would be one row.
    pub(super) fn has_yielded_to_equal_insert(
        self,
        table: &TableSchema,
        [seen, merged]: [&Cells; 2],
        view: View,
    ) -> Result<bool> {
        let Some(key_index) = table.get_hidden_key_index() else { return Ok(false) };
        let reader = self.rows.get_writes();
        let history = reader.read_key(seen.version, &seen.row, self.first_position)?;
        let Some(discarded) =
            history.list_key_writes().find(|it| it.write.is_plain_insert() && !it.is_effective())
        else {
            return Ok(false);
        };
        let position = discarded.get_stamp().ancestors.get_prefix();
        let writes = self.rows.list_writes(merged.version, table, &merged.row.key, position)?;
        let insert = writes.first().filter(|it| !it.stamp.includes(discarded.get_stamp()));
        let Some(row) = insert.and_then(DecodedWrite::get_inserted_row) else { return Ok(false) };
        Ok(table.columns.iter().enumerate().all(|(index, column)| {
            let cell = history.select_target(table, Some(column.id));
            let write = cell.list_newest(view).first().copied().unwrap_or(discarded.write);
            index == key_index
                || column.merge_rule.is_some()
                || write.get_written_value(ColumnReference { column, index }) == Some(&row[index])
        }))
    }
}
