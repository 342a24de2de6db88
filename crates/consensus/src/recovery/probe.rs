//! Asking other nodes for the state of their logs, and answering them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anabranch_base::ErrorCode;
use futures_util::future::join_all;
use openraft::raft::VoteRequest;
use serde::{Deserialize, Serialize};

use super::incarnation::{observe_incarnations, record_incarnation};
use super::{FENCE_NODE_ID, observe_peer};
use crate::ConsensusError;
use crate::context::{Context, Phase};
use crate::network::{Request, TrafficClass};
use crate::storage::{Incarnations, Log};
use crate::summary::LogSummary;
use crate::types::{LeaderId, LogId, NodeId, StoredMembership, Vote, is_sole_voter};

/// The answer of a node that has a log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct NodeReport {
    pub node_id: NodeId,
    /// The greatest candidate or leader that the node has accepted.
    pub leader_id: Option<LeaderId>,
    pub summary: LogSummary,
    /// A committed entry that the log is known to lack. A running node does not send it.
    pub missing_entry: Option<LogId>,
    /// Whether the log may lack entries that the node has acknowledged: it is not verified yet, or has
    /// not reached its floor.
    pub may_be_rolled_back: bool,
    pub membership: StoredMembership,
    /// Present unless the node knows that `membership` is committed.
    pub previous_membership: Option<StoredMembership>,
    /// Whether the node leads and has heard from a quorum recently.
    pub is_leader: bool,
    /// The last index that the sender of the probe has acknowledged to this leader.
    pub matched_index: Option<u64>,
    /// Whether the node is running and can write its log.
    pub can_lead: bool,
    /// See [`crate::Node::set_impaired`].
    pub is_impaired: bool,
    /// The last index that the node has applied, if it is running.
    pub applied_index: Option<u64>,
    pub incarnations: Arc<Incarnations>,
}

impl NodeReport {
    fn from_log(log: &Log) -> Self {
        // In this order the summary is at least as new as the flag, and the vote and the membership are
        // at least as new as the summary.
        let may_be_rolled_back = !log.is_verified() || log.get_floor().is_some();
        let summary = log.get_summary();
        let (membership, previous_membership) = log.get_memberships();
        Self {
            node_id: log.get_node_id(),
            leader_id: log.get_position().leader_id,
            summary,
            missing_entry: log.get_missing_entry(),
            may_be_rolled_back,
            membership,
            previous_membership,
            incarnations: log.get_incarnations(),
            ..Self::default()
        }
    }

    /// Returns the voters, by ID and address, in both memberships.
    pub(super) fn list_voters(&self) -> impl Iterator<Item = (NodeId, &String)> {
        [&self.membership].into_iter().chain(&self.previous_membership).flat_map(|membership| {
            membership.voter_ids().filter_map(|id| Some((id, &membership.get_node(&id)?.address)))
        })
    }

    pub(super) fn has_voter(&self, node_id: NodeId) -> bool {
        self.list_voters().any(|(id, _)| id == node_id)
    }

