//! Logs [`ReadColumns::UNEQUAL_INSERT`] for the edits that no SQL statement makes.

use anabranch_sql::{ReadColumns, Transaction};
use anabranch_table::{RowChange, Snapshot, TableId, TableSchema};

use crate::Result;
use crate::storage::Workspace;

/// Logs the rows that `transaction` has inserted under keys which the edits of `start` have freed.
pub(crate) fn record_imported_reinserts(
    start: &Workspace,
    transaction: &mut Transaction,
) -> Result<()> {
    let (nodes, before) = (start.stores.get_nodes(), start.get_snapshot()?);
    let committed = start.get_history().get_head(start.get_clean_branch())?;
    let Transaction { snapshot: after, reads, .. } = transaction;
    for id in after.list_changed_tables(nodes, &before)?.iter().map(|table| table.id) {
        let Some(table) = find_parent_table(&committed, id) else { continue };
        for change in committed.diff_table(nodes, table, &before) {
            if let RowChange { key, before: Some(deleted), after: None } = change?
                && let Some(inserted) = after.get_row(nodes, id, &key)?
                && deleted != inserted
            {
                reads.record_pseudocolumn(id, &key, ReadColumns::UNEQUAL_INSERT);
                if ReadColumns::changes_cascading_value(&before.schema, table, &deleted, &inserted)
                {
                    reads.record_pseudocolumn(id, &key, ReadColumns::DELETED_PARENT);
                }
            }
        }
    }
    Ok(())
}

/// Returns the table `id`, if it is referenced and not empty in `rows`.
fn find_parent_table(rows: &Snapshot, id: TableId) -> Option<&TableSchema> {
    let table: &TableSchema = rows.schema.get_table(id)?;
    let is_referenced = rows.schema.list_references_to(id).next().is_some();
    (is_referenced && !rows.get_rows_tree(id).is_empty()).then_some(table)
}
