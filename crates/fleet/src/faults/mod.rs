//! `fleet faults`: seeded fault schedules under load, in the middle of a rollout.
//!
//! No answer may be wrong at any time. Availability is required only after the last fault has
//! ended: then every clone must converge and every node must vote again.

mod coverage;
mod disk_damage;
pub mod failover;
pub mod features;
mod injector;
mod network;
mod retrying_client;
mod scenario;
mod schedule;
pub mod shim;

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::{Result, ensure};

use self::coverage::Coverage;
use self::scenario::Scenario;
use self::schedule::{create_isolation_schedule, create_rotation_schedule, create_schedule};
use crate::check::verdict::Promise;
use crate::driver::{DirectoryOptions, run_concurrently};
use crate::product::{Product, build_faulty_binary, find_binary};
use crate::time::{check_interrupt, use_monotonic_clock};
use crate::workload::Workload;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum InjectedFault {
    AcknowledgeBeforeQuorum,
    StaleRead,
    AcceptOldClient,
    WrongDelta,
}

impl InjectedFault {
    /// Returns the promise whose check must catch this fault.
    fn get_broken_promise(self) -> Promise {
        match self {
            Self::AcknowledgeBeforeQuorum => Promise::Durability,
            Self::StaleRead => Promise::FreshPulls,
            Self::AcceptOldClient => Promise::OldClientsRefused,
            Self::WrongDelta => Promise::CorrectReplay,
        }
    }
}

#[derive(clap::Args)]
pub struct FaultOptions {
    /// Seeds to run: `A..B` excludes B; `A` is one seed
    #[arg(long, value_name = "A..B", default_value = "0..8", value_parser = parse_seeds)]
    seeds: Range<u64>,
    #[arg(long = "voters", value_name = "3|5", default_value_t = 3)]
    voter_count: usize,
    /// Schedules to run at once [default: one for every 4 cores]
    #[arg(long = "jobs", value_name = "N")]
    job_count: Option<usize>,
    /// Length of each schedule
    #[arg(long = "duration", value_name = "SECONDS", default_value_t = 8)]
    duration_seconds: u64,
    /// Rows in each database. With more, faults also hit running migrations and garbage collection
    #[arg(long = "rows", value_name = "N", default_value_t = 6000, value_parser = clap::value_parser!(u64).range(660..))]
    row_count: u64,
    /// Damage the disk of every node in turn, each once the cluster has healed, and inject no other fault
    #[arg(long = "rotate", conflicts_with = "injected_fault")]
    is_rotation: bool,
    /// Activate a bug in the product, and succeed only if the checker catches it
    #[arg(long = "inject", value_enum, value_name = "NAME")]
    injected_fault: Option<InjectedFault>,
    /// Parent of each schedule's directory, which is kept if the schedule fails
    #[arg(long, value_name = "DIRECTORY")]
    work_directory: Option<PathBuf>,
}

fn parse_seeds(text: &str) -> Result<Range<u64>> {
    let seeds = match text.split_once("..") {
        Some((start, end)) => start.parse()?..end.parse()?,
        None => text.parse().map(|seed: u64| seed..seed.saturating_add(1))?,
    };
    ensure!(!seeds.is_empty(), "the range contains no seed");
    Ok(seeds)
}

/// Returns whether all schedules passed or, with an injected fault, whether one caught it.
pub fn run_fault_schedules(options: &FaultOptions, binary: Option<PathBuf>) -> Result<bool> {
    ensure!(matches!(options.voter_count, 3 | 5), "--voters must be 3 or 5");
    use_monotonic_clock();
    let find = if options.injected_fault.is_some() { build_faulty_binary } else { find_binary };
    let mut product = Product::new(binary.map_or_else(find, Ok)?);
    if let Some(name) =
        options.injected_fault.and_then(|it| clap::ValueEnum::to_possible_value(&it))
    {
        product = product.with_variables([("ANABRANCH_INJECTED_FAULT", name.get_name().into())]);
    }
    let shim_directory = tempfile::tempdir()?;
    let shim_library = shim::build_shim(shim_directory.path())?;

    // With an injected fault, the first seed that catches it ends the search.
    let state = Mutex::new((options.seeds.clone(), Vec::new(), Coverage::default()));
    let lock_state = || state.lock().expect("no holder of the lock panics");
    let take_seed = || {
        let (remaining_seeds, failed_seeds, _) = &mut *lock_state();
        remaining_seeds
            .next()
            .filter(|_| options.injected_fault.is_none() || failed_seeds.is_empty())
    };
    let default_job_count = std::thread::available_parallelism()?.get() / 4;
    run_concurrently((0..options.job_count.unwrap_or(default_job_count).max(1)).map(|_| {
        || {
            while let Some(seed) = take_seed() {
                let mut coverage = Coverage::default();
                let is_violated = options.run_seed(&product, &shim_library, seed, &mut coverage)?;
                let (_, failed_seeds, total_coverage) = &mut *lock_state();
                failed_seeds.extend(is_violated.then_some(seed));
                total_coverage.merge(coverage);
            }
            Ok(())
        }
    }))?;
    let (_, failed_seeds, coverage) = &mut *lock_state();
    print!("{coverage}");
    coverage.check_effects()?;
    failed_seeds.sort_unstable();
    let seeds = &options.seeds;
    match (options.injected_fault, failed_seeds.is_empty()) {
        (None, true) => println!("Seeds {seeds:?} passed on {} voters", options.voter_count),
        (None, false) => {
            println!("Seeds {failed_seeds:?} failed on {} voters", options.voter_count)
        }
        (Some(fault), true) => println!("{fault:?} was NOT caught by seeds {seeds:?}"),
        (Some(fault), false) => println!("{fault:?} was caught by seeds {failed_seeds:?}"),
    }
    Ok(failed_seeds.is_empty() == options.injected_fault.is_none())
}

