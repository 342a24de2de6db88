//! What a commit writes, and what its author saw underneath each write.

mod key_updates;
mod legacy_key_updates;
mod metadata;

use std::borrow::Cow;
use std::collections::BTreeMap;

use anabranch_base::compute_hash;
use anabranch_migrate::Lineage;
use anabranch_sql::ReadColumns;
use anabranch_table::{
    ColumnId, Key, MergeRule, Row, RowChange, RowId, Schema, SchemaVersion, TableId, TableSchema,
    Value, diff_rows,
};
use anabranch_tree::{Edit, LayeredTree, NodeStore, Tree};
use bytes::Bytes;
use itertools::{Either, Itertools};
use serde::{Deserialize, Serialize};

pub use self::metadata::{BulkRowMetadata, InsertedChild, ObservedParent, WriteMetadata};
use crate::{HistoryError, Result};

/// The writes of one commit at one schema version, ordered by table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Changeset {
    /// The version whose rows are written.
    pub version: SchemaVersion,
    /// The writes to each table.
    pub tables: Vec<(TableId, TableWrites)>,
}

impl Changeset {
    /// Returns the listed writes, and no bulk write.
    pub fn list_row_writes(&self) -> impl Iterator<Item = (RowId, &RowWrite)> {
        self.tables.iter().flat_map(|&(table, ref writes)| {
            let writes = if let TableWrites::Rows(writes) = writes { &writes[..] } else { &[] };
            writes.iter().map(move |write| (RowId { table, key: write.key.clone() }, write))
        })
    }

    /// Returns the changeset that lists `rows`.
    pub fn from_rows(version: SchemaVersion, rows: &BTreeMap<RowId, RowWrite>) -> Self {
        let tables = rows.iter().chunk_by(|(row, _)| row.table);
        let tables = tables.into_iter().map(|(table, writes)| {
            (table, TableWrites::Rows(writes.map(|(_, write)| write.clone()).collect()))
        });
        Self { version, tables: tables.collect() }
    }

    /// Removes the listed updates of `MERGE SUM` cells, which would count each time that they are
    /// repeated. `schema` is that of this version.
    pub fn remove_increments(&mut self, schema: &Schema) {
        self.tables.retain_mut(|(table, writes)| {
            let (Some(table), TableWrites::Rows(writes)) = (schema.get_table(*table), writes)
            else {
                return true;
            };
            let counters = table.columns.iter().filter(|it| it.merge_rule == Some(MergeRule::Sum));
            writes.retain_mut(|write| {
                let RowDelta::Update(cells) = &mut write.delta else { return true };
                let is_kept = |column: &ColumnId| counters.clone().all(|it| it.id != *column);
                cells.retain(|cell| is_kept(&cell.column));
                write.relative_columns.retain(is_kept);
                !cells.is_empty()
            });
            !writes.is_empty()
        });
    }
}

/// The writes of one commit to one table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a changeset has one value for each table")]
pub enum TableWrites {
    /// One write for each row, ordered by key.
    Rows(Vec<RowWrite>),
    /// Too many rows to list.
    Bulk(BulkWrite),
}

impl TableWrites {
    /// Returns whether a write has the kind [`WriteKind::FormerKey`].
    pub fn has_former_keys(&self) -> bool {
        match self {
            Self::Rows(writes) => writes.iter().any(|write| write.kind == WriteKind::FormerKey),
            Self::Bulk(write) => {
                write.has_only_key_updates()
                    || write.has_listed_keys()
                    || write.may_have_legacy_key_updates()
            }
        }
    }

    /// Returns the keys that have passed to a row with equal cells, or whose passing is amended.
    pub(crate) fn list_keys_of_equal_rows(
        &self,
        nodes: &NodeStore,
        table: &TableSchema,
    ) -> Result<Vec<Key>> {
        match self {
            Self::Rows(writes) => {
                let writes = writes.iter().filter(|write| write.delta.is_of_equal_row(table));
                Ok(writes.map(|write| write.key.clone()).collect())
            }
            Self::Bulk(write) => write.list_equal_rows(nodes, table).map_ok(|it| it.0).collect(),
        }
    }

