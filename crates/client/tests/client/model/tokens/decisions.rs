//! Which writes the choice of a side may cost: those that a printed conflict names, and those that
//! need a row or a key which one of them provided.

use std::collections::BTreeSet;

use anabranch_client::{ConflictKind, ConflictReport, NamedRow};
use itertools::Itertools;

use super::ledger::{Action, Change, Decision, Effect, EventId, EventSet, Ledger, Write};
use super::schema::{Column, KEY_OFFSET, RowKey, Snapshot, Table, Token, to_integer};

/// One side of a merge.
#[derive(Clone, Default)]
pub struct BranchState {
    pub events: EventSet,
    pub rows: Snapshot,
}

pub fn find_token(row: &Option<NamedRow>) -> Option<Token> {
    to_integer(&row.as_ref()?.iter().find(|(column, _)| column == "token")?.1)
}

fn to_row_key(table: &str, key: &NamedRow) -> Option<RowKey> {
    let table = Table::ALL.into_iter().find(|it| it.get_name() == table)?;
    Some((table, key.iter().map(|(_, value)| to_integer(value).unwrap() % KEY_OFFSET).collect()))
}

/// Returns the decision that lets `winner` win `conflicts`.
pub fn create_decision(
    ledger: &Ledger,
    conflicts: &[ConflictReport],
    winner: &BranchState,
    loser: &BranchState,
) -> Decision {
    let candidates = list_unshared_events(ledger, loser, winner);
    let unshared = list_unshared_writes(ledger, [winner, loser]);
    let Decision { mut losers, mut rejected_rows, mut fused_rows } = Decision::default();
    for conflict in conflicts {
        let tokens = list_named_tokens(conflict, &unshared, [winner, loser]);
        let is_rejected =
            |it: &&Token| loser.rows.contains_key(it) && !winner.rows.contains_key(it);
        rejected_rows.extend(tokens.iter().filter(is_rejected));
        let is_named = |it: &Change| {
            rejected_rows.contains(&it.token)
                || tokens.contains(&it.token) && names_change(conflict, it)
        };
        losers.extend(candidates.iter().filter(|&&id| {
            ledger.find_write(id).is_some_and(|write| write.changes.iter().any(is_named))
        }));
        let is_new = |&token: &Token| {
            unshared.iter().any(|it| it.changes.contains(&Change { token, effect: Effect::Insert }))
        };
        if let [Some(ours), Some(theirs)] =
            [&conflict.ours, &conflict.theirs].map(|row| find_token(row).filter(is_new))
            && conflict.kind == ConflictKind::Cell
            && ours != theirs
        {
            fused_rows.push([ours, theirs]);
        }
    }
    while let Some(&id) = (candidates.difference(&losers))
        .find(|&&id| losers.iter().any(|&lost_id| depends_on(ledger, id, lost_id)))
    {
        losers.insert(id);
    }
    Decision { losers, rejected_rows, fused_rows }
}

/// Returns what a delete of the first row of `conflict` may do to the merged rows, which no user has read.
pub fn describe_blind_delete(
    ledger: &Ledger,
    conflict: &ConflictReport,
    sides: &[BranchState; 2],
) -> Write {
    let conflict = ConflictReport { related_rows: Vec::new(), ..conflict.clone() };
    let unshared = list_unshared_writes(ledger, sides.each_ref());
    let mut tokens = list_named_tokens(&conflict, &unshared, sides.each_ref());
    let changes = tokens.iter().map(|&token| Change { token, effect: Effect::Delete });
    let mut changes = changes.collect_vec();
    let rows = sides.iter().flat_map(|side| &side.rows).sorted_by_key(|(_, row)| row.key.0);
    for (&token, row) in rows {
        for (&column, value) in row.cells.iter().filter(|(it, _)| it.get_parent_table().is_some()) {
            if value.is_some_and(|parent| tokens.contains(&parent)) {
                let effect = if column.cascades_deletes() {
                    Effect::Cascade
                } else {
                    Effect::SetNull(column)
                };
                tokens.extend(column.cascades_deletes().then_some(token));
                changes.push(Change { token, effect });
            }
        }
    }
    Write { changes, ..Write::default() }
}

