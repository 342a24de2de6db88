//! Calls between nodes. The consensus module carries and authenticates them.

use std::time::Duration;

use anabranch_base::{ErrorCode, Record, decode};
use anabranch_consensus::{Leadership, Node, Peer};
use anabranch_protocol::{Failure, MAX_CHUNK_BATCH_LENGTH};
use anabranch_store::{Chunk, ChunkFetcher, ChunkHash, PackedChunks, StoreError};
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use parking_lot::RwLock;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::error::{Result, ServerError};
use crate::pipeline::is_checkpoint_behind;
use crate::service::{encode_failure, encode_reply};
use crate::state::UpgradeId;
use crate::storage::CopyScope;

/// The limit of a call that the peer answers from memory.
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);
const FETCH_TIMEOUT: Duration = Duration::from_secs(30);
const COPY_TIMEOUT: Duration = Duration::from_secs(3600);

/// The response is encoded like that of a client's request. Variants are positional: append only.
#[derive(Serialize, Deserialize)]
pub(crate) enum PeerRequest {
    /// Replies with [`PackedChunks`] for a non-empty prefix of the hashes, after repairing them.
    /// Fails with `missing` if the first one is lost on every node.
    GetChunks(Vec<ChunkHash>),
    /// Copies what is reachable from `roots` from the node at `source`. Replies with `()`.
    CopyChunks { roots: Vec<ChunkHash>, source: String, scope: CopyScope },
    /// Replies with the contacts that the node has not handed over yet.
    TakeContacts,
    /// Replies with whether the node holds the upgrade's result durably.
    IsBuilt(UpgradeId),
    /// Replies with the node's status.
    GetNodeStatus,
    /// Like `GetChunks` without a repair, so that two damaged nodes do not ask each other in turn.
    GetLocalChunks(Vec<ChunkHash>),
    /// Replies with whether the node's checkpoint covers Raft entry `index`, or else starts one.
    RequestCheckpoint { index: u64 },
    /// Replies with whether large pushes should wait for the node's checkpoint.
    IsCheckpointBehind,
}

impl Record for PeerRequest {
    const NAME: &'static str = "peer request";
    const FORMAT_VERSION: u8 = 1;
}

/// The consensus node, between its start and its shutdown. It owns the state machine, which refers
/// back to it through this handle.
#[derive(Default)]
pub(crate) struct ClusterHandle(RwLock<Option<Node>>);

/// Another member of the cluster.
pub(crate) struct Member {
    pub peer: Peer,
    pub is_voting: bool,
}

impl ClusterHandle {
    pub fn set_node(&self, node: Option<Node>) {
        *self.0.write() = node;
    }

    pub fn get_node(&self) -> Result<Node> {
        let node = self.0.read().clone();
        node.ok_or_else(|| ServerError::create_unavailable("the node is starting or stopping"))
    }

    /// Returns this node's leadership, or a redirect.
    pub fn get_leadership(&self) -> Result<Leadership> {
        let node = self.get_node()?;
        let leadership = *node.watch_leadership().borrow();
        leadership
            .ok_or_else(|| Failure::NotLeader { leader_address: node.get_leader_address() }.into())
    }

    /// Returns the members other than the one at `own_address`.
    pub fn list_other_members(&self, own_address: &str) -> Result<Vec<Member>> {
        let node = self.get_node()?;
        let mut members = node.get_status().members;
        if members.is_empty() {
            return Err(ServerError::create_unavailable("the node has not joined the cluster"));
        }
        members.retain(|member| member.address != own_address);
        // An address has two members while a new node ID replaces an old one.
        members.sort_by_key(|member| (member.address.clone(), !member.is_voting));
        members.dedup_by(|left, right| left.address == right.address);
        let create_member = |member: anabranch_consensus::MemberStatus| Member {
            peer: node.get_peer(&member.address),
            is_voting: member.is_voting,
        };
        Ok(members.into_iter().map(create_member).collect())
    }
}

/// Returns how many of `members` form a quorum together with the leader.
pub(crate) fn count_quorum_peers<'a>(members: impl IntoIterator<Item = &'a Member>) -> usize {
    members.into_iter().filter(|member| member.is_voting).count().div_ceil(2)
}

