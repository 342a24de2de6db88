//! Corrects the marks of cascaded deletes where a commit does not record their cause.

use anabranch_sql::{ReadColumns, ReadLog};
use anabranch_table::{ForeignKeyAction, RowId, Snapshot, TableSchema, Value};
use anabranch_tree::NodeStore;
use itertools::Itertools;

use crate::history::get_table;
use crate::{Branch, Changeset, History, Result, RowDelta, RowWrite, TableWrites};

impl History {
    /// Removes the mark from each cascaded delete of `changeset` whose parent was deleted and inserted
    /// again unchanged. That parent has at most an update, so the child would seem to have followed another
    /// delete. The other arguments are those of [`History::record_changeset`].
    pub fn unmark_children_of_unchanged_parents(
        &self,
        branch: &Branch,
        edited: &Snapshot,
        reads: &ReadLog,
        changeset: &mut Changeset,
    ) -> Result<()> {
        for (table, writes) in &mut changeset.tables {
            if let TableWrites::Rows(writes) = writes
                && writes.iter().any(RowWrite::is_cascaded)
            {
                let head = self.get_head_at(branch, changeset.version)?;
                let table = get_table(&edited.schema, *table)?;
                unmark_children(self.get_nodes(), table, [&head, edited], reads, writes)?;
            }
        }
        Ok(())
    }
}

fn unmark_children(
    nodes: &NodeStore,
    table: &TableSchema,
    [before, after]: [&Snapshot; 2],
    reads: &ReadLog,
    writes: &mut [RowWrite],
) -> Result<()> {
    for write in writes.iter_mut().filter(|write| write.is_cascaded()) {
        let RowDelta::Delete(row) = &write.delta else { continue };
        let row = table.decode_row(&write.key, row)?;
        for key in table.foreign_keys.iter().filter(|it| it.on_delete == ForeignKeyAction::Cascade)
        {
            let values =
                table.get_column_indexes(&key.columns).map(|it| row[it].clone()).collect_vec();
            if values.iter().any(Value::is_null) {
                continue;
            }
            let parent_table = get_table(&before.schema, key.parent_table)?;
            for key in before.find_keys(nodes, parent_table, &key.parent_columns, &values, 1)? {
                let parent = RowId { table: parent_table.id, key };
                let get_row = |rows: &Snapshot| rows.get_row(nodes, parent.table, &parent.key);
                let columns = reads.get_read_columns(&parent);
                let is_replaced = columns.has_unequal_insert() || columns.has_former_key();
                if columns.assignment.contains(&ReadColumns::DELETED_PARENT)
                    && let Some(row) = get_row(after)?
                    && (!is_replaced || get_row(before)? == Some(row))
                {
                    write.relative_columns.clear();
                }
            }
        }
    }
    Ok(())
}
