//! Removes the mirrors and migration results of schema versions that no clone can continue.
//!
//! Each keeps a copy of the tables that its migration has rewritten. A clone has pinned those that it reads.

use std::collections::{BTreeSet, HashMap};

use anabranch_history::Branch;
use anabranch_table::{ChainHash, SchemaVersion};

use crate::catalog::{REFERENCE_PREFIX, get_sibling_prefix};
use crate::{MirrorStore, Result, RunCache};

/// Returns the readable mirrors with their references, in the order of those.
fn list_mirrors(store: &MirrorStore) -> Result<Vec<(String, Branch)>> {
    let references = store.chunks.list_references(REFERENCE_PREFIX)?.into_iter();
    let nodes = store.history.get_nodes();
    Ok(references.filter_map(|(name, hash)| Some((name, nodes.get_object(&hash).ok()?))).collect())
}

/// Removes the mirrors of retired versions other than `clone_versions`, and the results of the migrations
/// from retired versions. A result stays if it brings one of `clone_versions` to a live version.
pub fn remove_retired_versions(
    store: &MirrorStore,
    clone_versions: &BTreeSet<SchemaVersion>,
) -> Result<()> {
    let mirrors = list_mirrors(store)?;
    // Branches with the same migrations share their results.
    let mut is_result_needed = HashMap::<_, bool>::new();
    for group in mirrors.chunk_by(|a, b| get_sibling_prefix(&a.0) == get_sibling_prefix(&b.0)) {
        let branches = group.iter().map(|(_, branch)| branch);
        let Some(latest) = branches.max_by_key(|branch| branch.get_tip().index) else { continue };
        let first_live_version = latest.get_first_live_version();
        for (number, info) in (0..).zip(latest.get_chain()) {
            let (input, output) = (SchemaVersion(number), SchemaVersion(number + 1));
            *is_result_needed.entry((output, info.chain_hash)).or_default() |= input
                >= first_live_version
                || output >= first_live_version && clone_versions.contains(&input);
        }
        for (reference, branch) in group {
            let version = branch.get_version();
            if version < first_live_version
                && !clone_versions.contains(&version)
                && latest.has_version(version, branch.get_chain_hash())
            {
                store.chunks.delete_reference(reference)?;
            }
        }
    }
    for ((version, chain_hash), is_needed) in is_result_needed {
        if !is_needed && RunCache::contains(store, &chain_hash)? {
            RunCache::discard_result(store, version, &chain_hash)?;
        }
    }
    Ok(())
}

/// Removes the result of the migration to `version` with `chain_hash`, unless a mirror shows that a branch
/// has published it.
pub fn remove_unpublished_result(
    store: &MirrorStore,
    version: SchemaVersion,
    chain_hash: ChainHash,
) -> Result<()> {
    if RunCache::contains(store, &chain_hash)?
        && !list_mirrors(store)?.iter().any(|(_, branch)| branch.has_version(version, chain_hash))
    {
        RunCache::discard_result(store, version, &chain_hash)?;
        store.chunks.request_garbage_collection()?;
    }
    Ok(())
}
