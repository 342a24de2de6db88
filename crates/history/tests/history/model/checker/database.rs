//! A database in which a row is a set of hidden tokens, and a reference is the tokens of its parent.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use itertools::Itertools;

use super::effect::{Effect, EffectKind, Effects};
use crate::model::migration::{Migration, Output};
use crate::model::schema::{Address, Name, Rows, Rule, Schema, Table, Value, Values};

/// The table of a row that a migration derived, or an empty name, and a number.
pub type Token = (Name, i64);
pub type Tokens = BTreeSet<Token>;

#[derive(Clone, Debug, PartialEq)]
pub enum Cell {
    Plain(Value),
    Parent(Tokens),
}

impl Cell {
    pub fn get_integer(&self) -> i64 {
        let Self::Plain(Some(value)) = self else { panic!("{self:?} is no integer") };
        *value
    }
}

pub type Cells = BTreeMap<Name, Cell>;

#[derive(Clone, Debug, Default)]
pub struct TokenRow {
    pub table: Name,
    /// Several after equal inserts have merged.
    pub tokens: Tokens,
    pub cells: Cells,
    pub inserts: Effects,
    /// All writes that are in effect, of any version.
    pub writes: BTreeMap<Name, Effects>,
}

impl TokenRow {
    fn list_effects(&self) -> Effects {
        self.inserts.iter().chain(self.writes.values().flatten()).cloned().collect()
    }
}

#[derive(Clone, Default)]
pub struct Database {
    pub rows: Vec<TokenRow>,
    /// The tokens that a delete or a published migration has removed, up to this version.
    deleted: Tokens,
}

/// Replaces each reference in `rows` by the tokens of the row that has its value.
pub fn bind_references(
    schema: &Schema,
    rows: &BTreeMap<Address, (Values, Tokens)>,
) -> BTreeMap<Address, Cells> {
    let values = rows.iter().map(|(&address, (values, _))| (address, values.clone())).collect();
    let parents = schema.index_parents(&values);
    let bind_row = |(&address, values): (&Address, &Values)| {
        let bind_cell = |(&column, &value): (&Name, &Value)| match schema
            .get_table(address.table)
            .find_reference(column)
            .filter(|_| value.is_some())
        {
            Some(it) => (column, Cell::Parent(rows[&parents[&it.get_parent_key(value)]].1.clone())),
            None => (column, Cell::Plain(value)),
        };
        (address, values.iter().map(bind_cell).collect())
    };
    values.iter().map(bind_row).collect()
}

fn list_live(effects: &Effects) -> Vec<&Rc<Effect>> {
    effects.iter().filter(|effect| !effects.iter().any(|other| other.has_seen(effect))).collect()
}

impl Database {
    /// Returns the index of the one row that has all of `tokens`.
    fn find_row(&self, tokens: &Tokens) -> Option<usize> {
        self.rows.iter().position(|row| tokens.is_subset(&row.tokens))
    }

    fn is_equal(&self, left: &Cell, right: &Cell) -> bool {
        match (left, right) {
            (Cell::Parent(left), Cell::Parent(right)) if left != right => {
                self.find_row(&(left | right)).is_some()
            }
            _ => left == right,
        }
    }

    /// Returns the rows by key, with each reference replaced by its parent's value. Asserts the constraints.
    pub fn render_rows(&self, schema: &Schema) -> BTreeMap<Address, (&TokenRow, Values)> {
        let (mut rendered, mut taken) = (BTreeMap::new(), BTreeSet::new());
        for row in &self.rows {
            let table = schema.get_table(row.table);
            let render_cell = |(&column, cell): (&Name, &Cell)| match cell {
                Cell::Plain(value) => (column, *value),
                Cell::Parent(tokens) => {
                    let parent = self
                        .find_row(tokens)
                        .expect("a child has the parent that its author meant");
                    let parent_column = table.find_reference(column).unwrap().parent_column;
                    (column, Some(self.rows[parent].cells[parent_column].get_integer()))
                }
            };
            let values: Values = row.cells.iter().map(render_cell).collect();
            assert!(
                table.unique.iter().all(|&it| taken.insert((it, values[it]))),
                "UNIQUE does not hold"
            );
            assert!(
                table.non_negative.iter().all(|it| values[it] >= Some(0)),
                "CHECK does not hold"
            );
            let address = table.get_address(&values);
            assert!(rendered.insert(address, (row, values)).is_none(), "two rows have {address:?}");
        }
        rendered
    }

