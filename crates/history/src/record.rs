//! Turns edited rows into a changeset, and appends a commit that has nothing to merge with.

mod operations;
mod writes;

use std::collections::{BTreeMap, BTreeSet};

use anabranch_base::encode;
use anabranch_sql::ReadLog;
use anabranch_table::{
    ColumnId, RowChange, SchemaVersion, Snapshot, TableSchema, decode_difference,
};
use anabranch_tree::{Difference, LayeredTree, Tree, persist_trees};

use crate::base_view::{BaseView, LineageView};
use crate::branch::compact_lineage;
use crate::effect::{TreeEffect, VersionEffect};
use crate::{
    AcceptedCommit, Ancestors, Branch, BulkWrite, Changeset, Commit, Entry, History, Result,
    RowWrite, TableWrites,
};

/// By default, a change of more rows than this in one table is stored as a pair of trees.
pub const BULK_ROW_COUNT: usize = 10_000;

/// A change of more bytes than this in one table is stored as a pair of trees.
pub(crate) const BULK_BYTE_COUNT: usize = 4 << 20;

/// A changeset stores further tables as pairs of trees if its lists would exceed this decoded size.
/// The remote decodes a commit whole, so the limits for one table do not suffice.
const MAX_LISTED_SIZE: usize = 32 << 20;

/// The approximate memory of a decoded row write beyond its encoded length.
pub const WRITE_OVERHEAD: usize = 320;

/// Bounds the decoded size of the lists of writes in one commit.
pub(crate) struct ListBudget {
    remaining_size: usize,
    /// A list up to this size always fits, so that small changes keep their exact reads.
    reserved_size: usize,
}

impl ListBudget {
    pub fn new(list_count: usize) -> Self {
        let reserved_size = MAX_LISTED_SIZE / 4 / list_count.max(1);
        Self { remaining_size: MAX_LISTED_SIZE, reserved_size }
    }

    /// Returns whether `writes` fit, and counts them if they do.
    pub fn try_add(&mut self, writes: &[RowWrite]) -> bool {
        let size = encode(&writes).len() + WRITE_OVERHEAD * writes.len();
        let is_fitting = size <= self.remaining_size.max(self.reserved_size);
        if is_fitting {
            self.remaining_size = self.remaining_size.saturating_sub(size);
        }
        is_fitting
    }
}

/// Returns the differences between two trees, or `None` if they are too many to list.
pub(crate) fn list_differences(
    history: &History,
    before: &LayeredTree,
    after: &LayeredTree,
) -> Result<Option<Vec<Difference>>> {
    if before.len().abs_diff(after.len()) > history.bulk_row_count as u64 {
        return Ok(None);
    }
    let (mut differences, mut byte_count) = (Vec::new(), 0);
    for (row_count, difference) in before.diff(history.get_nodes(), after).enumerate() {
        let difference = difference?;
        let values = difference.before.iter().chain(&difference.after);
        byte_count += difference.key.len() + values.map(|value| value.len()).sum::<usize>();
        if row_count >= history.bulk_row_count || byte_count > BULK_BYTE_COUNT {
            return Ok(None);
        }
        differences.push(difference);
    }
    Ok(Some(differences))
}

/// Returns the rows that differ between two primary trees, or `None` if they are too many to list.
pub(crate) fn list_row_changes(
    history: &History,
    table: &TableSchema,
    before: &LayeredTree,
    after: &LayeredTree,
) -> Result<Option<Vec<RowChange>>> {
    let Some(differences) = list_differences(history, before, after)? else { return Ok(None) };
    let changes = differences.into_iter().map(|it| decode_difference(table, it));
    Ok(Some(changes.collect::<Result<_, _>>()?))
}

/// Returns the canonical trees that stand for a change which is too large to list.
pub(crate) fn compact_pair(
    history: &History,
    before: &LayeredTree,
    after: &LayeredTree,
) -> Result<[Tree; 2]> {
    let nodes = history.get_nodes().with_write_through();
    Ok([before.compact(&nodes)?, after.compact(&nodes)?])
}

/// Returns the write that turns the primary tree `before` into `after`.
pub(crate) fn record_bulk_write(
    base: &BaseView,
    before: LayeredTree,
    after: LayeredTree,
    read_columns: Vec<ColumnId>,
) -> Result<BulkWrite> {
    let LineageView { history, branch, .. } = base.lineage;
    let is_traced =
        history.get_record(branch, base.version)?.traced_tables.contains(&base.table.id);
    let mut lineage = BTreeMap::new();
    for (&version, trees) in branch.lineage.range(..=base.version).filter(|_| is_traced) {
        lineage.insert(version, compact_lineage(history.get_nodes(), trees)?);
    }
    let [before, after] = compact_pair(history, &before, &after)?;
    let write = BulkWrite {
        is_legacy: false,
        before,
        after,
        base: base.rows.compact(&history.get_nodes().with_write_through())?,
        lineage,
        read_columns,
        key_updates: Tree::default(),
        metadata: None,
    };
    // The log stores only the root hashes of these trees.
    persist_trees(history.get_nodes(), write.list_trees())?;
    Ok(write)
}

impl History {
    /// Returns the writes that turn the head of `branch` at the version of `edited` into `edited`,
    /// or `None` if no synced row differs. `reads` describes the statements that made the edits.
    pub fn record_changeset(
        &self,
        branch: &Branch,
        edited: &Snapshot,
        reads: &ReadLog,
    ) -> Result<Option<Changeset>> {
        writes::record_changeset(self, branch, edited, reads)
    }

    /// Appends a commit that descends from every commit of `branch` and writes only the changeset
    /// that [`History::record_changeset`] returned for `edited`. The result equals that of
    /// [`History::merge`], without reading history or repeating the edits.
    pub fn append_commit(
        &self,
        branch: &Branch,
        commit: Commit,
        edited: &Snapshot,
    ) -> Result<Branch> {
        let version: SchemaVersion = branch.get_version();
        let mut branch = branch.clone();
        let mut snapshot = self.get_head(&branch)?;
        let mut head = BTreeMap::new();
        for (table, writes) in commit.changesets.iter().flat_map(|changeset| &changeset.tables) {
            let mut trees = edited.get_table_trees(*table);
            if let TableWrites::Bulk(BulkWrite { before, after, .. }) = writes {
                trees.rows = after.clone().into();
                let (before, after) = (before.clone(), after.clone());
                head.insert(*table, TreeEffect::Replace { before, after });
            }
            snapshot.set_table_trees(*table, trees);
        }
        let root_hash = snapshot.get_root_hash();
        branch.get_state_mut(version)?.head = snapshot.tables;
        let ancestors = Ancestors::from_prefix(branch.end_position);
        let mut entry = Entry::new(&branch, commit.time);
        entry.commits.push(AcceptedCommit {
            commit,
            ancestors,
            token_id: None,
            relative_sequence: Default::default(),
        });
        entry.effects.push(VersionEffect {
            version,
            root_hash,
            head,
            base: None,
            observers: BTreeSet::new(),
        });
        branch.append_entries(self.get_nodes(), &[entry])?;
        Ok(branch)
    }
}
