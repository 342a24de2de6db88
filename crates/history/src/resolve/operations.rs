//! Lists the operations of a commit: the groups of writes that can only be discarded together.
//!
//! A commit of format version 3 or older has recorded none. Its key updates in one table, and its
//! possible foreign key actions with their possible causes, then count as one operation.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{ColumnId, ForeignKeyAction, RowId, SchemaVersion, TableId, TableSchema};
use anabranch_tree::NodeStore;
use itertools::{Either, Itertools};

use crate::history::get_table;
use crate::{
    Branch, CommitContent, History, Result, RowDelta, RowWrite, TableWrites, WriteKind, WriteTarget,
};

/// Two or more targets whose writes or amendments in one commit belong together.
pub(super) struct Operation {
    pub targets: Vec<WriteTarget>,
    /// If not, the targets may be unrelated.
    pub is_recorded: bool,
}

/// The writes of a commit to one table that have no metadata.
#[derive(Default)]
struct UnrecordedWrites {
    key_updates: Vec<WriteTarget>,
    deletes: Vec<WriteTarget>,
    cells: BTreeMap<ColumnId, Vec<WriteTarget>>,
    /// The cells of the rows that a `REPLACE` has deleted and inserted again.
    replaced_cells: Vec<WriteTarget>,
}

/// Returns each of `writes` as a list would have it, in key order.
pub(super) fn list_row_writes<'a>(
    nodes: &'a NodeStore,
    table: &'a TableSchema,
    writes: &'a TableWrites,
) -> impl Iterator<Item = Result<RowWrite>> {
    match writes {
        TableWrites::Rows(rows) => Either::Left(rows.iter().cloned().map(Ok)),
        TableWrites::Bulk(bulk) => {
            let keys = writes.list_deltas(nodes, table);
            Either::Right(keys.filter_map(|it| {
                it.and_then(|(key, _)| bulk.find_row_write(nodes, table, &key)).transpose()
            }))
        }
    }
}

/// Returns the key or the cells that `write` addresses in `table` of `version`.
pub(super) fn list_targets(
    version: SchemaVersion,
    table: TableId,
    write: &RowWrite,
) -> impl Iterator<Item = WriteTarget> + use<> {
    let key = WriteTarget::from_key(version, RowId { table, key: write.key.clone() });
    let columns =
        if write.is_structural() { vec![None] } else { write.delta.list_amendable_parts() };
    columns.into_iter().map(move |column| key.with_column(column))
}

/// Returns the operations of `commit` that have several targets. `branch` supplies the schemas.
pub(super) fn list_operations(
    history: &History,
    branch: &Branch,
    commit: &CommitContent,
) -> Result<Vec<Operation>> {
    let mut recorded = BTreeMap::<_, BTreeSet<_>>::new();
    let mut unrecorded = BTreeMap::<_, BTreeMap<_, UnrecordedWrites>>::new();
    for (index, changeset) in commit.list_affected_changesets().enumerate() {
        let (version, is_amended) = (changeset.version, index >= commit.changesets.len());
        let schema = history.get_schema(branch, version)?;
        for (id, writes) in &changeset.tables {
            if matches!(writes, TableWrites::Bulk(it) if it.metadata.is_some() && !it.has_listed_keys())
            {
                continue;
            }
            for write in list_row_writes(history.get_nodes(), get_table(&schema, *id)?, writes) {
                let write = write?;
                for target in list_targets(version, *id, &write) {
                    let Some(metadata) = &write.metadata else {
                        let writes = unrecorded.entry(version).or_default().entry(*id).or_default();
                        writes.add_write(target, &write, is_amended);
                        continue;
                    };
                    if let Some(index) = metadata.get_operation_index(target.column) {
                        recorded.entry(index).or_default().insert(target);
                    }
                }
            }
        }
    }
    let create_operation = |targets: BTreeSet<_>, is_recorded| Operation {
        targets: Vec::from_iter(targets),
        is_recorded,
    };
    let mut operations = recorded.into_values().map(|it| create_operation(it, true)).collect_vec();
    for (version, tables) in unrecorded {
        let schema = history.get_schema(branch, version)?;
        let children = tables.keys().map(|id| get_table(&schema, *id).map(|it| &**it));
        let groups = group_unrecorded_writes(&children.collect::<Result<Vec<_>>>()?, &tables);
        operations.extend(groups.into_iter().map(|it| create_operation(it, false)));
    }
    operations.retain(|operation| operation.targets.len() > 1);
    Ok(operations)
}

impl UnrecordedWrites {
    /// The copy in an amendment does not tell whether an insert or a delete is a key update.
    fn add_write(&mut self, target: WriteTarget, write: &RowWrite, is_amended: bool) {
        if write.kind == WriteKind::Replacement {
            self.replaced_cells.push(target.clone());
        }
        match (target.column, &write.delta) {
            (Some(column), _) => self.cells.entry(column).or_default().push(target),
            _ if is_amended || write.kind.is_key_update() => self.key_updates.push(target),
            (None, RowDelta::Delete(_)) => self.deletes.push(target),
            (None, _) => {}
        }
    }

    /// Returns the writes that can take a row from a key, or change its `columns`.
    fn list_changes(&self, columns: &[ColumnId], includes_deletes: bool) -> BTreeSet<WriteTarget> {
        let cells = columns.iter().filter_map(|column| self.cells.get(column)).flatten();
        let deletes = self.deletes.iter().filter(|_| includes_deletes);
        self.key_updates.iter().chain(deletes).chain(cells).cloned().collect()
    }
}

/// Returns the disjoint groups of `writes` that may belong together. `tables` are the written ones.
fn group_unrecorded_writes(
    tables: &[&TableSchema],
    writes: &BTreeMap<TableId, UnrecordedWrites>,
) -> Vec<BTreeSet<WriteTarget>> {
    let mut groups = Vec::<BTreeSet<_>>::new();
    let mut add_group = |mut group: BTreeSet<_>| {
        let overlapping = groups.extract_if(.., |other| !other.is_disjoint(&group)).collect_vec();
        group.extend(overlapping.into_iter().flatten());
        groups.push(group);
    };
    let has_effect =
        |action| !matches!(action, ForeignKeyAction::NoAction | ForeignKeyAction::Restrict);
    for table in tables {
        let child = &writes[&table.id];
        add_group(child.key_updates.iter().cloned().collect());
        for key in table
            .foreign_keys
            .iter()
            .filter(|it| has_effect(it.on_delete) || has_effect(it.on_update))
        {
            let Some(parent) = writes.get(&key.parent_table) else { continue };
            let mut causes = parent.list_changes(&key.parent_columns, has_effect(key.on_delete));
            causes.extend(parent.replaced_cells.iter().cloned());
            let effects =
                child.list_changes(&key.columns, key.on_delete == ForeignKeyAction::Cascade);
            if !causes.is_empty() && !effects.is_empty() {
                add_group(&causes | &effects);
            }
        }
    }
    groups
}
