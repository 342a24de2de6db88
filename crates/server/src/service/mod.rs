//! The handlers of clients' requests.
//!
//! Every request is authorized against the state after a read barrier, with four exceptions that
//! use the applied state: the node's own status and members, which must work without a quorum, a relayed request,
//! which the leader authorizes again, a push, whose round checks for a later revocation, and a page of
//! the feed, whose commits all precede any revocation that its state lacks.
//! The restrictions of a token are checked before all of that, in `access`.

mod access;
mod administration;
mod branches;
mod changes;
mod download;
mod entry_cache;
mod feed;
mod fence;
mod lazy;
mod pages;
mod root_chunks;
mod sync;
mod trace;
mod upgrade;
mod upload;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anabranch_base::ErrorCode;
use anabranch_protocol::{Failure, Request, Role, TokenHash, TokenRecord, compute_token_hash};
use anabranch_transport::{Refusal, Service};
use bytes::Bytes;
use serde::Serialize;

pub(crate) use self::branches::BranchHandler;
pub(crate) use self::download::DownloadHandler;
pub(crate) use self::feed::FeedHandler;
use self::fence::create_fence;
pub(crate) use self::lazy::LazyHandler;
use self::lazy::PathRequest;
pub(crate) use self::pages::PageReader;
use self::pages::{ChunkRequest, EntryRequest};
pub(crate) use self::sync::SyncHandler;
use self::sync::settle_commits;
pub(crate) use self::upgrade::UpgradeHandler;
pub(crate) use self::upload::UploadHandler;
use crate::admission::{Admission, Reservation};
use crate::authorization::authorize_token;
use crate::chunk_access::ChunkProofs;
use crate::clock::get_wall_time;
use crate::cluster_handle::ClusterHandle;
use crate::disk_monitor::DiskMonitor;
use crate::error::{Result, ServerError};
use crate::last_seen::LastSeenTracker;
use crate::metrics::Metrics;
use crate::pacing::PushPacer;
use crate::pipeline::Pipeline;
use crate::relay::relay_request;
use crate::response::{encode_failure, encode_reply, encode_result};
use crate::restrictions::filter_node_status;
use crate::state::State;
use crate::state_store::StateStore;
use crate::status::StatusReporter;
use crate::storage::Storage;
use crate::task::run_blocking;

/// No request of the read role is longer, so a longer one is authorized before it is decoded.
const MAX_READ_REQUEST_LENGTH: usize = 1 << 20;
/// The time that the reply to a token's own revocation has before its connection closes.
const REVOCATION_DELAY: Duration = Duration::from_millis(100);
/// How often an idle connection compares its token's expiry time with the wall clock.
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(30);

/// Authenticates connections, and passes each request to its handler.
#[derive(Clone)]
pub(crate) struct ClientService {
    pub cluster: Arc<ClusterHandle>,
    pub states: Arc<StateStore>,
    pub pipeline: Arc<Pipeline>,
    pub admission: Arc<Admission>,
    pub metrics: Arc<Metrics>,
    pub disk_monitor: Arc<DiskMonitor>,
    /// Counts the pushes that arrive through this instance.
    pub push_count: Arc<AtomicU64>,
    pub handlers: Handlers,
}

#[derive(Clone)]
pub(crate) struct Handlers {
    pub sync: Arc<SyncHandler>,
    pub chunk_proofs: Arc<ChunkProofs>,
    pub feed: Arc<FeedHandler>,
    pub pages: Arc<PageReader>,
    pub lazy: Arc<LazyHandler>,
    pub downloads: Arc<DownloadHandler>,
    pub uploads: Arc<UploadHandler>,
    pub branches: Arc<BranchHandler>,
    pub upgrades: UpgradeHandler,
    pub last_seen: Arc<LastSeenTracker>,
    pub reporter: Arc<StatusReporter>,
}

impl Service for ClientService {
    type Session = TokenHash;

    async fn authenticate(&self, credential: &str) -> Result<TokenHash, Refusal> {
        let hash = compute_token_hash(credential);
        let result = self.check_token(hash, Role::Read).await;
        result.map(|()| hash).map_err(|error| {
            let failure = self.record_failure(error);
            Refusal::new(failure.get_code(), failure.to_string())
        })
    }

