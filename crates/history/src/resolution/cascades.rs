//! Finds the writes that are undone together: the delete and the insert of a primary key update,
//! and what the foreign key actions of a delete or an update wrote.
//!
//! A commit does not record which statement wrote a row. Any write of the same commit that such an
//! action would have made is therefore taken as its effect. A commit does mark the deletes that some
//! cascade made, and those that none made, which settles the cases in which the net change misleads.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_sql::{ReadColumns, evaluate_constant};
use anabranch_table::{
    ColumnId, ForeignKey, ForeignKeyAction, Key, Row, RowId, SchemaVersion, Snapshot, TableId,
    TableSchema, Value,
};
use anabranch_tree::NodeStore;
use itertools::{Itertools, izip};

use super::choice::Choice;
use super::compaction::create_placeholder_row;
use super::key_updates::find_key_updates;
use super::moved_cells::CellUpdate;
use super::null_references::sets_null_on_delete;
use super::sides::{Cells, SideWrite};
use super::{ConflictedMerge, Resolution};
use crate::history::get_table;
use crate::merge::visit_entries;
use crate::{
    AmendmentKind, CellChange, Changeset, Commit, CommitId, Result, RowDelta, TableWrites,
    WriteKind,
};

/// Up to this many marked deletes of one table, no delete is marked only because the others are.
const MAX_EXACT_MARK_COUNT: usize = 256;

/// What is undone together with some writes.
#[derive(Default)]
pub(super) struct Cascades {
    /// The further cells to retract.
    pub cells: Vec<(CommitId, SchemaVersion, Cells)>,
    /// The updates that undo `ON DELETE` actions on rows whose key the same commit updated. Those
    /// cells are a part of the insert of the new key, which stands.
    pub restored_references: Vec<CellUpdate>,
}