    /// Returns the delta of the row with `key`, if it is written.
    pub fn find_delta(
        &self,
        nodes: &NodeStore,
        table: &TableSchema,
        key: &Key,
    ) -> Result<Option<RowDelta>> {
        match self {
            Self::Rows(writes) => {
                let index = writes.binary_search_by(|write| write.key.cmp(key));
                Ok(index.ok().map(|index| writes[index].delta.clone()))
            }
            Self::Bulk(write) => write.find_delta(nodes, table, key),
        }
    }

    /// Returns the writes in key order. Those of a bulk write lack [`RowWrite::observed_base`].
    pub fn list_writes<'a>(
        &'a self,
        nodes: &'a NodeStore,
        table: &'a TableSchema,
    ) -> impl Iterator<Item = Result<Cow<'a, RowWrite>>> {
        match self {
            Self::Rows(writes) => Either::Left(writes.iter().map(|write| Ok(Cow::Borrowed(write)))),
            Self::Bulk(write) => {
                Either::Right(self.list_deltas(nodes, table).filter_map(|delta| {
                    let found = delta.and_then(|(key, _)| write.find_row_write(nodes, table, &key));
                    found.map(|write| write.map(Cow::Owned)).transpose()
                }))
            }
        }
    }

    /// Returns the key and the delta of each written row, in key order.
    pub fn list_deltas<'a>(
        &'a self,
        nodes: &NodeStore,
        table: &'a TableSchema,
    ) -> impl Iterator<Item = Result<(Key, RowDelta)>> + use<'a> {
        match self {
            Self::Rows(writes) => Either::Left(
                writes.iter().map(|write| Ok((write.key.clone(), write.delta.clone()))),
            ),
            Self::Bulk(write) => {
                let (changes, store) = (write.diff_rows(nodes, table), nodes.clone());
                let has_entries = write.metadata.as_ref().is_some_and(|tree| !tree.is_empty());
                let compute_delta = move |change: anabranch_table::Result<RowChange>| {
                    let RowChange { key, before, after } = change?;
                    let delta = match before.is_some() && after.is_some() && has_entries {
                        true => write.find_delta(&store, table, &key)?,
                        false => RowDelta::compute(table, before.as_ref(), after.as_ref()),
                    };
                    Ok(delta.map(|delta| (key, delta)))
                };
                let changes = changes.map(compute_delta).filter_map(Result::transpose);
                let is_first =
                    |left: &Result<(Key, _)>, right: &Result<(Key, _)>| match (left, right) {
                        (Ok(left), Ok(right)) => left.0 < right.0,
                        _ => left.is_err(),
                    };
                Either::Right(changes.merge_by(write.list_equal_rows(nodes, table), is_first))
            }
        }
    }
}

/// A large write, given as the table's primary tree before and after it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct BulkWrite {
    /// Whether release 0.1.0 made the write; see [`WriteKind::is_legacy`].
    pub is_legacy: bool,
    /// The rows that the author saw.
    pub before: Tree,
    /// The rows that the author committed.
    pub after: Tree,
    /// The migrated rows underneath `before`.
    pub base: Tree,
    /// The reverse lookups that give the origins of the rows of `base`.
    pub lineage: BTreeMap<SchemaVersion, Lineage>,
    /// The columns that the writing statements read.
    pub read_columns: Vec<ColumnId>,
    /// The keys whose writes are parts of key updates, each with [`RowWrite::original_key`] or no bytes.
    /// It includes the keys that have passed to a row with equal cells. If `read_columns` has
    /// [`ReadColumns::FORMER_KEY`], the keys that differ between `before` and `after` count too.
    /// It is empty if there is `metadata`.
    pub key_updates: Tree,
    /// The [`BulkRowMetadata`] of each key that does not have the default. It is `None` if the
    /// operations were not recorded.
    pub metadata: Option<Tree>,
}

impl BulkWrite {
    /// Returns the changes of the rows of `table`, in key order.
    pub fn diff_rows<'a>(
        &self,
        nodes: &NodeStore,
        table: &'a TableSchema,
    ) -> impl Iterator<Item = anabranch_table::Result<RowChange>> + use<'a> {
        diff_rows(nodes, table, &self.before.clone().into(), &self.after.clone().into())
    }

    pub(crate) fn list_trees(&self) -> impl Iterator<Item = &Tree> {
        let lineage_trees = self.lineage.values().flat_map(|lineage| lineage.values());
        let row_trees = [&self.before, &self.after, &self.base].into_iter();
        row_trees.chain(self.list_key_trees()).chain(lineage_trees)
    }
}

