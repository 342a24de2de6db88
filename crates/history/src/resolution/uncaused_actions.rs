//! Finds the `ON DELETE` actions that are in effect although the delete which caused them is retracted.
//!
//! If a delete loses a conflict, its cascade stands for a child whose other parent is absent, and its
//! `SET NULL` stands beneath a later write. A resolution can also apply `SET NULL` itself. No later
//! revert or resolution names those writes, so each searches its merged rows for them.

mod rows;

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{
    ColumnId, ForeignKey, ForeignKeyAction, Row, RowId, Schema, SchemaVersion, TableId,
    TableSchema, Value,
};

use self::rows::{ParentState, RowTracer};
use super::Resolution;
use super::cascades::{evaluate_default, is_writing};
use super::null_references::sets_null_on_delete;
use crate::history::get_table;
use crate::merge::{WriteReader, visit_entries};
use crate::stamp::Stamp;
use crate::timeline::TimelineReader;
use crate::{
    Amendment, AmendmentKind, Branch, Changeset, Commit, CommitContent, CommitId, History,
    LogTimeline, Result, RowDelta, RowWrite, WriteKind,
};

/// A parent table, its referenced columns and their values.
type Reference = (TableId, Vec<ColumnId>, Vec<Value>);

impl History {
    /// Returns the retractions of the actions whose last cause `amendments` have removed. `merged` has
    /// no conflict, and includes the commit with those amendments.
    pub fn list_uncaused_actions(
        &self,
        merged: &Branch,
        amendments: &[Amendment],
    ) -> Result<Vec<Amendment>> {
        let timeline = LogTimeline::default();
        let reader = TimelineReader::new(self, merged, &timeline);
        let writes = WriteReader { history: self, branch: merged, reader: &reader };
        let mut search = ActionSearch {
            writes,
            tracer: RowTracer::new(writes),
            undone_rows: BTreeSet::new(),
            decided_writes: BTreeSet::new(),
            restored_parents: BTreeMap::new(),
        };
        let Some(position) = search.add_undone_rows(amendments)? else { return Ok(Vec::new()) };
        let mut retractions = Vec::new();
        for (stamp, commit) in search.list_candidates(position)? {
            for changeset in commit.changesets.iter().filter(|it| search.can_amend(it)) {
                let mut actions = search.select_cascades(&stamp, changeset)?;
                actions.extend(search.select_updates(&stamp, changeset)?);
                if !actions.is_empty() {
                    let actions = Changeset::from_rows(changeset.version, &actions);
                    retractions.push(Amendment::new(stamp.id, AmendmentKind::Retract, &actions));
                }
            }
        }
        Ok(retractions)
    }
}

impl Resolution {
    /// Returns this resolution with [`History::list_uncaused_actions`] retracted, if there are any.
    /// `merged` is the result of the merge with its commit.
    pub fn retract_uncaused_actions(
        &self,
        history: &History,
        merged: &Branch,
    ) -> Result<Option<Self>> {
        let amendments = self.to_commit_content(CommitContent::default()).amendments;
        let mut extended = None;
        for Amendment { target, kind, writes } in
            history.list_uncaused_actions(merged, &amendments)?
        {
            let parts = &mut extended.get_or_insert_with(|| self.clone()).amendments;
            for (row, write) in writes.list_row_writes() {
                for (column, delta) in write.delta.split() {
                    parts.insert((writes.version, target, row.clone(), column), (kind, delta));
                }
            }
        }
        Ok(extended)
    }
}

struct ActionSearch<'a> {
    writes: WriteReader<'a>,
    tracer: RowTracer<'a>,
    /// The rows whose writes the new commit undoes. Only their actions and those of their children count.
    undone_rows: BTreeSet<RowId>,
    /// The writes that the new commit amends.
    decided_writes: BTreeSet<(CommitId, RowId, Option<ColumnId>)>,
    /// The commit and the row of each retracted delete of a referenced value.
    restored_parents: BTreeMap<(SchemaVersion, Reference), BTreeSet<(CommitId, RowId)>>,
}

