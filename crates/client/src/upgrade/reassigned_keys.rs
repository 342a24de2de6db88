//! The keys that identify other rows, or none, without the commits that an abort skips.
//!
//! The copy of a commit follows no skipped commit, so the merge finds no conflict between them.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anabranch_history::{Branch, Commit, History, RowDelta, WriteKind};
use anabranch_table::{ColumnId, Key, RowId, Schema, TableId, TableSchema, Value};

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
                let is_replacing = write.is_structural() || write.kind == WriteKind::Replacement;
                let insert = write.get_inserted_bytes().cloned().map(RowDelta::Insert);
                let (key, delta) =
                    (write.key.clone(), insert.unwrap_or_else(|| write.delta.clone()));
                visit(Write { schema, table, key, delta, is_replacing })?;
            }
        }
    }
    Ok(())
}
