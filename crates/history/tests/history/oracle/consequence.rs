//! Defines the rows that late commits lose in a migration, by following every row of every version.

use std::collections::{BTreeMap, BTreeSet};

use super::migration::{Migrated, run_migration};
use super::schema::{Cells, RowName, Rows, TableNumber};
use super::step::{Expression, Step};
use super::{CommitSet, Oracle};

/// A value that no generated row has.
const MARKER: i64 = 1 << 40;

pub type VersionedRow = (u32, RowName);

/// The consequences of one migration.
#[derive(Debug)]
pub struct Consequences {
    pub version: u32,
    pub rows: BTreeSet<VersionedRow>,
    /// The affected rows, if the deletes alone violate a constraint. The engine can then still trace
    /// a row to a delete, unless a step of the migration verifies that constraint.
    pub optional_rows: BTreeSet<VersionedRow>,
}

/// The heads below one version, and the bases up to it.
#[derive(Default)]
pub(super) struct Versions {
    pub heads: BTreeMap<u32, Rows>,
    pub bases: BTreeMap<u32, Migrated>,
}

/// The rows that represent one row before and after the last migration.
type Successors = [BTreeSet<RowName>; 2];

impl Oracle {
    /// Returns the consequences of the migration to `version` when `incoming` joins `existing`, or
    /// `None` if a conflict or a failure precedes that version's base. `acceptances` has the numbers of
    /// the commits that accept each row.
    pub fn find_consequences(
        &self,
        existing: &CommitSet,
        incoming: &CommitSet,
        acceptances: &BTreeMap<VersionedRow, CommitSet>,
        version: u32,
        newest: u32,
    ) -> Option<Consequences> {
        let before = self.collect_versions(existing, version, newest)?;
        let after = self.collect_versions(&(existing | incoming), version, newest)?;
        let [old_writes, writes] =
            [existing, &(existing | incoming)].map(|it| self.list_live_writes(it, version));
        let changed_writes = old_writes.symmetric_difference(&writes);
        let mut written: BTreeSet<_> = changed_writes.map(|(row, ..)| row.clone()).collect();
        written.retain(|(at, row)| before.heads[at].get(row) != after.heads[at].get(row));
        let is_dropped = |[inputs, outputs]: &Successors| !inputs.is_empty() && outputs.is_empty();
        let is_discarded = |(at, row): &VersionedRow| {
            before.heads[at].get(row).is_some_and(|old| {
                let mut changed =
                    after.heads[at][row].iter().filter(|(c, value)| old[c] != **value);
                changed.all(|(&column, _)| self.is_column_discarded(*at, newest, (row.0, column)))
            })
        };
        let mut consequences = written.clone();
        consequences.retain(|row| {
            self.trace_row(&after, row).is_some_and(|it| {
                is_dropped(&it) || self.is_losing_cells(&before, &after, row, true)
            }) && !is_discarded(row)
        });
        let mut optional_rows = BTreeSet::new();

        let trace_both = |new: &Versions, row: &VersionedRow| {
            let old = self.trace_row(&before, row).filter(|old| !old[1].is_empty());
            old.zip(self.trace_row(new, row))
        };
        let is_affected = |new: &Versions, row: &VersionedRow| {
            let is_losing = || self.is_losing_cells(&before, new, row, false);
            trace_both(new, row).is_some_and(|(old, new)| {
                let keeps_key = |i: usize| old[i].iter().any(|a| new[i].iter().any(|b| a.1 == b.1));
                is_dropped(&new) || (keeps_key(0) && !keeps_key(1)) || is_losing()
            })
        };
        let has_ordinal = |(old, new): &(Successors, Successors)| {
            [(&before, old), (&after, new)].into_iter().any(|(versions, rows)| {
                let sources = rows[1].iter().flat_map(|row| &versions.bases[&version].sources[row]);
                sources.into_iter().any(|source| source.is_one_of_identical)
            })
        };
        let has_moved_parent = |(at, name): &VersionedRow| {
            let cells = &after.heads[at][name];
            let mut parents = after.heads[at].keys().filter(|parent| {
                *parent != name
                    && parent.1.len() == 1
                    && cells.values().any(|it| *it == parent.1[0])
            });
            let has_moved = |parent: &RowName| {
                trace_both(&after, &(*at, parent.clone()))
                    .is_some_and(|both| both.0[1] != both.1[1] || has_ordinal(&both))
            };
            parents.any(has_moved)
        };
        let is_harmless = |row: &VersionedRow| {
            let older = after.heads.iter().filter(|(at, _)| **at < row.0);
            let older = older.flat_map(|(&at, rows)| rows.keys().map(move |it| (at, it.clone())));
            let mut copies = older
                .filter(|it| is_written(&after, &[it.clone()].into(), row))
                .chain([row.clone()]);
            trace_both(&after, row).is_some_and(|both| {
                !both.1[1].is_empty()
                    && (has_ordinal(&both) || copies.any(|it| has_moved_parent(&it)))
            }) && !self.is_losing_cells(&before, &after, row, false)
        };
        let only_deletes = self.keep_only_deletes(&before, &after, &written);
        for (&at, rows) in &before.heads {
            for row in rows.keys().map(|name| (at, name.clone())) {
                if !has_lost_path(&before, &after, &row)
                    || is_written(&after, &written, &row)
                    || only_deletes.as_ref().is_some_and(|it| is_affected(it, &row))
                {
                    continue;
                }
                if is_affected(&after, &row) && !is_harmless(&row) {
                    let rows =
                        if only_deletes.is_some() { &mut consequences } else { &mut optional_rows };
                    rows.insert(row);
                }
            }
        }
        optional_rows.extend(list_overwritten_rows(&before, &after, version));
        let are_ordered = |a: usize, b: usize| {
            a == b
                || self.commits[a].ancestors.contains(&b)
                || self.commits[b].ancestors.contains(&a)
        };
        for (row, accepting) in acceptances.iter().filter(|(row, _)| row.0 < version) {
            let mut writes = writes.iter().filter(|it| self.is_copy(&after, row, &it.0));
            if writes.all(|write| accepting.iter().any(|&it| are_ordered(it, write.1))) {
                // A commit accepts the successor of a written row if its log had that write already.
                let is_source = |it: &VersionedRow| {
                    written.contains(it)
                        && it.0 < row.0
                        && row.0 + 1 == version
                        && self
                            .trace_row_until(&after, it, row.0)
                            .is_some_and(|it| it[1].iter().eq([&row.1]))
                };
                consequences.retain(|it| it != row && !is_source(it));
                optional_rows.remove(row);
            }
        }
        Some(Consequences { version, rows: consequences, optional_rows })
    }

