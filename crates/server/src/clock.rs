//! The wall clock. No ordering or timeout depends on it.

use std::time::{Duration, SystemTime};

/// Returns the time since the Unix epoch.
pub(crate) fn get_wall_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
