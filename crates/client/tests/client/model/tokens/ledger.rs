//! What the users did, and which of their writes must, may or must not be in effect.

use std::collections::BTreeSet;

use itertools::Itertools;

use super::schema::{Column, RowKey, Token};

/// An index into [`Ledger::events`].
pub type EventId = usize;
pub type EventSet = BTreeSet<EventId>;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Effect {
    /// It comes with a `Set` of each column.
    Insert,
    Delete,
    /// The value of a reference is the token of its parent.
    Set(Column, Option<i64>),
    /// Adds to `views`. Each amount is another power of 4, so a total shows how often each counts.
    Add(i64),
    /// `ON DELETE CASCADE`.
    Cascade,
    /// `ON DELETE SET NULL`.
    SetNull(Column),
    /// `ON UPDATE CASCADE`.
    FollowKey(Column),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Change {
    pub token: Token,
    pub effect: Effect,
}

impl Change {
    pub fn get_column(&self) -> Option<Column> {
        match self.effect {
            Effect::Set(it, _) | Effect::SetNull(it) | Effect::FollowKey(it) => Some(it),
            Effect::Insert | Effect::Delete | Effect::Add(_) | Effect::Cascade => None,
        }
    }

    /// Returns the row that this change makes its row refer to.
    pub fn get_parent(&self) -> Option<Token> {
        let Effect::Set(column, value) = self.effect else { return None };
        column.get_parent_table().and(value)
    }
}

/// One statement, with its foreign key actions.
#[derive(Clone, Debug, Default)]
pub struct Write {
    pub changes: Vec<Change>,
    pub freed_keys: Vec<(RowKey, Token)>,
    pub taken_keys: Vec<(RowKey, Token)>,
    /// For an insert, the rows with its key whose deletes are uncommitted. The commit records an update
    /// of that key, so a reference to one of them may lead to it.
    pub predecessors: Vec<Token>,
}

#[derive(Debug)]
pub enum Action {
    Write(Write),
    /// Undoes a write or a revert. The revert of a commit has one for each of the commit's events.
    Revert(EventId),
    /// A choice of a side for printed conflicts.
    Decision(Decision),
}

#[derive(Debug, Default)]
pub struct Decision {
    /// The events of the losing side that the conflicts name, and those that depend on them.
    pub losers: EventSet,
    /// The named rows that only the losing side had.
    pub rejected_rows: Vec<Token>,
    /// The pairs of rows that the sides inserted with one key, which makes them one row.
    pub fused_rows: Vec<[Token; 2]>,
}

#[derive(Debug)]
pub struct Event {
    pub action: Action,
    /// The events that its author had.
    pub seen: EventSet,
    /// The index of its commit, once it has one.
    pub commit: Option<usize>,
    /// Whether it may never have been recorded, as when its author overwrote it before the commit.
    pub is_optional: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Status {
    Required,
    Optional,
    Reverted,
}

impl Status {
    pub fn to_optional(self) -> Self {
        if self == Self::Required { Self::Optional } else { self }
    }
}

#[derive(Default)]
pub struct Ledger {
    pub events: Vec<Event>,
}

impl Ledger {
    /// Adds an event to the ledger and to `known`, the events of its author.
    pub fn add_event(&mut self, action: Action, known: &mut EventSet) -> EventId {
        let id = self.events.len();
        self.events.push(Event { action, seen: known.clone(), commit: None, is_optional: false });
        known.insert(id);
        id
    }

    /// Returns the event that `id` undoes or restores if that is a revert, and otherwise `id`.
    pub fn find_write_id(&self, id: EventId) -> EventId {
        match self.events[id].action {
            Action::Revert(target) => self.find_write_id(target),
            _ => id,
        }
    }

    /// Returns the write that the event `id` makes, undoes or restores.
    pub fn find_write(&self, id: EventId) -> Option<&Write> {
        match &self.events[self.find_write_id(id)].action {
            Action::Write(write) => Some(write),
            _ => None,
        }
    }

    pub fn has_seen(&self, id: EventId, other_id: EventId) -> bool {
        self.events[id].seen.contains(&other_id)
    }

    pub fn is_concurrent(&self, id: EventId, other_id: EventId) -> bool {
        !self.has_seen(id, other_id) && !self.has_seen(other_id, id)
    }

    /// Returns the status of the event `id` in a state that has the events `known`.
    pub fn get_status(&self, id: EventId, known: &EventSet) -> Status {
        let (mut reverts, mut is_optional) = (Vec::new(), self.events[id].is_optional);
        for &other_id in known {
            match &self.events[other_id].action {
                Action::Revert(target) if *target == id => {
                    reverts.push(self.get_status(other_id, known))
                }
                Action::Decision(it) => is_optional |= it.losers.contains(&id),
                _ => {}
            }
        }
        match reverts.into_iter().all_equal_value() {
            Ok(Status::Required) => Status::Reverted,
            Ok(Status::Reverted) | Err(None) if !is_optional => Status::Required,
            _ => Status::Optional,
        }
    }
}
