//! The types that parameterize openraft. Their encodings are part of the log format.

use std::fmt;

use bytes::Bytes;
use openraft::EntryPayload;
use openraft::type_config::alias;
use serde::{Deserialize, Serialize};

use crate::platform;
use crate::summary::LogSummary;

/// Identifies one lifetime of a node's log. A node that discards its log takes a new ID.
pub type NodeId = u64;

/// The role that the operator has assigned to an address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberRole {
    /// Votes and counts toward quorums once it has caught up.
    #[default]
    Voter,
    /// Receives the log and serves reads, but never votes.
    Replica,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Member {
    pub address: String,
    pub role: MemberRole,
}

/// The position of a proposal in the sequence that one [`Leadership`](crate::Leadership) makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ProposalId {
    /// The log index of the [`Command::BeginEpoch`] that started the sequence.
    pub epoch: u64,
    pub sequence: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Starts a sequence of proposals and ends the previous one.
    BeginEpoch,
    /// Is applied only if it directly follows the last applied command of its epoch.
    Proposal { id: ProposalId, has_dependencies: bool, payload: Bytes },
}

impl fmt::Display for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::BeginEpoch => formatter.write_str("BeginEpoch"),
            Self::Proposal { id, payload, .. } => write!(formatter, "{id:?}[{}]", payload.len()),
        }
    }
}

/// The state that a checkpoint holds beside openraft's metadata.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CheckpointData {
    pub next_proposal: Option<ProposalId>,
    pub manifest: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub meta: SnapshotMeta,
    pub data: CheckpointData,
}

impl Checkpoint {
    pub fn into_snapshot(self, leader_summary: Option<LogSummary>) -> Snapshot {
        Snapshot { meta: self.meta, snapshot: SnapshotData { data: self.data, leader_summary } }
    }
}

/// What openraft passes on with a checkpoint's metadata.
#[derive(Clone, Debug)]
pub(crate) struct SnapshotData {
    pub data: CheckpointData,
    /// For a received checkpoint, the log of its sender, which describes the entries in it.
    pub leader_summary: Option<LogSummary>,
}

openraft::declare_raft_types!(
    /// The response to a command says whether it was applied.
    pub(crate) RaftTypes: D = Command, R = bool, Node = Member, AsyncRuntime = platform::RaftRuntime
);

pub(crate) type Raft = openraft::Raft<RaftTypes, crate::applier::Applier>;
pub(crate) type RaftMetrics = openraft::RaftMetrics<RaftTypes>;
pub(crate) type Entry = alias::EntryOf<RaftTypes>;
pub(crate) type LeaderId = alias::LeaderIdOf<RaftTypes>;
pub(crate) type LogId = alias::LogIdOf<RaftTypes>;
pub(crate) type Vote = alias::VoteOf<RaftTypes>;
pub(crate) type Membership = openraft::Membership<NodeId, Member>;
pub(crate) type StoredMembership = alias::StoredMembershipOf<RaftTypes>;
pub(crate) type Snapshot = alias::SnapshotOf<RaftTypes, SnapshotData>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<RaftTypes>;

/// Returns a random ID. Zero is reserved, and the limit keeps IDs exact as JSON numbers.
pub(crate) fn generate_node_id() -> NodeId {
    platform::draw_random(1 << 16..1 << 53)
}

pub(crate) fn is_sole_voter(membership: &StoredMembership, node_id: NodeId) -> bool {
    membership.voter_ids().eq([node_id])
}

/// Returns whether `node_id` is the sole voter, or can become it without another node's knowledge:
/// a change from two voters to one is committed by the remaining voter alone.
pub(crate) fn can_commit_alone(membership: &StoredMembership, node_id: NodeId) -> bool {
    membership.voter_ids().count() <= 2 && membership.voter_ids().any(|id| id == node_id)
}

/// Returns the payload of `entry` if it is a proposal with dependencies.
pub(crate) fn get_dependent_payload(entry: &Entry) -> Option<&Bytes> {
    match &entry.payload {
        EntryPayload::Normal(Command::Proposal { has_dependencies: true, payload, .. }) => {
            Some(payload)
        }
        _ => None,
    }
}

pub(crate) fn get_payload_length(entry: &Entry) -> usize {
    match &entry.payload {
        EntryPayload::Normal(Command::Proposal { payload, .. }) => payload.len(),
        _ => 0,
    }
}