    async fn handle_request(&self, token_hash: &TokenHash, request: Bytes) -> Bytes {
        self.metrics.received_bytes.add(request.len() as u64);
        let response = tokio::select! {
            biased;
            response = self.dispatch_across_election(*token_hash, request) => response,
            error = self.disk_monitor.wait_until_hung() => Err(error),
        };
        let response = response.unwrap_or_else(|error| encode_failure(&self.record_failure(error)));
        self.metrics.sent_bytes.add(response.len() as u64);
        response
    }

    async fn wait_until_revoked(&self, token_hash: &TokenHash) -> Refusal {
        let mut tokens = self.states.watch_tokens();
        loop {
            let current = Arc::clone(&tokens.borrow_and_update());
            // A node that is rejoining knows no tokens for a while, which revokes none.
            if current.find_record(token_hash).is_some()
                && let Err(error) =
                    current.authorize(token_hash, Role::Read, get_wall_time().as_secs())
            {
                tokio::time::sleep(REVOCATION_DELAY).await;
                // A request may be running. `unauthorized` would tell its client that none was read.
                return Refusal::new(ErrorCode::Unavailable, error.to_string());
            }
            drop(tokio::time::timeout(EXPIRY_CHECK_INTERVAL, tokens.changed()).await);
        }
    }
}

impl ClientService {
    pub fn get_pacer(&self) -> &Arc<PushPacer> {
        &self.handlers.pages.pacer
    }

