//! The second and third stages of a merge.

use anabranch_history::{CommitKind, Side};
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
        keeps_incoming_keys: false,
        refusals: &[],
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
    if let Some(stashed) = &old.get_working_set().stashed {
        let stage = create_stage(
            1,
            &head,
            new.state.branch.list_parents(),
            &stashed.commits,
            &stashed.branch,
        );
        let StageResult { branch, commits, .. } = match merger.merge_stage(&stage)? {
            Ok(result) => result,
            Err(stop) => return Ok(Err(stop)),
        };
        new.set_stashed_commits(commits, branch);
    }
    let clean = new.get_clean_branch().clone();
    let content = merger.signature.describe_commit(old.get_head(), CommitKind::Stashed, "");
    let Some(commit) = old.record_commit(content)? else { return Ok(Ok(())) };
    let commits = [commit.clone()];
    let stage = create_stage(2, &clean, new.list_parents(), &commits, old.get_clean_branch());
    match merger.merge_stage(&stage)? {
        Ok(StageResult { branch, commits, .. }) => {
            new.set_synced_rows(&old.get_history().get_head(&branch)?)?;
            // A resolution that writes the remote's value changes no row, but is still a write.
            if !merger.resolutions[2].is_empty()
                || !are_plain_edits(old.get_history(), &clean, &commits)?
            {
                if commits.iter().any(|commit| !commit.list_trees().is_empty()) {
                    new.add_pins(old.state.branch.pins.iter().copied())?;
                }
                let stashed = [new.get_working_set().get_stashed_commits(), &commits].concat();
                new.edit_working_set().clear();
                new.set_stashed_commits(stashed, branch);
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
