//! Retracts the stashed writes that a later edit undoes, so that neither meets other clones' writes.
//!
//! The rows that the user sees never change here.

use std::collections::{BTreeMap, HashSet};

use anabranch_history::{
    Amendment, AmendmentKind, BULK_ROW_COUNT, Branch, Changeset, Commit, CommitContent, CommitId,
    CommitKind, History, RowDelta, RowWrite, TableWrites, WriteTarget,
};
use anabranch_mirror::MissingHistory;
use anabranch_sql::RowSource;
use anabranch_table::{ColumnId, RowChange, RowId, SchemaVersion, Snapshot};
use itertools::{Itertools, izip};

use super::count_inherited_commits;
use crate::Result;
use crate::commit::merge_commits;
use crate::commit_factory::CommitFactory;
use crate::pending::find_tips;
use crate::storage::Workspace;

/// The stashed change of one row that an edit has undone.
enum UndoneChange {
    Insert,
    Delete,
    Update(Vec<ColumnId>),
}

/// The writes to retract, by their version and commit.
type Retractions = BTreeMap<(SchemaVersion, CommitId), BTreeMap<RowId, RowWrite>>;

/// Retracts the stashed writes of `workspace` that its edits since the rows `previous` have undone.
pub(crate) fn cancel_undone_writes(
    factory: &CommitFactory,
    workspace: &mut Workspace,
    previous: &Snapshot,
) -> Result<()> {
    let Some(stashed) = &workspace.get_working_set().stashed else { return Ok(()) };
    let (history, edited) = (workspace.get_history(), workspace.get_snapshot()?);
    let inherited = &stashed.commits[..count_inherited_commits(&stashed.commits)];
    let mut retractions = Retractions::new();
    for (row, change) in list_undone_changes(workspace, previous, &edited)? {
        let mut found = Retractions::new();
        add_retractions(workspace, workspace.get_version(), &row, &change, &mut found)?;
        // Another copy of the clone may commit an inherited write, so the edit must be a write of its own.
        if !found.keys().any(|(_, id)| inherited.iter().any(|commit| commit.id() == *id)) {
            for (commit, writes) in found {
                retractions.entry(commit).or_default().extend(writes);
            }
        }
    }
    if retractions.is_empty() || splits_operation(workspace, &retractions)? {
        return Ok(());
    }
    let amendments = retractions.into_iter().map(|((version, target), writes)| {
        Amendment::new(target, AmendmentKind::Retract, &Changeset::from_rows(version, &writes))
    });
    let mut content = CommitContent {
        parents: [workspace.state.branch.list_parents(), find_tips(&stashed.commits)].concat(),
        amendments: amendments.collect(),
        ..factory.describe_commit(workspace.get_head(), CommitKind::Stashed, "")
    };
    history.compact_amendments(&stashed.branch, &mut content.amendments)?;
    let commits = [Commit::new(content)];
    // Without the retraction the edit stays a second write. A transaction fetches no history for it.
    let branch = match merge_commits(factory, history, &stashed.branch, &commits, &[]) {
        Ok(Ok(branch)) => branch,
        Ok(Err(_)) => return Ok(()),
        Err(error) => return error.record_missing_history(&mut MissingHistory::default()),
    };
    let (before, after) = (history.get_head(&stashed.branch)?, history.get_head(&branch)?);
    if contains_changes(history, &edited, &before, &after)? {
        let is_retracted =
            |it: &&Commit| commits[0].amendments.iter().any(|other| other.target == it.id());
        let originals =
            stashed.commits.iter().filter(is_retracted).flat_map(|it| &it.replaced_commits);
        let edits_ids = originals.filter(|it| it.is_uncommitted()).copied().collect_vec();
        let [commit] = commits;
        workspace.stash_commit(commit, branch);
        drop_retracted_commits(workspace)?;
        // The remaining edits can have the same row under another key, and a copy can commit the retracted ones.
        let ids = &mut workspace.edit_working_set().replaced_commits;
        *ids = ids.iter().copied().chain(edits_ids).unique_by(|it| it.id).collect();
        workspace.set_synced_rows(&edited)?;
    }
    Ok(())
}

