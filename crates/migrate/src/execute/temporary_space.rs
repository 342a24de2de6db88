//! Stops a query before SQLite's temporary files fill their disk, which other writers may need.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anabranch_base::ErrorCode;
use anabranch_sql::SqlError;
use anabranch_store::{FileSystem, OsFileSystem};

/// The free space that a query leaves, if it has used at least [`MIN_USED_BYTES`]. On a small disk it
/// leaves only a tenth of what was free.
const RESERVE_BYTES: u64 = 256 << 20;
const MIN_USED_BYTES: u64 = 32 << 20;
const CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Watches the free space during one query. A short query never reads it.
pub(super) struct TemporarySpace {
    last_check_time: Instant,
    max_free_bytes: u64,
    /// Set once the query must stop.
    pub error: Option<SqlError>,
}

impl TemporarySpace {
    pub fn new() -> Self {
        Self { last_check_time: Instant::now(), max_free_bytes: 0, error: None }
    }

    /// Returns whether the query must stop.
    pub fn is_exhausted(&mut self) -> bool {
        if self.last_check_time.elapsed() >= CHECK_INTERVAL {
            self.last_check_time = Instant::now();
            let directory = find_temporary_directory();
            if let Some(free_bytes) = OsFileSystem.get_free_bytes(&directory)
                && self.record_free_bytes(free_bytes)
            {
                let message = format!(
                    "the temporary files of a query have left only {} MiB free in {}; free some space, \
                     or set SQLITE_TMPDIR to a larger disk",
                    free_bytes >> 20,
                    directory.display()
                );
                self.error = Some(SqlError::Sqlite { code: ErrorCode::DiskFull, message });
            }
        }
        self.error.is_some()
    }

    /// Returns whether the free space has fallen into the reserve during the query.
    fn record_free_bytes(&mut self, free_bytes: u64) -> bool {
        self.max_free_bytes = self.max_free_bytes.max(free_bytes);
        free_bytes < RESERVE_BYTES.min(self.max_free_bytes / 10)
            && self.max_free_bytes - free_bytes >= MIN_USED_BYTES
    }
}

/// Returns the first directory that exists among those in which SQLite tries to create its files.
fn find_temporary_directory() -> PathBuf {
    let variables = ["SQLITE_TMPDIR", "TMPDIR"].into_iter().filter_map(std::env::var_os);
    let defaults = ["/var/tmp", "/usr/tmp", "/tmp"].map(PathBuf::from);
    let mut directories = variables.map(PathBuf::from).chain(defaults);
    directories.find(|directory| directory.is_dir()).unwrap_or_else(|| ".".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_query_that_uses_up_the_space_is_stopped() {
        let list_decisions = |free_mib: [u64; 3]| {
            let mut space = TemporarySpace::new();
            free_mib.map(|mib| space.record_free_bytes(mib << 20))
        };
        assert_eq!(list_decisions([9000, 300, 250]), [false, false, true]);
        assert_eq!(list_decisions([256, 60, 20]), [false, false, true]);
        assert_eq!(list_decisions([10, 10, 0]), [false; 3]);
    }
}