/// How a write was made. The variant order is part of the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteKind {
    /// An edit by release 0.1.0.
    LegacyEdit,
    /// A resolution by release 0.1.0.
    LegacyResolution,
    /// The net change of SQL statements.
    Edit,
    /// A write that supersedes conflicting ones, even if it leaves the merged row as it is.
    Resolution,
    /// An insert of a row that had to leave its content key. The digest identifies the original
    /// insert, so that two copies of one row count once.
    Copy([u8; 16]),
    /// A resolution that no user chose, because the row's newest writes agree. Its commit confirms
    /// those writes, and whoever retracts one of them retracts this write too.
    Provisional,
    /// The insert of the new key of a row whose primary key a statement updated. The assigned key columns
    /// are among its [`RowWrite::relative_columns`]. In format version 2, also the write to the former key,
    /// which is decoded as [`Self::FormerKey`] if it is an update.
    KeyUpdate,
    /// In format version 3, an update that is the net change of an insert and of a delete whose
    /// `ON DELETE` actions ran.
    Replacement,
    /// The write to the former key of a row whose primary key a statement updated: a delete, or an
    /// update if another row has taken that key. It conflicts with every concurrent write to the key.
    FormerKey,
    /// A delete and an insert of another row under the same key. The delta is their net update.
    Reinsert,
}

impl WriteKind {
    /// Returns whether an update of this kind gives its key to another row.
    pub fn is_reusing_key(self) -> bool {
        self.is_key_update() || self == Self::Reinsert
    }

    /// Returns whether the write is a part of an update of a primary key.
    pub fn is_key_update(self) -> bool {
        matches!(self, Self::KeyUpdate | Self::FormerKey)
    }

    /// Returns whether the write resolves a conflict. A resolving insert repeats earlier increments
    /// of `MERGE SUM` columns, so it is never added to a concurrent insert.
    pub fn is_resolution(self) -> bool {
        matches!(self, Self::LegacyResolution | Self::Resolution | Self::Provisional)
    }

    /// Returns whether release 0.1.0 made the write. Its writes merge with each other by its rules,
    /// so that the histories which it merged keep their rows.
    pub fn is_legacy(self) -> bool {
        matches!(self, Self::LegacyEdit | Self::LegacyResolution)
    }
}

/// One commit's write to one row.
#[derive(Clone, Debug, PartialEq)]
pub struct RowWrite {
    /// The primary key.
    pub key: Key,
    /// The change as the author saw it.
    pub delta: RowDelta,
    /// How the write was made.
    pub kind: WriteKind,
    /// The written columns that the statement also read, as in `n = n + 1`. An insert whose key or
    /// values came from a read also has a key column, and joins no other such insert. A write of an earlier
    /// release can also have [`ReadColumns::PSEUDOCOLUMNS`], and a cascaded delete the referring columns.
    pub relative_columns: Vec<ColumnId>,
    /// In a claim of release 0.1.0, the columns that its WHERE clause read. Otherwise empty.
    pub guarded_columns: Vec<ColumnId>,
    /// The migrated row that the author had underneath this one, if there was one.
    pub observed_base: Option<ObservedBase>,
    /// If a key update has brought a row to `key`, its key before the commit, where that is known. For a
    /// [`WriteKind::Copy`], the key of the insert.
    pub original_key: Option<Key>,
    /// `None` if the operations of the commit were not recorded.
    pub metadata: Option<WriteMetadata>,
}

impl RowWrite {
    /// Returns an edit that read nothing and had no migrated row underneath it.
    pub fn from_delta(key: Key, delta: RowDelta) -> Self {
        Self {
            key,
            delta,
            kind: WriteKind::Edit,
            relative_columns: Vec::new(),
            guarded_columns: Vec::new(),
            observed_base: None,
            original_key: None,
            metadata: None,
        }
    }

    /// Returns those of `read_columns` to which this write gives a value, without the key columns. An
    /// insert by a statement keeps those, because they mark it as computed.
    pub(crate) fn select_relative_columns(
        &self,
        table: &TableSchema,
        read_columns: &[ColumnId],
    ) -> Vec<ColumnId> {
        let mut columns = self.delta.select_written_columns(read_columns);
        if self.kind != WriteKind::Edit || !matches!(self.delta, RowDelta::Insert(_)) {
            columns.retain(|column| !table.primary_key.contains(column));
        }
        columns
    }

