//! Decides in which dialect a migration file is applied.

use std::cell::LazyCell;

use anabranch_migrate::{Dialect, MigrationFile, Plan, compute_chain_hash};
use anabranch_mirror::read_verdicts;
use anabranch_table::ChainHash;

use super::get_migration_branch;
use crate::Result;
use crate::announcement::create_short_timeout_connections;
use crate::storage::{CloneStorage, Workspace};

/// Returns `files`, which follow the clone's version, as they are to be stored. One whose meaning depends
/// on the dialect gets the current meaning, unless an earlier release is known to have applied it with another.
pub(super) fn select_dialects(
    storage: &CloneStorage,
    workspace: &Workspace,
    mut files: Vec<MigrationFile>,
) -> Result<Vec<MigrationFile>> {
    let known_hashes = LazyCell::new(|| list_known_chain_hashes(storage, workspace));
    let mut schema =
        workspace.get_history().get_schema(workspace.get_head(), workspace.get_version())?;
    for file in &mut files {
        let (mut selected, mut plan) = Plan::select_dialect(&schema, file, Dialect::Translated);
        if plan.is_err() || selected.text != file.text {
            let mut candidates = vec![file.clone()];
            candidates.extend(Dialect::IMPLICIT.map(|dialect| file.with_dialect(dialect)));
            let hashes =
                candidates.iter().map(|it| compute_chain_hash(&schema.chain_hash, it).ok());
            let hashes = Vec::from_iter(hashes);
            let find_index = |known| hashes.iter().position(|hash| hash.as_ref() == Some(known));
            if let Some(index) = known_hashes.iter().find_map(find_index) {
                selected = candidates.swap_remove(index);
                plan = Plan::compile(&schema, &selected);
            }
        }
        *file = selected;
        // The caller reports the error, or finds that the remote has published the file.
        match plan.or_else(|_| Plan::compile_applied(&schema, file)) {
            Ok(plan) => schema = plan.schema().clone(),
            Err(_) => break,
        }
    }
    Ok(files)
}

/// Returns the chain hashes of the clone's interrupted migration, of the remote and of the clone's other
/// branches, in that order of precedence.
///
/// One that is missing only makes the clone apply another migration under the same number, which a sync
/// reports. Errors are therefore ignored.
fn list_known_chain_hashes(storage: &CloneStorage, workspace: &Workspace) -> Vec<ChainHash> {
    let Workspace { stores, state, .. } = workspace;
    let mut hashes = Vec::from_iter(state.migration.iter().map(|marker| marker.chain_hash));
    let remote = get_migration_branch(&create_short_timeout_connections(storage), workspace);
    if let Ok(reply) = remote.and_then(|mut remote| remote.request_status(stores)) {
        hashes.extend(reply.chain.iter().map(|info| info.chain_hash));
        hashes.extend(reply.staged.map(|(_, chain_hash)| chain_hash));
    }
    for id in state.remotes.values().filter_map(|remote| remote.database_id) {
        hashes.extend(
            read_verdicts(&stores.mirror_store, id).into_iter().flatten().map(|(hash, _)| hash),
        );
    }
    for branch in workspace.read_saved_branches().unwrap_or_default().0.values() {
        let head = stores.get_nodes().get_object::<anabranch_history::Branch>(&branch.head);
        hashes.extend(head.iter().flat_map(|it| it.get_chain()).map(|info| info.chain_hash));
    }
    hashes
}
