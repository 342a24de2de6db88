//! Merges all writes of one version to one row over the migrated row.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{MergeRule, Value};

use super::amendment::AmendedWrite;
use super::schema::{Cells, ColumnNumber, Table, to_integer};
use super::{Commit, CommitSet, RowWrite, WriteKind};

/// A write, with the migrated row that its commit had underneath it.
#[derive(Clone)]
pub struct ObservedWrite<'a> {
    pub commit: &'a Commit,
    pub write: RowWrite,
    pub observed_base: Option<Cells>,
}

/// The amended writes that concern one row.
pub struct AmendedRow<'a> {
    pub commits: &'a [Commit],
    /// Those of the same key at older versions.
    pub older: Vec<AmendedWrite>,
    /// Those of older versions, for each copied cell.
    pub inherited: BTreeMap<ColumnNumber, Vec<AmendedWrite>>,
}

/// A candidate value of one cell. `commit` is `None` for a value that a migration computed.
#[derive(Clone, Debug)]
pub struct CellWrite {
    pub commit: Option<usize>,
    pub value: Value,
    pub is_relative: bool,
    pub is_update: bool,
}

impl CellWrite {
    /// Returns whether this inherited write descends from a delete among the newer `writes`.
    pub fn follows_delete(&self, commits: &[Commit], writes: &[ObservedWrite]) -> bool {
        let mut deletes = writes.iter().filter(|it| it.write.kind == WriteKind::Delete);
        self.commit
            .is_some_and(|own| deletes.any(|it| commits[own].ancestors.contains(&it.commit.number)))
    }
}

/// The writes to each cell of one row that nothing supersedes.
pub type CellHeads = BTreeMap<ColumnNumber, Vec<CellWrite>>;

impl ObservedWrite<'_> {
    pub fn is_writing(&self, column: ColumnNumber) -> bool {
        self.write.kind != WriteKind::Update || self.write.cells.contains_key(&column)
    }

    pub fn get_observed_value(&self, column: ColumnNumber) -> Option<&Value> {
        self.observed_base.as_ref().map(|cells| &cells[&column])
    }

    fn descends_from(&self, other: &Self) -> bool {
        self.commit.ancestors.contains(&other.commit.number)
    }
}

/// Returns the writes that no other write descends from.
pub fn find_heads<'a, 'b: 'a>(
    writes: impl Iterator<Item = &'a ObservedWrite<'b>> + Clone,
) -> Vec<&'a ObservedWrite<'b>> {
    writes.clone().filter(|write| !writes.clone().any(|other| other.descends_from(write))).collect()
}

/// Returns the non-key cells that merge and the columns that conflict, and updates `cell_heads`.
pub fn merge_cells(
    amended: &AmendedRow,
    table: &Table,
    base: Option<&Cells>,
    cell_heads: &mut CellHeads,
    writes: &[ObservedWrite],
    is_discarded: &dyn Fn(ColumnNumber) -> bool,
) -> (Cells, BTreeSet<ColumnNumber>) {
    let (mut cells, mut conflicting_columns) = (Cells::new(), BTreeSet::new());
    for column in table.list_value_columns() {
        let base = base.map(|cells| &cells[&column]);
        let writes: Vec<_> =
            writes.iter().filter(|write| write.is_writing(column)).cloned().collect();
        if writes.is_empty() {
            cells.extend(base.map(|value| (column, value.clone())));
            continue;
        }
        // The heads of a counter do not determine its value, but a claim loses against them.
        let heads = cell_heads.entry(column).or_default();
        let (commits, rule) = (amended.commits, table.columns[&column].rule);
        let seen: CommitSet =
            find_heads(writes.iter()).iter().flat_map(|w| w.commit.list_seen()).collect();
        // A reinserted cell ignores a resolution of an older conflict on the deleted row.
        let mut inherited = heads.clone();
        if find_heads(writes.iter())
            .iter()
            .all(|it| it.write.kind == WriteKind::Insert && it.observed_base.is_some())
            && find_heads(writes.iter()).iter().any(|it| it.get_observed_value(column) == base)
        {
            inherited.retain(|it| !it.is_update || !it.follows_delete(commits, &writes));
        }
        let unseen =
            inherited.iter().flat_map(|it| it.commit).flat_map(|it| commits[it].list_seen());
        let view = unseen.chain(seen.iter().copied()).collect();
        let replaced =
            amended.older.iter().filter(|it| base.is_none() && it.column == Some(column));
        let older = amended.inherited.get(&column).into_iter().flatten().chain(replaced);
        let older = older.filter(|write| write.is_stale(commits, &view));
        let older_inserts = list_concurrent_counters(amended, column, heads, &writes);
        let candidates = find_cell_heads(column, base, &inherited, &writes, older.count() > 0);
        *heads = find_cell_heads(column, None, heads, &writes, false);
        let find_greatest = || {
            find_heads(writes.iter())
                .iter()
                .filter_map(|it| it.write.cells.get(&column))
                .max()
                .cloned()
        };
        let merged = match rule {
            None if is_discarded(column) && find_greatest().is_some() => find_greatest(),
            Some(MergeRule::Sum) => merge_counter(column, base, older_inserts, &writes),
            None => {
                // An update supersedes the cell of an equal insert.
                let has_update = candidates.iter().any(|it| it.is_update);
                let candidates = candidates
                    .into_iter()
                    .filter(|it| !has_update || it.is_update || it.commit.is_none());
                select_value(commits, &Vec::from_iter(candidates), None)
            }
            rule => select_value(commits, &candidates, rule),
        };
        match merged {
            Some(value) => _ = cells.insert(column, value),
            None => _ = conflicting_columns.insert(column),
        }
    }
    (cells, conflicting_columns)
}

