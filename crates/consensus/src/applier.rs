//! openraft's state machine, which runs the application where it may block.
//!
//! It also enforces the order of proposals: one is applied only if it is the next of the current
//! epoch. Every node evaluates that rule on the same log, so all skip the same entries.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::context::Context;
use crate::storage::Log;
use crate::summary::LogSummary;
use crate::types::{
    Checkpoint, CheckpointData, Command, Entry, LogId, ProposalId, RaftTypes, Snapshot,
    SnapshotData, SnapshotMeta, StoredMembership, get_payload_length,
};
use crate::{ApplicationError, platform};

const RETRY_DELAY: Duration = Duration::from_millis(200);
/// These bound the time for which a node that is catching up shows no progress.
const MAX_BATCH_PROPOSAL_COUNT: usize = 1024;
const MAX_BATCH_BYTES: usize = 1 << 20;

#[derive(Clone)]
pub(crate) struct Applier(Arc<ApplierState>);

struct ApplierState {
    context: Arc<Context>,
    log: Log,
    /// Locked during each call that reads or changes the application's state.
    applied: Mutex<AppliedState>,
    applied_index: watch::Sender<Option<u64>>,
    bytes_since_checkpoint: AtomicU64,
    is_stopped: AtomicBool,
}

#[derive(Clone, Default)]
struct AppliedState {
    meta: SnapshotMeta,
    next_proposal: Option<ProposalId>,
}

impl Applier {
    pub fn new(context: Arc<Context>, log: Log) -> Self {
        Self(Arc::new(ApplierState {
            context,
            log,
            applied: Mutex::default(),
            applied_index: watch::Sender::new(None),
            bytes_since_checkpoint: AtomicU64::new(0),
            is_stopped: AtomicBool::new(false),
        }))
    }

    /// Resets the application to `checkpoint`, or to its initial state.
    pub async fn restore_checkpoint(&self, checkpoint: Option<Arc<Checkpoint>>) -> io::Result<()> {
        self.run_blocking(move |state| state.restore_checkpoint(checkpoint.as_deref())).await
    }

    /// Blocks until the current call of the application returns, and prevents further ones.
    pub fn stop(&self) {
        self.0.is_stopped.store(true, Ordering::SeqCst);
        drop(self.0.applied.lock());
    }

    pub fn watch_applied_index(&self) -> watch::Receiver<Option<u64>> {
        self.0.applied_index.subscribe()
    }

    pub fn get_bytes_since_checkpoint(&self) -> u64 {
        self.0.bytes_since_checkpoint.load(Ordering::Relaxed)
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        task: impl FnOnce(&ApplierState) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let state = self.0.clone();
        platform::spawn_blocking(move || task(&state)).await?
    }

    async fn save_checkpoint(
        &self,
        checkpoint: Checkpoint,
        leader_summary: Option<LogSummary>,
    ) -> io::Result<()> {
        // A crash returns to the previous checkpoint until the new one is durable.
        let retain = |old: Arc<Checkpoint>| {
            self.0.context.retention.retain_manifest(old.data.manifest.clone())
        };
        let _guard = self.0.log.get_checkpoint().map(retain);
        let summary = leader_summary.unwrap_or_else(|| self.0.log.get_summary());
        self.0.log.save_checkpoint(checkpoint, &summary).await
    }
}

impl ApplierState {
    /// Repeats `attempt` until it succeeds, reports damage or the applier stops.
    fn retry_transient<T>(
        &self,
        mut attempt: impl FnMut() -> Result<T, ApplicationError>,
    ) -> io::Result<T> {
        loop {
            match attempt() {
                Ok(value) => return Ok(value),
                Err(error) if self.is_stopped.load(Ordering::SeqCst) => {
                    return Err(io::Error::other(error));
                }
                Err(ApplicationError::Damaged(reason)) => {
                    self.context.report_damage(&reason);
                    return Err(io::Error::other(reason));
                }
                Err(error) => tracing::warn!(%error, "the state machine failed and is retried"),
            }
            std::thread::sleep(RETRY_DELAY);
        }
    }

