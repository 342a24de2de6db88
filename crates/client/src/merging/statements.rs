//! Resolves conflicts with the rows that SQL statements write.
//!
//! The statements run on the merged rows. A write to a conflicting cell supersedes both sides. A write to
//! a row whose key is in conflict first chooses a side, and then applies to the rows that this leaves.

mod cascades;
mod decisions;
mod identities;

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_history::resolve::ConflictedMerge;
use anabranch_history::{
    Assignment, Branch, Changeset, Commit, Conflict, ConflictKind, History, HistoryError,
    MergeRequest, RowDelta, TableWrites, WriteKind,
};
use anabranch_sql::{Engine, ResultSet, SqlError, StatementKind, Transaction, parse_statements};
use anabranch_table::{MergeRule, Row, RowChange, RowId, Snapshot, TableSchema, Value};
use itertools::{Itertools, izip};

use self::decisions::{Decision, StatementRuns};
use self::identities::IdentityCheck;
pub(super) use self::identities::check_earlier_statements;
use super::draft::{Draft, DraftMerge};
use super::stop::Stop;
use super::{Merging, Side};
use crate::{Error, Result};

const SIDE_HINT: &str = "choose a side for it with `anabranch resolve --ours|--theirs TABLE KEY...`, and then \
    repeat the statements, with `anabranch sql` if the merge is complete";

impl Merging<'_> {
    /// Adds the writes of `sql` to the resolution, and returns the number of conflicts that they concern.
    pub(super) fn apply_sql(&mut self, stop: &Stop, sql: &str) -> Result<usize> {
        let (history, version) = (self.update.get_history(), stop.get_version());
        let oldest_live_version = self.get_oldest_live_version(stop);
        if version < oldest_live_version {
            let message = format!(
                "statements cannot resolve a conflict of the retired schema version {version}"
            );
            return Err(Error::refuse_with_hint(ErrorCode::SchemaVersion, message, SIDE_HINT));
        }
        let merge = ConflictedMerge { oldest_live_version, ..stop.to_merge(history) };
        let runs =
            StatementRuns::run(&merge, &stop.conflicts, |rows| self.run_statements(rows, sql))?;
        let (mut decided, mut choices, mut corrected_counters) =
            (Vec::new(), Vec::new(), Vec::new());
        let mut assigned_cells = BTreeMap::<_, Vec<_>>::new();
        for (conflict, decision) in runs.list_decisions(&stop.conflicts)? {
            match decision {
                Decision::Choose(side) => {
                    assigned_cells.entry(conflict.rows[0].clone()).or_default();
                    choices.push((side, conflict.clone()));
                }
                Decision::Assign { indexes, is_complete } => {
                    assigned_cells.entry(conflict.rows[0].clone()).or_default().extend(indexes);
                    if !is_complete {
                        continue;
                    }
                    // No write settles whether an earlier one is in effect.
                    if conflict.is_between_cells() && merge.is_disputed(conflict)? {
                        choices.push((runs.get_shown_side(), conflict.clone()));
                    }
                }
                Decision::Correct { counters } => corrected_counters.extend(counters),
            }
            decided.push(conflict);
        }
        let changes = runs.list_changes()?;
        if decided.is_empty() && assigned_cells.is_empty() && changes.is_empty() {
            let message = "the statements write none of the conflicting rows";
            let hint = "run `anabranch conflicts`; a deleted row needs an INSERT, or \
                `anabranch resolve` with --ours or --theirs";
            return Err(Error::refuse_with_hint(ErrorCode::Usage, message, hint));
        }
        let (mut draft, draft_merge) =
            (self.drafts[stop.stage].clone(), stop.to_draft_merge(self.update));
        let update_time = choices.is_empty().then_some(draft_merge.header.time);
        runs.check_newer_writes(&changes, &assigned_cells, update_time)?;
        let (branch, commits) = match choices.is_empty() {
            true => (stop.conflicted.clone(), stop.commits.clone()),
            false => apply_choices(&mut draft, &draft_merge, &runs, &choices, &changes)?,
        };
        let written_rows = changes.keys().chain(assigned_cells.keys()).cloned().collect();
        let (changesets, edited) = record_writes(&runs, &branch, changes, assigned_cells)?;
        let request = MergeRequest { commits: &commits, ..merge.request };
        let check = IdentityCheck {
            runs: &runs,
            conflicts: &stop.conflicts,
            merge: &ConflictedMerge { request, merged: &branch, ..merge },
            resolutions: [&self.drafts[stop.stage].resolution, &draft.resolution],
            chosen: &history.get_head_at(&branch, version)?,
            edited: &edited,
            changesets: &changesets,
        };
        check.run(written_rows)?;
        // The difference that corrects a sum is wrong if another resolution discards an increment.
        draft.resolution.confirm_both_sides(&merge, &corrected_counters)?;
        for changeset in changesets {
            draft.add_writes(&draft_merge, changeset)?;
        }
        draft.record_decisions(decided.iter().copied(), None);
        self.drafts[stop.stage] = draft;
        Ok(decided.len())
    }

    pub(super) fn run_statements(&self, rows: &Snapshot, sql: &str) -> Result<Transaction> {
        let mut engine = Engine::new(self.update.stores.get_nodes().clone());
        // The merged rows have no local tables, which would read as empty.
        let mut synced = rows.clone();
        Arc::make_mut(&mut synced.schema).tables.retain(|_, table| !table.is_local);
        let mut transaction = Transaction::new(synced, &self.update.state.id.0);
        transaction.read_set.get_or_insert_default().assigned_cells = Some(BTreeMap::new());
        for statement in parse_statements(sql)? {
            if !matches!(statement.kind(), StatementKind::Dml(_)) {
                let message = format!(
                    "a resolution has only INSERT, UPDATE and DELETE, not `{}`",
                    statement.text()
                );
                return Err(Error::refuse(ErrorCode::Usage, message));
            }
            match engine.execute(&mut transaction, &statement, &[], &mut ResultSet::default()) {
                Err(SqlError::UnknownTable(name)) if rows.schema.find_table(&name).is_some() => {
                    let message =
                        format!("a resolution cannot read or write the local table {name}");
                    let hint = "read its rows with `anabranch sql` and put the values into the \
                        statements; write to it once the merge is complete";
                    return Err(Error::refuse_with_hint(ErrorCode::Usage, message, hint));
                }
                result => _ = result?,
            }
        }
        Ok(transaction)
    }
}

