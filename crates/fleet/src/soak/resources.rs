//! Samples memory, CPU time and disk use, from `/proc` and from the directories.

use std::fs;
use std::path::Path;

use anyhow::Result;

use super::{HOST_NAMES, Soak};
use crate::files::measure_disk_use;
use crate::process::Process;
use crate::procfs::{DeletedFiles, ProcessDirectory};
use crate::time::{MILLISECOND, get_time, sleep_for, sleep_until};

const SAMPLE_INTERVAL: u64 = 200 * MILLISECOND;

/// Sizes are in bytes. Of several nodes or collectors, the largest counts.
#[derive(Default)]
pub struct ResourceSample {
    pub offset: u64,
    pub node_memory: u64,
    pub daemon_memory: u64,
    pub collector_memory: u64,
    /// The total of all nodes since their start.
    pub node_cpu_seconds: f64,
    pub daemon_cpu_seconds: f64,
    pub node_disk: u64,
    /// For each host, its shared store and its clones.
    pub host_disk: [u64; HOST_NAMES.len()],
    /// The clones of the first host.
    pub clone_disk: u64,
}

pub struct Monitor<'a> {
    pub soak: &'a Soak<'a>,
    pub daemon: &'a Process,
    pub work_directory: &'a Path,
}

impl Monitor<'_> {
    pub fn sample_until(&self, is_finished: impl Fn() -> bool) -> Result<Vec<ResourceSample>> {
        sleep_until(self.soak.start_time)?;
        let mut samples = vec![self.take_sample()?];
        while !is_finished() {
            sleep_for(SAMPLE_INTERVAL)?;
            samples.push(self.take_sample()?);
        }
        Ok(samples)
    }

    fn take_sample(&self) -> Result<ResourceSample> {
        let mut sample = ResourceSample {
            offset: get_time().saturating_sub(self.soak.start_time),
            node_cpu_seconds: self.soak.cluster.list_cpu_seconds().iter().sum(),
            daemon_cpu_seconds: self.daemon.get_directory().read_cpu_seconds().unwrap_or_default(),
            ..ResourceSample::default()
        };
        let mut deleted_files = DeletedFiles::new();
        for (process, arguments) in ProcessDirectory::list_for_run(self.work_directory) {
            let memory = match &arguments {
                text if text.contains("\0server\0") => &mut sample.node_memory,
                text if text.contains("\0--follow\0") => &mut sample.daemon_memory,
                text if text.contains("\0gc\0") => &mut sample.collector_memory,
                _ => continue,
            };
            let [resident_kib] = process.read_numbers("status", ["VmRSS:"]);
            *memory = (resident_kib << 10).max(*memory);
            process.add_deleted_files(&mut deleted_files);
        }
        let measure_directory = |directory: &Path| -> Result<u64> {
            let directory = fs::canonicalize(directory)?;
            let deleted = deleted_files.values().filter(|(path, _)| path.starts_with(&directory));
            Ok(measure_disk_use(&directory)? + deleted.map(|(_, bytes)| bytes).sum::<u64>())
        };
        for node in &self.soak.cluster.nodes {
            let byte_count = measure_directory(&node.description.data_directory)?;
            sample.node_disk = sample.node_disk.max(byte_count);
        }
        for (byte_count, name) in sample.host_disk.iter_mut().zip(HOST_NAMES) {
            *byte_count = measure_directory(&self.work_directory.join(name))?;
        }
        let clones = self.work_directory.join(HOST_NAMES[0]).join("clones");
        Ok(ResourceSample { clone_disk: measure_directory(&clones)?, ..sample })
    }
}