    /// Returns whether `other` is `row`, a source of it or a successor of it.
    fn is_copy(&self, versions: &Versions, row: &VersionedRow, other: &VersionedRow) -> bool {
        if other.0 <= row.0 {
            return is_written(versions, &[other.clone()].into(), row);
        }
        self.trace_row_until(versions, row, other.0).is_some_and(|it| it[1].contains(&other.1))
    }

    /// Returns the row, the commit and the cells of each unretracted write below `version`.
    fn list_live_writes(
        &self,
        commits: &CommitSet,
        version: u32,
    ) -> BTreeSet<(VersionedRow, usize, Cells)> {
        let mut live = BTreeSet::new();
        for version in 1..version {
            for (row, writes) in self.collect_writes(commits, version) {
                live.extend(
                    writes
                        .into_iter()
                        .map(|it| ((version, row.clone()), it.commit.number, it.write.cells)),
                );
            }
        }
        live
    }

    fn collect_versions(&self, commits: &CommitSet, last: u32, newest: u32) -> Option<Versions> {
        let mut versions = Versions::default();
        for version in 1..=last {
            let state = Some(self.compute_state_in_chain(commits, version, newest))
                .filter(|it| it.version == version)?;
            versions.bases.insert(version, state.base.clone());
            versions.heads.extend((version < last).then(|| (version, state.rows.clone())));
        }
        Some(versions)
    }

