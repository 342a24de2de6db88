//! Checks of what commands answered, and of the final log and roots.

use std::collections::{BTreeMap, HashSet};

use super::FinalState;
use super::history::{Commit, History};
use super::verdict::{Promise, Verdict};
use crate::dataset::schema::FINAL_VERSION;
use crate::record::{Operation, Outcome, Record, Status};
use crate::workload::Workload;

/// Describes `record` for a violation message.
pub fn describe_record(record: &Record) -> String {
    let command = match record.operation {
        Operation::Commit(_) => "commit",
        Operation::Claim(_) => "claim",
        Operation::Sync { .. } => "sync",
        Operation::Migrate { .. } => "migrate",
        Operation::Read { .. } => "read",
        Operation::Switch => "push --upgrade",
        Operation::FinalStatus(_) => "final status",
    };
    let Record { clone, schema_version, start, .. } = record;
    format!("{command} on clone {clone} (version {schema_version}, start {start})")
}

/// Checks that each command ended in a way that the workload allows.
pub fn check_outcomes(history: &History, verdict: &mut Verdict) {
    let mut clones_with_unsettled_claim = HashSet::new();
    for record in history.records {
        let outcome = &record.outcome;
        let describe = || format!("{}: {outcome:?}", describe_record(record));
        // A claim may be lost to the clone's own rows before it reaches the remote.
        let may_conflict = matches!(record.operation, Operation::Claim(_))
            || clones_with_unsettled_claim.contains(&record.clone);
        let is_valid_refusal = outcome.is_version_refusal() && !history.is_current(record);
        let is_valid_error = match &record.operation {
            Operation::Sync { .. } | Operation::Claim(_) => {
                is_valid_refusal || may_conflict && outcome.is_conflict()
            }
            Operation::Migrate { .. } => may_conflict && outcome.is_conflict(),
            Operation::Read { .. } => {
                let is_typed = matches!(outcome, Outcome::Success | Outcome::Error { .. });
                verdict.add_check(Promise::CompleteReads, is_typed, describe);
                outcome.is_version_refusal()
            }
            Operation::Commit(_) | Operation::Switch | Operation::FinalStatus(_) => false,
        };
        let is_allowed = outcome.is_success() || outcome.is_indeterminate() || is_valid_error;
        verdict.add_check(Promise::NoFalseErrors, is_allowed, describe);

        if record.is_push() && history.is_outdated(record) && !outcome.is_indeterminate() {
            verdict.add_check(Promise::OldClientsRefused, !outcome.is_success(), describe);
        }
        match &record.operation {
            Operation::Claim(_) if outcome.is_indeterminate() => {
                clones_with_unsettled_claim.insert(record.clone);
            }
            Operation::Sync { .. } if outcome.is_success() => {
                clones_with_unsettled_claim.remove(&record.clone);
            }
            Operation::Migrate { is_rerun: true, output: Some(output) } => {
                let is_no_op = output.applied.is_empty() && !output.resumed;
                verdict.add_check(Promise::RepeatableMigrations, is_no_op, || {
                    format!("repeated {}: {output:?}", describe_record(record))
                });
            }
            _ => {}
        }
    }
}

/// Checks that only lazy clones lack data, and that a commit which lacked some was not made.
pub fn check_cache_misses(history: &History, workload: &Workload, verdict: &mut Verdict) {
    for record in history.records.iter().filter(|record| record.outcome.is_cache_miss()) {
        let describe = || format!("{}: {:?}", describe_record(record), record.outcome);
        verdict.add_check(Promise::NoFalseErrors, workload.is_lazy(record.clone), describe);
    }
    let commits = history.iter_commits().filter(|it| !it.is_claim());
    for commit in commits.filter(|commit| commit.record.outcome.is_cache_miss()) {
        verdict.add_check(Promise::AppliedOnce, commit.log_count == 0, || {
            format!("{} failed with not_cached, but is in the log", commit.format_name())
        });
    }
}

/// Checks that the final log holds exactly the commits that it must and may hold.
pub fn check_log(history: &History, state: &FinalState, verdict: &mut Verdict) {
    for commit in history.iter_commits() {
        let outcome = &commit.record.outcome;
        let describe = || {
            format!(
                "{} ({outcome:?}) is in the log {} times",
                commit.format_name(),
                commit.log_count
            )
        };
        let is_logged = commit.log_count > 0;
        verdict.add_check(Promise::AppliedOnce, commit.log_count <= 1, describe);
        if commit.acknowledgement_time.is_some() {
            verdict.add_check(Promise::Durability, is_logged, describe);
        }
        if outcome.is_success() {
            verdict.add_check(Promise::Delivery, is_logged, describe);
        } else if outcome.is_version_refusal() {
            verdict.add_check(Promise::OldClientsRefused, !is_logged, describe);
        } else if outcome.is_conflict() {
            verdict.add_check(Promise::ExclusiveClaims, !is_logged, describe);
        }
    }
    let ids: HashSet<&str> = state.log.iter().map(|entry| entry.id.as_str()).collect();
    for record in history.records {
        if let Operation::Sync { output: Some(output), .. } = &record.operation {
            for id in &output.acknowledged_commits {
                verdict.add_check(Promise::Durability, ids.contains(id.as_str()), || {
                    format!("{} acknowledged {id}, which the log lacks", describe_record(record))
                });
            }
        }
    }
    check_claims(history, verdict);
}

/// Each issue has at most one winner, and has one if any claimant was told that it lost.
fn check_claims(history: &History, verdict: &mut Verdict) {
    let mut races: BTreeMap<u64, Vec<&Commit>> = BTreeMap::new();
    for claim in history.iter_commits().filter(|commit| commit.is_claim()) {
        races.entry(claim.edit.issue).or_default().push(claim);
    }
    for (issue, claims) in races {
        let winners = claims.iter().filter(|claim| claim.is_applied());
        let winners: Vec<String> = winners.map(|claim| claim.format_name()).collect();
        let has_loser = claims.iter().any(|claim| claim.record.outcome.is_conflict());
        let is_exclusive = winners.len() == 1 || winners.is_empty() && !has_loser;
        verdict.add_check(Promise::ExclusiveClaims, is_exclusive, || {
            format!("the {} claims of issue {issue} have the winners {winners:?}", claims.len())
        });
    }
}

/// Checks that each of `clone_count` real clones ends clean, at the root of a fresh clone.
pub fn check_final_statuses(
    history: &History,
    state: &FinalState,
    clone_count: usize,
    verdict: &mut Verdict,
) {
    let root_hash = state.status.root_hash.clone();
    let expected = Status { schema_version: FINAL_VERSION, root_hash, ..Status::default() };
    let mut statuses = BTreeMap::new();
    for record in history.records {
        if let Operation::FinalStatus(status) = &record.operation {
            statuses.insert(record.clone as usize, status);
        }
    }
    for (clone, status) in &statuses {
        verdict.add_check(Promise::EqualRoots, **status == expected, || {
            format!("clone {clone} ends with {status:?}, expected {expected:?}")
        });
    }
    verdict.add_check(Promise::Liveness, statuses.len() == clone_count, || {
        format!("{} of {clone_count} clones reported a final status", statuses.len())
    });
}
