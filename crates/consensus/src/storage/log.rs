//! The handle to an open log, and openraft's storage traits over it.
//!
//! Reads are served from memory. A change is visible when it is submitted, and durable when its
//! callback runs.

use std::fmt::Debug;
use std::io;
use std::ops::{Range, RangeBounds};
use std::sync::Arc;

use bytes::Bytes;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::type_config::TypeConfigExt;
use openraft::{EntryPayload, LogIdOptionExt, RaftLogReader};
use parking_lot::{Mutex, MutexGuard};

use super::image::{Incarnations, LogImage, LogRecord, Position};
use super::rollback_detector::{LogAge, RollbackDetector, WitnessLink};
use super::segments::Segments;
use super::writer::{LogState, Writer};
use crate::error::WithPath;
use crate::platform::WriterThread;
use crate::summary::{LogSummary, MAX_TERM_START_COUNT};
use crate::term::get_generation;
use crate::types::{
    Checkpoint, Command, Entry, LeaderId, LogId, Membership, NodeId, RaftTypes, StoredMembership,
    Vote, can_commit_alone, get_dependent_payload, get_payload_length,
};
use crate::{Config, Counters, LogError};

/// The payload length after which a replication request takes no further entry.
const MAX_REPLICATION_BYTES: usize = 1 << 20;

#[derive(Clone)]
pub(crate) struct Log {
    writer: Arc<WriterHandle>,
    node_id: NodeId,
}

struct WriterHandle {
    state: Arc<Mutex<LogState>>,
    thread: WriterThread,
    witness_link: Option<Arc<WitnessLink>>,
}

impl WriterHandle {
    fn close(&self) {
        self.state.lock().is_closed = true;
        self.thread.join();
    }
}

impl Drop for WriterHandle {
    fn drop(&mut self) {
        self.close();
    }
}

impl Log {
    /// Starts the writer. `has_new_id` says that the node ID has never been used.
    pub(super) fn start(
        config: &Config,
        mut segments: Segments,
        mut image: LogImage,
        has_new_id: bool,
    ) -> Result<Self, LogError> {
        let node_id = image.metadata.node_id;
        image.raise_committed(image.get_committed_once_durable());
        let mut detector = RollbackDetector::open(config, node_id)?;
        let age = match &detector {
            _ if has_new_id => LogAge::Current,
            Some(detector) => detector.determine_log_age(&image),
            None => LogAge::Unknown,
        };
        // The log records the evidence before the witness is overwritten.
        if let LogAge::RolledBack(log_id) = age {
            let record = LogRecord::MissingEntry(image.metadata.missing_entry.max(Some(log_id)));
            image.apply_record(&record);
            segments.append(&[record], &image.metadata)?;
        }
        let is_verified = age == LogAge::Current && image.metadata.missing_entry.is_none();
        let state = LogState::new(image, is_verified);
        if let Some(detector) = &mut detector {
            detector.write_durably(state.get_witnessed_state(), false)?;
        }
        let state = Arc::new(Mutex::new(state));
        let witness_link = detector.as_ref().map(RollbackDetector::get_link);
        let mut writer = Writer::new(state.clone(), segments, detector);
        let thread =
            WriterThread::start(move || writer.run_step()).with_path(&config.data_directory)?;
        Ok(Self { writer: Arc::new(WriterHandle { state, thread, witness_link }), node_id })
    }

    /// Blocks until the submitted records are written or fail. Later submissions fail.
    pub fn close(&self) {
        self.writer.close();
    }

    pub fn get_node_id(&self) -> NodeId {
        self.node_id
    }

    pub fn get_position(&self) -> Position {
        self.lock_state().image.get_position()
    }

    pub fn get_vote(&self) -> Option<Vote> {
        self.lock_state().image.metadata.vote
    }

    pub fn get_checkpoint(&self) -> Option<Arc<Checkpoint>> {
        self.lock_state().image.metadata.checkpoint.clone()
    }

    /// Returns the last membership, and the one before it unless a checkpoint covers the last.
    pub fn get_memberships(&self) -> (StoredMembership, Option<StoredMembership>) {
        let state = self.lock_state();
        let mut memberships = state.image.memberships.values().rev().cloned();
        (memberships.next().unwrap_or_default(), memberships.next())
    }

