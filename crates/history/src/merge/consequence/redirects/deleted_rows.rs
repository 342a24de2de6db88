//! Finds the keys that migrations would give to rows that two concurrent commits deleted.
//!
//! The author of one delete may insert the row again at a newer version, which conflicts with the other
//! delete. The row is in no base, so no lineage connects the two keys.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{DuplicateRule, Row, RowChange, RowId, SchemaVersion};

use super::{RedirectFinder, create_key};
use crate::Result;
use crate::effect::{Redirect, RedirectScope};
use crate::history::get_table;
use crate::merge::consequence::{ConsequenceCheck, VersionedRow};
use crate::merge::key_writes::KeyWrites;
use crate::stamp::find_heads;

/// How often a trial is repeated without the rows that the migration has rejected.
const MAX_RETRY_COUNT: usize = 2;

/// A row that a version would have without the deletes of `cause`.
#[derive(Clone)]
pub(super) struct DeletedRow {
    row: RowId,
    cells: Row,
    cause: VersionedRow,
    /// Whether a migration has changed its key or table. Until then the merge follows the key itself.
    is_moved: bool,
}

impl RedirectFinder<'_> {
    /// Passes `deleted_rows` of the previous version, and those that the entry deletes there, through the
    /// checked migration. Returns the redirects of the resulting keys.
    pub(super) fn migrate_deleted_rows(
        &mut self,
        mut deleted_rows: Vec<DeletedRow>,
    ) -> Result<Vec<Redirect>> {
        let ConsequenceCheck { history, after, version, .. } = self.check;
        deleted_rows.extend(self.list_rows_with_concurrent_deletes()?);
        let (Some(run), false) = (after.get_run(version), deleted_rows.is_empty()) else {
            return Ok(Vec::new());
        };
        let (nodes, plan) = (history.get_nodes(), history.get_plan(after, version)?);
        let (mut input, mut sources) =
            (history.get_head_at(after, self.get_previous_version())?, Vec::new());
        for deleted in deleted_rows {
            let RowId { table, key } = deleted.row.clone();
            if input.get_row(nodes, table, &key)?.is_none() {
                let change = RowChange { key, before: None, after: Some(deleted.cells.clone()) };
                input.apply_changes(nodes, &[(table, [change])])?;
                sources.push(deleted);
            }
        }
        // Rows that the migration rejects would have no key.
        let mut result = history.propagate(&plan, run, &input)?;
        for _ in 0..MAX_RETRY_COUNT {
            let Err(failures) = &result else { break };
            let rejected = BTreeSet::from_iter(failures.iter().flat_map(|failure| &failure.rows));
            for DeletedRow { row, cells, .. } in
                sources.extract_if(.., |it| rejected.contains(&it.row))
            {
                let change = RowChange { key: row.key, before: Some(cells), after: None };
                input.apply_changes(nodes, &[(row.table, [change])])?;
            }
            result = history.propagate(&plan, run, &input)?;
        }
        let Ok(run) = result else { return Ok(Vec::new()) };
        let (output, mut redirects) = (run.get_output(&plan), Vec::new());
        for source in sources {
            for row in plan.get_passage(history.get_context(), &run)?.find_targets(&source.row)? {
                let table = get_table(&output.schema, row.table)?;
                // Under KEEP, an insert of equal content is another row.
                let keeps_duplicates = table
                    .content_key
                    .as_ref()
                    .is_some_and(|it| it.on_duplicate == DuplicateRule::Keep);
                let Some(cells) = output.get_row(nodes, row.table, &row.key)? else { continue };
                if keeps_duplicates || history.get_base_row(after, version, &row)?.is_some() {
                    continue;
                }
                let (cause, is_moved) = (
                    source.cause.clone(),
                    source.is_moved || !plan.lineage_map().is_identity(row.table),
                );
                if is_moved {
                    let key = Some(create_key(table, &row, &cells, &table.primary_key));
                    let (scope, causes) = (RedirectScope::Deleted, vec![cause.clone()]);
                    redirects.push(Redirect { table: row.table, key, scope, causes });
                }
                self.found.deleted_rows.push(DeletedRow { row, cells, cause, is_moved });
            }
        }
        Ok(redirects)
    }

    /// Returns the rows of the previous version that the entry and a concurrent commit delete, in tables
    /// whose rows a migration moves.
    fn list_rows_with_concurrent_deletes(&self) -> Result<Vec<DeletedRow>> {
        let (ConsequenceCheck { history, before, after, .. }, version) =
            (self.check, self.get_previous_version());
        let (schema, mut rows) = (history.get_schema(after, version)?, BTreeMap::new());
        // The version before the first migration that moves the rows of each table.
        let mut last_versions = BTreeMap::new();
        for later in (version.0 + 1..=after.get_version().0).rev().map(SchemaVersion) {
            let record = history.get_record(after, later)?;
            let moved = schema.tables.keys().filter(|&&it| !record.lineage_map.is_identity(it));
            let last_version = SchemaVersion(later.0 - 1).min(self.reader.branch.get_version());
            last_versions.extend(moved.map(|&table| (table, last_version)));
        }
        for accepted in &self.entry.commits {
            let changesets = accepted.commit.changesets.iter().filter(|it| it.version == version);
            for (row, write) in changesets.flat_map(|it| it.list_row_writes()) {
                let crate::RowDelta::Delete(encoded) = &write.delta else { continue };
                let last_version =
                    last_versions.get(&row.table).filter(|_| !write.kind.is_resolution());
                let Some(&last_version) = last_version else { continue };
                let (table, position) =
                    (get_table(&schema, row.table)?, accepted.ancestors.get_prefix());
                let (live, amended) =
                    self.get_writes().list_live(version, table, &row.key, position, |_| true)?;
                let heads = find_heads(live.iter(), |write| &write.stamp);
                // The other delete may have lost a conflict since, unknown to its author.
                let has_other = heads.len() > 1 || amended.iter().any(|it| it.column.is_none());
                // The other delete can also be one of another version that has the same keys.
                let is_repeated = || -> Result<bool> {
                    let old_rows = before.get_state(last_version)?.get_head_tree(row.table);
                    if old_rows.contains_key(history.get_nodes(), &row.key)? {
                        return Ok(false);
                    }
                    let versions = SchemaVersion(1)..=version;
                    let all =
                        KeyWrites::read(self.get_writes(), &row, versions, version, position)?;
                    Ok(all.amended.iter().all(|it| it.column.is_some())
                        && all.list_writes().all(|it| it.get_inserted_row().is_none()))
                };
                if (has_other || is_repeated()?)
                    && !heads.is_empty()
                    && heads.iter().all(|head| head.is_delete())
                {
                    rows.insert(row.clone(), table.decode_row(&row.key, encoded)?);
                }
            }
        }
        let create_row = |(row, cells): (RowId, Row)| DeletedRow {
            cause: (version, row.clone()),
            row,
            cells,
            is_moved: false,
        };
        Ok(rows.into_iter().map(create_row).collect())
    }
}
