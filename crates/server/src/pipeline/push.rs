//! A push on its way through the pipeline, and the checks that precede its merge.

use std::sync::Arc;

use anabranch_history::{Branch, History, HistoryError, PreparedMerge, Push, PushResult};
use anabranch_protocol::{BranchPath, CloneIdentity, DatabaseId, PushStatus};
use anabranch_tree::NodeStore;
use tokio::sync::OwnedSemaphorePermit;

use super::round::Reply;
use crate::admission::Reservation;
use crate::authorization::Authorization;
use crate::backlog::CheckpointBacklog;
use crate::error::{Result, ServerError};
use crate::state::{BranchLogId, State, UpgradeId};

/// A push as a client sent it.
pub(crate) struct PushRequest {
    pub path: BranchPath,
    /// The database that the request has been checked against.
    pub database_id: DatabaseId,
    pub clone: CloneIdentity,
    pub authorization: Authorization,
    pub push: Push,
    pub reservation: Reservation,
}

/// What the pipeline did with a push.
pub(crate) enum PushOutcome {
    Decided(PushStatus),
    /// Its batch needed the disk or too much work, and nothing was merged. It keeps its slot of the queue.
    Deferred(Box<PushRequest>, OwnedSemaphorePermit),
}

/// The log and the staged upgrade that a push was prepared with.
pub(crate) type PreparationBasis = (BranchLogId, Option<UpgradeId>);

pub(crate) fn get_basis(state: &State, path: &BranchPath) -> Result<PreparationBasis> {
    Ok((state.get_log(path)?.id, state.find_active_upgrade(path).map(|upgrade| upgrade.id)))
}

/// What merging a push on another thread has shown.
pub(crate) struct Rehearsal {
    pub work: u64,
    /// Present if the push merged. The pipeline adopts it if the head has not changed.
    pub result: Option<(Arc<PreparedMerge>, PreparationBasis)>,
}

pub(super) struct PushJob {
    pub request: PushRequest,
    pub rehearsal: Option<Rehearsal>,
    pub reply: Reply<PushOutcome>,
    pub permit: OwnedSemaphorePermit,
}

impl PushRequest {
    /// Returns whether a commit is stored as trees, which the client has uploaded.
    pub fn is_bulk(&self) -> bool {
        self.push.commits.iter().any(|commit| commit.list_trees().into_iter().next().is_some())
    }

    /// Returns the status or the error that keeps this push from being merged into `state`.
    pub fn find_refusal(
        &self,
        state: &State,
        history: &History,
        backlog: &CheckpointBacklog,
    ) -> Result<Option<PushStatus>> {
        let PushRequest { path, clone, .. } = self;
        self.authorization.check_revocation(state)?;
        let database = state.get_database(&path.database)?;
        if database.id != self.database_id {
            return Err(ServerError::create_unavailable("the database has just been replaced"));
        }
        let branch = &state.get_log(path)?.branch;
        if (clone.version, clone.chain_hash) != (branch.get_version(), branch.get_chain_hash()) {
            return Ok(Some(PushStatus::VersionMismatch));
        }
        backlog.require_free_memory()?;
        state.check_unfrozen(&path.database)?;
        let push_epoch =
            database.clones.get_push_epoch(history.get_nodes(), &clone.get_fence_id())?;
        Ok((clone.push_epoch < push_epoch).then_some(PushStatus::Fenced { push_epoch }))
    }
}

/// Converts the `result` of a merge that ended at `branch`.
pub(crate) fn convert_result(
    nodes: &NodeStore,
    branch: &Branch,
    result: PushResult,
) -> Result<PushStatus> {
    match result {
        PushResult::Accepted { entry_index } => {
            let entry = branch.find_entry_reference(nodes, entry_index)?;
            Ok(PushStatus::Accepted(entry.unwrap_or(branch.get_tip())))
        }
        PushResult::Conflicted(conflicts) => Ok(PushStatus::Conflicted(conflicts)),
        PushResult::Failed(HistoryError::RetiredVersion(version)) => {
            Ok(PushStatus::RetiredVersion(version))
        }
        PushResult::Failed(HistoryError::IrreproducibleMigration { version, .. }) => {
            Ok(PushStatus::IrreproducibleMigration(version))
        }
        // The clone's pull finds the commit again, and takes it out of its branch.
        PushResult::Failed(HistoryError::RepeatedCommit { .. }) => {
            Ok(PushStatus::Conflicted(Vec::new()))
        }
        PushResult::Failed(error) => Err(error.into()),
    }
}
