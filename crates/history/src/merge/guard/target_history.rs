//! The writes to one key or cell with their amendments, and which of them are in effect in a view.

use std::sync::Arc;

use anabranch_table::{ColumnId, MergeRule, RowId, SchemaVersion, TableSchema};
use itertools::Itertools;

use super::violation::Witness;
use crate::history::get_table;
use crate::merge::amended::{AmendedWrite, WriteStatus, list_amended_writes};
use crate::merge::cell::{ColumnReference, DecodedWrite};
use crate::merge::writes::WriteReader;
use crate::stamp::{Stamp, find_heads};
use crate::timeline::WriteFilter;
use crate::{Result, WriteTarget};

/// The writes to one key and to its cells at one version, from some position on.
#[derive(Default)]
pub(crate) struct KeyHistory {
    /// In position order, in effect or not.
    pub writes: Vec<DecodedWrite>,
    /// In the order of their positions and columns. A target can precede `writes`.
    pub amended: Vec<AmendedWrite>,
}

/// One commit's write to one key or cell.
#[derive(Clone, Copy)]
pub(crate) struct TargetWrite<'a> {
    pub write: &'a DecodedWrite,
    /// The updated column, or `None` for the key.
    pub column: Option<ColumnId>,
    pub amended: Option<&'a AmendedWrite>,
}

