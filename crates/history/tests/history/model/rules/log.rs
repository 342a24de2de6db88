//! Commits, writes and the lookups on them.
//!
//! A commit stores its ancestors and its net writes. What its author saw is derived from the writes
//! among those ancestors, and never from the author's rows.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use crate::model::schema::{Address, Name, Rule, Schema, Table, Values};

/// What a write addresses: one cell, or the key itself if `column` is `None`. Versions start at 0.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Target {
    pub version: usize,
    pub address: Address,
    pub column: Option<Name>,
}

impl Target {
    pub fn from_key(version: usize, address: Address) -> Self {
        Self { version, address, column: None }
    }

    pub fn with_column(self, column: Name) -> Self {
        Self { column: Some(column), ..self }
    }
}

impl fmt::Debug for Target {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "v{} {:?}", self.version + 1, self.address)?;
        self.column.map_or(Ok(()), |column| write!(formatter, ".{column}"))
    }
}

/// A set of indexes into [`Log::commits`].
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct CommitSet([u64; 12]);

impl CommitSet {
    pub fn contains(&self, commit: usize) -> bool {
        self.0[commit / 64] >> (commit % 64) & 1 == 1
    }

    pub fn with_commit(mut self, commit: usize) -> Self {
        self.0[commit / 64] |= 1 << (commit % 64);
        self
    }

    pub fn union(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] | other.0[index]))
    }

    pub fn iter(self) -> impl Iterator<Item = usize> {
        let end = self.0.iter().rposition(|word| *word != 0).map_or(0, |index| index * 64 + 64);
        (0..end).filter(move |&commit| self.contains(commit))
    }
}

impl fmt::Debug for CommitSet {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}

/// Indexes into [`Log::writes`].
pub type Writes = BTreeSet<usize>;

/// A row's key, and then the keys of its sources at older versions.
pub type Path = Vec<Target>;

/// What created a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Creation {
    Insert(usize),
    /// A `GROUP BY` row has no insert.
    Group(Address),
}

impl Creation {
    pub fn get_write(&self) -> Option<usize> {
        if let Self::Insert(write) = self { Some(*write) } else { None }
    }
}

pub type Creations = BTreeSet<Creation>;

/// A row's values, with the results of lookups along its lineage. A table stores only `values`.
#[derive(Clone, Debug, Default)]
pub struct Row {
    pub values: Values,
    pub path: Path,
    /// The newest inserts in effect on `path`. They decide whether two authors meant one row.
    pub creations: Creations,
    /// The updates and increments in effect on the row.
    pub writes: BTreeMap<Name, Writes>,
    /// The cells of a ranked copy or a group. They inherit no write, so only their values are compared.
    pub computed_columns: BTreeSet<Name>,
}

impl Row {
    pub fn list_cell_writes(&self) -> Writes {
        self.writes.values().flatten().copied().collect()
    }

    pub fn list_inserts(&self) -> impl Iterator<Item = usize> {
        self.creations.iter().filter_map(Creation::get_write)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Insert,
    Delete,
    Update,
    Increment,
    /// Names the writes that stand in one key or cell.
    Restore,
}

#[derive(Clone, Debug)]
pub struct Write {
    pub commit: usize,
    pub target: Target,
    pub kind: Kind,
    /// The inserted row, the new cell or the difference.
    pub values: Values,
    /// The row that had the key before the commit.
    pub seen_row: Option<Row>,
    /// The row that the last migration had put under the key.
    pub seen_base_row: Option<Row>,
    /// For each written reference, what created the parent that the author meant.
    pub seen_parents: BTreeMap<Name, Creations>,
    /// The inserted row had this key before the commit.
    pub original_key: Option<Address>,
    /// Whether `seen_row` has another key after the commit.
    pub moves_row: bool,
    pub reads_cell: bool,
    /// The writes to `target` that were in effect for the author after this one. For a restore of a
    /// `MERGE SUM` cell, the contested increments that stand.
    pub history: Writes,
    /// The writes that a restore discards.
    pub undone: Writes,
    /// The writes that a restore names as standing.
    pub kept: Writes,
    /// For the copy of an `ON DUPLICATE KEEP` row that a resolution has renumbered, the discarded insert.
    pub moved_insert: Option<usize>,
}

impl Write {
    pub fn new(commit: usize, target: Target, kind: Kind) -> Self {
        Self {
            commit,
            target,
            kind,
            values: Values::new(),
            seen_row: None,
            seen_base_row: None,
            seen_parents: BTreeMap::new(),
            original_key: None,
            moves_row: false,
            reads_cell: false,
            history: Writes::new(),
            undone: Writes::new(),
            kept: Writes::new(),
            moved_insert: None,
        }
    }

