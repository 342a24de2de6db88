//! The full clone that loads the database and rolls out its migrations.

use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::Result;

use crate::cluster::Cluster;
use crate::dataset::schema::FINAL_VERSION;
use crate::driver::Progress;
use crate::driver::load::fill_database;
use crate::product::{Product, convert_path};
use crate::time::{SECOND, sleep_for, sleep_until};
use crate::workload::Workload;

pub struct Administrator {
    pub clone: Product,
    directory: PathBuf,
    progress: Progress,
}

impl Administrator {
    pub fn new(product: &Product, directory: &Path, progress: Progress) -> Self {
        let clone = product.with_clone_directory(&directory.join("clone"));
        Self { clone, directory: directory.to_owned(), progress }
    }

    pub fn load_database(self, product: &Product, workload: &Workload, url: &str) -> Result<Self> {
        fill_database(product, workload, url, &self.directory, self.progress).map(|()| self)
    }

    /// Does nothing if the clone has `version`.
    pub fn migrate_clone(&self, version: u32) -> Result<()> {
        let (migrations, target) = (self.directory.join("migrations"), version.to_string());
        let migrations = convert_path(&migrations)?;
        self.clone.execute_command(&["migrate", "--from", migrations, "--to", &target])
    }

    /// Starts an upgrade after a quarter and after half of `period`, and the first `build_seconds` earlier.
    pub fn run_rollout(
        &self,
        period: Range<u64>,
        build_seconds: u64,
        mut failing_cluster: Option<&mut Cluster>,
    ) -> Result<()> {
        let quarter = (period.end - period.start) / 4;
        for version in 2..=FINAL_VERSION {
            let build_time = if version == 2 { build_seconds * SECOND } else { 0 };
            sleep_until(period.start + quarter * u64::from(version - 1) - build_time)?;
            self.clone.execute_command(&["pull"])?;
            self.migrate_clone(version)?;
            self.clone.execute_command(&["push", "--upgrade"])?;
            self.progress.print_message(format_args!("The remote is at version {version}"));
            if let Some(cluster) = failing_cluster.take() {
                sleep_for(quarter / 8)?;
                cluster.restart_leader(5 * SECOND, self.progress)?;
            }
        }
        Ok(())
    }
}
