//! One clone of the feature workload, with the writes and reads that it records.

use std::collections::BTreeSet;
use std::fmt::Write as _;
use std::fs;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use serde_json::Value;

use super::FeatureWorkload;
use super::history::{
    History, IMPORT_ROW_COUNT, LoggedCommit, READ_QUERY, Read, ResolvedLabel, Snapshot, Write,
    WriteKind,
};
use crate::faults::retrying_client::RetryingClient;
use crate::product::{convert_path, get_first_cell};
use crate::record::{Outcome, Status};
use crate::time::{MILLISECOND, SECOND, get_time, retry_until, sleep_for};

const KILL_PROBABILITY: f64 = 0.2;
/// It reads `counter`, so that two concurrent resolutions with equal results also conflict.
const RECOUNT_SQL: &str =
    "UPDATE counters SET counter = 0 * counter + (SELECT count(*) FROM writes WHERE is_increment)";

pub struct Worker<'a> {
    workload: &'a FeatureWorkload<'a>,
    pub name: String,
    pub client: RetryingClient,
    /// A worker that has failed may be on another branch, or have recorded a write that it lacks.
    pub has_failed: bool,
    writes: Vec<Write>,
    reads: Vec<Read>,
    /// The fields of the next `Read`.
    required_names: BTreeSet<String>,
    pull_time: u64,
    /// Converges on the delay at which a kill leaves a claim in doubt.
    claim_kill_delay: u64,
}

impl<'a> Worker<'a> {
    /// Clones `url` with the `options` of `clone`.
    pub fn create(
        workload: &'a FeatureWorkload,
        name: &str,
        url: &str,
        options: &[&str],
    ) -> Result<Self> {
        let (mut client, directory) = (workload.create_client(name), workload.directory.join(name));
        let pull_time = get_time();
        client.execute_command(&[&["clone", url, convert_path(&directory)?], options].concat())?;
        client.product = client.product.with_clone_directory(&directory);
        client.kill_probability = KILL_PROBABILITY;
        Ok(Self {
            workload,
            name: name.to_owned(),
            client,
            has_failed: false,
            writes: Vec::new(),
            reads: Vec::new(),
            required_names: BTreeSet::new(),
            pull_time,
            claim_kill_delay: 8 * MILLISECOND,
        })
    }

    /// Writes and syncs until the end of the workload. With `imports_rows`, one write is an import.
    pub fn run_writer(&mut self, imports_rows: bool) -> Result<()> {
        let workload = self.workload;
        let import_delay = self.client.random.draw_below(workload.duration * 3 / 4);
        let mut import_time = imports_rows.then(|| get_time() + import_delay);
        workload.repeat_step(|| {
            if import_time.take_if(|time| *time < get_time()).is_some() {
                return self.import_rows();
            }
            match self.client.random.draw_below(8) {
                0 => self.merge_branch()?,
                1..4 => self.interrupt_claims()?,
                _ => self.commit_random_write()?,
            }
            // Other clones write meanwhile, which makes their commits concurrent with this one.
            sleep_for(self.client.random.draw_below(workload.get_step_interval()))?;
            self.sync_clone()
        })
    }

    /// Writes through clones that are each deleted after one push, and adds their records to
    /// `history`. A clone that syncs again pushes a lost commit again, and so hides the loss.
    pub fn run_temporary_writers(
        workload: &'a FeatureWorkload,
        history: &mut History,
    ) -> Result<()> {
        let store = workload.get_store_directory();
        let options = ["--store", convert_path(&store)?];
        workload.repeat_step(|| {
            let name = format!("temporary-{}", history.writes.len());
            let mut writer = Self::create(workload, &name, &workload.url, &options)?;
            let (result, deadline) = (writer.deliver_one_write(), writer.client.deadline);
            writer.move_records(history);
            result.with_context(|| format!("clone {name}"))?;
            // An automatic collection may still be creating files there.
            let remove_clone = || Ok(fs::remove_dir_all(workload.directory.join(&name))?);
            retry_until(deadline, workload.get_step_interval(), remove_clone)?;
            workload.count_operation("push of a temporary clone");
            Ok(())
        })
    }

