//! Detects that this node ID has run elsewhere since this host's witness was written.
//!
//! A witness knows only its own host. So each start without a valid witness begins an *incarnation*,
//! with a number above all that the other nodes know for the ID. The nodes that verify the log record
//! that number durably, and they intersect every quorum. A start with a valid witness continues its
//! incarnation only after a quorum, which it needs anyway, has reported no later one.

use std::collections::BTreeSet;

use super::probe::{NodeReport, ProbeRound, ProbeScope, run_probe_round};
use super::{Decision, decide_round};
use crate::context::Context;
use crate::session::Session;
use crate::storage::{Incarnations, Log};
use crate::types::NodeId;
use crate::{ConsensusError, platform};

/// A random step keeps two hosts that start from the same number apart.
const MAX_STEP: u64 = 1 << 20;

fn draw_next_incarnation(log: &Log, known: u64) -> Incarnations {
    Incarnations::from([(log.get_node_id(), known + platform::draw_random(1..MAX_STEP))])
}

/// Gives the unverified `log` a new incarnation, which its probes then announce.
pub(super) async fn begin_incarnation(log: &Log) -> Result<(), ConsensusError> {
    let next = draw_next_incarnation(log, log.get_own_incarnation());
    log.raise_incarnations(&next).await.map_err(ConsensusError::unavailable)
}

/// Ensures that this node never votes or acknowledges without knowing the `number` of `node_id`.
///
/// If the write to `log` fails or hangs, the number stays in memory, and the witness is removed until
/// the write completes. A start before that needs answers from so many voters that one of them has
/// recorded the number.
pub(super) async fn record_incarnation(
    context: &Context,
    log: &Log,
    node_id: NodeId,
    number: u64,
) -> Result<(), ConsensusError> {
    let numbers = Incarnations::from([(node_id, number)]);
    let timeout = context.config.timeouts.election_timeout_max;
    let result = tokio::time::timeout(timeout, log.raise_incarnations(&numbers)).await;
    result.unwrap_or_else(|_| log.suspend_witness()).map_err(ConsensusError::unavailable)
}

/// Learns the incarnations in `report`. A later one of this node returns it to recovery, under a
/// number that is later still.
pub(super) fn observe_incarnations(context: &Context, log: &Log, report: &NodeReport) {
    let mut numbers = Incarnations::clone(&report.incarnations);
    let own_number = numbers.remove(&log.get_node_id());
    if let Some(later) = own_number.filter(|number| *number > log.get_own_incarnation()) {
        tracing::warn!(address = context.config.address, "this node has also run from another log");
        context.report_missing_entry(log, None);
        numbers.extend(draw_next_incarnation(log, later));
    }
    log.submit_incarnations(&numbers);
}

/// Returns when a quorum knows no later incarnation than that of `log`, when `log` is no longer
/// verified, or with the reason for which the node must rejoin.
pub(super) async fn confirm_incarnation(context: &Context, log: &Log) -> Option<String> {
    while log.is_verified() && !log.is_sole_voter() {
        let round = run_probe_round(context, log, ProbeScope::Voters, 0).await;
        if has_quorum(&round) {
            break;
        }
        if let Decision::Rejoin(reason) = decide_round(context, log, &round) {
            return Some(reason);
        }
        context.set_recovery_reason(format!(
            "the node waits for a majority of the voters; {}",
            super::decision::OPERATOR_HINT
        ));
        tokio::time::sleep(context.config.timeouts.heartbeat_interval).await;
    }
    None
}

fn has_quorum(round: &ProbeRound) -> bool {
    let ids: BTreeSet<NodeId> =
        round.list_reports().chain([&round.own]).map(|report| report.node_id).collect();
    let voter_sets = round.find_newest_report().membership.membership().get_joint_config();
    !voter_sets.is_empty() && voter_sets.iter().all(|set| 2 * (set & &ids).len() > set.len())
}

/// Learns the voters' numbers at the start and after each membership change, because the nodes that
/// recorded a number need not intersect the quorums of a later membership. It never returns.
pub(crate) async fn copy_incarnations(session: &Session) {
    let get_membership_id = || *session.log.get_memberships().0.log_id();
    loop {
        session.wait_until(|| session.get_leader_address().is_some()).await;
        let membership_id = get_membership_id();
        run_probe_round(&session.context, &session.log, ProbeScope::Voters, 0).await;
        session.wait_until(|| get_membership_id() != membership_id).await;
    }
}
