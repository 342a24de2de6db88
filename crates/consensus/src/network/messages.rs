//! The requests between nodes. The response to each is a `Result` of the type that its variant
//! names and a `Refusal`. The variant order is part of the protocol.

use bytes::Bytes;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, TransferLeaderRequest,
    VoteRequest,
};
use serde::{Deserialize, Serialize};

use crate::Config;
use crate::membership::MembershipChange;
use crate::summary::LogSummary;
use crate::types::{Checkpoint, LogId, NodeId, RaftTypes, Vote};

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// A message of the Raft protocol. A node with another ID than `target` refuses it, so a node
    /// that has lost its log never answers in the name of its predecessor.
    ///
    /// `summary` describes the sender's log. Only an append that follows a successful one omits it.
    Raft { target: NodeId, summary: Option<LogSummary>, message: RaftMessage },
    /// Raises the receiver's term to `minimum_term`, has it record the sender's `new_incarnation`, and
    /// then returns `Option<NodeReport>`.
    Probe {
        sender_id: NodeId,
        summary: LogSummary,
        minimum_term: u64,
        new_incarnation: Option<u64>,
    },
    /// Returns a `u64` that is at least every index committed before the request.
    ReadIndex,
    /// Returns the leader's `LogSummary` when the change is committed.
    ChangeMembership { change: MembershipChange, may_forward: bool },
    /// Returns a `RecoveryReport`.
    ForceRecovery { may_forward: bool },
    /// Returns the application's `Bytes`.
    Application(Bytes),
    /// Returns a `PingReply`.
    Ping,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum RaftMessage {
    /// Returns an [`AppendResponse`].
    Append(AppendEntriesRequest<RaftTypes>),
    /// Returns a `VoteResponse`. `membership_log_id` identifies the candidate's last membership.
    Vote { request: VoteRequest<RaftTypes>, is_pre_vote: bool, membership_log_id: Option<LogId> },
    /// Returns a `SnapshotResponse`.
    InstallCheckpoint { vote: Vote, checkpoint: Checkpoint },
    /// Returns a `TransferLeaderResponse`.
    TransferLeadership(TransferLeaderRequest<RaftTypes>),
    /// A pre-vote to succeed the leader with this vote. Returns an `Option<Consent>`.
    Succeed(Vote),
}

/// The serializable form of [`AppendResult`].
#[derive(Serialize, Deserialize)]
pub(super) enum AppendResponse {
    Matched(Option<LogId>),
    Conflict { log_id: LogId, hint: Option<Vec<LogId>> },
    HigherVote(Vote),
}

impl From<AppendResult<RaftTypes>> for AppendResponse {
    fn from(result: AppendResult<RaftTypes>) -> Self {
        match result {
            Ok(log_id) => Self::Matched(log_id),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict { log_id, hint: hint.map(|hint| hint.log_ids) }
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

impl From<AppendResponse> for AppendResult<RaftTypes> {
    fn from(response: AppendResponse) -> Self {
        match response {
            AppendResponse::Matched(log_id) => Ok(log_id),
            AppendResponse::Conflict { log_id, hint } => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            AppendResponse::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}

/// Returns the credential with which the node at `address` opens a connection.
pub(super) fn format_credential(config: &Config, address: &str) -> String {
    format!("{address}\n{}\n{}", config.cluster_id, config.node_credential)
}
