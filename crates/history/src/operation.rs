//! Operations: the groups of a commit's writes that can only be discarded together.
//!
//! The keys of a key change belong to one operation, and so do a foreign key action and its cause, and
//! the columns of one reference.

mod references;
mod replay;
mod unrecorded;

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{RowId, SchemaVersion, TableId};

use self::references::{list_reference_operations, merge_overlapping_operations};
pub(crate) use self::replay::link_possible_actions;
use crate::{Branch, Changeset, CommitContent, History, Result, TableWrites, WriteTarget};

/// By default, a commit that links more keys and cells than this does not tell its operations apart.
pub const MAX_LINKED_COUNT: usize = 1_000_000;

/// The operation index of linked writes whose operations are not told apart.
pub const INEXACT_OPERATION_INDEX: u32 = u32::MAX;

/// Set in the index of an operation that moves an insert to another content key, or discards such a move.
pub(crate) const AUTOMATIC_OPERATION_FLAG: u32 = 1 << 31;

pub(crate) fn is_automatic_operation(index: u32) -> bool {
    index & AUTOMATIC_OPERATION_FLAG != 0 && index != INEXACT_OPERATION_INDEX
}

/// Writes or amendments of one commit that can only be discarded together.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Operation {
    /// The written keys and cells, in ascending order.
    pub targets: Vec<WriteTarget>,
    /// If false, the targets include every write that may belong with one of them.
    pub is_recorded: bool,
    /// Whether a merge made it without a user's choice, to separate rows that have one content key.
    pub is_automatic: bool,
}

impl History {
    /// Returns the operations of `commit` that have several writes or are automatic.
    /// `branch` supplies the schemas.
    pub fn list_operations(
        &self,
        branch: &Branch,
        commit: &CommitContent,
    ) -> Result<Vec<Operation>> {
        if let Some(moves) = unrecorded::infer_moves(commit) {
            return Ok(moves);
        }
        let mut operations =
            self.list_changeset_operations(branch, commit.list_affected_changesets())?;
        let linked_count = operations.len();
        for changeset in commit.list_affected_changesets() {
            let schema = self.get_schema(branch, changeset.version)?;
            operations.extend(list_reference_operations(self.get_nodes(), &schema, changeset)?);
        }
        Ok(match operations.len() > linked_count {
            true => merge_overlapping_operations(operations),
            false => operations,
        })
    }

    fn list_changeset_operations<'a>(
        &self,
        branch: &Branch,
        changesets: impl Iterator<Item = &'a Changeset>,
    ) -> Result<Vec<Operation>> {
        let mut recorded: BTreeMap<u32, Vec<WriteTarget>> = BTreeMap::new();
        let mut by_version: BTreeMap<SchemaVersion, Vec<&(TableId, TableWrites)>> = BTreeMap::new();
        for &Changeset { version, ref tables } in changesets {
            by_version.entry(version).or_default().extend(tables);
            for (table, writes) in tables {
                let mut add_targets = |key: &_, indexes: &[(_, u32)]| {
                    for &(column, index) in indexes {
                        let row = RowId { table: *table, key: Clone::clone(key) };
                        recorded.entry(index).or_default().push(WriteTarget {
                            version,
                            row,
                            column,
                        });
                    }
                };
                match writes {
                    TableWrites::Rows(writes) => {
                        for write in writes {
                            let metadata = write.metadata.iter();
                            metadata.for_each(|it| add_targets(&write.key, &it.operation_indexes));
                        }
                    }
                    TableWrites::Bulk(write) => {
                        for entry in write.list_metadata(self.get_nodes()) {
                            let (key, entry) = entry?;
                            add_targets(&key, &entry.operation_indexes);
                        }
                    }
                }
            }
        }
        let inexact = recorded.remove(&INEXACT_OPERATION_INDEX).unwrap_or_default();
        let inexact = self.group_by_connected_tables(branch, inexact)?;
        let inexact = inexact.into_iter().map(|targets| (INEXACT_OPERATION_INDEX, targets));
        let create_operation = |(index, targets)| Operation {
            targets,
            is_recorded: index != INEXACT_OPERATION_INDEX,
            is_automatic: is_automatic_operation(index),
        };
        let mut operations =
            Vec::from_iter(recorded.into_iter().chain(inexact).map(create_operation));
        for (version, tables) in by_version {
            let schema = self.get_schema(branch, version)?;
            operations.extend(unrecorded::infer_operations(
                self.get_nodes(),
                &schema,
                &tables,
                false,
            )?);
        }
        operations.retain_mut(|Operation { targets, is_automatic, .. }| {
            targets.sort();
            targets.dedup();
            targets.len() > 1 || *is_automatic
        });
        Ok(operations)
    }

    /// Divides `targets` into groups of tables that no foreign key connects with each other.
    fn group_by_connected_tables(
        &self,
        branch: &Branch,
        targets: Vec<WriteTarget>,
    ) -> Result<Vec<Vec<WriteTarget>>> {
        let (mut sets, mut elements) = (DisjointSets::default(), BTreeMap::new());
        let mut find_set = |sets: &mut DisjointSets, table| {
            let element = *elements.entry(table).or_insert_with(|| sets.add_element());
            sets.find_root(element)
        };
        for version in BTreeSet::from_iter(targets.iter().map(|target| target.version)) {
            for child in self.get_schema(branch, version)?.tables.values() {
                for key in &child.foreign_keys {
                    let pair = [child.id, key.parent_table].map(|it| find_set(&mut sets, it));
                    sets.merge_sets(pair[0], pair[1]);
                }
            }
        }
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for target in targets {
            groups.entry(find_set(&mut sets, target.row.table)).or_default().push(target);
        }
        Ok(groups.into_values().collect())
    }
}

/// A partition of the elements `0..n`.
#[derive(Default)]
pub(crate) struct DisjointSets {
    parents: Vec<usize>,
}

impl DisjointSets {
    /// Returns a new element, which is a set by itself.
    pub fn add_element(&mut self) -> usize {
        self.parents.push(self.parents.len());
        self.parents.len() - 1
    }

    /// Returns the least element of the set that has `element`.
    pub fn find_root(&mut self, mut element: usize) -> usize {
        while self.parents[element] != element {
            self.parents[element] = self.parents[self.parents[element]];
            element = self.parents[element];
        }
        element
    }

    pub fn merge_sets(&mut self, first: usize, second: usize) {
        let (first, second) = (self.find_root(first), self.find_root(second));
        self.parents[first.max(second)] = first.min(second);
    }
}
