//! Creates the database: version 1, the generated rows, and the first push.

use std::fs;
use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};

use super::{Progress, join_thread};
use crate::dataset::Dataset;
use crate::dataset::schema::Table;
use crate::process::Process;
use crate::product::{Product, convert_path};
use crate::workload::Workload;

/// Loads through a temporary clone under `work_directory`.
pub fn load_database(
    product: &Product,
    workload: &Workload,
    database_url: &str,
    work_directory: &Path,
    progress: Progress,
) -> Result<()> {
    let directory = work_directory.join("loader");
    fill_database(product, workload, database_url, &directory, progress)?;
    Ok(fs::remove_dir_all(directory)?)
}

/// Loads through `directory/clone`, and leaves that clone and `directory/migrations`.
pub fn fill_database(
    product: &Product,
    workload: &Workload,
    database_url: &str,
    directory: &Path,
    progress: Progress,
) -> Result<()> {
    let (clone_directory, migrations) = (directory.join("clone"), directory.join("migrations"));
    workload.profile.write_migrations(&migrations)?;
    product.execute_command(&["init", convert_path(&clone_directory)?])?;
    let clone = product.with_clone_directory(&clone_directory);
    clone.execute_command(&["migrate", "--from", convert_path(&migrations)?, "--to", "1"])?;
    let dataset = workload.create_dataset();
    for table in Table::ALL {
        import_table(&clone, &dataset, table)?;
        let (row_count, name) = (dataset.get_row_count(table), table.get_name());
        progress.print_message(format_args!("Imported {row_count} {name}"));
    }
    clone.execute_command(&["commit", "-m", "Import the tracker"])?;
    clone.execute_command(&["remote", "add", "origin", database_url])?;
    clone.execute_command(&["push"])?;
    progress.print_message(format_args!("Pushed version 1 to {database_url}"));
    Ok(())
}

/// Streams the rows through a pipe, so the CSV takes no disk space.
fn import_table(clone: &Product, dataset: &Dataset, table: Table) -> Result<()> {
    let name = table.get_name();
    let mut command = clone.create_command(&["import", name, "/dev/stdin", "--format", "csv"]);
    let mut process = Process::spawn_piped(command.stdin(Stdio::piped()))?;
    let mut stdin = process.child.stdin.take().context("`import` has no stdin")?;
    std::thread::scope(|scope| {
        let writer = scope.spawn(move || dataset.write_csv(table, &mut stdin));
        let output = process.collect_output(&[])?;
        let stderr = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "importing {name} ended with {}: {stderr}", output.status);
        join_thread(writer)
    })
}
