//! What a restarted node learns from its peers before it trusts its own log.
//!
//! A rolled-back disk may have forgotten votes and acknowledgements. Any quorum that counted them
//! also contains another node, so the greatest position among enough other nodes bounds them. The
//! node raises its vote to that bound, and treats the log ID as a floor: it supports no candidate
//! below it, itself included, until its own log reaches it.
//!
//! A node that did not answer may still hold a forgotten reply and complete its quorum later. In
//! that case the nodes that did answer are first moved to a term that it cannot have reached.
//!
//! The membership on the disk may be old too. So the node also probes whoever contacts it, and
//! returns to recovery whenever it finds evidence of a later history.
//! `journal/decisions/disk-loss-safety.md` and `journal/decisions/stale-membership.md` have the full argument.

mod decision;
mod evidence;
mod forced;
mod incarnation;
mod probe;

use tokio::time::Instant;

pub(crate) use self::decision::Decision;
pub(crate) use self::evidence::{check_receipt, create_receipt, observe_peer};
pub(crate) use self::forced::{ForcedStart, force_recovery};
pub use self::forced::{RecoveryReport, request_forced_recovery};
pub(crate) use self::incarnation::copy_incarnations;
use self::incarnation::{begin_incarnation, confirm_incarnation};
pub(crate) use self::probe::{NodeReport, answer_probe, send_probe};
use self::probe::{ProbeRound, ProbeScope, run_probe_round};
use crate::ConsensusError;
use crate::context::Context;
use crate::storage::Log;
use crate::term::{ERA_SHIFT, draw_unused_term, is_same_generation};
use crate::types::{LeaderId, NodeId};

/// The candidate in a vote that only raises the term. No node has this ID.
const FENCE_NODE_ID: NodeId = 0;

/// Returns when `log` is verified, or with the reason for which the node must rejoin.
pub(crate) async fn verify_log(
    context: &Context,
    log: &Log,
) -> Result<Option<String>, ConsensusError> {
    if let Some(reason) = confirm_incarnation(context, log).await {
        return Ok(Some(reason));
    }
    if !log.is_verified() {
        begin_incarnation(log).await?;
    }
    let timeouts = &context.config.timeouts;
    // A fence costs an election, so nodes that start together first get time to answer.
    let fence_time = Instant::now() + timeouts.get_silence_timeout();
    // In this time the members of a newer membership replace their connections to this node.
    let contact_timeout = 2 * timeouts.get_silence_timeout();
    let mut contact_deadline = Instant::now() + contact_timeout;
    #[cfg(test)]
    if crate::simulation::ReintroducedFault::TrustedMembership.is_active() && log.is_sole_voter() {
        log.set_verified(log.get_position()).await.map_err(ConsensusError::unavailable)?;
    }
    while !log.is_verified() {
        let forced_start = context.forced_start.lock().take();
        if let Some(forced_start) = forced_start {
            forced_start.execute(context, log).await?;
            continue;
        }
        let incarnation = log.get_own_incarnation();
        match consult_peers(context, log, Instant::now() >= fence_time).await {
            // The other nodes have not recorded the new number yet.
            Decision::Resume { .. } if incarnation != log.get_own_incarnation() => continue,
            Decision::Resume { is_proven: false, .. } if Instant::now() < contact_deadline => {
                let reason = "the node waits for members that its log may not name";
                context.set_recovery_reason(reason.into());
            }
            Decision::Resume { mut bound, is_proven } => {
                if !is_proven {
                    let term = draw_unused_term(bound.get_term());
                    bound.leader_id = Some(LeaderId { term, node_id: FENCE_NODE_ID });
                }
                log.set_verified(bound).await.map_err(ConsensusError::unavailable)?;
                continue;
            }
            Decision::Rejoin(reason) => return Ok(Some(reason)),
            Decision::Wait(reason) => {
                // Whatever keeps the known voters away may also keep the unknown ones away.
                contact_deadline = Instant::now() + contact_timeout;
                context.set_recovery_reason(reason);
            }
            Decision::Fence { .. } => {}
        }
        tokio::time::sleep(timeouts.heartbeat_interval).await;
    }
    // A request that arrived during the last round fails, since the node has resumed without it.
    context.forced_start.lock().take();
    Ok(None)
}

/// Probes the other members. With `may_fence`, which causes an election if a member does not
/// answer, the decision is [`Decision::Fence`] only for a running node that has found a leader.
pub(crate) async fn consult_peers(context: &Context, log: &Log, may_fence: bool) -> Decision {
    let round = run_probe_round(context, log, ProbeScope::Voters, 0).await;
    let mut decision = decide_round(context, log, &round);
    if let (Decision::Wait(_), Some(error)) = (&decision, &round.version_error) {
        return Decision::Wait(format!("all nodes must run the same release: {error}"));
    }
    let Decision::Fence { bound: first_bound, .. } = decision else { return decision };
    // A running node fences only to lower a floor that may keep the others from electing a leader.
    if !may_fence || (log.is_verified() && round.list_reports().any(|report| report.is_leader)) {
        return decision;
    }
    // An era is entered only after enough nodes are in the one before it. So no node is more than
    // one era ahead of the greatest that was reported, and the last step here overtakes all.
    let reported_era = first_bound.get_term() >> ERA_SHIFT;
    if !is_same_generation(first_bound.get_term(), (reported_era + 2) << ERA_SHIFT) {
        return Decision::Wait("no era is left for a fence, so every voter must answer".into());
    }
    for era in reported_era..=reported_era + 2 {
        let round = run_probe_round(context, log, ProbeScope::Voters, era << ERA_SHIFT).await;
        decision = decide_round(context, log, &round);
        if matches!(decision, Decision::Rejoin(_) | Decision::Wait(_)) {
            return decision;
        }
    }
    match decision {
        Decision::Fence { bound, is_proven } => Decision::Resume { bound, is_proven },
        other => other,
    }
}

fn decide_round(context: &Context, log: &Log, round: &ProbeRound) -> Decision {
    if round.list_reports().any(|report| report.is_leader) {
        context.clear_alarm();
        return decision::decide_recovery(round);
    }
    // A history of an earlier generation is one whose loss the operator has accepted.
    let generation = round.own.summary.get_generation();
    let diverged = (round.diverged.iter())
        .filter(|(_, report)| report.summary.get_generation() >= generation)
        .max_by_key(|(_, report)| report.is_leader);
    let Some((address, other)) = diverged else { return decision::decide_recovery(round) };
    if other.is_leader {
        context.report_missing_entry(log, other.summary.committed);
        return match context.check_lost_proposals(log, address, &other.summary) {
            Ok(()) => Decision::Rejoin(format!("the log has diverged from that of {address}")),
            Err(alarm) => Decision::Wait(alarm),
        };
    }
    let decision = decision::decide_recovery(round);
    // A node that is about to resume may yet find a quorum with its own history.
    if log.is_verified() || matches!(decision, Decision::Wait(_)) {
        let _ = context.check_lost_proposals(log, address, &other.summary);
    }
    decision
}
