//! Reads the writes to the keys that a row had at older versions, in an author's view and in the merged rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_migrate::Source;
use anabranch_table::{ColumnId, RowId, SchemaVersion};
use itertools::Itertools;

use super::key_check::list_removals;
use super::path::PathReader;
use super::target_history::{KeyHistory, TargetWrite};
use crate::merge::cell::DecodedWrite;
use crate::merge::inheritance::list_observed_sources;
use crate::merge::row::RowMerger;
use crate::stamp::Stamp;
use crate::{Result, WriteTarget};

/// How the row under a key differs from the one that an author had, from the least to the most.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum RowChange {
    None,
    /// Only inserts were added. They are equal to the author's row, if there was one.
    Inserted,
    /// The row was deleted, and no write was discarded.
    Deleted,
    Replaced,
}

impl RowChange {
    fn combine(self, other: Self) -> Self {
        if self == other || self.min(other) == Self::None {
            self.max(other)
        } else {
            Self::Replaced
        }
    }
}

/// A key that a row had at an older version.
#[derive(Clone)]
pub(super) struct OlderKey {
    pub key: WriteTarget,
    /// Pairs of a column of the present row and of the column of this key that it continues.
    pub columns: Vec<(ColumnId, ColumnId)>,
    pub history: Arc<KeyHistory>,
}

impl OlderKey {
    /// Returns the column of the present row that the cell `write` reaches.
    pub fn find_column(&self, write: &TargetWrite) -> Option<ColumnId> {
        self.columns.iter().find(|it| Some(it.1) == write.column).map(|it| it.0)
    }

    /// Returns the writes to the key that are in effect either now or for the author `stamp`.
    pub fn list_changed_key_writes(&self, stamp: &Stamp) -> Vec<TargetWrite<'_>> {
        let writes = self.history.list_key_writes();
        writes.filter(|it| it.is_effective() != it.is_effective_for(stamp)).collect()
    }

    /// Returns the updates of the last row that had the key, in effect or not.
    pub fn list_updates(&self) -> impl Iterator<Item = TargetWrite<'_>> {
        let key_writes = self.history.list_key_writes().filter(TargetWrite::is_effective);
        let removals = list_removals(&key_writes.collect_vec());
        let updates = self.history.list_cell_writes();
        updates.filter(move |it| removals.iter().all(|by| by.is_effective_for(it.get_stamp())))
    }

    fn get_change(&self, stamp: &Stamp) -> RowChange {
        let classify = |it: &TargetWrite| match it.write.is_delete() {
            _ if !it.is_effective() || it.write.is_key_change() => RowChange::Replaced,
            true => RowChange::Deleted,
            false if it.write.is_row_removal() => RowChange::Replaced,
            false => RowChange::Inserted,
        };
        let writes = self.list_changed_key_writes(stamp);
        // What follows the delete of a row concerns other rows.
        let is_deleted =
            writes.first().is_some_and(|it| it.write.is_row_removal() && !it.write.is_key_change());
        if is_deleted && writes.iter().all(TargetWrite::is_effective) {
            return RowChange::Deleted;
        }
        writes.iter().map(classify).fold(RowChange::None, RowChange::combine)
    }
}

/// Reads the older keys of one row, each once.
pub(super) struct OlderKeyReader<'a> {
    rows: &'a RowMerger<'a>,
    first_position: u64,
    histories: BTreeMap<WriteTarget, Arc<KeyHistory>>,
}

impl<'a> OlderKeyReader<'a> {
    pub fn new(rows: &'a RowMerger<'a>, first_position: u64) -> Self {
        Self { rows, first_position, histories: BTreeMap::new() }
    }

    /// Returns the key `source` from which the migration to the version of `newer` has made that row.
    /// `sources` are the present ones of that row.
    fn read_source(
        &mut self,
        newer: &OlderKey,
        source: RowId,
        sources: &[Source],
    ) -> Result<OlderKey> {
        let RowMerger { history, branch, .. } = *self.rows;
        let (version, table) = (newer.key.version, newer.key.row.table);
        let lineage_map = &history.get_record(branch, version)?.lineage_map;
        let continue_column = |&(present, column): &(ColumnId, ColumnId)| {
            // The rows of one table can be copies of different columns, as in a union.
            let mut pairs =
                sources.iter().filter(|it| it.row == source).flat_map(|it| &it.copied_columns);
            let copied = (pairs.find(|it| it.0 == column).map(|it| it.1))
                .or_else(|| lineage_map.find_copied_column(table, column, source.table));
            Some((present, copied.or((source.table == table).then_some(column))?))
        };
        let columns = newer.columns.iter().filter_map(continue_column).collect();
        let key = WriteTarget::from_key(SchemaVersion(version.0 - 1), source);
        if !self.histories.contains_key(&key) {
            let mut read = KeyHistory::default();
            if self.first_position < self.rows.older_write_end_position {
                read = self.rows.get_writes().read_key_for_guard(&key, self.first_position)?;
                read.writes.retain(|write| !write.is_provisional());
            }
            self.histories.insert(key.clone(), Arc::new(read));
        }
        Ok(OlderKey { history: self.histories[&key].clone(), key, columns })
    }

