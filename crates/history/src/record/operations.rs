//! Reduces an operation log to the metadata of the net writes.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anabranch_sql::{LinkedCells, OperationLog, RowSource};
use anabranch_table::{
    ColumnId, ForeignKey, ForeignKeyAction, Key, Row, RowChange, RowId, Snapshot, TableId,
    TableSchema,
};
use anabranch_tree::{BufferedTree, LayeredTree, NodeStore};
use itertools::Itertools;

use crate::operation::DisjointSets;
use crate::{BulkRowMetadata, History, INEXACT_OPERATION_INDEX, InsertedChild, Result, WriteKind};

/// The most children that one delete lists in [`BulkRowMetadata::inserted_children`].
const MAX_INSERTED_CHILD_COUNT: usize = 1000;

/// Returns, for each table, a tree with the [`BulkRowMetadata`] of the writes that lack the default.
/// `log` leads from `start` to `end`.
pub(super) fn compute_metadata(
    history: &History,
    [start, end]: [&Snapshot; 2],
    log: &OperationLog,
) -> Result<BTreeMap<TableId, LayeredTree>> {
    if log.is_empty() {
        return Ok(BTreeMap::new());
    }
    let nodes = history.get_nodes();
    let mut builder = MetadataBuilder {
        nodes,
        start,
        end,
        tables: BTreeMap::new(),
        linked_writes: (!log.is_inexact).then(LinkedWrites::default),
        max_linked_count: history.max_linked_count,
    };
    for &table in &log.unknown_tables {
        for difference in start.get_rows_tree(table).diff(nodes, &end.get_rows_tree(table)) {
            builder.add_source(&RowId { table, key: Key(difference?.key) }, RowSource::Unknown)?;
        }
    }
    for entry in log.list_sources(nodes) {
        let (row, source) = entry?;
        builder.add_source(&row, source)?;
    }
    for &parent in log.get_released_tables() {
        for (child, foreign_key) in end.schema.list_references_to(parent) {
            builder.rewrite_references(child, foreign_key)?;
        }
    }
    let mut inserted_children = BTreeMap::<_, BTreeSet<_>>::new();
    for link in log.list_links(nodes) {
        let [cause, action] = link?;
        if let Some(child) = builder.find_inserted_child(&cause, &action)? {
            let children = inserted_children.entry(cause.row.clone()).or_default();
            children.extend((children.len() < MAX_INSERTED_CHILD_COUNT).then_some(child));
        }
        if !builder.is_reassigned(&cause, &action)?
            && let Some(causes) = builder.list_parts(&cause, cause.columns.is_empty())?
            && let Some(actions) =
                builder.list_parts(&action, builder.is_continued_cascade(&cause, &action))?
        {
            builder.link_parts([causes, actions].concat())?;
        }
    }
    for (row, children) in inserted_children {
        builder.edit_entry(&row, |entry| entry.inserted_children = Vec::from_iter(children))?;
    }
    builder.finish()
}

/// A key or a cell that an operation includes.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Part {
    row: RowId,
    column: Option<ColumnId>,
    /// A part without a net write still connects the others.
    is_written: bool,
}

impl Part {
    fn from_key(row: &RowId) -> Self {
        Self { row: row.clone(), column: None, is_written: true }
    }
}

#[derive(Default)]
struct LinkedWrites {
    indexes: HashMap<Part, usize>,
    operations: DisjointSets,
}

struct MetadataBuilder<'a> {
    nodes: &'a NodeStore,
    start: &'a Snapshot,
    end: &'a Snapshot,
    tables: BTreeMap<TableId, BufferedTree<'a>>,
    /// `None` if all linked writes get [`INEXACT_OPERATION_INDEX`].
    linked_writes: Option<LinkedWrites>,
    max_linked_count: usize,
}

