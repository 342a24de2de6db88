//! Fetches the older versions and entries that a merge turns out to need.

use anabranch_history::Branch;
use anabranch_mirror::{Mirrors, MissingHistory};

use super::{MergeSource, Merging, keep_undeliverable_commits};
use crate::connections::ConnectionCache;
use crate::storage::{BranchState, Update};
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
    let (state, missing) = (&update.state.branch, missing.with_held_versions(update.get_head()));
    let mirror = open_mirrors(update, connections)?.load_state(
        state.published,
        state.published_version,
        missing,
    )?;
    let stopped_merge = update.state.stopped_merge.clone();
    let source = MergeSource::from_mirror(mirror.hash);
    Merging::new(update, connections, source).run(ConflictPolicy::Stop)?;
    update.state.stopped_merge = stopped_merge;
    Ok(())
}

/// Returns the source that pulls `source`, a later state of the upstream. Its rows have the effects
/// of the commits at retired versions, which the current branch can no longer compute.
pub(super) fn convert_to_pull(
    update: &mut Update,
    connections: &ConnectionCache,
    source: &BranchState,
) -> Result<MergeSource> {
    let (entry, version) = (source.published, source.published_version);
    let mirror =
        open_mirrors(update, connections)?.load_state(entry, version, MissingHistory::default())?;
    let pending = update.list_unacknowledged_commits()?.into_iter().map(|it| it.commit);
    keep_undeliverable_commits(update, &mirror.branch, &Vec::from_iter(pending))?;
    Ok(MergeSource::from_mirror(mirror.hash))
}

fn open_mirrors(update: &Update, connections: &ConnectionCache) -> Result<Mirrors> {
    connections.open_origin_mirrors(&update.stores, &update.state, &update.state.branch)
}
