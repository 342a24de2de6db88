//! Conflicts as users see them: with names, keys and the rows of both sides.

use std::collections::HashSet;

use anabranch_history::{Conflict, ConflictKind, History, MAX_CONFLICT_COUNT};
use anabranch_table::{Key, Row, RowId, SchemaVersion, TableSchema, Value};
use serde::{Deserialize, Serialize};

use super::Side;
use super::stop::Stop;
use crate::{Error, Result};

/// Column names with their values.
pub type NamedRow = Vec<(String, Value)>;

/// One conflict of a stopped merge.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ConflictReport {
    /// The version whose rows conflict. It can be older than the clone's.
    pub schema_version: SchemaVersion,
    /// Why the rows conflict.
    pub kind: ConflictKind,
    /// The table of the row.
    pub table: String,
    /// The row's primary key.
    pub key: NamedRow,
    /// The columns involved.
    pub columns: Vec<String>,
    /// The row on our side, or `None` if it is absent there.
    pub ours: Option<NamedRow>,
    /// The row on their side, or `None` if it is absent there.
    pub theirs: Option<NamedRow>,
    /// The table and the key of each other row involved.
    pub related_rows: Vec<(String, NamedRow)>,
    /// A description of the conflict.
    pub message: String,
}

/// The conflicts that a stopped merge lists, and that a user can therefore have read.
pub(super) struct ListedConflicts {
    /// The kind, the table, the key and each column of a conflict, or `None` if it has no columns.
    cells: HashSet<(ConflictKind, String, Key, Option<String>)>,
    /// The table, the first key and each other key of a `unique` conflict.
    unique_pairs: HashSet<(String, Key, Key)>,
    /// The kinds in a list that was cut off at [`MAX_CONFLICT_COUNT`]. They stand for the rest.
    truncated_kinds: HashSet<(SchemaVersion, ConflictKind)>,
    version: Option<SchemaVersion>,
}

impl ListedConflicts {
    pub fn new(reports: &[ConflictReport]) -> Self {
        let mut cells = HashSet::new();
        let mut unique_pairs = HashSet::new();
        let encode_key = |key: &NamedRow| Key::from_values(key.iter().map(|(_, value)| value));
        for ConflictReport { kind, table, key, columns, related_rows, .. } in reports {
            let key = encode_key(key);
            cells.extend(list_columns(columns).map(|it| (*kind, table.clone(), key.clone(), it)));
            let others = related_rows.iter().filter(|_| *kind == ConflictKind::Unique);
            unique_pairs.extend(others.map(|it| (table.clone(), key.clone(), encode_key(&it.1))));
        }
        let truncated = reports.iter().filter(|_| reports.len() >= MAX_CONFLICT_COUNT);
        let truncated_kinds = truncated.map(|it| (it.schema_version, it.kind)).collect();
        Self {
            cells,
            unique_pairs,
            truncated_kinds,
            version: reports.first().map(|it| it.schema_version),
        }
    }

    /// Returns whether `conflict` of `stop` is listed. Writes to the same cells can conflict at
    /// several versions, which counts as one conflict.
    pub fn contains(&self, history: &History, stop: &Stop, conflict: &Conflict) -> Result<bool> {
        let Conflict { version, kind, rows, columns, .. } = conflict;
        if self.truncated_kinds.contains(&(*version, *kind)) {
            return Ok(true);
        }
        let schema = history.get_schema(&stop.conflicted, *version)?;
        let (table, key) = match rows.first() {
            Some(row) => {
                let table = schema.require_table(row.table)?;
                (table.name.clone(), Key::from_values(&table.decode_key(&row.key)?))
            }
            None => Default::default(),
        };
        // The value that a losing row returns to can belong to a row that no conflict has named.
        for row in rows.iter().skip(1).filter(|_| *kind == ConflictKind::Unique) {
            let other = Key::from_values(&schema.require_table(row.table)?.decode_key(&row.key)?);
            if !self.unique_pairs.contains(&(table.clone(), key.clone(), other)) {
                return Ok(false);
            }
        }
        let is_listed = |column| self.cells.contains(&(*kind, table.clone(), key.clone(), column));
        Ok((kind.is_write_conflict() || self.version == Some(*version))
            && list_columns(columns).all(is_listed))
    }
}

fn list_columns(columns: &[String]) -> impl Iterator<Item = Option<String>> {
    columns.iter().cloned().map(Some).chain(columns.is_empty().then_some(None))
}

/// Returns the visible cells of `row` with their column names.
pub(crate) fn name_row(table: &TableSchema, row: Row) -> NamedRow {
    let cells = table.columns.iter().zip(row).filter(|(column, _)| !column.is_hidden);
    cells.map(|(column, value)| (column.name.clone(), value)).collect()
}

/// Returns the values of `key` with their column names.
pub(crate) fn name_key(table: &TableSchema, key: &[u8]) -> Result<NamedRow> {
    Ok(table.get_column_names(&table.primary_key).into_iter().zip(table.decode_key(key)?).collect())
}

impl Stop {
    pub fn create_reports(&self, history: &History) -> Result<Vec<ConflictReport>> {
        self.conflicts
            .iter()
            .take(MAX_CONFLICT_COUNT)
            .map(|conflict| self.create_report(history, conflict))
            .collect()
    }

    fn create_report(&self, history: &History, conflict: &Conflict) -> Result<ConflictReport> {
        let schema = history.get_schema(&self.conflicted, conflict.version)?;
        let name_row_id = |row: &RowId| -> Result<_> {
            let table = schema.require_table(row.table)?;
            Ok((table.name.clone(), name_key(table, &row.key)?))
        };
        let mut rows =
            conflict.rows.iter().map(name_row_id).collect::<Result<Vec<_>>>()?.into_iter();
        let read_side = |side| {
            let Some(row_id) = conflict.rows.first() else { return Ok(None) };
            let table = schema.require_table(row_id.table)?;
            let row =
                self.to_merge(history).find_side_row(side, conflict.version, row_id)?.flatten();
            Ok::<_, Error>(row.map(|row| name_row(table, row)))
        };
        let (table, key) = rows.next().unwrap_or_default();
        Ok(ConflictReport {
            schema_version: conflict.version,
            kind: conflict.kind,
            table,
            key,
            columns: conflict.columns.clone(),
            ours: read_side(Side::Ours)?,
            theirs: read_side(Side::Theirs)?,
            related_rows: rows.collect(),
            message: conflict.message.clone(),
        })
    }
}
