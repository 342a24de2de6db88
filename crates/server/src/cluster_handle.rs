//! This node's access to the consensus module and to the other members.

use std::time::Duration;

use anabranch_base::{ErrorCode, Record};
#[cfg(not(feature = "injected-faults"))]
pub(crate) use anabranch_consensus::Node;
use anabranch_consensus::{Leadership, Peer};
use anabranch_protocol::Failure;
use anabranch_store::ChunkHash;
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use parking_lot::RwLock;
use serde::de::DeserializeOwned;

use crate::error::{Result, ServerError};
#[cfg(feature = "injected-faults")]
pub(crate) use crate::injected_fault::FaultyNode as Node;
use crate::peer::{CopyScope, PeerRequest, ask_peer};
use crate::response::decode_response;
use crate::state::{Manifest, Proposal};

const COPY_TIMEOUT: Duration = Duration::from_secs(3600);

/// The consensus node, between its start and its shutdown. It owns the state machine, which refers
/// back to it through this handle.
pub(crate) struct ClusterHandle {
    own_address: String,
    node: RwLock<Option<Node>>,
    /// Held from the check of a membership change's fence until that change has ended.
    pub membership_lock: tokio::sync::Mutex<()>,
}

/// Another member of the cluster.
pub(crate) struct Member {
    pub peer: Peer,
    pub is_voting: bool,
}

/// The roots of the chunks that the Raft log refers to.
#[derive(Default)]
pub(crate) struct RetainedRoots {
    pub checkpoints: Vec<ChunkHash>,
    /// Those of entries, some of which may still be on their way into the log.
    pub dependencies: Vec<ChunkHash>,
}

impl ClusterHandle {
    pub fn new(own_address: String) -> Self {
        Self { own_address, node: RwLock::default(), membership_lock: Default::default() }
    }

    pub fn get_own_address(&self) -> &str {
        &self.own_address
    }

    pub fn set_node(&self, node: Option<Node>) {
        *self.node.write() = node;
    }

    pub fn get_node(&self) -> Result<Node> {
        let node = self.node.read().clone();
        node.ok_or_else(|| ServerError::create_unavailable("the node is starting or stopping"))
    }

    /// Returns whether this node has caught up with the cluster.
    pub fn is_serving(&self) -> bool {
        self.get_node().is_ok_and(|node| node.get_status().is_serving)
    }

    /// Returns this node's leadership, or a redirect.
    pub fn get_leadership(&self) -> Result<Leadership> {
        let node = self.get_node()?;
        let leadership = *node.watch_leadership().borrow();
        leadership
            .ok_or_else(|| Failure::NotLeader { leader_address: node.get_leader_address() }.into())
    }

    /// Returns the members other than this node.
    pub fn list_other_members(&self) -> Result<Vec<Member>> {
        let node = self.get_node()?;
        let mut members = node.get_status().members;
        if members.is_empty() {
            return Err(ServerError::create_unavailable("the node has not joined the cluster"));
        }
        members.retain(|member| member.address != self.own_address);
        // An address has two members while a new node ID replaces an old one.
        members.sort_by_key(|member| (member.address.clone(), !member.is_voting));
        members.dedup_by(|left, right| left.address == right.address);
        let create_member = |member: anabranch_consensus::MemberStatus| Member {
            peer: node.get_peer(&member.address),
            is_voting: member.is_voting,
        };
        Ok(members.into_iter().map(create_member).collect())
    }

    /// Returns the other members, apart from those whose loss an operator has just accepted.
    pub fn list_repair_sources(&self) -> Result<Vec<Member>> {
        let abandoned_addresses = self.get_node()?.list_abandoned_addresses();
        let mut members = self.list_other_members()?;
        members
            .retain(|member| !abandoned_addresses.iter().any(|it| it == member.peer.get_address()));
        Ok(members)
    }

    /// Sends `request` to all other members. A reply is `None` if its member does not answer soon.
    pub async fn ask_members<T: DeserializeOwned>(
        &self,
        request: &PeerRequest,
    ) -> Result<Vec<(Member, Option<T>)>> {
        let ask = |member: Member| async move {
            let reply = ask_peer(&member.peer, request).await.ok();
            (member, reply)
        };
        let members = self.list_other_members()?;
        Ok(join_all(members.into_iter().map(ask)).await)
    }

    /// Has the other members copy the chunks under `roots`, and fails unless a quorum of them does.
    /// If that is because they cannot connect to this node, it hands the leadership over.
    ///
    /// A follower fetches what it lacks anyway before it acknowledges an entry, but every later
    /// entry then waits too, and forever if those chunks do not fit its disk.
    pub async fn distribute_chunks(&self, roots: Vec<ChunkHash>, scope: CopyScope) -> Result<()> {
        if roots.is_empty() {
            return Ok(());
        }
        let members = self.list_other_members()?;
        let mut remaining_count = count_quorum_peers(&members);
        let source = self.own_address.clone();
        let request = Bytes::from(PeerRequest::CopyChunks { roots, source, scope }.to_record());
        let start_copy = |Member { peer, is_voting }| {
            let request = request.clone();
            let copy = async move {
                let response = peer.call(request, COPY_TIMEOUT).await;
                let has_answered = response.is_ok();
                let result = response.map_err(Into::into).and_then(|it| decode_response::<()>(&it));
                result.map_err(|error| (error, has_answered))
            };
            tokio::spawn(async move { Some(copy.await).filter(|_| is_voting) })
        };
        let mut copies: FuturesUnordered<_> = members.into_iter().map(start_copy).collect();
        let (mut errors, mut is_unreachable) = (Vec::new(), false);
        while remaining_count > 0 {
            match copies.next().await.transpose()? {
                Some(Some(Ok(()))) => remaining_count -= 1,
                Some(Some(Err((error, has_answered)))) => {
                    is_unreachable |= has_answered && error.get_code() == ErrorCode::Unavailable;
                    errors.push(error);
                }
                Some(None) => {}
                None => {
                    // Heartbeats use this node's connections, so no follower would replace it.
                    if is_unreachable {
                        self.get_node()?.transfer_leadership().await;
                    }
                    return Err(explain_failed_copies(&errors));
                }
            }
        }
        Ok(())
    }

    pub fn list_retained_roots(&self) -> Result<RetainedRoots> {
        let retained = self.get_node()?.get_retained_payloads();
        let retained =
            retained.ok_or_else(|| ServerError::create_unavailable("the Raft log is not open"))?;
        let mut roots = RetainedRoots::default();
        for manifest in &retained.manifests {
            roots.checkpoints.push(Manifest::from_record(manifest)?.root);
        }
        for payload in &retained.payloads {
            roots.dependencies.extend(Proposal::decode(payload)?.list_dependencies());
        }
        Ok(roots)
    }
}

fn explain_failed_copies(errors: &[ServerError]) -> ServerError {
    let is_disk_full = |error: &ServerError| error.get_code() == ErrorCode::DiskFull;
    let causes: Vec<_> = errors.iter().map(ServerError::to_string).collect();
    let message = format!("too few voters could copy the data: {}", causes.join("; "));
    match errors.iter().all(is_disk_full) {
        true => ServerError::refuse(ErrorCode::DiskFull, message),
        false => ServerError::create_unavailable(message),
    }
}

/// Returns how many of `members` form a quorum together with the leader.
pub(crate) fn count_quorum_peers<'a>(members: impl IntoIterator<Item = &'a Member>) -> usize {
    members.into_iter().filter(|member| member.is_voting).count().div_ceil(2)
}
