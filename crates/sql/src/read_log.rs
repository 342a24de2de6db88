//! Records which columns of its target rows a statement read.
//!
//! The merge uses this to tell `n = n + 1` from `n = 5`, and a claim from a blind write. The log may
//! name more columns than were read for a row, never fewer.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{
    ColumnId, ForeignKeyAction, Key, Row, RowId, Schema, Snapshot, TableId, TableSchema,
};
use anabranch_tree::NodeStore;
use serde::{Deserialize, Deserializer, Serialize};

use crate::{OperationLog, OperationRecorder, RecentDeletes, RowSource, SqlError};

/// The number of row entries above which a table's reads are kept for the table as a whole.
const MAX_LOGGED_ROW_COUNT: usize = 4096;

/// Columns of the target table that statements read, directly or through a subquery or view.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReadColumns {
    /// The columns read to select the row: in `WHERE`, `FROM`, `ORDER BY` or a conflict target.
    pub filter: BTreeSet<ColumnId>,
    /// The columns read to compute the new values, and the changed ones that an earlier statement
    /// of the transaction had read. A primary key column is here only if an update of it moved the
    /// row to this key. It can also have the [`Self::PSEUDOCOLUMNS`].
    pub assignment: BTreeSet<ColumnId>,
}

impl ReadColumns {
    /// Logged for a key from which or to which an update moved a row.
    pub const FORMER_KEY: ColumnId = ColumnId(u32::MAX - 3);
    /// What format version 2 logged in place of [`Self::FORMER_KEY`]. The write merges as an ordinary one.
    pub const LEGACY_FORMER_KEY: ColumnId = ColumnId(u32::MAX);
    /// Logged for a deleted row whose `ON DELETE` action has changed a child.
    pub const DELETED_PARENT: ColumnId = ColumnId(u32::MAX - 1);
    /// Logged for a row that `ON DELETE CASCADE` deleted.
    pub const CASCADED_CHILD: ColumnId = ColumnId(u32::MAX - 2);
    /// Logged for a row that a `DELETE` matched, if a cascade could have deleted it too.
    pub const DIRECT_DELETE: ColumnId = ColumnId(u32::MAX - 4);
    /// Logged for a row that can have children, if it was inserted under the key of a committed row with
    /// other cells. Without it, [`Self::DELETED_PARENT`] has no effect on an update. No commit has it.
    pub const UNEQUAL_INSERT: ColumnId = ColumnId(u32::MAX - 6);
    /// IDs that no column has. They record what the net change of a row does not show.
    pub const PSEUDOCOLUMNS: [ColumnId; 6] = [
        Self::FORMER_KEY,
        Self::LEGACY_FORMER_KEY,
        Self::DELETED_PARENT,
        Self::CASCADED_CHILD,
        Self::DIRECT_DELETE,
        Self::UNEQUAL_INSERT,
    ];

    /// Returns whether a delete and an insert of one key of `table` must be logged as a replacement,
    /// because children would otherwise follow what looks like an update of a referenced value.
    pub fn changes_cascading_value(
        schema: &Schema,
        table: &TableSchema,
        deleted: &Row,
        inserted: &Row,
    ) -> bool {
        schema.list_references_to(table.id).any(|(_, key)| {
            key.on_update == ForeignKeyAction::Cascade
                && table.has_changed_cells(&key.parent_columns, Some(deleted), Some(inserted))
        })
    }

    /// Returns whether a deleted row with the logged `columns` cannot have been deleted by a cascade.
    /// A large log can have [`Self::DIRECT_DELETE`] for every row of a table.
    pub fn is_direct_delete(columns: &[ColumnId]) -> bool {
        let other_causes = [Self::CASCADED_CHILD, Self::FORMER_KEY, Self::LEGACY_FORMER_KEY];
        columns.contains(&Self::DIRECT_DELETE)
            && !other_causes.iter().any(|id| columns.contains(id))
    }

    /// Returns whether no column was read.
    pub fn is_empty(&self) -> bool {
        self.filter.is_empty() && self.assignment.is_empty()
    }

    /// Returns whether [`Self::FORMER_KEY`] is logged.
    pub fn has_former_key(&self) -> bool {
        self.assignment.contains(&Self::FORMER_KEY)
    }