/// Returns the further cells that were written by the statements of `undone`, and by those that
/// `resolution` has retracted: their effects may have waited for a parent or for a later write to be
/// undone. No commit below `side_position` belongs to the losing side alone. `is_removed_later`
/// selects the rows of a version that stay deleted after a commit, although the merged rows have their key.
pub(super) fn list_cascaded_cells(
    choice: &Choice,
    resolution: &Resolution,
    undone: &[SideWrite],
    side_position: u64,
    is_removed_later: impl Fn(CommitId, SchemaVersion, RowId) -> Result<bool>,
) -> Result<Cascades> {
    let merge = choice.merge;
    let ConflictedMerge { history, branch, merged, request, .. } = *merge;
    let (mut amended, mut first_position) = (BTreeMap::<_, BTreeSet<_>>::new(), u64::MAX);
    let mut replaced = BTreeSet::new();
    if undone.is_empty() {
        return Ok(Cascades::default());
    }
    for write in undone {
        let columns: Option<Vec<_>> = write.delta.list_amendable_parts().into_iter().collect();
        let schema = history.get_schema(merged, write.version)?;
        let has_update_action = |column| {
            let mut references = schema.list_references_to(write.row.table);
            references.any(|(_, it)| is_writing(it.on_update) && it.parent_columns.contains(column))
        };
        if write.kind == WriteKind::Replacement {
            replaced.insert((write.stamp.id, write.version, &write.row));
        } else if columns.as_ref().is_some_and(|columns| !columns.iter().any(has_update_action)) {
            continue;
        }
        let cells = Cells { row: write.row.clone(), columns };
        amended.entry((write.stamp.id, write.version)).or_default().insert(cells);
        first_position = first_position.min(write.stamp.position);
    }
    let mut retracted = list_retracted_rows(merge, undone);
    let mut earlier = list_earlier_causes(merge, resolution)?;
    if !retracted.is_empty() || !earlier.is_empty() {
        first_position = first_position.min(side_position);
    }
    let changesets = amended.keys().chain(retracted.keys()).chain(earlier.keys());
    let (ids, versions): (BTreeSet<_>, BTreeSet<_>) = changesets.copied().unzip();
    let get_rows = |version| Ok((version, history.get_head_at(merged, version)?));
    let snapshots = versions.into_iter().map(get_rows).collect::<Result<BTreeMap<_, _>>>()?;
    let is_amended = |commit: &&Commit| ids.contains(&commit.id());
    let mut commits = Vec::new();
    visit_entries(history.get_nodes(), branch, first_position, |entry| {
        let found = entry.list_stamped_commits().filter(|(_, commit)| is_amended(commit));
        commits.extend(found.map(|(stamp, commit)| (stamp.position, commit.clone())));
    })?;
    commits.sort_by_key(|(position, _)| *position);
    // For each row, whether it is absent without its retracted writes.
    let (mut indexes, mut is_absent) = (Vec::new(), BTreeMap::new());
    for commit in commits.iter().map(|it| &it.1).chain(request.commits.iter().filter(is_amended)) {
        for changeset in &commit.changesets {
            let (id, version) = (commit.id(), changeset.version);
            let mut causes = amended.remove(&(id, version)).unwrap_or_default();
            let earlier = earlier.remove(&(id, version)).unwrap_or_default();
            let mut tables = Vec::from_iter(causes.iter().chain(&earlier).map(|it| it.row.table));
            for (row, is_insert) in retracted.remove(&(id, version)).unwrap_or_default() {
                tables.push(row.table);
                is_absent.entry(row).or_insert(is_insert);
            }
            if tables.is_empty() {
                continue;
            }
            let index =
                ChangeIndex::new(history.get_nodes(), &snapshots[&version], changeset, tables)?;
            // A row cannot return to a key whose insert is retracted too, so it keeps its new key.
            for (old_row, new_row) in index.changes.iter().filter_map(Change::get_moved_rows) {
                if is_absent.get(&old_row) == Some(&true) {
                    causes.remove(&Cells { row: old_row, columns: None });
                } else {
                    is_absent.remove(&new_row);
                }
            }
            // A key update of which one half stands has not been undone.
            let is_undone = |cells: &&Cells| {
                let change = index.by_row.get(&cells.row).map(|&it| &index.changes[it]);
                change.and_then(Change::get_moved_rows).is_none_or(|(old_row, new_row)| {
                    [old_row, new_row]
                        .into_iter()
                        .all(|row| earlier.contains(&Cells { row, columns: None }))
                })
            };
            causes.extend(earlier.iter().filter(is_undone).cloned());
            indexes.push((id, version, index, causes));
        }
    }
    // A deleted child returns unless one of its parents stays absent. Any commit can restore them.
    let mut orphans = BTreeSet::new();
    loop {
        let (mut cascaded, mut restored) = (Vec::new(), BTreeSet::new());
        let mut restored_references = Vec::new();
        for (id, version, index, causes) in &indexes {
            let is_replaced = |row: &RowId| replaced.contains(&(*id, *version, row));
            let is_orphan = |row: RowId| orphans.contains(&(*id, *version, row));
            let (effects, updates) =
                index.follow_actions(causes, is_replaced, is_orphan, &mut restored);
            restored_references.extend(updates);
            cascaded
                .extend(effects.difference(causes).map(|it| (*id, *version, index, it.clone())));
        }
        let orphan_count = orphans.len();
        for (id, version, index, cells) in &cascaded {
            let change = &index.changes[index.by_row[&cells.row]];
            let is_removed = |row| is_removed_later(*id, *version, row);
            let is_updated = |key: &_, values: &_| choice.has_updated_parent(*version, key, values);
            if change.after.is_none()
                && !index.has_parents(change, &restored, is_removed, is_updated)?
                // Then the row stays absent anyway, and returns if the winner's delete is reverted.
                && !choice.sides.list_writes(choice.winner, *version, cells)?.iter().any(SideWrite::is_removal)
            {
                orphans.insert((*id, *version, cells.row.clone()));
            }
        }
        if orphans.len() == orphan_count {
            let cells =
                cascaded.into_iter().map(|(id, version, _, it)| (id, version, it)).collect();
            return Ok(Cascades { cells, restored_references });
        }
    }
}

