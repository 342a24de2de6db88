//! The records of the log, and the state in memory that results from them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use openraft::{EntryPayload, LogIdOptionExt};
use serde::{Deserialize, Serialize};

use crate::summary::LogSummary;
use crate::types::{
    Checkpoint, Entry, LeaderId, LogId, NodeId, StoredMembership, Vote, get_payload_length,
    is_sole_voter,
};

/// The payload of a batch is a list of records. The variant order is part of the format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum LogRecord {
    /// Follows the other records of a segment's first batch, so that earlier segments can be removed.
    Metadata(Metadata),
    Vote(Vote),
    Entry(Entry),
    TruncateFrom(u64),
    PurgeThrough(LogId),
    Checkpoint(Arc<Checkpoint>),
    // Format version 2 added these. Each sets the field of `Metadata` with its name.
    Committed(Option<LogId>),
    MissingEntry(Option<LogId>),
    TermStarts(Arc<[LogId]>),
    // Format version 3 added this.
    Incarnations(Arc<Incarnations>),
}

/// Incarnation numbers by node ID; see `crate::recovery::incarnation`. An absent one is 0.
pub(crate) type Incarnations = BTreeMap<NodeId, u64>;

impl LogRecord {
    pub fn get_entry_index(&self) -> Option<u64> {
        match self {
            Self::Entry(entry) => Some(entry.log_id.index),
            _ => None,
        }
    }
}

/// The cluster and the address for which a log or a bootstrap marker was created.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Owner {
    pub cluster_id: String,
    pub address: String,
}

/// All durable state except the entries.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Metadata {
    pub owner: Owner,
    pub node_id: NodeId,
    pub vote: Option<Vote>,
    pub last_purged: Option<LogId>,
    pub checkpoint: Option<Arc<Checkpoint>>,
    /// The last entry that the node knows to be committed. A power loss may set it back.
    #[serde(skip)]
    pub committed: Option<LogId>,
    /// A committed entry whose absence shows that the log is old, until the node has caught up.
    #[serde(skip)]
    pub missing_entry: Option<LogId>,
    /// The first entry of each recent leader that the checkpoint covers.
    #[serde(skip)]
    pub term_starts: Arc<[LogId]>,
    /// The latest known incarnation of each node, this one included.
    #[serde(skip)]
    pub incarnations: Arc<Incarnations>,
}

impl Metadata {
    pub fn to_records(&self) -> [LogRecord; 5] {
        [
            LogRecord::Metadata(self.clone()),
            LogRecord::Committed(self.committed),
            LogRecord::MissingEntry(self.missing_entry),
            LogRecord::TermStarts(self.term_starts.clone()),
            LogRecord::Incarnations(self.incarnations.clone()),
        ]
    }

    pub fn get_own_incarnation(&self) -> u64 {
        self.incarnations.get(&self.node_id).copied().unwrap_or(0)
    }
}

/// An upper bound on what a node has promised to others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Position {
    /// The greatest candidate or leader that the node has accepted.
    pub leader_id: Option<LeaderId>,
    pub last_log_id: Option<LogId>,
}

impl Position {
    /// Returns the least position that is not behind either argument.
    pub fn merge(self, other: Self) -> Self {
        Self {
            leader_id: self.leader_id.max(other.leader_id),
            last_log_id: self.last_log_id.max(other.last_log_id),
        }
    }

    pub fn get_term(&self) -> u64 {
        self.leader_id.map_or(0, |leader_id| leader_id.term)
    }
}

#[derive(Default)]
pub(super) struct LogImage {
    pub metadata: Metadata,
    pub entries: BTreeMap<u64, Entry>,
    /// The total length of the payloads of `entries`.
    pub payload_length: usize,
    /// The membership of the checkpoint and every later one, by log index.
    pub memberships: BTreeMap<u64, StoredMembership>,
}

impl LogImage {
    pub fn apply_record(&mut self, record: &LogRecord) {
        match record {
            LogRecord::Metadata(metadata) => {
                self.metadata = metadata.clone();
                self.remove_purged_entries();
                self.remove_superseded_memberships();
            }
            LogRecord::Vote(vote) => self.metadata.vote = Some(*vote),
            LogRecord::Entry(entry) => {
                if let EntryPayload::Membership(membership) = &entry.payload {
                    let stored = StoredMembership::new(Some(entry.log_id), membership.clone());
                    self.memberships.insert(entry.log_id.index, stored);
                }
                let replaced = self.entries.insert(entry.log_id.index, entry.clone());
                self.payload_length += get_payload_length(entry);
                self.payload_length -= sum_payload_lengths(&replaced);
            }
            LogRecord::TruncateFrom(index) => {
                self.payload_length -= sum_payload_lengths(self.entries.split_off(index).values());
                self.memberships.split_off(index);
                self.metadata.committed = self.metadata.committed.min(self.get_last_log_id());
            }
            LogRecord::PurgeThrough(log_id) => {
                self.metadata.last_purged = self.metadata.last_purged.max(Some(*log_id));
                self.remove_purged_entries();
            }
            // Format version 1 also recorded a checkpoint that another had overtaken.
            LogRecord::Checkpoint(new) if new.meta.last_log_id < self.get_checkpoint_log_id() => {}
            LogRecord::Checkpoint(new) => {
                self.metadata.checkpoint = Some(new.clone());
                self.remove_superseded_memberships();
            }
            LogRecord::Committed(log_id) => self.metadata.committed = *log_id,
            LogRecord::MissingEntry(log_id) => self.metadata.missing_entry = *log_id,
            LogRecord::TermStarts(log_ids) => self.metadata.term_starts = log_ids.clone(),
            LogRecord::Incarnations(numbers) => self.metadata.incarnations = numbers.clone(),
        }
    }

