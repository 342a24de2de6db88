//! One agent: it follows its schedule with one-shot commands, then delivers what is pending.

use std::path::PathBuf;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};

use super::recorded_clone::RecordedClone;
use super::resume::Resumption;
use super::{HostConfig, join_thread, run_concurrently};
use crate::dataset::Dataset;
use crate::dataset::schema::FINAL_VERSION;
use crate::product::{Interruption, Product};
use crate::random::{Random, Stream};
use crate::record::{Outcome, Recorder, SyncCause};
use crate::time::{MILLISECOND, SECOND, get_time, sleep_for, sleep_until};
use crate::workload::conflicts::Policy;
use crate::workload::edit::{EditBuilder, format_read_query};
use crate::workload::schedule::{Action, Schedule, create_schedule};

/// A commit starts this long before its sync is due, so the sync's latency does not include it.
const COMMIT_LEAD_TIME: u64 = 100 * MILLISECOND;
/// The time that a measured run reserves for one read.
const READ_TIME: u64 = 400 * MILLISECOND;

/// The agents of one process.
#[derive(Serialize, Deserialize)]
pub struct AgentGroup {
    pub config: HostConfig,
    pub binary: PathBuf,
    pub start_time: u64,
    pub agents: Vec<u32>,
}

impl AgentGroup {
    /// Runs each agent on its own thread.
    pub fn run_agents(&self, product: &Product) -> Result<()> {
        let config = &self.config;
        let dataset = &config.workload.create_dataset();
        let name = format!("agents-{}", self.agents.first().unwrap_or(&0));
        let recorder = &Recorder::open(&config.output_directory, &name, config.is_resumable)?;
        run_concurrently(self.agents.iter().map(|&index| {
            let agent = Agent {
                config,
                dataset,
                start_time: self.start_time,
                clone: RecordedClone::new(config, product, recorder, index, 1),
                random: Random::new(config.workload.seed, Stream::Agent, index.into()),
                read_query: format_read_query(dataset, 0),
                sequence: 0,
                has_unsettled_claim: false,
                upgrade_end: 0,
            };
            || agent.run_schedule()
        }))
    }
}

struct Agent<'a> {
    config: &'a HostConfig,
    dataset: &'a Dataset,
    start_time: u64,
    clone: RecordedClone<'a>,
    random: Random,
    read_query: String,
    sequence: u32,
    /// While a claim is in doubt the agent commits nothing, so that its newest sequence number
    /// always identifies its set of commits.
    has_unsettled_claim: bool,
    /// When the last `migrate` ended, with the sync that follows a change of version.
    upgrade_end: u64,
}

impl<'a> Agent<'a> {
    fn run_schedule(mut self) -> Result<()> {
        let workload = &self.config.workload;
        let mut schedule = create_schedule(workload, self.dataset, self.clone.index);
        if let Some(resumption) = &self.config.resumption {
            self.restore_state(resumption)?;
            schedule.retain(|(offset, action)| {
                self.start_time + offset > resumption.time
                    || matches!(action, Action::Upgrade { .. })
            });
        }
        let mut schedule = Schedule::new(schedule);
        while let Some((offset, action)) = schedule.take_next() {
            let due_time = self.start_time + offset;
            let next_offset = schedule.get_next_offset().unwrap_or(2 * workload.get_duration());
            match action {
                Action::CommitAndSync { contested_issue } => {
                    self.commit_and_sync(offset, next_offset, contested_issue)?;
                }
                Action::Claim { issue } => self.claim_issue(offset, issue)?,
                Action::Upgrade { version } if self.clone.version < version => {
                    sleep_until(due_time)?;
                    self.upgrade_clone(next_offset)?;
                    // The remote may not have advanced yet, or the migrator was killed.
                    schedule.add_retry(workload, get_time() - self.start_time, action);
                }
                Action::Upgrade { .. } => {}
            }
        }
        self.deliver_pending_work()
    }

    /// Continues after a power loss, starting with a read of what the clone has kept.
    fn restore_state(&mut self, resumption: &Resumption) -> Result<()> {
        let state = resumption.agents.get(&self.clone.index).copied().unwrap_or_default();
        (self.sequence, self.has_unsettled_claim) = (state.sequence, state.has_unsettled_claim);
        // The clone may have kept a contested write.
        self.clone.policy = Some(Policy::from_agent(self.clone.index));
        self.clone.refresh_version()?;
        self.clone.read_state(&self.read_query)
    }

    fn draw_interruption(&mut self, factor: f64) -> Option<Interruption> {
        let is_interrupted = self.random.draw_bool(self.config.interruption_probability * factor);
        let delay = MILLISECOND + self.random.draw_skewed(60 * MILLISECOND);
        is_interrupted.then(|| match self.random.draw_below(3) {
            0 => Interruption::Pause { delay, duration: self.random.draw_below(SECOND) },
            _ => Interruption::Kill { delay },
        })
    }

