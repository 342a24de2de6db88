//! Generates INSERT, UPDATE and DELETE statements.

use anabranch_table::ColumnType;
use rand::prelude::*;

use super::generator::{
    Generator, OrderDependence, Relation, Scope, Spelling, join_list, join_names, list_types,
};
use super::query::{Grouping, format_where_clause};
use super::reference::WRITTEN_DATABASE;

#[derive(Clone, Debug)]
pub struct Statement {
    pub text: String,
    /// The query whose rows the statement inserts, if it is also valid alone.
    pub query: Option<String>,
    pub order_dependence: OrderDependence,
}

impl Generator {
    pub fn generate_statement(&mut self) -> Statement {
        (self.allows_ties, self.order_dependence) = (self.draw_percent(15), OrderDependence::None);
        let (form, depth) = (self.pick_index(10), self.pick(&[0, 1, 1, 1, 2]));
        // The last table has no key and all types, so it accepts the rows of any query.
        let table = if form < 3 { self.tables.last().unwrap().clone() } else { self.pick_table() };
        let sources = self.sources.clone();
        let with =
            if self.draw_percent(15) { self.generate_hiding_with_clause() } else { String::new() };
        let mut query = None;
        let text = match form {
            0..=2 => {
                let column_count = 1 + self.pick_index(3);
                let columns = self.sample_columns(&table.columns, column_count);
                let select = self.generate_query(&list_types(&columns), depth).0;
                query = (with.is_empty() || !select.starts_with("WITH"))
                    .then(|| format!("{with}{select}"));
                format!(
                    "INSERT INTO {} ({}) {select}",
                    self.format_target(&table),
                    join_names(&columns)
                )
            }
            3 | 4 => self.generate_insert(&table, depth),
            5 | 6 => self.generate_update(&table, depth),
            7 => self.generate_update_from(&table, depth),
            _ => {
                let target = self.enter_target(&table);
                format!("DELETE FROM {target}{}", self.generate_filter(&table, depth.max(1)))
            }
        };
        (self.sources, self.scopes) = (sources, Vec::new());
        Statement { text: with + &text, query, order_dependence: self.order_dependence }
    }

    /// Returns a WITH clause whose common table hides a table in [`Spelling::Colliding`]. Views
    /// and the target of the statement still denote the table.
    fn generate_hiding_with_clause(&mut self) -> String {
        let index = self.pick_index(self.tables.len());
        let hidden = self.sources.remove(index).name;
        let name = if self.spelling == Spelling::Colliding { hidden } else { "common".into() };
        self.generate_with_clause(name, 1)
    }

    fn format_target(&self, table: &Relation) -> String {
        match self.spelling {
            Spelling::Sqlite => format!("{WRITTEN_DATABASE}.{}", table.name),
            _ => table.name.clone(),
        }
    }

    /// Pushes the scope of the target `table`, and returns its name with an optional alias.
    fn enter_target(&mut self, table: &Relation) -> String {
        let (mut text, mut item) = (self.format_target(table), table.clone());
        if self.style.random_ratio(1, 3) {
            item.name = self.create_name("t", |_| false);
            text += &format!(" AS {}", item.name);
        }
        self.scopes.push(Scope::new(vec![item]));
        text
    }

    /// Returns the WHERE, ORDER BY and LIMIT clauses of an UPDATE or DELETE.
    fn generate_filter(&mut self, table: &Relation, depth: usize) -> String {
        let conditions =
            Vec::from_iter(self.draw_percent(85).then(|| self.generate_condition(depth)));
        let filter = format_where_clause(&conditions);
        let Some(key) = self.format_row_key().filter(|_| self.draw_percent(10)) else {
            return filter;
        };
        let order = self.generate_row_order(key.clone());
        let clauses = format!("{filter} ORDER BY {order}{}", self.generate_limit(2));
        if self.spelling != Spelling::Sqlite {
            return clauses;
        }
        // SQLite is compiled without LIMIT in UPDATE and DELETE.
        let alias = &self.get_scope().items[0].name;
        format!(" WHERE ({key}) IN (SELECT {key} FROM main.{} AS {alias}{clauses})", table.name)
    }

    fn generate_update(&mut self, table: &Relation, depth: usize) -> String {
        let (target, assignments) =
            (self.enter_target(table), self.generate_assignments(table, depth));
        // Only with FROM does SQLite compute all values before an action changes rows of the target.
        let has_early_actions = self.spelling == Spelling::Sqlite && table.name == "issues";
        let from = if has_early_actions { " FROM (SELECT 1)" } else { "" };
        format!("UPDATE {target} SET {assignments}{from}{}", self.generate_filter(table, depth))
    }

