//! The cursor that SQLite reads a stored table through.
//!
//! A cursor lives for one execution of a statement and reads the trees that the table had when the
//! cursor was opened. A row is fetched and located only when SQLite asks for one of its cells.

use std::cell::RefCell;
use std::ffi::{CStr, c_int};
use std::ops::Bound;
use std::sync::Arc;

use anabranch_table::{RowReader, TableError, TableTrees, ValueRef};
use anabranch_tree::{Direction, LayeredCursor, NodeStore};
use bytes::Bytes;
use rusqlite::vtab::{self, Filters, VTabCursor, sqlite3_vtab_cursor};

use super::search::{Entry, Search, find_row};
use super::table::StoredTable;
use crate::metered::{charge_lookup, charge_read_row};
use crate::sqlite::SqliteValue;
use crate::{RowSelection, SqlError};

#[repr(C)]
pub(super) struct TableCursor<'a> {
    base: sqlite3_vtab_cursor,
    table: &'a StoredTable,
    nodes: NodeStore,
    trees: TableTrees,
    /// One for each plan that this cursor has run; an OR condition alternates between several.
    searches: Vec<(c_int, Search<'a>)>,
    position: Position,
    /// `None` at the end.
    entry: Option<Entry>,
    decoder: RefCell<Decoder>,
}

/// Where the next entry comes from.
enum Position {
    End,
    /// A position in [`TableCursor::searches`].
    Search(usize),
    SourceRange(Box<LayeredCursor>),
    SourceKeys {
        selection: Arc<RowSelection>,
        next_index: usize,
    },
}

#[derive(Default)]
struct Decoder {
    /// By the position of the tree in [`StoredTable::layouts`], created on first use.
    readers: Vec<Option<RowReader>>,
    /// Whether a reader has located the cells of the current entry.
    is_located: bool,
    /// The row of the current index entry, if the index is not covering.
    fetched_row: (Bytes, Bytes),
}

impl<'a> TableCursor<'a> {
    pub(super) fn open(table: &'a StoredTable) -> Result<Self, SqlError> {
        let state = table.definition.context.lock();
        let (nodes, snapshot) = state.scope.get_data()?;
        Ok(Self {
            base: sqlite3_vtab_cursor::default(),
            table,
            nodes: nodes.clone(),
            trees: snapshot.get_table_trees(table.definition.schema.id),
            searches: Vec::new(),
            position: Position::End,
            entry: None,
            decoder: RefCell::new(Decoder {
                readers: table.layouts.iter().map(|_| None).collect(),
                ..Decoder::default()
            }),
        })
    }

    fn start_source(&self) -> Position {
        let selection = self.table.definition.context.lock().scope.source_rows.clone();
        match selection.as_deref() {
            Some(RowSelection::Range(start, end)) => {
                let (start, end) = (borrow_bound(start), borrow_bound(end));
                Position::SourceRange(
                    self.trees.rows.range(&self.nodes, start, end, Direction::Forward).into(),
                )
            }
            _ => selection.map_or(Position::End, |selection| Position::SourceKeys {
                selection,
                next_index: 0,
            }),
        }
    }

    fn start_plan(
        &mut self,
        plan_number: c_int,
        arguments: &Filters<'_>,
    ) -> Result<Position, SqlError> {
        let index =
            self.searches.iter().position(|(number, _)| *number == plan_number).unwrap_or_else(
                || {
                    let search = Search::new(
                        self.table,
                        self.table.get_plan(plan_number),
                        &self.nodes,
                        &self.trees,
                    );
                    self.searches.push((plan_number, search));
                    self.searches.len() - 1
                },
            );
        charge_lookup(0)?;
        self.searches[index].1.start(arguments)?;
        Ok(Position::Search(index))
    }

    fn read_next_entry(&mut self) -> Result<Option<Entry>, SqlError> {
        match &mut self.position {
            Position::End => Ok(None),
            Position::Search(index) => self.searches[*index].1.read_next_entry(),
            Position::SourceRange(cursor) => {
                Ok(cursor.next_shared()?.map(|(key, value)| Entry::Row { key, value }))
            }
            Position::SourceKeys { selection, next_index } => {
                while let RowSelection::Keys(keys) = &**selection
                    && let Some(key) = keys.get(*next_index)
                {
                    *next_index += 1;
                    if let Some(entry) = find_row(&self.nodes, &self.trees.rows, key.0.clone())? {
                        return Ok(Some(entry));
                    }
                }
                Ok(None)
            }
        }
    }