    pub fn contains_entry(&self, log_id: LogId) -> bool {
        self.lock_state().image.contains_entry(log_id)
    }

    /// Returns whether the payloads at `indexes` have more than `max_length` bytes in total.
    pub fn exceeds_length(&self, indexes: Range<u64>, max_length: usize) -> bool {
        self.lock_state().image.exceeds_length(indexes, max_length)
    }

    /// Returns whether this node could have committed `log_id` without any other node.
    pub fn could_have_committed_alone(&self, log_id: LogId) -> bool {
        let image = &self.lock_state().image;
        let membership = image.memberships.values().next_back();
        image.is_sole_voter()
            || (log_id.leader_id.node_id == self.node_id
                && membership.is_some_and(|membership| can_commit_alone(membership, self.node_id)))
    }

    pub fn is_sole_voter(&self) -> bool {
        self.lock_state().image.is_sole_voter()
    }

    pub fn get_summary(&self) -> LogSummary {
        self.lock_state().image.get_summary()
    }

    pub fn get_committed(&self) -> Option<LogId> {
        self.lock_state().image.get_committed()
    }

    /// Returns the generation of the history that this log holds or is catching up with.
    pub fn get_generation(&self) -> u64 {
        let state = self.lock_state();
        get_generation(state.image.get_position().last_log_id.max(state.floor))
    }

    /// Returns the index of the last entry that `other` lacks and that is or may cover a proposal.
    pub fn find_proposal_absent_from(&self, other: &LogSummary) -> Option<u64> {
        let image = &self.lock_state().image;
        let is_proposal = |entry: &&Entry| {
            matches!(entry.payload, EntryPayload::Normal(Command::Proposal { .. }))
        };
        let proposal = image.entries.values().rfind(is_proposal).map(|entry| entry.log_id);
        let log_id = proposal.or(image.metadata.last_purged)?;
        other.lacks_entry(Some(log_id)).then_some(log_id.index)
    }

    pub fn list_dependent_payloads(&self) -> Vec<Bytes> {
        let state = self.lock_state();
        state.image.entries.values().filter_map(get_dependent_payload).cloned().collect()
    }

    /// Returns the error that suspends acknowledgements, if there is one.
    pub fn get_write_error(&self) -> Option<String> {
        self.lock_state().write_error.clone()
    }

    pub fn add_counters(&self, counters: &mut Counters) {
        let state = self.lock_state();
        counters.log_write_error_count += state.write_error_count;
        counters.log_sync_count += state.sync_count;
        counters.log_written_bytes += state.written_bytes;
    }

    /// Returns whether the node knows a bound on its promises without asking other nodes.
    pub fn is_verified(&self) -> bool {
        self.lock_state().is_verified
    }

    /// Returns a log ID that this node may have acknowledged and does not hold yet.
    pub fn get_floor(&self) -> Option<LogId> {
        self.lock_state().floor
    }

    /// Returns a committed entry that the log was found to lack, until the log has caught up.
    pub fn get_missing_entry(&self) -> Option<LogId> {
        self.lock_state().image.metadata.missing_entry
    }

    /// Removes the witness until all records that have been submitted are durable.
    pub fn suspend_witness(&self) -> io::Result<()> {
        self.writer.witness_link.iter().try_for_each(|link| link.remove_file())?;
        // The writer restores the file in the first batch that it takes after the removal.
        self.submit_change(IOFlushed::noop(), |_| {})
    }

    pub fn get_incarnations(&self) -> Arc<Incarnations> {
        self.lock_state().image.metadata.incarnations.clone()
    }

    pub fn get_own_incarnation(&self) -> u64 {
        self.lock_state().image.metadata.get_own_incarnation()
    }

    /// Raises each known incarnation to that in `numbers`. It returns when all of those are durable,
    /// also if an earlier call has submitted them.
    pub async fn raise_incarnations(&self, numbers: &Incarnations) -> io::Result<()> {
        self.write_change(|state| raise_incarnations(state, numbers)).await
    }

    /// Like [`Self::raise_incarnations`], without waiting for the disk.
    pub fn submit_incarnations(&self, numbers: &Incarnations) {
        let _ = self.submit_change(IOFlushed::noop(), |state| raise_incarnations(state, numbers));
    }

