//! What a node reports about itself and the cluster.

use openraft::ServerState;
use serde::{Deserialize, Serialize};

use crate::context::{Context, Phase};
use crate::session::Session;
use crate::types::StoredMembership;
use crate::{MemberRole, NodeId};

/// What a node is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Leads the cluster and has heard from a quorum recently.
    Leader,
    /// A voter that does not lead.
    Follower,
    /// Campaigns, or was the leader and cannot reach a quorum.
    Candidate,
    /// A replica, or a future voter that is catching up.
    Learner,
    /// Neither votes nor serves, for the reason in [`Status::recovery_reason`].
    #[default]
    Recovering,
}

/// A node's view of itself and the cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// The node's ID, if it has a log.
    pub node_id: Option<NodeId>,
    /// What the node is doing.
    pub role: Role,
    /// Whether the node has recent contact with a leader, can write its log, and holds every entry
    /// that it may have acknowledged.
    pub is_serving: bool,
    /// Why the role is [`Role::Recovering`].
    pub recovery_reason: Option<String>,
    /// The error that keeps the log from being written, such as a full disk.
    pub write_error: Option<String>,
    /// The error with which the application keeps failing to apply or to fetch the next entry.
    pub stall_reason: Option<String>,
    /// Set while the node holds committed entries that another node's history lacks. It keeps them
    /// and does not serve until an operator acts.
    pub alarm: Option<String>,
    /// The node's Raft term.
    pub term: u64,
    /// The leader, if the node has heard from one recently.
    pub leader_address: Option<String>,
    /// The index of the last entry in the log.
    pub last_log_index: u64,
    /// The greatest index that the node knows to be committed.
    pub committed_index: u64,
    /// The index of the last applied entry.
    pub applied_index: u64,
    /// The index of the last entry that the checkpoint covers.
    pub checkpoint_index: u64,
    /// The index of the last purged entry. A follower that lacks it receives a checkpoint.
    pub purged_index: u64,
    /// The members by address. An address has two while a new ID is replacing an old one.
    pub members: Vec<MemberStatus>,
    /// Totals since the process started.
    pub counters: Counters,
}

/// One member of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatus {
    /// The member's `HOST:PORT`.
    pub address: String,
    /// The member's ID.
    pub node_id: NodeId,
    /// The role that is assigned to the address.
    pub role: MemberRole,
    /// Whether the member counts toward quorums now.
    pub is_voting: bool,
    /// The last index that the member has acknowledged. Only the leader knows it.
    pub matched_index: Option<u64>,
}

/// Event counts for monitoring.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// The number of times that this node became ready for proposals.
    pub leadership_count: u64,
    /// The proposals that this node made and applied.
    pub proposal_count: u64,
    /// The read barriers that were requested on this node.
    pub read_barrier_count: u64,
    /// The read index requests that those barriers needed.
    pub read_index_count: u64,
    /// The batches that were written to the log, each with one sync.
    pub log_sync_count: u64,
    /// The total length of those batches.
    pub log_written_bytes: u64,
    /// The attempts to write a batch that failed.
    pub log_write_error_count: u64,
    /// The checkpoints that this node created.
    pub created_checkpoint_count: u64,
    /// The checkpoints that this node received from a leader.
    pub installed_checkpoint_count: u64,
    /// The rounds of probes or of requests to join, which a node makes while it has no leader.
    pub recovery_attempt_count: u64,
    /// The number of times that this node joined under a new ID.
    pub join_count: u64,
}

impl Status {
    pub(crate) fn collect(context: &Context) -> Self {
        let mut status = Self { counters: *context.counters.lock(), ..Self::default() };
        (status.alarm, status.stall_reason) = (context.get_alarm(), context.get_stall_reason());
        if let Some(log) = context.get_log() {
            let position = log.get_position();
            status.node_id = Some(log.get_node_id());
            status.write_error = log.get_write_error();
            status.term = position.get_term();
            status.last_log_index = position.last_log_id.map_or(0, |log_id| log_id.index);
            log.add_counters(&mut status.counters);
        }
        match context.get_phase() {
            Phase::Running(session) => status.add_session(&session),
            _ => {
                status.recovery_reason = context.recovery_reason.lock().clone();
                if let Some(log) = context.get_log() {
                    status.add_members(&log.get_memberships().0, |_| None);
                }
            }
        }
        status
    }

    fn add_session(&mut self, session: &Session) {
        let metrics = session.get_metrics();
        self.leader_address = session.get_leader_address();
        self.is_serving = self.leader_address.is_some()
            && session.log.get_floor().is_none()
            && self.write_error.is_none();
        self.role = match metrics.state {
            ServerState::Leader if self.leader_address.is_some() => Role::Leader,
            ServerState::Leader | ServerState::Candidate => Role::Candidate,
            ServerState::Follower => Role::Follower,
            ServerState::Learner => Role::Learner,
            ServerState::Shutdown => Role::Recovering,
        };
        [self.committed_index, self.applied_index, self.checkpoint_index, self.purged_index] =
            [metrics.local_committed, metrics.last_applied, metrics.snapshot, metrics.purged]
                .map(|log_id| log_id.map_or(0, |log_id| log_id.index));
        self.add_members(&metrics.membership_config, |id| session.get_matched_index(id));
    }

    fn add_members(
        &mut self,
        membership: &StoredMembership,
        get_matched_index: impl Fn(NodeId) -> Option<u64>,
    ) {
        for (&node_id, member) in membership.nodes() {
            self.members.push(MemberStatus {
                address: member.address.clone(),
                node_id,
                role: member.role,
                is_voting: membership.voter_ids().any(|voter_id| voter_id == node_id),
                matched_index: get_matched_index(node_id),
            });
        }
        self.members.sort_by(|left, right| left.address.cmp(&right.address));
    }
}