    pub fn is_key_change(&self) -> bool {
        self.moves_row || self.original_key.is_some()
    }

    /// Returns whether the author addressed the row of `creations`. Equal inserts may have joined it.
    pub fn is_same_row(&self, creations: &Creations) -> bool {
        self.seen_row.as_ref().is_some_and(|row| row.creations.is_subset(creations))
    }
}

#[derive(Debug)]
pub struct Commit {
    pub ancestors: CommitSet,
    pub is_resolution: bool,
    pub writes: Vec<usize>,
}

/// All commits of one history. A state is a subset of them.
#[derive(Default)]
pub struct Log {
    pub schemas: Vec<Schema>,
    pub commits: Vec<Commit>,
    pub writes: Vec<Write>,
    /// The writes to each key and its cells.
    pub write_index: BTreeMap<Target, Vec<usize>>,
}

impl Log {
    /// Adds a commit without writes, and returns its index.
    pub fn add_commit(&mut self, ancestors: CommitSet, is_resolution: bool) -> usize {
        self.commits.push(Commit { ancestors, is_resolution, writes: Vec::new() });
        self.commits.len() - 1
    }

    /// Adds `write` to its commit, and returns its index.
    pub fn add_write(&mut self, mut write: Write) -> usize {
        let index = self.writes.len();
        if matches!(write.kind, Kind::Insert | Kind::Delete | Kind::Update) {
            write.history = self.find_effective(self.commits[write.commit].ancestors, write.target);
        }
        if !matches!(write.kind, Kind::Restore | Kind::Increment) {
            write.history.insert(index);
        }
        self.write_index.entry(Target { column: None, ..write.target }).or_default().push(index);
        self.commits[write.commit].writes.push(index);
        self.writes.push(write);
        index
    }

    pub fn get_table(&self, target: Target) -> &Table {
        self.schemas[target.version].get_table(target.address.table)
    }

    pub fn get_rule(&self, target: Target) -> Option<Rule> {
        self.get_table(target).get_rule(target.column?)
    }

    /// Returns whether the author of the write `later` had the commit of the write `earlier`.
    pub fn has_ancestor(&self, later: usize, earlier: usize) -> bool {
        self.commits[self.writes[later].commit].ancestors.contains(self.writes[earlier].commit)
    }

    /// Returns the write of `commit` to `target`, if any.
    pub fn find_write(&self, commit: usize, target: Target) -> Option<usize> {
        self.commits[commit].writes.iter().copied().find(|&it| self.writes[it].target == target)
    }

    /// Returns the writes of `commits` to the key of `target` and to its cells.
    pub fn list_row_writes(&self, commits: CommitSet, target: Target) -> Vec<usize> {
        let writes = self.write_index.get(&Target { column: None, ..target }).into_iter().flatten();
        writes.copied().filter(|&write| commits.contains(self.writes[write].commit)).collect()
    }

    pub fn list_writes(&self, commits: CommitSet, target: Target) -> Writes {
        let writes = self.list_row_writes(commits, target).into_iter();
        writes.filter(|&write| self.writes[write].target == target).collect()
    }

    /// Returns the `writes` whose commits are not ancestors of another one's.
    pub fn list_newest(&self, writes: &Writes) -> Writes {
        let is_newest = |write: &usize| !writes.iter().any(|&it| self.has_ancestor(it, *write));
        writes.iter().copied().filter(is_newest).collect()
    }

