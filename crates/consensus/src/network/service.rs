//! The receiving side of the calls between nodes.
//!
//! This is the only path into openraft, so it enforces the rules that openraft does not know: a
//! message is for this node ID, its sender's log continues this node's history, dependencies are
//! durable before an acknowledgement, and no vote goes to a candidate below the floor.

use std::pin::pin;
use std::sync::Arc;

use anabranch_base::{ErrorCode, compute_hash, decode, encode};
use anabranch_transport::{Refusal, Service, ServiceLimits};
use bytes::Bytes;
use futures_util::future::maybe_done;
use openraft::raft::{AppendEntriesRequest, VoteRequest, VoteResponse};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::oneshot;

use super::messages::{AppendResponse, RaftMessage, Request, format_credential};
use crate::context::Context;
use crate::session::Session;
use crate::summary::LogSummary;
use crate::types::{LogId, NodeId, RaftTypes, get_dependent_payload};
use crate::{
    ApplicationError, ConsensusError, MAX_PAYLOAD_LENGTH, Peer, StateMachine, membership, platform,
    read_index, recovery, round_trips, succession,
};

pub(crate) struct NodeService {
    context: Arc<Context>,
    /// Held during a fetch. A fetch continues after its call is cancelled, and the retry would
    /// otherwise copy the same data beside it.
    fetch_lock: Arc<tokio::sync::Mutex<()>>,
}

/// An incoming connection from another node.
pub(crate) struct Connection {
    context: Arc<Context>,
    sender: Peer,
    /// Completes when the last append request that arrived has been passed to openraft.
    last_ticket: Mutex<Option<oneshot::Receiver<()>>>,
}

/// The position of an append request in its connection. Dropping it admits the next one.
struct Ticket {
    predecessor: Option<oneshot::Receiver<()>>,
    _release: oneshot::Sender<()>,
}

impl Connection {
    fn take_ticket(&self) -> Ticket {
        let (release, receiver) = oneshot::channel();
        Ticket { predecessor: self.last_ticket.lock().replace(receiver), _release: release }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        if let Ok(session) = self.context.get_session() {
            session.failure_detector.report_disconnection(&session, self.sender.get_address());
        }
    }
}

impl Service for NodeService {
    type Session = Connection;

    async fn authenticate(&self, credential: &str) -> Result<Connection, Refusal> {
        let address = credential.split('\n').next().unwrap_or_default();
        // Comparing hashes takes a time that reveals nothing about the expected value.
        let expected = format_credential(&self.context.config, address);
        if compute_hash(credential.as_bytes()) != compute_hash(expected.as_bytes()) {
            let message = "the cluster ID or the node credential is wrong";
            return Err(Refusal::new(ErrorCode::Unauthorized, message));
        }
        Ok(Connection {
            context: self.context.clone(),
            sender: self.context.links.get_peer(address),
            last_ticket: Mutex::default(),
        })
    }

    fn handle_request(
        &self,
        connection: &Connection,
        request: Bytes,
    ) -> impl Future<Output = Bytes> {
        let request = decode::<Request>("node request", &request);
        let is_append =
            matches!(request, Ok(Request::Raft { message: RaftMessage::Append(_), .. }));
        let ticket = is_append.then(|| connection.take_ticket());
        async move {
            let refusal = match request {
                Ok(request) => {
                    match self.dispatch_request(&connection.sender, request, ticket).await {
                        Ok(response) => return response,
                        Err(error) => Refusal::new(error.get_code(), error.to_string()),
                    }
                }
                Err(error) => Refusal::new(error.get_code(), error.to_string()),
            };
            encode(&Err::<(), _>(refusal)).into()
        }
    }
}

fn encode_response<T: Serialize>(
    result: Result<T, impl ToString>,
) -> Result<Bytes, ConsensusError> {
    result.map(encode_success).map_err(ConsensusError::unavailable)
}

fn encode_success<T: Serialize>(value: T) -> Bytes {
    encode(&Ok::<T, Refusal>(value)).into()
}

impl NodeService {
    pub fn new(context: Arc<Context>) -> Self {
        Self { context, fetch_lock: Arc::default() }
    }

