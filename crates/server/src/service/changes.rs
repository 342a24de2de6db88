//! Passes each [`Change`] to its handler, and answers the repetition of one that was applied.

use std::sync::Arc;

use anabranch_consensus::MemberRole;
use anabranch_protocol::{Change, Fence};
use bytes::Bytes;

use super::administration::{change_member, create_token, forget_clones, revoke_token};
use super::fence::FencedChange;
use super::{ClientService, Handlers};
use crate::admission::Reservation;
use crate::error::Result;
use crate::response::{encode_reply, encode_result};
use crate::state::State;

impl ClientService {
    pub(super) async fn handle_change(
        &self,
        state: Arc<State>,
        fence: Fence,
        change: Change,
        reservation: Reservation,
    ) -> Result<Bytes> {
        let attempt = FencedChange::new(&self.pipeline, fence, &change);
        let creation = matches!(change, Change::CreateDatabase { .. } | Change::CreateToken { .. })
            .then(|| change.clone());
        let execute = async {
            attempt.require_current(&state)?;
            self.execute_change(&attempt, state, change, reservation).await
        };
        let state = match execute.await {
            Ok(reply) => return Ok(reply),
            Err(error) => attempt.settle_failure(error).await?,
        };
        Ok(match creation {
            Some(Change::CreateDatabase { database, id }) => {
                encode_reply(&state.find_database_id(&database).unwrap_or(id))
            }
            Some(Change::CreateToken { hash, .. }) => {
                state.tokens.find_record(&hash).map_or_else(|| encode_reply(&()), encode_reply)
            }
            _ => encode_reply(&()),
        })
    }

    async fn execute_change(
        &self,
        attempt: &FencedChange,
        state: Arc<State>,
        change: Change,
        reservation: Reservation,
    ) -> Result<Bytes> {
        use Change as C;
        let Handlers { uploads, branches, upgrades, .. } = &self.handlers;
        encode_result(match change {
            C::CreateDatabase { database, id } => {
                return encode_result(branches.create_database(attempt, database, id).await);
            }
            C::CreateToken { hash, role, name, lifetime_seconds, restrictions } => {
                return encode_result(
                    create_token(attempt, hash, role, name, lifetime_seconds, restrictions).await,
                );
            }
            C::StartUpgrade { path, history, migration, chain_hash, should_switch } => {
                let branch = (path, history);
                upgrades
                    .start_upgrade(attempt, state, branch, migration, chain_hash, should_switch)
                    .await
            }
            C::CancelUpgrade { path } => upgrades.cancel_upgrade(attempt, path).await,
            C::RetireVersion { path, version, is_forced } => {
                upgrades.retire_version(attempt, state, path, version, is_forced).await
            }
            C::RecoverDatabase { database, id } => {
                branches.recover_database(attempt, database, id).await
            }
            C::DeleteDatabase { database, id } => {
                branches.delete_database(attempt, database, id).await
            }
            C::SetFrozen { database, is_frozen } => {
                branches.set_frozen(attempt, database, is_frozen).await
            }
            C::CreateBranch { path, source, entry, id } => {
                let (branches, attempt) = (Arc::clone(branches), attempt.clone());
                let id = (id, false);
                tokio::spawn(branches.create_branch(attempt, state, path, source, entry, id))
                    .await?
            }
            C::RecoverBranch { path, source, entry, id } => {
                let (branches, attempt) = (Arc::clone(branches), attempt.clone());
                let id = (id, true);
                tokio::spawn(branches.create_branch(attempt, state, path, source, entry, id))
                    .await?
            }
            C::DeleteBranch { path } => branches.delete_branch(attempt, path).await,
            C::RestoreDatabase { database, root } => {
                // The restore reserves the whole budget, of which this may be a part.
                drop(reservation);
                tokio::spawn(Arc::clone(uploads).restore_database(attempt.clone(), database, root))
                    .await?
            }
            C::AddNode { address, is_voter } => {
                let role = if is_voter { MemberRole::Voter } else { MemberRole::Replica };
                change_member(&self.cluster, attempt, &address, Some(role)).await
            }
            C::RemoveNode { address } => {
                change_member(&self.cluster, attempt, &address, None).await
            }
            C::ForgetClones { database, inactive_for } => {
                forget_clones(&self.handlers.last_seen, attempt, database, inactive_for).await
            }
            C::RevokeToken { id } => revoke_token(attempt, id).await,
        })
    }
}
