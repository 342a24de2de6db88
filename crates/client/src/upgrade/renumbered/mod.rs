//! Merges the work that was kept from an aborted migration, after that migration has got another number or dialect.
//!
//! Commits name their chain of migrations, so these cannot be merged themselves. Their net change becomes
//! one new commit instead. That is sound only for plain edits of rows which are still as their author
//! saw them, and for the rows of a table that the migration left empty, so everything else is refused.
//! Each written cell counts as read. The new commit names the originals, so that each applies once.

mod identities;
mod originals;

use std::cmp::Ordering;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use anabranch_base::ErrorCode;
use anabranch_history::{
    AmendmentKind, Branch, Commit, CommitContent, CommitKind, History, LogTimeline, RowDelta,
    TableWrites, WriteKind,
};
use anabranch_migrate::{Dialect, MigrationFile, Plan, compute_chain_hash};
use anabranch_sql::{ReadColumns, ReadLog};
use anabranch_table::{
    ChainHash, Column, Key, Row, RowChange, RowId, Schema, SchemaVersion, Snapshot, TableId,
    TableSchema,
};
use itertools::Itertools;

use self::identities::ExpectedKeys;
use self::originals::RemainingWork;
use super::net_change::{commit_net_change, list_original_ids};
use crate::commit_factory::CommitFactory;
use crate::pending::list_pending_commits;
use crate::sql::find_first_violation;
use crate::storage::{BranchState, Update};
use crate::{Error, MergeReport, Result};

/// The branch `name`, whose last migration is the migration `version` of the current branch `head`.
struct RenumberedBranch<'a> {
    history: &'a History,
    name: &'a str,
    source: &'a Branch,
    head: &'a Branch,
    version: SchemaVersion,
}

/// Commits the work of `source`, the branch `name` with `state`, if its only difference in migrations is
/// the number of its last one. Otherwise returns `None`.
pub(crate) fn merge_renumbered_work(
    update: &mut Update,
    name: &str,
    source: &Branch,
    state: &BranchState,
) -> Result<Option<MergeReport>> {
    let (history, head) = (&update.get_history().clone(), &update.get_head().clone());
    let Some(version) = find_new_number(history, source, state, head)? else { return Ok(None) };
    let branch = RenumberedBranch { history, name, source, head, version };
    let pending = list_pending_commits(history.get_nodes(), source, state, state.published.index)?;
    let commits = pending.into_iter().map(|pending| pending.commit).collect_vec();
    let log = branch.find_unseen_log(state)?;
    let work = branch.find_remaining_work(&log, state, &commits)?;
    if work.originals.is_empty() && !work.copy_ids.is_empty() {
        return Ok(Some(MergeReport::default()));
    }
    if update.get_working_set().is_dirty() || update.state.stopped_merge.is_some() {
        let message = format!(
            "the work of {name} cannot be copied beside uncommitted changes or a stopped merge"
        );
        let hint = "run `anabranch commit` or `anabranch merge --abort`, and repeat the command";
        return Err(Error::refuse_with_hint(ErrorCode::Usage, message, hint));
    }
    let (rows, mut reads) = (update.get_snapshot()?, ReadLog::default());
    let mut edited = rows.clone();
    let source_schema = history.get_schema(source, source.get_version())?;
    branch.require_older_commits(&commits)?;
    let (mut tables, mut expected) = (Vec::new(), ExpectedKeys::new());
    for (table, keys) in branch.list_written_keys(&work)? {
        let table = source_schema.require_table(table)?;
        let changes = branch.list_changes(&work, table.id, keys)?;
        if !changes.is_empty() {
            branch.copy_changes(table, &changes, &mut edited, &mut reads, &mut expected)?;
            tables.push((table, changes));
        }
    }
    for (table, changes) in &tables {
        branch.check_parents((&log, &work), (table, changes), &edited, &mut expected)?;
    }
    branch.check_expected_keys(&log, &work.copy_ids, &expected)?;
    if let Some(violation) = find_first_violation(history.get_nodes(), &rows, &edited)? {
        return Err(branch.create_error(violation));
    }
    update.set_snapshot(&edited, &reads)?;
    let subjects = work.originals.iter();
    let subjects = subjects.filter(|it| it.is_visible() && it.amendments.is_empty());
    let subjects =
        subjects.map(|it| format!("\n{:.100}", it.message.lines().next().unwrap_or_default()));
    let message = format!("Merge {name}\n{}", subjects.take(100).join(""));
    let factory = CommitFactory::new(update.storage.get_options());
    let content = factory.describe_commit(head, CommitKind::Regular, &message);
    // An earlier release recognizes the copy by this nonce.
    let nonce = commits.iter().fold(0, |nonce, commit| nonce ^ commit.nonce);
    let ids = work.originals.iter().flat_map(list_original_ids).collect();
    let commit = commit_net_change(update, CommitContent { nonce, ..content }, ids)?;
    Ok(Some(MergeReport {
        merged_commit_count: commit.is_some().into(),
        commit,
        ..MergeReport::default()
    }))
}