/// Returns the retracted writes of `resolution` that can have had foreign key actions.
fn list_earlier_causes(
    merge: &ConflictedMerge,
    resolution: &Resolution,
) -> Result<BTreeMap<(CommitId, SchemaVersion), BTreeSet<Cells>>> {
    let mut causes = BTreeMap::<_, BTreeSet<_>>::new();
    // A merge that stops at an old version has no rows of the upgrades that follow it.
    let is_held = |version| merge.merged.get_state(version).is_ok();
    for ((version, id, row, column), (kind, _)) in
        resolution.amendments.iter().filter(|it| is_held(it.0.0))
    {
        let schema = merge.history.get_schema(merge.merged, *version)?;
        let is_cause = |key: &ForeignKey| match column {
            Some(column) => is_writing(key.on_update) && key.parent_columns.contains(column),
            None => has_action(key),
        };
        if *kind == AmendmentKind::Retract
            && schema.list_references_to(row.table).any(|(_, key)| is_cause(key))
        {
            let cells = Cells { row: row.clone(), columns: column.map(|column| vec![column]) };
            causes.entry((*id, *version)).or_default().insert(cells);
        }
    }
    Ok(causes)
}

/// Returns the inserts (`true`) and the deletes that `undone` or an incoming commit retracts, in the
/// tables in which `undone` has a key update and up to its version.
fn list_retracted_rows(
    merge: &ConflictedMerge,
    undone: &[SideWrite],
) -> BTreeMap<(CommitId, SchemaVersion), Vec<(RowId, bool)>> {
    let key_updates = undone.iter().filter(|write| write.kind.is_key_update());
    let Some(last_version) = key_updates.clone().map(|write| write.version).max() else {
        return BTreeMap::new();
    };
    let versions = merge.branch.first_live_version..=last_version;
    let tables: BTreeSet<_> = key_updates.map(|write| write.row.table).collect();
    let mut rows = BTreeMap::<_, Vec<_>>::new();
    let mut add_write = |changeset, row: RowId, delta: &RowDelta| {
        if tables.contains(&row.table) && !matches!(delta, RowDelta::Update(_)) {
            rows.entry(changeset).or_default().push((row, matches!(delta, RowDelta::Insert(_))));
        }
    };
    let amendments = merge.request.commits.iter().flat_map(|commit| &commit.amendments);
    let amendments = amendments.filter(|it| versions.contains(&it.writes.version));
    for amendment in amendments.filter(|it| it.kind == AmendmentKind::Retract) {
        for (row, write) in amendment.writes.list_row_writes() {
            add_write((amendment.target, amendment.writes.version), row, &write.delta);
        }
    }
    for write in undone.iter().filter(|it| it.undo == AmendmentKind::Retract) {
        add_write((write.stamp.id, write.version), write.row.clone(), &write.delta);
    }
    rows
}

pub(super) fn is_writing(action: ForeignKeyAction) -> bool {
    !matches!(action, ForeignKeyAction::NoAction | ForeignKeyAction::Restrict)
}

/// Returns the value that `SET DEFAULT` gives the column with `index`, if that is deterministic.
pub(super) fn evaluate_default(table: &TableSchema, index: usize) -> Option<Value> {
    let value = table.columns[index].default.as_deref().map_or(Ok(Value::Null), evaluate_constant);
    table.coerce_cell(index, value.ok()?).ok()
}

pub(super) fn has_action(key: &ForeignKey) -> bool {
    is_writing(key.on_delete) || is_writing(key.on_update)
}

fn list_cascading_keys(table: &TableSchema) -> impl Iterator<Item = &ForeignKey> {
    table.foreign_keys.iter().filter(|key| key.on_update == ForeignKeyAction::Cascade)
}

/// A delete or an update of one row.
struct Change<'a> {
    table: &'a TableSchema,
    before: Row,
    after: Option<Row>,
}

