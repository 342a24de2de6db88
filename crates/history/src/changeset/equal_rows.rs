//! Records the key updates that the net change of a table does not show.

use anabranch_sql::ReadLog;
use anabranch_table::Snapshot;

use crate::base_view::BaseView;
use crate::{
    Branch, CellChange, Changeset, History, Result, RowDelta, RowWrite, TableWrites, WriteKind,
};

impl History {
    /// Adds to `changeset` a write for each key that has passed to a row with equal cells. It gives one
    /// cell the value that it has. The other arguments are those of [`History::record_changeset`].
    pub fn add_writes_of_equal_rows(
        &self,
        branch: &Branch,
        edited: &Snapshot,
        reads: &ReadLog,
        changeset: &mut Changeset,
    ) -> Result<()> {
        let (nodes, Changeset { version, tables }) = (self.get_nodes(), changeset);
        for table in edited.schema.tables.values().filter(|table| !table.is_local) {
            let Some(index) = (0..table.columns.len()).find(|&it| !table.is_key_column(it)) else {
                continue;
            };
            for key in reads.list_former_keys(table.id) {
                let Some(row) = edited.get_row(nodes, table.id, key)? else { continue };
                let table_index = tables.binary_search_by_key(&table.id, |it| it.0);
                let table_index = table_index.unwrap_or_else(|index| {
                    tables.insert(index, (table.id, TableWrites::Rows(Vec::new())));
                    index
                });
                if let TableWrites::Rows(writes) = &mut tables[table_index].1
                    && writes.len() < self.bulk_row_count
                    && let Err(write_index) = writes.binary_search_by(|write| write.key.cmp(key))
                {
                    let (column, value) = (table.columns[index].id, &row[index]);
                    let cell = CellChange { column, before: value.clone(), after: value.clone() };
                    let mut write = RowWrite::from_delta(key.clone(), RowDelta::Update(vec![cell]));
                    write.kind = WriteKind::FormerKey;
                    write.observed_base =
                        BaseView::new(self, branch, *version, table)?.observe(key, &write.delta)?;
                    writes.insert(write_index, write);
                }
            }
        }
        Ok(())
    }
}
