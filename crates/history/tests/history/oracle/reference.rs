//! Defines the references whose key has passed to another row.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use anabranch_history::ConflictKind;
use itertools::iproduct;

use super::amendment::AmendedWrite;
use super::row::find_heads;
use super::schema::{ColumnNumber, RowName, list_references};
use super::{Commit, CommitSet, Conflict, Oracle, RowWrite, State, WriteKind};

impl Oracle {
    /// Returns the conflicts of the references in `state`, which violates no constraint.
    pub(super) fn list_reused_key_conflicts(
        &self,
        commits: &CommitSet,
        state: &State,
    ) -> BTreeSet<Conflict> {
        let mut conflicts = BTreeSet::new();
        for &table in state.base.schema.keys() {
            for (child_table, column, _) in list_references(&state.base.schema, table) {
                for (child, cells) in state.rows.iter().filter(|it| it.0.0 == child_table) {
                    let parent = (table, vec![cells[&column].clone()]);
                    if state.rows.contains_key(&parent)
                        && self.has_other_parent(commits, state, child, column, &parent)
                    {
                        conflicts.insert(Conflict::new(
                            ConflictKind::ReusedKey,
                            [child.clone(), parent],
                        ));
                    }
                }
            }
        }
        conflicts
    }

    fn has_other_parent(
        &self,
        commits: &CommitSet,
        state: &State,
        child: &RowName,
        column: ColumnNumber,
        parent: &RowName,
    ) -> bool {
        let version = state.version;
        let all_writes = commits.iter().flat_map(|&it| self.commits[it].writes.values());
        let mut all_writes = all_writes.filter_map(|rows| rows.get(parent));
        let is_insert = |kind| matches!(kind, WriteKind::Insert | WriteKind::Restore);
        // A migration can have made the first row with this key.
        if all_writes.clone().filter(|it| it.kind != WriteKind::Update).count() < 2
            && !all_writes.any(|it| it.is_former_key || it.is_key_update)
        {
            return false;
        }
        let (mut key_updates, mut amended_key_updates, mut resolutions) = (vec![], vec![], vec![]);
        let mut inserts = Vec::new();
        let older_count = self.collect_older_writes(commits, version, parent).0.len() as u32;
        for version in version - older_count..=version {
            for it in self.collect_writes(commits, version).remove(parent).unwrap_or_default() {
                key_updates.extend(it.write.is_former_key.then_some(it.commit));
                if is_insert(it.write.kind) && !it.write.is_provisional {
                    inserts.push((it.commit, it.write.is_key_update));
                }
                let is_resolution = it.write.kind == WriteKind::Restore && !it.write.is_provisional;
                resolutions.extend(is_resolution.then(|| it.commit.list_seen()));
            }
            let amended = self.collect_amended_writes(commits, version).remove(parent);
            amended_key_updates.extend(amended.into_iter().flatten().filter(|it| it.is_former_key));
        }

        let (mut versions, mut amended) = self.collect_older_writes(commits, version, child);
        versions.insert(0, self.collect_writes(commits, version).remove(child).unwrap_or_default());
        amended.extend(
            self.collect_amended_writes(commits, version).remove(child).into_iter().flatten(),
        );
        amended.retain(|write| write.column.is_none_or(|it| it == column));
        let (mut authors, mut seen) = (Vec::new(), CommitSet::new());
        for writes in &versions {
            let writes =
                writes.iter().filter(|it| it.is_writing(column) && !it.write.is_provisional);
            let heads = find_heads(writes).into_iter().map(|head| head.commit);
            authors.extend(heads.filter(|commit| !seen.contains(&commit.number)));
            seen.extend(authors.iter().flat_map(|commit| commit.list_seen()));
        }

        let migrated_authors = self.list_migrated_authors(commits, state, child, column);
        if migrated_authors.iter().any(|it| !seen.contains(&it.number)) {
            authors = migrated_authors;
            seen = authors.iter().flat_map(|commit| commit.list_seen()).collect();
        }

        let has_returned_reference = key_updates.iter().any(|update| {
            !resolutions.iter().chain([&seen]).any(|it| it.contains(&update.number))
                && amended.iter().any(|it| it.is_stale(&self.commits, &update.list_seen()))
        });
        let is_replaced = |author: &&Commit| {
            self.has_replaced_insert(commits, version - older_count..=version, parent, author)
                || self.has_undone_reinsert(
                    commits,
                    version - older_count..=version,
                    parent,
                    author,
                )
        };
        let versions = version - older_count..=version;
        has_returned_reference
            || self.has_deleted_parent(commits, versions, parent, &authors, &amended)
            || (!authors.is_empty() && authors.iter().all(is_replaced))
            || authors.iter().any(|author| {
                // A resolution that writes the parent accepts the references that it had.
                let later = resolutions.iter().filter(|it| it.contains(&author.number));
                let view: CommitSet = later.flatten().copied().chain(author.list_seen()).collect();
                let is_concurrent = |it: &Commit| {
                    !view.contains(&it.number) && !it.ancestors.contains(&author.number)
                };
                // The row of a key update is the author's parent if their inserts are concurrent.
                let is_other_row = |moved: &Commit| {
                    !inserts.iter().any(|(it, _)| {
                        author.list_seen().contains(&it.number)
                            && !moved.list_seen().contains(&it.number)
                    })
                };
                let is_moved = key_updates.iter().any(|it| is_concurrent(it))
                    || inserts
                        .iter()
                        .any(|&(it, is_moved)| is_moved && is_concurrent(it) && is_other_row(it));
                let versions = version - older_count..=version;
                (is_moved && !self.has_returned(commits, versions, parent, author))
                    || amended_key_updates.iter().any(|it| it.is_stale(&self.commits, &view))
            })
    }

