//! Keeps a merge from repeating the work that `migrate abort` of release 0.1.0 has replayed.
//!
//! That command left the originals on a branch, and neither retracted them nor named them in the copies.

use std::collections::{HashMap, HashSet};

use anabranch_base::ErrorCode;
use anabranch_history::{Commit, CommitId, CommitKind};

use crate::merging::repeated::create_exact_graft;
use crate::{Error, Result};

/// The message under which the abort committed the uncommitted changes on that branch.
const UNCOMMITTED_CHANGES_MESSAGE: &str = "Keep uncommitted changes";

/// Replaces by a graft each of `commits` that the abort copied to one of `target_commits`, and its
/// stashed changes. Such a copy is at an older version, and keeps the author, time and message. If the
/// target has the original instead, the copy becomes a graft.
///
/// Fails if the branch `name` has changes that were uncommitted at the abort, because nothing records
/// whether their copy was committed.
pub(super) fn graft_replayed_commits(
    name: &str,
    commits: &mut [Commit],
    target_commits: &[Commit],
) -> Result<()> {
    let amendments = commits.iter().chain(target_commits).flat_map(|commit| &commit.amendments);
    let amended_ids: HashSet<_> = amendments.map(|amendment| amendment.target).collect();
    let mut excluded_ids = amended_ids.clone();
    excluded_ids.extend(target_commits.iter().map(Commit::id));
    let source_ids: HashSet<_> = commits.iter().map(Commit::id).collect();
    let copies: HashMap<_, _> = (target_commits.iter())
        .filter(|it| {
            it.is_visible() && it.replaced_commits.is_empty() && !source_ids.contains(&it.id())
        })
        .map(|it| (get_copied_fields(it), it))
        .collect();
    let unseen_ids = list_descendants_of_uncopied_commits(commits, target_commits);
    // If 0.1.0 has merged the kept branch, its changes belong to the source like any others.
    let is_merged = commits.iter().any(|it| it.message.starts_with("Merge aborted-migration-"));
    for parts in commits.split_inclusive_mut(Commit::is_visible) {
        let last = parts.last().filter(|it| it.is_visible() && !excluded_ids.contains(&it.id()));
        let Some(commit) = last else { continue };
        let is_legacy = parts.iter().any(Commit::has_legacy_writes);
        if is_legacy && !is_merged && commit.message == UNCOMMITTED_CHANGES_MESSAGE {
            return Err(create_uncommitted_changes_error(name, commit));
        }
        if let Some(copy) = copies.get(&get_copied_fields(commit))
            && (copy.schema_version < commit.schema_version
                || is_legacy
                    && copy.schema_version > commit.schema_version
                    && !amended_ids.contains(&copy.id()))
        {
            for part in parts.iter_mut().filter(|it| !excluded_ids.contains(&it.id())) {
                if part.is_visible() || part.kind == CommitKind::Stashed {
                    *part = match unseen_ids.contains(&copy.id()) {
                        true => part.to_concurrent_graft(copy),
                        false => create_exact_graft(part, copy.id()),
                    };
                }
            }
        }
    }
    Ok(())
}

fn get_copied_fields(commit: &Commit) -> (i64, String, String) {
    (commit.time, commit.author.clone(), commit.message.clone())
}

/// Returns those of `target_commits` that are or descend from a commit with writes which `commits` have in no
/// form, such as one that the abort has skipped.
fn list_descendants_of_uncopied_commits(
    commits: &[Commit],
    target_commits: &[Commit],
) -> HashSet<CommitId> {
    let copied: HashSet<_> = commits.iter().map(get_copied_fields).collect();
    let mut ids = HashSet::new();
    for commit in target_commits {
        if (commit.is_visible()
            && commit.has_writes()
            && !copied.contains(&get_copied_fields(commit)))
            || commit.parents.iter().any(|parent| ids.contains(&parent.get_id()))
        {
            ids.insert(commit.id());
        }
    }
    ids
}

fn create_uncommitted_changes_error(name: &str, commit: &Commit) -> Error {
    let id = commit.id();
    Error::refuse_with_hint(
        ErrorCode::Conflict,
        format!(
            "commit {id:.12} of {name:?} has changes that were uncommitted when release 0.1.0 aborted a \
             migration, and the current branch may already have a copy of them"
        ),
        format!(
            "compare `anabranch show {id:.12}` with the current rows, and run `anabranch switch {name}`; \
             there, run `anabranch revert {id:.12}` to leave the changes out, and also `anabranch \
             revert HEAD` if you need them; then switch back and repeat the merge"
        ),
    )
}

#[cfg(test)]
mod tests {
    use anabranch_history::{BulkWrite, Changeset, CommitContent, Parent, TableWrites};
    use anabranch_table::{SchemaVersion, TableId};

    use super::*;

    #[test]
    fn only_a_commit_with_a_copy_at_an_older_version_becomes_a_graft() {
        let create_commit = |(version, time)| {
            let schema_version = SchemaVersion(version);
            Commit::new(CommitContent {
                kind: CommitKind::Regular,
                schema_version,
                time,
                ..CommitContent::default()
            })
        };
        let originals = [(2, 10), (2, 20)].map(create_commit);
        let target_commits = [(1, 10), (1, 30)].map(create_commit);
        let mut commits = originals.clone();
        graft_replayed_commits("kept", &mut commits, &target_commits).unwrap();
        assert_eq!(commits[0].kind, CommitKind::Graft { missing: originals[0].id() });
        assert!(commits[0].parents.contains(&Parent::Commit(target_commits[0].id())));
        assert!(commits[1] == originals[1]);
    }

    fn create_legacy_commit(kind: CommitKind, version: u32, message: &str) -> Commit {
        let version = SchemaVersion(version);
        let write = TableWrites::Bulk(BulkWrite { is_legacy: true, ..BulkWrite::default() });
        Commit::new(CommitContent {
            kind,
            schema_version: version,
            message: message.to_owned(),
            changesets: vec![Changeset { version, tables: vec![(TableId(1), write)] }],
            ..CommitContent::default()
        })
    }

    #[test]
    fn stashed_changes_of_a_replayed_commit_become_a_graft() {
        let stashed = create_legacy_commit(CommitKind::Stashed, 1, "");
        let mut commits = [stashed.clone(), create_legacy_commit(CommitKind::Regular, 2, "Edit")];
        let copy = create_legacy_commit(CommitKind::Regular, 1, "Edit");
        graft_replayed_commits("kept", &mut commits, &[copy]).unwrap();
        assert_eq!(commits[0].kind, CommitKind::Graft { missing: stashed.id() });
    }

    #[test]
    fn changes_that_were_uncommitted_at_the_abort_are_refused() {
        let mut commits =
            [create_legacy_commit(CommitKind::Regular, 2, UNCOMMITTED_CHANGES_MESSAGE)];
        let error = graft_replayed_commits("kept", &mut commits, &[]).unwrap_err();
        assert_eq!(error.get_code(), ErrorCode::Conflict);
        let merge = create_legacy_commit(CommitKind::Regular, 2, "Merge aborted-migration-2");
        graft_replayed_commits("main", &mut [commits[0].clone(), merge], &[]).unwrap();
    }

    #[test]
    fn copy_becomes_a_graft_if_the_target_has_the_original() {
        let [copy, original] =
            [1, 2].map(|it| create_legacy_commit(CommitKind::Regular, it, "Edit"));
        let mut commits = [copy.clone()];
        graft_replayed_commits("main", &mut commits, &[original]).unwrap();
        assert_eq!(commits[0].kind, CommitKind::Graft { missing: copy.id() });
    }
}
