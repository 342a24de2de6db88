//! Puts the columns of one reference that a commit writes into one operation.
//!
//! The schema tells that, so no commit records it.

use std::collections::BTreeMap;

use anabranch_table::{RowId, Schema};
use anabranch_tree::NodeStore;
use itertools::Itertools;

use super::{DisjointSets, Operation};
use crate::history::get_table;
use crate::{Changeset, Result, TableWrites, WriteTarget};

/// Returns an operation for each reference of which an update in `changeset` writes several columns.
pub(super) fn list_reference_operations(
    nodes: &NodeStore,
    schema: &Schema,
    changeset: &Changeset,
) -> Result<Vec<Operation>> {
    let mut operations = Vec::new();
    for (id, writes) in &changeset.tables {
        let table = get_table(schema, *id)?;
        let references = table.foreign_keys.iter().map(|key| {
            key.columns.iter().copied().filter(|it| !table.primary_key.contains(it)).collect_vec()
        });
        let references = references.filter(|columns| columns.len() > 1).collect_vec();
        if references.is_empty() || matches!(writes, TableWrites::Bulk(it) if it.before.is_empty())
        {
            continue;
        }
        for write in writes.list_writes(nodes, table).filter_ok(|it| !it.is_structural()) {
            let write = write?;
            let row = RowId { table: *id, key: write.key.clone() };
            let key = WriteTarget::from_key(changeset.version, row);
            for columns in &references {
                let columns = write.delta.select_written_columns(columns).into_iter();
                let targets = columns.map(|it| key.with_column(Some(it))).sorted().collect_vec();
                if targets.len() > 1 {
                    operations.push(Operation { targets, is_recorded: true, is_automatic: false });
                }
            }
        }
    }
    Ok(operations)
}

/// Replaces those of `operations` that share a target by their union.
pub(super) fn merge_overlapping_operations(operations: Vec<Operation>) -> Vec<Operation> {
    let (mut sets, mut elements) = (DisjointSets::default(), BTreeMap::new());
    for operation in &operations {
        let element = sets.add_element();
        for target in &operation.targets {
            sets.merge_sets(element, *elements.entry(target).or_insert(element));
        }
    }
    let mut merged = BTreeMap::<usize, Operation>::new();
    for (element, operation) in operations.into_iter().enumerate() {
        let Some(union) = merged.get_mut(&sets.find_root(element)) else {
            merged.insert(element, operation);
            continue;
        };
        union.targets.extend(operation.targets);
        union.is_recorded &= operation.is_recorded;
        union.is_automatic |= operation.is_automatic;
    }
    let sort_targets = |operation: Operation| Operation {
        targets: operation.targets.into_iter().sorted().dedup().collect(),
        ..operation
    };
    merged.into_values().map(sort_targets).collect()
}
