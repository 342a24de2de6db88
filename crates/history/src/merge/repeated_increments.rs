//! Finds the `MERGE SUM` cells that two concurrent resolutions of one conflict have both updated.
//!
//! Each of them added a difference that was meant to count once. Resolutions are of one conflict if
//! they confirm the same write.

use anabranch_table::MergeRule;
use itertools::Itertools;

use super::amended::list_amended_writes;
use super::cell::DecodedWrite;
use super::write_check::WriteCheck;
use crate::history::get_table;
use crate::stamp::Stamp;
use crate::{AmendmentKind, Commit, Conflict, ConflictKind, Result, WriteKind};

impl WriteCheck<'_> {
    /// Returns the conflicts of the counters that an incoming resolution and a concurrent one update.
    pub fn find_repeated_increments(&self) -> Result<Vec<Conflict>> {
        let (rows, mut conflicts) = (self.rows, Vec::new());
        for (stamp, commit) in self.entry.list_stamped_commits() {
            if commit.amendments.iter().all(|it| it.kind != AmendmentKind::Confirm) {
                continue;
            }
            let changesets = commit.changesets.iter().filter(|it| it.version == rows.version);
            for (row, _) in changesets.flat_map(|changeset| changeset.list_row_writes()) {
                let table = get_table(&self.head.schema, row.table)?;
                let counters =
                    table.columns.iter().filter(|it| it.merge_rule == Some(MergeRule::Sum));
                if counters.clone().next().is_none() {
                    continue;
                }
                let live =
                    rows.list_writes(rows.version, table, &row.key, stamp.ancestors.get_prefix())?;
                let updates = live
                    .iter()
                    .filter(|it| it.is_update() && it.write.kind == WriteKind::Resolution);
                let Some(own) = updates.clone().find(|it| it.stamp == stamp) else { continue };
                let is_unmerged = |other: &&DecodedWrite| {
                    let has_both = |it: &Stamp| it.includes(&stamp) && it.includes(&other.stamp);
                    !has_both(&stamp)
                        && !has_both(&other.stamp)
                        && !live.iter().any(|it| !it.is_update() && has_both(&it.stamp))
                        && !self.are_acknowledged(&stamp, &other.stamp)
                };
                for other in updates.filter(is_unmerged) {
                    let columns = counters
                        .clone()
                        .filter(|it| own.is_writing(it.id) && other.is_writing(it.id));
                    let columns = columns.map(|column| column.name.clone()).collect_vec();
                    if !columns.is_empty() && self.has_common_confirmation(commit, &other.stamp)? {
                        let reason = format!(
                            "has {} changed by two resolutions of one conflict",
                            columns.join(", ")
                        );
                        let kind = ConflictKind::Cell;
                        conflicts.push(rows.create_conflict(
                            table,
                            kind,
                            vec![row.clone()],
                            columns,
                            &reason,
                        ));
                    }
                }
            }
        }
        let conflicts = conflicts.into_iter().unique_by(|conflict| conflict.rows.clone());
        Ok(conflicts.take(self.max_conflict_count).collect())
    }

    /// Returns whether the commit `other` confirms a write that `commit` confirms.
    fn has_common_confirmation(&self, commit: &Commit, other: &Stamp) -> Result<bool> {
        let rows = self.rows;
        let confirmations = commit.amendments.iter().filter(|it| it.kind == AmendmentKind::Confirm);
        for confirmation in confirmations.filter(|it| it.writes.version <= rows.version) {
            let version = confirmation.writes.version;
            let schema = rows.history.get_schema(rows.branch, version)?;
            for (row, _) in confirmation.writes.list_row_writes() {
                let table = get_table(&schema, row.table)?;
                let amended =
                    list_amended_writes(rows.reader, version, table, &row.key, other.position)?;
                if amended
                    .iter()
                    .any(|it| it.target.id == confirmation.target && it.is_confirmed_by(other))
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}
