//! What the tasks and threads of one node share.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, SystemTime};

use anabranch_protocol::{NodeRole, NodeStatus};

use crate::Config;
use crate::error::{Result, ServerError};
use crate::injected_fault::InjectedFault;
use crate::integrity::describe_damage;
use crate::metrics::Metrics;
use crate::peer::ClusterHandle;
use crate::pipeline::Pipeline;
use crate::replica::Replica;
use crate::service::{Admission, Contacts, EntryCache};
use crate::state::State;
use crate::storage::Storage;
use crate::upgrade::Builds;

/// A node that lags or is cut off gives up after this long, and its client tries another.
const READ_BARRIER_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) struct Context {
    pub config: Config,
    pub cluster: Arc<ClusterHandle>,
    pub storage: Storage,
    pub replica: Replica,
    pub pipeline: Pipeline,
    /// Merges pushes on the leader and replays entries on a follower. No background work runs on
    /// these threads.
    pub merge_threads: rayon::ThreadPool,
    /// Writes checkpoints. It is small, so that they leave processors and the disk to pushes.
    pub checkpoint_threads: rayon::ThreadPool,
    pub builds: Builds,
    pub admission: Admission,
    pub contacts: Contacts,
    pub entry_cache: EntryCache,
    /// Held while a branch is rewound for a download.
    pub rewind_lock: tokio::sync::Mutex<()>,
    pub metrics: Arc<Metrics>,
    /// Becomes true when the node begins to shut down.
    pub is_stopping: AtomicBool,
}

impl Context {
    /// Returns a state that includes every command that was committed before this call.
    pub async fn read_current_state(&self) -> Result<Arc<State>> {
        let node = self.cluster.get_node()?;
        let earlier = self.replica.get_state();
        if !InjectedFault::StaleRead.is_active() {
            node.wait_for_read_barrier(READ_BARRIER_TIMEOUT).await?;
        }
        self.replica.get_successor(&earlier)
    }

    /// Runs `work`, which may read the disk, off the threads that serve connections. It runs to its
    /// end even if the returned future is dropped.
    pub async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Context) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let context = Arc::clone(self);
        tokio::task::spawn_blocking(move || work(&context)).await?
    }

    pub fn get_node_status(&self) -> NodeStatus {
        use anabranch_consensus::{Role, Status};
        let address = self.config.address.clone();
        let Ok(node) = self.cluster.get_node() else { return NodeStatus::create_down(address) };
        let status = node.get_status();
        let role = match status.role {
            Role::Leader => NodeRole::Leader,
            Role::Follower | Role::Candidate => NodeRole::Follower,
            Role::Learner | Role::Recovering => NodeRole::Learner,
        };
        let Status { is_serving, term, applied_index, recovery_reason, alarm, .. } = status;
        let damage = describe_damage(&self.storage, &self.replica.get_state());
        NodeStatus {
            address,
            role,
            is_serving,
            term,
            applied_index,
            recovery_reason,
            alarm,
            damage,
        }
    }
}

impl From<tokio::task::JoinError> for ServerError {
    fn from(error: tokio::task::JoinError) -> Self {
        anabranch_protocol::Failure::OutcomeUnknown(format!("the request failed: {error}")).into()
    }
}

/// Returns the time since the Unix epoch by the wall clock. No ordering or timeout depends on it.
pub(crate) fn get_wall_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
