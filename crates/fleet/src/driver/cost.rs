//! What a run costs a host in CPU time and disk writes.

use std::collections::HashMap;
use std::fmt::{self, Display};
use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::procfs::{ProcessDirectory, read_disk_writes, read_machine_cpu_seconds};
use crate::time::{MILLISECOND, convert_to_seconds, get_time, sleep_until};

/// A background process loses at most this much of its last CPU time on each core.
const SAMPLE_INTERVAL: u64 = 100 * MILLISECOND;

/// Means over one period.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct HostCost {
    /// The fetch daemons, and the maintenance processes that the product starts by itself.
    background_core_count: f64,
    /// The processes in which fetch daemons run the agents' commands.
    worker_core_count: f64,
    /// The whole machine, with the agents' commands and the checker's reads.
    machine_core_count: f64,
    /// Write requests to the machine's disks.
    writes_per_second: f64,
    written_bytes_per_second: f64,
}

impl HostCost {
    /// Samples during `period`. `binary` is the product, whose processes name `work_directory`.
    pub fn measure(binary: &Path, work_directory: &Path, period: Range<u64>) -> Result<Self> {
        let program = format!("{}\0", binary.file_name().unwrap_or_default().display());
        let read_background_cpu_seconds = || {
            let processes = ProcessDirectory::list_for_run(work_directory).into_iter();
            // Each command of an agent has `--json`.
            let background = processes.filter(|(_, arguments)| {
                arguments.split_inclusive('\0').next().is_some_and(|it| it.ends_with(&program))
                    && !arguments.contains("\0--json\0")
                    && !arguments.contains("\0server\0")
            });
            background.filter_map(|(process, arguments)| {
                let seconds = process.read_cpu_seconds()?;
                Some((
                    (
                        process,
                        arguments.contains("\0--worker\0") || arguments.contains("\0worker\0"),
                    ),
                    seconds,
                ))
            })
        };
        let read_totals = |cpu_seconds: &HashMap<(_, bool), f64>| {
            let (write_count, byte_count) = read_disk_writes();
            let machine_seconds = read_machine_cpu_seconds().unwrap_or_default();
            let sum_seconds = |is_worker| {
                cpu_seconds.iter().filter(|it| it.0.1 == is_worker).fold(0.0, |sum, it| sum + it.1)
            };
            [
                sum_seconds(false),
                sum_seconds(true),
                machine_seconds,
                write_count as f64,
                byte_count as f64,
            ]
        };
        sleep_until(period.start)?;
        let mut cpu_seconds: HashMap<_, _> = read_background_cpu_seconds().collect();
        let (start, before) = (get_time(), read_totals(&cpu_seconds));
        while get_time() < period.end {
            sleep_until(period.end.min(get_time() + SAMPLE_INTERVAL))?;
            cpu_seconds.extend(read_background_cpu_seconds());
        }
        let (after, seconds) = (read_totals(&cpu_seconds), convert_to_seconds(get_time() - start));
        let get_rate = |index: usize| (after[index] - before[index]) / seconds;
        Ok(Self {
            background_core_count: get_rate(0),
            worker_core_count: get_rate(1),
            machine_core_count: get_rate(2),
            writes_per_second: get_rate(3),
            written_bytes_per_second: get_rate(4),
        })
    }

    /// Returns the greater value of each field.
    pub fn max(self, other: Self) -> Self {
        Self {
            background_core_count: self.background_core_count.max(other.background_core_count),
            worker_core_count: self.worker_core_count.max(other.worker_core_count),
            machine_core_count: self.machine_core_count.max(other.machine_core_count),
            writes_per_second: self.writes_per_second.max(other.writes_per_second),
            written_bytes_per_second: (self.written_bytes_per_second)
                .max(other.written_bytes_per_second),
        }
    }
}

impl Display for HostCost {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{:.0}% of a core in the background, {:.0}% in workers, {:.0}% in all; \
             {:.0} writes and {:.1} MB a second",
            100.0 * self.background_core_count,
            100.0 * self.worker_core_count,
            100.0 * self.machine_core_count,
            self.writes_per_second,
            self.written_bytes_per_second / 1e6
        )
    }
}
