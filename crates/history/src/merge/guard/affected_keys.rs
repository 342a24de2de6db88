//! The keys of one version whose rows the incoming commits may have changed.

use std::collections::BTreeSet;

use anabranch_table::{ColumnId, Key, RowId, TableId, TableSchema};
use anabranch_tree::LayeredTree;

use crate::merge::rebase::RebasedRows;
use crate::merge::row::RowMerger;
use crate::merge::window::{list_entries, may_change_reference};
use crate::omitted_write::WriteSummary;
use crate::{AcceptedCommit, Entry, Result, RowDelta, TableWrites};

type KeyVisitor<'a> = &'a mut dyn FnMut(&Key) -> Result<()>;

/// Lists the keys in bounded memory, some of them more than once.
#[derive(Clone, Copy)]
pub(in crate::merge) struct AffectedKeys<'a> {
    pub rows: &'a RowMerger<'a>,
    /// Present if the merge creates or changes the version's base.
    pub migrated: Option<&'a RebasedRows>,
    /// If an earlier merge has accepted the same commits, the rows whose references or referenced values
    /// may have been written since. No other key is then listed.
    pub unchecked_rows: Option<&'a [RowId]>,
}

impl<'a> AffectedKeys<'a> {
    fn list_writes(self, entry: &Entry, table: TableId) -> impl Iterator<Item = &TableWrites> {
        let (commits, version) = (entry.commits.iter(), self.rows.version);
        let changesets = commits.flat_map(|accepted| accepted.commit.list_affected_changesets());
        let tables = changesets.filter(move |it| it.version == version).flat_map(|it| &it.tables);
        tables.filter(move |it| it.0 == table).map(|it| &it.1)
    }

    /// Returns whether keys of `table` may be listed.
    pub fn has_table(self, table: TableId) -> bool {
        match (self.unchecked_rows, self.migrated) {
            (Some(rows), _) => rows.iter().any(|row| row.table == table),
            (None, Some(rows))
                if rows.is_unbounded || rows.list_rows().any(|row| row.table == table) =>
            {
                true
            }
            (None, _) => self.list_writes(self.rows.entry, table).next().is_some(),
        }
    }

    /// Visits the keys of `table` whose structural writes or updates of `columns` at this version are
    /// made or amended.
    pub fn visit_written(
        self,
        table: &TableSchema,
        columns: &[ColumnId],
        visit: KeyVisitor,
    ) -> Result<()> {
        match self.unchecked_rows {
            Some(rows) => {
                let keys = rows.iter().filter(|row| row.table == table.id).map(|row| &row.key);
                BTreeSet::from_iter(keys).into_iter().try_for_each(visit)
            }
            None => self.visit_entry(self.rows.entry, table, columns, visit),
        }
    }

    /// If the migrated rows are too many to list, any row of the log may be affected, also one whose base
    /// row has passed to an equal row. This then visits the log's keys like [`Self::visit_written`].
    pub fn visit_logged(
        self,
        table: &TableSchema,
        columns: &[ColumnId],
        visit: KeyVisitor,
    ) -> Result<()> {
        let RowMerger { branch, reader, version, .. } = *self.rows;
        if self.unchecked_rows.is_none() && self.migrated.is_some_and(|it| it.is_unbounded) {
            for entry in
                list_entries(reader.nodes, reader.branch, branch.get_first_position(version))?
            {
                self.visit_entry(&entry?, table, columns, visit)?;
            }
        }
        Ok(())
    }

    fn visit_entry(
        self,
        entry: &Entry,
        table: &TableSchema,
        columns: &[ColumnId],
        visit: KeyVisitor,
    ) -> Result<()> {
        let (nodes, mut listed) = (self.rows.reader.nodes, BTreeSet::new());
        let is_affecting = |delta: &_| WriteSummary::from_delta(delta).may_write(columns);
        for writes in self.list_writes(entry, table.id) {
            match writes {
                TableWrites::Rows(writes) => {
                    let writes =
                        writes.iter().filter(|it| it.is_structural() || is_affecting(&it.delta));
                    listed.extend(writes.map(|write| &write.key));
                }
                TableWrites::Bulk(write) => {
                    for change in write.diff_rows(nodes, table) {
                        let change = change?;
                        if write.has_only_key_updates()
                            || write.may_have_legacy_key_updates()
                            || change.affects_columns(table, columns)
                        {
                            visit(&change.key)?;
                        }
                    }
                    for keys in write.list_key_trees() {
                        self.visit_difference(
                            &LayeredTree::default(),
                            &keys.clone().into(),
                            visit,
                        )?;
                    }
                }
            }
        }
        listed.into_iter().try_for_each(visit)
    }

    /// Like [`Self::visit_written`], without the keys that only have inserts and deletes.
    pub fn visit_updated(
        self,
        table: &TableSchema,
        columns: &[ColumnId],
        visit: KeyVisitor,
    ) -> Result<()> {
        if self.unchecked_rows.is_some() {
            return self.visit_written(table, columns, visit);
        }
        for writes in self.list_writes(self.rows.entry, table.id) {
            for delta in writes.list_deltas(self.rows.reader.nodes, table) {
                if let (key, RowDelta::Update(cells)) = delta?
                    && cells.iter().any(|cell| columns.contains(&cell.column))
                {
                    visit(&key)?;
                }
            }
        }
        Ok(())
    }

    /// Returns the keys of `table` that the incoming commits write at any version, other than by an ordinary
    /// update outside its primary key, or amend. Returns `None` if a bulk write leaves them unlisted.
    pub fn list_structural_keys(self, table: &TableSchema) -> Option<BTreeSet<&'a Key>> {
        let mut keys = BTreeSet::new();
        for AcceptedCommit { commit, .. } in &self.rows.entry.commits {
            let tables = commit.list_affected_changesets().flat_map(|it| &it.tables);
            for (_, writes) in tables.filter(|it| it.0 == table.id) {
                let TableWrites::Rows(writes) = writes else { return None };
                let writes =
                    writes.iter().filter(|it| may_change_reference(commit, it, &table.primary_key));
                keys.extend(writes.map(|write| &write.key));
            }
        }
        Some(keys)
    }

    /// Visits the keys of `table` whose sources the incoming commits affect.
    pub fn visit_migrated(self, table: TableId, visit: KeyVisitor) -> Result<()> {
        let Some(migrated) = self.migrated.filter(|_| self.unchecked_rows.is_none()) else {
            return Ok(());
        };
        let RowMerger { branch, reader, version, .. } = *self.rows;
        let previous = reader.branch.versions.get(&version).filter(|_| migrated.is_unbounded);
        if let Some(previous) = previous {
            self.visit_difference(
                &previous.get_base_tree(table),
                &branch.get_state(version)?.get_base_tree(table),
                visit,
            )?;
        }
        migrated.list_rows().filter(|row| row.table == table).try_for_each(|row| visit(&row.key))
    }

    fn visit_difference(
        self,
        before: &LayeredTree,
        after: &LayeredTree,
        visit: KeyVisitor,
    ) -> Result<()> {
        before
            .diff(self.rows.reader.nodes, after)
            .try_for_each(|difference| visit(&Key(difference?.key)))
    }
}
