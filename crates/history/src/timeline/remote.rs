//! Lookups into the write index of a remote, for a clone that does not hold the log.
//!
//! A clone's log is a prefix of a remote's log followed by local entries. An entry's ID covers all
//! earlier entries, so the records up to an entry never change, and any log with that entry has them.

use std::collections::HashMap;
use std::sync::Arc;

use anabranch_tree::{NodeStore, TreeError};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{Lookup, RecordVisitor, Timeline};
use crate::{Branch, EntryReference, HistoryError, Result};

/// The cache is emptied when it reaches this many bytes.
const MAX_CACHE_SIZE: usize = 32 << 20;
/// The memory of one cached answer or record, apart from its bytes.
const ITEM_OVERHEAD: usize = 96;

/// Asks for the records of `subject` at `first_position` or later.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineQuery {
    /// The start of the records' keys.
    pub subject: Bytes,
    /// The smallest position.
    pub first_position: u64,
}

/// The answer to a [`TimelineQuery`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineRecords {
    /// The position and the value of each record, oldest first.
    pub records: Vec<(u64, Bytes)>,
    /// If set, the records from this position on did not fit.
    pub next_position: Option<u64>,
}

impl TimelineRecords {
    /// Returns an estimate of the memory of the answer, in bytes.
    pub(super) fn get_size(&self) -> usize {
        self.records.iter().map(|(_, value)| ITEM_OVERHEAD + value.len()).sum::<usize>()
            + ITEM_OVERHEAD
    }
}

/// A clone's access to the write index of its remote. See [`crate::History::with_remote_timeline`].
pub trait TimelineSource: Send + Sync {
    /// Returns the records up to `entry` for a non-empty prefix of `queries`, or `None` if the remote
    /// lacks that entry.
    fn scan_timeline(
        &self,
        entry: EntryReference,
        queries: &[TimelineQuery],
    ) -> Result<Option<Vec<TimelineRecords>>, TreeError>;
}

/// Answers lookups from a remote's index, up to the last entry that a branch shares with the remote.
pub struct RemoteTimeline {
    source: Arc<dyn TimelineSource>,
    cache: Mutex<Cache>,
}

/// The part of a log that the remote has.
#[derive(Clone, Copy, Default)]
struct SharedPrefix {
    last_entry: EntryReference,
    end_position: u64,
}

#[derive(Default)]
struct Cache {
    /// By the last entry of a log.
    prefixes: HashMap<EntryReference, SharedPrefix>,
    /// Complete answers by entry and subject, each with the first position that it covers.
    answers: HashMap<(EntryReference, Bytes), (u64, Arc<TimelineRecords>)>,
    size: usize,
}

impl Cache {
    fn reserve(&mut self, size: usize) -> &mut Self {
        if self.size + size > MAX_CACHE_SIZE {
            *self = Self::default();
        }
        self.size += size;
        self
    }
}

impl RemoteTimeline {
    /// Returns a timeline that asks `source`.
    pub fn new(source: Arc<dyn TimelineSource>) -> Self {
        Self { source, cache: Mutex::default() }
    }

    /// Like [`Timeline::scan`] of `local`, which is asked only for the entries that the remote lacks.
    pub fn scan(
        &self,
        local: &dyn Timeline,
        nodes: &NodeStore,
        branch: &Branch,
        lookup: &Lookup,
        visit: RecordVisitor,
    ) -> Result<()> {
        let prefix = self.find_shared_prefix(nodes, branch)?;
        let mut first_position = lookup.first_position;
        while first_position < prefix.end_position {
            let subject = Bytes::copy_from_slice(lookup.subject);
            let query = TimelineQuery { subject, first_position };
            let Some(answer) = self.answer_query(prefix.last_entry, query)? else {
                // A restored remote has lost the entry, so the rest is read from the log.
                self.cache.lock().prefixes.insert(branch.tip, SharedPrefix::default());
                break;
            };
            let records = answer.records.iter().filter(|(position, _)| *position >= first_position);
            records.into_iter().try_for_each(|(_, value)| visit(value))?;
            first_position = match answer.next_position {
                None => prefix.end_position,
                Some(next) if next > first_position => {
                    lookup.skipped.find_range_end(next).unwrap_or(next).min(prefix.end_position)
                }
                Some(_) => return Err(create_protocol_error()),
            };
        }
        if first_position >= branch.end_position {
            return Ok(());
        }
        local.scan(nodes, branch, &Lookup { first_position, ..*lookup }, visit)
    }

    /// Only a remote records who pushed a commit. An entry without commits counts as local, which
    /// changes no answer.
    fn find_shared_prefix(&self, nodes: &NodeStore, branch: &Branch) -> Result<SharedPrefix> {
        let mut last_entry = branch.tip;
        let prefix = loop {
            let known = self.cache.lock().prefixes.get(&last_entry).copied();
            match known {
                Some(prefix) if last_entry == branch.tip => return Ok(prefix),
                Some(prefix) => break prefix,
                None if last_entry.index == 0 => break SharedPrefix::default(),
                None => {}
            }
            let entry = branch.get_entry(nodes, last_entry.index)?;
            if entry.commits.iter().any(|commit| commit.token_id.is_some()) {
                break SharedPrefix { last_entry, end_position: entry.get_end_position() };
            }
            last_entry = entry.previous;
        };
        self.cache.lock().reserve(ITEM_OVERHEAD).prefixes.insert(branch.tip, prefix);
        Ok(prefix)
    }

    /// The answer may also have records before the query's first position.
    fn answer_query(
        &self,
        entry: EntryReference,
        query: TimelineQuery,
    ) -> Result<Option<Arc<TimelineRecords>>> {
        let known = self.cache.lock().answers.get(&(entry, query.subject.clone())).cloned();
        if let Some((_, answer)) = known.filter(|(first, _)| *first <= query.first_position) {
            return Ok(Some(answer));
        }
        let Some(answers) = self.source.scan_timeline(entry, std::slice::from_ref(&query))? else {
            return Ok(None);
        };
        let answer = Arc::new(answers.into_iter().next().ok_or_else(create_protocol_error)?);
        self.add_answer(entry, query, &answer);
        Ok(Some(answer))
    }

    fn add_answer(
        &self,
        entry: EntryReference,
        query: TimelineQuery,
        answer: &Arc<TimelineRecords>,
    ) {
        if answer.next_position.is_none() {
            let mut cache = self.cache.lock();
            let answers = &mut cache.reserve(query.subject.len() + answer.get_size()).answers;
            answers.insert((entry, query.subject), (query.first_position, Arc::clone(answer)));
        }
    }
}

fn create_protocol_error() -> HistoryError {
    HistoryError::Inconsistent("the remote has not answered a lookup of history records".into())
}