fn select_cells(row: &Row, indexes: &[usize]) -> Row {
    indexes.iter().map(|&index| row[index].clone()).collect()
}

/// Returns whether `plan` leaves the cells of `table`, its name and the names of its columns as they are.
fn keeps_named_cells(plan: &Plan, table: &TableSchema) -> bool {
    let has_names = |new: &TableSchema| {
        let has_name = |old: &Column| new.get_column(old.id).is_some_and(|it| it.name == old.name);
        new.name == table.name && table.columns.iter().all(has_name)
    };
    !plan.is_refused()
        && plan.keeps_cells(table.id)
        && plan.schema().get_table(table.id).is_some_and(|new| has_names(new))
}

/// Returns the version at which `head` has the last migration of `source`, if that is unpublished and is
/// the first in which they differ. An earlier release stores the same file without its dialect, so that
/// can be the same version.
fn find_new_number(
    history: &History,
    source: &Branch,
    state: &BranchState,
    head: &Branch,
) -> Result<Option<SchemaVersion>> {
    let last = source.get_version();
    let get_hash = |branch: &Branch, version| {
        branch.get_version_info(SchemaVersion(version)).unwrap_or_default().chain_hash
    };
    if last <= state.published_version
        || get_hash(source, last.0) == get_hash(head, last.0)
        || get_hash(source, last.0 - 1) != get_hash(head, last.0 - 1)
    {
        return Ok(None);
    }
    let hash_tokens = |branch, version| -> Result<Vec<ChainHash>> {
        let file = MigrationFile { version: last, ..history.get_migration(branch, version)? };
        let hash =
            |dialect| Ok(compute_chain_hash(&ChainHash::default(), &file.with_dialect(dialect))?);
        Dialect::IMPLICIT.into_iter().map(hash).collect()
    };
    let expected = hash_tokens(source, last)?;
    for version in (last.0..=head.get_version().0).map(SchemaVersion) {
        if hash_tokens(head, version)?.iter().any(|hash| expected.contains(hash)) {
            return Ok(Some(version));
        }
    }
    Ok(None)
}

