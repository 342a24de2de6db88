//! Records which columns of its target rows a statement read.
//!
//! The merge uses this to tell `n = n + 1` from `n = 5`, and a claim from a blind write. The log may
//! name more columns than were read for a row, never fewer.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{ColumnId, Key, RowId, TableId};
use serde::{Deserialize, Deserializer, Serialize};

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
    /// IDs that no column has. They record what the net change of a row does not show.
    pub const PSEUDOCOLUMNS: [ColumnId; 4] =
        [Self::FORMER_KEY, Self::LEGACY_FORMER_KEY, Self::DELETED_PARENT, Self::CASCADED_CHILD];

    /// Returns whether no column was read.
    pub fn is_empty(&self) -> bool {
        self.filter.is_empty() && self.assignment.is_empty()
    }

    /// Adds the columns of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.filter.extend(&other.filter);
        self.assignment.extend(&other.assignment);
    }
}

/// The [`ReadColumns`] of each row that a DML statement matched.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadLog {
    tables: BTreeMap<TableId, TableLog>,
    /// For a row that updates have moved, the key that it had when the log began, if that is known.
    original_keys: BTreeMap<RowId, Key>,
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

    /// Records that `columns` were read for every row of `table`.
    pub fn record_table_read(&mut self, table: TableId, columns: &ReadColumns) {
        if !columns.is_empty() {
            self.tables.entry(table).or_default().all_rows.merge(columns);
        }
    }

    /// Decodes a log of working set version 1, which has no original keys.
    pub fn deserialize_version_1<'de, D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        Ok(Self { tables: Deserialize::deserialize(input)?, original_keys: BTreeMap::new() })
    }

    /// Records that an update takes `row` from its key, and returns its original key.
    pub(crate) fn record_key_release(&mut self, row: &RowId) -> Option<Key> {
        let original_key = self.find_original_key(row);
        self.original_keys.remove(row);
        self.record_key_change(row);
        original_key
    }

    /// Records that an update has given the key of `row` to the row with `original_key`.
    pub(crate) fn record_key_acquisition(&mut self, row: RowId, original_key: Option<Key>) {
        self.record_key_change(&row);
        match original_key {
            Some(key) => self.original_keys.insert(row, key),
            None => self.original_keys.remove(&row),
        };
    }

    fn record_key_change(&mut self, row: &RowId) {
        let read =
            ReadColumns { assignment: [ReadColumns::FORMER_KEY].into(), ..Default::default() };
        self.record_read(row.table, &row.key, &read);
    }

    fn find_original_key(&self, row: &RowId) -> Option<Key> {
        let own_key = || (!self.has_key_change(row)).then_some(&row.key);
        self.original_keys.get(row).or_else(own_key).cloned()
    }

    fn has_key_change(&self, row: &RowId) -> bool {
        let is_marked = |read: &ReadColumns| read.assignment.contains(&ReadColumns::FORMER_KEY);
        self.tables.get(&row.table).is_some_and(|log| {
            is_marked(&log.all_rows)
                || log.groups.iter().any(|(read, keys)| is_marked(read) && keys.contains(&row.key))
        })
    }

    fn has_returned(&self, row: &RowId) -> bool {
        self.original_keys.get(row) == Some(&row.key)
    }

    /// Returns the keys of `table` for which [`ReadColumns::FORMER_KEY`] is recorded individually.
    pub fn list_former_keys(&self, table: TableId) -> BTreeSet<&Key> {
        let groups = self.tables.get(&table).into_iter().flat_map(|log| &log.groups);
        let marked = groups.filter(|(read, _)| read.assignment.contains(&ReadColumns::FORMER_KEY));
        let keys = marked.flat_map(|(_, keys)| keys);
        keys.filter(|&key| !self.has_returned(&RowId { table, key: key.clone() })).collect()
    }

    /// Adds the reads of `other`, whose statements ran after those of this log.
    pub fn merge(&mut self, other: &Self) {
        let moved_rows = Vec::from_iter(other.original_keys.iter().filter_map(|(row, key)| {
            let previous = RowId { table: row.table, key: key.clone() };
            Some((row.clone(), self.find_original_key(&previous)?))
        }));
        self.original_keys.retain(|row, _| !other.has_key_change(row));
        self.original_keys.extend(moved_rows);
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

    /// Returns the columns that were read for any row of `table`. A few key updates yield
    /// [`ReadColumns::LEGACY_FORMER_KEY`], so that the table's other writes still merge.
    pub fn get_table_columns(&self, table: TableId) -> ReadColumns {
        let mut columns = self.collect_columns(table, |_| true);
        let for_all_rows = self.collect_columns(table, |_| false);
        if !for_all_rows.assignment.contains(&ReadColumns::FORMER_KEY)
            && columns.assignment.remove(&ReadColumns::FORMER_KEY)
        {
            columns.assignment.insert(ReadColumns::LEGACY_FORMER_KEY);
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
