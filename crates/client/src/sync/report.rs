//! The result of an exchange with a remote.

use std::collections::HashSet;
use std::sync::Arc;

use anabranch_history::CommitId;
use anabranch_protocol::RemoteClient;
use anabranch_table::SchemaVersion;

use crate::outcomes::Outcome;
use crate::remote::RemoteBranch;
use crate::storage::Update;
use crate::{OutcomeId, Reservation, Result, SettledClaim, SettledScript, WriteListing};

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
    /// The scripts for the remote whose own calls have not delivered their outcomes.
    pub settled_scripts: Vec<SettledScript>,
    /// The claims whose own calls have not delivered their outcomes. If the newest one was discarded, the
    /// call fails instead.
    pub settled_claims: Vec<SettledClaim>,
    /// The ID of each claim, script, resolution and list of dropped rows that this call reports.
    pub outcome_ids: Vec<OutcomeId>,
    /// Whether the clone has uncommitted changes, which are never pushed.
    pub has_uncommitted_changes: bool,
    /// The total length of the requests.
    pub bytes_sent: u64,
    /// The total length of the responses.
    pub bytes_received: u64,
    /// The records of `writes`, until they are delivered.
    pub(crate) resolution_reservations: Vec<Reservation>,
    /// The records of the other outcomes, which no error lists.
    pub(crate) other_reservations: Vec<Reservation>,
}

impl SyncReport {
    /// Adds a new resolution, and its record to the unsaved state of `update`.
    pub(super) fn record_resolution(
        &mut self,
        update: &mut Update,
        conflict_count: usize,
        writes: WriteListing,
    ) -> Result<()> {
        self.add_resolution(conflict_count, writes.clone());
        self.resolution_reservations.extend(update.record_resolution(conflict_count, writes)?);
        Ok(())
    }

    /// Adds the `rows` that a push has dropped, and their record to the unsaved state of `update`.
    pub(super) fn record_dropped_rows(
        &mut self,
        update: &mut Update,
        rows: &[String],
    ) -> Result<()> {
        if !rows.is_empty() {
            self.dropped_rows.extend_from_slice(rows);
            let reservation = update.record_own_outcome(Outcome::DroppedRows(rows.to_vec()))?;
            self.other_reservations.push(reservation);
        }
        Ok(())
    }

    /// Adds a resolution. It can discard a write again that an earlier one has discarded.
    pub(crate) fn add_resolution(&mut self, conflict_count: usize, mut writes: WriteListing) {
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
