//! Generates FROM clauses with every form of join.

use anabranch_table::ColumnType;
use rand::prelude::*;

use super::generator::{Column, Generator, Relation, SHARED_COLUMNS, Scope, join_names};

const JOIN_OPERATORS: [&[&str]; 8] = [
    &["JOIN", "INNER JOIN"],
    &["JOIN"],
    &["JOIN"],
    &["CROSS JOIN"],
    &["LEFT JOIN", "LEFT OUTER JOIN"],
    &["LEFT JOIN"],
    &["RIGHT JOIN"],
    &["FULL JOIN", "FULL OUTER JOIN"],
];

impl Generator {
    /// Returns a FROM clause without its keyword, and pushes its scope. No item is named
    /// `reserved`, which is the target of an UPDATE or else empty.
    pub fn generate_from_clause(
        &mut self,
        depth: usize,
        reserved: &str,
        results: &[Column],
    ) -> String {
        let item_count = self.pick(&[1, 1, 1, 1, 2, 2, 2, 3]);
        let (mut texts, mut items) = (Vec::new(), Vec::new());
        for _ in 0..item_count {
            let (text, relation) = if depth > 0 && self.draw_percent(25) {
                let types = [vec![ColumnType::Integer], self.pick_types(2)].concat();
                let (query, columns) = self.generate_query(&types, depth - 1);
                (format!("({query})"), Relation { columns, ..Relation::default() })
            } else {
                let source = self.pick_source();
                (source.name.clone(), source)
            };
            texts.push(text + &self.append_item(&mut items, relation, reserved));
        }
        let function_alias = self.draw_percent(6).then(|| {
            let column =
                |name: &str| Column { name: name.into(), column_type: ColumnType::Integer };
            let relation = Relation {
                columns: vec![column("key"), column("value")],
                unused_names: &["id", "path"],
                ..Relation::default()
            };
            self.append_item(&mut items, relation, reserved)
        });
        let result_aliases = results.iter().map(|result| result.name.clone()).collect();
        self.scopes.push(Scope { result_aliases, ..Scope::new(items) });

        let mut merged_columns = Vec::new();
        let mut text = texts[0].clone();
        if item_count == 3 && self.draw_percent(25) {
            let [outer, inner] = [(); 2].map(|()| self.pick_join_operator());
            let [outer_on, inner_on] = [0, 1].map(|first| self.generate_join_condition(first, 2));
            let nested = format!("{} {inner} {} ON {inner_on}", texts[1], texts[2]);
            text += &format!(" {outer} ({nested}) ON {outer_on}");
        } else {
            for (index, item) in texts.iter().enumerate().skip(1) {
                text += &self.generate_join(index, item, &mut merged_columns, !reserved.is_empty());
            }
        }
        if let Some(alias) = function_alias {
            self.get_scope().readable = 0..item_count;
            text += &format!(", json_each({}){alias}", self.generate_operand(ColumnType::Json));
        }
        let scope = self.get_scope();
        scope.readable = 0..scope.items.len();
        let is_unambiguous =
            |column: &&Column| count_unmerged(&scope.items, &merged_columns, column) == 1;
        scope.merged_columns = merged_columns.iter().filter(is_unambiguous).cloned().collect();
        text
    }

    pub fn get_scope(&mut self) -> &mut Scope {
        self.scopes.last_mut().unwrap()
    }

    /// Returns a table, view or common table. The one that was defined last is the most likely.
    fn pick_source(&mut self) -> Relation {
        let index = self.pick_index(self.sources.len() + 1);
        self.sources[index.min(self.sources.len() - 1)].clone()
    }

    /// Appends `relation` under a name that hides no item in scope, and returns its alias clause.
    pub fn append_item(
        &mut self,
        items: &mut Vec<Relation>,
        mut relation: Relation,
        reserved: &str,
    ) -> String {
        let visible = self.scopes.iter().flat_map(|scope| &scope.items).chain(&*items);
        let names: Vec<String> = visible.map(|item| item.name.clone()).collect();
        let is_taken = |name: &str| name == reserved || names.iter().any(|taken| taken == name);
        let mut clause = String::new();
        if relation.name.is_empty() || is_taken(&relation.name) || self.style.random() {
            relation.name = self.create_name("t", is_taken);
            clause = format!("{}{}", self.pick_synonym(&[" ", " AS "]), relation.name);
        }
        items.push(relation);
        clause
    }

