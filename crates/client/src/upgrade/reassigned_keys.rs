//! The keys that identify other rows, or none, without the commits that an abort skips.
//!
//! The copy of a commit follows no skipped commit, so the merge finds no conflict between them. The aborted
//! migration itself can also have given a referenced key to another row.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anabranch_history::{Branch, Commit, History, RowDelta, RowWrite, WriteKind};
use anabranch_table::{
    ColumnId, ForeignKey, Key, RowId, Schema, SchemaVersion, Snapshot, TableId, TableSchema, Value,
};

use crate::Result;

/// The values of a referenced key. A cell that an update does not write is `None`.
type KeyValues = Vec<Option<Value>>;

#[derive(Default)]
pub(super) struct ReassignedKeys {
    /// The primary keys that were inserted, deleted or given to another row.
    rows: HashSet<RowId>,
    /// The values that rows have acquired in the columns that a foreign key refers to.
    values: BTreeMap<(TableId, Vec<ColumnId>), AcquiredValues>,
}

#[derive(Default)]
struct AcquiredValues {
    complete: BTreeSet<KeyValues>,
    partial: BTreeSet<KeyValues>,
}

impl AcquiredValues {
    fn may_contain(&self, values: &KeyValues) -> bool {
        let may_equal = |other: &KeyValues| {
            values.iter().zip(other).all(|(a, b)| a.is_none() || b.is_none() || a == b)
        };
        self.partial.iter().any(may_equal)
            || match values.contains(&None) {
                true => self.complete.iter().any(may_equal),
                false => self.complete.contains(values),
            }
    }
}

/// One write to the aborted version.
struct Write<'a> {
    schema: &'a Schema,
    table: &'a TableSchema,
    key: Key,
    /// An insert, if the write has put another row under the key and records it.
    delta: RowDelta,
    /// Whether the key identifies another row afterwards, or none.
    is_replacing: bool,
}

impl Write<'_> {
    fn get_row_id(&self) -> RowId {
        RowId { table: self.table.id, key: self.key.clone() }
    }

    /// Returns the values that the write gives `columns`, unless it keeps them or one is NULL.
    fn find_new_values(&self, columns: &[ColumnId]) -> Result<Option<KeyValues>> {
        let values: KeyValues = match &self.delta {
            RowDelta::Delete(_) => return Ok(None),
            RowDelta::Insert(encoded) => {
                let row = self.table.decode_row(&self.key, encoded)?;
                self.table.get_column_indexes(columns).map(|it| Some(row[it].clone())).collect()
            }
            RowDelta::Update(cells) => {
                let find_cell = |id: &ColumnId| cells.iter().find(|cell| cell.column == *id);
                let has_key = columns.iter().all(|it| self.table.primary_key.contains(it));
                if !(self.is_replacing && has_key)
                    && columns.iter().all(|it| find_cell(it).is_none())
                {
                    return Ok(None);
                }
                let key = self.key.to_values()?;
                let find_value = |id: &ColumnId| match find_cell(id) {
                    Some(cell) => Some(cell.after.clone()),
                    None => {
                        key.get(self.table.primary_key.iter().position(|it| it == id)?).cloned()
                    }
                };
                columns.iter().map(find_value).collect()
            }
        };
        Ok((!values.iter().flatten().any(Value::is_null)).then_some(values))
    }
}

impl ReassignedKeys {
    /// Adds the keys of the skipped `commits`. The newest version of `branch` is aborted.
    pub fn add_commits(
        &mut self,
        history: &History,
        branch: &Branch,
        commits: &[Commit],
    ) -> Result<()> {
        visit_writes(history, branch, commits, |write| {
            self.rows.extend(write.is_replacing.then(|| write.get_row_id()));
            for (_, reference) in write.schema.list_references_to(write.table.id) {
                if let Some(values) = write.find_new_values(&reference.parent_columns)? {
                    let key = (write.table.id, reference.parent_columns.clone());
                    let acquired = self.values.entry(key).or_default();
                    match values.contains(&None) {
                        true => acquired.partial.insert(values),
                        false => acquired.complete.insert(values),
                    };
                }
            }
            Ok(())
        })
    }

    /// Returns whether `commits` write one of the keys, or may refer to one.
    pub fn is_used_by(
        &self,
        history: &History,
        branch: &Branch,
        commits: &[Commit],
    ) -> Result<bool> {
        let mut is_used = false;
        if self.rows.is_empty() && self.values.is_empty() {
            return Ok(false);
        }
        visit_writes(history, branch, commits, |write| {
            is_used |= self.rows.contains(&write.get_row_id());
            for reference in &write.table.foreign_keys {
                let key = (reference.parent_table, reference.parent_columns.clone());
                if let Some(acquired) = self.values.get(&key).filter(|_| !is_used)
                    && let Some(values) = write.find_new_values(&reference.columns)?
                {
                    is_used = acquired.may_contain(&values);
                }
            }
            Ok(())
        })?;
        Ok(is_used)
    }
}

