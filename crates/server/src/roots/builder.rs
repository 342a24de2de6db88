//! Writes a root, derived from the applied state or from the nearest retained root.

use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, History, HistoryError};
use anabranch_protocol::BranchPath;
use anabranch_store::ChunkHash;
use anabranch_table::SchemaVersion;
use anabranch_tree::{Direction, VisitTrees};
use tokio::sync::Semaphore;

use super::{RootKey, RootSeries};
use crate::error::{Result, ServerError, is_damage};
use crate::metrics::Metrics;
use crate::state::State;
use crate::state_store::StateStore;
use crate::storage::Storage;
use crate::task::run_blocking;

/// A build that replays or undoes more commits is long.
const MAX_SHORT_DISTANCE: u64 = 2000;
/// The numbers of builds that requests run at one time. Successive newest roots share most of their
/// unwritten nodes, which concurrent builds would each compress and write.
const NEWEST_BUILD_COUNT: usize = 1;
const SHORT_BUILD_COUNT: usize = 4;
const LONG_BUILD_COUNT: usize = 1;

/// Selects a root of a branch.
#[derive(Clone)]
pub(crate) struct RootTarget {
    pub path: BranchPath,
    /// The root is at the last entry that exceeds neither of these.
    pub max_entry_index: Option<u64>,
    pub max_version: Option<SchemaVersion>,
    /// The default is the root's newest version.
    pub oldest_version: Option<SchemaVersion>,
}

impl RootTarget {
    pub fn from_entry_index(path: BranchPath, index: u64, oldest_version: SchemaVersion) -> Self {
        let oldest_version = Some(oldest_version);
        Self { path, max_entry_index: Some(index), max_version: None, oldest_version }
    }
}

/// A retained root.
pub(crate) struct BuiltRoot {
    pub key: RootKey,
    pub branch: Branch,
    /// The applied state from whose log the root was selected.
    pub state: Arc<State>,
    /// Whether the node lacked it.
    pub is_new: bool,
    /// The number of commits that were replayed or undone for it.
    pub distance: u64,
}

pub(super) enum Attempt {
    Built(Box<BuiltRoot>),
    /// The build would replay or undo this many commits, or only write the newest root if there are none.
    Distant(u64),
}

pub(crate) struct RootBuilder {
    storage: Arc<Storage>,
    states: Arc<StateStore>,
    metrics: Arc<Metrics>,
    newest_builds: Arc<Semaphore>,
    short_builds: Arc<Semaphore>,
    long_builds: Arc<Semaphore>,
}

impl RootBuilder {
    pub fn new(storage: Arc<Storage>, states: Arc<StateStore>, metrics: Arc<Metrics>) -> Self {
        let [newest_builds, short_builds, long_builds] =
            [NEWEST_BUILD_COUNT, SHORT_BUILD_COUNT, LONG_BUILD_COUNT]
                .map(|count| Arc::new(Semaphore::new(count)));
        Self { storage, states, metrics, newest_builds, short_builds, long_builds }
    }

    /// Returns the root of `target` in a successor of `state`, or `None` if building it would replay or
    /// undo more than `max_distance` commits. Requests that wait for the same root build it once.
    pub async fn build_root(
        self: &Arc<Self>,
        state: &Arc<State>,
        target: &RootTarget,
        max_distance: u64,
    ) -> Result<Option<BuiltRoot>> {
        let (mut permit, mut permitted_distance) = (None, None);
        loop {
            let (state, target, held_permit) = (Arc::clone(state), target.clone(), permit.take());
            let build = move |builder: &Self| {
                let _permit = held_permit;
                builder.try_build(&state, &target, permitted_distance)
            };
            let (builds, distance) = match run_blocking(self, build).await? {
                Attempt::Built(root) => return Ok(Some(*root)),
                Attempt::Distant(distance) if distance > max_distance => return Ok(None),
                Attempt::Distant(0) => (&self.newest_builds, 0),
                Attempt::Distant(..=MAX_SHORT_DISTANCE) => (&self.short_builds, MAX_SHORT_DISTANCE),
                Attempt::Distant(_) => (&self.long_builds, max_distance),
            };
            permit = Arc::clone(builds).acquire_owned().await.ok();
            permitted_distance = Some(distance.min(max_distance));
        }
    }

    /// Like [`Self::build_root`], on the calling thread and without waiting for other builds. Without a
    /// `max_distance`, it only finds a retained root.
    pub(super) fn try_build(
        &self,
        earlier: &State,
        target: &RootTarget,
        max_distance: Option<u64>,
    ) -> Result<Attempt> {
        let _guard = self.storage.get_disk().begin_write()?;
        let state = self.states.get_successor(earlier)?;
        let key = self.resolve_target(&state, target)?;
        let build = || self.find_or_write_root(&state, &key, max_distance);
        // Without retained roots, the second attempt reads only the node's own state, which it repairs.
        build().or_else(|error| {
            if !is_damage(error.get_code()) {
                return Err(error);
            }
            tracing::warn!(%error, "discarding the retained roots");
            self.storage.roots.discard_all();
            build()
        })
    }

