//! The requests that manage tokens and nodes.

use anabranch_base::ErrorCode;
use anabranch_consensus::MemberRole;
use anabranch_protocol::{NodeStatus, Role, TokenHash, TokenRecord, parse_host};

use super::fence::FencedChange;
use crate::clock::get_wall_time;
use crate::cluster_handle::ClusterHandle;
use crate::error::{Result, ServerError, check_limit};
use crate::peer::{PeerRequest, ask_peer};
use crate::pipeline::Round;
use crate::state::Command;

const MAX_TOKEN_NAME_LENGTH: usize = 255;

pub(super) async fn create_token(
    attempt: &FencedChange,
    hash: TokenHash,
    role: Role,
    name: String,
    lifetime_seconds: Option<u64>,
) -> Result<TokenRecord> {
    check_limit("bytes of a token name", name.len(), MAX_TOKEN_NAME_LENGTH)?;
    let change = move |round: &mut Round| {
        if let Some(existing) = round.state.tokens.find_record(&hash) {
            return Ok(existing.clone());
        }
        let time = get_wall_time().as_secs();
        let record = TokenRecord {
            id: round.state.tokens.get_next_id(),
            name,
            role,
            creation_time: Some(time),
            expiry_time: lifetime_seconds.map(|seconds| time.saturating_add(seconds)),
            is_revoked: false,
        };
        round.execute_command(Command::PutToken { hash, record: record.clone() }).map(|()| record)
    };
    attempt.submit_change(change).await
}

pub(super) async fn revoke_token(attempt: &FencedChange, id: u64) -> Result<()> {
    let change = move |round: &mut Round| {
        let Some((&hash, record)) = round.state.tokens.find_by_id(id) else {
            let message = format!("the remote has no token {id}");
            return Err(ServerError::refuse(ErrorCode::NotFound, message));
        };
        if !round.state.tokens.has_other_permanent_admin(id) {
            let message = format!(
                "token {id} is the only admin token that never expires; create another first"
            );
            return Err(ServerError::refuse(ErrorCode::Usage, message));
        }
        let record = TokenRecord { is_revoked: true, ..record.clone() };
        round.execute_command(Command::PutToken { hash, record })
    };
    attempt.submit_change(change).await
}

/// Assigns `role` to the node at `address`, or removes that node.
pub(super) async fn change_member(
    cluster: &ClusterHandle,
    attempt: &FencedChange,
    address: &str,
    role: Option<MemberRole>,
) -> Result<()> {
    parse_host(address)?;
    let leadership = cluster.get_leadership()?;
    if role.is_some() {
        require_no_alias(cluster, address).await?;
    }
    let _lock = cluster.membership_lock.lock().await;
    attempt.start_external_change().await?;
    Ok(cluster.get_node()?.change_member_as_leader(leadership, address, role).await?)
}

/// Fails if a node answers at `address` but has another one, since it never joins under this one.
async fn require_no_alias(cluster: &ClusterHandle, address: &str) -> Result<()> {
    let peer = cluster.get_node()?.get_peer(address);
    match ask_peer::<NodeStatus>(&peer, &PeerRequest::GetNodeStatus).await {
        Ok(NodeStatus { address: own_address, .. }) if own_address != address => {
            let message = format!(
                "the node that answers at {address} has the address {own_address}, and is a member \
                 only under that one"
            );
            Err(ServerError::refuse(ErrorCode::InvalidInput, message))
        }
        _ => Ok(()),
    }
}
