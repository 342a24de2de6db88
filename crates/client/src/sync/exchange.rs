//! One operation of a clone on a remote branch, and its use of the clone's lock.
//!
//! The lock is released for each call to the remote. Other processes then see a state that a crash
//! at that point would also leave, so they need not know of the operation. When it has the lock
//! again, the operation continues only if the branch has at most gained commits. Otherwise it
//! records what the remote acknowledged and starts again. See `journal/decisions/unlocked-sync.md`.

use std::collections::BTreeSet;

use anabranch_base::ErrorCode;
use anabranch_history::{CommitId, EntryReference};
use anabranch_table::{ChainHash, SchemaVersion};
use itertools::Itertools;

use super::other_remotes::{FormerBranch, restore_upstream};
use super::report::{Meter, SyncReport};
use crate::announcement::announce_clone;
use crate::connections::ConnectionCache;
use crate::remote::{RemoteBranch, create_identity, list_work_versions};
use crate::storage::{CloneState, Stores, Update, Workspace};
use crate::{Error, Result};

/// After this many restarts an operation keeps the lock, so that other processes cannot starve it.
/// The remote has answered each of those attempts.
const MAX_RESTART_COUNT: u32 = 4;

/// Why a step ends its operation.
pub(super) enum Interruption {
    /// Another process has changed the branch, so what the operation has read of it is invalid.
    Restart,
    Failure(Error),
}

impl<E: Into<Error>> From<E> for Interruption {
    fn from(error: E) -> Self {
        Self::Failure(error.into())
    }
}

/// The result of a part of an operation that may release the lock.
pub(super) type StepResult<T> = Result<T, Interruption>;

/// What an operation does with the clone's lock while it waits for the remote.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LockPolicy {
    Release,
    /// The operation is a part of an atomic change of the clone.
    Keep,
}

/// One operation on one remote branch. The clone is locked except in [`Exchange::run_unlocked`].
pub(super) struct Exchange<'a> {
    pub update: &'a mut Update,
    pub connections: &'a ConnectionCache,
    pub remote: RemoteBranch,
    pub report: SyncReport,
    pub former_branch: Option<FormerBranch>,
    /// Whether the operation has found the database empty, and so publishes all of its migrations.
    pub is_first_push: bool,
    pub lock_policy: LockPolicy,
    restart_count: u32,
    /// The work versions in the last request.
    sent_work_versions: BTreeSet<SchemaVersion>,
    /// Whether another process has changed the clone during the operation.
    pub has_seen_change: bool,
    /// The commits that the remote has made for the clone's policy, and that no pull has brought yet.
    pub unpulled_resolution_count: u64,
    /// The commits of the remote's resolutions that `report` has.
    pub reported_resolutions: BTreeSet<CommitId>,
    /// The commits that the clone has made for the policy of this operation.
    pub own_resolutions: BTreeSet<CommitId>,
    /// Whether the caller shows the report, so that it can have the resolutions of earlier pushes.
    pub is_reported: bool,
}

impl<'a> Exchange<'a> {
    pub fn new(
        update: &'a mut Update,
        connections: &'a ConnectionCache,
        remote: Option<&str>,
        lock_policy: LockPolicy,
    ) -> Result<Self> {
        let remote = connections.get_remote_branch(update, remote)?;
        Ok(Self {
            update,
            connections,
            sent_work_versions: get_work_versions(&remote),
            remote,
            report: SyncReport::default(),
            former_branch: None,
            is_first_push: false,
            lock_policy,
            restart_count: 0,
            has_seen_change: false,
            unpulled_resolution_count: 0,
            reported_resolutions: BTreeSet::new(),
            own_resolutions: BTreeSet::new(),
            is_reported: false,
        })
    }

    /// Runs `operation` and saves what it achieved, even if it then failed.
    pub fn run_operation(
        mut update: Update,
        connections: &ConnectionCache,
        remote: Option<&str>,
        lock_policy: LockPolicy,
        operation: impl FnOnce(&mut Exchange) -> Result<()>,
    ) -> Result<SyncReport> {
        let _permit = update.stores.permit_rebuilds();
        let mut exchange = Exchange::new(&mut update, connections, remote, lock_policy)?;
        let meter = Meter::start(&exchange.remote);
        let result = operation(&mut exchange);
        let Exchange { remote, mut report, former_branch, sent_work_versions, .. } = exchange;
        remote.record_contact(&mut update);
        let restored =
            former_branch.map_or(Ok(()), |it| restore_upstream(&mut update, &remote.upstream, it));
        report.has_uncommitted_changes = update.get_working_set().is_dirty();
        report.acknowledged_commits = report.acknowledged_commits.into_iter().unique().collect();
        let has_other_work = list_work_versions(&update).is_ok_and(|it| it != sent_work_versions);
        let storage = update.storage.clone();
        // This error comes first: a claim whose discard is not saved is still in doubt.
        update.finish()?;
        if has_other_work {
            announce_clone(&storage, connections);
        }
        result.and(restored).map(|()| meter.finish(report))
    }

