//! The violations that are found while a statement writes its rows.

use anabranch_table::{
    Check, ColumnId, ForeignKey, Key, RowId, TableSchema, Value, Violation, ViolationKind,
};

use crate::SqlError;

fn create_violation(
    kind: ViolationKind,
    table: &TableSchema,
    constraint_name: &str,
    columns: &[ColumnId],
    key: Option<&Key>,
    message: String,
) -> Violation {
    let rows = key.map(|key| RowId { table: table.id, key: key.clone() }).into_iter().collect();
    let columns = table.get_column_names(columns);
    Violation {
        kind,
        constraint_name: constraint_name.to_owned(),
        table: table.id,
        columns,
        rows,
        message,
    }
}

/// The violation names no row, because the row may lack a key.
pub(crate) fn create_not_null_violation(table: &TableSchema, column_index: usize) -> Violation {
    let column = &table.columns[column_index];
    let message = format!("NOT NULL constraint failed: {}.{}", table.name, column.name);
    create_violation(ViolationKind::NotNull, table, &column.name, &[column.id], None, message)
}

/// `cause` is the error of the expression, if it failed instead of being false.
pub(crate) fn create_check_violation(
    table: &TableSchema,
    check: &Check,
    columns: Vec<ColumnId>,
    key: &Key,
    cause: Option<SqlError>,
) -> Violation {
    let (name, expression, row) =
        (&check.name, crate::strip_marker(&check.expression), table.format_key(key));
    let mut message =
        format!("CHECK constraint failed: {name} ({expression}) in {} with {row}", table.name);
    message.extend(cause.map(|cause| format!(": {cause}")));
    create_violation(ViolationKind::Check, table, name, &columns, Some(key), message)
}

/// `row` cannot be written because the row `holder` has the same cells in `columns`.
pub(crate) fn create_unique_violation(
    table: &TableSchema,
    columns: &[ColumnId],
    row: &[Value],
    holder: &Key,
) -> Violation {
    let index = table.indexes.iter().find(|index| index.is_unique && index.columns == columns);
    let name = index.map_or_else(|| format!("{}_pkey", table.name), |index| index.name.clone());
    let values: Vec<_> =
        table.select_cells(columns, row).map(|cell| cell.to_abbreviated_literal()).collect();
    let names = table.get_column_names(columns).join(", ");
    let message = format!(
        "UNIQUE constraint failed: {} already has ({names}) = ({})",
        table.name,
        values.join(", ")
    );
    create_violation(ViolationKind::Unique, table, &name, columns, Some(holder), message)
}

/// The row `key` of `child` refers to a parent whose deletion or update is restricted.
pub(crate) fn create_restrict_violation(
    child: &TableSchema,
    foreign_key: &ForeignKey,
    key: &Key,
) -> Violation {
    let (name, row) = (&foreign_key.name, child.format_key(key));
    let message = format!(
        "FOREIGN KEY constraint failed: {name} restricts the change, because {} with {row} refers to the row",
        child.name
    );
    create_violation(
        ViolationKind::ForeignKey,
        child,
        name,
        &foreign_key.columns,
        Some(key),
        message,
    )
}