impl<'a> TargetWrite<'a> {
    pub fn get_stamp(&self) -> &'a Stamp {
        &self.write.stamp
    }

    /// Returns whether the write is in effect after the merge.
    pub fn is_effective(&self) -> bool {
        self.is_effective_in(|_| true)
    }

    /// Returns whether the write is in effect in the state that the commit `author` produced.
    pub fn is_effective_for(&self, author: &Stamp) -> bool {
        self.is_effective_in(|stamp| author.includes(stamp))
    }

    /// Returns whether the write is in effect for an author who had the commits that `has_seen` accepts.
    pub fn is_effective_in(&self, has_seen: impl Fn(&Stamp) -> bool) -> bool {
        Witness::from(*self).get_status(has_seen) != WriteStatus::Retracted
    }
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
        let filter = WriteFilter::from_position(first_position);
        self.select_key(version, row, filter).map(Arc::new)
    }

    /// Like [`Self::read_key`], but a large value that an update has superseded may read as NULL.
    pub(super) fn read_key_for_guard(
        &self,
        key: &WriteTarget,
        first_position: u64,
    ) -> Result<KeyHistory> {
        let filter = WriteFilter::from_position(first_position);
        self.select_key(
            key.version,
            &key.row,
            WriteFilter { drops_superseded_values: true, ..filter },
        )
    }

    fn select_key(
        &self,
        version: SchemaVersion,
        row: &RowId,
        filter: WriteFilter,
    ) -> Result<KeyHistory> {
        let schema = self.history.get_schema(self.branch, version)?;
        let table = get_table(&schema, row.table)?;
        let read_amended =
            |position| list_amended_writes(self.reader, version, table, &row.key, position);
        let mut amended = read_amended(filter.first_position)?;
        let targets = amended.iter().map(|it| it.target.position);
        let first_position = targets.fold(filter.first_position, u64::min);
        if first_position < filter.first_position {
            amended = read_amended(first_position)?;
        }
        let writes =
            self.select_all(version, table, &row.key, WriteFilter { first_position, ..filter })?;
        Ok(KeyHistory { writes, amended })
    }

    /// Returns whether an insert of `row` that `has_seen` rejects has replaced a different one that it accepts.
    /// Earlier releases joined such inserts, and resolved each cell by an update.
    pub(super) fn has_replacing_insert(
        &self,
        version: SchemaVersion,
        row: &RowId,
        has_seen: impl Fn(&Stamp) -> bool,
    ) -> Result<bool> {
        let schema = self.history.get_schema(self.branch, version)?;
        let table = get_table(&schema, row.table)?;
        let history = self.read_key(version, row, self.branch.get_first_position(version))?;
        let inserts = history.select_target(table, None);
        let (seen, unseen): (Vec<_>, Vec<_>) =
            inserts.list_newest(|_| true).into_iter().partition(|it| has_seen(&it.stamp));
        let columns = table.columns.iter().enumerate().filter(|(_, it)| it.merge_rule.is_none());
        let columns = columns.map(|(index, column)| ColumnReference { column, index });
        Ok(itertools::iproduct!(seen, unseen, columns).any(|(seen, unseen, at)| {
            let (value, cell) =
                (seen.get_written_value(at), history.select_target(table, Some(at.column.id)));
            let has_both = |it: &Stamp| it.includes(&seen.stamp) && it.includes(&unseen.stamp);
            unseen.get_written_value(at) != value
                && (cell.list_effective(|_| true).into_iter().find(|it| has_both(&it.stamp)))
                    .is_some_and(|update| update.get_written_value(at) != value)
        }))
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

    /// Returns the inserts, deletes, reinserts and key changes, in effect or not.
    pub fn list_key_writes(&self) -> impl Iterator<Item = TargetWrite<'_>> {
        self.writes.iter().filter(|it| it.is_structural()).map(|it| self.get_write(it, None))
    }

    /// Returns those of [`Self::list_key_writes`] in effect that no other one descends from, newest first.
    pub fn list_newest_key_writes(&self) -> Vec<TargetWrite<'_>> {
        let writes = self.list_key_writes().filter(TargetWrite::is_effective).collect_vec();
        find_heads(writes.iter(), |it| it.get_stamp()).into_iter().copied().collect()
    }

    /// Returns each cell of each update, in effect or not.
    pub fn list_cell_writes(&self) -> impl Iterator<Item = TargetWrite<'_>> {
        self.writes.iter().filter(|it| !it.is_structural()).flat_map(|it| self.split_write(it))
    }

    /// Returns the parts of `write` that address one target each.
    pub fn split_write<'a>(
        &'a self,
        write: &'a DecodedWrite,
    ) -> impl Iterator<Item = TargetWrite<'a>> {
        write.list_target_columns().into_iter().map(move |column| self.get_write(write, column))
    }

    fn get_write<'a>(
        &'a self,
        write: &'a DecodedWrite,
        column: Option<ColumnId>,
    ) -> TargetWrite<'a> {
        TargetWrite { write, column, amended: self.find_amended(&write.stamp, column) }
    }

    fn find_amended(&self, commit: &Stamp, column: Option<ColumnId>) -> Option<&AmendedWrite> {
        let start = self.amended.partition_point(|it| it.target.position < commit.position);
        let mut own =
            self.amended[start..].iter().take_while(|it| it.target.position == commit.position);
        own.find(|it| it.get_target_column() == column)
    }

    fn list_amended(
        &self,
        column: Option<ColumnId>,
    ) -> impl Iterator<Item = &AmendedWrite> + Clone {
        self.amended.iter().filter(move |it| it.get_target_column() == column)
    }

    /// Returns the commits that write or amend a target, and that no other such commit descends from.
    fn list_head_commits(&self, column: Option<ColumnId>) -> Vec<&Stamp> {
        let writing = self.writes.iter().filter(|it| it.has_target(column)).map(|it| &it.stamp);
        let amending = self.list_amended(column).flat_map(AmendedWrite::list_commits);
        let mut stamps = Vec::from_iter(writing.chain(amending));
        stamps.sort_by_key(|stamp| stamp.position);
        stamps.dedup_by_key(|stamp| stamp.position);
        find_heads(stamps.into_iter(), |stamp| stamp)
    }

    /// Returns the writes to one target on which authors disagree, each with one of those authors.
    pub(super) fn list_disputes(
        &self,
        column: Option<ColumnId>,
        is_sum: bool,
    ) -> Vec<(&AmendedWrite, &Stamp)> {
        let needs_heads = !is_sum && self.list_amended(column).next().is_some();
        let heads = if needs_heads { self.list_head_commits(column) } else { Vec::new() };
        let mut disputes = Vec::new();
        for write in self.list_amended(column) {
            if write.get_status() == WriteStatus::Disputed {
                disputes.push((write, &write.target));
            }
            let stale = heads.iter().filter(|head| write.is_stale_in_view(|it| head.includes(it)));
            disputes.extend(stale.map(|head| (write, *head)));
        }
        disputes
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
        self.key.list_amended(self.column)
    }

    /// Returns the amendments of `write`, if it has any.
    pub fn find_amended(&self, write: &DecodedWrite) -> Option<&AmendedWrite> {
        self.key.find_amended(&write.stamp, self.column)
    }

    /// Returns whether `write` is in effect for an author who had the commits that `has_seen` accepts.
    pub fn is_effective(&self, write: &DecodedWrite, has_seen: impl Fn(&Stamp) -> bool) -> bool {
        self.key.get_write(write, self.column).is_effective_in(has_seen)
    }

    /// Returns the writes that [`Self::is_effective`] accepts, superseded ones too, in position order.
    pub fn list_effective(&self, has_seen: impl Fn(&Stamp) -> bool) -> Vec<&DecodedWrite> {
        self.list_writes().filter(|write| self.is_effective(write, &has_seen)).collect()
    }

    /// Returns those of [`Self::list_effective`] that no other one descends from, newest first.
    pub fn list_newest(&self, has_seen: impl Fn(&Stamp) -> bool) -> Vec<&DecodedWrite> {
        find_heads(self.list_effective(has_seen).into_iter(), |write| &write.stamp)
    }

    /// Returns whether authors disagree on a write. That is so if concurrent amendments differ, or if
    /// a newest commit of the target had the write with another status. The increments of a
    /// `MERGE SUM` cell do not build on each other, so only the former applies to them.
    pub fn is_disputed(&self) -> bool {
        !self.key.list_disputes(self.column, self.is_sum).is_empty()
    }
}
