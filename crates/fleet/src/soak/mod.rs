//! `fleet soak`: whether sync latency, memory and disk use grow with the length of history.
//!
//! Library clients write most commits, at a constant rate. Command-line clones on two shared
//! stores, the first with `fetch --follow`, commit and sync on a fixed schedule. Garbage collection
//! is left to the product until the measurement ends.

mod lazy_reads;
mod pushers;
mod report;
mod resources;

use std::fs::{self, File};
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;

use anabranch_store::{DiskStore, OsFileSystem};
use anyhow::{Result, ensure};

use self::pushers::Pushers;
use self::report::{CompactSizes, SoakReport, SyncSample};
use self::resources::Monitor;
use crate::check::check_edits;
use crate::cluster::Cluster;
use crate::dataset::Dataset;
use crate::driver::load::load_database;
use crate::driver::{DirectoryOptions, Progress, join_thread};
use crate::files::measure_disk_use;
use crate::process::Process;
use crate::product::{BULK_TIMEOUT, Product, convert_path};
use crate::record::Status;
use crate::time::{SECOND, get_time, retry_until, sleep_until};
use crate::workload::Workload;
use crate::workload::edit::{Edit, EditBuilder, format_commit_message};

const CLONES_PER_STORE: u32 = 34;
const HOST_NAMES: [&str; 2] = ["with-daemon", "without-daemon"];
/// The agents below this one have command-line clones.
const FIRST_PUSHER: u32 = CLONES_PER_STORE * HOST_NAMES.len() as u32;
const SCHEMA_VERSION: u32 = 1;

#[derive(clap::Args)]
pub struct SoakOptions {
    /// Rows in the database before the run
    #[arg(long = "rows", value_name = "N", default_value_t = 6_000_000)]
    row_count: u64,
    /// Commits of all library clients together
    #[arg(long = "commits", value_name = "N", default_value_t = 1_000_000)]
    commit_count: u64,
    /// The rate of those commits
    #[arg(long = "rate", value_name = "COMMITS_PER_SECOND", default_value_t = 2500)]
    commit_rate: u64,
    /// Library clients
    #[arg(long = "pushers", value_name = "N", default_value_t = 3400)]
    pusher_count: u32,
    /// The rate at which the command-line clones of each store commit and sync
    #[arg(long, value_name = "SYNCS_PER_SECOND", default_value_t = 25)]
    sync_rate: u64,
    /// The share of the library clients that pull a root with each push, and read it before the next
    #[arg(long = "lazy", value_name = "PERCENT", default_value_t = 0)]
    lazy_percent: u32,
    /// How long nodes retain those roots. Reading an expired one fails the run
    #[arg(long = "root-retention", value_name = "SECONDS", default_value_t = 30)]
    root_retention_seconds: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    directories: DirectoryOptions,
}

/// A shared store and its clones.
struct Host {
    store: DiskStore,
    clones: Vec<Product>,
}

struct Soak<'a> {
    options: &'a SoakOptions,
    workload: Workload,
    dataset: Dataset,
    cluster: Cluster,
    leader_store: DiskStore,
    hosts: Vec<Host>,
    start_time: u64,
}

