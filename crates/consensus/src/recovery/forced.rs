//! Recovery without a quorum, at an operator's request.
//!
//! The reachable node with the greatest log appends a membership in which it is the sole voter, in
//! a term of the next generation. The other members become learners and keep their roles, so each
//! is promoted again once it has caught up. A node of an earlier generation can neither lead nor be
//! elected by a node of the new one, and it returns to recovery when it meets one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use super::probe::{NodeReport, ProbeRound, ProbeScope, run_probe_round};
use crate::context::Context;
use crate::network::{Links, Request, TrafficClass};
use crate::storage::Log;
use crate::term::draw_next_generation_term;
use crate::types::{Member, MemberRole, Membership, NodeId, StoredMembership};
use crate::{ApplicationError, Config, ConsensusError};

/// The limit on the whole request. It includes restoring the application's checkpoint.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(600);
/// A node that cannot join returns to its own log within this time, if it has one.
const LOG_TIMEOUT: Duration = Duration::from_secs(10);

/// The result of [`request_forced_recovery`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryReport {
    /// The node whose log the cluster continues.
    pub leader_address: String,
    /// The index of the last entry that was kept.
    pub last_index: u64,
    /// The members that did not answer. They do not vote until they have returned and caught up.
    pub unreachable_addresses: Vec<String>,
}

/// Asks the running node at `address` to resume with the nodes that it can reach. Entries that only
/// the other nodes hold are no longer part of the cluster's history, even if they were acknowledged.
///
/// It is refused if one of those nodes leads with a quorum, or if they can elect a leader. `config` supplies the credentials.
pub async fn request_forced_recovery(
    config: &Config,
    address: &str,
) -> Result<RecoveryReport, ConsensusError> {
    let links = Links::new(config, Handle::current());
    let request = Request::ForceRecovery { may_forward: true };
    links.send_request(address, TrafficClass::Control, &request, REQUEST_TIMEOUT).await
}

/// Serves [`request_forced_recovery`].
pub(crate) async fn force_recovery(
    context: &Context,
    may_forward: bool,
) -> Result<RecoveryReport, ConsensusError> {
    let log = wait_for_log(context).await?;
    let round = run_probe_round(context, &log, ProbeScope::Members, 0).await;
    if let Some(error) = &round.version_error {
        let message = format!(
            "a node of another release may have a leader, so stop or upgrade it first: {error}"
        );
        return Err(ConsensusError::InvalidArgument(message));
    }
    let own = &round.own;
    let reports = || round.answers.iter().filter_map(|(address, it)| Some((address, it.as_ref()?)));
    let is_leader = context.get_session().is_ok_and(|it| it.get_own_leader_id().is_some());
    // A new generation would also stop the nodes of a history that has diverged from this one.
    let diverged = round.diverged.iter().map(|(address, report)| (address, report));
    let leader =
        reports().chain(diverged.clone()).find(|(_, it)| it.is_leader).map(|(address, _)| address);
    if let Some(address) = leader.or(is_leader.then_some(&round.own_address)) {
        let message = format!("{address} leads a quorum, so the cluster needs no recovery");
        return Err(ConsensusError::InvalidArgument(message));
    }
    // Such nodes can acknowledge entries after their answers, which the new generation would abandon.
    let can_lead = context.get_session().is_ok() && log.get_write_error().is_none();
    if has_electing_quorum(&round, can_lead) {
        let message = "the voters that answer form a quorum and can elect a leader, so the cluster \
                       needs no recovery; if they elect none, stop the faulty ones first";
        return Err(ConsensusError::InvalidArgument(message.into()));
    }
    let rank = |report: &NodeReport| (report.summary.last, report.has_voter(report.node_id));
    // Another history loses nothing of this one if it has all of its proposals.
    let complete = diverged.filter(|(_, it)| log.find_proposal_absent_from(&it.summary).is_none());
    if let Some((address, greatest)) =
        reports().chain(complete).max_by_key(|(_, report)| rank(report))
        && rank(greatest) > rank(own)
        && may_forward
    {
        let request = Request::ForceRecovery { may_forward: false };
        return context
            .links
            .send_request(address, TrafficClass::Control, &request, REQUEST_TIMEOUT)
            .await;
    }

    let diverged_reports = round.diverged.iter().map(|(_, report)| report);
    let leader_ids = (round.list_reports().chain(diverged_reports).chain([own]))
        .flat_map(|report| [report.leader_id, report.missing_entry.map(|entry| entry.leader_id)]);
    let greatest_term = leader_ids.flatten().map(|leader_id| leader_id.term).max().unwrap_or(0);
    let addresses: BTreeSet<_> = own.membership.nodes().map(|(_, it)| &it.address).collect();
    let is_unreachable =
        |address: &&String| **address != round.own_address && !round.answers.contains_key(*address);
    let unreachable_addresses: Vec<_> =
        addresses.into_iter().filter(is_unreachable).cloned().collect();
    let (result, receiver) = oneshot::channel();
    let abandoned_addresses = unreachable_addresses.clone();
    *context.forced_start.lock() = Some(ForcedStart { greatest_term, abandoned_addresses, result });
    context.report_missing_entry(&wait_for_log(context).await?, None);
    let last_index = receiver
        .await
        .map_err(|_| ConsensusError::unavailable("the node has resumed by itself meanwhile"))??;
    Ok(RecoveryReport { leader_address: round.own_address, last_index, unreachable_addresses })
}

