//! openraft's network traits: the sending side of the Raft protocol.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures_util::future::{BoxFuture, OptionFuture};
use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, Stream, StreamExt, TryFutureExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use super::messages::{AppendResponse, RaftMessage};
use super::{Request, TrafficClass};
use crate::context::Context;
use crate::storage::Log;
use crate::types::{
    Checkpoint, Member, NodeId, RaftTypes, Snapshot, SnapshotData, Vote, get_dependent_payload,
};
use crate::{Config, ConsensusError};

// The transport detects a dead or unreachable node much sooner. These bound a call to a node that
// is alive but does not finish.
const SYNC_TIMEOUT: Duration = Duration::from_secs(30);
const FETCH_TIMEOUT: Duration = Duration::from_secs(3600);

/// The number of unacknowledged append requests to one follower.
const MAX_PIPELINE_DEPTH: usize = 32;

type RpcResult<T> = Result<T, RPCError<RaftTypes>>;

#[derive(Clone)]
pub(crate) struct NetworkFactory {
    pub context: Arc<Context>,
    pub log: Log,
    /// The entries below this index are due to be purged. openraft postpones that for as long as it
    /// replicates any of them.
    pub purge_end_index: Arc<AtomicU64>,
}

pub(crate) struct Client {
    context: Arc<Context>,
    log: Log,
    purge_end_index: Arc<AtomicU64>,
    target: NodeId,
    address: String,
    append_class: TrafficClass,
    /// Whether the last call succeeded, so that the target has checked this leader's log.
    is_admitted: Arc<AtomicBool>,
}

impl RaftNetworkFactory<RaftTypes> for NetworkFactory {
    type Network = Client;

    async fn new_client(&mut self, target: NodeId, member: &Member) -> Client {
        let Self { context, log, purge_end_index } = self.clone();
        let address = member.address.clone();
        Client {
            context,
            log,
            purge_end_index,
            target,
            address,
            append_class: TrafficClass::Replication,
            is_admitted: Arc::default(),
        }
    }

    async fn new_heartbeat_client(&mut self, target: NodeId, member: &Member) -> Client {
        Client { append_class: TrafficClass::Control, ..self.new_client(target, member).await }
    }
}

impl Client {
    fn send_message<T: DeserializeOwned>(
        &self,
        class: TrafficClass,
        message: RaftMessage,
        timeout: Duration,
    ) -> impl Future<Output = RpcResult<T>> + Send + use<T> {
        let is_admitted = self.is_admitted.clone();
        let is_append = matches!(message, RaftMessage::Append(_));
        let needs_summary = !is_append || !is_admitted.load(Ordering::Relaxed);
        let summary = needs_summary.then(|| self.log.get_summary());
        let request = Request::Raft { target: self.target, summary, message };
        (self.context.links.send_request(&self.address, class, &request, timeout))
            .inspect(move |result| is_admitted.store(result.is_ok(), Ordering::Relaxed))
            .map_err(to_rpc_error)
    }

    fn send_append(
        &self,
        request: AppendEntriesRequest<RaftTypes>,
    ) -> BoxFuture<'static, RpcResult<AppendResult<RaftTypes>>> {
        let needs_fetch =
            request.entries.iter().any(|entry| get_dependent_payload(entry).is_some());
        let timeout = if needs_fetch { FETCH_TIMEOUT } else { SYNC_TIMEOUT };
        let first_index = request.entries.first().map(|entry| entry.log_id.index);
        let overdue = OptionFuture::from(first_index.map(|index| self.wait_until_overdue(index)));
        let response = self.send_message(self.append_class, RaftMessage::Append(request), timeout);
        Box::pin(async move {
            tokio::select! {
                biased;
                // After an error openraft purges the log, and sends a checkpoint to the target.
                Some(()) = overdue => {
                    Err(to_rpc_error(ConsensusError::unavailable("the follower lags too far")))
                }
                response = response => response.map(|response: AppendResponse| response.into()),
            }
        })
    }

    /// Completes when the entry at `index` postpones the purge of more than `max_backlog_bytes`.
    fn wait_until_overdue(&self, index: u64) -> impl Future<Output = ()> + Send + use<> {
        let (log, purge_end_index) = (self.log.clone(), self.purge_end_index.clone());
        let Config { max_backlog_bytes, timeouts, .. } = self.context.config;
        async move {
            loop {
                let due = 0..purge_end_index.load(Ordering::Relaxed);
                if due.contains(&index) && log.exceeds_length(due, max_backlog_bytes) {
                    return;
                }
                tokio::time::sleep(timeouts.heartbeat_interval).await;
            }
        }
    }

    async fn request_vote(
        &self,
        request: VoteRequest<RaftTypes>,
        is_pre_vote: bool,
    ) -> RpcResult<VoteResponse<RaftTypes>> {
        // A candidate votes for itself, so it must satisfy its own floor.
        if request.last_log_id < self.log.get_floor()
            || self.log.get_write_error().is_some()
            || self.context.is_resigning.load(Ordering::Relaxed)
        {
            return Err(to_rpc_error(ConsensusError::unavailable("this node may not campaign")));
        }
        let membership_log_id = *self.log.get_memberships().0.log_id();
        let message = RaftMessage::Vote { request, is_pre_vote, membership_log_id };
        self.send_message(TrafficClass::Control, message, SYNC_TIMEOUT).await
    }
}

