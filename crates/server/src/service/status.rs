//! Status reports.

use std::sync::Arc;

use anabranch_protocol::{
    BranchPath, BranchStatus, ClusterStatus, DatabaseStatus, NodeStatus, UpgradeStatus,
};

use crate::context::Context;
use crate::error::Result;
use crate::peer::PeerRequest;
use crate::state::State;

impl Context {
    pub(super) fn get_database_status(&self, state: &State, name: &str) -> Result<DatabaseStatus> {
        let database = state.get_database(name)?;
        let mut branches = Vec::new();
        for (branch_name, log) in &database.branches {
            let path = BranchPath { database: name.to_owned(), branch: branch_name.clone() };
            let upgrade = state.upgrades.get(&path).map(|upgrade| UpgradeStatus {
                version: upgrade.migration.version,
                name: upgrade.migration.name.clone(),
                chain_hash: upgrade.chain_hash,
                state: self.describe_upgrade(upgrade),
            });
            branches.push(BranchStatus {
                name: path.branch,
                tip: log.branch.get_tip(),
                commit_count: log.branch.get_commit_count(),
                root_hash: self.storage.history.get_head(&log.branch)?.compute_root_hash(),
                chain: log.branch.get_chain().to_vec(),
                first_live_version: log.branch.get_first_live_version(),
                irreproducible_versions: log.branch.list_irreproducible_versions().collect(),
                upgrade,
            });
        }
        let (id, is_frozen) = (database.id, database.is_frozen);
        Ok(DatabaseStatus { name: name.to_owned(), id, is_frozen, branches })
    }

    pub(super) async fn get_cluster_status(
        self: &Arc<Self>,
        state: Arc<State>,
    ) -> Result<ClusterStatus> {
        let mut nodes = vec![self.get_node_status()];
        for (member, reply) in self.ask_members(&PeerRequest::GetNodeStatus).await? {
            let address = member.peer.get_address();
            nodes.push(reply.unwrap_or_else(|| NodeStatus::create_down(address.to_owned())));
        }
        nodes.sort_by(|left, right| left.address.cmp(&right.address));
        let list_databases = move |context: &Context| {
            state.databases.keys().map(|name| context.get_database_status(&state, name)).collect()
        };
        Ok(ClusterStatus { nodes, databases: self.run_blocking(list_databases).await? })
    }
}