    fn list_addresses(&self, scope: ProbeScope) -> BTreeSet<String> {
        let members = self.membership.nodes().map(|(_, member)| &member.address);
        let members = members.filter(|_| scope == ProbeScope::Members);
        self.list_voters().map(|(_, address)| address).chain(members).cloned().collect()
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ProbeScope {
    Voters,
    Members,
}

/// What a node knows after probing the others.
#[derive(Default)]
pub(super) struct ProbeRound {
    pub own_address: String,
    pub own: NodeReport,
    /// The answers by address. `None` stands for a node without a log of this node's history.
    pub answers: BTreeMap<String, Option<NodeReport>>,
    /// The reports, by address, whose history has diverged from this node's.
    pub diverged: Vec<(String, NodeReport)>,
    /// The error of a node that is running, but has another protocol version.
    pub version_error: Option<String>,
}

impl ProbeRound {
    pub fn list_reports(&self) -> impl Iterator<Item = &NodeReport> + Clone {
        self.answers.values().flatten()
    }

    /// Returns the report of the greatest log, which holds every committed entry of the others.
    pub fn find_newest_report(&self) -> &NodeReport {
        let rank = |report: &&NodeReport| (report.summary.last, report.is_leader);
        [&self.own].into_iter().chain(self.list_reports()).max_by_key(rank).unwrap_or(&self.own)
    }

    /// Also drops the report of a log that is known to be old and has diverged from a third one.
    fn separate_diverged_reports(&mut self) {
        for (address, answer) in &mut self.answers {
            let report = answer.take_if(|report| report.summary.diverges_from(&self.own.summary));
            self.diverged.extend(report.map(|report| (address.clone(), report)));
        }
        let intact = self.list_reports().filter(|report| report.missing_entry.is_none());
        let intact: Vec<_> = intact.map(|report| report.summary.clone()).collect();
        for answer in self.answers.values_mut() {
            answer.take_if(|report| {
                report.missing_entry.is_some()
                    && intact.iter().any(|summary| summary.diverges_from(&report.summary))
            });
        }
    }
}

/// Probes the members in `scope` of each membership that it finds, and the nodes that made contact.
pub(super) async fn run_probe_round(
    context: &Context,
    log: &Log,
    mut scope: ProbeScope,
    minimum_term: u64,
) -> ProbeRound {
    let own = NodeReport::from_log(log);
    if is_sole_voter(&own.membership, own.node_id) {
        scope = ProbeScope::Members;
    }
    let mut addresses = own.list_addresses(scope);
    if addresses.is_empty() {
        addresses.extend(context.config.initial_voters.iter().cloned());
    }
    let own_address = context.config.address.clone();
    let mut probed_addresses = BTreeSet::from([own_address.clone()]);
    let (mut answers, mut version_error) = (BTreeMap::new(), None);
    loop {
        addresses.extend(context.peer_addresses.lock().iter().cloned());
        addresses.retain(|address| probed_addresses.insert(address.clone()));
        if addresses.is_empty() {
            break;
        }
        let probes =
            addresses.iter().map(|address| send_probe(context, log, address, minimum_term));
        let results = join_all(probes).await;
        for (address, result) in addresses.into_iter().zip(results) {
            match result {
                Ok(answer) => _ = answers.insert(address, answer),
                Err(error) => {
                    tracing::debug!(%error, "a probe failed");
                    if error.get_code() == ErrorCode::UnsupportedFormat {
                        version_error = Some(error.to_string());
                    }
                    context.peer_addresses.lock().remove(&address);
                }
            }
        }
        let reports = answers.values().flatten();
        addresses = reports.flat_map(|report: &NodeReport| report.list_addresses(scope)).collect();
    }
    context.counters.lock().recovery_attempt_count += 1;
    // A running node reads its own log last, so that it covers what a leader has reported.
    let own = NodeReport::from_log(log);
    let mut round = ProbeRound { own_address, own, answers, diverged: Vec::new(), version_error };
    round.separate_diverged_reports();
    round
}

pub(crate) async fn send_probe(
    context: &Context,
    log: &Log,
    address: &str,
    minimum_term: u64,
) -> Result<Option<NodeReport>, ConsensusError> {
    let (sender_id, summary) = (log.get_node_id(), log.get_summary());
    let new_incarnation = (!log.is_verified()).then(|| log.get_own_incarnation());
    let request = Request::Probe { sender_id, summary, minimum_term, new_incarnation };
    let timeout = 2 * context.config.timeouts.get_silence_timeout();
    let answer: Option<NodeReport> =
        context.links.send_request(address, TrafficClass::Control, &request, timeout).await?;
    Ok(answer.inspect(|report| {
        observe_peer(context, address, &report.summary);
        observe_incarnations(context, log, report);
    }))
}

/// Durably records the sender's `new_incarnation` and raises this node's term to `minimum_term`, then
/// reports its state.
pub(crate) async fn answer_probe(
    context: &Context,
    sender_id: NodeId,
    minimum_term: u64,
    new_incarnation: Option<u64>,
) -> Result<Option<NodeReport>, ConsensusError> {
    let _guard = context.startup_lock.lock().await;
    let phase = context.get_phase();
    if let Some((number, log)) = new_incarnation.zip(phase.get_log()) {
        record_incarnation(context, &log, sender_id, number).await?;
    }
    let fence = LeaderId { term: minimum_term, node_id: FENCE_NODE_ID };
    let session = match phase {
        Phase::Closed => return Err(context.create_recovering_error()),
        Phase::Joining => return Ok(None),
        Phase::Verifying(log) => {
            if minimum_term > 0 {
                log.raise_vote(fence).await.map_err(ConsensusError::unavailable)?;
            }
            return Ok(Some(NodeReport::from_log(&log)));
        }
        Phase::Running(session) => session,
    };
    if minimum_term > 0 {
        // As a transfer with the greatest possible log, the request passes every check but the term.
        let request = VoteRequest {
            vote: Vote::new(fence.term, fence.node_id),
            last_log_id: Some(LogId::new(LeaderId { term: u64::MAX, ..fence }, 0)),
            leadership_transfer_from: session.log.get_vote(),
        };
        let response = session.raft.vote(request).await.map_err(ConsensusError::unavailable)?;
        if response.vote.leader_id < fence {
            return Err(ConsensusError::unavailable("the vote changed during the probe"));
        }
    }
    let mut report = NodeReport::from_log(&session.log);
    if session.get_metrics().committed_membership_config.log_id() == report.membership.log_id() {
        report.previous_membership = None;
    }
    report.missing_entry = None;
    report.is_leader = session.get_own_leader_id().is_some() && session.log.is_verified();
    report.matched_index = session.get_matched_index(sender_id).filter(|_| report.is_leader);
    report.can_lead = session.log.get_write_error().is_none();
    report.is_impaired = context.is_impaired.load(Ordering::Relaxed);
    report.applied_index = session.get_applied_index();
    Ok(Some(report))
}