/// Returns whether the key of `write` identifies another row afterwards, or none.
pub(super) fn is_replacing_row(write: &RowWrite) -> bool {
    write.is_structural() || write.kind == WriteKind::Replacement
}

/// Returns whether `commits` write a reference that may lead to another parent without the newest migration
/// of `branch`.
pub(super) fn has_redirected_reference(
    history: &History,
    branch: &Branch,
    commits: &[Commit],
) -> Result<bool> {
    let (version, mut is_redirected) = (branch.get_version(), false);
    if commits.iter().flat_map(|it| &it.changesets).all(|it| it.version < version) {
        return Ok(false);
    }
    let plan = history.get_plan(branch, version)?;
    let older = history.get_head_at(branch, SchemaVersion(version.0 - 1))?;
    let is_unchanged = |reference: &ForeignKey| {
        let (id, lineage_map) = (reference.parent_table, plan.lineage_map());
        let is_copied = |column: &ColumnId| {
            plan.schema().get_table(id).is_some_and(|it| it.get_column(*column).is_some())
                && !lineage_map.is_computed(id, *column)
        };
        lineage_map.is_identity(id) && reference.parent_columns.iter().all(is_copied)
    };
    // For each table, the older references that need a proof, each with its newer counterpart.
    let mut references = BTreeMap::<_, Vec<_>>::new();
    for table in older.schema.tables.values() {
        let Some(newer_table) = plan.schema().get_table(table.id) else { continue };
        let is_kept = |it: &&ForeignKey| {
            it.columns.iter().all(|column| newer_table.get_column(*column).is_some())
        };
        for reference in table.foreign_keys.iter().filter(is_kept) {
            let get_parent = |it: &ForeignKey| (it.parent_table, it.parent_columns.clone());
            let newer = (newer_table.foreign_keys.iter())
                .filter(|it| it.columns == reference.columns)
                .min_by_key(|it| get_parent(it) != get_parent(reference));
            if newer.is_some_and(|it| get_parent(it) != get_parent(reference))
                || !is_unchanged(reference)
            {
                references.entry(table.id).or_default().push((reference, newer));
            }
        }
    }
    if references.is_empty() {
        return Ok(false);
    }
    let rows = history.get_head(branch)?;
    visit_writes(history, branch, commits, |write| {
        for &(reference, newer) in references.get(&write.table.id).into_iter().flatten() {
            if !is_redirected && let Some(values) = write.find_new_values(&reference.columns)? {
                is_redirected = match newer.zip(values.into_iter().collect::<Option<Vec<_>>>()) {
                    Some((newer, values)) => {
                        let sides = [(&older, reference), (&rows, newer)];
                        !has_same_parent(history, branch, sides, &values)?
                    }
                    None => true,
                };
            }
        }
        Ok(())
    })?;
    Ok(is_redirected)
}

/// Returns whether the newest migration of `branch` has made the parent with `values` only of the older one.
/// `sides` has the rows and the foreign key before and after that migration.
fn has_same_parent(
    history: &History,
    branch: &Branch,
    sides: [(&Snapshot, &ForeignKey); 2],
    values: &[Value],
) -> Result<bool> {
    let [older, newer] = sides.map(|(rows, reference)| -> Result<_> {
        let (nodes, table) =
            (history.get_nodes(), rows.schema.require_table(reference.parent_table)?);
        let key = rows.find_keys(nodes, table, &reference.parent_columns, values, 1)?.pop();
        Ok(key.map(|key| RowId { table: table.id, key }))
    });
    let Some((older, newer)) = older?.zip(newer?) else { return Ok(false) };
    let (version, (rows, reference)) = (branch.get_version(), sides[1]);
    // A commit can have given the values to this row since the migration.
    let Some(base) = history.get_base_row(branch, version, &newer)? else { return Ok(false) };
    let table = rows.schema.require_table(newer.table)?;
    let sources = history.list_sources(branch, version, &newer)?;
    Ok(table.get_column_indexes(&reference.parent_columns).map(|it| &base[it]).eq(values)
        && sources.iter().map(|it| &it.row).eq([&older]))
}

/// Leaves out separating commits, which the merge of the copies makes again.
fn visit_writes(
    history: &History,
    branch: &Branch,
    commits: &[Commit],
    mut visit: impl FnMut(Write) -> Result<()>,
) -> Result<()> {
    let changesets = commits.iter().filter(|it| !it.moves_rows()).flat_map(|it| &it.changesets);
    for changeset in changesets.filter(|it| it.version == branch.get_version()) {
        let schema = &*history.get_schema(branch, changeset.version)?;
        for (table, writes) in &changeset.tables {
            let table = schema.require_table(*table)?;
            for write in writes.list_writes(history.get_nodes(), table) {
                let write = write?;
                let is_replacing = is_replacing_row(&write);
                let insert = write.get_inserted_bytes().cloned().map(RowDelta::Insert);
                let (key, delta) =
                    (write.key.clone(), insert.unwrap_or_else(|| write.delta.clone()));
                visit(Write { schema, table, key, delta, is_replacing })?;
            }
        }
    }
    Ok(())
}
