//! The rows of a set of commits on generated schemas and migrations, and their plain conflicts.
//!
//! It is deliberately naive: every state is recomputed from the whole set, ancestors are explicit
//! sets, and no merge or migration code of the engine is used. It has no conflict rules for key changes,
//! reused keys or discarded writes. `crate::model` has those, on one schema.

pub mod amendment;
pub mod claim;
pub mod consequence;
mod existence;
mod key_holders;
mod lost_cells;
pub mod migration;
mod redirect;
mod row;
pub mod schema;
pub mod step;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::rc::Rc;

use anabranch_history::{CommitId, ConflictKind};

use self::amendment::{AmendedWrite, Amendment};
use self::existence::merge_existence;
use self::migration::{Migrated, Source, run_migration};
use self::row::{AmendedRow, CellHeads, ObservedWrite, find_heads, merge_cells};
use self::schema::{Cells, ColumnNumber, RowName, Rows, Schema, TableNumber, find_violations};
use self::step::Step;

/// Indexes into [`Oracle::commits`]. A set contains the ancestors of its members.
pub type CommitSet = BTreeSet<usize>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteKind {
    Insert,
    Update,
    Delete,
}

#[derive(Clone, Debug)]
pub struct RowWrite {
    pub kind: WriteKind,
    /// The written cells. An update of a `MERGE SUM` column has the increment.
    pub cells: Cells,
    pub relative_columns: BTreeSet<ColumnNumber>,
    /// Whether a statement moved the row that had this key to another key.
    pub is_former_key: bool,
    /// The key from which a statement moved the written row.
    pub former_key: Option<Vec<anabranch_table::Value>>,
    /// Whether the write is a reinsert or a part of a key change.
    pub replaces_row: bool,
}

/// Writes by schema version.
pub type Writes = BTreeMap<u32, BTreeMap<RowName, RowWrite>>;

#[derive(Debug)]
pub struct Commit {
    pub number: usize,
    /// Breaks ties of `MERGE LATEST`.
    pub id: CommitId,
    pub time: i64,
    pub ancestors: CommitSet,
    pub writes: Writes,
    pub amendments: Vec<Amendment>,
}

impl Commit {
    /// Returns whether the commit writes or amends a row of `version` or of an older one.
    fn affects_version(&self, version: u32) -> bool {
        let amended = self.amendments.iter().map(|amendment| amendment.version);
        self.writes.keys().copied().chain(amended).any(|other| other <= version)
    }