fn list_unshared_writes<'a>(
    ledger: &'a Ledger,
    [first, second]: [&BranchState; 2],
) -> Vec<&'a Write> {
    let events =
        &list_unshared_events(ledger, first, second) | &list_unshared_events(ledger, second, first);
    events.into_iter().filter_map(|id| ledger.find_write(id)).collect()
}

/// Returns the events that only `side` has, and those that only it has decided against.
fn list_unshared_events(ledger: &Ledger, side: &BranchState, other: &BranchState) -> EventSet {
    let mut events = &side.events - &other.events;
    for id in events.clone() {
        if let Action::Decision(Decision { losers, .. }) = &ledger.events[id].action {
            events.extend(losers);
        }
    }
    events
}

/// Returns the rows that have a key of `conflict` on one of `sides`, or had it since they diverged.
fn list_named_tokens(
    conflict: &ConflictReport,
    unshared_writes: &[&Write],
    sides: [&BranchState; 2],
) -> BTreeSet<Token> {
    let related_keys = conflict.related_rows.iter().map(|(table, key)| to_row_key(table, key));
    let keys = related_keys.chain([to_row_key(&conflict.table, &conflict.key)]).flatten();
    let keys = keys.collect_vec();
    let current = sides.into_iter().flat_map(|it| &it.rows).map(|(token, row)| (&row.key, token));
    let former = unshared_writes.iter().flat_map(|it| it.freed_keys.iter().chain(&it.taken_keys));
    let holders = current.chain(former.map(|(key, token)| (key, token)));
    let tokens = holders.filter(|(key, _)| keys.contains(key)).map(|(_, token)| *token);
    tokens.chain(find_token(&conflict.ours)).chain(find_token(&conflict.theirs)).collect()
}

/// Returns whether `conflict` names `change`, given that it names the row.
fn names_change(conflict: &ConflictReport, change: &Change) -> bool {
    let has_column = |name: &str| conflict.columns.iter().any(|column| column == name);
    let is_named_cell = match change.effect {
        Effect::Add(_) => has_column("views"),
        _ => change.get_column().is_some_and(|column| has_column(&column.get_name())),
    };
    let is_removal = matches!(change.effect, Effect::Delete | Effect::Cascade);
    match conflict.kind {
        // If the tokens conflict, the sides have different rows under the key.
        ConflictKind::Cell => is_named_cell || has_column("token"),
        ConflictKind::Unique => is_named_cell || is_removal,
        ConflictKind::ForeignKey => {
            is_named_cell || is_removal || change.get_column() == Some(Column::Id)
        }
        _ => true,
    }
}

/// Returns whether the event `id` needs a row or a key that the event `lost_id` provided.
fn depends_on(ledger: &Ledger, id: EventId, lost_id: EventId) -> bool {
    let (Some(write), Some(lost)) = (ledger.find_write(id), ledger.find_write(lost_id)) else {
        return false;
    };
    let takes_key_of = |taker: &Write, giver: &Write| {
        let mut pairs = taker.taken_keys.iter().cartesian_product(&giver.freed_keys);
        pairs.any(|(taken, freed)| taken.0 == freed.0)
    };
    let uses_row = |&(_, token): &(RowKey, Token)| {
        write.changes.iter().any(|it| it.token == token || it.get_parent() == Some(token))
    };
    let is_same_commit = ledger.events[id].commit == ledger.events[lost_id].commit;
    (is_same_commit || ledger.has_seen(id, lost_id))
        && (takes_key_of(write, lost)
            || takes_key_of(lost, write)
            || lost.freed_keys.iter().chain(&lost.taken_keys).any(uses_row))
}
