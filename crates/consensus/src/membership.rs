//! Membership changes.
//!
//! The operator assigns roles to addresses. A node ID enters only as a learner, and the leader
//! promotes it when it has caught up, in the same step that removes any older ID at its address. An
//! address therefore has at most one learner, and that learner is its newest ID.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use openraft::{ChangeMembers, Precondition};
use serde::{Deserialize, Serialize};

use crate::ConsensusError;
use crate::network::{Request, TrafficClass};
use crate::session::Session;
use crate::summary::LogSummary;
use crate::types::{Member, MemberRole, Membership, NodeId, StoredMembership, generate_node_id};

pub(crate) const CHANGE_TIMEOUT: Duration = Duration::from_secs(10);
/// How many committed entries a learner may lack when it is promoted.
const MAX_PROMOTION_LAG: u64 = 256;

type Edit = ChangeMembers<NodeId, Member>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum MembershipChange {
    /// Adds an address, or changes its role.
    SetRole {
        address: String,
        role: MemberRole,
    },
    Remove {
        address: String,
    },
    /// Makes `node_id` the learner at an address that has a role.
    Join {
        address: String,
        node_id: NodeId,
    },
}

/// Commits `change` on the leader, and returns the summary of the leader's log.
pub(crate) async fn request_change(
    session: &Session,
    change: MembershipChange,
    may_forward: bool,
) -> Result<LogSummary, ConsensusError> {
    let leader_address = session.get_leader_address();
    if session.get_own_leader_id().is_some() {
        let change = commit_change(session, &change);
        tokio::time::timeout(CHANGE_TIMEOUT, change)
            .await
            .map_err(ConsensusError::unavailable)??;
        return Ok(session.log.get_summary());
    }
    let Some(address) = leader_address.as_ref().filter(|_| may_forward) else {
        return Err(ConsensusError::NotLeader { leader_address });
    };
    let request = Request::ChangeMembership { change, may_forward: false };
    session
        .context
        .links
        .send_request(address, TrafficClass::Control, &request, CHANGE_TIMEOUT)
        .await
}

async fn commit_change(session: &Session, change: &MembershipChange) -> Result<(), ConsensusError> {
    let _guard = session.membership_lock.lock().await;
    // Even a change without effect is committed, which proves to the caller that a quorum exists.
    let (mut current, _) = session.log.get_memberships();
    let mut edit = plan_change(current.membership(), change)?;
    if let MembershipChange::Remove { address }
    | MembershipChange::SetRole { address, role: MemberRole::Replica } = change
        && list_ids_at(current.membership(), address).iter().any(|id| is_voter(&current, id))
    {
        current = confirm_quorum_without(session, &current, address).await?;
        edit = plan_change(current.membership(), change)?;
    }
    commit_edit(session, &current, edit, false).await
}

fn is_voter(membership: &StoredMembership, node_id: &NodeId) -> bool {
    membership.voter_ids().any(|id| id == *node_id)
}

/// Fails unless a majority of the voters at other addresses than `address` acknowledges a new entry.
/// A voter that has failed keeps its matched index, so only a new entry shows which ones work.
/// Returns the membership of that entry.
async fn confirm_quorum_without(
    session: &Session,
    previous: &StoredMembership,
    address: &str,
) -> Result<StoredMembership, ConsensusError> {
    commit_edit(session, previous, Edit::SetNodes(BTreeMap::new()), false).await?;
    let (current, _) = session.log.get_memberships();
    let removed_ids = list_ids_at(current.membership(), address);
    let remaining_ids = current.voter_ids().filter(|id| !removed_ids.contains(id)).collect();
    let confirmation = session.wait_until(|| has_quorum(session, &current, &remaining_ids));
    let timeout = session.context.config.timeouts.get_silence_timeout();
    match tokio::time::timeout(timeout, confirmation).await {
        Ok(()) => Ok(current),
        Err(_) => Err(ConsensusError::Unavailable(format!(
            "without {address}, too few voters would be up to date"
        ))),
    }
}

async fn commit_edit(
    session: &Session,
    current: &StoredMembership,
    edit: Edit,
    retains_demoted_voters: bool,
) -> Result<(), ConsensusError> {
    let learners = current.nodes().filter(|(id, _)| !current.voter_ids().any(|it| it == **id));
    let mut addresses = BTreeSet::new();
    for (_, Member { address, .. }) in learners {
        assert!(addresses.insert(address), "{address} has two learners");
    }
    tracing::info!(address = session.context.config.address, ?edit, "changing the membership");
    let precondition =
        Precondition::LastMembershipLogId { last_membership_log_id: *current.log_id() };
    let result =
        session.raft.change_membership_if(edit, retains_demoted_voters, [precondition]).await;
    result.map(drop).map_err(ConsensusError::unavailable)
}

fn list_ids_at(membership: &Membership, address: &str) -> BTreeSet<NodeId> {
    membership.nodes().filter(|(_, member)| member.address == address).map(|(id, _)| *id).collect()
}

