//! The conservative rule for commits of format version 3 or older, which record no operations.
//!
//! If a foreign key has an action, and the commit has both a possible cause and a possible result of
//! it, then all of those belong to one operation. So do all key changes of one table.

use std::collections::{BTreeMap, HashMap};

use anabranch_table::{ColumnId, ForeignKey, ForeignKeyAction, RowId, Schema, TableId};
use anabranch_tree::NodeStore;
use itertools::Itertools;

use super::{DisjointSets, Operation};
use crate::history::get_table;
use crate::{
    Amendment, CommitContent, Result, RowDelta, RowWrite, TableWrites, WriteKind, WriteTarget,
    compute_copy_identity,
};

/// The writes to one table that the rule does not tell apart.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum WriteClass {
    KeyChange,
    Delete,
    /// The updates that ran `ON DELETE` actions.
    Replacement,
    Update(ColumnId),
}

/// Returns the operations of the writes among `tables`, by default only of those without metadata.
pub(super) fn infer_operations(
    nodes: &NodeStore,
    schema: &Schema,
    tables: &[&(TableId, TableWrites)],
    includes_recorded: bool,
) -> Result<Vec<Operation>> {
    let mut sets = DisjointSets::default();
    let mut classes: BTreeMap<(TableId, WriteClass), (usize, Vec<WriteTarget>)> = BTreeMap::new();
    for &&(id, ref writes) in tables {
        let table = get_table(schema, id)?;
        let referenced = schema.list_references_to(id).flat_map(|(_, key)| &key.parent_columns);
        let related = Vec::from_iter(
            table.foreign_keys.iter().flat_map(|key| &key.columns).chain(referenced),
        );
        if matches!(writes, TableWrites::Bulk(it) if  (it.metadata.is_some() && !includes_recorded) || it.before.is_empty())
        {
            continue;
        }
        for write in writes
            .list_writes(nodes, table)
            .filter_ok(|it| includes_recorded || it.metadata.is_none())
        {
            let write = write?;
            for (class, column) in classify_write(&write) {
                if !matches!(class, WriteClass::Update(column) if !related.contains(&&column)) {
                    let row = RowId { table: id, key: write.key.clone() };
                    let entry = classes.entry((id, class));
                    let (_, targets) = entry.or_insert_with(|| (sets.add_element(), Vec::new()));
                    targets.push(WriteTarget { version: schema.version, row, column });
                }
            }
        }
    }
    let mut is_linked = vec![false; classes.len()];
    for child in schema.tables.values() {
        for key in child.foreign_keys.iter().filter(|key| has_action(key)) {
            let list_elements = |table: TableId, columns: &[ColumnId]| {
                let cells = columns.iter().map(|&column| WriteClass::Update(column));
                let all = [WriteClass::KeyChange, WriteClass::Delete, WriteClass::Replacement];
                let found = all.into_iter().chain(cells).filter_map(|it| classes.get(&(table, it)));
                Vec::from_iter(found.map(|(element, _)| *element))
            };
            let causes = list_elements(key.parent_table, &key.parent_columns);
            let actions = list_elements(child.id, &key.columns);
            for (&cause, &action) in itertools::iproduct!(&causes, &actions) {
                sets.merge_sets(cause, action);
                (is_linked[cause], is_linked[action]) = (true, true);
            }
        }
    }
    let mut operations = BTreeMap::new();
    for ((_, class), (element, targets)) in classes {
        if is_linked[element] || class == WriteClass::KeyChange {
            // Two keys that no action connects to other writes are those of one key change.
            let is_recorded = !is_linked[element] && targets.len() == 2;
            let empty = Operation { targets: Vec::new(), is_recorded, is_automatic: false };
            operations.entry(sets.find_root(element)).or_insert(empty).targets.extend(targets);
        }
    }
    Ok(operations.into_values().collect())
}

/// If an earlier release made `commit` to move inserts to other content keys, returns those moves.
pub(super) fn infer_moves(commit: &CommitContent) -> Option<Vec<Operation>> {
    let mut copies = HashMap::new();
    for changeset in &commit.changesets {
        for (row, write) in changeset.list_row_writes() {
            let (WriteKind::Copy(identity), None) = (write.kind, &write.metadata) else {
                return None;
            };
            copies.insert(identity, WriteTarget::from_key(changeset.version, row));
        }
    }
    if copies.is_empty() {
        return None;
    }
    let mut moves = BTreeMap::<WriteTarget, Vec<WriteTarget>>::new();
    for Amendment { target, writes, .. } in &commit.amendments {
        for (row, write) in writes.list_row_writes() {
            let identity = match write.kind {
                WriteKind::Copy(identity) => identity,
                _ => compute_copy_identity(&row, *target),
            };
            let key = WriteTarget::from_key(writes.version, row);
            let parts = write.list_amendable_parts().into_iter().map(|it| key.with_column(it));
            moves.entry(key.clone()).or_default().extend(parts.chain(copies.remove(&identity)));
        }
    }
    let create_operation = |targets: Vec<_>| {
        let targets = targets.into_iter().sorted().dedup().collect();
        Operation { targets, is_recorded: true, is_automatic: true }
    };
    Some(moves.into_values().map(create_operation).filter(|it| it.targets.len() > 1).collect())
}

/// Returns the class and [`WriteTarget::column`] of each part of `write`. A plain insert has none.
fn classify_write(write: &RowWrite) -> Vec<(WriteClass, Option<ColumnId>)> {
    match &write.delta {
        _ if write.kind.is_key_update() => vec![(WriteClass::KeyChange, None)],
        RowDelta::Insert(_) => Vec::new(),
        RowDelta::Delete(_) => vec![(WriteClass::Delete, None)],
        _ if write.kind == WriteKind::Reinsert => vec![(WriteClass::Delete, None)],
        RowDelta::Update(cells) => {
            let get_class = |column| match write.kind {
                WriteKind::Replacement => WriteClass::Replacement,
                _ => WriteClass::Update(column),
            };
            cells.iter().map(|cell| (get_class(cell.column), Some(cell.column))).collect()
        }
    }
}

fn has_action(key: &ForeignKey) -> bool {
    [key.on_delete, key.on_update]
        .iter()
        .any(|action| !matches!(action, ForeignKeyAction::NoAction | ForeignKeyAction::Restrict))
}
