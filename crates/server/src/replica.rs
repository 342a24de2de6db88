//! The state machine that the consensus module drives.
//!
//! The applied state only ever holds committed commands. The leader has computed the result of each
//! of its proposals already and only publishes it; every other node replays the commands and
//! verifies the root hashes that their entries record.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use anabranch_base::{Record, decode_prefix};
use anabranch_consensus::{ApplicationError, CheckpointWriter, Peer, StateMachine};
use anabranch_protocol::TokenHash;
use anabranch_store::{ChunkHash, WriteGuard};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::context::Context;
use crate::error::{Result, ServerError};
use crate::integrity::repair_lost_files;
use crate::peer::{ClusterHandle, PeerFetcher};
use crate::state::{
    BranchLog, Command, LogId, Manifest, Proposal, State, Tokens, Upgrades, replay_command,
};
use crate::storage::CopyScope;

/// A shorter batch of proposals is applied on the calling thread, which saves two thread switches.
const POOLED_PAYLOAD_LENGTH: usize = 8 << 10;
/// A follower applies no more while this many times `checkpoint_mib` are unwritten.
const MAX_REPLAY_BACKLOG: u64 = 4;

pub(crate) struct Replica {
    initial_token_hash: TokenHash,
    applied: watch::Sender<Arc<State>>,
    /// Parts of `applied` whose watchers must not wake for every push.
    tokens: watch::Sender<Arc<Tokens>>,
    upgrades: watch::Sender<Arc<Upgrades>>,
    /// The result of each proposal of this node that is not applied yet, oldest first. The lock is
    /// also held whenever `applied` is replaced.
    proposed: Mutex<VecDeque<(u128, Arc<State>)>>,
}

impl Replica {
    pub fn new(initial_token_hash: TokenHash) -> Self {
        let state = State::new(initial_token_hash);
        Self {
            initial_token_hash,
            tokens: watch::Sender::new(Arc::clone(&state.tokens)),
            upgrades: watch::Sender::new(Arc::clone(&state.upgrades)),
            applied: watch::Sender::new(Arc::new(state)),
            proposed: Mutex::default(),
        }
    }

    /// Returns the applied state, which may lack commands that other nodes have applied.
    pub fn get_state(&self) -> Arc<State> {
        Arc::clone(&self.applied.borrow())
    }

    /// Returns the applied state, which includes every command of the applied state `earlier` and
    /// all that were applied since.
    pub fn get_successor(&self, earlier: &State) -> Result<Arc<State>> {
        let state = Some(self.get_state()).filter(|state| state.generation == earlier.generation);
        state.ok_or_else(|| ServerError::create_unavailable("the node has loaded a checkpoint"))
    }

    pub fn watch_state(&self) -> watch::Receiver<Arc<State>> {
        self.applied.subscribe()
    }

    /// Wakes the receivers of [`Self::watch_state`]. For its own proposals the leader calls this
    /// after it has released their results, so that no push queues behind the waiting pulls.
    pub fn notify_watchers(&self) {
        self.applied.send_modify(|_| ());
    }

    /// Returns the previous applied state. It wakes no watcher.
    fn replace_state(&self, mut state: Arc<State>) -> Arc<State> {
        self.applied.send_if_modified(|applied| {
            std::mem::swap(applied, &mut state);
            false
        });
        state
    }

    pub fn watch_tokens(&self) -> watch::Receiver<Arc<Tokens>> {
        self.tokens.subscribe()
    }

    pub fn watch_upgrades(&self) -> watch::Receiver<Arc<Upgrades>> {
        self.upgrades.subscribe()
    }

    /// Records that applying the proposal with `id` to its predecessor gives `state`.
    pub fn add_proposed(&self, id: u128, state: Arc<State>) {
        self.proposed.lock().push_back((id, state));
    }

    /// Discards the proposals of an earlier leadership, and returns the applied state.
    pub fn discard_proposed(&self) -> Arc<State> {
        let mut proposed = self.proposed.lock();
        proposed.clear();
        self.get_state()
    }

    /// Returns the applied state and all that can become it without being computed again.
    pub fn list_states(&self) -> Vec<Arc<State>> {
        let proposed = self.proposed.lock();
        proposed.iter().map(|(_, state)| Arc::clone(state)).chain([self.get_state()]).collect()
    }
}

