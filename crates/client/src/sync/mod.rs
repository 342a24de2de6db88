//! Exchanging commits with a remote.
//!
//! A sync is one round trip: the request has the unacknowledged commits and the last entry of the
//! store's mirror, and the reply has the push status and the entries after it. The clone's lock is held
//! throughout, so a sync is atomic for other users of the clone.

mod claim;
mod clone;
mod fetch;
mod grafts;
mod pull;
mod push;
mod upstream;

use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_history::{CommitId, Conflict, ConflictKind};
use anabranch_mirror::{Mirrors, PreparedPull, VersionRange};
use anabranch_protocol::{RemoteClient, SyncReply};
use anabranch_table::SchemaVersion;

pub use clone::CloneRequest;
pub(crate) use clone::create_clone;
pub(crate) use fetch::{fetch_entries, run_fetch_daemon};
pub use push::{PushOptions, UpgradeMode};

use self::push::PushResult;
use crate::announcement::announce_clone;
use crate::connections::ConnectionCache;
use crate::remote::{RemoteBranch, list_work_versions};
use crate::storage::{CloneStorage, Update};
use crate::{ConflictPolicy, Error, Result, VersionError};

/// How often a sync that resolves conflicts by itself pushes before it gives up on a contended row.
const MAX_PUSH_COUNT: usize = 20;

/// What a push, a pull, a sync or a fetch did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SyncReport {
    /// The commits that the remote acknowledged in this call. They are durable on a quorum.
    pub acknowledged_commits: Vec<CommitId>,
    /// The number of other clones' commits that arrived.
    pub pulled_commit_count: u64,
    /// The number of conflicts that the [`ConflictPolicy`] resolved.
    pub resolved_conflict_count: usize,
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
    /// Whether the clone has uncommitted changes, which are never pushed.
    pub has_uncommitted_changes: bool,
    /// The total length of the requests.
    pub bytes_sent: u64,
    /// The total length of the responses.
    pub bytes_received: u64,
}

/// Measures the traffic of one operation on a connection that outlives it.
pub(crate) struct Meter {
    client: Arc<RemoteClient>,
    bytes_sent: u64,
    bytes_received: u64,
}

impl Meter {
    fn start(remote: &RemoteBranch) -> Self {
        let client = Arc::clone(&remote.client);
        Self {
            bytes_sent: client.get_bytes_sent(),
            bytes_received: client.get_bytes_received(),
            client,
        }
    }

    fn finish(&self, report: SyncReport) -> SyncReport {
        SyncReport {
            bytes_sent: self.client.get_bytes_sent() - self.bytes_sent,
            bytes_received: self.client.get_bytes_received() - self.bytes_received,
            ..report
        }
    }
}

/// The entries that arrived with the status of a push.
struct PulledEntries {
    pull: PreparedPull,
    range: VersionRange,
    reply: SyncReply,
}

/// One operation of a locked clone on one remote branch.
pub(crate) struct Exchange<'a> {
    update: &'a mut Update,
    connections: &'a ConnectionCache,
    remote: RemoteBranch,
    report: SyncReport,
}

/// Implements [`crate::Repository::sync`].
pub(crate) fn sync_branch(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    remote: Option<&str>,
    policy: ConflictPolicy,
) -> Result<SyncReport> {
    Exchange::run(Update::begin(storage)?, connections, remote, |exchange| {
        skip_undeliverable_commits(|| exchange.sync(policy))
    })
}

/// Implements [`crate::Repository::push`].
pub(crate) fn push_branch(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    options: PushOptions,
) -> Result<SyncReport> {
    Exchange::run(Update::begin(storage)?, connections, options.remote, |exchange| {
        skip_undeliverable_commits(|| exchange.push_or_stop(options))
    })
}

/// Implements [`crate::Repository::pull`].
pub(crate) fn pull_branch(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    remote: Option<&str>,
    policy: ConflictPolicy,
) -> Result<SyncReport> {
    Exchange::run(Update::begin(storage)?, connections, remote, |exchange| {
        exchange.attach_upstream(upstream::Attachment::Pull)?;
        skip_undeliverable_commits(|| exchange.pull(None, policy, Vec::new()))
    })
}

impl Update {
    /// Pulls the entries before the remote's next upgrade into the workspace, without saving.
    pub(crate) fn pull_up_to_upgrade(&mut self, connections: &ConnectionCache) -> Result<()> {
        let remote = connections.get_remote_branch(self, None)?;
        if self.state.branch.upstream.as_ref() != Some(&remote.upstream) {
            return Ok(());
        }
        let mut exchange =
            Exchange { update: self, connections, remote, report: SyncReport::default() };
        match exchange.pull(None, ConflictPolicy::Stop, Vec::new()) {
            Err(Error::SchemaVersion(VersionError::Older { .. })) => Ok(()),
            result => result,
        }
    }
}

