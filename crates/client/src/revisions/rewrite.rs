//! Replaces unpushed commits by copies, for `reset` and `migrate abort`.
//!
//! A copy has the ancestors of its original, so it merges with every other commit as the original
//! did. A commit that a remote or another branch has must never be copied: it would apply twice.
//! A copy of the clone may have it too, so each copy of a commit names its original.

use std::collections::HashMap;

use anabranch_history::{
    Branch, Changeset, Commit, CommitContent, CommitId, CommitKind, Conflict, LogTimeline,
    MergeOutcome, MergeRequest, Parent, ReplacedCommit, RowDelta, SeparationOptions, TableWrites,
    WriteKind, compute_copy_identity,
};
use anabranch_sql::ReadColumns;
use itertools::Itertools;

use super::list_shared_commits;
use crate::Result;
use crate::commit::merge_commits;
use crate::commit_factory::CommitFactory;
use crate::storage::{Update, Workspace};
use crate::uncommitted::count_stashed_commits;

/// Tracks what has become of each commit. Commits are given to it ancestors first.
#[derive(Default)]
pub(crate) struct CommitRewriter {
    /// What a descendant names in place of each changed commit.
    parents: HashMap<CommitId, Vec<Parent>>,
    /// The copy that has the writes of each changed commit, or `None` if they were dropped.
    targets: HashMap<CommitId, Option<CommitId>>,
    /// The new identity of each inserted row, which a separating commit names if it moves the row.
    identities: HashMap<[u8; 16], [u8; 16]>,
}

impl CommitRewriter {
    /// Returns the content of `commit` with its parents and the targets of its amendments replaced.
    pub fn relink_commit(&self, commit: &CommitContent) -> CommitContent {
        let mut content = commit.clone();
        let replace_parent = |parent: &Parent| {
            self.parents.get(&parent.get_id()).cloned().unwrap_or_else(|| vec![*parent])
        };
        content.parents =
            commit.parents.iter().flat_map(replace_parent).unique_by(Parent::get_id).collect();
        content.amendments.retain_mut(|amendment| {
            let target = self.targets.get(&amendment.target).copied();
            target.unwrap_or(Some(amendment.target)).map(|id| amendment.target = id).is_some()
        });
        self.relink_copies(&mut content.changesets);
        content
    }

    /// Gives each moved row in `changesets` the identity that its rewritten insert has.
    pub fn relink_copies(&self, changesets: &mut [Changeset]) {
        for (_, writes) in changesets.iter_mut().flat_map(|it| &mut it.tables) {
            let TableWrites::Rows(writes) = writes else { continue };
            for write in writes {
                if let WriteKind::Copy(identity) = &mut write.kind {
                    *identity = *self.identities.get(identity).unwrap_or(identity);
                }
            }
        }
    }

    /// Makes `content` the copy of the commit `original`.
    pub fn replace_commit(&mut self, original: CommitId, mut content: CommitContent) -> Commit {
        if content.has_writes() {
            let writes_digest = Some(content.compute_writes_digest());
            content.replaced_commits.push(ReplacedCommit { id: original, writes_digest });
        }
        let copy = Commit::new(content);
        self.parents.insert(original, vec![copy.to_parent()]);
        self.targets.insert(original, Some(copy.id()));
        for (row, write) in copy.changesets.iter().flat_map(Changeset::list_row_writes) {
            if matches!(write.delta, RowDelta::Insert(_)) {
                let [old, new] = [original, copy.id()].map(|id| compute_copy_identity(&row, id));
                self.identities.insert(old, new);
            }
        }
        copy
    }

    /// Returns whether a copy has the writes of the commit `original`.
    pub fn has_copy(&self, original: CommitId) -> bool {
        self.targets.get(&original).is_some_and(Option::is_some)
    }

    /// Drops the writes of the commit or entry `original`. Its descendants take `parents` instead.
    pub fn remove_commit(&mut self, original: &Commit, parents: Vec<Parent>) {
        // The descendants of a graft name the commit that it substitutes for.
        if let CommitKind::Graft { missing } = original.kind {
            self.parents.insert(missing, parents.clone());
        }
        self.parents.insert(original.id(), parents);
        self.targets.insert(original.id(), None);
    }
}

