//! Checks that syncs report the planned conflicts and no others. Reads and the final rows show
//! whether the right side won.

use std::collections::{BTreeMap, HashMap};

use super::commands::describe_record;
use super::history::{Commit, History};
use super::verdict::{Promise, Verdict};
use crate::record::{Observation, Operation, Record};
use crate::workload::conflicts::Policy;

/// The applied commits that write each contested cell, by issue.
pub struct ContestedCells<'a>(BTreeMap<u64, Vec<&'a Commit<'a>>>);

impl<'a> ContestedCells<'a> {
    pub fn new(history: &'a History) -> Self {
        let mut cells: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for commit in history.iter_commits().filter(|it| it.edit.is_contested && it.is_applied()) {
            cells.entry(commit.edit.issue).or_default().push(commit);
        }
        Self(cells)
    }

    /// Checks that the read has the value of the winner among its visible commits.
    pub fn check_read(&self, record: &Record, observation: &Observation, verdict: &mut Verdict) {
        let Observation { contested_issue, contested_rank, sequences, .. } = observation;
        let Some(writes) = self.0.get(contested_issue) else { return };
        let visible = (writes.iter())
            .filter(|commit| sequences[commit.record.clone as usize] >= commit.edit.sequence);
        let ranks = visible.map(|commit| Policy::from_agent(commit.record.clone).get_rank());
        let expected = ranks.max().unwrap_or(0);
        verdict.add_check(Promise::Resolutions, *contested_rank == expected, || {
            let read = describe_record(record);
            format!("{read} has {contested_rank} in issue {contested_issue}, expected {expected}")
        });
    }

    pub fn check_reports(&self, history: &History, verdict: &mut Verdict) {
        let mut records_by_clone: HashMap<u32, Vec<&Record>> = HashMap::new();
        let mut pending_counts: HashMap<u32, u64> = HashMap::new();
        // A power loss can repeat a resolution's report, with the same ID. This has the index and the count of the first.
        let mut reports_by_outcome: HashMap<&str, (usize, u64)> = HashMap::new();
        for (index, record) in history.records.iter().enumerate() {
            records_by_clone.entry(record.clone).or_default().push(record);
            match &record.operation {
                Operation::Commit(edit) if edit.is_contested => {
                    *pending_counts.entry(record.clone).or_default() += 1;
                }
                Operation::Sync { output, .. }
                    if output.is_some() || record.has_resolved_conflict() =>
                {
                    let limit = match output {
                        Some(_) => pending_counts.remove(&record.clone),
                        None => pending_counts.get(&record.clone).copied(),
                    };
                    let (mut limit, count) =
                        (limit.unwrap_or(0), record.get_resolved_conflict_count());
                    let ids = output.iter().flat_map(|output| &output.outcome_ids);
                    let mut first_reports: HashMap<usize, u64> = ids
                        .map(|id| *reports_by_outcome.entry(id).or_insert((index, count)))
                        .collect();
                    first_reports.remove(&index);
                    limit += first_reports.values().sum::<u64>();
                    verdict.add_check(Promise::NoFalseErrors, count <= limit, || {
                        let sync = describe_record(record);
                        format!("{sync} resolved {count} conflicts for {limit} contested writes")
                    });
                }
                _ => {}
            }
        }
        // Whether a sync of the commit resolved a conflict, or was interrupted and may have.
        let may_be_resolved = |commit: &Commit| {
            let end = commit.acknowledgement_time.unwrap_or(u64::MAX);
            let mut syncs = (records_by_clone[&commit.record.clone].iter())
                .filter(|it| it.is_push() && (commit.record.start..end).contains(&it.start));
            syncs.any(|sync| sync.outcome.is_indeterminate() || sync.has_resolved_conflict())
        };
        // Whether the author of `commit` ran a command that could have pulled `other` before it.
        let may_descend = |commit: &Commit, other: &Commit| {
            records_by_clone[&commit.record.clone].iter().any(|record| {
                (record.is_push() || matches!(record.operation, Operation::Migrate { .. }))
                    && record.start < commit.record.start
                    && other.record.start <= record.end + history.clock_tolerance
            })
        };
        for (issue, writes) in &self.0 {
            if let [first, second] = writes[..]
                && !may_descend(first, second)
                && !may_descend(second, first)
            {
                let is_reported = may_be_resolved(first) || may_be_resolved(second);
                verdict.add_check(Promise::Resolutions, is_reported, || {
                    let [first, second] = [first, second].map(Commit::format_name);
                    format!("{first} and {second} wrote issue {issue} without a conflict")
                });
            }
        }
    }
}
