//! The requests that manage tokens and nodes.

use anabranch_base::ErrorCode;
use anabranch_consensus::MemberRole;
use anabranch_protocol::{Role, TokenHash, TokenRecord, parse_host};

use crate::clock::get_wall_time;
use crate::cluster_handle::ClusterHandle;
use crate::error::{Result, ServerError, check_limit};
use crate::pipeline::{Pipeline, Round};
use crate::state::Command;

const MAX_TOKEN_NAME_LENGTH: usize = 255;

pub(super) async fn create_token(
    pipeline: &Pipeline,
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
    pipeline.submit_change(change).await
}

pub(super) async fn revoke_token(pipeline: &Pipeline, id: u64) -> Result<()> {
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
    pipeline.submit_change(change).await
}

pub(super) async fn add_node(cluster: &ClusterHandle, address: &str, is_voter: bool) -> Result<()> {
    parse_host(address)?;
    cluster.get_leadership()?;
    let role = if is_voter { MemberRole::Voter } else { MemberRole::Replica };
    Ok(cluster.get_node()?.set_member(address, role).await?)
}

pub(super) async fn remove_node(cluster: &ClusterHandle, address: &str) -> Result<()> {
    parse_host(address)?;
    cluster.get_leadership()?;
    Ok(cluster.get_node()?.remove_member(address).await?)
}
