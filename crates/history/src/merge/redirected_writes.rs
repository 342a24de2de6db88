//! Finds the writes and references that a concurrent late commit has redirected to another row.
//!
//! Whichever of the two arrives second is refused. An entry records its redirects for that purpose,
//! since a clone that lacks the older version cannot compute them. Like the check of consequences,
//! this decides only whether commits are accepted.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::ops::Range;

use anabranch_table::{
    ColumnId, ForeignKey, Key, RowId, SchemaVersion, TableId, TableSchema, Value,
};
use itertools::Itertools;

use super::amended::WriteStatus;
use super::cell::DecodedWrite;
use super::consequence::is_same_key;
use super::guard::{SourceChange, View};
use super::write_check::WriteCheck;
use crate::base_view::BaseView;
use crate::effect::{Redirect, RedirectScope};
use crate::history::get_table;
use crate::stamp::{Stamp, find_heads};
use crate::{AmendmentKind, Conflict, ConflictKind, Result, WriteTarget};

/// A redirect, and the positions of the entry that made it.
#[derive(Clone, Copy)]
struct PlacedRedirect<'a> {
    redirect: &'a Redirect,
    positions: &'a Range<u64>,
    /// The changes that the entry made to the inputs of migrations, once they have been read.
    input_changes: &'a OnceCell<Vec<SourceChange>>,
}

