//! Records what the difference of two snapshots does not show: which row has each key, and which
//! changes a foreign key action connects.
//!
//! A log describes the edits from a start snapshot to an end snapshot. The row under a key without an
//! entry is the start's row with that key, or an inserted one if the start has none. Inserts, deletes
//! and updates of cells therefore add no entries. The entries are in trees, so their number has no limit.

use std::collections::BTreeSet;

use anabranch_base::{decode, encode};
use anabranch_table::{ColumnId, Key, KeyRange, RowId, Snapshot, TableId};
use anabranch_tree::{BufferedTree, Direction, LayeredTree, NodeStore, VisitTrees};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::SqlError;

type Result<T> = std::result::Result<T, SqlError>;

/// Starts the name of an inserted row in a link. No encoded key starts with it.
const INSERTED_ROW_TAG: u8 = u8::MAX;

/// Where a row was at the start of an [`OperationLog`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowSource {
    /// Under this key. If the start lacks that key, the row was inserted.
    Key(Key),
    /// Nowhere: it was inserted.
    Inserted,
    /// An earlier release has recorded only that a key change concerns the key.
    Unknown,
}

/// Some cells of a row, which is named by its key at the start of an [`OperationLog`]. An inserted row is
/// named by a key that the start lacks, and that no other deleted row has in the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkedCells {
    /// The row.
    pub row: RowId,
    /// No columns stand for every write to the row.
    pub columns: Vec<ColumnId>,
    /// Whether `columns` are those of a foreign key whose action has run.
    pub is_action: bool,
    /// The key that the row of an action had when that ran, if `row` names it by another one.
    pub linked_key: Option<Key>,
}

/// The key changes, reused keys and foreign key actions between two snapshots. Cloning is cheap.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct OperationLog {
    /// The tables in which a row has released its key or a referenced value.
    released_tables: BTreeSet<TableId>,
    /// The [`RowSource`] of each encoded [`RowId`]. It is obsolete if the end lacks that key.
    sources: LayeredTree,
    /// Each key is an encoded pair of [`LinkedCells`] that belong to one operation.
    links: LayeredTree,
    /// Whether the links are incomplete or connect unrelated writes, as those of an earlier release do.
    pub is_inexact: bool,
    /// The tables in which any changed key without an entry has [`RowSource::Unknown`].
    pub unknown_tables: BTreeSet<TableId>,
}

impl OperationLog {
    /// Returns whether the edits have only inserted rows and updated unreferenced cells.
    pub fn is_empty(&self) -> bool {
        self.released_tables.is_empty()
    }

    /// Returns the tables in which a key or a referenced value may have passed to another row.
    pub fn get_released_tables(&self) -> &BTreeSet<TableId> {
        &self.released_tables
    }

    /// Returns where the row that has the key of `row` at the end was at the start.
    pub fn find_source(&self, nodes: &NodeStore, row: &RowId) -> Result<RowSource> {
        let entry = match self.sources.is_empty() {
            true => None,
            false => self.sources.get(nodes, &encode(row))?,
        };
        decode_source(row, entry)
    }

    /// Returns the keys that have an entry. The end can lack some of them.
    pub fn list_sources(
        &self,
        nodes: &NodeStore,
    ) -> impl Iterator<Item = Result<(RowId, RowSource)>> + use<> {
        self.sources.scan(nodes).into_entries().map(|entry| {
            let (row, source) = entry?;
            Ok((decode_entry(&row)?, decode_entry(&source)?))
        })
    }

    /// Returns each cause with its action. A cascade can pass through rows that the start lacks.
    pub fn list_links(
        &self,
        nodes: &NodeStore,
    ) -> impl Iterator<Item = Result<[LinkedCells; 2]>> + use<> {
        self.links.scan(nodes).into_entries().map(|entry| decode_entry(&entry?.0))
    }

    /// Returns whether an `ON DELETE` action has run for `row` of the start.
    pub fn has_delete_action(&self, nodes: &NodeStore, row: &RowId) -> Result<bool> {
        let cause = LinkedCells::new(row.clone(), Vec::new());
        let range = KeyRange::from_encoded_prefix(&encode(&cause));
        Ok(range.open_cursor(nodes, &self.links, Direction::Forward).next()?.is_some())
    }

