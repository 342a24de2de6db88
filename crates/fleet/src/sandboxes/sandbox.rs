//! One agent in an empty directory. It clones, claims an issue, commits and syncs, and is deleted.

use std::path::PathBuf;
use std::time::Duration;

use anabranch_base::Timing;
use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use super::Run;
use super::link::DelayedLink;
use super::report::{Measure, Sample};
use crate::product::{Product, Response, convert_path, get_first_cell};
use crate::record::Status;
use crate::time::{SECOND, get_time, sleep_until};
use crate::workload::edit::{Edit, EditBuilder, format_commit_message};

const COMMAND_TIMEOUT: u64 = 60 * SECOND;
/// 100,000 commits an hour by 20,000 sandboxes, apart from the claim.
const SYNC_COUNT: u64 = 4;
/// A sandbox that finds a new version has this many pending commits when it upgrades.
const PENDING_COMMIT_COUNT: u32 = 10;

/// What a sandbox has measured, and what the remote has acknowledged to it.
#[derive(Default, Serialize, Deserialize)]
pub struct SandboxResult {
    pub index: u32,
    /// The failure that has ended the sandbox early.
    pub error: Option<String>,
    pub samples: Vec<Sample>,
    pub claimed_issue: u64,
    pub commit_messages: Vec<String>,
}

pub struct Sandbox<'a> {
    run: &'a Run<'a>,
    index: u32,
    link: DelayedLink,
    /// The binary with the link's environment, and the same bound to the clone.
    product: Product,
    clone: Product,
    directory: PathBuf,
    version: u32,
    sequence: u32,
    /// Those of the commands since the start of the step.
    timings: Vec<Timing>,
    result: SandboxResult,
}

impl<'a> Sandbox<'a> {
    pub fn create(run: &'a Run, index: u32) -> Result<Self> {
        let round_trip = Duration::from_millis(run.options.round_trip_ms);
        let link = DelayedLink::start(&run.node_addresses, round_trip)?;
        let variables = run.shim_control.list_variables(&run.shim_library, &link.port_map);
        let product = run.client.with_variables(variables);
        let directory = run.sandbox_directory.join(format!("sandbox-{index}"));
        let clone = product.with_clone_directory(&directory);
        let claimed_issue = run.issues[index as usize];
        let result = SandboxResult { index, claimed_issue, ..SandboxResult::default() };
        let (version, sequence, timings) = Default::default();
        Ok(Self { run, index, link, product, clone, directory, version, sequence, timings, result })
    }

    pub fn run(mut self, start_time: u64) -> SandboxResult {
        let error = self.run_lifetime(start_time).err();
        let error = error.map(|error| format!("sandbox {}: {error:#}", self.index));
        error.iter().for_each(|error| eprintln!("{error}"));
        SandboxResult { error, ..self.result }
    }

    /// The first claim counts from `start_time`, and each later step from its own start.
    fn run_lifetime(&mut self, start_time: u64) -> Result<()> {
        sleep_until(start_time)?;
        let (product, directory) =
            (self.product.clone(), convert_path(&self.directory)?.to_owned());
        let arguments = ["clone", self.run.database_url, &directory, "--lazy", "--ephemeral"];
        let mut response = self.run_command_of(&product, &arguments)?;
        let status = response.parse_output::<Status>();
        let status = status.with_context(|| format!("the clone failed: {:?}", response.outcome))?;
        self.version = status.schema_version;
        self.claim_issue()?;
        self.add_sample(Measure::FirstClaim, start_time);
        for number in 1..=SYNC_COUNT {
            sleep_until(
                start_time + self.run.options.lifetime_seconds * SECOND * number / SYNC_COUNT,
            )?;
            let commit_time = self.begin_step();
            self.commit_edit()?;
            self.add_sample(Measure::Commit, commit_time);
            self.sync_commits()?;
        }
        let query = format!("SELECT commit_count FROM agents WHERE id = {}", self.index);
        let rows = self.clone.query_json(&["sql", &query], COMMAND_TIMEOUT)?;
        let expected = self.result.commit_messages.len();
        ensure!(get_first_cell(&rows).is_some_and(|it| it == expected), "{query} returned {rows}");
        Ok(std::fs::remove_dir_all(&self.directory)?)
    }

