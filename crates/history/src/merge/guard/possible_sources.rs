//! Compares the possible sources of a copy without lineage between one view and the merged rows.
//!
//! The copy has the same source in both if they agree on every change of the [candidates](Candidates) for its
//! key and, if the key has several, on every change that can select another one.

use std::collections::{BTreeMap, BTreeSet, btree_map};
use std::hash::{BuildHasher, RandomState};
use std::rc::Rc;

use anabranch_migrate::Candidates;
use anabranch_table::{Key, RowId, SchemaVersion, TableId, TableSchema, diff_rows};
use itertools::Itertools;

use super::path::View;
use super::source_changes::{PartialRow, SourceChange, SourcesByVersion};
use crate::history::get_table;
use crate::merge::write_check::WriteCheck;
use crate::stamp::Stamp;
use crate::{Result, WriteTarget};

/// The version that a migration creates, and a table into which it inserts copies.
type CopyTable = (SchemaVersion, TableId);

/// Finds the changes of the possible sources of copies. For each table, it reads the candidates at most once.
pub(super) struct PossibleSources<'a> {
    check: &'a WriteCheck<'a>,
    sources: BTreeMap<CopyTable, SourcesByVersion>,
    /// A position, and the changes from there on.
    changes: BTreeMap<CopyTable, (u64, Rc<[SourceChange]>)>,
    indexes: BTreeMap<CopyTable, Option<CandidateIndex>>,
}

/// A base row that a migration may have copied without lineage, and the changes of its possible sources.
pub(super) struct UntracedCopy {
    table: CopyTable,
    /// The cells of its key, if the candidates for that are known.
    key: Option<PartialRow>,
    changes: Rc<[SourceChange]>,
    /// Whether the merged base lacks the row.
    pub is_absent: bool,
}

impl<'a> PossibleSources<'a> {
    pub fn new(check: &'a WriteCheck<'a>) -> Result<Self> {
        let (rows, mut sources) = (check.rows, BTreeMap::new());
        for version in (2..=rows.version.0).map(SchemaVersion) {
            let plan = rows.history.get_plan(rows.branch, version)?;
            for &table in plan.schema().tables.keys() {
                let Some(mut found) = plan.get_data_flow().find_untraced_sources(table) else {
                    continue;
                };
                let by_version: &mut SourcesByVersion =
                    sources.entry((version, table)).or_default();
                for older in (1..version.0).rev().map(SchemaVersion) {
                    by_version.insert(older, found.clone());
                    if older.0 > 1 {
                        let plan = rows.history.get_plan(rows.branch, older)?;
                        found = plan.get_data_flow().trace_sources(found);
                    }
                }
            }
        }
        Ok(Self { check, sources, changes: BTreeMap::new(), indexes: BTreeMap::new() })
    }

    /// Returns the tables of the merged version that may have copies without lineage.
    pub fn list_tables(&self) -> Result<BTreeSet<TableId>> {
        let (rows, mut tables) = (self.check.rows, BTreeSet::new());
        for version in (2..=rows.version.0).map(SchemaVersion) {
            if !tables.is_empty() {
                rows.history
                    .get_plan(rows.branch, version)?
                    .get_data_flow()
                    .add_dependent_tables(&mut tables);
            }
            tables.extend(self.sources.keys().filter(|it| it.0 == version).map(|it| it.1));
        }
        Ok(tables)
    }

    /// Returns the copies that the merged base row `row` is or comes from, with the changes at
    /// `first_position` or later.
    pub(super) fn list_copies(
        &mut self,
        row: &RowId,
        first_position: u64,
    ) -> Result<Vec<UntracedCopy>> {
        let rows = self.check.rows;
        let is_absent = rows.history.get_base_row(rows.branch, rows.version, row)?.is_none();
        self.list_copies_at(rows.version, row, is_absent, first_position)
    }

