//! Everything that the statements of a transaction read, as key ranges and columns.
//!
//! If a change of a row could alter what a statement saw, some [`Scan`] covers that row before or
//! after the change. The size is bounded: past a limit the set covers more rows, never fewer.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_frontend::ColumnReads;
use anabranch_table::{
    AsValueRef, ColumnId, ColumnType, IndexId, Key, KeyRange, Row, RowId, Schema, Snapshot,
    TableId, TableSchema, Value, ValueRef,
};
use anabranch_tree::NodeStore;
use serde::{Deserialize, Serialize};

use crate::SqlError;
use crate::range_set::{MAX_RANGE_COUNT, RangeSet};

/// More different scans of one table than this become one scan of the whole table.
const MAX_SCAN_COUNT: usize = 64;

/// The reads of one table that differ only in their operands.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scan {
    /// The tree that was read. `None` is the primary tree.
    pub index: Option<IndexId>,
    /// The columns that were read. The existence of the rows always was.
    pub columns: BTreeSet<ColumnId>,
    /// The keys of the tree that were read.
    pub keys: RangeSet,
    /// A row affected the result only if each of these columns has a cell in the given ranges.
    pub filters: Vec<(ColumnId, RangeSet)>,
    /// Whether the cells were only compared with the values assigned to them. A commit omits an
    /// unchanged cell, so a claim depends on that comparison, but no later statement does.
    /// [`ReadSet::record_row_versions`] sets it for the same effect.
    pub is_assignment: bool,
}

impl Scan {
    /// Returns a scan of `columns` in the rows whose primary keys start with `prefix`.
    fn from_prefix(prefix: &[u8], columns: impl IntoIterator<Item = ColumnId>) -> Self {
        let mut scan = Self { columns: columns.into_iter().collect(), ..Self::default() };
        scan.keys.add_range(KeyRange::from_encoded_prefix(prefix));
        scan
    }

    /// Returns a search for the rows whose `columns` hold `cells`.
    fn from_cells(columns: &[ColumnId], cells: Vec<ValueRef<'_>>) -> Self {
        let mut scan = Self::from_prefix(&[], columns.iter().copied());
        for (&column, cell) in columns.iter().zip(cells) {
            let mut ranges = RangeSet::default();
            ranges.add_range(KeyRange::from_prefix([cell]));
            scan.filters.push((column, ranges));
        }
        scan
    }

    /// Returns whether the scan covers a row with the primary key `key`, for some values.
    pub fn may_cover_key(&self, key: &Key) -> bool {
        self.index.is_some() || self.keys.contains_key(key)
    }

    /// Returns whether the scan covers `row`. A condition on an index or a column that `table` does
    /// not have counts as true.
    pub fn covers_row(&self, table: &TableSchema, key: &Key, row: &Row) -> bool {
        let passes_filter = |(column, cells): &(ColumnId, RangeSet)| {
            let index = table.get_column_index(*column);
            index.is_none_or(|index| cells.contains_key(&Key::from_values([&row[index]])))
        };
        let index = table.indexes.iter().find(|index| Some(index.id) == self.index);
        self.may_cover_key(key)
            && index
                .is_none_or(|it| self.keys.contains_key(&table.encode_index_entry(it, row, key)))
            && self.filters.iter().all(passes_filter)
    }

    fn has_same_shape(&self, other: &Self) -> bool {
        let get_column = |(column, _): &(ColumnId, RangeSet)| *column;
        (self.index, self.is_assignment, &self.columns)
            == (other.index, other.is_assignment, &other.columns)
            && self.filters.iter().map(get_column).eq(other.filters.iter().map(get_column))
    }

    fn list_range_sets(&mut self) -> impl Iterator<Item = &mut RangeSet> {
        self.filters.iter_mut().map(|(_, cells)| cells).chain([&mut self.keys])
    }
}

/// The reads of one table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableReads {
    /// The scans.
    pub scans: Vec<Scan>,
    /// The primary keys of the rows that the transaction wrote. A scan may have seen those rows
    /// with values that no commit has.
    pub written_keys: RangeSet,
}

