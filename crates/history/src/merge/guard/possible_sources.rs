//! Compares the possible sources of a copy without lineage between one view and the merged rows.
//!
//! The copy has the same source in both if they agree on every change of the [candidates](Candidates) for its
//! key and, if the key has several, on every change that can select another one.

use std::collections::{BTreeMap, BTreeSet, btree_map};
use std::hash::{BuildHasher, RandomState};
use std::rc::Rc;

use anabranch_migrate::{Candidates, UntracedSources};
use anabranch_table::{Key, RowId, SchemaVersion, TableId, TableSchema, diff_rows};
use itertools::Itertools;

use super::path::View;
use super::source_changes::{PartialRow, SourceChange, SourcesByVersion};
use crate::history::get_table;
use crate::merge::row::RowMerger;
use crate::merge::write_check::WriteCheck;
use crate::stamp::Stamp;
use crate::{Branch, History, Result, WriteTarget};

/// A table into which the migration to `version` copies rows or in which it rekeys them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct CopyTable {
    version: SchemaVersion,
    table: TableId,
    kind: SourceKind,
}

/// Which inputs of the keys of a [`CopyTable`] are compared.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum SourceKind {
    /// Those of the copies that its migration makes without lineage.
    Untraced,
    /// All, since a row may come from a copy that an earlier migration has made without lineage.
    Inherited,
    /// Those of other rows than the source, as of a parent, if no recorded redirect covers their changes.
    LookedUp,
}

/// What a write or a reference has recorded about its row.
#[derive(Clone, Copy)]
pub(super) struct Evidence {
    /// Whether it has the row's origins, as far as the lineage has them.
    pub has_origins: bool,
    /// Whether it has the digest of the merged base row.
    pub has_base_digest: bool,
}

