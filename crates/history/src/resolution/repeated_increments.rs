//! Keeps two resolutions of one conflict from both adding to a `MERGE SUM` cell.
//!
//! A resolution that updates a counter confirms the conflicting writes. The merge then reports a
//! concurrent resolution that retracts one of them, or that confirms one and updates the counter too.

use anabranch_table::MergeRule;

use super::choice::Choice;
use super::sides::{Cells, SideWrite};
use super::{ConflictedMerge, Resolution, Side};
use crate::history::get_table;
use crate::{AmendmentKind, Conflict, ConflictKind, Result, WriteKind};

impl Resolution {
    /// Records that the writes so far resolve `conflicts`, and that one of them updates a counter.
    pub fn confirm_conflicting_writes(
        &mut self,
        merge: &ConflictedMerge,
        conflicts: &[Conflict],
    ) -> Result<()> {
        let Some(first) = conflicts.first() else { return Ok(()) };
        Choice::run(merge, first.version, Side::Ours, |choice| {
            for conflict in conflicts {
                let mut writes = choice.list_confirmable_writes(Side::Ours, conflict, false)?;
                // Other clones have different conflicts with the remote's writes.
                if !choice.is_private {
                    writes.extend(choice.list_confirmable_writes(Side::Theirs, conflict, true)?);
                }
                for write in writes {
                    let entry = self.amendments.entry(write.to_part());
                    entry.or_insert((AmendmentKind::Confirm, write.delta));
                }
            }
            Ok(())
        })
    }
}

impl Choice<'_> {
    /// If `conflict` is between two resolutions, changes `losing` so that the update of a counter by
    /// the losing resolution is undone, and the other increments stand.
    pub fn select_resolving_increments(
        &self,
        conflict: &Conflict,
        losing: &mut Vec<SideWrite>,
    ) -> Result<()> {
        if conflict.kind != ConflictKind::Cell || !losing.iter().all(SideWrite::is_update) {
            return Ok(());
        }
        for counter in self.list_counter_cells(conflict)? {
            let list_increments = |side| -> Result<Vec<SideWrite>> {
                let mut writes = self.sides.list_writes(side, self.version, &counter)?;
                writes.retain(|it| it.is_own && it.is_update() && it.kind == WriteKind::Resolution);
                Ok(writes)
            };
            let mut increments = list_increments(self.winner.to_opposite())?;
            let is_counter =
                |write: &SideWrite| write.to_part().3.map(|id| vec![id]) == counter.columns;
            let disputed = Vec::from_iter(losing.iter().filter(|it| it.is_disputed));
            let has_dispute = !disputed.is_empty();
            if has_dispute {
                increments
                    .retain(|write| disputed.iter().any(|it| write.stamp.includes(&it.stamp)));
            } else if increments.is_empty() || list_increments(self.winner)?.is_empty() {
                continue;
            }
            losing.retain(|write| {
                let is_defeated = has_dispute && write.undo == AmendmentKind::Restore;
                write.is_disputed || is_defeated || !is_counter(write)
            });
            losing.extend(increments);
        }
        Ok(())
    }

    /// Returns each `MERGE SUM` cell of the cell `conflict`.
    fn list_counter_cells(&self, conflict: &Conflict) -> Result<Vec<Cells>> {
        let row = &conflict.rows[0];
        let columns = get_table(&self.merged_rows.schema, row.table)?.columns.iter();
        let counters = columns.filter(|it| {
            it.merge_rule == Some(MergeRule::Sum) && conflict.columns.contains(&it.name)
        });
        Ok(counters.map(|it| Cells { row: row.clone(), columns: Some(vec![it.id]) }).collect())
    }
}
