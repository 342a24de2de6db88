//! Converts the engine's commits to the oracle's form.

use anabranch_history::{CommitContent, RowDelta, RowWrite, TableWrites};
use anabranch_table::{ColumnId, MergeRule, RowId, SchemaVersion, TableId, Value};

use super::checker::{Checker, find_column};
use crate::oracle::amendment::Amendment;
use crate::oracle::schema::{Cells, ColumnNumber, to_integer};
use crate::oracle::{self, WriteKind, Writes};

impl Checker {
    fn convert_write(
        &self,
        version: SchemaVersion,
        table_id: TableId,
        write: &RowWrite,
    ) -> oracle::RowWrite {
        let schema = self.history.get_schema(&self.empty_branch, version).unwrap();
        let definition = schema.require_table(table_id).unwrap();
        let table = self.find_table(version, definition).1;
        let get_number = |id| self.get_column_number(version, table_id, id);
        let decode_row = |row| -> Cells {
            table
                .columns
                .keys()
                .copied()
                .zip(definition.decode_row(&write.key, row).unwrap())
                .collect()
        };
        let (kind, cells) = match (write.get_inserted_bytes(), &write.delta) {
            (Some(row), _) => (WriteKind::Insert, decode_row(row)),
            (None, RowDelta::Update(cells)) => {
                let cells = cells.iter().map(|cell| {
                    let column = get_number(cell.column);
                    let is_counter = table.columns[&column].rule == Some(MergeRule::Sum);
                    let difference =
                        || Value::Integer(to_integer(&cell.after) - to_integer(&cell.before));
                    (column, if is_counter { difference() } else { cell.after.clone() })
                });
                (WriteKind::Update, cells.collect())
            }
            (None, _) => (WriteKind::Delete, Cells::new()),
        };
        let read_columns =
            write.relative_columns.iter().filter(|&&id| definition.get_column(id).is_some());

        oracle::RowWrite {
            kind,
            cells,
            relative_columns: read_columns.map(|&id| get_number(id)).collect(),
            former_key: (write.original_key.as_ref().filter(|_| write.kind.is_key_update()))
                .map(|key| definition.decode_key(key).unwrap()),
            is_former_key: write.kind == anabranch_history::WriteKind::FormerKey,
            replaces_row: write.kind.is_reusing_key(),
        }
    }

    pub fn convert_writes(&self, commit: &CommitContent) -> Writes {
        let mut converted = Writes::new();
        for changeset in &commit.changesets {
            let version = changeset.version;
            for &(table, ref writes) in &changeset.tables {
                for write in self.list_writes(version, table, writes) {
                    let name = self.get_row_name(version, &RowId { table, key: write.key.clone() });
                    converted
                        .entry(version.0)
                        .or_default()
                        .insert(name, self.convert_write(version, table, &write));
                }
            }
        }
        converted
    }

    pub fn convert_amendments(&self, commit: &CommitContent) -> Vec<Amendment> {
        let mut converted = Vec::new();
        for amendment in &commit.amendments {
            let (version, kind) = (amendment.writes.version, amendment.kind);
            let target = self.oracle.commits.iter().position(|it| it.id == amendment.target);
            for &(table, ref writes) in &amendment.writes.tables {
                for write in self.list_writes(version, table, writes) {
                    let row = self.get_row_name(version, &RowId { table, key: write.key.clone() });
                    // A bulk amendment does not tell that an update gives its key to another row.
                    let original = &self.oracle.commits[target.unwrap()].writes[&version.0][&row];
                    let parts = if original.replaces_row {
                        vec![None]
                    } else {
                        write.list_amendable_parts()
                    };
                    converted.extend(parts.into_iter().map(|column| Amendment {
                        version: version.0,
                        row: row.clone(),
                        target: target.unwrap(),
                        column: column.map(|id| self.get_column_number(version, table, id)),
                        kind,
                    }));
                }
            }
        }
        converted
    }

    fn get_column_number(
        &self,
        version: SchemaVersion,
        table: TableId,
        id: ColumnId,
    ) -> ColumnNumber {
        let schema = self.history.get_schema(&self.empty_branch, version).unwrap();
        let table = schema.require_table(table).unwrap();
        find_column(self.find_table(version, table).1, &table.get_column(id).unwrap().name)
    }

    fn list_writes(
        &self,
        version: SchemaVersion,
        table: TableId,
        writes: &TableWrites,
    ) -> Vec<RowWrite> {
        let schema = self.history.get_schema(&self.empty_branch, version).unwrap();
        let table = schema.require_table(table).unwrap();
        writes
            .list_writes(self.history.get_nodes(), table)
            .map(|it| it.unwrap().into_owned())
            .collect()
    }
}