impl Exchange<'_> {
    /// Runs `operation` and saves what it achieved, even if it then failed.
    pub(crate) fn run(
        mut update: Update,
        connections: &ConnectionCache,
        remote: Option<&str>,
        operation: impl FnOnce(&mut Exchange) -> Result<()>,
    ) -> Result<SyncReport> {
        let remote = connections.get_remote_branch(&update, remote)?;
        let meter = Meter::start(&remote);
        let mut exchange =
            Exchange { update: &mut update, connections, remote, report: SyncReport::default() };
        let result = operation(&mut exchange);
        let Exchange { remote, mut report, .. } = exchange;
        remote.record_contact(&mut update);
        report.has_uncommitted_changes = update.get_working_set().is_dirty();
        let has_delivered_old_work = remote.identity.is_some_and(|identity| {
            !identity.work_versions.is_empty()
                && list_work_versions(&update).is_ok_and(|it| it != identity.work_versions)
        });
        let storage = update.storage.clone();
        // This error comes first: a claim whose discard is not saved is still in doubt.
        update.finish()?;
        if has_delivered_old_work {
            announce_clone(&storage, connections);
        }
        result.map(|()| meter.finish(report))
    }

    fn sync(&mut self, policy: ConflictPolicy) -> Result<()> {
        for push_count in 1..=MAX_PUSH_COUNT {
            let policy = if push_count < MAX_PUSH_COUNT { policy } else { ConflictPolicy::Stop };
            match self.push(PushOptions::default(), true)? {
                PushResult::Accepted(Some(pulled))
                    if pulled.reply.chain.len() > self.update.get_head().get_chain().len() =>
                {
                    return self.pull_older_version(pulled);
                }
                PushResult::Accepted(pulled) => return self.pull(pulled, policy, Vec::new()),
                PushResult::Conflicted(refusals) => {
                    self.pull(None, policy, select_open_refusals(refusals))?
                }
                PushResult::Undeliverable => self.pull(None, policy, Vec::new())?,
            }
        }
        Err(create_repeated_refusal_error())
    }

    /// Pulls up to the remote's upgrade, and fails with a version error. A conflict is left to the
    /// sync after `migrate`, because a commit that follows the upgrade may have ended it.
    fn pull_older_version(&mut self, pulled: Box<PulledEntries>) -> Result<()> {
        let version_error = self.create_version_error(&pulled.reply.chain);
        let stopped_merge = self.update.state.stopped_merge.clone();
        match self.pull(Some(pulled), ConflictPolicy::Stop, Vec::new()) {
            Err(Error::Conflict { .. }) => {
                self.update.state.stopped_merge = stopped_merge;
                Err(version_error)
            }
            result => result,
        }
    }

    /// Pushes, and pulls only after a refusal, to record its conflicts or to remove its cause.
    fn push_or_stop(&mut self, options: PushOptions) -> Result<()> {
        for _ in 0..MAX_PUSH_COUNT {
            let refusals = match self.push(options, false)? {
                PushResult::Accepted(_) => return Ok(()),
                PushResult::Conflicted(refusals) => select_open_refusals(refusals),
                PushResult::Undeliverable => Vec::new(),
            };
            self.pull(None, ConflictPolicy::Stop, refusals)?;
        }
        Err(create_repeated_refusal_error())
    }

    fn open_mirrors(&mut self) -> Result<Mirrors> {
        self.remote.open_mirrors(&self.update.stores)
    }
}

fn create_repeated_refusal_error() -> Error {
    let message =
        format!("the remote refused {MAX_PUSH_COUNT} pushes that had merged after a pull");
    Error::refuse(ErrorCode::Unavailable, message)
}

/// Runs `operation`. If that has moved commits to a branch, it runs again for the other commits. The
/// first error is still the result, because no later command repeats it.
fn skip_undeliverable_commits(mut operation: impl FnMut() -> Result<()>) -> Result<()> {
    operation().inspect_err(|error| {
        if let Error::SchemaVersion(VersionError::Undeliverable { .. }) = error {
            operation().ok();
        }
    })
}

/// Leaves out the key collisions, which the pull resolves by itself, and the consequences of late
/// commits, which it finds again together with their causes.
fn select_open_refusals(mut refusals: Vec<Conflict>) -> Vec<Conflict> {
    refusals.retain(|it| it.kind != ConflictKind::KeyCollision && it.consequences.is_empty());
    refusals
}
