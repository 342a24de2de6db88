//! The rules that merge the concurrent writes of one cell. Nothing here reads storage.

use anabranch_table::{Column, ColumnId, MergeRule, Row, TableSchema, Value};
use itertools::Itertools;

use super::amended::AmendedWrite;
use crate::stamp::{Stamp, find_heads};
use crate::{CellChange, Result, RowDelta, RowWrite, WriteKind};

/// One commit's write to one row, decoded.
#[derive(Clone)]
pub(crate) struct DecodedWrite {
    pub stamp: Stamp,
    pub write: RowWrite,
    /// Whether the write is a part of a bulk write.
    pub is_bulk: bool,
    /// Whether this is an insert whose key or values came from a read. Two of them are two rows.
    pub is_computed_insert: bool,
    /// The inserted or deleted row.
    row: Option<Row>,
}

/// A column and its index in the table's rows.
#[derive(Clone, Copy)]
pub(crate) struct ColumnReference<'a> {
    pub column: &'a Column,
    pub index: usize,
}

impl DecodedWrite {
    pub fn new(table: &TableSchema, stamp: Stamp, write: RowWrite, is_bulk: bool) -> Result<Self> {
        let encoded_row = match &write.delta {
            RowDelta::Delete(row) => Some(row),
            _ => write.get_inserted_bytes(),
        };
        let row = encoded_row.map(|row| table.decode_row(&write.key, row)).transpose()?;
        // A write without metadata is of an earlier release, in which read key columns mark a key change.
        let is_computed_insert = matches!(write.delta, RowDelta::Insert(_))
            && write.metadata.is_some()
            && write.relative_columns.iter().any(|id| table.primary_key.contains(id));
        Ok(Self { stamp, write, is_bulk, is_computed_insert, row })
    }

    pub fn is_delete(&self) -> bool {
        matches!(self.write.delta, RowDelta::Delete(_))
    }

    /// Returns whether this is a delete that release 0.1.0 did not make.
    pub fn is_counted_delete(&self) -> bool {
        self.is_delete() && !self.write.kind.is_legacy()
    }

    /// A newer version does not inherit such a write, and judges the writes that it supersedes.
    pub fn is_provisional(&self) -> bool {
        self.write.kind == WriteKind::Provisional
    }

    /// Returns whether the write changes cells. One that replaces the whole row counts as an insert.
    pub fn is_update(&self) -> bool {
        self.row.is_none()
    }

    pub fn is_former_key(&self) -> bool {
        self.write.kind == WriteKind::FormerKey
    }

    /// Returns whether the write takes a row from its key, or brings it to another one.
    pub fn is_key_change(&self) -> bool {
        self.write.kind.is_key_update()
    }

    /// Returns the key from which a key change has brought the row, if that is known.
    pub fn get_former_key(&self) -> Option<&anabranch_table::Key> {
        self.write.original_key.as_ref().filter(|_| self.is_key_change())
    }

    /// Returns whether the row that had this key was deleted or has got another key.
    pub fn is_row_removal(&self) -> bool {
        self.is_counted_delete()
            || self.is_former_key()
            || (!self.is_update() && matches!(self.write.delta, RowDelta::Update(_)))
    }

    /// Returns whether the write creates a row under a key that was free for its author.
    pub fn is_plain_insert(&self) -> bool {
        matches!(self.write.delta, RowDelta::Insert(_)) && !self.is_key_change()
    }

    /// Returns whether a statement has put another row under a key that its author's base had.
    pub fn is_replacing_base_row(&self) -> bool {
        self.get_inserted_row().is_some()
            && (self.write.kind == WriteKind::Edit || self.write.kind.is_reusing_key())
            && self.has_base_row()
    }

    /// Returns what the author has recorded about the parent for the foreign key with `index`.
    pub fn find_observed_parent(&self, index: usize) -> Option<&crate::ObservedParent> {
        self.write
            .metadata
            .as_ref()?
            .parents
            .iter()
            .find(|it| it.foreign_key_index as usize == index)
    }

    /// Returns whether the author had a migrated row underneath the key.
    pub fn has_base_row(&self) -> bool {
        self.write.observed_base.is_some()
    }

    /// Returns whether this is an insert, a delete, a reinsert or a part of a key change.
    pub fn is_structural(&self) -> bool {
        !self.is_update() || self.is_former_key()
    }