impl RenumberedBranch<'_> {
    fn create_error(&self, cause: impl std::fmt::Display) -> Error {
        let Self { name, version, .. } = self;
        Error::refuse_with_hint(
            ErrorCode::SchemaVersion,
            format!(
                "migration {} of {name} is migration {version} here, and its work cannot be copied: {cause}",
                self.source.get_version()
            ),
            format!(
                "print the rows with `anabranch log {name}` and `anabranch show COMMIT`, and write them again"
            ),
        )
    }

    fn create_row_error(&self, table: &TableSchema, key: &Key, problem: &str) -> Error {
        self.create_error(format_args!("row {} of {} {problem}", table.format_key(key), table.name))
    }

    /// Fails unless the current branch has those of `commits` that write to a version before the last.
    fn require_older_commits(&self, commits: &[Commit]) -> Result<()> {
        let last = self.source.get_version();
        for commit in
            commits.iter().filter(|it| it.list_affected_changesets().any(|it| it.version < last))
        {
            if !self.history.contains_commit(
                self.head,
                &LogTimeline::default(),
                &commit.to_parent(),
            )? {
                return Err(self.create_error(format_args!(
                    "commit {:.12} writes to an older version",
                    commit.id()
                )));
            }
        }
        Ok(())
    }

    /// Returns the keys that `work` writes at the last version. Fails unless the net change of those rows
    /// shows what it did.
    fn list_written_keys(&self, work: &RemainingWork) -> Result<BTreeMap<TableId, BTreeSet<Key>>> {
        let (nodes, last) = (self.history.get_nodes(), self.source.get_version());
        let mut keys = BTreeMap::<_, BTreeSet<_>>::new();
        let rows = self.history.get_head(self.source)?;
        let copied_rows = work.copied_branch.as_ref().map(|it| self.history.get_head(it));
        let copied_rows = copied_rows.transpose()?;
        for commit in &work.commits {
            // An amendment can undo a write that is already copied.
            let amendments = commit.amendments.iter().filter(|_| copied_rows.is_some());
            let amended = amendments.filter(|it| it.kind != AmendmentKind::Confirm);
            let changesets = commit.changesets.iter().chain(amended.map(|it| &it.writes));
            for (table, writes) in
                changesets.filter(|it| it.version == last).flat_map(|it| &it.tables)
            {
                let was_empty = match &copied_rows {
                    Some(copied_rows) => copied_rows.get_rows_tree(*table).is_empty(),
                    None => true,
                };
                // Whatever the commits did with their own rows, the net change only inserts.
                if was_empty && self.history.is_base_empty(self.source, last, *table)? {
                    if let Entry::Vacant(entry) = keys.entry(*table) {
                        let entries = rows.get_rows_tree(*table).scan(nodes).into_entries();
                        entry.insert(
                            entries.map_ok(|(key, _)| Key::from_slice(&key)).try_collect()?,
                        );
                    }
                    continue;
                }
                let TableWrites::Rows(writes) = writes else {
                    return Err(self
                        .create_error(format_args!("commit {:.12} is a bulk write", commit.id())));
                };
                for write in writes {
                    let has_key = |rows: &Snapshot| {
                        rows.get_rows_tree(*table).contains_key(nodes, &write.key)
                    };
                    let is_reinserted = match (&write.delta, &copied_rows) {
                        (RowDelta::Delete(_), None) => has_key(&rows)?,
                        (RowDelta::Delete(_) | RowDelta::Insert(_), Some(copied_rows)) => {
                            has_key(copied_rows)? && has_key(&rows)?
                        }
                        _ => false,
                    };
                    if write.kind != WriteKind::Edit || is_reinserted {
                        return Err(self.create_error(format_args!(
                            "commit {:.12} changes or reuses a key, or resolves a conflict",
                            commit.id()
                        )));
                    }
                    keys.entry(*table).or_default().insert(write.key.clone());
                }
            }
        }
        Ok(keys)
    }

    /// Returns the table of `current` that corresponds to `table` of the source, and the index there of
    /// each of its columns. Fails if another migration has changed what its rows mean.
    fn map_table<'s>(
        &self,
        table: &TableSchema,
        current: &'s Schema,
    ) -> Result<(&'s TableSchema, Vec<usize>)> {
        let create_error = || {
            self.create_error(format_args!(
                "another migration reads or changes the table {}",
                table.name
            ))
        };
        let renumbered = self.history.get_schema(self.head, self.version)?;
        let named = renumbered.find_table(&table.name).ok_or_else(create_error)?;
        let target = current.get_table(named.id).ok_or_else(create_error)?;
        let common =
            self.history.get_schema(self.source, SchemaVersion(self.source.get_version().0 - 1))?;
        // The source's migration can have renamed the table, or filled it from others.
        let own_plan = self.history.get_plan(self.source, self.source.get_version())?;
        let is_input = |older: &TableSchema| {
            let mut dependents = BTreeSet::from([older.id]);
            own_plan.get_data_flow().add_dependent_tables(&mut dependents);
            dependents.contains(&table.id)
        };
        let is_predecessor = |older: &TableSchema| older.id == table.id || older.name == table.name;
        let inputs = common.tables.values().filter(|it| is_predecessor(it) || is_input(it));
        let inputs = inputs.collect_vec();
        for version in (self.source.get_version().0..=current.version.0).map(SchemaVersion) {
            let plan = self.history.get_plan(self.head, version)?;
            let is_input_preserved = |older: &TableSchema| {
                let has_name =
                    plan.schema().get_table(older.id).is_some_and(|it| it.name == older.name);
                (!is_predecessor(older) || has_name && plan.preserves_rows(older.id))
                    && (older.id == table.id || keeps_named_cells(&plan, older))
            };
            let is_preserved = match version.cmp(&self.version) {
                Ordering::Less => inputs.iter().all(|older| is_input_preserved(older)),
                Ordering::Equal => true,
                Ordering::Greater => plan.preserves_rows(target.id),
            };
            if !is_preserved {
                return Err(create_error());
            }
        }
        let find_index = |column: &Column| {
            let same = &named.columns[named.find_column_index(&column.name)?];
            // A column of the common version has one ID in both chains.
            let is_common = named.id == table.id
                && common.get_table(table.id).is_some_and(|it| it.get_column(column.id).is_some());
            let is_same =
                same.column_type == column.column_type && (!is_common || same.id == column.id);
            target.get_column_index(same.id).filter(|_| is_same)
        };
        let indexes: Option<Vec<_>> = table.columns.iter().map(find_index).collect();
        let indexes = indexes.ok_or_else(create_error)?;
        let list_key_indexes = |table: &TableSchema| {
            let sources = table.content_key.iter().flat_map(|key| &key.source_columns);
            table
                .primary_key
                .iter()
                .chain(sources)
                .filter_map(|&id| table.get_column_index(id))
                .collect_vec()
        };
        match list_key_indexes(table)
            .into_iter()
            .map(|index| indexes[index])
            .eq(list_key_indexes(target))
        {
            true => Ok((target, indexes)),
            false => Err(create_error()),
        }
    }

    /// Returns `row` of the source as it was before `work`.
    fn get_earlier_row(&self, work: &RemainingWork, row: &RowId) -> Result<Option<Row>> {
        let (nodes, last) = (self.history.get_nodes(), self.source.get_version());
        let base = self.history.get_base_row(self.source, last, row)?;
        let Some(copied) = &work.copied_branch else { return Ok(base) };
        // The effect of a write to an older version is no part of the work.
        if self.history.get_base_row(copied, last, row)? != base {
            let schema = self.history.get_schema(self.source, last)?;
            let table = schema.require_table(row.table)?;
            return Err(self.create_row_error(table, &row.key, "has changed since"));
        }
        Ok(self.history.get_head(copied)?.get_row(nodes, row.table, &row.key)?)
    }

    /// Returns what `work` has changed in the rows `keys` of the source's `table`.
    fn list_changes(
        &self,
        work: &RemainingWork,
        table: TableId,
        keys: BTreeSet<Key>,
    ) -> Result<Vec<RowChange>> {
        let (rows, mut changes) = (self.history.get_head(self.source)?, Vec::new());
        for key in keys {
            let row = RowId { table, key };
            let before = self.get_earlier_row(work, &row)?;
            let after = rows.get_row(self.history.get_nodes(), table, &row.key)?;
            changes.extend((before != after).then_some(RowChange { key: row.key, before, after }));
        }
        Ok(changes)
    }

    /// Applies `changes` of the source's `table` to `edited`, and adds the rows that existed to `expected`.
    fn copy_changes(
        &self,
        table: &TableSchema,
        changes: &[RowChange],
        edited: &mut Snapshot,
        reads: &mut ReadLog,
        expected: &mut ExpectedKeys,
    ) -> Result<()> {
        let nodes = self.history.get_nodes();
        let schema = edited.schema.clone();
        let (target, indexes) = self.map_table(table, &schema)?;
        let referenced = schema
            .list_references_to(target.id)
            .flat_map(|(_, key)| &key.parent_columns)
            .collect_vec();
        let mut copies = Vec::new();
        for RowChange { key, before, after } in changes.iter().cloned() {
            let create_error = |problem: &str| self.create_row_error(table, &key, problem);
            let current = edited.get_row(nodes, target.id, &key)?;
            // A delete also removes the cells of the columns that other migrations have added.
            let has_unseen_cell = |row: &Row| {
                let mut cells = target.columns.iter().zip(row).enumerate();
                cells.any(|(index, (column, cell))| {
                    !indexes.contains(&index) && *cell != column.absent_value
                })
            };
            if current.as_ref().map(|row| select_cells(row, &indexes)) != before
                || after.is_none() && current.as_ref().is_some_and(has_unseen_cell)
            {
                return Err(create_error("has changed since"));
            }
            let copy = after.map(|cells| {
                let create_row =
                    || -> Row { target.columns.iter().map(|it| it.absent_value.clone()).collect() };
                let mut row = current.clone().unwrap_or_else(create_row);
                indexes.iter().zip(cells).for_each(|(&index, cell)| row[index] = cell);
                row
            });
            let is_written = |index: &usize| {
                current.as_ref().map(|it| &it[*index]) != copy.as_ref().map(|it| &it[*index])
            };
            let written = (0..target.columns.len()).filter(is_written);
            let written = written.map(|index| target.columns[index].id).collect_vec();
            if current.is_some() && written.iter().any(|column| referenced.contains(&column)) {
                return Err(create_error("loses a value that other rows can refer to"));
            }
            if let Some(Err(error)) = copy.as_ref().map(|row| target.validate_row(row)) {
                return Err(create_error(&format!("is invalid here: {error}")));
            }
            if current.is_some() {
                expected.entry(target.id).or_default().insert(key.clone(), written.clone());
            }
            let assignment =
                written.into_iter().filter(|column| !target.primary_key.contains(column)).collect();
            reads.record_read(
                target.id,
                &key,
                &ReadColumns { assignment, ..ReadColumns::default() },
            );
            copies.push(RowChange { key, before: current, after: copy });
        }
        edited.apply_changes(nodes, &[(target.id, copies)])?;
        Ok(())
    }
}
