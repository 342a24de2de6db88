//! Follows a row that one commit had to the merged rows, through key updates and migrations.

use std::cell::RefCell;
use std::collections::BTreeMap;

use anabranch_table::{ColumnId, Key, RowId, SchemaVersion};

use super::Reference;
use crate::history::get_table;
use crate::merge::{
    AmendedWrite, DecodedWrite, WriteReader, WriteStatus, list_amended_writes, visit_entries,
};
use crate::stamp::Stamp;
use crate::timeline::WriteFilter;
use crate::{CommitId, Result};

/// What has become of the row that a reference meant.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ParentState {
    /// It exists. If it has another key, the reference is a conflict.
    Present,
    Absent,
    /// The reference would lead to another row.
    Replaced,
}

/// The state of a parent, and each key that it has had.
type Trace = (ParentState, Vec<RowId>);

/// The key that each key update gave to a row, by the position of its commit.
type NewKeys = BTreeMap<(u64, SchemaVersion, RowId), Key>;

pub(super) struct RowTracer<'a> {
    writes: WriteReader<'a>,
    traces: RefCell<BTreeMap<(u64, SchemaVersion, Reference), Trace>>,
    /// A position, and the key updates from there on.
    new_keys: RefCell<(u64, NewKeys)>,
}

impl<'a> RowTracer<'a> {
    pub fn new(writes: WriteReader<'a>) -> Self {
        Self { writes, traces: RefCell::default(), new_keys: (u64::MAX, NewKeys::new()).into() }
    }

    /// Returns the writes to `row` that `author` lacked or that were amended since, retracted or not.
    fn list_writes(
        &self,
        author: &Stamp,
        version: SchemaVersion,
        row: &RowId,
    ) -> Result<(Vec<DecodedWrite>, Vec<AmendedWrite>)> {
        let schema = self.writes.history.get_schema(self.writes.branch, version)?;
        let (table, prefix) = (get_table(&schema, row.table)?, author.ancestors.get_prefix());
        let amended = list_amended_writes(self.writes.reader, version, table, &row.key, prefix)?;
        let position = amended.iter().map(|it| it.target.position).fold(prefix, u64::min);
        let filter =
            WriteFilter { drops_superseded_values: true, ..WriteFilter::from_position(position) };
        Ok((self.writes.select_all(version, table, &row.key, filter)?, amended))
    }

    /// Returns the commit `id` if its delete of `row` was in effect for `author`, and is retracted now.
    pub fn find_undone_delete(
        &self,
        version: SchemaVersion,
        row: &RowId,
        id: CommitId,
        author: &Stamp,
    ) -> Result<Option<Stamp>> {
        let (writes, amended) = self.list_writes(author, version, row)?;
        let is_undone = |it: &AmendedWrite| {
            (it.target.id, it.get_status()) == (id, WriteStatus::Retracted)
                && it.is_stale_in_view(|stamp| author.includes(stamp))
        };
        let delete =
            writes.into_iter().find(|it| it.stamp.id == id && !it.write.kind.is_key_update());
        Ok(delete.filter(|_| amended.iter().any(is_undone)).map(|it| it.stamp))
    }

    /// Returns whether the write of `commit` to `columns` of `row`, or to all of them, is in effect and
    /// supersedes every other one but a concurrent cascade.
    pub fn is_last_write(
        &self,
        commit: &Stamp,
        version: SchemaVersion,
        row: &RowId,
        columns: Option<&[ColumnId]>,
    ) -> Result<bool> {
        let (WriteReader { history, branch, .. }, mut is_live) = (self.writes, false);
        let (mut next, prefix) = (Some((version, row.clone())), commit.ancestors.get_prefix());
        while let Some((version, row)) = next {
            let schema = history.get_schema(branch, version)?;
            let table = get_table(&schema, row.table)?;
            let (mut live, _) =
                self.writes.list_live_with_newest_values(version, table, &row.key, prefix)?;
            live.retain(|it| {
                it.is_former_key()
                    || columns.is_none_or(|all| all.iter().any(|&id| it.is_writing(id)))
            });
            let is_equal_cascade = |it: &DecodedWrite| {
                columns.is_none() && it.write.is_cascaded() && !it.stamp.includes(commit)
            };
            is_live |= live.iter().any(|it| it.stamp.id == commit.id);
            if !is_live || !live.iter().all(|it| commit.includes(&it.stamp) || is_equal_cascade(it))
            {
                return Ok(false);
            }
            next = self.find_migrated_row(version, row)?;
        }
        Ok(true)
    }