    /// Adds to `path` the keys that the author of `write` had underneath `newer`, and returns how their
    /// row has changed. A row that collapses several is the same while one of them remains. Any of
    /// several identical rows may be the source, unless its rank tells.
    pub fn trace_seen_row(
        &mut self,
        write: &DecodedWrite,
        newer: &OlderKey,
        path: &mut Vec<OlderKey>,
    ) -> Result<RowChange> {
        let (WriteTarget { version, row, .. }, mut changes) = (&newer.key, Vec::new());
        let sources = self.rows.get_lineage().list_sources(*version, row)?;
        let mut seen_sources = list_observed_sources(self.rows, write, *version, row)?;
        let mut origins = write.list_origins().filter(|it| it.version == *version);
        let is_one_of_identical = origins.any(|it| it.target == *row && it.is_one_of_identical);
        if is_one_of_identical {
            let exact = self.rows.find_source_of_equal_rank(
                *version,
                row,
                &seen_sources.iter().collect_vec(),
            )?;
            seen_sources = exact.map_or(seen_sources, |source| vec![source]);
        }
        for source in seen_sources {
            let source = self.read_source(newer, source, &sources)?;
            path.push(source.clone());
            let mut older = self.trace_seen_row(write, &source, path)?;
            // A key can have had a row at an older version that the author's row does not come from.
            if older > RowChange::Inserted
                && self.rows.is_independent_row(write, source.key.version, &source.key.row)?
                && !self.has_lost_joined_insert(write, &source.key)?
            {
                older = RowChange::None;
            }
            let is_added = |it: &TargetWrite| it.is_effective() && !it.write.is_key_change();
            changes.push(match older {
                RowChange::Deleted
                    if source.list_changed_key_writes(&write.stamp).iter().all(is_added) =>
                {
                    older
                }
                _ => source.get_change(&write.stamp).combine(older),
            });
        }
        let change = if is_one_of_identical { changes.iter().max() } else { changes.iter().min() };
        Ok(change.copied().unwrap_or(RowChange::None))
    }

    fn has_lost_joined_insert(&self, write: &DecodedWrite, key: &WriteTarget) -> Result<bool> {
        let (retired_sources, origins) =
            (&Default::default(), write.list_origins().cloned().collect_vec());
        let paths = PathReader::for_author(self.rows, retired_sources, &write.stamp);
        paths
            .has_lost_joined_insert(key.version, &key.row, &origins, &|it| write.stamp.includes(it))
    }

    /// Adds to `path` the keys from which the base row `newer` comes now.
    pub fn trace_base_row(&mut self, newer: &OlderKey, path: &mut Vec<OlderKey>) -> Result<()> {
        let WriteTarget { version, row, .. } = &newer.key;
        if let Some(state) = self.rows.branch.versions.get(version)
            && !state.get_base_tree(row.table).contains_key(self.rows.reader.nodes, &row.key)?
        {
            return Ok(());
        }
        let sources = self.rows.get_lineage().list_sources(*version, row)?;
        for source in self.rows.list_exact_sources(*version, row)? {
            let source = self.read_source(newer, source, &sources)?;
            path.push(source.clone());
            self.trace_base_row(&source, path)?;
        }
        Ok(())
    }
}

impl RowMerger<'_> {
    /// Returns the cells of older versions that `column` of the base row `key` continues.
    pub(in crate::merge) fn list_older_cells(
        &self,
        key: &WriteTarget,
        column: ColumnId,
    ) -> Result<Vec<WriteTarget>> {
        let mut reader = OlderKeyReader::new(self, u64::MAX);
        let (columns, mut path) = (vec![(column, column)], Vec::new());
        reader.trace_base_row(
            &OlderKey { key: key.clone(), columns, history: Arc::default() },
            &mut path,
        )?;
        Ok(path
            .iter()
            .filter_map(|it| Some(it.key.with_column(Some(it.columns.first()?.1))))
            .collect())
    }
}
