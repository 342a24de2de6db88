//! The rules for the writes to one key: cells, keys, same row, removals and discarded writes.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;

use super::log::{CommitSet, Creation, Creations, Kind, Log, Row, Target, Write, Writes};
use super::merge::Conflict;
use crate::model::schema::{Name, Rule, Value, Values};

/// The writes in effect on each cell of one key.
type CellWrites = BTreeMap<Name, Writes>;

fn add_values(values: impl Iterator<Item = Value>) -> Value {
    Some(values.flatten().sum())
}

impl Log {
    /// Returns whether an older-version write that the author of `update` had has since been discarded
    /// or restored. `writes` are in effect on the cell.
    fn has_stale_inheritance(&self, commits: CommitSet, update: usize, writes: &Writes) -> bool {
        let write = &self.writes[update];
        let seen = write.seen_row.as_ref().unwrap().writes.get(write.target.column.unwrap());
        (writes ^ seen.unwrap_or(&Writes::new())).into_iter().any(|other| {
            self.writes[other].target.version < write.target.version
                && self.has_ancestor(update, other)
                && !self.is_reverted_under(commits, other, update)
        })
    }

    /// Returns whether the author of a revert had `update` when discarding the superseded write `older` to a
    /// `MERGE MAX` cell. The update then stands.
    fn is_reverted_under(&self, commits: CommitSet, older: usize, update: usize) -> bool {
        let target = self.writes[older].target;
        let is_revert = |restore: usize| {
            self.has_ancestor(restore, update) && !self.writes[restore].history.contains(&older)
        };
        self.get_rule(target) == Some(Rule::Max)
            && self.list_writes(commits, target).into_iter().any(is_revert)
    }

    /// Applies the updates and increments that address `start`, an inserted row or a base row.
    fn merge_cells(
        &self,
        commits: CommitSet,
        start: &Row,
        cells: &CellWrites,
        conflicts: &mut Vec<Conflict>,
    ) -> Row {
        let mut row = start.clone();
        for (&column, candidates) in cells {
            let is_own = |write: &usize| self.writes[*write].is_same_row(&start.creations);
            let own: Writes = candidates.iter().copied().filter(is_own).collect();
            if own.is_empty() {
                continue;
            }
            let get_value = |write: &usize| self.writes[*write].values[column];
            let (target, writes) =
                (start.path[0].with_column(column), row.writes.entry(column).or_default());
            writes.extend(&own);
            let mut standing = self.list_newest(writes);
            let value = match self.get_rule(target) {
                Some(Rule::Sum) => {
                    let terms = own.iter().map(get_value).chain([start.values[column]]);
                    row.values.insert(column, add_values(terms));
                    continue;
                }
                Some(Rule::Max) => {
                    standing.extend(start.list_inserts());
                    standing = self.list_newest(&standing);
                    standing.iter().map(get_value).max().flatten()
                }
                None => {
                    let mut values: BTreeSet<_> =
                        (standing.iter())
                            .map(|it| {
                                if own.contains(it) { get_value(it) } else { start.values[column] }
                            })
                            .collect();
                    let readers = standing.iter().filter(|&&it| self.writes[it].reads_cell);
                    // A computed cell that no newest update had counts as a write that read it.
                    let has_base_value = |write: &usize| {
                        self.writes[*write]
                            .seen_base_row
                            .as_ref()
                            .is_some_and(|row| row.values[column] == start.values[column])
                    };
                    let is_recomputed = start.computed_columns.contains(column)
                        && !standing.iter().any(has_base_value);
                    values.extend(is_recomputed.then_some(start.values[column]));
                    if values.len() > 1 || readers.count() + usize::from(is_recomputed) > 1 {
                        conflicts.push(Conflict::new("cell", target));
                    }
                    *values.first().unwrap()
                }
            };
            if own
                .intersection(&standing)
                .any(|&it| self.has_stale_inheritance(commits, it, writes))
            {
                conflicts.push(Conflict::new("inherited cell", target));
            }
            row.values.insert(column, value);
        }
        row
    }

    /// Combines the equal `inserts` of `key`, and the row `base` if one is given.
    fn build_row(&self, key: Target, inserts: &Writes, base: Option<&Row>) -> Row {
        let inserted = inserts.iter().map(|&insert| &self.writes[insert].values);
        let parts = inserted.chain(base.map(|row| &row.values)).collect_vec();
        let mut row = base.cloned().unwrap_or(Row { path: vec![key], ..Row::default() });
        row.values = parts[0].clone();
        for (&column, rule) in &self.get_table(key).rules {
            let cells = parts.iter().map(|part| part[column]);
            let value = if *rule == Rule::Sum { add_values(cells) } else { cells.max().flatten() };
            row.values.insert(column, value);
        }
        row.creations.extend(inserts.iter().copied().map(Creation::Insert));
        row
    }

