//! Rule 5 for the writes to one reference that have no cell conflict.
//!
//! A reference is one value, so its merged columns must be those that one author had. Writes to different
//! columns, a discarded write to one column, and merge rules could each lead to a parent that nobody meant.
//! Under a merge rule, a foreign key action could also overwrite an assignment, although it only follows the
//! former parent.

use std::collections::BTreeMap;

use anabranch_table::{Column, ColumnId, Key, MergeRule, Row, TableSchema, Value};
use itertools::Itertools;

use super::ReferenceCheck;
use crate::base_view::BaseView;
use crate::merge::guard::path::{Cells, PathReader, PathWrite, View};
use crate::merge::guard::window::find_least_prefix;
use crate::stamp::{Stamp, find_heads};
use crate::{Conflict, ConflictKind, Result, WriteTarget};

/// The value that an update or an insert gives to one column of a reference.
struct ColumnWrite<'a> {
    write: &'a PathWrite,
    /// The column of the merged version.
    column: ColumnId,
    value: &'a Value,
}

impl ColumnWrite<'_> {
    fn is_effective(&self) -> bool {
        self.write.is_effective(&|_| true)
    }
}

impl ReferenceCheck<'_> {
    pub(super) fn check_concurrent_updates(&mut self) -> Result<()> {
        let Self { check, keys, child, foreign_key, .. } = *self;
        if !self.can_merge_writes() {
            return Ok(());
        }
        let has_rule = self.has_merge_rule();
        let mut check_child = |key: &Key| {
            if self.conflicts.len() >= self.max_conflict_count {
                return Ok(());
            }
            let cells = self.create_cells(child.id, key, &foreign_key.columns);
            let Some(causes) = self.find_mixed_writes(&cells)? else { return Ok(()) };
            let columns = child.get_column_names(&cells.columns);
            let reason = format!("has concurrent writes to its reference ({})", columns.join(", "));
            let conflict = check.rows.create_conflict(
                child,
                ConflictKind::ReusedKey,
                vec![cells.row],
                columns,
                &reason,
            );
            self.conflicts.insert(key.clone(), Conflict { causes, ..conflict });
            Ok(())
        };
        // Inserts of one key are equal in the columns without a rule.
        match has_rule {
            true => keys.visit_written(child, &foreign_key.columns, &mut check_child)?,
            false => keys.visit_updated(child, &foreign_key.columns, &mut check_child)?,
        }
        keys.visit_logged(child, &foreign_key.columns, &mut check_child)?;
        keys.visit_migrated(child.id, &mut check_child)
    }

    /// Returns the referring columns that an update can write.
    fn list_updatable_columns(&self) -> impl Iterator<Item = &Column> {
        let indexes = self.child.get_column_indexes(&self.foreign_key.columns);
        indexes.filter(|&it| !self.child.is_key_column(it)).map(|it| &self.child.columns[it])
    }

    fn has_merge_rule(&self) -> bool {
        self.list_updatable_columns().any(|it| it.merge_rule.is_some())
    }

    /// Returns whether concurrent writes to the reference can differ without a cell conflict.
    pub(super) fn can_merge_writes(&self) -> bool {
        self.list_updatable_columns().count() > 1 || self.has_merge_rule()
    }

    /// If no author meant the merged reference `cells`, returns [`Conflict::causes`].
    pub(super) fn find_mixed_writes(&self, cells: &Cells) -> Result<Option<Vec<WriteTarget>>> {
        let (nodes, table) = (self.check.rows.reader.nodes, self.child);
        let Some(row) = &self.check.head.get_row(nodes, table.id, &cells.row.key)? else {
            return Ok(None);
        };
        let may_have_actions =
            self.table_changes.is_some_and(|it| it.has_deletes || it.has_key_changes_or_amendments);
        let path_writes = self.list_present_writes(cells, self.has_merge_rule())?;
        let writes = self.split_writes(cells, &path_writes)?;
        let merged = MergedReference { table, row, writes, may_have_actions };
        if (merged.has_author() && !self.may_lack_retired_write(cells, &merged.writes)?)
            || !self.has_incoming_change(self.read_incoming().list_writes(cells)?)
            || self.is_accepted(self.paths, cells, &path_writes)?
        {
            return Ok(None);
        }
        // A choice discards an update rather than the row.
        let writes = merged.writes.iter().rev().sorted_by_key(|it| it.write.is_insert);
        Ok(Some(writes.map(|it| it.write.target.clone()).unique().collect()))
    }

    /// Returns whether each author of `writes` may have had other values in the remaining columns of the
    /// reference `cells`, because of a write that only released lineage would lead to.
    fn may_lack_retired_write(&self, cells: &Cells, writes: &[ColumnWrite]) -> Result<bool> {
        let rows = self.check.rows;
        if rows.branch.first_live_version.0 <= 1 || !self.paths.may_lack_older_writes() {
            return Ok(false);
        }
        let writes = writes.iter().filter(|it| it.is_effective());
        let columns = self.list_updatable_columns().map(|it| it.id);
        let columns = columns.filter(|&id| writes.clone().all(|it| it.column != id)).collect_vec();
        if columns.is_empty() || writes.clone().next().is_none() {
            return Ok(false);
        }
        let base = BaseView::new(rows.history, rows.branch, cells.version, self.child)?;
        let Some((_, digest)) = base.get_row(&cells.row.key)? else { return Ok(false) };
        let history =
            rows.get_writes().read_key(cells.version, &cells.row, self.paths.first_position)?;
        let unwritten = Cells { columns, ..cells.clone() };
        for author in writes.map(|it| &it.write.stamp).dedup() {
            let own_writes = history.writes.iter().filter(|it| it.stamp == *author);
            let mut seen_bases = own_writes.filter_map(|it| it.write.observed_base.as_ref());
            if seen_bases.any(|it| it.digest == digest)
                || !self.paths.may_lack_released_source(&unwritten, &|it| author.includes(it))?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns the updates of the row that has the key of `cells`, in effect or not, in position order. With
    /// `includes_inserts`, it also returns the inserts that have made that row.
    fn list_present_writes(&self, cells: &Cells, includes_inserts: bool) -> Result<Vec<PathWrite>> {
        let mut writes = self.paths.list_writes(cells)?;
        let inserts = writes.iter().filter(|it| includes_inserts && it.is_insert);
        let first_position = find_least_prefix(inserts.map(|it| &it.stamp), u64::MAX);
        if first_position < self.paths.first_position {
            writes = PathReader { first_position, ..self.paths }.list_writes(cells)?;
        }
        let key_writes = writes.iter().filter(|it| it.target.column.is_none());
        let key_writes = key_writes.filter(|it| it.is_effective(&|_| true));
        let key_stamps = key_writes.map(|it| it.stamp.clone()).collect_vec();
        writes.retain(|write| {
            let is_joined = includes_inserts && write.is_insert && write.is_effective(&|_| true);
            (write.target.column.is_some() || is_joined)
                && !key_stamps.iter().any(|it| it.descends_from(&write.stamp))
        });
        writes.sort_by_key(|write| write.stamp.position);
        Ok(writes)
    }

    /// Returns what `writes` give to the columns of the reference `cells`. Their other cells are the inputs
    /// of a converted key.
    fn split_writes<'w>(
        &self,
        cells: &Cells,
        writes: &'w [PathWrite],
    ) -> Result<Vec<ColumnWrite<'w>>> {
        let key = WriteTarget::from_key(cells.version, cells.row.clone());
        let has_older_write = writes.iter().any(|it| it.target.version < cells.version);
        let mut columns = BTreeMap::new();
        for &column in cells.columns.iter().filter(|it| !self.child.primary_key.contains(it)) {
            columns.insert(key.with_column(Some(column)), column);
            if has_older_write {
                let older = self.check.rows.list_older_cells(&key, column)?;
                columns.extend(older.into_iter().map(|cell| (cell, column)));
            }
        }
        let mut split = Vec::new();
        for write in writes {
            let inserted = write.inserted_cells.iter().map(|(column, value)| (*column, value));
            for (column, value) in inserted.chain(write.target.column.zip(write.value.as_ref())) {
                let Some(&column) = columns.get(&write.target.with_column(Some(column))) else {
                    continue;
                };
                let has_rule =
                    self.child.get_column(column).is_some_and(|it| it.merge_rule.is_some());
                if has_rule || !write.is_insert {
                    split.push(ColumnWrite { write, column, value });
                }
            }
        }
        Ok(split)
    }
}

