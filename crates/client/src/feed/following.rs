//! Keeps a clone pulled.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anabranch_base::ErrorCode;

use super::wait_for_commit;
use crate::connections::ConnectionCache;
use crate::storage::CloneStorage;
use crate::sync::pull_without_report;
use crate::upgrade::migrate_clone;
use crate::{Error, MigrationSource, Result, VersionError, Warning};

/// How often the stop flag is read while the remote has nothing new, and the pause after a failure.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The least time between the starts of two pulls. Each takes the clone's lock and syncs the disk.
const MIN_PULL_INTERVAL: Duration = Duration::from_millis(20);

/// The settings of [`crate::Repository::keep_pulled`].
#[derive(Clone, Copy, Debug, Default)]
pub struct FollowOptions<'a> {
    /// The remote, or else the default one.
    pub remote: Option<&'a str>,
    /// Whether to apply the migrations that the remote publishes.
    pub should_migrate: bool,
}

/// Implements [`crate::Repository::keep_pulled`].
pub(crate) fn keep_pulled(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    options: FollowOptions,
    should_stop: &AtomicBool,
) {
    let mut last_code: Option<ErrorCode> = None;
    while !should_stop.load(Ordering::Relaxed) {
        match pull_new_commits(storage, connections, options) {
            Ok(()) => last_code = None,
            Err(error) => {
                if last_code.replace(error.get_code()) != Some(error.get_code())
                    && let Some(warn) = &storage.get_options().warnings
                {
                    let hint =
                        error.get_hint().filter(|_| error.get_code() != ErrorCode::Unavailable);
                    let hint = hint.map(|hint| format!("; {hint}")).unwrap_or_default();
                    warn(&Warning::PullFailed(format!("{error}{hint}")));
                }
                std::thread::sleep(POLL_INTERVAL);
            }
        }
    }
}

/// Fails if a stopped merge waits for its user, whose choices a pull would replace.
fn pull_new_commits(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    options: FollowOptions,
) -> Result<()> {
    if !wait_for_commit(storage, connections, options.remote, POLL_INTERVAL)? {
        return Ok(());
    }
    let workspace = storage.load_workspace()?;
    if workspace.read_stopped_merge()?.is_some_and(|it| !it.is_outdated_pull(&workspace)) {
        return Err(Error::refuse_with_hint(
            ErrorCode::Conflict,
            "the clone has a merge that has stopped at conflicts",
            "finish it with `anabranch resolve`, or run `anabranch merge --abort`",
        ));
    }
    drop(workspace);
    let start_time = Instant::now();
    match pull_without_report(storage, connections, options.remote) {
        Err(Error::SchemaVersion(VersionError::Older { .. })) if options.should_migrate => {
            migrate_clone(storage, connections, MigrationSource::Remote, None)?;
        }
        result => drop(result?),
    }
    std::thread::sleep(MIN_PULL_INTERVAL.saturating_sub(start_time.elapsed()));
    Ok(())
}