    /// Returns what can be amended separately: each column of an update, or `None` for the whole write.
    pub fn list_amendable_parts(&self) -> Vec<Option<ColumnId>> {
        match self.get_inserted_bytes() {
            Some(_) => vec![None],
            None => self.delta.list_amendable_parts(),
        }
    }

    /// Returns whether this is an ordinary update of cells, and no part of a resolution or a key change.
    pub(crate) fn is_cell_edit(&self) -> bool {
        self.kind == WriteKind::Edit && matches!(self.delta, RowDelta::Update(_))
    }

    /// Returns whether this is an update of cells that all differed from the base for its author,
    /// so that an ancestor has written each of them at the same version.
    pub(crate) fn is_overwrite(&self) -> bool {
        let (RowDelta::Update(cells), Some(base)) = (&self.delta, &self.observed_base) else {
            return false;
        };
        let differs_from_base = |cell: &CellChange| {
            base.cells.iter().any(|(column, value)| *column == cell.column && *value != cell.before)
        };
        !self.kind.is_resolution()
            && !matches!(self.kind, WriteKind::FormerKey | WriteKind::Reinsert)
            && cells.iter().all(differs_from_base)
    }
}

/// A row of a version's base, as the author of a write saw it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ObservedBase {
    /// A digest of the encoded row.
    pub digest: [u8; 16],
    /// The cells that the merge compares and that [`RowWrite::delta`] does not already give as a
    /// deleted, inserted or previous value.
    pub cells: Vec<(ColumnId, Value)>,
    /// The older-version rows that this row was migrated from, at each key-changing migration.
    pub origins: Vec<Origin>,
}

impl ObservedBase {
    pub(crate) fn compute_digest(encoded_row: &[u8]) -> [u8; 16] {
        let hash = compute_hash(encoded_row);
        std::array::from_fn(|index| hash[index])
    }
}

/// The fact that the migration to `version` mapped the row `source` to the row `target`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The version that the migration creates.
    pub version: SchemaVersion,
    /// The row of the previous version.
    pub source: RowId,
    /// The row of `version`.
    pub target: RowId,
    /// Whether `source` was one of several identical rows under `ON DUPLICATE KEEP`.
    pub is_one_of_identical: bool,
}

/// A reversible change of one row. Whole rows are in the table's row encoding.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RowDelta {
    /// The row was absent.
    Insert(Bytes),
    /// The listed cells changed.
    Update(Vec<CellChange>),
    /// The row is now absent.
    Delete(Bytes),
}

/// A reversible change of one cell.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CellChange {
    /// The column.
    pub column: ColumnId,
    /// The previous value.
    pub before: Value,
    /// The new value.
    pub after: Value,
}

impl RowDelta {
    /// Returns those of `columns` to which this delta gives a value.
    pub(crate) fn select_written_columns(&self, columns: &[ColumnId]) -> Vec<ColumnId> {
        let is_written = |column: &&ColumnId| match self {
            Self::Insert(_) => !ReadColumns::PSEUDOCOLUMNS.contains(column),
            Self::Update(cells) => cells.iter().any(|cell| cell.column == **column),
            Self::Delete(_) => false,
        };
        columns.iter().filter(is_written).copied().collect()
    }

    /// Returns what can be amended separately: each column of an update, or `None` for the row.
    pub fn list_amendable_parts(&self) -> Vec<Option<ColumnId>> {
        match self {
            Self::Update(cells) => cells.iter().map(|cell| Some(cell.column)).collect(),
            Self::Insert(_) | Self::Delete(_) => vec![None],
        }
    }

    /// Returns the delta from `before` to `after`, or `None` if they are equal.
    pub fn compute(table: &TableSchema, before: Option<&Row>, after: Option<&Row>) -> Option<Self> {
        match (before, after) {
            (None, None) => None,
            (None, Some(row)) => Some(Self::Insert(table.encode_row(row))),
            (Some(row), None) => Some(Self::Delete(table.encode_row(row))),
            (Some(before), Some(after)) => Self::compute_update(table, before, after, &[]),
        }
    }

