//! `fleet branches`: measures merging the fleet's traffic into a branch, and that branch back.
//!
//! Each step reports the CPU time and the peak memory of the clone's command and of the nodes.

mod traffic;

use anyhow::{Result, ensure};
use serde_json::Value;

use self::traffic::{COMMITS_PER_SYNC, Traffic};
use crate::cluster::Cluster;
use crate::driver::load::load_database;
use crate::driver::{DirectoryOptions, Progress};
use crate::product::{BULK_TIMEOUT, Product, get_first_cell};
use crate::record::Status;
use crate::rekey::usage::Usage;
use crate::workload::Workload;

const BRANCH_EDIT: &str = "UPDATE agents SET commit_count = commit_count + 1 WHERE id = 0";

#[derive(clap::Args)]
pub struct BranchOptions {
    /// Commits that the fleet pushes to `main`
    #[arg(long = "commits", value_name = "N", default_value_t = 480_000)]
    commit_count: u32,
    /// Merges of `main` into the branch, at equal intervals
    #[arg(long = "merges", value_name = "N", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    merge_count: u32,
    /// Clones in the fleet
    #[arg(long = "clones", value_name = "N", default_value_t = 3400)]
    #[arg(value_parser = clap::value_parser!(u32).range(2..))]
    clone_count: u32,
    /// Rows in the database before the run
    #[arg(long = "rows", value_name = "N", default_value_t = 600_000)]
    row_count: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    directories: DirectoryOptions,
}

/// The resources of all runs of one command.
#[derive(Default)]
struct Step {
    clone: Usage,
    last_clone_cpu_seconds: f64,
    /// The total of all nodes.
    node_cpu_seconds: f64,
    node_peak_mib: u64,
}

impl Step {
    fn run_command(
        &mut self,
        cluster: &Cluster,
        clone: &Product,
        arguments: &[&str],
    ) -> Result<()> {
        cluster.reset_peak_memory()?;
        self.node_cpu_seconds -= cluster.list_cpu_seconds().iter().sum::<f64>();
        let usage = Usage::measure_command(clone, arguments, None)?;
        self.node_cpu_seconds += cluster.list_cpu_seconds().iter().sum::<f64>();
        self.node_peak_mib = self.node_peak_mib.max(cluster.read_peak_mib());
        self.clone.wall_seconds += usage.wall_seconds;
        self.clone.cpu_seconds += usage.cpu_seconds;
        self.clone.peak_resident_mib = self.clone.peak_resident_mib.max(usage.peak_resident_mib);
        self.last_clone_cpu_seconds = usage.cpu_seconds;
        Ok(())
    }

    fn print_summary(&self, name: &str) {
        let Self { clone, last_clone_cpu_seconds, node_cpu_seconds, node_peak_mib } = self;
        println!(
            "{name}: {:.1} s; clone {:.1} CPU-s (last run {last_clone_cpu_seconds:.2}), {} MiB; \
             nodes {node_cpu_seconds:.1} CPU-s, {node_peak_mib} MiB at most",
            clone.wall_seconds, clone.cpu_seconds, clone.peak_resident_mib
        );
    }
}

/// Prints one line for each step, and fails if a clone has other rows than expected.
pub fn measure_branches(options: &BranchOptions, product: &Product) -> Result<()> {
    let workload = Workload::new_small(options.row_count, options.clone_count, 1, options.seed);
    workload.validate()?;
    let (directories, progress) = (options.directories.create_directories()?, Progress::start());
    let cluster = Cluster::start(product, &directories, 3)?;
    let (url, directory) = (&cluster.database_url, directories.work.path());
    load_database(&cluster.client, &workload, url, directory, progress)?;
    let topic = cluster.client.create_clone(url, &directory.join("topic"), None)?;
    topic.execute_command(&["switch", "-c", "topic"])?;

    let (mut traffic, mut expected_count) = (Traffic::new(&workload, &cluster)?, 0);
    let (mut merge, mut push, mut pull) = <(Step, Step, Step)>::default();
    let sync_count = options.commit_count / COMMITS_PER_SYNC / options.merge_count;
    for number in 1..=options.merge_count {
        topic.execute_command(&["sql", BRANCH_EDIT, "--commit", "Count on the branch"])?;
        traffic.run_syncs(number * sync_count)?;
        expected_count += 1 + sync_count * COMMITS_PER_SYNC;
        merge.run_command(&cluster, &topic, &["merge", "origin/main"])?;
        let merged_root = check_clone(&topic, expected_count)?;
        push.run_command(&cluster, &topic, &["push"])?;
        pull.run_command(&cluster, &topic, &["pull"])?;
        ensure!(
            check_clone(&topic, expected_count)? == merged_root,
            "the remote merged other rows"
        );
    }
    println!("{expected_count} commits; main has {} log entries", traffic.get_entry_count());
    merge.print_summary("Merge main into the branch");
    push.print_summary("Push the branch");
    pull.print_summary("Pull the branch");

    let main = cluster.client.create_clone(url, &directory.join("main"), None)?;
    for (name, arguments) in
        [("Merge the branch back", &["merge", "origin/topic"][..]), ("Sync main", &["sync"])]
    {
        let mut step = Step::default();
        step.run_command(&cluster, &main, arguments)?;
        step.print_summary(name);
    }
    let [main_root, topic_root] = [&main, &topic].map(|clone| check_clone(clone, expected_count));
    ensure!(main_root? == topic_root?, "main and the branch have the same commits and other rows");
    Ok(())
}

/// Fails unless the rows of `clone` count `expected_count` commits. Returns its root hash.
fn check_clone(clone: &Product, expected_count: u32) -> Result<String> {
    let query = ["sql", "SELECT sum(commit_count) FROM agents"];
    let result: Value = clone.query_json(&query, BULK_TIMEOUT)?;
    let count = get_first_cell(&result).and_then(Value::as_u64);
    ensure!(
        count == Some(expected_count.into()),
        "{count:?} of {expected_count} commits are counted"
    );
    Ok(clone.query_json::<Status>(&["status"], BULK_TIMEOUT)?.root_hash)
}
