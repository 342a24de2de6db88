//! Admission of claims. A claim is refused if a commit that it did not see changed what it read.
//!
//! The claim is *lost* if that concerns a row that it matched, and otherwise *stale*. A guarded row
//! costs a lookup in the write index, and the scans cost one pass over the entries that the claim
//! missed. Neither depends on the size of a table.

mod scans;

use std::collections::BTreeSet;

use anabranch_table::{ColumnId, RowId, Schema};
use itertools::Itertools;

use super::amended::{AmendedWrite, list_amended_writes, remove_retracted};
use super::row::RowMerger;
use crate::base_view::BaseView;
use crate::changeset::get_column_index;
use crate::claim_guard::compute_cell_digest;
use crate::history::get_table;
use crate::stamp::Stamp;
use crate::timeline::WriteFilter;
use crate::{
    ClaimGuard, CommitKind, Conflict, ConflictKind, Entry, HistoryError, Result, RowGuard,
};

/// Returns the reasons to refuse the last claim of `entry`, which descends from the commits before it.
/// They are all [`ConflictKind::Claim`] or all [`ConflictKind::StaleRead`].
pub(super) fn check_claim(
    rows: &RowMerger,
    entry: &Entry,
    guard: &ClaimGuard,
) -> Result<Vec<Conflict>> {
    let claims = entry.list_stamped_commits().filter(|(_, it)| it.kind == CommitKind::Claim);
    let Some((claim, commit)) = claims.last() else { return Ok(Vec::new()) };
    // The earlier writes of a claim can be in stashed commits, which are its parents.
    let first_position = (entry.list_stamped_commits())
        .find(|(_, it)| it.kind == CommitKind::Stashed && commit.parents.contains(&it.to_parent()))
        .map_or(claim.position, |(part, _)| part.position);
    let schema = rows.history.get_schema(rows.branch, rows.version)?;
    if let Some(reason) = find_invalid_part(&schema, guard) {
        return Err(HistoryError::InvalidCommit { commit: claim.id, reason });
    }
    let mut conflicts = Vec::new();
    for (row, row_guard) in &guard.rows {
        let table = get_table(&schema, row.table)?;
        let base = BaseView::new(rows.history, rows.branch, rows.version, table)?;
        conflicts.extend(check_row(rows, &base, (&claim, first_position), row, row_guard)?);
    }
    if conflicts.iter().any(|conflict| conflict.kind == ConflictKind::Claim) {
        conflicts.retain(|conflict| conflict.kind == ConflictKind::Claim);
    } else if conflicts.is_empty() && !guard.scans.is_empty() {
        conflicts.extend(scans::find_stale_scan(rows, entry, &claim, guard)?);
    }
    Ok(conflicts)
}

fn find_invalid_part(schema: &Schema, guard: &ClaimGuard) -> Option<String> {
    for (RowId { table, key }, row_guard) in &guard.rows {
        let mut columns = row_guard.matched_columns.union(&row_guard.read_columns);
        if !schema.get_table(*table).is_some_and(|table| {
            table.decode_key(key).is_ok() && columns.all(|id| table.get_column(*id).is_some())
        }) {
            return Some(format!(
                "its guard of row {key} of table {} does not fit the schema",
                table.0
            ));
        }
    }
    let (table, _) = (guard.scans.iter())
        .find(|(id, reads)| schema.get_table(**id).is_none() || !reads.is_within_range_limit())?;
    Some(format!("its guard scans table {}, which is unknown or has too many ranges", table.0))
}

/// Values and merge rules do not matter: changing a cell and changing it back are two writes. The writes of
/// `claim` start at `first_position`.
fn check_row(
    rows: &RowMerger,
    base: &BaseView,
    (claim, first_position): (&Stamp, u64),
    row: &RowId,
    guard: &RowGuard,
) -> Result<Option<Conflict>> {
    let (table, prefix) = (base.table, claim.ancestors.get_prefix());
    let report_conflict = |is_lost: bool, columns, reason: &str| {
        let kind = if is_lost { ConflictKind::Claim } else { ConflictKind::StaleRead };
        Ok(Some(rows.create_conflict(table, kind, vec![row.clone()], columns, reason)))
    };
    let is_included = &|position, sequence| {
        position < claim.position && !claim.ancestors.contains_position(position, sequence)
    };
    let filter = WriteFilter { is_included, ..WriteFilter::from_position(prefix) };
    let mut unseen = rows.get_writes().select_all(rows.version, table, &row.key, filter)?;
    let mut amended = list_amended_writes(rows.reader, rows.version, table, &row.key, prefix)?;
    remove_retracted(&mut unseen, &amended, |_| true);
    let is_stale = |write: &AmendedWrite| write.is_stale_in_view(|stamp| claim.includes(stamp));
    amended.retain(is_stale);
    let base_row = base.get_row(&row.key)?.map(|(row, _)| row);

    let reset = unseen.iter().find(|write| !write.is_update());
    if reset.is_some() || base_row.is_some() != guard.base_cells.is_some() {
        let is_deleted = reset.map_or(base_row.is_none(), |write| write.is_delete());
        let verb = if is_deleted { "deleted" } else { "inserted" };
        return report_conflict(
            guard.is_matched,
            Vec::new(),
            &format!("was {verb} by another commit first"),
        );
    }
    if amended.iter().any(|write| write.column.is_none()) {
        let reason = "had its insert or delete undone by another commit first";
        return report_conflict(guard.is_matched, Vec::new(), reason);
    }
    let own_writes = rows.list_writes(rows.version, table, &row.key, first_position)?.into_iter();
    let origins =
        own_writes.filter_map(|it| it.write.observed_base).flat_map(|it| it.origins).collect_vec();
    let is_written = |column: ColumnId| -> Result<bool> {
        if unseen.iter().any(|write| write.is_writing(column))
            || amended.iter().any(|write| write.is_writing(column))
        {
            return Ok(true);
        }
        let Some((base_row, observed)) = base_row.as_ref().zip(guard.base_cells.as_ref()) else {
            return Ok(false);
        };
        let digest = compute_cell_digest(&base_row[get_column_index(table, column)?]);
        let inherited = rows.list_inherited_by_origins(row, column, prefix, &origins)?;
        let mut stamps =
            inherited.candidates.iter().filter_map(|candidate| candidate.stamp.as_ref());
        Ok(observed.get(&column) != Some(&digest)
            || stamps.any(|it| !claim.descends_from(it))
            || inherited.amended.iter().any(is_stale))
    };
    for (is_lost, columns) in [(true, &guard.matched_columns), (false, &guard.read_columns)] {
        let written = select_columns(columns, is_written)?;
        if !written.is_empty() {
            let names = table.get_column_names(&written);
            let reason = format!("had {} written by another commit first", names.join(", "));
            return report_conflict(is_lost, names, &reason);
        }
    }
    Ok(None)
}

fn select_columns(
    columns: &BTreeSet<ColumnId>,
    is_selected: impl Fn(ColumnId) -> Result<bool>,
) -> Result<Vec<ColumnId>> {
    columns.iter().map(|&id| Ok(is_selected(id)?.then_some(id))).flatten_ok().collect()
}
