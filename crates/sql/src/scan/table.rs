//! The virtual table of one stored table.
//!
//! SQLite's column 0 is the hidden [`KEY_COLUMN`], and column `n + 1` is the table's column `n`.

use std::borrow::Cow;
use std::ffi::{CStr, CString, c_int};
use std::sync::{Arc, Mutex, PoisonError};

use anabranch_frontend::{KEY_COLUMN, SOURCE_TABLE};
use anabranch_table::{AccessPath, ColumnType, Index, TableSchema, TableTrees};
use anabranch_tree::LayeredTree;
use rusqlite::vtab::{IndexInfo, Module, VTab, VTabConnection, sqlite3_vtab};

use super::cursor::TableCursor;
use super::plan::ScanPlan;
use super::planner::choose_plan;
use crate::SqlError;
use crate::sqlite::{Context, Mode, declare_column};

/// The source table claims few rows at a high cost, which makes it the outermost loop of a join.
const SOURCE_COST: f64 = 1e4;
const SOURCE_ROW_COUNT: i64 = 25;

#[derive(Clone)]
pub(super) struct Definition {
    pub(super) schema: Arc<TableSchema>,
    pub(super) context: Context,
    pub(super) mode: Mode,
    pub(super) is_source: bool,
}

/// One of the trees of a table.
pub(super) struct TreeLayout {
    /// `None` for the primary tree.
    pub(super) index: Option<Index>,
    /// The column index of each cell of a key. In an index, the primary key may repeat a column.
    pub(super) columns: Vec<usize>,
    /// The number of leading cells that identify one row.
    pub(super) unique_length: usize,
}

impl TreeLayout {
    fn new(schema: &TableSchema, index: Option<&Index>) -> Self {
        let indexed = index.map_or(&[][..], |index| &index.columns);
        let columns: Vec<_> = schema
            .get_column_indexes(indexed)
            .chain(schema.get_column_indexes(&schema.primary_key))
            .collect();
        let unique_length =
            if index.is_some_and(|index| index.is_unique) { indexed.len() } else { columns.len() };
        Self { index: index.cloned(), columns, unique_length }
    }

    pub(super) fn get_tree(&self, trees: &TableTrees) -> LayeredTree {
        trees.get_tree(
            self.index.as_ref().map_or(AccessPath::PrimaryKey, |index| AccessPath::Index(index.id)),
        )
    }
}

#[repr(C)]
pub(super) struct StoredTable {
    base: sqlite3_vtab,
    pub(super) definition: Definition,
    /// The primary tree, then the indexes.
    pub(super) layouts: Vec<TreeLayout>,
    /// The distinct plans so far. SQLite identifies a plan by its position here.
    plans: Mutex<Vec<Arc<ScanPlan>>>,
}

/// Registers `table` under its name, or as [`SOURCE_TABLE`] if `is_source`.
pub(crate) fn register_stored_table(
    connection: &rusqlite::Connection,
    context: &Context,
    table: &Arc<TableSchema>,
    mode: Mode,
    is_source: bool,
) -> rusqlite::Result<()> {
    const MODULE: Module<StoredTable> = Module::eponymous_only_module();
    let definition =
        Definition { schema: table.clone(), context: context.clone(), mode, is_source };
    connection.create_module(
        if is_source { SOURCE_TABLE } else { &table.name },
        &MODULE,
        Some(definition),
    )
}

impl StoredTable {
    pub(super) fn get_plan(&self, plan_number: c_int) -> Arc<ScanPlan> {
        self.plans.lock().unwrap_or_else(PoisonError::into_inner)[plan_number as usize].clone()
    }

    fn plan_scan(&self, info: &mut IndexInfo) -> Result<(), SqlError> {
        if self.definition.is_source {
            info.set_estimated_cost(SOURCE_COST);
            info.set_estimated_rows(SOURCE_ROW_COUNT);
            return Ok(());
        }
        let plan = choose_plan(self, info)?;
        info.set_idx_str(&plan.describe(self))?;
        let mut plans = self.plans.lock().unwrap_or_else(PoisonError::into_inner);
        let plan_number = plans.iter().position(|known| **known == plan).unwrap_or_else(|| {
            plans.push(Arc::new(plan));
            plans.len() - 1
        });
        info.set_idx_num(plan_number as c_int);
        Ok(())
    }
}

// SAFETY: The pointers in `base` belong to SQLite, which uses them only on the connection's thread.
unsafe impl Send for StoredTable {}

// SAFETY: The struct is `repr(C)` and starts with `sqlite3_vtab`.
unsafe impl VTab for StoredTable {
    type Aux = Definition;
    type Cursor<'a> = TableCursor<'a>;

    fn connect(
        _: &mut VTabConnection,
        definition: Option<&Definition>,
        _: &str,
        _: &str,
        _: &str,
        _: &[&str],
    ) -> rusqlite::Result<(Cow<'static, CStr>, Self)> {
        let definition = definition.expect("the module is registered with a definition").clone();
        let schema = &definition.schema;
        let mut columns = vec![declare_column(KEY_COLUMN, ColumnType::Blob, true)];
        columns.extend(
            schema
                .columns
                .iter()
                .map(|column| declare_column(&column.name, column.column_type, column.is_hidden)),
        );
        // SQLite identifies rows by the primary key when it combines indexes for OR.
        let declaration = format!(
            "CREATE TABLE x({}, PRIMARY KEY ({KEY_COLUMN})) WITHOUT ROWID",
            columns.join(", ")
        );
        let indexes = std::iter::once(None).chain(schema.indexes.iter().map(Some));
        let layouts = indexes.map(|index| TreeLayout::new(schema, index)).collect();
        let table =
            Self { base: sqlite3_vtab::default(), definition, layouts, plans: Mutex::default() };
        Ok((CString::new(declaration)?.into(), table))
    }

    fn best_index(&self, info: &mut IndexInfo) -> rusqlite::Result<bool> {
        self.plan_scan(info)
            .map(|()| true)
            .map_err(|error| self.definition.context.store_error(error))
    }

    fn open(&self) -> rusqlite::Result<TableCursor<'_>> {
        TableCursor::open(self).map_err(|error| self.definition.context.store_error(error))
    }
}
