//! Finds the cascaded children that return with a parent which a revert restores.
//!
//! If a delete loses a conflict, its cascade stands for a child whose other parent is absent. The
//! delete of that parent did not write the child, so its revert alone would not restore it. The same
//! holds for a reference to which a resolution has applied `ON DELETE SET NULL`.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{
    ColumnId, ForeignKeyAction, Key, Row, RowId, Schema, SchemaVersion, TableId, TableSchema, Value,
};

use crate::history::get_table;
use crate::merge::{DecodedWrite, KeyWrites, WriteReader, visit_entries};
use crate::stamp::Stamp;
use crate::{
    Amendment, AmendmentKind, Changeset, Commit, CommitId, Result, RowDelta, RowWrite, WriteKind,
};

/// A parent table, its referenced columns and their values.
type Reference = (TableId, Vec<ColumnId>, Vec<Value>);

/// Returns the retractions of the cascades that only a delete among `amendments` has kept in effect.
/// `later` has the commits that can have retracted their causes.
pub(super) fn retract_remaining_cascades(
    writes: WriteReader,
    later: &[Commit],
    amendments: &[Amendment],
) -> Result<Vec<Amendment>> {
    let WriteReader { history, branch, reader } = writes;
    let reverted: BTreeSet<_> = amendments.iter().map(|it| it.target).collect();
    let (schema, mut restored) =
        (history.get_schema(branch, branch.get_version())?, BTreeMap::new());
    let is_parent_delete = |row: &RowId, delta: &RowDelta| {
        matches!(delta, RowDelta::Delete(_))
            && schema.list_references_to(row.table).next().is_some()
    };
    let restores_parent = |it: &&Amendment| {
        it.kind == AmendmentKind::Retract
            && it.writes.list_row_writes().any(|(row, write)| is_parent_delete(&row, &write.delta))
    };
    for Amendment { writes: changeset, .. } in amendments.iter().filter(restores_parent) {
        let written_schema = history.get_schema(branch, changeset.version)?;
        for (row, write) in changeset.list_row_writes() {
            let RowDelta::Delete(cells) = &write.delta else { continue };
            let table = get_table(&written_schema, row.table)?;
            let references = list_references(&schema, table, &table.decode_row(&row.key, cells)?);
            restored.extend(references.into_iter().map(|it| (it, row.key.clone())));
        }
    }
    if restored.is_empty() {
        return Ok(Vec::new());
    }
    let causes = later.iter().flat_map(|commit| &commit.amendments).filter(restores_parent);
    let causes = &BTreeSet::from_iter(causes.map(|it| it.target)) - &reverted;
    let (mut position, mut commits, mut retractions) = (u64::MAX, Vec::new(), Vec::new());
    for id in &causes {
        position =
            reader.find_commit_near(id, u64::MAX)?.map_or(position, |it| position.min(it.position));
    }
    visit_entries(reader.nodes, branch, position, |entry| {
        let found = entry.list_stamped_commits().filter(|(stamp, _)| causes.contains(&stamp.id));
        commits.extend(found.map(|(stamp, commit)| (stamp, commit.clone())));
    })?;
    for (stamp, commit) in &commits {
        for changeset in
            commit.changesets.iter().filter(|it| it.version >= branch.first_live_version)
        {
            let children = select_children(writes, stamp, changeset, &restored, &reverted)?;
            if !children.tables.is_empty() {
                retractions.push(Amendment::new(stamp.id, AmendmentKind::Retract, &children));
            }
        }
    }
    for commit in
        later.iter().filter(|it| super::has_resolving_writes(it) && !reverted.contains(&it.id()))
    {
        retractions.extend(retract_null_references(writes, commit, &restored, &reverted)?);
    }
    Ok(retractions)
}

