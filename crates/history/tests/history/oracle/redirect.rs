//! Defines the references that late commits redirect to another row.

use std::collections::BTreeSet;

use anabranch_table::DuplicateRule;

use super::consequence::VersionedRow;
use super::migration::run_migration;
use super::row::{ObservedWrite, find_heads};
use super::schema::{RowName, Rows, list_references};
use super::step::Step;
use super::{Commit, CommitSet, Oracle, WriteKind};

impl Oracle {
    /// Returns each newest write of a foreign key, with its commit, whose parent is a copy of other
    /// rows than for its author. The rows of `commits` must have no conflict up to `newest`.
    pub fn list_redirected_references(
        &self,
        commits: &CommitSet,
        newest: u32,
    ) -> BTreeSet<(VersionedRow, usize)> {
        let mut redirected = BTreeSet::new();
        for version in 2..=newest {
            let schema = &self.schemas[version as usize];
            for (name, writes) in self.collect_writes(commits, version) {
                for &parent in schema.keys() {
                    for (_, column, _) in
                        list_references(schema, parent).iter().filter(|it| it.0 == name.0)
                    {
                        for head in find_heads(writes.iter().filter(|it| it.is_writing(*column))) {
                            let Some(value) = head.write.cells.get(column) else { continue };
                            let parent = (parent, vec![value.clone()]);
                            if head.write.kind != WriteKind::Delete
                                && !self.is_same_row(
                                    head.commit,
                                    commits,
                                    version,
                                    [&parent, &parent],
                                )
                            {
                                redirected.insert(((version, name.clone()), head.commit.number));
                            }
                        }
                    }
                }
            }
        }
        redirected
    }

    /// Returns whether `seen` of `version`, as `author` had it, is `current` among `commits`.
    fn is_same_row(
        &self,
        author: &Commit,
        commits: &CommitSet,
        version: u32,
        [seen, current]: [&RowName; 2],
    ) -> bool {
        if version == 1 {
            return seen == current;
        }
        let (observed, state) =
            (self.compute_observed_base(author, version), self.compute_state(commits, version));
        let [seen_sources, sources] = [(&observed, seen), (&state, current)]
            .map(|(state, row)| state.base.sources.get(row).cloned().unwrap_or_default());
        if seen_sources.is_empty() || sources.is_empty() {
            return seen == current;
        }
        itertools::iproduct!(&seen_sources, &sources).any(|(seen, current)| {
            self.is_same_row(author, commits, version - 1, [&seen.row, &current.row])
        })
    }

    /// Returns whether `row` is one of two: a row whose newest writes delete it, and a row that the
    /// migrations up to `newest` would have made of it, which an author who missed such a delete inserted.
    pub fn has_missed_delete(&self, commits: &CommitSet, newest: u32, row: &VersionedRow) -> bool {
        let is_delete = |it: &ObservedWrite| it.write.kind == WriteKind::Delete;
        (1..newest).any(|version| {
            let mut deleted_rows = self.collect_writes(commits, version);
            deleted_rows.retain(|_, writes| find_heads(writes.iter()).into_iter().all(is_delete));
            let deletes = deleted_rows.iter().flat_map(|(name, writes)| {
                let deletes = writes.iter().filter(|it| is_delete(it));
                deletes.map(|it| (name.clone(), it.write.deleted_cells.clone()))
            });
            deletes.clone().any(|(name, cells)| {
                let (heads, deleted) =
                    (find_heads(deleted_rows[&name].iter()), (version, name.clone()));
                let is_missing_delete = |it: &ObservedWrite| {
                    it.write.kind == WriteKind::Insert
                        && heads
                            .iter()
                            .any(|head| !it.commit.list_seen().contains(&head.commit.number))
                };
                // The key of a copy can depend on other deleted rows.
                [Rows::new(), deletes.clone().collect()].into_iter().any(|mut added| {
                    added.insert(name.clone(), cells.clone());
                    self.list_potential_copies(commits, &deleted, &added, newest).iter().any(
                        |copy| {
                            let writes = self.collect_writes(commits, copy.0);
                            (*row == deleted || row == copy)
                                && writes.get(&copy.1).into_iter().flatten().any(is_missing_delete)
                        },
                    )
                })
            })
        })
    }

