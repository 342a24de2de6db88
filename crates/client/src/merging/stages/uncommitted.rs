//! The second and third stages of a merge.

use anabranch_history::{Commit, CommitKind, Side};
use anabranch_sql::ReadLog;

use super::{OrStop, Stage, StageMerger, StageResult};
use crate::Result;
use crate::revisions::record_reads;
use crate::storage::Workspace;
use crate::uncommitted::are_plain_edits;

/// Merges the old workspace's uncommitted changes over the new head.
pub(super) fn merge_uncommitted(merger: &StageMerger, new: &mut Workspace) -> Result<OrStop<()>> {
    let old: &Workspace = merger.update;
    let create_stage = |index, start, start_parents, commits, ours| Stage {
        index,
        start,
        start_parents,
        commits,
        upgrades: &[],
        incoming: (Side::Ours, ours),
        refusals: merger.uncommitted_refusals,
        kind: CommitKind::Stashed,
        message: String::new(),
        needs_commit: false,
    };
    if !old.get_working_set().is_dirty() {
        return Ok(Ok(()));
    }
    // In a repair, this restores chunks that the uncommitted changes share with the head.
    new.store_objects()?;
    let head = new.get_head().clone();
    let content = merger.signature.describe_commit(old.get_head(), CommitKind::Stashed, "");
    let edits = old.record_commit(content)?;
    if let Some(stashed) = &old.get_working_set().stashed {
        let parents = new.state.branch.list_parents();
        let stage = create_stage(1, &head, parents, &stashed.commits, &stashed.branch);
        // The edits can remove a conflict of the stashed changes, so the two are resolved together.
        let is_separate = edits.is_none()
            || (merger.drafts[1].is_empty() && merger.uncommitted_refusals.is_empty());
        match (is_separate.then(|| merger.merge_stage(&stage)).transpose()?, &edits) {
            (Some(Ok(result)), _) => new.set_stashed_commits(result.commits, result.branch),
            (Some(Err(stop)), None) => return Ok(Err(stop)),
            _ => {
                let mut joined = old.clone();
                if let Some(commit) = edits {
                    let (history, rows) = (old.get_history(), old.get_snapshot()?);
                    let branch = history.append_commit(&stashed.branch, commit.clone(), &rows)?;
                    joined.stash_commit(commit, branch);
                }
                let (commits, branch) =
                    (joined.get_working_set().get_stashed_commits(), joined.get_clean_branch());
                let stage = Stage { commits, incoming: (Side::Ours, branch), ..stage };
                return match merger.merge_stage(&stage)? {
                    Ok(result) => replace_changes(old, new, Vec::new(), result).map(Ok),
                    Err(stop) => Ok(Err(stop)),
                };
            }
        }
    }
    let clean = new.get_clean_branch().clone();
    let Some(commit) = edits else { return Ok(Ok(())) };
    let commits = [commit.clone()];
    let stage = create_stage(2, &clean, new.list_parents(), &commits, old.get_clean_branch());
    match merger.merge_stage(&stage)? {
        Ok(result) => {
            // The merge can adopt the trees of a bulk write, which share chunks with the former mirror.
            if !commit.list_trees().is_empty() {
                new.add_pins(old.state.branch.pins.iter().copied())?;
            }
            new.set_synced_rows(&old.get_history().get_head(&result.branch)?)?;
            // A resolution that writes the remote's value changes no row, but is still a write.
            if !merger.drafts[2].is_empty()
                || !are_plain_edits(old.get_history(), &clean, &result.commits)?
            {
                let stashed = new.get_working_set().get_stashed_commits().to_vec();
                replace_changes(old, new, stashed, result)?;
            } else if !new.get_working_set().tables.is_empty() {
                // The former log can name keys that pulled rows have taken.
                new.edit_working_set().reads = ReadLog::default();
                record_reads(&commit, new)?;
            }
            Ok(Ok(()))
        }
        Err(mut stop) => {
            let rows = old.get_snapshot()?;
            stop.incoming_branch =
                old.get_history().append_commit(&stop.incoming_branch, commit, &rows)?;
            Ok(Err(stop))
        }
    }
}

/// Makes `stashed`, followed by the commits of `result`, the only uncommitted changes of `new`.
fn replace_changes(
    old: &Workspace,
    new: &mut Workspace,
    stashed: Vec<Commit>,
    StageResult { branch, commits, .. }: StageResult,
) -> Result<()> {
    if commits.iter().any(|commit| !commit.list_trees().is_empty()) {
        new.add_pins(old.state.branch.pins.iter().copied())?;
    }
    new.edit_working_set().clear();
    new.set_stashed_commits([stashed, commits].concat(), branch);
    Ok(())
}