/// Merges `commits` into the head of the clean `update`. Returns them, followed by the separating
/// commits of `kind` that they need, and the merged head.
pub(super) fn merge_separated(
    update: &Update,
    commits: Vec<Commit>,
    kind: CommitKind,
) -> Result<Result<(Vec<Commit>, Branch), Conflict>> {
    let (history, head) = (update.get_history(), update.get_head());
    let separation =
        SeparationOptions { kind, ..SeparationOptions::for_clone(update.list_parents()) };
    let request = MergeRequest {
        commits: &commits,
        time: CommitFactory::new(update.storage.get_options()).get_time(),
        separation: Some(&separation),
        ..MergeRequest::default()
    };
    Ok(match history.merge_and_separate(head, &LogTimeline::default(), request)? {
        (MergeOutcome::Merged(merged), added) => Ok(([commits, added].concat(), merged.branch)),
        (MergeOutcome::Unchanged, _) => Ok((commits, head.clone())),
        (MergeOutcome::Conflicted(mut conflicted), _) => Err(conflicted.conflicts.swap_remove(0)),
    })
}

/// Makes `commits` the uncommitted changes of the clean `workspace`, unless they conflict.
///
/// The last ones become edited rows if they are plain writes of the newest version. The others are
/// stashed, because as edits of the merged rows they would merge differently. So is a commit that
/// another branch has, which must keep its ID.
pub(crate) fn set_uncommitted_changes(
    factory: &CommitFactory,
    workspace: &mut Workspace,
    commits: &[Commit],
) -> Result<Result<(), Conflict>> {
    let (history, head) = (workspace.get_history().clone(), workspace.get_head().clone());
    let merge_commits = |commits| merge_commits(factory, &history, &head, commits, &[]);
    let merged = match merge_commits(commits)? {
        Ok(merged) => merged,
        Err(conflict) => return Ok(Err(conflict)),
    };
    let shared_ids = list_shared_commits(workspace, commits, &[])?;
    let last_shared_index = commits.iter().rposition(|commit| shared_ids.contains(&commit.id()));
    let count = count_stashed_commits(&history, &head, commits)?;
    // Any shorter prefix could separate a plain commit from the target of its amendment.
    let count = if last_shared_index >= Some(count) { commits.len() } else { count };
    let (count, branch) = match merge_commits(&commits[..count])? {
        Ok(branch) => (count, branch),
        // A plain commit resolves the conflicts of the others.
        Err(_) => (commits.len(), merged.clone()),
    };
    let (stashed, plain) = commits.split_at(count);
    workspace.set_stashed_commits(stashed.to_vec(), branch);
    plain.iter().try_for_each(|commit| record_reads(commit, workspace))?;
    let replaced = plain.iter().flat_map(|commit| &commit.replaced_commits);
    workspace.edit_working_set().replaced_commits.extend(replaced);
    workspace.set_synced_rows(&history.get_head(&merged)?).map(Ok)
}

/// Logs in the working set the columns that `commit` both read and wrote, and its operations, so that
/// the same edits are recorded as the same writes.
pub(crate) fn record_reads(commit: &Commit, workspace: &mut Workspace) -> Result<()> {
    let to_read = |columns: &[_]| ReadColumns {
        assignment: columns.iter().copied().collect(),
        ..ReadColumns::default()
    };
    let (history, head) = (workspace.get_history().clone(), workspace.get_head().clone());
    let reads = &mut workspace.edit_working_set().reads;
    for changeset in &commit.changesets {
        for &(table, ref writes) in &changeset.tables {
            match writes {
                TableWrites::Bulk(write) => {
                    reads.record_table_read(table, &to_read(&write.read_columns))
                }
                TableWrites::Rows(writes) => {
                    for write in writes {
                        reads.record_read(table, &write.key, &to_read(&write.relative_columns));
                    }
                }
            }
        }
        history.replay_operations(&head, changeset, &mut reads.operations)?;
    }
    Ok(())
}
