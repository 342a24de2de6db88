//! The writes of a commit that resolves conflicts.
//!
//! That commit descends from both sides, so each of its writes supersedes the conflicting ones. A
//! write is recorded even where it leaves the value as it is.

use std::collections::BTreeMap;

use anabranch_sql::ReadColumns;
use anabranch_table::{ColumnId, MergeRule, Row, RowId, SchemaVersion, TableSchema, Value};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::base_view::BaseView;
use crate::changeset::get_column_index;
use crate::history::get_table;
use crate::merge::add_difference;
use crate::record::{list_relative_columns, record_delta};
use crate::{Branch, CellChange, Changeset, History, Result, RowDelta, RowWrite, WriteKind};

/// The writes collected so far, at any versions.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ResolvingWrites {
    writes: BTreeMap<SchemaVersion, BTreeMap<RowId, RowWrite>>,
}

impl ResolvingWrites {
    pub(super) fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    pub(super) fn contains(&self, version: SchemaVersion, row: &RowId) -> bool {
        self.find_delta(version, row).is_some()
    }

    pub(super) fn list_rows(&self) -> impl Iterator<Item = (SchemaVersion, &RowId)> {
        self.writes.iter().flat_map(|(version, rows)| rows.keys().map(|row| (*version, row)))
    }

    pub(super) fn is_updated(&self, version: SchemaVersion, row: &RowId) -> bool {
        matches!(self.find_delta(version, row), Some(RowDelta::Update(_)))
    }

    pub(super) fn find_delta(&self, version: SchemaVersion, row: &RowId) -> Option<&RowDelta> {
        self.writes.get(&version)?.get(row).map(|write| &write.delta)
    }

    /// Removes and returns the write to `row`, if it is an update.
    pub(super) fn take_update(&mut self, version: SchemaVersion, row: &RowId) -> Option<RowWrite> {
        self.take_if(version, row, |write| matches!(write.delta, RowDelta::Update(_)))
    }

    /// Removes and returns the write to `row`, if it is an insert.
    pub(super) fn take_insert(&mut self, version: SchemaVersion, row: &RowId) -> Option<RowWrite> {
        self.take_if(version, row, |write| matches!(write.delta, RowDelta::Insert(_)))
    }

    pub(super) fn is_provisional_delete(&self, version: SchemaVersion, row: &RowId) -> bool {
        self.writes.get(&version).and_then(|writes| writes.get(row)).is_some_and(|write| {
            write.kind == WriteKind::Provisional && matches!(write.delta, RowDelta::Delete(_))
        })
    }

    pub(super) fn mark_provisional(&mut self, version: SchemaVersion, row: &RowId) {
        let write = self.writes.get_mut(&version).and_then(|writes| writes.get_mut(row));
        write.expect("the row has been set").kind = WriteKind::Provisional;
    }

    /// Removes the provisional writes that may rely on a write to `row` at `version`.
    pub(super) fn remove_provisional(&mut self, version: SchemaVersion, row: &RowId) {
        for older in self.writes.range(..=version).map(|(older, _)| *older).collect_vec() {
            self.take_if(older, row, |write| write.kind == WriteKind::Provisional);
        }
    }

    /// Removes the updates that repeat `original`, a write to `row` at `version`.
    pub(super) fn remove_copies(
        &mut self,
        version: SchemaVersion,
        row: &RowId,
        original: &CellChange,
    ) {
        let is_copy = |it: &CellChange| it.column == original.column && it.after == original.after;
        for (_, writes) in self.writes.range_mut(version..) {
            if let Some(RowWrite { delta: RowDelta::Update(cells), relative_columns, .. }) =
                writes.get_mut(row)
                && let Some(index) = cells.iter().position(is_copy)
            {
                cells.remove(index);
                relative_columns.retain(|&id| id != original.column);
                if cells.is_empty() {
                    writes.remove(row);
                }
            }
        }
        self.writes.retain(|_, writes| !writes.is_empty());
    }

    fn take_if(
        &mut self,
        version: SchemaVersion,
        row: &RowId,
        is_taken: impl Fn(&RowWrite) -> bool,
    ) -> Option<RowWrite> {
        let writes =
            self.writes.get_mut(&version).filter(|it| it.get(row).is_some_and(&is_taken))?;
        let write = writes.remove(row);
        self.writes.retain(|_, writes| !writes.is_empty());
        write
    }

