//! A summary of the clone, computed without the network. Only the root hash of a lazy clone's own
//! work can need it.

use std::path::PathBuf;

use anabranch_history::CommitId;
use anabranch_table::{ChainHash, RootHash, SchemaVersion};

use crate::Result;
use crate::storage::Workspace;

/// The state of a clone. `Status<()>` lacks the root hash.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status<H = RootHash> {
    /// The clone's name.
    pub name: String,
    /// The current branch.
    pub branch: String,
    /// The schema version of the current branch.
    pub schema_version: SchemaVersion,
    /// The hash of its migration chain.
    pub schema_hash: ChainHash,
    /// The hash of the schema and of the synced rows, uncommitted changes included.
    pub root_hash: H,
    /// Whether there are uncommitted changes.
    pub is_dirty: bool,
    /// The tables that have uncommitted changes.
    pub changed_tables: Vec<String>,
    /// The number of commits on the branch.
    pub commit_count: u64,
    /// The number of commits that the remote has not acknowledged, a claim in doubt included.
    pub unpushed_commit_count: u64,
    /// The number of conflicts of a stopped merge.
    pub conflict_count: usize,
    /// The remote branch's schema version at the last contact.
    pub remote_schema_version: Option<SchemaVersion>,
    /// A claim whose outcome the next sync settles.
    pub claim_in_doubt: Option<CommitId>,
    /// Whether a request for the remote to run scripts is running or in doubt.
    pub has_request_in_doubt: bool,
    /// The version of a migration that is running or was interrupted.
    pub migrating_to: Option<SchemaVersion>,
    /// The shared store, if the clone uses one.
    pub store_directory: Option<PathBuf>,
    /// Whether the clone fetches rows when it reads them.
    pub is_lazy: bool,
    /// Whether the remote keeps no record of the clone.
    pub is_ephemeral: bool,
}

/// Implements [`crate::Repository::get_status`].
pub(crate) fn get_status(workspace: &Workspace) -> Result<Status> {
    let root_hash = match workspace.get_working_set().tables.is_empty() {
        true => workspace.get_history().find_root_hash(workspace.get_clean_branch())?,
        false => workspace.get_snapshot()?.compute_root_hash(workspace.stores.get_nodes())?,
    };
    build_status(workspace, root_hash)
}

pub(crate) fn build_status<H>(workspace: &Workspace, root_hash: H) -> Result<Status<H>> {
    let (state, head) = (&workspace.state, workspace.get_head());
    let mut changed_tables = Vec::new();
    if workspace.has_rows_or_changes() {
        let (snapshot, committed) =
            (workspace.get_snapshot()?, workspace.get_history().get_head(head)?);
        let changed = snapshot.list_changed_tables(workspace.stores.get_nodes(), &committed)?;
        changed_tables.extend(changed.iter().map(|table| table.name.clone()));
    }
    let claim_in_doubt = workspace.read_claim()?.map(|claim| claim.commit.id());
    let unpushed_count =
        head.get_commit_count().saturating_sub(state.branch.progress.pushed_commit_count);
    Ok(Status {
        name: state.name.clone(),
        branch: state.branch_name.clone(),
        schema_version: head.get_version(),
        schema_hash: head.get_chain_hash(),
        root_hash,
        is_dirty: workspace.get_working_set().is_dirty(),
        changed_tables,
        commit_count: head.get_commit_count(),
        unpushed_commit_count: unpushed_count + u64::from(claim_in_doubt.is_some()),
        conflict_count: workspace.read_stopped_merge()?.map_or(0, |merge| merge.reports.len()),
        remote_schema_version: state
            .branch
            .upstream
            .as_ref()
            .map(|_| state.branch.progress.upstream_version),
        claim_in_doubt,
        has_request_in_doubt: workspace.state.delivery.request_in_doubt.is_some(),
        migrating_to: state.migration.as_ref().map(|marker| marker.version),
        store_directory: state.store_directory.clone(),
        is_lazy: state.mode.is_lazy,
        is_ephemeral: state.mode.is_ephemeral,
    })
}
