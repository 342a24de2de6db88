//! Loads the store of a busy node into the page cache, if it fits.
//!
//! Imports, migrations and collections write around the page cache, and a restart may empty it. Pushes
//! would fill it with one request for each leaf, and a burst of them exceeds a cloud disk's requests. A
//! sequential read needs a sixtieth as many. See `journal/decisions/cold-pushes.md`.

use std::sync::{Arc, Weak};
use std::time::Duration;

use anabranch_store::{BulkPriority, File, PAGE_SIZE};

use crate::builds::Builds;
use crate::error::Result;
use crate::metrics::Metrics;
use crate::state_store::StateStore;
use crate::storage::Storage;
use crate::task::{StopSignal, run_blocking};

const INTERVAL: Duration = Duration::from_secs(5);
/// A node is busy if it applies this many commits in one interval.
const MIN_COMMIT_COUNT: u64 = 500;
const WINDOW_LENGTH: u64 = 256 << 10;
/// These leave most of a cloud disk to the log, the checkpoints and the pushes.
const BYTES_PER_SECOND: f64 = (48 << 20) as f64;
const REQUESTS_PER_SECOND: f64 = 400.0;

pub(crate) struct PageCacheLoader {
    pub storage: Arc<Storage>,
    pub states: Arc<StateStore>,
    pub builds: Arc<Builds>,
    pub metrics: Arc<Metrics>,
    pub stop_signal: StopSignal,
}

impl PageCacheLoader {
    /// Runs until the runtime stops.
    pub async fn load_periodically(self: Arc<Self>) {
        let count_commits = || -> u64 {
            self.states.get_applied().list_logs().map(|log| log.branch.get_end_position()).sum()
        };
        loop {
            let previous_count = count_commits();
            tokio::time::sleep(INTERVAL).await;
            if count_commits().saturating_sub(previous_count) >= MIN_COMMIT_COUNT {
                let load = |loader: &Self| BulkPriority::Low.run_thread(|| loader.load_store());
                drop(run_blocking(&self, load).await);
            }
        }
    }

    fn load_store(&self) -> Result<()> {
        let disk = self.storage.get_disk();
        if Some(disk.get_usage()?.total_bytes) > find_cache_capacity() {
            return Ok(());
        }
        let files = disk.list_segment_files()?;
        drop(disk);
        load_files(&files, &mut |byte_count, pause| {
            self.metrics.preloaded_bytes.add(byte_count);
            std::thread::sleep(pause);
            // A migration needs the disk more.
            !self.stop_signal.is_set() && !self.builds.has_unfinished_build()
        });
        Ok(())
    }
}

/// Reads the uncached pages of `files`. Before each window with such pages, it calls `pace` with their
/// length and the pause that they are worth, and ends if that returns `false`.
fn load_files(files: &[Weak<dyn File>], pace: &mut dyn FnMut(u64, Duration) -> bool) {
    for file in files {
        let Some(Ok(metadata)) = file.upgrade().map(|file| file.get_metadata()) else { continue };
        for start in (0..metadata.length).step_by(WINDOW_LENGTH as usize) {
            // A collection may have removed the file, whose space is freed when it is closed.
            let Some(file) = file.upgrade() else { break };
            let window = start..metadata.length.min(start + WINDOW_LENGTH);
            let Some(missing_count) = file.count_uncached_pages(window.clone()) else { return };
            if missing_count == 0 {
                continue;
            }
            // Each cached page can divide a request.
            let cached_count = (WINDOW_LENGTH / PAGE_SIZE as u64).saturating_sub(missing_count);
            let (byte_count, request_count) =
                (missing_count * PAGE_SIZE as u64, missing_count.min(1 + cached_count / 2));
            let seconds = (byte_count as f64 / BYTES_PER_SECOND)
                .max(request_count as f64 / REQUESTS_PER_SECOND);
            if !pace(byte_count, Duration::from_secs_f64(seconds)) {
                return;
            }
            file.prefetch(window);
        }
    }
}

/// Returns the size of the largest store that the page cache holds with room to spare.
fn find_cache_capacity() -> Option<u64> {
    let memory = std::fs::read_to_string("/proc/meminfo").ok()?;
    let line = memory.lines().find_map(|line| line.strip_prefix("MemAvailable:"))?;
    let available_bytes = line.trim_end_matches("kB").trim().parse::<u64>().ok()? << 10;
    let limits = ["/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"]
        .into_iter()
        .filter_map(|path| std::fs::read_to_string(path).ok()?.trim().parse::<u64>().ok());
    Some(limits.map(|limit| limit / 2).fold(available_bytes / 4 * 3, u64::min))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use anabranch_store::{FileSystem, OpenMode, OsFileSystem};

    use super::*;

    #[test]
    fn only_uncached_windows_are_read() {
        const LENGTH: u64 = 16 * WINDOW_LENGTH;
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("segment");
        let file = OsFileSystem.open(&path, OpenMode::CreateNew).unwrap();
        file.write_all_at(&vec![1; LENGTH as usize], 0).and_then(|()| file.sync_data()).unwrap();
        let other = std::fs::File::open(&path).unwrap();
        rustix::fs::fadvise(&other, LENGTH / 2, None, rustix::fs::Advice::DontNeed).unwrap();
        // A file system in memory evicts nothing, and an old kernel cannot tell.
        let missing_count = file.count_uncached_pages(0..LENGTH).unwrap_or(0);
        let count_read_bytes = || {
            let mut total = 0;
            load_files(&[Arc::downgrade(&file)], &mut |byte_count, _| {
                total += byte_count;
                true
            });
            total
        };
        assert_eq!([count_read_bytes(), count_read_bytes()], [missing_count * PAGE_SIZE as u64, 0]);
    }
}
