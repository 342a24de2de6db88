//! Lists what the end of the log wrote. Only merges of very many rows need this; the others ask
//! the timeline about single rows.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{ColumnId, RowId, Schema, SchemaVersion, TableId};
use anabranch_tree::{Edit, NodeStore, Tree, persist_trees};
use itertools::Itertools;

use super::PreparedMerge;
use crate::effect::RedirectScope;
use crate::omitted_write::WriteSummary;
use crate::timeline::TimelineReader;
use crate::{
    AcceptedCommit, Branch, BulkWrite, Changeset, Commit, Entry, History, Result, RowWrite,
    TableWrites,
};

/// A long window lists at most this many times the rows of the largest write that is not a bulk write.
const SPILL_FACTOR: usize = 50;

pub(super) type BulkWrites = Vec<(TableId, BulkWrite)>;

/// What the commits from some position on wrote or amended at one version.
#[derive(Default)]
pub(super) struct Window {
    /// One element for each listed write.
    pub rows: Vec<RowId>,
    pub bulk_writes: BulkWrites,
    pub has_older_writes: bool,
}

impl Window {
    pub fn add_entry(&mut self, entry: &Entry, version: SchemaVersion) {
        self.add_selected_tables(entry, version, |_| true);
    }

    fn add_selected_tables(
        &mut self,
        entry: &Entry,
        version: SchemaVersion,
        is_selected: impl Fn(TableId) -> bool,
    ) {
        for changeset in
            entry.commits.iter().flat_map(|accepted| accepted.commit.list_affected_changesets())
        {
            self.has_older_writes |= changeset.version < version;
            if changeset.version != version {
                continue;
            }
            for &(table, ref writes) in changeset.tables.iter().filter(|it| is_selected(it.0)) {
                match writes {
                    TableWrites::Rows(writes) => self
                        .rows
                        .extend(writes.iter().map(|write| RowId { table, key: write.key.clone() })),
                    TableWrites::Bulk(write) => self.bulk_writes.push((table, write.clone())),
                }
            }
        }
    }
}

/// The rows that the commits from some position on have written or amended, once for each listed write.
#[derive(Default)]
pub(super) struct WrittenRows {
    pub rows: Vec<RowId>,
    /// Those of `rows` whose write can change a reference or its parent. The others are ordinary updates of
    /// columns that belong to neither end of a foreign key.
    pub reference_rows: Vec<RowId>,
}

/// Returns `false` if `write`, which `commit` makes or amends, is an ordinary update outside `columns`.
pub(super) fn may_change_reference(
    commit: &Commit,
    write: &RowWrite,
    columns: &[ColumnId],
) -> bool {
    !commit.amendments.is_empty()
        || !write.is_cell_edit()
        || WriteSummary::from_delta(&write.delta).may_write(columns)
}

/// Returns the rows that the branch's entries wrote at the version of `schema`, from the one that has
/// `first_position`.
pub(super) fn list_written_rows(
    reader: &TimelineReader,
    schema: &Schema,
    first_position: u64,
) -> Result<WrittenRows> {
    let mut reference_columns = BTreeMap::<TableId, Vec<ColumnId>>::new();
    for table in schema.tables.values() {
        for key in &table.foreign_keys {
            reference_columns.entry(table.id).or_default().extend(&key.columns);
            reference_columns.entry(key.parent_table).or_default().extend(&key.parent_columns);
        }
    }
    let mut written = WrittenRows::default();
    visit_entries(reader.nodes, reader.branch, first_position, |entry| {
        for AcceptedCommit { commit, .. } in &entry.commits {
            let changesets = commit.list_affected_changesets();
            let changesets = changesets.filter(|it| it.version == schema.version);
            for (row, write) in changesets.flat_map(Changeset::list_row_writes) {
                if let Some(columns) = reference_columns.get(&row.table)
                    && may_change_reference(commit, write, columns)
                {
                    written.reference_rows.push(row.clone());
                }
                written.rows.push(row);
            }
        }
    })?;
    Ok(written)
}

/// Returns what the branch's entries wrote at `version`, from the one that has `first_position`, in bounded
/// memory. The rows that the window does not list are the keys of the returned trees, which are written
/// without a sync.
pub(super) fn scan_long_window(
    history: &History,
    reader: &TimelineReader,
    version: SchemaVersion,
    first_position: u64,
) -> Result<(Window, BTreeMap<TableId, Tree>)> {
    scan_selected_tables(history, reader, version, first_position, |_| true)
}

/// Like [`scan_long_window`], for the tables that `is_selected` accepts.
pub(super) fn scan_selected_tables(
    history: &History,
    reader: &TimelineReader,
    version: SchemaVersion,
    first_position: u64,
    is_selected: impl Fn(TableId) -> bool,
) -> Result<(Window, BTreeMap<TableId, Tree>)> {
    let (nodes, branch) = (reader.nodes, reader.branch);
    let (mut window, mut key_trees) = (Window::default(), BTreeMap::<TableId, Tree>::new());
    for entry in list_entries(nodes, branch, first_position)? {
        window.add_selected_tables(&entry?, version, &is_selected);
        if window.rows.len() > history.bulk_row_count.saturating_mul(SPILL_FACTOR) {
            let rows = BTreeSet::from_iter(window.rows.drain(..));
            for (table, rows) in &rows.into_iter().chunk_by(|row| row.table) {
                let edits = rows.map(|row| Edit::put(row.key.0, "")).collect_vec();
                let keys = key_trees.entry(table).or_default().apply(nodes, &edits)?;
                persist_trees(nodes, [&keys])?;
                key_trees.insert(table, keys.to_stored());
            }
        }
    }
    Ok((window, key_trees))
}

/// Visits the entries of `branch` backward, down to the one that has `first_position`.
pub(crate) fn visit_entries(
    nodes: &NodeStore,
    branch: &Branch,
    first_position: u64,
    mut visit: impl FnMut(&Entry),
) -> Result<()> {
    list_entries(nodes, branch, first_position)?.try_for_each(|entry| entry.map(|it| visit(&it)))
}

pub(super) fn list_entries<'a>(
    nodes: &NodeStore,
    branch: &'a Branch,
    first_position: u64,
) -> Result<impl Iterator<Item = Result<Entry>> + use<'a>> {
    let (mut entries, mut position) =
        (branch.read_history(nodes, branch.tip.index)?, branch.end_position);
    Ok(std::iter::from_fn(move || {
        let entry = (position > first_position).then(|| entries.next())??;
        Some(entry.inspect(|entry| position = entry.first_position))
    }))
}

impl PreparedMerge {
    /// Returns whether this merged the commits of `entry` into an earlier state of `branch` that has
    /// the same versions.
    pub(super) fn is_usable(
        &self,
        nodes: &NodeStore,
        branch: &Branch,
        entry: &Entry,
    ) -> Result<bool> {
        let (prepared, prepared_branch) = (&self.merged.entry, &self.merged.branch);
        let list_ids = |entry: &Entry| -> Vec<_> {
            entry.commits.iter().map(|accepted| accepted.commit.id()).collect()
        };
        Ok(list_ids(prepared) == list_ids(entry)
            && !prepared.effects.is_empty()
            && prepared
                .effects
                .iter()
                .flat_map(|it| &it.base)
                .flat_map(|it| &it.redirects)
                .all(|it| it.key.is_some() || it.scope == RedirectScope::Confirmed)
            && entry.upgrades.is_empty()
            && prepared_branch.chain == branch.chain
            && prepared_branch.first_live_version == branch.first_live_version
            && branch.contains_entry(nodes, &prepared.previous)?)
    }
}