fn plan_change(membership: &Membership, change: &MembershipChange) -> Result<Edit, ConsensusError> {
    let (MembershipChange::SetRole { address, .. }
    | MembershipChange::Remove { address }
    | MembershipChange::Join { address, .. }) = change;
    let mut ids = list_ids_at(membership, address);
    let voter_ids: BTreeSet<NodeId> = membership.voter_ids().collect();
    let check_other_voter_exists = || {
        let is_other_voter = |(id, member): (&NodeId, &Member)| {
            voter_ids.contains(id) && member.role == MemberRole::Voter && member.address != *address
        };
        if membership.nodes().any(is_other_voter) {
            return Ok(());
        }
        Err(ConsensusError::InvalidArgument(format!("{address} is the last voter")))
    };
    match *change {
        MembershipChange::SetRole { role, .. } => {
            if role == MemberRole::Replica {
                check_other_voter_exists()?;
            }
            if ids.is_empty() {
                // A placeholder, which the node replaces with its own ID when it joins.
                ids.insert(generate_node_id());
            }
            let member = Member { address: address.clone(), role };
            Ok(Edit::SetNodes(ids.into_iter().map(|id| (id, member.clone())).collect()))
        }
        MembershipChange::Remove { .. } => {
            check_other_voter_exists()?;
            let learner_ids = &ids - &voter_ids;
            Ok(Edit::Batch(vec![Edit::RemoveNodes(learner_ids), Edit::RemoveVoters(ids)]))
        }
        MembershipChange::Join { node_id, .. } => {
            let Some(member) = ids.first().and_then(|id| membership.get_node(id)) else {
                let message = format!("{address} is not a member of the cluster");
                return Err(ConsensusError::InvalidArgument(message));
            };
            let learner = BTreeMap::from([(node_id, member.clone())]);
            Ok(Edit::Batch(vec![Edit::RemoveNodes(&ids - &voter_ids), Edit::AddNodes(learner)]))
        }
    }
}

/// Returns whether `node_id` answers, and holds the `current` membership and nearly all committed
/// entries.
fn has_caught_up(session: &Session, current: &StoredMembership, node_id: NodeId) -> bool {
    let committed_index = session.get_committed_index().unwrap_or(0);
    let membership_index = current.log_id().map_or(0, |log_id| log_id.index);
    let required_index = committed_index.saturating_sub(MAX_PROMOTION_LAG).max(membership_index);
    session.get_matched_index(node_id) >= Some(required_index) && session.is_answering(node_id)
}

/// Returns whether `voter_ids` could commit by themselves. A membership takes effect before it is
/// committed, so one without a quorum could never be changed again.
fn has_quorum(session: &Session, current: &StoredMembership, voter_ids: &BTreeSet<NodeId>) -> bool {
    2 * voter_ids.iter().filter(|id| has_caught_up(session, current, **id)).count()
        > voter_ids.len()
}

/// On the leader: takes one step toward a set of voters that matches the assigned roles.
pub(crate) async fn reconcile_voters(session: &Session) -> Result<(), ConsensusError> {
    let _guard = session.membership_lock.lock().await;
    let (current, _) = session.log.get_memberships();
    let membership = current.membership();
    let Some(voter_ids) = membership.get_joint_config().last() else { return Ok(()) };
    if membership.get_joint_config().len() > 1 {
        // A previous leader was interrupted. A departing voter stays only if it was being demoted.
        let is_demoted = |(id, member): (&NodeId, &Member)| {
            member.role == MemberRole::Replica && membership.voter_ids().any(|voter| voter == *id)
        };
        let edit = Edit::ReplaceAllVoters(voter_ids.clone());
        return commit_edit(session, &current, edit, membership.nodes().any(is_demoted)).await;
    }
    let is_caught_up = |id: &NodeId| has_caught_up(session, &current, *id);
    for (&id, member) in membership.nodes() {
        let ids_at_address = list_ids_at(membership, &member.address);
        let other_voter_ids = voter_ids - &ids_at_address;
        match (member.role, voter_ids.contains(&id)) {
            (MemberRole::Voter, false) if is_caught_up(&id) => {
                let edit = Edit::ReplaceAllVoters(&other_voter_ids | &BTreeSet::from([id]));
                return commit_edit(session, &current, edit, false).await;
            }
            // The node missed the response to its request to join, and resumed under its old ID.
            (MemberRole::Voter, false)
                if (&ids_at_address & voter_ids).iter().any(is_caught_up) =>
            {
                let edit = Edit::RemoveNodes(BTreeSet::from([id]));
                return commit_edit(session, &current, edit, false).await;
            }
            (MemberRole::Replica, true) if id == session.log.get_node_id() => {
                session.transfer_leadership().await;
            }
            (MemberRole::Replica, true) if has_quorum(session, &current, &other_voter_ids) => {
                let edit = Edit::ReplaceAllVoters(other_voter_ids);
                return commit_edit(session, &current, edit, ids_at_address.len() == 1).await;
            }
            _ => {}
        }
    }
    Ok(())
}
