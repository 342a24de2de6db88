//! When each agent syncs, claims and upgrades. A schedule never depends on response times.

use std::collections::VecDeque;

use super::conflicts::{FIRST_WRITER_LEAD_TIME, get_conflict_rate, plan_conflicts};
use super::{BACKGROUND_BATCH_SIZE, Workload};
use crate::dataset::Dataset;
use crate::dataset::schema::FINAL_VERSION;
use crate::random::{Random, Stream};
use crate::time::SECOND;

/// During the last `BURST_FRACTION` of each period, the whole fleet syncs this much faster.
const BURST_FACTOR: f64 = 4.0;
const BURST_FRACTION: f64 = 0.05;
const BURST_PERIOD: u64 = 20 * SECOND;
const SYNCS_PER_RACE: f64 = 100.0;
const CLAIMANTS_PER_RACE: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Action {
    CommitAndSync { contested_issue: Option<u64> },
    Claim { issue: u64 },
    Upgrade { version: u32 },
}

/// The actions that one agent has not started, with their offsets.
pub struct Schedule(VecDeque<(u64, Action)>);

impl Schedule {
    pub fn new(actions: Vec<(u64, Action)>) -> Self {
        Self(actions.into())
    }

    pub fn take_next(&mut self) -> Option<(u64, Action)> {
        self.0.pop_front()
    }

    pub fn get_next_offset(&self) -> Option<u64> {
        self.0.front().map(|(offset, _)| *offset)
    }

    /// Repeats an `action` that ended at `end_offset`, unless the run ends first.
    pub fn add_retry(&mut self, workload: &Workload, end_offset: u64, action: Action) {
        let offset = end_offset + workload.get_retry_interval();
        if offset < workload.get_duration() {
            self.0.insert(self.0.partition_point(|entry| entry.0 < offset), (offset, action));
        }
    }
}

/// Returns the actions of `agent` with their offsets from the start of the run, in order.
pub fn create_schedule(workload: &Workload, dataset: &Dataset, agent: u32) -> Vec<(u64, Action)> {
    let mut random = Random::new(workload.seed, Stream::Arrivals, agent.into());
    let mut schedule = Vec::new();
    for version in 2..=FINAL_VERSION {
        schedule.push((get_upgrade_offset(workload, agent, version), Action::Upgrade { version }));
    }
    let rate = get_agent_rate(workload, dataset, agent);
    let mut arrivals = draw_arrivals(workload, rate, &mut random);
    let conflicts =
        workload.is_measured(agent).then(|| plan_conflicts(workload, dataset.issue_count));
    for conflict in conflicts.into_iter().flatten() {
        let action = Action::CommitAndSync { contested_issue: Some(conflict.issue) };
        let first_offset = conflict.offset - FIRST_WRITER_LEAD_TIME;
        if agent == conflict.first_writer {
            schedule.push((first_offset, action));
        } else if agent == conflict.second_writer {
            schedule.push((conflict.offset, action));
            // A sync in between would pull the first write, so it is postponed.
            let early =
                arrivals.iter_mut().filter(|it| (first_offset..conflict.offset).contains(it));
            early.for_each(|offset| *offset += 2 * FIRST_WRITER_LEAD_TIME);
        }
    }
    let action = Action::CommitAndSync { contested_issue: None };
    schedule.extend(arrivals.into_iter().map(|offset| (offset, action)));
    if workload.profile.has_merge_rules() && workload.is_measured(agent) {
        schedule.extend(list_claims(workload, dataset, agent));
    }
    schedule.sort();
    schedule
}

fn get_upgrade_offset(workload: &Workload, agent: u32, version: u32) -> u64 {
    // A delay above a quarter of the run takes the clone from version 1 directly to 3.
    let max_delay =
        if workload.is_batching(agent) { 0 } else { workload.get_rollout_duration() * 2 / 5 };
    let index = u64::from(agent) << 32 | u64::from(version);
    let delay = Random::new(workload.seed, Stream::Upgrades, index).draw_below(max_delay);
    workload.get_switch_offset(version) + delay
}

