//! The decision whether the answers to a round of probes bound what this node has promised.

use std::collections::BTreeSet;

use super::FENCE_NODE_ID;
use super::probe::{NodeReport, ProbeRound};
use crate::storage::Position;
use crate::term::get_generation;
use crate::types::{LeaderId, LogId, MemberRole, NodeId, can_commit_alone, is_sole_voter};

pub(super) const OPERATOR_HINT: &str =
    "if no other node will return, `anabranch cluster recover` resumes";

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Decision {
    /// The node may keep its ID. It has promised nothing beyond `bound`. That is not proven if some
    /// possible quorum has no other node with a log, so that waiting can reveal no more.
    Resume { bound: Position, is_proven: bool },
    /// Enough nodes answered, provided that they first move to a later era.
    Fence { bound: Position, is_proven: bool },
    /// The node must join under a new ID, for the given reason.
    Rejoin(String),
    /// The node may not take part yet, for the given reason.
    Wait(String),
}

pub(super) fn decide_recovery(round: &ProbeRound) -> Decision {
    let own = &round.own;
    let newest = round.find_newest_report();
    let own_member = newest.membership.get_node(&own.node_id);
    let own_index = own.summary.last.map(|log_id| log_id.index);
    if newest.is_leader && own_member.is_none() {
        return Decision::Rejoin(format!("node ID {} is no longer a member", own.node_id));
    }
    if let Some(matched_index) = newest.matched_index.filter(|index| Some(*index) > own_index) {
        let reason =
            format!("the log was rolled back: it lacks acknowledged entry {matched_index}");
        return Decision::Rejoin(reason);
    }
    let is_proven = match check_answers(round, newest) {
        Ok(is_proven) => is_proven,
        Err(reason) => return Decision::Wait(format!("{reason}; {OPERATOR_HINT}")),
    };

    let get_position = |report: &NodeReport| Position {
        leader_id: report.leader_id,
        last_log_id: get_floor_bound(report, newest),
    };
    let bound = round.list_reports().map(get_position).fold(get_position(own), Position::merge);
    let may_have_voted = own_member.is_some_and(|member| member.role == MemberRole::Voter)
        || newest.has_voter(own.node_id);
    // A removed leader goes on leading for a moment, and then it is in none of these memberships.
    let is_leader_known = bound.leader_id.is_none_or(|LeaderId { node_id, .. }| {
        node_id == FENCE_NODE_ID || newest.has_voter(node_id)
    });
    if !may_have_voted || (list_silent_voters(round, newest).is_empty() && is_leader_known) {
        Decision::Resume { bound, is_proven }
    } else {
        Decision::Fence { bound, is_proven }
    }
}

/// Returns the last entry of `report` that can have counted in a quorum. A floor beyond it might
/// exceed the log of every node that can be elected.
fn get_floor_bound(report: &NodeReport, newest: &NodeReport) -> Option<LogId> {
    let summary = &report.summary;
    if newest.membership.voter_ids().any(|id| id == report.node_id) {
        summary.last
    } else if newest.has_voter(report.node_id) {
        summary.committed.max(summary.last.min(*newest.membership.log_id()))
    } else {
        summary.committed
    }
}

