//! The definition of a run: data, fleet layout, schedules and edits.
//!
//! Everything here is a pure function of `Workload`, so hosts agree without communicating.

pub mod conflicts;
pub mod edit;
pub mod schedule;

use std::ops::Range;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::dataset::Dataset;
use crate::dataset::schema::Profile;
use crate::time::SECOND;

const CLONES_PER_STORE: u32 = 34;
/// Commits that a background agent writes before each of its syncs.
const BACKGROUND_BATCH_SIZE: u32 = 10;
/// Commits a second that one background agent sustains.
const BACKGROUND_AGENT_RATE: f64 = 20.0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
pub struct Workload {
    #[arg(long, value_enum, default_value = "standard")]
    pub profile: Profile,
    /// Rows in the database before the run
    #[arg(long = "rows", value_name = "N", default_value_t = 600_000)]
    pub row_count: u64,
    /// Measured clones, on all hosts together
    #[arg(long = "clones", value_name = "N", default_value_t = 300)]
    pub clone_count: u32,
    /// Make this many of the measured clones lazy. They use no store
    #[arg(long = "lazy-clones", value_name = "N", default_value_t = 0)]
    pub lazy_clone_count: u32,
    /// Shared stores; 0 gives each clone a private store [default: one for every 34 clones]
    #[arg(long = "stores", value_name = "N")]
    pub store_count: Option<u32>,
    /// Syncs an hour, by all measured clones together
    #[arg(long = "rate", value_name = "SYNCS_PER_HOUR", default_value_t = 20_000)]
    pub syncs_per_hour: u64,
    /// Length of the measured run
    #[arg(long = "duration", value_name = "SECONDS", default_value_t = 120)]
    pub duration_seconds: u64,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Mean commits between two pulls of a store; unmeasured background agents write those that
    /// the measured clones do not [default: 100, or 3400 for private stores]
    #[arg(long, value_name = "COMMITS")]
    pub backlog: Option<u32>,
    /// Commits an hour of the background agents, in place of the rate that --backlog implies
    #[arg(long = "background-rate", value_name = "COMMITS_PER_HOUR", conflicts_with = "backlog")]
    pub background_commits_per_hour: Option<u64>,
    /// Make the background agents this many simulated clones, which `fleet simulate` runs
    #[arg(long = "simulated-clones", value_name = "N", default_value_t = 0)]
    pub simulated_clone_count: u32,
    /// Processes of `fleet simulate` that share the simulated clones
    #[arg(long = "simulators", value_name = "N", default_value_t = 1)]
    pub simulator_count: u32,
    /// The first part of --duration, which precedes the rollout
    #[arg(long = "steady", value_name = "SECONDS", default_value_t = 0)]
    pub steady_seconds: u64,
    /// Start the rekey and its `push --upgrade` this much earlier, so that the switch is on time
    #[arg(long = "build-time", value_name = "SECONDS", default_value_t = 0)]
    #[serde(default)]
    pub build_seconds: u64,
    /// Keep commands from starting fetch daemons
    #[arg(long = "no-daemon", action = clap::ArgAction::SetFalse)]
    pub has_fetch_daemons: bool,
    /// Start `fetch --follow` for each store, as releases before 0.3.0 require
    #[arg(long = "follow", conflicts_with = "has_fetch_daemons")]
    #[serde(default)]
    pub starts_fetch_daemons: bool,
    /// Build each version on the remote and in the stores before switching to it
    #[arg(long = "stage")]
    pub is_staged: bool,
}

impl Workload {
    pub fn validate(&self) -> Result<()> {
        ensure!(self.clone_count > 0, "--clones must be at least 1");
        ensure!(
            self.lazy_clone_count <= self.clone_count,
            "--lazy-clones must not exceed --clones"
        );
        ensure!(self.syncs_per_hour > 0, "--rate must be at least 1");
        ensure!(
            self.duration_seconds > self.steady_seconds,
            "--duration must exceed --steady, which is {}",
            self.steady_seconds
        );
        ensure!(self.get_store_count() <= self.clone_count, "--stores must not exceed --clones");
        let max_simulator_count = self.get_simulated_store_count().max(1);
        ensure!(
            (1..=max_simulator_count).contains(&(self.simulator_count as usize)),
            "--simulators must be 1 to {max_simulator_count}: at least one store for each"
        );
        let minimum = 60 * u64::from(self.get_agent_count()).max(2);
        ensure!(self.row_count >= minimum, "--rows must be at least {minimum}: one issue a clone");
        Ok(())
    }

    pub fn create_dataset(&self) -> Dataset {
        Dataset::new(self.profile, self.row_count, self.get_agent_count(), self.seed)
    }

    pub fn get_duration(&self) -> u64 {
        self.duration_seconds * SECOND
    }

