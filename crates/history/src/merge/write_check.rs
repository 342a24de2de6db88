//! What the checks of a merged head share. They decide whether commits are accepted, and change no row.

use anabranch_table::{Key, Snapshot, TableId, TableSchema};
use anabranch_tree::LayeredTree;
use itertools::Itertools;

use super::amended::list_amended_writes;
use super::cell::DecodedWrite;
use super::row::RowMerger;
use super::window::Window;
use crate::stamp::Stamp;
use crate::{Entry, Result};

/// Checks the writes of the version of `rows`.
pub(super) struct WriteCheck<'a> {
    pub rows: &'a RowMerger<'a>,
    pub entry: &'a Entry,
    /// The merged rows, which have no conflict.
    pub head: &'a Snapshot,
    pub max_conflict_count: usize,
}

impl WriteCheck<'_> {
    /// If the author of an incoming write may have missed a write to an older version, returns a
    /// position below which all those authors had every commit.
    pub fn find_unseen_position(&self) -> Option<u64> {
        let writers = self.entry.commits.iter().filter(|accepted| {
            accepted
                .commit
                .changesets
                .iter()
                .any(|changeset| changeset.version == self.rows.version)
        });
        let prefix = writers.map(|accepted| accepted.ancestors.get_prefix()).min();
        prefix.filter(|&prefix| prefix < self.rows.older_write_end_position)
    }

    /// Visits the keys of `table` that the incoming commits write and, with `includes_logged`, those
    /// that the commits in the log have changed.
    pub fn visit_written_keys(
        &self,
        table: TableId,
        includes_logged: bool,
        mut visit: impl FnMut(Key) -> Result<()>,
    ) -> Result<()> {
        let (reader, mut incoming) = (self.rows.reader, Window::default());
        incoming.add_entry(self.entry, self.rows.version);
        let bulk_writes = incoming.bulk_writes.into_iter().filter(|it| it.0 == table);
        let mut trees = bulk_writes.map(|(_, it)| (it.before, it.after.into())).collect_vec();
        let version = self.rows.version;
        if let Some(state) = reader.branch.versions.get(&version).filter(|_| includes_logged) {
            trees.push((state.get_base_tree(table), state.get_head_tree(table)));
            // A logged delete of an absent row shows only when that row returns to the base.
            let base = self.rows.branch.get_state(version)?.get_base_tree(table);
            trees.push((base, self.head.get_rows_tree(table)));
        }
        for (before, after) in trees {
            for difference in LayeredTree::from(before).diff(reader.nodes, &after) {
                visit(Key(difference?.key))?;
            }
        }
        incoming
            .rows
            .into_iter()
            .filter(|row| row.table == table)
            .try_for_each(|row| visit(row.key))
    }

    /// Returns whether a remote branch that is being merged has accepted the commit `cause` together with
    /// `write`, while that was in effect.
    pub fn is_acknowledged(&self, cause: &Stamp, write: TableWrite) -> Result<bool> {
        Ok(self.find_accepting_header(write)?.is_some_and(|header| header.includes(cause)))
    }

    /// Returns the last header of a remote branch that is being merged, if that branch has accepted `write`
    /// and has the writes to its row with their present status.
    pub fn find_accepting_header(&self, (table, write): TableWrite) -> Result<Option<Stamp>> {
        let (version, author) = (self.rows.version, &write.stamp);
        let headers = self.entry.list_stamped_commits().filter(|(stamp, commit)| {
            commit.is_header() && commit.schema_version >= version && stamp.includes(author)
        });
        let Some((header, _)) = headers.last() else { return Ok(None) };
        let amended = list_amended_writes(
            self.rows.reader,
            version,
            table,
            &write.write.key,
            author.position,
        )?;
        let is_stale = amended.iter().any(|it| it.is_stale_in_view(|stamp| header.includes(stamp)));
        Ok((!is_stale).then_some(header))
    }
}

/// A write to the merged version, with its table.
pub(super) type TableWrite<'a> = (&'a TableSchema, &'a DecodedWrite);