    /// Withdraws the verification, and records that the log lacks `missing_entry`. Returns whether
    /// that is new.
    pub fn set_unverified(&self, missing_entry: Option<LogId>) -> bool {
        let mut is_new = false;
        let _ = self.submit_change(IOFlushed::noop(), |state| {
            is_new = std::mem::take(&mut state.is_verified);
            if missing_entry > state.image.metadata.missing_entry {
                is_new |= state.image.metadata.missing_entry.is_none();
                state.add_record(LogRecord::MissingEntry(missing_entry));
            }
        });
        is_new
    }

    /// Records that this node has promised nothing beyond `bound`, and durably raises its vote
    /// accordingly. It must not be called while openraft runs.
    pub async fn set_verified(&self, bound: Position) -> io::Result<()> {
        self.write_change(|state| {
            raise_vote(state, bound.leader_id);
            (state.is_verified, state.floor) = (true, bound.last_log_id);
        })
        .await
    }

    /// Records that this node has acknowledged no committed entry after `floor`.
    pub fn lower_floor(&self, floor: Option<LogId>) -> io::Result<()> {
        self.submit_change(IOFlushed::noop(), |state| state.floor = state.floor.min(floor))
    }

    /// Durably raises the vote to `leader_id`. It must not be called while openraft runs.
    pub async fn raise_vote(&self, leader_id: LeaderId) -> io::Result<()> {
        self.write_change(|state| raise_vote(state, Some(leader_id))).await
    }

    /// Durably appends `membership` as the leader of `term`, without an election, and accepts the
    /// log as it is. It must not be called while openraft runs.
    pub async fn start_generation(&self, term: u64, membership: Membership) -> io::Result<()> {
        let leader_id = LeaderId { term, node_id: self.node_id };
        self.write_change(|state| {
            let last_log_id = state.image.get_position().last_log_id;
            let log_id = LogId::new(leader_id, last_log_id.next_index());
            assert!(get_generation(Some(log_id)) > get_generation(last_log_id), "term {term}");
            // A crash may have left a received checkpoint ahead of the entries.
            if let Some(last) = last_log_id.filter(|last| !state.image.contains_entry(*last)) {
                state.add_record(LogRecord::PurgeThrough(last));
            }
            raise_vote(state, Some(leader_id));
            let payload = EntryPayload::Membership(membership);
            state.add_record(LogRecord::Entry(Entry { log_id, payload }));
            (state.is_verified, state.floor) = (true, None);
        })
        .await
    }

    /// Marks as committed the entries that a checkpoint from the log `leader` covers.
    ///
    /// If a later entry conflicts with the checkpoint, openraft truncates all that it has not seen
    /// committed, before the checkpoint is durable. A crash would then lose acknowledged entries.
    pub fn retain_checkpoint_prefix(&self, checkpoint: &Checkpoint, leader: &LogSummary) {
        let image = &mut self.lock_state().image;
        let entries = image.entries.range(..checkpoint.meta.last_log_id.next_index());
        let mut log_ids = entries.map(|(_, entry)| Some(entry.log_id));
        let last_common = log_ids.rfind(|log_id| leader.contains_entry(*log_id)).flatten();
        image.raise_committed(last_common);
    }

    /// Durably stores `checkpoint`, whose entries are in the log that `summary` describes.
    pub async fn save_checkpoint(
        &self,
        checkpoint: Checkpoint,
        summary: &LogSummary,
    ) -> io::Result<()> {
        let last_log_id = checkpoint.meta.last_log_id;
        let end = summary.term_starts.partition_point(|start| Some(*start) <= last_log_id);
        let term_starts = &summary.term_starts[end.saturating_sub(MAX_TERM_START_COUNT)..end];
        self.write_change(|state| {
            // A checkpoint from the leader may overtake one that is being created.
            if last_log_id >= state.image.get_checkpoint_log_id() {
                state.add_record(LogRecord::Checkpoint(Arc::new(checkpoint)));
                state.add_record(LogRecord::TermStarts(term_starts.into()));
            }
        })
        .await
    }

    /// Writes the last committed entry's ID to the seal soon, without a sync.
    pub fn publish_committed(&self) {
        self.writer.thread.wake();
    }

    /// Makes `change` before the first suspension, and returns when its records are durable.
    async fn write_change(&self, change: impl FnOnce(&mut LogState)) -> io::Result<()> {
        let (sender, receiver) = RaftTypes::oneshot();
        self.submit_change(IOFlushed::signal(sender), change)?;
        receiver.await.map_err(|_| create_closed_error())?
    }