    /// Must be called whenever SQLite abandons the current search before its end.
    fn stop_search(&mut self) {
        if let (Position::Search(index), Some(last)) = (&self.position, self.entry.take()) {
            self.searches[*index].1.stop_at(&last);
        }
    }

    fn advance(&mut self) -> Result<(), SqlError> {
        self.decoder.get_mut().is_located = false;
        self.entry = self.read_next_entry()?;
        charge_read_row(match &self.entry {
            Some(Entry::Row { value, .. }) => value.len(),
            _ => 0,
        })
    }

    /// Returns the primary key of `entry`.
    fn get_primary_key<'e>(&self, entry: &'e Entry) -> Result<&'e [u8], TableError> {
        match entry {
            Entry::Index { layout, key, .. }
                if let Some(index) = &self.table.layouts[*layout].index =>
            {
                index.get_primary_key(key)
            }
            Entry::Index { key, .. } | Entry::Row { key, .. } => Ok(key),
        }
    }

    fn fetch_row(
        &self,
        entry: &Entry,
        layout: usize,
        index_key: &Bytes,
    ) -> Result<(Bytes, Bytes), TableError> {
        let key = index_key.slice_ref(self.get_primary_key(entry)?);
        if let Position::Search(index) = self.position
            && self.trees.rows.needs_fetch(&self.nodes, &key)?
        {
            self.searches[index].1.fetch_next_rows(index_key)?;
        }
        match self.trees.rows.get(&self.nodes, &key)? {
            Some(value) => Ok((key, value)),
            None => Err(TableError::InconsistentIndex {
                table: self.table.definition.schema.name.clone(),
                index: self.table.layouts[layout]
                    .index
                    .iter()
                    .map(|index| index.name.as_str())
                    .collect(),
                reason: "an entry has no row".into(),
            }),
        }
    }

    fn write_cell(&self, result: &mut vtab::Context, column: c_int) -> Result<(), SqlError> {
        let Some(entry) = &self.entry else { return Ok(()) };
        let Ok(column_index) = usize::try_from(column - 1) else {
            return Ok(
                result.set_result(SqliteValue(ValueRef::Blob(self.get_primary_key(entry)?)))?
            );
        };
        let Decoder { readers, is_located, fetched_row } = &mut *self.decoder.borrow_mut();
        let (layout, key, value) = match entry {
            Entry::Row { key, value } => (0, key, &value[..]),
            Entry::Index { layout, key, is_covering: true } => (*layout, key, &[][..]),
            Entry::Index { layout, key, is_covering: false } => {
                if !*is_located {
                    *fetched_row = self.fetch_row(entry, *layout, key)?;
                    charge_lookup(fetched_row.1.len())?;
                }
                (0, &fetched_row.0, &fetched_row.1[..])
            }
        };
        let schema = &self.table.definition.schema;
        let reader =
            readers[layout].get_or_insert_with(|| match &self.table.layouts[layout].index {
                Some(index) => RowReader::for_index(schema, index),
                None => RowReader::new(schema),
            });
        let row = if *is_located {
            reader.get_current_row(key, value)
        } else {
            reader.read_row(key, value)?
        };
        *is_located = true;
        Ok(result.set_result(SqliteValue(row.get_cell(column_index)?))?)
    }

    fn report<T>(&self, result: Result<T, SqlError>) -> rusqlite::Result<T> {
        result.map_err(|error| self.table.definition.context.store_error(error))
    }
}

impl Drop for TableCursor<'_> {
    fn drop(&mut self) {
        self.stop_search();
    }
}

fn borrow_bound(bound: &Bound<Bytes>) -> Bound<&[u8]> {
    bound.as_ref().map(|key| &key[..])
}

// SAFETY: The struct is `repr(C)` and starts with `sqlite3_vtab_cursor`.
unsafe impl VTabCursor for TableCursor<'_> {
    fn filter(
        &mut self,
        plan_number: c_int,
        _: Option<&CStr>,
        arguments: &Filters<'_>,
    ) -> rusqlite::Result<()> {
        self.stop_search();
        let position = if self.table.definition.is_source {
            Ok(self.start_source())
        } else {
            self.start_plan(plan_number, arguments)
        };
        self.position = self.report(position)?;
        self.next()
    }

    fn next(&mut self) -> rusqlite::Result<()> {
        let result = self.advance();
        self.report(result)
    }

    fn eof(&self) -> bool {
        self.entry.is_none()
    }

    fn column(&self, result: &mut vtab::Context, column: c_int) -> rusqlite::Result<()> {
        self.report(self.write_cell(result, column))
    }

    fn rowid(&self) -> rusqlite::Result<i64> {
        Err(rusqlite::Error::ModuleError("a stored table has no rowid".into()))
    }
}
