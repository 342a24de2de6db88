//! `fleet operations`: times single commands on an otherwise idle cluster.
//!
//! Writers on one shared store make the commits. A clone with a private store pulls them, and each
//! of its roots must equal a writer's. Then comes a rekey under pending commits, and last the private
//! store catches up with a week of commits.

mod backlog;
pub mod mirror;

use std::path::PathBuf;
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rayon::prelude::*;
use serde_json::Value;

use self::backlog::push_backlog;
use crate::cluster::Cluster;
use crate::dataset::Dataset;
use crate::driver::load::load_database;
use crate::driver::{DirectoryOptions, Progress, run_concurrently};
use crate::files::measure_disk_use;
use crate::product::{BULK_TIMEOUT, Product, convert_path};
use crate::record::{Status, SyncOutput};
use crate::report::Distribution;
use crate::time::{MILLISECOND, SECOND, convert_to_seconds, get_time, retry_until};
use crate::workload::Workload;
use crate::workload::edit::{Edit, EditBuilder, format_commit_message};

/// The clones of one host. Half as many again upgrade after the store has the new version.
const WRITER_COUNT: u32 = 34;
const LATE_WRITER_COUNT: u32 = WRITER_COUNT / 2;
const IDLE_SAMPLE_COUNT: u32 = 300;
const PULL_COUNT: u32 = 3;
/// A week of the standard workload is 3.4 million commits on 60 million rows.
const WEEKLY_COMMITS_PER_ROW: f64 = 3.4 / 60.0;

#[derive(clap::Args)]
pub struct OperationOptions {
    /// Rows in the database
    #[arg(long = "rows", value_name = "N", default_value_t = 6_000_000)]
    row_count: u64,
    /// Commits in each pull into the private store
    #[arg(long = "backlog", value_name = "COMMITS", default_value_t = 3400)]
    backlog_count: u32,
    /// Nodes of the remote. Each holds a copy of the database
    #[arg(long = "nodes", value_name = "N", default_value_t = 3)]
    node_count: usize,
    /// Leave out the rekey, which doubles the size of each copy
    #[arg(long = "skip-upgrade")]
    skips_upgrade: bool,
    /// Commits that the stale clone is behind; 0 leaves it out [default: a week's, in proportion to
    /// --rows]
    #[arg(long = "stale-commits", value_name = "N")]
    stale_commit_count: Option<u32>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    directories: DirectoryOptions,
}

struct Benchmark<'a> {
    client: &'a Product,
    url: &'a str,
    directory: PathBuf,
    workload: Workload,
    dataset: Dataset,
    progress: Progress,
    sequence: AtomicU32,
}

/// Prints each measurement to stderr as it is taken, and fails at the first failed check.
pub fn measure_operations(options: &OperationOptions, product: &Product) -> Result<()> {
    let clone_count = WRITER_COUNT + LATE_WRITER_COUNT;
    let workload = Workload::new_small(options.row_count, clone_count, 1, options.seed);
    workload.validate()?;
    let (directories, progress) = (options.directories.create_directories()?, Progress::start());
    let cluster = Cluster::start(product, &directories, options.node_count)?;
    let (client, url, directory) =
        (&cluster.client, &cluster.database_url, directories.work.path());
    load_database(client, &workload, url, directory, progress)?;
    let benchmark = Benchmark {
        client,
        url,
        directory: directory.to_owned(),
        dataset: workload.create_dataset(),
        workload,
        progress,
        sequence: AtomicU32::new(1),
    };
    let (reader, writers) = benchmark.time_clones(clone_count)?;
    benchmark.time_idle_commands(&writers[0])?;
    benchmark.time_pulls(&reader, &writers[..WRITER_COUNT as usize], options.backlog_count)?;
    if !options.skips_upgrade {
        benchmark.time_upgrades(&reader, &writers, options.backlog_count)?;
    }
    let weekly_commit_count = (options.row_count as f64 * WEEKLY_COMMITS_PER_ROW).round() as u32;
    match options.stale_commit_count.unwrap_or(weekly_commit_count) {
        0 => Ok(()),
        commit_count => benchmark.time_stale_pull(&reader, &cluster, commit_count),
    }
}

/// Runs a command that must succeed, and returns its duration and its output.
fn time_command<T: serde::de::DeserializeOwned>(
    clone: &Product,
    arguments: &[&str],
) -> Result<(u64, T)> {
    let start = get_time();
    let output = clone.query_json(arguments, BULK_TIMEOUT)?;
    Ok((get_time() - start, output))
}

fn get_received_bytes(output: &Value) -> u64 {
    output["bytes_received"].as_u64().unwrap_or(u64::MAX)
}

