//! The result of an exchange with a remote.

use std::collections::HashSet;
use std::sync::Arc;

use anabranch_history::CommitId;
use anabranch_protocol::RemoteClient;
use anabranch_table::SchemaVersion;

use crate::remote::RemoteBranch;
use crate::{SettledScript, WriteListing};

/// What a push, a pull, a sync or a fetch did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SyncReport {
    /// The commits that the remote acknowledged in this call. They are durable on a quorum.
    pub acknowledged_commits: Vec<CommitId>,
    /// The number of other clones' commits that arrived.
    pub pulled_commit_count: u64,
    /// The number of conflicts that the [`ConflictPolicy`] resolved.
    pub resolved_conflict_count: usize,
    /// The writes that the policy has discarded and kept.
    pub writes: WriteListing,
    /// Descriptions of the first rows that `ON DUPLICATE COLLAPSE` dropped while the remote accepted
    /// the clone's late commits.
    pub dropped_rows: Vec<String>,
    /// The versions that the remote switched to.
    pub upgraded_versions: Vec<SchemaVersion>,
    /// The version that the remote built without switching to it.
    pub staged_version: Option<SchemaVersion>,
    /// Set if a recovery found that the clone's log does not reach back to the remote's. The commits in
    /// between need another clone, and this new branch keeps the rows that the clone had.
    pub recovery_branch: Option<String>,
    /// The scripts for the remote that were in doubt before this sync.
    pub settled_scripts: Vec<SettledScript>,
    /// Whether the clone has uncommitted changes, which are never pushed.
    pub has_uncommitted_changes: bool,
    /// The total length of the requests.
    pub bytes_sent: u64,
    /// The total length of the responses.
    pub bytes_received: u64,
}

impl SyncReport {
    /// Adds a resolution. It can discard a write again that an earlier one has discarded.
    pub(super) fn add_resolution(&mut self, conflict_count: usize, mut writes: WriteListing) {
        let listed: HashSet<_> = self.writes.discarded.iter().map(ToString::to_string).collect();
        writes.discarded.retain(|it| listed.is_empty() || !listed.contains(&it.to_string()));
        self.resolved_conflict_count += conflict_count;
        self.writes.append_listing(writes);
    }
}

/// Measures the traffic of one operation on a connection that outlives it.
pub(super) struct Meter {
    client: Arc<RemoteClient>,
    bytes_sent: u64,
    bytes_received: u64,
}

impl Meter {
    pub fn start(remote: &RemoteBranch) -> Self {
        let client = Arc::clone(&remote.client);
        Self {
            bytes_sent: client.get_bytes_sent(),
            bytes_received: client.get_bytes_received(),
            client,
        }
    }

    pub fn finish(&self, report: SyncReport) -> SyncReport {
        SyncReport {
            bytes_sent: self.client.get_bytes_sent() - self.bytes_sent,
            bytes_received: self.client.get_bytes_received() - self.bytes_received,
            ..report
        }
    }
}
