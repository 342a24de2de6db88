//! Rule 5: every reference must lead to the row that its author meant.
//!
//! The check of constraints finds a reference whose value no row has. This finds one whose value has
//! passed to another row. A reference that a migration produced means the base row with its value, since
//! the version before has passed the same check.

mod authors;
mod concurrent_updates;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{
    ColumnId, ForeignKey, Key, Row, RowId, SchemaVersion, TableId, TableSchema, Value,
};
use itertools::Itertools;

use super::affected_keys::AffectedKeys;
use super::path::{Cells, PathReader, PathWrite};
use super::retired_sources::RetiredSources;
use crate::merge::consequence::is_same_key;
use crate::merge::row::RowMerger;
use crate::merge::write_check::WriteCheck;
use crate::stamp::Stamp;
use crate::timeline::SkippedCopies;
use crate::{AmendmentKind, Branch, Conflict, ConflictKind, Result};

/// The number of parents whose results are kept for their further children.
const MAX_CACHED_PARENT_COUNT: usize = 4096;

/// A merged row and the merged row that it refers to.
struct Reference {
    child: Cells,
    parent: Cells,
    values: Vec<Value>,
}

/// Which writes to a parent table the window has. Without any, no primary key has passed to another row.
#[derive(Clone, Copy)]
struct TableChanges {
    has_deletes: bool,
    has_key_changes_or_amendments: bool,
}

/// Checks one foreign key.
struct ReferenceCheck<'a> {
    check: &'a WriteCheck<'a>,
    keys: AffectedKeys<'a>,
    paths: PathReader<'a>,
    child: &'a TableSchema,
    parent: &'a TableSchema,
    foreign_key: &'a ForeignKey,
    foreign_key_index: usize,
    /// Present if the filters of the write index decide, as they do for most primary keys.
    table_changes: Option<TableChanges>,
    /// By the child's key.
    conflicts: BTreeMap<Key, Conflict>,
    max_conflict_count: usize,
}

