//! Records which columns of its target rows a statement read.
//!
//! The merge uses this to tell `n = n + 1` from `n = 5`, and a claim from a blind write. The log may
//! name more columns than were read for a row, never fewer.

mod pseudocolumns;

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{ColumnId, Key, RowId, Snapshot, TableId};
use anabranch_tree::NodeStore;
use serde::{Deserialize, Serialize};

use self::pseudocolumns::MarkedKeys;
use crate::{OperationLog, RecentDeletes, SqlError};

/// The number of row entries above which a table's reads are kept for the table as a whole.
const MAX_LOGGED_ROW_COUNT: usize = 4096;

/// Columns of the target table that statements read, directly or through a subquery or view.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReadColumns {
    /// The columns read to select the row: in `WHERE`, `FROM`, `ORDER BY` or a conflict target.
    pub filter: BTreeSet<ColumnId>,
    /// The columns read to compute the new values, and the changed ones that an earlier statement
    /// of the transaction had read.
    pub assignment: BTreeSet<ColumnId>,
}

impl ReadColumns {
    /// Marks a row whose key came from a read or from an update. No column has this ID, and no commit.
    pub const COMPUTED_KEY: ColumnId = ColumnId(u32::MAX - 7);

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

/// The [`ReadColumns`] of each row that a DML statement matched, and the statements' operations.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReadLog {
    tables: BTreeMap<TableId, TableLog>,
    /// The key changes, reused keys and foreign key actions.
    pub operations: OperationLog,
    /// The deletes of rows that can have children, except by a `REPLACE` of their primary keys.
    #[serde(skip)]
    pub deleted_parents: RecentDeletes,
    /// Present in a log of an earlier release until [`Self::convert_pseudocolumns`].
    #[serde(skip)]
    marked_keys: Option<Box<MarkedKeys>>,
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

    /// Records that the key of the inserted row `key` of `table` came from a read.
    pub(crate) fn record_computed_key(&mut self, table: TableId, key: &Key) {
        let assignment = BTreeSet::from([ReadColumns::COMPUTED_KEY]);
        self.record_read(table, key, &ReadColumns { assignment, ..ReadColumns::default() });
    }

    /// Records that `columns` were read for every row of `table`.
    pub fn record_table_read(&mut self, table: TableId, columns: &ReadColumns) {
        if !columns.is_empty() {
            self.tables.entry(table).or_default().all_rows.merge(columns);
        }
    }

    /// Adds the reads and the operations of `later`. See [`OperationLog::append_log`].
    pub fn append_log(
        &mut self,
        nodes: &NodeStore,
        later: &Self,
        snapshots: [&Snapshot; 3],
    ) -> Result<bool, SqlError> {
        let has_stored_chunks = self.operations.append_log(nodes, &later.operations, snapshots)?;
        self.deleted_parents.append_deletes(&later.deleted_parents);
        self.merge_reads(later);
        Ok(has_stored_chunks)
    }

    /// Adds the reads of `other`, but not its operations.
    pub(crate) fn merge_reads(&mut self, other: &Self) {
        for (&table, reads) in &other.tables {
            self.record_table_read(table, &reads.all_rows);
            for (columns, keys) in &reads.groups {
                keys.iter().for_each(|key| self.record_read(table, key, columns));
            }
        }
    }

    /// Returns the columns that were read for `row`.
    pub fn get_read_columns(&self, row: &RowId) -> ReadColumns {
        self.collect_columns(row.table, |keys| keys.contains(&row.key))
    }

    /// Returns the matched rows that are recorded individually. A row can appear several times.
    pub fn list_rows(&self) -> impl Iterator<Item = RowId> {
        self.tables.iter().flat_map(|(&table, reads)| {
            reads.groups.values().flatten().map(move |key| RowId { table, key: key.clone() })
        })
    }

    /// Returns the columns that were read for any row of `table`.
    pub fn get_table_columns(&self, table: TableId) -> ReadColumns {
        self.collect_columns(table, |_| true)
    }

    /// Returns the columns that count as read for every row of `table`.
    pub fn get_common_columns(&self, table: TableId) -> ReadColumns {
        self.collect_columns(table, |_| false)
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
