//! One checked run of a workload and a fault schedule, on a local cluster of its own.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use serde_json::Value;

use super::coverage::Coverage;
use super::features::FeatureWorkload;
use super::injector::Injector;
use super::schedule::Episode;
use crate::check::verdict::{Promise, Verdict};
use crate::cluster::Cluster;
use crate::driver::host::Host;
use crate::driver::load::load_database;
use crate::driver::{HostConfig, Progress, RunDirectories, join_thread};
use crate::files::list_files;
use crate::product::Product;
use crate::run::{check_local_run, run_beside_workload};
use crate::time::{MILLISECOND, SECOND, get_time, retry_until, sleep_for};
use crate::workload::Workload;

const RECOVERY_TIMEOUT: u64 = 60 * SECOND;
/// A node may start over this often for each fault of its schedule. More shows a loop.
const MAX_RECOVERIES_PER_FAULT: usize = 3;
const RECOVERY_MESSAGES: [&str; 3] = [
    "the node is recovering",
    "suspended a damaged database",
    "discarded a damaged migration result",
];
const POLL_INTERVAL: u64 = 100 * MILLISECOND;

pub struct Scenario {
    pub workload: Workload,
    pub voter_count: usize,
    pub uses_tls: bool,
    /// Changes to the nodes' configuration.
    pub settings: Vec<(&'static str, u64)>,
    pub loses_witnesses: bool,
    pub schedule: Vec<Episode>,
    /// Whether commands and migrators are also killed and paused.
    pub interrupts_clients: bool,
    pub has_feature_workload: bool,
    /// Whether the cluster has one more node, and the feature workload changes the nodes' roles.
    pub changes_membership: bool,
}

impl Scenario {
    /// Returns the checker's verdict, and adds what the run exercised to `coverage`.
    pub fn run(
        &self,
        product: &Product,
        shim_library: &Path,
        directories: &RunDirectories,
        coverage: &mut Coverage,
    ) -> Result<Verdict> {
        let (work_directory, progress) = (directories.work.path(), Progress::default());
        let mut injector = self.start_cluster(product, shim_library, directories)?;
        let (url, client) = (injector.cluster.database_url.clone(), injector.client.clone());
        let create_features = || {
            let (seed, duration) = (self.workload.seed, self.workload.get_duration());
            FeatureWorkload::create(
                &client,
                &format!("{url}-features"),
                directories,
                seed,
                duration,
            )
        };
        let features = self.has_feature_workload.then(create_features).transpose()?;
        load_database(&injector.client, &self.workload, &url, work_directory, progress)?;
        let config = HostConfig {
            process_count: 0,
            interrupts_migration: self.interrupts_clients,
            verifies_reads: self.interrupts_clients,
            interruption_probability: if self.interrupts_clients { 0.05 } else { 0.0 },
            command_timeout: RECOVERY_TIMEOUT / 2,
            convergence_timeout: RECOVERY_TIMEOUT,
            ..HostConfig::new(self.workload.clone(), url, directories)
        };
        let host = Host::create(config, injector.client.clone(), progress)?;
        let agents = 0..self.workload.get_agent_count();
        let clones: Vec<_> = agents.map(|agent| host.config.get_clone_directory(agent)).collect();
        let mut workers = features.as_ref().map_or(Ok(Vec::new()), |it| it.create_workers())?;
        injector.save_old_disks(&self.schedule)?;
        let mut verdict = run_beside_workload(&host, |start_time| {
            std::thread::scope(|scope| {
                let thread = features.as_ref().map(|features| {
                    scope.spawn(|| {
                        features.run_tasks(&mut workers, &clones, self.changes_membership)
                    })
                });
                let fault_guard = host.fault_lock.lock();
                injector.run_schedule(&self.schedule, start_time)?;
                drop(fault_guard);
                // A node may exit just after its disk has space again, so the supervisor stays active.
                let deadline = get_time() + RECOVERY_TIMEOUT;
                while thread.as_ref().is_some_and(|thread| !thread.is_finished()) {
                    injector.cluster.start_nodes()?;
                    sleep_for(POLL_INTERVAL)?;
                }
                let recovery = retry_until(deadline, POLL_INTERVAL, || {
                    injector.cluster.start_nodes()?;
                    injector.cluster.wait_for_voters(0)
                });
                let mut verdict = thread.map(join_thread).unwrap_or_default();
                verdict.add_result(Promise::Liveness, recovery.err());
                Ok(verdict)
            })
        })?;
        verdict.merge(check_local_run(&host.config, &injector.cluster.client, false)?.checks);
        if let Some(features) = &features {
            // Until a restart, caches and open files hide what a node's disk has lost.
            let cluster = &mut injector.cluster;
            cluster.nodes.iter_mut().for_each(|node| node.kill_process());
            cluster.start_nodes()?;
            verdict.add_result(Promise::Liveness, cluster.wait_for_voters(RECOVERY_TIMEOUT).err());
            features.check_run(workers, &mut verdict)?;
            coverage.merge(features.take_coverage());
            // The reads of the tracker workload do not reach every chunk that `gc` must keep.
            for directory in &clones {
                let result = client.with_clone_directory(directory).execute_command(&["verify"]);
                verdict.add_result(Promise::CompleteReads, result.err());
            }
        }
        coverage.merge(injector.coverage);
        for path in list_files(std::slice::from_ref(&directories.output), "log")? {
            let log = fs::read(&path).with_context(|| format!("reading {}", path.display()))?;
            let log = String::from_utf8_lossy(&log);
            coverage.add_log(&log);
            check_log(&self.schedule, &path, &log, &mut verdict);
        }
        Ok(verdict)
    }

