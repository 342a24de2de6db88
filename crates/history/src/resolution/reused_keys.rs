//! Undoes together the updates of primary keys by which rows took each other's keys.
//!
//! The net change of `SET position = position + 1` is an update of most keys, each with the cells of
//! another row. Undoing some of those writes would lose one row and repeat another.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{
    ColumnId, ForeignKey, ForeignKeyAction, Key, Row, RowId, Schema, Snapshot, TableId, TableSchema,
};
use anabranch_tree::NodeStore;
use itertools::Itertools;

use super::Side;
use super::cascades::is_writing;
use super::choice::{Choice, Decision};
use super::sides::{Cells, SideWrite};
use crate::history::get_table;
use crate::merge::visit_entries;
use crate::{
    AmendmentKind, Changeset, Conflict, HistoryError, Result, RowDelta, TableWrites, WriteKind,
};

impl Choice<'_> {
    /// If `undone` has a part of a key update, and its commit reuses a key of that table, adds the
    /// commit's other key updates there, the references that followed them, and later writes to both.
    pub fn add_writes_of_reused_keys(&self, undone: &mut Vec<SideWrite>) -> Result<()> {
        let mut visited_count = 0;
        // A later write that is added can be a key update itself.
        while visited_count < undone.len() {
            let first_index = std::mem::replace(&mut visited_count, undone.len());
            self.add_renumbered_writes(undone, first_index)?;
        }
        Ok(())
    }

    /// Decides a conflict between a child's reference and a change of the row that has its key.
    pub fn decide_reused_key(&self, conflict: &Conflict) -> Result<Decision> {
        let [child, parent] = &self.list_cells(conflict)?[..] else {
            return Ok(Decision::Unresolved);
        };
        let (loser, parent) =
            (self.winner.to_opposite(), Cells { columns: None, ..parent.clone() });
        let list_key_changes = |side| -> Result<Vec<SideWrite>> {
            let mut writes = self.sides.list_writes(side, self.version, &parent)?;
            writes.retain(|it| {
                it.kind == WriteKind::FormerKey
                    || (it.kind == WriteKind::KeyUpdate && matches!(it.delta, RowDelta::Insert(_)))
                    || (!it.is_own && matches!(it.delta, RowDelta::Insert(_)))
            });
            Ok(writes)
        };
        let references = self.sides.list_decisive_writes(loser, self.version, child, false)?;
        let mut key_changes = list_key_changes(loser)?;
        if !references.is_empty()
            && (key_changes.is_empty() || !list_key_changes(self.winner)?.is_empty())
        {
            return Ok(Decision::Undo(self.select_newest_writes(references)?));
        }
        if key_changes.is_empty() {
            key_changes = self.list_acquiring_writes(conflict, parent.row)?;
        }
        self.check_separated_rows(conflict, &key_changes)?;
        Ok(if key_changes.is_empty() { Decision::Unresolved } else { Decision::Undo(key_changes) })
    }

    /// Returns whether writing the winner's cells over the `losing` writes would overwrite a row that a
    /// key update has brought there, or would refer to another row.
    pub fn needs_retraction(&self, conflict: &Conflict, losing: &[SideWrite]) -> Result<bool> {
        let is_arrival = |write: &SideWrite| {
            (write.kind, write.undo) == (WriteKind::KeyUpdate, AmendmentKind::Retract)
                && matches!(write.delta, RowDelta::Insert(_))
        };
        // Across a conversion of keys, the counters of a losing insert would add to those of a moved row.
        let winning = match losing.iter().all(SideWrite::is_update) {
            true => Vec::new(),
            false => self.list_conflicting_writes(self.winner, conflict)?,
        };
        Ok(losing.iter().any(is_arrival)
            || winning.iter().any(|it| is_arrival(it) && it.version < self.version)
            || (!losing.is_empty() && self.has_moved_parent(conflict)?))
    }

    /// Returns whether a conflicting cell of the winner refers to a primary key that the loser has
    /// updated. Writing that value again would make it a reference to the row that has the key now.
    fn has_moved_parent(&self, conflict: &Conflict) -> Result<bool> {
        let (schema, row) = (&self.merged_rows.schema, &conflict.rows[0]);
        let table = get_table(schema, row.table)?;
        for key in &table.foreign_keys {
            if !table.get_column_names(&key.columns).iter().any(|it| conflict.columns.contains(it))
            {
                continue;
            }
            let Some(child) = self.merge.find_side_row(self.winner, self.version, row)?.flatten()
            else {
                break;
            };
            let parent = get_table(schema, key.parent_table)?;
            let Some(key) = find_parent_key(table, key, parent, &child) else { continue };
            let row = RowId { table: parent.id, key };
            let cells = Cells { row, columns: None };
            let writes = self.sides.list_writes(self.winner.to_opposite(), self.version, &cells)?;
            if writes.iter().any(|write| write.kind.is_key_update()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the loser's writes that gave `parent` the value to which the child of `conflict` refers.
    fn list_acquiring_writes(&self, conflict: &Conflict, parent: RowId) -> Result<Vec<SideWrite>> {
        let child = get_table(&self.merged_rows.schema, conflict.rows[0].table)?;
        let keys = child.foreign_keys.iter().filter(|key| {
            key.parent_table == parent.table
                && child.get_column_names(&key.columns) == conflict.columns
        });
        let columns = Some(keys.flat_map(|key| key.parent_columns.clone()).collect());
        let (loser, cells) = (self.winner.to_opposite(), Cells { row: parent, columns });
        let writes = self.sides.list_decisive_writes(loser, self.version, &cells, false)?;
        if writes.is_empty() || writes.iter().any(SideWrite::is_update) {
            return self.select_newest_writes(writes);
        }
        // The resolution that made an insert win is undone with it.
        let cells = Cells { columns: None, ..cells };
        self.sides.list_decisive_writes(loser, self.version, &cells, false)
    }

    /// If `undone` retracts the insert of a key update, returns the loser's later delete of that row.
    /// The row returns to its former key, so the `ON DELETE` actions must be undone too.
    pub fn list_deletes_of_new_key(&self, undone: &SideWrite) -> Result<Vec<SideWrite>> {
        let (WriteKind::KeyUpdate, AmendmentKind::Retract, RowDelta::Insert(_)) =
            (undone.kind, undone.undo, &undone.delta)
        else {
            return Ok(Vec::new());
        };
        let version = self.sides.find_last_version(undone.version, &undone.row)?;
        let cells = Cells { row: undone.row.clone(), columns: None };
        let mut later = self.sides.list_writes(self.winner.to_opposite(), version, &cells)?;
        later.retain(|it| it.is_own && !it.is_update() && it.stamp.descends_from(&undone.stamp));
        let first = later.into_iter().min_by_key(|write| write.stamp.position);
        Ok(Vec::from_iter(first.filter(|it| it.is_removal() && !it.kind.is_key_update())))
    }

    fn add_renumbered_writes(&self, undone: &mut Vec<SideWrite>, first_index: usize) -> Result<()> {
        let (history, loser) = (self.merge.history, self.winner.to_opposite());
        let mut pending = BTreeMap::<_, (_, BTreeSet<_>)>::new();
        for write in undone[first_index..].iter().filter(|it| it.kind.is_key_update()) {
            let entry = pending.entry((write.stamp.id, write.version));
            entry
                .or_insert_with(|| (write.stamp.clone(), BTreeSet::new()))
                .1
                .insert(write.row.table);
        }
        let Some(position) = pending.values().map(|(stamp, _)| stamp.position).min() else {
            return Ok(());
        };
        let mut commits = Vec::new();
        visit_entries(history.get_nodes(), self.merge.branch, position, |entry| {
            let all = entry.commits.iter().map(|accepted| &accepted.commit);
            commits.extend(all.filter(|it| pending.keys().any(|(id, _)| *id == it.id())).cloned());
        })?;
        let mut parts: BTreeSet<_> = undone.iter().map(SideWrite::to_part).collect();
        for commit in commits.iter().chain(self.merge.request.commits) {
            for changeset in &commit.changesets {
                let version = changeset.version;
                let Some((stamp, tables)) = pending.remove(&(commit.id(), version)) else {
                    continue;
                };
                let schema = history.get_schema(self.merge.merged, version)?;
                let rows = history.get_head_at(self.merge.merged, version)?;
                for cells in list_renumbered_cells(history.get_nodes(), &rows, changeset, tables)? {
                    let last_version = self.sides.find_last_version(version, &cells.row)?;
                    let mut writes = self.sides.list_writes(loser, last_version, &cells)?;
                    writes.retain(|it| {
                        (it.is_own || it.stamp.id == stamp.id)
                            && it.version >= version
                            && it.stamp.includes(&stamp)
                    });
                    // A reference that was cleared later depends on no key.
                    let newest = writes.iter().max_by_key(|it| (it.version, it.stamp.position));
                    if cells.columns.as_ref().is_some_and(|columns| columns.len() == 1)
                        && newest.is_some_and(|it| it.stamp.id != stamp.id && is_null_edit(it))
                    {
                        continue;
                    }
                    // Nor does the later delete of a child, or a row that has taken its key since.
                    let deletes =
                        writes.iter().filter(|it| it.is_removal() && it.stamp.id != stamp.id);
                    if let Some(delete) = deletes.min_by_key(|it| it.stamp.position)
                        && cells.columns.is_some()
                        && !delete.kind.is_key_update()
                    {
                        let delete = delete.stamp.clone();
                        writes.retain(|it| !it.stamp.includes(&delete));
                    }
                    writes.retain(|it| parts.insert(it.to_part()));
                    // A child's later key update has copied its reference, but no conflict names it.
                    let is_unnamed =
                        |it: &&SideWrite| it.kind.is_key_update() && it.stamp.id != stamp.id;
                    if let Some(write) = writes.iter().find(is_unnamed)
                        && self.winner == Side::Ours
                        && cells.columns.is_some()
                    {
                        let table = get_table(&schema, cells.row.table)?;
                        return Err(HistoryError::RefusedChoice(format!(
                            "that would also undo the later update of the primary key {} of {}",
                            table.format_key(&write.row.key),
                            table.name
                        )));
                    }
                    undone.extend(writes);
                }
            }
        }
        Ok(())
    }
}

fn is_null_edit(write: &SideWrite) -> bool {
    write.kind == WriteKind::Edit
        && matches!(&write.delta, RowDelta::Update(cells) if cells[0].after.is_null())
}

/// Returns the keys of `table` whose rows are known to have another key after `changeset`.
fn list_original_keys(
    nodes: &NodeStore,
    changeset: &Changeset,
    table: TableId,
) -> Result<BTreeSet<Key>> {
    match changeset.tables.iter().find(|(id, _)| *id == table).map(|(_, writes)| writes) {
        None => Ok(BTreeSet::new()),
        Some(TableWrites::Rows(writes)) => {
            Ok(writes.iter().filter_map(|it| it.original_key.clone()).collect())
        }
        Some(TableWrites::Bulk(write)) => {
            write.list_key_updates(nodes).filter_map_ok(|it| it.1).collect()
        }
    }
}

/// Returns the rows of the key updates in those of `tables` in which `changeset` reuses a key, and the
/// cells that the foreign key actions of their children may have written.
fn list_renumbered_cells(
    nodes: &NodeStore,
    merged_rows: &Snapshot,
    changeset: &Changeset,
    tables: BTreeSet<TableId>,
) -> Result<BTreeSet<Cells>> {
    let schema = &*merged_rows.schema;
    let list_writes = |table| list_table_writes(nodes, schema, changeset, table);
    let has_reused_key = |table| -> Result<bool> {
        let is_reused = |(_, kind, delta): &(_, _, _)| {
            *kind == WriteKind::FormerKey && matches!(delta, RowDelta::Update(_))
        };
        Ok(list_writes(table)?.iter().any(is_reused))
    };
    let (mut pending, mut candidates, mut reached) =
        (Vec::new(), Vec::from_iter(tables), BTreeSet::new());
    while let Some(table) = candidates.pop() {
        if reached.insert(table) && has_reused_key(table)? {
            pending.push(table);
            // The rows return with their former references, which need the parents' former keys.
            let table = get_table(schema, table)?;
            for key in table.foreign_keys.iter().filter(|it| is_writing(it.on_update)) {
                if has_followed_parent(nodes, merged_rows, changeset, table, key)? {
                    candidates.push(key.parent_table);
                }
            }
        }
    }
    let (mut found, mut visited) = (BTreeSet::new(), BTreeSet::new());
    while let Some(table) = pending.pop() {
        if !visited.insert(table) {
            continue;
        }
        for (key, ..) in list_writes(table)?.into_iter().filter(|it| it.1.is_key_update()) {
            found.insert(Cells { row: RowId { table, key }, columns: None });
        }
        let primary_key = &get_table(schema, table)?.primary_key;
        let moved_keys = list_original_keys(nodes, changeset, table)?;
        for (child, foreign_key) in schema.list_references_to(table) {
            // A row that was deleted before another took its key returns too, and so do its children.
            if is_writing(foreign_key.on_delete) {
                for (key, _, delta) in list_writes(child.id)? {
                    let parent =
                        find_detached_parent(child, foreign_key, primary_key, &key, &delta)?;
                    if parent.is_some_and(|key| {
                        !moved_keys.contains(&key)
                            && found.contains(&Cells { row: RowId { table, key }, columns: None })
                    }) {
                        let is_update = matches!(delta, RowDelta::Update(_));
                        let columns = is_update.then(|| foreign_key.columns.clone());
                        found.insert(Cells { row: RowId { table: child.id, key }, columns });
                    }
                }
            }
            let is_key_column = |column: &ColumnId| primary_key.contains(column);
            if !is_writing(foreign_key.on_update)
                || !foreign_key.parent_columns.iter().any(is_key_column)
            {
                continue;
            }
            if foreign_key.columns.iter().any(|column| child.primary_key.contains(column)) {
                pending.push(child.id);
            }
            for (key, _, delta) in list_writes(child.id)? {
                let RowDelta::Update(cells) = delta else { continue };
                if cells.iter().any(|cell| foreign_key.columns.contains(&cell.column)) {
                    let columns = Some(foreign_key.columns.clone());
                    found.insert(Cells { row: RowId { table: child.id, key }, columns });
                }
            }
        }
    }
    Ok(found)
}

/// Returns whether `changeset` updates the primary keys of a row of `child` and of the row that its
/// `reference` led to. `merged_rows` supply the cells that an update omits.
fn has_followed_parent(
    nodes: &NodeStore,
    merged_rows: &Snapshot,
    changeset: &Changeset,
    child: &TableSchema,
    reference: &ForeignKey,
) -> Result<bool> {
    let list_key_updates = |table| -> Result<_> {
        let writes = list_table_writes(nodes, &merged_rows.schema, changeset, table)?;
        Ok(writes.into_iter().filter(|it| it.1.is_key_update()))
    };
    let parent = get_table(&merged_rows.schema, reference.parent_table)?;
    let parent_keys: BTreeSet<_> = list_key_updates(parent.id)?.map(|it| it.0).collect();
    for (key, _, delta) in list_key_updates(child.id)?.filter(|_| !parent_keys.is_empty()) {
        let before = match delta {
            RowDelta::Insert(_) => continue,
            RowDelta::Delete(row) => Some(child.decode_row(&key, &row)?),
            RowDelta::Update(_) => match merged_rows.get_row(nodes, child.id, &key)? {
                Some(row) => delta.invert().apply(child, &key, Some(row))?,
                None => None,
            },
        };
        let is_following = |row: Row| {
            find_parent_key(child, reference, parent, &row)
                .is_some_and(|it| parent_keys.contains(&it))
        };
        if before.is_none_or(is_following) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns the primary key of `parent` that `row` of `child` refers to, if `reference` covers that key.
pub(super) fn find_parent_key(
    child: &TableSchema,
    reference: &ForeignKey,
    parent: &TableSchema,
    row: &Row,
) -> Option<Key> {
    let find_value = |column: &ColumnId| {
        let index = reference.parent_columns.iter().position(|it| it == column)?;
        Some(row[child.get_column_index(reference.columns[index])?].clone())
    };
    let values: Option<Vec<_>> = parent.primary_key.iter().map(find_value).collect();
    values.map(|values| Key::from_values(&values))
}

/// If the `ON DELETE` action of `foreign_key` can have made `delta`, returns the parent's primary key.
fn find_detached_parent(
    child: &TableSchema,
    foreign_key: &ForeignKey,
    primary_key: &[ColumnId],
    key: &Key,
    delta: &RowDelta,
) -> Result<Option<Key>> {
    let before: BTreeMap<_, _> = match (delta, foreign_key.on_delete == ForeignKeyAction::Cascade) {
        (RowDelta::Delete(row), true) => {
            child.columns.iter().map(|column| column.id).zip(child.decode_row(key, row)?).collect()
        }
        (RowDelta::Update(cells), false) => {
            cells.iter().map(|cell| (cell.column, cell.before.clone())).collect()
        }
        _ => return Ok(None),
    };
    let find_value = |column: &ColumnId| {
        let index = foreign_key.parent_columns.iter().position(|it| it == column)?;
        before.get(&foreign_key.columns[index]).cloned()
    };
    let values: Option<Vec<_>> = primary_key.iter().map(find_value).collect();
    Ok(values.map(|values| Key::from_values(&values)))
}

/// Returns the writes of `changeset` to `table`.
fn list_table_writes(
    nodes: &NodeStore,
    schema: &Schema,
    changeset: &Changeset,
    table: TableId,
) -> Result<Vec<(Key, WriteKind, RowDelta)>> {
    match changeset.tables.iter().find(|(id, _)| *id == table).map(|(_, writes)| writes) {
        None => Ok(Vec::new()),
        Some(TableWrites::Rows(writes)) => {
            Ok(writes.iter().map(|it| (it.key.clone(), it.kind, it.delta.clone())).collect())
        }
        Some(writes @ TableWrites::Bulk(write)) => {
            let add_kind = |item: Result<(Key, RowDelta)>| {
                let (key, delta) = item?;
                let is_key_update = write.is_key_update(nodes, &key)?;
                Ok((key, if is_key_update { WriteKind::FormerKey } else { WriteKind::Edit }, delta))
            };
            writes.list_deltas(nodes, get_table(schema, table)?).map(add_kind).collect()
        }
    }
}