    /// Records that `row` of `version` becomes `chosen`. `conflicted` is
    /// [`crate::Conflicted::branch`] of the merge that included the writes so far.
    ///
    /// With `columns`, only those cells of an existing row are written, by index. Otherwise the
    /// whole row is written or deleted.
    pub fn set_row(
        &mut self,
        history: &History,
        conflicted: &Branch,
        version: SchemaVersion,
        row: &RowId,
        chosen: Option<&Row>,
        columns: Option<&[usize]>,
    ) -> Result<()> {
        let earlier = self.writes.get_mut(&version).and_then(|writes| writes.get_mut(row));
        if let Some(RowWrite { delta: RowDelta::Update(cells), .. }) = earlier
            && let head = history.get_head_at(conflicted, version)?
            && let Some(merged) = head.get_row(history.get_nodes(), row.table, &row.key)?
        {
            let table = get_table(&head.schema, row.table)?;
            for cell in cells {
                let index = get_column_index(table, cell.column)?;
                // `merged` includes the earlier difference, and a choice may have changed the rest.
                if table.columns[index].merge_rule == Some(MergeRule::Sum)
                    && columns.is_some_and(|columns| columns.contains(&index))
                    && let Some(before) = add_difference(&merged[index], &cell.after, &cell.before)
                {
                    cell.before = before;
                }
            }
        }
        self.overwrite_row(history, conflicted, version, row, chosen, columns)
    }

    /// Like [`Self::set_row`], but an earlier update of `row` keeps its previous values, so
    /// `conflicted` need not include it.
    pub(super) fn overwrite_row(
        &mut self,
        history: &History,
        conflicted: &Branch,
        version: SchemaVersion,
        row: &RowId,
        chosen: Option<&Row>,
        columns: Option<&[usize]>,
    ) -> Result<()> {
        let head = history.get_head_at(conflicted, version)?;
        let table = get_table(&head.schema, row.table)?;
        let merged = head.get_row(history.get_nodes(), row.table, &row.key)?;
        let writes = self.writes.entry(version).or_default();
        let is_former_key = writes.get(row).is_some_and(|it| it.kind == WriteKind::FormerKey);
        let earlier = writes.remove(row);
        let is_new_row = earlier.as_ref().is_some_and(|write| write.kind == WriteKind::Edit);
        let (earlier, relative_columns) =
            earlier.map(|write| (write.delta, write.relative_columns)).unzip();
        let delta = match (merged, chosen, columns) {
            (Some(merged), Some(chosen), Some(columns)) => {
                create_update(table, earlier, merged, chosen, columns)
            }
            (_, Some(chosen), _) => RowDelta::Insert(table.encode_row(chosen)),
            (merged, None, _) => {
                let get_absent_row =
                    || table.columns.iter().map(|c| c.absent_value.clone()).collect();
                RowDelta::Delete(table.encode_row(&merged.unwrap_or_else(get_absent_row)))
            }
        };
        let base = BaseView::new(history, conflicted, version, table)?;
        let write = RowWrite {
            key: row.key.clone(),
            kind: match delta {
                _ if is_former_key => WriteKind::FormerKey,
                RowDelta::Insert(_) if is_new_row => WriteKind::Edit,
                _ => WriteKind::Resolution,
            },
            relative_columns: list_resolving_reads(
                table,
                &delta,
                &relative_columns.unwrap_or_default(),
            ),
            guarded_columns: Vec::new(),
            original_key: None,
            metadata: None,
            observed_base: base.observe(&row.key, &delta)?,
            delta,
        };
        writes.insert(row.clone(), write);
        Ok(())
    }

    /// Records that the values which [`Self::set_row`] gave `row` depend on its `columns`, so that
    /// they conflict with a concurrent write that also read them.
    pub fn record_reads(
        &mut self,
        version: SchemaVersion,
        table: &TableSchema,
        row: &RowId,
        columns: impl IntoIterator<Item = ColumnId>,
    ) {
        if let Some(write) = self.writes.get_mut(&version).and_then(|writes| writes.get_mut(row)) {
            let columns = write.relative_columns.drain(..).chain(columns).sorted().dedup();
            write.relative_columns =
                list_resolving_reads(table, &write.delta, &columns.collect_vec());
        }
    }

    /// Records the update of `cells` in `row`, which `conflicted` may lack until this resolution's
    /// amendments are merged. Does nothing if the row has a write already.
    pub(super) fn add_update(
        &mut self,
        history: &History,
        conflicted: &Branch,
        version: SchemaVersion,
        row: &RowId,
        cells: Vec<CellChange>,
    ) -> Result<()> {
        if !cells.is_empty() && !self.contains(version, row) {
            let schema = history.get_schema(conflicted, version)?;
            let base = BaseView::new(history, conflicted, version, get_table(&schema, row.table)?)?;
            let write = record_delta(&base, &row.key, RowDelta::Update(cells), &[])?;
            let write = RowWrite { kind: WriteKind::Resolution, ..write };
            self.writes.entry(version).or_default().insert(row.clone(), write);
        }
        Ok(())
    }