impl TableReads {
    /// Returns whether the scans have at most [`MAX_RANGE_COUNT`] ranges together.
    pub fn is_within_range_limit(&self) -> bool {
        let filters = self.scans.iter().flat_map(|scan| &scan.filters).map(|(_, cells)| cells);
        let sets = filters.chain(self.scans.iter().map(|scan| &scan.keys));
        sets.map(|set| set.count_ranges().max(1)).sum::<usize>() <= MAX_RANGE_COUNT
    }

    /// Widens the scans that have the most ranges until [`Self::is_within_range_limit`].
    pub fn apply_range_limit(&mut self) {
        while !self.is_within_range_limit() {
            let sets = self.scans.iter_mut().flat_map(Scan::list_range_sets);
            match sets.max_by_key(|set| set.count_ranges()) {
                Some(largest) if largest.count_ranges() > 1 => largest.fill_gaps(),
                _ => self.cover_whole_table(),
            }
        }
    }

    fn cover_whole_table(&mut self) {
        let columns: BTreeSet<_> = self.scans.drain(..).flat_map(|scan| scan.columns).collect();
        self.scans.push(Scan::from_prefix(&[], columns));
    }

    /// Adds the ranges of `added` to the scan that differs from it only in those, if there is one.
    pub(crate) fn add_scan(&mut self, mut added: Scan) {
        let Some(scan) = self.scans.iter_mut().find(|scan| scan.has_same_shape(&added)) else {
            self.scans.push(added);
            if self.scans.len() > MAX_SCAN_COUNT {
                self.cover_whole_table();
            }
            return;
        };
        let sets = scan.list_range_sets();
        for (set, added) in sets.zip(added.list_range_sets()) {
            set.extend(std::mem::take(added).into_ranges());
        }
    }

    /// Records a read of `columns` in the row with the primary key `key`.
    pub(crate) fn record_row(&mut self, key: &Key, columns: impl IntoIterator<Item = ColumnId>) {
        self.add_scan(Scan::from_prefix(key, columns));
    }

    /// Records that `columns` of the row `key` may have been assigned the values that they had.
    pub(crate) fn record_assignment(&mut self, key: &Key, columns: BTreeSet<ColumnId>) {
        self.add_scan(Scan { is_assignment: true, columns, ..Scan::from_prefix(key, []) });
    }

    /// Records a search for the rows whose `columns` hold `values`.
    pub(crate) fn record_lookup(&mut self, columns: &[ColumnId], values: &[Value]) {
        self.add_scan(Scan::from_cells(columns, values.iter().map(Value::as_value_ref).collect()));
    }

    /// Records a dependency on every write to the rows of `table` with `keys`.
    pub(crate) fn record_row_versions(&mut self, table: &TableSchema, keys: RangeSet) {
        let columns = table.columns.iter().map(|column| column.id);
        let columns = columns.filter(|id| !table.primary_key.contains(id)).collect();
        self.add_scan(Scan { is_assignment: true, columns, keys, ..Scan::default() });
    }

    /// Returns the columns that the scans read in `row`.
    pub(crate) fn find_read_columns(
        &self,
        table: &TableSchema,
        key: &Key,
        row: &Row,
    ) -> BTreeSet<ColumnId> {
        let scans = self
            .scans
            .iter()
            .filter(|scan| !scan.is_assignment && scan.covers_row(table, key, row));
        let columns = scans.flat_map(|scan| scan.columns.iter().copied());
        // DDL can have dropped a column since it was read.
        let columns = columns.filter(|&column| table.get_column(column).is_some());
        columns.filter(|column| !table.primary_key.contains(column)).collect()
    }
}

/// The reads of a statement or of a transaction.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReadSet {
    /// The reads of each table.
    pub tables: BTreeMap<TableId, TableReads>,
    /// Assigned cells that may have kept their values. Unlike the scans, it has no other cells and
    /// no size limit, so it is recorded only if the caller sets `Some`.
    pub assigned_cells: Option<BTreeMap<RowId, BTreeSet<ColumnId>>>,
    /// Whether the list of commits was read, which a commit without writes extends too.
    pub has_read_log: bool,
    /// The scans by which queries have read the last primary key column of a table, if it is an integer.
    key_scans: BTreeMap<TableId, TableReads>,
    /// For each column of a table with a CHECK constraint, the keys of the rows in which an update has changed it.
    changed_keys: BTreeMap<(TableId, ColumnId), RangeSet>,
    /// The columns on which the rows that the client has received depend.
    pub(crate) returned_columns: BTreeSet<(TableId, ColumnId)>,
}