impl Context {
    /// Changes how the applied and the speculative state represent the log `id`, not what it holds.
    pub fn amend_log(&self, id: LogId, amend: &dyn Fn(&mut BranchLog)) {
        self.amend_state(&|state| state.amend_log(id, amend));
    }

    /// Like [`Context::amend_log`] for a whole state. Pending proposals keep the old form.
    pub fn amend_state(&self, amend: &dyn Fn(&mut State)) {
        self.pipeline.amend_head(amend);
        let _proposed = self.replica.proposed.lock();
        let mut state = self.replica.get_state();
        amend(Arc::make_mut(&mut state));
        self.replica.replace_state(state);
    }

    fn publish_state(self: &Arc<Self>, state: Arc<State>) {
        let previous = self.replica.replace_state(Arc::clone(&state));
        if !Arc::ptr_eq(&previous.tokens, &state.tokens) {
            self.replica.tokens.send_replace(Arc::clone(&state.tokens));
        }
        if !Arc::ptr_eq(&previous.upgrades, &state.upgrades) {
            self.builds.follow_state(self, &state);
            self.replica.upgrades.send_replace(Arc::clone(&state.upgrades));
        }
    }

    /// Applies a non-empty prefix of `proposals` and returns its length.
    fn apply_proposals(self: &Arc<Self>, proposals: &[(u64, &Bytes)]) -> Result<usize> {
        debug_assert!(proposals.is_sorted_by(|left, right| left.0 < right.0));
        let (_format_version, id): (u8, u128) = decode_prefix(Proposal::NAME, proposals[0].1)?;
        // The replaced tree nodes are freed after the lock, for which the pipeline waits, is released.
        let _replaced = self.replica.get_state();
        let mut proposed = self.replica.proposed.lock();
        if let Some((_, state)) = proposed.pop_front_if(|(proposed_id, _)| *proposed_id == id) {
            self.publish_state(state);
            return Ok(1);
        }
        proposed.clear();
        let start_time = Instant::now();
        let mut state = State::clone(&self.replica.get_state());
        let byte_count: usize = proposals.iter().map(|(_, payload)| payload.len()).sum();
        let is_pooled = byte_count >= POOLED_PAYLOAD_LENGTH;
        // Measuring visits every tree of the state, which a short batch does not repay.
        if (is_pooled || self.pipeline.is_memory_exhausted.load(Ordering::Relaxed))
            && state.get_unpersisted_bytes()
                > MAX_REPLAY_BACKLOG * (self.config.limits.checkpoint_mib << 20)
        {
            self.merge_threads.install(|| self.storage.spill_state(&mut state))?;
        }
        let mut replay = || self.replay_proposals(&mut state, proposals);
        let proposal_count = if is_pooled { self.merge_threads.install(replay) } else { replay() }?;
        self.publish_state(Arc::new(state));
        self.replica.notify_watchers();
        self.metrics.apply_duration.record(start_time.elapsed());
        Ok(proposal_count)
    }

    /// Replays the batchable proposals that start `proposals`, or else the first one alone, and
    /// returns their number.
    fn replay_proposals(&self, state: &mut State, proposals: &[(u64, &Bytes)]) -> Result<usize> {
        let (mut commands, mut proposal_count, mut is_batchable) = (Vec::new(), 0, true);
        for (_, payload) in proposals {
            let proposal = Proposal::from_record(payload)?;
            is_batchable &= proposal.commands.iter().all(Command::is_batchable);
            if !is_batchable && proposal_count > 0 {
                break;
            }
            proposal.commands.into_iter().for_each(|command| command.append_to(&mut commands));
            proposal_count += 1;
        }
        for command in &commands {
            let get_run = |id, branch: &_, entry: &_| {
                self.builds.wait_for_switch_run(&self.storage.history, id, branch, entry)
            };
            replay_command(state, &self.storage.history, command, &get_run)?;
        }
        Ok(proposal_count)
    }