    /// Extends this log, which leads from the first of `snapshots` to the second, by `later`, which leads
    /// from the second to the third. The first may have further keys. Returns whether it stored chunks.
    pub fn append_log(
        &mut self,
        nodes: &NodeStore,
        later: &Self,
        [start, middle, end]: [&Snapshot; 3],
    ) -> Result<bool> {
        if self.is_empty() {
            *self = later.clone();
            return Ok(false);
        }
        let mut recorder = OperationRecorder::new(nodes, self);
        for &table in &self.released_tables {
            for difference in middle.get_rows_tree(table).diff(nodes, &end.get_rows_tree(table)) {
                let difference = difference?;
                if difference.before.is_none() {
                    recorder.record_insert(table, &Key(difference.key), start)?;
                }
            }
        }
        let find_source = |row: &RowId| {
            let is_present = !self.released_tables.contains(&row.table)
                || middle.get_rows_tree(row.table).contains_key(nodes, &row.key)?;
            if is_present { self.find_source(nodes, row) } else { Ok(RowSource::Inserted) }
        };
        recorder.record_log(later, find_source, |table, key| {
            Ok(self.unknown_tables.contains(&table)
                || start.get_rows_tree(table).contains_key(nodes, key)?)
        })?;
        let has_stored_chunks = recorder.has_stored_chunks();
        *self = recorder.finish()?;
        Ok(has_stored_chunks)
    }

    /// Like [`Self::append_log`], if `later` has an entry for each insert into one of
    /// [`Self::get_released_tables`], and its start has every source.
    pub fn append_complete_log(&mut self, nodes: &NodeStore, later: &Self) -> Result<()> {
        let mut recorder = OperationRecorder::new(nodes, self);
        recorder.record_log(later, |row| self.find_source(nodes, row), |_, _| Ok(true))?;
        *self = recorder.finish()?;
        Ok(())
    }
}

/// Logs are equal if they have the same trees, and not merely equal entries.
impl PartialEq for OperationLog {
    fn eq(&self, other: &Self) -> bool {
        (&self.released_tables, self.is_inexact) == (&other.released_tables, other.is_inexact)
            && self.unknown_tables == other.unknown_tables
            && self.sources.is_identical(&other.sources)
            && self.links.is_identical(&other.links)
    }
}

impl VisitTrees for OperationLog {
    fn visit_trees(&self, visit: &mut dyn FnMut(&LayeredTree)) {
        [&self.sources, &self.links].into_iter().filter(|tree| !tree.is_empty()).for_each(visit);
    }
}

/// Adds entries to an [`OperationLog`].
pub struct OperationRecorder<'a> {
    nodes: &'a NodeStore,
    /// It lacks the new entries of the trees.
    log: OperationLog,
    sources: BufferedTree<'a>,
    links: BufferedTree<'a>,
}

impl<'a> OperationRecorder<'a> {
    /// Continues `log`.
    pub fn new(nodes: &'a NodeStore, log: &OperationLog) -> Self {
        Self {
            nodes,
            log: log.clone(),
            sources: BufferedTree::new(nodes, log.sources.clone()),
            links: BufferedTree::new(nodes, log.links.clone()),
        }
    }

    /// Returns where the row that now has the key of `row` was at the start.
    pub fn find_source(&self, row: &RowId) -> Result<RowSource> {
        let entry = if self.sources.is_empty() { None } else { self.sources.get(&encode(row))? };
        decode_source(row, entry)
    }

    /// Records that a row of `table` releases its key or a referenced value.
    pub fn record_release(&mut self, table: TableId) {
        self.log.released_tables.insert(table);
    }

    /// Records that a new row takes `key` in `table`. `start` has the rows at the start.
    pub fn record_insert(&mut self, table: TableId, key: &Key, start: &Snapshot) -> Result<()> {
        if !self.log.released_tables.contains(&table) {
            return Ok(());
        }
        let row = RowId { table, key: key.clone() };
        let is_reused = start.get_rows_tree(table).contains_key(self.nodes, key)?
            || self.find_source(&row)? != RowSource::Key(key.clone());
        if is_reused { self.record_source(&row, &RowSource::Inserted) } else { Ok(()) }
    }