    /// Returns the update of the cells that differ and of those in `rewritten_columns`, if there is one.
    fn compute_update(
        table: &TableSchema,
        before: &Row,
        after: &Row,
        rewritten_columns: &[ColumnId],
    ) -> Option<Self> {
        let cells: Vec<_> = itertools::izip!(&table.columns, before, after)
            .filter(|(column, before, after)| {
                before != after || rewritten_columns.contains(&column.id)
            })
            .map(|(column, before, after)| CellChange {
                column: column.id,
                before: before.clone(),
                after: after.clone(),
            })
            .collect();
        (!cells.is_empty()).then_some(Self::Update(cells))
    }

    /// Returns the delta of a key that has passed to a row with the cells of `row`. It gives the first
    /// key column the value that it has.
    pub(crate) fn from_equal_row(table: &TableSchema, row: &Row) -> Self {
        let create_cell = |index: usize| CellChange {
            column: table.columns[index].id,
            before: row[index].clone(),
            after: row[index].clone(),
        };
        Self::Update(
            table.get_column_indexes(&table.primary_key).take(1).map(create_cell).collect(),
        )
    }

    /// Returns whether [`Self::from_equal_row`] made this delta.
    fn is_of_equal_row(&self, table: &TableSchema) -> bool {
        matches!(self, Self::Update(cells) if cells.iter().any(|it| table.primary_key.contains(&it.column)))
    }

    /// Returns the delta that undoes this one.
    pub fn invert(mut self) -> Self {
        match self {
            Self::Insert(row) => return Self::Delete(row),
            Self::Delete(row) => return Self::Insert(row),
            Self::Update(ref mut cells) => {
                cells.iter_mut().for_each(|cell| std::mem::swap(&mut cell.before, &mut cell.after));
            }
        }
        self
    }

    /// Returns the row that results from applying this delta to `row`.
    pub fn apply(&self, table: &TableSchema, key: &Key, row: Option<Row>) -> Result<Option<Row>> {
        match (self, row) {
            (Self::Insert(encoded_row), _) => Ok(Some(table.decode_row(key, encoded_row)?)),
            (Self::Delete(_), _) => Ok(None),
            (Self::Update(cells), Some(mut row)) => {
                for cell in cells {
                    row[get_column_index(table, cell.column)?] = cell.after.clone();
                }
                Ok(Some(row))
            }
            (Self::Update(_), None) => Err(HistoryError::Inconsistent(format!(
                "an update names the absent row {} of table {}",
                table.format_key(key),
                table.name
            ))),
        }
    }
}

/// Returns the row with `key` in the primary tree `rows`.
pub(crate) fn read_row(
    nodes: &NodeStore,
    table: &TableSchema,
    rows: &impl PrimaryTree,
    key: &Key,
) -> Result<Option<Row>> {
    Ok(rows.get_value(nodes, key)?.map(|encoded| table.decode_row(key, &encoded)).transpose()?)
}

/// A canonical or a layered primary tree.
pub(crate) trait PrimaryTree {
    fn get_value(&self, nodes: &NodeStore, key: &Key) -> Result<Option<Bytes>>;
}

impl PrimaryTree for Tree {
    fn get_value(&self, nodes: &NodeStore, key: &Key) -> Result<Option<Bytes>> {
        Ok(self.get(nodes, key)?)
    }
}

impl PrimaryTree for LayeredTree {
    fn get_value(&self, nodes: &NodeStore, key: &Key) -> Result<Option<Bytes>> {
        Ok(self.get(nodes, key)?)
    }
}

/// Returns the primary tree `rows` with the sorted `changes` applied.
pub(crate) fn edit_rows(
    nodes: &NodeStore,
    table: &TableSchema,
    rows: &Tree,
    changes: Vec<RowChange>,
) -> Result<Tree> {
    let create_edit = |change: RowChange| Edit {
        key: change.key.0,
        value: change.after.map(|row| table.encode_row(&row)),
    };
    Ok(rows.apply(nodes, &changes.into_iter().map(create_edit).collect::<Vec<_>>())?)
}

/// Returns the index of a column that stored history names.
pub(crate) fn get_column_index(table: &TableSchema, column: ColumnId) -> Result<usize> {
    table.get_column_index(column).ok_or_else(|| {
        HistoryError::Inconsistent(format!("table {} has no column {}", table.name, column.0))
    })
}
