//! Stores large amendments as trees, like bulk writes, so that a resolving commit fits in a push however
//! many conflicts it resolves.

use anabranch_base::encode;
use anabranch_table::{Column, ColumnType, Row, RowChange, TableSchema, Value};
use anabranch_tree::{Edit, Tree, persist_trees};
use itertools::Itertools;

use crate::changeset::{edit_rows, get_column_index};
use crate::history::get_table;
use crate::record::BULK_BYTE_COUNT;
use crate::{
    Amendment, Branch, BulkRowMetadata, BulkWrite, History, Result, RowDelta, RowWrite, TableWrites,
};

impl History {
    /// Replaces each long list of writes in `amendments` by two trees that have only those rows.
    /// `branch` supplies the schemas.
    pub fn compact_amendments(&self, branch: &Branch, amendments: &mut [Amendment]) -> Result<()> {
        for Amendment { writes: changeset, .. } in amendments {
            let schema = self.get_schema(branch, changeset.version)?;
            for (table, writes) in &mut changeset.tables {
                if let TableWrites::Rows(rows) = writes
                    && self.is_too_long(rows)
                    && let Some(write) = create_bulk_write(self, get_table(&schema, *table)?, rows)?
                {
                    *writes = TableWrites::Bulk(write);
                }
            }
        }
        Ok(())
    }

    pub(crate) fn is_too_long(&self, writes: &[RowWrite]) -> bool {
        writes.len() > self.bulk_row_count || encode(&writes).len() > BULK_BYTE_COUNT
    }
}

/// Returns `None` if no difference of valid rows equals `writes`. Only a resolution has such writes.
fn create_bulk_write(
    history: &History,
    table: &TableSchema,
    writes: &[RowWrite],
) -> Result<Option<BulkWrite>> {
    let mut edits = [Vec::new(), Vec::new()];
    let mut entries = Vec::new();
    for RowWrite { key, delta, kind, metadata, .. } in writes {
        let after = delta.apply(table, key, Some(create_placeholder_row(table, key)?))?;
        let before = delta.clone().invert().apply(table, key, after.clone())?;
        let cells = if let RowDelta::Update(cells) = delta { &cells[..] } else { &[] };
        let unchanged = cells.iter().filter(|it| it.before == it.after && !kind.is_reusing_key());
        let rewritten_columns = unchanged.map(|cell| cell.column).collect_vec();
        if (metadata.is_none() && !rewritten_columns.is_empty())
            || before.iter().chain(&after).any(|row| table.validate_row(row).is_err())
        {
            return Ok(None);
        }
        let operation_indexes =
            metadata.iter().flat_map(|it| it.operation_indexes.clone()).collect();
        let entry = BulkRowMetadata {
            kind: *kind,
            original_key: None,
            operation_indexes,
            rewritten_columns,
            ..BulkRowMetadata::default()
        };
        if metadata.is_some() && entry != BulkRowMetadata::default() {
            entries.push(Edit { key: key.0.clone(), value: Some(entry.to_bytes()) });
        }
        for (edits, after) in edits.iter_mut().zip([before, after]) {
            edits.push(RowChange { key: key.clone(), before: None, after });
        }
    }
    let [before, after] =
        edits.map(|it| edit_rows(history.get_nodes(), table, &Tree::default(), it));
    let (before, after) = (before?, after?);
    let is_recorded = writes.iter().any(|write| write.metadata.is_some());
    let metadata = is_recorded.then(|| Tree::default().apply(history.get_nodes(), &entries));
    let metadata = metadata.transpose()?;
    persist_trees(history.get_nodes(), [&before, &after].into_iter().chain(&metadata))?;
    Ok(Some(BulkWrite { before, after, metadata, ..BulkWrite::default() }))
}

/// Returns a row with `key` to which an update can be applied.
fn create_placeholder_row(table: &TableSchema, key: &[u8]) -> Result<Row> {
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