    /// Returns `after` with each existing row of `written` as it was `before`.
    fn keep_only_deletes(
        &self,
        before: &Versions,
        after: &Versions,
        written: &BTreeSet<VersionedRow>,
    ) -> Option<Versions> {
        let mut result = Versions::default();
        result.bases.insert(1, after.bases[&1].clone());
        for (&version, head) in &after.heads {
            let (mut head, base) = (head.clone(), &result.bases[&version].rows);
            let (old_base, new_base) = (&before.bases[&version].rows, &after.bases[&version].rows);
            let written = written.iter().filter(|it| it.0 == version && head.contains_key(&it.1));
            let written: BTreeSet<_> = written.map(|(_, row)| row).collect();
            for row in base.keys().chain(new_base.keys()).chain(written.iter().copied()) {
                let source = match base.get(row) {
                    _ if written.contains(row) => &before.heads[&version],
                    cells if cells == new_base.get(row) => continue,
                    cells if cells == old_base.get(row) => &before.heads[&version],
                    _ => base,
                };
                head.remove(row);
                head.extend(source.get(row).map(|cells| (row.clone(), cells.clone())));
            }
            let (steps, schema) =
                (&self.migrations[version as usize], &self.schemas[version as usize]);
            result.bases.insert(version + 1, run_migration(steps, schema, &head).ok()?);
            result.heads.insert(version, head);
        }
        Some(result)
    }

    /// Returns `None` if a commit has deleted the row or one that represents it.
    pub(super) fn trace_row(&self, versions: &Versions, row: &VersionedRow) -> Option<Successors> {
        self.trace_row_until(versions, row, u32::MAX)
    }

    fn trace_row_until(
        &self,
        versions: &Versions,
        (first, row): &VersionedRow,
        last: u32,
    ) -> Option<Successors> {
        let mut successors = [BTreeSet::new(), [row.clone()].into()];
        for (&version, head) in versions.heads.range(*first..last) {
            successors = [std::mem::take(&mut successors[1]), BTreeSet::new()];
            for row in successors[0].clone() {
                head.get(&row)?;
                match versions.bases[&(version + 1)].list_targets(&row) {
                    copies if copies.is_empty() => {
                        successors[1].extend(self.list_derived_rows(version, head, row))
                    }
                    copies => successors[1].extend(copies),
                }
            }
        }
        Some(successors)
    }

    /// Returns what the migration after `version` computes from `row`, unless it deletes the row.
    pub(super) fn list_derived_rows(
        &self,
        version: u32,
        head: &Rows,
        row: RowName,
    ) -> BTreeSet<RowName> {
        let mut state = run_migration(&[], &self.schemas[version as usize], head).unwrap();
        let (mut copies, mut derived) = (BTreeSet::from([row.clone()]), BTreeSet::from([row]));
        for (table, step) in &self.migrations[version as usize] {
            let next = state.trace_step(*table, step, &state.rows);
            let follow = |rows: &BTreeSet<RowName>| -> BTreeSet<_> {
                rows.iter().flat_map(|row| next.list_targets(row)).collect()
            };
            if matches!(step, Step::Delete(_)) && follow(&copies).len() < copies.len() {
                return BTreeSet::new();
            }
            let mut next_derived = follow(&derived);
            for source in &derived {
                next_derived.extend(state.list_computed_rows(*table, step, source));
            }
            (copies, derived) = (follow(&copies), next_derived);
            state = next;
        }
        derived
    }
}

