//! Turns writes back into an operation log, for a commit that becomes uncommitted edits.

use anabranch_sql::{LinkedCells, OperationLog, OperationRecorder, RowSource};
use anabranch_table::{RowId, Schema};

use super::Operation;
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
                if let Some(source) = find_source(&write, is_released) {
                    recorder.record_source(&RowId { table, key: write.key.clone() }, &source)?;
                }
            }
        }
        let mut is_inexact = false;
        for Operation { targets, is_recorded, .. } in
            self.list_changeset_operations(branch, [changeset].into_iter())?
        {
            is_inexact |= !is_recorded;
            let mut first = None;
            for target in targets {
                // A moved row is linked under its former key.
                if !self.is_insert(&schema, changeset, &target)? {
                    let cells =
                        LinkedCells { row: target.row, columns: Vec::from_iter(target.column) };
                    recorder.record_link(first.get_or_insert_with(|| cells.clone()), &cells)?;
                }
            }
        }
        let mut later = recorder.finish()?;
        later.is_inexact = is_inexact;
        Ok(log.append_complete_log(nodes, &later)?)
    }

    fn is_insert(
        &self,
        schema: &Schema,
        changeset: &Changeset,
        target: &WriteTarget,
    ) -> Result<bool> {
        let RowId { table, key } = &target.row;
        let Some((_, writes)) = changeset.tables.iter().find(|(id, _)| id == table) else {
            return Ok(false);
        };
        let delta = writes.find_delta(self.get_nodes(), get_table(schema, *table)?, key)?;
        Ok(matches!(delta, Some(RowDelta::Insert(_))))
    }
}

/// Returns the log's entry for the key of `write`. An insert needs one only if `is_released`.
fn find_source(write: &RowWrite, is_released: bool) -> Option<RowSource> {
    let metadata = write.metadata.as_ref();
    let is_exact =
        metadata.is_some_and(|it| it.get_operation_index(None) != Some(INEXACT_OPERATION_INDEX));
    match (&write.original_key, &write.delta) {
        (Some(key), _) => Some(RowSource::Key(key.clone())),
        _ if write.kind.is_key_update() && !is_exact => Some(RowSource::Unknown),
        (_, RowDelta::Insert(_)) => is_released.then_some(RowSource::Inserted),
        (_, RowDelta::Update(_)) => {
            matches!(write.kind, WriteKind::FormerKey | WriteKind::Reinsert)
                .then_some(RowSource::Inserted)
        }
        (_, RowDelta::Delete(_)) => None,
    }
}
