//! The conservative rule for a copy without lineage, if no redirect tells whether it has another source.
//!
//! A redirect compares the bases before and after one entry. So there is none for a commit that precedes
//! the upgrade to the written version, and it says nothing about an author whose own late commits were not in the earlier base.
//! Nor does it outlast the discarding of its cause. In those cases, an unseen change of the
//! [candidates](Candidates) for the copy's key conflicts. If the key has several, so does any unseen change
//! that can select another one.

use std::collections::{BTreeMap, BTreeSet, btree_map};
use std::hash::{BuildHasher, RandomState};

use anabranch_migrate::Candidates;
use anabranch_table::{Key, RowId, SchemaVersion, TableId, TableSchema, diff_rows};
use itertools::Itertools;

use super::source_changes::{PartialRow, SourceChange, SourcesByVersion};
use crate::history::get_table;
use crate::merge::write_check::{TableWrite, WriteCheck};
use crate::stamp::Stamp;
use crate::timeline::SkippedCopies;
use crate::{Result, WriteTarget};

/// The version that a migration creates, and a table into which it inserts copies.
type CopyTable = (SchemaVersion, TableId);

/// Finds the changes of the possible sources of copies. For each table, it scans the log once, and the
/// candidates at most once.
pub(in crate::merge) struct PossibleSources<'a> {
    check: &'a WriteCheck<'a>,
    /// The authors had every commit below this position.
    first_position: u64,
    sources: BTreeMap<CopyTable, SourcesByVersion>,
    changes: BTreeMap<CopyTable, Vec<SourceChange>>,
    indexes: BTreeMap<CopyTable, Option<CandidateIndex>>,
}

impl<'a> PossibleSources<'a> {
    pub fn new(check: &'a WriteCheck<'a>, first_position: u64) -> Result<Self> {
        let (rows, mut sources) = (check.rows, BTreeMap::new());
        // An author's own late commit follows an unseen one only if the author's ancestors have a gap.
        let may_lack_redirects = check.entry.commits.iter().any(|it| it.ancestors.is_sparse())
            || !rows
                .reader
                .list_key_change_tables(first_position, &SkippedCopies::None)?
                .is_empty();
        for version in (2..=rows.version.0).map(SchemaVersion) {
            if may_lack_redirects || first_position <= rows.branch.get_first_position(rows.version)
            {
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
        }
        Ok(Self {
            check,
            first_position,
            sources,
            changes: BTreeMap::new(),
            indexes: BTreeMap::new(),
        })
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

    /// If the author of `write` may have had a copy of another row where the merged `row` of `version` comes from,
    /// returns the written keys and cells that cause that.
    pub fn find_causes(
        &mut self,
        version: SchemaVersion,
        row: &RowId,
        write: TableWrite,
    ) -> Result<Option<Vec<WriteTarget>>> {
        let mut causes = self.find_causes_at(version, row, write)?;
        for source in self.check.rows.list_exact_sources(version, row)? {
            if causes.is_none() {
                causes = self.find_causes(SchemaVersion(version.0 - 1), &source, write)?;
            }
        }
        Ok(causes)
    }

    /// Like [`Self::find_causes`], for the migration to `version` alone.
    fn find_causes_at(
        &mut self,
        version: SchemaVersion,
        row: &RowId,
        write: TableWrite,
    ) -> Result<Option<Vec<WriteTarget>>> {
        let (check, rows, copies) = (self.check, self.check.rows, (version, row.table));
        let Some(sources) = self.sources.get(&copies) else { return Ok(None) };
        let changes = match self.changes.entry(copies) {
            btree_map::Entry::Occupied(entry) => entry.into_mut(),
            btree_map::Entry::Vacant(entry) => {
                entry.insert(check.scan_changes(sources, self.first_position)?)
            }
        };
        let view = |stamp: &Stamp| write.1.stamp.includes(stamp);
        let find_change = |is_included: &dyn Fn(&SourceChange) -> bool| {
            let changes = changes.iter().filter(|it| is_included(it));
            let (seen, unseen): (Vec<_>, Vec<_>) = changes.partition(|it| view(&it.stamp));
            // An amendment can end the redirect of one entry after another has selected a third row.
            let has_ended_redirect = unseen.iter().any(|it| it.is_amendment)
                && !unseen.iter().map(|it| it.redirect_position).all_equal();
            let last_seen_position = seen.iter().map(|it| it.stamp.position).max();
            let lacks_redirect = |it: &&SourceChange| {
                has_ended_redirect || it.redirect_position <= last_seen_position
            };
            check.find_unseen_change(unseen.into_iter().filter(lacks_redirect), write)
        };
        let (any_causes, previous) =
            (find_change(&|it| !it.is_additive)?, SchemaVersion(version.0 - 1));
        let Some(candidates) = &sources[&previous].candidates else { return Ok(any_causes) };
        if any_causes.is_none() && find_change(&|_| true)?.is_none() {
            return Ok(None);
        }

        let schema = rows.history.get_schema(rows.branch, version)?;
        let table = get_table(&schema, row.table)?;
        let mut copy = PartialRow::new();
        copy.extend(table.primary_key.iter().copied().zip(table.decode_key(&row.key)?));
        if table.content_key.is_some() {
            rows.branch.require_held_unless_retired(version)?;
            let is_held = rows.branch.versions.contains_key(&version);
            let cells = is_held.then(|| rows.history.get_base_row(rows.branch, version, row));
            let Some(cells) = cells.transpose()?.flatten() else { return Ok(any_causes) };
            copy.extend(table.columns.iter().map(|column| column.id).zip(cells));
        }
        let own_causes = find_change(&|it| it.is_changing_candidates(sources, &copy))?;
        if own_causes.is_none() && any_causes.is_none() {
            return Ok(None);
        }
        let index = match self.indexes.entry(copies) {
            btree_map::Entry::Occupied(entry) => entry.into_mut(),
            btree_map::Entry::Vacant(entry) => {
                entry.insert(CandidateIndex::build(check, previous, candidates)?)
            }
        };
        let Some(row_count) = index.as_ref().and_then(|it| it.count_equal_rows(candidates, &copy))
        else {
            return Ok(own_causes.or(any_causes));
        };
        // A group is the same row while one of its members is unchanged.
        let unseen = changes.iter().filter(|it| !view(&it.stamp));
        let changed_count: Option<usize> = unseen.map(|it| it.count_members(sources, &copy)).sum();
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