/// Makes `choices`, and discards the losers' later writes to their rows. Returns the merged rows and their commits,
/// and fails if the choices replace or remove another row of `changes`, which the statements have then not seen.
fn apply_choices(
    draft: &mut Draft,
    draft_merge: &DraftMerge,
    runs: &StatementRuns,
    choices: &[(Side, Conflict)],
    changes: &BTreeMap<RowId, RowChange>,
) -> Result<(Branch, Vec<Commit>)> {
    let (merge, (_, first)) = (runs.merge, &choices[0]);
    let winners = BTreeMap::from_iter(choices.iter().map(|(side, conflict)| {
        let index =
            if conflict.kind == ConflictKind::ForeignKey { conflict.rows.len() - 1 } else { 0 };
        (&conflict.rows[index], *side)
    }));
    let request = MergeRequest { lists_all_conflicts: true, ..draft_merge.request };
    let draft_merge = DraftMerge { request, ..*draft_merge };
    choose_sides(draft, merge, choices)?;
    let (branch, commits) = loop {
        let own_commit = draft_merge.create_own_commit(draft)?;
        let resolving_commit = Some(own_commit.id());
        let commits = &[request.commits, &draft.parts, &[own_commit]].concat();
        let (merged, conflicts) = draft_merge.merge_commits(commits)?;
        let mut dependents = Vec::new();
        for conflict in conflicts.into_iter().filter(|it| it.version <= first.version) {
            let has_key = conflict.kind.is_write_conflict() && !conflict.is_between_cells();
            match conflict.rows.first().filter(|_| has_key) {
                _ if conflict.version < first.version => return Err(require_side(first)),
                Some(row) if let Some(side) = winners.get(row) => {
                    dependents.push((*side, conflict))
                }
                // A resolving write would accept that conflict.
                Some(row) if changes.contains_key(row) => return Err(require_side(first)),
                _ => {}
            }
        }
        if dependents.is_empty() {
            break (merged, commits.clone());
        }
        let request = MergeRequest { commits, ..merge.request };
        let next = ConflictedMerge { request, resolving_commit, merged: &merged, ..*merge };
        choose_sides(draft, &next, &dependents)?;
    };
    let rows = merge.history.get_head_at(&branch, first.version)?;
    // An update does not insert its row again, because the references of that row would not be checked.
    for row in winners.keys() {
        let has_row = |rows: &Snapshot| {
            rows.get_rows_tree(row.table).contains_key(merge.history.get_nodes(), &row.key)
        };
        if has_row(&runs.start)? && has_row(&runs.result.snapshot)? && !has_row(&rows)? {
            return Err(require_side(first));
        }
    }
    for (row, change) in changes.iter().filter(|(row, _)| !winners.contains_key(row)) {
        let current = rows.get_row(merge.history.get_nodes(), row.table, &row.key)?;
        if current != change.before && current != change.after {
            return Err(require_side(first));
        }
    }
    Ok((branch, commits))
}