    /// Returns whether a different row was inserted as `parent` after a delete that did not reach the
    /// reference which `authors` wrote, and whose `amended` writes are given.
    fn has_deleted_parent(
        &self,
        commits: &CommitSet,
        versions: RangeInclusive<u32>,
        parent: &RowName,
        authors: &[&Commit],
        amended: &[AmendedWrite],
    ) -> bool {
        let (mut writes, mut amended_parent) = (Vec::new(), Vec::new());
        for version in versions {
            amended_parent.extend(
                self.collect_amended_writes(commits, version).remove(parent).into_iter().flatten(),
            );
            let columns = &self.schemas[version as usize][&parent.0].columns;
            for it in self.collect_writes(commits, version).remove(parent).unwrap_or_default() {
                let mut write = RowWrite::clone(&it.write);
                write.cells.append(&mut write.deleted_cells);
                write.cells.retain(|column, _| columns[column].rule.is_none());
                writes.extend((!write.is_provisional).then_some((it.commit, write)));
            }
        }
        let replacements = writes.iter().filter(|it| it.1.kind != WriteKind::Update);
        let select_writes =
            |kind| writes.iter().filter(move |it| it.1.kind == kind && !it.1.is_key_update);
        let mut pairs =
            iproduct!(select_writes(WriteKind::Delete), select_writes(WriteKind::Insert));
        pairs.any(|((delete, deleted), (insert, inserted))| {
            let resolutions = writes
                .iter()
                .filter(|it| it.1.is_resolution && it.0.ancestors.contains(&insert.number));
            let accepted: CommitSet =
                resolutions.flat_map(|it| it.0.list_seen()).chain(insert.list_seen()).collect();
            let has_new_row = |author: &&Commit| {
                let seen = author.list_seen();
                (seen.contains(&delete.number)
                    && !amended_parent
                        .iter()
                        .any(|it| it.target == delete.number && it.is_stale(&self.commits, &seen)))
                    || replacements.clone().any(|(it, write)| {
                        write.kind != WriteKind::Delete
                            && seen.contains(&it.number)
                            && !insert.list_seen().contains(&it.number)
                    })
            };
            let has_returned = |write: &AmendedWrite| write.is_stale(&self.commits, &accepted);
            insert.ancestors.contains(&delete.number)
                && !replacements.clone().any(|it| it.0.ancestors.contains(&insert.number))
                && deleted
                    .cells
                    .iter()
                    .any(|(column, cell)| inserted.cells.get(column).is_some_and(|it| it != cell))
                && !authors.iter().any(has_new_row)
                && (authors.iter().any(|it| !accepted.contains(&it.number))
                    || amended.iter().any(has_returned))
        })
    }