    fn list_copies_at(
        &mut self,
        version: SchemaVersion,
        row: &RowId,
        is_absent: bool,
        first_position: u64,
    ) -> Result<Vec<UntracedCopy>> {
        let (check, table, mut copies) = (self.check, (version, row.table), Vec::new());
        if let Some(sources) = self.sources.get(&table) {
            let (position, changes) = self.changes.entry(table).or_insert((u64::MAX, [].into()));
            if first_position < *position {
                // The scanned part of the log at least doubles, so that all scans take linear time.
                let length = check.entry.first_position.saturating_sub(*position);
                *position = first_position.min(position.saturating_sub(length));
                *changes = check.scan_changes(sources, *position)?.into();
            }
            let changes = Rc::clone(changes);
            let has_candidates = sources[&SchemaVersion(version.0 - 1)].candidates.is_some();
            if !changes.is_empty() {
                let key = if has_candidates { self.read_key_cells(version, row)? } else { None };
                copies.push(UntracedCopy { table, key, changes, is_absent });
            }
        }
        for source in check.rows.list_exact_sources(version, row)? {
            let previous = SchemaVersion(version.0 - 1);
            copies.extend(self.list_copies_at(previous, &source, is_absent, first_position)?);
        }
        Ok(copies)
    }

    /// Returns the cells from which the key of the base row `row` is derived, unless they are unavailable.
    fn read_key_cells(&self, version: SchemaVersion, row: &RowId) -> Result<Option<PartialRow>> {
        let rows = self.check.rows;
        let schema = rows.history.get_schema(rows.branch, version)?;
        let table = get_table(&schema, row.table)?;
        if table.content_key.is_none() {
            let cells = table.primary_key.iter().copied().zip(table.decode_key(&row.key)?);
            return Ok(Some(cells.collect()));
        }
        rows.branch.require_held_unless_retired(version)?;
        let is_held = rows.branch.versions.contains_key(&version);
        let cells = is_held.then(|| rows.history.get_base_row(rows.branch, version, row));
        let columns = table.columns.iter().map(|column| column.id);
        Ok(cells.transpose()?.flatten().map(|cells| columns.zip(cells).collect()))
    }

    fn is_changing_candidates(&self, copy: &UntracedCopy, change: &SourceChange) -> bool {
        let sources = &self.sources[&copy.table];
        copy.key.as_ref().is_some_and(|key| change.is_changing_candidates(sources, key))
    }

    /// Returns the commits with a change that can give `copy` another source.
    pub(super) fn list_changing_commits<'c>(&self, copy: &'c UntracedCopy) -> Vec<&'c Stamp> {
        let changes = copy.changes.iter();
        let changes = changes.filter(|it| !it.is_additive || self.is_changing_candidates(copy, it));
        changes.map(|change| &change.stamp).collect()
    }

    /// If `copy` may have another source in `view`, which has the commits of `author`, returns the written
    /// keys and cells that cause that.
    pub(super) fn find_difference(
        &mut self,
        copy: &UntracedCopy,
        author: &Stamp,
        view: View,
    ) -> Result<Option<Vec<WriteTarget>>> {
        let (check, changes) = (self.check, copy.changes.iter());
        let any_causes =
            check.find_unseen_change(changes.clone().filter(|it| !it.is_additive), author, view)?;
        let (sources, previous) = (&self.sources[&copy.table], SchemaVersion(copy.table.0.0 - 1));
        // A delete of a copy merges with the delete of its source. Any other source may get another key.
        let has_only_deletes = |is_included: &dyn Fn(&SourceChange) -> bool| -> Result<bool> {
            let others = changes.clone().filter(|it| !it.is_delete && is_included(it));
            Ok(check.find_unseen_change(others, author, view)?.is_none())
        };
        let Some((key, candidates)) = copy.key.as_ref().zip(sources[&previous].candidates.as_ref())
        else {
            let is_deleted = copy.is_absent
                && !sources[&previous].has_ranking
                && has_only_deletes(&|it| !it.is_additive)?;
            return Ok(any_causes.filter(|_| !is_deleted));
        };
        let own_changes = changes.clone().filter(|it| self.is_changing_candidates(copy, it));
        let own_causes = check.find_unseen_change(own_changes, author, view)?;
        if own_causes.is_none() && any_causes.is_none() {
            return Ok(None);
        }
        let has_deleted_candidates = copy.is_absent
            && own_causes.is_some()
            && has_only_deletes(&|it| self.is_changing_candidates(copy, it))?;
        let index = match self.indexes.entry(copy.table) {
            btree_map::Entry::Occupied(entry) => entry.into_mut(),
            btree_map::Entry::Vacant(entry) => {
                entry.insert(CandidateIndex::build(check, previous, candidates)?)
            }
        };
        let row_count = index.as_ref().and_then(|it| it.count_equal_rows(candidates, key));
        let Some(row_count) = row_count.filter(|_| !copy.is_absent) else {
            let is_deleted = has_deleted_candidates && row_count == Some(0);
            return Ok(own_causes.or(any_causes).filter(|_| !is_deleted));
        };
        // A group is the same row while one of its members is unchanged.
        let unseen = changes.filter(|it| !view(&it.stamp));
        let changed_count: Option<usize> = unseen.map(|it| it.count_members(sources, key)).sum();
        Ok(own_causes.filter(|_| changed_count.is_none_or(|count| count >= row_count)))
    }
}