    pub fn get_limits() -> ServiceLimits {
        ServiceLimits {
            max_request_length: 2 * MAX_PAYLOAD_LENGTH,
            max_call_count: 4096,
            ..ServiceLimits::default()
        }
    }

    async fn dispatch_request(
        &self,
        sender: &Peer,
        request: Request,
        ticket: Option<Ticket>,
    ) -> Result<Bytes, ConsensusError> {
        let context = &self.context;
        match request {
            Request::Raft { target, summary, message } => {
                self.dispatch_raft_message(target, sender.clone(), summary, message, ticket).await
            }
            Request::Probe { sender_id, summary, minimum_term, new_incarnation } => {
                recovery::observe_peer(context, sender.get_address(), &summary);
                let answer =
                    recovery::answer_probe(context, sender_id, minimum_term, new_incarnation);
                encode_response(answer.await)
            }
            Request::ReadIndex => {
                encode_response(read_index::confirm_read_index(&*context.get_session()?).await)
            }
            Request::ChangeMembership { change, may_forward } => {
                let session = context.get_session()?;
                membership::request_change(&session, change, may_forward).await.map(encode_success)
            }
            Request::ForceRecovery { may_forward } => {
                recovery::force_recovery(context, may_forward).await.map(encode_success)
            }
            Request::Ping => Ok(encode_success(round_trips::answer_ping(&*context.get_session()?))),
            Request::Application(request) => {
                let application = context.application.clone();
                let handler = move || application.handle_peer_call(request);
                encode_response(platform::spawn_blocking(handler).await)
            }
        }
    }

    async fn dispatch_raft_message(
        &self,
        target: NodeId,
        sender: Peer,
        summary: Option<LogSummary>,
        message: RaftMessage,
        ticket: Option<Ticket>,
    ) -> Result<Bytes, ConsensusError> {
        if let Some(summary) = &summary {
            recovery::observe_peer(&self.context, sender.get_address(), summary);
        }
        let session = self.context.get_session()?;
        let node_id = session.log.get_node_id();
        if target != node_id {
            let message = format!("the message is for node ID {target}, but this is {node_id}");
            return Err(ConsensusError::Unavailable(message));
        }
        admit_sender(&session, &sender, summary.as_ref(), &message).await?;
        match message {
            RaftMessage::Append(request) => {
                encode_response(self.append_entries(&session, request, sender, ticket).await)
            }
            RaftMessage::Vote { request, is_pre_vote, membership_log_id } => encode_response(
                handle_vote(&session, request, is_pre_vote, membership_log_id).await,
            ),
            RaftMessage::InstallCheckpoint { vote, checkpoint } => {
                let manifest = checkpoint.data.manifest.clone();
                let _guard = self.context.retention.retain_manifest(manifest.clone());
                self.run_fetch(move |application| application.fetch_checkpoint(&manifest, &sender))
                    .await?;
                if let Some(summary) = &summary {
                    session.log.retain_checkpoint_prefix(&checkpoint, summary);
                }
                let snapshot = checkpoint.into_snapshot(summary);
                encode_response(session.raft.install_full_snapshot(vote, snapshot).await)
            }
            RaftMessage::Succeed(vote) => {
                Ok(encode_success(succession::answer_pre_vote(&session, vote).await))
            }
            RaftMessage::TransferLeadership(request) => {
                encode_response(session.raft.handle_transfer_leader(request).await)
            }
        }
    }

    async fn append_entries(
        &self,
        session: &Session,
        request: AppendEntriesRequest<RaftTypes>,
        leader: Peer,
        mut ticket: Option<Ticket>,
    ) -> Result<AppendResponse, ConsensusError> {
        if let Some(predecessor) = ticket.as_mut().and_then(|ticket| ticket.predecessor.take()) {
            let _ = predecessor.await;
        }
        if !request.entries.is_empty() {
            check_log_is_writable(session)?;
            session.check_backlog()?;
        }
        let new_payloads: Vec<Bytes> = request
            .entries
            .iter()
            .filter_map(|entry| Some((entry.log_id, get_dependent_payload(entry)?)))
            .filter(|(log_id, _)| !session.log.contains_entry(*log_id))
            .map(|(_, payload)| payload.clone())
            .collect();
        let guard = (!new_payloads.is_empty())
            .then(|| self.context.retention.retain_payloads(new_payloads.clone()));
        if guard.is_some() {
            self.run_fetch(move |application| {
                new_payloads.iter().try_for_each(|new| application.fetch_dependencies(new, &leader))
            })
            .await?;
        }
        let has_entries = !request.entries.is_empty();
        // The first poll queues the request, and the next one need not wait for this one's sync.
        let append = tokio::task::unconstrained(session.raft.append_entries(request));
        let mut append = pin!(maybe_done(append));
        let _ = futures_util::poll!(&mut append);
        drop(ticket);
        let _polling = has_entries.then(|| self.context.poller.start_polling());
        append.as_mut().await;
        let result = append.take_output().expect("the future has completed");
        Ok(result.map_err(ConsensusError::unavailable)?.into())
    }