impl Context {
    /// Sends `request` to all other members. A reply is `None` if its member does not answer soon.
    pub async fn ask_members<T: DeserializeOwned>(
        &self,
        request: &PeerRequest,
    ) -> Result<Vec<(Member, Option<T>)>> {
        let ask = |member: Member| async move {
            let reply = ask_peer(&member.peer, request).await.ok();
            (member, reply)
        };
        let members = self.cluster.list_other_members(&self.config.address)?;
        Ok(join_all(members.into_iter().map(ask)).await)
    }

    /// Has the other members copy the chunks under `roots`, and waits for a quorum of them.
    ///
    /// A follower fetches what it lacks anyway before it acknowledges an entry, but every later
    /// entry then waits too. A failure here only leaves the work to that moment.
    pub async fn distribute_chunks(&self, roots: Vec<ChunkHash>, scope: CopyScope) -> Result<()> {
        if roots.is_empty() {
            return Ok(());
        }
        let members = self.cluster.list_other_members(&self.config.address)?;
        let mut remaining_count = count_quorum_peers(&members);
        let source = self.config.address.clone();
        let request = Bytes::from(PeerRequest::CopyChunks { roots, source, scope }.to_record());
        let start_copy = |Member { peer, is_voting }| {
            let request = request.clone();
            tokio::spawn(async move { peer.call(request, COPY_TIMEOUT).await.is_ok() && is_voting })
        };
        let mut copies: FuturesUnordered<_> = members.into_iter().map(start_copy).collect();
        while remaining_count > 0
            && let Some(is_counted) = copies.next().await
        {
            remaining_count -= usize::from(is_counted?);
        }
        Ok(())
    }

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
                Ok(encode_reply(&self.storage.copy_chunks(&PeerFetcher(&peer), roots, scope)?))
            }
            PeerRequest::TakeContacts => Ok(encode_reply(&self.contacts.take_all())),
            PeerRequest::IsBuilt(id) => Ok(encode_reply(
                &self.builds.find_build(id).is_some_and(|build| build.is_durable()),
            )),
            PeerRequest::RequestCheckpoint { index } => {
                let node = self.cluster.get_node()?;
                let is_covered = node.get_status().checkpoint_index >= index;
                if !is_covered {
                    node.request_checkpoint();
                }
                Ok(encode_reply(&is_covered))
            }
            PeerRequest::IsCheckpointBehind => Ok(encode_reply(&is_checkpoint_behind(self))),
            PeerRequest::GetNodeStatus => Ok(encode_reply(&self.get_node_status())),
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
            self.storage.persist_trees(&*self.replica.get_state())?;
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

/// Sends a `request` that the peer answers from memory.
pub(crate) async fn ask_peer<T: DeserializeOwned>(peer: &Peer, request: &PeerRequest) -> Result<T> {
    decode_response(&peer.call(request.to_record().into(), STATUS_TIMEOUT).await?)
}

fn decode_response<T: DeserializeOwned>(response: &[u8]) -> Result<T> {
    Ok(decode::<Result<T, Failure>>("peer response", response)??)
}

/// Reads the chunks of one peer.
pub(crate) struct PeerFetcher<'a>(pub &'a Peer);

impl ChunkFetcher for PeerFetcher<'_> {
    fn fetch_chunks(&self, hashes: &[ChunkHash]) -> Result<Vec<Chunk>, StoreError> {
        let result = request_chunks(self.0, &PeerRequest::GetChunks(hashes.to_vec()));
        result.map_err(|error| match (error.get_code(), hashes.first()) {
            (ErrorCode::Missing, Some(&first)) => StoreError::Missing(first),
            _ => error,
        })
    }
}

/// Sends a `request` whose reply is [`PackedChunks`].
pub(crate) fn request_chunks(peer: &Peer, request: &PeerRequest) -> Result<Vec<Chunk>, StoreError> {
    let call = || decode_response(&peer.call_blocking(request.to_record().into(), FETCH_TIMEOUT)?);
    let packed: PackedChunks = call().map_err(ServerError::into_store_error)?;
    packed.unpack(MAX_CHUNK_BATCH_LENGTH)
}