/// Returns whether `retractions` have some but not all writes of an operation.
fn splits_operation(workspace: &Workspace, retractions: &Retractions) -> Result<bool> {
    let (history, branch) = (workspace.get_history(), workspace.get_clean_branch());
    let ids: HashSet<_> = retractions.keys().map(|(_, id)| *id).collect();
    let commits = workspace.get_working_set().get_stashed_commits().iter();
    for commit in commits.filter(|commit| ids.contains(&commit.id())) {
        let is_retracted = |WriteTarget { version, row, column }: &WriteTarget| {
            let write = retractions.get(&(*version, commit.id())).and_then(|it| it.get(row));
            write.is_some_and(|write| write.list_amendable_parts().contains(column))
        };
        let operations = history.list_operations(branch, commit)?;
        if operations.iter().any(|it| !it.targets.iter().map(is_retracted).all_equal()) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns the stashed changes that the edit from `previous` to `edited` restores to the committed
/// values, or nothing if there are more than [`BULK_ROW_COUNT`].
fn list_undone_changes(
    workspace: &Workspace,
    previous: &Snapshot,
    edited: &Snapshot,
) -> Result<Vec<(RowId, UndoneChange)>> {
    let (history, nodes) = (workspace.get_history(), workspace.stores.get_nodes());
    let committed = history.get_head(workspace.get_head())?;
    let clean = history.get_head(workspace.get_clean_branch())?;
    let operations = &workspace.get_working_set().reads.operations;
    let mut undone = Vec::new();
    for table in committed.list_changed_tables(nodes, &clean)? {
        for change in previous.diff_table(nodes, table, edited) {
            let RowChange { key, before, after } = change?;
            let original = committed.get_row(nodes, table.id, &key)?;
            let row = RowId { table: table.id, key };
            let change = match (original, clean.get_row(nodes, table.id, &row.key)?, after) {
                (None, Some(_), None) => UndoneChange::Insert,
                (Some(original), None, Some(after)) if before.is_none() && original == after => {
                    UndoneChange::Delete
                }
                (Some(original), Some(stashed), Some(after)) => {
                    let columns = izip!(&table.columns, original, stashed, after)
                        .filter(|(_, original, stashed, after)| {
                            original != stashed && original == after
                        })
                        .map(|(column, ..)| column.id)
                        .collect_vec();
                    // The cells of another row under the same key undo nothing.
                    if columns.is_empty()
                        || operations.find_source(nodes, &row)? != RowSource::Key(row.key.clone())
                    {
                        continue;
                    }
                    UndoneChange::Update(columns)
                }
                _ => continue,
            };
            if undone.len() == BULK_ROW_COUNT {
                return Ok(Vec::new());
            }
            undone.push((row, change));
        }
    }
    Ok(undone)
}

/// Adds the stashed writes that made `change` to `row` of `version` or to the rows it is a copy of.
fn add_retractions(
    workspace: &Workspace,
    version: SchemaVersion,
    row: &RowId,
    change: &UndoneChange,
    retractions: &mut Retractions,
) -> Result<()> {
    let history = workspace.get_history();
    // Only a branch that has the row has its lineage.
    let branch = match change {
        UndoneChange::Delete => workspace.get_head(),
        _ => workspace.get_clean_branch(),
    };
    let schema = history.get_schema(branch, version)?;
    let Some(table) = schema.get_table(row.table) else { return Ok(()) };
    let commits = workspace.get_working_set().get_stashed_commits().iter().rev();
    for commit in commits.filter(|commit| commit.kind == CommitKind::Stashed) {
        let changesets = commit.changesets.iter().filter(|it| it.version == version);
        for (_, writes) in changesets.flat_map(|it| &it.tables).filter(|(id, _)| *id == row.table) {
            let write = match writes {
                TableWrites::Rows(writes) => {
                    let index = writes.binary_search_by(|write| write.key.cmp(&row.key));
                    index.ok().map(|index| writes[index].clone())
                }
                TableWrites::Bulk(it) => it.find_row_write(history.get_nodes(), table, &row.key)?,
            };
            let Some(mut write) = write else { continue };
            if let UndoneChange::Update(columns) = change {
                // The update of a reused key is one write, which its cells alone do not undo.
                let is_whole = write.is_structural();
                let (RowDelta::Update(cells), false) = (&mut write.delta, is_whole) else {
                    return Ok(());
                };
                cells.retain(|cell| columns.contains(&cell.column));
                if cells.is_empty() {
                    continue;
                }
            }
            let is_oldest =
                matches!((change, &write.delta), (UndoneChange::Insert, RowDelta::Insert(_)));
            let parts = write.list_amendable_parts();
            if let Some(metadata) = &mut write.metadata {
                metadata.parents.clear();
                metadata.operation_indexes.retain(|(column, _)| parts.contains(column));
            }
            retractions.entry((version, commit.id())).or_default().insert(row.clone(), write);
            if is_oldest {
                return Ok(());
            }
        }
    }
    for source in history.list_sources(branch, version, row)? {
        let source_change = match change {
            UndoneChange::Update(columns) => {
                let copied =
                    source.copied_columns.iter().filter(|(target, _)| columns.contains(target));
                &UndoneChange::Update(copied.map(|(_, source)| *source).collect())
            }
            _ => change,
        };
        add_retractions(
            workspace,
            SchemaVersion(version.0 - 1),
            &source.row,
            source_change,
            retractions,
        )?;
    }
    Ok(())
}

/// Returns whether `edited` has every change from `before` to `after`. It lacks one if, for example,
/// a migration has counted a row that the user then deleted without correcting the count.
fn contains_changes(
    history: &History,
    edited: &Snapshot,
    before: &Snapshot,
    after: &Snapshot,
) -> Result<bool> {
    for table in after.schema.tables.values() {
        for change in before.diff_table(history.get_nodes(), table, after) {
            let RowChange { key, before, after } = change?;
            let is_contained =
                match (before, after, edited.get_row(history.get_nodes(), table.id, &key)?) {
                    (Some(before), Some(after), Some(edited)) => izip!(before, after, edited)
                        .all(|(before, after, edited)| after == before || after == edited),
                    (_, after, edited) => after == edited,
                };
            if !is_contained {
                return Ok(false);
            }
        }
    }
    Ok(true)
}

/// Drops the stashed commits of `workspace` if they have retracted all of their own writes and
/// undo no others.
pub(crate) fn drop_retracted_commits(workspace: &mut Workspace) -> Result<()> {
    if let Some(stashed) = &workspace.get_working_set().stashed
        && !has_effect(workspace.get_history(), &stashed.branch, &stashed.commits)?
    {
        workspace.edit_working_set().stashed = None;
    }
    Ok(())
}

fn has_effect(history: &History, branch: &Branch, commits: &[Commit]) -> Result<bool> {
    let ids: HashSet<_> = commits.iter().map(Commit::id).collect();
    let mut newest_kinds = BTreeMap::new();
    for commit in commits.iter().rev() {
        let undoes_other_commit =
            |it: &Amendment| it.kind != AmendmentKind::Confirm && !ids.contains(&it.target);
        if !matches!(commit.kind, CommitKind::Stashed | CommitKind::Graft { .. })
            || commit.amendments.iter().any(undoes_other_commit)
        {
            return Ok(true);
        }
        let written = commit.changesets.iter().map(|it| (commit.id(), None, it));
        let amended = commit.amendments.iter().map(|it| (it.target, Some(it.kind), &it.writes));
        for (target, kind, Changeset { version, tables }) in written.chain(amended) {
            let schema = history.get_schema(branch, *version)?;
            for (id, writes) in tables {
                let Some(table) = schema.get_table(*id) else { return Ok(true) };
                for delta in writes.list_deltas(history.get_nodes(), table) {
                    let (key, delta) = delta?;
                    for column in delta.list_amendable_parts() {
                        let part = (target, *version, *id, key.clone(), column);
                        let newest_kind = *newest_kinds.entry(part).or_insert(kind);
                        if kind.is_none() && newest_kind != Some(AmendmentKind::Retract) {
                            return Ok(true);
                        }
                    }
                }
            }
        }
    }
    Ok(false)
}