fn to_rpc_error(error: ConsensusError) -> RPCError<RaftTypes> {
    RPCError::Unreachable(Unreachable::new(&error))
}

/// Sends append requests without waiting for earlier responses.
struct Pipeline<'a, S> {
    client: &'a Client,
    /// `None` after its end.
    input: Option<S>,
    unsent_request: Option<AppendEntriesRequest<RaftTypes>>,
    pending: VecDeque<(Instant, BoxFuture<'static, RpcResult<AppendResult<RaftTypes>>>)>,
}

impl<S: Stream<Item = AppendEntriesRequest<RaftTypes>> + Unpin> Pipeline<'_, S> {
    async fn receive_response(&mut self) -> Option<RpcResult<AppendResult<RaftTypes>>> {
        loop {
            if self.has_capacity()
                && let Some(request) = self.unsent_request.take()
            {
                self.pending.push_back((Instant::now(), self.client.send_append(request)));
            }
            let response = OptionFuture::from(self.pending.front_mut().map(|(_, call)| call));
            let input = self.input.as_mut().filter(|_| self.unsent_request.is_none());
            tokio::select! {
                biased;
                Some(response) = response => {
                    self.pending.pop_front();
                    if !matches!(response, Ok(Ok(_))) {
                        (self.input, self.unsent_request) = (None, None);
                        self.pending.clear();
                    }
                    return Some(response);
                }
                Some(request) = OptionFuture::from(input.map(StreamExt::next)) => match request {
                    Some(request) => self.unsent_request = Some(request),
                    None => self.input = None,
                },
                else => return None,
            }
        }
    }

    /// The age limit silences a leader that can send but not receive: each request that reaches a
    /// follower postpones that follower's election.
    fn has_capacity(&self) -> bool {
        let age_limit = 2 * self.client.context.config.timeouts.heartbeat_interval;
        self.pending.len() < MAX_PIPELINE_DEPTH
            && self.pending.front().is_none_or(|(sent_at, _)| sent_at.elapsed() < age_limit)
    }
}

impl RaftNetworkV2<RaftTypes> for Client {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<RaftTypes>,
        _: RPCOption,
    ) -> RpcResult<AppendResult<RaftTypes>> {
        self.send_append(request).await
    }

    fn stream_append<'a, S>(
        &'a mut self,
        input: S,
        _: RPCOption,
    ) -> BoxFuture<'a, RpcResult<BoxStream<'a, RpcResult<AppendResult<RaftTypes>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<RaftTypes>> + Send + Unpin + 'static,
    {
        let pipeline = Pipeline {
            client: self,
            input: Some(input),
            unsent_request: None,
            pending: VecDeque::new(),
        };
        let responses = stream::unfold(pipeline, |mut pipeline| async move {
            Some((pipeline.receive_response().await?, pipeline))
        });
        std::future::ready(Ok(responses.boxed())).boxed()
    }

    async fn vote(
        &mut self,
        request: VoteRequest<RaftTypes>,
        _: RPCOption,
    ) -> RpcResult<VoteResponse<RaftTypes>> {
        self.request_vote(request, false).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<RaftTypes>,
        _: RPCOption,
    ) -> RpcResult<VoteResponse<RaftTypes>> {
        self.request_vote(request, true).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<RaftTypes>, StreamingError<RaftTypes>> {
        let checkpoint = Checkpoint { meta: snapshot.meta, data: snapshot.snapshot.data };
        let _guard = self.context.retention.retain_manifest(checkpoint.data.manifest.clone());
        let message = RaftMessage::InstallCheckpoint { vote, checkpoint };
        tokio::select! {
            response = self.send_message(TrafficClass::Replication, message, FETCH_TIMEOUT) => Ok(response?),
            closed = cancel => Err(closed.into()),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<RaftTypes>,
        _: RPCOption,
    ) -> RpcResult<TransferLeaderResponse<RaftTypes>> {
        let message = RaftMessage::TransferLeadership(request);
        self.send_message(TrafficClass::Control, message, SYNC_TIMEOUT).await
    }
}
