//! Fetches the older versions and entries that a merge turns out to need.

use anabranch_history::{Branch, HistoryError};
use anabranch_mirror::{Mirror, Mirrors, MissingHistory};

use super::{MergeSource, Merging, keep_undeliverable_commits};
use crate::connections::ConnectionCache;
use crate::storage::{BranchState, Update, Upstream};
use crate::{ConflictPolicy, Result};

/// Makes the branch that a merge with `source` starts from hold what `missing` lists.
pub(super) fn widen_merge_target(
    update: &mut Update,
    connections: &ConnectionCache,
    source: &mut MergeSource,
    missing: MissingHistory,
) -> Result<()> {
    let MergeSource::Remote { mirror, .. } = source else {
        return widen_branch(update, connections, missing);
    };
    let target: Branch = update.stores.get_nodes().get_object(mirror)?;
    let missing = missing.with_held_versions(&target);
    *mirror = open_mirrors(update, connections)?
        .load_state(target.get_tip(), target.get_version(), missing)?
        .hash;
    Ok(())
}

/// Rebuilds the current branch so that it holds what `missing` lists. Its rows do not change.
pub(crate) fn widen_branch(
    update: &mut Update,
    connections: &ConnectionCache,
    missing: MissingHistory,
) -> Result<()> {
    let (state, mut missing) =
        (&update.state.branch, missing.with_held_versions(update.get_head()));
    // The entries that the upstream lacks are still to be pushed.
    missing.insert(&HistoryError::EntryNotHeld(state.progress.common_index + 1));
    let mut remote = connections.find_published_branch(&update.stores, &update.state, state)?;
    let mirrors = remote.open_mirrors(&update.stores)?;
    let mirror = mirrors.load_state(state.published, state.published_version, missing)?;
    let mirror = update.continue_own_log(&mirrors, mirror)?;
    let stopped_merge = update.state.stopped_merge.clone();
    merge_into_state(update, connections, &mirror, Some(remote.upstream))?;
    update.state.stopped_merge = stopped_merge;
    Ok(())
}

/// Merges the work of the current branch into `mirror`, which is the state of `source` at the
/// branch's last published entry, or a later state of its upstream. The upstream stays.
pub(crate) fn merge_into_state(
    update: &mut Update,
    connections: &ConnectionCache,
    mirror: &Mirror,
    source: Option<Upstream>,
) -> Result<()> {
    let old = update.state.branch.clone();
    // The merge fetches what it lacks from the upstream, and takes that to have the published entry.
    let state = &mut update.state.branch;
    (state.upstream, state.progress.common_index) = (source, old.published.index);
    let result = Merging::new(update, connections, MergeSource::from_mirror(mirror.hash))
        .run(ConflictPolicy::Stop);
    let state = &mut update.state.branch;
    state.upstream = old.upstream;
    if state.published == old.published && old.progress.common_index < old.published.index {
        state.progress = old.progress;
    }
    result.map(drop)
}

/// Returns the source that pulls `source`, a later state of the upstream. Its rows have the effects
/// of the commits at retired versions, which the current branch can no longer compute.
pub(super) fn convert_to_pull(
    update: &mut Update,
    connections: &ConnectionCache,
    source: &BranchState,
) -> Result<MergeSource> {
    let (entry, version) = (source.published, source.published_version);
    let mirrors = open_mirrors(update, connections)?;
    let mirror = mirrors.load_state(entry, version, MissingHistory::default())?;
    let mirror = update.continue_own_log(&mirrors, mirror)?;
    let pending = update.list_unacknowledged_commits()?.into_iter().map(|it| it.commit);
    keep_undeliverable_commits(update, &mirror.branch, &Vec::from_iter(pending))?;
    Ok(MergeSource::from_mirror(mirror.hash))
}

fn open_mirrors(update: &Update, connections: &ConnectionCache) -> Result<Mirrors> {
    connections.open_origin_mirrors(&update.stores, &update.state, &update.state.branch)
}