    /// Records that the delete of `row` and the insert of `moved` by [`Self::set_row`] update its key.
    pub(super) fn mark_move(
        &mut self,
        version: SchemaVersion,
        table: &TableSchema,
        row: &RowId,
        moved: &RowId,
    ) {
        let Some(writes) = self.writes.get_mut(&version) else { return };
        if writes.contains_key(row) && writes.contains_key(moved) {
            writes.entry(row.clone()).and_modify(|write| write.kind = WriteKind::FormerKey);
            writes.entry(moved.clone()).and_modify(|write| {
                write.kind = WriteKind::KeyUpdate;
                write.relative_columns = table.primary_key.iter().copied().sorted().collect();
                write.relative_columns.push(ReadColumns::FORMER_KEY);
                write.original_key = Some(row.key.clone());
            });
        }
    }

    /// Records that the insert of `row` by [`Self::set_row`] adds a row of its own. It repeats no
    /// write of the two sides, so it merges like any other insert.
    pub fn mark_new_row(&mut self, version: SchemaVersion, row: &RowId) {
        if let Some(write) = self.writes.get_mut(&version).and_then(|writes| writes.get_mut(row)) {
            write.kind = WriteKind::Edit;
        }
    }

    /// Records that statements have updated a primary key from or to the key of `row`, after
    /// [`Self::set_row`] has recorded their changes. `conflicted` is the same as there.
    pub fn record_key_update(
        &mut self,
        history: &History,
        conflicted: &Branch,
        version: SchemaVersion,
        row: &RowId,
    ) -> Result<()> {
        let head = history.get_head_at(conflicted, version)?;
        let table = get_table(&head.schema, row.table)?;
        let merged = head.get_row(history.get_nodes(), row.table, &row.key)?;
        let write = self.writes.get_mut(&version).and_then(|writes| writes.get_mut(row));
        match (write, merged) {
            (Some(write), Some(_)) => write.kind = WriteKind::FormerKey,
            (Some(write), None) => {
                if write.relative_columns.iter().any(|it| table.primary_key.contains(it)) {
                    write.kind = WriteKind::KeyUpdate;
                    write
                        .relative_columns
                        .extend((!write.is_moved_insert()).then_some(ReadColumns::FORMER_KEY));
                }
            }
            (None, Some(cells)) => {
                let (base, delta) = (
                    BaseView::new(history, conflicted, version, table)?,
                    RowDelta::from_equal_row(table, &cells),
                );
                let write = record_delta(&base, &row.key, delta, &[ReadColumns::FORMER_KEY])?;
                self.writes.entry(version).or_default().insert(row.clone(), write);
            }
            (None, None) => {}
        }
        Ok(())
    }

    /// Returns the writes as a commit's changesets.
    pub(super) fn to_changesets(&self) -> Vec<Changeset> {
        self.writes.iter().map(|(&version, rows)| Changeset::from_rows(version, rows)).collect()
    }
}

/// Returns [`RowWrite::relative_columns`] of a resolving write, whose kind cannot mark a replacement.
fn list_resolving_reads(table: &TableSchema, delta: &RowDelta, read: &[ColumnId]) -> Vec<ColumnId> {
    let is_replacement =
        matches!(delta, RowDelta::Update(_)) && read.contains(&ReadColumns::DELETED_PARENT);
    let mut columns = list_relative_columns(table, delta, read);
    columns.extend(is_replacement.then_some(ReadColumns::DELETED_PARENT));
    columns
}

/// Returns one delta for the `earlier` write to the row and the new cells.
fn create_update(
    table: &TableSchema,
    earlier: Option<RowDelta>,
    mut merged: Row,
    chosen: &[Value],
    columns: &[usize],
) -> RowDelta {
    let mut cells = match earlier {
        None => Vec::new(),
        Some(RowDelta::Update(cells)) => cells,
        Some(RowDelta::Insert(_) | RowDelta::Delete(_)) => {
            columns.iter().for_each(|&index| merged[index] = chosen[index].clone());
            return RowDelta::Insert(table.encode_row(&merged));
        }
    };
    for &index in columns.iter().filter(|&&index| !table.is_key_column(index)) {
        let (column, after) = (table.columns[index].id, chosen[index].clone());
        match cells.iter_mut().find(|cell| cell.column == column) {
            Some(cell) => cell.after = after,
            None => cells.push(CellChange { column, before: merged[index].clone(), after }),
        }
    }
    RowDelta::Update(cells)
}
