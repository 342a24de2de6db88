//! Records the key updates that the net change of a table does not show.

use anabranch_sql::ReadLog;
use anabranch_table::Snapshot;

use crate::base_view::BaseView;
use crate::record::TableRecorder;
use crate::{Branch, Changeset, History, Result, RowDelta, TableWrites};

impl History {
    /// Adds to `changeset` a write for each key that has passed to a row with equal cells. The other
    /// arguments are those of [`History::record_changeset`].
    pub fn add_writes_of_equal_rows(
        &self,
        branch: &Branch,
        edited: &Snapshot,
        reads: &ReadLog,
        changeset: &mut Changeset,
    ) -> Result<()> {
        let (nodes, Changeset { version, tables }) = (self.get_nodes(), changeset);
        for table in edited.schema.tables.values().filter(|table| !table.is_local) {
            let keys = reads.list_former_keys(table.id);
            if keys.is_empty() {
                continue;
            }
            let (head, base) = (
                self.get_head_at(branch, *version)?,
                BaseView::new(self, branch, *version, table)?,
            );
            let (recorder, mut added) =
                (TableRecorder::new(base, &head, edited, reads), Vec::new());
            for key in keys {
                if let Some(row) = edited.get_row(nodes, table.id, key)?
                    && head.get_row(nodes, table.id, key)?.as_ref() == Some(&row)
                {
                    added.push(recorder.record_write(key, RowDelta::from_equal_row(table, &row))?);
                }
            }
            if added.is_empty() {
                continue;
            }
            let index = tables.binary_search_by_key(&table.id, |it| it.0).unwrap_or_else(|index| {
                tables.insert(index, (table.id, TableWrites::Rows(Vec::new())));
                index
            });
            match &mut tables[index].1 {
                TableWrites::Bulk(write) => write.add_key_updates(nodes, &added)?,
                TableWrites::Rows(writes) => {
                    writes.extend_from_slice(&added);
                    writes.sort_by(|left, right| left.key.cmp(&right.key));
                    if writes.len() > self.bulk_row_count || self.is_too_long(&added) {
                        let mut write = recorder.record_bulk_write()?;
                        write.add_key_updates(nodes, &added)?;
                        tables[index].1 = TableWrites::Bulk(write);
                    }
                }
            }
        }
        Ok(())
    }
}
