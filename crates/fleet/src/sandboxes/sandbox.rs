//! One agent in an empty directory. It clones, claims an issue, commits and syncs, and is deleted.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};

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
pub struct SandboxResult {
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
    result: SandboxResult,
}

impl<'a> Sandbox<'a> {
    pub fn create(run: &'a Run, index: u32, claimed_issue: u64) -> Result<Self> {
        let link = DelayedLink::start(&run.node_addresses, run.round_trip)?;
        let variables = run.shim_control.list_variables(&run.shim_library, &link.port_map);
        let product = run.client.with_variables(variables);
        let directory = run.sandbox_directory.join(format!("sandbox-{index}"));
        let clone = product.with_clone_directory(&directory);
        let result =
            SandboxResult { samples: Vec::new(), claimed_issue, commit_messages: Vec::new() };
        Ok(Self { run, index, link, product, clone, directory, version: 0, sequence: 0, result })
    }

    /// The first claim counts from `start_time`, and each later step from its own start.
    pub fn run_lifetime(mut self, start_time: u64) -> Result<SandboxResult> {
        sleep_until(start_time)?;
        let arguments = [
            "clone",
            self.run.database_url,
            convert_path(&self.directory)?,
            "--lazy",
            "--ephemeral",
        ];
        self.version =
            self.product.query_json::<Status>(&arguments, COMMAND_TIMEOUT)?.schema_version;
        self.claim_issue()?;
        self.add_sample(Measure::FirstClaim, start_time);
        for number in 1..=SYNC_COUNT {
            sleep_until(start_time + self.run.lifetime * number / SYNC_COUNT)?;
            self.link.take_traffic();
            let commit_time = get_time();
            self.commit_edit()?;
            self.add_sample(Measure::Commit, commit_time);
            self.sync_commits()?;
        }
        let query = format!("SELECT commit_count FROM agents WHERE id = {}", self.index);
        let rows = self.clone.query_json(&["sql", &query], COMMAND_TIMEOUT)?;
        let expected = self.result.commit_messages.len();
        ensure!(get_first_cell(&rows).is_some_and(|it| it == expected), "{query} returned {rows}");
        std::fs::remove_dir_all(&self.directory)?;
        Ok(self.result)
    }

    fn add_sample(&mut self, measure: Measure, start_time: u64) {
        let (duration, traffic) = (get_time() - start_time, self.link.take_traffic());
        self.result.samples.push(Sample { measure, duration, traffic });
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
        let response = self.clone.run_command(&arguments, COMMAND_TIMEOUT, None)?;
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
        let response = self.clone.run_command(&["sync"], COMMAND_TIMEOUT, None)?;
        if !response.outcome.is_version_refusal() {
            ensure!(response.outcome.is_success(), "a sync failed: {:?}", response.outcome);
            self.add_sample(Measure::Sync, response.start);
            return Ok(());
        }
        (1..PENDING_COMMIT_COUNT).try_for_each(|_| self.commit_edit())?;
        self.link.take_traffic();
        let start_time = get_time();
        self.migrate_and_sync()?;
        self.add_sample(Measure::Upgrade, start_time);
        self.refresh_version()
    }

    fn refresh_version(&mut self) -> Result<()> {
        self.version =
            self.clone.query_json::<Status>(&["status"], COMMAND_TIMEOUT)?.schema_version;
        Ok(())
    }

    fn migrate_and_sync(&self) -> Result<()> {
        loop {
            let response = self.clone.run_command(&["sync", "--migrate"], COMMAND_TIMEOUT, None)?;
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
