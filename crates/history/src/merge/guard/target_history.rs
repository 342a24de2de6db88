//! The writes to one key or cell with their amendments, and which of them are in effect in a view.

use std::sync::Arc;

use anabranch_table::{ColumnId, MergeRule, RowId, SchemaVersion, TableSchema};
use itertools::Itertools;

use crate::history::get_table;
use crate::merge::amended::{AmendedWrite, WriteStatus, list_amended_writes};
use crate::merge::cell::DecodedWrite;
use crate::merge::writes::WriteReader;
use crate::stamp::{Stamp, find_heads};
use crate::timeline::WriteFilter;
use crate::{Result, WriteTarget};

/// The writes to one key and to its cells at one version, from some position on.
#[derive(Default)]
pub(crate) struct KeyHistory {
    /// In position order, in effect or not.
    pub writes: Vec<DecodedWrite>,
    /// The amendments. A target can precede `writes`.
    pub amended: Vec<AmendedWrite>,
}

/// The writes to one key or cell, from some position on.
#[derive(Clone)]
pub(crate) struct TargetHistory {
    key: Arc<KeyHistory>,
    column: Option<ColumnId>,
    is_sum: bool,
}

impl WriteReader<'_> {
    /// Reads the writes to `row` at `first_position` or later. If an amendment there names an earlier
    /// write, the result starts at that write.
    pub fn read_key(
        &self,
        version: SchemaVersion,
        row: &RowId,
        first_position: u64,
    ) -> Result<Arc<KeyHistory>> {
        let schema = self.history.get_schema(self.branch, version)?;
        let table = get_table(&schema, row.table)?;
        let read_amended =
            |position| list_amended_writes(self.reader, version, table, &row.key, position);
        let mut amended = read_amended(first_position)?;
        let position = amended.iter().map(|it| it.target.position).fold(first_position, u64::min);
        if position < first_position {
            amended = read_amended(position)?;
        }
        let filter = WriteFilter::from_position(position);
        let writes = self.select_all(version, table, &row.key, filter)?;
        Ok(Arc::new(KeyHistory { writes, amended }))
    }

    /// Like [`Self::read_key`], for one key or cell.
    pub fn read_target(&self, target: &WriteTarget, first_position: u64) -> Result<TargetHistory> {
        let schema = self.history.get_schema(self.branch, target.version)?;
        let table = get_table(&schema, target.row.table)?;
        let key = self.read_key(target.version, &target.row, first_position)?;
        Ok(key.select_target(table, target.column))
    }
}

impl KeyHistory {
    /// Returns the history of `column` of `table`, or of the key for `None`.
    pub fn select_target(
        self: &Arc<Self>,
        table: &TableSchema,
        column: Option<ColumnId>,
    ) -> TargetHistory {
        let is_sum = column
            .and_then(|column| table.get_column_index(column))
            .is_some_and(|index| table.columns[index].merge_rule == Some(MergeRule::Sum));
        TargetHistory { key: self.clone(), column, is_sum }
    }

    /// Returns the columns that updates write, in order.
    pub fn list_updated_columns(&self) -> Vec<ColumnId> {
        let targets = self.writes.iter().flat_map(DecodedWrite::list_target_columns);
        targets.flatten().sorted().dedup().collect()
    }
}

impl TargetHistory {
    /// Returns whether the target is a `MERGE SUM` cell.
    pub fn is_sum(&self) -> bool {
        self.is_sum
    }

    /// Returns the writes in position order, in effect or not.
    pub fn list_writes(&self) -> impl DoubleEndedIterator<Item = &DecodedWrite> + Clone {
        self.key.writes.iter().filter(|write| write.has_target(self.column))
    }

    /// Returns the amended writes, which can precede [`Self::list_writes`].
    pub fn list_amended(&self) -> impl Iterator<Item = &AmendedWrite> + Clone {
        self.key.amended.iter().filter(|it| it.get_target_column() == self.column)
    }

    /// Returns the amendments of `write`, if it has any.
    pub fn find_amended(&self, write: &DecodedWrite) -> Option<&AmendedWrite> {
        self.list_amended().find(|it| it.target.position == write.stamp.position)
    }

    /// Returns whether `write` is in effect for an author who had the commits that `has_seen` accepts.
    pub fn is_effective(&self, write: &DecodedWrite, has_seen: impl Fn(&Stamp) -> bool) -> bool {
        let is_retracted =
            |it: &AmendedWrite| it.get_status_in_view(&has_seen) == WriteStatus::Retracted;
        has_seen(&write.stamp) && !self.find_amended(write).is_some_and(is_retracted)
    }

    /// Returns the writes that [`Self::is_effective`] accepts, superseded ones too, in position order.
    pub fn list_effective(&self, has_seen: impl Fn(&Stamp) -> bool) -> Vec<&DecodedWrite> {
        self.list_writes().filter(|write| self.is_effective(write, &has_seen)).collect()
    }

    /// Returns those of [`Self::list_effective`] that no other one descends from, newest first.
    pub fn list_newest(&self, has_seen: impl Fn(&Stamp) -> bool) -> Vec<&DecodedWrite> {
        find_heads(self.list_effective(has_seen).into_iter(), |write| &write.stamp)
    }

    /// Returns the commits that write or amend the target, and that no other such commit descends from.
    pub fn list_head_commits(&self) -> Vec<&Stamp> {
        let amending = self.list_amended().flat_map(AmendedWrite::list_commits);
        let mut stamps = Vec::from_iter(self.list_writes().map(|it| &it.stamp).chain(amending));
        stamps.sort_by_key(|stamp| stamp.position);
        stamps.dedup_by_key(|stamp| stamp.position);
        find_heads(stamps.into_iter(), |stamp| stamp)
    }

    /// Returns whether authors disagree on a write. That is so if concurrent amendments differ, or if
    /// one of [`Self::list_head_commits`] had the write with another status. The increments of a
    /// `MERGE SUM` cell do not build on each other, so only the former applies to them.
    pub fn is_disputed(&self) -> bool {
        let mut amended = self.list_amended().peekable();
        let needs_heads = amended.peek().is_some() && !self.is_sum;
        let heads = if needs_heads { self.list_head_commits() } else { Vec::new() };
        amended.any(|write| {
            write.get_status() == WriteStatus::Disputed
                || heads.iter().any(|head| write.is_stale_in_view(|it| head.includes(it)))
        })
    }
}
