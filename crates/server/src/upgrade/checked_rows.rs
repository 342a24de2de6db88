//! Finds the rows of a branch that a strict type conversion has to check at its switch.
//!
//! A check belongs to the rows that it checked, so another branch with the same version exempts none.
//! Only a branch that follows the default one skips the rows that it inherited or merged from it: the default
//! branch has corrected or accepted those, and its commits are merged after the switch.

use anabranch_history::{Branch, History, Parent};
use anabranch_migrate::{MigrationRun, Plan};
use anabranch_table::SchemaVersion;
use anabranch_tree::Direction;

use crate::error::{Result, ServerError};

/// Returns `run` of the lenient `plan`, propagated to the rows that `branch` inherited or last merged from
/// `default_branch`. Returns `None` if they cannot be computed, so that all rows must be checked.
pub(super) fn find_inherited_run(
    history: &History,
    (branch, default_branch): (&Branch, &Branch),
    plan: &Plan,
    run: &MigrationRun,
) -> Result<Option<MigrationRun>> {
    let compute = || {
        let index = find_common_index(history, branch, default_branch)?;
        let inherited = match find_merged_rows(history, (branch, default_branch), index) {
            Ok(Some(merged)) => merged,
            Err(error) if error.is_local() => return Err(error),
            // The default branch may have retired the version of that entry.
            _ => history.rewind(branch, index)?,
        };
        let (context, mut head) = (history.create_limited_context(), history.get_head(&inherited)?);
        for version in (inherited.get_version().0 + 1..=branch.get_version().0).map(SchemaVersion) {
            let Some(run) = branch.get_run(version) else { return Ok(None) };
            let plan = history.get_plan(branch, version)?;
            head = plan.propagate(&context, run, &head)?.get_output(&plan);
        }
        Ok::<_, ServerError>(Some(plan.propagate(&context, run, &head)?))
    };
    compute().or_else(|error| if error.is_local() { Err(error) } else { Ok(None) })
}

/// Returns `default_branch` at its last entry that `branch` has merged since the entry `common_index`.
fn find_merged_rows(
    history: &History,
    (branch, default_branch): (&Branch, &Branch),
    common_index: u64,
) -> Result<Option<Branch>> {
    let (nodes, indexes) = (history.get_nodes(), common_index + 1..=branch.get_tip().index);
    for entry in branch.read_entries(nodes, indexes, Direction::Backward)? {
        for accepted in entry?.commits.iter().rev() {
            if let Parent::Entry(merged) = accepted.commit.to_parent()
                && default_branch.contains_entry(nodes, &merged)?
                && default_branch.get_version_at(merged.index) <= branch.get_version()
            {
                return Ok(Some(history.rewind(default_branch, merged.index)?));
            }
        }
    }
    Ok(None)
}

/// Returns the index of the last entry that both logs have.
fn find_common_index(history: &History, left: &Branch, right: &Branch) -> Result<u64> {
    let nodes = history.get_nodes();
    let (mut common, mut last) = (0, left.get_tip().index.min(right.get_tip().index));
    while common < last {
        let index = (common + last).div_ceil(2);
        if left.find_entry_reference(nodes, index)? == right.find_entry_reference(nodes, index)? {
            common = index;
        } else {
            last = index - 1;
        }
    }
    Ok(common)
}
