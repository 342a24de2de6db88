//! The planned conflicts: two measured agents write one cell, and the second to sync resolves it.
//!
//! Each agent always uses the same policy, and the two writers have opposite ones. So the writer
//! that uses `ours` wins, whichever of them a refusal, a delay or a fault makes the second.

use super::Workload;
use super::schedule::{draw_arrivals, is_outdated};
use crate::random::{Random, Stream};
use crate::time::MILLISECOND;

/// The fraction of the measured syncs that are planned to meet a conflict.
pub const CONFLICT_FRACTION: f64 = 0.1;
/// The first writer's sync is due this long before the second writer's.
pub const FIRST_WRITER_LEAD_TIME: u64 = 500 * MILLISECOND;
const MAX_DRAW_COUNT: usize = 200;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Policy {
    Theirs = 1,
    Ours = 2,
}

impl Policy {
    pub fn from_agent(agent: u32) -> Self {
        // Unlike the parity of `agent`, the parity of its bits is unrelated to its store and rate.
        if agent.count_ones().is_multiple_of(2) { Self::Ours } else { Self::Theirs }
    }

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Theirs => "theirs",
            Self::Ours => "ours",
        }
    }

    /// Returns the number that an agent with this policy writes. The greater one must win.
    pub fn get_rank(self) -> i64 {
        self as i64
    }
}

pub struct PlannedConflict {
    /// The issue whose `description` both write. No other edit writes that cell.
    pub issue: u64,
    /// When the second writer's sync is due.
    pub offset: u64,
    pub first_writer: u32,
    pub second_writer: u32,
}

/// Returns the conflicts of the run in order of time, at most one for each shared issue.
pub fn plan_conflicts(workload: &Workload, issue_count: u64) -> Vec<PlannedConflict> {
    let mut random = Random::new(workload.seed, Stream::Conflicts, 0);
    let offsets = draw_arrivals(workload, get_conflict_rate(workload, issue_count), &mut random);
    // For each agent, the offset of the last conflict in which it takes part.
    let mut last_offsets = vec![0; workload.clone_count as usize];
    let plan_conflict = |(issue, offset): (u64, u64)| {
        let first_offset = offset.checked_sub(FIRST_WRITER_LEAD_TIME)?;
        // The square of a uniform draw has the skew of the agents' rates.
        let draw_agent =
            || (random.draw_fraction().powi(2) * f64::from(workload.clone_count)) as u32;
        let mut candidates = (std::iter::repeat_with(draw_agent).take(MAX_DRAW_COUNT))
            .filter(|&agent| last_offsets[agent as usize] <= first_offset);
        let second_writer = candidates.next()?;
        // On the second writer's store, the first writer's pull would shorten the backlog.
        let first_writer = candidates.find(|&agent| {
            Policy::from_agent(agent) != Policy::from_agent(second_writer)
                && !is_outdated(workload, agent, first_offset)
                && (workload.get_store_count() == 1
                    || workload.get_store_index(agent) != workload.get_store_index(second_writer))
        })?;
        last_offsets[first_writer as usize] = offset;
        last_offsets[second_writer as usize] = offset;
        Some(PlannedConflict { issue, offset, first_writer, second_writer })
    };
    let issues = (0..issue_count).rev().filter(|&issue| workload.is_shared_issue(issue));
    issues.zip(offsets).filter_map(plan_conflict).collect()
}

/// Returns planned conflicts a second.
pub fn get_conflict_rate(workload: &Workload, issue_count: u64) -> f64 {
    if workload.clone_count < 2 {
        return 0.0;
    }
    let simulated_fraction =
        f64::from(workload.simulated_clone_count) / f64::from(workload.get_agent_count());
    let max_rate =
        issue_count as f64 * (1.0 - simulated_fraction) / workload.duration_seconds as f64;
    (workload.get_sync_rate() * CONFLICT_FRACTION).min(max_rate)
}