    /// Runs `steps` until no other process interrupts them.
    pub fn run_with_restarts(
        &mut self,
        mut steps: impl FnMut(&mut Self) -> StepResult<()>,
    ) -> Result<()> {
        loop {
            match steps(self) {
                Ok(()) => return Ok(()),
                Err(Interruption::Failure(error)) => return Err(error),
                Err(Interruption::Restart) => self.restart_count += 1,
            }
            let (name, current_name) = (self.remote.get_name(), &self.update.state.branch_name);
            if name != current_name {
                return Err(Error::refuse_with_hint(
                    ErrorCode::Cancelled,
                    format!(
                        "another process switched from the branch {name:?} to {current_name:?}; \
                         the remote acknowledged {} commit(s) before that",
                        self.report.acknowledged_commits.len()
                    ),
                    format!("run `anabranch switch {name}`, then repeat the command"),
                ));
            }
            if self.is_url_outdated() {
                let remote = self.remote.upstream.remote.clone();
                self.remote = self.connections.get_remote_branch(self.update, Some(&remote))?;
            }
            if self.restart_count >= MAX_RESTART_COUNT {
                self.lock_policy = LockPolicy::Keep;
            }
        }
    }

    /// Returns whether another process has given the remote a new URL. What the old one has
    /// answered then says nothing about the clone's remote.
    pub fn is_url_outdated(&self) -> bool {
        let config = self.update.state.remotes.get(&self.remote.upstream.remote);
        !config.is_some_and(|config| self.remote.has_url_of(config))
    }

    /// Saves the clone, and runs `call` without its lock and its write guards. Also returns whether
    /// the operation must restart. With [`LockPolicy::Keep`], this only runs `call`.
    pub fn run_unlocked<T>(
        &mut self,
        call: impl FnOnce(&mut RemoteBranch, &Stores) -> T,
    ) -> Result<(T, bool)> {
        let (stores, remote) = (self.update.stores.clone(), &mut self.remote);
        self.sent_work_versions = get_work_versions(remote);
        if self.lock_policy == LockPolicy::Keep {
            return Ok((call(remote, &stores), false));
        }
        if self.update.has_unsaved_changes()? {
            self.update.save()?;
        }
        let released = ReleasedState::from_workspace(self.update);
        let value = self.update.run_unlocked(|| call(remote, &stores))?;
        if self.update.state == released.state {
            return Ok((value, false));
        }
        self.has_seen_change = true;
        self.update.state.record_unreported_pushes();
        self.remote.identity = Some(create_identity(self.update, &self.remote.upstream.remote)?);
        Ok((value, self.is_url_outdated() || !released.is_extended_by(self.update)))
    }

    /// Like [`Exchange::run_unlocked`], for a call whose result the clone need not record.
    pub fn call_remote<T>(
        &mut self,
        call: impl FnOnce(&mut RemoteBranch, &Stores) -> Result<T>,
    ) -> StepResult<T> {
        match self.run_unlocked(call)? {
            (result, true) if result.is_ok() || self.is_url_outdated() => {
                Err(Interruption::Restart)
            }
            (result, _) => Ok(result?),
        }
    }
}

fn get_work_versions(remote: &RemoteBranch) -> BTreeSet<SchemaVersion> {
    remote.identity.as_ref().map(|identity| identity.work_versions.clone()).unwrap_or_default()
}

/// The clone when its lock was released.
struct ReleasedState {
    state: CloneState,
    tip: EntryReference,
    chain_hash: ChainHash,
}

impl ReleasedState {
    fn from_workspace(workspace: &Workspace) -> Self {
        let (state, head) = (workspace.state.clone(), workspace.get_head());
        Self { state, tip: head.get_tip(), chain_hash: head.get_chain_hash() }
    }

    /// Returns whether the branch of `workspace` differs at most by later commits and by
    /// uncommitted changes. Each earlier commit then has the same position and the same status.
    fn is_extended_by(&self, workspace: &Workspace) -> bool {
        let (old, new, head) = (&self.state, &workspace.state, workspace.get_head());
        (old.id, old.mode, &old.branch_name) == (new.id, new.mode, &new.branch_name)
            && old.branch.upstream == new.branch.upstream
            && old.branch.published == new.branch.published
            && old.branch.progress == new.branch.progress
            && old.remotes.len() == new.remotes.len()
            && old.delivery.is_continued_by(&new.delivery)
            && old.stopped_merge == new.stopped_merge
            && self.chain_hash == head.get_chain_hash()
            // After an error, the restart reads the log again and reports it.
            && head.contains_entry(workspace.stores.get_nodes(), &self.tip).unwrap_or(false)
    }
}