    /// Returns the next version, and the row that its migration makes of `row`.
    fn find_migrated_row(
        &self,
        version: SchemaVersion,
        row: RowId,
    ) -> Result<Option<(SchemaVersion, RowId)>> {
        let (WriteReader { history, branch, .. }, next) =
            (self.writes, SchemaVersion(version.0 + 1));
        if next > branch.get_version() {
            return Ok(None);
        }
        let record = history.get_record(branch, next)?;
        let mut targets = if record.lineage_map.is_identity(row.table) {
            vec![row]
        } else if let Some((plan, run)) = history.find_current_run(branch, next)? {
            plan.get_passage(history.get_context(), run)?.find_targets(&row)?
        } else {
            branch.require_held_unless_retired(version)?;
            Vec::new()
        };
        targets.retain(|it| record.schema.get_table(it.table).is_some());
        Ok(targets.pop().map(|target| (next, target)))
    }

    /// Follows the row that had `reference` at `version` before the commit `author`.
    pub fn trace_parent(
        &self,
        author: &Stamp,
        version: SchemaVersion,
        reference: &Reference,
    ) -> Result<Trace> {
        let identity = (author.position, version, reference.clone());
        if let Some(trace) = self.traces.borrow().get(&identity) {
            return Ok(trace.clone());
        }
        let (WriteReader { history, branch, reader }, (id, columns, values)) =
            (self.writes, reference);
        let (head, mut rows) = (history.get_head_at(branch, version)?, Vec::new());
        let table = get_table(&head.schema, *id)?;
        let find_value = |id| Some(values[columns.iter().position(|it| it == id)?].clone());
        let primary_key: Option<Vec<_>> = table.primary_key.iter().map(find_value).collect();
        let state = match primary_key.map(|values| Key::from_values(&values)) {
            Some(key) => self.trace_key(author, version, RowId { table: *id, key }, &mut rows)?,
            None => match head.find_keys(reader.nodes, table, columns, values, 1)?.pop() {
                Some(key) => self.trace_value(
                    author,
                    version,
                    RowId { table: *id, key },
                    columns,
                    &mut rows,
                )?,
                None => ParentState::Absent,
            },
        };
        self.traces.borrow_mut().insert(identity, (state, rows.clone()));
        Ok((state, rows))
    }

    /// Returns the state of the parent whose UNIQUE value in `columns` the row `holder` has now.
    fn trace_value(
        &self,
        author: &Stamp,
        version: SchemaVersion,
        holder: RowId,
        columns: &[ColumnId],
        rows: &mut Vec<RowId>,
    ) -> Result<ParentState> {
        let (mut next, prefix) = (Some((version, holder)), author.ancestors.get_prefix());
        while let Some((version, row)) = next {
            let schema = self.writes.history.get_schema(self.writes.branch, version)?;
            let table = get_table(&schema, row.table)?;
            let (live, _) =
                self.writes.list_live_with_newest_values(version, table, &row.key, prefix)?;
            let mut unseen = live.iter().filter(|it| !author.descends_from(&it.stamp));
            if unseen.any(|it| it.is_former_key() || columns.iter().any(|&id| it.is_writing(id))) {
                return Ok(ParentState::Replaced);
            }
            rows.push(row.clone());
            next = self.find_migrated_row(version, row)?;
        }
        Ok(ParentState::Present)
    }

