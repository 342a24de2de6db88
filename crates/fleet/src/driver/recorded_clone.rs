//! A clone whose commands are all recorded for the checker.

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::HostConfig;
use crate::product::{BULK_TIMEOUT, Interruption, Product, Response, get_first_cell};
use crate::record::{
    MigrateOutput, Observation, Operation, Outcome, Record, Recorder, Status, SyncCause, SyncOutput,
};
use crate::time::{MILLISECOND, get_time, retry_until};
use crate::workload::conflicts::Policy;
use crate::workload::edit::{Edit, format_commit_message};

pub struct RecordedClone<'a> {
    pub index: u32,
    /// The schema version that `status` or `migrate` last reported.
    pub version: u32,
    pub product: Product,
    /// The `--on-conflict` option of syncs.
    pub policy: Option<Policy>,
    recorder: &'a Recorder,
    timeout: u64,
    verifies_reads: bool,
    is_lazy: bool,
    has_timing: bool,
}

impl<'a> RecordedClone<'a> {
    /// Binds to the existing clone `index`, which is at `version`.
    pub fn new(
        config: &HostConfig,
        product: &Product,
        recorder: &'a Recorder,
        index: u32,
        version: u32,
    ) -> Self {
        let product = product.with_clone_directory(&config.get_clone_directory(index));
        let HostConfig { command_timeout: timeout, verifies_reads, has_timing, .. } = *config;
        let is_lazy = config.workload.is_lazy(index);
        Self {
            index,
            version,
            product,
            policy: None,
            recorder,
            timeout,
            verifies_reads,
            is_lazy,
            has_timing,
        }
    }

    fn record_response(&self, response: Response, operation: Operation) -> Result<Outcome> {
        let Response { start, end, outcome, .. } = response;
        let (clone, schema_version) = (self.index, self.version);
        let record = Record { clone, schema_version, start, end, outcome, operation };
        self.recorder.append_record(&record)?;
        Ok(record.outcome)
    }

    /// Notes a command that changes the clone, in case the host fails before it is recorded.
    fn record_intent(&self, create_operation: impl FnOnce() -> Operation) -> Result<()> {
        self.recorder.append_intent(|| {
            let (clone, schema_version, start) = (self.index, self.version, get_time());
            let (outcome, operation) = (Outcome::Killed, create_operation());
            Record { clone, schema_version, start, end: start, outcome, operation }
        })
    }

    fn run_edit(
        &self,
        edit: &Edit,
        options: &[&str],
        interruption: Option<Interruption>,
    ) -> Result<Response> {
        let message = format_commit_message(self.index, edit.sequence);
        let version = self.version.to_string();
        let arguments = ["sql", &edit.sql, "--commit", &message, "--schema-version", &version];
        self.product.run_command(&[&arguments, options].concat(), self.timeout, interruption)
    }

    pub fn commit_edit(&self, edit: Edit, interruption: Option<Interruption>) -> Result<Outcome> {
        self.record_intent(|| Operation::Commit(edit.clone()))?;
        let response = self.run_edit(&edit, &[], interruption)?;
        self.record_response(response, Operation::Commit(edit))
    }

    pub fn push_claim(&self, edit: Edit, interruption: Option<Interruption>) -> Result<Outcome> {
        self.record_intent(|| Operation::Claim(edit.clone()))?;
        let response = self.run_edit(&edit, &["--push", "--expect-rows", "1"], interruption)?;
        self.record_response(response, Operation::Claim(edit))
    }

    pub fn run_sync(
        &self,
        cause: SyncCause,
        interruption: Option<Interruption>,
    ) -> Result<Outcome> {
        self.record_intent(|| Operation::Sync { cause, output: None })?;
        let mut arguments = vec!["sync"];
        arguments.extend(self.has_timing.then_some("--timing"));
        arguments.extend(self.policy.iter().flat_map(|it| ["--on-conflict", it.get_name()]));
        let mut response = self.product.run_command(&arguments, self.timeout, interruption)?;
        let output =
            response.parse_output().map(|output| SyncOutput { timing: response.timing, ..output });
        self.record_response(response, Operation::Sync { cause, output })
    }