    pub fn list_values(&self, schema: &Schema) -> Rows {
        self.render_rows(schema)
            .into_iter()
            .map(|(address, (_, values))| (address, values))
            .collect()
    }

    /// Runs `migration` from `schemas[0]` to `schemas[1]`. It was written for the rows `published`.
    pub fn migrate(&self, migration: Migration, schemas: &[Schema], published: &Self) -> Self {
        let inputs = self.render_rows(&schemas[0]);
        let (mut rows, mut outputs, mut dropped) =
            (BTreeMap::new(), BTreeMap::new(), inputs.clone());
        for Output { table, values, source } in
            migration.transform_rows(&schemas[0], &self.list_values(&schemas[0]))
        {
            let derive_row = |tokens| TokenRow { table, tokens, ..TokenRow::default() };
            let row = match source.map(|source| inputs[&source].0) {
                Some(source) if source.table == table => source.clone(),
                Some(source) => derive_row(source.tokens.iter().map(|it| (table, it.1)).collect()),
                None => derive_row([(table, values["id"].unwrap())].into()),
            };
            let address = schemas[1].get_table(table).get_address(&values);
            outputs.insert(address, (values, row.tokens.clone()));
            rows.insert(address, row);
            source.map(|source| dropped.remove(&source));
        }
        let published_outputs =
            migration.transform_rows(&schemas[0], &published.list_values(&schemas[0]));
        let published_sources =
            BTreeSet::from_iter(published_outputs.iter().filter_map(|it| it.source));
        let published = published.render_rows(&schemas[0]);
        let mut deleted = self.deleted.clone();
        for (address, (row, values)) in dropped {
            deleted.extend(&row.tokens);
            let is_same = |it: &(&TokenRow, Values)| {
                values.iter().all(|(column, value)| {
                    it.1[column] == *value
                        || (it.0.inserts == row.inserts
                            && it.0.writes.get(column) == row.writes.get(column))
                })
            };
            assert!(
                published.iter().any(|(key, it)| ((*key == address || it.0.tokens == row.tokens)
                    && is_same(it))
                    || ((it.0.table, &it.0.cells) == (row.table, &row.cells)
                        && !published_sources.contains(key))),
                "a late commit lost {address:?} in a migration"
            );
        }
        let rows = rows.into_values().zip(bind_references(&schemas[1], &outputs).into_values());
        Self {
            rows: rows.map(|(row, cells)| TokenRow { cells, ..row }).collect(),
            deleted: deleted.iter().flat_map(|&token| [token, ("ranking", token.1)]).collect(),
        }
    }

    /// Adds the row of `effect`. It joins the rows of those `peers` that are concurrent and equal.
    fn apply_insert(&mut self, table: &Table, effect: &Rc<Effect>, peers: &Effects) {
        let mut row = TokenRow {
            table: table.name,
            tokens: effect.tokens.clone(),
            cells: effect.cells.clone(),
            inserts: [effect.clone()].into(),
            writes: BTreeMap::new(),
        };
        for peer in
            peers.iter().filter(|peer| !table.keeps_duplicates && effect.is_concurrent(peer))
        {
            let Some(index) = self.find_row(&peer.tokens) else { continue };
            let is_equal = |(column, cell): (&Name, &Cell)| {
                table.get_rule(column).is_some()
                    || self.is_equal(cell, &self.rows[index].cells[column])
            };
            if !row.cells.iter().all(is_equal) {
                continue;
            }
            let other = self.rows.remove(index);
            for (column, cell) in &mut row.cells {
                let integers = || (cell.get_integer(), other.cells[column].get_integer());
                match table.get_rule(column) {
                    Some(Rule::Sum) => *cell = Cell::Plain(Some(integers().0 + integers().1)),
                    Some(Rule::Max) => *cell = Cell::Plain(Some(integers().0.max(integers().1))),
                    None => {}
                }
            }
            row.tokens.extend(other.tokens);
            row.inserts.extend(other.inserts);
            row.writes.extend(other.writes);
        }
        self.rows.push(row);
    }

