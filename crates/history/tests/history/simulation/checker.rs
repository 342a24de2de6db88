//! Compares the engine's rows, conflicts and roots with the oracle's.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use anabranch_history::{
    Branch, Commit, Conflict, ConflictKind, History, MergeOutcome, Upgrade, WriteTarget,
};
use anabranch_table::{Key, RootHash, Row, RowId, SchemaVersion, Snapshot, TableSchema, diff_rows};
use anabranch_tree::LayeredTree;

use super::claim::Claim;
use crate::oracle::schema::{ColumnNumber, RowName, Rows, Table, TableNumber};
use crate::oracle::{self, CommitSet, Oracle, State};

/// How often each event occurred, so that the test can assert that it covers them.
pub type Statistics = BTreeMap<String, u64>;

pub struct Checker {
    /// The history of clones, which defers edits.
    pub history: History,
    /// The history of remotes, which builds canonical trees.
    pub remote_history: History,
    pub oracle: Oracle,
    /// Element `n` creates version `n + 1`. Its run is on an empty database.
    pub upgrades: Vec<Upgrade>,
    /// An empty branch with the whole chain.
    pub empty_branch: Branch,
    /// Whether the limit on the redirected keys that an entry lists is beyond reach.
    pub lists_all_redirects: bool,
    /// By the number of the commit.
    pub claims: HashMap<usize, Claim>,
    pub roots: RefCell<HashMap<(CommitSet, SchemaVersion), RootHash>>,
    pub statistics: RefCell<Statistics>,
}

pub fn find_column(table: &Table, name: &str) -> ColumnNumber {
    *table.columns.iter().find(|(_, column)| column.name == name).unwrap().0
}

impl Checker {
    pub fn count_event(&self, event: &str) {
        *self.statistics.borrow_mut().entry(event.to_owned()).or_default() += 1;
    }

    pub fn find_table(&self, version: SchemaVersion, table: &TableSchema) -> (TableNumber, &Table) {
        let mut tables = self.oracle.schemas[version.0 as usize].iter();
        tables
            .find(|(_, other)| other.name == table.name)
            .map(|(&number, table)| (number, table))
            .unwrap()
    }

    pub fn get_row_name(&self, version: SchemaVersion, row: &RowId) -> RowName {
        let schema = self.history.get_schema(&self.empty_branch, version).unwrap();
        let table = schema.require_table(row.table).unwrap();
        (self.find_table(version, table).0, table.decode_key(&row.key).unwrap())
    }

    pub fn get_row_id(&self, version: SchemaVersion, row: &RowName) -> RowId {
        let schema = self.history.get_schema(&self.empty_branch, version).unwrap();
        let table =
            schema.find_table(&self.oracle.schemas[version.0 as usize][&row.0].name).unwrap();
        RowId { table: table.id, key: Key::from_values(&row.1) }
    }

