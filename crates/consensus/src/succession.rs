//! The pre-vote that follows the failure of a leader.
//!
//! openraft's own pre-vote is refused until the failed leader's lease has expired. This one is granted
//! by each voter that has itself found the leader to have failed. With a quorum, the voter with the
//! greatest log starts an ordinary election in the form of a leadership transfer, which overrides the
//! leases. That is safe because neither reads nor writes rely on a lease.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::atomic::Ordering;

use futures_util::future::join_all;
use openraft::raft::TransferLeaderRequest;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::network::{RaftMessage, Request, TrafficClass};
use crate::session::Session;
use crate::types::{LogId, NodeId, Vote};

/// The answer of a voter that agrees that the leader has failed.
#[derive(Serialize, Deserialize)]
pub(crate) struct Consent {
    /// The least log that the voter would vote for.
    required_log_id: Option<LogId>,
    /// `None` if the voter cannot campaign.
    rank: Option<Rank>,
}

/// Only the voter with the greatest rank campaigns, so that no election has two candidates.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Rank {
    last_log_id: Option<LogId>,
    is_unimpaired: bool,
    node_id: NodeId,
}

/// Returns `None` if this node cannot vote.
fn create_consent(session: &Session) -> Option<Consent> {
    let (context, log) = (&session.context, &session.log);
    let (last_log_id, floor) = (log.get_position().last_log_id, log.get_floor());
    let rank = Rank {
        last_log_id,
        is_unimpaired: !context.is_impaired.load(Ordering::Relaxed),
        node_id: log.get_node_id(),
    };
    let can_campaign = floor.is_none() && !context.is_resigning.load(Ordering::Relaxed);
    let consent =
        Consent { required_log_id: last_log_id.max(floor), rank: can_campaign.then_some(rank) };
    log.get_write_error().is_none().then_some(consent)
}

/// Answers another voter, which may have noticed the failure of the leader with `vote` a little sooner.
pub(crate) async fn answer_pre_vote(session: &Session, vote: Vote) -> Option<Consent> {
    let limit = session.context.config.timeouts.heartbeat_interval;
    timeout(limit, session.failure_detector.wait_for_failure(vote)).await.ok()?;
    create_consent(session)
}

/// Tries to succeed the leader with `vote` until the caller cancels it.
pub(crate) async fn campaign_repeatedly(session: &Session, vote: Vote) -> Infallible {
    loop {
        if run_pre_vote(session, vote).await == Some(true) {
            let request = TransferLeaderRequest::new(vote, session.log.get_node_id(), None);
            let _ = session.raft.handle_transfer_leader(request).await;
        }
        sleep(session.context.config.timeouts.heartbeat_interval / 5).await;
    }
}

/// Returns whether this node should campaign, or `None` if it cannot.
async fn run_pre_vote(session: &Session, vote: Vote) -> Option<bool> {
    let (context, log) = (&session.context, &session.log);
    let (own_id, (membership, _)) = (log.get_node_id(), log.get_memberships());
    membership.voter_ids().find(|voter_id| *voter_id == own_id)?;
    let ask_voter = async |target: NodeId| {
        let address = &membership.get_node(&target)?.address;
        let (summary, message) = (Some(log.get_summary()), RaftMessage::Succeed(vote));
        let request = Request::Raft { target, summary, message };
        let limit = 2 * context.config.timeouts.heartbeat_interval;
        let answer = context.links.send_request(address, TrafficClass::Control, &request, limit);
        answer.await.ok().flatten().map(|consent: Consent| (target, consent))
    };
    let voter_ids = membership.voter_ids();
    let voter_ids = voter_ids.filter(|id| *id != own_id && *id != vote.leader_id.node_id);
    let consents = join_all(voter_ids.map(ask_voter)).await;
    let own_rank = create_consent(session)?.rank?;
    let mut supporter_ids = BTreeSet::from([own_id]);
    for (voter_id, consent) in consents.into_iter().flatten() {
        if consent.rank.as_ref() > Some(&own_rank) {
            return Some(false);
        }
        if consent.required_log_id <= own_rank.last_log_id {
            supporter_ids.insert(voter_id);
        }
    }
    let has_majority =
        |voters: &BTreeSet<NodeId>| 2 * voters.intersection(&supporter_ids).count() > voters.len();
    Some(membership.membership().get_joint_config().iter().all(has_majority))
}
