//! The list of the roots that this node retains.
//!
//! Every listed root is a written [`anabranch_history::Branch`] object, and a root of garbage
//! collection. The saved list is named by a reference of the store, which is written after a sync, so a
//! restarted node lists only roots whose chunks are durable.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_base::Record;
use anabranch_history::{CommitId, EntryReference};
use anabranch_protocol::{BranchPath, DatabaseId};
use anabranch_store::{ChunkHash, DiskStore};
use anabranch_table::SchemaVersion;
use anabranch_tree::{LayeredTree, NodeStore, VisitTrees};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::error::Result;

const REFERENCE_NAME: &str = "retained-roots";

/// The roots of one branch that hold the same oldest version.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RootSeries {
    pub database_id: DatabaseId,
    pub path: BranchPath,
    pub oldest_version: SchemaVersion,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RootKey {
    pub series: RootSeries,
    pub entry: EntryReference,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct RetainedRoot {
    object: ChunkHash,
    /// The last use that the other nodes were told of, in seconds since the Unix epoch.
    use_time: u64,
    /// An upper bound of the bytes that were written for this root.
    written_bytes: u64,
}

/// Orders the roots of a series by the index of their entry.
type EntryKey = (u64, CommitId);

#[derive(Clone, Default, Serialize, Deserialize)]
struct RootList(BTreeMap<RootSeries, BTreeMap<EntryKey, RetainedRoot>>);

impl RootList {
    fn list_roots(&self) -> impl Iterator<Item = &RetainedRoot> {
        self.0.values().flat_map(BTreeMap::values)
    }
}

impl Record for RootList {
    const NAME: &'static str = "list of retained roots";
    const FORMAT_VERSION: u8 = 1;
}

impl VisitTrees for RootList {
    fn visit_trees(&self, _: &mut dyn FnMut(&LayeredTree)) {}
}

#[derive(Default)]
struct Contents {
    list: RootList,
    is_changed: bool,
    /// How often all roots were discarded.
    generation: u64,
}

#[derive(Default)]
pub(crate) struct RootRegistry {
    contents: Mutex<Contents>,
    /// Held while the reference is written, so that the newest list is the last one written.
    save_lock: Mutex<()>,
}

impl RootRegistry {
    /// Returns the saved list. It is empty if it is absent or unreadable, since roots can be rebuilt.
    pub fn load(disk: &DiskStore, nodes: &NodeStore) -> Self {
        let load = || -> Result<_> {
            let hash = disk.read_reference(REFERENCE_NAME)?;
            Ok(hash.map(|hash| nodes.get_object(&hash)).transpose()?.unwrap_or_default())
        };
        let list = load().inspect_err(|error| tracing::warn!(%error, "cannot load retained roots"));
        let (is_changed, list) = (list.is_err(), list.unwrap_or_default());
        Self { contents: Contents { list, is_changed, generation: 0 }.into(), ..Self::default() }
    }

    /// Makes the roots survive a restart, and releases those that only the previous list has.
    pub fn save(&self, disk: &DiskStore, nodes: &NodeStore) -> Result<()> {
        let _lock = self.save_lock.lock();
        if !self.is_changed() {
            return Ok(());
        }
        let _guard = disk.begin_write()?;
        let list = {
            let mut contents = self.contents.lock();
            contents.is_changed = false;
            contents.list.clone()
        };
        let objects: Vec<_> = list.list_roots().map(|root| root.object).collect();
        let write = || -> Result<()> {
            if objects.is_empty() {
                disk.delete_reference(REFERENCE_NAME)?;
                return Ok(disk.request_garbage_collection()?);
            }
            Ok(disk.write_reference(REFERENCE_NAME, &nodes.put_object(&list, &objects)?)?)
        };
        write().inspect_err(|_| self.contents.lock().is_changed = true)
    }

    /// Returns whether the saved list differs from the present one.
    pub fn is_changed(&self) -> bool {
        self.contents.lock().is_changed
    }

    pub fn count_roots(&self) -> usize {
        self.contents.lock().list.0.values().map(BTreeMap::len).sum()
    }

    pub fn list_objects(&self) -> Vec<ChunkHash> {
        self.contents.lock().list.list_roots().map(|root| root.object).collect()
    }

    pub fn list_series(&self) -> Vec<RootSeries> {
        self.contents.lock().list.0.keys().cloned().collect()
    }

    pub fn find_object(&self, key: &RootKey) -> Option<ChunkHash> {
        let contents = self.contents.lock();
        Some(contents.list.0.get(&key.series)?.get(&(key.entry.index, key.entry.id))?.object)
    }

    /// Returns the last root of `series` before the entry with `index`, and the first one after it.
    pub fn list_neighbors(
        &self,
        series: &RootSeries,
        index: u64,
    ) -> Vec<(EntryReference, ChunkHash)> {
        let contents = self.contents.lock();
        let Some(roots) = contents.list.0.get(series) else { return Vec::new() };
        let before = roots.range(..(index, CommitId::default())).next_back();
        let after = roots.range((index + 1, CommitId::default())..).next();
        let neighbors = before.into_iter().chain(after);
        neighbors.map(|(&(index, id), root)| (EntryReference { index, id }, root.object)).collect()
    }

    /// Returns the last use of the roots of `series` before the entry with `index`.
    pub fn find_last_use(&self, series: &RootSeries, index: u64) -> Option<u64> {
        let contents = self.contents.lock();
        let roots = contents.list.0.get(series)?.range(..(index, CommitId::default()));
        roots.map(|(_, root)| root.use_time).max()
    }

    /// Returns the value to pass to [`Self::insert`]. It must be read before any retained root is.
    pub fn get_generation(&self) -> u64 {
        self.contents.lock().generation
    }

    /// Adds a written root, unless it may derive from a discarded one. The caller has held a write
    /// guard since it read what the root derives from.
    pub fn insert(&self, generation: u64, key: &RootKey, object: ChunkHash, written_bytes: u64) {
        let mut contents = self.contents.lock();
        if contents.generation == generation {
            let roots = contents.list.0.entry(key.series.clone()).or_default();
            let use_time = crate::clock::get_wall_time().as_secs();
            let root = RetainedRoot { object, use_time, written_bytes };
            roots.entry((key.entry.index, key.entry.id)).or_insert(root);
            contents.is_changed = true;
        }
    }

    /// Replaces the last use of a retained root by the result of `update`. Returns whether it changed.
    pub fn update_use_time(&self, key: &RootKey, update: impl FnOnce(u64) -> u64) -> bool {
        let mut contents = self.contents.lock();
        let roots = contents.list.0.get_mut(&key.series);
        let Some(root) = roots.and_then(|it| it.get_mut(&(key.entry.index, key.entry.id))) else {
            return false;
        };
        let use_time = update(root.use_time);
        let is_changed = std::mem::replace(&mut root.use_time, use_time) != use_time;
        contents.is_changed |= is_changed;
        is_changed
    }

    /// Forgets all roots, because the chunks of any of them may be absent.
    pub fn discard_all(&self) {
        let mut contents = self.contents.lock();
        contents.is_changed |= !std::mem::take(&mut contents.list).0.is_empty();
        contents.generation += 1;
    }

    /// Keeps the most recently used roots that are within `limits`.
    pub(super) fn remove_expired(&self, limits: &RetentionLimits) {
        let mut contents = self.contents.lock();
        let mut uses: Vec<_> =
            contents.list.list_roots().map(|it| (it.use_time, it.written_bytes)).collect();
        let (root_count, mut byte_count) = (uses.len(), 0_u64);
        let mut min_use_time = limits.min_use_time;
        if root_count > limits.max_count
            || uses.iter().map(|it| it.1).sum::<u64>() > limits.max_bytes
        {
            uses.sort_unstable_by(|left, right| right.cmp(left));
            let excess = uses.iter().enumerate().find(|(index, (_, written_bytes))| {
                byte_count += written_bytes;
                *index >= limits.max_count || byte_count > limits.max_bytes
            });
            min_use_time = min_use_time.max(excess.map_or(0, |(_, (use_time, _))| use_time + 1));
        }
        contents.list.0.retain(|series, roots| {
            roots.retain(|_, root| root.use_time >= min_use_time);
            !roots.is_empty() && limits.databases.contains(&series.database_id)
        });
        contents.is_changed |= contents.list.list_roots().count() < root_count;
    }
}

/// Selects the roots that stay.
pub(super) struct RetentionLimits {
    pub min_use_time: u64,
    pub max_count: usize,
    pub max_bytes: u64,
    /// The databases that exist.
    pub databases: BTreeSet<DatabaseId>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn least_recently_used_roots_expire_first() {
        let path = BranchPath { database: "tracker".into(), branch: "main".into() };
        let database_id = DatabaseId([1; 32]);
        let series = RootSeries { database_id, path, oldest_version: SchemaVersion(1) };
        let count_remaining = |change: fn(&mut RetentionLimits)| {
            let registry = RootRegistry::default();
            for index in 1..=4 {
                let entry = EntryReference { index, ..EntryReference::default() };
                let key = RootKey { series: series.clone(), entry };
                registry.insert(0, &key, ChunkHash([index as u8; 32]), 100);
                registry.update_use_time(&key, |_| 10 - index);
            }
            let databases = [database_id].into();
            let mut limits =
                RetentionLimits { min_use_time: 6, max_count: 4, max_bytes: 400, databases };
            change(&mut limits);
            registry.remove_expired(&limits);
            let objects = registry.list_objects();
            assert!(objects.iter().zip(1..).all(|(object, index)| object.0[0] == index));
            objects.len()
        };
        assert_eq!(count_remaining(|_| {}), 4);
        assert_eq!(count_remaining(|limits| limits.min_use_time = 7), 3);
        assert_eq!(count_remaining(|limits| limits.max_count = 2), 2);
        assert_eq!(count_remaining(|limits| limits.max_bytes = 199), 1);
        assert_eq!(count_remaining(|limits| limits.databases.clear()), 0);
    }
}
