//! Ordered proposals.
//!
//! Raft may reject one proposal and accept the next, which would break an application that builds
//! each proposal on the previous one. So a leader first commits a command that begins an epoch, and
//! numbers its proposals within that epoch; the applier skips any that follows a gap. The first
//! failure ends the epoch.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures_util::future::OptionFuture;
use openraft::impls::ProgressResponder;
use openraft::raft::ClientWriteResult;
use openraft::type_config::alias::OneshotReceiverOf;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};

use crate::ConsensusError;
use crate::retention::{Retention, RetentionGuard};
use crate::session::Session;
use crate::term::get_generation;
use crate::types::{Command, LeaderId, ProposalId, RaftTypes};

/// The greatest length of a proposal's payload.
pub const MAX_PAYLOAD_LENGTH: usize = 256 << 20;

/// The right to make one sequence of proposals.
///
/// When it is published, every earlier entry has been applied. The proposals that get applied are a
/// prefix of those made with it, and no other proposal is applied between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Leadership {
    epoch: u64,
    recovery_count: u64,
}

impl Leadership {
    /// Returns the number of forced recoveries so far, each of which may have lost proposals.
    pub fn get_recovery_count(&self) -> u64 {
        self.recovery_count
    }
}

type ProposalResult = Result<u64, ConsensusError>;

/// Resolves to the log index of a proposal once this node has applied it. After an error the
/// [`Leadership`] has ended. Dropping the future does not withdraw the proposal.
pub struct Proposal(oneshot::Receiver<ProposalResult>);

impl Future for Proposal {
    type Output = ProposalResult;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<ProposalResult> {
        let message = "leadership ended before the proposal was applied; it may still be";
        let result = Pin::new(&mut self.0).poll(context);
        result.map(|result| result.unwrap_or_else(|_| Err(ConsensusError::unavailable(message))))
    }
}

impl Proposal {
    pub(crate) fn from_error(error: ConsensusError) -> Self {
        let (sender, receiver) = oneshot::channel();
        let _ = sender.send(Err(error));
        Self(receiver)
    }
}

struct QueuedProposal {
    payload: Bytes,
    /// Present if the proposal has dependencies.
    guard: Option<RetentionGuard>,
    result: oneshot::Sender<ProposalResult>,
}

/// The current leadership of a node, and the queue of its proposals.
#[derive(Default)]
pub(crate) struct LeadershipSlot {
    queue: Mutex<Option<(Leadership, mpsc::UnboundedSender<QueuedProposal>)>>,
    published: watch::Sender<Option<Leadership>>,
    /// Whether an epoch has proposals to finish, even if it takes no new ones.
    is_active: watch::Sender<bool>,
}

impl LeadershipSlot {
    pub fn subscribe(&self) -> watch::Receiver<Option<Leadership>> {
        self.published.subscribe()
    }

    /// Returns `None` if `leadership` has ended.
    pub fn queue_proposal(
        &self,
        leadership: Leadership,
        payload: Bytes,
        retention: Option<&Retention>,
    ) -> Option<Proposal> {
        let guard = retention.map(|retention| retention.retain_payloads(vec![payload.clone()]));
        let (result, receiver) = oneshot::channel();
        let queue = self.queue.lock();
        let (_, sender) = queue.as_ref().filter(|(current, _)| *current == leadership)?;
        sender.send(QueuedProposal { payload, guard, result }).ok()?;
        Some(Proposal(receiver))
    }

    /// Refuses new proposals. Those already queued continue.
    pub fn close_queue(&self) {
        *self.queue.lock() = None;
    }

    pub async fn wait_until_inactive(&self) {
        let _ = self.is_active.subscribe().wait_for(|is_active| !is_active).await;
    }

