//! Distributes a resolution over a series of commits that is too long for one push.
//!
//! The remote merges each batch of a push by itself, so it would refuse a batch whose conflicts only
//! the last commit resolves. Each batch is therefore followed by the part of the resolution that
//! concerns it. The parts are not listed in the log, and count as parts of the resolving commit.

use std::collections::{HashMap, HashSet};

use anabranch_history::{
    Amendment, Branch, Changeset, Commit, CommitContent, CommitId, CommitKind, History, Parent,
    TableWrites,
};

use crate::Result;
use crate::pending::{count_batch_commits, find_tips};

/// Inserts the parts of `resolution` into `commits`, and makes them its parents. `start_parents`
/// cover the branch that `commits` are merged into, and `head` has all of their schemas.
pub(super) fn insert_partial_resolutions(
    history: &History,
    head: &Branch,
    commits: &mut Vec<Commit>,
    resolution: &mut CommitContent,
    start_parents: &[Parent],
) -> Result<()> {
    if resolution.list_affected_changesets().next().is_none()
        && resolution.accepted_consequences.is_empty()
    {
        return Ok(());
    }
    let incoming = std::mem::take(commits);
    let mut later_ids: HashSet<_> = incoming.iter().map(Commit::id).collect();
    let (mut rest, mut uncovered_index) = (&incoming[..], 0);
    loop {
        let batch = rest.split_off(..count_batch_commits(rest)).unwrap_or_default();
        commits.extend_from_slice(batch);
        if rest.is_empty() {
            return Ok(());
        }
        batch.iter().for_each(|commit| _ = later_ids.remove(&commit.id()));
        // An amendment holds for good. A write supersedes only its ancestors, so it is repeated.
        let is_due = |amendment: &mut Amendment| !later_ids.contains(&amendment.target);
        let amendments = resolution.amendments.extract_if(.., is_due);
        let mut part = CommitContent {
            kind: CommitKind::Stashed,
            amendments: amendments.collect(),
            changesets: select_writes(&resolution.changesets, batch),
            accepted_consequences: resolution.accepted_consequences.clone(),
            author: resolution.author.clone(),
            time: resolution.time,
            nonce: resolution.nonce,
            message: Commit::RESOLUTION_PART_MESSAGE.to_owned(),
            ..CommitContent::default()
        };
        for changeset in &mut part.changesets {
            changeset.remove_increments(&*history.get_schema(head, changeset.version)?);
        }
        part.changesets.retain(|changeset| !changeset.tables.is_empty());
        let written = part.list_affected_changesets().map(|changeset| changeset.version);
        let accepted = part.accepted_consequences.iter().map(|(version, _)| *version);
        let Some(version) = written.chain(accepted).max() else { continue };
        (part.schema_version, part.chain_hash) =
            (version, head.get_version_info(version).unwrap_or_default().chain_hash);
        part.parents = [start_parents, &find_tips(&commits[uncovered_index..])].concat();
        uncovered_index = commits.len();
        resolution.parents.push(commits.push_mut(Commit::new(part)).to_parent());
    }
}

/// Appends `separating` to `commits`, and repeats their amendments after the batches that need them.
/// Returns the IDs of all added commits. Equal arguments give equal IDs, so a resolution can name them.
pub(super) fn append_separating_commits(
    history: &History,
    head: &Branch,
    commits: &mut Vec<Commit>,
    separating: &[Commit],
    start_parents: &[Parent],
) -> Result<Vec<CommitId>> {
    let Some(first) = separating.first() else { return Ok(Vec::new()) };
    let mut new_ids: HashMap<_, _> = separating.iter().map(|it| (it.id(), it.id())).collect();
    let amendments = separating.iter().flat_map(|commit| &commit.amendments);
    let mut early = CommitContent {
        amendments: amendments.filter(|it| !new_ids.contains_key(&it.target)).cloned().collect(),
        author: first.author.clone(),
        time: first.time,
        ..CommitContent::default()
    };
    if first.kind == CommitKind::Regular {
        insert_partial_resolutions(history, head, commits, &mut early, start_parents)?;
    }
    // A retraction that is concurrent with the copy of its row counts as a revert, and removes the
    // copy. The separating commits must therefore descend from the parts.
    for commit in separating {
        let mut content = CommitContent::clone(commit);
        let parent_ids = content.parents.iter_mut().filter_map(|parent| match parent {
            Parent::Commit(id) => Some(id),
            Parent::Entry(_) => None,
        });
        for id in parent_ids.chain(content.amendments.iter_mut().map(|it| &mut it.target)) {
            *id = new_ids.get(id).copied().unwrap_or(*id);
        }
        content.parents.extend(&early.parents);
        new_ids.insert(commit.id(), commits.push_mut(Commit::new(content)).id());
    }
    Ok(early.parents.iter().map(Parent::get_id).chain(new_ids.into_values()).collect())
}

/// Returns the writes of `changesets` to the rows that `batch` may affect.
fn select_writes(changesets: &[Changeset], batch: &[Commit]) -> Vec<Changeset> {
    let select = |changeset: &Changeset| {
        let (mut rows, mut bulk_tables) = (HashSet::new(), HashSet::new());
        for other in batch.iter().flat_map(|commit| commit.list_affected_changesets()) {
            // A migration can move a write of an older version to any row.
            if other.version < changeset.version {
                return Some(changeset.clone());
            }
            for (table, writes) in &other.tables {
                match writes {
                    TableWrites::Rows(writes) => {
                        rows.extend(writes.iter().map(|it| (*table, &it.key)))
                    }
                    TableWrites::Bulk(_) => _ = bulk_tables.insert(*table),
                }
            }
        }
        let mut selected = changeset.clone();
        selected.tables.retain_mut(|(table, writes)| {
            let TableWrites::Rows(writes) = writes else { return false };
            writes.retain(|it| bulk_tables.contains(table) || rows.contains(&(*table, &it.key)));
            !writes.is_empty()
        });
        Some(selected).filter(|selected| !selected.tables.is_empty())
    };
    changesets.iter().filter_map(select).collect()
}