    fn run_command_of(&mut self, product: &Product, arguments: &[&str]) -> Result<Response> {
        let mut arguments = arguments.to_vec();
        arguments.extend(self.run.options.has_timing.then_some("--timing"));
        let response = product.run_command(&arguments, COMMAND_TIMEOUT, None)?;
        self.timings.extend(response.timing);
        Ok(response)
    }

    fn run_command(&mut self, arguments: &[&str]) -> Result<Response> {
        self.run_command_of(&self.clone.clone(), arguments)
    }

    /// Discards the counts of the commands since the last sample, and returns the time.
    fn begin_step(&mut self) -> u64 {
        self.link.take_traffic();
        self.timings.clear();
        get_time()
    }

    fn add_sample(&mut self, measure: Measure, start_time: u64) {
        let (duration, traffic) = (get_time() - start_time, self.link.take_traffic());
        let timings = std::mem::take(&mut self.timings);
        self.result.samples.push(Sample { measure, start_time, duration, traffic, timings });
    }

    fn run_edit(
        &mut self,
        build: impl FnOnce(EditBuilder) -> Edit,
        options: &[&str],
    ) -> Result<Response> {
        self.sequence += 1;
        let (Run { workload, dataset, .. }, id) = (self.run, (self.index, self.sequence));
        let edit = build(EditBuilder::new(workload, dataset, id, self.version, 0));
        let message = format_commit_message(self.index, self.sequence);
        let arguments = [&["sql", &edit.sql, "--commit", &message], options].concat();
        let response = self.run_command(&arguments)?;
        self.result.commit_messages.extend(response.outcome.is_success().then_some(message));
        Ok(response)
    }

    fn commit_edit(&mut self) -> Result<()> {
        let outcome = self.run_edit(|builder| builder.build_ordinary(), &[])?.outcome;
        ensure!(outcome.is_success(), "a commit failed: {outcome:?}");
        Ok(())
    }

    /// The remote may upgrade between the clone and the claim.
    fn claim_issue(&mut self) -> Result<()> {
        let (issue, options) = (self.result.claimed_issue, ["--push", "--expect-rows", "1"]);
        loop {
            match self.run_edit(|builder| builder.build_claim(issue), &options)?.outcome {
                outcome if outcome.is_success() => return Ok(()),
                outcome if outcome.is_version_refusal() => {
                    self.migrate_and_sync().and_then(|()| self.refresh_version())?
                }
                outcome => bail!("the claim failed: {outcome:?}"),
            }
        }
    }

    fn sync_commits(&mut self) -> Result<()> {
        let response = self.run_command(&["sync"])?;
        if !response.outcome.is_version_refusal() {
            ensure!(response.outcome.is_success(), "a sync failed: {:?}", response.outcome);
            self.add_sample(Measure::Sync, response.start);
            return Ok(());
        }
        (1..PENDING_COMMIT_COUNT).try_for_each(|_| self.commit_edit())?;
        let start_time = self.begin_step();
        self.migrate_and_sync()?;
        self.add_sample(Measure::Upgrade, start_time);
        self.refresh_version()
    }

    fn refresh_version(&mut self) -> Result<()> {
        self.version =
            self.clone.query_json::<Status>(&["status"], COMMAND_TIMEOUT)?.schema_version;
        Ok(())
    }

    fn migrate_and_sync(&mut self) -> Result<()> {
        loop {
            let response = self.run_command(&["sync", "--migrate"])?;
            if response.outcome.is_success() {
                return Ok(());
            }
            ensure!(
                response.outcome.is_version_refusal(),
                "an upgrade failed: {:?}",
                response.outcome
            );
        }
    }
}