    /// Returns the oracle's numbers of the commits among `commits` that can have writes.
    pub fn list_numbers<'a>(&self, commits: impl IntoIterator<Item = &'a Commit>) -> CommitSet {
        commits
            .into_iter()
            .filter(|commit| commit.is_visible())
            .map(|commit| self.oracle.commits.iter().position(|it| it.id == commit.id()).unwrap())
            .collect()
    }

    pub fn read_rows(&self, snapshot: &Snapshot) -> Rows {
        let mut rows = Rows::new();
        for table in snapshot.schema.tables.values() {
            let (number, definition) = self.find_table(snapshot.schema.version, table);
            let tree = snapshot.get_rows_tree(table.id);
            for change in diff_rows(self.history.get_nodes(), table, &LayeredTree::default(), &tree)
            {
                let row: Row = change.unwrap().after.unwrap();
                let cells = definition.columns.keys().copied().zip(row).collect();
                rows.insert((number, definition.get_key(&cells)), cells);
            }
        }
        rows
    }

    /// Asserts that every held version has the oracle's rows, and the root that `commits` gave before.
    #[track_caller]
    pub fn check_branch(&self, branch: &Branch, commits: &CommitSet) {
        for version in
            (branch.get_oldest_held_version().0..=branch.get_version().0).map(SchemaVersion)
        {
            let expected = self.oracle.compute_state(commits, version.0);
            assert_eq!(
                expected.conflicts,
                BTreeSet::new(),
                "version {} of {commits:?}",
                expected.version
            );
            let head = self.history.get_head_at(branch, version).unwrap();
            assert_eq!(self.read_rows(&head), expected.rows, "version {version} of {commits:?}");
            let root = head.compute_root_hash(self.history.get_nodes()).unwrap();
            assert_eq!(
                *self.roots.borrow_mut().entry((commits.clone(), version)).or_insert(root),
                root
            );
        }
    }

    /// Asserts that each propagated run equals a full run, and that the indexes match the rows.
    #[track_caller]
    pub fn check_runs(&self, branch: &Branch, commits: &CommitSet) {
        let (history, branch) = (&self.history, self.history.refresh_runs(branch).unwrap());
        for version in
            (branch.get_oldest_held_version().0 + 1..=branch.get_version().0).map(SchemaVersion)
        {
            let input = history.get_head_at(&branch, SchemaVersion(version.0 - 1)).unwrap();
            let plan = history.get_plan(&branch, version).unwrap();
            let (run, expected) = (
                branch.get_run(version).unwrap(),
                plan.run(history.get_context(), &input).unwrap(),
            );
            assert_eq!(run.get_output_tables(), expected.get_output_tables());
            assert_eq!(run.get_lineage(), expected.get_lineage());
            let expected_rows = &self.oracle.compute_state(commits, version.0).base.rows;
            assert_eq!(self.read_rows(&run.get_output(&plan)), *expected_rows);

            let head = history.get_head_at(&branch, version).unwrap();
            let mut rebuilt = Snapshot::new(head.schema.clone());
            for (&table, trees) in &head.tables {
                rebuilt
                    .replace_rows(
                        history.get_context(),
                        table,
                        trees.rows.compact(history.get_nodes()).unwrap(),
                    )
                    .unwrap();
            }
            assert_eq!(
                head.compact(history.get_nodes()).unwrap(),
                rebuilt.compact(history.get_nodes()).unwrap()
            );
        }
    }

    /// Returns the conflicts in the oracle's form, with their version.
    pub fn convert_conflicts(&self, conflicts: &[Conflict]) -> (u32, BTreeSet<oracle::Conflict>) {
        let version = conflicts[0].version;
        let list_rows = |conflict: &Conflict| -> Vec<_> {
            assert_eq!(conflict.version, version);
            conflict.rows.iter().map(|row| self.get_row_name(version, row)).collect()
        };
        let convert = |conflict: &Conflict| {
            let mut rows = list_rows(conflict);
            let mut converted = oracle::Conflict::new(conflict.kind, []);
            match conflict.kind {
                ConflictKind::Migration => rows = conflicts.iter().flat_map(list_rows).collect(),
                ConflictKind::Moved => converted.targets.extend(rows.split_off(1)),
                ConflictKind::Cell | ConflictKind::Claim => {
                    let table = &self.oracle.schemas[version.0 as usize][&rows[0].0];
                    converted
                        .columns
                        .extend(conflict.columns.iter().map(|name| find_column(table, name)));
                }
                _ => {}
            }
            oracle::Conflict { rows: rows.into_iter().collect(), ..converted }
        };
        (version.0, conflicts.iter().map(convert).collect())
    }

    /// Asserts that `outcome` is the oracle's state of `commits` at `version`.
    #[track_caller]
    pub fn check_outcome(
        &self,
        outcome: &MergeOutcome,
        commits: &CommitSet,
        version: SchemaVersion,
    ) {
        match outcome {
            MergeOutcome::Merged(merged) => self.check_branch(&merged.branch, commits),
            MergeOutcome::Unchanged => {}
            MergeOutcome::Conflicted(result) => {
                let expected = self.oracle.compute_state_in_chain(commits, version.0, version.0);
                assert!(
                    self.are_conflicts_expected(&result.conflicts, commits, &expected),
                    "a merge has unexpected conflicts: {commits:?} {:?}, expected {:?}",
                    result.conflicts,
                    expected.conflicts
                );
                let version = result.conflicts[0].version;
                let Some(branch) = result.branch.as_ref().filter(|_| expected.version == version.0)
                else {
                    return;
                };
                let merged = self.read_rows(&self.history.get_head_at(branch, version).unwrap());
                let named = result
                    .conflicts
                    .iter()
                    .flat_map(|it| &it.rows)
                    .map(|row| self.get_row_name(version, row));
                let named = BTreeSet::from_iter(named);
                for (name, cells) in expected.rows.iter().filter(|(name, _)| !named.contains(name))
                {
                    let is_merged =
                        cells.iter().all(|(column, value)| merged[name][column] == *value);
                    assert!(is_merged, "row {name:?} is {:?}, expected {cells:?}", merged[name]);
                }
            }
        }
    }

    /// Returns whether the engine's `conflicts` for `commits` agree with the oracle's state `expected`.
    pub fn are_conflicts_expected(
        &self,
        conflicts: &[Conflict],
        commits: &CommitSet,
        expected: &State,
    ) -> bool {
        let version = conflicts[0].version.0;
        conflicts
            .iter()
            .for_each(|it| self.count_event(&format!("conflict: {}", it.kind.as_str())));
        let is_extra = |it: &Conflict| self.find_excuse(it, commits).is_some();
        let count_excuse = |it: &Conflict| {
            let excuse = self.find_excuse(it, commits);
            excuse.inspect(|it| self.count_event(&format!("excused conflicts for {it}"))).is_some()
        };
        if expected.conflicts.is_empty() || expected.version > version {
            return conflicts.iter().all(count_excuse);
        }
        let list_rows = |it: &Conflict| {
            BTreeSet::from_iter(it.rows.iter().map(|row| self.get_row_name(it.version, row)))
        };
        let is_match = |actual: &Conflict, expected: &oracle::Conflict| {
            expected.rows.is_empty() || !expected.rows.is_disjoint(&list_rows(actual))
        };
        // A conflict that only the engine has can hide the constraints of its version.
        expected.version == version
            && conflicts.iter().all(|it| {
                expected.conflicts.iter().any(|other| is_match(it, other)) || count_excuse(it)
            })
            && (expected
                .conflicts
                .iter()
                .all(|it| conflicts.iter().any(|actual| is_match(actual, it)))
                || (conflicts.iter().any(is_extra) && {
                    self.count_event("excused omissions beside a conflict on such a key");
                    true
                }))
    }

    /// Returns why the engine may report `conflict` although this oracle has none for its rows.
    fn find_excuse(&self, conflict: &Conflict, commits: &CommitSet) -> Option<&'static str> {
        self.find_guarded_key(conflict, commits)
            .or_else(|| self.is_redirected(conflict, commits).then_some("a redirected key"))
    }

    /// Returns the rows of older versions from which `row` of `version` comes, among `commits` or for the
    /// author of one of them.
    fn list_sources(
        &self,
        commits: &CommitSet,
        version: u32,
        row: RowName,
    ) -> BTreeSet<(u32, RowName)> {
        let views = commits.iter().map(|&number| &self.oracle.commits[number].ancestors);
        let mut sources = BTreeSet::new();
        for view in views.chain([commits]) {
            let mut rows = vec![row.clone()];
            for version in (2..=version).rev() {
                let state = self.oracle.compute_state(view, version);
                let lists = rows.iter().filter_map(|row| state.base.sources.get(row));
                let lists = lists.filter(|_| state.version == version);
                rows = lists.flatten().map(|source| source.row.clone()).collect();
                sources.extend(rows.iter().map(|row| (version - 1, row.clone())));
            }
        }
        sources
    }

    /// Returns whether a late commit has given a key that `conflict` writes or refers to to another row.
    fn is_redirected(&self, conflict: &Conflict, commits: &CommitSet) -> bool {
        let Some(row) = conflict.rows.first() else { return false };
        let row = (conflict.version.0, self.get_row_name(conflict.version, row));
        self.oracle.is_redirected(commits, &row, !self.lists_all_redirects)
    }

    /// Returns how `commits` have amended, changed or reused a key of `conflict`, if they have.
    /// This oracle has no rules for those. The oracle of `crate::model` has.
    fn find_guarded_key(&self, conflict: &Conflict, commits: &CommitSet) -> Option<&'static str> {
        let causes = conflict.causes.iter().map(|cause| (cause.version, &cause.row));
        let rows = causes.chain(conflict.rows.iter().map(|row| (conflict.version, row)));
        let names: BTreeSet<_> =
            rows.map(|(version, row)| self.get_row_name(version, row)).collect();
        let state = self.oracle.compute_state(commits, conflict.version.0);
        let is_migrated = names.iter().any(|name| state.base.rows.contains_key(name));
        let list_sources = || {
            let row = self.get_row_name(conflict.version, &conflict.rows[0]);
            self.list_sources(commits, conflict.version.0, row)
        };
        let commits = commits.iter().map(|&number| &self.oracle.commits[number]);
        let amendments = commits.clone().flat_map(|commit| &commit.amendments);
        // A removal conflicts with every write that it missed, even if the migrated row is the same.
        let is_written_late = |cause: &WriteTarget| {
            let name = self.get_row_name(cause.version, &cause.row);
            let mut writes =
                commits.clone().filter_map(|it| it.writes.get(&cause.version.0)?.get(&name));
            cause.version < conflict.version
                && cause.column.is_some()
                && writes.any(|it| it.kind == oracle::WriteKind::Update)
        };
        let has_late_update =
            conflict.kind == ConflictKind::Existence && conflict.causes.iter().any(is_written_late);
        let writes = commits.clone().flat_map(|commit| commit.writes.values().flatten());
        let writes = writes.filter(|(name, _)| names.contains(name));
        let inserts = writes.clone().filter(|(_, write)| write.kind == oracle::WriteKind::Insert);
        let is_inserted = |it: &&oracle::Commit| {
            it.writes.get(&conflict.version.0).is_some_and(|rows| {
                names
                    .iter()
                    .filter_map(|name| rows.get(name))
                    .any(|it| it.kind == oracle::WriteKind::Insert)
            })
        };
        let replaces_migrated_row = is_migrated && commits.clone().any(|it| is_inserted(&it));
        let has_amended_source = || {
            let sources = list_sources();
            amendments.clone().any(|it| sources.contains(&(it.version, it.row.clone())))
        };
        Some(if has_late_update {
            "a removed row with a late update"
        } else if amendments.clone().any(|it| names.contains(&it.row)) {
            "an amended row"
        } else if writes.clone().any(|(_, write)| write.replaces_row) {
            "a changed key"
        } else if inserts.count() > 1 || replaces_migrated_row {
            "a reused key"
        } else if conflict.kind == ConflictKind::Existence && has_amended_source() {
            "a row with an amended source"
        } else {
            return None;
        })
    }
}
