//! Bounds what a resolution may discard: the operations that conflict, and those that depend on them.
//!
//! The bound follows from the ledger alone, and not from the conflicts that the merge has reported.

use itertools::Itertools;

use super::ledger::{Change, ChangeId, ChangeSet, Effect, EventSet, Ledger, Status};
use super::schema::{Column, Row, RowKey, Table, Token};

/// Something that two changes can compete for.
#[derive(Clone, Debug, PartialEq)]
enum Resource {
    /// The existence and the key of a row.
    Row(Token),
    Cell(Token, Column),
    Key(RowKey),
    Slug(Table, i64),
}

/// The resources of one change.
#[derive(Clone, Debug, Default)]
pub struct Footprint {
    written: Vec<Resource>,
    /// Those that the change, or the state without it, needs.
    required: Vec<Resource>,
}

impl Footprint {
    /// `rows` are the states of the row of `change` before and after its statement.
    pub fn new<'a>(change: Change, rows: impl Iterator<Item = &'a Row>) -> Self {
        let (token, column) = (change.token, change.get_column());
        let mut footprint = Self { written: Vec::new(), required: vec![Resource::Row(token)] };
        footprint.written.extend(column.map(|column| Resource::Cell(token, column)));
        for row in rows.filter(|_| !matches!(change.effect, Effect::Add(_))) {
            let is_key_write = column.is_none_or(|it| row.key.0.list_key_columns().contains(&it));
            if is_key_write {
                footprint.written.extend([Resource::Row(token), Resource::Key(row.key.clone())]);
            }
            for (&name, &value) in
                row.cells.iter().filter(|it| is_key_write || column == Some(*it.0))
            {
                let slug = value.filter(|_| name == Column::Slug);
                footprint.written.extend(slug.map(|slug| Resource::Slug(row.key.0, slug)));
                footprint.required.extend(name.get_parent_table().and(value).map(Resource::Row));
            }
        }
        footprint
    }

    fn meets(&self, other: &Self) -> bool {
        let is_used = |by: &Self, it| by.written.contains(it) || by.required.contains(it);
        self.written.iter().any(|it| is_used(other, it))
            || other.written.iter().any(|it| is_used(self, it))
    }
}

/// Returns the changes that a resolution of the merge of `sides` may discard.
pub fn list_discardable_changes(ledger: &Ledger, sides: [&EventSet; 2]) -> ChangeSet {
    let known = sides[0] | sides[1];
    let find_status = |index: usize, id: ChangeId| {
        sides[index].contains(&id.0).then(|| ledger.get_status(id, sides[index]))
    };
    let meets = |left: ChangeId, right: ChangeId| {
        ledger.events[left.0].footprints[left.1].meets(&ledger.events[right.0].footprints[right.1])
    };
    // A change has a side if that side alone has it, or has decided on it. Either is possible for an optional one.
    let list_own_changes = |index: usize| {
        let is_own = |&id: &ChangeId| match (find_status(index, id), find_status(1 - index, id)) {
            (None, _) => false,
            (own, other) if own != other => true,
            _ => ledger.list_decisions(id, &(sides[index] - sides[1 - index])).next().is_some(),
        };
        ledger.list_changes(&known).map(|(id, _)| id).filter(is_own).collect_vec()
    };
    // A later write can have ended the conflict of a change with a concurrent or a discarded one.
    // The parent of a row that returns when `lost` loses can have been deleted since.
    let has_hidden_conflict = |id: ChangeId, lost: ChangeId| {
        ledger.list_changes(&known).any(|(other, change)| {
            let is_later_delete =
                change.effect == Effect::Delete && ledger.has_seen(other.0, lost.0);
            let is_concurrent = !ledger.has_seen(id.0, other.0) && !ledger.has_seen(other.0, id.0);
            let is_discarded = ledger.events[other.0].is_optional
                || ledger.list_decisions(other, &known).any(|it| it.1 != Status::Required);
            meets(id, other)
                && (is_concurrent && id.0 != other.0 || is_discarded || is_later_delete)
        })
    };
    let own_changes = [0, 1].map(list_own_changes);
    let mut discardable = ChangeSet::new();
    for (index, own) in own_changes.iter().enumerate() {
        let is_opposed = |&&id: &&ChangeId| {
            own_changes[1 - index].iter().any(|&other| {
                let has_effect = sides[index].contains(&other.0)
                    || find_status(1 - index, other) != Some(Status::Discarded);
                id == other || meets(id, other) && (has_effect || is_same_target(ledger, id, other))
            })
        };
        let mut pending = own.iter().filter(is_opposed).copied().collect_vec();
        let mut reached = ChangeSet::from_iter(pending.iter().copied());
        while let Some(lost) = pending.pop() {
            // An insert or a cell loses together with the earlier writes to its key or cell.
            let effect = ledger.get_changes(lost.0)[lost.1].effect;
            let is_update = matches!(effect, Effect::Set(it, _) if ![Column::Id, Column::Issue, Column::Watcher].contains(&it));
            let follows = |&id: &ChangeId| {
                let [event, lost_event] = [id.0, lost.0].map(|id| &ledger.events[id]);
                let is_earlier = ledger.has_seen(lost.0, id.0) && event.commit != lost_event.commit;
                let is_overwritten =
                    (is_update || effect == Effect::Insert) && is_same_target(ledger, id, lost);
                id.0 == lost.0
                    || meets(id, lost)
                        && (!is_earlier || is_overwritten || has_hidden_conflict(id, lost))
            };
            pending.extend(own.iter().copied().filter(follows).filter(|&id| reached.insert(id)));
        }
        discardable.extend(reached);
    }
    discardable
}

fn is_same_target(ledger: &Ledger, left: ChangeId, right: ChangeId) -> bool {
    let [left, right] = [left, right].map(|id| &ledger.events[id.0].footprints[id.1].written);
    left.iter().any(|it| right.contains(it))
}