    /// Uses `push`, because the pull of a `sync` could fail after the acknowledgement.
    fn deliver_one_write(&mut self) -> Result<()> {
        self.read_snapshot(None)?;
        self.commit_write(WriteKind::Plain)?;
        // A fault that starts meanwhile finds this clone about to push to the old leader.
        sleep_for(2 * self.workload.get_step_interval())?;
        let (response, _) = self.client.run_command(&["push"])?;
        if response.outcome.is_version_refusal() {
            return self.sync_clone();
        }
        ensure!(response.outcome.is_success(), "`push`: {:?}", response.outcome);
        self.get_last_write().acknowledgement_time = Some(response.end);
        Ok(())
    }

    pub fn move_records(mut self, history: &mut History) {
        history.writes.append(&mut self.writes);
        history.reads.append(&mut self.reads);
    }

    /// Pulls from one node at a time, so that no other node can answer in place of a stale one.
    pub fn run_reader(&mut self) -> Result<()> {
        let workload = self.workload;
        workload.repeat_step(|| {
            let url = self.client.random.choose_item(&workload.node_urls);
            self.client.execute_command(&["remote", "set-url", "origin", url])?;
            let response = self.client.run_attempt(&["pull", "--retry-timeout", "0"], None)?;
            if response.outcome.is_success() {
                self.pull_time = response.start;
                workload.count_operation("pull from a single node");
            } else if response.outcome.is_version_refusal() {
                self.client.execute_command(&["remote", "set-url", "origin", &workload.url])?;
                self.client.execute_command(&["migrate"])?;
            } else {
                ensure!(
                    response.outcome.is_indeterminate(),
                    "`pull` {url}: {:?}",
                    response.outcome
                );
            }
            self.read_snapshot(None)
        })?;
        self.client.execute_command(&["remote", "set-url", "origin", &workload.url]).map(drop)
    }

    /// Pulls, reads and verifies the clone, and returns its log.
    pub fn read_final_state(&mut self) -> Result<Vec<LoggedCommit>> {
        self.client.kill_probability = 0.0;
        self.sync_clone()?;
        self.client.execute_command(&["verify"])?;
        Ok(Vec::deserialize(&self.client.execute_command(&["log"])?["commits"])?)
    }

    fn read_snapshot(&mut self, resolved_label: Option<ResolvedLabel>) -> Result<()> {
        let status = Status::deserialize(self.client.execute_command(&["status"])?)?;
        let output = self.client.execute_command(&["sql", READ_QUERY])?;
        let cell = get_first_cell(&output).and_then(Value::as_str);
        let snapshot: Snapshot = serde_json::from_str(cell.unwrap_or_default())
            .with_context(|| format!("parsing the read {output}"))?;
        self.reads.push(Read {
            clone: self.name.clone(),
            pull_time: self.pull_time,
            end: get_time(),
            required_names: std::mem::replace(&mut self.required_names, snapshot.names.clone()),
            resolved_label,
            schema_version: status.schema_version,
            root_hash: status.root_hash,
            snapshot,
        });
        Ok(())
    }

    /// Records a write on top of `required_names`, and returns a copy of it.
    fn record_write(&mut self, kind: WriteKind) -> Write {
        let write = Write {
            name: format!("{}-{}", self.name, self.writes.len()),
            kind,
            value: 1 + self.client.random.draw_below(1 << 48),
            ancestors: self.required_names.clone(),
            merge_time: get_time(),
            acknowledgement_time: None,
            is_discarded: false,
        };
        self.writes.push(write.clone());
        write
    }

    fn get_last_write(&mut self) -> &mut Write {
        self.writes.last_mut().expect("the caller has recorded a write")
    }

    fn commit_write(&mut self, kind: WriteKind) -> Result<()> {
        let write = self.record_write(kind);
        let arguments = ["sql", &write.format_sql(), "--commit", &write.name];
        self.client.execute_once(&arguments, &["constraint"])?;
        self.required_names.insert(write.name);
        Ok(())
    }