impl ActionSearch<'_> {
    fn can_amend(&self, changeset: &Changeset) -> bool {
        let barriers = self.writes.branch.list_irreproducible_versions();
        changeset.version >= barriers.fold(self.writes.branch.first_live_version, Ord::max)
    }

    fn add_decided_writes(&mut self, Amendment { target, writes, .. }: &Amendment) {
        for (row, write) in writes.list_row_writes() {
            let columns = write.delta.list_amendable_parts().into_iter();
            self.decided_writes.extend(columns.map(|column| (*target, row.clone(), column)));
        }
    }

    /// Returns a position below which no resolution has met a write that `amendments` undo, or `None` if
    /// no action can depend on those writes.
    fn add_undone_rows(&mut self, amendments: &[Amendment]) -> Result<Option<u64>> {
        let (WriteReader { history, branch, reader }, mut positions) = (self.writes, Vec::new());
        amendments.iter().for_each(|amendment| self.add_decided_writes(amendment));
        for amendment in amendments.iter().filter(|it| it.kind != AmendmentKind::Confirm) {
            let schema = history.get_schema(branch, amendment.writes.version)?;
            let undone = amendment.writes.list_row_writes();
            let undone =
                Vec::from_iter(undone.filter(|it| can_affect_action(&schema, amendment.kind, it)));
            if !undone.is_empty()
                && let Some(target) = reader.find_commit_near(&amendment.target, u64::MAX)?
            {
                positions.push(target.ancestors.get_prefix());
                self.undone_rows.extend(undone.into_iter().map(|(row, _)| row));
            }
        }
        Ok(positions.into_iter().min())
    }

    /// Reads the amendments from `position` on. Returns the commits with resolving updates, and those
    /// with a delete of a parent that has lost a conflict.
    fn list_candidates(&mut self, position: u64) -> Result<Vec<(Stamp, Commit)>> {
        let WriteReader { branch, reader, .. } = self.writes;
        let (mut amending, mut ids) = (Vec::new(), BTreeSet::new());
        visit_entries(reader.nodes, branch, position, |entry| {
            for commit in entry.commits.iter().map(|accepted| &accepted.commit) {
                amending.extend((!commit.amendments.is_empty()).then(|| commit.clone()));
                let mut writes = commit.changesets.iter().flat_map(Changeset::list_row_writes);
                // The ID of a part changes with its resolution, which therefore cannot amend it.
                if !commit.is_resolution_part()
                    && writes.any(|it| it.1.kind == WriteKind::Resolution)
                {
                    ids.insert(commit.id());
                }
            }
        })?;
        for commit in &amending {
            // A revert retracts a delete together with all of its actions.
            let is_resolution = !commit.is_revert();
            for amendment @ Amendment { target, kind, writes } in &commit.amendments {
                if *kind == AmendmentKind::Retract
                    && self.can_amend(writes)
                    && self.add_restored_parents(amendment)?
                    && is_resolution
                {
                    ids.insert(*target);
                }
            }
        }
        let (mut position, mut commits) = (u64::MAX, Vec::new());
        for id in ids.iter().filter(|_| !self.restored_parents.is_empty()) {
            let stamp = reader.find_commit_near(id, u64::MAX)?;
            position = stamp.map_or(position, |it| position.min(it.position));
        }
        visit_entries(reader.nodes, branch, position, |entry| {
            let found = entry.list_stamped_commits().filter(|(stamp, _)| ids.contains(&stamp.id));
            commits.extend(found.map(|(stamp, commit)| (stamp, commit.clone())));
        })?;
        Ok(commits)
    }

    /// Adds the deletes of parents that `retraction` names, and returns whether there are any.
    fn add_restored_parents(&mut self, retraction: &Amendment) -> Result<bool> {
        let (version, mut has_parent) = (retraction.writes.version, false);
        let schema = self.writes.history.get_schema(self.writes.branch, version)?;
        for (row, write) in retraction.writes.list_row_writes() {
            let RowDelta::Delete(cells) = &write.delta else { continue };
            let table = get_table(&schema, row.table)?;
            for reference in list_references(&schema, table, &table.decode_row(&row.key, cells)?) {
                let deletes = self.restored_parents.entry((version, reference)).or_default();
                deletes.insert((retraction.target, row.clone()));
                has_parent = true;
            }
        }
        Ok(has_parent)
    }

    /// Returns the commit that had deleted the row with `reference` for the author of `action`, a write of
    /// `commit`, if that delete is retracted.
    fn find_retracted_cause(
        &self,
        commit: &Stamp,
        action: &RowWrite,
        version: SchemaVersion,
        reference: &Reference,
    ) -> Result<Option<Stamp>> {
        let deletes = self.restored_parents.get(&(version, reference.clone()));
        for (id, row) in deletes.into_iter().flatten() {
            if (*id == commit.id || action.kind == WriteKind::Resolution)
                && let Some(delete) = self.tracer.find_undone_delete(version, row, *id, commit)?
            {
                return Ok(Some(delete));
            }
        }
        Ok(None)
    }

    /// Returns the cascaded deletes in `changeset` of `commit` whose rows have all of their parents.
    fn select_cascades(
        &self,
        commit: &Stamp,
        changeset: &Changeset,
    ) -> Result<BTreeMap<RowId, RowWrite>> {
        let version = changeset.version;
        let schema = self.writes.history.get_schema(self.writes.branch, version)?;
        let (mut children, mut by_value) = (Vec::new(), BTreeMap::new());
        for (row, write) in changeset.list_row_writes().filter(|(_, write)| write.is_cascaded()) {
            if let RowDelta::Delete(cells) = &write.delta
                && !self.decided_writes.contains(&(commit.id, row.clone(), None))
                && self.tracer.is_last_write(commit, version, &row, None)?
            {
                let table = get_table(&schema, row.table)?;
                let cells = table.decode_row(&row.key, cells)?;
                let references = list_references(&schema, table, &cells);
                by_value.extend(references.into_iter().map(|it| (it, children.len())));
                children.push((row, write, table, cells));
            }
        }
        // Indexes of `children`: the rows that refer to each one, and those that return or cannot.
        let mut referrers = vec![Vec::new(); children.len()];
        let (mut uncaused, mut affected, mut orphans) = (Vec::new(), Vec::new(), Vec::new());
        for (index, (row, write, table, cells)) in children.iter().enumerate() {
            affected.extend(self.undone_rows.contains(row).then_some(index));
            for key in &table.foreign_keys {
                let Some(values) = select_values(table, &key.columns, cells) else { continue };
                let reference = (key.parent_table, key.parent_columns.clone(), values);
                let is_required = !sets_null_on_delete(table, key);
                if let Some(&parent) = by_value.get(&reference) {
                    referrers[parent].extend(is_required.then_some(index));
                    continue;
                }
                if key.on_delete == ForeignKeyAction::Cascade
                    && self.find_retracted_cause(commit, write, version, &reference)?.is_some()
                {
                    uncaused.push(index);
                }
                let (state, rows) = self.tracer.trace_parent(commit, version, &reference)?;
                affected
                    .extend(rows.iter().any(|it| self.undone_rows.contains(it)).then_some(index));
                if state == ParentState::Replaced || (state == ParentState::Absent && is_required) {
                    orphans.push(index);
                }
            }
        }
        let [uncaused, affected, orphans] = [uncaused, affected, orphans].map(|mut pending| {
            let mut descendants = BTreeSet::new();
            while let Some(index) = pending.pop() {
                if descendants.insert(index) {
                    pending.extend(&referrers[index]);
                }
            }
            descendants
        });
        let returning = uncaused.intersection(&affected).filter(|it| !orphans.contains(it));
        Ok(returning.map(|&index| (children[index].0.clone(), children[index].1.clone())).collect())
    }

    /// Returns the cells that `SET NULL` or `SET DEFAULT` wrote in `changeset` of `commit`, and whose
    /// former parents exist.
    fn select_updates(
        &self,
        commit: &Stamp,
        changeset: &Changeset,
    ) -> Result<BTreeMap<RowId, RowWrite>> {
        let (version, mut selected) = (changeset.version, BTreeMap::new());
        let schema = self.writes.history.get_schema(self.writes.branch, version)?;
        for (row, write) in changeset.list_row_writes() {
            let (RowDelta::Update(cells), WriteKind::Edit | WriteKind::Resolution) =
                (&write.delta, write.kind)
            else {
                continue;
            };
            let (table, mut columns) = (get_table(&schema, row.table)?, BTreeSet::<&_>::new());
            for key in &table.foreign_keys {
                let find_former_value = |&id: &ColumnId| {
                    let cell = cells.iter().find(|cell| cell.column == id)?;
                    let is_decided =
                        self.decided_writes.contains(&(commit.id, row.clone(), Some(id)));
                    (!is_decided && compute_assigned_value(table, key, id)? == cell.after)
                        .then(|| cell.before.clone())
                };
                if let Some(values) = key.columns.iter().map(find_former_value).collect()
                    && let reference = (key.parent_table, key.parent_columns.clone(), values)
                    && let Some(cause) =
                        self.find_retracted_cause(commit, write, version, &reference)?
                    && self.tracer.is_last_write(commit, version, &row, Some(&key.columns))?
                    && let (ParentState::Present, rows) =
                        self.tracer.trace_parent(&cause, version, &reference)?
                    && rows.iter().chain([&row]).any(|it| self.undone_rows.contains(it))
                {
                    columns.extend(&key.columns);
                }
            }
            let cells =
                Vec::from_iter(cells.iter().filter(|it| columns.contains(&it.column)).cloned());
            if !cells.is_empty() {
                selected
                    .insert(row, RowWrite::from_delta(write.key.clone(), RowDelta::Update(cells)));
            }
        }
        Ok(selected)
    }
}

