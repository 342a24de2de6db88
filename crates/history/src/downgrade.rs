//! Converts writes to the previous schema version, so that they outlive an aborted migration.

use std::collections::BTreeMap;

use anabranch_migrate::LineageMap;
use anabranch_sql::ReadColumns;
use anabranch_table::{
    Column, ColumnId, Key, MergeRule, Row, RowChange, RowId, Schema, SchemaVersion, Snapshot,
    TableId, TableSchema, Value,
};
use anabranch_tree::{LayeredTree, NodeStore, persist_trees};
use itertools::Itertools;

use crate::base_view::BaseView;
use crate::changeset::{edit_rows, read_row};
use crate::history::{VersionRecord, get_table};
use crate::record::record_bulk_write;
use crate::{
    BULK_ROW_COUNT, Branch, BulkWrite, Changeset, History, HistoryError, InsertedChild, Result,
    RowDelta, RowWrite, TableWrites, WriteKind, WriteMetadata, add_difference,
};

impl History {
    /// Returns `changeset` as writes of the version before its own, or `None` if that would lose a
    /// value or change its meaning. `branch` must hold both versions.
    pub fn downgrade_changeset(
        &self,
        branch: &Branch,
        changeset: &Changeset,
    ) -> Result<Option<Changeset>> {
        let version = SchemaVersion(changeset.version.0.saturating_sub(1));
        let (record, older) =
            (self.get_record(branch, changeset.version)?, self.get_head_at(branch, version)?);
        let mut tables = Vec::new();
        for &(id, ref writes) in &changeset.tables {
            let converter = TableConverter::new(self, branch, &record, &older, id)?;
            let Some(converter) = converter else { return Ok(None) };
            let converted = match writes {
                TableWrites::Rows(writes) => {
                    let writes = writes.iter().map(|write| converter.convert_write(write));
                    writes.collect::<Result<Option<_>>>()?.map(TableWrites::Rows)
                }
                TableWrites::Bulk(write) => {
                    converter.convert_bulk_write(write)?.map(TableWrites::Bulk)
                }
            };
            let Some(converted) = converted else { return Ok(None) };
            tables.push((id, converted));
        }
        Ok(Some(Changeset { version, tables }))
    }

    /// Returns one changeset for `first` followed by `second`, two resolutions at one version.
    pub fn join_changesets(
        &self,
        branch: &Branch,
        first: &Changeset,
        second: &Changeset,
    ) -> Result<Changeset> {
        let (version, mut rows) = (first.version, BTreeMap::<RowId, RowWrite>::new());
        let schema = self.get_schema(branch, version)?;
        for &(id, ref writes) in first.tables.iter().chain(&second.tables) {
            let (table, TableWrites::Rows(writes)) = (get_table(&schema, id)?, writes) else {
                let message = format!(
                    "a commit with writes to two versions has a bulk write to table {}",
                    id.0
                );
                return Err(HistoryError::Inconsistent(message));
            };
            for mut write in writes.iter().cloned() {
                let row = RowId { table: id, key: write.key.clone() };
                if let Some(earlier) = rows.remove(&row) {
                    write.delta = join_deltas(table, &row.key, earlier.delta, write.delta)?;
                    write.observed_base = BaseView::new(self, branch, version, table)?
                        .observe(&row.key, &write.delta)?;
                }
                rows.insert(row, write);
            }
        }
        Ok(Changeset::from_rows(version, &rows))
    }
}

fn join_deltas(
    table: &TableSchema,
    key: &Key,
    first: RowDelta,
    second: RowDelta,
) -> Result<RowDelta> {
    Ok(match (first, second) {
        (RowDelta::Update(mut cells), RowDelta::Update(later_cells)) => {
            for later in later_cells {
                let rule = table.get_column(later.column).and_then(|column| column.merge_rule);
                match cells.iter_mut().find(|cell| cell.column == later.column) {
                    Some(cell) => {
                        let sum = add_difference(&cell.after, &later.before, &later.after);
                        cell.after =
                            sum.filter(|_| rule == Some(MergeRule::Sum)).unwrap_or(later.after);
                    }
                    None => cells.push(later),
                }
            }
            RowDelta::Update(cells)
        }
        (RowDelta::Insert(encoded), update @ RowDelta::Update(_)) => {
            let row = update.apply(table, key, Some(table.decode_row(key, &encoded)?))?;
            RowDelta::compute(table, None, row.as_ref()).unwrap_or(update)
        }
        (_, second) => second,
    })
}

/// Converts the writes to one table whose rows keep their keys in the migration.
pub(crate) struct TableConverter<'a> {
    nodes: &'a NodeStore,
    lineage_map: &'a LineageMap,
    older_schema: &'a Schema,
    /// The table after the migration.
    pub source: &'a TableSchema,
    /// The table before it.
    pub target: BaseView<'a>,
    /// The table's rows in the migration's input and output.
    input_rows: LayeredTree,
    output_rows: LayeredTree,
}

