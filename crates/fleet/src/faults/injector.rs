//! Applies a fault schedule to a local cluster.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use rustix::process::Signal;

use super::coverage::Coverage;
use super::disk_damage::{
    compute_checksum, damage_migration_results, delete_store_files, flip_bytes,
};
use super::network::Network;
use super::schedule::{Episode, Fault};
use super::shim::ShimControl;
use crate::cluster::Cluster;
use crate::files::copy_directory;
use crate::product::Product;
use crate::time::{MILLISECOND, SECOND, sleep_for, sleep_until};

const HEALING_TIMEOUT: u64 = 60 * SECOND;
/// In each direction.
const SLOW_LINK_DELAY: u64 = 60 * MILLISECOND;

pub struct Injector {
    pub cluster: Cluster,
    /// The binary for clients whose connections and clock the faults affect.
    pub client: Product,
    pub coverage: Coverage,
    network: Network,
    /// One for each node, then one for all clients.
    controls: Vec<ShimControl>,
    directory: PathBuf,
    /// How many edits have changed the contents of a data directory.
    disk_change_count: u64,
}

impl Injector {
    /// Routes the connections of `cluster`, which is not started yet, through proxies.
    pub fn new(mut cluster: Cluster, shim_library: &Path, directory: PathBuf) -> Result<Self> {
        fs::create_dir_all(&directory)?;
        let addresses: Vec<_> = cluster.nodes.iter().map(|node| node.description.address).collect();
        let network = Network::start(&addresses)?;
        let controls = (0..=addresses.len())
            .map(|endpoint| ShimControl::create(directory.join(format!("control-{endpoint}"))))
            .collect::<Result<Vec<_>>>()?;
        let list_variables = |endpoint: usize| {
            controls[endpoint].list_variables(shim_library, network.get_port_map(endpoint))
        };
        for (index, node) in cluster.nodes.iter_mut().enumerate() {
            node.product = node.product.with_variables(list_variables(index));
        }
        let client = cluster.client.with_variables(list_variables(addresses.len()));
        let coverage = Coverage::default();
        Ok(Self { cluster, client, coverage, network, controls, directory, disk_change_count: 0 })
    }

    fn get_old_disk_directory(&self, node: usize) -> PathBuf {
        self.directory.join(format!("old-disk-{node}"))
    }

    /// Copies the disks that `schedule` later rolls back, each while its node is paused.
    pub fn save_old_disks(&mut self, schedule: &[Episode]) -> Result<()> {
        for index in 0..self.cluster.nodes.len() {
            let rollbacks = [Fault::OldDisk(index), Fault::OldNodeDirectory(index)];
            if schedule.iter().flat_map(|episode| &episode.faults).any(|it| rollbacks.contains(it))
            {
                let copy = self.get_old_disk_directory(index);
                let node = &mut self.cluster.nodes[index];
                node.send_signal(Signal::STOP);
                copy_directory(node.description.get_directory(), &copy)?;
                node.send_signal(Signal::CONT);
            }
        }
        Ok(())
    }

    pub fn run_schedule(&mut self, schedule: &[Episode], start_time: u64) -> Result<()> {
        let mut leader = 0;
        for episode in schedule {
            sleep_until(start_time + episode.offset)?;
            if episode.needs_healed_cluster {
                self.cluster.wait_until_healed(HEALING_TIMEOUT)?;
            }
            // During an election, the target is the previous leader.
            leader = self.cluster.find_leader().unwrap_or(leader);
            let result = self.run_episode(episode, leader);
            self.end_faults()?;
            result?;
        }
        Ok(())
    }

    fn run_episode(&mut self, episode: &Episode, leader: usize) -> Result<()> {
        let mut initial_indicators = Vec::new();
        for &fault in &episode.faults {
            initial_indicators.push(self.read_indicator(fault, leader)?);
            self.inject_fault(fault, leader)?;
        }
        sleep_for(episode.duration)?;
        for (&fault, initial_indicator) in episode.faults.iter().zip(initial_indicators) {
            let has_effect = self.read_indicator(fault, leader)? != initial_indicator;
            self.coverage.add_fault(fault, has_effect);
        }
        Ok(())
    }

    /// Returns a value that changes when `fault` takes effect.
    fn read_indicator(&mut self, fault: Fault, leader: usize) -> Result<u64> {
        let (nodes, controls) = (&mut self.cluster.nodes, &self.controls);
        Ok(match fault {
            Fault::Kill(target) => nodes[target.get_node_index(leader)].is_running().into(),
            Fault::KillAll => nodes.iter_mut().any(|node| node.is_running()).into(),
            Fault::Pause(target) => nodes[target.get_node_index(leader)].is_paused().into(),
            Fault::Isolate { .. }
            | Fault::Partition { .. }
            | Fault::DelayResponses
            | Fault::SlowLinks(_)
            | Fault::IsolateFromClients(_) => self.network.count_delayed_reads(),
            Fault::FullDisk(target) => {
                controls[target.get_node_index(leader)].read_failed_write_count()?
            }
            Fault::ClientFullDisk => controls[nodes.len()].read_failed_write_count()?,
            Fault::NodeClockJump { target, .. } => {
                controls[target.get_node_index(leader)].read_shifted_time_count()?
            }
            Fault::ClientClockJump { .. } => controls[nodes.len()].read_shifted_time_count()?,
            Fault::EmptyDisk(_)
            | Fault::OldDisk(_)
            | Fault::OldNodeDirectory(_)
            | Fault::FlipBytes { .. }
            | Fault::DeleteStoreFiles { .. }
            | Fault::DamageMigrationResults { .. } => self.disk_change_count,
        })
    }