    /// Returns whether each reference of two inserts means one parent, or two equal inserts of it.
    fn have_same_parents(&self, first: usize, second: usize) -> bool {
        self.writes[first].seen_parents.iter().all(|(column, parents)| {
            let others = self.writes[second].seen_parents.get(column).into_iter().flatten();
            parents.iter().cartesian_product(others).all(|pair| match pair {
                (Creation::Insert(left), Creation::Insert(right)) if left != right => {
                    // The rule on base rows decides whether inserts of two versions are one row.
                    self.writes[*left].target.version != self.writes[*right].target.version
                        || self.are_compatible(*left, *right)
                }
                (left, right) => left == right,
            })
        })
    }

    /// Returns whether `insert` can be one row with the insert `other`, whose row has `values` at the
    /// version of `insert`.
    fn is_equal_insert(&self, insert: usize, values: &Values, other: usize) -> bool {
        let table = self.get_table(self.writes[insert].target);
        let is_equal = (self.writes[insert].values.iter())
            .all(|(column, value)| table.get_rule(column).is_some() || values[column] == *value);
        is_equal && !table.keeps_duplicates && self.have_same_parents(insert, other)
    }

    /// Returns whether two concurrent structural writes are deletes that follow no unshared key change, or
    /// equal inserts.
    fn are_compatible(&self, first: usize, second: usize) -> bool {
        let (left, right) = (&self.writes[first], &self.writes[second]);
        let differences = &left.history ^ &right.history;
        (left.kind, left.target) == (right.kind, right.target)
            && !left.is_key_change()
            && !right.is_key_change()
            && match left.kind {
                Kind::Delete => differences.iter().all(|&it| !self.writes[it].is_key_change()),
                _ => {
                    left.seen_row.is_none()
                        && right.seen_row.is_none()
                        && self.is_equal_insert(first, &right.values, second)
                        && differences == [first, second].into()
                }
            }
            && left.seen_base_row.is_some() == right.seen_base_row.is_some()
    }

    /// Returns whether `index` is the first insert of a free key, and `base` comes from an equal late insert.
    pub(super) fn can_join_base(&self, index: usize, base: &Row) -> bool {
        let write = &self.writes[index];
        let is_equal_late_insert = |other: usize| {
            self.writes[other].target.address.table == write.target.address.table
                && !self.writes[other].is_key_change()
                && !self.has_ancestor(index, other)
                && self.is_equal_insert(index, &base.values, other)
        };
        write.kind == Kind::Insert
            && !write.is_key_change()
            && write.seen_base_row.is_none()
            && write.history.len() == 1
            && base
                .writes
                .keys()
                .all(|column| self.get_table(write.target).get_rule(column).is_some())
            && base.creations.iter().all(|it| it.get_write().is_some_and(is_equal_late_insert))
    }

    /// Returns whether those who deleted a row or changed its key together had exactly the writes in
    /// effect on it.
    fn have_seen_row(
        &self,
        commits: CommitSet,
        key: Target,
        base: Option<&Row>,
        removals: &[usize],
        cells: &CellWrites,
    ) -> bool {
        let removals = removals.iter().map(|&removal| &self.writes[removal]).collect_vec();
        let seen = removals[0].seen_row.as_ref().unwrap();
        let seen_base = removals[0].seen_base_row.as_ref();
        let inserts: Writes =
            seen.list_inserts().filter(|&it| self.writes[it].target == key).collect();
        let start = if inserts.len() == seen.creations.len() {
            self.build_row(key, &inserts, None)
        } else if base.zip(seen_base).is_some_and(|(base, seen)| base.creations == seen.creations) {
            self.build_row(key, &inserts, base)
        } else {
            // The base row is gone. `has_same_base_row` decides whether that is a conflict.
            let mut start = Row { writes: BTreeMap::new(), ..seen.clone() };
            for (column, writes) in
                removals.iter().flat_map(|it| &it.seen_base_row).flat_map(|it| &it.writes)
            {
                start.writes.entry(column).or_default().extend(writes);
            }
            start
        };
        let row = self.merge_cells(commits, &start, cells, &mut Vec::new());
        let seen_rows = removals.iter().flat_map(|removal| &removal.seen_row);
        // A migration can compute other cells than those that a key change copied, or that a deleted row had.

        let has_copied_values = |removal: &&Write| {
            !removal.moves_row || removal.seen_row.as_ref().unwrap().values == row.values
        };
        let has_computed_values = |removal: &&Write| {
            base.zip(removal.seen_base_row.as_ref()).is_none_or(|(base, seen)| {
                base.computed_columns.iter().all(|it| base.values[it] == seen.values[it])
            })
        };
        row.list_cell_writes() == seen_rows.flat_map(Row::list_cell_writes).collect()
            && removals.iter().all(has_copied_values)
            && removals.iter().any(has_computed_values)
    }

