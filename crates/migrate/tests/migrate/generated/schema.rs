//! Generates a schema, its rows and late changes. The domains are small, so that rows match.

use anabranch_table::ColumnType::{self, *};
use rand::prelude::*;

use super::generator::{
    Column, Generator, Relation, SHARED_COLUMNS, Spelling, join_list, join_names,
};

struct TableTemplate {
    name: &'static str,
    /// The first column of each type in `shared_types` is one of the [`SHARED_COLUMNS`].
    types: &'static [ColumnType],
    shared_types: &'static [ColumnType],
    key_length: usize,
    /// The index of each referring column, and its parent table.
    foreign_keys: &'static [(usize, &'static str)],
}

const TABLES: [TableTemplate; 5] = [
    TableTemplate {
        name: "users",
        types: &[Integer, Text, Integer, Real, Text, Boolean, Timestamp, Uuid],
        shared_types: &[Integer, Text],
        key_length: 1,
        foreign_keys: &[],
    },
    TableTemplate {
        name: "issues",
        types: &[Integer, Integer, Integer, Text, Real, Boolean, Timestamp, Json, Blob],
        shared_types: &[Integer, Timestamp],
        key_length: 1,
        foreign_keys: &[(1, "users"), (2, "issues")],
    },
    TableTemplate {
        name: "labels",
        types: &[Text, Integer, Integer, Real, Boolean],
        shared_types: &[Integer, Text],
        key_length: 2,
        foreign_keys: &[(1, "issues")],
    },
    TableTemplate {
        name: "events",
        types: &[Uuid, Timestamp, Integer, Text, Real, Json, Blob],
        shared_types: &[Timestamp],
        key_length: 2,
        foreign_keys: &[],
    },
    TableTemplate {
        name: "notes",
        types: &[Integer, Integer, Text, Text, Real, Blob, Boolean, Timestamp, Json, Uuid],
        shared_types: &[Text],
        key_length: 0,
        foreign_keys: &[],
    },
];
const INSERTS_PER_TABLE: usize = 7;

impl Generator {
    /// Returns the DDL of the tables, with random foreign key actions, indexes and views.
    pub fn generate_schema(&mut self) -> String {
        let mut ddl: String = TABLES.iter().map(|table| self.generate_table(table)).collect();
        self.sources = self.tables.clone();
        for number in 0..self.pick_index(10) {
            let table = self.pick_table();
            let column_count = 1 + self.pick_index(2);
            let columns = join_names(&self.sample_columns(&table.columns, column_count));
            // The reference has no indexes, so its answers do not depend on them.
            if self.spelling != Spelling::Sqlite {
                ddl += &format!("CREATE INDEX index_{number} ON {} ({columns});\n", table.name);
            }
        }
        for name in ["first_view", "second_view"] {
            let (definition, query) = self.generate_named_query(name.into(), 0);
            ddl += &format!("CREATE VIEW {definition} AS {query};\n");
        }
        ddl
    }

    fn generate_table(&mut self, template: &TableTemplate) -> String {
        let TableTemplate { name, key_length, .. } = *template;
        let mut table = Relation { name: name.into(), key_length, ..Relation::default() };
        let mut definitions = Vec::new();
        for (index, &column_type) in template.types.iter().enumerate() {
            match SHARED_COLUMNS.into_iter().find(|shared| shared.1 == column_type) {
                Some((name, _))
                    if template.shared_types.contains(&column_type) && !table.has_column(name) =>
                {
                    table.columns.push(Column { name: name.into(), column_type })
                }
                _ => self.append_column(&mut table.columns, column_type),
            }
            let declared_type = match (self.spelling, column_type) {
                // INTEGER would make a primary key generate values.
                (Spelling::Sqlite, Integer | Boolean) => "INT".into(),
                (Spelling::Sqlite, Timestamp | Json | Uuid) => "TEXT".into(),
                _ => column_type.to_string(),
            };
            let constraint = match index < key_length {
                true => " NOT NULL".into(),
                false if self.draw_percent(75) => String::new(),
                false => format!(" DEFAULT {}", self.generate_literal(column_type)),
            };
            definitions.push(format!("{} {declared_type}{constraint}", table.columns[index].name));
        }
        if key_length > 0 {
            definitions.push(format!("PRIMARY KEY ({})", join_names(&table.columns[..key_length])));
        }
        if name == "users" {
            definitions.push(format!("UNIQUE (code), CHECK ({} <> 7)", table.columns[2].name));
        }
        for &(index, parent) in template.foreign_keys {
            let [on_delete, on_update] = [(); 2].map(|()| match self.pick_index(10) {
                // In a self-reference, SQLite's RESTRICT depends on the order in which it writes rows.
                0 if parent == name => self.pick(&["NO ACTION", "SET DEFAULT"]),
                0 => self.pick(&["NO ACTION", "RESTRICT", "SET DEFAULT"]),
                1..=4 if index >= key_length => "SET NULL",
                _ => "CASCADE",
            });
            definitions.push(format!(
                "FOREIGN KEY ({}) REFERENCES {parent} (id) ON DELETE {on_delete} ON UPDATE {on_update}",
                table.columns[index].name
            ));
        }
        self.tables.push(table);
        format!("CREATE TABLE {name} ({});\n", definitions.join(", "))
    }

    pub fn pick_table(&mut self) -> Relation {
        self.tables.choose(&mut self.random).unwrap().clone()
    }

    pub fn sample_columns(&mut self, columns: &[Column], count: usize) -> Vec<Column> {
        columns.sample(&mut self.random, count).cloned().collect()
    }

    /// Returns single-row inserts into all tables. Some of them violate a constraint.
    pub fn generate_rows(&mut self) -> Vec<String> {
        // The children get a second round, in which more of their parents exist.
        let tables = [&self.tables[..], &self.tables[1..3]].concat();
        let tables = tables.iter().flat_map(|table| [table; INSERTS_PER_TABLE]);
        tables.map(|table| self.generate_row(table)).collect()
    }

    fn generate_row(&mut self, table: &Relation) -> String {
        let values = table.columns.iter().map(|column| self.generate_value(column.column_type));
        format!("INSERT INTO {} VALUES ({})", table.name, join_list(values))
    }

    /// Returns a statement that changes a few rows of one table, or violates a constraint.
    pub fn generate_late_change(&mut self) -> String {
        let table = self.pick_table();
        let (key, column) = (&table.columns[0], self.pick(&table.columns));
        let filter = format!("WHERE {} = {}", key.name, self.generate_literal(key.column_type));
        let value = self.generate_value(column.column_type);
        match self.pick_index(4) {
            0 => self.generate_row(&table),
            1 => format!("DELETE FROM {} {filter}", table.name),
            _ => format!("UPDATE {} SET {} = {value} {filter}", table.name, column.name),
        }
    }
}