impl WriteCheck<'_> {
    /// Returns the conflicts of the references and parents among `keys`.
    pub fn find_reference_conflicts(&self, keys: AffectedKeys) -> Result<Vec<Conflict>> {
        let (reader, schema, mut conflicts) = (self.rows.reader, &self.head.schema, Vec::new());
        let foreign_keys = schema.tables.values().flat_map(|child| {
            child.foreign_keys.iter().enumerate().map(move |(index, key)| (child, index, key))
        });
        let foreign_keys = foreign_keys
            .filter(|(child, _, key)| keys.has_table(child.id) || keys.has_table(key.parent_table))
            .collect_vec();
        if foreign_keys.is_empty() || (keys.migrated.is_none() && self.is_serial()) {
            return Ok(conflicts);
        }
        let (first_position, skipped) = self.find_window(keys)?;
        let changed_tables = reader.list_key_change_tables(first_position, &skipped)?;
        let (retired_sources, mut deleting_tables) = (&RetiredSources::default(), BTreeMap::new());
        for (child, foreign_key_index, foreign_key) in foreign_keys {
            let Some(parent) = schema.get_table(foreign_key.parent_table) else { continue };
            let mut table_changes = None;
            if is_same_key(&foreign_key.parent_columns, &parent.primary_key) {
                if let Entry::Vacant(entry) = deleting_tables.entry(parent.id) {
                    let position = reader.find_first_delete(parent.id, first_position, &skipped)?;
                    entry.insert(position.is_some());
                }
                table_changes = Some(TableChanges {
                    has_deletes: deleting_tables[&parent.id],
                    has_key_changes_or_amendments: changed_tables.contains(&parent.id),
                });
            }
            let mut check = ReferenceCheck {
                check: self,
                keys,
                paths: PathReader { rows: self.rows, retired_sources, first_position },
                child,
                parent,
                foreign_key,
                foreign_key_index,
                table_changes,
                conflicts: BTreeMap::new(),
                max_conflict_count: self.max_conflict_count - conflicts.len(),
            };
            check.check_concurrent_updates()?;
            check.check_written_children()?;
            check.check_migrated_children()?;
            check.check_parents()?;
            conflicts.extend(check.conflicts.into_values());
        }
        Ok(conflicts)
    }

    /// Returns whether each incoming commit descends from all earlier ones, and amends none.
    fn is_serial(&self) -> bool {
        let mut stamps = self.entry.list_stamped_commits().map(|(stamp, _)| stamp).peekable();
        stamps.peek().is_none_or(|first| first.ancestors.get_prefix() >= first.position)
            && stamps.tuple_windows().all(|(earlier, later)| later.descends_from(&earlier))
            && self.entry.commits.iter().all(|it| it.commit.amendments.is_empty())
    }

    /// Returns a position below which the incoming writers had every commit, as did the authors of the
    /// writes that they retract or restore, and later commits for which the same holds.
    fn find_window(&self, keys: AffectedKeys) -> Result<(u64, SkippedCopies)> {
        let reader = self.rows.reader;
        let commits = self.entry.commits.iter();
        let writers = commits.filter(|it| it.commit.list_affected_changesets().next().is_some());
        let prefixes = writers.clone().map(|it| it.ancestors.get_prefix());
        let mut position = prefixes.fold(self.entry.first_position, u64::min);
        let mut skipped = reader.find_seen_copies(writers.clone().map(|it| &it.ancestors))?;
        let amendments = writers.flat_map(|it| &it.commit.amendments);
        for target in
            amendments.filter(|it| it.kind != AmendmentKind::Confirm).map(|it| it.target).unique()
        {
            if let Some(target) = reader.find_commit_near(&target, u64::MAX)? {
                (position, skipped) =
                    (position.min(target.ancestors.get_prefix()), SkippedCopies::None);
            }
        }
        // A migrated reference meets every write of this version.
        if keys.migrated.is_some() {
            position = position.min(self.rows.branch.get_first_position(self.rows.version));
            skipped = SkippedCopies::None;
        }
        Ok((position, skipped))
    }
}

/// The results of one test, by the parent's key.
#[derive(Default)]
struct ParentCache(BTreeMap<Key, bool>);

impl ParentCache {
    fn get_or_compute(
        &mut self,
        parent: &Cells,
        compute: impl FnOnce() -> Result<bool>,
    ) -> Result<bool> {
        if let Some(&result) = self.0.get(&parent.row.key) {
            return Ok(result);
        }
        if self.0.len() == MAX_CACHED_PARENT_COUNT {
            self.0.clear();
        }
        Ok(*self.0.entry(parent.row.key.clone()).or_insert(compute()?))
    }
}

impl<'a> ReferenceCheck<'a> {
    fn check_written_children(&mut self) -> Result<()> {
        let Self { keys, child, foreign_key, .. } = *self;
        if !self.may_table_have_changed()? {
            return Ok(());
        }
        let mut caches = [ParentCache::default(), ParentCache::default()];
        let mut check_child = |key: &Key, is_logged: bool| {
            let Some(reference) = self.find_reference(key)? else { return Ok(()) };
            let may_differ = caches[usize::from(is_logged)].get_or_compute(
                &reference.parent,
                || match is_logged {
                    true => self.may_be_new_parent(&reference.parent),
                    false => self.may_have_changed(&reference.parent),
                },
            )?;
            if may_differ { self.check_reference(&reference) } else { Ok(()) }
        };
        keys.visit_written(child, &foreign_key.columns, &mut |key| check_child(key, false))?;
        keys.visit_logged(child, &foreign_key.columns, &mut |key| check_child(key, true))
    }

    fn check_migrated_children(&mut self) -> Result<()> {
        let (keys, mut cache) = (self.keys, ParentCache::default());
        if self.table_changes.is_some_and(|it| !it.has_deletes && !it.has_key_changes_or_amendments)
        {
            return Ok(());
        }
        keys.visit_migrated(self.child.id, &mut |key| {
            if let Some(reference) = self.find_reference(key)?
                && !cache.get_or_compute(&reference.parent, || self.is_base_parent(&reference))?
                && self.is_new_base_reference(&reference.child)?
            {
                self.check_reference(&reference)?;
            }
            Ok(())
        })
    }

