//! Remembers the cells that updated rows had before a statement, for foreign key actions.
//!
//! While keys shift, one value can be both the old key of a parent and the new key of another. A
//! child's current cells therefore do not identify its parent, but its original cells do.

use std::collections::{BTreeSet, HashMap};

use anabranch_table::{ColumnId, ForeignKey, Key, Row, Schema, TableId, TableSchema, Value};

/// The index of a row in [`RowOrigins`].
pub(super) type OriginId = usize;

/// The original value of a changed cell.
struct OriginalCell {
    column_index: usize,
    value: Value,
    /// Whether the statement itself changed the cell, and not an action.
    is_assigned: bool,
}

#[derive(Default)]
struct Origin {
    /// `None` while the row is out of its table.
    key: Option<Key>,
    cells: Vec<OriginalCell>,
}

/// One of the cells that a foreign key compares.
pub(super) struct TrackedCell<'r> {
    pub(super) original: &'r Value,
    pub(super) current: &'r Value,
    /// Whether the statement itself changed the cell, and not an action.
    pub(super) is_assigned: bool,
}

/// The tracked rows. Any other row has its original cells, as far as an action can tell.
#[derive(Default)]
pub(super) struct RowOrigins {
    origins: Vec<Origin>,
    /// By the table and the current key.
    ids: HashMap<(TableId, Key), OriginId>,
    /// The rows whose referring cells have changed, by their table, the position of the foreign key
    /// in it and the original cells.
    changed_children: HashMap<(TableId, usize, Key), Vec<OriginId>>,
}

impl RowOrigins {
    /// Returns the ID of the stored row `key`, if it is tracked.
    pub(super) fn find_id(&self, table: TableId, key: &Key) -> Option<OriginId> {
        if self.ids.is_empty() { None } else { self.ids.get(&(table, key.clone())).copied() }
    }

    /// As [`Self::find_id`], for a row that leaves `key`.
    pub(super) fn remove_key(&mut self, table: TableId, key: &Key) -> Option<OriginId> {
        let id = self.find_id(table, key)?;
        self.ids.remove(&(table, self.origins[id].key.take()?))
    }

    /// Records that the row `id` is stored under `key`.
    pub(super) fn set_key(&mut self, id: OriginId, table: TableId, key: &Key) {
        self.origins[id].key = Some(key.clone());
        self.ids.insert((table, key.clone()), id);
    }

    pub(super) fn get_key(&self, id: OriginId) -> Option<&Key> {
        self.origins[id].key.as_ref()
    }

    /// Tracks the change of the row `id`, or of an untracked row, in the `related_columns` of `table`.
    pub(super) fn record_update(
        &mut self,
        id: Option<OriginId>,
        table: &TableSchema,
        related_columns: &[ColumnId],
        (before, after): (&Row, &Row),
        is_assigned: bool,
    ) -> OriginId {
        let id = id.unwrap_or_else(|| {
            self.origins.push(Origin::default());
            self.origins.len() - 1
        });
        for (position, ForeignKey { columns, .. }) in table.foreign_keys.iter().enumerate() {
            let cells = self.list_cells(Some(id), table, columns, before);
            if table.has_changed_cells(columns, Some(before), Some(after))
                && cells.iter().all(|cell| cell.original == cell.current)
            {
                let reference = Key::from_values(cells.iter().map(|cell| cell.original));
                self.changed_children.entry((table.id, position, reference)).or_default().push(id);
            }
        }
        let cells = &mut self.origins[id].cells;
        for column_index in table.get_column_indexes(related_columns) {
            let value = &before[column_index];
            if *value != after[column_index]
                && cells.iter().all(|cell| cell.column_index != column_index)
            {
                cells.push(OriginalCell { column_index, value: value.clone(), is_assigned });
            }
        }
        id
    }

    /// Returns the cells in `columns` of `row`, which is the row `id` or an untracked one.
    pub(super) fn list_cells<'r>(
        &'r self,
        id: Option<OriginId>,
        table: &TableSchema,
        columns: &[ColumnId],
        row: &'r Row,
    ) -> Vec<TrackedCell<'r>> {
        let changed = id.map_or(&[][..], |id| &self.origins[id].cells);
        let describe_cell = |index: usize| {
            let cell = changed.iter().find(|cell| cell.column_index == index);
            TrackedCell {
                original: cell.map_or(&row[index], |cell| &cell.value),
                current: &row[index],
                is_assigned: cell.is_some_and(|cell| cell.is_assigned),
            }
        };
        table.get_column_indexes(columns).map(describe_cell).collect()
    }

    /// Returns the rows of `table` whose foreign key at `position` has changed from `reference`.
    pub(super) fn list_changed_children(
        &self,
        table: TableId,
        position: usize,
        reference: &Key,
    ) -> Vec<OriginId> {
        let ids = self.changed_children.get(&(table, position, reference.clone()));
        ids.cloned().unwrap_or_default()
    }
}

/// Returns the tables that writes to `target` can reach on several paths of foreign keys, of which
/// the write itself is one. An action can meet a row that has already changed only in those.
pub(super) fn find_revisited_tables(schema: &Schema, target: TableId) -> BTreeSet<TableId> {
    let (mut visited, mut revisited, mut pending) =
        (BTreeSet::new(), BTreeSet::new(), vec![target]);
    while let Some(table) = pending.pop() {
        // The second visit of a table also visits its descendants again.
        if visited.insert(table) || revisited.insert(table) {
            let references = schema.list_references_to(table);
            pending
                .extend(references.filter(|(_, key)| has_action(key)).map(|(child, _)| child.id));
        }
    }
    revisited
}

pub(super) fn has_action(foreign_key: &ForeignKey) -> bool {
    use anabranch_table::ForeignKeyAction::NoAction;
    foreign_key.on_update != NoAction || foreign_key.on_delete != NoAction
}