    /// Returns the state of the parent that was `row` for `author`, and adds its keys to `rows`.
    fn trace_key(
        &self,
        author: &Stamp,
        version: SchemaVersion,
        row: RowId,
        rows: &mut Vec<RowId>,
    ) -> Result<ParentState> {
        let (WriteReader { history, branch, reader }, mut next) =
            (self.writes, Some((version, row)));
        while let Some((version, row)) = next {
            let head = history.get_head_at(branch, version)?;
            let has_row =
                |it: &RowId| head.get_row(reader.nodes, it.table, &it.key).map(|it| it.is_some());
            let current = self.follow_key_updates(author, version, row.clone(), rows)?;
            next = match current {
                _ if current.as_ref() != Some(&row) && has_row(&row)? => {
                    return Ok(ParentState::Replaced);
                }
                Some(current) if has_row(&current)? => self.find_migrated_row(version, current)?,
                _ => return Ok(ParentState::Absent),
            };
        }
        Ok(ParentState::Present)
    }

    /// Returns the key that `row` of `author` has after the writes of `version`, unless they delete it.
    fn follow_key_updates(
        &self,
        author: &Stamp,
        version: SchemaVersion,
        mut row: RowId,
        rows: &mut Vec<RowId>,
    ) -> Result<Option<RowId>> {
        // The row has its key just before `commit`, or just after it once it `has_moved`.
        let (mut commit, mut has_moved) = (author.clone(), false);
        loop {
            rows.push(row.clone());
            let (writes, amended) = self.list_writes(&commit, version, &row)?;
            let is_live = |write: &DecodedWrite, has_seen: &dyn Fn(&Stamp) -> bool| {
                let mut parts = amended.iter().filter(|it| it.target.id == write.stamp.id);
                has_seen(&write.stamp)
                    && parts.all(|it| it.get_status_in_view(has_seen) != WriteStatus::Retracted)
            };
            let was_live = |write: &DecodedWrite| match has_moved {
                true => commit.includes(&write.stamp),
                false => is_live(write, &|stamp| commit.descends_from(stamp)),
            };
            let changes = writes.iter().filter(|it| {
                !it.is_provisional()
                    && (!it.is_update() || it.is_former_key() || it.write.is_replacement())
            });
            let arrival = changes.clone().rfind(|it| was_live(it));
            if let Some(undone) = arrival.filter(|it| !is_live(it, &|_| true)) {
                let Some(key) = &undone.write.original_key.clone().filter(|_| !has_moved) else {
                    return Ok(None);
                };
                (row.key, commit) = (key.clone(), undone.stamp.clone());
                continue;
            }
            let mut removals = changes.filter(|it| it.get_inserted_row().is_none());
            let Some(removal) = removals.find(|it| !was_live(it) && is_live(it, &|_| true)) else {
                return Ok(Some(row));
            };
            if !removal.is_former_key() || (has_moved && removal.stamp.position <= commit.position)
            {
                return Ok(None);
            }
            let Some(key) = self.find_new_key(&removal.stamp, version, &row)? else {
                return Ok(None);
            };
            (row.key, commit, has_moved) = (key, removal.stamp.clone(), true);
        }
    }

    /// Returns the key that `commit` gave to `row`, if it records that.
    fn find_new_key(
        &self,
        commit: &Stamp,
        version: SchemaVersion,
        row: &RowId,
    ) -> Result<Option<Key>> {
        let (WriteReader { branch, reader, .. }, (position, keys)) =
            (self.writes, &mut *self.new_keys.borrow_mut());
        if commit.position < *position {
            *position = commit.position;
            visit_entries(reader.nodes, branch, commit.position, |entry| {
                for (stamp, commit) in entry.list_stamped_commits() {
                    for changeset in &commit.changesets {
                        keys.extend(changeset.list_row_writes().filter_map(|(row, write)| {
                            let original =
                                RowId { table: row.table, key: write.original_key.clone()? };
                            Some(((stamp.position, changeset.version, original), row.key))
                        }));
                    }
                }
            })?;
        }
        Ok(keys.get(&(commit.position, version, row.clone())).cloned())
    }
}
