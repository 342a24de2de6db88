//! Lookups into the write index of a remote, for a clone that does not hold the log.
//!
//! A clone's log is a prefix of a remote's log followed by local entries. An entry's ID covers all
//! earlier entries, so the records up to an entry never change, and any log with that entry has them.
//!
//! A merge makes its lookups one after the other. At its first miss, it therefore has the remote trace
//! the same merge, and caches the answers that the remote needed. If it still misses often, it reads the
//! log instead, once that costs less than its round trips so far.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anabranch_table::SchemaVersion;
use anabranch_tree::{Direction, NodeStore, TreeError};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{Lookup, RecordVisitor, Timeline, TimelineQuery, TimelineRecords};
use crate::{Branch, Commit, CommitId, EntryReference, History, HistoryError, Result};

/// The cache is emptied when it reaches this many bytes.
const MAX_CACHE_SIZE: usize = 32 << 20;
/// The memory of one cached answer or record, apart from its bytes.
const ITEM_OVERHEAD: usize = 96;
/// A merge makes this many single lookups whatever the length of the log.
const MIN_LOOKUP_COUNT: u64 = 16;
/// Fetching the entries of this many commits takes about as long as one round trip.
const COMMITS_PER_ROUND_TRIP: u64 = 200;
/// The most commits that are read in place of lookups.
const MAX_READ_COMMIT_COUNT: u64 = 100_000;

/// A merge that a remote repeats without any effect, to learn what the clone's own merge will read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TracedMerge {
    /// The last of the remote's entries with commits that the clone's branch has.
    pub entry: EntryReference,
    /// The oldest and the newest version that this branch holds.
    pub versions: (SchemaVersion, SchemaVersion),
    /// The commits of its local entries, and then the incoming ones.
    pub commits: Vec<Commit>,
}

/// A clone's access to the write index of its remote. See [`History::with_remote_timeline`].
pub trait TimelineSource: Send + Sync {
    /// Returns the records up to `entry` for a non-empty prefix of `queries`, or `None` if the remote
    /// lacks that entry.
    fn scan_timeline(
        &self,
        entry: EntryReference,
        queries: &[TimelineQuery],
    ) -> Result<Option<Vec<TimelineRecords>>, TreeError>;

    /// Caches any of the chunks that `merge` reads, and returns any of its lookups with their answers.
    fn trace_merge(
        &self,
        merge: TracedMerge,
    ) -> Result<Vec<(TimelineQuery, TimelineRecords)>, TreeError>;
}

/// Answers lookups from a remote's index, up to the last entry that a branch shares with the remote.
pub struct RemoteTimeline {
    source: Arc<dyn TimelineSource>,
    cache: Mutex<Cache>,
}

/// The lookups of one merge in a [`RemoteTimeline`].
pub struct RemoteLookups<'a> {
    timeline: &'a RemoteTimeline,
    /// The incoming commits, until they are traced.
    untraced_commits: Mutex<Vec<Commit>>,
    miss_count: AtomicU64,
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
    traced_commits: HashSet<(EntryReference, CommitId)>,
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

    /// The answer may also have records before the query's first position.
    fn find_answer(
        &self,
        entry: EntryReference,
        query: &TimelineQuery,
    ) -> Option<Arc<TimelineRecords>> {
        let (first_position, answer) = self.answers.get(&(entry, query.subject.clone()))?;
        (*first_position <= query.first_position).then(|| Arc::clone(answer))
    }

    fn add_answer(
        &mut self,
        entry: EntryReference,
        query: TimelineQuery,
        answer: &Arc<TimelineRecords>,
    ) {
        if answer.next_position.is_none() && self.find_answer(entry, &query).is_none() {
            let sizes = answer.records.iter().map(|(_, value)| ITEM_OVERHEAD + value.len());
            let size = ITEM_OVERHEAD + query.subject.len() + sizes.sum::<usize>();
            let value = (query.first_position, Arc::clone(answer));
            self.reserve(size).answers.insert((entry, query.subject), value);
        }
    }
}

impl History {
    /// In a lazy clone, fetches what merging `commits` into `branch` will read. If the remote's next
    /// entry is an upgrade, that includes their passage through its migration.
    pub fn prefetch_merge(&self, branch: &Branch, commits: &[Commit]) -> Result<()> {
        let Some(timeline) = &self.remote_timeline else { return Ok(()) };
        let prefix = timeline.find_shared_prefix(self.get_nodes(), branch)?;
        timeline.trace_merge(self.get_nodes(), branch, prefix.last_entry, commits)
    }
}