/// Finds the changes of the possible sources of copies. For each table, it reads the candidates at most once.
pub(super) struct PossibleSources<'a> {
    check: &'a WriteCheck<'a>,
    sources: BTreeMap<CopyTable, SourcesByVersion>,
    /// A position, and the changes from there on.
    changes: BTreeMap<CopyTable, (u64, Rc<[SourceChange]>)>,
    indexes: BTreeMap<CopyTable, Option<CandidateIndex>>,
    /// The tables of each version that depend on a copy without lineage of an earlier one.
    inheriting_tables: BTreeSet<(SchemaVersion, TableId)>,
    /// The tables of the merged version whose rows may need a proof.
    checked_tables: BTreeSet<TableId>,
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
        let (mut copy_tables, mut checked_tables) = (BTreeSet::new(), BTreeSet::new());
        let mut inheriting_tables = BTreeSet::new();
        // Only a commit from before the upgrade to the merged version has recorded no redirects.
        let upgrade_position = rows.branch.get_first_position(rows.version);
        let lacks_redirects = check.find_unseen_position().is_some_and(|it| it < upgrade_position);
        for version in (2..=rows.version.0).map(SchemaVersion) {
            let plan = rows.history.get_plan(rows.branch, version)?;
            let data_flow = plan.get_data_flow();
            for tables in [&mut copy_tables, &mut checked_tables] {
                if !tables.is_empty() {
                    data_flow.add_dependent_tables(tables);
                }
            }
            inheriting_tables.extend(copy_tables.iter().map(|&table| (version, table)));
            for &table in plan.schema().tables.keys() {
                if let Some(found) = data_flow.find_untraced_sources(table) {
                    let copies = CopyTable { version, table, kind: SourceKind::Untraced };
                    sources.insert(copies, trace_older_versions(rows, version, found)?);
                    copy_tables.insert(table);
                    checked_tables.insert(table);
                }
                if lacks_redirects && rows.is_lineage_released(version, table)? {
                    let copies = CopyTable { version, table, kind: SourceKind::LookedUp };
                    let found = find_key_sources(rows, copies)?;
                    if found.values().any(|it| !it.tables.is_empty()) {
                        sources.insert(copies, found);
                        checked_tables.insert(table);
                    }
                }
            }
        }
        let (changes, indexes) = Default::default();
        Ok(Self { check, sources, changes, indexes, inheriting_tables, checked_tables })
    }

    /// Returns the tables of the merged version whose rows may have another source than the lineage tells.
    pub fn list_tables(&self) -> BTreeSet<TableId> {
        self.checked_tables.clone()
    }

    /// Returns the copies that the merged base row `row` is or comes from, with the changes at
    /// `first_position` or later.
    pub(super) fn list_copies(
        &mut self,
        row: &RowId,
        evidence: Evidence,
        first_position: u64,
    ) -> Result<Vec<UntracedCopy>> {
        let rows = self.check.rows;
        let is_absent = rows.history.get_base_row(rows.branch, rows.version, row)?.is_none();
        let (mut pending, mut copies) = (vec![(rows.version, row.clone())], Vec::new());
        while let Some((version, row)) = pending.pop() {
            for table in self.list_copy_tables(version, row.table, evidence)? {
                let changes = self.read_changes(table, first_position)?;
                if !changes.is_empty() {
                    let key = self.read_key_cells(table, &row)?;
                    copies.push(UntracedCopy { table, key, changes, is_absent });
                }
            }
            let sources = rows.list_exact_sources(version, &row)?.into_iter().rev();
            pending.extend(sources.map(|source| (SchemaVersion(version.0 - 1), source)));
        }
        Ok(copies)
    }

    /// Returns what must be compared for a row of `table` in the base of `version`, beyond its lineage.
    fn list_copy_tables(
        &mut self,
        version: SchemaVersion,
        table: TableId,
        evidence: Evidence,
    ) -> Result<Vec<CopyTable>> {
        let (rows, mut kinds) = (self.check.rows, vec![SourceKind::Untraced]);
        if self.inheriting_tables.contains(&(version, table))
            && !rows.history.get_record(rows.branch, version)?.lineage_map.is_identity(table)
            && (!evidence.has_origins || rows.is_lineage_released(version, table)?)
        {
            let copies = CopyTable { version, table, kind: SourceKind::Inherited };
            if let btree_map::Entry::Vacant(entry) = self.sources.entry(copies) {
                entry.insert(find_key_sources(rows, copies)?);
            }
            kinds.push(SourceKind::Inherited);
        }
        kinds.extend((!evidence.has_base_digest).then_some(SourceKind::LookedUp));
        let tables = kinds.into_iter().map(|kind| CopyTable { version, table, kind });
        Ok(tables.filter(|it| self.sources.contains_key(it)).collect())
    }

    /// Returns the changes of the sources of `table`, with at least those at `first_position` or later.
    fn read_changes(
        &mut self,
        table: CopyTable,
        first_position: u64,
    ) -> Result<Rc<[SourceChange]>> {
        let (check, rows) = (self.check, self.check.rows);
        let (position, changes) = self.changes.entry(table).or_insert((u64::MAX, [].into()));
        if first_position < *position {
            // The scanned part of the log at least doubles, so that all scans take linear time.
            let length = check.entry.first_position.saturating_sub(*position);
            *position = first_position.min(position.saturating_sub(length));
            let mut found = check.scan_changes(&self.sources[&table], *position)?;
            if table.kind == SourceKind::LookedUp {
                let upgrade_position = rows.branch.get_first_position(rows.version);
                found.retain(|change| change.stamp.position < upgrade_position);
            }
            *changes = found.into();
        }
        Ok(Rc::clone(changes))
    }

    /// Returns the cells of the base row `row` that the candidates for its key have, unless it has no
    /// known candidates or the cells are unavailable.
    fn read_key_cells(&self, copies: CopyTable, row: &RowId) -> Result<Option<PartialRow>> {
        let (rows, version) = (self.check.rows, copies.version);
        let sources = &self.sources[&copies][&SchemaVersion(version.0 - 1)];
        let Some(candidates) = &sources.candidates else { return Ok(None) };
        let schema = rows.history.get_schema(rows.branch, version)?;
        let table = get_table(&schema, row.table)?;
        let mut columns = candidates.iter().flat_map(|it| &it.key_columns);
        if columns.all(|it| table.primary_key.contains(&it.0)) {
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
        let (sources, previous) =
            (&self.sources[&copy.table], SchemaVersion(copy.table.version.0 - 1));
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

impl History {
    /// Returns whether the migration to `version` makes copies in `table` that its lineage does not identify.
    /// Two of them can have one source there, as when the lineage leads to a joined row.
    pub(in crate::merge) fn has_untraced_copies(
        &self,
        branch: &Branch,
        version: SchemaVersion,
        table: TableId,
    ) -> Result<bool> {
        Ok(version.0 > 1
            && self
                .get_plan(branch, version)?
                .get_data_flow()
                .find_untraced_sources(table)
                .is_some())
    }
}

/// Returns what decides `found`, which are inputs of the migration to `version`, at each version before it.
fn trace_older_versions(
    rows: &RowMerger,
    version: SchemaVersion,
    mut found: UntracedSources,
) -> Result<SourcesByVersion> {
    let mut by_version = SourcesByVersion::new();
    for older in (1..version.0).rev().map(SchemaVersion) {
        by_version.insert(older, found.clone());
        if older.0 > 1 {
            found = rows.history.get_plan(rows.branch, older)?.get_data_flow().trace_sources(found);
        }
    }
    Ok(by_version)
}

/// Returns what can feed the keys of `copies` or select their rows, through all migrations up to theirs.
fn find_key_sources(rows: &RowMerger, copies: CopyTable) -> Result<SourcesByVersion> {
    let plan = rows.history.get_plan(rows.branch, copies.version)?;
    let key = UntracedSources::from_key(get_table(plan.schema(), copies.table)?);
    let found = plan.get_data_flow().trace_sources(key);
    let mut by_version = trace_older_versions(rows, copies.version, found)?;
    let mut own_tables = BTreeSet::from([copies.table]);
    for (older, UntracedSources { tables, displacing_tables, .. }) in by_version.iter_mut().rev() {
        let plan = rows.history.get_plan(rows.branch, SchemaVersion(older.0 + 1))?;
        own_tables = plan.get_data_flow().trace_copied_tables(own_tables);
        tables.retain(|table, _| {
            let is_own = own_tables.contains(table) && !displacing_tables.contains(table);
            plan.previous_schema().get_table(*table).is_some()
                && !(is_own && copies.kind == SourceKind::LookedUp)
        });
    }
    Ok(by_version)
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
            let values = candidates.key_columns.iter().map(|it| copy.get(&it.0));
            let values: Vec<_> = values.collect::<Option<_>>()?;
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