/// Returns this version's newest writes to the cell, and the older ones that they did not see.
fn find_cell_heads(
    column: ColumnNumber,
    base: Option<&Value>,
    inherited: &[CellWrite],
    writes: &[ObservedWrite],
    is_base_amended: bool,
) -> Vec<CellWrite> {
    let heads = find_heads(writes.iter());
    let convert = |head: &&ObservedWrite| CellWrite {
        commit: Some(head.commit.number),
        value: head.write.cells[&column].clone(),
        is_relative: head.write.relative_columns.contains(&column),
        is_update: head.write.kind == WriteKind::Update,
    };
    let mut candidates: Vec<_> =
        heads.iter().filter(|head| head.write.kind != WriteKind::Delete).map(convert).collect();
    let is_seen = |number| heads.iter().any(|head| head.commit.list_seen().contains(&number));
    let unseen: Vec<_> =
        inherited.iter().filter(|old| old.commit.is_some_and(|number| !is_seen(number))).collect();
    let is_base_seen =
        !candidates.is_empty() && heads.iter().any(|head| head.get_observed_value(column) == base);
    if let Some(base) = base.filter(|_| unseen.is_empty() && !is_base_seen && !is_base_amended) {
        candidates.push(CellWrite {
            commit: None,
            value: base.clone(),
            is_relative: true,
            is_update: false,
        });
    }
    candidates.extend(unseen.into_iter().cloned());
    candidates
}

fn select_value(commits: &[Commit], heads: &[CellWrite], rule: Option<MergeRule>) -> Option<Value> {
    let non_null =
        heads.iter().map(|head| head.value.clone()).filter(|value| *value != Value::Null);
    let get_order =
        |head: &&CellWrite| head.commit.map(|number| (commits[number].time, commits[number].id));
    match rule {
        Some(MergeRule::Max) => Some(non_null.max().unwrap_or(Value::Null)),
        Some(MergeRule::Min) => Some(non_null.min().unwrap_or(Value::Null)),
        Some(MergeRule::Latest) if heads.iter().all(|head| head.commit.is_some()) => {
            heads.iter().max_by_key(get_order).map(|head| head.value.clone())
        }
        _ => {
            let is_equal = heads.iter().all(|head| head.value == heads[0].value);
            let readers: BTreeSet<_> =
                heads.iter().filter(|head| head.is_relative).map(|head| head.commit).collect();
            heads.first().filter(|_| is_equal && readers.len() <= 1).map(|head| head.value.clone())
        }
    }
}

/// A row that replaces its base row gains only the older inserts that are concurrent with it. Returns
/// their values, if writes to the base cell explain its change.
fn list_concurrent_counters(
    amended: &AmendedRow,
    column: ColumnNumber,
    inherited: &[CellWrite],
    writes: &[ObservedWrite],
) -> Option<Vec<Value>> {
    let resets = find_heads(writes.iter().filter(|it| it.write.kind != WriteKind::Update));
    resets.iter().find(|it| it.write.kind == WriteKind::Insert && it.observed_base.is_some())?;
    let views: Vec<_> = resets.iter().map(|it| it.commit.list_seen()).collect();
    let has_seen = |view: &CommitSet, it: &CellWrite| it.commit.is_none_or(|n| view.contains(&n));
    views.iter().find(|view| {
        let mut older = amended.inherited.get(&column).into_iter().flatten();
        older.any(|it| it.is_stale(amended.commits, view))
            || inherited.iter().any(|it| !has_seen(view, it))
    })?;
    let unseen = inherited.iter().filter(|it| !views.iter().any(|view| has_seen(view, it)));
    let follows_reset = |number: usize| {
        resets.iter().any(|it| amended.commits[number].ancestors.contains(&it.commit.number))
    };
    unseen
        .map(|it| {
            (!it.is_update && !it.commit.is_some_and(follows_reset)).then(|| it.value.clone())
        })
        .collect()
}

/// Adds increments. An insert or a delete resets the increments that it descends from.
fn merge_counter(
    column: ColumnNumber,
    base: Option<&Value>,
    older_inserts: Option<Vec<Value>>,
    writes: &[ObservedWrite],
) -> Option<Value> {
    let resets = find_heads(writes.iter().filter(|write| write.write.kind != WriteKind::Update));
    let inserts: Vec<_> =
        resets.iter().copied().filter(|reset| reset.write.kind != WriteKind::Delete).collect();
    let increments = writes.iter().filter(|write| {
        write.write.kind == WriteKind::Update
            && !resets.iter().any(|reset| reset.descends_from(write))
    });
    let sum: i64 =
        increments.chain(inserts).map(|write| to_integer(&write.write.cells[&column])).sum();
    if let Some(values) = older_inserts {
        return Some(Value::Integer(sum + values.iter().map(to_integer).sum::<i64>()));
    }
    let base = base.map_or(0, to_integer);
    // A row that replaces its base row does not receive the late changes of that row.
    let base_changes =
        resets.iter().map(|reset| if reset.observed_base.is_some() { 0 } else { base });
    Some(Value::Integer(
        sum + base_changes.min_by_key(|change| (change.abs(), *change)).unwrap_or(base),
    ))
}