    fn check_parents(&mut self) -> Result<()> {
        let Self { check, keys, child, parent, foreign_key, .. } = *self;
        if !self.may_table_have_changed()? {
            return Ok(());
        }
        let (nodes, candidates) = (check.rows.reader.nodes, self.list_new_parent_candidates()?);
        // With `is_logged`, the incoming commits may have changed the children instead.
        let mut check_parent = |key: &Key, is_logged: bool| {
            let Some(row) = check.head.get_row(nodes, parent.id, key)? else { return Ok(()) };
            let Some(values) = select_values(parent, &row, &foreign_key.parent_columns) else {
                return Ok(());
            };
            let find_children =
                |limit| check.head.find_keys(nodes, child, &foreign_key.columns, &values, limit);
            let cells = self.create_cells(parent.id, key, &foreign_key.parent_columns);
            if find_children(1)?.is_empty() || !(is_logged || self.may_be_new_parent(&cells)?) {
                return Ok(());
            }
            for key in find_children(usize::MAX)? {
                let child = self.create_cells(child.id, &key, &foreign_key.columns);
                let reference = Reference { child, parent: cells.clone(), values: values.clone() };
                if !is_logged || self.is_new_base_reference(&reference.child)? {
                    self.check_reference(&reference)?;
                }
            }
            Ok(())
        };
        keys.visit_written(parent, &foreign_key.parent_columns, &mut |key| {
            check_parent(key, false)
        })?;
        keys.visit_logged(parent, &foreign_key.parent_columns, &mut |key| check_parent(key, true))?;
        keys.visit_migrated(parent.id, &mut |key| match candidates
            .as_ref()
            .is_none_or(|it| it.contains(key))
        {
            true => check_parent(key, false),
            false => Ok(()),
        })
    }