impl<'a> MetadataBuilder<'a> {
    fn find_synced_table(&self, id: TableId) -> Option<&'a TableSchema> {
        self.end.schema.get_table(id).map(|table| &**table).filter(|table| !table.is_local)
    }

    fn get_entry(&self, row: &RowId) -> Result<BulkRowMetadata> {
        let bytes = self.tables.get(&row.table).map(|tree| tree.get(&row.key)).transpose()?;
        bytes.flatten().map_or(Ok(Default::default()), |bytes| BulkRowMetadata::from_bytes(&bytes))
    }

    fn edit_entry(&mut self, row: &RowId, edit: impl FnOnce(&mut BulkRowMetadata)) -> Result<()> {
        let mut entry = self.get_entry(row)?;
        edit(&mut entry);
        let create_tree = || BufferedTree::new(self.nodes, LayeredTree::default());
        let tree = self.tables.entry(row.table).or_insert_with(create_tree);
        Ok(tree.insert(row.key.0.clone(), entry.to_bytes())?)
    }

    fn read_rows(&self, row: &RowId) -> Result<[Option<Row>; 2]> {
        let read_row = |rows: &Snapshot| rows.get_row(self.nodes, row.table, &row.key);
        Ok([read_row(self.start)?, read_row(self.end)?])
    }

    /// Gives the write to `row`, whose key has passed to a row from `source`, its kind.
    fn add_source(&mut self, row: &RowId, source: RowSource) -> Result<()> {
        if self.find_synced_table(row.table).is_none() {
            return Ok(());
        }
        let [start, end] = [self.start, self.end].map(|rows| rows.get_rows_tree(row.table));
        let (before, after) = (start.get(self.nodes, &row.key)?, end.get(self.nodes, &row.key)?);
        let kind = if before.is_some() { WriteKind::FormerKey } else { WriteKind::KeyUpdate };
        match source {
            RowSource::Unknown if before.is_some() || after.is_some() => {
                self.edit_entry(row, |entry| entry.kind = kind)?;
                self.link_parts(vec![Part::from_key(row)])
            }
            _ if after.is_none() => Ok(()),
            RowSource::Key(key) if key == row.key => Ok(()),
            RowSource::Key(key) if start.contains_key(self.nodes, &key)? => {
                let former = RowId { table: row.table, key: key.clone() };
                self.edit_entry(row, |entry| (entry.kind, entry.original_key) = (kind, Some(key)))?;
                self.edit_entry(&former, |entry| entry.kind = WriteKind::FormerKey)?;
                self.link_parts(vec![Part::from_key(&former), Part::from_key(row)])
            }
            // A delete and an identical insert are no write.
            _ if before.is_none() || before == after => Ok(()),
            _ => self.edit_entry(row, |entry| {
                if entry.kind == WriteKind::Edit {
                    entry.kind = WriteKind::Reinsert;
                }
            }),
        }
    }

    /// Writes each reference through `foreign_key` that has kept its value but leads to another row.
    fn rewrite_references(&mut self, child: &TableSchema, foreign_key: &ForeignKey) -> Result<()> {
        let ForeignKey { parent_table, parent_columns, .. } = foreign_key;
        let Some(parent) = self.find_synced_table(*parent_table) else { return Ok(()) };
        if child.is_local || self.start.get_rows_tree(child.id).is_empty() {
            return Ok(());
        }
        let entries = self.tables.get_mut(&parent.id).map(BufferedTree::flush).transpose()?;
        for entry in entries.unwrap_or_default().scan(self.nodes).into_entries() {
            let key = Key(entry?.0);
            if let Some(row) = self.start.get_row(self.nodes, parent.id, &key)? {
                self.rewrite_children(child, foreign_key, parent, &key, &row)?;
            }
        }
        // Only a value that does not include the primary key can pass to a row under another key.
        if !parent.primary_key.iter().all(|column| parent_columns.contains(column)) {
            for change in self.start.diff_table(self.nodes, parent, self.end) {
                if let RowChange { key, before: Some(row), after } = change?
                    && parent.has_changed_cells(parent_columns, Some(&row), after.as_ref())
                {
                    self.rewrite_children(child, foreign_key, parent, &key, &row)?;
                }
            }
        }
        Ok(())
    }

    /// Writes the references to the start's `row` with `key`, if another row now has its referenced values.
    fn rewrite_children(
        &mut self,
        child: &TableSchema,
        ForeignKey { columns, parent_columns, .. }: &ForeignKey,
        parent: &TableSchema,
        key: &Key,
        row: &Row,
    ) -> Result<()> {
        let Some(values) = parent.select_non_null_cells(parent_columns, row) else { return Ok(()) };
        let Some(holder) =
            self.end.find_keys(self.nodes, parent, parent_columns, &values, 1)?.pop()
        else {
            return Ok(());
        };
        let entry = self.get_entry(&RowId { table: parent.id, key: holder.clone() })?;
        let source = if entry.kind == WriteKind::Edit { Some(holder) } else { entry.original_key };
        if source.as_ref() == Some(key) {
            return Ok(());
        }
        let cells = columns.iter().filter(|it| !child.primary_key.contains(it)).collect_vec();
        for key in self.end.find_keys(self.nodes, child, columns, &values, usize::MAX)? {
            let row = RowId { table: child.id, key };
            let [before, after] = self.read_rows(&row)?;
            if child.has_changed_cells(columns, before.as_ref(), after.as_ref())
                || self.get_entry(&row)?.kind != WriteKind::Edit
            {
                continue;
            }
            self.edit_entry(&row, |entry| match cells.is_empty() {
                // No update writes a key column, so the row moves to the key that it has.
                true => {
                    (entry.kind, entry.original_key) = (WriteKind::FormerKey, Some(row.key.clone()))
                }
                false => {
                    let all = entry.rewritten_columns.iter().chain(cells.iter().copied());
                    entry.rewritten_columns = all.copied().sorted().dedup().collect();
                }
            })?;
        }
        Ok(())
    }

    /// Returns whether a later statement has given the reference of `action` to another row than `cause`.
    /// That write does not need the cause. Only the value of a single column with one foreign key tells.
    fn is_reassigned(&self, cause: &LinkedCells, action: &LinkedCells) -> Result<bool> {
        let (Some(child), [column]) =
            (self.find_synced_table(action.row.table), &action.columns[..])
        else {
            return Ok(false);
        };
        let keys = child.foreign_keys.iter().filter(|key| key.columns.contains(column));
        let Some(key) = keys.exactly_one().ok().filter(|key| {
            action.is_action
                && ![key.on_delete, key.on_update].contains(&ForeignKeyAction::SetDefault)
        }) else {
            return Ok(false);
        };
        let row = self.end.get_row(self.nodes, child.id, &action.row.key)?;
        let values = row.as_ref().and_then(|row| child.select_non_null_cells(&key.columns, row));
        let Some((values, parent)) = values.zip(self.find_synced_table(key.parent_table)) else {
            return Ok(false);
        };
        let holder = self.end.find_keys(self.nodes, parent, &key.parent_columns, &values, 1)?.pop();
        let Some(holder) = holder else { return Ok(false) };
        let entry = self.get_entry(&RowId { table: parent.id, key: holder.clone() })?;
        let source = entry.original_key.unwrap_or(holder);
        Ok(source != cause.row.key && self.get_entry(&action.row)?.kind == WriteKind::Edit)
    }

    /// Returns the row of `action` if the start lacks it, and it is as the delete `cause` has left it.
    fn find_inserted_child(
        &self,
        cause: &LinkedCells,
        action: &LinkedCells,
    ) -> Result<Option<InsertedChild>> {
        let child = self.find_synced_table(action.row.table);
        let child = child.filter(|_| action.is_action && cause.columns.is_empty());
        let Some(child) = child.filter(|_| self.find_synced_table(cause.row.table).is_some())
        else {
            return Ok(None);
        };
        if self.start.get_rows_tree(child.id).contains_key(self.nodes, &action.row.key)? {
            return Ok(None);
        }
        let [before, after] = self.read_rows(&cause.row)?;
        if before.is_none()
            || (after.is_some() && self.get_entry(&cause.row)?.kind == WriteKind::Edit)
        {
            return Ok(None);
        }
        let row = RowId {
            table: child.id,
            key: action.linked_key.as_ref().unwrap_or(&action.row.key).clone(),
        };
        let cells = self.end.get_row(self.nodes, child.id, &row.key)?;
        let is_null =
            cells.is_none_or(|it| child.select_non_null_cells(&action.columns, &it).is_none());
        let mut keys = child.foreign_keys.iter();
        let key =
            keys.find(|it| (it.parent_table, &it.columns) == (cause.row.table, &action.columns));
        Ok(match key.map(|key| key.on_delete) {
            Some(ForeignKeyAction::Cascade) => Some((row, None)),
            Some(ForeignKeyAction::SetNull) if !is_null => None,
            Some(ForeignKeyAction::SetNull | ForeignKeyAction::SetDefault) => {
                Some((row, action.columns.first().copied()))
            }
            _ => None,
        })
    }

    /// Returns whether `cause` has deleted the row of `action`, and that delete can have caused further actions.
    fn is_continued_cascade(&self, cause: &LinkedCells, action: &LinkedCells) -> bool {
        let Some(child) = self.find_synced_table(action.row.table) else { return false };
        let is_deleting = |key: &ForeignKey| {
            (key.parent_table, &key.columns) == (cause.row.table, &action.columns)
                && key.on_delete == ForeignKeyAction::Cascade
        };
        cause.columns.is_empty()
            && child.foreign_keys.iter().any(is_deleting)
            && self.end.schema.list_references_to(child.id).next().is_some()
    }

    /// Returns the parts that stand for `cells`. A row that the start lacks has one only if it `is_deleted`,
    /// which connects the cause of that delete with its actions.
    fn list_parts(
        &self,
        LinkedCells { row, columns, .. }: &LinkedCells,
        is_deleted: bool,
    ) -> Result<Option<Vec<Part>>> {
        let Some(table) = self.find_synced_table(row.table) else { return Ok(None) };
        let entry = self.get_entry(row)?;
        let rows = self.read_rows(row)?;
        let [before, after] = rows.each_ref().map(Option::as_ref);
        // Only a row whose source is unknown is named by its new key.
        let is_unknown = entry.kind == WriteKind::KeyUpdate && entry.original_key.is_none();
        let whole_row = Part { is_written: false, ..Part::from_key(row) };
        if before.is_none() && !is_unknown {
            return Ok(is_deleted.then(|| vec![whole_row]));
        }
        if after.is_none() || entry.kind != WriteKind::Edit {
            return Ok(Some(vec![Part::from_key(row)]));
        }
        let create_part = |&column: &ColumnId| Part {
            row: row.clone(),
            column: Some(column),
            is_written: table.has_changed_cells(&[column], before, after)
                || entry.rewritten_columns.contains(&column),
        };
        if !columns.is_empty() {
            return Ok(Some(columns.iter().map(create_part).collect()));
        }
        let cells = table.columns.iter().map(|column| create_part(&column.id));
        Ok(Some(cells.filter(|part| part.is_written).chain([whole_row]).collect()))
    }

    /// Puts `parts` into one operation.
    fn link_parts(&mut self, parts: Vec<Part>) -> Result<()> {
        let Some(LinkedWrites { indexes, operations }) = &mut self.linked_writes else {
            return parts.iter().try_for_each(|it| self.set_index(it, INEXACT_OPERATION_INDEX));
        };
        let get_index = |part| *indexes.entry(part).or_insert_with(|| operations.add_element());
        for (first, second) in parts.into_iter().map(get_index).collect_vec().iter().tuple_windows()
        {
            operations.merge_sets(*first, *second);
        }
        if indexes.len() > self.max_linked_count {
            let parts = std::mem::take(indexes).into_keys().collect();
            self.linked_writes = None;
            return self.link_parts(parts);
        }
        Ok(())
    }

    fn set_index(&mut self, part: &Part, index: u32) -> Result<()> {
        if !part.is_written {
            return Ok(());
        }
        self.edit_entry(&part.row, |BulkRowMetadata { operation_indexes, .. }| {
            if let Err(position) = operation_indexes.binary_search(&(part.column, index)) {
                operation_indexes.insert(position, (part.column, index));
            }
        })
    }

    fn finish(mut self) -> Result<BTreeMap<TableId, LayeredTree>> {
        let LinkedWrites { indexes, mut operations } =
            self.linked_writes.take().unwrap_or_default();
        let written = indexes.into_iter().filter(|(part, _)| part.is_written);
        let groups = written.map(|(part, element)| (operations.find_root(element), part));
        let groups = groups.into_group_map().into_values().filter(|parts| parts.len() > 1);
        // In this order, the indexes depend only on the operations.
        for (index, parts) in
            (0..).zip(groups.map(|it| it.into_iter().sorted().collect_vec()).sorted())
        {
            parts.iter().try_for_each(|part| self.set_index(part, index))?;
        }
        self.tables.into_iter().map(|(table, mut tree)| Ok((table, tree.flush()?))).collect()
    }
}