    fn publish_leadership(&self, leadership: Leadership) -> Epoch<'_> {
        let (sender, proposals) = mpsc::unbounded_channel();
        *self.queue.lock() = Some((leadership, sender));
        self.is_active.send_replace(true);
        let previous = self.published.send_replace(Some(leadership));
        assert_eq!(previous, None, "{leadership:?} overlaps another leadership");
        let next_id = ProposalId { epoch: leadership.epoch, sequence: 0 };
        Epoch { slot: self, proposals, next_id, pending: VecDeque::new() }
    }
}

type WriteReceiver = OneshotReceiverOf<RaftTypes, ClientWriteResult<RaftTypes>>;

/// A published leadership. Dropping it withdraws the leadership, then fails its proposals.
struct Epoch<'a> {
    slot: &'a LeadershipSlot,
    proposals: mpsc::UnboundedReceiver<QueuedProposal>,
    next_id: ProposalId,
    pending: VecDeque<(WriteReceiver, QueuedProposal)>,
}

impl Drop for Epoch<'_> {
    fn drop(&mut self) {
        self.slot.close_queue();
        self.slot.published.send_replace(None);
        self.slot.is_active.send_replace(false);
    }
}

impl Epoch<'_> {
    /// Runs until a proposal fails, or the queue is closed and every proposal has completed.
    async fn serve_proposals(&mut self, session: &Session) -> Option<()> {
        loop {
            let oldest = OptionFuture::from(self.pending.front_mut().map(|(write, _)| write));
            tokio::select! {
                biased;
                Some(response) = oldest => {
                    let response = response.ok()?.ok().filter(|response| response.data)?;
                    let (_, proposal) = self.pending.pop_front()?;
                    session.context.counters.lock().proposal_count += 1;
                    let _ = proposal.result.send(Ok(response.log_id.index));
                }
                Some(proposal) = self.proposals.recv() => self.submit_proposal(session, proposal).await?,
                else => return None,
            }
        }
    }

    async fn submit_proposal(&mut self, session: &Session, proposal: QueuedProposal) -> Option<()> {
        let length = proposal.payload.len();
        if length > MAX_PAYLOAD_LENGTH {
            let message = format!("a payload of {length} bytes exceeds {MAX_PAYLOAD_LENGTH} bytes");
            self.slot.close_queue();
            let _ = proposal.result.send(Err(ConsensusError::InvalidArgument(message)));
            return None;
        }
        let command = Command::Proposal {
            id: self.next_id,
            has_dependencies: proposal.guard.is_some(),
            payload: proposal.payload.clone(),
        };
        self.next_id.sequence += 1;
        let (responder, write) = ProgressResponder::complete_only();
        self.pending.push_back((write, proposal));
        session.raft.client_write_ff(command, Some(responder)).await.ok()
    }
}

/// Publishes a leadership whenever this node can commit proposals.
pub(crate) async fn maintain_leadership(session: &Session) {
    let context = &session.context;
    let get_term = || -> Option<LeaderId> {
        session.get_own_leader_id().filter(|_| session.log.get_write_error().is_none())
    };
    loop {
        let can_begin = || get_term().is_some() && !context.is_resigning.load(Ordering::Relaxed);
        session.wait_until(can_begin).await;
        let Some(term) = get_term() else { continue };
        let epoch = async {
            let response = tokio::select! {
                biased;
                response = session.raft.client_write(Command::BeginEpoch) => response.ok()?,
                never = session.transfer_leadership_while_lagging() => match never {},
            };
            context.counters.lock().leadership_count += 1;
            let recovery_count = get_generation(Some(response.log_id));
            let leadership = Leadership { epoch: response.log_id.index, recovery_count };
            tracing::info!(address = context.config.address, term.term, "this node is the leader");
            context.leadership.publish_leadership(leadership).serve_proposals(session).await
        };
        tokio::select! {
            biased;
            () = session.wait_until(|| get_term() != Some(term)) => {}
            _ = epoch => {}
        }
        // openraft may go on rejecting writes for a moment, as during a transfer.
        tokio::time::sleep(context.config.timeouts.heartbeat_interval / 10).await;
    }
}