    /// Runs `migrate` with `options`, and returns the new version unless the command failed. The
    /// caller must then update `version`.
    pub fn run_migration(
        &self,
        options: &[&str],
        interruption: Option<Interruption>,
    ) -> Result<(Outcome, Option<u32>)> {
        self.record_migration(options, interruption, false)
    }

    /// Repeats the migration to the current version between two reads, which must be equal.
    pub fn rerun_migration(&self, options: &[&str], read_query: &str) -> Result<()> {
        let version = self.version.to_string();
        self.read_state(read_query)?;
        self.record_migration(&[options, &["--to", &version]].concat(), None, true)?;
        self.read_state(read_query)
    }

    fn record_migration(
        &self,
        options: &[&str],
        interruption: Option<Interruption>,
        is_rerun: bool,
    ) -> Result<(Outcome, Option<u32>)> {
        self.record_intent(|| Operation::Migrate { is_rerun, output: None })?;
        let arguments = [&["migrate"], options].concat();
        let mut response = self.product.run_command(&arguments, BULK_TIMEOUT, interruption)?;
        let output: Option<MigrateOutput> = response.parse_output();
        let version = output.as_ref().map(|it| it.applied.last().copied().unwrap_or(self.version));
        Ok((self.record_response(response, Operation::Migrate { is_rerun, output })?, version))
    }

    pub fn refresh_version(&mut self) -> Result<()> {
        self.version = self.get_status()?.schema_version;
        Ok(())
    }

    fn get_status(&self) -> Result<Status> {
        // A lazy clone with work of its own has no root hash while it cannot reach the remote.
        let deadline = get_time() + if self.is_lazy { self.timeout } else { 0 };
        let query = || self.product.query_json_with_retries(&["status"], self.timeout);
        let status = retry_until(deadline, 100 * MILLISECOND, query);
        status.with_context(|| format!("clone {}", self.index))
    }

    /// Returns `status` with the root hash that `verify` computes by reading every row.
    fn get_verified_status(&self) -> Result<Status> {
        #[derive(Deserialize)]
        struct Verification {
            root_hash: String,
        }
        let status = self.get_status()?;
        let verification = self.product.query_json_with_retries(&["verify"], BULK_TIMEOUT);
        let Verification { root_hash } =
            verification.with_context(|| format!("clone {}", self.index))?;
        ensure!(
            status.root_hash == root_hash,
            "clone {} reports the root {}, but its rows have the root {root_hash}",
            self.index,
            status.root_hash
        );
        Ok(status)
    }

    /// Records a read, with its root hash if `verifies_reads`. No other command may be changing the
    /// clone.
    pub fn read_state(&self, read_query: &str) -> Result<()> {
        let status = self.verifies_reads.then(|| self.get_verified_status()).transpose()?;
        self.read_snapshot(read_query, status)
    }

    pub fn read_snapshot(&self, read_query: &str, status: Option<Status>) -> Result<()> {
        let mut response = self.product.run_command(&["sql", read_query], self.timeout, None)?;
        let observation =
            response.convert_output(|json| Observation::parse(get_first_cell(json)?.as_str()?));
        self.record_response(response, Operation::Read { observation, status }).map(drop)
    }

    pub fn switch_remote(&self) -> Result<Outcome> {
        let response = self.product.run_command(&["push", "--upgrade"], BULK_TIMEOUT, None)?;
        self.record_response(response, Operation::Switch)
    }

    pub fn record_final_status(&self, should_verify: bool) -> Result<()> {
        let start = get_time();
        let status = if should_verify { self.get_verified_status()? } else { self.get_status()? };
        let response = Response {
            start,
            end: get_time(),
            outcome: Outcome::Success,
            json: Default::default(),
            timing: None,
        };
        self.record_response(response, Operation::FinalStatus(status)).map(drop)
    }
}
