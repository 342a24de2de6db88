//! The first stage of a pull.

use std::collections::HashSet;

use anabranch_history::{Branch, Commit, CommitKind, Conflict, Parent, Side};
use anabranch_mirror::find_upgrades;
use anabranch_store::ChunkHash;

use super::batches::{MergedSeries, list_short_series};
use super::{OrStop, Stage, StageMerger};
use crate::Result;
use crate::pending::{PendingCommit, PendingLog};
use crate::storage::{BranchState, PushProgress, Workspace};

/// Merges the clone's pending commits into `mirror`, and makes the result the branch of `new`.
pub(super) fn merge_into_mirror(
    merger: &StageMerger,
    new: &mut Workspace,
    mirror: ChunkHash,
    refusals: &[Conflict],
) -> Result<OrStop<MergedSeries>> {
    let old: &Workspace = merger.update;
    let (history, head, state) = (old.get_history(), old.get_head(), &old.state.branch);
    let target: Branch = history.get_nodes().get_object(&mirror)?;
    // Finding the commits in the mirror's log would read every entry since the last pull.
    let is_delivered = state
        .progress
        .get_acknowledging_entry()
        .is_some_and(|entry| target.contains_entry(history.get_nodes(), &entry).unwrap_or(false));
    let (nodes, index) = (history.get_nodes(), state.progress.common_index);
    let log = PendingLog { nodes, branch: head, state, index };
    let short_series =
        match is_delivered && old.read_unacknowledged_commits()?.next().transpose()?.is_none() {
            true => Some(Vec::new()),
            false => list_short_series(log)?,
        };
    let (upgrades, run_pins) = find_upgrades(
        &old.stores.mirror_store,
        old.get_history(),
        &target,
        head,
        head.get_version(),
    )?;
    let add_remaining = |progress: &mut PushProgress, pending: &PendingCommit| {
        progress.add_remaining(&state.progress, &pending.commit, pending.is_acknowledged(state))
    };
    let (mut progress, mut merged) = (state.progress.rebase(&target), None);
    if short_series.is_none() && upgrades.is_empty() && refusals.is_empty() {
        let visit = |pending: &_, is_remaining| {
            if is_remaining {
                add_remaining(&mut progress, pending);
            }
        };
        merged = merger.merge_batches(&target, log, visit, |_| Ok(None))?;
    }
    let (merged, series) = match merged {
        Some(merged) => merged,
        None => {
            let pending = short_series.map_or_else(|| log.list_commits(), Ok)?;
            let commits: Vec<_> = pending.iter().map(|pending| pending.commit.clone()).collect();
            let stage = Stage {
                index: 0,
                start: &target,
                start_parents: vec![Parent::Entry(target.get_tip())],
                commits: &commits,
                upgrades: &upgrades,
                incoming: (Side::Ours, head),
                refusals,
                kind: CommitKind::Regular,
                message: Commit::RESOLUTION_MESSAGE.to_owned(),
                needs_commit: false,
            };
            let result = match merger.merge_stage(&stage)? {
                Ok(result) => result,
                Err(stop) => return Ok(Err(stop)),
            };
            let remaining_ids: HashSet<_> = result.commits.iter().map(Commit::id).collect();
            let remaining = pending.iter().filter(|it| remaining_ids.contains(&it.commit.id()));
            progress = state.progress.rebase(&target);
            remaining.for_each(|pending| add_remaining(&mut progress, pending));
            merger.summarize_stage(result)
        }
    };

    let mut branch = BranchState::from_published(&target, mirror, state.upstream.clone());
    branch.tips = series.tips.iter().map(Commit::to_parent).collect();
    branch.progress = progress;
    // Runs and bulk writes can still refer to chunks of earlier mirrors.
    let mut stashed = old.get_working_set().get_stashed_commits().iter();
    let keeps_pins = !upgrades.is_empty()
        || series.has_trees
        || stashed.any(|commit| !commit.list_trees().is_empty());
    let old_pins = if keeps_pins { new.state.branch.pins.clone() } else { Vec::new() };
    new.set_stored_branch(branch, target.clone());
    new.add_pins(old_pins.into_iter().chain(run_pins))?;
    if merged.get_tip() != target.get_tip() {
        new.set_head(merged);
    }
    Ok(Ok(series))
}
