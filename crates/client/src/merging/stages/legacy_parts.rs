//! Distributes a resolution over a series of commits that is too long for one push.
//!
//! The remote merges each batch of a push by itself, so it would refuse a batch whose conflicts only
//! the last commit resolves. Each batch is therefore followed by the part of the resolution that
//! concerns it. The parts are not listed in the log, and count as parts of the resolving commit.

use std::cell::LazyCell;
use std::collections::{HashMap, HashSet};

use anabranch_history::{
    Amendment, Branch, Changeset, Commit, CommitContent, CommitId, CommitKind, History, Parent,
    TableWrites,
};
use anabranch_table::{Key, RowId, SchemaVersion, TableId};

use crate::Result;
use crate::pending::{count_batch_commits, find_tips};

/// How the parts of one resolution are made.
pub(super) struct PartOptions<'a> {
    /// They cover the branch that the commits are merged into.
    pub start_parents: &'a [Parent],
    /// The rows that the resolved conflicts have named.
    pub decided_rows: Vec<&'a (SchemaVersion, RowId)>,
    /// Stores the large writes of a part as trees.
    pub compact_writes: &'a dyn Fn(&mut CommitContent) -> Result<()>,
}

/// Inserts the parts of `resolution` into `commits`, and makes them its parents. `head` has all of
/// their schemas.
pub(super) fn insert_partial_resolutions(
    history: &History,
    head: &Branch,
    commits: &mut Vec<Commit>,
    resolution: &mut CommitContent,
    options: &PartOptions,
) -> Result<()> {
    if resolution.list_affected_changesets().next().is_none()
        && resolution.accepted_consequences.is_empty()
    {
        return Ok(());
    }
    let incoming = std::mem::take(commits);
    let mut later_ids: HashSet<_> = incoming.iter().map(Commit::id).collect();
    let (mut rest, mut uncovered_index) = (&incoming[..], 0);
    let incoming_rows = LazyCell::new(|| WrittenRows::new(&incoming));
    loop {
        let batch = rest.split_off(..count_batch_commits(rest)).unwrap_or_default();
        commits.extend_from_slice(batch);
        if rest.is_empty() {
            return Ok(());
        }
        batch.iter().for_each(|commit| _ = later_ids.remove(&commit.id()));
        // An amendment holds for good. A write supersedes only its ancestors, so it is repeated.
        let is_due = |amendment: &mut Amendment| !later_ids.contains(&amendment.target);
        let amendments = resolution.amendments.extract_if(.., is_due).collect();
        // A constraint can be resolved by writes to other rows than those that the batch has.
        let batch_rows = WrittenRows::new(batch);
        let has_conflict =
            options.decided_rows.iter().any(|(version, row)| batch_rows.may_contain(*version, row));
        let mut changesets = Vec::new();
        for changeset in &mut resolution.changesets {
            let (version, schema) =
                (changeset.version, history.get_schema(head, changeset.version)?);
            let is_selected = |row: &RowId| {
                batch_rows.may_contain(version, row)
                    || (has_conflict && !incoming_rows.may_contain(version, row))
            };
            let selected = select_writes(changeset, is_selected);
            let mut repeatable = selected.clone();
            repeatable.remove_increments(&schema);
            // An increment counts each time, so it moves to the first part that may need it.
            if has_conflict && repeatable != selected {
                let unselected = changeset.list_row_writes().filter(|(row, _)| !is_selected(row));
                let writes = unselected.chain(repeatable.list_row_writes());
                let writes = writes.map(|(row, write)| (row, write.clone())).collect();
                *changeset = Changeset::from_rows(version, &writes);
            }
            changesets.push(if has_conflict { selected } else { repeatable });
        }
        resolution.changesets.retain(|changeset| !changeset.tables.is_empty());
        let mut part = CommitContent {
            kind: CommitKind::Stashed,
            amendments,
            changesets,
            accepted_consequences: resolution.accepted_consequences.clone(),
            author: resolution.author.clone(),
            time: resolution.time,
            nonce: resolution.nonce,
            message: Commit::RESOLUTION_PART_MESSAGE.to_owned(),
            ..CommitContent::default()
        };
        part.changesets.retain(|changeset| !changeset.tables.is_empty());
        (options.compact_writes)(&mut part)?;
        let written = part.list_affected_changesets().map(|changeset| changeset.version);
        let accepted = part.accepted_consequences.iter().map(|(version, _)| *version);
        let Some(version) = written.chain(accepted).max() else { continue };
        (part.schema_version, part.chain_hash) =
            (version, head.get_version_info(version).unwrap_or_default().chain_hash);
        part.parents = [options.start_parents, &find_tips(&commits[uncovered_index..])].concat();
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
        let options =
            PartOptions { start_parents, decided_rows: Vec::new(), compact_writes: &|_| Ok(()) };
        insert_partial_resolutions(history, head, commits, &mut early, &options)?;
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

/// Returns the writes of `changeset` to the rows that `is_selected` accepts.
fn select_writes(changeset: &Changeset, is_selected: impl Fn(&RowId) -> bool) -> Changeset {
    let writes = changeset.list_row_writes().filter(|(row, _)| is_selected(row));
    Changeset::from_rows(changeset.version, &writes.map(|(row, it)| (row, it.clone())).collect())
}

/// The rows that some commits write or amend.
#[derive(Default)]
struct WrittenRows<'a> {
    rows: HashSet<(TableId, &'a Key)>,
    bulk_tables: HashSet<TableId>,
    oldest_version: Option<SchemaVersion>,
}

impl<'a> WrittenRows<'a> {
    fn new(commits: &'a [Commit]) -> Self {
        let oldest_version = commits.iter().filter_map(Commit::get_oldest_written_version).min();
        let mut written = Self { oldest_version, ..Self::default() };
        for changeset in commits.iter().flat_map(|commit| commit.list_affected_changesets()) {
            for (table, writes) in &changeset.tables {
                match writes {
                    TableWrites::Rows(writes) => {
                        written.rows.extend(writes.iter().map(|it| (*table, &it.key)))
                    }
                    TableWrites::Bulk(_) => _ = written.bulk_tables.insert(*table),
                }
            }
        }
        written
    }

    fn may_contain(&self, version: SchemaVersion, row: &RowId) -> bool {
        // A migration can move a write of an older version to any row.
        self.oldest_version.is_some_and(|oldest| oldest < version)
            || self.bulk_tables.contains(&row.table)
            || self.rows.contains(&(row.table, &row.key))
    }
}
