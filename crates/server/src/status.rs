//! Status reports.

use std::sync::Arc;

use anabranch_consensus::{MemberRole, MemberStatus, Role, Status};
use anabranch_protocol::{
    BranchPath, BranchStatus, ClusterStatus, DatabaseStatus, NodeDamage, NodeRole, NodeStatus,
    UpgradeStatus,
};

use crate::builds::Builds;
use crate::cluster_handle::ClusterHandle;
use crate::error::Result;
use crate::peer::PeerRequest;
use crate::state::State;
use crate::state_store::StateStore;
use crate::storage::Storage;
use crate::task::run_blocking;

pub(crate) struct StatusReporter {
    pub cluster: Arc<ClusterHandle>,
    pub storage: Arc<Storage>,
    pub states: Arc<StateStore>,
    pub builds: Arc<Builds>,
}

impl StatusReporter {
    pub fn get_node_status(&self) -> NodeStatus {
        let address = self.cluster.get_own_address().to_owned();
        let Ok(node) = self.cluster.get_node() else { return NodeStatus::create_down(address) };
        let status = node.get_status();
        let role = match status.role {
            Role::Leader => NodeRole::Leader,
            Role::Follower | Role::Candidate => NodeRole::Follower,
            Role::Learner | Role::Recovering => NodeRole::Learner,
        };
        let Status {
            is_serving, term, applied_index, recovery_reason, alarm, stall_reason, ..
        } = status;
        let damage = describe_damage(&self.storage, &self.states.get_applied());
        NodeStatus {
            address,
            role,
            is_serving: is_serving && stall_reason.is_none(),
            term,
            applied_index,
            recovery_reason: recovery_reason.or(stall_reason),
            alarm,
            damage,
        }
    }

    /// Returns the members without asking them, so one that is down keeps its role.
    pub fn list_members(&self) -> Result<Vec<(String, NodeRole)>> {
        let Status { members, leader_address, .. } = self.cluster.get_node()?.get_status();
        let describe = |member: MemberStatus| {
            let role = match member.role {
                _ if leader_address.as_ref() == Some(&member.address) => NodeRole::Leader,
                MemberRole::Voter => NodeRole::Follower,
                MemberRole::Replica => NodeRole::Learner,
            };
            (member.address, role)
        };
        Ok(members.into_iter().map(describe).collect())
    }

    pub fn get_database_status(&self, state: &State, name: &str) -> Result<DatabaseStatus> {
        let database = state.get_database(name)?;
        let mut branches = Vec::new();
        for (branch_name, log) in &database.branches {
            let path = BranchPath { database: name.to_owned(), branch: branch_name.clone() };
            let upgrade = state.upgrades.get(&path).map(|upgrade| UpgradeStatus {
                version: upgrade.migration.version,
                name: upgrade.migration.name.clone(),
                chain_hash: upgrade.chain_hash,
                state: self.builds.describe_upgrade(upgrade),
            });
            branches.push(BranchStatus {
                name: path.branch,
                tip: log.branch.get_tip(),
                commit_count: log.branch.get_commit_count(),
                root_hash: self.storage.history.compute_root_hash(&log.branch)?,
                chain: log.branch.get_chain().to_vec(),
                first_live_version: log.branch.get_first_live_version(),
                irreproducible_versions: log.branch.list_irreproducible_versions().collect(),
                id: log.branch_id,
                resumption_indexes: log.resumption_indexes.clone(),
                // A damaged log must not hide the status.
                has_lost_commits: (self.storage.history)
                    .has_lost_commits(&log.branch, &log.index)
                    .unwrap_or(true),
                upgrade,
            });
        }
        let (id, is_frozen) = (database.id, database.is_frozen);
        Ok(DatabaseStatus { name: name.to_owned(), id, is_frozen, branches })
    }

    pub async fn get_cluster_status(self: &Arc<Self>, state: Arc<State>) -> Result<ClusterStatus> {
        let mut nodes = vec![self.get_node_status()];
        for (member, reply) in self.cluster.ask_members(&PeerRequest::GetNodeStatus).await? {
            let address = member.peer.get_address();
            // A node that has another address is not this member.
            let reply = reply.filter(|status: &NodeStatus| status.address == address);
            nodes.push(reply.unwrap_or_else(|| NodeStatus::create_down(address.to_owned())));
        }
        nodes.sort_by(|left, right| left.address.cmp(&right.address));
        let list_databases = move |reporter: &Self| {
            state.databases.keys().map(|name| reporter.get_database_status(&state, name)).collect()
        };
        Ok(ClusterStatus { nodes, databases: run_blocking(self, list_databases).await? })
    }
}

fn describe_damage(storage: &Storage, state: &State) -> NodeDamage {
    let (damage, suspended) = (&storage.repairer.damage, state.suspended.iter());
    NodeDamage {
        is_scrub_pending: damage.is_scrub_requested(),
        unrepairable_chunk_count: damage.count_lost_chunks(),
        suspended_databases: suspended
            .map(|(name, it)| (name.clone(), it.id.to_string()))
            .collect(),
    }
}