impl Change<'_> {
    /// Returns the values of `columns` before and after the change.
    fn select_values(&self, columns: &[ColumnId]) -> (Vec<Value>, Option<Vec<Value>>) {
        let select_cells =
            |row: &Row| self.table.get_column_indexes(columns).map(|it| row[it].clone()).collect();
        (select_cells(&self.before), self.after.as_ref().map(select_cells))
    }

    /// Returns the row under its key before the change, and after it.
    fn list_rows(&self) -> impl Iterator<Item = RowId> {
        let rows = [&self.before].into_iter().chain(&self.after);
        rows.map(|row| RowId { table: self.table.id, key: self.table.encode_key(row) })
    }

    /// Returns both of [`Self::list_rows`] if they differ.
    fn get_moved_rows(&self) -> Option<(RowId, RowId)> {
        self.list_rows().dedup().collect_tuple()
    }

    /// Returns the cells to retract so that `columns` have their former values.
    fn list_cells(&self, columns: Vec<ColumnId>) -> Vec<Cells> {
        let columns = (self.after.is_some() && self.get_moved_rows().is_none()).then_some(columns);
        self.list_rows().map(|row| Cells { row, columns: columns.clone() }).collect()
    }

    /// Returns whether an action of `key` makes this change of a child. `parent_values` are the new
    /// values of the referenced columns, or `None` if the parent was deleted.
    fn is_action_of(
        &self,
        key: &ForeignKey,
        parent_values: Option<&[Value]>,
        defaults: &Defaults,
    ) -> bool {
        let (before, after) = self.select_values(&key.columns);
        match if parent_values.is_some() { key.on_update } else { key.on_delete } {
            ForeignKeyAction::NoAction | ForeignKeyAction::Restrict => false,
            ForeignKeyAction::Cascade => after.as_deref() == parent_values,
            ForeignKeyAction::SetNull => after.is_some_and(|it| it.iter().all(Value::is_null)),
            ForeignKeyAction::SetDefault => after.is_some_and(|after| {
                let is_default = |(&column, value)| {
                    defaults.get(&(self.table.id, column)).is_none_or(|default| default == value)
                };
                after != before && key.columns.iter().zip(&after).all(is_default)
            }),
        }
    }
}

/// The values that `SET DEFAULT` writes. A default that is not deterministic is absent.
type Defaults = BTreeMap<(TableId, ColumnId), Value>;

/// A parent table, its referenced columns and their values.
type Reference<'a> = (TableId, &'a [ColumnId], Vec<Value>);

/// The changes of one changeset. The maps hold indexes of `changes`.
struct ChangeIndex<'a> {
    nodes: &'a NodeStore,
    merged: &'a Snapshot,
    changes: Vec<Change<'a>>,
    by_row: BTreeMap<RowId, usize>,
    by_former_parent: BTreeMap<Reference<'a>, Vec<(&'a ForeignKey, usize)>>,
    /// The new values of referenced columns that were updated.
    updated_references: BTreeMap<Reference<'a>, Vec<Value>>,
    /// The deletes that no cascade made, if the changeset marks those that one did.
    direct_deletes: BTreeSet<RowId>,
    /// The cascaded deletes of rows that had moved to the deleted parent, by each table it can be in.
    moved_children: BTreeMap<TableId, Vec<usize>>,
    defaults: Defaults,
}

impl<'a> ChangeIndex<'a> {
    /// Indexes the tables that actions can reach from `pending`, and those whose updates reach them.
    fn new(
        nodes: &'a NodeStore,
        merged: &'a Snapshot,
        changeset: &Changeset,
        mut pending: Vec<TableId>,
    ) -> Result<Self> {
        let (changes, by_row, by_former_parent, updated_references) = Default::default();
        let (direct_deletes, moved_children) = Default::default();
        let mut index = Self {
            nodes,
            merged,
            changes,
            by_row,
            by_former_parent,
            updated_references,
            direct_deletes,
            moved_children,
            defaults: Defaults::new(),
        };
        let (mut reached, mut connected) = (BTreeSet::new(), BTreeSet::new());
        while let Some(id) = pending.pop() {
            if reached.insert(id) {
                let keys = list_cascading_keys(get_table(&merged.schema, id)?);
                pending.extend(keys.map(|key| key.parent_table));
                let references = merged.schema.list_references_to(id);
                for (child, _) in references.filter(|(_, key)| has_action(key)) {
                    connected.extend([id, child.id]);
                    pending.push(child.id);
                }
            }
        }
        for (id, writes) in changeset.tables.iter().filter(|(id, _)| reached.contains(id)) {
            let table = get_table(&merged.schema, *id)?;
            let key_updates =
                find_key_updates(nodes, table, writes, |row| index.get_cascaded_key(table, row))?;
            if connected.contains(id) || !key_updates.is_empty() {
                index.add_table(table, writes, key_updates)?;
                index.add_defaults(table);
            }
        }
        index.remove_direct_deletes(changeset);
        index.add_cascade_marks(changeset)?;
        Ok(index)
    }