/// Returns whether the remote refuses `agent` at `offset`, if every upgrade ends when it is due.
pub(super) fn is_outdated(workload: &Workload, agent: u32, offset: u64) -> bool {
    let switches = (2..=FINAL_VERSION).map(|version| workload.get_switch_offset(version));
    switches.filter(|&switch| switch <= offset).max().is_some_and(|switch| {
        let mut upgrades = (2..=FINAL_VERSION).map(|it| get_upgrade_offset(workload, agent, it));
        !upgrades.any(|upgrade| (switch..=offset).contains(&upgrade))
    })
}

/// Returns syncs a second, apart from the two of each planned conflict. The rate of the `i`th measured
/// or simulated agent is proportional to `1 / sqrt(i + 1)`.
fn get_agent_rate(workload: &Workload, dataset: &Dataset, agent: u32) -> f64 {
    if workload.is_batching(agent) {
        let agent_count = workload.get_agent_count() - workload.clone_count;
        return workload.get_background_rate() / f64::from(agent_count * BACKGROUND_BATCH_SIZE);
    }
    let (agents, total_rate) = if workload.is_simulated(agent) {
        (workload.get_simulated_agents(), workload.get_background_rate())
    } else {
        let conflict_rate = get_conflict_rate(workload, dataset.issue_count);
        (0..workload.clone_count, workload.get_sync_rate() - 2.0 * conflict_rate)
    };
    let get_weight = |agent: u32| f64::from(agent - agents.start + 1).sqrt().recip();
    total_rate * get_weight(agent) / agents.clone().map(get_weight).sum::<f64>()
}

/// Draws a Poisson process with bursts, by thinning one that runs at the burst rate.
pub(super) fn draw_arrivals(workload: &Workload, mean_rate: f64, random: &mut Random) -> Vec<u64> {
    let burst_rate = mean_rate * BURST_FACTOR / (1.0 + (BURST_FACTOR - 1.0) * BURST_FRACTION);
    let period = BURST_PERIOD.min(workload.get_duration() / 3) as f64;
    let (mut arrivals, mut offset) = (Vec::new(), 0.0);
    loop {
        offset -= (1.0 - random.draw_fraction()).ln() / burst_rate * SECOND as f64;
        if offset >= workload.get_duration() as f64 {
            return arrivals;
        }
        let is_in_burst = (offset / period).fract() >= 1.0 - BURST_FRACTION;
        if is_in_burst || random.draw_bool(BURST_FACTOR.recip()) {
            arrivals.push(offset as u64);
        }
    }
}