    fn write_checkpoint(&self, state: &State, _guard: WriteGuard) -> Result<Bytes> {
        let start_time = Instant::now();
        let mut flushed = Vec::new();
        let persist = || state.persist(self.storage.get_nodes(), &mut flushed);
        let manifest = self.checkpoint_threads.install(persist)?;
        self.storage.sync_chunks()?;
        for (id, index) in &flushed {
            self.amend_log(*id, &|log| log.index.adopt_flushed(index));
        }
        if self.replica.get_successor(state).is_ok() {
            *self.storage.checkpoint_root.lock() = Some(manifest.root);
        }
        if self.get_node_status().is_serving {
            self.builds.remove_finished_files(state);
        }
        self.metrics.checkpoint_duration.record(start_time.elapsed());
        tracing::debug!(duration = ?start_time.elapsed(), "wrote a checkpoint");
        Ok(manifest.to_record().into())
    }

    fn restore_state(self: &Arc<Self>, manifest: Option<&Bytes>) -> Result<()> {
        let manifest = manifest.map(|manifest| Manifest::from_record(manifest)).transpose()?;
        let _guard = self.storage.get_disk().begin_write()?;
        repair_lost_files(self, manifest.as_ref().map(|manifest| manifest.root))?;
        let mut state = match &manifest {
            Some(manifest) => State::load(self.storage.get_nodes(), manifest)?,
            None => {
                self.storage.leases.clear();
                State::new(self.replica.initial_token_hash)
            }
        };
        *self.storage.checkpoint_root.lock() = manifest.map(|manifest| manifest.root);
        let mut proposed = self.replica.proposed.lock();
        proposed.clear();
        state.generation = self.replica.get_state().generation + 1;
        self.publish_state(Arc::new(state));
        self.storage.repairer.damage.recheck_lost_chunks();
        self.replica.notify_watchers();
        Ok(())
    }

    /// The source's failure to deliver a chunk says nothing about this node's state.
    fn fetch_roots(&self, roots: Vec<ChunkHash>, source: &Peer) -> Result<(), ApplicationError> {
        let result = self.storage.copy_chunks(&PeerFetcher(source), roots, CopyScope::NewChunks);
        result.map_err(|error| ApplicationError::Transient(error.to_string()))
    }
}

/// The roots of the chunks that the Raft log refers to.
#[derive(Default)]
pub(crate) struct RetainedRoots {
    pub checkpoints: Vec<ChunkHash>,
    /// Those of entries, some of which may still be on their way into the log.
    pub dependencies: Vec<ChunkHash>,
}

pub(crate) fn list_retained_roots(cluster: &ClusterHandle) -> Result<RetainedRoots> {
    let retained = cluster.get_node()?.get_retained_payloads();
    let retained =
        retained.ok_or_else(|| ServerError::create_unavailable("the Raft log is not open"))?;
    let mut roots = RetainedRoots::default();
    for manifest in &retained.manifests {
        roots.checkpoints.push(Manifest::from_record(manifest)?.root);
    }
    for payload in &retained.payloads {
        roots.dependencies.extend(Proposal::from_record(payload)?.list_dependencies());
    }
    Ok(roots)
}

/// Adapts the node to the consensus module.
pub(crate) struct Machine(pub Arc<Context>);

impl StateMachine for Machine {
    fn apply(&self, proposals: &[(u64, &Bytes)]) -> Result<usize, ApplicationError> {
        Ok(self.0.apply_proposals(proposals)?)
    }

    fn capture_checkpoint(&self) -> CheckpointWriter {
        let context = Arc::clone(&self.0);
        let guard = context.storage.get_disk().begin_write().map_err(ServerError::from);
        let state = context.replica.get_state();
        // Only a write index is read, and a damaged one is rebuilt.
        let convert = |error: ServerError| ApplicationError::Transient(error.to_string());
        Box::new(move || context.write_checkpoint(&state, guard?).map_err(convert))
    }

    fn restore_checkpoint(&self, manifest: Option<&Bytes>) -> Result<(), ApplicationError> {
        Ok(self.0.restore_state(manifest)?)
    }

    fn fetch_checkpoint(&self, manifest: &Bytes, source: &Peer) -> Result<(), ApplicationError> {
        let manifest = Manifest::from_record(manifest).map_err(ServerError::from)?;
        self.0.fetch_roots(vec![manifest.root], source)
    }

    fn fetch_dependencies(&self, payload: &Bytes, source: &Peer) -> Result<(), ApplicationError> {
        let proposal = Proposal::from_record(payload).map_err(ServerError::from)?;
        self.0.fetch_roots(proposal.list_dependencies(), source)
    }

    fn handle_peer_call(&self, request: Bytes) -> Bytes {
        self.0.handle_peer_request(&request)
    }
}