    /// Returns whether an insert has given the key of a committed row to one with other cells.
    pub fn has_unequal_insert(&self) -> bool {
        self.assignment.contains(&Self::UNEQUAL_INSERT)
    }

    /// Adds the columns of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.filter.extend(&other.filter);
        self.assignment.extend(&other.assignment);
    }
}

/// The [`ReadColumns`] of each row that a DML statement matched, and the statements' operations.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReadLog {
    tables: BTreeMap<TableId, TableLog>,
    /// The origin of the row under a key that has changed rows, if that is known.
    origins: BTreeMap<RowId, RowOrigin>,
    /// The keys that have passed to a row with the committed cells. No difference of snapshots shows
    /// them, so they are never kept for the table as a whole.
    equal_rows: BTreeSet<RowId>,
    /// The total length of the keys of `equal_rows`.
    equal_key_size: usize,
    /// The key changes, reused keys and foreign key actions.
    pub operations: OperationLog,
    /// The deletes of rows that can have children, except by a `REPLACE` of their primary keys.
    #[serde(skip)]
    pub deleted_parents: RecentDeletes,
}

/// Where a row was when a [`ReadLog`] began.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowOrigin {
    /// Under this key, unless that was free and a statement has inserted the row there.
    Key(Key),
    /// Nowhere: a statement has inserted it.
    Inserted,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct TableLog {
    /// Columns that count as read for every row.
    all_rows: ReadColumns,
    /// Rows grouped by what was read, so a column set is stored once.
    groups: BTreeMap<ReadColumns, BTreeSet<Key>>,
}

impl TableLog {
    fn is_covered(&self, columns: &ReadColumns) -> bool {
        columns.filter.is_subset(&self.all_rows.filter)
            && columns.assignment.is_subset(&self.all_rows.assignment)
    }

    fn insert_key(&mut self, columns: &ReadColumns, key: &Key) {
        if self.is_covered(columns) {
            return;
        }
        if let Some(keys) = self.groups.get_mut(columns) {
            keys.insert(key.clone());
        } else {
            self.groups.insert(columns.clone(), BTreeSet::from([key.clone()]));
        }
        // Only the largest group loses its keys, so small groups stay exact beside a bulk read.
        if self.groups.values().map(BTreeSet::len).sum::<usize>() > MAX_LOGGED_ROW_COUNT
            && let Some((largest, _)) = self.groups.iter().max_by_key(|(_, keys)| keys.len())
        {
            let largest = largest.clone();
            self.groups.remove(&largest);
            self.all_rows.merge(&largest);
        }
    }
}

impl AsRef<Self> for ReadLog {
    fn as_ref(&self) -> &Self {
        self
    }
}

impl ReadLog {
    /// Returns whether nothing is recorded.
    pub fn is_empty(&self) -> bool {
        self.tables.is_empty()
    }

    /// Records that `columns` were read for the row `key` of `table`.
    pub fn record_read(&mut self, table: TableId, key: &Key, columns: &ReadColumns) {
        if !columns.is_empty() {
            self.tables.entry(table).or_default().insert_key(columns, key);
        }
    }

    /// Logs one of [`ReadColumns::PSEUDOCOLUMNS`] for the row `key` of `table`.
    pub fn record_pseudocolumn(&mut self, table: TableId, key: &Key, column: ColumnId) {
        let read = ReadColumns { assignment: [column].into(), ..Default::default() };
        self.record_read(table, key, &read);
    }

    /// Records that `columns` were read for every row of `table`.
    pub fn record_table_read(&mut self, table: TableId, columns: &ReadColumns) {
        if !columns.is_empty() {
            self.tables.entry(table).or_default().all_rows.merge(columns);
        }
    }