impl FaultOptions {
    /// Runs and reports one schedule. Returns whether it found a violation; with an injected fault,
    /// only a violation of the promise that this fault breaks counts.
    fn run_seed(
        &self,
        product: &Product,
        shim_library: &Path,
        seed: u64,
        coverage: &mut Coverage,
    ) -> Result<bool> {
        let work_directory = self.work_directory.clone();
        let options = DirectoryOptions { work_directory, ..DirectoryOptions::default() };
        let mut directories = options.create_directories()?;
        let scenario = self.create_scenario(seed);
        let schedule = &scenario.schedule;
        let result = scenario.run(product, shim_library, &directories, coverage);
        check_interrupt()?;
        let (is_violated, details) = match (result, self.injected_fault) {
            (Ok(verdict), Some(fault)) => {
                let promises = verdict.list_violated_promises();
                (promises.contains(&fault.get_broken_promise()), verdict.to_string())
            }
            (Ok(verdict), None) => (!verdict.is_clean(), verdict.to_string()),
            (Err(error), Some(_)) => {
                // An injected fault may also break the set-up, which shows nothing about the checker.
                println!("seed {seed}: inconclusive: {error:#}");
                return Ok(false);
            }
            (Err(error), None) => (true, format!("  {error:#}\n")),
        };
        if !is_violated {
            println!("seed {seed}: no violation in {} episodes", schedule.len());
            return Ok(false);
        }
        let mut text = format!("seed {seed}: VIOLATION\n{details}");
        schedule.iter().for_each(|episode| text += &format!("  {episode:?}\n"));
        if self.injected_fault.is_none() {
            directories.work.disable_cleanup(true);
            text += &format!("  Data, records and logs: {}\n", directories.work.path().display());
        }
        print!("{text}");
        Ok(true)
    }

    fn create_scenario(&self, seed: u64) -> Scenario {
        let workload = Workload {
            syncs_per_hour: 20 * 3600,
            has_fetch_daemons: seed % 4 != 3,
            starts_fetch_daemons: seed % 4 == 1,
            is_staged: seed % 3 == 2,
            ..Workload::new_small(self.row_count, 8, self.duration_seconds, seed)
        }
        .with_lazy_clones(3);
        let schedule = match self.injected_fault {
            None if self.is_rotation => {
                create_rotation_schedule(seed, self.voter_count, workload.get_duration())
            }
            None => create_schedule(seed, self.voter_count, workload.get_duration()),
            Some(_) => create_isolation_schedule(seed, workload.get_duration()),
        };
        let mut settings = Vec::new();
        // With the defaults, a short run never writes a checkpoint or reads a chunk back.
        if seed % 5 >= 2 || self.is_rotation {
            settings.push(("checkpoint_entry_count", 8));
            settings.push(("scrub_chunks_per_second", 5000));
        }
        if seed % 5 == 4 {
            settings.push(("cache_mib", 0));
        }
        if seed % 3 == 1 {
            // The roots of lazy clones then expire between their commands, and are rebuilt.
            settings.push(("root_retention_seconds", 0));
        }
        if seed % 13 >= 8 {
            // A clone that is a few commits behind then copies trees instead of replaying.
            settings.push(("tree_difference_commit_count", 2));
        }
        Scenario {
            workload,
            voter_count: self.voter_count,
            uses_tls: seed % 7 >= 4,
            // Only its peers can then tell a node that its disk was rolled back.
            loses_witnesses: seed.is_multiple_of(2),
            settings,
            schedule,
            interrupts_clients: true,
            // With this fault, its writers can repeat `sync` and `resolve` until their deadline.
            has_feature_workload: self.injected_fault != Some(InjectedFault::AcceptOldClient),
            changes_membership: self.injected_fault.is_none()
                && !self.is_rotation
                && seed % 11 >= 7,
        }
    }
}
