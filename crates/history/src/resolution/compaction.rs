//! Stores large amendments as trees, like the bulk writes that they amend, so that a resolving
//! commit fits in a push however many conflicts it resolves.

use std::collections::BTreeMap;

use anabranch_base::encode;
use anabranch_table::{Column, ColumnType, Row, RowChange, TableSchema, Value};
use anabranch_tree::{Tree, persist_trees};

use crate::changeset::{edit_rows, get_column_index};
use crate::history::get_table;
use crate::record::BULK_BYTE_COUNT;
use crate::{Amendment, Branch, BulkWrite, History, Result, RowDelta, RowWrite, TableWrites};

impl History {
    /// Replaces each long list of writes in `amendments` by two trees that have only those rows.
    /// `branch` supplies the schemas.
    pub fn compact_amendments(&self, branch: &Branch, amendments: &mut [Amendment]) -> Result<()> {
        for Amendment { writes: changeset, .. } in amendments {
            let schema = self.get_schema(branch, changeset.version)?;
            for (table, writes) in &mut changeset.tables {
                if let TableWrites::Rows(rows) = writes
                    && (rows.len() > self.bulk_row_count || encode(rows).len() > BULK_BYTE_COUNT)
                    && let Some(write) = create_bulk_write(self, get_table(&schema, *table)?, rows)?
                {
                    *writes = TableWrites::Bulk(write);
                }
            }
        }
        Ok(())
    }
}

/// Returns `None` if no difference of valid rows equals `writes`. Only a resolution has such writes.
fn create_bulk_write(
    history: &History,
    table: &TableSchema,
    writes: &[RowWrite],
) -> Result<Option<BulkWrite>> {
    let mut edits = [Vec::new(), Vec::new()];
    for RowWrite { key, delta, .. } in writes {
        let after = delta.apply(table, key, Some(create_placeholder_row(table, key)?))?;
        let before = delta.clone().invert().apply(table, key, after.clone())?;
        let has_unchanged_cell = matches!(delta, RowDelta::Update(cells) if cells.iter().any(|it| it.before == it.after));
        if has_unchanged_cell
            || before.iter().chain(&after).any(|row| table.validate_row(row).is_err())
        {
            return Ok(None);
        }
        for (edits, after) in edits.iter_mut().zip([before, after]) {
            edits.push(RowChange { key: key.clone(), before: None, after });
        }
    }
    let [before, after] =
        edits.map(|it| edit_rows(history.get_nodes(), table, &Tree::default(), it));
    let (before, after) = (before?, after?);
    persist_trees(history.get_nodes(), [&before, &after])?;
    let (base, lineage, read_columns) = (Tree::default(), BTreeMap::new(), Vec::new());
    Ok(Some(BulkWrite { is_legacy: false, before, after, base, lineage, read_columns }))
}

/// Returns a row with `key` to which an update can be applied.
pub(super) fn create_placeholder_row(table: &TableSchema, key: &[u8]) -> Result<Row> {
    let mut row: Row = table.columns.iter().map(create_placeholder).collect();
    for (&column, value) in table.primary_key.iter().zip(table.decode_key(key)?) {
        row[get_column_index(table, column)?] = value;
    }
    Ok(row)
}

/// Returns a value for a cell that an amended update did not write.
fn create_placeholder(column: &Column) -> Value {
    match column.column_type {
        _ if column.is_nullable => Value::Null,
        ColumnType::Integer => Value::Integer(0),
        ColumnType::Real => Value::Real(0.0),
        ColumnType::Text => Value::Text(String::new()),
        ColumnType::Blob => Value::Blob(Vec::new()),
        ColumnType::Boolean => Value::Boolean(false),
        ColumnType::Timestamp => Value::Timestamp(0),
        ColumnType::Json => Value::Json("0".into()),
        ColumnType::Uuid => Value::Uuid([0; 16]),
    }
}
