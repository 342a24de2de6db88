//! Finds the clones and branches whose work a retirement would leave undeliverable.

use std::ops::RangeInclusive;

use anabranch_base::ErrorCode;
use anabranch_history::{History, Parent};
use anabranch_protocol::CloneRecord;
use anabranch_table::SchemaVersion;
use anabranch_tree::Direction;

use crate::error::{Result, ServerError};
use crate::state::{BranchLog, Database};

/// The most clones, and the most branches, that a refusal names.
const MAX_NAME_COUNT: usize = 5;

/// Fails if one of `clones`, or a branch of `database`, may hold work that `log` lacks and that was
/// written at one of its live versions up to `version`.
///
/// `clones` must have been read before `database`, so that work which moves from a clone to a branch
/// in between is seen at least once.
pub(crate) fn require_no_pending_work(
    history: &History,
    database: &Database,
    log: &BranchLog,
    version: SchemaVersion,
    clones: &[CloneRecord],
) -> Result<()> {
    let versions = log.branch.get_first_live_version().max(SchemaVersion(1))..=version;
    let clones = clones.iter().filter(|clone| may_hold_work(clone, &versions));
    let clone_names: Vec<_> = clones.map(|clone| &clone.name).collect();
    let (mut branch_names, mut outdated_names) = (Vec::new(), Vec::new());
    for (name, other) in &database.branches {
        if has_unmerged_writes(history, other, log, &versions)? {
            branch_names.push(name);
        }
        // It would go on acknowledging commits that `log` can never merge.
        let (newest, chain_hash) = (other.branch.get_version(), other.branch.get_chain_hash());
        if versions.contains(&newest) && log.branch.has_version(newest, chain_hash) {
            outdated_names.push(name);
        }
    }
    let holders = [
        (
            clone_names,
            "known clone(s)",
            "run `migrate`, `commit` and `sync` in each, and merge and then delete its old branches",
        ),
        (branch_names, "branch(es) of the remote", "merge or delete each"),
        (
            outdated_names,
            "branch(es) of the remote at such a version",
            "run `remote delete-branch` for each, or upgrade it",
        ),
    ];
    let descriptions: Vec<_> = (holders.iter().filter(|(names, ..)| !names.is_empty()))
        .map(|(names, noun, remedy)| {
            let first_names = &names[..names.len().min(MAX_NAME_COUNT)];
            format!("{} {noun}, among them {first_names:?} ({remedy})", names.len())
        })
        .collect();
    if descriptions.is_empty() {
        return Ok(());
    }
    let message = format!(
        "work at schema version {version} or older may remain in {}; --force retires it anyway",
        descriptions.join(" and in ")
    );
    Err(ServerError::refuse(ErrorCode::Usage, message))
}

fn may_hold_work(clone: &CloneRecord, versions: &RangeInclusive<SchemaVersion>) -> bool {
    match &clone.work_versions {
        Some(older) => older.iter().chain([&clone.version]).any(|it| versions.contains(it)),
        None => !versions.is_empty() && clone.version >= *versions.start(),
    }
}

/// Returns whether `source` has a commit that writes to one of `versions` and that `target` lacks.
fn has_unmerged_writes(
    history: &History,
    source: &BranchLog,
    target: &BranchLog,
    versions: &RangeInclusive<SchemaVersion>,
) -> Result<bool> {
    let (nodes, mut last_entry) = (history.get_nodes(), source.branch.get_tip());
    for entry in source.branch.read_entries(nodes, 1..=last_entry.index, Direction::Backward)? {
        if history.contains_commit(&target.branch, &target.index, &Parent::Entry(last_entry))? {
            break;
        }
        let entry = entry?;
        for commit in entry.commits.iter().map(|accepted| &accepted.commit) {
            if commit.get_oldest_written_version().is_some_and(|it| versions.contains(&it))
                && !history.contains_commit(&target.branch, &target.index, &commit.to_parent())?
            {
                return Ok(true);
            }
        }
        last_entry = entry.previous;
    }
    Ok(false)
}
