//! `fleet rekey`: times the import and the rekey of one clone, and kills and resumes the rekey.
//!
//! Each rekey starts from a fresh copy of the same clone, with nothing in the page cache, and must
//! end at the same root. The last result is also verified and compared with the generated rows.

pub mod usage;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anabranch_store::{DiskStore, OsFileSystem};
use anyhow::{Result, ensure};
use clap::ValueEnum;
use serde::Serialize;

use self::usage::{Usage, measure_commit_latency};
use crate::check::check_generated_events;
use crate::dataset::Dataset;
use crate::dataset::schema::{Profile, Table};
use crate::driver::Progress;
use crate::files::{evict_cached_pages, measure_disk_use};
use crate::product::{BULK_TIMEOUT, Product, convert_path};
use crate::record::Status;
use crate::report::Distribution;
use crate::time::{SECOND, sleep_for};

const STATE_PATH: &str = ".anabranch/state";
const STORE_PATH: &str = ".anabranch/store";

#[derive(clap::Args)]
pub struct RekeyOptions {
    #[arg(long, value_enum, default_value = "standard")]
    profile: Profile,
    /// Rows in the database, of which five sixths are events
    #[arg(long = "rows", value_name = "N", default_value_t = 6_000_000)]
    row_count: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The memory limit of each import and rekey. A higher peak of resident memory fails the run
    #[arg(long, value_name = "MIB", default_value_t = 2048)]
    memory_mib: u64,
    /// For each value, time one uninterrupted rekey. The killed ones take the first priority
    #[arg(long = "priority", value_enum, value_delimiter = ',', default_value = "normal,low")]
    priorities: Vec<Priority>,
    /// For each value, kill a rekey at this percentage of the first one's transfers, and resume it
    #[arg(long = "kill-at", value_name = "PERCENT", value_delimiter = ',', num_args = 0..,
        default_value = "20,50,70,90")]
    kill_percentages: Vec<u8>,
    /// Compare only the roots, without reading every row of the result
    #[arg(long = "roots-only")]
    checks_only_roots: bool,
    /// Parent of the run's directory [default: the system's temporary directory]
    #[arg(long, value_name = "DIRECTORY")]
    work_directory: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
enum Priority {
    Low,
    Normal,
}

/// The measurements, in the order in which they were taken.
#[derive(Default, Serialize)]
pub struct RekeyReport {
    imports: Vec<ImportRun>,
    store_bytes: u64,
    idle_commit_latency: Distribution,
    rekeys: Vec<RekeyRun>,
    kills: Vec<KillRun>,
    root_hash: Option<String>,
}

#[derive(Serialize)]
struct ImportRun {
    table: &'static str,
    row_count: u64,
    usage: Usage,
}

#[derive(Serialize)]
struct RekeyRun {
    priority: Priority,
    usage: Usage,
    commit_latency: Distribution,
}

/// The repeated shares are what both attempts took beyond the first uninterrupted rekey.
#[derive(Serialize)]
struct KillRun {
    attempts: [Usage; 2],
    repeated_cpu_percent: f64,
    repeated_transfer_percent: f64,
}

struct Benchmark<'a> {
    options: &'a RekeyOptions,
    product: &'a Product,
    directory: &'a Path,
    dataset: Dataset,
    progress: Progress,
    report: RekeyReport,
}

/// Prints each measurement to stderr as it is taken, and fails at the first failed check.
pub fn run_rekey_benchmark(options: &RekeyOptions, product: &Product) -> Result<RekeyReport> {
    let parent = options.work_directory.clone().unwrap_or_else(std::env::temp_dir);
    fs::create_dir_all(&parent)?;
    let directory = tempfile::Builder::new().prefix("fleet-").tempdir_in(parent.canonicalize()?)?;
    let mut benchmark = Benchmark {
        options,
        product,
        directory: directory.path(),
        dataset: Dataset::new(options.profile, options.row_count, 1, options.seed),
        progress: Progress::start(),
        report: RekeyReport::default(),
    };
    options.profile.write_migrations(&directory.path().join("migrations"))?;
    benchmark.import_tables()?;
    benchmark.time_rekeys()?;
    options.kill_percentages.iter().try_for_each(|percent| benchmark.kill_rekey(*percent))?;
    if !options.checks_only_roots {
        let clone = benchmark.get_clone("copy");
        clone.execute_command(&["verify"])?;
        check_generated_events(&clone, &benchmark.dataset)?;
        benchmark
            .progress
            .print_message("The result is intact and has exactly the expected events");
    }
    benchmark.wait_for_collection("copy")?;
    Ok(benchmark.report)
}

