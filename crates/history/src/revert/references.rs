//! Finds the references that a revert would restore although their keys have passed to other rows.
//!
//! A reference that was deleted or overwritten follows no update of its parent's key, and no resolution
//! takes it into account.

use std::collections::BTreeSet;

use anabranch_table::{ForeignKey, Key, Row, RowId, SchemaVersion, Snapshot, TableSchema};

use crate::history::get_table;
use crate::merge::{DecodedWrite, KeyWrites, WriteReader};
use crate::stamp::{Stamp, find_heads};
use crate::{
    Amendment, AmendmentKind, Commit, Conflict, ConflictKind, Result, RowDelta, WriteKind,
};

/// Returns a conflict if `amendment`, which undoes one of `reverted`, restores a reference to a primary
/// key that belongs to another row than it did for the author of the amended commit.
pub(super) fn find_redirected_reference(
    writes: WriteReader,
    Amendment { target, kind, writes: changeset }: &Amendment,
    reverted: &[Commit],
) -> Result<Option<Conflict>> {
    let (WriteReader { history, branch, reader }, version) = (writes, changeset.version);
    let Some(author) = reader.find_commit_near(target, u64::MAX)?.filter(|author| {
        *kind == AmendmentKind::Retract && author.ancestors.get_prefix() + 1 < branch.end_position
    }) else {
        return Ok(None);
    };
    let search =
        ParentSearch { writes, rows: history.get_head_at(branch, version)?, author, reverted };
    let (schema, mut visited) = (&search.rows.schema, BTreeSet::new());
    for (id, amended) in &changeset.tables {
        let table = get_table(schema, *id)?;
        for reference in &table.foreign_keys {
            let parent_table = get_table(schema, reference.parent_table)?;
            for item in amended.list_deltas(history.get_nodes(), table) {
                let (key, delta) = item?;
                if let Some(parent) = search.find_restored_parent(table, reference, &key, delta)?
                    && visited.insert(parent.clone())
                    && search.has_other_row(parent_table, &parent)?
                {
                    let tables = [&**table, parent_table];
                    return Ok(Some(create_conflict(
                        version,
                        tables,
                        reference,
                        [key, parent.key],
                    )));
                }
            }
        }
    }
    Ok(None)
}

/// Returns a conflict if `amendment` undoes a key update that has brought a row back to a key to which a
/// concurrent commit refers. That key would return to another row.
pub(super) fn find_redirected_child(
    writes: WriteReader,
    Amendment { target, kind, writes: changeset }: &Amendment,
) -> Result<Option<Conflict>> {
    let (WriteReader { history, branch, reader }, version) = (writes, changeset.version);
    let Some(update) = reader.find_commit_near(target, u64::MAX)? else { return Ok(None) };
    let arrivals = changeset.list_row_writes().filter(|(_, write)| {
        (*kind, write.kind) == (AmendmentKind::Retract, WriteKind::FormerKey)
            && write.original_key.is_some()
    });
    for (parent, _) in arrivals {
        let rows = history.get_head_at(branch, version)?;
        let parent_table = get_table(&rows.schema, parent.table)?;
        let Some(cells) = rows.get_row(reader.nodes, parent.table, &parent.key)? else { continue };
        let references = rows.schema.list_references_to(parent.table);
        for (table, reference) in references.filter(|(_, it)| {
            it.parent_columns.iter().all(|id| parent_table.primary_key.contains(id))
        }) {
            let indexes = parent_table.get_column_indexes(&reference.parent_columns);
            let values = Vec::from_iter(indexes.map(|index| cells[index].clone()));
            for key in
                rows.find_keys(reader.nodes, table, &reference.columns, &values, usize::MAX)?
            {
                let position = update.ancestors.get_prefix();
                let (mut live, _) =
                    writes.list_live_with_newest_values(version, table, &key, position)?;
                live.retain(|write| reference.columns.iter().any(|&id| write.is_writing(id)));
                if find_heads(live.iter(), |write| &write.stamp)
                    .iter()
                    .any(|it| !it.stamp.includes(&update) && !update.includes(&it.stamp))
                {
                    let tables = [&**table, parent_table];
                    return Ok(Some(create_conflict(
                        version,
                        tables,
                        reference,
                        [key, parent.key],
                    )));
                }
            }
        }
    }
    Ok(None)
}

/// Returns the conflict of a child whose `reference` would lead to another parent.
fn create_conflict(
    version: SchemaVersion,
    [table, parent_table]: [&TableSchema; 2],
    reference: &ForeignKey,
    [key, parent_key]: [Key; 2],
) -> Conflict {
    let message = format!(
        "row {} of {} would refer to the key {} of {}, which now belongs to another row",
        table.format_key(&key),
        table.name,
        parent_table.format_key(&parent_key),
        parent_table.name
    );
    let rows =
        vec![RowId { table: table.id, key }, RowId { table: parent_table.id, key: parent_key }];
    let (kind, columns) = (ConflictKind::ReusedKey, table.get_column_names(&reference.columns));
    Conflict { version, kind, rows, columns, message, consequences: Vec::new(), causes: Vec::new() }
}