    /// Returns whether the write addresses `column`, or the key for `None`.
    pub fn has_target(&self, column: Option<ColumnId>) -> bool {
        match column {
            Some(column) => !self.is_structural() && self.find_cell_change(column).is_some(),
            None => self.is_structural(),
        }
    }

    /// Returns the columns that [`Self::has_target`] accepts.
    pub fn list_target_columns(&self) -> Vec<Option<ColumnId>> {
        if self.is_structural() { vec![None] } else { self.write.delta.list_amendable_parts() }
    }

    pub fn get_inserted_row(&self) -> Option<&Row> {
        self.row.as_ref().filter(|_| !self.is_delete())
    }

    pub fn get_deleted_row(&self) -> Option<&Row> {
        self.row.as_ref().filter(|_| self.is_delete())
    }

    pub fn find_cell_change(&self, column: ColumnId) -> Option<&CellChange> {
        let RowDelta::Update(cells) = &self.write.delta else { return None };
        cells.iter().find(|cell| cell.column == column && self.is_update())
    }

    /// Returns whether the write sets the cell or deletes it with its row.
    pub fn is_writing(&self, column: ColumnId) -> bool {
        !self.is_update() || self.find_cell_change(column).is_some()
    }

    pub fn get_written_value(&self, at: ColumnReference) -> Option<&Value> {
        let inserted = self.get_inserted_row().map(|row| &row[at.index]);
        inserted.or_else(|| self.find_cell_change(at.column.id).map(|cell| &cell.after))
    }

    /// Returns the base cell that the author saw, for a column that it wrote or guarded.
    pub fn get_observed_value(&self, at: ColumnReference) -> Option<&Value> {
        let cells = &self.write.observed_base.as_ref()?.cells;
        let listed = cells.iter().find(|(column, _)| *column == at.column.id);
        (listed.map(|(_, value)| value))
            .or_else(|| self.row.as_ref().map(|row| &row[at.index]))
            .or_else(|| self.find_cell_change(at.column.id).map(|cell| &cell.before))
    }
}

/// A candidate value of one cell.
#[derive(Clone)]
pub(crate) struct Candidate {
    /// `None` for a value that a migration computed.
    pub stamp: Option<Stamp>,
    /// Whether an update wrote the value.
    pub is_update: bool,
    pub is_resolution: bool,
    pub value: Value,
    is_relative: bool,
    /// Whether an insert wrote the value that is equal to each concurrent one, if the guard admits both.
    is_plain_insert: bool,
}

impl Candidate {
    /// Returns the candidate for a base cell that no known write has set.
    pub fn from_computed_value(value: Value) -> Self {
        Self {
            stamp: None,
            is_update: false,
            is_resolution: false,
            value,
            is_relative: true,
            is_plain_insert: false,
        }
    }

    /// Returns whether the value comes from a descendant of the newer `write`: from a resolution.
    pub fn descends_from(&self, write: &DecodedWrite) -> bool {
        self.stamp.as_ref().is_some_and(|stamp| stamp.descends_from(&write.stamp))
    }

    pub fn is_seen_by(&self, write: &DecodedWrite) -> bool {
        self.stamp.as_ref().is_some_and(|stamp| write.stamp.includes(stamp))
    }
}

/// What a cell inherits from the cells of older versions that it is a copy of.
#[derive(Default)]
pub(crate) struct Inherited {
    pub candidates: Vec<Candidate>,
    pub amended: Vec<AmendedWrite>,
}

impl Inherited {
    pub fn is_empty(&self) -> bool {
        self.candidates.is_empty() && self.amended.is_empty()
    }
}

/// The writes to one cell at one version that no other write at that version supersedes.
pub(crate) struct CellHeads<'a> {
    pub at: ColumnReference<'a>,
    pub heads: Vec<&'a DecodedWrite>,
}

impl<'a> CellHeads<'a> {
    pub fn find(writes: &'a [DecodedWrite], at: ColumnReference<'a>) -> Self {
        let cell_writes = writes.iter().filter(|write| write.is_writing(at.column.id));
        Self { at, heads: find_heads(cell_writes, |write| &write.stamp) }
    }

    /// Returns a position below which the heads supersede every write of every version.
    pub fn get_seen_prefix(&self) -> u64 {
        self.heads.iter().map(|head| head.stamp.ancestors.get_prefix()).max().unwrap_or(0)
    }

