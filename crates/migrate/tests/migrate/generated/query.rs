//! Generates queries whose result columns have given types.

use anabranch_table::ColumnType;

use super::generator::{
    Column, Generator, Relation, SHARED_COLUMNS, Scope, join_list, join_names, list_types,
};

/// How a SELECT derives its result from the rows of its FROM clause.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Grouping {
    None,
    Distinct,
    /// This many leading results are `GROUP BY` terms, and the others are aggregates.
    By(usize),
}

impl Generator {
    /// Returns a query and its result columns.
    pub fn generate_query(&mut self, types: &[ColumnType], depth: usize) -> (String, Vec<Column>) {
        let (columns, source_count) = (self.create_result_columns(types), self.sources.len());
        let mut text = String::new();
        if depth > 0 && self.draw_percent(8) {
            // SQLite takes a nested common table with the same name for a recursion.
            text = self.generate_with_clause(format!("common_{source_count}_{depth}"), depth - 1);
        }
        let has_limit = self.draw_percent(18);
        let grouping = self.pick_grouping(types.len());
        if self.draw_percent(85) {
            text += &self.generate_select(&columns, grouping, has_limit, depth);
        } else {
            text += &self.generate_select(&columns, grouping, false, depth);
            for _ in 0..self.pick(&[1, 1, 2]) {
                let operator =
                    self.pick(&["UNION ALL", "UNION ALL", "UNION", "EXCEPT", "INTERSECT"]);
                let operand = match !has_limit && self.draw_percent(15) {
                    true => self.generate_values(types),
                    false => self.generate_select(&columns, Grouping::None, false, 0),
                };
                text += &format!(" {operator} {operand}");
            }
            if has_limit {
                text += &format!(" ORDER BY {}", self.generate_result_order(&columns));
            }
        }
        if has_limit {
            let row_count = 1 + self.pick_index(4);
            text += &self.generate_limit(row_count);
        }
        self.sources.truncate(source_count);
        (text, columns)
    }

    /// Returns a query that is meant to find at most one row.
    pub fn generate_single_row_query(&mut self, types: &[ColumnType], depth: usize) -> String {
        let columns = self.create_result_columns(types);
        match self.pick_index(3) {
            _ if self.draw_tie(15) => self.generate_select(&columns, Grouping::None, false, depth),
            0 => self.generate_select(&columns, Grouping::By(0), false, depth),
            1 => self.generate_key_lookup(types, depth),
            _ => {
                let grouping = self.pick_grouping(types.len());
                self.generate_select(&columns, grouping, true, depth) + &self.generate_limit(1)
            }
        }
    }

    /// Returns a query for the `id` of the row at one position in each group of a table.
    pub fn generate_ranked_ids(&mut self) -> String {
        let mut tables = self.sources.clone();
        tables.retain(|source| source.key_length > 0 && source.has_column("id"));
        let (table, mut items) = (self.pick(&tables), Vec::new());
        let [outer_item, inner_item] =
            [(); 2].map(|()| table.name.clone() + &self.append_item(&mut items, table.clone(), ""));
        let (outer, inner, group) =
            (&items[0].name, &items[1].name, self.pick(&table.columns).name);
        format!(
            "SELECT id FROM {outer_item} WHERE id = (SELECT id FROM {inner_item} \
             WHERE {inner}.{group} = {outer}.{group} ORDER BY id{}{})",
            self.pick_direction(),
            self.generate_limit(1)
        )
    }

    fn generate_key_lookup(&mut self, types: &[ColumnType], depth: usize) -> String {
        let mut tables = self.sources.clone();
        tables.retain(|source| source.key_length > 0);
        let (table, mut items) = (self.pick(&tables), Vec::new());
        let alias = self.append_item(&mut items, table.clone(), "");
        self.scopes.push(Scope::new(items));
        let results = self.generate_expressions(types, depth);
        let condition = self.generate_key_condition(0, Self::generate_outer_operand);
        self.scopes.pop();
        format!("SELECT {results} FROM {}{alias} WHERE {condition}", table.name)
    }

