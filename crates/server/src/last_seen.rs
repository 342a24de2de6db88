//! The record of when each clone was last seen.
//!
//! One request is not worth a Raft entry. Each node collects its own in memory, and the leader
//! gathers and replicates them periodically and before it reports them. A crash can therefore lose
//! the last few seconds. A retirement would then overlook a new clone, so the reply to a clone's
//! first request waits for its record. An ephemeral clone has none, and no other record expires.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anabranch_base::ErrorCode;
use anabranch_protocol::{
    BranchPath, CloneId, CloneIdentity, CloneRecord, MAX_FORMER_ID_COUNT, PushRefusal,
};
use anabranch_tree::WorkBudget;
use parking_lot::Mutex;

use crate::clock::get_wall_time;
use crate::cluster_handle::ClusterHandle;
use crate::error::Result;
use crate::metrics::Metrics;
use crate::peer::PeerRequest;
use crate::pipeline::{Pipeline, Round};
use crate::state::{CloneRegistry, Command, LastSeenUpdate, State};
use crate::state_store::StateStore;
use crate::storage::Storage;
use crate::task::run_blocking;

const REPLICATION_INTERVAL: Duration = Duration::from_secs(2);
/// How long a first request waits for its record. It is served even if no record can be written.
const REGISTRATION_TIMEOUT: Duration = Duration::from_secs(1);
/// Further updates are dropped until the leader has taken these.
const MAX_PENDING_COUNT: usize = 65_536;
const MAX_NAME_LENGTH: usize = 128;
const MAX_WORK_VERSION_COUNT: usize = 256;

pub(crate) struct LastSeenTracker {
    cluster: Arc<ClusterHandle>,
    storage: Arc<Storage>,
    states: Arc<StateStore>,
    pipeline: Arc<Pipeline>,
    metrics: Arc<Metrics>,
    /// By database name and clone ID.
    pending: Mutex<HashMap<(String, CloneId), LastSeenUpdate>>,
    /// Held from taking updates until they are applied, so that a report misses none in transit.
    transfer_lock: tokio::sync::Mutex<()>,
    replication_request: tokio::sync::Notify,
}

impl LastSeenTracker {
    pub fn new(
        cluster: Arc<ClusterHandle>,
        storage: Arc<Storage>,
        states: Arc<StateStore>,
        pipeline: Arc<Pipeline>,
        metrics: Arc<Metrics>,
    ) -> Self {
        let (pending, transfer_lock, replication_request) = Default::default();
        Self {
            cluster,
            storage,
            states,
            pipeline,
            metrics,
            pending,
            transfer_lock,
            replication_request,
        }
    }

    /// With `has_lost_entry`, the work versions of `clone` are recorded as unknown.
    pub fn record_request(
        &self,
        path: &BranchPath,
        clone: &CloneIdentity,
        has_lost_entry: bool,
        refusal: Option<ErrorCode>,
    ) {
        if clone.is_ephemeral {
            return;
        }
        let time = get_wall_time().as_secs();
        let work_versions = clone.work_versions.iter().rev().take(MAX_WORK_VERSION_COUNT);
        let record = CloneRecord {
            id: clone.id,
            name: clone.name.chars().filter(|c| !c.is_control()).take(MAX_NAME_LENGTH).collect(),
            branch: path.branch.clone(),
            version: clone.version,
            contact_time: time,
            last_refusal: refusal.map(|code| PushRefusal { time, code }),
            work_versions: (!has_lost_entry).then(|| work_versions.copied().collect()),
            generation: clone.ancestry.generation,
        };
        let former_ids =
            clone.ancestry.former_ids.iter().copied().take(MAX_FORMER_ID_COUNT).collect();
        let key = (path.database.clone(), clone.id);
        let mut pending = self.pending.lock();
        let known = pending.remove(&key);
        if pending.len() < MAX_PENDING_COUNT {
            pending.insert(key, LastSeenUpdate { record, former_ids }.merge(known));
        }
    }