    fn lock_applied(&self) -> Result<parking_lot::MutexGuard<'_, AppliedState>, ApplicationError> {
        let applied = self.applied.lock();
        if self.is_stopped.load(Ordering::SeqCst) {
            return Err(ApplicationError::Transient("the node has stopped".into()));
        }
        Ok(applied)
    }

    /// Applies a non-empty prefix of `entries`. Returns its length and whether it took effect.
    fn apply_prefix(&self, entries: &[Entry]) -> Result<(usize, bool), ApplicationError> {
        let mut applied = self.lock_applied()?;
        let (entry, index) = (&entries[0], entries[0].log_id.index);
        let last_applied = applied.meta.last_log_id;
        assert!(Some(entry.log_id) > last_applied, "entry {index} follows {last_applied:?}");
        let (mut entry_count, mut has_effect) = (1, true);
        match &entry.payload {
            // A new leader's first entry.
            EntryPayload::Blank => applied.next_proposal = None,
            EntryPayload::Membership(membership) => {
                applied.meta.last_membership =
                    StoredMembership::new(Some(entry.log_id), membership.clone());
            }
            EntryPayload::Normal(Command::BeginEpoch) => {
                applied.next_proposal = Some(ProposalId { epoch: index, sequence: 0 });
            }
            EntryPayload::Normal(Command::Proposal { id, .. }) => {
                has_effect = applied.next_proposal == Some(*id);
                if has_effect {
                    let proposals = list_proposals(entries, *id);
                    entry_count = self.context.application.apply(&proposals)?;
                    assert!(
                        (1..=proposals.len()).contains(&entry_count),
                        "the application applied {entry_count} of {} proposals",
                        proposals.len()
                    );
                    let sequence = id.sequence + entry_count as u64;
                    applied.next_proposal = Some(ProposalId { sequence, ..*id });
                }
            }
        }
        self.record_applied(&mut applied, &entries[..entry_count]);
        Ok((entry_count, has_effect))
    }

    /// Applies `entry` if it is the next proposal and nothing blocks. Returns whether it did.
    fn try_apply_entry(&self, entry: &Entry) -> bool {
        let EntryPayload::Normal(Command::Proposal { id, payload, .. }) = &entry.payload else {
            return false;
        };
        let Some(mut applied) = self.applied.try_lock() else { return false };
        let is_applied = !self.is_stopped.load(Ordering::SeqCst)
            && applied.next_proposal == Some(*id)
            && self.context.application.try_apply(entry.log_id.index, payload);
        if is_applied {
            applied.next_proposal = Some(ProposalId { sequence: id.sequence + 1, ..*id });
            self.record_applied(&mut applied, std::slice::from_ref(entry));
        }
        is_applied
    }

    fn record_applied(&self, applied: &mut AppliedState, entries: &[Entry]) {
        let byte_count: usize = entries.iter().map(get_payload_length).sum();
        self.bytes_since_checkpoint.fetch_add(byte_count as u64, Ordering::Relaxed);
        let last_log_id = entries[entries.len() - 1].log_id;
        applied.meta.last_log_id = Some(last_log_id);
        self.applied_index.send_replace(Some(last_log_id.index));
    }

    fn create_checkpoint(&self) -> Result<Checkpoint, ApplicationError> {
        let applied = self.lock_applied()?;
        let write_manifest = self.context.application.capture_checkpoint();
        let AppliedState { meta, next_proposal } = applied.clone();
        self.bytes_since_checkpoint.store(0, Ordering::Relaxed);
        drop(applied);
        Ok(Checkpoint { meta, data: CheckpointData { next_proposal, manifest: write_manifest()? } })
    }

    fn restore_checkpoint(&self, checkpoint: Option<&Checkpoint>) -> io::Result<()> {
        self.retry_transient(|| {
            let mut applied = self.lock_applied()?;
            let manifest = checkpoint.map(|checkpoint| &checkpoint.data.manifest);
            let Context { application, forced_start, config, .. } = &*self.context;
            // An earlier attempt may fail only because it waits for members that a forced recovery abandons.
            let is_forced = forced_start.lock().is_some();
            application.restore_checkpoint(manifest).inspect_err(|error| {
                if let Some(start) = forced_start.lock().take_if(|_| is_forced) {
                    start.report_failed_restore(&config.address, error);
                }
            })?;
            *applied = checkpoint.map_or_else(AppliedState::default, |checkpoint| AppliedState {
                meta: checkpoint.meta.clone(),
                next_proposal: checkpoint.data.next_proposal,
            });
            self.bytes_since_checkpoint.store(0, Ordering::Relaxed);
            self.applied_index.send_replace(applied.meta.last_log_id.map(|log_id| log_id.index));
            Ok(())
        })
    }
}