    /// Returns equalities for a unique key of an item of the innermost scope.
    pub fn generate_key_condition(
        &mut self,
        item_index: usize,
        generate_operand: fn(&mut Self, ColumnType) -> String,
    ) -> String {
        let item = self.get_scope().items[item_index].clone();
        let equalities = item.columns[..item.key_length].iter().map(|column| {
            // Several texts equal one number.
            let is_numeric = column.column_type == ColumnType::Text && self.draw_tie(50);
            let operand_type = if is_numeric { ColumnType::Integer } else { column.column_type };
            let name = self.format_column(self.scopes.len() - 1, item_index, &column.name);
            format!("{name} = {}", generate_operand(self, operand_type))
        });
        Vec::from_iter(equalities).join(" AND ")
    }

    /// Returns a column of the scope that encloses the innermost one, or else a literal.
    fn generate_outer_operand(&mut self, column_type: ColumnType) -> String {
        let scope_index = self.scopes.len().checked_sub(2);
        let column = scope_index.and_then(|index| self.pick_column_in(index, column_type));
        column.unwrap_or_else(|| self.generate_literal(column_type))
    }

    pub fn generate_values(&mut self, types: &[ColumnType]) -> String {
        let rows = (0..=self.pick_index(3)).map(|_| {
            format!("({})", join_list(types.iter().map(|&it| self.generate_typed_value(it))))
        });
        format!("VALUES {}", join_list(rows))
    }

    pub fn generate_limit(&mut self, row_count: usize) -> String {
        let offset = self.pick(&[0, 0, 1, 2]);
        match self.pick_index(3) {
            0 => format!(" LIMIT {row_count}"),
            1 => format!(" LIMIT {row_count} OFFSET {offset}"),
            _ => format!(" LIMIT {offset}, {row_count}"),
        }
    }

    /// Returns a WITH clause, and adds its common table `name` to the sources.
    pub fn generate_with_clause(&mut self, name: String, depth: usize) -> String {
        if self.draw_percent(80) {
            let (definition, query) = self.generate_named_query(name, depth);
            let hint = self.pick(&["", "", "MATERIALIZED ", "NOT MATERIALIZED "]);
            return format!("WITH {definition} AS {hint}({query}) ");
        }
        let types = [ColumnType::Integer, self.pick_type()];
        let columns = self.create_result_columns(&types);
        let anchor = self
            .generate_uncorrelated(|this| this.generate_select(&columns, Grouping::None, false, 0));
        let (counter, other) = (&columns[0].name, &columns[1].name);
        let clause = format!(
            "WITH RECURSIVE {name} AS ({anchor} {} SELECT {counter} + 2, {other} FROM {name} \
             WHERE {counter} BETWEEN 0 AND 3) ",
            self.pick(&["UNION", "UNION ALL"])
        );
        self.sources.push(Relation { name, columns, ..Relation::default() });
        clause
    }

    /// Adds the source `name`. Returns that name with an optional column list, and its query.
    pub fn generate_named_query(&mut self, name: String, depth: usize) -> (String, String) {
        let types = [vec![ColumnType::Integer], self.pick_types(3)].concat();
        let (mut query, mut columns) =
            self.generate_uncorrelated(|this| this.generate_query(&types, depth));
        let mut definition = name.clone();
        if self.draw_percent(30) {
            columns = self.create_result_columns(&types);
            definition += &format!(" ({})", join_names(&columns));
            if self.draw_percent(25) {
                query = self.generate_values(&types);
            }
        }
        self.sources.push(Relation { name, columns, ..Relation::default() });
        (definition, query)
    }

    pub fn create_result_columns(&mut self, types: &[ColumnType]) -> Vec<Column> {
        let mut columns: Vec<Column> = Vec::new();
        for &column_type in types {
            let is_first = !list_types(&columns).contains(&column_type);
            match SHARED_COLUMNS.into_iter().find(|shared| shared.1 == column_type) {
                Some((name, _)) if is_first && self.draw_percent(40) => {
                    columns.push(Column { name: name.into(), column_type })
                }
                _ => self.append_column(&mut columns, column_type),
            }
        }
        columns
    }

    fn pick_grouping(&mut self, column_count: usize) -> Grouping {
        match self.pick_index(10) {
            0 => Grouping::Distinct,
            1 | 2 => Grouping::By(self.pick_index(column_count.min(2) + 1)),
            _ => Grouping::None,
        }
    }

