//! Random statements. Some violate a constraint and are refused.

use itertools::Itertools;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::generator::{Mix, choose_weighted};
use super::rules::executor::{Edit, WorkingSet};
use super::schema::{Address, Name, ORDINAL_COUNT, Rule, Table, Value, Values};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StatementKind {
    Insert,
    Update,
    Increment,
    Claim,
    Delete,
    /// Inserts a row that is similar to the last deleted one.
    Reinsert,
    /// Updates a key or a UNIQUE value.
    Rekey,
    /// Lets rows take each other's keys or UNIQUE values.
    Swap,
}

pub struct StatementGenerator<'a> {
    random: &'a mut StdRng,
    mix: &'a Mix,
    tables: &'a [(Name, u32)],
    deleted_rows: Vec<(Name, Values)>,
}

/// Returns the insert of `values`, with the key that a table with a content key gives them.
pub fn build_insert(working_set: &WorkingSet, table: &Table, mut values: Values) -> Vec<Edit> {
    if let Some(content) = table.content_column.and_then(|column| values[column]) {
        let is_free = |key: &i64| !working_set.rows.contains_key(&Address::new(table.name, *key));
        let key = if table.keeps_duplicates {
            (content * ORDINAL_COUNT..).find(is_free)
        } else {
            Some(content)
        };
        values.insert("id", key);
    }
    vec![Edit::Insert(table.name, values)]
}

/// A statement that leaves a value as it is writes nothing.
fn build_update((address, row): (&Address, &Values), mut cells: Values) -> Option<Edit> {
    cells.retain(|column, value| row[column] != *value);
    (!cells.is_empty()).then_some(Edit::Update(*address, cells))
}

fn list_rows(working_set: &WorkingSet, table: Name) -> Vec<(&Address, &Values)> {
    working_set.rows.iter().filter(|(address, _)| address.table == table).collect()
}

impl<'a> StatementGenerator<'a> {
    pub fn new(random: &'a mut StdRng, mix: &'a Mix, tables: &'a [(Name, u32)]) -> Self {
        Self { random, mix, tables, deleted_rows: Vec::new() }
    }

    fn choose_value(&mut self, working_set: &WorkingSet, table: &Table, column: Name) -> Value {
        if let Some(reference) = table.find_reference(column) {
            let parents = list_rows(working_set, reference.parent_table).into_iter();
            let values = parents.map(|(_, values)| values[reference.parent_column]);
            let values = values.chain((!reference.cascades_delete).then_some(None));
            return values.choose(self.random).unwrap_or(Some(self.mix.key_count * ORDINAL_COUNT));
        }
        Some(match column {
            "is_closed" => self.random.random_bool(0.2).into(),
            "id" | "code" => self.random.random_range(0..self.mix.key_count),
            _ => self.random.random_range(0..self.mix.value_count),
        })
    }

    fn choose_values(
        &mut self,
        working_set: &WorkingSet,
        table: &Table,
        columns: &[Name],
    ) -> Values {
        columns.iter().map(|&it| (it, self.choose_value(working_set, table, it))).collect()
    }

    fn build_row(
        &mut self,
        working_set: &WorkingSet,
        table: &Table,
        similar: Option<Values>,
    ) -> Vec<Edit> {
        let mut values = self.choose_values(working_set, table, &table.columns);
        if let Some(similar) = similar {
            let is_kept =
                |(column, _): &_| table.key.contains(column) || self.random.random_bool(0.8);
            values.extend(similar.into_iter().filter(is_kept));
        } else if table.name == "issue" && self.random.random_bool(0.5) {
            // This makes equal inserts frequent.
            values.insert("code", values["id"]);
            values.extend(["title", "owner", "is_closed"].map(|column| (column, Some(0))));
        }
        build_insert(working_set, table, values)
    }

    /// Returns the edits that change a key or a UNIQUE value of `row`, and for a swap of other rows.
    fn build_key_change(
        &mut self,
        kind: StatementKind,
        working_set: &WorkingSet,
        row: (&Address, &Values),
    ) -> Vec<Edit> {
        let table = working_set.schema.get_table(row.0.table);
        let column = *table.key.iter().chain(&table.unique).choose(self.random).unwrap();
        let rows = list_rows(working_set, table.name);
        let values = if kind == StatementKind::Rekey {
            vec![(row, self.choose_value(working_set, table, column))]
        } else if table.find_reference(column).is_none() && self.random.random_bool(0.3) {
            rows.into_iter().map(|row| (row, row.1[column].map(|value| value + 1))).collect()
        } else {
            let other = *rows.choose(self.random).unwrap();
            vec![(row, other.1[column]), (other, row.1[column])]
        };
        values
            .into_iter()
            .filter_map(|(row, value)| build_update(row, [(column, value)].into()))
            .collect()
    }

    pub fn build_statement(
        &mut self,
        kind: StatementKind,
        table: Option<Name>,
        working_set: &WorkingSet,
    ) -> Vec<Edit> {
        use StatementKind::*;
        let schema = &working_set.schema;
        let tables = self
            .tables
            .iter()
            .copied()
            .filter(|it| schema.find_table(it.0).is_some())
            .collect_vec();
        let name = table.unwrap_or_else(|| choose_weighted(self.random, &tables));
        let table = schema.get_table(if kind == Claim { "issue" } else { name });
        if let Some((name, values)) = self.deleted_rows.pop_if(|_| kind == Reinsert) {
            return self.build_row(working_set, schema.get_table(name), Some(values));
        }
        let row = list_rows(working_set, table.name).choose(self.random).copied();
        let counters = table
            .rules
            .iter()
            .filter(|(_, rule)| **rule == Rule::Sum)
            .map(|it| *it.0)
            .collect_vec();
        let (row, cells) = match (kind, row) {
            (Delete, Some((address, values))) => {
                self.deleted_rows.push((table.name, values.clone()));
                return vec![Edit::Delete(*address)];
            }
            (Insert | Reinsert, _) | (_, None) => return self.build_row(working_set, table, None),
            _ if table.keeps_duplicates => return self.build_row(working_set, table, None),
            (Rekey | Swap, Some(row)) if table.content_column.is_none() => {
                return self.build_key_change(kind, working_set, row);
            }
            (Increment, Some(row)) if !counters.is_empty() => {
                let column = *counters.choose(self.random).unwrap();
                (
                    row,
                    [(
                        column,
                        row.1[column].map(|it| it + [-1, 1, 2, 4].choose(self.random).unwrap()),
                    )]
                    .into(),
                )
            }
            (Claim, Some(row)) => (row, self.choose_values(working_set, table, &["owner"])),
            (_, Some(row)) => {
                let is_plain = |it: &Name| {
                    ![&table.key, &table.unique, &counters].iter().any(|list| list.contains(it))
                };
                let column_count = *[1, 1, 2].choose(self.random).unwrap();
                let columns = table
                    .columns
                    .iter()
                    .copied()
                    .filter(is_plain)
                    .sample(self.random, column_count);
                (row, self.choose_values(working_set, table, &columns))
            }
        };
        match build_update(row, cells) {
            Some(Edit::Update(address, cells)) if kind == Claim => {
                vec![Edit::Claim(address, cells)]
            }
            edit => Vec::from_iter(edit),
        }
    }
}
