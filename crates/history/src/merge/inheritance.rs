//! Finds the older-version writes that a cell inherits through the migrations that copied it.

use anabranch_table::{ColumnId, RowId, SchemaVersion, TableSchema};

use super::cell::{Candidate, CellHeads, ColumnReference, DecodedWrite, Inherited};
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

/// If `heads` are reinserts, removes the `inherited` updates that descend from a delete of `row`. They
/// resolve an older version's conflict on the deleted row, and have already merged with that delete.
/// The base cell must have the value that one of `heads` observed.
pub(super) fn remove_updates_of_deleted_row(
    rows: &RowMerger,
    table: &TableSchema,
    row: &RowId,
    heads: &[&DecodedWrite],
    inherited: &mut Vec<Candidate>,
) -> Result<()> {
    let is_unseen_resolution = |candidate: &Candidate| {
        candidate.is_update
            && candidate.is_resolution
            && !heads.iter().any(|head| candidate.is_seen_by(head))
    };
    if !heads.is_empty()
        && heads.iter().all(|head| head.is_replacing_base_row())
        && inherited.iter().any(is_unseen_resolution)
    {
        let position = rows.branch.get_first_position(rows.version);
        let mut deletes = rows.list_writes(rows.version, table, &row.key, position)?;
        deletes.retain(DecodedWrite::is_delete);
        inherited.retain(|it| {
            !is_unseen_resolution(it) || !deletes.iter().any(|delete| it.descends_from(delete))
        });
    }
    Ok(())
}

/// Returns the rows of the previous version that the author of `write` saw underneath `row`.
pub(super) fn list_observed_sources(
    rows: &RowMerger,
    write: &DecodedWrite,
    version: SchemaVersion,
    row: &RowId,
) -> Result<Vec<RowId>> {
    let Some(base) = &write.write.observed_base else { return Ok(Vec::new()) };
    if rows.history.get_record(rows.branch, version)?.lineage_map.is_identity(row.table) {
        let previous = rows.history.get_schema(rows.branch, SchemaVersion(version.0 - 1))?;
        return Ok(Vec::from_iter(previous.get_table(row.table).map(|_| row.clone())));
    }
    let origins = base.origins.iter().filter(|it| it.version == version && it.target == *row);
    Ok(origins.map(|origin| origin.source.clone()).collect())
}
