//! The units in which writes are compared, discarded and kept: one key or one cell.

use anabranch_table::{ColumnId, RowId, SchemaVersion, TableId};
use serde::{Deserialize, Serialize};

use crate::{CommitId, RowWrite};

/// What a write addresses.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WriteTarget {
    /// The version whose row is written.
    pub version: SchemaVersion,
    /// The row.
    pub row: RowId,
    /// The updated column, or `None` for the key, which inserts, deletes and key changes write.
    pub column: Option<ColumnId>,
}

impl WriteTarget {
    /// Returns the target of the inserts, deletes and key changes of `row`.
    pub fn from_key(version: SchemaVersion, row: RowId) -> Self {
        Self { version, row, column: None }
    }

    /// Returns the target of `column` in the same row, or of its key for `None`.
    pub fn with_column(&self, column: Option<ColumnId>) -> Self {
        Self { column, ..self.clone() }
    }
}

impl RowWrite {
    /// Returns the key or the cells that this write addresses in `table` of `version`.
    pub(crate) fn list_targets(
        &self,
        version: SchemaVersion,
        table: TableId,
    ) -> impl Iterator<Item = WriteTarget> + use<> {
        let key = WriteTarget::from_key(version, RowId { table, key: self.key.clone() });
        let columns =
            if self.is_structural() { vec![None] } else { self.delta.list_amendable_parts() };
        columns.into_iter().map(move |column| key.with_column(column))
    }
}

/// Identifies one commit's write to one key or cell.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WriteId {
    /// The commit that made the write.
    pub commit: CommitId,
    /// The key or cell.
    pub target: WriteTarget,
}
