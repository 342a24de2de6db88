//! Replaces a state that is more damaged than a peer's.
//!
//! Nodes write checkpoints at different entries, so a chunk can be absent from all peers although
//! none of them needs it. A node rejoins only from a leader that lacks strictly less, so damage
//! that all nodes share causes neither a rejoin nor an election.

use std::time::Duration;

use anabranch_protocol::{NodeDamage, NodeRole, NodeStatus};

use crate::cluster_handle::ClusterHandle;
use crate::error::Result;
use crate::peer::{PeerRequest, ask_peer};

const CHECKPOINT_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_CHECKPOINT_POLL_COUNT: usize = 100;

#[derive(Debug, PartialEq)]
enum Remedy {
    TransferLeadership,
    Rejoin,
}

pub(super) async fn replace_worse_state(cluster: &ClusterHandle, own: NodeStatus) -> Result<()> {
    if !is_less_damaged(&NodeDamage::default(), &own.damage) {
        return Ok(());
    }
    let replies = cluster.ask_members::<NodeStatus>(&PeerRequest::GetNodeStatus).await?;
    let voters = replies.into_iter().filter(|(member, _)| member.is_voting);
    let node = cluster.get_node()?;
    match select_remedy(&own, &voters.map(|(_, status)| status).collect::<Vec<_>>()) {
        Some(Remedy::TransferLeadership) => node.transfer_leadership().await,
        Some(Remedy::Rejoin) => {
            // Replaying from the leader's last checkpoint could need the same lost chunk again.
            let request = PeerRequest::RequestCheckpoint { index: own.applied_index };
            for _ in 0..MAX_CHECKPOINT_POLL_COUNT {
                let Some(address) = node.get_leader_address() else { break };
                if ask_peer(&node.get_peer(&address), &request).await? {
                    node.report_damage(&format!("the leader lacks less than {:?}", own.damage));
                    break;
                }
                tokio::time::sleep(CHECKPOINT_POLL_INTERVAL).await;
            }
        }
        None => {}
    }
    Ok(())
}

/// `other_voters` has `None` for a voter that did not answer.
fn select_remedy(own: &NodeStatus, other_voters: &[Option<NodeStatus>]) -> Option<Remedy> {
    let serving = || other_voters.iter().flatten().filter(|status| status.is_serving);
    let mut better = serving().filter(|status| is_less_damaged(&status.damage, &own.damage));
    if own.role == NodeRole::Leader {
        return better.next().map(|_| Remedy::TransferLeadership);
    }
    let voter_count = other_voters.len() + usize::from(own.role == NodeRole::Follower);
    let keeps_quorum = 2 * serving().count() > voter_count;
    let has_better_leader = better.any(|status| status.role == NodeRole::Leader);
    (own.is_serving && keeps_quorum && has_better_leader).then_some(Remedy::Rejoin)
}

/// A count of chunks is compared only after a scrub, which drops those that are no longer needed.
fn is_less_damaged(left: &NodeDamage, right: &NodeDamage) -> bool {
    let (left_names, right_names) = (&left.suspended_databases, &right.suspended_databases);
    let has_fewer_chunks = !left.is_scrub_pending
        && !right.is_scrub_pending
        && left.unrepairable_chunk_count < right.unrepairable_chunk_count;
    left_names.keys().all(|name| right_names.contains_key(name))
        && (left_names.len() < right_names.len() || has_fewer_chunks)
}

#[cfg(test)]
mod tests {
    use NodeRole::{Follower, Leader};

    use super::*;

    fn create_status(role: NodeRole, chunk_count: u64, suspended: &[&str]) -> NodeStatus {
        let damage = NodeDamage {
            is_scrub_pending: false,
            unrepairable_chunk_count: chunk_count,
            suspended_databases: suspended.iter().map(|it| (it.to_string(), "id".into())).collect(),
        };
        NodeStatus { role, is_serving: true, damage, ..NodeStatus::create_down(String::new()) }
    }

    #[test]
    fn shared_damage_causes_no_rejoin_and_no_election() {
        let [leader, follower] = [Leader, Follower].map(|role| create_status(role, 3, &["a"]));
        let followers = [Some(follower.clone()), Some(follower.clone())];
        assert_eq!(select_remedy(&leader, &followers), None);
        assert_eq!(select_remedy(&follower, &[Some(leader), Some(follower.clone())]), None);
    }

    #[test]
    fn follower_rejoins_only_from_a_better_leader_that_keeps_its_quorum() {
        let own = create_status(Follower, 1, &["a"]);
        let other = Some(create_status(Follower, 0, &[]));
        let select = |leader, other| select_remedy(&own, &[Some(leader), other]);
        assert_eq!(select(create_status(Leader, 1, &[]), other.clone()), Some(Remedy::Rejoin));
        assert_eq!(select(create_status(Leader, 0, &[]), None), None);
        assert_eq!(select(create_status(Leader, 0, &["b"]), other), None);
    }

    #[test]
    fn leader_yields_to_a_better_follower() {
        let others = [Some(create_status(Follower, 0, &[])), None];
        let remedy = select_remedy(&create_status(Leader, 1, &[]), &others);
        assert_eq!(remedy, Some(Remedy::TransferLeadership));
    }
}