    /// Returns the commits of each delete and insert that must conflict. The insert gives a deleted row the
    /// key that migrations would have given it, and its author had another delete of that row.
    /// `get_arrival_version` returns the remote's version when it accepted a commit.
    pub fn list_missed_deletes(
        &self,
        commits: &CommitSet,
        newest: u32,
        get_arrival_version: impl Fn(usize) -> u32,
    ) -> BTreeSet<[usize; 2]> {
        let is_delete = |it: &&ObservedWrite| it.write.kind == WriteKind::Delete;
        let mut pairs = BTreeSet::new();
        for version in 1..newest {
            for (name, writes) in self.collect_writes(commits, version) {
                let heads = find_heads(writes.iter());
                if heads.len() < 2 || !heads.iter().all(is_delete) {
                    continue;
                }
                for delete in heads.iter().filter(|it| !it.write.is_resolution) {
                    let added = [(name.clone(), delete.write.deleted_cells.clone())].into();
                    let last = get_arrival_version(delete.commit.number).max(version);
                    for (copy_version, copy) in
                        self.list_potential_copies(commits, &(version, name.clone()), &added, last)
                    {
                        let migrations = &self.migrations[..copy_version as usize];
                        let is_keeping_duplicates = migrations.iter().flatten().any(|it| {
                            matches!(it.1, Step::Rekey(_, DuplicateRule::Keep))
                                && [name.0, copy.0].contains(&it.0)
                        });
                        let writes = self.collect_writes(commits, copy_version).remove(&copy);
                        let replacements =
                            writes.iter().flatten().filter(|it| it.write.kind != WriteKind::Update);
                        for insert in find_heads(replacements) {
                            let seen = insert.commit.list_seen();
                            if !is_keeping_duplicates
                                && insert.write.kind == WriteKind::Insert
                                && insert.observed_base.is_none()
                                && heads.iter().any(|it| seen.contains(&it.commit.number))
                                && !seen.contains(&delete.commit.number)
                                && !delete.commit.ancestors.contains(&insert.commit.number)
                            {
                                pairs.insert([delete.commit.number, insert.commit.number]);
                            }
                        }
                    }
                }
            }
        }
        pairs
    }

    /// Returns the rows that the migrations up to `newest` would make of a row, if its version also had
    /// the `added` rows, which include it.
    fn list_potential_copies(
        &self,
        commits: &CommitSet,
        (version, name): &VersionedRow,
        added: &Rows,
        newest: u32,
    ) -> Vec<VersionedRow> {
        let (index, mut copies) = (*version as usize, Vec::new());
        let state = self.compute_state_in_chain(commits, *version, newest);
        if *version == newest || state.version != *version {
            return copies;
        }
        let (mut rows, mut schema) = (state.rows.clone(), self.schemas[index].clone());
        rows.extend(added.clone());
        // The row may lack its parent, or violate a constraint together with rows that replaced it.
        let migrated = loop {
            let row_count = rows.len();
            match run_migration(&self.migrations[index], &schema, &rows) {
                Ok(migrated) => break migrated,
                Err(failed) => rows.retain(|other, _| other == name || !failed.contains(other)),
            }
            let constraints = &mut schema.get_mut(&name.0).unwrap().constraints;
            if rows.len() == row_count && std::mem::take(constraints).is_empty() {
                return copies;
            }
        };
        let targets = added.keys().flat_map(|it| migrated.list_targets(it));
        let added = targets.map(|it| (it.clone(), migrated.rows[&it].clone())).collect();
        for copy in migrated.list_targets(name).into_iter().map(|it| (version + 1, it)) {
            copies.extend(self.list_potential_copies(commits, &copy, &added, newest));
            copies.push(copy);
        }
        copies
    }
}
