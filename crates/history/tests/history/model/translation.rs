//! Converts the model's statements, rows and writes to the engine's.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_history::History;
use anabranch_table::{
    self as table, ColumnId, Key, KeyDeriver, RowId, SchemaVersion, Snapshot, TableSchema,
    diff_rows,
};
use anabranch_tree::LayeredTree;
use itertools::Itertools;

use super::rules::executor::Edit;
use super::rules::log::{Log, Target};
use super::schema::{Address, Name, ORDINAL_COUNT, Rows, Schema, Value};

/// Rows as the engine has them, by table name.
pub type EngineRows = BTreeMap<String, Vec<table::Row>>;

/// One schema version in both forms.
pub struct Translator {
    pub schema: Schema,
    pub engine_schema: Arc<table::Schema>,
}

/// Returns the model's index of `version`.
pub fn get_version_index(version: SchemaVersion) -> usize {
    version.0 as usize - 1
}

pub fn read_rows(history: &History, snapshot: &Snapshot) -> EngineRows {
    let read_table = |table: &Arc<TableSchema>| {
        let tree = snapshot.get_rows_tree(table.id);
        let changes = diff_rows(history.get_nodes(), table, &LayeredTree::default(), &tree);
        (table.name.clone(), changes.map(|it| it.unwrap().after.unwrap()).sorted().collect())
    };
    snapshot.schema.tables.values().map(read_table).collect()
}

impl Translator {
    fn get_engine_table(&self, name: Name) -> &TableSchema {
        self.engine_schema.find_table(name).unwrap()
    }

    /// Converts the value of a cell. The model has integers in place of content keys.
    fn convert_value(&self, name: Name, column: Name, value: Value) -> table::Value {
        let Some(value) = value else { return table::Value::Null };
        let Some(parent) = self.schema.find_key_table(self.schema.get_table(name), column) else {
            return table::Value::Integer(value);
        };
        let (content, ordinal) = match parent.keeps_duplicates {
            true => (value / ORDINAL_COUNT, value % ORDINAL_COUNT),
            false => (value, 0),
        };
        let table = self.get_engine_table(parent.name);
        let row = vec![table::Value::Integer(content); table.columns.len()];
        let mut deriver = KeyDeriver::new(table, table.content_key.as_ref().unwrap());
        table::Value::Uuid(deriver.derive_uuid(&row, ordinal as u64))
    }

    pub fn convert_rows(&self, rows: &Rows) -> EngineRows {
        let convert_table = |table: &super::schema::Table| {
            let rows = rows.iter().filter(|(address, _)| address.table == table.name);
            let rows = rows.map(|(_, values)| {
                table
                    .columns
                    .iter()
                    .map(|it| self.convert_value(table.name, it, values[it]))
                    .collect()
            });
            (table.name.to_owned(), rows.sorted().collect())
        };
        self.schema.tables.iter().map(convert_table).collect()
    }

    pub fn convert_address(&self, address: Address) -> RowId {
        let columns = self.schema.get_table(address.table).key.iter().zip(address.key);
        let values =
            columns.map(|(column, value)| self.convert_value(address.table, column, value));
        RowId { table: self.get_engine_table(address.table).id, key: Key::from_values(values) }
    }

    /// Returns the model's write of `commit` to `row` or to its cell `column`. A write of the key
    /// includes all cells.
    pub fn find_write(
        &self,
        log: &Log,
        commit: usize,
        row: &RowId,
        column: Option<ColumnId>,
    ) -> Option<usize> {
        let table = self.engine_schema.require_table(row.table).unwrap();
        let name = column.map(|column| table.get_column(column).unwrap().name.as_str());
        log.commits[commit].writes.iter().copied().find(|&write| {
            let Target { version, address, column } = log.writes[write].target;
            version == get_version_index(self.engine_schema.version)
                && column.is_none_or(|column| Some(column) == name)
                && self.convert_address(address) == *row
        })
    }

    fn format_cell(&self, table: Name, column: Name, value: Value) -> String {
        self.convert_value(table, column, value).to_sql_literal()
    }

    fn format_filter(&self, address: Address) -> String {
        let columns = self.schema.get_table(address.table).key.iter().zip(address.key);
        columns
            .map(|(it, value)| format!("{it} = {}", self.format_cell(address.table, it, value)))
            .join(" AND ")
    }

    /// Returns the statement that makes `edits` to `rows`. Several edits must update one column.
    pub fn format_statement(&self, rows: &Rows, edits: &[Edit]) -> String {
        match edits {
            [Edit::Insert(table, values)] => {
                let is_derived = self.schema.get_table(table).content_column.is_some();
                let cells = values.iter().filter(|(column, _)| !is_derived || **column != "id");
                let columns = cells.clone().map(|(column, _)| column).join(", ");
                let values =
                    cells.map(|(it, value)| self.format_cell(table, it, *value)).join(", ");
                format!("INSERT INTO {table} ({columns}) VALUES ({values})")
            }
            [Edit::Delete(address)] => {
                format!("DELETE FROM {} WHERE {}", address.table, self.format_filter(*address))
            }
            [edit @ (Edit::Update(address, cells) | Edit::Claim(address, cells))] => {
                let (table, mut filter) = (address.table, self.format_filter(*address));
                let format_term = |column, value| {
                    format!("{column} = {}", self.format_cell(table, column, value))
                };
                for column in cells.keys().filter(|_| matches!(edit, Edit::Claim(..))) {
                    filter += &format!(" AND {}", format_term(column, rows[address][column]));
                }
                let assignments =
                    cells.iter().map(|(column, value)| format_term(column, *value)).join(", ");
                format!("UPDATE {table} SET {assignments} WHERE {filter}")
            }
            _ => {
                let cells = edits.iter().map(|edit| {
                    let Edit::Update(address, cells) = edit else {
                        panic!("{edit:?} is no update")
                    };
                    let (&column, &value) = cells.iter().exactly_one().unwrap();
                    (
                        address.table,
                        column,
                        self.format_filter(*address),
                        self.format_cell(address.table, column, value),
                    )
                });
                let (table, column, ..) = cells.clone().next().unwrap();
                let cases =
                    cells.clone().map(|it| format!("WHEN {} THEN {}", it.2, it.3)).join(" ");
                let filter = cells.map(|it| it.2).join(" OR ");
                format!("UPDATE {table} SET {column} = CASE {cases} END WHERE {filter}")
            }
        }
    }
}