/// Makes each side of `choices` win its conflict. If a side cannot win, the other one does, and the
/// statements then repeat the write.
fn choose_sides(
    draft: &mut Draft,
    merge: &ConflictedMerge,
    choices: &[(Side, Conflict)],
) -> Result<()> {
    for side in [Side::Ours, Side::Theirs] {
        let conflicts = choices.iter().filter(|it| it.0 == side).map(|it| it.1.clone());
        let conflicts = conflicts.collect_vec();
        let mut choose_side = |side| match draft.resolution.choose_side(merge, &conflicts, side) {
            Err(HistoryError::RefusedChoice(_)) => Ok(false),
            result => result,
        };
        if let Some(first) = conflicts.first()
            && !choose_side(side)?
            && !choose_side(side.to_opposite())?
        {
            return Err(require_side(first));
        }
    }
    Ok(())
}

/// Returns the error for statements that write the row of `conflict`, which only a side can decide.
fn require_side(conflict: &Conflict) -> Error {
    let message = format!("statements cannot resolve this conflict: {}", conflict.message);
    Error::refuse_with_hint(ErrorCode::Usage, message, SIDE_HINT)
}

/// Returns the writes that give the rows of `branch` the results of the statements. `branch` differs
/// from the rows on which they ran if they have chosen a side. `assigned_cells` are written even if they
/// keep their values. The second result has the rows after those writes.
fn record_writes(
    runs: &StatementRuns,
    branch: &Branch,
    mut changes: BTreeMap<RowId, RowChange>,
    mut assigned_cells: BTreeMap<RowId, Vec<usize>>,
) -> Result<(Vec<Changeset>, Snapshot)> {
    let (history, StatementRuns { start, result, .. }) = (runs.merge.history, runs);
    let (nodes, version) = (history.get_nodes(), start.schema.version);
    let (mut edited, mut edits) = (history.get_head_at(branch, version)?, Vec::new());
    let (mut assignments, mut restored_edits) = (BTreeMap::new(), Vec::new());
    for row in assigned_cells.keys() {
        let before = start.get_row(nodes, row.table, &row.key)?;
        let change = RowChange { key: row.key.clone(), after: before.clone(), before };
        changes.entry(row.clone()).or_insert(change);
    }
    for (row, RowChange { key, before, mut after }) in changes {
        let table = start.schema.require_table(row.table)?;
        let current = edited.get_row(nodes, row.table, &key)?;
        let mut indexes = assigned_cells.remove(&row).unwrap_or_default();
        if let (Some(before), Some(after), Some(current)) = (&before, &mut after, &current) {
            let read = result.reads.get_read_columns(&row).assignment;
            let is_read = |index: usize| read.contains(&table.columns[index].id);
            let is_assigned = |index| {
                indexes.contains(&index)
                    || runs.has_unchanged_assignment(&row, &[table.columns[index].id])
            };
            rebase_cells(table, [before, current], after, is_assigned, is_read);
        }
        if let (Some(after), Some(current)) = (&after, &current) {
            // An insert of a row that the choice has restored updates that row.
            let is_restored = before.is_none() && !runs.is_moved_in(&row)?;
            indexes.retain(|&index| after[index] == current[index]);
            if is_restored {
                indexes = (0..after.len()).filter(|&it| after[it] != current[it]).collect();
            }
            if !indexes.is_empty() {
                let cells = Some(if is_restored { after } else { current }.clone());
                // A reference in the primary key can be written only with its row.
                let has_key_column = indexes.iter().any(|&index| table.is_key_column(index));
                let column_indexes = (!has_key_column).then_some(indexes);
                assignments.insert(
                    row.clone(),
                    Assignment { row: row.clone(), cells, column_indexes, is_provisional: false },
                );
            }
            if is_restored {
                let (before, after) = (Some(current.clone()), Some(after.clone()));
                restored_edits.push((row.table, [RowChange { key, before, after }]));
                continue;
            }
        }
        if current != after {
            edits.push((row.table, RowChange { key, before: current, after }));
        }
    }
    let tables = edits.into_iter().into_group_map().into_iter().sorted_by_key(|it| it.0);
    edited.apply_changes(nodes, &tables.collect_vec())?;
    let assignments = assignments.into_values().collect_vec();
    let assigned = history.record_assignments(branch, version, &assignments)?;
    let mut changeset = history.record_changeset(branch, &edited, &result.reads)?;
    if find_unmarked_table(history, &edited, changeset.as_ref())?.is_some() {
        let history = history.clone().with_bulk_row_count(usize::MAX);
        changeset = history.record_changeset(branch, &edited, &result.reads)?;
    }
    if let Some(table) = find_unmarked_table(history, &edited, changeset.as_ref())? {
        let message =
            format!("the statements change too many counters or content keys of {}", table.name);
        let hint =
            "choose a side, and run the statements with `anabranch sql` once the merge is complete";
        return Err(Error::refuse_with_hint(ErrorCode::Limit, message, hint));
    }
    changeset.iter_mut().for_each(mark_resolving_writes);
    for edit in restored_edits {
        edited.apply_changes(nodes, &[edit])?;
    }
    let changesets = [assigned].into_iter().chain(changeset).filter(|it| !it.tables.is_empty());
    Ok((changesets.collect(), edited))
}

