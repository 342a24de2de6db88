//! Calls between nodes. The consensus module carries and authenticates them.

use std::time::Duration;

use anabranch_base::{ErrorCode, Record};
use anabranch_consensus::Peer;
use anabranch_protocol::{MAX_CHUNK_BATCH_LENGTH, TokenHash};
use anabranch_store::{Chunk, ChunkFetcher, ChunkHash, PackedChunks, StoreError};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::builds::SwitchTimers;
use crate::error::{Result, ServerError};
use crate::response::decode_response;
use crate::roots::RootKey;
use crate::state::UpgradeId;

const FETCH_TIMEOUT: Duration = Duration::from_secs(30);

/// Which of the chunks under its roots a copy looks at.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum CopyScope {
    /// Those that neither the checkpoint nor an earlier copy reaches.
    NewChunks,
    /// All of them, so that the copy also replaces what the node has lost.
    AllChunks,
}

/// The response is encoded like that of a client's request. Variants are positional: append only.
#[derive(Serialize, Deserialize)]
pub(crate) enum PeerRequest {
    /// Replies with [`PackedChunks`] for a non-empty prefix of the hashes, after repairing them.
    /// Fails with `missing` if the first one is lost on every node.
    GetChunks(Vec<ChunkHash>),
    /// Copies what is reachable from `roots` from the node at `source`. Replies with `()`.
    CopyChunks { roots: Vec<ChunkHash>, source: String, scope: CopyScope },
    /// Replies with the last-seen updates that the node has not handed over yet.
    TakeLastSeen,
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
    /// Replies with the encoded response to the `request` of a client that has `token`. If it has just
    /// failed to reach the leader, `source` is the node that it did reach.
    Relay { token: TokenHash, request: Bytes, source: Option<String> },
    /// Makes the leader gather the last-seen updates now. Replies with `()`.
    ReplicateLastSeen,
    /// Has the node retain roots that the caller has sent to lazy clones. Replies with `()`.
    RetainRoots(Vec<RootKey>),
    /// Replies with the counts of the stores that report a build of the upgrade to the node.
    CountStoreBuilds(UpgradeId),
    /// Merges the timers into those that the node has for the upgrade, and replies with the result.
    MergeSwitchTimers(UpgradeId, SwitchTimers),
}

impl Record for PeerRequest {
    const NAME: &'static str = "peer request";
    const FORMAT_VERSION: u8 = 1;
    const IS_MESSAGE: bool = true;
}

/// Sends a `request` that the peer answers from memory.
pub(crate) async fn ask_peer<T: DeserializeOwned>(peer: &Peer, request: &PeerRequest) -> Result<T> {
    decode_response(&peer.call(request.to_record().into(), peer.get_reply_timeout()).await?)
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
