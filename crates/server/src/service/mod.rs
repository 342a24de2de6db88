//! The handlers of clients' requests.
//!
//! Every request is authorized anew, against a state that is current: the one after a read barrier,
//! or the speculative head for a push. The exceptions are the node's own status, which must work
//! without a quorum, and entries that answer a waiting pull at once.

mod administration;
mod admission;
mod branches;
mod contacts;
mod entry_cache;
mod pages;
mod status;
mod sync;
mod transfer;
mod upgrade;

use std::sync::Arc;
use std::time::Duration;

use anabranch_base::{ErrorCode, encode};
use anabranch_protocol::{Failure, Request, Role, TokenHash, compute_token_hash};
use anabranch_transport::{Refusal, Service};
use bytes::Bytes;
use serde::Serialize;

pub(crate) use self::admission::{Admission, Reservation};
pub(crate) use self::contacts::Contacts;
pub(crate) use self::entry_cache::EntryCache;
use self::pages::{ChunkRequest, EntryRequest, read_migration_page, reply_with_page};
use crate::context::{Context, get_wall_time};
use crate::error::{Result, ServerError};
use crate::state::State;

/// No request of the read role is longer, so a longer one is authorized before it is decoded.
const MAX_READ_REQUEST_LENGTH: usize = 1 << 20;
/// The time that the reply to a token's own revocation has before its connection closes.
const REVOCATION_DELAY: Duration = Duration::from_millis(100);
/// How often an idle connection compares its token's expiry time with the wall clock.
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(30);

pub(crate) struct ClientService(pub Arc<Context>);

impl Service for ClientService {
    type Session = TokenHash;

    async fn authenticate(&self, credential: &str) -> Result<TokenHash, Refusal> {
        let hash = compute_token_hash(credential);
        let result = self.0.check_state(|state| authorize(state, &hash, Role::Read)).await;
        result.map(|_| hash).map_err(|error| {
            let failure = self.0.record_failure(error);
            Refusal::new(failure.get_code(), failure.to_string())
        })
    }

    async fn handle_request(&self, token_hash: &TokenHash, request: Bytes) -> Bytes {
        self.0.metrics.received_bytes.add(request.len() as u64);
        let response = self.0.dispatch_request(*token_hash, request).await;
        let response =
            response.unwrap_or_else(|error| encode_failure(&self.0.record_failure(error)));
        self.0.metrics.sent_bytes.add(response.len() as u64);
        response
    }

    async fn wait_until_revoked(&self, token_hash: &TokenHash) -> Refusal {
        let mut tokens = self.0.replica.watch_tokens();
        loop {
            let current = Arc::clone(&tokens.borrow_and_update());
            // A node that is rejoining knows no tokens for a while, which revokes none.
            if current.find_record(token_hash).is_some()
                && let Err(error) =
                    current.authorize(token_hash, Role::Read, get_wall_time().as_secs())
            {
                tokio::time::sleep(REVOCATION_DELAY).await;
                return Refusal::new(error.get_code(), error.to_string());
            }
            drop(tokio::time::timeout(EXPIRY_CHECK_INTERVAL, tokens.changed()).await);
        }
    }
}

impl Context {
    /// Returns an applied state and the result of `check` on it. A refusal may only mean that this node
    /// lags, so it is returned only after `check` has also failed on a current state.
    async fn check_state<T>(&self, check: impl Fn(&State) -> Result<T>) -> Result<(Arc<State>, T)> {
        let state = self.replica.get_state();
        if let Ok(value) = check(&state) {
            return Ok((state, value));
        }
        let state = self.read_current_state().await?;
        check(&state).map(|value| (state, value))
    }

    fn record_failure(&self, error: ServerError) -> Failure {
        let failure = Failure::from(error);
        match failure.get_code() {
            ErrorCode::Unauthorized => self.metrics.unauthorized_requests.add(1),
            ErrorCode::Unavailable if !matches!(failure, Failure::NotLeader { .. }) => {
                self.metrics.unavailable_requests.add(1);
            }
            _ => {}
        }
        tracing::debug!(code = %failure.get_code(), %failure, "refused a request");
        failure
    }

    async fn dispatch_request(self: &Arc<Self>, token: TokenHash, encoded: Bytes) -> Result<Bytes> {
        if encoded.len() > MAX_READ_REQUEST_LENGTH {
            self.check_state(|state| authorize(state, &token, Role::Write)).await?;
        }
        let (request, reservation) = self.admission.admit_request(encoded).await?;
        let role = request.get_required_role();
        match request {
            Request::Sync(path, request) => self.sync(token, path, *request, reservation).await,
            Request::GetNodeStatus => {
                self.check_state(|state| authorize(state, &token, role)).await?;
                Ok(encode_reply(&self.get_node_status()))
            }
            request => {
                let state = self.read_current_state().await?;
                let role = if upgrade::is_following_upgrade(&state, &request) {
                    Role::Write
                } else {
                    role
                };
                let token_id = authorize(&state, &token, role)?;
                if role == Role::Admin && self.cluster.get_leadership().is_ok() {
                    tracing::info!(token_id, request = request.get_name(), "admin request");
                }
                self.dispatch_authorized(state, request, reservation).await
            }
        }
    }

