//! Refuses to merge the default branch into one that has another result of a published migration.
//!
//! A migration's output is a function of the commits below it. So two branches differ in it only
//! where a commit that one of them lacks can reach, unless the migration is irreproducible and
//! different releases have computed it. A merge copies only commits, and would keep that difference.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, CommitId, CommitKind, History, HistoryError, Parent};
use anabranch_protocol::DEFAULT_BRANCH;
use anabranch_table::SchemaVersion;

use crate::revisions::list_reachable_tables;
use crate::storage::{BranchState, Workspace};
use crate::upgrade::read_remote_verdicts;
use crate::{Error, Result};

/// Fails if `merged`, the result of merging the commits `source_ids` of the branch `name` into the current
/// one, lacks rows that the published migrations of that branch have stored.
pub(super) fn require_published_results(
    workspace: &Workspace,
    (name, source, source_state): (&str, &Branch, &BranchState),
    source_ids: HashSet<CommitId>,
    merged: &Branch,
) -> Result<()> {
    let (current, version) = (&workspace.state.branch_name, source_state.published_version);
    if current == DEFAULT_BRANCH
        || source_state.upstream.as_ref().is_none_or(|it| it.branch != DEFAULT_BRANCH)
    {
        return Ok(());
    }
    let history = workspace.get_history();
    let finding = match find_diverged_table(history, merged, source, source_ids, version) {
        Ok(Some(table)) => {
            format!("the migrations up to {version} have given the table {table} other rows")
        }
        Ok(None) | Err(HistoryError::EntryNotHeld(_)) => match find_recomputed_version(workspace) {
            Some(version) => {
                format!("the irreproducible migration {version} can have given other rows")
            }
            None => return Ok(()),
        },
        Err(error) => return Err(error.into()),
    };
    Err(Error::refuse_with_hint(
        ErrorCode::SchemaVersion,
        format!("{finding} on the branch {current:?} than on {name}, whose result is published"),
        format!(
            "commit, then run `anabranch switch -c NAME {name}` and `anabranch merge {current}`"
        ),
    ))
}

/// Returns a version that the current branch has computed itself, although it is irreproducible. A commit
/// of the branch that reaches a table would otherwise hide the difference in that table.
fn find_recomputed_version(workspace: &Workspace) -> Option<SchemaVersion> {
    let (head, state) = (workspace.get_head(), &workspace.state.branch);
    let verdicts = read_remote_verdicts(workspace, &state.upstream.as_ref()?.remote)?;
    let mut versions = (1..).map(SchemaVersion).zip(head.get_chain());
    let found = versions.find(|(version, info)| {
        *version > state.published_version
            && verdicts.contains(&(info.chain_hash, false))
            && !head.list_irreproducible_versions().any(|copied| copied == *version)
    });
    found.map(|(version, _)| version)
}

/// Returns the name of a table whose base at `version` differs between `merged` and `source`, although
/// each has applied that migration itself and no commit that `source` lacks can reach the table.
fn find_diverged_table(
    history: &History,
    merged: &Branch,
    source: &Branch,
    mut source_ids: HashSet<CommitId>,
    version: SchemaVersion,
) -> Result<Option<String>, HistoryError> {
    let nodes = history.get_nodes();
    let mut tables = history.list_different_bases(merged, source, version)?;
    let is_source_entry = |entry| match source.contains_entry(nodes, &entry) {
        Err(HistoryError::EntryNotHeld(_)) => Ok(false),
        result => result,
    };
    let (mut reference, mut written) = (merged.get_tip(), BTreeMap::<_, BTreeSet<_>>::new());
    while !tables.is_empty() && !is_source_entry(reference)? {
        let (entry, mut is_changed) = (merged.get_entry(nodes, reference.index)?, false);
        for commit in entry.commits.iter().rev().map(|accepted| &accepted.commit) {
            if let Parent::Entry(copied) = commit.to_parent()
                && is_source_entry(copied)?
            {
                let copied = source.get_entry(nodes, copied.index);
                let commits = copied.iter().flat_map(|it| &it.commits);
                source_ids.extend(commits.map(|accepted| accepted.commit.id()));
            }
            if source_ids.contains(&commit.id()) {
                continue;
            }
            // `source` can have the commit that the graft stands for.
            if matches!(commit.kind, CommitKind::Graft { .. }) {
                return Ok(None);
            }
            for changeset in commit.list_affected_changesets().filter(|it| it.version < version) {
                for (table, _) in &changeset.tables {
                    is_changed |= written.entry(changeset.version).or_default().insert(*table);
                }
            }
        }
        if is_changed {
            tables = &tables - &list_reachable_tables(history, merged, &written, version)?;
        }
        reference = entry.previous;
    }
    if merged.get_version_at(reference.index) >= version {
        return Ok(None);
    }
    let schema = history.get_schema(merged, version)?;
    Ok(tables.into_iter().find_map(|it| schema.get_table(it)).map(|table| table.name.clone()))
}