/// Fails if a command fails, a clone diverges or a final row is wrong.
pub fn run_soak(options: &SoakOptions, product: &Product) -> Result<SoakReport> {
    let SoakOptions { commit_count, commit_rate, sync_rate, pusher_count, .. } = *options;
    ensure!(
        ![commit_count, commit_rate, sync_rate, pusher_count.into()].contains(&0),
        "--commits, --rate, --sync-rate and --pushers must be at least 1"
    );
    let workload =
        Workload::new_small(options.row_count, FIRST_PUSHER + pusher_count, 1, options.seed);
    workload.validate()?;
    let (directories, progress) = (options.directories.create_directories()?, Progress::start());
    let work_directory = &fs::canonicalize(directories.work.path())?;
    let mut cluster = Cluster::create(product, &directories, 3, false)?;
    if options.lazy_percent > 0 {
        cluster.replace_setting("root_retention_seconds", options.root_retention_seconds)?;
        // Enough for the roots of other nodes, and too little to hide a loss of older ones.
        cluster.replace_setting("root_rebuild_commit_count", commit_rate * 2)?;
    }
    cluster.start_nodes()?;
    cluster.wait_for_voters(60 * SECOND)?;
    load_database(&cluster.client, &workload, &cluster.database_url, work_directory, progress)?;
    let hosts = HOST_NAMES.iter().map(|name| create_host(&cluster, &work_directory.join(name)));
    let hosts = hosts.collect::<Result<Vec<_>>>()?;
    let initial_bytes = measure_disk_use(hosts[0].store.directory())?;
    let log = File::create(directories.output.join("daemon.log"))?;
    let mut command = hosts[0].clones[0].create_command(&["fetch", "--follow"]);
    let mut daemon = Process::spawn(command.stdout(Stdio::null()).stderr(log))?;
    let leader = &cluster.nodes[cluster.find_leader()?].description;
    let leader_store = open_store(&leader.data_directory)?;
    let (dataset, start_time) = (workload.create_dataset(), 0);
    let mut soak = Soak { options, workload, dataset, cluster, leader_store, hosts, start_time };

    let pushers = &Pushers::create(&soak.cluster)?;
    progress.print_message(format_args!("Running for {} s", soak.get_duration() / SECOND));
    soak.start_time = get_time() + SECOND;
    let monitor = Monitor { soak: &soak, daemon: &daemon, work_directory };
    let (syncs, resources) = std::thread::scope(|scope| {
        let soak = &soak;
        let agents: Vec<_> = (0..FIRST_PUSHER)
            .map(|agent| scope.spawn(move || soak.run_clone(agent, pushers)))
            .collect();
        let pushing = scope.spawn(move || pushers.run(soak));
        let resources = monitor.sample_until(|| pushing.is_finished());
        join_thread(pushing)?;
        let syncs = agents.into_iter().map(join_thread).collect::<Result<Vec<_>>>()?;
        anyhow::Ok((syncs, resources?))
    })?;
    ensure!(daemon.is_running(), "`fetch --follow` exited early");
    drop(daemon);

    progress.print_message("Checking the clones and the final rows");
    let sizes = soak.check_and_compact(work_directory, &syncs, initial_bytes)?;
    progress.print_message("All clones have the rows of a replay in SQLite");
    let syncs = syncs.concat();
    Ok(SoakReport::new(&syncs, &resources, sizes, commit_count + syncs.len() as u64))
}

fn open_store(parent_directory: &Path) -> Result<DiskStore> {
    Ok(DiskStore::open(Arc::new(OsFileSystem), &parent_directory.join("store"))?)
}

fn create_host(cluster: &Cluster, directory: &Path) -> Result<Host> {
    let store_directory = directory.join("store");
    let create_clone = |index| {
        let directory = directory.join(format!("clones/clone-{index}"));
        // The first host's daemon is a child of this process, which measures it.
        cluster.client.without_daemon().create_clone(
            &cluster.database_url,
            &directory,
            Some(&store_directory),
        )
    };
    fs::create_dir_all(directory.join("clones"))?;
    let clones = (0..CLONES_PER_STORE).map(create_clone).collect::<Result<_>>()?;
    Ok(Host { store: open_store(directory)?, clones })
}