impl<'a> TableConverter<'a> {
    /// Returns `None` unless the migration of `record` keeps the keys of the table `id` of `older`.
    pub fn new(
        history: &'a History,
        branch: &'a Branch,
        record: &'a VersionRecord,
        older: &'a Snapshot,
        id: TableId,
    ) -> Result<Option<Self>> {
        let target = older.schema.get_table(id).filter(|_| record.lineage_map.is_identity(id));
        let Some((source, target)) = record.schema.get_table(id).zip(target) else {
            return Ok(None);
        };
        Ok(Some(Self {
            nodes: history.get_nodes(),
            lineage_map: &record.lineage_map,
            older_schema: &older.schema,
            source,
            target: BaseView::new(history, branch, older.schema.version, target)?,
            input_rows: older.get_rows_tree(id),
            output_rows: branch.get_state(record.schema.version)?.get_base_tree(id),
        }))
    }

    fn has_column(&self, id: ColumnId) -> bool {
        let tables = [self.source, self.target.table];
        tables.iter().map(|table| table.get_column(id).map(|it| it.column_type)).all_equal()
    }

    /// Under another rule an increment becomes an assignment, or a write merges with other writes.
    fn has_same_merge_rule(&self, id: ColumnId) -> bool {
        let tables = [self.source, self.target.table];
        tables.iter().map(|table| table.get_column(id).map(|it| it.merge_rule)).all_equal()
    }

    /// A computed column may have another meaning before the migration, such as another unit.
    fn is_computed(&self, id: ColumnId) -> bool {
        self.lineage_map.is_computed(self.source.id, id)
    }

    /// Returns whether a write of `kind` can do without the cells that the migration has dropped or computed.
    /// One that gives a key to another row cannot, because those cells would have to follow their row.
    fn is_kind_convertible(&self, kind: WriteKind) -> bool {
        let is_copied =
            |column: &Column| self.has_column(column.id) && !self.is_computed(column.id);
        !kind.is_reusing_key() || self.target.table.columns.iter().all(is_copied)
    }

    /// Returns whether the older version has the keys and the columns that `children` name.
    fn are_children_convertible(&self, children: &[InsertedChild]) -> bool {
        children.iter().all(|(row, column)| {
            self.older_schema.get_table(row.table).is_some_and(|table| {
                self.lineage_map.is_identity(table.id)
                    && column.is_none_or(|id| table.get_column(id).is_some())
            })
        })
    }

    /// Returns whether `write` means the same in the older version.
    fn is_write_convertible(&self, write: &RowWrite) -> Result<bool> {
        let children = write.metadata.as_ref().map_or(&[][..], |it| &it.inserted_children);
        let mut deltas = vec![write.delta.clone()];
        // A reused key loses one row and gains another.
        if let (RowDelta::Update(_), Some(row)) = (&write.delta, write.get_inserted_bytes()) {
            deltas.extend([RowDelta::Delete(row.clone()), RowDelta::Insert(row.clone())]);
        }
        for delta in &deltas {
            if !self.is_convertible(&write.key, delta)? {
                return Ok(false);
            }
        }
        Ok(self.is_kind_convertible(write.kind) && self.are_children_convertible(children))
    }

    /// Numbers the parents by the foreign keys of the older version, and omits those that it cannot name.
    fn convert_parents(&self, metadata: &mut WriteMetadata) {
        let indexes = self.source.foreign_keys.iter().map(|key| {
            let mut older_keys = self.target.table.foreign_keys.iter();
            let index = older_keys.position(|it| {
                (&it.columns, it.parent_table, &it.parent_columns)
                    == (&key.columns, key.parent_table, &key.parent_columns)
            });
            index.filter(|_| self.lineage_map.is_identity(key.parent_table))
        });
        let indexes = indexes.collect_vec();
        metadata.parents.retain_mut(|parent| {
            let index = indexes.get(parent.foreign_key_index as usize).copied().flatten();
            index.inspect(|&index| parent.foreign_key_index = index as u32).is_some()
        });
        let mut older_indexes = 0..self.target.table.foreign_keys.len();
        metadata.lacks_parents |= older_indexes.any(|index| !indexes.contains(&Some(index)));
    }