    fn add_defaults(&mut self, table: &TableSchema) {
        let sets_default = |key: &&ForeignKey| {
            [key.on_delete, key.on_update].contains(&ForeignKeyAction::SetDefault)
        };
        let keys = table.foreign_keys.iter().filter(sets_default);
        for index in keys.flat_map(|key| table.get_column_indexes(&key.columns)) {
            if let Some(value) = evaluate_default(table, index) {
                self.defaults.insert((table.id, table.columns[index].id), value);
            }
        }
    }

    /// Detaches from their parents the rows whose deletes `changeset` marks as direct.
    fn remove_direct_deletes(&mut self, changeset: &Changeset) {
        let writes = changeset.list_row_writes().filter(|(_, write)| write.is_direct_delete());
        let rows: BTreeSet<_> = writes.map(|(row, _)| row).collect();
        let tables = changeset.tables.iter().filter(|(_, writes)| {
            matches!(writes, TableWrites::Bulk(it) if ReadColumns::is_direct_delete(&it.read_columns))
        });
        let tables: BTreeSet<_> = tables.map(|(table, _)| *table).collect();
        for children in self.by_former_parent.values_mut() {
            children.retain(|&(_, index)| {
                let child = &self.changes[index];
                let is_direct = |row: RowId| tables.contains(&row.table) || rows.contains(&row);
                child.after.is_some() || !child.list_rows().any(is_direct)
            });
        }
    }

    fn add_cascade_marks(&mut self, changeset: &Changeset) -> Result<()> {
        let deletes =
            changeset.list_row_writes().filter(|it| matches!(it.1.delta, RowDelta::Delete(_)));
        let (cascaded, direct): (Vec<_>, Vec<_>) = deletes.partition(|(_, it)| it.is_cascaded());
        if cascaded.is_empty() {
            return Ok(());
        }
        self.direct_deletes = direct.into_iter().map(|(row, _)| row).collect();
        let counts = cascaded.iter().counts_by(|(row, _)| row.table);
        for (row, _) in cascaded.iter().filter(|it| counts[&it.0.table] <= MAX_EXACT_MARK_COUNT) {
            let Some(&index) = self.by_row.get(row) else { continue };
            let child = &self.changes[index];
            let keys = child.table.foreign_keys.iter();
            let keys = Vec::from_iter(keys.filter(|it| it.on_delete == ForeignKeyAction::Cascade));
            let mut has_deleted_parent = false;
            for key in &keys {
                let values = child.select_values(&key.columns).0;
                has_deleted_parent |= self.is_parent_deleted(changeset, key, &values)?;
            }
            for key in keys.iter().filter(|_| !has_deleted_parent) {
                self.moved_children.entry(key.parent_table).or_default().push(index);
            }
        }
        Ok(())
    }

