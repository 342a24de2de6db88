//! Verifies and repairs a lazy clone, in which most absent chunks are no damage.
//!
//! It must have its own work, its local tables, and the remote's chunks that delivering the work reads.

use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_history::Branch;
use anabranch_mirror::MissingHistory;
use anabranch_store::{ChunkHash, ChunkStore};
use anabranch_table::Snapshot;
use anabranch_tree::VisitTrees;

use super::verify::require_no_violation;
use crate::connections::ConnectionCache;
use crate::pending::list_pending_commits;
use crate::status::get_status;
use crate::storage::{
    CloneLock, CloneState, CloneStorage, Stores, Workspace, is_data_loss, register_complete_clone,
};
use crate::{Error, Result, VerifyReport};

/// Implements [`crate::Repository::verify`] for the state `state`, whose inline chunks are loaded.
pub(super) fn verify_lazy_clone(stores: &Stores, state: CloneState) -> Result<VerifyReport> {
    let own_stores = stores.with_lazy_source(None).with_empty_caches();
    let report = stores.shared.verify(&state.list_roots(), Some(&*own_stores.chunks))?;
    if let Some(first) = report.corrupt_chunks.first() {
        let count = report.corrupt_chunks.len();
        let message = format!("{count} chunk(s) are damaged; the first is {first}");
        return Err(Error::refuse(ErrorCode::Corrupt, message));
    }
    let own = Workspace::load(own_stores, state.clone())?;
    own.read_retained_inputs()?;
    own.read_claim()?;
    own.read_stopped_merge()?;
    let nodes = own.stores.get_nodes();
    for branch_state in own.read_saved_branches()?.0.values() {
        let branch: Branch = nodes.get_object(&branch_state.head)?;
        // Only the current branch keeps the end of its log, unless it has commits of its own.
        if !branch_state.tips.is_empty() {
            list_pending_commits(nodes, &branch, branch_state, branch_state.published.index)?;
        }
    }
    let mut deltas = Vec::new();
    for branch in own.list_heads()? {
        branch.visit_trees(&mut |tree| deltas.extend(tree.list_delta_references()));
    }
    own.get_working_set().visit_trees(&mut |tree| deltas.extend(tree.list_delta_references()));
    require_present(&report.missing_chunks, &deltas)?;
    let local_rows = Snapshot { tables: own.get_local_tables(), ..own.get_snapshot()? };
    let mut row_count = 0;
    for trees in local_rows.tables.values() {
        row_count += trees.rows.len();
        trees.indexes.values().chain([&trees.rows]).try_for_each(|tree| tree.validate(nodes))?;
    }
    // The parents of local rows may have to be fetched.
    let workspace = Workspace::load(stores.clone(), state)?;
    let rows = workspace.get_snapshot()?;
    let mut synced_rows = rows.clone();
    synced_rows.tables.retain(|table, _| !local_rows.tables.contains_key(table));
    require_no_violation(stores.get_nodes(), &synced_rows, &rows)?;
    Ok(VerifyReport {
        chunk_count: report.chunk_count,
        byte_count: report.byte_count,
        row_count,
        root_hash: get_status(&workspace)?.root_hash,
        is_repaired: false,
        is_partial: true,
    })
}

fn require_present(missing: &[ChunkHash], required: &[ChunkHash]) -> Result<()> {
    match required.iter().find(|hash| missing.contains(hash)) {
        Some(hash) => Err(anabranch_store::StoreError::Missing(*hash).into()),
        None => Ok(()),
    }
}

/// Implements [`crate::Repository::repair`]. It empties the cache, and fetches the remote's chunks that the
/// clone must hold.
pub(super) fn repair_lazy_clone(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    lock: &Arc<CloneLock>,
) -> Result<VerifyReport> {
    let (stores, state) = (&lock.stores, lock.load_state()?);
    let report = match verify_lazy_clone(stores, state.clone()) {
        Err(error) if is_data_loss(error.get_code()) => {
            restore_remote_chunks(connections, stores, &state).map_err(|cause| {
                // The remote cannot have what only this clone has written.
                if cause.get_code() == ErrorCode::RootExpired { error } else { cause }
            })?;
            VerifyReport { is_repaired: true, ..verify_lazy_clone(stores, state)? }
        }
        result => result?,
    };
    stores.get_lazy_source().map_or(Ok(()), |source| source.get_cache().clear())?;
    register_complete_clone(storage, lock).map(|()| report)
}

fn restore_remote_chunks(
    connections: &ConnectionCache,
    stores: &Stores,
    state: &CloneState,
) -> Result<()> {
    let (branch, stores) = (&state.branch, stores.with_empty_caches());
    let mirrors = connections.open_origin_mirrors(&stores, state, branch)?;
    mirrors.load_state(branch.published, branch.published_version, MissingHistory::default())?;
    // A chunk below a damaged one is found in the next round.
    let own_chunks = stores.with_lazy_source(None).chunks;
    while let damaged =
        stores.shared.verify(&state.list_roots(), Some(&*own_chunks))?.corrupt_chunks
        && !damaged.is_empty()
    {
        let chunks = damaged.iter().map(|hash| stores.chunks.get_chunk(hash));
        stores.shared.put_chunks(&chunks.collect::<Result<Vec<_>, _>>()?)?;
    }
    Workspace::load(stores.clone(), state.clone())?.retain_delivery_inputs(None)?;
    Ok(stores.shared.sync()?)
}
