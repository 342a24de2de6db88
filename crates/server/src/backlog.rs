//! Bounds the data that the applied state holds only in memory, by requesting checkpoints and by
//! telling writers when those lag.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anabranch_consensus::draw_checkpoint_fraction;
use anabranch_history::Branch;

use crate::cluster_handle::ClusterHandle;
use crate::error::{Result, ServerError};
use crate::state::State;
use crate::state_store::StateStore;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A changed state is checkpointed at least this often, which bounds the replay after a restart.
const MAX_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(60);
/// With this many rows in a branch, a checkpoint follows its bulk entries and switches, though no sooner
/// than this interval after the previous one. They leave little unwritten data, but a restart would
/// rebuild their indexes or read their whole result again.
const MIN_BULK_ROW_COUNT: u64 = 500_000;
const MIN_BULK_INTERVAL: Duration = Duration::from_secs(5);
/// The leader refuses pushes while this many times `checkpoint_mib` are unwritten.
const MAX_PUSH_BACKLOG: u64 = 8;
/// A follower applies no more while this many times `checkpoint_mib` are unwritten.
const MAX_REPLAY_BACKLOG: u64 = 4;

pub(crate) struct CheckpointBacklog {
    states: Arc<StateStore>,
    /// The unwritten bytes at which a checkpoint is due.
    checkpoint_bytes: u64,
    /// Set while checkpoints lag so far behind that further pushes would exhaust the memory.
    is_memory_exhausted: AtomicBool,
}

impl CheckpointBacklog {
    pub fn new(states: Arc<StateStore>, checkpoint_bytes: u64) -> Self {
        Self { states, checkpoint_bytes, is_memory_exhausted: AtomicBool::new(false) }
    }

    /// Returns whether this node has more than `checkpoint_mib` of unwritten data.
    pub fn is_behind(&self) -> bool {
        self.states.get_applied().get_unpersisted_bytes() > self.checkpoint_bytes
    }

    /// Fails if the leader must accept no push.
    pub fn require_free_memory(&self) -> Result<()> {
        if self.is_memory_exhausted.load(Ordering::Relaxed) {
            return Err(ServerError::create_unavailable("the leader's checkpoint is overdue"));
        }
        Ok(())
    }

    /// Returns whether a follower must write `state` before it replays a further batch.
    pub fn should_spill(&self, state: &State, is_long_batch: bool) -> bool {
        // Measuring visits every tree of the state, which a short batch does not repay.
        (is_long_batch || self.is_memory_exhausted.load(Ordering::Relaxed))
            && state.get_unpersisted_bytes() > MAX_REPLAY_BACKLOG * self.checkpoint_bytes
    }

    /// Runs until the consensus node stops.
    pub async fn request_checkpoints(self: Arc<Self>, cluster: Arc<ClusterHandle>) {
        let (mut request_time, mut fraction) = (Instant::now(), draw_checkpoint_fraction());
        let mut saved_generation = 0;
        while let Ok(node) = cluster.get_node() {
            let (state, status) = (self.states.get_applied(), node.get_status());
            let (byte_count, generation) =
                (state.get_unpersisted_bytes(), sum_bulk_generations(&state));
            let has_bulk_entry = generation != saved_generation;
            let interval = if has_bulk_entry { MIN_BULK_INTERVAL } else { MAX_CHECKPOINT_INTERVAL };
            // Until a checkpoint, each start would rebuild such an index again.
            let is_due = (request_time.elapsed() > interval.mul_f64(fraction)
                || state.list_logs().any(|log| log.has_rebuilt_index))
                && status.applied_index > status.checkpoint_index;
            drop(state);
            if byte_count as f64 > self.checkpoint_bytes as f64 * fraction || is_due {
                node.request_checkpoint();
                (request_time, fraction) = (Instant::now(), draw_checkpoint_fraction());
                saved_generation = generation;
            }
            let is_exhausted = byte_count > self.checkpoint_bytes.max(64 << 20) * MAX_PUSH_BACKLOG;
            self.is_memory_exhausted.store(is_exhausted, Ordering::Relaxed);
            self.states.release_stale_head();
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }
}

/// Returns a number that changes with each entry that a checkpoint should soon follow.
pub(crate) fn sum_bulk_generations(state: &State) -> u64 {
    let branches = state.list_logs().map(|log| &log.branch);
    branches
        .filter(|it| it.count_rows() >= MIN_BULK_ROW_COUNT)
        .map(Branch::get_bulk_generation)
        .sum()
}