    async fn dispatch_authorized(
        self: &Arc<Self>,
        state: Arc<State>,
        request: Request,
        reservation: Reservation,
    ) -> Result<Bytes> {
        use Request as R;
        match request {
            R::Sync(..) | R::GetNodeStatus => unreachable!("dispatch_request handles these"),
            R::GetEntries { path, first, last } => {
                let request = EntryRequest::new(&state, &path, first, last)?;
                reply_with_page(self, request).await
            }
            R::GetBranch { path, version, oldest_version } => {
                reply(self.lease_branch(state, path, version, oldest_version).await)
            }
            R::GetBackup { database } => {
                self.reply_blocking(move |c| c.lease_backup(&state, &database)).await
            }
            R::GetChunks { hashes, lease } => {
                let request = ChunkRequest::new(&self.storage, hashes, lease)?;
                reply_with_page(self, request).await
            }
            R::FindMissingChunks { hashes } => {
                self.reply_blocking(move |c| c.find_missing_chunks(hashes)).await
            }
            R::PutChunks { chunks } => {
                self.reply_blocking(move |c| c.put_chunks(&chunks).map(|()| drop(reservation)))
                    .await
            }
            R::RestoreDatabase { database, root } => {
                // The restore reserves the whole budget, of which this may be a part.
                drop(reservation);
                reply(tokio::spawn(Arc::clone(self).restore_database(database, root)).await?)
            }
            R::SettleCommits { path, clone, push_epoch, commits } => {
                reply(self.settle_commits(path, clone, push_epoch, commits).await)
            }
            R::GetMigrations { path, after } => {
                let permit = self.admission.admit_migration_read().await;
                self.run_blocking(move |context| {
                    let _permit = permit;
                    reply(read_migration_page(&context.storage.history, &state, &path, after))
                })
                .await
            }
            R::StartUpgrade { path, migration, chain_hash, should_switch } => {
                reply(self.start_upgrade(state, path, migration, chain_hash, should_switch).await)
            }
            R::PollUpgrade { path, chain_hash } => {
                reply(self.poll_upgrade(&state, &path, chain_hash).await)
            }
            R::CancelUpgrade { path } => reply(self.cancel_upgrade(path).await),
            R::RetireVersion { path, version, is_forced } => {
                reply(self.retire_version(state, path, version, is_forced).await)
            }
            R::CreateDatabase { database, id } => reply(self.create_database(database, id).await),
            R::DeleteDatabase { database, id } => reply(self.delete_database(database, id).await),
            R::SetFrozen { database, is_frozen } => {
                reply(self.set_frozen(database, is_frozen).await)
            }
            R::CreateBranch { path, source, entry } => reply(
                tokio::spawn(Arc::clone(self).create_branch(state, path, source, entry)).await?,
            ),
            R::DeleteBranch { path } => reply(self.delete_branch(path).await),
            R::GetDatabaseStatus { database } => {
                self.reply_blocking(move |c| c.get_database_status(&state, &database)).await
            }
            R::ListClones { database } => reply(self.list_clones(state, database).await),
            R::GetClusterStatus => reply(self.get_cluster_status(state).await),
            R::AddNode { address, is_voter } => reply(self.add_node(&address, is_voter).await),
            R::RemoveNode { address } => reply(self.remove_node(&address).await),
            R::CreateToken { hash, role, name, lifetime_seconds } => {
                reply(self.create_token(hash, role, name, lifetime_seconds).await)
            }
            R::ListTokens => Ok(encode_reply(&state.tokens.list_records())),
            R::RevokeToken { id } => reply(self.revoke_token(id).await),
        }
    }

    async fn reply_blocking<T: Serialize>(
        self: &Arc<Self>,
        handle: impl FnOnce(&Context) -> Result<T> + Send + 'static,
    ) -> Result<Bytes> {
        self.run_blocking(|context| reply(handle(context))).await
    }
}

/// Returns the ID of the token with `hash`, if it may act in `role` now.
fn authorize(state: &State, hash: &TokenHash, role: Role) -> Result<u64> {
    state.tokens.authorize(hash, role, get_wall_time().as_secs())
}

/// Fails if `count` of `subject` exceeds `limit`.
fn check_limit(subject: &str, count: usize, limit: usize) -> Result<()> {
    if count > limit {
        let message = format!("{count} {subject} exceed the limit of {limit}");
        return Err(ServerError::refuse(ErrorCode::Limit, message));
    }
    Ok(())
}

fn reply<T: Serialize>(result: Result<T>) -> Result<Bytes> {
    result.map(|value| encode_reply(&value))
}

pub(crate) fn encode_reply<T: Serialize>(value: &T) -> Bytes {
    encode(&Ok::<_, Failure>(value)).into()
}

pub(crate) fn encode_failure(failure: &Failure) -> Bytes {
    encode(&Err::<(), _>(failure)).into()
}
