//! A consensus node that can skip its quorum.

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use anabranch_base::Record;
use anabranch_consensus::{Config, ConsensusError, Leadership, Node, StateMachine};
use anabranch_transport::Server;
use bytes::Bytes;

use super::is_fault_selected;
use crate::state::{Command, Proposal};

#[derive(Clone)]
pub(crate) struct FaultyNode(Node);

impl FaultyNode {
    pub fn start(
        config: Config,
        machine: Arc<dyn StateMachine>,
        server: &Server,
    ) -> Result<Self, ConsensusError> {
        Node::start(config, machine, server).map(Self)
    }

    /// With `stale-read`, a node answers reads from its applied state.
    pub async fn wait_for_read_barrier(&self, timeout: Duration) -> Result<u64, ConsensusError> {
        if is_fault_selected("stale-read") {
            return Ok(0);
        }
        self.0.wait_for_read_barrier(timeout).await
    }

    /// With `acknowledge-before-quorum`, a round with pushes succeeds as soon as it is proposed.
    pub fn propose(
        &self,
        leadership: Leadership,
        payload: Bytes,
        has_dependencies: bool,
    ) -> impl Future<Output = Result<u64, ConsensusError>> + use<> {
        let skips_quorum =
            is_fault_selected("acknowledge-before-quorum") && has_later_push(&payload);
        let commit = self.0.propose(leadership, payload, has_dependencies);
        async move { if skips_quorum { Ok(0) } else { commit.await } }
    }
}

impl Deref for FaultyNode {
    type Target = Node;

    fn deref(&self) -> &Node {
        &self.0
    }
}

/// Returns whether `payload` has commits other than the first of a branch, which load a test's data.
fn has_later_push(payload: &[u8]) -> bool {
    let proposal = Proposal::from_record(payload).expect("this node has encoded the proposal");
    proposal.commands.iter().any(|command| match command {
        Command::AppendEntries { entries, .. } => entries
            .decoded
            .iter()
            .any(|entry| entry.first_position > 0 && !entry.commits.is_empty()),
        _ => false,
    })
}