    /// The records that `change` adds are written in one batch, after which `callback` runs.
    fn submit_change(
        &self,
        callback: IOFlushed<RaftTypes>,
        change: impl FnOnce(&mut LogState),
    ) -> io::Result<()> {
        let mut state = self.lock_state();
        if state.is_closed {
            return Err(create_closed_error());
        }
        change(&mut state);
        if state.floor <= state.image.get_last_log_id() {
            state.floor = None;
            if state.is_verified && state.image.metadata.missing_entry.is_some() {
                state.add_record(LogRecord::MissingEntry(None));
            }
        }
        state.callbacks.push(callback);
        drop(state);
        self.writer.thread.wake();
        Ok(())
    }

    fn lock_state(&self) -> MutexGuard<'_, LogState> {
        self.writer.state.lock()
    }
}

fn raise_vote(state: &mut LogState, leader_id: Option<LeaderId>) {
    if let Some(new) = leader_id.filter(|new| Some(*new) > state.image.get_position().leader_id) {
        state.add_record(LogRecord::Vote(Vote::new(new.term, new.node_id)));
    }
}

fn raise_incarnations(state: &mut LogState, numbers: &Incarnations) {
    let mut raised = Incarnations::clone(&state.image.metadata.incarnations);
    for (&node_id, &number) in numbers {
        raised.entry(node_id).and_modify(|known| *known = number.max(*known)).or_insert(number);
    }
    if raised != *state.image.metadata.incarnations {
        state.add_record(LogRecord::Incarnations(Arc::new(raised)));
    }
}

fn create_closed_error() -> io::Error {
    io::Error::other("the log is closed")
}

impl RaftLogReader<RaftTypes> for Log {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let state = self.lock_state();
        // `BTreeMap::range` would panic if the end were before the start.
        let start = (range.start_bound(), std::ops::Bound::Unbounded);
        let entries = state.image.entries.range::<u64, _>(start);
        Ok(entries
            .take_while(|(index, _)| range.contains(index))
            .map(|(_, entry)| entry.clone())
            .collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let state = self.lock_state();
        let mut entries = Vec::new();
        let mut total_length = 0;
        for (_, entry) in state.image.entries.range(start..end.max(start)) {
            entries.push(entry.clone());
            total_length += get_payload_length(entry);
            if total_length >= MAX_REPLICATION_BYTES {
                break;
            }
        }
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.get_vote())
    }
}

impl RaftLogStorage<RaftTypes> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<openraft::LogState<RaftTypes>> {
        let image = &self.lock_state().image;
        let last_purged_log_id = image.metadata.last_purged;
        Ok(openraft::LogState { last_purged_log_id, last_log_id: image.get_last_log_id() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.write_change(|state| {
            let previous = state.image.get_position().leader_id;
            assert!(Some(vote.leader_id) >= previous, "vote {vote} is behind {previous:?}");
            state.add_record(LogRecord::Vote(*vote));
        })
        .await
    }

    // `read_committed` is not implemented, so openraft applies nothing before it has a leader.
    async fn save_committed(&mut self, committed: Option<LogId>) -> io::Result<()> {
        self.lock_state().image.raise_committed(committed);
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<RaftTypes>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
        I::IntoIter: Send,
    {
        self.submit_change(callback, |state| {
            for entry in entries {
                let (log_id, last) = (entry.log_id, state.image.get_last_log_id());
                assert!(log_id.index >= last.next_index(), "entry {log_id} overwrites {last:?}");
                state.add_record(LogRecord::Entry(entry));
            }
        })
    }

    // Truncating and purging do not wait for a sync, which would delay heartbeats. Each is durable
    // before any record that follows it.
    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        self.submit_change(IOFlushed::noop(), |state| {
            // See `Self::retain_checkpoint_prefix`. openraft purges the entries that this keeps.
            let last_kept = last_log_id.max(state.image.metadata.committed);
            state.add_record(LogRecord::TruncateFrom(last_kept.next_index()));
        })
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        self.submit_change(IOFlushed::noop(), |state| {
            state.add_record(LogRecord::PurgeThrough(log_id))
        })
    }
}