    /// Authorizes `token` without a read barrier, unless that fails.
    async fn check_token(&self, token: TokenHash, role: Role) -> Result<()> {
        self.states.check_state(|state| authorize_token(state, token, role)).await.map(drop)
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

    /// Holds a request for the leader while one is being elected, so that its client need not poll.
    async fn dispatch_across_election(&self, token: TokenHash, encoded: Bytes) -> Result<Bytes> {
        let mut may_wait = true;
        loop {
            let result = self.dispatch_request(token, encoded.clone()).await;
            if !matches!(result, Err(ServerError::Failed(Failure::NotLeader { .. })))
                || !std::mem::take(&mut may_wait)
                || !self.cluster.get_node()?.wait_for_leader_change().await
            {
                return result;
            }
        }
    }

    async fn dispatch_request(&self, token: TokenHash, encoded: Bytes) -> Result<Bytes> {
        if encoded.len() > MAX_READ_REQUEST_LENGTH {
            self.check_token(token, Role::Write).await?;
        }
        let (request, reservation) = self.admission.admit_request(encoded).await?;
        let record = self.check_restrictions(token, &request).await?;
        let role = request.get_required_role();
        match request {
            Request::Sync(path, request) => {
                // A client that may not write must not move the leadership.
                let is_push = request.is_write() && record.role >= role;
                self.push_count.fetch_add(u64::from(is_push), Ordering::Relaxed);
                self.handlers.sync.handle_sync(token, path, *request, reservation).await
            }
            Request::ReadFeed(path, request) => {
                self.handlers.feed.reply_with_page(token, path, *request).await
            }
            Request::Relay { leader_address, request, follows_failure } => {
                relay_request(&self.cluster, token, leader_address, request, follows_failure).await
            }
            Request::ListMembers => Ok(encode_reply(&self.handlers.reporter.list_members()?)),
            Request::GetNodeStatus => {
                let mut status = self.handlers.reporter.get_node_status();
                filter_node_status(&record, &mut status);
                Ok(encode_reply(&status))
            }
            request => {
                let state = self.states.read_current().await?;
                let role = if upgrade::is_following_upgrade(&state, &request) {
                    Role::Write
                } else {
                    role
                };
                let token_id = authorize_token(&state, token, role)?.token.id;
                if role == Role::Admin && self.cluster.get_leadership().is_ok() {
                    tracing::info!(token_id, request = request.get_name(), "admin request");
                }
                self.dispatch_authorized(&record, state, request, reservation).await
            }
        }
    }

    async fn dispatch_authorized(
        &self,
        record: &TokenRecord,
        state: Arc<State>,
        request: Request,
        reservation: Reservation,
    ) -> Result<Bytes> {
        use Request as R;
        let Handlers { lazy, pages, downloads, uploads, upgrades, last_seen, reporter, .. } =
            &self.handlers;
        let access = self.handlers.chunk_proofs.get_access(record);
        match request {
            R::Sync(..) | R::ReadFeed(..) | R::Relay { .. } | R::ListMembers | R::GetNodeStatus => {
                unreachable!("dispatch_request handles these")
            }
            R::GetEntries { path, first, last } => {
                let request = EntryRequest::new(&state, &path, first, last)?;
                pages.reply_with_page(request).await
            }
            R::GetBranch { path, version, oldest_version } => {
                encode_result(downloads.lease_branch(state, path, version, oldest_version).await)
            }
            R::GetBackup { database } => {
                reply_blocking(downloads, move |it| it.lease_backup(&state, &database)).await
            }
            R::GetChunks { hashes, lease } => {
                let request = ChunkRequest::new(pages, access, hashes, lease).await?;
                pages.reply_with_page(request).await
            }
            R::FindMissingChunks { hashes } => {
                reply_blocking(uploads, move |it| it.find_missing_chunks(&access, hashes)).await
            }
            R::PutChunks { chunks } => {
                reply_blocking(uploads, move |it| {
                    it.put_chunks(&access, &chunks).map(|()| drop(reservation))
                })
                .await
            }
            R::SettleCommits { path, clone, push_epoch, commits } => encode_result(
                settle_commits(&self.pipeline, path, clone, push_epoch, commits).await,
            ),
            R::GetMigrations { path, after } => {
                pages.reply_with_migrations(state, path, after).await
            }
            R::PollUpgrade { path, chain_hash, store_timeout } => {
                encode_result(upgrades.poll_upgrade(&state, &path, chain_hash, store_timeout).await)
            }
            R::GetDatabaseStatus { database } => {
                reply_blocking(reporter, move |it| it.get_database_status(&state, &database)).await
            }
            R::ListClones { database } => {
                encode_result(last_seen.list_clones(state, database).await)
            }
            R::GetClusterStatus => {
                let mut status = reporter.get_cluster_status(state).await?;
                status.databases.retain(|it| record.restrictions.allows_database(&it.name));
                status.nodes.iter_mut().for_each(|node| filter_node_status(record, node));
                Ok(encode_reply(&status))
            }
            R::ListTokens => Ok(encode_reply(&state.tokens.list_records())),
            R::GetFence { deleted_branch } => {
                self.cluster.get_leadership()?;
                Ok(encode_reply(&create_fence(&state, deleted_branch.as_ref())))
            }
            R::GetRoot { path, history, request } => {
                let (current, checked_path) = (Arc::clone(&state), path.clone());
                let check = move |storage: &Storage| {
                    current.require_history(storage.get_nodes(), &checked_path, &history)
                };
                run_blocking(&lazy.storage, check).await?;
                Ok(encode_reply(&lazy.get_root(&state, &path, request).await?.0))
            }
            R::GetPaths { database, roots, queries } => {
                let is_restricted = access.is_restricted();
                let request = PathRequest { database, roots, queries, is_restricted };
                lazy.get_paths(state, request).await
            }
            R::Trace { path, request } => {
                encode_result(lazy.trace_work(state, path, *request).await)
            }
            R::ScanTimeline { path, entry, queries } => {
                reply_blocking(lazy, move |it| it.scan_timeline(&state, &path, &entry, &queries))
                    .await
            }
            R::Change(fence, change) => self.handle_change(state, fence, change, reservation).await,
        }
    }
}

/// Runs `handle` and encodes its reply off the threads that serve connections.
async fn reply_blocking<Handler: Send + Sync + 'static, T: Serialize>(
    handler: &Arc<Handler>,
    handle: impl FnOnce(&Handler) -> Result<T> + Send + 'static,
) -> Result<Bytes> {
    run_blocking(handler, |handler| encode_result(handle(handler))).await
}