    /// Decodes a log of working set version 1, which has only the reads.
    pub fn deserialize_version_1<'de, D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let mut tables: BTreeMap<TableId, TableLog> = Deserialize::deserialize(input)?;
        for log in tables.values_mut() {
            log.all_rows.assignment.insert(ReadColumns::UNEQUAL_INSERT);
        }
        Ok(Self { tables, ..Self::default() })
    }

    /// Decodes a log of working set version 2, which has no operations.
    pub fn deserialize_version_2<'de, D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let (tables, origins, equal_rows, equal_key_size) = Deserialize::deserialize(input)?;
        Ok(Self { tables, origins, equal_rows, equal_key_size, ..Self::default() })
    }

    /// Derives [`Self::operations`] from the pseudocolumns with which an earlier release has logged its
    /// edits of `tables`.
    pub fn convert_pseudocolumns(
        &mut self,
        nodes: &NodeStore,
        tables: impl Iterator<Item = TableId>,
    ) -> Result<(), SqlError> {
        let mut recorder = OperationRecorder::new(nodes, &OperationLog::default());
        tables.for_each(|table| recorder.record_release(table));
        let is_key_change = |read: &ReadColumns| {
            read.has_former_key() || read.assignment.contains(&ReadColumns::LEGACY_FORMER_KEY)
        };
        for row in self.list_rows().chain(self.equal_rows.iter().cloned()) {
            let read = self.get_read_columns(&row);
            if is_key_change(&read) {
                recorder.record_source(&row, &RowSource::Unknown)?;
            } else if read.assignment.contains(&ReadColumns::DELETED_PARENT)
                && read.has_unequal_insert()
            {
                recorder.record_source(&row, &RowSource::Inserted)?;
            }
        }
        for (row, origin) in &self.origins {
            match origin {
                RowOrigin::Key(key) => recorder.record_source(row, &RowSource::Key(key.clone()))?,
                RowOrigin::Inserted => recorder.record_source(row, &RowSource::Inserted)?,
            }
        }
        self.operations = recorder.finish()?;
        self.operations.is_inexact = true;
        let unknown = self.tables.iter().filter(|(_, log)| is_key_change(&log.all_rows));
        self.operations.unknown_tables = unknown.map(|(table, _)| *table).collect();
        Ok(())
    }

    /// Records that an update takes `row` from its key, and returns its origin.
    pub(crate) fn record_key_release(&mut self, row: &RowId) -> Option<RowOrigin> {
        let origin = self.find_origin(row);
        self.origins.remove(row);
        self.record_key_change(row);
        origin
    }

    /// Records that the key of `row` has passed to a row with `origin`.
    pub fn record_key_acquisition(&mut self, row: RowId, origin: Option<RowOrigin>) {
        self.record_key_change(&row);
        match origin {
            Some(origin) => self.origins.insert(row, origin),
            None => self.origins.remove(&row),
        };
    }

    /// Records that the key of `row` has passed to a row with the cells of the committed one.
    pub fn record_equal_row(&mut self, row: RowId) {
        let size = row.key.len();
        if self.equal_rows.insert(row) {
            self.equal_key_size += size;
        }
    }

    pub(crate) fn get_equal_key_size(&self) -> usize {
        self.equal_key_size
    }

    fn record_key_change(&mut self, row: &RowId) {
        self.record_pseudocolumn(row.table, &row.key, ReadColumns::FORMER_KEY);
    }

    fn find_origin(&self, row: &RowId) -> Option<RowOrigin> {
        let own_key = || (!self.has_key_change(row)).then(|| RowOrigin::Key(row.key.clone()));
        self.origins.get(row).cloned().or_else(own_key)
    }

    /// Returns the origin of `row`, if its key has passed from another row and the origin is known.
    pub fn get_origin(&self, row: &RowId) -> Option<&RowOrigin> {
        self.origins.get(row).filter(|_| !self.has_returned(row))
    }

    /// Returns whether the log follows the key of `row` individually, because it has changed rows.
    pub fn is_tracking_key(&self, row: &RowId) -> bool {
        let mut groups = self.tables.get(&row.table).into_iter().flat_map(|log| &log.groups);
        (self.origins.contains_key(row)
            || groups.any(|(read, keys)| read.has_former_key() && keys.contains(&row.key)))
            && !self.has_returned(row)
    }

    /// Returns the keys for which [`Self::is_tracking_key`] holds.
    pub fn list_tracked_keys(&self) -> BTreeSet<RowId> {
        let former_keys = self.tables.keys().flat_map(|&table| {
            self.list_former_keys(table)
                .into_iter()
                .map(move |key| RowId { table, key: key.clone() })
        });
        former_keys
            .chain(self.origins.keys().cloned())
            .filter(|row| self.is_tracking_key(row))
            .collect()
    }

    pub(crate) fn has_key_change(&self, row: &RowId) -> bool {
        self.tables.get(&row.table).is_some_and(|log| {
            let mut groups = log.groups.iter();
            log.all_rows.has_former_key()
                || groups.any(|(read, keys)| read.has_former_key() && keys.contains(&row.key))
        })
    }

    fn has_returned(&self, row: &RowId) -> bool {
        matches!(self.origins.get(row), Some(RowOrigin::Key(key)) if *key == row.key)
    }

    /// Returns the keys of `table` for which [`ReadColumns::FORMER_KEY`] is recorded individually,
    /// and those of [`Self::record_equal_row`].
    pub fn list_former_keys(&self, table: TableId) -> BTreeSet<&Key> {
        let groups = self.tables.get(&table).into_iter().flat_map(|log| &log.groups);
        let marked = groups.filter(|(read, _)| read.has_former_key()).flat_map(|(_, keys)| keys);
        let equal = self.equal_rows.iter().filter(|row| row.table == table).map(|row| &row.key);
        let keys = marked.chain(equal);
        keys.filter(|&key| !self.has_returned(&RowId { table, key: key.clone() })).collect()
    }

    /// Adds the reads and the operations of `later`. See [`OperationLog::append_log`].
    pub fn append_log(
        &mut self,
        nodes: &NodeStore,
        later: &Self,
        snapshots: [&Snapshot; 3],
    ) -> Result<bool, SqlError> {
        let has_stored_chunks = self.operations.append_log(nodes, &later.operations, snapshots)?;
        self.merge(later);
        Ok(has_stored_chunks)
    }

    /// Adds the reads of `other`, whose statements ran after those of this log, but not its operations.
    pub fn merge(&mut self, other: &Self) {
        let origins = Vec::from_iter(other.origins.iter().filter_map(|(row, origin)| {
            let RowOrigin::Key(key) = origin else { return Some((row.clone(), origin.clone())) };
            Some((row.clone(), self.find_origin(&RowId { table: row.table, key: key.clone() })?))
        }));
        self.origins.retain(|row, _| !other.has_key_change(row));
        self.origins.extend(origins);
        self.deleted_parents.append_deletes(&other.deleted_parents);
        other.equal_rows.iter().for_each(|row| self.record_equal_row(row.clone()));
        for (&table, reads) in &other.tables {
            self.record_table_read(table, &reads.all_rows);
            for (columns, keys) in &reads.groups {
                keys.iter().for_each(|key| self.record_read(table, key, columns));
            }
        }
    }

    /// Returns the columns that were read for `row`. A row that has its original key again has no
    /// [`ReadColumns::FORMER_KEY`].
    pub fn get_read_columns(&self, row: &RowId) -> ReadColumns {
        let mut columns = self.collect_columns(row.table, |keys| keys.contains(&row.key));
        if self.has_returned(row) {
            columns.assignment.remove(&ReadColumns::FORMER_KEY);
        }
        columns
    }

    /// Returns the matched rows that are recorded individually. A row can appear several times.
    pub fn list_rows(&self) -> impl Iterator<Item = RowId> {
        self.tables.iter().flat_map(|(&table, reads)| {
            reads.groups.values().flatten().map(move |key| RowId { table, key: key.clone() })
        })
    }

    /// Returns the columns that were read for any row of `table`. They have
    /// [`ReadColumns::FORMER_KEY`] only if it counts for every row.
    pub fn get_table_columns(&self, table: TableId) -> ReadColumns {
        let mut columns = self.collect_columns(table, |_| true);
        if !self.collect_columns(table, |_| false).has_former_key() {
            columns.assignment.remove(&ReadColumns::FORMER_KEY);
        }
        columns
    }

    fn collect_columns(
        &self,
        table: TableId,
        is_included: impl Fn(&BTreeSet<Key>) -> bool,
    ) -> ReadColumns {
        let Some(reads) = self.tables.get(&table) else { return ReadColumns::default() };
        let mut columns = reads.all_rows.clone();
        reads
            .groups
            .iter()
            .filter(|(_, keys)| is_included(keys))
            .for_each(|(group, _)| columns.merge(group));
        columns
    }
}
