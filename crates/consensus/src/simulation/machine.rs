//! A simulated machine: its disk, its boots and the process of its node.

use std::path::Path;
use std::sync::Arc;

use anabranch_store::{FileSystem, SimulatedFileSystem};
use openraft::LogIdOptionExt;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::checker::{Checker, ListApplication, Value};
use super::executor::{self, ProcessId};
use super::network::{change_network, parse_address};
use super::platform::draw_random;
use crate::storage::BOOT_ID_PATH;
use crate::{Config, Node, WitnessLocation};

/// What `cluster init` writes for one node. The data directory is inside it.
pub const NODE_DIRECTORY: &str = "/node";
/// Lost at each reboot.
pub const VOLATILE_DIRECTORY: &str = "/run";
/// A second disk, which no snapshot includes.
pub const SEPARATE_DIRECTORY: &str = "/separate";

#[derive(Clone)]
pub struct Process {
    pub id: ProcessId,
    pub node: Node,
    pub application: Arc<ListApplication>,
    pub file_system: SimulatedFileSystem,
}

#[derive(Clone)]
pub struct DiskSnapshot {
    disk: SimulatedFileSystem,
    committed_values: Vec<Value>,
}

pub struct Machine {
    config: Config,
    pub disk: SimulatedFileSystem,
    pub process: Option<Process>,
    has_power: bool,
    committed_values: Arc<Mutex<Vec<Value>>>,
    checker: Arc<Mutex<Checker>>,
}

impl Machine {
    pub fn new(config: Config, checker: Arc<Mutex<Checker>>) -> Self {
        let disk = SimulatedFileSystem::new(draw_random(0..u64::MAX));
        let committed_values = Arc::default();
        let config = Config { file_system: disk.to_shared(), ..config };
        let machine =
            Self { config, disk, process: None, has_power: true, committed_values, checker };
        machine.boot_system();
        if machine.config.initial_voters.contains(&machine.config.address) {
            let mut config = machine.config.clone();
            config.witness.take_if(|_| config.initial_voters.len() > 1);
            crate::prepare_bootstrap(&config).unwrap();
        }
        machine
    }

    fn get_index(&self) -> usize {
        parse_address(&self.config.address)
    }

    /// Boots the machine and starts the node, as far as they are not running.
    pub fn start_process(&mut self) {
        if !std::mem::replace(&mut self.has_power, true) {
            self.boot_system();
        }
        if self.process.is_some() {
            return;
        }
        let (id, file_system) = (executor::allocate_id(), self.disk.spawn_process());
        let application = Arc::new(ListApplication {
            values: Mutex::default(),
            committed_values: self.committed_values.clone(),
            checker: self.checker.clone(),
        });
        let config = Config { file_system: file_system.to_shared(), ..self.config.clone() };
        let (node, service, task) =
            Node::create(config, application.clone(), &Handle::current()).unwrap();
        // An entry can be applied before it is durable on this node, and then lost in a crash.
        let (context, committed_values) = (node.context.clone(), self.committed_values.clone());
        let forget_unwritten_values = async move {
            let last_log_id = context.get_log()?.get_position().last_log_id;
            committed_values.lock().retain(|value| value.0 < last_log_id.next_index());
            Some(())
        };
        executor::spawn_task(id, futures_util::future::join(task, forget_unwritten_values));
        change_network(|network| network.listeners.insert(self.get_index(), (id, service)));
        self.process = Some(Process { id, node, application, file_system });
    }

    fn boot_system(&self) {
        let (boot_id, boot_id_path) = (executor::allocate_id(), Path::new(BOOT_ID_PATH));
        self.disk.set_capacity(None);
        // Sometimes the directory is not volatile, and only the boot ID invalidates the witness.
        if draw_random(0..4) > 0 {
            self.disk.remove_directory_all(Path::new(VOLATILE_DIRECTORY)).unwrap();
        }
        let witness_path = self.config.witness.as_ref().map(WitnessLocation::get_path);
        for path in witness_path.into_iter().chain([boot_id_path]) {
            self.disk.create_directory_all(path.parent().unwrap()).unwrap();
        }
        self.disk.write_file_atomically(boot_id_path, &boot_id.to_le_bytes()).unwrap();
        change_network(|network| network.boot_ids.insert(self.get_index(), boot_id));
    }

    pub fn kill_process(&mut self) {
        let Some(process) = self.process.take() else { return };
        process.file_system.kill();
        drop(change_network(|network| network.listeners.remove(&self.get_index())));
        // The session and the context refer to each other.
        process.node.context.set_phase(crate::context::Phase::Closed);
        executor::kill_process(process.id);
    }

    pub fn cut_power(&mut self) {
        self.has_power = false;
        change_network(|network| network.boot_ids.remove(&self.get_index()));
        self.kill_process();
        self.disk = self.disk.lose_power();
    }

    pub fn take_snapshot(&self) -> DiskSnapshot {
        let committed_values = self.committed_values.lock().clone();
        DiskSnapshot { disk: self.disk.copy_disk(0), committed_values }
    }

    /// Replaces the node's directory, without a reboot. Without `snapshot` it becomes empty.
    pub fn restore_directory(&mut self, snapshot: Option<&DiskSnapshot>) {
        self.kill_process();
        self.disk.set_capacity(None);
        let empty =
            DiskSnapshot { disk: SimulatedFileSystem::new(0), committed_values: Vec::new() };
        let snapshot = snapshot.unwrap_or(&empty);
        copy_directory(&snapshot.disk, &self.disk, NODE_DIRECTORY);
        self.committed_values.lock().clone_from(&snapshot.committed_values);
    }

    /// Replaces the whole disk, and leaves the machine off.
    pub fn restore_disk(&mut self, snapshot: &DiskSnapshot) {
        self.cut_power();
        let disk = snapshot.disk.copy_disk(draw_random(0..u64::MAX));
        copy_directory(&self.disk, &disk, SEPARATE_DIRECTORY);
        self.disk = disk;
        self.committed_values.lock().clone_from(&snapshot.committed_values);
    }

    /// Inverts a byte of one log segment, or removes the segment.
    pub fn damage_log(&mut self) {
        self.kill_process();
        let mut segments = self.disk.list_files();
        segments.retain(|(path, _)| path.extension().is_some_and(|extension| extension == "log"));
        let Some((path, length)) =
            segments.get(draw_random(0..16) as usize % segments.len().max(1))
        else {
            return;
        };
        match draw_random(0..3) {
            0 => self.disk.remove_file(path).unwrap(),
            _ => self.disk.flip_byte(path, draw_random(0..*length / 2)).unwrap(),
        }
        self.committed_values.lock().clear();
    }
}

fn copy_directory(source: &SimulatedFileSystem, destination: &SimulatedFileSystem, path: &str) {
    destination.remove_directory_all(Path::new(path)).unwrap();
    destination.sync_directory(Path::new("/")).unwrap();
    for (path, _) in source.list_files().iter().filter(|(file, _)| file.starts_with(path)) {
        destination.create_directory_all(path.parent().unwrap()).unwrap();
        destination.write_file_atomically(path, &source.read_file(path).unwrap()).unwrap();
    }
}
