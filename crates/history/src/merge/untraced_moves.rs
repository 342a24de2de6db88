//! Detects writes to rows that may have another key, where `moves` cannot tell.
//!
//! That is so if a migration has no run, because it is irreproducible or its input version is retired,
//! and the log has no relocation of the row. It is also so if the write has no origins, because its
//! author's branch had retired that version. Two outcomes would then be silent: a delete that finds
//! no row, and a write that finds another row under its key. The first is a conflict unless the log
//! shows that the row was removed. The second is one if a cell that may decide the key has changed, or if
//! an undeliverable commit has put the author's row under that key.

use anabranch_table::{ColumnId, RowId, SchemaVersion};

use super::cell::DecodedWrite;
use super::inheritance::list_observed_sources;
use super::row::RowMerger;
use crate::Result;
use crate::history::get_table;
use crate::omitted_write::WriteSummary;

/// The columns of a row that may decide the key of a row that it becomes. `None` stands for all.
type KeyInputs = Option<Vec<ColumnId>>;

/// Returns whether one of `heads` may be meant for a row that no longer has the key of `row`.
/// `base_digest` describes the base row that has this key now.
pub(super) fn has_untraced_move(
    rows: &RowMerger,
    row: &RowId,
    heads: &[&DecodedWrite],
    base_digest: Option<[u8; 16]>,
) -> Result<bool> {
    for head in heads.iter().filter(|head| head.is_delete() || base_digest.is_some()) {
        let Some(observed) = &head.write.observed_base else { continue };
        let trace = Trace { rows, head, is_base_changed: Some(observed.digest) != base_digest };
        if (trace.is_base_changed || observed.origins.iter().any(|it| trace.lacks_run(it.version)))
            && may_have_other_keys(rows, row)?
            && trace.may_have_moved(rows.version, row, &Some(Vec::new()), base_digest.is_none())?
        {
            // The rows of a live version may still show why the row is absent.
            if rows.branch.first_live_version.0 > 1 {
                rows.branch.require_held_unless_retired(rows.branch.first_live_version)?;
            }
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns whether a migration or an undeliverable commit may have changed a key in the table of `row`.
fn may_have_other_keys(rows: &RowMerger, row: &RowId) -> Result<bool> {
    let (branch, first_migration) = (rows.branch, SchemaVersion(2));
    let has_barrier = branch.first_live_version >= first_migration
        || branch.list_irreproducible_versions().next().is_some();
    Ok(rows.history.get_record(branch, rows.version)?.traced_tables.contains(&row.table)
        || (has_barrier && rows.reader.has_grafts(branch.get_first_position(first_migration))?))
}

/// Follows the row of one write back through the migrations.
struct Trace<'a> {
    rows: &'a RowMerger<'a>,
    head: &'a DecodedWrite,
    /// Whether the base row is not the one that the author saw.
    is_base_changed: bool,
}

/// The writes to one row that either the author or the branch lacks.
struct Differences {
    writes: Vec<WriteSummary>,
    /// Whether the branch lacks the row because of them.
    is_removed: bool,
    /// Whether an undeliverable commit may have put the author's row under the key.
    is_replaced: bool,
}

impl Differences {
    fn is_writing(&self, inputs: &KeyInputs) -> bool {
        self.writes.iter().any(|write| match (write, inputs) {
            (_, None) => true,
            (WriteSummary::Update(columns), Some(all)) => columns.iter().any(|it| all.contains(it)),
            (_, Some(all)) => !all.is_empty(),
        })
    }
}

impl Trace<'_> {
    fn lacks_run(&self, version: SchemaVersion) -> bool {
        let branch = self.rows.branch;
        version <= branch.first_live_version
            || branch.list_irreproducible_versions().any(|it| it == version)
    }

    /// `row` of `version` is underneath the written row, whose key `inputs` may decide. `is_absent`
    /// states that no newer base is known to have the row.
    fn may_have_moved(
        &self,
        version: SchemaVersion,
        row: &RowId,
        inputs: &KeyInputs,
        mut is_absent: bool,
    ) -> Result<bool> {
        let RowMerger { history, branch, reader, .. } = *self.rows;
        // Nothing changes the input of such a migration, so a write in the log stays valid.
        let is_settled =
            self.lacks_run(version) && self.head.stamp.position < reader.branch.end_position;
        if version.0 <= 1 || is_settled {
            return Ok(false);
        }
        if let Some(state) = branch.versions.get(&version).filter(|_| is_absent) {
            is_absent = !state.get_base_tree(row.table).contains_key(reader.nodes, &row.key)?;
        }
        let lineage_map = &history.get_record(branch, version)?.lineage_map;
        let is_moving = !lineage_map.is_identity(row.table);
        let mut sources = list_observed_sources(self.rows, self.head, version, row)?;
        let lacks_origins =
            is_moving && sources.is_empty() && lineage_map.has_only_copied_rows(row.table);
        if lacks_origins {
            if is_absent {
                return Ok(true);
            }
            let current = self.rows.get_lineage().list_sources(version, row)?;
            sources.extend(current.into_iter().map(|source| source.row));
        }
        let previous = SchemaVersion(version.0 - 1);
        for source in &sources {
            let relocation = self.find_final_relocation(version, source)?;
            let is_untraced =
                is_moving && (lacks_origins || (self.lacks_run(version) && relocation.is_none()));
            let is_one_of_identical = is_untraced && self.is_one_of_identical(version, source);
            let differences = self.list_differences(previous, source, is_one_of_identical)?;
            if differences.is_removed || relocation.is_some_and(|targets| targets.is_empty()) {
                if is_one_of_identical {
                    return Ok(true);
                }
                continue;
            }
            let mut source_inputs = (inputs.as_ref())
                .and_then(|it| lineage_map.find_source_columns(row.table, it, source.table));
            if is_untraced {
                let pair = source_inputs.zip(self.find_key_inputs(version, row, source)?);
                source_inputs = pair.map(|(newer, own)| [newer, own].concat());
            }
            if (is_untraced && (is_absent || self.may_follow_other_row(version, row, source)?))
                || differences.is_replaced
                || differences.is_writing(&source_inputs)
                || (self.may_have_moved(previous, source, &source_inputs, is_absent)?
                    && !self.rows.is_independent_row(self.head, previous, source)?)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn is_one_of_identical(&self, version: SchemaVersion, source: &RowId) -> bool {
        let mut origins = self.head.write.observed_base.iter().flat_map(|base| &base.origins);
        origins.any(|it| it.is_one_of_identical && it.version == version && it.source == *source)
    }

    /// Returns the rows that a migration without a run maps `source` to, if the log has them.
    fn find_final_relocation(
        &self,
        version: SchemaVersion,
        source: &RowId,
    ) -> Result<Option<Vec<RowId>>> {
        let (reader, prefix) = (self.rows.reader, self.head.stamp.ancestors.get_prefix());
        if !self.lacks_run(version) || reader.has_unlisted_relocations(version, prefix)? {
            return Ok(None);
        }
        reader.find_relocation(version, source, prefix)
    }

    /// Returns the columns of `source` from which the migration to `version` derives the key of `row`.
    /// A key that has a computed input may depend on all of them, and on other rows.
    fn find_key_inputs(
        &self,
        version: SchemaVersion,
        row: &RowId,
        source: &RowId,
    ) -> Result<KeyInputs> {
        let record = self.rows.history.get_record(self.rows.branch, version)?;
        let table = get_table(&record.schema, row.table)?;
        let find_columns = |columns: &[ColumnId]| {
            record.lineage_map.find_source_columns(row.table, columns, source.table)
        };
        Ok(find_columns(&table.primary_key)
            .or_else(|| find_columns(&table.content_key.as_ref()?.source_columns)))
    }

    /// Returns whether a write to another row, such as its parent, may have moved `source` unrecorded.
    fn may_follow_other_row(
        &self,
        version: SchemaVersion,
        row: &RowId,
        source: &RowId,
    ) -> Result<bool> {
        let (reader, prefix) = (self.rows.reader, self.head.stamp.ancestors.get_prefix());
        if !self.lacks_run(version) || self.find_key_inputs(version, row, source)?.is_some() {
            return Ok(false);
        }
        let upgrade_position = self.rows.branch.get_first_position(version);
        Ok((self.is_base_changed
            && (prefix < upgrade_position
                || reader.has_unlisted_relocations(version, prefix)?
                || reader.has_grafts(upgrade_position)?))
            || self.rows.may_have_moved_parent(self.head, version, source)?)
    }

    fn list_differences(
        &self,
        version: SchemaVersion,
        row: &RowId,
        is_one_of_identical: bool,
    ) -> Result<Differences> {
        let RowMerger { history, branch, reader, .. } = *self.rows;
        let (stamp, schema) = (&self.head.stamp, history.get_schema(branch, version)?);
        let (table, prefix) = (get_table(&schema, row.table)?, stamp.ancestors.get_prefix());
        let mut writes = Vec::new();
        // A graft follows the upgrade that made its commit undeliverable, and can precede `prefix`.
        let upgrades = branch.first_live_version.0.max(version.0 + 1)..=self.rows.version.0;
        if let Some(upgrade) = upgrades.map(SchemaVersion).find(|it| self.lacks_run(*it))
            && (self.is_base_changed
                || (is_one_of_identical && version < branch.first_live_version))
        {
            let omitted =
                reader.list_omitted_writes(version, row, branch.get_first_position(upgrade))?;
            let seen = omitted.into_iter().filter(|(graft, _)| stamp.descends_from(graft));
            writes.extend(seen.flat_map(|(_, summaries)| summaries));
        }
        let is_replaced = writes.iter().any(|write| !matches!(write, WriteSummary::Update(_)));
        let (mut unseen, mut amended) =
            self.rows.get_writes().list_live(version, table, &row.key, prefix, |_| true)?;
        unseen.retain(|write| !stamp.includes(&write.stamp));
        amended.retain(|write| write.is_stale_for(self.head));
        let is_removed = match unseen.last() {
            Some(last) => last.is_delete(),
            None => {
                writes.first() == Some(&WriteSummary::Insert)
                    || amended.iter().any(|write| write.column.is_none())
            }
        };
        writes.extend(unseen.iter().map(|it| WriteSummary::from_delta(&it.write.delta)));
        writes.extend(amended.iter().filter_map(|it| Some(WriteSummary::Update(vec![it.column?]))));
        Ok(Differences { writes, is_removed, is_replaced })
    }
}
