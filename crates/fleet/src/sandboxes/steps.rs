//! The steps of a run on separate machines, which share only the database, the options and a start time.

use std::fs;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};

use anabranch_protocol::RemoteUrl;
use anyhow::{Context, Result, ensure};

use super::check::FinalState;
use super::report::{SandboxReport, write_samples};
use super::sandbox::SandboxResult;
use super::{Administrator, Run, SandboxOptions};
use crate::driver::Progress;
use crate::product::Product;
use crate::run::convert_start_time;

const RESULT_FILE: &str = "sandboxes.json";
const FINAL_STATE_FILE: &str = "final-state.json";

#[derive(clap::Subcommand)]
pub enum Step {
    /// Step 1, on the administrator's machine: fill the database, and compute the rekey
    Load {
        /// The database to create, with the admin token in ANABRANCH_TOKEN
        #[arg(long)]
        url: String,
        /// A new directory for the administrator's full clone
        admin_directory: PathBuf,
    },
    /// Step 2, on the administrator's machine: upgrade the remote twice
    Upgrade {
        /// When the first sandbox starts
        #[arg(long, value_name = "UNIX_SECONDS")]
        start_time: u32,
        /// Start the rekey's `push --upgrade` this much earlier, so that the switch is on time
        #[arg(long = "build-time", value_name = "SECONDS", default_value_t = 0)]
        build_seconds: u64,
        admin_directory: PathBuf,
    },
    /// Beside step 2, on each other machine: run a share of the sandboxes, and record them in --output
    Run {
        /// The database. Each of its nodes needs a port number of its own
        #[arg(long)]
        url: String,
        /// When the first sandbox starts
        #[arg(long, value_name = "UNIX_SECONDS")]
        start_time: u32,
        /// This machine's position, from 0
        #[arg(long, value_name = "N")]
        host_index: u32,
        /// Machines with sandboxes
        #[arg(long, value_name = "N")]
        host_count: u32,
    },
    /// Step 3, on the administrator's machine: record the remote's final state in --output
    Record { admin_directory: PathBuf },
    /// Step 4: check the records of all machines, and print the measurements
    Check {
        #[arg(required = true, value_name = "OUTPUT_DIRECTORY")]
        record_directories: Vec<PathBuf>,
    },
}

impl Step {
    /// Only the last step has a report.
    pub fn run(
        &self,
        options: &SandboxOptions,
        product: &Product,
    ) -> Result<Option<SandboxReport>> {
        let (workload, progress) = (options.create_workload()?, Progress::start());
        let require_output = || {
            ensure!(options.directories.output_directory.is_some(), "this step needs --output");
            options.directories.create_directories()
        };
        match self {
            Self::Load { url, admin_directory } => {
                Administrator::new(product, admin_directory, progress)
                    .load_database(product, &workload, url)?
                    .migrate_clone(2)?
            }
            Self::Upgrade { start_time, build_seconds, admin_directory } => {
                let period = options.get_period(convert_start_time(*start_time)?);
                let admin = Administrator::new(product, admin_directory, progress);
                admin.run_rollout(period, *build_seconds, None)?
            }
            Self::Run { url, start_time, host_index, host_count } => {
                ensure!(host_index < host_count, "--host-index must be below --host-count");
                let (directories, addresses) = (require_output()?, resolve_addresses(url)?);
                let work_directory = directories.work.path();
                let run = Run::new(options, product, url, addresses, work_directory)?;
                let indexes = (*host_index..options.sandbox_count).step_by(*host_count as usize);
                let results = run.run_sandboxes(indexes, convert_start_time(*start_time)?)?;
                fs::write(directories.output.join(RESULT_FILE), serde_json::to_vec(&results)?)?;
                eprint!("{}", SandboxReport::new(&results));
            }
            Self::Record { admin_directory } => {
                let path = require_output()?.output.join(FINAL_STATE_FILE);
                let admin = Administrator::new(product, admin_directory, progress);
                fs::write(path, serde_json::to_vec(&FinalState::read(&admin.clone)?)?)?
            }
            Self::Check { record_directories } => {
                let output = options.directories.output_directory.as_deref();
                return check_records(record_directories, output).map(Some);
            }
        }
        Ok(None)
    }
}

fn resolve_addresses(url: &str) -> Result<Vec<SocketAddr>> {
    let mut addresses: Vec<SocketAddr> = Vec::new();
    for name in url.parse::<RemoteUrl>()?.get_addresses() {
        let address = name.to_socket_addrs()?.find(SocketAddr::is_ipv4);
        let address = address.with_context(|| format!("{name} has no IPv4 address"))?;
        let is_distinct = addresses.iter().all(|other| other.port() != address.port());
        ensure!(is_distinct, "two nodes of --url have the port {}", address.port());
        addresses.push(address);
    }
    Ok(addresses)
}

fn check_records(directories: &[PathBuf], output: Option<&Path>) -> Result<SandboxReport> {
    let list_files =
        |name| directories.iter().map(move |it| it.join(name)).filter(|it| it.exists());
    let mut results = Vec::new();
    for path in list_files(RESULT_FILE) {
        results.extend(serde_json::from_slice::<Vec<SandboxResult>>(&fs::read(path)?)?);
    }
    if let Some(output) = output {
        fs::create_dir_all(output)?;
        write_samples(&results, output)?;
    }
    let path = list_files(FINAL_STATE_FILE).next();
    let path = path.with_context(|| format!("no OUTPUT_DIRECTORY has {FINAL_STATE_FILE}"))?;
    serde_json::from_slice::<FinalState>(&fs::read(path)?)?.check_results(&results)?;
    Ok(SandboxReport::new(&results))
}
