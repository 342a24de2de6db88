//! Lists what the end of the log wrote. Only merges of very many rows need this; the others ask
//! the timeline about single rows.

use anabranch_table::{RowId, SchemaVersion, TableId};
use anabranch_tree::NodeStore;

use super::PreparedMerge;
use crate::timeline::TimelineReader;
use crate::{Branch, BulkWrite, Entry, Result, TableWrites};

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
        for changeset in
            entry.commits.iter().flat_map(|accepted| accepted.commit.list_affected_changesets())
        {
            self.has_older_writes |= changeset.version < version;
            if changeset.version != version {
                continue;
            }
            for &(table, ref writes) in &changeset.tables {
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

/// Returns what the branch's entries wrote at `version`, from the one that has `first_position`.
pub(super) fn scan_window(
    reader: &TimelineReader,
    version: SchemaVersion,
    first_position: u64,
) -> Result<Window> {
    let mut window = Window::default();
    visit_entries(reader.nodes, reader.branch, first_position, |entry| {
        window.add_entry(entry, version)
    })?;
    Ok(window)
}

/// Visits the entries of `branch` backward, down to the one that has `first_position`.
pub(crate) fn visit_entries(
    nodes: &NodeStore,
    branch: &Branch,
    first_position: u64,
    mut visit: impl FnMut(&Entry),
) -> Result<()> {
    let mut entries = branch.read_history(nodes, branch.tip.index)?;
    let mut position = branch.end_position;
    while position > first_position
        && let Some(entry) = entries.next().transpose()?
    {
        visit(&entry);
        position = entry.first_position;
    }
    Ok(())
}

impl PreparedMerge {
    /// Returns whether this merged the commits of `entry` into an earlier state of `branch`, and
    /// only listed writes to the newest version have followed that state.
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
            && entry.upgrades.is_empty()
            && prepared_branch.chain == branch.chain
            && prepared_branch.first_live_version == branch.first_live_version
            && branch.late_end_position.max(branch.bulk_end_position) <= prepared.first_position
            && branch.contains_entry(nodes, &prepared.previous)?)
    }
}
