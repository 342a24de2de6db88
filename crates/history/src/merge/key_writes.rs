//! Reads the writes to one key at several versions.
//!
//! A cell inherits writes only through rows that exist. A delete leaves no row to inherit from, and
//! a row can consist of its key alone. So this follows the key instead, back to the last migration
//! that changed the keys of its table.

use std::ops::RangeInclusive;

use anabranch_table::{RowId, SchemaVersion};

use super::amended::AmendedWrite;
use super::cell::DecodedWrite;
use super::row::RowMerger;
use super::writes::WriteReader;
use crate::Result;
use crate::base_view::LineageView;
use crate::history::get_table;
use crate::stamp::Stamp;

/// The inserts and deletes of one key, and the updates of its copied cells. A large value that a later
/// update has superseded may read as NULL.
#[derive(Default)]
pub(crate) struct KeyWrites {
    /// The writes that are not retracted. Newer versions are first, and each is in position order.
    writes: Vec<DecodedWrite>,
    pub amended: Vec<AmendedWrite>,
    /// The commits with a provisional insert. The other fields have no provisional write.
    pub provisional_inserts: Vec<Stamp>,
}

impl KeyWrites {
    /// Reads the writes that `versions` have to `row` of `row_version`, and that were made or amended
    /// at `first_position` or later.
    pub fn read(
        reader: WriteReader,
        row: &RowId,
        versions: RangeInclusive<SchemaVersion>,
        row_version: SchemaVersion,
        first_position: u64,
    ) -> Result<Self> {
        let (WriteReader { history, branch, .. }, mut result) = (reader, Self::default());
        let schema = history.get_schema(branch, row_version)?;
        let mut copied =
            Vec::from_iter(get_table(&schema, row.table)?.columns.iter().map(|it| it.id));
        for version in (versions.start().0..=row_version.0).rev().map(SchemaVersion) {
            let record = history.get_record(branch, version)?;
            let Some(table) = record.schema.get_table(row.table) else { break };
            if versions.contains(&version) {
                let (mut writes, mut amended) = reader.list_live_with_newest_values(
                    version,
                    table,
                    &row.key,
                    first_position,
                )?;
                let provisional = writes.extract_if(.., |it| it.is_provisional());
                let inserts = provisional.filter(|it| it.get_inserted_row().is_some());
                result.provisional_inserts.extend(inserts.map(|it| it.stamp));
                writes.retain(|it| !it.is_update() || copied.iter().any(|&id| it.is_writing(id)));
                amended.retain(|it| it.column.is_none_or(|column| copied.contains(&column)));
                result.writes.extend(writes);
                result.amended.extend(amended);
            }
            if version == *versions.start() || !record.lineage_map.is_identity(row.table) {
                break;
            }
            for source in LineageView::new(history, branch).list_sources(version, row)? {
                copied.retain(|&column| source.copied_columns.contains(&(column, column)));
            }
        }
        Ok(result)
    }

    /// Like [`Self::read`], for the versions before that of `rows`.
    pub fn read_older(rows: &RowMerger, row: &RowId, first_position: u64) -> Result<Self> {
        if first_position >= rows.older_write_end_position {
            return Ok(Self::default());
        }
        let versions = SchemaVersion(1)..=SchemaVersion(rows.version.0 - 1);
        Self::read(rows.get_writes(), row, versions, rows.version, first_position)
    }

    pub fn list_writes(&self) -> impl Iterator<Item = &DecodedWrite> {
        self.writes.iter()
    }
}
