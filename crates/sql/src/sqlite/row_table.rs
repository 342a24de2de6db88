//! Virtual tables over rows that are not stored: a bound row, or a table that the caller registered.

use std::borrow::Cow;
use std::ffi::{CStr, CString, c_int};
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use anabranch_frontend::{TableRows, get_table_name};
use anabranch_table::{AsValueRef, Row, TableSchema, Value};
use rusqlite::vtab::{
    self, Filters, IndexConstraintOp, IndexInfo, Module, VTab, VTabConnection, VTabCursor,
    sqlite3_vtab, sqlite3_vtab_cursor,
};

use super::types::convert_value;
use super::{Context, SqliteValue, declare_column};
use crate::{ExternalRows, ExternalTable, SqlError, UsedColumns};

#[derive(Clone)]
struct Definition {
    rows: Rows,
    context: Context,
}

#[derive(Clone)]
enum Rows {
    /// One row with the columns of a stored table, which starts at this index of the bound row.
    Bound(Arc<TableSchema>, usize),
    External(Arc<ExternalTable>),
}

const MODULE: Module<RowTable> = Module::eponymous_only_module();

/// Registers the tables of one row that CHECK, RETURNING and upsert expressions of `table` read.
pub(super) fn register_bound_rows(
    connection: &rusqlite::Connection,
    context: &Context,
    table: &Arc<TableSchema>,
) -> rusqlite::Result<()> {
    for (rows, start) in [(TableRows::Bound, 0), (TableRows::Excluded, table.columns.len())] {
        let name = get_table_name(table, rows);
        let definition =
            Definition { rows: Rows::Bound(table.clone(), start), context: context.clone() };
        connection.create_module(name.as_str(), &MODULE, Some(AssertUnwindSafe(definition)))?;
    }
    Ok(())
}

pub(super) fn register_external_table(
    connection: &rusqlite::Connection,
    context: &Context,
    table: &Arc<ExternalTable>,
) -> rusqlite::Result<()> {
    let definition = Definition { rows: Rows::External(table.clone()), context: context.clone() };
    connection.create_module(table.name.as_str(), &MODULE, Some(AssertUnwindSafe(definition)))
}

impl Rows {
    fn declare_columns(&self) -> Vec<String> {
        match self {
            Self::Bound(table, _) => {
                let columns = table.columns.iter();
                columns
                    .map(|column| declare_column(&column.name, column.column_type, false))
                    .collect()
            }
            Self::External(table) => {
                let columns = table.columns.iter();
                let visible =
                    columns.map(|(name, column_type)| declare_column(name, *column_type, false));
                let names = table.parameters.iter().map(|name| crate::quote_identifier(name));
                visible.chain(names.map(|name| name + " HIDDEN")).collect()
            }
        }
    }
}

#[repr(C)]
struct RowTable {
    base: sqlite3_vtab,
    definition: Definition,
}

// SAFETY: The pointers in `base` belong to SQLite, which uses them only on the connection's thread.
unsafe impl Send for RowTable {}

// SAFETY: The struct is `repr(C)` and starts with `sqlite3_vtab`.
unsafe impl VTab for RowTable {
    type Aux = AssertUnwindSafe<Definition>;
    type Cursor<'a> = RowCursor<'a>;

    fn connect(
        _: &mut VTabConnection,
        definition: Option<&Self::Aux>,
        _: &str,
        _: &str,
        _: &str,
        _: &[&str],
    ) -> rusqlite::Result<(Cow<'static, CStr>, Self)> {
        let definition = definition.expect("the module is registered with a definition").0.clone();
        let columns = definition.rows.declare_columns().join(", ");
        let declaration = CString::new(format!("CREATE TABLE x({columns})"))?;
        Ok((declaration.into(), Self { base: sqlite3_vtab::default(), definition }))
    }