/// Returns the retractions of the NULLs that the resolving `commit` wrote to references because one of
/// the `reverted` commits had deleted their `restored` parents, unless another write has followed.
fn retract_null_references(
    writes: WriteReader,
    commit: &Commit,
    restored: &BTreeMap<Reference, Key>,
    reverted: &BTreeSet<CommitId>,
) -> Result<Vec<Amendment>> {
    let WriteReader { history, branch, reader } = writes;
    let (version, head, mut retractions) =
        (branch.get_version(), history.get_head(branch)?, Vec::new());
    let Some(stamp) = reader.find_commit_near(&commit.id(), u64::MAX)? else {
        return Ok(retractions);
    };
    let mut position = u64::MAX;
    for id in reverted {
        let delete = reader.find_commit_near(id, u64::MAX)?.filter(|it| stamp.descends_from(it));
        position = delete.map_or(position, |it| position.min(it.position));
    }
    let read_writes =
        |row: &RowId| KeyWrites::read(writes, row, SchemaVersion(1)..=version, version, position);
    for changeset in commit
        .changesets
        .iter()
        .filter(|it| it.version >= branch.first_live_version && position < stamp.position)
    {
        let (schema, mut selected) =
            (history.get_schema(branch, changeset.version)?, BTreeMap::new());
        for (row, write) in
            changeset.list_row_writes().filter(|it| it.1.kind == WriteKind::Resolution)
        {
            let (RowDelta::Update(cells), Some(_)) =
                (&write.delta, head.schema.get_table(row.table))
            else {
                continue;
            };
            let mut columns = BTreeSet::<ColumnId>::new();
            for key in &get_table(&schema, row.table)?.foreign_keys {
                let find_value = |id: &ColumnId| {
                    cells
                        .iter()
                        .find(|it| it.column == *id && it.after.is_null())
                        .map(|it| it.before.clone())
                };
                let is_reference =
                    |it: &DecodedWrite| key.columns.iter().any(|&id| it.is_writing(id));
                if key.on_delete == ForeignKeyAction::SetNull
                    && let Some(values) = key.columns.iter().map(find_value).collect()
                    && restored.contains_key(&(
                        key.parent_table,
                        key.parent_columns.clone(),
                        values,
                    ))
                    && matches!(read_writes(&row)?.find_heads(is_reference)[..], [(_, it)] if it.stamp.id == stamp.id)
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
        let nulls = Changeset::from_rows(changeset.version, &selected);
        retractions.extend(
            (!selected.is_empty())
                .then(|| Amendment::new(stamp.id, AmendmentKind::Retract, &nulls)),
        );
    }
    Ok(retractions)
}

/// Returns the cascaded deletes in `changeset` of `commit` whose rows have all of their parents once
/// the `reverted` commits no longer delete the `restored` ones.
fn select_children(
    writes: WriteReader,
    commit: &Stamp,
    changeset: &Changeset,
    restored: &BTreeMap<Reference, Key>,
    reverted: &BTreeSet<CommitId>,
) -> Result<Changeset> {
    let WriteReader { history, branch, reader } = writes;
    let (schema, head) =
        (history.get_schema(branch, changeset.version)?, history.get_head(branch)?);
    let (version, position) = (branch.get_version(), commit.ancestors.get_prefix());
    let read_writes =
        |row: &RowId| KeyWrites::read(writes, row, SchemaVersion(1)..=version, version, position);
    let (mut children, mut by_parent) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for (row, write) in changeset.list_row_writes().filter(|(_, write)| write.is_cascaded()) {
        let (RowDelta::Delete(cells), Some(_)) = (&write.delta, head.schema.get_table(row.table))
        else {
            continue;
        };
        let table = get_table(&schema, row.table)?;
        let cells = table.decode_row(&row.key, cells)?;
        let parents = Vec::from_iter(table.foreign_keys.iter().filter_map(|key| {
            Some((
                key.parent_table,
                key.parent_columns.clone(),
                select_values(table, &key.columns, &cells)?,
            ))
        }));
        parents.iter().for_each(|it| by_parent.entry(it.clone()).or_default().push(children.len()));
        children.push((row, write, parents, list_references(&schema, table, &cells)));
    }
    let has_parent = |parent @ (id, columns, values): &Reference| -> Result<bool> {
        let table = head.schema.get_table(*id);
        let Some(table) = table.filter(|it| columns.iter().all(|&id| it.get_column(id).is_some()))
        else {
            return Ok(false);
        };
        let holder = head.find_keys(reader.nodes, table, columns, values, 1)?.pop();
        let Some(key) = restored.get(parent).cloned().or(holder) else { return Ok(false) };
        // After any other write to the referenced values, they can belong to another row.
        Ok(read_writes(&RowId { table: *id, key })?.list_writes().all(|write| {
            commit.descends_from(&write.stamp)
                || reverted.contains(&write.stamp.id)
                || !(write.is_former_key() || columns.iter().any(|&id| write.is_writing(id)))
        }))
    };
    let (mut selected, mut returning) = (BTreeMap::new(), BTreeSet::new());
    let mut pending = Vec::from_iter(by_parent.keys().filter(|it| restored.contains_key(*it)));
    while let Some(parent) = pending.pop() {
        for &index in by_parent.get(parent).into_iter().flatten() {
            let (row, write, parents, references) = &children[index];
            let row_writes = read_writes(row)?;
            let mut returns = matches!(row_writes.find_heads(|_| true)[..], [(_, it)] if it.stamp.id == commit.id);
            for parent in parents {
                returns = returns && (returning.contains(parent) || has_parent(parent)?);
            }
            if returns && selected.insert(row.clone(), (*write).clone()).is_none() {
                returning.extend(references);
                pending.extend(references);
            }
        }
    }
    Ok(Changeset::from_rows(changeset.version, &selected))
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
