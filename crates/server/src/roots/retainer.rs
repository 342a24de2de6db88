//! Keeps the roots that any node has sent on all nodes, until clients stop using them.
//!
//! Nodes tell each other which roots they have sent. A lost notice costs only a later rebuild, so
//! notices are neither replicated nor repeated. Without lazy clones, both tasks wait and do nothing.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_store::{FileSystem, OsFileSystem};
use anabranch_table::SchemaVersion;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::builder::{Attempt, BuiltRoot};
use super::registry::RetentionLimits;
use super::{RootBuilder, RootKey, RootSeries, RootTarget};
use crate::clock::get_wall_time;
use crate::cluster_handle::ClusterHandle;
use crate::error::Result;
use crate::peer::PeerRequest;
use crate::state::State;
use crate::state_store::StateStore;
use crate::storage::Storage;
use crate::task::{StopSignal, catch_panic, run_blocking};

/// Notices collect for this long before they are sent or acted on.
const BATCH_INTERVAL: Duration = Duration::from_millis(50);
/// Further notices are dropped until these have been handled.
const MAX_PENDING_COUNT: usize = 16_384;
/// A notice of an entry that this node has not applied is dropped after this time.
const NOTICE_TIMEOUT: Duration = Duration::from_secs(30);
/// A use is recorded and announced once in this fraction of the retention.
const RENEWAL_DIVISOR: u64 = 8;
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(2);
/// Maintenance reads and writes the whole list, so its interval grows by this much for each root.
const MAINTENANCE_INTERVAL_PER_ROOT: Duration = Duration::from_micros(250);
const MAX_ROOT_COUNT: usize = 500_000;
const MAX_RETAINED_BYTES: u64 = 64 << 30;
/// The roots may take this fraction of the disk space that is still free.
const FREE_SPACE_DIVISOR: u64 = 2;

pub(crate) struct RootRetainer {
    pub cluster: Arc<ClusterHandle>,
    pub storage: Arc<Storage>,
    pub states: Arc<StateStore>,
    pub builder: Arc<RootBuilder>,
    pub stop_signal: StopSignal,
    pub retention_seconds: u64,
    /// The most commits that are replayed or undone for a root that no client has asked for by name.
    pub max_distance: u64,
    pub queues: NoticeQueues,
}

#[derive(Default)]
pub(crate) struct NoticeQueues {
    outgoing: Mutex<Vec<RootKey>>,
    has_outgoing: Notify,
    /// Each with the time of its arrival.
    incoming: Mutex<Vec<(RootKey, Instant)>>,
    has_work: Notify,
    /// Has a further reference while notices are being sent or acted on.
    activity: Arc<()>,
}

impl RootRetainer {
    /// Records that a client is about to read `root`.
    pub fn record_sent_root(&self, root: &BuiltRoot) {
        if root.is_new { self.announce_root(&root.key) } else { self.renew_root(&root.key) }
    }

    /// Extends the retention of `key` on all nodes, if this one retains it.
    pub fn renew_root(&self, key: &RootKey) {
        let now = get_wall_time().as_secs();
        let is_due = |use_time| now.abs_diff(use_time) >= self.retention_seconds / RENEWAL_DIVISOR;
        if self.storage.roots.update_use_time(key, |time| if is_due(time) { now } else { time }) {
            self.announce_root(key);
        }
    }

    fn announce_root(&self, key: &RootKey) {
        let mut outgoing = self.queues.outgoing.lock();
        if outgoing.len() < MAX_PENDING_COUNT {
            outgoing.push(key.clone());
        }
        self.queues.has_outgoing.notify_one();
        self.queues.has_work.notify_one();
    }

    /// Queues the roots that another node has sent to clients.
    pub fn receive_notices(&self, keys: Vec<RootKey>) {
        let (mut incoming, now) = (self.queues.incoming.lock(), Instant::now());
        let free_count = MAX_PENDING_COUNT.saturating_sub(incoming.len());
        incoming.extend(keys.into_iter().take(free_count).map(|key| (key, now)));
        self.queues.has_work.notify_one();
    }

    /// Returns whether no notice is queued, on its way or being acted on.
    #[cfg(feature = "testing")]
    pub fn is_idle(&self) -> bool {
        let NoticeQueues { outgoing, incoming, activity, .. } = &self.queues;
        let (outgoing, incoming) = (outgoing.lock(), incoming.lock());
        outgoing.is_empty() && incoming.is_empty() && Arc::strong_count(activity) == 1
    }

    /// Runs until the runtime stops.
    pub async fn send_notices(self: Arc<Self>) {
        loop {
            self.queues.has_outgoing.notified().await;
            let activity = Arc::clone(&self.queues.activity);
            let keys = std::mem::take(&mut *self.queues.outgoing.lock());
            let cluster = Arc::clone(&self.cluster);
            // A silent member must not delay the next notices to the others.
            tokio::spawn(async move {
                drop(cluster.ask_members::<()>(&PeerRequest::RetainRoots(keys)).await);
                drop(activity);
            });
            tokio::time::sleep(BATCH_INTERVAL).await;
        }
    }

