//! A sync that follows the remote's upgrades.

use super::{SyncReport, sync_branch};
use crate::connections::ConnectionCache;
use crate::storage::CloneStorage;
use crate::upgrade::migrate_clone;
use crate::{ConflictPolicy, Error, MigrateReport, MigrationSource, Result, VersionError};

/// Implements [`crate::Repository::migrate_and_sync`]. It tries the sync first, so a clone at the
/// remote's version makes one request.
pub(crate) fn migrate_and_sync(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    remote: Option<&str>,
    policy: ConflictPolicy,
) -> Result<(MigrateReport, SyncReport)> {
    let (mut migration, mut earlier) = (MigrateReport::default(), SyncReport::default());
    let result = loop {
        let result = sync_branch(storage, connections, remote, policy);
        let error = match result.map_err(|error| earlier.take_resolution(error)) {
            Ok(report) => break Ok(report),
            Err(error) => error,
        };
        let Error::SchemaVersion(VersionError::Older { local, .. }) = error else {
            break Err(error);
        };
        match migrate_from_remote(storage, connections, remote) {
            Ok(report) if report.schema_version > local => migration.append_report(report),
            Ok(_) => break Err(error),
            Err(error) => break Err(error),
        }
    };
    let mut report = result.map_err(|error| earlier.add_resolution_to(error))?;
    report.resolved_conflict_count += earlier.resolved_conflict_count;
    report.writes.discarded.splice(..0, earlier.writes.discarded);
    migration.schema_version = storage.load_workspace()?.get_version();
    Ok((migration, report))
}

fn migrate_from_remote(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    remote: Option<&str>,
) -> Result<MigrateReport> {
    let state = storage.read_state()?;
    let remote = remote.unwrap_or(state.get_default_remote());
    let branch_name = format!("{remote}/{}", state.branch_name);
    let source = match &state.branch.upstream {
        Some(upstream) if upstream.remote != remote => MigrationSource::Branch(&branch_name),
        _ => MigrationSource::Remote,
    };
    migrate_clone(storage, connections, source, None)
}

impl MigrateReport {
    fn append_report(&mut self, later: Self) {
        self.applied.extend(later.applied);
        self.is_resumed |= later.is_resumed;
        self.dropped_row_count += later.dropped_row_count;
        self.dropped_rows.extend(later.dropped_rows);
    }
}

impl SyncReport {
    /// Adds the resolution that `error` reports, if there is one, and returns its cause.
    fn take_resolution(&mut self, error: Error) -> Error {
        let Error::AfterResolution {
            resolved_conflict_count,
            discarded_writes,
            accepted_losses,
            cause,
        } = error
        else {
            return error;
        };
        self.resolved_conflict_count += resolved_conflict_count;
        self.writes.discarded.extend(discarded_writes);
        self.writes.accepted_losses.extend(accepted_losses);
        *cause
    }

    /// Returns `cause` together with what the policy has resolved before it.
    pub(super) fn add_resolution_to(&mut self, cause: Error) -> Error {
        match self.resolved_conflict_count {
            0 => cause,
            count => Error::AfterResolution {
                resolved_conflict_count: count,
                discarded_writes: std::mem::take(&mut self.writes.discarded),
                accepted_losses: std::mem::take(&mut self.writes.accepted_losses),
                cause: cause.into(),
            },
        }
    }
}