    fn pick_join_operator(&mut self) -> &'static str {
        let synonyms = self.pick(&JOIN_OPERATORS);
        self.pick_synonym(synonyms)
    }

    /// Returns the join of the item at `index`, whose text is `item`, with those before it.
    fn generate_join(
        &mut self,
        index: usize,
        item: &str,
        merged: &mut Vec<Column>,
        is_update: bool,
    ) -> String {
        let (operator, items) = (self.pick_join_operator(), self.get_scope().items.clone());
        let left = &items[..index];
        let mut common = items[index].columns.clone();
        common.retain(|column| left.iter().any(|item| item.has_column(&column.name)));
        let mut shared = common.clone();
        shared.retain(|column| SHARED_COLUMNS.iter().any(|(name, _)| *name == column.name));
        // In an UPDATE, SQLite calls a merged column ambiguous if a later item has its name.
        let is_repeated =
            |column: &Column| items[index + 1..].iter().any(|item| item.has_column(&column.name));
        let can_merge = !(shared.is_empty() || is_update && shared.iter().any(is_repeated))
            && shared.iter().all(|column| count_unmerged(left, merged, column) == 1);
        match self.pick_index(10) {
            choice @ 0..=4 if can_merge => {
                shared.truncate(if choice < 2 { shared.len() } else { 1 });
                merged.extend(shared.clone());
                // NATURAL would also join the columns whose names merely collide.
                match choice < 2 && shared.len() == common.len() {
                    true => format!(" NATURAL {operator} {item}"),
                    false => format!(" {operator} {item} USING ({})", join_names(&shared)),
                }
            }
            5 => format!(", {item}"),
            _ => format!(" {operator} {item} ON {}", self.generate_join_condition(0, index)),
        }
    }

    /// Returns a condition between the item at `last` and the items from `first` up to it.
    fn generate_join_condition(&mut self, first: usize, last: usize) -> String {
        let column_type = self.pick_join_type();
        let other_type = self.pick_comparable_type(column_type);
        let [left, right] =
            [(first..last, column_type), (last..last + 1, other_type)].map(|(items, side_type)| {
                self.get_scope().readable = items;
                self.generate_local(|this| this.generate_operand(side_type))
            });
        self.get_scope().readable = first..last + 1;
        match self.pick_index(8) {
            0 => self.generate_condition(0),
            1 => format!("{left} = {right} AND {}", self.generate_condition(0)),
            2 => {
                let (operand, test) =
                    (self.generate_operand(column_type), self.pick(&["NULL", "NOT NULL"]));
                format!("{left} = {right} AND {operand} IS {test}")
            }
            3 | 4 => format!("{right} = {left}"),
            _ => format!("{left} = {right}"),
        }
    }

    pub fn pick_join_type(&mut self) -> ColumnType {
        if self.draw_percent(60) { ColumnType::Integer } else { self.pick_type() }
    }

    /// Returns the primary key columns of all items of the innermost scope, if each has a key.
    pub fn format_row_key(&mut self) -> Option<String> {
        let (items, mut terms) = (self.get_scope().items.clone(), Vec::new());
        for (index, item) in items.iter().enumerate() {
            for column in &item.columns[..item.key_length] {
                terms.push(self.format_column(self.scopes.len() - 1, index, &column.name));
            }
        }
        items.iter().all(|item| item.key_length > 0).then(|| terms.join(", "))
    }
}

/// Returns the number of separate columns that the name of `column` denotes among `items`.
fn count_unmerged(items: &[Relation], merged: &[Column], column: &Column) -> usize {
    items.iter().filter(|item| item.has_column(&column.name)).count()
        - merged.iter().filter(|other| other.name == column.name).count()
}