impl ReadSet {
    /// Returns the set that covers `columns` in all rows.
    pub(crate) fn from_whole_tables(columns: &ColumnReads) -> Self {
        let cover_table = |(&table, columns): (&TableId, &BTreeSet<ColumnId>)| {
            let scans = vec![Scan::from_prefix(&[], columns.iter().copied())];
            (table, TableReads { scans, ..TableReads::default() })
        };
        Self { tables: columns.iter().map(cover_table).collect(), ..Self::default() }
    }

    /// Records a read of all columns in the rows of `table` whose primary keys start with `prefix`.
    pub fn record_whole_rows(&mut self, table: &TableSchema, prefix: &[u8]) {
        let scan = Scan::from_prefix(prefix, table.columns.iter().map(|column| column.id));
        self.tables.entry(table.id).or_default().add_scan(scan);
    }

    /// Records a dependency on every write to the rows of `table` whose primary keys start with `prefix`.
    /// It reveals no cell, so a claim checks it, but no later statement counts it as a read of a cell.
    pub fn record_row_versions(&mut self, table: &TableSchema, prefix: &[u8]) {
        let keys = Scan::from_prefix(prefix, []).keys;
        self.tables.entry(table.id).or_default().record_row_versions(table, keys);
    }

    /// Records what the constraints read when the row `key` of `table` changes from `before` to `after`.
    /// The merge repeats those checks, but not for a write that fails or is rolled back.
    pub(crate) fn record_constraint_checks(
        &mut self,
        schema: &Schema,
        table: &TableSchema,
        key: &Key,
        (before, after): (Option<&Row>, Option<&Row>),
    ) {
        self.record_row_versions(table, key);
        self.record_constraint_searches(schema, table, (before, after), true);
    }

    /// Records the searches for other rows that the constraints make when a row of `table` changes from
    /// `before` to `after`. Those for its children are omitted unless `includes_children`.
    pub(crate) fn record_constraint_searches(
        &mut self,
        schema: &Schema,
        table: &TableSchema,
        (before, after): (Option<&Row>, Option<&Row>),
        includes_children: bool,
    ) {
        let mut record_search = |row: Option<&Row>, own: &[ColumnId], other, columns: &[_]| {
            if table.has_changed_cells(own, before, after)
                && let Some(cells) = row.and_then(|row| table.select_non_null_cells(own, row))
            {
                let scan = match schema.get_table(other) {
                    Some(other) if other.primary_key == columns => {
                        Scan::from_prefix(&Key::from_values(cells), [])
                    }
                    _ => Scan::from_cells(columns, cells),
                };
                let reads = self.tables.entry(other).or_default();
                reads.add_scan(Scan { is_assignment: true, ..scan });
            }
        };
        for index in table.indexes.iter().filter(|index| index.is_unique) {
            record_search(after, &index.columns, table.id, &index.columns);
        }
        for key in &table.foreign_keys {
            record_search(after, &key.columns, key.parent_table, &key.parent_columns);
        }
        for (child, key) in schema.list_references_to(table.id).filter(|_| includes_children) {
            record_search(before, &key.parent_columns, child.id, &key.columns);
        }
    }

    /// Records the columns that differ between `before` and `after`, two states of the row `key` of `table`.
    pub(crate) fn record_changed_cells(
        &mut self,
        table: &TableSchema,
        key: &Key,
        (before, after): (&Row, &Row),
    ) {
        for (column, (old, new)) in table.columns.iter().zip(before.iter().zip(after)) {
            if old != new {
                let keys = self.changed_keys.entry((table.id, column.id)).or_default();
                keys.add_range(KeyRange::from_encoded_prefix(key));
            }
        }
    }

