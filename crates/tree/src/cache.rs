//! A sharded cache of decoded chunks, bounded in bytes, with second-chance eviction.
//!
//! A hit takes only a shared lock. An empty cache allocates nothing but its shard array.

use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasherDefault, Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anabranch_store::ChunkHash;
use parking_lot::RwLock;

/// A decoded chunk.
pub(crate) trait CacheItem {
    fn get_hash(&self) -> ChunkHash;

    /// Returns the approximate heap size of what the item keeps alive.
    fn get_memory_size(&self) -> usize;
}

/// A chunk hash whose hash-table hash is its first eight bytes, which are already uniform.
#[derive(Clone, Copy, PartialEq, Eq)]
struct CacheKey(ChunkHash);

impl Hash for CacheKey {
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write(&self.0.0);
    }
}

#[derive(Default)]
struct PrefixHasher(u64);

impl Hasher for PrefixHasher {
    fn write(&mut self, bytes: &[u8]) {
        self.0 = bytes.first_chunk().copied().map_or(0, u64::from_le_bytes);
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

struct CacheEntry<T> {
    item: Arc<T>,
    is_referenced: AtomicBool,
}

struct Shard<T> {
    entries: HashMap<CacheKey, CacheEntry<T>, BuildHasherDefault<PrefixHasher>>,
    /// The keys of `entries` in eviction order.
    queue: VecDeque<CacheKey>,
    size: usize,
}

pub(crate) struct Cache<T, const SHARD_COUNT: usize> {
    shards: [RwLock<Shard<T>>; SHARD_COUNT],
    shard_capacity: usize,
}

impl<T: CacheItem, const SHARD_COUNT: usize> Cache<T, SHARD_COUNT> {
    /// Returns a cache that holds at most `capacity` bytes.
    pub fn new(capacity: usize) -> Self {
        let shards = std::array::from_fn(|_| {
            RwLock::new(Shard { entries: HashMap::default(), queue: VecDeque::new(), size: 0 })
        });
        Self { shards, shard_capacity: capacity / SHARD_COUNT }
    }

    /// Returns a cache of the same capacity.
    pub fn create_empty(&self) -> Self {
        Self::new(self.shard_capacity * SHARD_COUNT)
    }

    fn get_shard(&self, hash: &ChunkHash) -> &RwLock<Shard<T>> {
        &self.shards[usize::from(hash.0[8]) % SHARD_COUNT]
    }

    pub fn get(&self, hash: &ChunkHash) -> Option<Arc<T>> {
        let shard = self.get_shard(hash).read();
        let entry = shard.entries.get(&CacheKey(*hash))?;
        if !entry.is_referenced.load(Ordering::Relaxed) {
            entry.is_referenced.store(true, Ordering::Relaxed);
        }
        Some(entry.item.clone())
    }

    /// Inserts `item`, unless it would displace much of a shard. A node must not own children.
    pub fn insert(&self, item: Arc<T>) {
        let (key, item_size) = (CacheKey(item.get_hash()), item.get_memory_size());
        if item_size > self.shard_capacity / 2 {
            return;
        }
        let shard = &mut *self.get_shard(&key.0).write();
        if shard.entries.contains_key(&key) {
            return;
        }
        while shard.size + item_size > self.shard_capacity
            && let Some(oldest) = shard.queue.pop_front()
        {
            if shard.entries[&oldest].is_referenced.swap(false, Ordering::Relaxed) {
                shard.queue.push_back(oldest);
            } else if let Some(evicted) = shard.entries.remove(&oldest) {
                shard.size -= evicted.item.get_memory_size();
            }
        }
        shard.size += item_size;
        shard.queue.push_back(key);
        shard.entries.insert(key, CacheEntry { item, is_referenced: AtomicBool::new(false) });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node::Node;

    #[test]
    fn size_is_bounded_and_a_referenced_node_survives() {
        let create_node = |number: u32| Arc::new(Node::from_value(&number.to_le_bytes()).unwrap());
        let cache = Cache::<Node, 64>::new(64 * 4096);
        let (referenced, unreferenced) = (create_node(0).hash(), create_node(1).hash());
        for number in 0..20_000 {
            cache.insert(create_node(number));
            assert!(cache.get(&referenced).is_some());
        }
        assert!(cache.get(&unreferenced).is_none());
        assert!(cache.shards.iter().all(|shard| (2048..=4096).contains(&shard.read().size)));
    }
}