    /// Returns the values of the heads, and separately the `inherited` ones that they did not see.
    pub fn list_candidates(
        &self,
        mut inherited: Vec<Candidate>,
    ) -> (Vec<Candidate>, Vec<Candidate>) {
        inherited.retain(|candidate| !self.heads.iter().any(|head| candidate.is_seen_by(head)));
        let create_candidate = |head: &&DecodedWrite| {
            Some(Candidate {
                value: head.get_written_value(self.at)?.clone(),
                stamp: Some(head.stamp.clone()),
                is_update: head.is_update(),
                is_resolution: head.write.kind.is_resolution(),
                is_relative: head.write.relative_columns.contains(&self.at.column.id),
                is_plain_insert: !head.is_update()
                    && !head.write.kind.is_resolution()
                    && !head.write.kind.is_legacy(),
            })
        };
        (self.heads.iter().filter_map(create_candidate).collect(), inherited)
    }

    pub fn has_seen(&self, stamp: &Stamp) -> bool {
        self.heads.iter().any(|head| head.stamp.includes(stamp))
    }

    /// Returns whether one of the heads had a base row underneath it.
    pub fn has_observed_row(&self) -> bool {
        self.heads.iter().any(|head| head.write.observed_base.is_some())
    }

    /// Returns whether one of the heads had the `base` cell underneath it.
    pub fn has_observed(&self, base: &Value) -> bool {
        self.heads.iter().any(|head| head.get_observed_value(self.at) == Some(base))
    }

    pub fn find_greatest_value(&self) -> Option<Value> {
        self.heads.iter().filter_map(|head| head.get_written_value(self.at)).max().cloned()
    }

    /// Merges the heads, which the guard has admitted, with the base cell and the older-version writes
    /// that produced it. Returns `None` for a conflict.
    pub fn merge(&self, base: Option<&Value>, inherited: Inherited) -> Option<Value> {
        if self.heads.is_empty() {
            return base.cloned();
        }
        let (mut candidates, unseen) = self.list_candidates(inherited.candidates);
        // An update supersedes the cell of an equal insert too, and of the base row that it becomes.
        let supersedes_inserts =
            self.at.column.merge_rule.is_none() && self.heads.iter().any(|head| head.is_update());
        let is_explained = !unseen.is_empty()
            || inherited.amended.iter().any(|it| it.is_stale_in_view(|it| self.has_seen(it)))
            || (supersedes_inserts && !self.has_observed_row());
        if let Some(base) = base.filter(|base| !is_explained && !self.has_observed(base)) {
            candidates.push(Candidate::from_computed_value(base.clone()));
        }
        candidates.extend(unseen);
        candidates.retain(|candidate| !(supersedes_inserts && candidate.is_plain_insert));
        select_value(&candidates, self.at.column.merge_rule)
    }
}

/// Merges two concurrent `values` that have no commit. Returns `None` for a conflict.
pub(super) fn select_untimed_value(values: [&Value; 2], rule: Option<MergeRule>) -> Option<Value> {
    let create_candidate = |value: &Value| Candidate {
        stamp: None,
        is_update: true,
        is_resolution: false,
        value: value.clone(),
        is_relative: false,
        is_plain_insert: false,
    };
    select_value(&values.map(create_candidate), rule)
}

fn select_value(candidates: &[Candidate], rule: Option<MergeRule>) -> Option<Value> {
    let values = candidates.iter().map(|candidate| &candidate.value);
    let non_null_values = values.clone().filter(|value| **value != Value::Null);
    let selected = match rule {
        Some(MergeRule::Max) => Some(non_null_values.max().unwrap_or(&Value::Null)),
        Some(MergeRule::Min) => Some(non_null_values.min().unwrap_or(&Value::Null)),
        // A computed value has no time, so it merges only by equality.
        Some(MergeRule::Latest) if candidates.iter().all(|c| c.stamp.is_some()) => {
            let get_order = |c: &&Candidate| c.stamp.as_ref().map(|stamp| (stamp.time, stamp.id));
            candidates.iter().max_by_key(get_order).map(|candidate| &candidate.value)
        }
        _ => {
            // One commit can reach a cell through several rows that a migration has collapsed.
            let relative = candidates.iter().filter(|c| c.is_relative);
            let has_one_reader = relative.map(|c| c.stamp.as_ref().map(|s| s.position)).all_equal();
            let first = values.clone().next();
            first.filter(|first| has_one_reader && values.clone().all(|value| value == *first))
        }
    };
    selected.cloned()
}
