//! Downloads of whole trees: clones and backups.

use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_history::HistoryError;
use anabranch_protocol::{BackupLease, BranchLease, BranchPath};
use anabranch_table::SchemaVersion;

use crate::error::{Result, ServerError};
use crate::state::State;
use crate::state_store::StateStore;
use crate::status::StatusReporter;
use crate::storage::{LeasePurpose, Storage};
use crate::task::run_blocking;

pub(crate) struct DownloadHandler {
    pub storage: Arc<Storage>,
    pub states: Arc<StateStore>,
    pub reporter: Arc<StatusReporter>,
    /// Held while a branch is rewound for a download.
    pub rewind_lock: tokio::sync::Mutex<()>,
}

impl DownloadHandler {
    pub(super) async fn lease_branch(
        self: &Arc<Self>,
        state: Arc<State>,
        path: BranchPath,
        version: Option<SchemaVersion>,
        oldest_version: Option<SchemaVersion>,
    ) -> Result<BranchLease> {
        // Rewinding to an older version is slow, and all who wait for it can share one result.
        let _lock = match version {
            Some(_) => Some(self.rewind_lock.lock().await),
            None => None,
        };
        run_blocking(self, move |handler| {
            handler.persist_branch(&state, &path, version, oldest_version)
        })
        .await
    }

    fn persist_branch(
        &self,
        earlier: &State,
        path: &BranchPath,
        version: Option<SchemaVersion>,
        oldest_version: Option<SchemaVersion>,
    ) -> Result<BranchLease> {
        let _guard = self.storage.get_disk().begin_write()?;
        let state = self.states.get_successor(earlier)?;
        let (database_id, log) = (state.get_database(&path.database)?.id, state.get_log(path)?);
        let newest_version = log.branch.get_version();
        let version = version.unwrap_or(newest_version);
        if version > newest_version {
            let message = format!(
                "the remote is at schema version {newest_version} and has no version {version}"
            );
            return Err(ServerError::refuse(ErrorCode::SchemaVersion, message));
        }
        if version < log.branch.get_first_live_version() {
            return Err(HistoryError::RetiredVersion(version).into());
        }
        let oldest =
            oldest_version.unwrap_or(version).clamp(log.branch.get_first_live_version(), version);
        let entry_index = log.branch.get_version_end(version);
        // A state that was leased before a retirement claims that the retired version is live.
        let leased =
            self.storage.leases.renew_branch(log.id, entry_index, oldest).filter(|(_, branch)| {
                branch.get_first_live_version() == log.branch.get_first_live_version()
            });
        let (lease, branch) = match leased {
            Some(leased) => leased,
            None => {
                let mut branch = log.branch.clone();
                branch.release_versions_below(oldest);
                if version < newest_version {
                    branch = self.storage.history.rewind(&branch, entry_index)?;
                }
                branch.release_log();
                let roots = self.storage.persist_trees(&branch)?;
                let branch = branch.to_stored()?;
                let purpose = LeasePurpose::Branch(log.id, Box::new(branch.clone()));
                (self.storage.leases.grant(purpose, roots), branch)
            }
        };
        Ok(BranchLease { database_id, branch, newest_version, lease })
    }

    pub(super) fn lease_backup(&self, earlier: &State, database: &str) -> Result<BackupLease> {
        let _guard = self.storage.get_disk().begin_write()?;
        let state = self.states.get_successor(earlier)?;
        let root = state
            .get_database(database)?
            .persist(self.storage.get_nodes(), &mut Default::default())?;
        let purpose = LeasePurpose::Backup(state.get_database(database)?.id);
        let lease = self.storage.leases.grant(purpose, vec![root]);
        Ok(BackupLease {
            root,
            status: self.reporter.get_database_status(&state, database)?,
            lease,
        })
    }
}