/// Returns whether an amendment of `kind` for `write` to `row` can remove the cause of an action, or reveal an action.
fn can_affect_action(
    schema: &Schema,
    kind: AmendmentKind,
    (row, write): &(RowId, &RowWrite),
) -> bool {
    let Some(table) = schema.get_table(row.table) else { return false };
    let has_action = |key: &&ForeignKey| is_writing(key.on_delete);
    let mut keys = table.foreign_keys.iter().filter(has_action);
    if let RowDelta::Update(cells) = &write.delta {
        return keys.any(|key| {
            let mut cells = cells.iter().filter(|cell| key.columns.contains(&cell.column));
            cells.any(|it| {
                compute_assigned_value(table, key, it.column).as_ref() == Some(&it.before)
            })
        });
    }
    // Only the return of a row can.
    if matches!(write.delta, RowDelta::Delete(_)) != (kind == AmendmentKind::Retract) {
        return false;
    }
    let children = schema.list_references_to(row.table).map(|(child, _)| child);
    keys.chain(children.flat_map(|it| &it.foreign_keys).filter(has_action)).next().is_some()
}

/// Returns the value that the `ON DELETE` action of `key` assigns to `column` of `table`.
pub(super) fn compute_assigned_value(
    table: &TableSchema,
    key: &ForeignKey,
    column: ColumnId,
) -> Option<Value> {
    match key.on_delete {
        ForeignKeyAction::SetNull => Some(Value::Null),
        ForeignKeyAction::SetDefault => evaluate_default(table, table.get_column_index(column)?),
        _ => None,
    }
}

/// Returns the values of `row` that the foreign keys of `schema` can refer to.
fn list_references(schema: &Schema, table: &TableSchema, row: &Row) -> Vec<Reference> {
    let referenced = schema.list_references_to(table.id).map(|(_, key)| &key.parent_columns);
    referenced
        .filter_map(|it| Some((table.id, it.clone(), select_values(table, it, row)?)))
        .collect()
}

/// Returns the cells of `row` in `columns`, unless one is NULL or `table` lacks its column.
fn select_values(table: &TableSchema, columns: &[ColumnId], row: &Row) -> Option<Vec<Value>> {
    let select_cell =
        |&id| Some(row[table.get_column_index(id)?].clone()).filter(|it| !it.is_null());
    columns.iter().map(select_cell).collect()
}