    async fn run_fetch(
        &self,
        fetch: impl FnOnce(&dyn StateMachine) -> Result<(), ApplicationError> + Send + 'static,
    ) -> Result<(), ConsensusError> {
        let guard = self.fetch_lock.clone().lock_owned().await;
        let context = self.context.clone();
        let task = platform::spawn_blocking(move || {
            let _guard = guard;
            let result = fetch(&*context.application);
            context.set_stall_reason(result.as_ref().err().map(ToString::to_string));
            result.inspect_err(|error| match error {
                ApplicationError::Damaged(reason) => context.report_damage(reason),
                ApplicationError::Transient(_) => tracing::warn!(%error, "a fetch failed"),
            })
        });
        task.await.map_err(ConsensusError::unavailable)?.map_err(ConsensusError::unavailable)
    }
}

/// Fails unless the log of `sender` continues this node's history. openraft would otherwise let the
/// sender overwrite committed entries, or reply with a term that lets it outrank this history.
async fn admit_sender(
    session: &Session,
    sender: &Peer,
    summary: Option<&LogSummary>,
    message: &RaftMessage,
) -> Result<(), ConsensusError> {
    let leader_id = match message {
        RaftMessage::Append(request) => Some(request.vote.leader_id),
        _ => None,
    };
    if leader_id.is_some() && leader_id == *session.admitted_leader.lock() {
        return Ok(());
    }
    let (context, log) = (&session.context, &session.log);
    let Some(summary) = summary.filter(|_| log.is_verified()) else {
        return Err(ConsensusError::unavailable(
            "the logs of the two nodes have not been compared",
        ));
    };
    let own = log.get_summary();
    if summary.get_generation() < log.get_generation()
        || summary.would_overwrite(&own)
        || summary.diverges_from(&own)
    {
        // The probe shows this log to the sender, which stops if that proves its own to be old.
        let _ = recovery::send_probe(context, log, sender.get_address(), 0).await;
        return Err(ConsensusError::unavailable("the sender's log lacks a committed entry"));
    }
    let mut admitted_leader = session.admitted_leader.lock();
    *admitted_leader = leader_id.max(*admitted_leader);
    Ok(())
}

async fn handle_vote(
    session: &Session,
    request: VoteRequest<RaftTypes>,
    is_pre_vote: bool,
    candidate_membership_log_id: Option<LogId>,
) -> Result<VoteResponse<RaftTypes>, ConsensusError> {
    check_log_is_writable(session)?;
    if request.last_log_id < session.log.get_floor() {
        return Err(ConsensusError::unavailable("the candidate may lack an acknowledged entry"));
    }
    // A restarted voter does not probe removed nodes, so it must not have voted for one.
    let (membership, _) = session.log.get_memberships();
    if *membership.log_id() >= candidate_membership_log_id
        && !membership.voter_ids().any(|voter_id| voter_id == request.vote.leader_id.node_id)
    {
        return Err(ConsensusError::unavailable("the candidate is not a voter"));
    }
    let raft = &session.raft;
    let response =
        if is_pre_vote { raft.pre_vote(request).await } else { raft.vote(request).await };
    response.map_err(ConsensusError::unavailable)
}

fn check_log_is_writable(session: &Session) -> Result<(), ConsensusError> {
    session.log.get_write_error().map_or(Ok(()), |error| Err(ConsensusError::Unavailable(error)))
}