/// Turns `after`, which statements made of `before`, into what they make of `current`. A cell that they
/// neither changed nor assigned keeps its current value, and a counter that they read keeps its difference.
fn rebase_cells(
    table: &TableSchema,
    [before, current]: [&Row; 2],
    after: &mut Row,
    is_assigned: impl Fn(usize) -> bool,
    is_read: impl Fn(usize) -> bool,
) {
    for (index, (before, current, after)) in izip!(before, current, after).enumerate() {
        let is_increment =
            table.columns[index].merge_rule == Some(MergeRule::Sum) && is_read(index);
        match (before, current, &mut *after) {
            (before, _, same) if before == same && (!is_assigned(index) || is_read(index)) => {
                *after = current.clone();
            }
            (Value::Integer(before), Value::Integer(current), Value::Integer(after))
                if is_increment =>
            {
                let sum = i128::from(*after) - i128::from(*before) + i128::from(*current);
                *after = sum.try_into().unwrap_or(*after);
            }
            _ => {}
        }
    }
}

/// Marks the plain writes of `changeset`, so that a concurrent resolution cannot count them twice.
fn mark_resolving_writes(changeset: &mut Changeset) {
    for (_, writes) in &mut changeset.tables {
        if let TableWrites::Rows(writes) = writes {
            let plain_writes = writes.iter_mut().filter(|write| write.kind == WriteKind::Edit);
            plain_writes.for_each(|write| write.kind = WriteKind::Resolution);
        }
    }
}

/// Returns a table in which a bulk write of `changeset` increments a counter or inserts under a content
/// key. Those writes need the mark of [`mark_resolving_writes`], which only a list can have.
fn find_unmarked_table<'a>(
    history: &History,
    rows: &'a Snapshot,
    changeset: Option<&Changeset>,
) -> Result<Option<&'a TableSchema>> {
    let tables = changeset.iter().flat_map(|changeset| &changeset.tables);
    for (id, writes) in tables.filter(|(_, writes)| matches!(writes, TableWrites::Bulk(_))) {
        let table = rows.schema.require_table(*id)?;
        let is_counter =
            |id| table.get_column(id).is_some_and(|it| it.merge_rule == Some(MergeRule::Sum));
        for delta in writes.list_deltas(history.get_nodes(), table) {
            match delta?.1 {
                RowDelta::Update(cells) if cells.iter().any(|it| is_counter(it.column)) => {
                    return Ok(Some(table));
                }
                RowDelta::Insert(_) if table.content_key.is_some() => return Ok(Some(table)),
                _ => {}
            }
        }
    }
    Ok(None)
}