    /// Returns one SELECT, which ends with `ORDER BY` if `is_ordered`.
    pub fn generate_select(
        &mut self,
        columns: &[Column],
        grouping: Grouping,
        is_ordered: bool,
        depth: usize,
    ) -> String {
        if grouping == Grouping::None && !is_ordered && self.draw_percent(4) {
            let inner_grouping = self.pick_grouping(columns.len());
            let inner = self.generate_select(columns, inner_grouping, false, depth);
            return format!("SELECT {} FROM ({inner}) AS starred", self.pick(&["*", "starred.*"]));
        }
        let from = self.generate_from_clause(depth, "", columns);
        let results: Vec<String> = (columns.iter().enumerate())
            .map(|(index, column)| self.generate_result(index, column.column_type, grouping, depth))
            .collect();
        let list = results.iter().zip(columns).map(|(text, it)| format!("{text} AS {}", it.name));
        let keyword = if grouping == Grouping::Distinct { "SELECT DISTINCT" } else { "SELECT" };
        let mut text = format!("{keyword} {} FROM {from}", join_list(list));
        text += &self.generate_where_clause(depth);
        if let Grouping::By(term_count @ 1..) = grouping {
            let terms = (1..).zip(&results[..term_count]);
            let terms =
                terms.map(|(ordinal, text)| self.pick(&[format!("{ordinal}"), text.clone()]));
            text += &format!(" GROUP BY {}", join_list(terms));
            if self.draw_percent(25) {
                text += &format!(" HAVING {} > 1", self.generate_aggregate(ColumnType::Integer));
            }
        }
        if is_ordered {
            let order = match self.format_row_key() {
                Some(key) if grouping == Grouping::None && self.draw_percent(60) => {
                    self.generate_row_order(key)
                }
                _ => self.generate_result_order(columns),
            };
            text += &format!(" ORDER BY {order}");
        }
        self.scopes.pop();
        text
    }

    fn generate_result(
        &mut self,
        index: usize,
        column_type: ColumnType,
        grouping: Grouping,
        depth: usize,
    ) -> String {
        match grouping {
            // A later result is then a bare column.
            Grouping::By(term_count) if index < term_count || index > 0 && self.draw_tie(20) => {
                self.generate_local(|this| this.generate_operand(column_type))
            }
            Grouping::By(_) => self.generate_aggregate(column_type),
            _ if self.draw_percent(3) => self.generate_window_function(column_type),
            _ if self.draw_percent(50) => self.generate_expression(column_type, depth),
            _ => self.generate_operand(column_type),
        }
    }

    fn generate_where_clause(&mut self, depth: usize) -> String {
        let mut conditions = Vec::new();
        if self.scopes.len() > 1 && self.draw_percent(75) {
            let column_type = self.pick_join_type();
            let inner = self.generate_local(|this| this.generate_operand(column_type));
            let outer_type = self.pick_comparable_type(column_type);
            conditions.push(format!("{inner} = {}", self.generate_outer_operand(outer_type)));
        }
        if self.draw_percent(if conditions.is_empty() { 55 } else { 25 }) {
            conditions.push(self.generate_condition(depth));
        }
        format_where_clause(&conditions)
    }

    /// Returns `ORDER BY` terms over the innermost scope, which usually end with `row_key`.
    pub fn generate_row_order(&mut self, row_key: String) -> String {
        // A bare merged column would denote the result alias of that name.
        self.get_scope().merged_columns.clear();
        let term_type = self.pick_type();
        let term = self.generate_local(|this| this.generate_operand(term_type));
        let term = format!("{term}{}", self.pick_direction());
        if self.draw_tie(40) { term } else { format!("{term}, {row_key}") }
    }

    /// Returns `ORDER BY` terms that usually name all of the result `columns`.
    pub fn generate_result_order(&mut self, columns: &[Column]) -> String {
        let term_count = if self.draw_tie(30) { 1 } else { columns.len() };
        join_list((1..).zip(&columns[..term_count]).map(|(ordinal, column)| {
            self.pick(&[format!("{ordinal}"), column.name.clone()]) + self.pick_direction()
        }))
    }

    fn pick_direction(&mut self) -> &'static str {
        self.pick(&["", "", " ASC", " DESC", " DESC", " NULLS LAST", " DESC NULLS FIRST"])
    }
}

pub fn format_where_clause(conditions: &[String]) -> String {
    if conditions.is_empty() {
        String::new()
    } else {
        format!(" WHERE {}", conditions.join(" AND "))
    }
}