    /// Returns whether `author` had an insert of `parent` that is retracted, as is the delete of a different row before it.
    fn has_undone_reinsert(
        &self,
        commits: &CommitSet,
        versions: RangeInclusive<u32>,
        parent: &RowName,
        author: &Commit,
    ) -> bool {
        let (mut deletes, mut inserts) = (Vec::new(), Vec::new());
        for version in versions {
            let live = self.collect_writes(commits, version).remove(parent).unwrap_or_default();
            let table = &self.schemas[version as usize][&parent.0];
            if live.iter().any(|it| it.write.kind == WriteKind::Restore) {
                return false;
            }
            for it in
                self.collect_amended_writes(commits, version).remove(parent).into_iter().flatten()
            {
                let write = &self.commits[it.target].writes[&version][parent];
                if write.is_former_key
                    || write.is_resolution
                    || !it.is_retracted(&self.commits, None)
                {
                    continue;
                }
                let cells = write.cells.iter().chain(&write.deleted_cells);
                let cells = Vec::from_iter(cells.filter(|it| table.columns[it.0].rule.is_none()));
                if write.kind == WriteKind::Delete {
                    deletes.push((it.target, cells));
                } else if write.kind == WriteKind::Insert
                    && !table.has_content_key
                    && it.is_stale(&self.commits, &author.list_seen())
                {
                    inserts.push((it.target, cells));
                }
            }
        }
        iproduct!(&deletes, &inserts).any(|((delete, deleted), (insert, inserted))| {
            self.commits[*insert].ancestors.contains(delete)
                && iproduct!(deleted, inserted).any(|(old, new)| old.0 == new.0 && old.1 != new.1)
        })
    }

    /// Returns the commits with the newest writes to `column` of `child` or of the rows that it is a copy of.
    fn list_migrated_authors(
        &self,
        commits: &CommitSet,
        state: &State,
        child: &RowName,
        column: ColumnNumber,
    ) -> Vec<&Commit> {
        let (mut cells, mut authors) = (vec![(child.clone(), column)], CommitSet::new());
        for version in (1..=state.version).rev() {
            let older = (version < state.version).then(|| self.compute_state(commits, version));
            let migrated = &older.as_deref().unwrap_or(state).base;
            let (writes, mut sources) = (self.collect_writes(commits, version), Vec::new());
            for (row, column) in cells {
                let writes = writes.get(&row).into_iter().flatten();
                let writes = writes.filter(|it| it.is_writing(column) && !it.write.is_provisional);
                authors.extend(writes.map(|it| it.commit.number));
                for source in migrated.sources.get(&row).into_iter().flatten() {
                    let copied = source.copied_columns.get(&column).copied();
                    let column = copied.or((source.row.0 == row.0).then_some(column));
                    sources.extend(column.map(|column| (source.row.clone(), column)));
                }
            }
            cells = sources;
        }
        let authors = authors.iter().map(|&number| &self.commits[number]);
        let is_newest =
            |it: &&Commit| !authors.clone().any(|other| other.ancestors.contains(&it.number));
        authors.clone().filter(is_newest).collect()
    }