    /// Returns the keys for which [`Self::may_be_new_parent`] can hold, if the parent is referred to by a
    /// primary key that it has in all versions. Most migrated parents only have edited cells.
    fn list_new_parent_candidates(&self) -> Result<Option<BTreeSet<&'a Key>>> {
        let RowMerger { history, branch, version, .. } = *self.check.rows;
        let has_one_key = self.keys.migrated.is_some()
            && self.keys.unchecked_rows.is_none()
            && self.table_changes.is_some()
            && !history.get_record(branch, version)?.traced_tables.contains(&self.parent.id)
            && !self.may_have_other_sources()?;
        Ok(has_one_key.then(|| self.keys.list_structural_keys(self.parent)).flatten())
    }

    /// Returns whether the incoming commits have written the sources of the reference `child`, or have
    /// otherwise changed it in the base, as when they keep a migration from dropping the row.
    fn is_new_base_reference(&self, child: &Cells) -> Result<bool> {
        Ok(self.has_incoming_change(self.read_incoming().list_source_writes(child)?)
            || self.has_new_base_values(self.child, child)?)
    }

    /// Returns whether the incoming commits may have given the values of `parent` to another row.
    fn may_be_new_parent(&self, parent: &Cells) -> Result<bool> {
        Ok((self.has_incoming_change(self.read_incoming().list_writes(parent)?)
            || (self.may_have_other_sources()?
                && (self.has_new_base_values(self.parent, parent)?
                    || self.has_new_source(parent.version, &parent.row)?)))
            && self.may_have_changed(parent)?)
    }

    /// Returns whether this merge has changed `cells` of `table` in an existing base.
    fn has_new_base_values(&self, table: &TableSchema, cells: &Cells) -> Result<bool> {
        let rows = self.check.rows;
        Ok(cells.version <= rows.reader.branch.get_version()
            && self.read_base_values(rows.branch, table, cells)?
                != self.read_base_values(rows.reader.branch, table, cells)?)
    }

    /// Returns whether this merge has changed the keys from which the base row `row` of `version` comes.
    fn has_new_source(&self, version: SchemaVersion, row: &RowId) -> Result<bool> {
        let rows = self.check.rows;
        let Some(branch) =
            rows.reader.refreshed_branch.as_ref().filter(|it| version <= it.get_version())
        else {
            return Ok(false);
        };
        let sources = rows.list_exact_sources(version, row)?;
        let mut is_new =
            sources != RowMerger { branch, ..*rows }.list_exact_sources(version, row)?;
        for source in &sources {
            is_new = is_new || self.has_new_source(SchemaVersion(version.0 - 1), source)?;
        }
        Ok(is_new)
    }

    fn create_cells(&self, table: TableId, key: &Key, columns: &[ColumnId]) -> Cells {
        let row = RowId { table, key: key.clone() };
        Cells { version: self.check.rows.version, row, columns: columns.to_vec() }
    }

    fn find_reference(&self, child_key: &Key) -> Result<Option<Reference>> {
        let Self { check, child, parent, foreign_key, .. } = *self;
        let nodes = check.rows.reader.nodes;
        let row = check.head.get_row(nodes, child.id, child_key)?;
        let Some(values) = row.and_then(|row| select_values(child, &row, &foreign_key.columns))
        else {
            return Ok(None);
        };
        let key =
            check.head.find_keys(nodes, parent, &foreign_key.parent_columns, &values, 1)?.pop();
        Ok(key.map(|key| Reference {
            child: self.create_cells(child.id, child_key, &foreign_key.columns),
            parent: self.create_cells(parent.id, &key, &foreign_key.parent_columns),
            values,
        }))
    }

    /// Returns a reader of the writes that no earlier merge has checked.
    fn read_incoming(&self) -> PathReader<'_> {
        match self.keys.unchecked_rows {
            Some(_) => self.paths,
            None => PathReader { first_position: self.check.entry.first_position, ..self.paths },
        }
    }

    /// A write that the incoming commits both make and retract is no change.
    fn has_incoming_change(&self, writes: Vec<PathWrite>) -> bool {
        let is_logged = |stamp: &Stamp| stamp.position < self.check.entry.first_position;
        writes
            .iter()
            .any(|write| self.keys.unchecked_rows.is_some() || write.differs_in(&is_logged))
    }

    /// Returns whether a late commit may have changed which source a parent's key has, or left it without one.
    fn may_have_other_sources(&self) -> Result<bool> {
        let (&RowMerger { history, branch, version, .. }, table) =
            (self.check.rows, self.parent.id);
        if !self.paths.may_lack_older_writes() {
            return Ok(false);
        }
        let mut may_differ = history.get_record(branch, version)?.traced_tables.contains(&table);
        for version in (2..=version.0).map(SchemaVersion) {
            may_differ = may_differ
                || history.get_plan(branch, version)?.get_data_flow().can_change_keys(table);
        }
        Ok(may_differ)
    }

    fn may_table_have_changed(&self) -> Result<bool> {
        Ok(self.table_changes.is_none_or(|it| it.has_deletes || it.has_key_changes_or_amendments)
            || self.may_have_other_sources()?)
    }

    /// Returns whether another row may have had the value of `parent` within the window.
    fn may_have_changed(&self, parent: &Cells) -> Result<bool> {
        if self.may_have_other_sources()? {
            return Ok(true);
        }
        if self.table_changes.is_none() {
            return Ok(!self.paths.list_writes(parent)?.is_empty());
        }
        let oldest = if self.paths.may_lack_older_writes() { 1 } else { parent.version.0 };
        for version in (oldest..=parent.version.0).map(SchemaVersion) {
            if self.may_have_left_key(version, &parent.row)? {
                return Ok(true);
            }
        }
        // The update by which an earlier release chose between two inserts counts as a key change.
        let (rows, position) = (self.check.rows, self.paths.first_position);
        Ok(self.table_changes.is_some_and(|it| it.has_key_changes_or_amendments)
            && (rows.list_writes(parent.version, self.parent, &parent.row.key, position)?.iter())
                .any(|it| it.write.kind.is_resolution()))
    }

    /// Returns whether a row may have left the key of the parent `row` at `version`. It reads no update.
    fn may_have_left_key(&self, version: SchemaVersion, row: &RowId) -> Result<bool> {
        let (reader, position, skipped) =
            (self.check.rows.reader, self.paths.first_position, &SkippedCopies::None);
        Ok(reader.may_have_delete(version, row, position, skipped)?
            || (self.table_changes.is_none_or(|it| it.has_key_changes_or_amendments)
                && reader.may_have_amendment(version, row, position)?))
    }

    /// Returns whether the parent is the row that the migration gave the values of `reference`.
    fn is_base_parent(&self, Reference { parent, values, .. }: &Reference) -> Result<bool> {
        let (rows, version) = (self.check.rows, parent.version);
        let mut row = parent.row.clone();
        if self.table_changes.is_none() || self.may_have_left_key(version, &row)? {
            let paths = PathReader {
                first_position: rows.branch.get_first_position(version),
                ..self.paths
            };
            let start = paths.find_start(version, &row, &|_| true)?;
            if start.is_replaced {
                return Ok(false);
            }
            row = start.row;
        }
        Ok(self
            .read_base_values(rows.branch, self.parent, &Cells { row, ..parent.clone() })?
            .as_ref()
            == Some(values))
    }

    /// Returns the values of `cells` of `table` in the base of `branch`, unless one is NULL or absent.
    fn read_base_values(
        &self,
        branch: &Branch,
        table: &TableSchema,
        cells: &Cells,
    ) -> Result<Option<Vec<Value>>> {
        let row = self.check.rows.history.get_base_row(branch, cells.version, &cells.row)?;
        Ok(row.and_then(|row| select_values(table, &row, &cells.columns)))
    }

    /// Returns whether the incoming commits leave the child and the parent as the log has accepted them. That
    /// holds even if an earlier release has recorded too little to follow the parent.
    fn is_logged_reference(&self, Reference { child, parent, .. }: &Reference) -> Result<bool> {
        let incoming = self.read_incoming();
        Ok(self.keys.migrated.is_none()
            && !self.has_incoming_change(incoming.list_writes(child)?)
            && !self.has_incoming_change(incoming.list_writes(parent)?))
    }

    fn check_reference(&mut self, reference: &Reference) -> Result<()> {
        let Reference { child, parent, .. } = reference;
        if self.conflicts.len() >= self.max_conflict_count
            || self.conflicts.contains_key(&child.row.key)
        {
            return Ok(());
        }
        let Some(causes) = self.find_causes(reference)? else { return Ok(()) };
        if self.is_logged_reference(reference)? {
            return Ok(());
        }
        let columns = self.child.get_column_names(&child.columns);
        let (name, key) = (&self.parent.name, self.parent.format_key(&parent.row.key));
        let reason = match self.table_changes {
            Some(_) => {
                format!("refers to the key {key} of {name}, which now belongs to another row")
            }
            None => format!(
                "refers by {} to a value that has passed to row {key} of {name}",
                columns.join(", ")
            ),
        };
        let (kind, rows) = (ConflictKind::ReusedKey, vec![child.row.clone(), parent.row.clone()]);
        let conflict = self.check.rows.create_conflict(self.child, kind, rows, columns, &reason);
        self.conflicts.insert(child.row.key.clone(), Conflict { causes, ..conflict });
        Ok(())
    }
}

/// Returns the values of `columns` in `row`, unless one is NULL.
fn select_values(table: &TableSchema, row: &Row, columns: &[ColumnId]) -> Option<Vec<Value>> {
    table
        .get_column_indexes(columns)
        .map(|index| Some(row[index].clone()).filter(|it| !it.is_null()))
        .collect()
}
