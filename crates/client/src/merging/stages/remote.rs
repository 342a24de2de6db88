//! The first stage of a pull.

use std::collections::HashSet;

use anabranch_history::{Branch, Commit, CommitKind, Conflict, Parent, Side};
use anabranch_mirror::find_upgrades;
use anabranch_store::ChunkHash;

use super::{OrStop, Stage, StageMerger, StageResult};
use crate::Result;
use crate::pending::{find_tips, list_pending_commits};
use crate::storage::{BranchState, Workspace};

/// Merges the clone's pending commits into `mirror`, and makes the result the branch of `new`.
pub(super) fn merge_into_mirror(
    merger: &StageMerger,
    new: &mut Workspace,
    mirror: ChunkHash,
    refusals: &[Conflict],
) -> Result<OrStop<StageResult>> {
    let old: &Workspace = merger.update;
    let (history, head, state) = (old.get_history(), old.get_head(), &old.state.branch);
    let target: Branch = history.get_nodes().get_object(&mirror)?;
    // Finding the commits in the mirror's log would read every entry since the last pull.
    let is_delivered = state
        .progress
        .get_acknowledging_entry()
        .is_some_and(|entry| target.contains_entry(history.get_nodes(), &entry).unwrap_or(false));
    let pending = match is_delivered && old.list_unacknowledged_commits()?.is_empty() {
        true => Vec::new(),
        false => {
            list_pending_commits(history.get_nodes(), head, state, state.progress.common_index)?
        }
    };
    let commits: Vec<_> = pending.iter().map(|pending| pending.commit.clone()).collect();
    let (upgrades, run_pins) = find_upgrades(
        &old.stores.mirror_store,
        old.get_history(),
        &target,
        head,
        head.get_version(),
    )?;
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
        stop => return Ok(stop),
    };

    let mut branch = BranchState::from_published(&target, mirror, state.upstream.clone());
    branch.tips = find_tips(&result.commits);
    let remaining_ids: HashSet<_> = result.commits.iter().map(Commit::id).collect();
    let remaining = pending.iter().filter(|p| remaining_ids.contains(&p.commit.id()));
    branch.progress =
        state.progress.rebase(&target, remaining.map(|p| (&p.commit, p.is_acknowledged(state))));
    // Runs and bulk writes can still refer to chunks of earlier mirrors.
    let mut own_commits = result.commits.iter().chain(old.get_working_set().get_stashed_commits());
    let keeps_pins =
        !upgrades.is_empty() || own_commits.any(|commit| !commit.list_trees().is_empty());
    let old_pins = if keeps_pins { new.state.branch.pins.clone() } else { Vec::new() };
    new.set_stored_branch(branch, target.clone());
    new.add_pins(old_pins.into_iter().chain(run_pins))?;
    if result.branch.get_tip() != target.get_tip() {
        new.set_head(result.branch.clone());
    }
    Ok(Ok(result))
}