    /// Returns whether `changeset` deletes or replaces the row that had the `values` which `key` refers to.
    fn is_parent_deleted(
        &self,
        changeset: &Changeset,
        key: &ForeignKey,
        values: &[Value],
    ) -> Result<bool> {
        let table = get_table(&self.merged.schema, key.parent_table)?;
        let Some((_, writes)) = changeset.tables.iter().find(|(id, _)| *id == table.id) else {
            return Ok(false);
        };
        // A bulk write marks no replacement, and is too long to search for each child.
        let TableWrites::Rows(writes) = writes else { return Ok(true) };
        for write in writes {
            let row = match &write.delta {
                RowDelta::Delete(row) => Some(table.decode_row(&write.key, row)?),
                delta if write.is_replacement() => {
                    let row = self.merged.get_row(self.nodes, table.id, &write.key)?;
                    let row = row.map_or_else(|| create_placeholder_row(table, &write.key), Ok)?;
                    delta.clone().invert().apply(table, &write.key, Some(row))?
                }
                _ => None,
            };
            let indexes = table.get_column_indexes(&key.parent_columns);
            if row.is_some_and(|row| indexes.zip(values).all(|(index, it)| row[index] == *it)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the primary key of `row` once the updates indexed so far have cascaded to it.
    fn get_cascaded_key(&self, table: &'a TableSchema, row: &Row) -> Key {
        let mut updated = row.clone();
        for key in list_cascading_keys(table) {
            let list_indexes = || table.get_column_indexes(&key.columns);
            let values = list_indexes().map(|index| row[index].clone()).collect();
            let reference = (key.parent_table, &key.parent_columns[..], values);
            let new_values = self.updated_references.get(&reference).into_iter().flatten();
            list_indexes().zip(new_values).for_each(|(index, it)| updated[index] = it.clone());
        }
        table.encode_key(&updated)
    }

    fn add_table(
        &mut self,
        table: &'a TableSchema,
        writes: &TableWrites,
        key_updates: Vec<(Key, Key)>,
    ) -> Result<()> {
        let mut old_keys: BTreeMap<_, _> =
            key_updates.into_iter().map(|(old, new)| (new, old)).collect();
        let (mut deleted, mut moved) = (Vec::new(), BTreeMap::new());
        for item in writes.list_deltas(self.nodes, table) {
            match item? {
                (key, RowDelta::Delete(row)) => deleted.push((table.decode_row(&key, &row)?, key)),
                (key, RowDelta::Insert(row)) => {
                    if let Some(old_key) = old_keys.remove(&key) {
                        moved.insert(old_key, table.decode_row(&key, &row)?);
                    }
                }
                (key, delta) => {
                    // An update omits its unchanged cells, so the merged row supplies them.
                    // A row that was deleted since can still return, with this update undone.
                    let row = match self.merged.get_row(self.nodes, table.id, &key)? {
                        Some(row) => row,
                        None => create_placeholder_row(table, &key)?,
                    };
                    let after = delta.apply(table, &key, Some(row))?;
                    if let Some(before) = delta.invert().apply(table, &key, after.clone())? {
                        self.add_change(Change { table, before, after });
                    }
                }
            }
        }
        for (before, key) in deleted {
            self.add_change(Change { table, before, after: moved.remove(&key) });
        }
        Ok(())
    }

    fn add_change(&mut self, change: Change<'a>) {
        let index = self.changes.len();
        self.by_row.extend(change.list_rows().map(|row| (row, index)));
        for key in change.table.foreign_keys.iter().filter(|key| has_action(key)) {
            let (values, _) = change.select_values(&key.columns);
            if !values.iter().any(Value::is_null) {
                let reference = (key.parent_table, &key.parent_columns[..], values);
                self.by_former_parent.entry(reference).or_default().push((key, index));
            }
        }
        for (_, key) in self.merged.schema.list_references_to(change.table.id) {
            if let (before, Some(after)) = change.select_values(&key.parent_columns)
                && before != after
            {
                let reference = (key.parent_table, &key.parent_columns[..], before);
                self.updated_references.insert(reference, after);
            }
        }
        self.changes.push(change);
    }

    /// Returns the writes that follow from `causes`, and perhaps some of `causes`. `is_replaced`
    /// selects the updates that ran `ON DELETE` actions, and `is_orphan` the deleted rows that cannot
    /// return. Adds the referenced values that return to `restored`. The second result is
    /// [`Cascades::restored_references`].
    fn follow_actions(
        &self,
        causes: &BTreeSet<Cells>,
        is_replaced: impl Fn(&RowId) -> bool,
        is_orphan: impl Fn(RowId) -> bool,
        restored: &mut BTreeSet<Reference<'a>>,
    ) -> (BTreeSet<Cells>, Vec<CellUpdate>) {
        let (mut visited, mut updates) = (BTreeSet::new(), Vec::new());
        let mut pending = Vec::from_iter(causes.iter().cloned());
        while let Some(cells) = pending.pop() {
            let Some(&index) = self.by_row.get(&cells.row) else { continue };
            if !visited.insert(cells.clone()) {
                continue;
            }
            let parent = &self.changes[index];
            if cells.columns.is_none() {
                pending.extend(parent.list_rows().map(|row| Cells { row, columns: None }));
            }
            if parent.after.is_none() {
                // The commit does not tell which of its deletes they followed.
                for &index in self.moved_children.get(&parent.table.id).into_iter().flatten() {
                    let child = &self.changes[index];
                    if !child.list_rows().any(&is_orphan) {
                        pending.extend(child.list_cells(Vec::new()));
                    }
                }
            }
            let is_retracted = |id: &_| cells.columns.as_ref().is_none_or(|all| all.contains(id));
            let keys = self.merged.schema.list_references_to(parent.table.id);
            for columns in BTreeSet::from_iter(keys.map(|(_, key)| &key.parent_columns[..])) {
                let (before, after) = parent.select_values(columns);
                let is_unchanged = after.as_ref() == Some(&before);
                let is_restored = !is_unchanged && columns.iter().any(is_retracted);
                let is_deleted = is_replaced(&cells.row) && (is_unchanged || is_restored);
                if !is_restored && !is_deleted {
                    continue;
                }
                let reference = (parent.table.id, columns, before);
                restored.insert(reference.clone());
                for &(key, index) in self.by_former_parent.get(&reference).into_iter().flatten() {
                    let child = &self.changes[index];
                    let is_effect = (is_restored
                        && child.is_action_of(key, after.as_deref(), &self.defaults))
                        || (is_deleted
                            && child.is_action_of(key, None, &self.defaults)
                            && !child.list_rows().any(|row| self.direct_deletes.contains(&row)));
                    if is_effect
                        && (after.is_none() || is_deleted)
                        && !key.columns.iter().any(|id| child.table.primary_key.contains(id))
                        && let Some((_, row)) = child.get_moved_rows()
                        && let (before, Some(after)) = child.select_values(&key.columns)
                    {
                        let cells = izip!(&key.columns, after, before)
                            .map(|(&column, before, after)| CellChange { column, before, after });
                        updates.push((self.merged.schema.version, row, cells.collect()));
                    } else if is_effect && !child.list_rows().any(&is_orphan) {
                        let is_copied = key.on_update == ForeignKeyAction::Cascade;
                        let pairs = key.columns.iter().zip(columns);
                        let pairs = pairs.filter(|(_, source)| !is_copied || is_retracted(source));
                        pending.extend(child.list_cells(pairs.map(|(id, _)| *id).collect()));
                    }
                }
            }
        }
        (visited, updates)
    }

    /// Returns whether each parent of the deleted `child` is in the merged rows or in `restored`. A
    /// reference that the delete of its parent sets to NULL needs none. `is_updated` selects the
    /// parents that exist with other referenced values.
    fn has_parents(
        &self,
        child: &Change<'a>,
        restored: &BTreeSet<Reference<'a>>,
        is_removed_later: impl Fn(RowId) -> Result<bool>,
        is_updated: impl Fn(&ForeignKey, &[Value]) -> Result<bool>,
    ) -> Result<bool> {
        for key in
            child.table.foreign_keys.iter().filter(|it| !sets_null_on_delete(child.table, it))
        {
            let parent = get_table(&self.merged.schema, key.parent_table)?;
            let (columns, (values, _)) =
                (&key.parent_columns[..], child.select_values(&key.columns));
            if values.iter().any(Value::is_null)
                || restored.contains(&(parent.id, columns, values.clone()))
            {
                continue;
            }
            let is_absent =
                match self.merged.find_keys(self.nodes, parent, columns, &values, 1)?.pop() {
                    Some(key) => is_removed_later(RowId { table: parent.id, key })?,
                    None => !is_updated(key, &values)?,
                };
            if is_absent {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