    /// Returns whether the key updates that `author` did not see end with its row under `parent` again.
    fn has_returned(
        &self,
        commits: &CommitSet,
        versions: RangeInclusive<u32>,
        parent: &RowName,
        author: &Commit,
    ) -> bool {
        let (mut row, mut earlier, mut move_count) =
            (parent.clone(), commits - &author.list_seen(), 0);
        loop {
            let list_writes = |version| self.collect_writes(commits, version).remove(&row);
            let mut writes = Vec::from_iter(versions.clone().filter_map(list_writes).flatten());
            writes.retain(|it| {
                earlier.contains(&it.commit.number)
                    && !it.write.is_provisional
                    && (it.write.kind != WriteKind::Update || it.write.is_former_key)
            });
            match find_heads(writes.iter())[..] {
                [] => return move_count > 0 && row == *parent,
                [head] if let Some(original) = &head.write.original_row => {
                    earlier = &earlier & &head.commit.ancestors;
                    (row, move_count) = (original.clone(), move_count + 1);
                }
                _ => return false,
            }
        }
    }

    /// Returns whether `author` had an insert of `parent` that has lost to a different one.
    fn has_replaced_insert(
        &self,
        commits: &CommitSet,
        versions: RangeInclusive<u32>,
        parent: &RowName,
        author: &Commit,
    ) -> bool {
        // Each write has its commit, its cells without a rule, and its retractions.
        let (mut inserts, mut live) = (Vec::new(), Vec::new());
        for version in versions {
            let table = &self.schemas[version as usize][&parent.0];
            if table.has_content_key {
                return false;
            }
            let select_cells = |write: &RowWrite| {
                let mut write = write.clone();
                write.cells.retain(|column, _| table.columns[column].rule.is_none());
                write
            };
            for it in self.collect_writes(commits, version).remove(parent).unwrap_or_default() {
                live.push((it.commit, select_cells(&it.write)));
                if it.write.kind == WriteKind::Insert {
                    inserts.push((it.commit, select_cells(&it.write), Vec::new()));
                }
            }
            let amended = self.collect_amended_writes(commits, version).remove(parent);
            for it in amended.into_iter().flatten() {
                let commit = &self.commits[it.target];
                let write = &commit.writes[&version][parent];
                if matches!(write.kind, WriteKind::Insert | WriteKind::Restore)
                    && !write.is_provisional
                    && it.is_retracted(&self.commits, None)
                {
                    let all = it.amendments.iter().map(|(number, _)| &self.commits[*number]);
                    let is_newest = |it: &&Commit| {
                        !all.clone().any(|other| other.ancestors.contains(&it.number))
                    };
                    inserts.push((
                        commit,
                        select_cells(write),
                        all.clone().filter(is_newest).collect(),
                    ));
                }
            }
        }
        let has_seen = |commit: &Commit, other: &Commit| commit.list_seen().contains(&other.number);
        let are_different = |left: &RowWrite, right: &RowWrite| {
            left.cells
                .iter()
                .any(|(column, cell)| right.cells.get(column).is_some_and(|it| it != cell))
        };
        let winners = inserts.iter().filter(|it| it.2.is_empty());
        iproduct!(&inserts, winners.clone()).any(
            |((loser, lost, retractions), (winner, won, _))| {
                let later = live.iter().filter(|it| has_seen(it.0, winner));
                let (mut resolutions, winning): (Vec<_>, Vec<_>) =
                    later.partition(|it| has_seen(it.0, loser));
                resolutions.retain(|(_, write)| {
                    write.is_resolution && !write.is_provisional && write.kind != WriteKind::Delete
                });
                let first = resolutions.iter().filter(|write| {
                    !resolutions.iter().any(|it| write.0.ancestors.contains(&it.0.number))
                });
                let mut decisions =
                    resolutions.iter().map(|it| it.0).chain(retractions.iter().copied());
                has_seen(author, loser)
                    && !has_seen(author, winner)
                    && are_different(lost, won)
                    && !decisions.any(|it| has_seen(it, author) || has_seen(author, it))
                    && first.flat_map(|it| &it.1.cells).all(|(column, cell)| {
                        winning.iter().any(|it| it.1.cells.get(column) == Some(cell))
                    })
                    && (!resolutions.is_empty()
                        || (!retractions.is_empty()
                            && winners.clone().all(|it| are_different(lost, &it.1))))
            },
        )
    }
}