    /// Passes the arguments of a table-valued function. Bit `n` of the plan marks parameter `n`.
    fn best_index(&self, info: &mut IndexInfo) -> rusqlite::Result<bool> {
        let Rows::External(table) = &self.definition.rows else {
            info.set_estimated_cost(1.0);
            info.set_estimated_rows(1);
            return Ok(true);
        };
        let mut supplied: c_int = 0;
        for parameter in 0..table.parameters.len() {
            let column = (table.columns.len() + parameter) as c_int;
            let argument = info.constraints_and_usages().find(|(constraint, _)| {
                constraint.column() == column
                    && constraint.operator() == IndexConstraintOp::SQLITE_INDEX_CONSTRAINT_EQ
            });
            if let Some((constraint, mut usage)) = argument {
                if !constraint.is_usable() {
                    return Ok(false);
                }
                supplied |= 1 << parameter;
                usage.set_argv_index(supplied.count_ones() as c_int);
                usage.set_omit(true);
            }
        }
        info.set_idx_num(supplied);
        info.set_idx_str(&info.col_used().to_string())?;
        // The cost is high so that the table is read once, in the outer loop of a join.
        info.set_estimated_cost(1e6);
        info.set_estimated_rows(1000);
        Ok(true)
    }

    fn open(&self) -> rusqlite::Result<RowCursor<'_>> {
        let (base, definition) = (sqlite3_vtab_cursor::default(), &self.definition);
        Ok(RowCursor {
            base,
            definition,
            arguments: Vec::new(),
            rows: None,
            row: None,
            row_number: 0,
        })
    }
}

#[repr(C)]
struct RowCursor<'a> {
    base: sqlite3_vtab_cursor,
    definition: &'a Definition,
    arguments: Vec<Value>,
    rows: Option<ExternalRows>,
    /// The current row. A bound row is empty here and is read from the context.
    row: Option<Row>,
    row_number: i64,
}

impl RowCursor<'_> {
    fn start_external(
        &mut self,
        table: &ExternalTable,
        supplied: c_int,
        used_columns: UsedColumns,
        values: &Filters<'_>,
    ) -> Result<(), SqlError> {
        let mut values = values.iter();
        let arguments = (0..table.parameters.len()).map(|parameter| {
            let value = if supplied & (1 << parameter) == 0 { None } else { values.next() };
            value.map_or(Ok(Value::Null), |value| convert_value(value, None))
        });
        self.arguments = arguments.collect::<Result<_, _>>()?;
        let (_, snapshot) = self.definition.context.lock().scope.get_data()?.clone();
        self.rows = Some((table.read)(&snapshot, &self.arguments, used_columns)?);
        if let Some(list_reads) = table.list_reads {
            let reads = list_reads(&snapshot, &self.arguments, used_columns);
            let scope = &mut self.definition.context.lock().scope;
            scope.read_set.iter_mut().for_each(|all_reads| all_reads.merge(reads.clone()));
            scope.external_reads.merge(reads);
        }
        Ok(())
    }
}

// SAFETY: The struct is `repr(C)` and starts with `sqlite3_vtab_cursor`.
unsafe impl VTabCursor for RowCursor<'_> {
    fn filter(
        &mut self,
        supplied: c_int,
        column_mask: Option<&CStr>,
        values: &Filters<'_>,
    ) -> rusqlite::Result<()> {
        let Definition { rows, context } = self.definition;
        self.row_number = 0;
        let Rows::External(table) = rows else {
            self.row = Some(Row::new());
            return Ok(());
        };
        let column_mask = column_mask.and_then(|mask| mask.to_str().ok()?.parse().ok());
        self.start_external(table, supplied, UsedColumns(column_mask.unwrap_or(u64::MAX)), values)
            .map_err(|error| context.store_error(error))?;
        self.next()
    }

    fn next(&mut self) -> rusqlite::Result<()> {
        let row = self.rows.as_mut().and_then(Iterator::next).transpose();
        self.row = row.map_err(|error| self.definition.context.store_error(error))?;
        self.row_number += 1;
        Ok(())
    }

    fn eof(&self) -> bool {
        self.row.is_none()
    }

    fn column(&self, result: &mut vtab::Context, index: c_int) -> rusqlite::Result<()> {
        let mut set_result = |row: &Row, start: usize| {
            let value = (row.iter().chain(&self.arguments))
                .nth(start + index as usize)
                .ok_or(rusqlite::Error::InvalidColumnIndex(index as usize))?;
            result.set_result(SqliteValue(value.as_value_ref()))
        };
        match &self.definition.rows {
            Rows::Bound(_, start) => set_result(&self.definition.context.lock().bound_row, *start),
            Rows::External(_) => self.row.as_ref().map_or(Ok(()), |row| set_result(row, 0)),
        }
    }

    fn rowid(&self) -> rusqlite::Result<i64> {
        Ok(self.row_number)
    }
}