    fn create_edit_builder(&mut self, offset: u64) -> EditBuilder<'a> {
        self.sequence += 1;
        let id = (self.clone.index, self.sequence);
        EditBuilder::new(&self.config.workload, self.dataset, id, self.clone.version, offset)
    }

    fn commit_and_sync(
        &mut self,
        offset: u64,
        next_offset: u64,
        contested_issue: Option<u64>,
    ) -> Result<()> {
        let due_time = self.start_time + offset;
        sleep_until(due_time - COMMIT_LEAD_TIME)?;
        if !self.has_unsettled_claim {
            for _ in 0..self.config.workload.get_commits_per_sync(self.clone.index) {
                let builder = self.create_edit_builder(offset);
                let edit = match contested_issue {
                    Some(issue) => {
                        self.clone.policy = Some(Policy::from_agent(self.clone.index));
                        self.read_query = format_read_query(self.dataset, issue);
                        builder.build_contested(issue)
                    }
                    None => builder.build_ordinary(),
                };
                let interruption = self.draw_interruption(1.0);
                self.clone.commit_edit(edit, interruption)?;
            }
        }
        sleep_until(due_time)?;
        if due_time < self.upgrade_end {
            self.run_sync(SyncCause::DuringUpgrade(due_time))?;
        } else {
            self.run_sync(SyncCause::Scheduled(due_time))?;
        }
        if self.has_time_for_reads(1, next_offset) && self.should_read() {
            self.clone.read_state(&self.read_query)?;
        }
        Ok(())
    }

    /// In a measured run, reads must not delay the action that is due at `next_offset`.
    fn has_time_for_reads(&self, read_count: u64, next_offset: u64) -> bool {
        let end = get_time() + read_count * READ_TIME + COMMIT_LEAD_TIME;
        self.config.verifies_reads || end < self.start_time + next_offset
    }

    fn should_read(&mut self) -> bool {
        self.config.workload.is_measured(self.clone.index)
            && self.random.draw_bool(self.config.get_read_probability())
    }

    fn run_sync(&mut self, cause: SyncCause) -> Result<Outcome> {
        let interruption = self.draw_interruption(1.0);
        let outcome = self.clone.run_sync(cause, interruption)?;
        if outcome.is_success() {
            (self.has_unsettled_claim, self.clone.policy) = (false, None);
        }
        Ok(outcome)
    }

    fn claim_issue(&mut self, offset: u64, issue: u64) -> Result<()> {
        sleep_until(self.start_time + offset)?;
        // A claim has no policy, so it would be lost to the conflict of a pending contested write.
        if !self.has_unsettled_claim && self.clone.policy.is_none() {
            let edit = self.create_edit_builder(offset).build_claim(issue);
            let interruption = self.draw_interruption(1.0);
            let outcome = self.clone.push_claim(edit, interruption)?;
            self.has_unsettled_claim = outcome.is_indeterminate();
        }
        Ok(())
    }

    /// Migrates to the newest published version beside a reader, then pushes at once.
    fn upgrade_clone(&mut self, next_offset: u64) -> Result<Outcome> {
        let (should_read, interruption) = (self.should_read(), self.draw_interruption(4.0));
        let (clone, read_query) = (&self.clone, &self.read_query);
        let (stop_sender, stop_receiver) = channel::<()>();
        let (outcome, version) = std::thread::scope(|scope| {
            let reader = scope.spawn(move || {
                let mut interval = Duration::from_millis(5);
                while should_read
                    && stop_receiver.recv_timeout(interval) == Err(RecvTimeoutError::Timeout)
                {
                    clone.read_snapshot(read_query, None)?;
                    interval *= 2;
                }
                anyhow::Ok(())
            });
            let outcome = clone.run_migration(&[], interruption);
            drop(stop_sender);
            join_thread(reader).and(outcome)
        })?;
        let previous_version = self.clone.version;
        match version {
            Some(version) => self.clone.version = version,
            None => self.clone.refresh_version()?,
        }
        let is_upgraded = self.clone.version != previous_version;
        if is_upgraded {
            self.run_sync(SyncCause::Delivery)?;
        }
        self.upgrade_end = get_time();
        if is_upgraded && should_read && self.has_time_for_reads(3, next_offset) {
            self.clone.rerun_migration(&[], &self.read_query)?;
        }
        Ok(outcome)
    }

    /// Upgrades and syncs until the remote has acknowledged everything at the final version.
    fn deliver_pending_work(&mut self) -> Result<()> {
        sleep_until(self.start_time + self.config.workload.get_duration())?;
        // Spreading the fleet's last syncs keeps them from delaying late measured ones.
        sleep_for(self.random.draw_below(self.config.workload.get_retry_interval()))?;
        loop {
            let may_lose_claim = self.has_unsettled_claim;
            let is_upgraded = self.clone.version == FINAL_VERSION;
            let outcome = if is_upgraded {
                self.run_sync(SyncCause::Delivery)?
            } else {
                self.upgrade_clone(0)?
            };
            let index = self.clone.index;
            match outcome {
                Outcome::Success if is_upgraded => return Ok(()),
                Outcome::Success if self.clone.version == FINAL_VERSION => continue,
                Outcome::Success => {}
                _ if outcome.is_indeterminate() || may_lose_claim && outcome.is_conflict() => {}
                _ => bail!("clone {index} cannot deliver its commits: {outcome:?}"),
            }
            ensure!(
                get_time() < self.config.get_deadline(self.start_time),
                "clone {index} timed out at schema version {}; last outcome: {outcome:?}",
                self.clone.version
            );
            sleep_for(self.config.workload.get_retry_interval())?;
        }
    }
}