    fn generate_assignments(&mut self, table: &Relation, depth: usize) -> String {
        if table.key_length == 1 && self.draw_percent(10) {
            let key = self.format_column(0, 0, "id");
            return format!("id = {key} {}", self.pick(&["+ 10", "+ 1", "* -1"]));
        }
        let first_index = if self.draw_percent(25) { 0 } else { table.key_length };
        let column_count = 1 + self.pick_index(2);
        let columns = self.sample_columns(&table.columns[first_index..], column_count);
        let (names, types) = (join_names(&columns), list_types(&columns));
        match self.pick_index(if column_count > 1 { 4 } else { 1 }) {
            2 => format!("({names}) = ({})", self.generate_expressions(&types, depth)),
            3 if self.spelling == Spelling::Sqlite => {
                // SQLite would assign the constants of a DISTINCT row that OFFSET skips.
                format!(
                    "({names}) = (SELECT * FROM ({}))",
                    self.generate_single_row_query(&types, 0)
                )
            }
            3 => format!("({names}) = ({})", self.generate_single_row_query(&types, 0)),
            _ => join_list(columns.iter().map(|column| {
                // A write converts these types as SQLite's affinity does.
                let value_type = match column.column_type {
                    ColumnType::Text if self.draw_percent(15) => self.pick(&[
                        ColumnType::Integer,
                        ColumnType::Timestamp,
                        ColumnType::Boolean,
                    ]),
                    ColumnType::Real if self.draw_percent(15) => ColumnType::Integer,
                    column_type => column_type,
                };
                let value = match self.draw_percent(70) {
                    true => self.generate_computation(value_type, depth.saturating_sub(1)),
                    false => self.generate_expression(value_type, 0),
                };
                format!("{} = {value}", column.name)
            })),
        }
    }

    fn generate_update_from(&mut self, table: &Relation, depth: usize) -> String {
        let target = self.enter_target(table);
        // The FROM clause cannot read the target.
        let target_item = self.scopes.remove(0).items.remove(0);
        let from = self.generate_from_clause(depth, &target_item.name, &[]);
        let scope = self.get_scope();
        // SQLite calls the bare name of a merged column ambiguous after some joins.
        scope.merged_columns.clear();
        scope.items.insert(0, target_item);
        let items = scope.items.clone();

        // Each leading item that is matched by its key has one row for a target row.
        let mut conditions = Vec::new();
        self.get_scope().readable = 0..1;
        for index in (1..items.len()).take_while(|&index| items[index].key_length > 0) {
            if index > 1 && self.draw_percent(70) {
                break;
            }
            conditions.push(self.generate_key_condition(index, Self::generate_operand));
            self.get_scope().readable = 0..index + 1;
        }
        // A join on a key can make further items unique, which is for a migration to prove.
        if items.len() > 2 && self.draw_percent(30) {
            self.order_dependence = OrderDependence::Possible;
            self.get_scope().readable = 0..items.len();
        }
        let assignments = self.generate_assignments(table, depth.min(1));
        self.get_scope().readable = 0..items.len();
        if conditions.is_empty() || self.draw_percent(30) {
            conditions.push(self.generate_condition(depth));
        }
        format!("UPDATE {target} SET {assignments} FROM {from}{}", format_where_clause(&conditions))
    }

    /// Returns an INSERT that supplies the primary key, with any handling of conflicts.
    fn generate_insert(&mut self, table: &Relation, depth: usize) -> String {
        let (key, others) = table.columns.split_at(table.key_length);
        let other_count = 1 + self.pick_index(2);
        let columns = [key, &self.sample_columns(others, other_count)].concat();
        let types = list_types(&columns);
        let results = self.create_result_columns(&types);
        let (mut verb, mut upsert) = ("INSERT", String::new());
        let conflict_target = format!(" ON CONFLICT ({})", join_names(key));
        let form = if key.is_empty() { 0 } else { self.pick_index(7) };
        match form {
            0 => {}
            1 | 2 => verb = "INSERT OR IGNORE",
            3 => verb = self.pick_synonym(&["INSERT OR REPLACE", "REPLACE"]),
            4 => upsert = " ON CONFLICT DO NOTHING".into(),
            5 => upsert = conflict_target + " DO NOTHING",
            _ => upsert = conflict_target + &self.generate_conflict_update(table),
        }
        // The final clause of each query keeps SQLite from reading ON CONFLICT as a join constraint.
        let query = match self.pick_index(6) {
            _ if key.is_empty() => self.generate_values(&types),
            0 | 1 => self.generate_values(&types),
            2 => self.generate_select(&results, Grouping::None, true, depth),
            3 => {
                let select = self.generate_select(&results, Grouping::None, false, depth);
                if form > 0 {
                    self.order_dependence = OrderDependence::Survivor;
                }
                format!("SELECT * FROM ({select}) WHERE {} NOTNULL", results[0].name)
            }
            _ => self.generate_select(&results, Grouping::By(key.len()), true, depth),
        };
        format!(
            "{verb} INTO {} ({}) {query}{upsert}",
            self.format_target(table),
            join_names(&columns)
        )
    }

    fn generate_conflict_update(&mut self, table: &Relation) -> String {
        let excluded = Relation { name: "excluded".into(), ..table.clone() };
        self.scopes.push(Scope::new(vec![table.clone(), excluded]));
        let column = self.pick(&table.columns[table.key_length..]);
        let value = self.generate_expression(column.column_type, 1);
        let conditions = Vec::from_iter(self.draw_percent(40).then(|| self.generate_condition(1)));
        self.scopes.pop();
        format!(" DO UPDATE SET {} = {value}{}", column.name, format_where_clause(&conditions))
    }
}
