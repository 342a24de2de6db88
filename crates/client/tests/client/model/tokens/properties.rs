//! Properties 1 to 5 of the parent module, for the rows of one state and the events that it has.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;

use super::ledger::{Change, Effect, EventId, EventSet, Ledger, Status};
use super::schema::{Column, Row, Snapshot, Token};

/// One effect on one row.
#[derive(Clone, Copy)]
struct Entry {
    id: EventId,
    effect: Effect,
    status: Status,
}

struct Checker<'a> {
    ledger: &'a Ledger,
    rows: &'a Snapshot,
    entries: BTreeMap<Token, Vec<Entry>>,
}

pub fn check_rows(ledger: &Ledger, known: &EventSet, rows: &Snapshot) -> Result<(), String> {
    let mut checker = Checker { ledger, rows, entries: BTreeMap::new() };
    for (id, Change { token, effect }) in ledger.list_changes(known) {
        let entry = Entry { id: id.0, effect, status: ledger.get_status(id, known) };
        checker.entries.entry(token).or_default().push(entry);
    }
    if let Some(token) = rows.keys().find(|token| !checker.entries.contains_key(token)) {
        return Err(format!("property 1, row that no known write inserted: {token}"));
    }
    checker.entries.keys().try_for_each(|token| match rows.get(token) {
        Some(row) => checker.check_present_row(*token, row),
        None => checker.check_absent_row(*token),
    })
}

impl Checker<'_> {
    fn check_present_row(&self, token: Token, row: &Row) -> Result<(), String> {
        let mut counted_amounts = BTreeSet::new();
        for &Entry { id, effect, status } in &self.entries[&token] {
            let fail = |problem| Err(format!("{problem}: event {id} of row {token}"));
            match (effect, status) {
                (Effect::Insert, Status::Discarded) => return fail("property 5, discarded insert"),
                (Effect::Delete | Effect::Cascade, Status::Required) => {
                    return fail("property 3, lost delete");
                }
                (Effect::Add(0), _) => {}
                (Effect::Add(amount), _) => match (row.views / amount % 4, status) {
                    (0, Status::Required) => return fail("property 3, lost increment"),
                    (0, _) => {}
                    (_, Status::Discarded) => return fail("property 5, discarded increment"),
                    _ => _ = counted_amounts.insert(amount),
                },
                _ => {}
            }
        }
        if row.views != counted_amounts.iter().sum::<i64>() {
            return Err(format!("property 1, repeated or misplaced increment: row {token}"));
        }
        row.cells.iter().try_for_each(|(&column, &value)| self.check_cell(token, column, value))
    }

    /// Returns the writes to a cell with their values. The insert of a present row is in effect.
    fn list_cell_writes(&self, token: Token, column: Column) -> Vec<(Entry, Option<i64>)> {
        let entries = &self.entries[&token];
        let insert_id = entries.iter().find(|it| it.effect == Effect::Insert).map(|it| it.id);
        let writes = entries.iter().filter_map(|&entry| match entry.effect {
            Effect::Set(it, value) if it == column => Some((entry, value)),
            _ => None,
        });
        let mut writes = writes.collect_vec();
        for (entry, _) in &mut writes {
            if Some(entry.id) == insert_id && self.rows.contains_key(&token) {
                entry.status = Status::Required;
            }
        }
        writes
    }

    /// Returns whether a cell of the row `token` that is `actual` shows the write `id` of `value`.
    fn shows_write(
        &self,
        token: Token,
        column: Column,
        actual: Option<i64>,
        (id, value): (EventId, Option<i64>),
    ) -> bool {
        match (column.get_parent_table().and(value), actual) {
            // `SET NULL` is in effect only while the parent is absent.
            (Some(parent), None) => {
                let is_action = |it: &Entry| {
                    it.effect == Effect::SetNull(column)
                        && it.status != Status::Discarded
                        && self.ledger.has_seen(it.id, id)
                };
                !self.rows.contains_key(&parent) && self.entries[&token].iter().any(is_action)
            }
            _ => value == actual,
        }
    }

    /// The writes that are in effect, and that no other such write supersedes, must all have the
    /// value `actual`. An optional write may be taken to be in effect or not.
    fn check_cell(&self, token: Token, column: Column, actual: Option<i64>) -> Result<(), String> {
        let writes = self.list_cell_writes(token, column);
        let (shown, hidden): (Vec<_>, Vec<_>) = writes
            .iter()
            .partition(|(it, value)| self.shows_write(token, column, actual, (it.id, *value)));
        let is_shown = shown.iter().any(|(entry, _)| entry.status != Status::Discarded);
        let is_lost = |(entry, _): &(Entry, _)| {
            entry.status == Status::Required
                && !shown.iter().any(|(it, _)| {
                    it.status != Status::Discarded && self.ledger.has_seen(it.id, entry.id)
                })
        };
        let lost = hidden.into_iter().find(is_lost).map(|(entry, _)| entry.id);
        let problem = match (column.get_parent_table(), actual) {
            _ if is_shown && lost.is_none() => return Ok(()),
            _ if !is_shown && !shown.is_empty() => "property 5, discarded update",
            (Some(_), None) => "property 4, reference that is NULL without a cause",
            _ if is_shown => "property 3, lost update",
            (Some(_), Some(_)) => "property 2, reference to another parent",
            (None, _) => "property 1, value of another row",
        };
        Err(format!("{problem}: {column:?} of row {token} is {actual:?}, lost event {lost:?}"))
    }

    /// Returns whether a parent that the row `token` may have last had is absent.
    fn has_absent_parent(&self, token: Token) -> bool {
        let mut columns = self.entries[&token].iter().filter_map(|entry| match entry.effect {
            Effect::Set(column, _) if column.cascades_deletes() => Some(column),
            _ => None,
        });
        columns.any(|column| {
            let writes = self.list_cell_writes(token, column);
            writes.iter().any(|(entry, parent)| {
                let supersedes = |(it, _): &(Entry, _)| {
                    it.status == Status::Required && self.ledger.has_seen(it.id, entry.id)
                };
                entry.status != Status::Discarded
                    && !writes.iter().any(supersedes)
                    && !self.rows.contains_key(&parent.unwrap())
            })
        })
    }

    /// Each required write to an absent row must precede a delete that is in effect.
    fn check_absent_row(&self, token: Token) -> Result<(), String> {
        let entries = &self.entries[&token];
        let removals =
            entries.iter().filter(|it| matches!(it.effect, Effect::Delete | Effect::Cascade));
        let is_in_effect = |removal: &Entry| {
            removal.status != Status::Discarded
                && (removal.effect == Effect::Delete || self.has_absent_parent(token))
        };
        for entry in entries.iter().filter(|it| it.status == Status::Required) {
            let later = removals.clone().filter(|it| self.ledger.has_seen(it.id, entry.id));
            let problem = match (entry.effect, later.clone().next().map(|it| it.effect)) {
                (Effect::Insert, None) => "property 3, lost row",
                _ if later.clone().any(is_in_effect) => continue,
                (Effect::Insert, Some(Effect::Delete)) => "property 5, discarded delete",
                (Effect::Insert, Some(_)) => "property 4, cascade without a cause",
                (Effect::Set(..) | Effect::Add(_), _) => "property 3, lost write to an absent row",
                _ => continue,
            };
            return Err(format!("{problem}: event {} of row {token}", entry.id));
        }
        Ok(())
    }
}
