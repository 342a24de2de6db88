//! What the users did, and which of their writes must, may or must not be in effect.

use std::collections::BTreeSet;

use itertools::Itertools;

use super::schema::{Column, Snapshot, Token};
use super::scope::Footprint;

/// An index into [`Ledger::events`].
pub type EventId = usize;
pub type EventSet = BTreeSet<EventId>;
/// The event of a write, and an index into its changes.
pub type ChangeId = (EventId, usize);
pub type ChangeSet = BTreeSet<ChangeId>;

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
}

#[derive(Debug)]
pub enum Action {
    /// One statement, with its foreign key actions.
    Write(Vec<Change>),
    Resolution(Decision),
    Revert(Decision),
}

#[derive(Clone, Debug, Default)]
pub struct Decision {
    pub discarded: ChangeSet,
    pub kept: ChangeSet,
}

#[derive(Debug)]
pub struct Event {
    pub action: Action,
    /// One for each change.
    pub footprints: Vec<Footprint>,
    /// The events that its author had.
    pub seen: EventSet,
    /// The schema version of an edit. One commit can have edits of several versions.
    pub version: Option<u32>,
    /// The index of its commit, once it has one.
    pub commit: Option<usize>,
    /// Whether it may never have been recorded, as when its author overwrote it before the commit.
    pub is_optional: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Status {
    Required,
    Optional,
    Discarded,
}

#[derive(Default)]
pub struct Ledger {
    pub events: Vec<Event>,
}

impl Ledger {
    /// Adds an event to the ledger and to `known`, the events of its author.
    pub fn add_event(&mut self, action: Action, known: &mut EventSet) -> EventId {
        let id = self.events.len();
        self.events.push(Event {
            action,
            footprints: Vec::new(),
            seen: known.clone(),
            version: None,
            commit: None,
            is_optional: false,
        });
        known.insert(id);
        id
    }

    /// Records that the write `id` has turned the first of `snapshots` into the last.
    pub fn record_footprints(&mut self, id: EventId, snapshots: &[&Snapshot]) {
        let create_footprint = |&it: &Change| {
            Footprint::new(it, snapshots.iter().filter_map(|rows| rows.get(&it.token)))
        };
        self.events[id].footprints = self.get_changes(id).iter().map(create_footprint).collect();
    }

    /// Returns the changes of the event `id`. A decision has none.
    pub fn get_changes(&self, id: EventId) -> &[Change] {
        match &self.events[id].action {
            Action::Write(changes) => changes,
            Action::Resolution(_) | Action::Revert(_) => &[],
        }
    }

    pub fn list_changes(&self, events: &EventSet) -> impl Iterator<Item = (ChangeId, Change)> {
        events.iter().flat_map(|&id| {
            self.get_changes(id).iter().enumerate().map(move |(index, it)| ((id, index), *it))
        })
    }

    pub fn has_seen(&self, id: EventId, other_id: EventId) -> bool {
        self.events[id].seen.contains(&other_id)
    }

    /// Returns those of the events `known` that decide on the change `id`, with the status that each gives it.
    pub fn list_decisions(
        &self,
        id: ChangeId,
        known: &EventSet,
    ) -> impl Iterator<Item = (EventId, Status)> {
        known.iter().filter_map(move |&other_id| match &self.events[other_id].action {
            Action::Resolution(it) | Action::Revert(it) => {
                let status = match (it.discarded.contains(&id), it.kept.contains(&id)) {
                    (false, false) => return None,
                    (true, false) => Status::Discarded,
                    (false, true) => Status::Required,
                    (true, true) => Status::Optional,
                };
                // A decision that may not be recorded leaves a choice only if it changes the status. A write
                // that no listing has discarded therefore stays required.
                let Event { is_optional, seen, .. } = &self.events[other_id];
                let is_uncertain = *is_optional && self.get_status(id, seen) != status;
                Some((other_id, if is_uncertain { Status::Optional } else { status }))
            }
            Action::Write(_) => None,
        })
    }

    /// Returns the status of the change `id` in a state that has the events `known`. The newest
    /// decisions about it determine that.
    pub fn get_status(&self, id: ChangeId, known: &EventSet) -> Status {
        let decisions = self.list_decisions(id, known).collect_vec();
        let is_newest = |id| decisions.iter().all(|&(other_id, _)| !self.has_seen(other_id, id));
        let newest = decisions.iter().filter(|(id, _)| is_newest(*id)).map(|(_, status)| *status);
        match newest.into_iter().all_equal_value() {
            Ok(Status::Discarded) => Status::Discarded,
            Ok(Status::Required) | Err(None) if !self.events[id.0].is_optional => Status::Required,
            _ => Status::Optional,
        }
    }
}