    /// Records that `log_id` is committed, if the log holds it.
    pub fn raise_committed(&mut self, log_id: Option<LogId>) {
        if log_id > self.metadata.committed && log_id.is_some_and(|id| self.contains_entry(id)) {
            self.metadata.committed = log_id;
        }
    }

    pub fn contains_entry(&self, log_id: LogId) -> bool {
        self.entries.get(&log_id.index).is_some_and(|entry| entry.log_id == log_id)
    }

    /// Returns whether the payloads at `indexes` have more than `max_length` bytes in total. It
    /// takes constant time unless the whole log has.
    pub fn exceeds_length(&self, indexes: Range<u64>, max_length: usize) -> bool {
        self.payload_length > max_length
            && !indexes.is_empty()
            && sum_payload_lengths(self.entries.range(indexes).map(|(_, entry)| entry)) > max_length
    }

    pub fn get_committed(&self) -> Option<LogId> {
        self.metadata.committed.max(self.get_checkpoint_log_id())
    }

    /// Like [`Self::get_committed`], given that all records are durable. A sole voter needs no more.
    pub fn get_committed_once_durable(&self) -> Option<LogId> {
        let is_own = |log_id: &LogId| log_id.leader_id.node_id == self.metadata.node_id;
        let last_log_id = self.get_last_log_id().filter(|id| is_own(id) && self.is_sole_voter());
        self.get_committed().max(last_log_id)
    }

    pub fn is_sole_voter(&self) -> bool {
        let membership = self.memberships.values().next_back();
        membership.is_some_and(|membership| is_sole_voter(membership, self.metadata.node_id))
    }

    pub fn get_summary(&self) -> LogSummary {
        let checkpoint_log_id = self.get_checkpoint_log_id();
        let mut term_starts = self.metadata.term_starts.to_vec();
        // A checkpoint of format version 1 tells only of its last entry.
        term_starts.extend(checkpoint_log_id);
        let mut index = checkpoint_log_id.next_index();
        while let Some(first) = self.entries.get(&index) {
            term_starts.push(first.log_id);
            index = self.find_term_end(first.log_id);
        }
        term_starts.dedup_by_key(|log_id| log_id.leader_id);
        let (last, committed) = (self.get_position().last_log_id, self.get_committed());
        let summary = LogSummary { term_starts, last, committed };
        debug_assert!(summary.term_starts.is_sorted(), "leaders are out of order: {summary:?}");
        debug_assert!(!summary.lacks_entry(committed), "a committed entry is absent: {summary:?}");
        summary
    }

    /// Returns the index after the last entry of the leader of `first`, by binary search.
    fn find_term_end(&self, first: LogId) -> u64 {
        let (mut start, mut end) = (first.index + 1, self.get_last_log_id().next_index());
        while start < end {
            let middle = start.midpoint(end);
            match self.contains_entry(LogId::new(first.leader_id, middle)) {
                true => start = middle + 1,
                false => end = middle,
            }
        }
        start
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.entries.values().next_back().map(|entry| entry.log_id).or(self.metadata.last_purged)
    }

    pub fn get_position(&self) -> Position {
        Position {
            leader_id: self.metadata.vote.map(|vote| vote.leader_id),
            last_log_id: self.get_last_log_id().max(self.get_checkpoint_log_id()),
        }
    }

    /// Returns the first index that is absent between the purged prefix and the last entry or the
    /// committed one.
    pub fn find_missing_index(&self) -> Option<u64> {
        (self.metadata.last_purged.next_index()..)
            .zip(self.entries.keys())
            .find_map(|(expected, &actual)| (expected != actual).then_some(expected))
            .or_else(|| {
                let last = self.get_position().last_log_id;
                (self.metadata.committed > last).then(|| last.next_index())
            })
    }

    pub fn get_checkpoint_log_id(&self) -> Option<LogId> {
        self.metadata.checkpoint.as_ref().and_then(|checkpoint| checkpoint.meta.last_log_id)
    }

    fn remove_purged_entries(&mut self) {
        let kept = self.entries.split_off(&self.metadata.last_purged.next_index());
        self.payload_length -= sum_payload_lengths(self.entries.values());
        self.entries = kept;
        debug_assert_eq!(self.payload_length, sum_payload_lengths(self.entries.values()));
    }

    fn remove_superseded_memberships(&mut self) {
        let Some(checkpoint) = &self.metadata.checkpoint else { return };
        self.memberships = self.memberships.split_off(&checkpoint.meta.last_log_id.next_index());
        let membership = &checkpoint.meta.last_membership;
        if let Some(log_id) = membership.log_id() {
            self.memberships.insert(log_id.index, membership.clone());
        }
    }
}

fn sum_payload_lengths<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> usize {
    entries.into_iter().map(get_payload_length).sum()
}