    /// Returns the writes of `commits` that are in effect on `target`, and whether their authors
    /// disagree on one.
    pub fn merge_histories(&self, commits: CommitSet, target: Target) -> (Writes, bool) {
        let writes = self.list_writes(commits, target);
        if self.get_rule(target) == Some(Rule::Sum) {
            return self.merge_increments(&writes);
        }
        let newest = self.list_newest(&writes);
        let merged: Writes =
            newest.iter().flat_map(|&it| &self.writes[it].history).copied().collect();
        let has_discarded = |&write: &usize| {
            merged.difference(&self.writes[write].history).any(|&it| self.has_ancestor(write, it))
        };
        let is_disputed = newest.iter().any(has_discarded);
        (merged, is_disputed)
    }

    fn merge_increments(&self, writes: &Writes) -> (Writes, bool) {
        let (mut effective, mut is_disputed) = (Writes::new(), false);
        for increment in writes.iter().filter(|&&it| self.writes[it].kind == Kind::Increment) {
            let is_undone = |restore: &usize| self.writes[*restore].undone.contains(increment);
            let is_decided =
                |it: &usize| is_undone(it) || self.writes[*it].history.contains(increment);
            let newest = self.list_newest(&writes.iter().copied().filter(is_decided).collect());
            if newest.iter().any(is_undone) {
                is_disputed |= !newest.iter().all(is_undone);
            } else {
                effective.insert(*increment);
            }
        }
        (effective, is_disputed)
    }

    pub fn find_effective(&self, commits: CommitSet, target: Target) -> Writes {
        self.merge_histories(commits, target).0
    }

    pub fn is_in_effect(&self, commits: CommitSet, write: usize) -> bool {
        self.find_effective(commits, self.writes[write].target).contains(&write)
    }

    /// Returns the user's insert of which `write` is a renumbered copy, or else `write`.
    pub fn find_original(&self, write: usize) -> usize {
        self.writes[write].moved_insert.map_or(write, |insert| self.find_original(insert))
    }

    /// Returns `write` if it is in effect, or else a renumbered copy of it that is.
    pub fn find_effective_copy(&self, commits: CommitSet, write: usize) -> Option<usize> {
        if self.is_in_effect(commits, write) {
            return Some(write);
        }
        let copies =
            (write..self.writes.len()).filter(|&it| self.writes[it].moved_insert == Some(write));
        copies.filter_map(|copy| self.find_effective_copy(commits, copy)).next()
    }

    /// Looks up the writes of `commits` that are in effect on the row of `path`. With `is_base`, those
    /// of its own version are omitted.
    pub fn find_row(&self, commits: CommitSet, path: &Path, is_base: bool) -> Row {
        let mut row = Row { path: path.clone(), ..Row::default() };
        for &key in path.iter().rev() {
            let commits = if is_base && key == path[0] { CommitSet::default() } else { commits };
            let own = self.list_newest(&self.find_effective(commits, key));
            row.creations.extend(own.into_iter().map(Creation::Insert));
            if row.creations.is_empty() {
                row.creations.insert(Creation::Group(key.address));
            }
            let is_copy =
                path.windows(2).any(|it| it[0] == key && it[1].address.table != key.address.table);
            row.writes.retain(|column, _| !is_copy && self.get_table(key).columns.contains(column));
            for column in self.list_written_columns(commits, key) {
                let mut cell = self.find_effective(commits, key.with_column(column));
                cell.retain(|&write| self.writes[write].is_same_row(&row.creations));
                row.writes.entry(column).or_default().extend(cell);
            }
        }
        row
    }

    pub fn list_written_columns(&self, commits: CommitSet, key: Target) -> BTreeSet<Name> {
        let writes = self.list_row_writes(commits, key).into_iter();
        writes.filter_map(|write| self.writes[write].target.column).collect()
    }

    /// Follows the original keys of `creations` back to the statements that created the row.
    pub fn trace_key_changes(&self, creations: &Creations) -> Creations {
        for write in creations.iter().filter_map(Creation::get_write).map(|it| &self.writes[it]) {
            if let Some(address) = write.original_key {
                let former = self.find_write(write.commit, Target { address, ..write.target });
                let row = self.writes[former.unwrap()].seen_row.as_ref().unwrap();
                return self.trace_key_changes(&row.creations);
            }
        }
        creations.clone()
    }
}