impl RemoteTimeline {
    /// Returns a timeline that asks `source`.
    pub fn new(source: Arc<dyn TimelineSource>) -> Self {
        Self { source, cache: Mutex::default() }
    }

    /// Returns the lookups of a further merge.
    pub fn begin_merge(&self) -> RemoteLookups<'_> {
        RemoteLookups { timeline: self, untraced_commits: Mutex::default(), miss_count: 0.into() }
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

    /// Traces the merge of `incoming` into `branch`, which shares `entry` with the remote, unless each
    /// of those commits was traced there before.
    fn trace_merge(
        &self,
        nodes: &NodeStore,
        branch: &Branch,
        entry: EntryReference,
        incoming: &[Commit],
    ) -> Result<()> {
        let mut cache = self.cache.lock();
        let traced = &mut cache.reserve(incoming.len() * ITEM_OVERHEAD).traced_commits;
        let new_count =
            incoming.iter().filter(|commit| traced.insert((entry, commit.id()))).count();
        drop(cache);
        if new_count == 0 || entry.index == 0 {
            return Ok(());
        }
        let mut commits = Vec::new();
        for local in branch.read_entries(nodes, entry.index + 1..=u64::MAX, Direction::Forward)? {
            commits.extend(local?.commits.into_iter().map(|accepted| accepted.commit));
        }
        commits.extend_from_slice(incoming);
        let versions = (branch.get_oldest_held_version(), branch.get_version());
        for (query, answer) in self.source.trace_merge(TracedMerge { entry, versions, commits })? {
            self.cache.lock().add_answer(entry, query, &Arc::new(answer));
        }
        Ok(())
    }
}

impl RemoteLookups<'_> {
    /// Names the commits that the next lookups are for.
    pub(crate) fn set_incoming(&self, commits: &[Commit]) {
        *self.untraced_commits.lock() = commits.to_vec();
    }

    /// Like [`Timeline::scan`] of `local`, which is asked only for what the remote does not answer.
    pub fn scan(
        &self,
        local: &dyn Timeline,
        nodes: &NodeStore,
        branch: &Branch,
        lookup: &Lookup,
        visit: RecordVisitor,
    ) -> Result<()> {
        let prefix = self.timeline.find_shared_prefix(nodes, branch)?;
        let mut first_position = lookup.first_position;
        while first_position < prefix.end_position {
            let subject = Bytes::copy_from_slice(lookup.subject);
            let query = TimelineQuery { subject, first_position };
            let Some(answer) = self.answer_query(nodes, branch, prefix, query)? else { break };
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

    /// Returns `None` if the records are to be read from the log.
    fn answer_query(
        &self,
        nodes: &NodeStore,
        branch: &Branch,
        prefix: SharedPrefix,
        query: TimelineQuery,
    ) -> Result<Option<Arc<TimelineRecords>>> {
        let (RemoteTimeline { source, cache }, entry) = (self.timeline, prefix.last_entry);
        if let Some(answer) = cache.lock().find_answer(entry, &query) {
            return Ok(Some(answer));
        }
        // The other threads of the merge wait for the trace.
        let mut untraced = self.untraced_commits.lock();
        self.timeline.trace_merge(nodes, branch, entry, &std::mem::take(&mut *untraced))?;
        drop(untraced);
        if let Some(answer) = cache.lock().find_answer(entry, &query) {
            return Ok(Some(answer));
        }
        let excess_count = self.miss_count.load(Ordering::Relaxed).saturating_sub(MIN_LOOKUP_COUNT);
        let readable_count = MAX_READ_COMMIT_COUNT.min(excess_count * COMMITS_PER_ROUND_TRIP);
        if prefix.end_position - query.first_position <= readable_count {
            return Ok(None);
        }
        self.miss_count.fetch_add(1, Ordering::Relaxed);
        let Some(answers) = source.scan_timeline(entry, std::slice::from_ref(&query))? else {
            // A restored remote has lost the entry.
            cache.lock().prefixes.insert(branch.tip, SharedPrefix::default());
            return Ok(None);
        };
        let answer = Arc::new(answers.into_iter().next().ok_or_else(create_protocol_error)?);
        cache.lock().add_answer(entry, query, &answer);
        Ok(Some(answer))
    }
}

fn create_protocol_error() -> HistoryError {
    HistoryError::Inconsistent("the remote has not answered a lookup of history records".into())
}
