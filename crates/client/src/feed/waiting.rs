//! A pull that waits for a commit.

use std::time::{Duration, Instant};

use anabranch_protocol::{FeedRequest, FeedSelection};

use crate::connections::ConnectionCache;
use crate::storage::CloneStorage;
use crate::sync::pull_branch;
use crate::{ConflictPolicy, Result, SyncReport};

/// Implements [`crate::Repository::pull_with_wait`].
pub(crate) fn pull_after_waiting(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    remote: Option<&str>,
    policy: ConflictPolicy,
    timeout: Duration,
) -> Result<SyncReport> {
    let start_time = Instant::now();
    let pull = || pull_branch(storage, connections, remote, policy);
    let first_report = pull()?;
    if first_report.pulled_commit_count > 0 || !first_report.outcome_ids.is_empty() {
        return Ok(first_report);
    }
    let remaining = timeout.saturating_sub(start_time.elapsed());
    if !wait_for_commit(storage, connections, remote, remaining)? {
        return Ok(first_report);
    }
    let mut report = pull()?;
    report.acknowledged_commits.splice(..0, first_report.acknowledged_commits);
    report.bytes_sent += first_report.bytes_sent;
    report.bytes_received += first_report.bytes_received;
    Ok(report)
}

/// Implements [`crate::Repository::wait_for_commit`].
pub(crate) fn wait_for_commit(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    remote: Option<&str>,
    timeout: Duration,
) -> Result<bool> {
    let start_time = Instant::now();
    let workspace = storage.load_workspace()?;
    let remote = connections.get_remote_branch(&workspace, remote)?;
    let branch = &workspace.state.branch;
    let (mut cursor, version) = (branch.published.into(), branch.published_version);
    drop(workspace);
    let client = connections.get_waiting_client(remote.client.get_url())?;
    loop {
        let request = FeedRequest {
            database_id: remote.database_id,
            cursor: Some(cursor),
            selection: FeedSelection::CommitsWithoutChanges,
            table: None,
            known_version: Some(version),
            max_wait: timeout.saturating_sub(start_time.elapsed()),
        };
        let page = client.read_feed(remote.get_name(), request)?;
        if page.version != version || page.commits.iter().any(|commit| !commit.info.is_part) {
            return Ok(true);
        }
        if page.is_at_end && page.commits.is_empty() && start_time.elapsed() >= timeout {
            return Ok(false);
        }
        cursor = page.cursor;
    }
}