/// Returns whether a majority of each voter set is running with a current log. `can_lead` is this node's state.
fn has_electing_quorum(round: &ProbeRound, can_lead: bool) -> bool {
    let reports = round.list_reports().filter(|report| report.can_lead);
    let reports = reports.chain(can_lead.then_some(&round.own));
    let ids: BTreeSet<_> =
        reports.filter(|it| !it.may_be_rolled_back).map(|it| it.node_id).collect();
    let voter_sets = round.find_newest_report().membership.membership().get_joint_config();
    !voter_sets.is_empty()
        && voter_sets.iter().all(|voters| voters.intersection(&ids).count() * 2 > voters.len())
}

async fn wait_for_log(context: &Context) -> Result<Log, ConsensusError> {
    let wait = async {
        loop {
            match context.get_log() {
                Some(log) => return log,
                None => tokio::time::sleep(context.config.timeouts.heartbeat_interval).await,
            }
        }
    };
    tokio::time::timeout(LOG_TIMEOUT, wait).await.map_err(|_| create_no_log_error())
}

fn create_no_log_error() -> ConsensusError {
    let message = "the node has no usable log; run the recovery on a node that has one";
    ConsensusError::InvalidArgument(message.into())
}

/// The part of a forced recovery that must run while openraft is stopped.
pub(crate) struct ForcedStart {
    greatest_term: u64,
    /// The members that did not answer.
    abandoned_addresses: Vec<String>,
    /// Receives the index of the last entry that was kept.
    result: oneshot::Sender<Result<u64, ConsensusError>>,
}

impl ForcedStart {
    /// Returns the members that the recovery does without, unless its caller has given up.
    pub fn get_abandoned_addresses(&self) -> Option<Vec<String>> {
        (!self.result.is_closed()).then(|| self.abandoned_addresses.clone())
    }

    /// Ends the request, because the node at `address` has failed to restore its checkpoint with `error`.
    pub fn report_failed_restore(self, address: &str, error: &ApplicationError) {
        let message = format!(
            "{address} has the newest log, but cannot load its checkpoint ({error}); repair its data \
             directory, or stop it and repeat the command to continue from an older log, or restore a \
             backup to a new cluster"
        );
        let _ = self.result.send(Err(ConsensusError::InvalidArgument(message)));
    }

    pub(super) async fn execute(self, context: &Context, log: &Log) -> Result<(), ConsensusError> {
        let position = log.get_position();
        // A request whose caller has given up must not take effect at some later restart.
        let Some(last_log_id) = position.last_log_id.filter(|_| !self.result.is_closed()) else {
            let _ = self.result.send(Err(create_no_log_error()));
            return Ok(());
        };
        let (address, last_index) = (&context.config.address, last_log_id.index);
        let membership = demote_other_voters(&log.get_memberships().0, log.get_node_id(), address);
        let term = draw_next_generation_term(self.greatest_term.max(position.get_term()));
        tracing::warn!(address, last_index, term, "forced recovery: later entries are abandoned");
        log.start_generation(term, membership).await.map_err(ConsensusError::unavailable)?;
        let _ = self.result.send(Ok(last_index));
        Ok(())
    }
}

/// Returns `current` with `node_id` as the sole voter, and the newest ID of each other address.
fn demote_other_voters(current: &StoredMembership, node_id: NodeId, address: &str) -> Membership {
    let own_member = Member { address: address.to_owned(), role: MemberRole::Voter };
    let (voters, learners): (Vec<_>, Vec<_>) =
        current.nodes().partition(|(id, _)| current.voter_ids().any(|voter_id| voter_id == **id));
    let by_address: BTreeMap<_, _> = (voters.into_iter().chain(learners))
        .chain([(&node_id, &own_member)])
        .map(|(id, member)| (&member.address, (*id, member.clone())))
        .collect();
    let members: BTreeMap<_, _> = by_address.into_values().collect();
    Membership::new(vec![BTreeSet::from([node_id])], members).expect("the voter is a member")
}