    /// Builds the roots of notices, and expires and saves the list, until the runtime stops.
    pub async fn retain_roots(self: Arc<Self>) {
        let mut maintenance_time = Instant::now();
        loop {
            let root_count = self.storage.roots.count_roots();
            let interval = MAINTENANCE_INTERVAL + MAINTENANCE_INTERVAL_PER_ROOT * root_count as u32;
            let has_notices = !self.queues.incoming.lock().is_empty();
            if root_count == 0 && !has_notices && !self.storage.roots.is_changed() {
                self.queues.has_work.notified().await;
            } else if !has_notices {
                drop(tokio::time::timeout(interval, self.queues.has_work.notified()).await);
            }
            tokio::time::sleep(BATCH_INTERVAL).await;
            let is_due = maintenance_time.elapsed() >= interval;
            let work = move |retainer: &Self| {
                let _activity = Arc::clone(&retainer.queues.activity);
                retainer.build_announced_roots();
                if is_due { retainer.maintain_list() } else { Ok(()) }
            };
            if let Err(error) = run_blocking(&self, work).await {
                tracing::warn!(%error, "cannot save the list of retained roots");
            }
            maintenance_time = if is_due { Instant::now() } else { maintenance_time };
        }
    }

    fn build_announced_roots(&self) {
        let mut notices = std::mem::take(&mut *self.queues.incoming.lock());
        // Each root is then derived from the previous one.
        notices.sort_by_key(|(key, _)| key.entry.index);
        let (state, now) = (self.states.get_applied(), get_wall_time().as_secs());
        notices.retain(|(key, arrival_time)| {
            let RootSeries { path, oldest_version, .. } = &key.series;
            let log = state.get_log(path).ok();
            if log.is_none_or(|log| log.branch.get_tip().index < key.entry.index) {
                return arrival_time.elapsed() < NOTICE_TIMEOUT;
            }
            self.storage.roots.update_use_time(key, |_| now);
            self.build_in_background(&state, path, key.entry.index, *oldest_version);
            false
        });
        self.queues.incoming.lock().extend(notices);
    }

    /// Returns the root if it is retained now. A client that needs it reports the cause of a failure.
    fn build_in_background(
        &self,
        state: &State,
        path: &anabranch_protocol::BranchPath,
        index: u64,
        oldest_version: SchemaVersion,
    ) -> Option<Box<BuiltRoot>> {
        if self.stop_signal.is_set() {
            return None;
        }
        let target = RootTarget::from_entry_index(path.clone(), index, oldest_version);
        match catch_panic(|| self.builder.try_build(state, &target, Some(self.max_distance))) {
            Ok(Attempt::Built(root)) => Some(root),
            Ok(Attempt::Distant(_)) => None,
            Err(error) => {
                tracing::debug!(%error, %path, index, "cannot build a root");
                None
            }
        }
    }

    fn maintain_list(&self) -> Result<()> {
        // Until then, the state may lack databases that exist.
        if self.cluster.is_serving() {
            let state = self.states.get_applied();
            self.retain_upgrade_roots(&state);
            let free_bytes = OsFileSystem.get_free_bytes(self.storage.get_disk().directory());
            let names = state.databases.keys().chain(state.suspended.keys());
            self.storage.roots.remove_expired(&RetentionLimits {
                min_use_time: get_wall_time().as_secs().saturating_sub(self.retention_seconds),
                max_count: MAX_ROOT_COUNT,
                max_bytes: MAX_RETAINED_BYTES.min(free_bytes.unwrap_or(!0) / FREE_SPACE_DIVISOR),
                databases: names.filter_map(|name| state.find_database_id(name)).collect(),
            });
        }
        self.storage.save_root_list()
    }

    /// Keeps the roots before and after each upgrade for as long as an earlier root is in use, because
    /// its clone will need them. They are cheapest to build soon after the upgrade.
    fn retain_upgrade_roots(&self, state: &State) {
        let roots = &self.storage.roots;
        for series in roots.list_series() {
            let Ok(log) = state.get_log(&series.path) else { continue };
            let first_version = series.oldest_version.max(log.branch.get_first_live_version());
            let upgrades = (0..).zip(log.branch.get_chain()).skip(first_version.0 as usize);
            for (version, upgrade) in upgrades.map(|(number, it)| (SchemaVersion(number), it)) {
                let Some(use_time) = roots.find_last_use(&series, upgrade.entry_index) else {
                    continue;
                };
                for index in [upgrade.entry_index - 1, upgrade.entry_index] {
                    if let Some(root) =
                        self.build_in_background(state, &series.path, index, version)
                    {
                        let update = |time| if root.is_new { use_time } else { use_time.max(time) };
                        roots.update_use_time(&root.key, update);
                    }
                }
            }
        }
    }
}
