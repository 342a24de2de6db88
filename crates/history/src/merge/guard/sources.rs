//! What the lineage of the merged branch tells about the sources of a base row.

use anabranch_table::{ColumnId, Key, RowId, SchemaVersion, TableId};
use itertools::Itertools;

use super::path::{Cells, PathReader};
use super::retired_sources::RetiredSources;
use crate::history::get_table;
use crate::merge::cell::DecodedWrite;
use crate::merge::row::RowMerger;
use crate::stamp::Stamp;
use crate::timeline::SkippedCopies;
use crate::{Origin, Result};

impl DecodedWrite {
    /// Returns the origins of the base row that the author had under the written key.
    pub(in crate::merge) fn list_origins(&self) -> impl Iterator<Item = &Origin> {
        self.write.observed_base.iter().flat_map(|base| &base.origins)
    }
}

impl RowMerger<'_> {
    /// Returns whether the target of `origins`, some of those of `write`, is now a copy of another row.
    /// Returns `None` if the targets of the origins' sources, or the writes to them, decide that.
    pub(in crate::merge) fn has_other_source(
        &self,
        write: &DecodedWrite,
        origins: &[&Origin],
    ) -> Result<Option<bool>> {
        let (Origin { version, target, .. }, retired_sources) =
            (origins[0], &RetiredSources::default());
        let paths = PathReader::for_author(self, retired_sources, &write.stamp);
        if !paths.may_lack_older_writes() {
            return Ok(None);
        }
        let sources = self.get_lineage().list_sources(*version, target)?;
        let seen_sources = origins.iter().map(|origin| &origin.source).collect_vec();
        let is_identical =
            sources.iter().any(|it| it.is_one_of_identical) || origins[0].is_one_of_identical;
        if is_identical && !sources.is_empty() {
            return Ok(Some(
                self.find_source_of_equal_rank(*version, target, &seen_sources)?.is_none(),
            ));
        }
        if sources.is_empty() || sources.iter().any(|source| seen_sources.contains(&&source.row)) {
            return Ok(None);
        }
        let view = |stamp: &Stamp| write.stamp.includes(stamp);
        let all_origins = write.list_origins().cloned().collect_vec();
        for source in seen_sources {
            let key = Cells {
                version: SchemaVersion(version.0 - 1),
                row: source.clone(),
                columns: Vec::new(),
            };
            if paths.is_unchanged(key, &view)? {
                return Ok(Some(!paths.have_same_source(
                    *version,
                    [target, target],
                    &all_origins,
                    &view,
                )?));
            }
        }
        Ok(None)
    }

    /// Returns whether `source`, an origin of `write`, is keyed by a parent to which the migration to
    /// `version` may give another key than the author had.
    pub(in crate::merge) fn may_have_moved_parent(
        &self,
        write: &DecodedWrite,
        version: SchemaVersion,
        source: &RowId,
    ) -> Result<bool> {
        let Self { history, branch, .. } = *self;
        let (record, previous) = (
            history.get_record(branch, version)?,
            history.get_schema(branch, SchemaVersion(version.0 - 1))?,
        );
        let (table, retired_sources) =
            (get_table(&previous, source.table)?, &RetiredSources::default());
        let (values, paths) = (
            table.decode_key(&source.key)?,
            PathReader::for_author(self, retired_sources, &write.stamp),
        );
        for foreign_key in &table.foreign_keys {
            let find_value = |column: &ColumnId| {
                let index = foreign_key.parent_columns.iter().position(|it| it == column)?;
                Some(
                    &values[table
                        .primary_key
                        .iter()
                        .position(|it| *it == foreign_key.columns[index])?],
                )
            };
            let parent = get_table(&previous, foreign_key.parent_table)?;
            let key: Option<Vec<_>> = parent.primary_key.iter().map(find_value).collect();
            let is_rekeyed = record.schema.get_table(parent.id).is_some()
                && !record.lineage_map.is_identity(parent.id);
            let Some(key) = key.filter(|_| is_rekeyed && paths.may_lack_older_writes()) else {
                continue;
            };
            let columns = self.list_input_columns(version, [parent.id; 2], &[])?;
            let row = RowId { table: parent.id, key: Key::from_values(key) };
            if !paths.is_unchanged(Cells { version: previous.version, row, columns }, &|it| {
                write.stamp.includes(it)
            })? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether `source`, an origin of `write` whose only target is itself, has lost its copy with a joined
    /// row. That is so if it is unchanged, the migration keeps its table, and no row may have got another key.
    pub(in crate::merge) fn has_only_lost_copy(
        &self,
        write: &DecodedWrite,
        version: SchemaVersion,
        source: &RowId,
    ) -> Result<bool> {
        let (plan, retired_sources) =
            (self.history.get_plan(self.branch, version)?, &RetiredSources::default());
        let (paths, previous) =
            (PathReader::for_author(self, retired_sources, &write.stamp), plan.previous_schema());
        let columns = get_table(previous, source.table)?.columns.iter().map(|it| it.id).collect();
        let cells = Cells { version: previous.version, row: source.clone(), columns };
        Ok(!plan.get_data_flow().can_change_keys(source.table)
            && self
                .reader
                .list_key_change_tables(paths.first_position, &SkippedCopies::None)?
                .is_empty()
            && paths.is_unchanged(cells, &|stamp| write.stamp.includes(stamp))?)
    }

    /// Returns whether the base row `row` is the one that the author of `write` had under that key.
    pub(in crate::merge) fn has_same_base_row(
        &self,
        row: &RowId,
        write: &DecodedWrite,
    ) -> Result<bool> {
        let (retired_sources, origins) =
            (&RetiredSources::default(), write.list_origins().cloned().collect_vec());
        let paths = PathReader::for_author(self, retired_sources, &write.stamp);
        paths.have_same_source(self.version, [row, row], &origins, &|stamp| {
            write.stamp.includes(stamp)
        })
    }

    /// Returns the key that the merged `row` had before its key changes at this version.
    pub(in crate::merge) fn find_first_key(&self, row: &RowId) -> Result<RowId> {
        let first_position = self.branch.get_first_position(self.version);
        let paths =
            PathReader { rows: self, retired_sources: &RetiredSources::default(), first_position };
        Ok(paths.find_start(self.version, row, &|_| true)?.row)
    }

    /// Returns the rows that the base row `row` of `version` is a copy of, and not its identical rows.
    pub(in crate::merge) fn list_exact_sources(
        &self,
        version: SchemaVersion,
        row: &RowId,
    ) -> Result<Vec<RowId>> {
        let sources = self.get_lineage().list_sources(version, row)?;
        if !sources.iter().any(|source| source.is_one_of_identical) {
            return Ok(sources.into_iter().map(|source| source.row).collect());
        }
        let lineage = self.branch.lineage.get(&version).cloned().unwrap_or_default();
        let lineage_map = &self.history.get_record(self.branch, version)?.lineage_map;
        Ok(lineage_map.get_exact_sources(self.reader.nodes, &lineage, row)?)
    }

    /// Returns the exact source of the base row `row` of `version`, if an author who had the identical
    /// rows `seen_sources` had it under the same key. Ordinals follow the order of the sources' keys.
    pub(in crate::merge) fn find_source_of_equal_rank(
        &self,
        version: SchemaVersion,
        row: &RowId,
        seen_sources: &[&RowId],
    ) -> Result<Option<RowId>> {
        let sources = self.get_lineage().list_sources(version, row)?;
        Ok(self.list_exact_sources(version, row)?.into_iter().find(|source| {
            seen_sources.contains(&source)
                && seen_sources.iter().filter(|&&it| it < source).count()
                    == sources.iter().filter(|it| it.row < *source).count()
        }))
    }

    /// Returns the columns of `source` from which the migration to `version` derives `columns` and the
    /// key of a row of `table`.
    pub(in crate::merge) fn list_input_columns(
        &self,
        version: SchemaVersion,
        [table, source]: [TableId; 2],
        columns: &[ColumnId],
    ) -> Result<Vec<ColumnId>> {
        let Self { history, branch, .. } = *self;
        let (record, previous) = (
            history.get_record(branch, version)?,
            history.get_schema(branch, SchemaVersion(version.0 - 1))?,
        );
        let (table, lineage_map) = (get_table(&record.schema, table)?, &record.lineage_map);
        let all =
            get_table(&previous, source)?.columns.iter().map(|column| column.id).collect_vec();
        let find_copied =
            |columns: &[ColumnId]| lineage_map.find_source_columns(table.id, columns, source);
        let mut inputs = Vec::new();
        for column in columns.iter().filter(|it| !table.primary_key.contains(it)) {
            let is_converted = table.id == source && all.contains(column);
            inputs.extend(find_copied(&[*column]).unwrap_or_else(|| match is_converted {
                true => vec![*column],
                false => all.clone(),
            }));
        }
        if lineage_map.is_identity(table.id) {
            inputs.extend(&table.primary_key);
        } else if let Some(columns) = find_copied(&table.primary_key)
            .or_else(|| find_copied(&table.content_key.as_ref()?.source_columns))
        {
            inputs.extend(columns);
        } else {
            let selecting =
                history.get_plan(branch, version)?.get_data_flow().list_selecting_columns();
            inputs.extend(selecting.into_iter().filter(|it| it.0 == source).map(|it| it.1));
        }
        Ok(all.into_iter().filter(|column| inputs.contains(column)).collect())
    }
}