/// The candidates for all keys of one table of copies.
struct CandidateIndex {
    hasher: RandomState,
    /// For each row, a hash of its key cells and one of what tells it from other candidates, in order.
    entries: Vec<(u64, u64)>,
}

impl CandidateIndex {
    /// Reads the rows of `candidates` at `version`, unless a constraint allows only one for each key.
    /// Returns `None` if that version is retired.
    fn build(
        check: &WriteCheck,
        version: SchemaVersion,
        candidates: &BTreeSet<Candidates>,
    ) -> Result<Option<Self>> {
        let (history, branch) = (check.rows.history, check.rows.branch);
        let schema = history.get_schema(branch, version)?;
        let mut index = Self { hasher: RandomState::new(), entries: Vec::new() };
        for (number, own @ Candidates { key_columns, member_columns, .. }) in
            candidates.iter().enumerate()
        {
            let Some(table) = schema.get_table(own.table) else { continue };
            let has_same_part = |other: &&Candidates| {
                other.key_columns.iter().map(|it| it.0).eq(key_columns.iter().map(|it| it.0))
            };
            if is_unique(table, own) && candidates.iter().filter(has_same_part).count() == 1 {
                continue;
            }
            branch.require_held_unless_retired(version)?;
            let Some(state) = branch.versions.get(&version) else { return Ok(None) };
            let (inputs, tree) =
                (key_columns.iter().map(|it| it.1).collect_vec(), state.get_head_tree(table.id));
            for change in diff_rows(history.get_nodes(), table, &Default::default(), &tree) {
                let change = change?;
                let Some(row) = change.after else { continue };
                let key = Key::from_values(table.select_cells(&inputs, &row));
                let identity = match member_columns {
                    Some(columns) => Key::from_values(table.select_cells(columns, &row)),
                    None => change.key,
                };
                index
                    .entries
                    .push((index.hash_key(own, &key), index.hasher.hash_one((number, identity))));
            }
        }
        index.entries.sort_unstable();
        Ok(Some(index))
    }

    fn hash_key(&self, candidates: &Candidates, key: &Key) -> u64 {
        self.hasher.hash_one((candidates.key_columns.iter().map(|it| it.0).collect_vec(), key))
    }

    /// Returns the number of interchangeable candidates for the key of `copy`, or `None` if some differ.
    fn count_equal_rows(
        &self,
        candidates: &BTreeSet<Candidates>,
        copy: &PartialRow,
    ) -> Option<usize> {
        let count_rows = |candidates: &Candidates| {
            let values = candidates.key_columns.iter().map(|it| &copy[&it.0]);
            let hash = self.hash_key(candidates, &Key::from_values(values));
            let entries = &self.entries[self.entries.partition_point(|it| it.0 < hash)..];
            let entries = &entries[..entries.partition_point(|it| it.0 == hash)];
            (entries.first() == entries.last()).then_some(entries.len())
        };
        let counts: Option<Vec<_>> = candidates.iter().map(count_rows).collect();
        Some(counts?.into_iter().min().unwrap_or(0))
    }
}

/// Returns whether no two rows of `table` are `candidates` for one key.
fn is_unique(table: &TableSchema, candidates: &Candidates) -> bool {
    let indexes = table.indexes.iter().filter(|index| index.is_unique).map(|index| &index.columns);
    let is_in_key = |column| candidates.key_columns.iter().any(|it| it.1 == column);
    indexes.chain([&table.primary_key]).any(|columns| columns.iter().copied().all(is_in_key))
}
