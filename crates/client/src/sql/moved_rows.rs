//! Keeps the new references of a transaction with their parents if other transactions update primary keys.
//!
//! Its writes will descend from theirs, so no merge compares the two.

use std::collections::{BTreeSet, HashMap};

use anabranch_history::{Commit, HistoryError, TableWrites};
use anabranch_sql::ReadLog;
use anabranch_table::{RowChange, RowId, Snapshot, TableSchema, Value};
use anabranch_tree::Direction;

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
        for key in &table.foreign_keys {
            let mut references = BTreeSet::new();
            for RowChange { before, after, .. } in changes {
                let Some(row) = after else { continue };
                let values = Vec::from_iter(
                    table.get_column_indexes(&key.columns).map(|it| row[it].clone()),
                );
                if table.has_changed_cells(&key.columns, before.as_ref(), Some(row))
                    && !values.iter().any(Value::is_null)
                {
                    references.insert(values);
                }
            }
            let parent = self.snapshots[0].schema.require_table(key.parent_table)?;
            for values in references {
                let find_holder = |index: usize| {
                    let nodes = self.states[index].stores.get_nodes();
                    let keys = self.snapshots[index].find_keys(
                        nodes,
                        parent,
                        &key.parent_columns,
                        &values,
                        1,
                    );
                    keys.map(|mut keys| keys.pop())
                };
                if let (Some(old_key), Some(key)) = (find_holder(0)?, find_holder(1)?)
                    && (old_key != key
                        || self.has_moved(parent, &RowId { table: parent.id, key })?)
                {
                    return Err(Error::Serialization(format!(
                        "another transaction gave a key of row {} of {} to another row",
                        parent.format_key(&old_key),
                        parent.name
                    )));
                }
            }
        }
        Ok(())
    }

    /// Returns whether a key update that only one state has may concern the key of `row`.
    fn has_moved(&mut self, table: &TableSchema, row: &RowId) -> Result<bool> {
        let describe_key = |reads: &'a ReadLog| {
            (reads.get_read_columns(row).has_former_key(), reads.get_origin(row))
        };
        let [old, new] = self.states.map(|it| describe_key(&it.get_working_set().reads));
        if old != new {
            return Ok(true);
        }
        let nodes = self.states[1].stores.get_nodes();
        let [old_row, new_row] = [0, 1].map(|index| {
            self.snapshots[index].get_row(
                self.states[index].stores.get_nodes(),
                row.table,
                &row.key,
            )
        });
        let is_changed = old_row? != new_row?;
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
                for (_, writes) in changeset.tables.iter().filter(|it| it.0 == table.id) {
                    // An amendment does not tell the kind of its writes.
                    let may_have_moved = match writes {
                        TableWrites::Rows(writes) => {
                            let index = writes.binary_search_by(|write| write.key.cmp(&row.key));
                            index.is_ok_and(|it| is_amended || writes[it].kind.is_key_update())
                        }
                        TableWrites::Bulk(write) => {
                            (is_amended && is_changed) || write.is_key_update(nodes, &row.key)?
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
            let relevant = entry.commits.into_iter().map(|it| it.commit).filter(may_update_keys);
            for commit in relevant {
                if commits.remove(&commit.id()).is_none() {
                    commits.insert(commit.id(), commit);
                }
            }
        }
    }
    Ok(commits.into_values().collect())
}

fn may_update_keys(commit: &Commit) -> bool {
    let mut tables = commit.changesets.iter().flat_map(|changeset| &changeset.tables);
    !commit.amendments.is_empty() || tables.any(|(_, writes)| writes.has_former_keys())
}