    /// Returns the offset in the run at which the remote is due to advance to `version`.
    pub fn get_switch_offset(&self, version: u32) -> u64 {
        self.steady_seconds * SECOND + self.get_rollout_duration() / 4 * u64::from(version - 1)
    }

    pub fn get_rollout_duration(&self) -> u64 {
        (self.duration_seconds - self.steady_seconds) * SECOND
    }

    /// Returns the time after which an agent repeats an upgrade or a delivery.
    pub fn get_retry_interval(&self) -> u64 {
        (self.get_duration() / 40).clamp(SECOND / 10, 5 * SECOND)
    }

    pub fn has_shared_stores(&self) -> bool {
        self.store_count != Some(0)
    }

    /// Returns the number of stores of measured clones, shared or private.
    pub fn get_store_count(&self) -> u32 {
        match self.store_count {
            None => self.clone_count.div_ceil(CLONES_PER_STORE),
            Some(0) => self.clone_count,
            Some(count) => count,
        }
    }

    /// Background agents have a store of their own, so they never fetch for a measured clone.
    pub fn get_store_index(&self, agent: u32) -> u32 {
        let store_count = self.get_store_count();
        if self.is_measured(agent) { agent % store_count } else { store_count }
    }

    pub fn is_measured(&self, agent: u32) -> bool {
        agent < self.clone_count
    }

    pub fn is_lazy(&self, agent: u32) -> bool {
        (self.clone_count - self.lazy_clone_count..self.clone_count).contains(&agent)
    }

    /// Returns the workload with `count` further agents that are lazy, and sync as often as the others.
    pub fn with_lazy_clones(self, count: u32) -> Self {
        let clone_count = self.clone_count + count;
        let syncs_per_hour =
            self.syncs_per_hour * u64::from(clone_count) / u64::from(self.clone_count);
        Self {
            clone_count,
            syncs_per_hour,
            lazy_clone_count: self.lazy_clone_count + count,
            ..self
        }
    }

    pub fn get_simulated_agents(&self) -> Range<u32> {
        self.clone_count..self.clone_count + self.simulated_clone_count
    }

    pub fn is_simulated(&self, agent: u32) -> bool {
        self.get_simulated_agents().contains(&agent)
    }

    /// Simulated clones share stores even if measured ones do not. A run with private stores is
    /// hundreds of times faster than its fleet, and their pulls would exceed any network.
    pub fn get_simulated_store_count(&self) -> usize {
        self.simulated_clone_count.div_ceil(CLONES_PER_STORE) as usize
    }

    /// Returns whether measured agents may write `issue`. If its index modulo the agent count names
    /// a simulated agent, only that agent writes it or comments on it.
    pub fn is_shared_issue(&self, issue: u64) -> bool {
        !self.is_simulated((issue % u64::from(self.get_agent_count())) as u32)
    }

    /// Returns the number of measured and background agents. Each has one clone.
    pub fn get_agent_count(&self) -> u32 {
        if self.simulated_clone_count > 0 {
            return self.get_simulated_agents().end;
        }
        self.clone_count + (self.get_background_rate() / BACKGROUND_AGENT_RATE).ceil() as u32
    }

    /// Returns measured syncs a second.
    pub fn get_sync_rate(&self) -> f64 {
        self.syncs_per_hour as f64 / 3600.0
    }

    /// Returns background commits a second. Without any, the mean backlog is the store count.
    pub fn get_background_rate(&self) -> f64 {
        if let Some(commits_per_hour) = self.background_commits_per_hour {
            return commits_per_hour as f64 / 3600.0;
        }
        let backlog = self.backlog.unwrap_or(if self.has_shared_stores() { 100 } else { 3400 });
        let factor = f64::from(backlog) / f64::from(self.get_store_count().max(1));
        self.get_sync_rate() * (factor - 1.0).max(0.0)
    }

    /// Returns whether `agent` is one of a few real clones that stand for many.
    fn is_batching(&self, agent: u32) -> bool {
        !self.is_measured(agent) && !self.is_simulated(agent)
    }

    pub fn get_commits_per_sync(&self, agent: u32) -> u32 {
        if self.is_batching(agent) { BACKGROUND_BATCH_SIZE } else { 1 }
    }

    /// Returns a workload on two shared stores, without background agents.
    pub fn new_small(row_count: u64, clone_count: u32, duration_seconds: u64, seed: u64) -> Self {
        Self {
            profile: Profile::Standard,
            row_count,
            clone_count,
            lazy_clone_count: 0,
            store_count: Some(2),
            syncs_per_hour: 20_000,
            duration_seconds,
            seed,
            backlog: Some(0),
            background_commits_per_hour: None,
            simulated_clone_count: 0,
            simulator_count: 1,
            steady_seconds: 0,
            build_seconds: 0,
            has_fetch_daemons: true,
            starts_fetch_daemons: false,
            is_staged: false,
        }
    }
}