    fn inject_fault(&mut self, fault: Fault, leader: usize) -> Result<()> {
        let nodes = &mut self.cluster.nodes;
        let (node_count, clients) = (nodes.len(), nodes.len());
        match fault {
            Fault::Kill(target) => nodes[target.get_node_index(leader)].kill_process(),
            Fault::Pause(target) => nodes[target.get_node_index(leader)].send_signal(Signal::STOP),
            Fault::Isolate { target, blocks_input, blocks_output, includes_clients } => {
                let node = target.get_node_index(leader);
                let endpoints = 0..node_count + usize::from(includes_clients);
                for other in endpoints.filter(|&other| other != node) {
                    if blocks_input {
                        self.network.block_direction(other, node);
                    }
                    if blocks_output {
                        self.network.block_direction(node, other);
                    }
                }
            }
            Fault::Partition { side } => {
                for source in 0..node_count {
                    let others =
                        (0..node_count).filter(|node| (side >> node ^ side >> source) & 1 == 1);
                    others
                        .for_each(|destination| self.network.block_direction(source, destination));
                }
            }
            Fault::DelayResponses => {
                (0..node_count).for_each(|node| self.network.block_direction(node, clients));
            }
            Fault::SlowLinks(target) => {
                self.network.delay_endpoint(target.get_node_index(leader), SLOW_LINK_DELAY);
            }
            Fault::IsolateFromClients(target) => {
                self.network.block_direction(target.get_node_index(leader), clients);
                self.network.block_direction(clients, target.get_node_index(leader));
            }
            Fault::KillAll => {
                // No node may outlive the others while they are being reaped.
                nodes.iter_mut().for_each(|node| node.send_signal(Signal::KILL));
                nodes.iter_mut().for_each(|node| node.kill_process());
            }
            Fault::FullDisk(target) => {
                self.controls[target.get_node_index(leader)].set_disk_full(true)?
            }
            Fault::ClientFullDisk => self.controls[clients].set_disk_full(true)?,
            Fault::NodeClockJump { target, seconds } => {
                self.controls[target.get_node_index(leader)].set_clock_offset(seconds)?;
            }
            Fault::ClientClockJump { seconds } => {
                self.controls[clients].set_clock_offset(seconds)?
            }
            Fault::EmptyDisk(node) => self.edit_disk(node, |directory| {
                fs::remove_dir_all(directory)?;
                Ok(fs::create_dir(directory)?)
            })?,
            Fault::OldDisk(node) => {
                let copy = self.get_old_disk_directory(node).join("data");
                self.edit_disk(node, |directory| {
                    fs::remove_dir_all(directory)?;
                    copy_directory(&copy, directory)
                })?;
            }
            Fault::OldNodeDirectory(node) => {
                let directory = nodes[node].description.get_directory().to_owned();
                let copy = self.get_old_disk_directory(node);
                self.edit_disk(node, |_| {
                    fs::remove_dir_all(&directory)?;
                    copy_directory(&copy, &directory)
                })?;
            }
            Fault::DeleteStoreFiles { node, seed } => {
                self.edit_disk(node, |directory| delete_store_files(directory, seed))?;
            }
            Fault::DamageMigrationResults { node, seed } => {
                self.edit_disk(node, |directory| damage_migration_results(directory, seed))?;
            }
            Fault::FlipBytes { node, seed } => {
                self.edit_disk(node, |directory| flip_bytes(directory, seed))?;
            }
        }
        Ok(())
    }

    /// Kills node `index` and calls `edit` with its data directory.
    fn edit_disk(&mut self, index: usize, edit: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
        let node = &mut self.cluster.nodes[index];
        node.kill_process();
        let directory = &node.description.data_directory;
        let initial_checksum = compute_checksum(directory)?;
        edit(directory)?;
        self.disk_change_count += u64::from(compute_checksum(directory)? != initial_checksum);
        Ok(())
    }

    /// Ends every fault apart from clock offsets, and restarts nodes as a supervisor would.
    fn end_faults(&mut self) -> Result<()> {
        self.network.unblock_all();
        self.controls.iter().try_for_each(|control| control.set_disk_full(false))?;
        self.cluster.nodes.iter_mut().for_each(|node| node.send_signal(Signal::CONT));
        self.cluster.start_nodes()
    }
}