    /// Records that a row from `source` takes the key of `row`.
    pub fn record_source(&mut self, row: &RowId, source: &RowSource) -> Result<()> {
        self.record_release(row.table);
        self.log.is_inexact |= *source == RowSource::Unknown;
        Ok(self.sources.insert(encode(row).into(), encode(source).into())?)
    }

    /// Records that the writes to `cause` and to `action` belong to one operation.
    pub fn record_link(&mut self, cause: &LinkedCells, action: &LinkedCells) -> Result<()> {
        self.record_release(cause.row.table);
        Ok(self.links.insert(encode(&[cause, action]).into(), Bytes::new())?)
    }

    /// Adds the entries of `later`. `find_source` traces a row from its start to the start of this log,
    /// and `is_start_key` tells whether that may have a key.
    fn record_log(
        &mut self,
        later: &OperationLog,
        find_source: impl Fn(&RowId) -> Result<RowSource>,
        is_start_key: impl Fn(TableId, &Key) -> Result<bool>,
    ) -> Result<()> {
        for entry in later.list_sources(self.nodes) {
            let (row, mut source) = entry?;
            if let RowSource::Key(key) = source {
                source = find_source(&RowId { table: row.table, key })?;
            }
            self.record_source(&row, &source)?;
        }
        // Successive inserted rows can have one key. Each log that adds a link has another link count.
        let link_count = self.log.links.len();
        let trace_cells = |cells: LinkedCells| -> Result<_> {
            let key = match find_source(&cells.row)? {
                RowSource::Key(key) if is_start_key(cells.row.table, &key)? => key,
                RowSource::Unknown => cells.row.key.clone(),
                _ => tag_inserted_key(&cells.row.key, link_count),
            };
            Ok(cells.rename_row(key))
        };
        for link in later.list_links(self.nodes) {
            let [cause, action] = link?;
            self.record_link(&trace_cells(cause)?, &trace_cells(action)?)?;
        }
        self.log.released_tables.extend(&later.released_tables);
        self.log.unknown_tables.extend(&later.unknown_tables);
        self.log.is_inexact |= later.is_inexact;
        Ok(())
    }

    /// Returns whether the log has outgrown the memory, so that chunks were written to the store.
    pub fn has_stored_chunks(&self) -> bool {
        self.sources.has_stored_chunks() || self.links.has_stored_chunks()
    }

    /// Returns the log.
    pub fn finish(mut self) -> Result<OperationLog> {
        Ok(OperationLog { sources: self.sources.flush()?, links: self.links.flush()?, ..self.log })
    }
}

impl LinkedCells {
    /// Returns `columns` of `row`, which are not those of an action.
    pub fn new(row: RowId, columns: Vec<ColumnId>) -> Self {
        Self { row, columns, is_action: false, linked_key: None }
    }

    /// Returns the `columns` of an action on the inserted `row`. `index` tells it from others with its key.
    pub fn from_inserted_row(row: &RowId, columns: &[ColumnId], index: u64) -> Self {
        let cells = Self { is_action: true, ..Self::new(row.clone(), columns.to_vec()) };
        cells.rename_row(tag_inserted_key(&row.key, !index))
    }

    fn rename_row(mut self, key: Key) -> Self {
        let former_key = std::mem::replace(&mut self.row.key, key);
        if self.is_action && former_key != self.row.key {
            self.linked_key.get_or_insert(former_key);
        }
        self
    }

    /// Returns these cells under the key of their row's `source`, or `None` if the row was inserted.
    pub fn trace(self, source: RowSource) -> Option<Self> {
        match source {
            RowSource::Key(key) => Some(self.rename_row(key)),
            RowSource::Unknown => Some(self),
            RowSource::Inserted => None,
        }
    }
}

fn tag_inserted_key(key: &Key, number: u64) -> Key {
    Key([&[INSERTED_ROW_TAG], &number.to_be_bytes()[..], &key.0].concat().into())
}

fn decode_source(row: &RowId, entry: Option<Bytes>) -> Result<RowSource> {
    entry.map_or_else(|| Ok(RowSource::Key(row.key.clone())), |bytes| decode_entry(&bytes))
}

fn decode_entry<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    Ok(decode("operation log", bytes).map_err(anabranch_tree::TreeError::from)?)
}