    fn is_convertible(&self, key: &Key, delta: &RowDelta) -> Result<bool> {
        let encoded = match delta {
            RowDelta::Update(cells) => {
                let is_copied = |id| {
                    self.has_column(id) && !self.is_computed(id) && self.has_same_merge_rule(id)
                };
                let is_valid = |id, value: &Value| {
                    !value.is_null()
                        || self.target.table.get_column(id).is_some_and(|it| it.is_nullable)
                };
                return Ok(cells
                    .iter()
                    .all(|it| is_copied(it.column) && is_valid(it.column, &it.after)));
            }
            // The older version lacks a row that the migration inserted.
            RowDelta::Delete(_) => {
                return Ok(self.input_rows.contains_key(self.nodes, key)?
                    || !self.output_rows.contains_key(self.nodes, key)?);
            }
            RowDelta::Insert(encoded) => encoded,
        };
        let is_lost = |(column, value): (&Column, &Value)| match self.has_column(column.id) {
            true => self.is_computed(column.id) && !value.is_null(),
            false => *value != column.absent_value,
        };
        let row = self.source.decode_row(key, encoded)?;
        let replaces_filtered_row = self.input_rows.contains_key(self.nodes, key)?
            && !self.output_rows.contains_key(self.nodes, key)?;
        Ok(!replaces_filtered_row
            && !self.source.columns.iter().zip(&row).any(is_lost)
            && self.target.table.validate_row(&self.convert_row(&row, None)).is_ok())
    }

    /// The cells that `row` lacks are those of `older_row`, or else absent.
    fn convert_row(&self, row: &Row, older_row: Option<&Row>) -> Row {
        let get_cell = |(older_index, column): (usize, &Column)| match self
            .source
            .get_column_index(column.id)
            .filter(|_| self.has_column(column.id))
        {
            Some(index) => row[index].clone(),
            None => older_row.map_or(&column.absent_value, |it| &it[older_index]).clone(),
        };
        self.target.table.columns.iter().enumerate().map(get_cell).collect()
    }

    fn select_kept_columns(&self, columns: &[ColumnId]) -> Vec<ColumnId> {
        let is_kept =
            |id: &ColumnId| self.has_column(*id) || ReadColumns::PSEUDOCOLUMNS.contains(id);
        columns.iter().copied().filter(is_kept).collect()
    }

    pub fn convert_write(&self, write: &RowWrite) -> Result<Option<RowWrite>> {
        if !self.is_write_convertible(write)? {
            return Ok(None);
        }
        let mut write = write.clone();
        let inserted_row = write.metadata.as_mut().and_then(|it| it.inserted_row.as_mut());
        let encoded = match &mut write.delta {
            RowDelta::Insert(encoded) | RowDelta::Delete(encoded) => Some(encoded),
            RowDelta::Update(_) => inserted_row,
        };
        if let Some(encoded) = encoded {
            let row = self.convert_row(&self.source.decode_row(&write.key, encoded)?, None);
            *encoded = self.target.table.encode_row(&row);
        }
        write.metadata.iter_mut().for_each(|metadata| self.convert_parents(metadata));
        write.relative_columns = self.select_kept_columns(&write.relative_columns);
        write.guarded_columns.clear();
        write.with_observed_base(&self.target).map(Some)
    }

    fn convert_bulk_write(&self, write: &BulkWrite) -> Result<Option<BulkWrite>> {
        let (nodes, table) = (self.nodes, self.target.table);
        let has_key_updates = write.has_only_key_updates()
            || write.may_have_legacy_key_updates()
            || !write.key_updates.is_empty();
        if has_key_updates && !self.is_kind_convertible(WriteKind::KeyUpdate) {
            return Ok(None);
        }
        for entry in write.list_metadata(nodes) {
            let (_, entry) = entry?;
            if !self.is_kind_convertible(entry.kind)
                || !self.are_children_convertible(&entry.inserted_children)
                || !entry.rewritten_columns.iter().all(|&id| self.has_column(id))
            {
                return Ok(None);
            }
        }
        let input_rows = self.input_rows.compact(&nodes.with_write_through())?;
        let mut trees = [input_rows.clone(), input_rows];
        for batch in &write.diff_rows(nodes, self.source).chunks(BULK_ROW_COUNT) {
            let mut edits = [Vec::new(), Vec::new()];
            for change in batch {
                let RowChange { key, before, after } = change?;
                let delta = RowDelta::compute(self.source, before.as_ref(), after.as_ref());
                let older_row =
                    read_row(nodes, table, &self.input_rows, &key)?.filter(|_| before.is_some());
                let rows =
                    [before, after].map(|row| Some(self.convert_row(&row?, older_row.as_ref())));
                if !delta.map_or(Ok(true), |delta| self.is_convertible(&key, &delta))?
                    || rows.iter().flatten().any(|row| table.validate_row(row).is_err())
                {
                    return Ok(None);
                }
                for (edits, after) in edits.iter_mut().zip(rows) {
                    edits.push(RowChange { key: key.clone(), before: None, after });
                }
            }
            for (tree, edits) in trees.iter_mut().zip(edits) {
                let edited = edit_rows(nodes, table, tree, edits)?;
                persist_trees(nodes, [&edited])?;
                *tree = edited.to_stored();
            }
        }
        let [before, after] = trees.map(LayeredTree::from);
        let read_columns = self.select_kept_columns(&write.read_columns);
        let converted = record_bulk_write(&self.target, before, after, read_columns)?;
        let (key_updates, metadata) = (write.key_updates.clone(), write.metadata.clone());
        Ok(Some(BulkWrite { key_updates, metadata, ..converted }))
    }
}
