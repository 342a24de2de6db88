//! Replaces a missing or damaged chunk by a peer's copy, without the reader noticing.

use std::sync::Arc;

use anabranch_store::{Chunk, ChunkFetcher, ChunkHash, ChunkStore, StoreError};

use super::damage::DamageRegistry;
use crate::cluster_handle::{ClusterHandle, count_quorum_peers};
use crate::error::{Result, ServerError, is_damage};
use crate::metrics::Metrics;
use crate::peer::{PeerRequest, request_chunks};

pub(crate) struct Repairer {
    pub cluster: Arc<ClusterHandle>,
    pub metrics: Arc<Metrics>,
    pub damage: DamageRegistry,
}

impl ChunkFetcher for Repairer {
    /// Asks the peers in turn. The first of `hashes` is missing only if a quorum lacks it; with
    /// fewer answers the result is `unavailable`, because a later attempt may succeed.
    fn fetch_chunks(&self, hashes: &[ChunkHash]) -> Result<Vec<Chunk>, StoreError> {
        let Some(&first) = hashes.first() else { return Ok(Vec::new()) };
        let members = self.cluster.list_repair_sources();
        let members = members.map_err(ServerError::into_store_error)?;
        let (request, mut answer_count) = (PeerRequest::GetLocalChunks(hashes.to_vec()), 0);
        for member in &members {
            match request_chunks(&member.peer, &request) {
                Ok(chunks) if chunks.first().is_some_and(|chunk| chunk.hash() == first) => {
                    let (source, chunk_count) = (member.peer.get_address(), chunks.len() as u64);
                    tracing::warn!(%first, chunk_count, source, "repaired a chunk");
                    self.metrics.repaired_chunks.add(chunk_count);
                    return Ok(chunks);
                }
                Err(error) if !is_damage(error.get_code()) => {}
                _ => answer_count += usize::from(member.is_voting),
            }
        }
        if answer_count < count_quorum_peers(&members) {
            let message = format!("chunk {first} is damaged, and too few peers answer");
            return Err(ServerError::create_unavailable(message).into_store_error());
        }
        Err(StoreError::Missing(first))
    }
}

impl Repairer {
    /// Stores and returns a peer's copy of the chunk that `error` names. Returns `error` itself if
    /// it names no chunk or a lost one.
    pub fn repair_chunk(&self, store: &dyn ChunkStore, error: StoreError) -> Result<Chunk> {
        let Some(hash) = get_damaged_hash(&error).filter(|hash| !self.damage.is_lost(hash)) else {
            return Err(error.into());
        };
        let mut chunks = match self.fetch_chunks(&[hash]) {
            Err(StoreError::Missing(_)) => return Err(error.into()),
            result => result?,
        };
        store.put_chunks(&chunks)?;
        self.damage.request_scrub();
        Ok(chunks.swap_remove(0))
    }

    /// Like [`Repairer::repair_chunk`] for a chunk of this node's own state.
    fn repair_needed_chunk(&self, store: &dyn ChunkStore, error: StoreError) -> Result<Chunk> {
        let hash = get_damaged_hash(&error);
        self.repair_chunk(store, error).inspect_err(|error| {
            if let Some(hash) = hash.filter(|_| is_damage(error.get_code())) {
                self.damage.add_lost_chunk(hash);
            }
        })
    }
}

fn get_damaged_hash(error: &StoreError) -> Option<ChunkHash> {
    match error {
        StoreError::Missing(hash) | StoreError::Corrupt { hash, .. } => Some(*hash),
        _ => None,
    }
}

/// A store whose readers only ask for chunks that the node should have.
pub(super) struct RepairingStore {
    inner: Arc<dyn ChunkStore>,
    repairer: Arc<Repairer>,
}

impl RepairingStore {
    pub fn new(inner: Arc<dyn ChunkStore>, repairer: Arc<Repairer>) -> Self {
        Self { inner, repairer }
    }
}

impl ChunkStore for RepairingStore {
    fn get_chunk(&self, hash: &ChunkHash) -> Result<Chunk, StoreError> {
        self.inner.get_chunk(hash).or_else(|error| {
            let result = self.repairer.repair_needed_chunk(&*self.inner, error);
            result.map_err(ServerError::into_store_error)
        })
    }

    fn find_chunk(&self, hash: &ChunkHash) -> Option<Chunk> {
        self.inner.find_chunk(hash)
    }

    fn start_read(&self, hash: &ChunkHash) {
        self.inner.start_read(hash);
    }

    fn contains_chunk(&self, hash: &ChunkHash) -> Result<bool, StoreError> {
        self.inner.contains_chunk(hash)
    }

    fn put_chunks(&self, chunks: &[Chunk]) -> Result<(), StoreError> {
        self.inner.put_chunks(chunks)
    }

    fn sync(&self) -> Result<(), StoreError> {
        self.inner.sync()
    }

    fn create_bulk_writer(&self) -> Result<Arc<dyn ChunkStore>, StoreError> {
        Ok(Arc::new(Self::new(self.inner.create_bulk_writer()?, Arc::clone(&self.repairer))))
    }
}
