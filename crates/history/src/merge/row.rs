//! What the evaluation of the rows of one version needs, and what its checks share.

use std::collections::BTreeSet;

use anabranch_table::{Key, Row, RowId, SchemaVersion, TableSchema};
use parking_lot::Mutex;

use super::cell::DecodedWrite;
use super::rewound::RewoundRows;
use super::writes::WriteReader;
use crate::base_view::LineageView;
use crate::effect::Observer;
use crate::timeline::TimelineReader;
use crate::{Branch, Conflict, ConflictKind, Entry, History, Result};

/// The merged row. With a conflict, conflicting cells keep the branch's values.
pub(crate) struct RowOutcome {
    pub row: Option<Row>,
    pub conflict: Option<Conflict>,
}

/// Evaluates rows of one version.
pub(crate) struct RowMerger<'a> {
    pub history: &'a History,
    /// The merge's result so far: older versions, and this version's base and run, are final.
    pub branch: &'a Branch,
    pub reader: &'a TimelineReader<'a>,
    /// The incoming commits.
    pub entry: &'a Entry,
    pub version: SchemaVersion,
    /// No commit at this position or a later one writes to an older version.
    pub older_write_end_position: u64,
    pub rewound: Option<&'a RewoundRows>,
    /// Collects [`crate::effect::VersionEffect::observers`].
    pub observers: &'a Mutex<BTreeSet<Observer>>,
}

impl RowMerger<'_> {
    /// Returns a conflict on `rows`, of which the first is a row of `table`.
    pub fn create_conflict(
        &self,
        table: &TableSchema,
        kind: ConflictKind,
        rows: Vec<RowId>,
        columns: Vec<String>,
        reason: &str,
    ) -> Conflict {
        let message = format!("row {} of {} {reason}", table.format_key(&rows[0].key), table.name);
        Conflict {
            version: self.version,
            kind,
            rows,
            columns,
            message,
            consequences: Vec::new(),
            causes: Vec::new(),
        }
    }

    /// Returns the writes to one row that are not retracted, bulk writes included, oldest first.
    pub fn list_writes(
        &self,
        version: SchemaVersion,
        table: &TableSchema,
        key: &Key,
        first_position: u64,
    ) -> Result<Vec<DecodedWrite>> {
        Ok(self.get_writes().list_live(version, table, key, first_position, |_| true)?.0)
    }

    pub fn get_writes(&self) -> WriteReader<'_> {
        WriteReader { history: self.history, branch: self.branch, reader: self.reader }
    }

    pub fn get_lineage(&self) -> LineageView<'_> {
        LineageView::new(self.history, self.branch)
    }
}
