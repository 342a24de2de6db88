//! Properties 1 to 5 of `docs/testing.md`, for the rows of one state and the events that it has.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;

use super::ledger::{Action, Decision, Effect, EventId, EventSet, Ledger, Status};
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
    decisions: Vec<(EventId, &'a Decision)>,
    entries: BTreeMap<Token, Vec<Entry>>,
    /// The pairs of rows that one key has stood for, so that a reference may lead to either.
    reinserted_rows: Vec<[Token; 2]>,
}

pub fn check_rows(ledger: &Ledger, known: &EventSet, rows: &Snapshot) -> Result<(), String> {
    let mut checker = Checker {
        ledger,
        rows,
        decisions: Vec::new(),
        entries: BTreeMap::new(),
        reinserted_rows: Vec::new(),
    };
    for &id in known {
        let Action::Write(write) = &ledger.events[id].action else { continue };
        let status = ledger.get_status(id, known);
        for change in &write.changes {
            let entry = Entry { id, effect: change.effect, status };
            checker.entries.entry(change.token).or_default().push(entry);
        }
        let pairs = write.predecessors.iter().map(|&token| [token, write.changes[0].token]);
        checker.reinserted_rows.extend(pairs);
    }
    for &id in known {
        if let Action::Decision(decision) = &ledger.events[id].action {
            checker.decisions.push((id, decision));
            decision.fused_rows.iter().for_each(|&pair| checker.fuse_rows(id, pair));
        }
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
    /// Two inserts of one key are one row. Its counter has the amounts of both, and a write to either
    /// of them that the decision `id` did not know is a write to that row.
    fn fuse_rows(&mut self, id: EventId, [first, second]: [Token; 2]) {
        for (source, target) in [(first, second), (second, first)] {
            let mut copies = Vec::new();
            for entry in self.entries.get_mut(&source).into_iter().flatten() {
                let (is_concurrent, status) =
                    (self.ledger.is_concurrent(id, entry.id), entry.status.to_optional());
                if is_concurrent || matches!(entry.effect, Effect::Add(_)) {
                    copies.push(Entry { status, ..*entry });
                }
                if is_concurrent && !self.rows.contains_key(&source) {
                    entry.status = status;
                }
            }
            self.entries.entry(target).or_default().extend(copies);
        }
    }

    fn check_present_row(&self, token: Token, row: &Row) -> Result<(), String> {
        let mut counted_amounts = BTreeSet::new();
        for &Entry { id, effect, status } in &self.entries[&token] {
            let fail = |problem| Err(format!("{problem}: event {id} of row {token}"));
            match (effect, status) {
                (Effect::Insert, Status::Reverted) => return fail("property 5, reverted insert"),
                (Effect::Delete, Status::Required) => return fail("property 3, lost delete"),
                (Effect::Add(0), _) => {}
                (Effect::Add(amount), _) => match (row.views / amount % 4, status) {
                    (0, Status::Required) => return fail("property 3, lost increment"),
                    (0, _) => {}
                    (_, Status::Reverted) => return fail("property 5, reverted increment"),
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

    /// Returns whether the reference to `parent` that the event `id` wrote may lead to `actual`.
    fn may_lead_to(&self, id: EventId, parent: Token, actual: Token) -> bool {
        let has_pair =
            |pairs: &[_]| pairs.contains(&[parent, actual]) || pairs.contains(&[actual, parent]);
        let is_fusion = |(decision_id, it): &(_, &Decision)| {
            has_pair(&it.fused_rows) && self.ledger.is_concurrent(*decision_id, id)
        };
        parent == actual || has_pair(&self.reinserted_rows) || self.decisions.iter().any(is_fusion)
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
            (Some(parent), Some(actual)) => self.may_lead_to(id, parent, actual),
            // `SET NULL` is in effect only while the parent is absent, unless a conflict named the row.
            (Some(parent), None) => {
                let is_action = |it: &Entry| {
                    matches!(it.effect, Effect::SetNull(_) | Effect::Cascade)
                        && self.ledger.has_seen(it.id, id)
                };
                let has_lost = |(_, it): &(_, &Decision)| {
                    it.rejected_rows.contains(&parent)
                        && (it.losers.contains(&id)
                            || (it.rejected_rows.contains(&token)
                                && !self.rows.contains_key(&parent)))
                };
                (!self.rows.contains_key(&parent) && self.entries[&token].iter().any(is_action))
                    || self.decisions.iter().any(has_lost)
            }
            (None, _) => value == actual,
        }
    }

    /// The writes that are in effect, and that no other such write supersedes, must all have the
    /// value `actual`. An optional write may be taken to be in effect or not.
    fn check_cell(&self, token: Token, column: Column, actual: Option<i64>) -> Result<(), String> {
        let writes = self.list_cell_writes(token, column);
        let (shown, hidden): (Vec<_>, Vec<_>) = writes
            .iter()
            .partition(|(it, value)| self.shows_write(token, column, actual, (it.id, *value)));
        let is_shown = shown.iter().any(|(entry, _)| entry.status != Status::Reverted);
        let is_lost = |(entry, _): &(Entry, _)| {
            entry.status == Status::Required
                && !shown.iter().any(|(it, _)| {
                    it.status != Status::Reverted && self.ledger.has_seen(it.id, entry.id)
                })
        };
        let lost = hidden.into_iter().find(is_lost).map(|(entry, _)| entry.id);
        let problem = match (column.get_parent_table(), actual) {
            _ if is_shown && lost.is_none() => return Ok(()),
            _ if !is_shown && !shown.is_empty() => "property 5, reverted update",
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
                entry.status != Status::Reverted
                    && !writes.iter().any(supersedes)
                    && !self.rows.contains_key(&parent.unwrap())
            })
        })
    }

    /// A delete of an absent row must be in effect, and each required write must precede some delete.
    fn check_absent_row(&self, token: Token) -> Result<(), String> {
        let entries = &self.entries[&token];
        let removals =
            entries.iter().filter(|it| matches!(it.effect, Effect::Delete | Effect::Cascade));
        let is_in_effect = |removal: &Entry| {
            // The loser of a conflict had restored the row.
            let rejects_return = |(_, it): &(_, &Decision)| {
                let undoes_removal = |&id: &EventId| self.ledger.find_write_id(id) == removal.id;
                it.rejected_rows.contains(&token) && it.losers.iter().any(undoes_removal)
            };
            match removal.effect {
                Effect::Delete => removal.status != Status::Reverted,
                _ => self.has_absent_parent(token) || self.decisions.iter().any(rejects_return),
            }
        };
        for entry in entries.iter().filter(|it| it.status == Status::Required) {
            let mut later = removals.clone().filter(|it| self.ledger.has_seen(it.id, entry.id));
            let problem = match (entry.effect, later.next().map(|it| it.effect)) {
                (Effect::Insert, None) => "property 3, lost row",
                (Effect::Set(..) | Effect::Add(_), None) => {
                    "property 3, lost write to an absent row"
                }
                _ if removals.clone().any(is_in_effect) => continue,
                (Effect::Insert, Some(Effect::Delete)) => "property 5, reverted delete",
                (Effect::Insert, Some(_)) => "property 4, cascade without a cause",
                _ => continue,
            };
            return Err(format!("{problem}: event {} of row {token}", entry.id));
        }
        Ok(())
    }
}