impl Benchmark<'_> {
    fn get_clone(&self, name: &str) -> Product {
        self.product.with_clone_directory(&self.directory.join(name))
    }

    /// Creates an empty clone at version 1.
    fn create_clone(&self, name: &str) -> Result<Product> {
        self.product.execute_command(&["init", convert_path(&self.directory.join(name))?])?;
        let (clone, migrations) = (self.get_clone(name), self.directory.join("migrations"));
        clone.execute_command(&["migrate", "--from", convert_path(&migrations)?, "--to", "1"])?;
        Ok(clone)
    }

    /// Runs a bulk command within the memory limit.
    fn measure_command(
        &self,
        clone_name: &str,
        arguments: &[&str],
        priority: Priority,
        max_bytes: Option<u64>,
    ) -> Result<Usage> {
        let memory_limit = format!("{}MiB", self.options.memory_mib);
        let priority = format!("{priority:?}").to_lowercase();
        let arguments =
            [arguments, &["--memory-limit", &memory_limit, "--priority", &priority]].concat();
        let usage = Usage::measure_command(&self.get_clone(clone_name), &arguments, max_bytes)?;
        ensure!(
            usage.peak_resident_mib <= self.options.memory_mib,
            "`{}` exceeded the memory limit of {memory_limit}: {usage}",
            arguments[0]
        );
        Ok(usage)
    }

    /// Each file is written and synced first, and stays in the page cache if it fits.
    fn import_tables(&mut self) -> Result<()> {
        let (clone, path) = (self.create_clone("original")?, self.directory.join("rows.csv"));
        for table in Table::ALL {
            let mut file = File::create(&path)?;
            self.dataset.write_csv(table, &mut file)?;
            file.sync_all()?;
            let (row_count, table) = (self.dataset.get_row_count(table), table.get_name());
            let arguments = ["import", table, convert_path(&path)?];
            let usage = self.measure_command("original", &arguments, Priority::Normal, None)?;
            let rate = row_count as f64 / usage.wall_seconds / 1e6;
            self.progress.print_message(format_args!(
                "Imported {row_count} {table}, {rate:.2} million a second: {usage}"
            ));
            self.report.imports.push(ImportRun { table, row_count, usage });
            fs::remove_file(&path)?;
        }
        clone.execute_command(&["commit", "-m", "Import the tracker"])?;
        self.wait_for_collection("original")?;
        self.report.store_bytes = measure_disk_use(&self.directory.join("original"))?;
        let gigabytes = self.report.store_bytes as f64 / 1e9;
        self.progress.print_message(format_args!("The clone takes {gigabytes:.2} GB"));
        Ok(())
    }

    /// Returns the store of a clone, once no garbage collection is due or running in it.
    fn wait_for_collection(&self, clone_name: &str) -> Result<DiskStore> {
        let path = self.directory.join(clone_name).join(STORE_PATH);
        let store = DiskStore::open(Arc::new(OsFileSystem), &path)?;
        // This fails if it loses the race with the collection that the last write started.
        self.get_clone(clone_name).run_command(&["gc", "--auto"], BULK_TIMEOUT, None)?;
        store.wait_for_collection(std::time::Duration::from_micros(BULK_TIMEOUT))?;
        Ok(store)
    }

    /// Replaces the copy that is rekeyed. It shares the original's sealed segments.
    fn reset_copy(&self) -> Result<()> {
        let copy = self.directory.join("copy");
        if copy.exists() {
            self.wait_for_collection("copy")?;
            fs::remove_dir_all(&copy)?;
        }
        self.wait_for_collection("original")?.link_copy(&copy.join(STORE_PATH))?;
        fs::copy(self.directory.join("original").join(STATE_PATH), copy.join(STATE_PATH))?;
        Ok(())
    }

    fn measure_rekey(&self, priority: Priority, max_bytes: Option<u64>) -> Result<Usage> {
        evict_cached_pages(&self.directory.join("copy"))?;
        let migrations = self.directory.join("migrations");
        let arguments = ["migrate", "--from", convert_path(&migrations)?, "--to", "2"];
        self.measure_command("copy", &arguments, priority, max_bytes)
    }

    fn check_root(&mut self) -> Result<()> {
        let status: Status = self.get_clone("copy").query_json(&["status"], BULK_TIMEOUT)?;
        let (version, actual) = (status.schema_version, status.root_hash);
        ensure!(version == 2, "the rekey ended at version {version}");
        let expected = self.report.root_hash.get_or_insert_with(|| actual.clone());
        ensure!(actual == *expected, "the rekey ended at root {actual} instead of {expected}");
        Ok(())
    }

    fn time_rekeys(&mut self) -> Result<()> {
        let small_clone = self.create_clone("small")?;
        small_clone.execute_command(&["sql", "INSERT INTO agents VALUES (0, 0, 0, 0)"])?;
        let ((), latency) = measure_commit_latency(&small_clone, || sleep_for(2 * SECOND))?;
        self.progress.print_message(format_args!("Commits without a rekey: {latency}"));
        self.report.idle_commit_latency = latency;
        for &priority in &self.options.priorities {
            self.reset_copy()?;
            let (usage, commit_latency) =
                measure_commit_latency(&small_clone, || self.measure_rekey(priority, None))?;
            self.progress.print_message(format_args!(
                "Rekeyed, priority {priority:?}: {usage}; other commits: {commit_latency}"
            ));
            self.report.rekeys.push(RekeyRun { priority, usage, commit_latency });
            self.check_root()?;
        }
        Ok(())
    }

    fn kill_rekey(&mut self, percent: u8) -> Result<()> {
        let RekeyRun { priority, usage: whole, .. } = self.report.rekeys[0];
        self.reset_copy()?;
        let max_bytes = whole.transferred_bytes * u64::from(percent) / 100;
        let attempts =
            [self.measure_rekey(priority, Some(max_bytes))?, self.measure_rekey(priority, None)?];
        let compute_excess = |get_amount: fn(&Usage) -> f64| {
            100.0 * (attempts.iter().map(get_amount).sum::<f64>() / get_amount(&whole) - 1.0)
        };
        let repeated_cpu_percent = compute_excess(|usage| usage.cpu_seconds);
        let repeated_transfer_percent = compute_excess(|usage| usage.transferred_bytes as f64);
        self.progress.print_message(format_args!(
            "Killed at {percent}%: repeated {repeated_cpu_percent:.1}% of the CPU time and \
             {repeated_transfer_percent:.1}% of the transfers; resumed in {}",
            attempts[1]
        ));
        self.report.kills.push(KillRun {
            attempts,
            repeated_cpu_percent,
            repeated_transfer_percent,
        });
        self.check_root()
    }
}