    /// Starts the nodes behind proxies, and waits until all of them vote.
    fn start_cluster(
        &self,
        product: &Product,
        shim_library: &Path,
        directories: &RunDirectories,
    ) -> Result<Injector> {
        let mut cluster = Cluster::create(product, directories, self.voter_count, self.uses_tls)?;
        if self.changes_membership {
            cluster = cluster.add_node(product, directories)?;
        }
        self.settings.iter().try_for_each(|&(key, value)| cluster.replace_setting(key, value))?;
        cluster.nodes.iter_mut().for_each(|node| node.loses_witness = self.loses_witnesses);
        let directory = directories.work.path().join("faults");
        let mut injector = Injector::new(cluster, shim_library, directory)?;
        let cluster = &mut injector.cluster;
        cluster.start_nodes()?;
        for node in &cluster.nodes[self.voter_count..] {
            let address = node.description.address.to_string();
            let arguments = ["remote", "add-node", &address, "--url", &cluster.database_url];
            cluster.client.query_json_with_retries::<Value>(&arguments, RECOVERY_TIMEOUT)?;
        }
        cluster.wait_for_voters(RECOVERY_TIMEOUT)?;
        Ok(injector)
    }
}

/// Checks the `log` at `path` for failures that no client sees: nodes are restarted after a panic,
/// and they replace lost chunks and diverged state with copies from their peers.
fn check_log(schedule: &[Episode], path: &Path, log: &str, verdict: &mut Verdict) {
    let find_line = |messages: &[&str]| {
        let line = log.lines().find(|line| messages.iter().any(|message| line.contains(message)));
        line.map(|line| format!("{}: {line}", path.display()))
    };
    verdict.add_result(Promise::NoFalseErrors, find_line(&["panicked at"]));
    let faults = schedule.iter().flat_map(|episode| &episode.faults);
    let (fault_count, count_message) = (faults.clone().count(), |it| log.matches(it).count());
    let recovery_count: usize = RECOVERY_MESSAGES.into_iter().map(count_message).sum();
    let excess = (recovery_count > MAX_RECOVERIES_PER_FAULT * fault_count.max(1)).then(|| {
        format!("{}: {recovery_count} recoveries for {fault_count} faults", path.display())
    });
    verdict.add_result(Promise::BoundedRecovery, excess);
    let mut damaged_nodes = faults.filter_map(|fault| fault.get_damaged_node());
    if !damaged_nodes.any(|node| path.ends_with(format!("node-{node}.log"))) {
        verdict.add_result(Promise::IntactNodes, find_line(&["repaired a chunk", "damaged"]));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::faults::schedule::Fault;

    #[test]
    fn a_panic_a_recovery_loop_and_a_repair_without_a_disk_fault_are_detected() {
        let schedule = [Episode {
            offset: 0,
            duration: 1,
            faults: vec![Fault::OldDisk(1)],
            needs_healed_cluster: false,
        }];
        let list_violations = |path: &str, log: &str| {
            let mut verdict = Verdict::default();
            check_log(&schedule, path.as_ref(), log, &mut verdict);
            verdict.list_violated_promises()
        };
        assert_eq!(
            list_violations("output/node-0.log", "repaired a chunk"),
            [Promise::IntactNodes]
        );
        assert_eq!(list_violations("output/node-1.log", "repaired a chunk"), []);
        assert_eq!(list_violations("output/node-1.log", "panicked at"), [Promise::NoFalseErrors]);
        let list_after =
            |count| list_violations("output/node-1.log", &RECOVERY_MESSAGES[0].repeat(count));
        assert_eq!(list_after(MAX_RECOVERIES_PER_FAULT), []);
        assert_eq!(list_after(MAX_RECOVERIES_PER_FAULT + 1), [Promise::BoundedRecovery]);
    }
}