struct ParentSearch<'a> {
    writes: WriteReader<'a>,
    /// The rows before the revert, at the version of the amended writes.
    rows: Snapshot,
    /// The amended commit.
    author: Stamp,
    reverted: &'a [Commit],
}

impl ParentSearch<'_> {
    /// Returns the row that `reference` of the row with `key` leads to only without `delta`.
    fn find_restored_parent(
        &self,
        table: &TableSchema,
        reference: &ForeignKey,
        key: &Key,
        delta: RowDelta,
    ) -> Result<Option<RowId>> {
        let parent = get_table(&self.rows.schema, reference.parent_table)?;
        let row = match &delta {
            RowDelta::Delete(row) => Some(table.decode_row(key, row)?),
            RowDelta::Update(cells)
                if cells.iter().any(|it| reference.columns.contains(&it.column)) =>
            {
                match self.rows.get_row(self.writes.reader.nodes, table.id, key)? {
                    Some(row) => delta.invert().apply(table, key, Some(row))?,
                    None => None,
                }
            }
            _ => None,
        };
        // A content key is derived from its row.
        let Some(row) = row.filter(|_| parent.content_key.is_none()) else { return Ok(None) };
        let find_value = |column| {
            let index = reference.parent_columns.iter().position(|it| it == column)?;
            Some(row[table.get_column_index(reference.columns[index])?].clone())
                .filter(|it| !it.is_null())
        };
        let values: Option<Vec<_>> = parent.primary_key.iter().map(find_value).collect();
        Ok(values.map(|values| RowId { table: parent.id, key: Key::from_values(&values) }))
    }

    /// Returns whether `parent`, a key of `table`, identifies another row than it did for the author.
    fn has_other_row(&self, table: &TableSchema, parent: &RowId) -> Result<bool> {
        let WriteReader { history, branch, .. } = self.writes;
        let mut last_version = self.rows.schema.version;
        while last_version < branch.get_version()
            && let record = history.get_record(branch, SchemaVersion(last_version.0 + 1))?
            && record.lineage_map.is_identity(table.id)
            && record.schema.get_table(table.id).is_some()
        {
            last_version.0 += 1;
        }
        let is_known = |stamp: &Stamp| {
            self.author.includes(stamp)
                || self.reverted.iter().any(|commit| commit.id() == stamp.id)
        };
        // Follows the row that has the key back through the key updates that the author lacked.
        let (mut row, mut later_move) = (parent.clone(), None::<Stamp>);
        loop {
            let (versions, position) =
                (SchemaVersion(1)..=last_version, self.author.ancestors.get_prefix());
            let writes = KeyWrites::read(self.writes, &row, versions, last_version, position)?;
            let heads = writes.find_heads(|write| {
                (!write.is_update() || write.is_former_key())
                    && !write.write.kind.is_resolution()
                    && !is_known(&write.stamp)
                    && later_move.as_ref().is_none_or(|it| it.descends_from(&write.stamp))
            });
            let Some((version, newest)) = heads.into_iter().find(|(_, write)| !write.is_delete())
            else {
                let mut amended = writes.amended.iter();
                return Ok(row != *parent
                    || amended.any(|it| it.has_moved_row() && it.is_stale_in_view(is_known)));
            };
            let Some(original_key) = &newest.write.original_key else {
                // An insert that repeats a deleted row or another insert stands for the same row.
                let schema = history.get_schema(branch, *version)?;
                let table = get_table(&schema, table.id)?;
                let is_repeated = |other: &DecodedWrite| {
                    let earlier = if is_known(&other.stamp) {
                        other.get_inserted_row()
                    } else {
                        other.get_deleted_row()
                    };
                    earlier
                        .zip(newest.get_inserted_row())
                        .is_some_and(|rows| have_equal_cells(table, rows))
                };
                return Ok(row != *parent || !writes.list_writes().any(is_repeated));
            };
            (row.key, later_move) = (original_key.clone(), Some(newest.stamp.clone()));
        }
    }
}

/// Returns whether two rows of `table` are equal in the columns without a rule.
pub(super) fn have_equal_cells(table: &TableSchema, (left, right): (&Row, &Row)) -> bool {
    let mut cells = table.columns.iter().zip(left.iter().zip(right));
    cells.all(|(column, (left, right))| column.merge_rule.is_some() || left == right)
}