/// One reference of the merged `row`, and the writes to it in position order.
struct MergedReference<'a> {
    table: &'a TableSchema,
    row: &'a Row,
    writes: Vec<ColumnWrite<'a>>,
    /// Whether an update without a recorded operation can be an action.
    may_have_actions: bool,
}

impl MergedReference<'_> {
    /// Returns whether one of the newest writes in effect meant the reference, or there is none.
    fn has_author(&self) -> bool {
        let effective = self.writes.iter().filter(|it| it.is_effective()).map(|it| &it.write.stamp);
        let heads = find_heads(effective.dedup().collect_vec().into_iter(), |stamp| stamp);
        let columns = self.writes.iter().map(|it| it.column).unique();
        let columns = columns.filter_map(|id| self.table.get_column(id)).collect_vec();
        heads.is_empty()
            || heads.iter().any(|author| columns.iter().all(|it| self.is_meant_by(author, it)))
    }

    fn has_merged_value(&self, write: &ColumnWrite) -> bool {
        self.table.get_column_index(write.column).is_some_and(|it| *write.value == self.row[it])
    }

    /// Returns whether `column` has the value that it had after the commit `author`.
    fn is_meant_by(&self, author: &Stamp, column: &Column) -> bool {
        let view: View = &|stamp| author.includes(stamp);
        let writes = self.writes.iter().filter(|it| it.column == column.id);
        let seen = writes.clone().filter(|it| it.write.is_effective(view));
        let own = self.writes.iter().filter(|it| it.write.stamp == *author && it.is_effective());
        let own_write = own.clone().find(|it| it.column == column.id);
        let mut differing = writes.clone().filter(|it| it.write.differs_in(view));
        if column.merge_rule == Some(MergeRule::Sum) {
            return differing.next().is_none()
                || own_write.is_some_and(|it| self.has_merged_value(it));
        }
        // A migration may have converted the values of an older version.
        let winner = own_write.filter(|it| {
            self.has_merged_value(it)
                || !writes.clone().any(|other| other.is_effective() && self.has_merged_value(other))
        });
        let is_action = own
            .clone()
            .any(|it| !it.write.is_insert && it.write.is_linked.unwrap_or(self.may_have_actions));
        let has_no_parent = own.clone().any(|it| it.value.is_null() && self.has_merged_value(it));
        differing.all(|other| {
            if !other.is_effective() {
                return has_no_parent
                    || self.has_merged_value(other)
                    || seen.clone().any(|it| it.write.stamp.descends_from(&other.write.stamp));
            }
            let is_equal_insert = other.write.is_insert
                && seen.clone().any(|it| it.write.is_insert && it.value == other.value);
            match (winner, own_write) {
                (Some(own), _) => {
                    !is_action
                        || is_equal_insert
                        || other.write.is_linked == Some(true)
                        || own.value == other.value
                }
                (None, Some(_)) => false,
                (None, None) => {
                    is_equal_insert || (other.write.is_insert && !self.has_merged_value(other))
                }
            }
        })
    }
}
