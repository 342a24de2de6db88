//! Checks the chunks, rows, indexes and constraints of a clone.

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, HistoryError};
use anabranch_store::StateFile;
use anabranch_table::{RootHash, Snapshot};
use anabranch_tree::NodeStore;

use crate::sql::find_first_violation;
use crate::storage::{
    CloneStorage, MissingChunkPolicy, Stores, Workspace, load_state, try_register_clone,
};
use crate::{Error, Result};

/// What a verification covered.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifyReport {
    /// The number of chunks whose hashes were checked.
    pub chunk_count: u64,
    /// Their total size.
    pub byte_count: u64,
    /// The number of rows that were checked against their indexes and constraints.
    pub row_count: u64,
    /// The root hash of the working set.
    pub root_hash: RootHash,
    /// Whether damaged or missing data was restored first.
    pub is_repaired: bool,
    /// Whether the clone is lazy. Only its stored chunks, its own work and its local tables were then checked.
    pub is_partial: bool,
}

/// Implements [`crate::Repository::verify`].
pub(crate) fn verify_clone(storage: &CloneStorage) -> Result<VerifyReport> {
    try_register_clone(storage, MissingChunkPolicy::Download)?;
    verify_stores(&storage.get_stores(), storage.get_state_file())
}

pub(super) fn verify_stores(stores: &Stores, state_file: &StateFile) -> Result<VerifyReport> {
    let stores = stores.get_current_view();
    let _guards = stores.begin_write()?;
    let state = load_state(&stores, &state_file.read()?)?;
    if state.mode.is_lazy {
        return super::lazy_verification::verify_lazy_clone(&stores, state);
    }
    let stores = stores.with_lazy_source(None);
    let (mut chunk_count, mut byte_count) = (0, 0);
    let mut reports = Vec::new();
    match &stores.private {
        Some(private) => {
            reports.push(private.verify(&state.list_roots(), Some(&*stores.chunks))?);
            let shared = stores.shared.verify(&state.list_shared_roots(), None)?;
            reports.push(anabranch_store::VerifyReport { chunk_count: 0, byte_count: 0, ..shared });
        }
        None => reports.push(stores.shared.verify(&state.list_roots(), Some(&*stores.chunks))?),
    }
    for report in reports {
        let (corrupt, missing) = (&report.corrupt_chunks, &report.missing_chunks);
        if let Some(first) = corrupt.iter().chain(missing).next() {
            let code = if corrupt.is_empty() { ErrorCode::Missing } else { ErrorCode::Corrupt };
            let message = format!(
                "{} chunk(s) are damaged and {} are missing; the first is {first}",
                corrupt.len(),
                missing.len()
            );
            return Err(Error::refuse(code, message));
        }
        chunk_count += report.chunk_count;
        byte_count += report.byte_count;
    }

    let workspace = Workspace::load(stores, state)?;
    for (name, state) in workspace.read_saved_branches()?.0 {
        if workspace.stores.get_nodes().get_object::<Branch>(&state.head)?.is_placeholder() {
            let message = format!("the rows of the branch {name:?} are missing");
            return Err(Error::refuse(ErrorCode::Missing, message));
        }
    }
    let (snapshot, nodes) = (workspace.get_snapshot()?, workspace.stores.get_nodes());
    if let Some(violation) = snapshot.verify(workspace.get_history().get_context(), 1)?.first() {
        let message = format!("the stored rows are invalid: {violation}");
        return Err(Error::refuse(ErrorCode::Corrupt, message));
    }
    verify_published_rows(&workspace)?;
    // Against `unchecked`, every row of a table with CHECK constraints is new.
    let mut unchecked = snapshot.clone();
    unchecked
        .tables
        .retain(|id, _| snapshot.schema.get_table(*id).is_none_or(|table| table.checks.is_empty()));
    require_no_violation(nodes, &unchecked, &snapshot)?;
    Ok(VerifyReport {
        chunk_count,
        byte_count,
        row_count: snapshot.count_rows(),
        root_hash: snapshot.compute_root_hash(nodes)?,
        is_repaired: false,
        is_partial: false,
    })
}

/// Fails unless the rows under the clone's own work have the root hash that the remote has recorded.
fn verify_published_rows(workspace: &Workspace) -> Result<()> {
    let (history, head) = (workspace.get_history(), workspace.get_head());
    match history.rewind(head, workspace.state.branch.published.index) {
        // The clone has released the version since, or a repair has shortened its log.
        Err(
            HistoryError::VersionNotHeld(_)
            | HistoryError::RetiredVersion(_)
            | HistoryError::EntryNotHeld(_),
        ) => Ok(()),
        published => Ok(history.verify_head(&published?)?),
    }
}

/// Fails if a row that differs from `checked` to `rows` violates a constraint.
pub(super) fn require_no_violation(
    nodes: &NodeStore,
    checked: &Snapshot,
    rows: &Snapshot,
) -> Result<()> {
    if let Some(violation) = find_first_violation(nodes, checked, rows)? {
        return Err(Error::refuse_with_hint(
            ErrorCode::Corrupt,
            format!("the stored rows are invalid: {violation}"),
            "correct the row with `anabranch sql`, or replace the constraint in a migration",
        ));
    }
    Ok(())
}
