//! Defines when a key of a migrated row stands for another row than it did for the author of a write.

use std::collections::BTreeSet;

use super::consequence::VersionedRow;
use super::migration::{Migrated, run_migration};
use super::schema::{RowName, list_references};
use super::{CommitSet, Oracle, State, WriteKind};

impl Oracle {
    /// Returns whether a write to `row` addressed it, or a parent of it, by a key that has since passed
    /// to another row. With `spans_tables`, any key that has passed counts, as it does when the keys are
    /// too many to list.
    pub fn is_redirected(
        &self,
        commits: &CommitSet,
        (version, row): &VersionedRow,
        spans_tables: bool,
    ) -> bool {
        let schema = &self.schemas[*version as usize];
        let writes = self.collect_writes(commits, *version).remove(row).unwrap_or_default();
        writes.iter().any(|it| {
            let mut keys = vec![(*version, row.clone())];
            for &parent in schema.keys() {
                for (_, column, _) in
                    list_references(schema, parent).iter().filter(|it| it.0 == row.0)
                {
                    let old_value = it.observed_base.as_ref().map(|cells| &cells[column]);
                    let values = it.write.cells.get(column).or(old_value);
                    keys.extend(values.map(|value| (*version, (parent, vec![value.clone()]))));
                }
            }
            // A key can have passed to another row and back, or have got its first row meanwhile.
            let seen = it.commit.list_seen();
            let mut changes = vec![[seen.clone(), commits.clone()]];
            for late in commits.difference(&seen).map(|&number| &self.commits[number]) {
                if late.affects_version(version - 1) {
                    let is_independent =
                        |it: &usize| !self.commits[*it].list_seen().contains(&late.number);
                    changes.push([seen.clone(), &seen | &late.list_seen()]);
                    changes.push([late.ancestors.clone(), late.list_seen()]);
                    changes.push([
                        commits.iter().copied().filter(is_independent).collect(),
                        commits.clone(),
                    ]);
                }
            }
            changes.iter().any(|[before, after]| {
                let mut keys = keys.clone();
                for older in (2..=*version).filter(|_| spans_tables) {
                    let state = self.compute_state(before, older - 1);
                    let rows = self.compute_base(&state, older).rows.into_keys();
                    keys.extend(rows.map(|row| (older, row)));
                }
                keys.iter().any(|key| self.has_other_holder(before, after, key))
            })
        })
    }

    /// Returns the migrated rows of `version`, or none if `previous` has conflicts or fails.
    fn compute_base(&self, previous: &State, version: u32) -> Migrated {
        if !previous.conflicts.is_empty() {
            return Migrated::default();
        }
        let index = version as usize - 1;
        run_migration(&self.migrations[index], &self.schemas[index], &previous.rows)
            .unwrap_or_default()
    }

    /// Returns whether no row that the migrated row `key` was made of among `seen` still makes it among
    /// `commits`, or whether identical rows have been renumbered.
    fn has_other_holder(&self, seen: &CommitSet, commits: &CommitSet, key: &VersionedRow) -> bool {
        if key.0 == 1 {
            return false;
        }
        let ((old, was_identical), (new, is_identical)) =
            (self.list_holders(seen, key), self.list_holders(commits, key));
        let is_kept = |row: &RowName| {
            let source = (key.0 - 1, row.clone());
            !self.has_unseen_removal(seen, commits, &source)
                && !self.has_other_holder(seen, commits, &source)
        };
        match was_identical || is_identical {
            _ if old.is_empty() => false,
            true => old != new || !old.iter().all(is_kept),
            false => !old.intersection(&new).any(is_kept),
        }
    }

    /// Returns the rows of the previous version that `row` is a copy or a group of, and whether they are
    /// identical rows that each have a key.
    fn list_holders(
        &self,
        commits: &CommitSet,
        (version, row): &VersionedRow,
    ) -> (BTreeSet<RowName>, bool) {
        let previous = self.compute_state(commits, version - 1);
        let base = self.compute_base(&previous, *version);
        match base.sources.get(row) {
            None => Default::default(),
            Some(sources) if sources.is_empty() => {
                let is_member = |it: &&RowName| {
                    self.list_derived_rows(version - 1, &previous.rows, (*it).clone()).contains(row)
                };
                (previous.rows.keys().filter(is_member).cloned().collect(), false)
            }
            Some(sources) => (
                sources.iter().map(|it| it.row.clone()).collect(),
                sources.iter().any(|it| it.is_one_of_identical),
            ),
        }
    }

    /// Returns whether a commit that `seen` lacks has taken the row from `row`, or has undone that or
    /// its arrival.
    fn has_unseen_removal(
        &self,
        seen: &CommitSet,
        commits: &CommitSet,
        (version, row): &VersionedRow,
    ) -> bool {
        commits.difference(seen).any(|&number| {
            let find_write = |number: usize| self.commits[number].writes.get(version)?.get(row);
            let mut amendments = self.commits[number].amendments.iter();
            find_write(number).is_some_and(|it| it.kind == WriteKind::Delete || it.is_former_key)
                || amendments.any(|it| {
                    (it.version, &it.row) == (*version, row)
                        && (it.column.is_none()
                            || find_write(it.target).is_some_and(|it| it.is_former_key))
                })
        })
    }
}
