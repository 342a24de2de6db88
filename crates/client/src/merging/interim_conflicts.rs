//! Resolves the conflicts that only the first part of a long series of commits has.
//!
//! The remote merges each request of a push by itself, so it refuses a conflict that a commit in a later
//! request removes. Writing the rows again as the whole series leaves them changes nothing, and the
//! parts of that resolution carry those rows into each request.

use std::collections::HashSet;

use anabranch_history::{Changeset, ConflictKind, History, Resolution};
use anabranch_table::MergeRule;

use super::stop::Stop;
use crate::Result;
use crate::pending::count_batch_commits;

/// Adds to `resolution` the merged rows of the conflicts of `stop` that the remote has found in a part
/// of its commits. Returns whether there were any.
pub(super) fn resolve_interim_conflicts(
    history: &History,
    stop: &Stop,
    resolution: &mut Resolution,
) -> Result<bool> {
    if !stop.is_refusal || count_batch_commits(&stop.commits) == stop.commits.len() {
        return Ok(false);
    }
    // If such a write has not removed the refusal, a user must decide.
    let mut resolved_rows = HashSet::new();
    for changeset in stop.commits.iter().flat_map(|commit| &commit.changesets) {
        let writes = Changeset::list_row_writes(changeset).filter(|it| it.1.kind.is_resolution());
        resolved_rows.extend(writes.map(|(row, _)| (changeset.version, row)));
    }
    let mut is_changed = false;
    for conflict in &stop.conflicts {
        let (version, kind) = (conflict.version, conflict.kind);
        let is_resolved = |row: &_| resolved_rows.contains(&(version, Clone::clone(row)));
        let has_cause_in_rows = matches!(
            kind,
            ConflictKind::Cell
                | ConflictKind::Existence
                | ConflictKind::Unique
                | ConflictKind::Check
                | ConflictKind::ForeignKey
        );
        if !has_cause_in_rows || conflict.rows.iter().any(is_resolved) {
            continue;
        }
        let merged = history.get_head_at(&stop.conflicted, version)?;
        for row in &conflict.rows {
            let chosen = merged.get_row(history.get_nodes(), row.table, &row.key)?;
            if !kind.is_write_conflict() && !stop.is_writing(history, version, row)? {
                continue;
            }
            let table = merged.schema.require_table(row.table)?;
            let indexes = Vec::from_iter(
                conflict.columns.iter().filter_map(|it| table.find_column_index(it)),
            );
            let is_plain = |&index: &usize| {
                table.columns[index].merge_rule != Some(MergeRule::Sum)
                    && !table.is_key_column(index)
            };
            let has_cells = row.table == conflict.rows[0].table
                && !indexes.is_empty()
                && indexes.iter().all(is_plain);
            let columns = has_cells.then_some(&indexes[..]);
            resolution.writes.set_row(
                history,
                &stop.conflicted,
                version,
                row,
                chosen.as_ref(),
                columns,
            )?;
            resolution.record_decided_rows(conflict);
            is_changed = true;
        }
    }
    Ok(is_changed)
}
