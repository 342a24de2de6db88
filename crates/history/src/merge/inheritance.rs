//! Finds the older-version writes that a cell inherits through the migrations that copied it.

use anabranch_table::{ColumnId, RowId, SchemaVersion, TableSchema};

use super::cell::{CellHeads, ColumnReference, DecodedWrite, Inherited};
use super::row::RowMerger;
use crate::changeset::get_column_index;
use crate::history::get_table;
use crate::{Origin, Result};

impl RowMerger<'_> {
    /// Returns the unsuperseded older-version writes, at `first_position` or later, to the cells
    /// that the base cell of `row` is a copy of.
    pub fn list_inherited(
        &self,
        row: &RowId,
        column: ColumnId,
        first_position: u64,
    ) -> Result<Inherited> {
        self.list_inherited_by_origins(row, column, first_position, &[])
    }

    /// Like [`Self::list_inherited`], and follows the `origins` of a write where a retirement has
    /// released the lineage. Only checks may use that: the rows must not depend on it.
    pub fn list_inherited_by_origins(
        &self,
        row: &RowId,
        column: ColumnId,
        first_position: u64,
        origins: &[Origin],
    ) -> Result<Inherited> {
        if first_position >= self.older_write_end_position {
            return Ok(Inherited::default());
        }
        self.list_inherited_at(self.version, row, column, first_position, origins)
    }

    /// Returns whether the base has `row` because of an amendment that one of `heads` did not see,
    /// whose author had inserted the row instead.
    pub fn is_restored_under_insert(
        &self,
        table: &TableSchema,
        row: &RowId,
        heads: &[&DecodedWrite],
    ) -> Result<bool> {
        for head in heads.iter().filter(|head| head.write.observed_base.is_none()) {
            for column in &table.columns {
                let first_position = head.stamp.ancestors.get_prefix();
                let amended = self.list_inherited(row, column.id, first_position)?.amended;
                if amended.iter().any(|write| write.column.is_none() && write.is_stale_for(head)) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn list_inherited_at(
        &self,
        version: SchemaVersion,
        row: &RowId,
        column: ColumnId,
        first_position: u64,
        origins: &[Origin],
    ) -> Result<Inherited> {
        let mut result = Inherited::default();
        for (source, column) in self.list_source_cells(version, row, column, origins)? {
            let (version, row) = (SchemaVersion(version.0 - 1), &source);
            let schema = self.history.get_schema(self.branch, version)?;
            let table = get_table(&schema, row.table)?;
            let index = get_column_index(table, column)?;
            let (mut writes, mut amended) = self.get_writes().list_live_with_newest_values(
                version,
                table,
                &row.key,
                first_position,
            )?;
            writes.retain(|write| !write.is_provisional());
            let at = ColumnReference { column: &table.columns[index], index };
            let mut inherited =
                self.list_inherited_at(version, row, column, first_position, origins)?;
            if !inherited.is_empty() && !self.has_base_row(version, row, first_position)? {
                inherited = Inherited::default();
            }
            let (written, unseen) =
                CellHeads::find(&writes, at).list_candidates(inherited.candidates);
            result.candidates.extend(written.into_iter().chain(unseen));
            amended.retain(|write| write.is_writing(column));
            amended.extend(inherited.amended);
            self.get_writes().mark_replaced_updates(version, table, &row.key, &mut amended)?;
            result.amended.extend(amended);
        }
        Ok(result)
    }

    /// Returns the cells of the previous version that `column` of the base row `row` is a copy of.
    /// Which of several identical rows takes which key is arbitrary, so none of them counts.
    fn list_source_cells(
        &self,
        version: SchemaVersion,
        row: &RowId,
        column: ColumnId,
        origins: &[Origin],
    ) -> Result<Vec<(RowId, ColumnId)>> {
        let (sources, mut cells) = (self.get_lineage().list_sources(version, row)?, Vec::new());
        if sources.is_empty() && version <= self.branch.first_live_version {
            for origin in origins
                .iter()
                .filter(|it| it.version == version && it.target == *row && !it.is_one_of_identical)
            {
                let lineage_map = &self.history.get_record(self.branch, version)?.lineage_map;
                let copied = lineage_map.find_copied_column(row.table, column, origin.source.table);
                cells.extend(copied.map(|column| (origin.source.clone(), column)));
            }
        }
        for source in sources.into_iter().filter(|source| !source.is_one_of_identical) {
            let copy = source.copied_columns.iter().find(|(target, _)| *target == column);
            cells.extend(copy.map(|&(_, column)| (source.row, column)));
        }
        Ok(cells)
    }

    /// Returns whether the base of `version` has `row`, one of whose sources was affected by a
    /// commit at `first_position` or later. The log usually answers for a version that is not held.
    pub(super) fn has_base_row(
        &self,
        version: SchemaVersion,
        row: &RowId,
        first_position: u64,
    ) -> Result<bool> {
        if let Some(state) = self.branch.versions.get(&version) {
            return Ok(state.get_base_tree(row.table).contains_key(self.reader.nodes, &row.key)?);
        }
        let mut has_row = true;
        for source in self.get_lineage().list_sources(version, row)? {
            let targets = self.reader.find_relocation(version, &source.row, first_position)?;
            has_row &= targets.is_none_or(|targets| targets.contains(row));
        }
        if !has_row
            || first_position < self.branch.get_first_position(version)
            || self.reader.has_unlisted_relocations(version, first_position)?
        {
            self.branch.require_held_unless_retired(version)?;
        }
        Ok(has_row)
    }
}
