//! Turns writes back into an operation log, for a commit that becomes uncommitted edits.

use std::collections::BTreeMap;

use anabranch_sql::{LinkedCells, OperationLog, OperationRecorder, RowSource};
use anabranch_table::{ForeignKey, ForeignKeyAction, Key, RowId, Schema};
use anabranch_tree::NodeStore;

use super::Operation;
use super::unrecorded::infer_operations;
use crate::history::get_table;
use crate::{
    Branch, Changeset, History, INEXACT_OPERATION_INDEX, Result, RowDelta, RowWrite, TableWrites,
    WriteKind, WriteTarget,
};

impl History {
    /// Appends the operations of `changeset` to `log`, so that [`History::record_changeset`] records
    /// the same changes of rows as the same writes. `branch` supplies the schema.
    pub fn replay_operations(
        &self,
        branch: &Branch,
        changeset: &Changeset,
        log: &mut OperationLog,
    ) -> Result<()> {
        let (nodes, schema) = (self.get_nodes(), self.get_schema(branch, changeset.version)?);
        let mut recorder = OperationRecorder::new(nodes, &OperationLog::default());
        let mut child_count = 0;
        for &(table, ref writes) in &changeset.tables {
            let is_released = log.get_released_tables().contains(&table);
            if let TableWrites::Bulk(write) = writes
                && (write.before.is_empty()
                    || write.metadata.as_ref().is_some_and(|it| it.is_empty()))
                && !is_released
            {
                recorder.record_release(table);
                continue;
            }
            let is_referenced = schema.list_references_to(table).next().is_some();
            for write in writes.list_writes(nodes, get_table(&schema, table)?) {
                let write = write?;
                match write.delta {
                    RowDelta::Delete(_) => recorder.record_release(table),
                    RowDelta::Update(_) if is_referenced => recorder.record_release(table),
                    _ => {}
                }
                for (row, column) in write.metadata.iter().flat_map(|it| &it.inserted_children) {
                    let has_acted = |key: &&ForeignKey| match column {
                        Some(column) => key.columns[0] == *column,
                        None => key.on_delete == ForeignKeyAction::Cascade,
                    };
                    let keys = get_table(&schema, row.table)?.foreign_keys.iter();
                    if let Some(key) = keys.filter(|it| it.parent_table == table).find(has_acted) {
                        let parent = RowId { table, key: write.key.clone() };
                        let action = LinkedCells::from_inserted_row(row, &key.columns, child_count);
                        recorder.record_link(&LinkedCells::new(parent, Vec::new()), &action)?;
                        child_count += 1;
                    }
                }
                if let Some(source) = find_source(&write, is_released) {
                    recorder.record_source(&RowId { table, key: write.key.clone() }, &source)?;
                }
            }
        }
        let operations = self.list_changeset_operations(branch, [changeset].into_iter())?;
        record_links(nodes, &schema, changeset, &operations, &mut recorder)?;
        let mut later = recorder.finish()?;
        later.is_inexact |= operations.iter().any(|operation| !operation.is_recorded);
        Ok(log.append_complete_log(nodes, &later)?)
    }
}

/// Links the writes of `changeset` that a foreign key action can connect. `log` has led to `changeset`.
pub(crate) fn link_possible_actions(
    history: &History,
    schema: &Schema,
    changeset: &Changeset,
    log: &mut OperationLog,
) -> Result<()> {
    let (nodes, tables) = (history.get_nodes(), Vec::from_iter(&changeset.tables));
    let mut recorder = OperationRecorder::new(nodes, log);
    let operations = infer_operations(nodes, schema, &tables, true)?;
    record_links(nodes, schema, changeset, &operations, &mut recorder)?;
    *log = recorder.finish()?;
    Ok(())
}

/// Links the writes of each of `operations`, which are those of `changeset`. A `SET NULL` on one column is
/// linked to its own cause, so that a later assignment can leave the operation.
fn record_links(
    nodes: &NodeStore,
    schema: &Schema,
    changeset: &Changeset,
    operations: &[Operation],
    recorder: &mut OperationRecorder,
) -> Result<()> {
    let tables = BTreeMap::from_iter(changeset.tables.iter().map(|(id, writes)| (id, writes)));
    for operation in operations {
        let (mut parts, mut causes) = (Vec::new(), BTreeMap::new());
        for WriteTarget { row, column, .. } in &operation.targets {
            let table = get_table(schema, row.table)?;
            let delta = tables[&row.table].find_delta(nodes, table, &row.key)?;
            let cells = LinkedCells::new(row.clone(), Vec::from_iter(*column));
            let mut change = None;
            match delta {
                // A moved row is linked under its former key.
                Some(RowDelta::Insert(_)) => continue,
                Some(RowDelta::Delete(bytes)) if operation.is_recorded => {
                    let values = table.decode_row(&row.key, &bytes)?;
                    for (_, key) in schema.list_references_to(table.id) {
                        let value = table.select_non_null_cells(&key.parent_columns, &values);
                        let value = value.map(Key::from_values);
                        causes.insert((table.id, &key.parent_columns, value), cells.clone());
                    }
                }
                Some(RowDelta::Update(changes)) => {
                    change = changes.into_iter().find(|it| Some(it.column) == *column);
                }
                _ => {}
            }
            let is_referenced = (schema.list_references_to(table.id))
                .any(|(_, key)| column.is_some_and(|it| key.parent_columns.contains(&it)));
            let key = table.foreign_keys.iter().find(|key| key.columns == cells.columns);
            // A referenced cell can cause further actions, whose links need its own.
            let change = change.filter(|it| it.after.is_null() && !is_referenced);
            let parent = key.zip(change).map(|(key, change)| {
                (key.parent_table, &key.parent_columns, Some(Key::from_values([&change.before])))
            });
            parts.push((cells, parent));
        }
        let mut first = None;
        for (cells, parent) in &parts {
            match parent.as_ref().and_then(|parent| causes.get(parent)) {
                Some(cause) => recorder
                    .record_link(cause, &LinkedCells { is_action: true, ..cells.clone() })?,
                None => recorder.record_link(first.get_or_insert(cells), cells)?,
            }
        }
    }
    Ok(())
}

/// Returns the log's entry for the key of `write`. An insert needs one only if `is_released`.
fn find_source(write: &RowWrite, is_released: bool) -> Option<RowSource> {
    let metadata = write.metadata.as_ref();
    let is_exact =
        metadata.is_some_and(|it| it.get_operation_index(None) != Some(INEXACT_OPERATION_INDEX));
    match (&write.original_key, &write.delta) {
        (Some(key), _) if write.kind.is_key_update() => Some(RowSource::Key(key.clone())),
        _ if write.kind.is_key_update() && !is_exact => Some(RowSource::Unknown),
        (_, RowDelta::Insert(_)) => is_released.then_some(RowSource::Inserted),
        (_, RowDelta::Update(_)) => {
            matches!(write.kind, WriteKind::FormerKey | WriteKind::Reinsert)
                .then_some(RowSource::Inserted)
        }
        (_, RowDelta::Delete(_)) => None,
    }
}