/// Fails with the reason to wait, unless the nodes that answered with intact logs intersect every
/// quorum of the `newest` membership or no other can answer. Returns whether the bound is proven.
fn check_answers(round: &ProbeRound, newest: &NodeReport) -> Result<bool, String> {
    let own = &round.own;
    let intact_reports = round.list_reports().filter(|report| report.missing_entry.is_none());
    let intact_ids: BTreeSet<NodeId> = intact_reports.clone().map(|it| it.node_id).collect();
    let voter_sets = newest.membership.membership().get_joint_config();
    let silent_addresses = list_silent_voters(round, newest);
    let has_silent_voter = |ids: &BTreeSet<NodeId>| {
        let mut voters = ids.iter().filter_map(|id| newest.membership.get_node(id));
        voters.any(|voter| silent_addresses.contains(voter.address.as_str()))
    };
    // If two logs are rolled back, the silent voter can have the only copy of an entry.
    let current_reports = intact_reports.filter(|report| !report.may_be_rolled_back);
    let current_ids: BTreeSet<NodeId> = current_reports.map(|report| report.node_id).collect();
    let needs_answer = |ids| has_silent_voter(ids) && !intersects_quorums(&current_ids, ids);
    let mut open_sets = voter_sets.iter().filter(|ids| !intersects_quorums(&intact_ids, ids));
    if voter_sets.is_empty() || voter_sets.iter().any(needs_answer) {
        return Err(format!("too few voters have answered; silent: {silent_addresses:?}"));
    }
    let may_have_led_alone = can_commit_alone(&newest.membership, own.node_id);
    if let Some(missing) = own.missing_entry {
        let is_held = (round.list_reports().chain([own]))
            .any(|report| !report.summary.lacks_entry(Some(missing)));
        let is_abandoned = newest.summary.get_generation() > get_generation(Some(missing))
            || (newest.is_leader && !may_have_led_alone && newest.summary.last > Some(missing));
        // No learner can be elected to send its entries to a sole voter.
        if !(is_held || is_abandoned) || is_sole_voter(&newest.membership, own.node_id) {
            let index = missing.index;
            return Err(format!(
                "the log is an old copy, and no voter has committed entry {index}"
            ));
        }
    }
    if open_sets.clone().next().is_none() {
        return Ok(newest.is_leader || !may_have_led_alone);
    }
    // Every address has answered, so waiting for these voters cannot reveal more.
    let has_log = |id: &&NodeId| **id == own.node_id || intact_ids.contains(id);
    if open_sets.any(|ids| ids.iter().filter(has_log).count() <= ids.len() / 2) {
        return Err("too many voters have lost their logs".into());
    }
    // No membership can be newer than that of a leader with a quorum.
    Ok(newest.is_leader)
}

/// Returns whether every majority of `voter_ids` has one of `ids`.
fn intersects_quorums(ids: &BTreeSet<NodeId>, voter_ids: &BTreeSet<NodeId>) -> bool {
    (voter_ids - ids).len() <= voter_ids.len() / 2
}