    fn commit_random_write(&mut self) -> Result<()> {
        let kinds = [WriteKind::Plain, WriteKind::Increment, WriteKind::Label];
        let kind = *self.client.random.choose_item(&kinds);
        self.commit_write(kind)
    }

    /// Imports, commits and pushes a bulk change, killing each of those commands repeatedly.
    fn import_rows(&mut self) -> Result<()> {
        let mut csv = "name,number,payload".to_owned();
        for number in 0..IMPORT_ROW_COUNT {
            write!(csv, "\n{},{number},", self.name)?;
            (0..12).try_for_each(|_| write!(csv, "{:016x}", self.client.random.draw_u64()))?;
        }
        let path = self.workload.directory.join(format!("{}.csv", self.name));
        fs::write(&path, csv)?;
        self.client.kill_probability = 1.0;
        self.client.execute_once(&["import", "imports", convert_path(&path)?], &["constraint"])?;
        self.commit_write(WriteKind::Import)?;
        self.sync_clone()?;
        self.client.kill_probability = KILL_PROBABILITY;
        self.workload.count_operation("interrupted bulk push");
        Ok(())
    }

    /// Kills claims ever later until one finishes or is in doubt, and commits on top of the latter.
    fn interrupt_claims(&mut self) -> Result<()> {
        self.claim_kill_delay = (self.claim_kill_delay * 3 / 4).max(MILLISECOND);
        loop {
            let outcome = self.claim_ticket()?;
            let status = self.client.execute_command(&["status"])?;
            self.read_snapshot(None)?;
            // A stale claim pulls and runs again, so it follows every write that its clone has now.
            let mut ancestors = self.required_names.clone();
            ancestors.remove(&self.get_last_write().name);
            self.get_last_write().ancestors = ancestors;
            if !status["claim_in_doubt"].is_null() {
                ensure!(outcome.is_indeterminate(), "a claim is in doubt after {outcome:?}");
                self.workload.count_operation("commit during a claim in doubt");
                return self.commit_random_write();
            }
            let name = self.get_last_write().name.clone();
            self.get_last_write().is_discarded |= !self.required_names.contains(&name);
            if outcome != Outcome::Killed {
                return Ok(());
            }
            self.claim_kill_delay = self.claim_kill_delay * 3 / 2;
        }
    }

    /// Claims the ticket of the current half second, for which the other clones compete.
    fn claim_ticket(&mut self) -> Result<Outcome> {
        let write = self.record_write(WriteKind::Claim { ticket: get_time() / (SECOND / 2) });
        let sql = write.format_sql();
        let arguments = ["sql", &sql, "--commit", &write.name, "--push", "--expect-rows", "1"];
        let response = self.client.run_attempt(&arguments, Some(self.claim_kill_delay))?;
        let outcome = response.outcome;
        if outcome.is_success() {
            self.get_last_write().acknowledgement_time = Some(response.end);
            self.required_names.insert(write.name);
        } else if outcome.is_conflict() || outcome.is_version_refusal() {
            self.get_last_write().is_discarded = true;
        } else {
            ensure!(outcome.is_indeterminate(), "the claim {}: {outcome:?}", write.name);
        }
        Ok(outcome)
    }