/// In each race, several agents claim one open issue at the same instant.
fn list_claims(workload: &Workload, dataset: &Dataset, agent: u32) -> Vec<(u64, Action)> {
    let sync_count = workload.get_sync_rate() * workload.duration_seconds as f64;
    let race_count = ((sync_count / SYNCS_PER_RACE) as u64).max(8);
    let get_claim = |(race, issue): (u64, u64)| {
        let mut random = Random::new(workload.seed, Stream::Races, race);
        let offset = (2 * race + 1) * workload.get_duration() / (2 * race_count);
        (0..CLAIMANTS_PER_RACE)
            .any(|_| random.draw_below(workload.clone_count.into()) == u64::from(agent))
            .then_some((offset, Action::Claim { issue }))
    };
    let issues = dataset.get_open_issues().rev().filter(|&issue| workload.is_shared_issue(issue));
    (0..race_count).zip(issues).filter_map(get_claim).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::conflicts::Policy;
    use crate::workload::edit::EditBuilder;

    fn create_schedules(workload: &Workload) -> Vec<Vec<(u64, Action)>> {
        let dataset = workload.create_dataset();
        let agents = 0..workload.get_agent_count();
        agents.map(|agent| create_schedule(workload, &dataset, agent)).collect()
    }

    fn count_syncs(schedules: &[Vec<(u64, Action)>]) -> u32 {
        let actions = schedules.iter().flatten();
        actions.filter(|(_, action)| matches!(action, Action::CommitAndSync { .. })).count() as u32
    }

    #[test]
    fn the_fleet_syncs_at_the_requested_rate_with_skew() {
        let schedules = create_schedules(&Workload::new_small(60_000, 300, 3600, 1));
        assert!((19_500..20_500).contains(&count_syncs(&schedules)));
        assert!(count_syncs(&schedules[..30]) > 4 * count_syncs(&schedules[270..]));
    }

    #[test]
    fn one_sync_in_ten_meets_a_write_that_its_clone_has_not_pulled() {
        let workload = Workload::new_small(600_000, 300, 3600, 1);
        let (schedules, conflicts) =
            (create_schedules(&workload), plan_conflicts(&workload, 10_000));
        assert!((1900..2100).contains(&conflicts.len()), "{}", conflicts.len());
        let policies = conflicts.iter().map(|it| Policy::from_agent(it.second_writer));
        assert!((900..1100).contains(&policies.filter(|policy| *policy == Policy::Ours).count()));
        for conflict in conflicts {
            let period = conflict.offset - FIRST_WRITER_LEAD_TIME + 1..conflict.offset;
            assert!(!schedules[conflict.second_writer as usize].iter().any(|(offset, action)| {
                period.contains(offset) && matches!(action, Action::CommitAndSync { .. })
            }));
        }
    }

    #[test]
    fn background_agents_restore_the_backlog() {
        let mut workload = Workload::new_small(60_000, 300, 3600, 1);
        (workload.store_count, workload.backlog) = (None, None);
        let schedules = create_schedules(&workload);
        let (measured, background) = schedules.split_at(300);
        let commit_count = count_syncs(measured) + count_syncs(background) * BACKGROUND_BATCH_SIZE;
        let backlog = commit_count * workload.get_store_count() / count_syncs(measured);
        assert!((95..105).contains(&backlog), "{backlog}");
    }

    #[test]
    fn simulated_clones_restore_the_backlog_and_share_no_issue() {
        let workload = Workload {
            store_count: None,
            backlog: None,
            simulated_clone_count: 300,
            ..Workload::new_small(600_000, 204, 600, 1)
        };
        let (schedules, dataset) = (create_schedules(&workload), workload.create_dataset());
        let backlog = count_syncs(&schedules) * 6 / count_syncs(&schedules[..204]);
        assert!((95..105).contains(&backlog), "{backlog}");
        for (agent, schedule) in (0..).zip(schedules) {
            for (sequence, (_, action)) in (1..).zip(schedule) {
                let issue = match action {
                    Action::Claim { issue }
                    | Action::CommitAndSync { contested_issue: Some(issue) } => issue,
                    _ => {
                        EditBuilder::new(&workload, &dataset, (agent, sequence), 1, 0)
                            .build_ordinary()
                            .issue
                    }
                };
                assert_eq!(workload.is_shared_issue(issue), workload.is_measured(agent));
                assert!(workload.is_measured(agent) || issue % 504 == u64::from(agent));
            }
        }
    }

    #[test]
    fn all_three_versions_are_live_after_the_second_switch() {
        let workload = Workload::new_small(60_000, 50, 100, 1);
        let get_version = |schedule: &Vec<(u64, Action)>| {
            let elapsed = schedule.iter().take_while(|(offset, _)| *offset < 55 * SECOND);
            elapsed.fold(1, |current, (offset, action)| match action {
                Action::Upgrade { .. } if *offset < workload.get_switch_offset(3) => 2,
                Action::Upgrade { .. } => 3,
                _ => current,
            })
        };
        let versions: Vec<u32> = create_schedules(&workload).iter().map(get_version).collect();
        assert!((1..=3).all(|version| versions.contains(&version)), "{versions:?}");
    }
}
