//! `fleet demo`: a narrated rollout through 60 clones, with failures, checked at the end.

use anyhow::{Context, Result};

use crate::cluster::Cluster;
use crate::driver::host::Host;
use crate::driver::load::load_database;
use crate::driver::{DirectoryOptions, HostConfig, Progress};
use crate::files::measure_disk_use;
use crate::product::Product;
use crate::record::{Operation, Outcome, read_records};
use crate::run::{check_local_run, run_beside_workload};
use crate::time::{MILLISECOND, SECOND, retry_until, sleep_until};
use crate::workload::Workload;

/// Returns whether every promise was exercised and held.
pub fn run_demo(options: &DirectoryOptions, product: &Product) -> Result<bool> {
    let workload =
        Workload { syncs_per_hour: 10 * 3600, ..Workload::new_small(120_000, 50, 32, 1) }
            .with_lazy_clones(10);
    let (progress, duration) = (Progress::start(), workload.get_duration());
    let directories = options.create_directories()?;

    progress.print_message("Starting a remote of three nodes, each its own process and directory");
    let mut cluster = Cluster::start(product, &directories, 3)?;
    let (client, url) = (cluster.client.clone(), cluster.database_url.clone());
    load_database(&client, &workload, &url, directories.work.path(), progress)?;
    let config = HostConfig {
        interrupts_migration: true,
        verifies_reads: true,
        convergence_timeout: 60 * SECOND,
        ..HostConfig::new(workload, url, &directories)
    };
    let host = Host::create(config, client.clone(), progress)?;

    progress.print_message(
        "50 agents with full clones and 10 with lazy ones now commit, race for claims and sync. \
         Version 2 rekeys the events and \
         version 3 counts comments; each clone upgrades after its own delay",
    );
    let has_shown_refusal = run_beside_workload(&host, |start_time| {
        sleep_until(start_time + duration / 4)?;
        let refusal = retry_until(start_time + duration / 2, 500 * MILLISECOND, || {
            describe_first_refusal(&host.config)
        });
        refusal.iter().for_each(|description| progress.print_message(description));
        sleep_until(start_time + duration * 5 / 8)?;
        cluster.restart_leader(duration / 8, progress)?;
        Ok(refusal.is_ok())
    })?;
    // The switch waits for the stores' builds, which a busy machine delays.
    if !has_shown_refusal {
        progress.print_message(describe_first_refusal(&host.config)?);
    }

    progress.print_message("Checking every recorded answer, and replaying the run in SQLite\n");
    let mut report = check_local_run(&host.config, &client, false)?;
    report.remote_disk_bytes = Some(measure_disk_use(&cluster.directory)?);
    println!("{report}");
    let unchecked_promises = report.checks.list_unchecked_promises();
    let is_success = report.checks.is_clean() && unchecked_promises.is_empty();
    println!("{}", if is_success { "Every promise held." } else { "The demo FAILED." });
    Ok(is_success)
}

fn describe_first_refusal(config: &HostConfig) -> Result<String> {
    let records = read_records(std::slice::from_ref(&config.output_directory))?;
    let description =
        records.iter().find_map(|record| match (&record.operation, &record.outcome) {
            (Operation::Sync { .. }, Outcome::Error { status: 4, message, .. }) => Some(format!(
                "Clone {} is still at version {}. Its push is refused, and it keeps its commits:\n\
             {:11}error: {message}",
                record.clone, record.schema_version, ""
            )),
            _ => None,
        });
    description.context("no old client was refused")
}
