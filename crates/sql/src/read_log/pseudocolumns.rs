//! Decodes the logs of earlier releases, which marked key changes and actions with IDs that no column has.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{ColumnId, RowId, TableId};
use anabranch_tree::NodeStore;
use serde::{Deserialize, Deserializer};

use super::{ReadColumns, ReadLog, TableLog};
use crate::{OperationLog, OperationRecorder, RowSource, SqlError};

/// What a log of working set version 2 has beside its reads.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
pub(super) struct MarkedKeys {
    sources: BTreeMap<RowId, RowSource>,
    /// The keys that have passed to a row with the committed cells.
    equal_rows: BTreeSet<RowId>,
    _equal_key_size: usize,
}

impl ReadColumns {
    /// Marks a key from which or to which an update moved a row.
    pub const FORMER_KEY: ColumnId = ColumnId(u32::MAX - 3);
    /// What format version 2 has in place of [`Self::FORMER_KEY`].
    pub const LEGACY_FORMER_KEY: ColumnId = ColumnId(u32::MAX);
    /// Marks a deleted row whose `ON DELETE` action has changed a child.
    pub const DELETED_PARENT: ColumnId = ColumnId(u32::MAX - 1);
    /// Marks a row that `ON DELETE CASCADE` deleted.
    pub const CASCADED_CHILD: ColumnId = ColumnId(u32::MAX - 2);
    /// Marks a row that a `DELETE` matched, if a cascade could have deleted it too.
    pub const DIRECT_DELETE: ColumnId = ColumnId(u32::MAX - 4);
    /// Marks a parent that was inserted under the key of a committed row with other cells.
    const UNEQUAL_INSERT: ColumnId = ColumnId(u32::MAX - 6);
    /// The marks that the commits and working sets of earlier releases can have.
    pub const PSEUDOCOLUMNS: [ColumnId; 6] = [
        Self::FORMER_KEY,
        Self::LEGACY_FORMER_KEY,
        Self::DELETED_PARENT,
        Self::CASCADED_CHILD,
        Self::DIRECT_DELETE,
        Self::UNEQUAL_INSERT,
    ];

    fn has_key_change(&self) -> bool {
        [Self::FORMER_KEY, Self::LEGACY_FORMER_KEY].iter().any(|id| self.assignment.contains(id))
    }

    fn has_reinsert(&self) -> bool {
        [Self::DELETED_PARENT, Self::UNEQUAL_INSERT].iter().all(|id| self.assignment.contains(id))
    }
}

impl ReadLog {
    /// Decodes a log of working set version 1. See [`Self::convert_pseudocolumns`].
    pub fn deserialize_version_1<'de, D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let mut tables: BTreeMap<TableId, TableLog> = Deserialize::deserialize(input)?;
        for log in tables.values_mut() {
            log.all_rows.assignment.insert(ReadColumns::UNEQUAL_INSERT);
        }
        Ok(Self { tables, marked_keys: Some(Box::default()), ..Self::default() })
    }

    /// Decodes a log of working set version 2. See [`Self::convert_pseudocolumns`].
    pub fn deserialize_version_2<'de, D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let (tables, marked_keys) = Deserialize::deserialize(input)?;
        Ok(Self { tables, marked_keys: Some(marked_keys), ..Self::default() })
    }

    /// If an earlier release has logged these edits of `tables`, derives [`Self::operations`].
    pub fn convert_pseudocolumns(
        &mut self,
        nodes: &NodeStore,
        tables: impl ExactSizeIterator<Item = TableId>,
    ) -> Result<(), SqlError> {
        let Some(marked) = self.marked_keys.take().filter(|_| tables.len() > 0) else {
            return Ok(());
        };
        let mut recorder = OperationRecorder::new(nodes, &OperationLog::default());
        tables.for_each(|table| recorder.record_release(table));
        for row in self.list_rows() {
            let read = self.get_read_columns(&row);
            if read.has_key_change() {
                recorder.record_source(&row, &RowSource::Unknown)?;
            } else if read.has_reinsert() {
                recorder.record_source(&row, &RowSource::Inserted)?;
            }
        }
        let equal_rows = marked.equal_rows.iter().map(|row| (row, &RowSource::Unknown));
        for (row, source) in equal_rows.chain(&marked.sources) {
            recorder.record_source(row, source)?;
        }
        self.operations = recorder.finish()?;
        self.operations.is_inexact = true;
        let unknown = self.tables.iter().filter(|(_, log)| log.all_rows.has_key_change());
        self.operations.unknown_tables = unknown.map(|(table, _)| *table).collect();
        Ok(())
    }
}
