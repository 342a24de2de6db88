//! The requests that create, freeze and delete databases and branches.

use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, EntryReference, History, HistoryError};
use anabranch_protocol::{
    BranchId, BranchPath, DEFAULT_BRANCH, DatabaseId, validate_database_name,
};
use anabranch_tree::Direction;

use super::fence::FencedChange;
use crate::cluster_handle::ClusterHandle;
use crate::error::{Result, ServerError, check_limit};
use crate::pipeline::Round;
use crate::state::{Command, State};
use crate::state_store::StateStore;
use crate::storage::Storage;
use crate::task::run_blocking;

const MAX_DATABASE_COUNT: usize = 4096;
const MAX_BRANCH_COUNT: usize = 4096;
const MAX_BRANCH_NAME_LENGTH: usize = 255;

pub(crate) struct BranchHandler {
    pub cluster: Arc<ClusterHandle>,
    pub storage: Arc<Storage>,
    pub states: Arc<StateStore>,
}

impl BranchHandler {
    pub(super) async fn create_database(
        &self,
        attempt: &FencedChange,
        database: String,
        id: DatabaseId,
    ) -> Result<DatabaseId> {
        validate_database_name(&database)?;
        let change = move |round: &mut Round| {
            if let Some(existing) = round.state.find_database(&database)? {
                return Ok(existing.id);
            }
            add_database(round, database, id).map(|()| id)
        };
        attempt.submit_change(change).await
    }

    pub(super) async fn recover_database(
        &self,
        attempt: &FencedChange,
        database: String,
        id: DatabaseId,
    ) -> Result<()> {
        validate_database_name(&database)?;
        let change = move |round: &mut Round| {
            let state = &round.state;
            if state.find_database(&database)?.is_some() {
                return Ok(());
            }
            // Without a forced recovery, the database was deleted or awaits the restore of a backup.
            if state.recovery_count == 0 {
                return state.get_database(&database).map(drop);
            }
            let mut names = state.databases.keys().chain(state.suspended.keys());
            if let Some(name) = names.find(|name| state.find_database_id(name) == Some(id)) {
                let message = format!(
                    "database {database:?} does not exist, and {name:?} has its ID; \
                     change the URL with `anabranch remote set-url`"
                );
                return Err(ServerError::refuse(ErrorCode::NotFound, message));
            }
            add_database(round, database.clone(), id)?;
            round.execute_command(Command::MarkResumption { database })
        };
        attempt.submit_change(change).await
    }

    pub(super) async fn delete_database(
        &self,
        attempt: &FencedChange,
        database: String,
        id: DatabaseId,
    ) -> Result<()> {
        let change = move |round: &mut Round| {
            let exists = round.state.find_database_id(&database) == Some(id);
            if exists {
                round.execute_command(Command::DeleteDatabase { database })
            } else {
                Ok(())
            }
        };
        attempt.submit_change(change).await
    }

    pub(super) async fn set_frozen(
        &self,
        attempt: &FencedChange,
        database: String,
        is_frozen: bool,
    ) -> Result<()> {
        let command = Command::SetFrozen { database, is_frozen };
        attempt.submit_change(move |round| round.execute_command(command)).await
    }

    pub(super) async fn create_branch(
        self: Arc<Self>,
        attempt: FencedChange,
        earlier: Arc<State>,
        path: BranchPath,
        source: String,
        entry: EntryReference,
        (id, is_recovered): (BranchId, bool),
    ) -> Result<()> {
        validate_branch_name(&path.branch)?;
        self.cluster.get_leadership()?;
        let _guard = self.storage.get_disk().begin_write()?;
        let source_path = BranchPath { database: path.database.clone(), branch: source };
        let source = Arc::clone(self.states.get_successor(&earlier)?.get_log(&source_path)?);
        source.require_entry(self.storage.get_nodes(), &source_path, &entry)?;
        let basis = (source.id, source.branch.get_first_live_version());
        let fork = move |storage: &Storage| {
            let index = find_fork_index(&storage.history, &source.branch, entry.index)?;
            source.fork(&storage.history, index)
        };
        let log = run_blocking(&self.storage, fork).await?;
        let entry_index = log.branch.get_tip().index;

        let change = move |round: &mut Round| {
            if let Ok(existing) = round.state.get_log(&path) {
                if existing.branch.contains_entry(round.history.get_nodes(), &entry)? {
                    return Ok(());
                }
                let message = format!("the remote's {path} exists and has another history");
                return Err(ServerError::refuse(ErrorCode::Usage, message));
            }
            let branch_count = round.state.get_database(&path.database)?.branches.len();
            check_limit("branches", branch_count + 1, MAX_BRANCH_COUNT)?;
            round.state.check_unfrozen(&path.database)?;
            // Followers fork the source as it is now, which must give what was prepared.
            let source = round.state.get_log(&source_path)?;
            if (source.id, source.branch.get_first_live_version()) != basis {
                return Err(ServerError::create_unavailable("the source branch has just changed"));
            }
            round.state.insert_log(&path, log)?;
            let source = source_path.branch;
            round.add_applied(Command::CreateBranch { path: path.clone(), source, entry_index });
            if is_recovered {
                round.execute_command(Command::SetBranchId { path: path.clone(), id })?;
            }
            round.execute_command(Command::SetBranchId { path, id })
        };
        attempt.submit_change(change).await
    }

    pub(super) async fn delete_branch(
        &self,
        attempt: &FencedChange,
        path: BranchPath,
    ) -> Result<()> {
        if path.branch == DEFAULT_BRANCH {
            let message = format!("branch {DEFAULT_BRANCH:?} cannot be deleted");
            return Err(ServerError::refuse(ErrorCode::Usage, message));
        }
        let change = move |round: &mut Round| {
            round.state.check_unfrozen(&path.database)?;
            match round.state.get_log(&path) {
                Ok(_) => round.execute_command(Command::DeleteBranch { path }),
                Err(_) => Ok(()),
            }
        };
        attempt.submit_change(change).await
    }
}

/// Returns `index`, or that of the last later entry with a commit that `source` would no longer
/// accept, as after a retirement. A branch that started before that entry could never merge it.
fn find_fork_index(history: &History, source: &Branch, index: u64) -> Result<u64> {
    // No branch can start at a retired version.
    if index == 0 || source.get_version_at(index) < source.get_first_live_version() {
        return Ok(index);
    }
    for entry in
        source.read_entries(history.get_nodes(), index + 1..=u64::MAX, Direction::Backward)?
    {
        let entry = entry?;
        for accepted in &entry.commits {
            match history.require_deliverable(source, &accepted.commit) {
                Err(
                    HistoryError::RetiredVersion(_) | HistoryError::IrreproducibleMigration { .. },
                ) => {
                    return Ok(entry.get_index());
                }
                result => result?,
            }
        }
    }
    Ok(index)
}

fn validate_branch_name(name: &str) -> Result<()> {
    let is_allowed =
        |character: char| character.is_alphanumeric() || character.is_ascii_punctuation();
    if (1..=MAX_BRANCH_NAME_LENGTH).contains(&name.len()) && name.chars().all(is_allowed) {
        return Ok(());
    }
    let message = format!(
        "a branch name must be 1 to {MAX_BRANCH_NAME_LENGTH} bytes of letters, digits and punctuation"
    );
    Err(ServerError::refuse(ErrorCode::Usage, message))
}

fn add_database(round: &mut Round, database: String, id: DatabaseId) -> Result<()> {
    check_limit("databases", round.state.databases.len() + 1, MAX_DATABASE_COUNT)?;
    round.execute_command(Command::CreateDatabase { database, id })
}