impl Migrated {
    /// Returns the result of `step` on `rows` of this schema. Its sources are among `rows`.
    pub(super) fn trace_step(&self, table: TableNumber, step: &Step, rows: &Rows) -> Self {
        let mut next = run_migration(&[], &self.schema, rows).unwrap();
        drop(next.apply_step(table, step));
        next
    }

    /// Returns the rows of `table` that `step` computes from `source`, which is in another table.
    pub(super) fn list_computed_rows(
        &self,
        table: TableNumber,
        step: &Step,
        source: &RowName,
    ) -> Vec<RowName> {
        if !step.is_deriving_from(source.0) {
            return Vec::new();
        }
        let mut rows = self.rows.clone();
        rows.retain(|name, _| name.0 != source.0 || name == source);
        let mut other_rows = rows.clone();
        other_rows.remove(source);
        // An update that selects a row counts even if it leaves the value as it is.
        let marking_step = match *step {
            Step::Update(column, _, condition) => {
                Step::Update(column, Expression::Constant(MARKER), condition)
            }
            _ => step.clone(),
        };
        let (next, mut computed) = (self.trace_step(table, step, &self.rows), Vec::new());
        for step in [step, &marking_step] {
            let [with, without] =
                [&rows, &other_rows].map(|it| self.trace_step(table, step, it).rows);
            let is_computed = |row: &&RowName| row.0 == table && with.get(row) != without.get(row);
            computed.extend(next.rows.keys().filter(is_computed).cloned());
        }
        computed
    }
}

impl Step {
    /// Returns whether the step computes rows from single rows or groups of `table`.
    fn is_deriving_from(&self, table: usize) -> bool {
        let expressions = self.list_expressions();
        match self {
            Self::InsertCounts { source, .. } => *source == table,
            Self::Update(..) | Self::Insert { .. } => {
                expressions.iter().any(|it| it.find_other_table() == Some(table))
                    && !expressions
                        .iter()
                        .any(|it| matches!(it, Expression::Total { other } if *other == table))
            }
            _ => false,
        }
    }
}

/// Returns whether `row` or a row that it is a copy of is among `written`.
fn is_written(after: &Versions, written: &BTreeSet<VersionedRow>, row: &VersionedRow) -> bool {
    let mut sources = after.bases[&row.0].sources.get(&row.1).into_iter().flatten();
    written.contains(row)
        || sources.any(|it| is_written(after, written, &(row.0 - 1, it.row.clone())))
}

/// Returns whether `row` had a copy at each later version that `after` lacks. Otherwise a newer copy
/// stands for it, or it was only looked up.
fn has_lost_path(before: &Versions, after: &Versions, (version, row): &VersionedRow) -> bool {
    let targets = before.bases[&(version + 1)].list_targets(row);
    let Some(head) = after.heads.get(&(version + 1)) else { return !targets.is_empty() };
    targets.into_iter().any(|target| {
        !after.bases[&(version + 1)].rows.contains_key(&target)
            && !head.contains_key(&target)
            && has_lost_path(before, after, &(version + 1, target))
    })
}

/// Returns the input rows of the migration to `version` with an unchanged cell that it keeps in `before` and
/// overwrites in `after`. The client's tests cover the columns that are exempt.
fn list_overwritten_rows(before: &Versions, after: &Versions, version: u32) -> Vec<VersionedRow> {
    let is_overwritten = |(name, cells): &(&RowName, &Cells)| {
        let is_kept = |versions: &Versions, column, value| {
            let base = &versions.bases[&version];
            base.list_targets(name)
                .iter()
                .any(|target| base.rows[target].get(column) == Some(value))
        };
        cells.iter().any(|(column, value)| {
            after.heads[&(version - 1)].get(name).is_some_and(|new| new[column] == *value)
                && is_kept(before, column, value)
                && !is_kept(after, column, value)
        })
    };
    before.heads[&(version - 1)]
        .iter()
        .filter(is_overwritten)
        .map(|(name, _)| (version - 1, name.clone()))
        .collect()
}