    /// Returns whether a renumbered copy is in effect on `key` although another instance of its insert is too,
    /// or although a commit has discarded all instances that it had, and no choice has overruled that.
    fn is_renumbered_twice(&self, commits: CommitSet, key: Target) -> bool {
        let is_copy = |write: &usize| self.writes[*write].moved_insert.is_some();
        self.find_effective(commits, key).into_iter().filter(is_copy).any(|copy| {
            let original = self.find_original(copy);
            let instances =
                (original..self.writes.len()).filter(|&it| self.find_original(it) == original);
            let instances = instances.collect_vec();
            let count_effective =
                |commits| instances.iter().filter(|&&it| self.is_in_effect(commits, it)).count();
            let mut keeping = self.list_writes(commits, key);
            keeping.retain(|&write| self.writes[write].history.contains(&copy));
            let is_standing_revert = |&restore: &usize| {
                let commit = self.writes[restore].commit;
                count_effective(self.commits[commit].ancestors.with_commit(commit)) == 0
                    && !keeping.iter().any(|&write| self.has_ancestor(write, restore))
            };
            count_effective(commits) > 1
                || instances.iter().any(|instance| {
                    let mut restores = self.list_writes(commits, self.writes[*instance].target);
                    restores.retain(|&write| self.writes[write].undone.contains(instance));
                    self.list_newest(&restores).iter().any(is_standing_revert)
                })
        })
    }

    /// Returns the row of `key` in the state of `commits`, given the migrated row `base`.
    pub(super) fn merge_key(
        &self,
        commits: CommitSet,
        key: Target,
        base: Option<&Row>,
        conflicts: &mut Vec<Conflict>,
    ) -> Option<Row> {
        let conflict_count = conflicts.len();
        let mut merge_target = |target| {
            let (effective, is_disputed) = self.merge_histories(commits, target);
            if is_disputed || (target == key && self.is_renumbered_twice(commits, key)) {
                conflicts.push(Conflict::new("undone", target));
            }
            effective
        };
        let structural = merge_target(key);
        let columns = self.list_written_columns(commits, key).into_iter();
        let cells: CellWrites = columns.map(|it| (it, merge_target(key.with_column(it)))).collect();
        let standing = self.list_newest(&structural);
        if !standing.iter().permutations(2).all(|pair| self.are_compatible(*pair[0], *pair[1])) {
            conflicts.push(Conflict::new("key", key));
        }
        if conflicts.len() > conflict_count {
            return None;
        }

        let row = match standing.first().map(|&write| self.writes[write].kind) {
            None => base.cloned(),
            Some(Kind::Insert) => {
                let can_join =
                    |base: &&Row| standing.iter().all(|&it| self.can_join_base(it, base));
                Some(self.build_row(key, &standing, base.filter(can_join)))
            }
            Some(_) => None,
        };
        let mut removed: BTreeMap<&Creations, Vec<usize>> = BTreeMap::new();
        // Some authors may have had only a part of the equal inserts that make up a row.
        let removals = structural
            .iter()
            .filter_map(|&it| Some((&self.writes[it].seen_row.as_ref()?.creations, it)));
        for (creations, write) in removals.sorted_by_key(|it| std::cmp::Reverse(it.0.len())) {
            let row = removed.keys().copied().find(|it| creations.is_subset(it));
            removed.entry(row.unwrap_or(creations)).or_default().push(write);
        }
        if !removed
            .values()
            .all(|removals| self.have_seen_row(commits, key, base, removals, &cells))
        {
            conflicts.push(Conflict::new("removal", key));
        }
        let rows = removed.into_keys().chain(row.as_ref().map(|row| &row.creations)).collect_vec();
        let has_row = |&write: &usize| rows.iter().any(|row| self.writes[write].is_same_row(row));
        if !cells.values().flatten().all(has_row) {
            conflicts.push(Conflict::new("other row", key));
        }
        row.map(|row| self.merge_cells(commits, &row, &cells, conflicts))
    }
}
