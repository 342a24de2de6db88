//! Keeps snapshot isolation for a transaction that takes the clone's lock before its end.
//!
//! From then on its rows include what others have committed since it began. If it has read none of
//! that, it is as if it had begun later. Otherwise no later statement may depend on those changes.

use std::collections::BTreeMap;

use anabranch_sql::{ReadSet, Scan};
use anabranch_table::{RowChange, Snapshot, TableId, TableSchema};
use anabranch_tree::NodeStore;
use itertools::Itertools;

use super::moved_rows::check_holders;
use super::transaction::BATCH_ROW_COUNT;
use crate::{Error, Result};

/// The number of changes of one table above which all its rows count as changed.
const MAX_CHANGE_COUNT: usize = 10_000;

/// What other transactions have committed between the start of one and its lock.
pub(super) struct ConcurrentChanges {
    start: Snapshot,
    /// `None` for a table with too many changes.
    tables: BTreeMap<TableId, Option<Vec<RowChange>>>,
}

impl ConcurrentChanges {
    /// Returns the changes from `start` to `current`, unless `reads` covers none of them.
    pub fn find(
        nodes: &NodeStore,
        start: Snapshot,
        current: &Snapshot,
        reads: &ReadSet,
    ) -> Result<Option<Self>> {
        let mut tables = BTreeMap::new();
        for table in start.schema.tables.values() {
            let changes = start.diff_table(nodes, table, current).take(MAX_CHANGE_COUNT + 1);
            let changes: Vec<_> = changes.try_collect()?;
            if !changes.is_empty() {
                tables.insert(table.id, Some(changes).filter(|it| it.len() <= MAX_CHANGE_COUNT));
            }
        }
        let changes = Self { start, tables };
        Ok(changes.check_reads(current, reads, false).is_err().then_some(changes))
    }

    /// Fails if a statement on `rows` with `reads` has met a change. One that `is_write` depends on
    /// whole rows, and any other on the columns that it read.
    pub fn check_reads(&self, rows: &Snapshot, reads: &ReadSet, is_write: bool) -> Result<()> {
        // DDL can change the keys that the scans refer to.
        let has_same_schema = rows.schema.chain_hash == self.start.schema.chain_hash;
        for (id, changes) in &self.tables {
            let Some(reads) = reads.tables.get(id) else { continue };
            let table = self.start.schema.require_table(*id)?;
            let is_read = |change: &RowChange| {
                reads.scans.iter().any(|scan| depends_on_change(table, scan, change, is_write))
            };
            if changes.as_ref().is_none_or(|it| !has_same_schema || it.iter().any(is_read)) {
                let message = format!("another transaction changed rows of {}", table.name);
                return Err(Error::Serialization(message));
            }
        }
        Ok(())
    }

    /// Fails if the statement that turned `before` into `after` adds a reference to a changed row.
    pub fn check_references(
        &self,
        nodes: &NodeStore,
        before: &Snapshot,
        after: &Snapshot,
    ) -> Result<()> {
        for table in after.schema.tables.values() {
            if !table.foreign_keys.iter().any(|key| self.tables.contains_key(&key.parent_table)) {
                continue;
            }
            for batch in &before.diff_table(nodes, table, after).chunks(BATCH_ROW_COUNT) {
                let batch: Vec<RowChange> = batch.try_collect()?;
                check_holders([nodes; 2], [before; 2], table, &batch, |row| {
                    Ok(self.tables.get(&row.table).is_some_and(|changes| {
                        let find =
                            |it: &Vec<RowChange>| it.binary_search_by(|it| it.key.cmp(&row.key));
                        changes.as_ref().is_none_or(|it| find(it).is_ok())
                    }))
                })?;
            }
        }
        Ok(())
    }
}

fn depends_on_change(table: &TableSchema, scan: &Scan, change: &RowChange, is_write: bool) -> bool {
    let covers_row = |row| scan.covers_row(table, &change.key, row);
    change.before.iter().chain(&change.after).any(covers_row)
        && (is_write || change.affects_columns(table, &scan.columns.iter().copied().collect_vec()))
}
