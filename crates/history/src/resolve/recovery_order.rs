//! Refuses a choice that would undo a part of a lost history because it was recovered out of order.
//!
//! The authors of a newer part had the older one, so its writes have not lost. Across a key change or a
//! migration that changes keys, the rows of both parts in their order cannot be computed. Discarding the
//! older writes would then restore what they deleted, or pass the newer part's children to other rows.

use anabranch_table::{RowId, SchemaVersion};

use super::sides::Sides;
use super::{ConflictedMerge, Side};
use crate::history::get_table;
use crate::merge::{DecodedWrite, LostAncestors};
use crate::{Conflict, HistoryError, Result};

impl ConflictedMerge<'_> {
    /// Fails if `winner` has the newer part in one of `conflicts`, and could win only by discarding a key
    /// change of the older part, or a write from before a migration that changes keys.
    pub fn require_recovery_order(&self, conflicts: &[Conflict], winner: Side) -> Result<()> {
        Sides::run(self, |sides| {
            if sides.writes.reader.recovery_grafts.is_empty() {
                return Ok(());
            }
            for conflict in conflicts {
                if let Some(obstacle) = find_obstacle(sides, conflict, winner)? {
                    return Err(HistoryError::RefusedChoice(format!(
                        "the commits were recovered out of order across {obstacle}, so the choice would \
                         discard an older write that the newer ones build on; keep that write, and \
                         repeat the newer ones that the resolution lists as discarded: {}",
                        conflict.message
                    )));
                }
            }
            Ok(())
        })
    }
}

fn find_obstacle(sides: &Sides, conflict: &Conflict, winner: Side) -> Result<Option<String>> {
    let mut writes = Vec::new();
    for row in &conflict.rows {
        writes.extend(list_writes(sides, conflict.version, row)?);
    }
    let select_side =
        |side| writes.iter().filter(move |it| sides.find_side(&it.stamp) == Some(side));
    let grafts = &sides.writes.reader.recovery_grafts;
    let lost =
        select_side(winner).filter_map(|it| LostAncestors::find(grafts, &it.stamp, it.write.kind));
    let lost = Vec::from_iter(lost);
    let is_older = |stamp| lost.iter().any(|it| it.may_contain(stamp));
    let losing = Vec::from_iter(select_side(winner.to_opposite()));
    if losing.iter().any(|it| it.write.kind.is_key_update() && is_older(&it.stamp)) {
        return Ok(Some("a key change".to_owned()));
    }
    if lost.is_empty() || !losing.is_empty() {
        return Ok(None);
    }
    // The losing writes have reached these rows through a migration.
    let ConflictedMerge { history, merged, .. } = *sides.merge;
    let commits = sides.list_commits(winner.to_opposite())?;
    let older = commits.iter().filter(|(stamp, _)| is_older(stamp));
    let oldest = older.filter_map(|(_, commit)| commit.get_oldest_written_version()).min();
    for version in
        (oldest.unwrap_or(conflict.version).0 + 1..=conflict.version.0).map(SchemaVersion)
    {
        let record = history.get_record(merged, version)?;
        if conflict.rows.iter().any(|row| !record.lineage_map.is_identity(row.table)) {
            return Ok(Some(format!("migration {version}")));
        }
    }
    Ok(None)
}

fn list_writes(sides: &Sides, version: SchemaVersion, row: &RowId) -> Result<Vec<DecodedWrite>> {
    let schema = sides.merge.history.get_schema(sides.merge.merged, version)?;
    let table = get_table(&schema, row.table)?;
    Ok(sides.writes.list_live(version, table, &row.key, sides.first_position, |_| true)?.0)
}