impl Soak<'_> {
    fn get_duration(&self) -> u64 {
        self.options.commit_count * SECOND / self.options.commit_rate
    }

    /// Returns the edit with `sequence` of `agent` and its offset in the run. The command-line
    /// clones take turns, and so do the library clients.
    fn create_edit(&self, agent: u32, sequence: u32) -> (u64, Edit) {
        let (position, count, rate) = match agent.checked_sub(FIRST_PUSHER) {
            Some(position) => (position, self.options.pusher_count, self.options.commit_rate),
            None => (agent, FIRST_PUSHER, self.options.sync_rate * HOST_NAMES.len() as u64),
        };
        let turn = u64::from(sequence - 1) * u64::from(count) + u64::from(position);
        let offset = turn * SECOND / rate;
        let id = (agent, sequence);
        let builder = EditBuilder::new(&self.workload, &self.dataset, id, SCHEMA_VERSION, offset);
        (offset, builder.build_ordinary())
    }

    fn iter_edits(&self, agent: u32) -> impl Iterator<Item = (u64, Edit)> {
        (1..).map(move |sequence| self.create_edit(agent, sequence))
    }

    fn run_clone(&self, agent: u32, pushers: &Pushers) -> Result<Vec<SyncSample>> {
        let (host_index, clone_index) =
            (agent as usize % HOST_NAMES.len(), agent as usize / HOST_NAMES.len());
        let host = &self.hosts[host_index];
        let clone = &host.clones[clone_index];
        let is_collecting = || -> Result<bool> {
            Ok(host.store.is_collecting_garbage()? || self.leader_store.is_collecting_garbage()?)
        };
        let commit_and_sync = |(offset, edit): (u64, Edit)| {
            let due_time = self.start_time + offset;
            sleep_until(due_time - SECOND / 2)?;
            let message = format_commit_message(agent, edit.sequence);
            clone.execute_command(&["sql", &edit.sql, "--commit", &message])?;
            sleep_until(due_time)?;
            let was_collecting = is_collecting()?;
            clone.execute_command(&["sync"])?;
            let latency = get_time() - due_time;
            let is_during_collection = was_collecting || is_collecting()?;
            Ok(SyncSample { host_index, offset, latency, is_during_collection })
        };
        self.iter_edits(agent).take_while(|_| !pushers.is_stopped()).map(commit_and_sync).collect()
    }

    /// Checks every clone and the final rows, and measures compact copies of the final state.
    fn check_and_compact(
        &self,
        work_directory: &Path,
        syncs: &[Vec<SyncSample>],
        initial_bytes: u64,
    ) -> Result<CompactSizes> {
        let Cluster { client, database_url, .. } = &self.cluster;
        let directory = work_directory.join("final-clone");
        let final_clone = client.create_clone(database_url, &directory, None)?;
        let row_bytes = measure_disk_use(&directory)?;
        let expected: Status = final_clone.query_json(&["status"], BULK_TIMEOUT)?;
        let mut host_bytes = 0;
        for Host { store, clones } in &self.hosts {
            for clone in clones {
                clone.execute_command(&["sync"])?;
                let status: Status = clone.query_json(&["status"], BULK_TIMEOUT)?;
                ensure!(status == expected, "a clone has {status:?}; expected {expected:?}");
            }
            // An automatic collection may still be running.
            retry_until(get_time() + 600 * SECOND, SECOND, || clones[0].execute_command(&["gc"]))?;
            clones[0].execute_command(&["verify"])?;
            host_bytes = host_bytes.max(measure_disk_use(store.directory())?);
            fs::remove_dir_all(store.directory())?;
        }

        // The replay gives the rows of the final schema version.
        let migrations = work_directory.join("migrations");
        self.workload.profile.write_migrations(&migrations)?;
        final_clone.execute_command(&["migrate", "--from", convert_path(&migrations)?])?;
        let mut edits = Vec::new();
        for agent in 0..self.workload.get_agent_count() {
            let scheduled = self.iter_edits(agent);
            match syncs.get(agent as usize) {
                Some(syncs) => edits.extend(scheduled.take(syncs.len())),
                None => edits.extend(scheduled.take_while(|edit| edit.0 < self.get_duration())),
            }
        }
        let edits: Vec<_> = edits.iter().map(|(_, edit)| (SCHEMA_VERSION, edit)).collect();
        check_edits(&final_clone, &self.dataset, &edits)?;

        let backup = work_directory.join("backup");
        client.execute_command(&["backup", database_url, convert_path(&backup)?])?;
        let node_bytes = measure_disk_use(&backup)?;
        Ok(CompactSizes { initial_bytes, row_bytes, host_bytes, node_bytes })
    }
}
