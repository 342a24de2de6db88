//! What the checks of a merged head share. They decide whether commits are accepted, and change no row.

use anabranch_table::{Key, Snapshot, TableId, TableSchema};
use anabranch_tree::Tree;
use itertools::Itertools;

use super::amended::list_amended_writes;
use super::cell::DecodedWrite;
use super::row::RowMerger;
use super::window::scan_long_window;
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

    /// Visits the keys of `table` that the incoming commits write and, with `includes_logged`, those that
    /// the commits in the log write. A written row can equal its base row.
    pub fn visit_written_keys(
        &self,
        table: TableId,
        includes_logged: bool,
        mut visit: impl FnMut(Key) -> Result<()>,
    ) -> Result<()> {
        let &RowMerger { history, branch, reader, version, .. } = self.rows;
        let (mut window, mut key_trees) = match includes_logged {
            true => scan_long_window(history, reader, version, branch.get_first_position(version))?,
            false => Default::default(),
        };
        window.add_entry(self.entry, version);
        let mut trees = Vec::from_iter(key_trees.remove(&table).map(|it| (Tree::default(), it)));
        for (_, write) in window.bulk_writes.into_iter().filter(|it| it.0 == table) {
            trees.extend(write.list_key_trees().map(|keys| (Tree::default(), keys.clone())));
            trees.push((write.before, write.after));
        }
        for (before, after) in trees {
            for difference in before.diff(reader.nodes, &after) {
                visit(Key(difference?.key))?;
            }
        }
        let keys = window.rows.into_iter().filter(|row| row.table == table).map(|row| row.key);
        keys.unique().try_for_each(visit)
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
