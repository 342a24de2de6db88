//! Keeps new references with their parents if a concurrent transaction gives keys to other rows.
//!
//! The writes of one will descend from those of the other, so no merge compares the two.

use std::collections::{BTreeSet, HashMap};

use anabranch_history::{Commit, HistoryError, RowDelta, TableWrites};
use anabranch_sql::{ReadLog, RowSource};
use anabranch_table::{ForeignKey, RowChange, RowId, Snapshot, TableSchema, Value};
use anabranch_tree::{Direction, NodeStore};
use itertools::Itertools;

use super::transaction::BATCH_ROW_COUNT;
use crate::storage::Workspace;
use crate::{Error, Result};

/// Compares the state at the start of a transaction with the one that it is stored in.
pub(super) struct MovedRows<'a> {
    states: [&'a Workspace; 2],
    snapshots: [&'a Snapshot; 2],
    /// The commits that only one of the states has, once they are read. `None` if the clone lacks some.
    commits: Option<Option<Vec<Commit>>>,
}

impl<'a> MovedRows<'a> {
    /// Each argument has the start first.
    pub fn new(states: [&'a Workspace; 2], snapshots: [&'a Snapshot; 2]) -> Self {
        Self { states, snapshots, commits: None }
    }

    /// Fails if `changes` of `table` add a reference to a key that has passed to another row.
    pub fn check_references(&mut self, table: &TableSchema, changes: &[RowChange]) -> Result<()> {
        let nodes = self.states.map(|state| state.stores.get_nodes());
        check_holders(nodes, self.snapshots, table, changes, |row| self.has_moved(row))
    }

    /// Fails if another transaction has added a reference to a key that this one, whose rows are
    /// `edited` and whose log is `reads`, has given to another row.
    pub fn check_concurrent_references(&self, edited: &Snapshot, reads: &ReadLog) -> Result<()> {
        let (nodes, [original, latest]) = (self.states[0].stores.get_nodes(), self.snapshots);
        let log = &reads.operations;
        for table in edited.schema.tables.values() {
            let is_released =
                |key: &ForeignKey| log.get_released_tables().contains(&key.parent_table);
            if !table.foreign_keys.iter().any(is_released) {
                continue;
            }
            for batch in &original.diff_table(nodes, table, latest).chunks(BATCH_ROW_COUNT) {
                let batch: Vec<RowChange> = batch.try_collect()?;
                check_holders([nodes; 2], [original, edited], table, &batch, |row| {
                    let get_row = |rows: &Snapshot| rows.get_row(nodes, row.table, &row.key);
                    let is_changed = get_row(original)? != get_row(edited)?;
                    Ok(find_other_source(nodes, reads, row, is_changed)?.is_some()
                        || log.has_delete_action(nodes, row)?)
                })?;
            }
        }
        Ok(())
    }

    /// Returns whether a key update or a delete that only one state has may concern the key of `row`.
    fn has_moved(&mut self, row: &RowId) -> Result<bool> {
        let nodes = self.states[1].stores.get_nodes();
        let [old_row, new_row] = [0, 1].map(|index| {
            self.snapshots[index].get_row(
                self.states[index].stores.get_nodes(),
                row.table,
                &row.key,
            )
        });
        let is_changed = old_row? != new_row?;
        let [old, new] = self.states.map(|state| {
            find_other_source(
                state.stores.get_nodes(),
                &state.get_working_set().reads,
                row,
                is_changed,
            )
        });
        if old? != new? {
            return Ok(true);
        }
        let [old, new] = self.states.map(|it| &it.state.deleted_parents);
        if is_changed && new.may_contain_since(old, row) {
            return Ok(true);
        }
        if self.commits.is_none() {
            self.commits = Some(match list_differing_commits(self.states) {
                Err(Error::History(HistoryError::EntryNotHeld(_))) => None,
                commits => Some(commits?),
            });
        }
        let Some(Some(commits)) = &self.commits else { return Ok(is_changed) };
        for commit in commits {
            let written = commit.changesets.iter().map(|it| (false, it));
            for (is_amended, changeset) in
                written.chain(commit.amendments.iter().map(|it| (true, &it.writes)))
            {
                for (_, writes) in changeset.tables.iter().filter(|it| it.0 == row.table) {
                    // An amendment does not tell the kind of its writes.
                    let may_have_moved = match writes {
                        TableWrites::Rows(writes) => {
                            let index = writes.binary_search_by(|write| write.key.cmp(&row.key));
                            index.is_ok_and(|it| {
                                is_amended
                                    || writes[it].kind.is_reusing_key()
                                    || is_delete(&writes[it].delta)
                            })
                        }
                        TableWrites::Bulk(write) => {
                            (is_amended && is_changed)
                                || write.is_key_update(nodes, &row.key)?
                                || write
                                    .find_metadata(nodes, &row.key)?
                                    .is_some_and(|it| it.kind.is_reusing_key())
                                || write.before.contains_key(nodes, &row.key)?
                                    && !write.after.contains_key(nodes, &row.key)?
                        }
                    };
                    if may_have_moved {
                        return Ok(true);
                    }
                }
            }
        }
        Ok(false)
    }
}

/// Fails if `changes` of `table` add a reference whose value has different rows in the two `snapshots`,
/// or a row for which `has_moved` holds.
pub(super) fn check_holders(
    nodes: [&NodeStore; 2],
    snapshots: [&Snapshot; 2],
    table: &TableSchema,
    changes: &[RowChange],
    mut has_moved: impl FnMut(&RowId) -> Result<bool>,
) -> Result<()> {
    for key in &table.foreign_keys {
        let mut references = BTreeSet::new();
        for RowChange { before, after, .. } in changes {
            let Some(row) = after else { continue };
            let values =
                Vec::from_iter(table.get_column_indexes(&key.columns).map(|it| row[it].clone()));
            if table.has_changed_cells(&key.columns, before.as_ref(), Some(row))
                && !values.iter().any(Value::is_null)
            {
                references.insert(values);
            }
        }
        let parent = snapshots[0].schema.require_table(key.parent_table)?;
        for values in references {
            let find_holder = |index: usize| {
                let keys = snapshots[index].find_keys(
                    nodes[index],
                    parent,
                    &key.parent_columns,
                    &values,
                    1,
                );
                keys.map(|mut keys| keys.pop())
            };
            if let (Some(old_key), Some(key)) = (find_holder(0)?, find_holder(1)?)
                && (old_key != key || has_moved(&RowId { table: parent.id, key })?)
            {
                return Err(Error::Serialization(format!(
                    "one transaction refers to row {} of {}, and a concurrent one may give its key to another row",
                    parent.format_key(&old_key),
                    parent.name
                )));
            }
        }
    }
    Ok(())
}

/// Returns where the row with the key of `row` came from, if `reads` gives that key to another row. An
/// insert does so only if it `is_changed`.
fn find_other_source(
    nodes: &NodeStore,
    reads: &ReadLog,
    row: &RowId,
    is_changed: bool,
) -> Result<Option<RowSource>> {
    Ok(Some(reads.operations.find_source(nodes, row)?).filter(|source| match source {
        RowSource::Key(key) => *key != row.key,
        RowSource::Inserted => is_changed,
        RowSource::Unknown => true,
    }))
}

/// Returns the commits, stashed or not, that only one of `states` has.
fn list_differing_commits(states: [&Workspace; 2]) -> Result<Vec<Commit>> {
    let [start, current] = states.map(Workspace::get_clean_branch);
    let common_index = match current
        .contains_entry(states[1].stores.get_nodes(), &start.get_tip())?
    {
        true => start.get_tip().index,
        false => states[0].state.branch.published.index.min(states[1].state.branch.published.index),
    };
    let mut commits = HashMap::new();
    for state in states {
        let (branch, indexes) = (state.get_clean_branch(), common_index + 1..=u64::MAX);
        for entry in branch.read_entries(state.stores.get_nodes(), indexes, Direction::Forward)? {
            let entry = entry?;
            branch.require_trees(&entry)?;
            let relevant = entry.commits.into_iter().map(|it| it.commit).filter(may_release_keys);
            for commit in relevant {
                if commits.remove(&commit.id()).is_none() {
                    commits.insert(commit.id(), commit);
                }
            }
        }
    }
    Ok(commits.into_values().collect())
}

fn is_delete(delta: &RowDelta) -> bool {
    matches!(delta, RowDelta::Delete(_))
}

fn may_release_keys(commit: &Commit) -> bool {
    let mut tables = commit.changesets.iter().flat_map(|changeset| &changeset.tables);
    !commit.amendments.is_empty()
        || tables.any(|(_, writes)| match writes {
            TableWrites::Rows(rows) => {
                rows.iter().any(|it| it.kind.is_reusing_key() || is_delete(&it.delta))
            }
            TableWrites::Bulk(_) => true,
        })
}
