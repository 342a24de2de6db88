//! Draws each step from the rows and the commits that its clone has.

use std::collections::BTreeMap;

use itertools::Itertools;
use rand::prelude::*;

use super::runner::Runner;
use super::schema::{Column, Migration, Snapshot, Table, Token};
use super::steps::{CLONE_COUNT, Choice, Command, Edit, Method, Step, StepId};

/// There are few keys and slugs, so that rows often take each other's.
const MAX_KEY: i64 = 6;
const MAX_SLUG: i64 = 4;

pub struct Generator {
    random: StdRng,
    step_ids: std::ops::RangeInclusive<StepId>,
    command_weights: [u32; 7],
    edit_weights: [u32; 8],
    tables: Vec<Table>,
    commit_probability: f64,
    migrations: Vec<Migration>,
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        // Each history leaves some features out, so that the others meet more often.
        let mut draw_weight =
            |(weight, probability)| weight * random.random_bool(probability) as u32;
        let commands = [(50, 1.0), (20, 1.0), (5, 0.5), (9, 0.5), (14, 0.4), (4, 0.35), (3, 1.0)];
        let edits =
            [(6, 0.8), (3, 0.7), (4, 0.5), (2, 0.3), (4, 0.6), (4, 0.7), (3, 1.0), (3, 1.0)];
        let (command_weights, edit_weights) =
            (commands.map(&mut draw_weight), edits.map(draw_weight));
        let mut tables = Table::ALL.to_vec();
        tables.shuffle(&mut random);
        tables.truncate(random.random_range(2..=4));
        let mut migrations =
            Table::ALL[..3].iter().copied().map(Migration::OffsetKeys).collect_vec();
        migrations.extend([Migration::AddColumns, Migration::RebuildWatches]);
        migrations.shuffle(&mut random);
        Self {
            step_ids: i64::from(seed % 4 != 3)..=random.random_range(8..=40),
            commit_probability: *[1.0, 0.7].choose(&mut random).unwrap(),
            random,
            command_weights,
            edit_weights,
            tables,
            migrations,
        }
    }

    fn draw_index<const N: usize>(&mut self, weights: [u32; N]) -> usize {
        *(0..N).collect_vec().choose_weighted(&mut self.random, |&index| weights[index]).unwrap()
    }

    /// Returns `None` at the end of the history.
    pub fn draw_step(&mut self, runner: &Runner) -> Option<Step> {
        let id = self.step_ids.next()?;
        if id == 0 {
            return Some((id, 0, Command::RestartWithoutCounters));
        }
        let index = self.random.random_range(0..CLONE_COUNT);
        let branch = &runner.users[index].current;
        let command = match self.draw_index(self.command_weights) {
            0 => (0..20).find_map(|_| self.draw_edit(id, &branch.rows)).map(|edit| {
                let should_commit = self.random.random_bool(self.commit_probability);
                if should_commit { Command::Commit(edit) } else { Command::Write(edit) }
            }),
            1 => Some(Command::Sync(self.draw_choice())),
            2 => Some(Command::Pull(self.draw_choice())),
            3 => {
                let known =
                    runner.events_by_step.iter().filter(|(_, it)| branch.events.contains(it));
                known.rev().take(5).choose(&mut self.random).map(|(id, _)| Command::Revert(*id))
            }
            4 if self.random.random() => Some(Command::Switch),
            4 => Some(Command::Merge(self.draw_choice())),
            5 => self.migrations.pop().map(Command::Upgrade),
            _ => None,
        };
        Some((id, index, command.unwrap_or(Command::WriteLocal)))
    }

    fn draw_choice(&mut self) -> Choice {
        use Method::*;
        let methods = [Policy, Policy, All, All, Table, Key, Alternating, Sql];
        let method = *methods.choose(&mut self.random).unwrap();
        if self.random.random() { Choice::Ours(method) } else { Choice::Theirs(method) }
    }

    fn draw_token(&mut self, rows: &Snapshot, table: Table) -> Option<Token> {
        let rows = rows.iter().filter(|(_, row)| row.key.0 == table);
        rows.map(|(token, _)| *token).choose(&mut self.random)
    }

    /// Returns a value that violates no constraint, or NULL if there is none.
    fn draw_value(
        &mut self,
        id: StepId,
        rows: &Snapshot,
        table: Table,
        column: Column,
    ) -> Option<i64> {
        let is_free = |value: &i64| {
            !rows.values().any(|row| row.key.0 == table && row.cells[&column] == Some(*value))
        };
        match (column, column.get_parent_table()) {
            (Column::Slug | Column::Owner, _) if self.random.random_bool(0.3) => None,
            (_, Some(parent_table)) => self.draw_token(rows, parent_table),
            (Column::Id, _) => (1..=MAX_KEY).filter(is_free).choose(&mut self.random),
            (Column::Slug, _) => (1..=MAX_SLUG).filter(is_free).choose(&mut self.random),
            _ => Some(id),
        }
    }

    fn draw_insert(&mut self, id: StepId, rows: &Snapshot, table: Table) -> Option<Edit> {
        let mut cells = BTreeMap::new();
        for &column in table.list_columns() {
            match (column, self.draw_value(id, rows, table, column)) {
                (Column::Slug, _) if self.random.random() => {}
                (Column::Slug | Column::Owner, None) => {}
                (_, value) => _ = cells.insert(column, value?),
            }
        }
        Some(Edit::Insert(table, cells))
    }

    /// Returns `None` if the drawn edit does not apply to `rows`.
    fn draw_edit(&mut self, id: StepId, rows: &Snapshot) -> Option<Edit> {
        let table = *self.tables.choose(&mut self.random).unwrap();
        let (token, has_id) = (self.draw_token(rows, table), table != Table::Watches);
        let column = match self.draw_index(self.edit_weights) {
            0 => return self.draw_insert(id, rows, table),
            1 => return token.map(Edit::Delete),
            2 => *table.list_key_columns().choose(&mut self.random).unwrap(),
            3 if self.random.random_bool(0.4) => {
                return token.filter(|_| has_id).map(|_| Edit::ShiftKeys(table));
            }
            3 => {
                let other = self.draw_token(rows, table).filter(|&it| has_id && Some(it) != token);
                return Some(Edit::SwapKeys(token?, other?));
            }
            4 => Column::Slug,
            5 => *[Column::Project, Column::Owner].choose(&mut self.random).unwrap(),
            6 => Column::Title,
            _ => return token.map(Edit::Increment),
        };
        let old_value = *rows[&token?].cells.get(&column)?;
        let value = self.draw_value(id, rows, table, column);
        let is_nullable = matches!(column, Column::Slug | Column::Owner);
        (value != old_value && (value.is_some() || is_nullable))
            .then_some(Edit::Set(token?, column, value))
    }
}