    /// Returns the cell `column` of `row` after the writes `own` of this version.
    fn merge_cell(&self, table: &Table, row: &TokenRow, column: Name, own: &Effects) -> Cell {
        let get_integer = |effect: &Rc<Effect>| effect.cells[column].get_integer();
        match table.get_rule(column) {
            Some(Rule::Sum) => Cell::Plain(Some(
                row.cells[column].get_integer() + own.iter().map(get_integer).sum::<i64>(),
            )),
            // A later write stands even if its author had discarded an earlier one that has returned.
            Some(Rule::Max) => {
                let all = &row.inserts | &row.writes[column];
                let newest = all
                    .iter()
                    .filter(|it| !all.iter().any(|later| later.ancestors.contains(it.commit)));
                Cell::Plain(newest.map(get_integer).max())
            }
            None => {
                let live = list_live(&row.writes[column]);
                let cells = live.iter().map(|&it| {
                    if own.contains(it) { &it.cells[column] } else { &row.cells[column] }
                });
                let cells = cells.collect_vec();
                assert!(
                    live.iter().filter(|effect| effect.reads_cell).count() < 2
                        && cells.iter().all(|cell| self.is_equal(cells[0], cell)),
                    "a write to {}.{column} was lost without being seen or listed",
                    table.name
                );
                cells[0].clone()
            }
        }
    }

    /// Groups the deletes and writes among `effects` by the index of the row that their authors meant.
    fn group_by_row(&self, effects: &Effects) -> BTreeMap<usize, Effects> {
        let deletes =
            effects.iter().filter(|effect| effect.kind == EffectKind::Delete).collect_vec();
        let mut groups: BTreeMap<usize, Effects> = BTreeMap::new();
        for effect in effects.iter().filter(|effect| effect.kind != EffectKind::Insert) {
            let is_deleted_later = |delete: &&Rc<Effect>| {
                *delete == effect
                    || (delete.tokens.is_superset(&effect.tokens) && delete.has_seen(effect))
            };
            // A delete of joined equal inserts still addresses the part that no older delete has removed.
            let remaining = &effect.tokens - &self.deleted;
            // A row that a migration derives can also vanish without a delete of its source.
            let is_derived = effect.tokens.iter().all(|token| !token.0.is_empty());
            let is_partial = effect.kind == EffectKind::Delete && !remaining.is_empty();
            match self.find_row(if is_partial { &remaining } else { &effect.tokens }) {
                Some(index) => _ = groups.entry(index).or_default().insert(effect.clone()),
                None => assert!(
                    (remaining.is_empty() || is_derived) && deletes.iter().any(is_deleted_later),
                    "the write to {:?} missed the row that its author meant",
                    effect.targets
                ),
            }
            assert!(
                effect.cause.is_empty()
                    || deletes
                        .iter()
                        .any(|it| it.commit == effect.commit && it.tokens == effect.cause),
                "the action on {:?} is in effect without its cause",
                effect.targets
            );
        }
        groups
    }

    /// Applies the `effects` of one version to its base.
    pub fn apply_effects(mut self, schema: &Schema, effects: &Effects) -> Self {
        let rows = self.render_rows(schema).into_iter();
        let mut peers: BTreeMap<_, _> =
            rows.map(|(address, (row, _))| (address, row.inserts.clone())).collect();
        for (table, effect) in schema.tables.iter().cartesian_product(effects) {
            let address = effect.targets[0].address;
            if effect.kind == EffectKind::Insert && address.table == table.name {
                let peers = peers.entry(address).or_default();
                self.apply_insert(table, effect, peers);
                peers.insert(effect.clone());
            }
        }
        let mut result = self.clone();
        for (index, effects) in self.group_by_row(effects).into_iter().rev() {
            let (row, mut cells) = (&mut result.rows[index], BTreeMap::<Name, Effects>::new());
            for (effect, column) in
                effects.iter().flat_map(|it| it.cells.keys().map(move |key| (it, key)))
            {
                cells.entry(column).or_default().insert(effect.clone());
                row.writes.entry(column).or_default().insert(effect.clone());
            }
            let deletes = effects.iter().filter(|it| it.kind == EffectKind::Delete).collect_vec();
            if deletes.is_empty() {
                for (column, own) in cells {
                    let cell = self.merge_cell(schema.get_table(row.table), row, column, &own);
                    row.cells.insert(column, cell);
                }
                continue;
            }
            assert!(
                row.list_effects()
                    .iter()
                    .all(|effect| deletes.iter().any(|it| it.has_seen(effect))),
                "the delete of {:?} removed a write that was neither seen nor listed",
                deletes[0].targets
            );
            let tokens = result.rows.remove(index).tokens;
            result.deleted.extend(tokens);
        }
        result
    }
}