    /// Commits on a new branch, reads that branch back from the remote, and merges it into `main`.
    fn merge_branch(&mut self) -> Result<()> {
        let workload = self.workload;
        let branch = format!("{}-branch-{}", self.name, self.writes.len());
        let main_names = self.required_names.clone();
        self.client.execute_once(&["branch", &branch], &["usage"])?;
        self.client.execute_command(&["switch", &branch])?;
        self.commit_random_write()?;
        self.get_last_write().merge_time = u64::MAX;
        self.client.execute_command(&["push"])?;

        let store = workload.get_store_directory();
        let options = ["--branch", &branch, "--store", convert_path(&store)?];
        let mut branch_clone = Self::create(workload, &branch, &workload.url, &options)?;
        (branch_clone.required_names, branch_clone.pull_time) = (self.required_names.clone(), 0);
        branch_clone.read_snapshot(None)?;
        self.reads.append(&mut branch_clone.reads);
        fs::remove_dir_all(workload.directory.join(&branch))?;

        self.client.execute_command(&["switch", "main"])?;
        let branch_names = std::mem::replace(&mut self.required_names, main_names);
        self.read_snapshot(None)?;
        let branch_write_index = self.writes.len() - 1;
        self.commit_write(WriteKind::Plain)?;
        self.writes[branch_write_index].merge_time = get_time();
        self.client.execute_command(&["merge", &branch])?;
        self.required_names.extend(branch_names);
        self.client.execute_once(&["branch", "-d", &branch], &["not_found"])?;
        self.client.execute_command(&["remote", "delete-branch", &branch])?;
        workload.count_operation("merged branch");
        Ok(())
    }

    /// Syncs, migrates and resolves until the remote has acknowledged every commit, then reads.
    fn sync_clone(&mut self) -> Result<()> {
        let is_pending =
            |write: &&mut Write| write.acknowledgement_time.is_none() && !write.is_discarded;
        let is_claim = |write: &Write| matches!(write.kind, WriteKind::Claim { .. });
        let response = loop {
            let (response, _) = self.client.run_command(&["sync"])?;
            match &response.outcome {
                Outcome::Success => break response,
                outcome if outcome.is_version_refusal() => {
                    self.client.execute_command(&["migrate"])?;
                }
                outcome @ Outcome::Error { message, .. } if outcome.is_conflict() => {
                    if !self.resolve_conflicts()? {
                        // The error also names a claim that was killed after its clone had discarded it.
                        let claim = self.writes.iter_mut().rfind(|write| {
                            is_claim(write)
                                && write.acknowledgement_time.is_none()
                                && message.contains(&format!("{:?}", write.name))
                        });
                        let describe = || format!("no conflict and no claim explains {outcome:?}");
                        claim.with_context(describe)?.is_discarded = true;
                    }
                }
                outcome => bail!("`sync`: {outcome:?}"),
            }
        };
        self.pull_time = response.start;
        self.read_snapshot(None)?;
        for write in self.writes.iter_mut().filter(is_pending) {
            write.is_discarded = is_claim(write) && !self.required_names.contains(&write.name);
            write.acknowledgement_time = (!write.is_discarded).then_some(response.end);
        }
        Ok(())
    }

    /// Completes a stopped merge. Returns whether there was one.
    fn resolve_conflicts(&mut self) -> Result<bool> {
        let (mut has_resolved, mut resolved_label) = (false, None);
        while let Some(conflict) = self.client.execute_command(&["conflicts"])?["conflicts"].get(0)
        {
            let (side, option) =
                *self.client.random.choose_item(&[("ours", "--ours"), ("theirs", "--theirs")]);
            let arguments = match conflict["table"].as_str() {
                Some("counters") => ["resolve", "--sql", RECOUNT_SQL],
                Some("labels") => {
                    let theirs_version =
                        conflict["schema_version"].as_u64().filter(|_| side == "theirs");
                    let name = conflict[side]["label"].as_str().map(str::to_owned);
                    resolved_label = name.map(|name| ResolvedLabel { name, theirs_version });
                    ["resolve", option, "labels"]
                }
                _ => bail!("false conflict: {conflict}"),
            };
            // A repetition could resolve the next conflict, so the loop lists them again instead.
            let is_killed = self.client.random.draw_bool(KILL_PROBABILITY);
            let kill_delay = is_killed.then(|| self.client.random.draw_below(20 * MILLISECOND));
            let outcome = self.client.run_attempt(&arguments, kill_delay)?.outcome;
            let is_allowed = outcome.is_success() || outcome.is_indeterminate();
            ensure!(is_allowed, "resolving {conflict}: {outcome:?}");
            has_resolved = true;
        }
        if has_resolved {
            self.workload.count_operation("resolved merge");
            self.read_snapshot(resolved_label)?;
        }
        Ok(has_resolved)
    }
}
