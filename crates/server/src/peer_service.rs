//! Answers the calls of other nodes.

use std::sync::Arc;

use anabranch_base::Record;
use anabranch_protocol::Failure;
use anabranch_store::{Chunk, ChunkFetcher, ChunkHash, PackedChunks, StoreError};
use bytes::Bytes;

use crate::backlog::CheckpointBacklog;
use crate::builds::Builds;
use crate::cluster_handle::ClusterHandle;
use crate::error::{Result, ServerError};
use crate::last_seen::LastSeenTracker;
use crate::peer::{PeerFetcher, PeerRequest};
use crate::relay::RelayTarget;
use crate::response::{encode_failure, encode_reply};
use crate::roots::RootRetainer;
use crate::state_store::StateStore;
use crate::status::StatusReporter;
use crate::storage::Storage;

pub(crate) struct PeerService {
    pub cluster: Arc<ClusterHandle>,
    pub storage: Arc<Storage>,
    pub states: Arc<StateStore>,
    pub builds: Arc<Builds>,
    pub backlog: Arc<CheckpointBacklog>,
    pub last_seen: Arc<LastSeenTracker>,
    pub reporter: Arc<StatusReporter>,
    pub relay_target: Arc<RelayTarget>,
    pub root_retainer: Arc<RootRetainer>,
}

/// Stops a copy before it fills the disk.
struct SpaceCheckingFetcher<'a>(PeerFetcher<'a>, &'a Storage);

impl ChunkFetcher for SpaceCheckingFetcher<'_> {
    fn fetch_chunks(&self, hashes: &[ChunkHash]) -> Result<Vec<Chunk>, StoreError> {
        self.1.require_free_space().map_err(ServerError::into_store_error)?;
        self.0.fetch_chunks(hashes)
    }
}

impl PeerService {
    /// Answers a [`PeerRequest`]. This may block.
    pub fn handle_peer_request(&self, request: &[u8]) -> Bytes {
        let handle = || match PeerRequest::from_record(request)? {
            PeerRequest::GetChunks(hashes) => {
                let repair = |error| self.repair_requested_chunk(&hashes[0], error);
                let chunks = (self.read_local_chunks(&hashes))
                    .or_else(|_| self.storage.read_chunks_with_repair(&hashes, repair))?;
                Ok(encode_reply(&chunks))
            }
            PeerRequest::GetLocalChunks(hashes) => {
                Ok(encode_reply(&self.read_local_chunks(&hashes)?))
            }
            PeerRequest::CopyChunks { roots, source, scope } => {
                let peer = self.cluster.get_node()?.get_peer(&source);
                let source = SpaceCheckingFetcher(PeerFetcher(&peer), &self.storage);
                Ok(encode_reply(&self.storage.copy_chunks(&source, roots, scope)?))
            }
            PeerRequest::TakeLastSeen => Ok(encode_reply(&self.last_seen.take_updates())),
            PeerRequest::ReplicateLastSeen => {
                self.last_seen.request_replication();
                Ok(encode_reply(&()))
            }
            PeerRequest::RetainRoots(keys) => {
                self.root_retainer.receive_notices(keys);
                Ok(encode_reply(&()))
            }
            PeerRequest::IsBuilt(id) => Ok(encode_reply(
                &self.builds.find_build(id).is_some_and(|build| build.is_durable()),
            )),
            PeerRequest::CountStoreBuilds(id) => Ok(encode_reply(
                &self.builds.find_build(id).map(|build| build.count_stores()).unwrap_or_default(),
            )),
            PeerRequest::MergeSwitchTimers(id, timers) => Ok(encode_reply(
                &self.builds.find_build(id).map_or(timers, |build| build.merge_timers(timers)),
            )),
            PeerRequest::RequestCheckpoint { index } => {
                let node = self.cluster.get_node()?;
                let is_covered = node.get_status().checkpoint_index >= index;
                if !is_covered {
                    node.request_checkpoint();
                }
                Ok(encode_reply(&is_covered))
            }
            PeerRequest::Relay { token, request, source } => {
                Ok(encode_reply(&self.relay_target.handle_request(token, request, source)?))
            }
            PeerRequest::IsCheckpointBehind => Ok(encode_reply(&self.backlog.is_behind())),
            PeerRequest::GetNodeStatus => Ok(encode_reply(&self.reporter.get_node_status())),
        };
        handle().unwrap_or_else(|error: ServerError| {
            encode_failure(&Failure::refuse(error.get_code(), error.to_string()))
        })
    }

    fn read_local_chunks(&self, hashes: &[ChunkHash]) -> Result<PackedChunks> {
        // The chunk that a damaged peer asks for may still be only in this node's memory.
        let chunks = self.storage.get_disk().fetch_chunks(hashes).or_else(|error| {
            let damage = &self.storage.repairer.damage;
            if matches!(error, StoreError::Corrupt { hash, .. } if !damage.is_lost(&hash)) {
                damage.request_scrub();
            }
            self.storage.persist_trees(&*self.states.get_applied())?;
            Ok::<_, ServerError>(self.storage.get_disk().fetch_chunks(hashes)?)
        })?;
        Ok(PackedChunks::pack(&chunks))
    }

    /// Only a scrub can tell whether a chunk that no node has is lost. The follower may instead be
    /// copying a checkpoint that this node has collected or is about to replace.
    fn repair_requested_chunk(&self, hash: &ChunkHash, error: StoreError) -> Result<Chunk> {
        let repairer = &self.storage.repairer;
        repairer.repair_chunk(&self.storage.get_disk(), error).map_err(|error| {
            if repairer.damage.is_lost(hash) {
                return StoreError::Missing(*hash).into();
            }
            repairer.damage.request_scrub();
            ServerError::create_unavailable(error.to_string())
        })
    }
}