    /// Returns the commit and its ancestors.
    pub fn list_seen(&self) -> CommitSet {
        self.ancestors.iter().copied().chain([self.number]).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Conflict {
    pub kind: ConflictKind,
    /// For a moved row, only that row. All failures of a migration are one conflict.
    pub rows: BTreeSet<RowName>,
    /// The columns of a cell conflict or a lost claim.
    pub columns: BTreeSet<ColumnNumber>,
    /// The rows that a moved row has become.
    pub targets: BTreeSet<RowName>,
}

impl Conflict {
    pub fn new(kind: ConflictKind, rows: impl IntoIterator<Item = RowName>) -> Self {
        Self {
            kind,
            rows: rows.into_iter().collect(),
            columns: BTreeSet::new(),
            targets: BTreeSet::new(),
        }
    }
}

type AmendedCells = BTreeMap<RowName, BTreeMap<ColumnNumber, Vec<AmendedWrite>>>;

/// The rows at `version`. With conflicts, `version` is the oldest that has any.
#[derive(Debug, Default)]
pub struct State {
    pub version: u32,
    pub rows: Rows,
    pub conflicts: BTreeSet<Conflict>,
    pub base: Migrated,
    /// For each base row, the older-version writes that its copied cells have.
    inherited: BTreeMap<RowName, CellHeads>,
    cell_heads: BTreeMap<RowName, CellHeads>,
    /// For each cell, the amended writes to it and to the cells that it is a copy of.
    amended_cells: AmendedCells,
    /// The rows that have a newest write without a migrated row underneath it.
    independent_rows: BTreeSet<RowName>,
}

/// The commits, the version and the end of the chain.
type StateKey = (CommitSet, [u32; 2]);

#[derive(Default)]
pub struct Oracle {
    /// Element `n` creates version `n + 1`.
    pub migrations: Vec<Vec<(TableNumber, Step)>>,
    /// Element `n` is the schema of version `n`.
    pub schemas: Vec<Schema>,
    pub commits: Vec<Commit>,
    cache: RefCell<HashMap<StateKey, Rc<State>>>,
}

impl Oracle {
    pub fn compute_state(&self, commits: &CommitSet, version: u32) -> Rc<State> {
        self.compute_state_in_chain(commits, version, u32::MAX)
    }

    /// Returns the state in a branch whose chain ends at `newest`. Cells of a column that the chain
    /// discards do not conflict, so a longer chain changes no state that is free of conflicts.
    pub fn compute_state_in_chain(
        &self,
        commits: &CommitSet,
        version: u32,
        newest: u32,
    ) -> Rc<State> {
        if version == 0 {
            return Rc::default();
        }
        let mut later_steps = self.migrations.iter().skip(newest as usize).flatten();
        let newest = if later_steps.any(|it| matches!(it.1, Step::DropColumn(_))) {
            newest
        } else {
            u32::MAX
        };
        let is_relevant = |number: &usize| self.commits[*number].affects_version(version);
        let key = (commits.iter().copied().filter(is_relevant).collect(), [version, newest]);
        if let Some(state) = self.cache.borrow().get(&key) {
            return Rc::clone(state);
        }
        let previous = self.compute_state_in_chain(commits, version - 1, newest);
        if !previous.conflicts.is_empty() {
            return previous;
        }
        let state = Rc::new(self.merge_version(commits, &previous, newest));
        self.cache.borrow_mut().insert(key, Rc::clone(&state));
        state
    }

    /// Returns whether a migration after `version` and up to `newest` drops the column unread.
    fn is_column_discarded(
        &self,
        version: u32,
        newest: u32,
        column: (TableNumber, ColumnNumber),
    ) -> bool {
        let migrations = self.migrations.iter().zip(&self.schemas[1..]).take(newest as usize);
        for (steps, schema) in migrations.skip(version as usize) {
            if steps.iter().any(|(table, step)| step.list_read_columns(*table).contains(&column)) {
                return false;
            }
            match schema.get(&column.0) {
                Some(table) if table.columns.contains_key(&column.1) => {}
                table => return table.is_some(),
            }
        }
        false
    }

    fn merge_version(&self, commits: &CommitSet, previous: &State, newest: u32) -> State {
        let index = previous.version as usize;
        let base =
            match run_migration(&self.migrations[index], &self.schemas[index], &previous.rows) {
                Ok(base) => base,
                Err(rows) => {
                    let conflicts = [Conflict::new(ConflictKind::Migration, rows)].into();
                    let rows = previous.rows.clone();
                    return State {
                        version: previous.version,
                        rows,
                        conflicts,
                        ..State::default()
                    };
                }
            };
        let (version, inherited) =
            (previous.version + 1, inherit_cells(&previous.cell_heads, &base));
        let (rows, cell_heads) = (base.rows.clone(), inherited.clone());
        let mut state = State { version, rows, base, inherited, cell_heads, ..State::default() };
        let inherited_amended = inherit_cells(&previous.amended_cells, &state.base);
        let amended_rows = self.collect_amended_writes(commits, version);
        let written_rows = self.collect_writes(commits, version);
        state.amended_cells = inherited_amended.clone();
        for (name, amended) in &amended_rows {
            for column in state.base.schema[&name.0].list_value_columns() {
                let writes =
                    amended.iter().filter(|write| write.column.is_none_or(|c| c == column));
                let cells = state.amended_cells.entry(name.clone()).or_default();
                cells.entry(column).or_default().extend(writes.cloned());
            }
        }
        for (name, writes) in written_rows {
            let (older, older_amended) = self.collect_older_writes(commits, version, &name);
            let amended = AmendedRow {
                older: older_amended,
                commits: &self.commits,
                inherited: inherited_amended.get(&name).cloned().unwrap_or_default(),
            };
            let (base, heads) = (state.rows.remove(&name), find_heads(writes.iter()));
            if heads.iter().any(|head| head.observed_base.is_none()) {
                state.independent_rows.insert(name.clone());
            }
            let moves = heads.iter().flat_map(|head| {
                self.list_moves(commits, &state, head.commit, version, [&name, &name])
            });
            let moves: Vec<_> = moves.collect();
            let deletes = heads.iter().filter(|it| it.write.kind == WriteKind::Delete);
            let deletes = Vec::from_iter(deletes.filter(|_| base.is_some()).map(|it| it.commit));
            if !moves.is_empty()
                || self.has_deletes_of_different_rows(commits, &state, &deletes, version, &name)
            {
                let targets =
                    moves.into_iter().flatten().filter(|target| *target != name).collect();
                state
                    .conflicts
                    .insert(Conflict { targets, ..Conflict::new(ConflictKind::Moved, [name]) });
                continue;
            }
            let exists = merge_existence(
                base.as_ref(),
                &heads,
                &older,
                &amended,
                &state.base.schema[&name.0],
                state.inherited.get(&name).unwrap_or(&CellHeads::new()),
            );
            let is_inserted = writes.iter().any(|it| it.write.kind == WriteKind::Insert);
            match exists.filter(|exists| !exists || base.is_some() || is_inserted) {
                None => _ = state.conflicts.insert(Conflict::new(ConflictKind::Existence, [name])),
                Some(false) => {}
                Some(true) => {
                    let table = &state.base.schema[&name.0];
                    let cell_heads = state.cell_heads.entry(name.clone()).or_default();
                    let is_discarded =
                        |column| self.is_column_discarded(version, newest, (name.0, column));
                    let (mut cells, columns) = merge_cells(
                        &amended,
                        table,
                        base.as_ref(),
                        cell_heads,
                        &writes,
                        &is_discarded,
                    );
                    cells.extend(table.key.iter().copied().zip(name.1.iter().cloned()));
                    state.rows.insert(name.clone(), cells);
                    if !columns.is_empty() {
                        state.conflicts.insert(Conflict {
                            columns,
                            ..Conflict::new(ConflictKind::Cell, [name])
                        });
                    }
                }
            }
        }
        if state.conflicts.is_empty() {
            let violations = find_violations(&state.base.schema, &state.rows).into_iter();
            state.conflicts.extend(violations.map(|(kind, rows)| Conflict::new(kind, rows)));
        }
        state
    }

    /// Returns the base of `version` that the author of `commit` saw.
    fn compute_observed_base(&self, commit: &Commit, version: u32) -> Rc<State> {
        // Without the commit's writes to `version`, whose evaluation needs this result.
        let is_older = |number: &usize| self.commits[*number].affects_version(version - 1);
        let seen: CommitSet = commit.list_seen().into_iter().filter(is_older).collect();
        let key = (seen, [version + OBSERVED_VERSION_OFFSET, u32::MAX]);
        if let Some(state) = self.cache.borrow().get(&key) {
            return Rc::clone(state);
        }
        let previous = self.compute_state(&key.0, version - 1);
        assert!(
            previous.conflicts.is_empty(),
            "commit {} was written over conflicts",
            commit.number
        );
        let state = Rc::new(self.merge_version(&CommitSet::new(), &previous, u32::MAX));
        self.cache.borrow_mut().insert(key, Rc::clone(&state));
        state
    }

    fn collect_amended_writes(
        &self,
        commits: &CommitSet,
        version: u32,
    ) -> BTreeMap<RowName, Vec<AmendedWrite>> {
        let mut decisions: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for commit in commits.iter().map(|&number| &self.commits[number]) {
            for amendment in commit.amendments.iter().filter(|it| it.version == version) {
                let write = (amendment.row.clone(), amendment.target, amendment.column);
                decisions.entry(write).or_default().push((commit.number, amendment.kind));
            }
        }
        let mut rows: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for ((row, target, column), amendments) in decisions {
            rows.entry(row).or_default().push(AmendedWrite { target, column, amendments });
        }
        rows
    }

    /// Returns the writes of `commits` to `version` that they have not retracted.
    pub fn collect_writes(
        &self,
        commits: &CommitSet,
        version: u32,
    ) -> BTreeMap<RowName, Vec<ObservedWrite<'_>>> {
        let amended = self.collect_amended_writes(commits, version);
        let mut writes: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for commit in commits.iter().map(|&number| &self.commits[number]) {
            let Some(changeset) = commit.writes.get(&version) else { continue };
            let observed = self.compute_observed_base(commit, version);
            for (name, write) in changeset {
                let is_retracted = |column| {
                    amended.get(name).into_iter().flatten().any(|other| {
                        (other.target, other.column) == (commit.number, column)
                            && other.is_retracted(&self.commits, None)
                    })
                };
                let (mut write, had_cells) = (write.clone(), !write.cells.is_empty());
                write.cells.retain(|&column, _| !is_retracted(Some(column)));
                if is_retracted(None) || (had_cells && write.cells.is_empty()) {
                    continue;
                }
                let observed_base = observed.base.rows.get(name).cloned();
                writes.entry(name.clone()).or_default().push(ObservedWrite {
                    commit,
                    write,
                    observed_base,
                });
            }
        }
        writes
    }

    /// Returns whether two of `deletes` each had one of the identical rows underneath `row` of `version`
    /// that the other lacked.
    fn has_deletes_of_different_rows(
        &self,
        commits: &CommitSet,
        state: &State,
        deletes: &[&Commit],
        version: u32,
        row: &RowName,
    ) -> bool {
        if version == 1 || deletes.len() < 2 {
            return false;
        }
        let get_sources = |state: &State| state.base.sources.get(row).cloned().unwrap_or_default();
        let sources = match version == state.version {
            true => get_sources(state),
            false => get_sources(&self.compute_state(commits, version)),
        };
        let has_source = |author: &Commit, source: &RowName| {
            get_sources(&self.compute_observed_base(author, version))
                .iter()
                .any(|it| it.row == *source)
        };
        let has_own_row = |left: &Commit, right: &Commit| {
            let mut identical = sources.iter().filter(|it| it.is_one_of_identical);
            identical.any(|it| has_source(left, &it.row) && !has_source(right, &it.row))
        };
        deletes.iter().any(|a| deletes.iter().any(|b| has_own_row(a, b) && has_own_row(b, a)))
            || sources.iter().any(|source| {
                let mut older = deletes.to_vec();
                older.retain(|it| {
                    has_source(it, &source.row)
                        && !self
                            .compute_state(&it.list_seen(), version - 1)
                            .independent_rows
                            .contains(&source.row)
                });
                self.has_deletes_of_different_rows(commits, state, &older, version - 1, &source.row)
            })
    }

    /// Traces `row` of `version`, as `author` saw it, back through the migrations. For each row on
    /// that path which now maps elsewhere, returns what it has become in the base of `state`.
    fn list_moves(
        &self,
        commits: &CommitSet,
        state: &State,
        author: &Commit,
        version: u32,
        [row, written]: [&RowName; 2],
    ) -> Vec<Vec<RowName>> {
        let list_targets = |version: u32, source: &RowName| match version == state.version {
            true => state.base.list_targets(source),
            false => self.compute_state(commits, version).base.list_targets(source),
        };
        let mut moves = Vec::new();
        if version == 1 {
            return moves;
        }
        let observed = self.compute_observed_base(author, version);
        let older = self.compute_state(&author.list_seen(), version - 1);
        let sources = observed.base.sources.get(row).map_or(&[][..], Vec::as_slice);
        // A collapsed row is the same while one of its sources remains.
        let is_remaining = |source: &&Source| list_targets(version, &source.row).contains(row);
        let is_same = sources.iter().any(|source| is_remaining(&source));
        for source in sources.iter().filter(|source| !is_same || is_remaining(source)) {
            let mut targets = list_targets(version, &source.row);
            if !targets.contains(row) && !targets.is_empty() {
                for later in version + 1..=state.version {
                    targets =
                        targets.iter().flat_map(|target| list_targets(later, target)).collect();
                }
                // A later migration can give the row the key under which it was `written`.
                if source.is_one_of_identical || !targets.contains(written) {
                    moves.push(targets);
                }
            }
            if !older.independent_rows.contains(&source.row) {
                moves.extend(self.list_moves(
                    commits,
                    state,
                    author,
                    version - 1,
                    [&source.row, written],
                ));
            }
        }
        moves
    }
}

/// Separates the cache keys of observed bases from those of states.
const OBSERVED_VERSION_OFFSET: u32 = 1000;

/// A copied cell keeps its writes, so it merges as if there were no migration.
fn inherit_cells<T: Clone>(
    previous: &BTreeMap<RowName, BTreeMap<ColumnNumber, Vec<T>>>,
    base: &Migrated,
) -> BTreeMap<RowName, BTreeMap<ColumnNumber, Vec<T>>> {
    let mut inherited: BTreeMap<_, BTreeMap<_, Vec<T>>> = BTreeMap::new();
    for (target, sources) in &base.sources {
        // Which of several identical rows takes which key is arbitrary, so none passes on its writes.
        for source in sources.iter().filter(|source| !source.is_one_of_identical) {
            for (column, source_column) in &source.copied_columns {
                let heads = previous.get(&source.row).and_then(|heads| heads.get(source_column));
                let cell = inherited.entry(target.clone()).or_default().entry(*column).or_default();
                cell.extend(heads.into_iter().flatten().cloned());
            }
        }
    }
    inherited
}