fn list_silent_voters<'a>(round: &ProbeRound, newest: &'a NodeReport) -> BTreeSet<&'a str> {
    let addresses = newest.list_voters().map(|(_, address)| address.as_str());
    addresses
        .filter(|address| *address != round.own_address && !round.answers.contains_key(*address))
        .collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::summary::LogSummary;
    use crate::types::{Member, Membership, StoredMembership};

    /// Returns the report of `node_id` in a cluster with `voter_sets`. An address is its ID.
    fn create_report(node_id: NodeId, index: u64, voter_sets: &[&[NodeId]]) -> NodeReport {
        let sets: Vec<BTreeSet<_>> =
            voter_sets.iter().map(|ids| ids.iter().copied().collect()).collect();
        let create_member =
            |id: &NodeId| (*id, Member { address: id.to_string(), ..Member::default() });
        let members: BTreeMap<_, _> = sets.iter().flatten().map(create_member).collect();
        let leader_id = LeaderId { term: 1, node_id: 1 };
        NodeReport {
            node_id,
            leader_id: Some(leader_id),
            summary: LogSummary { last: Some(LogId::new(leader_id, index)), ..Default::default() },
            membership: StoredMembership::new(None, Membership::new(sets, members).unwrap()),
            ..NodeReport::default()
        }
    }

    /// Returns the round of node 1, whose log ends at index 0. The log of node N ends at index N.
    fn create_round(
        voter_sets: &[&[NodeId]],
        intact_ids: &[NodeId],
        emptied_ids: &[NodeId],
    ) -> ProbeRound {
        let intact =
            intact_ids.iter().map(|&id| (id.to_string(), Some(create_report(id, id, voter_sets))));
        let answers = intact.chain(emptied_ids.iter().map(|id| (id.to_string(), None))).collect();
        let own = create_report(1, 0, &[&[1]]);
        ProbeRound { own_address: "1".into(), own, answers, ..ProbeRound::default() }
    }

    fn describe_decision(round: &ProbeRound) -> String {
        let get_index = |bound: Position| bound.last_log_id.unwrap().index;
        match decide_recovery(round) {
            Decision::Resume { bound, is_proven: true } => {
                format!("resume at {}", get_index(bound))
            }
            Decision::Resume { bound, .. } => format!("unproven at {}", get_index(bound)),
            Decision::Fence { bound, .. } => format!("fence at {}", get_index(bound)),
            Decision::Rejoin(_) => "rejoin".into(),
            Decision::Wait(_) => "wait".into(),
        }
    }

    #[test]
    fn answers_must_intersect_every_quorum_of_the_newest_membership() {
        let decide = |sets: &[&[NodeId]], intact: &[NodeId], emptied: &[NodeId]| {
            describe_decision(&create_round(sets, intact, emptied))
        };
        assert_eq!(decide(&[&[1]], &[], &[]), "unproven at 0");
        assert_eq!(decide(&[&[1, 2, 3]], &[2, 3], &[]), "resume at 3");
        assert_eq!(decide(&[&[1, 2, 3]], &[2], &[]), "wait");
        assert_eq!(decide(&[&[1, 2, 3]], &[2], &[3]), "unproven at 2");
        let own = create_report(1, 0, &[&[1, 2, 3]]);
        assert_eq!(
            describe_decision(&ProbeRound { own, ..create_round(&[], &[], &[2, 3]) }),
            "wait"
        );
        assert_eq!(decide(&[&[1, 2]], &[2], &[]), "unproven at 2");
        let five: &[&[NodeId]] = &[&[1, 2, 3, 4, 5]];
        assert_eq!(decide(five, &[2, 3, 4, 5], &[]), "resume at 5");
        assert_eq!(decide(five, &[2, 3, 4], &[]), "fence at 4");
        assert_eq!(decide(five, &[2, 3], &[]), "wait");
        assert_eq!(decide(five, &[2, 3], &[4]), "wait");
        assert_eq!(decide(&[&[1, 2, 3], &[1, 2, 4]], &[2, 3], &[]), "wait");
    }

    #[test]
    fn log_that_may_be_rolled_back_does_not_stand_in_for_a_silent_voter() {
        let decide = |answering_ids: &[NodeId], rebooted_ids: &[NodeId]| {
            let mut round = create_round(&[&[1, 2, 3, 4, 5]], answering_ids, &[]);
            for report in round.answers.values_mut().flatten() {
                report.may_be_rolled_back = rebooted_ids.contains(&report.node_id);
            }
            describe_decision(&round)
        };
        assert_eq!(decide(&[2, 3, 4], &[2]), "wait");
        assert_eq!(decide(&[2, 3, 4, 5], &[2, 3, 4, 5]), "resume at 5");
    }

    #[test]
    fn known_rollback_is_not_accepted_without_proof() {
        let decide = |sets: &[&[NodeId]], intact: &[NodeId], emptied: &[NodeId], index| {
            let mut round = create_round(sets, intact, emptied);
            round.own.missing_entry = create_report(1, index, sets).summary.last;
            describe_decision(&round)
        };
        assert_eq!(decide(&[&[1]], &[], &[], 1), "wait");
        assert_eq!(decide(&[&[1, 2, 3]], &[2], &[3], 2), "unproven at 2");
        assert_eq!(decide(&[&[1, 2, 3]], &[2], &[3], 3), "wait");
        assert_eq!(decide(&[&[1, 2, 3]], &[2, 3], &[], 3), "resume at 3");
        assert_eq!(decide(&[&[1, 2]], &[2], &[], 3), "wait");
    }

    #[test]
    fn leader_detects_a_rollback_or_a_removal() {
        let decide = |voter_ids: &[NodeId], matched_index| {
            let report = create_report(2, 9, &[voter_ids]);
            let report = NodeReport { is_leader: true, matched_index, ..report };
            describe_decision(&ProbeRound {
                own: create_report(1, 5, &[&[1, 2]]),
                answers: BTreeMap::from([("2".into(), Some(report))]),
                ..create_round(&[], &[], &[])
            })
        };
        assert_eq!(decide(&[1, 2], Some(5)), "resume at 9");
        assert_eq!(decide(&[1, 2], Some(6)), "rejoin");
        assert_eq!(decide(&[2], None), "rejoin");
    }
}
