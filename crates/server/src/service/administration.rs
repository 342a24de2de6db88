//! The requests that manage tokens and nodes.

use std::time::Duration;

use anabranch_base::ErrorCode;
use anabranch_consensus::MemberRole;
use anabranch_protocol::{
    NodeStatus, Role, TokenHash, TokenRecord, TokenRestrictions, parse_host, validate_database_name,
};

use super::fence::FencedChange;
use crate::clock::get_wall_time;
use crate::cluster_handle::ClusterHandle;
use crate::error::{Result, ServerError, check_limit};
use crate::last_seen::LastSeenTracker;
use crate::peer::{PeerRequest, ask_peer};
use crate::pipeline::Round;
use crate::state::Command;

const MAX_TOKEN_NAME_LENGTH: usize = 255;
const MAX_PATTERN_COUNT: usize = 16;

pub(super) async fn create_token(
    attempt: &FencedChange,
    hash: TokenHash,
    role: Role,
    name: String,
    lifetime_seconds: Option<u64>,
    restrictions: TokenRestrictions,
) -> Result<TokenRecord> {
    check_limit("bytes of a token name", name.len(), MAX_TOKEN_NAME_LENGTH)?;
    validate_restrictions(role, &restrictions)?;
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
            restrictions,
        };
        round.execute_command(Command::PutToken { hash, record: record.clone() }).map(|()| record)
    };
    attempt.submit_change(change).await
}

fn validate_restrictions(role: Role, restrictions: &TokenRestrictions) -> Result<()> {
    let TokenRestrictions { database, branches, author } = restrictions;
    database.as_deref().map(validate_database_name).transpose()?;
    check_limit("branch patterns", branches.len(), MAX_PATTERN_COUNT)?;
    for text in branches.iter().chain(author) {
        check_limit("bytes of a branch pattern or an author", text.len(), MAX_TOKEN_NAME_LENGTH)?;
        let message = match role {
            _ if text.is_empty() => "a branch pattern or an author cannot be empty",
            Role::Read => {
                "branches and an author restrict only writes, which a read token cannot make"
            }
            _ => continue,
        };
        return Err(ServerError::refuse(ErrorCode::Usage, message));
    }
    Ok(())
}

pub(super) async fn forget_clones(
    last_seen: &LastSeenTracker,
    attempt: &FencedChange,
    database: String,
    inactive_for: Duration,
) -> Result<()> {
    // A contact's time is rounded down to a second, so only the earlier seconds are long enough ago.
    let time = get_wall_time().saturating_sub(inactive_for).as_secs();
    let time = time + u64::from(inactive_for.is_zero());
    last_seen.replicate_updates().await?;
    let change = move |round: &mut Round| {
        round.state.get_database(&database)?;
        round.execute_command(Command::ForgetClones { database, time })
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
                "token {id} is the only unrestricted admin token that never expires; create another first"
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