    /// Returns whether [`Self::record_changed_cells`] may have recorded one of `columns` for the row `key`.
    pub(crate) fn has_changed_cells(
        &self,
        table: TableId,
        key: &Key,
        columns: &[ColumnId],
    ) -> bool {
        let mut sets = columns.iter().filter_map(|&column| self.changed_keys.get(&(table, column)));
        sets.any(|keys| keys.contains_key(key))
    }

    /// Must precede a rollback from `current` to `saved`. The client has learned that the writes in
    /// between pass their constraints.
    pub fn record_rollback(
        &mut self,
        nodes: &NodeStore,
        saved: &Snapshot,
        current: &Snapshot,
    ) -> Result<(), SqlError> {
        let schema = &saved.schema;
        for table in schema.tables.values() {
            let is_comparable = current.schema.get_table(table.id) == Some(table);
            let changes = is_comparable.then(|| saved.diff_table(nodes, table, current));
            let changes = changes.into_iter().flatten().take(MAX_RANGE_COUNT + 1);
            let changes = changes.collect::<Result<Vec<_>, _>>()?;
            if is_comparable && changes.len() <= MAX_RANGE_COUNT {
                for change in &changes {
                    let rows = (change.before.as_ref(), change.after.as_ref());
                    self.record_constraint_checks(schema, table, &change.key, rows);
                }
                continue;
            }
            let parents = table.foreign_keys.iter().map(|key| key.parent_table);
            let children = schema.list_references_to(table.id).map(|(child, _)| child);
            let related = parents.filter_map(|id| schema.get_table(id)).chain(children);
            related.chain([table]).for_each(|it| self.record_row_versions(it, &[]));
        }
        Ok(())
    }

    /// Records that the client receives rows that depend on `columns`.
    pub(crate) fn record_returned_columns(&mut self, columns: &ColumnReads) {
        for (&table, columns) in columns {
            self.returned_columns.extend(columns.iter().map(|&column| (table, column)));
        }
    }

    /// Records that a query made these reads, so that its client can compute keys from them.
    pub(crate) fn record_key_scans(&mut self, schema: &Schema) {
        for (&id, reads) in &self.tables {
            let Some(table) = schema.get_table(id) else { continue };
            let column = table.primary_key.last().and_then(|&id| table.get_column(id));
            let Some(column) = column.filter(|it| it.column_type == ColumnType::Integer) else {
                continue;
            };
            for scan in reads.scans.iter().filter(|scan| scan.columns.contains(&column.id)) {
                self.key_scans.entry(id).or_default().add_scan(scan.clone());
            }
        }
    }

    /// Returns whether a query has searched for the key of the new `row` and for all greater numbers
    /// in its last column, as `max(id)` does.
    pub(crate) fn has_searched_greater_keys(
        &self,
        table: &TableSchema,
        key: &Key,
        row: &Row,
    ) -> bool {
        let Some(reads) = self.key_scans.get(&table.id) else { return false };
        let Some(index) = table.get_column_indexes(&table.primary_key).last() else { return false };
        let mut greatest = row.clone();
        greatest[index] = Value::Integer(i64::MAX);
        matches!(row[index], Value::Integer(_))
            && reads.scans.iter().any(|scan| {
                scan.covers_row(table, key, row)
                    && scan.covers_row(table, &table.encode_key(&greatest), &greatest)
            })
    }

    /// Adds the reads of `other`.
    pub(crate) fn merge(&mut self, other: Self) {
        self.has_read_log |= other.has_read_log;
        self.returned_columns.extend(other.returned_columns);
        for (column, keys) in other.changed_keys {
            self.changed_keys.entry(column).or_default().extend(keys.into_ranges());
        }
        for (table, added) in other.key_scans {
            let reads = self.key_scans.entry(table).or_default();
            added.scans.into_iter().for_each(|scan| reads.add_scan(scan));
        }
        if let Some((cells, added)) = self.assigned_cells.as_mut().zip(other.assigned_cells) {
            for (row, columns) in added {
                cells.entry(row).or_default().extend(columns);
            }
        }
        for (table, added) in other.tables {
            let reads = self.tables.entry(table).or_default();
            added.scans.into_iter().for_each(|scan| reads.add_scan(scan));
            reads.written_keys.extend(added.written_keys.into_ranges());
        }
    }
}
