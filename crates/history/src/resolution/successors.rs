//! Finds the row and the columns that a moved row has become.
//!
//! A `moved` conflict names all current copies of the row's source. They include the row's siblings,
//! which a migration had already made of that source. The lineage of single rows may be released, so
//! this relies on the steps of the migrations and on the base that the writer had.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{ColumnId, Key, RowId, SchemaVersion, TableId, TableSchema};
use itertools::Itertools;

use super::{ConflictedMerge, Side};
use crate::Result;

pub(super) struct Successors<'a> {
    merge: &'a ConflictedMerge<'a>,
    version: SchemaVersion,
    /// The side that wrote the rows under their old keys.
    writer: Side,
    /// For each table, up to two keys that the writer's base has and the merged base lacks.
    removed_keys: BTreeMap<TableId, Vec<Key>>,
}

impl<'a> Successors<'a> {
    pub fn new(merge: &'a ConflictedMerge, version: SchemaVersion, writer: Side) -> Self {
        Self { merge, version, writer, removed_keys: BTreeMap::new() }
    }

    /// Returns the one of `targets` that `row` has become, unless it could be a sibling.
    pub fn find_row<'t>(&mut self, row: &RowId, targets: &'t [RowId]) -> Result<Option<&'t RowId>> {
        if let Ok(target) = targets.iter().filter(|it| it.table == row.table).exactly_one()
            && !self.can_hold_siblings(row.table)?
        {
            return Ok(Some(target));
        }
        let branch = self.merge.get_side_branch(self.writer);
        let Some(old) = branch.and_then(|branch| branch.versions.get(&self.version)) else {
            return Ok(None);
        };
        let (nodes, mut added) = (self.merge.history.get_nodes(), Vec::new());
        for target in targets {
            if !old.get_base_tree(target.table).contains_key(nodes, &target.key)? {
                added.push(target);
            }
        }
        let [target] = added[..] else { return Ok(None) };
        let removed_keys = match self.removed_keys.entry(target.table) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let [old_base, base] = [old, self.merge.merged.get_state(self.version)?]
                    .map(|state| state.get_base_tree(target.table));
                let removed = old_base.diff(nodes, &base).filter_ok(|it| it.after.is_none());
                entry.insert(removed.map_ok(|it| Key::from_slice(&it.key)).take(2).try_collect()?)
            }
        };
        // Any other removed row could be a sibling that has moved to `target`.
        let is_row = |key: &Key| target.table == row.table && *key == row.key;
        Ok(removed_keys.iter().all(is_row).then_some(target))
    }

    /// Returns the index of the one column of `target` that corresponds to column `index` of `table`.
    pub fn find_column(
        &self,
        table: &TableSchema,
        index: usize,
        target: &TableSchema,
    ) -> Result<Option<usize>> {
        if table.id == target.id {
            return Ok(Some(index));
        }
        let (column, mut indexes) = (&table.columns[index], Vec::new());
        for (index, other) in target.columns.iter().enumerate() {
            if !target.is_key_column(index)
                && (other.column_type, other.merge_rule) == (column.column_type, column.merge_rule)
                && self.have_common_source([(table.id, column.id), (target.id, other.id)])?
            {
                indexes.push(index);
            }
        }
        Ok(indexes.into_iter().exactly_one().ok())
    }

    /// Returns whether the migrations can copy one row into `table` more than once.
    fn can_hold_siblings(&self, table: TableId) -> Result<bool> {
        let mut tables = BTreeSet::from([table]);
        for version in (2..=self.version.0).rev().map(SchemaVersion) {
            let record = self.merge.history.get_record(self.merge.merged, version)?;
            match record.lineage_map.find_distinct_source_tables(tables) {
                Some(sources) => tables = sources,
                None => return Ok(true),
            }
        }
        Ok(false)
    }

    /// Returns whether both `columns` are copies of one column of an older version.
    fn have_common_source(&self, columns: [(TableId, ColumnId); 2]) -> Result<bool> {
        let mut sources = columns.map(|column| BTreeSet::from([column]));
        for version in (2..=self.version.0).rev().map(SchemaVersion) {
            let record = self.merge.history.get_record(self.merge.merged, version)?;
            sources = sources.map(|it| record.lineage_map.trace_columns(it).unwrap_or_default());
            if !sources[0].is_disjoint(&sources[1]) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
