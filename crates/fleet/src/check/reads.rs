//! Checks of recorded reads.
//!
//! An agent's commits become visible in order, so the newest visible sequence number of each
//! agent names the snapshot's exact set of commits. That set determines every count in the read,
//! and together with the schema version it determines the root hash.

use std::collections::{BTreeMap, HashMap};

use super::commands::describe_record;
use super::conflicts::ContestedCells;
use super::history::{History, Totals};
use super::verdict::{Promise, Verdict};
use crate::record::{Observation, Operation, Outcome, Record};

/// What the earlier commands of one clone imply for its next read.
#[derive(Default)]
struct CloneState<'a> {
    /// The start of the last successful sync.
    pull_time: u64,
    /// The newest sequence number that the clone has successfully committed.
    own_sequence: u32,
    previous_sequences: &'a [u32],
    /// Whether a migration was killed or repeated since the last successful sync.
    has_repeated_migration: bool,
}

/// `initial_event_count` is the event count of a read that sees no agent's commit.
pub fn check_reads(
    history: &History,
    cells: &ContestedCells,
    initial_event_count: i64,
    verdict: &mut Verdict,
) {
    let mut states: HashMap<u32, CloneState> = HashMap::new();
    let mut roots: HashMap<(u32, &[u32]), (&str, &Record)> = HashMap::new();
    for record in history.records {
        let state = states.entry(record.clone).or_default();
        let is_success = record.outcome.is_success();
        match &record.operation {
            Operation::Commit(edit) | Operation::Claim(edit) if is_success => {
                state.own_sequence = edit.sequence;
            }
            Operation::Sync { .. } if is_success => {
                (state.pull_time, state.has_repeated_migration) = (record.start, false);
            }
            Operation::Migrate { is_rerun, .. } => {
                state.has_repeated_migration |= *is_rerun || record.outcome == Outcome::Killed;
            }
            Operation::Read { observation: Some(observation), status } => {
                let sequences = &observation.sequences[..];
                if !check_counts(history, record, observation, initial_event_count, verdict) {
                    continue;
                }
                check_visibility(history, record, sequences, state, verdict);
                cells.check_read(record, observation, verdict);
                state.previous_sequences = sequences;
                let Some(status) = status else { continue };
                let key = (status.schema_version, sequences);
                let Some(&(expected_root, first)) = roots.get(&key) else {
                    roots.insert(key, (&status.root_hash, record));
                    continue;
                };
                let promise = match state.has_repeated_migration {
                    true => Promise::RepeatableMigrations,
                    false => Promise::EqualRoots,
                };
                verdict.add_check(promise, status.root_hash == expected_root, || {
                    let [this, first] = [record, first].map(describe_record);
                    let root = &status.root_hash;
                    format!("{this} has root {root}; {first} has its commits and {expected_root}")
                });
            }
            _ => {}
        }
    }
}

/// Checks the counts against the visible commits. Returns whether those commits all exist.
fn check_counts(
    history: &History,
    record: &Record,
    observation: &Observation,
    initial_event_count: i64,
    verdict: &mut Verdict,
) -> bool {
    let Observation { event_count, comment_count, commit_count, ref sequences, .. } = *observation;
    let mut report_incomplete = |problem: String| {
        let message = format!("{} {problem}", describe_record(record));
        verdict.add_result(Promise::CompleteReads, Some(message));
        false
    };
    if sequences.len() != history.agents.len() {
        let counts = (sequences.len(), history.agents.len());
        return report_incomplete(format!("has {} of {} agent rows", counts.0, counts.1));
    }
    let mut expected = Totals { event_count: initial_event_count, ..Totals::default() };
    for (index, (agent, &sequence)) in history.agents.iter().zip(sequences).enumerate() {
        match agent.find_commit(sequence) {
            Some(commit) => expected += commit.totals,
            None if sequence == 0 => {}
            None => {
                return report_incomplete(format!(
                    "has unknown commit {sequence} of agent {index}"
                ));
            }
        }
    }
    let actual = Totals { event_count, comment_count, commit_count };
    let is_repeated = actual.commit_count > expected.commit_count;
    let promise = if is_repeated { Promise::AppliedOnce } else { Promise::CompleteReads };
    verdict.add_check(promise, actual == expected, || {
        format!("{} has {actual:?}; its commits imply {expected:?}", describe_record(record))
    });
    true
}

/// Checks that the read holds every commit that it must, and none that it must not.
fn check_visibility(
    history: &History,
    record: &Record,
    sequences: &[u32],
    state: &CloneState,
    verdict: &mut Verdict,
) {
    let pull_time = state.pull_time.saturating_sub(history.clock_tolerance);
    // The first violation of each promise in this read.
    let mut violations: BTreeMap<Promise, String> = BTreeMap::new();
    for (index, (agent, &sequence)) in history.agents.iter().zip(sequences).enumerate() {
        let mut report = |promise, problem: &str| {
            violations.entry(promise).or_insert_with(|| {
                let read = describe_record(record);
                format!("{read} has agent {index} at commit {sequence}, {problem}")
            });
        };
        let acknowledged = agent.get_acknowledged_sequence(pull_time);
        if sequence < acknowledged {
            report(
                Promise::FreshPulls,
                &format!("but {acknowledged} was acknowledged before its pull"),
            );
        }
        let commit = agent.find_commit(sequence);
        let is_own = index == record.clone as usize;
        if is_own && sequence < state.own_sequence {
            report(Promise::CompleteReads, &format!("but committed {}", state.own_sequence));
        }
        // A clone's own claim in doubt may be visible to it now and discarded later.
        if !is_own && state.previous_sequences.get(index).is_some_and(|&seen| sequence < seen) {
            report(Promise::CompleteReads, "but an earlier read had a later one");
        }
        let Some(commit) = commit else { continue };
        let is_in_doubt = commit.record.outcome.is_indeterminate();
        if !(commit.is_applied() || is_own && is_in_doubt) {
            let promise = match &commit.record.outcome {
                outcome if outcome.is_conflict() => Promise::ExclusiveClaims,
                outcome if outcome.is_version_refusal() => Promise::OldClientsRefused,
                _ => Promise::Durability,
            };
            report(promise, "which the final log lacks");
        }
        let end = record.end + history.clock_tolerance;
        if !is_own && commit.first_valid_push_time.is_none_or(|time| end < time) {
            report(Promise::OldClientsRefused, "which no current client had pushed");
        }
    }
    if state.pull_time > 0 {
        verdict.add_result(Promise::FreshPulls, violations.remove(&Promise::FreshPulls));
    }
    for (promise, message) in violations {
        verdict.add_result(promise, Some(message));
    }
}
