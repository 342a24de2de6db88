//! Loads the nodes that the merge of a push will probably read, while that push waits for its turn.

use anabranch_table::{AccessPath, AsValueRef, Row, Snapshot, TableSchema, Value};
use anabranch_tree::NodeStore;

use crate::{Branch, History, Push, RowDelta, RowWrite, TableWrites};

impl History {
    /// Preloads the paths to the rows and index entries that `push` writes to the head of `branch`. This never
    /// waits for the disk. `push` need not be valid.
    pub fn preload_push(&self, branch: &Branch, push: &Push) {
        let Ok(head) = self.get_head(branch) else { return };
        let changesets = push.commits.iter().flat_map(|commit| &commit.changesets);
        let changesets = changesets.filter(|changeset| changeset.version == branch.get_version());
        for (table, writes) in changesets.flat_map(|changeset| &changeset.tables) {
            if let (Some(table), TableWrites::Rows(writes)) =
                (head.schema.get_table(*table), writes)
            {
                writes
                    .iter()
                    .for_each(|write| preload_write(self.get_nodes(), &head, table, write));
            }
        }
    }
}

fn preload_write(nodes: &NodeStore, head: &Snapshot, table: &TableSchema, write: &RowWrite) {
    let preload_key = |path, key: &[u8]| {
        head.get_tree(table.id, path).get_canonical_layer().preload_key(nodes, key)
    };
    let stored = preload_key(AccessPath::PrimaryKey, &write.key);
    if table.indexes.is_empty() {
        return;
    }
    let before = stored.and_then(|value| table.decode_row(&write.key, &value).ok());
    let after = predict_row(table, write, before.as_ref());
    for index in &table.indexes {
        if table.has_changed_cells(&index.columns, before.as_ref(), after.as_ref()) {
            for row in before.iter().chain(&after) {
                let entry = table.encode_index_entry(index, row, &write.key);
                preload_key(AccessPath::Index(index.id), &entry);
            }
        }
    }
}

/// Returns the row after `write` if no rule or conflict intervenes, or `None` if `write` is invalid.
fn predict_row(table: &TableSchema, write: &RowWrite, before: Option<&Row>) -> Option<Row> {
    match &write.delta {
        RowDelta::Insert(value) => table.decode_untrusted_row(&write.key, value).ok(),
        RowDelta::Delete(_) => None,
        RowDelta::Update(cells) => {
            let mut row = before?.clone();
            for cell in cells {
                let index = table.get_column_index(cell.column)?;
                if cell.after != Value::Null {
                    table.validate_cell(index, cell.after.as_value_ref()).ok()?;
                }
                row[index] = cell.after.clone();
            }
            Some(row)
        }
    }
}