impl WriteCheck<'_> {
    /// Returns the conflicts of all writes with `redirects`, which the incoming commits make, and
    /// those of the incoming writes with the late commits in the log.
    pub fn find_redirect_conflicts(&self, redirects: &[Redirect]) -> Result<Vec<Conflict>> {
        let mut conflicts = Vec::new();
        let positions = &(self.entry.first_position..self.entry.get_end_position());
        let input_changes = &OnceCell::new();
        // A write to a row that is absent has an existence conflict, but an insert can have taken its key.
        for redirect in
            redirects.iter().filter(|it| it.scope != RedirectScope::Removed || it.key.is_some())
        {
            self.check_redirect(
                PlacedRedirect { redirect, positions, input_changes },
                &mut conflicts,
            )?;
        }
        if let Some(prefix) =
            self.find_unseen_position().into_iter().chain(self.find_restored_position()?).min()
        {
            for (positions, redirects) in
                &self.rows.reader.list_redirects(self.rows.version, prefix)?
            {
                let input_changes = &OnceCell::new();
                for redirect in redirects {
                    self.check_redirect(
                        PlacedRedirect { redirect, positions, input_changes },
                        &mut conflicts,
                    )?;
                }
            }
        }
        self.check_untraced_sources(redirects, &mut conflicts)?;
        Ok(conflicts.into_iter().unique_by(|it| it.rows[0].clone()).collect())
    }

    /// Like [`Self::find_unseen_position`], for the authors of the writes that incoming commits restore.
    fn find_restored_position(&self) -> Result<Option<u64>> {
        let (amendments, mut prefixes) =
            (self.entry.commits.iter().flat_map(|it| &it.commit.amendments), Vec::new());
        for amendment in amendments.filter(|it| {
            it.kind == AmendmentKind::Restore && it.writes.version == self.rows.version
        }) {
            let target = self.rows.reader.find_commit_near(&amendment.target, u64::MAX)?;
            prefixes.extend(target.map(|it| it.ancestors.get_prefix()));
        }
        Ok(prefixes.into_iter().min().filter(|&prefix| prefix < self.rows.older_write_end_position))
    }

    fn check_redirect(&self, placed: PlacedRedirect, conflicts: &mut Vec<Conflict>) -> Result<()> {
        let (redirect, nodes) = (placed.redirect, self.rows.reader.nodes);
        let is_incoming = placed.positions.start >= self.entry.first_position;
        let first_position = match is_incoming {
            true => self.rows.branch.get_first_position(self.rows.version),
            false => self.entry.first_position,
        };
        if redirect.scope >= RedirectScope::Deleted {
            return Ok(());
        }
        let mut check_row = |table: &TableSchema, key: Key, reference: Option<&ForeignKey>| {
            if conflicts.len() < self.max_conflict_count {
                for write in self.list_heads(table, &key, reference, first_position)? {
                    let is_affected = match reference {
                        Some(key) => {
                            (is_incoming && write.stamp.position < self.entry.first_position)
                                || redirect.scope != RedirectScope::References
                                || !has_parent_origins(table, &write, key)
                                || self.may_have_released_lineage(redirect.table)?
                        }
                        None => self.is_affected(table, &write, placed)?,
                    };
                    if is_affected && self.is_concurrent(placed, table, &write)? {
                        conflicts.push(self.create_conflict(
                            table,
                            &write,
                            reference,
                            Some(redirect),
                        )?);
                    }
                }
            }
            Ok(())
        };
        let parent = get_table(&self.head.schema, redirect.table)?;
        let references = self.head.schema.list_references_to(redirect.table);
        let Some(key) = &redirect.key else {
            self.visit_written_keys(parent.id, is_incoming, |key| check_row(parent, key, None))?;
            for (child, reference) in references {
                self.visit_written_keys(child.id, is_incoming, |key| {
                    check_row(child, key, Some(reference))
                })?;
            }
            return Ok(());
        };
        let columns = key.cells.iter().map(|(column, _)| *column).collect_vec();
        if redirect.scope != RedirectScope::References && is_same_key(&columns, &parent.primary_key)
        {
            check_row(parent, key.row.clone(), None)?;
        }
        let row = RowId { table: parent.id, key: key.row.clone() };
        let history = self.rows.get_writes().read_key(self.rows.version, &row, first_position)?;
        let has_key_change = history.list_key_writes().any(|it| it.write.is_former_key());
        for (child, reference) in
            references.filter(|it| is_same_key(&it.1.parent_columns, &columns))
        {
            let find_cell = |column: &ColumnId| key.cells.iter().find(|cell| cell.0 == *column);
            let cells = reference.parent_columns.iter().filter_map(find_cell);
            let values = cells.map(|(_, value)| value.clone()).collect_vec();
            for key in self.head.find_keys(nodes, child, &reference.columns, &values, usize::MAX)? {
                check_row(child, key, Some(reference))?;
            }
            if has_key_change {
                self.visit_written_keys(child.id, is_incoming, |key| {
                    match self.find_base_parent(child, &key, reference)?.as_ref() == Some(&row) {
                        true => check_row(child, key, Some(reference)),
                        false => Ok(()),
                    }
                })?;
            }
        }
        Ok(())
    }

    /// Returns whether a retirement may have released lineage on the path of the rows of `table`, so that
    /// origins no longer tell whether one of them has moved.
    fn may_have_released_lineage(&self, table: TableId) -> Result<bool> {
        let (rows, mut tables) = (self.rows, BTreeSet::from([table]));
        for version in (2..=rows.version.0).rev().map(SchemaVersion) {
            for &table in &tables {
                if rows.is_lineage_released(version, table)? {
                    return Ok(true);
                }
            }
            let plan = rows.history.get_plan(rows.branch, version)?;
            tables = plan.get_data_flow().trace_copied_tables(tables);
        }
        Ok(false)
    }

    /// Returns the newest writes to a row that are made or restored at `first_position` or later, or those
    /// that give it its `reference`.
    pub(super) fn list_heads(
        &self,
        table: &TableSchema,
        key: &Key,
        reference: Option<&ForeignKey>,
        first_position: u64,
    ) -> Result<Vec<DecodedWrite>> {
        let read_writes = |position| {
            self.rows.get_writes().list_live(self.rows.version, table, key, position, |_| true)
        };
        let (mut writes, mut restored) = read_writes(first_position)?;
        restored.retain(|it| {
            it.has_changed_since(first_position) && it.get_status() != WriteStatus::Retracted
        });
        if let Some(position) = restored.iter().map(|it| it.target.position).min() {
            writes = read_writes(position)?.0;
            writes.retain(|write| {
                write.stamp.position >= first_position
                    || restored.iter().any(|it| it.target == write.stamp)
            });
        }
        writes.retain(|write| {
            reference.is_none_or(|key| key.columns.iter().any(|&it| write.is_writing(it)))
        });
        let heads = find_heads(writes.iter(), |write| &write.stamp).into_iter();
        Ok(heads.filter(|write| reference.is_none() || !write.is_delete()).cloned().collect())
    }

    /// Returns whether `redirect`, which is of its own row, concerns `write`.
    fn is_affected(
        &self,
        table: &TableSchema,
        write: &DecodedWrite,
        PlacedRedirect { redirect, positions, .. }: PlacedRedirect,
    ) -> Result<bool> {
        let Some(observed) = &write.write.observed_base else { return Ok(false) };
        if redirect.scope != RedirectScope::Removed {
            return Ok(redirect.scope == RedirectScope::Writes);
        }
        let base = BaseView::new(self.rows.history, self.rows.branch, self.rows.version, table)?;
        // If the removed rows are not listed, a further late commit may have added an equal one.
        let may_have_returned = positions.end < self.rows.older_write_end_position;
        let is_other_row =
            |(_, digest)| redirect.key.is_some() || may_have_returned || digest != observed.digest;
        Ok(base.get_row(&write.write.key)?.is_some_and(is_other_row))
    }

    /// Returns whether the author of `write` lacked a cause of `placed` that still stands, and so did the
    /// branch that has accepted it.
    fn is_concurrent(
        &self,
        placed: PlacedRedirect,
        table: &TableSchema,
        write: &DecodedWrite,
    ) -> Result<bool> {
        let author = &write.stamp;
        if !self.lacks_cause(placed, author, &|it| author.includes(it))? {
            return Ok(false);
        }
        let Some(header) = self.find_accepting_header((table, write))? else { return Ok(true) };
        self.lacks_cause(placed, author, &|it| header.includes(it))
    }

    /// Returns whether a cause of `placed` has another status in `view`, which has the commits of `author`.
    fn lacks_cause(&self, placed: PlacedRedirect, author: &Stamp, view: View) -> Result<bool> {
        if placed.redirect.causes.is_empty() {
            let changes = match placed.input_changes.get() {
                Some(changes) => changes,
                None => {
                    let changes = self.list_input_changes(placed.positions)?;
                    placed.input_changes.get_or_init(|| changes)
                }
            };
            return Ok(self.find_unseen_change(changes.iter(), author, view)?.is_some());
        }
        for (version, row) in &placed.redirect.causes {
            let position = author.ancestors.get_prefix();
            let history = self.rows.get_writes().read_key(*version, row, position)?;
            let mut writes = history.list_key_writes().chain(history.list_cell_writes());
            if writes.any(|it| {
                it.is_effective() != it.is_effective_in(view)
                    && (it.amended.is_some() || placed.positions.contains(&it.get_stamp().position))
            }) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the merged row that the row of `child` with `key`, or else its base row, refers to.
    pub(super) fn find_parent(
        &self,
        child: &TableSchema,
        key: &Key,
        reference: &ForeignKey,
    ) -> Result<Option<RowId>> {
        let nodes = self.rows.reader.nodes;
        let cells = match self.head.get_row(nodes, child.id, key)? {
            Some(cells) => Some(cells),
            None => self.rows.history.get_base_row(
                self.rows.branch,
                self.rows.version,
                &RowId { table: child.id, key: key.clone() },
            )?,
        };
        let Some(cells) = cells else { return Ok(None) };
        let values =
            child.get_column_indexes(&reference.columns).map(|it| cells[it].clone()).collect_vec();
        if values.iter().any(Value::is_null) {
            return Ok(None);
        }
        let parent = get_table(&self.head.schema, reference.parent_table)?;
        let key = self.head.find_keys(nodes, parent, &reference.parent_columns, &values, 1)?.pop();
        Ok(key.map(|key| RowId { table: parent.id, key }))
    }

    /// Like [`Self::find_parent`], with the key that the parent had before the key changes of this version.
    pub(super) fn find_base_parent(
        &self,
        child: &TableSchema,
        key: &Key,
        reference: &ForeignKey,
    ) -> Result<Option<RowId>> {
        self.find_parent(child, key, reference)?
            .map(|row| self.rows.find_first_key(&row))
            .transpose()
    }

    /// Like [`Self::create_key_conflict`], with a late commit as the cause.
    pub(super) fn create_conflict(
        &self,
        table: &TableSchema,
        write: &DecodedWrite,
        reference: Option<&ForeignKey>,
        redirect: Option<&Redirect>,
    ) -> Result<Conflict> {
        self.create_key_conflict(table, write, reference, redirect, "a late commit")
    }

    /// Names the row of `write`, and also the parent if the incoming side has redirected that. The message
    /// ends with `cause`.
    pub(super) fn create_key_conflict(
        &self,
        table: &TableSchema,
        write: &DecodedWrite,
        reference: Option<&ForeignKey>,
        redirect: Option<&Redirect>,
        cause: &str,
    ) -> Result<Conflict> {
        let key = &write.write.key;
        let (mut rows, mut columns) =
            (vec![RowId { table: table.id, key: key.clone() }], Vec::new());
        let mut reason = "was written or deleted, but its key".to_owned();
        if let Some(reference) = reference {
            let parent = get_table(&self.head.schema, reference.parent_table)?;
            columns = table.get_column_names(&reference.columns);
            reason = format!(
                "refers to a row of {} by {}, but that key",
                parent.name,
                columns.join(", ")
            );
            if write.stamp.position < self.entry.first_position {
                rows.extend(match redirect.and_then(|it| it.key.as_ref()) {
                    Some(former) => Some(RowId { table: parent.id, key: former.row.clone() }),
                    None => self.find_parent(table, key, reference)?,
                });
                // The columns of a conflict apply to all of its rows in one table.
                columns.retain(|_| parent.id != table.id);
            }
        }
        let message = format!(
            "row {} of {} {reason} may belong to another row because of {cause}",
            table.format_key(key),
            table.name
        );
        let (version, kind) = (self.rows.version, ConflictKind::UntracedMove);
        let is_cause = |column: &Option<ColumnId>| {
            column.zip(reference).is_none_or(|(column, key)| key.columns.contains(&column))
        };
        let target = WriteTarget::from_key(version, rows[0].clone());
        let causes = write
            .list_target_columns()
            .into_iter()
            .filter(is_cause)
            .map(|it| target.with_column(it))
            .collect();
        Ok(Conflict { version, kind, rows, columns, message, consequences: Vec::new(), causes })
    }
}

/// Returns whether `write` has recorded the origins of its parent, by which the guard follows that row.
fn has_parent_origins(table: &TableSchema, write: &DecodedWrite, reference: &ForeignKey) -> bool {
    let mut parents = write.write.metadata.iter().flat_map(|it| &it.parents);
    parents.any(|it| {
        table.foreign_keys.get(it.foreign_key_index as usize) == Some(reference)
            && !it.origins.is_empty()
    })
}