    fn resolve_target(&self, state: &State, target: &RootTarget) -> Result<RootKey> {
        let branch = &state.get_log(&target.path)?.branch;
        let version_end = target.max_version.map(|version| branch.get_version_end(version));
        let indexes = [target.max_entry_index, version_end].into_iter().flatten();
        let index = indexes.fold(branch.get_tip().index, u64::min);
        let (version, first_live) = (branch.get_version_at(index), branch.get_first_live_version());
        if version < first_live {
            return Err(HistoryError::RetiredVersion(version).into());
        }
        let series = RootSeries {
            database_id: state.get_database(&target.path.database)?.id,
            path: target.path.clone(),
            oldest_version: target.oldest_version.unwrap_or(version).clamp(first_live, version),
        };
        let entry = branch.find_entry_reference(self.storage.get_nodes(), index)?;
        Ok(RootKey { series, entry: entry.ok_or(HistoryError::EntryNotHeld(index))? })
    }

    fn find_or_write_root(
        &self,
        state: &Arc<State>,
        key: &RootKey,
        max_distance: Option<u64>,
    ) -> Result<Attempt> {
        let Storage { roots, history, unrepaired_history, .. } = &*self.storage;
        let (log, generation) = (&state.get_log(&key.series.path)?.branch, roots.get_generation());
        let finish = |mut branch: Branch, is_new, distance| {
            // A root that was written before a retirement claims that the retired version is live.
            branch.adopt_retirements(log);
            let (key, state) = (key.clone(), Arc::clone(state));
            Ok(Attempt::Built(Box::new(BuiltRoot { key, branch, state, is_new, distance })))
        };
        if let Some(object) = roots.find_object(key) {
            return finish(unrepaired_history.get_nodes().get_object(&object)?, false, 0);
        }
        let (distance, source) = self.find_nearest_source(log, key)?;
        // A node propagates its runs in the background, so those of an older version can be stale.
        let has_runs = key.series.oldest_version < log.get_version_at(key.entry.index);
        let cost = distance.max(u64::from(has_runs));
        if Some(cost) > max_distance {
            return Ok(Attempt::Distant(cost));
        }
        let (history, mut branch) = match source {
            Some(object) => {
                (unrepaired_history, unrepaired_history.get_nodes().get_object(&object)?)
            }
            None => (history, log.clone()),
        };
        branch.release_versions_below(key.series.oldest_version);
        let mut branch = move_to_entry(history, branch, log, key.entry.index)?;
        if has_runs {
            branch = history.refresh_runs(&branch)?;
        }
        if branch.get_tip() != key.entry {
            let message = format!("the root of entry {} ends at another", key.entry.index);
            return Err(ServerError::refuse(ErrorCode::Internal, message));
        }
        let mut written_bytes = 0;
        branch.visit_trees(&mut |tree| written_bytes += tree.get_unpersisted_bytes());
        let object = self.storage.get_nodes().put_object(&branch, &[])?;
        roots.insert(generation, key, object, written_bytes);
        self.metrics.written_roots.add(1);
        self.metrics.root_distance.add(distance);
        finish(branch.to_stored()?, true, distance)
    }

    /// Returns the distance in commits from `key` to the nearest retained root that it can be derived
    /// from, and that root's object. Without an object, the end of `log` is nearest.
    fn find_nearest_source(&self, log: &Branch, key: &RootKey) -> Result<(u64, Option<ChunkHash>)> {
        let (nodes, index) = (self.storage.get_nodes(), key.entry.index);
        let end_distance = log.count_commits_after(nodes, index)?;
        let mut nearest = (end_distance, None);
        for (entry, object) in self.storage.roots.list_neighbors(&key.series, index) {
            // An upgrade can be undone, but it is not replayed without its run.
            if nearest.0 > 0
                && log.get_version_at(entry.index) >= log.get_version_at(index)
                && log.contains_entry(nodes, &entry)?
            {
                let distance = log.count_commits_after(nodes, entry.index)?.abs_diff(end_distance);
                nearest = nearest.min((distance, Some(object)));
            }
        }
        Ok(nearest)
    }
}

/// Returns `branch`, which is `log` at some entry, as it is at the entry with `index`.
fn move_to_entry(
    history: &History,
    mut branch: Branch,
    log: &Branch,
    index: u64,
) -> Result<Branch> {
    if branch.get_tip().index > index {
        return Ok(history.rewind(&branch, index)?);
    }
    let (nodes, indexes) = (history.get_nodes(), branch.get_tip().index + 1..=index);
    for batch in log.read_entry_batches(nodes, indexes, Direction::Forward)? {
        branch.spill_trees(nodes)?;
        branch = history.apply_entries(&branch, &batch?)?;
    }
    Ok(branch)
}