    /// Waits until the replicated state knows `clone`, whose request has been recorded.
    pub async fn wait_for_registration(&self, database: &str, clone: &CloneIdentity) {
        if clone.is_ephemeral {
            return;
        }
        let mut states = self.states.watch_applied();
        let find_registry =
            |state: &State| state.databases.get(database).map(|it| it.clones.clone());
        let Some(mut registry) = find_registry(&states.borrow_and_update()) else { return };
        if !self.is_new_clone(&registry, clone.id).await {
            return;
        }
        self.request_replication();
        if self.cluster.get_leadership().is_err() {
            let cluster = Arc::clone(&self.cluster);
            tokio::spawn(async move {
                cluster.ask_members::<()>(&PeerRequest::ReplicateLastSeen).await
            });
        }
        let wait = async {
            // Hundreds of requests can wait at once, so each looks its clone up only after a change.
            while states.changed().await.is_ok() {
                let Some(current) = find_registry(&states.borrow_and_update()) else { break };
                let previous = std::mem::replace(&mut registry, current);
                if !registry.has_equal_records(&previous)
                    && !self.is_new_clone(&registry, clone.id).await
                {
                    break;
                }
            }
        };
        drop(tokio::time::timeout(REGISTRATION_TIMEOUT, wait).await);
    }

    /// Returns false if the lookup fails.
    async fn is_new_clone(&self, registry: &CloneRegistry, clone: CloneId) -> bool {
        // Every sync comes here, and the records are nearly always in memory.
        let budget = Arc::new(WorkBudget::new(u64::MAX).without_disk_reads());
        let nodes = self.storage.get_nodes().with_budget(&budget);
        if let Ok(is_new) = registry.is_new_clone(&nodes, &clone) {
            return is_new;
        }
        let registry = registry.clone();
        let look_up = move |storage: &Storage| registry.is_new_clone(storage.get_nodes(), &clone);
        run_blocking(&self.storage, look_up).await.unwrap_or(false)
    }

    pub fn request_replication(&self) {
        self.replication_request.notify_one();
    }

    pub fn take_updates(&self) -> Vec<(String, LastSeenUpdate)> {
        let pending = std::mem::take(&mut *self.pending.lock());
        pending.into_iter().map(|((database, _), update)| (database, update)).collect()
    }

    /// Runs until the runtime stops.
    pub async fn replicate_periodically(self: Arc<Self>) {
        loop {
            drop(
                tokio::time::timeout(REPLICATION_INTERVAL, self.replication_request.notified())
                    .await,
            );
            // This fails on every node but the leader, which takes their updates from them.
            drop(self.replicate_updates().await);
        }
    }

    /// Adds the updates of all nodes that answer to the replicated state. Only the leader can.
    pub async fn replicate_updates(&self) -> Result<()> {
        self.cluster.get_leadership()?;
        let _lock = self.transfer_lock.lock().await;
        let replies = self.cluster.ask_members::<Vec<_>>(&PeerRequest::TakeLastSeen).await?;
        let remote_updates = replies.into_iter().filter_map(|(_, reply)| reply).flatten();
        let mut updates = HashMap::<_, Vec<_>>::new();
        for (database, update) in remote_updates.chain(self.take_updates()) {
            updates.entry(database).or_default().push(update);
        }
        if updates.is_empty() {
            return Ok(());
        }
        // A large fleet rewrites a thousand leaves each time, for which no push should wait.
        let state = self.states.get_applied();
        let prepare = move |storage: &Storage| {
            let prepare_updates = |(name, updates): (String, Vec<_>)| {
                let original = state.databases.get(&name).map(|database| database.clones.clone());
                let registries = original.and_then(|original| {
                    let mut updated = original.clone();
                    updated.update_last_seen(storage.get_nodes(), &updates).ok()?;
                    Some((original, updated))
                });
                (name, updates, registries)
            };
            Ok(Vec::from_iter(updates.into_iter().map(prepare_updates)))
        };
        let (prepared, metrics) =
            (run_blocking(&self.storage, prepare).await?, self.metrics.clone());
        let change = move |round: &mut Round| {
            for (database, updates, registries) in prepared {
                if !round.state.databases.contains_key(&database) {
                    continue;
                }
                let clones = &mut round.state.get_database_mut(&database)?.clones;
                if registries.is_some_and(|(old, new)| clones.adopt_records(&old, new)) {
                    round.add_applied(Command::UpdateLastSeen { database, updates });
                } else {
                    metrics.merge_work.add(updates.len() as u64);
                    round.execute_command(Command::UpdateLastSeen { database, updates })?;
                }
            }
            Ok(())
        };
        self.pipeline.submit_change(change).await
    }

    pub async fn list_clones(
        &self,
        earlier: Arc<State>,
        database: String,
    ) -> Result<Vec<CloneRecord>> {
        self.replicate_updates().await?;
        let state = self.states.get_successor(&earlier)?;
        run_blocking(&self.storage, move |storage| {
            state.get_database(&database)?.clones.list_records(storage.get_nodes())
        })
        .await
    }
}
