//! What a commit means: its statements, translated from keys to the tokens that its author saw.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use super::database::{Cell, Cells, Tokens, bind_references};
use super::{Checker, Labels, View};
use crate::model::rules::executor::{Change, WorkingSet};
use crate::model::rules::log::{CommitSet, Target};
use crate::model::schema::{Address, Name, Rule, Schema, Values};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum EffectKind {
    Insert,
    Delete,
    #[default]
    Write,
}

/// One commit's insert or delete of a token, or its write to one cell.
#[derive(Clone, Debug, Default)]
pub struct Effect {
    /// Identifies the effect.
    pub number: usize,
    /// The commit and the number of the user's effect. They differ from the own ones for a renumbered insert.
    pub original: Original,
    pub commit: usize,
    pub ancestors: CommitSet,
    /// The writes that were discarded in its author's view.
    pub hidden: Rc<Labels>,
    pub kind: EffectKind,
    pub tokens: Tokens,
    /// The effect is discarded if a report lists these.
    pub targets: Vec<Target>,
    pub cells: Cells,
    pub reads_cell: bool,

    /// The parent whose delete in the same commit caused this action.
    pub cause: Tokens,
    /// The numbers of the writes in effect that it overwrote, or that gave its cause.
    pub builds_on: Vec<usize>,
}

pub type Original = (usize, usize);

pub type Effects = BTreeSet<Rc<Effect>>;

impl Effect {
    pub fn has_seen(&self, other: &Self) -> bool {
        self.ancestors.contains(other.commit)
            && !self.hidden.contains(&(other.commit, other.targets[0]))
    }

    pub fn is_concurrent(&self, other: &Self) -> bool {
        !self.ancestors.contains(other.commit) && !other.ancestors.contains(self.commit)
    }
}

impl PartialEq for Effect {
    fn eq(&self, other: &Self) -> bool {
        self.number == other.number
    }
}

impl Eq for Effect {}

impl PartialOrd for Effect {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Effect {
    fn cmp(&self, other: &Self) -> Ordering {
        self.number.cmp(&other.number)
    }
}

type TokenRows = BTreeMap<Address, (Values, Tokens)>;

/// For a row and the cell that an action cleared, or `None` if it deleted the row: the reference and the parent.
type Causes = BTreeMap<(Tokens, Option<Name>), (Name, Tokens)>;

impl Checker {
    /// Returns `start` after `statements`, with the causes of their `ON DELETE` actions.
    fn replay_statements(
        &mut self,
        schema: &Schema,
        start: &TokenRows,
        statements: &[Vec<Change>],
    ) -> (TokenRows, Causes) {
        let (mut rows, mut causes) = (start.clone(), Causes::new());
        for changes in statements {
            let before = rows.clone();
            rows.retain(|address, _| changes.iter().all(|change| change.address != Some(*address)));
            for Change { table, address, values, causes: actions } in changes {
                let tokens = match address {
                    Some(address) => before[address].1.clone(),
                    None => [("", self.allocate_number() as i64)].into(),
                };
                for (column, parent) in actions {
                    if values.as_ref().is_none_or(|values| values[column].is_none()) {
                        let cell = (tokens.clone(), values.as_ref().map(|_| *column));
                        causes.insert(cell, (column, before[parent].1.clone()));
                    }
                }
                if let Some(values) = values {
                    rows.insert(
                        schema.get_table(table).get_address(values),
                        (values.clone(), tokens),
                    );
                }
            }
        }
        (rows, causes)
    }

    /// Records the net effects of `statements`, which `working_set` has run on the rows of `view`.
    /// `template` has the commit and its ancestors.
    pub fn record_statements(
        &mut self,
        view: &View,
        template: Effect,
        working_set: &WorkingSet,
        statements: &[Vec<Change>],
    ) {
        let (schema, version) = (&working_set.schema, view.databases.len() - 1);
        let rendered = view.databases[version].render_rows(schema);
        let start: TokenRows = (rendered.iter())
            .map(|(&address, (row, values))| (address, (values.clone(), row.tokens.clone())))
            .collect();
        let (mut rows, mut causes) = self.replay_statements(schema, &start, statements);
        for address in working_set.list_identical_reinserts() {
            rows.insert(address, start[&address].clone());
        }
        let mut remaining: BTreeMap<_, _> =
            start.iter().map(|(&address, (_, tokens))| (tokens, address)).collect();
        causes.retain(|_, (_, parent)| {
            remaining.contains_key(parent) && rows.values().all(|(_, tokens)| tokens != parent)
        });
        let list_writes = |address: Address, column: Name| -> Vec<usize> {
            rendered[&address]
                .0
                .writes
                .get(column)
                .into_iter()
                .flatten()
                .map(|it| it.number)
                .collect()
        };

        let template = Effect { hidden: view.discarded.clone(), ..template };
        let (old_rows, mut effects) = (bind_references(schema, &start), Vec::new());
        for (address, new) in bind_references(schema, &rows) {
            let (table, key) =
                (schema.get_table(address.table), Target::from_key(version, address));
            let effect =
                Effect { tokens: rows[&address].1.clone(), targets: vec![key], ..template.clone() };
            let Some(old_address) = remaining.remove(&effect.tokens) else {
                effects.push(Effect { kind: EffectKind::Insert, cells: new, ..effect });
                continue;
            };
            let old = &old_rows[&old_address];
            let is_moved = old_address != address || table.key.iter().any(|it| old[it] != new[it]);
            for &column in table.columns.iter().filter(|&column| old[column] != new[column]) {
                let (mut effect, mut cell) = (effect.clone(), new[column].clone());
                effect.targets = match is_moved {
                    true => vec![Target::from_key(version, old_address), key],
                    false => vec![key.with_column(column)],
                };

                effect.reads_cell = working_set.read_cells.contains(&(address, column));
                match table.get_rule(column) {
                    Some(Rule::Sum) => {
                        cell = Cell::Plain(Some(cell.get_integer() - old[column].get_integer()))
                    }
                    Some(Rule::Max) => {}
                    None => effect.builds_on = list_writes(old_address, column),
                }
                let cause = causes.get(&(effect.tokens.clone(), Some(column)));
                if let Some((_, parent)) = cause.filter(|_| cell == Cell::Plain(None)) {
                    effect.cause = parent.clone();
                }
                effects.push(Effect { cells: [(column, cell)].into(), ..effect });
            }
        }
        for (tokens, address) in remaining {
            let (kind, targets) = (EffectKind::Delete, vec![Target::from_key(version, address)]);
            let mut effect = Effect { kind, tokens: tokens.clone(), targets, ..template.clone() };
            if let Some((column, parent)) = causes.get(&(tokens.clone(), None)) {
                (effect.cause, effect.builds_on) = (parent.clone(), list_writes(address, column));
            }
            effects.push(effect);
        }
        effects.into_iter().for_each(|effect| self.add_effect(effect));
    }
}