/// Returns one batch of the consecutive proposals that start `entries`, the first with `first_id`.
fn list_proposals(entries: &[Entry], first_id: ProposalId) -> Vec<(u64, &Bytes)> {
    let (mut proposals, mut byte_count) = (Vec::new(), 0);
    for (sequence, entry) in (first_id.sequence..).zip(entries).take(MAX_BATCH_PROPOSAL_COUNT) {
        let EntryPayload::Normal(Command::Proposal { id, payload, .. }) = &entry.payload else {
            break;
        };
        if *id != (ProposalId { sequence, ..first_id }) || byte_count >= MAX_BATCH_BYTES {
            break;
        }
        byte_count += payload.len();
        proposals.push((entry.log_id.index, payload));
    }
    proposals
}

impl RaftSnapshotBuilder<RaftTypes> for Applier {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let checkpoint =
            self.run_blocking(|state| state.retry_transient(|| state.create_checkpoint())).await?;
        self.save_checkpoint(checkpoint.clone(), None).await?;
        self.0.context.counters.lock().created_checkpoint_count += 1;
        Ok(checkpoint.into_snapshot(None))
    }
}

impl RaftStateMachine<RaftTypes> for Applier {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let meta = self.run_blocking(|state| Ok(state.applied.lock().meta.clone())).await?;
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<RaftTypes>>> + Unpin + Send,
    {
        let entries: Vec<_> = entries.try_collect().await?;
        let mut entries = entries.into_iter().peekable();
        // Only a proposal of this node has a responder.
        while let Some((_, Some(responder))) = entries
            .next_if(|(entry, responder)| responder.is_some() && self.0.try_apply_entry(entry))
        {
            responder.send(true);
        }
        let (entries, responders): (Vec<_>, Vec<_>) = entries.unzip();
        if entries.is_empty() {
            self.0.log.publish_committed();
            return Ok(());
        }
        let apply = move |state: &ApplierState| {
            let (mut entries, mut responders) = (&entries[..], responders.into_iter());
            while !entries.is_empty() {
                let mut has_failed = false;
                let (entry_count, has_effect) = state.retry_transient(|| {
                    let result = state.apply_prefix(entries);
                    if std::mem::replace(&mut has_failed, result.is_err()) {
                        state
                            .context
                            .set_stall_reason(result.as_ref().err().map(ToString::to_string));
                    }
                    result
                })?;
                for responder in responders.by_ref().take(entry_count).flatten() {
                    responder.send(has_effect);
                }
                entries = &entries[entry_count..];
            }
            state.log.publish_committed();
            Ok(())
        };
        self.run_blocking(apply).await
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMeta,
        SnapshotData { data, leader_summary }: SnapshotData,
    ) -> io::Result<()> {
        let checkpoint = Checkpoint { meta: meta.clone(), data };
        self.save_checkpoint(checkpoint.clone(), leader_summary).await?;
        self.restore_checkpoint(Some(Arc::new(checkpoint))).await?;
        let index = meta.last_log_id.map(|log_id| log_id.index);
        tracing::info!(index, "installed the leader's checkpoint");
        self.0.context.counters.lock().installed_checkpoint_count += 1;
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self
            .0
            .log
            .get_checkpoint()
            .map(|checkpoint| Checkpoint::clone(&checkpoint).into_snapshot(None)))
    }
}