fn get_root(clone: &Product) -> Result<String> {
    Ok(time_command::<Status>(clone, &["status"])?.1.root_hash)
}

fn require_equal_roots(left: &Product, right: &Product) -> Result<()> {
    let (left, right) = (get_root(left)?, get_root(right)?);
    ensure!(left == right, "two clones with the same commits have the roots {left} and {right}");
    Ok(())
}

impl Benchmark<'_> {
    fn time_clones(&self, writer_count: u32) -> Result<(Product, Vec<Product>)> {
        let store = self.directory.join("store");
        let create_clone = |name: &str, is_shared: bool| -> Result<(u64, u64, Product)> {
            let directory = self.directory.join(name);
            let mut arguments = vec!["clone", self.url, convert_path(&directory)?];
            arguments.extend(
                is_shared.then_some(["--store", convert_path(&store)?]).into_iter().flatten(),
            );
            let (duration, output) = time_command(self.client, &arguments)?;
            Ok((
                duration,
                get_received_bytes(&output),
                self.client.with_clone_directory(&directory),
            ))
        };
        let mut first_clones = Vec::new();
        for (name, is_shared) in [("reader", false), ("writer-0", true)] {
            let (duration, byte_count, clone) = create_clone(name, is_shared)?;
            let (seconds, megabytes) = (convert_to_seconds(duration), byte_count / 1_000_000);
            self.progress.print_message(format_args!(
                "First clone of a store: {seconds:.2} s, {megabytes} MB received"
            ));
            first_clones.push(clone);
        }
        let (reader, mut writers) = (first_clones.remove(0), first_clones);
        let (mut durations, mut max_byte_count) = (Vec::new(), 0);
        for index in 1..writer_count {
            let (duration, byte_count, clone) = create_clone(&format!("writer-{index}"), true)?;
            durations.push(duration);
            max_byte_count = max_byte_count.max(byte_count);
            writers.push(clone);
        }
        let disk_bytes = measure_disk_use(&self.directory.join("writer-1"))?;
        self.progress.print_message(format_args!(
            "Further clones: {}; at most {max_byte_count} bytes received, {disk_bytes} on disk",
            Distribution::new(durations)
        ));
        Ok((reader, writers))
    }

    fn create_edit(&self, agent: u32, sequence: u32, version: u32) -> Edit {
        let offset = u64::from(sequence) * 180 * MILLISECOND;
        EditBuilder::new(&self.workload, &self.dataset, (agent, sequence), version, offset)
            .build_ordinary()
    }

    /// Commits one edit of the workload, and returns the command's duration.
    fn commit_edit(&self, clone: &Product, agent: u32) -> Result<u64> {
        let sequence = self.sequence.fetch_add(1, Ordering::Relaxed);
        let edit = self.create_edit(agent, sequence, 1);
        let message = format_commit_message(agent, sequence);
        Ok(time_command::<Value>(clone, &["sql", &edit.sql, "--commit", &message])?.0)
    }

    fn time_idle_commands(&self, writer: &Product) -> Result<()> {
        let (mut commits, mut syncs) = (Vec::new(), Vec::new());
        for _ in 0..IDLE_SAMPLE_COUNT {
            commits.push(self.commit_edit(writer, 0)?);
            let (duration, output) = time_command::<SyncOutput>(writer, &["sync"])?;
            ensure!(output.acknowledged_commits.len() == 1, "a sync did not push its commit");
            syncs.push(duration);
        }
        self.progress.print_message(format_args!("`sql --commit`: {}", Distribution::new(commits)));
        self.progress
            .print_message(format_args!("`sync` of one commit: {}", Distribution::new(syncs)));
        Ok(())
    }

    /// Makes `commit_count` commits, each in its own log entry, and leaves the first writer current.
    fn write_commits(&self, writers: &[Product], commit_count: u32) -> Result<()> {
        // The remote would merge concurrent pushes into one entry.
        let sync_mutex = Mutex::new(());
        writers.par_iter().enumerate().try_for_each(|(agent, writer)| {
            (agent..commit_count as usize).step_by(writers.len()).try_for_each(|_| {
                self.commit_edit(writer, agent as u32)?;
                let _guard = sync_mutex.lock();
                writer.execute_command(&["sync"])
            })
        })?;
        writers[0].execute_command(&["pull"])
    }

    fn time_pulls(&self, reader: &Product, writers: &[Product], commit_count: u32) -> Result<()> {
        let measure_compact_size = || {
            reader.execute_command(&["gc"])?;
            measure_disk_use(&self.directory.join("reader"))
        };
        reader.execute_command(&["pull"])?;
        let initial_bytes = measure_compact_size()?;
        for _ in 0..PULL_COUNT {
            self.write_commits(writers, commit_count)?;
            let (duration, output) = time_command::<SyncOutput>(reader, &["pull"])?;
            let (pulled_count, byte_count) = (output.pulled_commit_count, output.bytes_received);
            ensure!(
                pulled_count == u64::from(commit_count),
                "a pull brought {pulled_count} commits"
            );
            require_equal_roots(reader, &writers[0])?;
            self.progress.print_message(format_args!(
                "Pull of {pulled_count} commits into a private store: {} ms, {byte_count} bytes",
                duration / MILLISECOND
            ));
        }
        let growth = measure_compact_size()?.saturating_sub(initial_bytes);
        self.progress.print_message(format_args!(
            "Growth after `gc`, new rows included: {} bytes a commit",
            growth / u64::from(PULL_COUNT * commit_count)
        ));
        Ok(())
    }

    /// Removes the writers' store first, to limit the run's disk use.
    fn time_stale_pull(
        &self,
        reader: &Product,
        cluster: &Cluster,
        commit_count: u32,
    ) -> Result<()> {
        // An automatic collection may still be creating files there.
        let remove_store = || Ok(std::fs::remove_dir_all(self.directory.join("store"))?);
        retry_until(get_time() + 10 * SECOND, SECOND, remove_store)?;
        reader.execute_command(&["pull"])?;
        let expected_root = push_backlog(self, cluster, commit_count)?.to_string();
        let (duration, output) = time_command::<SyncOutput>(reader, &["pull"])?;
        let (pulled_count, megabytes) =
            (output.pulled_commit_count, output.bytes_received / 1_000_000);
        ensure!(pulled_count == u64::from(commit_count), "a pull brought {pulled_count} commits");
        let root = get_root(reader)?;
        ensure!(root == expected_root, "the stale clone has the root {root}, not {expected_root}");
        self.progress.print_message(format_args!(
            "Clone {commit_count} commits behind: {:.2} s, {megabytes} MB received",
            convert_to_seconds(duration)
        ));
        reader.execute_command(&["verify"])
    }

    fn time_upgrades(
        &self,
        admin: &Product,
        writers: &[Product],
        backlog_count: u32,
    ) -> Result<()> {
        let (early, late) = writers.split_at(WRITER_COUNT as usize);
        late.iter().try_for_each(|writer| writer.execute_command(&["pull"]))?;
        self.write_commits(early, backlog_count)?;
        let migrations = self.directory.join("migrations");
        self.workload.profile.write_migrations(&migrations)?;
        admin.execute_command(&["pull"])?;
        admin.execute_command(&["migrate", "--from", convert_path(&migrations)?, "--to", "2"])?;
        let (duration, _) = time_command::<Value>(admin, &["push", "--upgrade"])?;
        self.progress.print_message(format_args!(
            "Rekey of the remote: {:.1} s",
            convert_to_seconds(duration)
        ));
        (0..)
            .zip(writers)
            .try_for_each(|(agent, writer)| self.commit_edit(writer, agent).map(drop))?;

        let upgrade = |writer: &Product| -> Result<(u64, u64)> {
            let (migrate_duration, migrated) = time_command(writer, &["migrate"])?;
            let (sync_duration, synced) = time_command::<SyncOutput>(writer, &["sync"])?;
            ensure!(
                synced.acknowledged_commits.len() == 1,
                "a pending commit was not acknowledged"
            );
            Ok((
                migrate_duration + sync_duration,
                get_received_bytes(&migrated).saturating_add(synced.bytes_received),
            ))
        };
        let samples = Mutex::new(Vec::new());
        let add_sample = |sample| samples.lock().push(sample);
        run_concurrently(early.iter().map(|writer| || upgrade(writer).map(add_sample)))?;
        let (durations, byte_counts): (Vec<_>, Vec<_>) = samples.into_inner().into_iter().unzip();
        self.progress.print_message(format_args!(
            "Upgrade to acknowledgement, {WRITER_COUNT} clones at once: {}; at most {} bytes received",
            Distribution::new(durations),
            byte_counts.into_iter().max().unwrap_or(0)
        ));
        let durations = late.iter().map(|writer| Ok(upgrade(writer)?.0)).collect::<Result<_>>()?;
        self.progress.print_message(format_args!(
            "The same once the store has the version, {backlog_count} commits behind: {}",
            Distribution::new(durations)
        ));
        admin.execute_command(&["pull"])?;
        writers[0].execute_command(&["pull"])?;
        require_equal_roots(admin, &writers[0])?;
        admin.execute_command(&["verify"])
    }
}
