//! Tells the conflicts that a resolution has caused from those that the two sides had anyway.
//!
//! A choice may discard what its conflict names and what depends on that. Any other conflict that it
//! causes needs a choice of its own.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{ColumnId, RowId};

use super::choice::{Choice, Decision};
use super::sides::{Cells, SideWrite};
use super::{ConflictOrigin, ConflictedMerge, Resolution, Side, parents};
use crate::history::get_table;
use crate::{AmendmentKind, CommitId, Conflict, ConflictKind, Result, RowDelta, WriteKind};

impl Resolution {
    /// Returns the origin of each of `conflicts`, which `winner` is about to win.
    pub fn list_origins(
        &self,
        merge: &ConflictedMerge,
        conflicts: &[Conflict],
        winner: Side,
    ) -> Result<Vec<ConflictOrigin>> {
        let mut undone_writes = BTreeMap::<_, Vec<_>>::new();
        for ((_, id, row, column), (kind, delta)) in &self.amendments {
            if *kind != AmendmentKind::Confirm {
                undone_writes.entry(row).or_default().push((*column, *kind, delta, *id));
            }
        }
        let Some(first) = conflicts.first().filter(|_| !undone_writes.is_empty()) else {
            return Ok(vec![ConflictOrigin::Sides; conflicts.len()]);
        };
        Choice::run(merge, first.version, winner, |choice| {
            let decided_rows = self.decided_rows.iter().map(|(_, row)| row).collect();
            let search = OriginSearch { choice, resolution: self, undone_writes, decided_rows };
            let conflicts = conflicts.iter().map(|it| parents::add_parent_row(merge, it));
            let conflicts = conflicts.collect::<Result<Vec<_>>>()?;
            let origins = conflicts.iter().map(|conflict| search.find_origin(conflict));
            let mut origins = origins.collect::<Result<Vec<_>>>()?;
            // While a choice can still restore a parent, its other children must keep their references.
            let get_parent = |index: usize| {
                conflicts[index]
                    .rows
                    .last()
                    .filter(|_| conflicts[index].kind == ConflictKind::ForeignKey)
            };
            let undecided =
                origins.iter().enumerate().filter(|it| *it.1 != ConflictOrigin::Dependency);
            let undecided: BTreeMap<_, _> = undecided
                .filter_map(|(index, origin)| Some((get_parent(index)?, *origin)))
                .collect();
            for (index, origin) in origins.iter_mut().enumerate() {
                if *origin == ConflictOrigin::Dependency
                    && let Some(other) = get_parent(index).and_then(|parent| undecided.get(parent))
                {
                    *origin = *other;
                }
            }
            Ok(origins)
        })
    }
}

/// An updated column or `None` for the row, the amendment, the write and its commit.
type UndoneWrite<'a> = (Option<ColumnId>, AmendmentKind, &'a RowDelta, CommitId);

struct OriginSearch<'a> {
    choice: &'a Choice<'a>,
    resolution: &'a Resolution,
    /// The undone parts of each row at any version.
    undone_writes: BTreeMap<&'a RowId, Vec<UndoneWrite<'a>>>,
    /// The rows that a decided conflict has named, at any version.
    decided_rows: BTreeSet<&'a RowId>,
}

/// What the resolution has undone in some cells of one row.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Undo {
    /// An insert or a delete.
    Existence,
    /// The insert of a key update. The row exists under its former key.
    KeyUpdate,
    /// An update, which may have moved the row if a migration follows it.
    Update,
    /// Only the retractions of updates.
    Restoration,
}

impl OriginSearch<'_> {
    fn find_origin(&self, conflict: &Conflict) -> Result<ConflictOrigin> {
        let Choice { sides, version, winner, .. } = self.choice;
        let absent_parent = self.choice.find_absent_parent(conflict)?;
        let (mut is_caused, mut is_side_effect) = (false, false);
        for cells in self.choice.list_cells(conflict)? {
            let is_about_existence =
                conflict.kind == ConflictKind::Existence || absent_parent.as_ref() == Some(&cells);
            if matches!(conflict.kind, ConflictKind::Cell | ConflictKind::Existence)
                && self.is_key_taken_again(&cells.row)
                && self.discards_values(conflict)?
            {
                return Ok(ConflictOrigin::SideEffect);
            }
            let Some(undo) = self.find_undo(&cells, is_about_existence)? else { continue };
            if absent_parent.is_some()
                && !is_about_existence
                && !self.choice.list_newer_updates(&cells)?.is_empty()
                && let Decision::Undo(writes) = self.choice.decide_conflict(conflict, &mut 0)?
                && writes.iter().any(SideWrite::is_removal)
            {
                // The winner's child has left the parent that would return.
                return Ok(ConflictOrigin::SideEffect);
            }
            if (conflict.kind, undo) == (ConflictKind::Existence, Undo::Update)
                && self.is_deleted_by_winner(&cells)?
            {
                continue;
            }
            is_caused = true;
            is_side_effect |= match (conflict.kind, undo) {
                (ConflictKind::Moved | ConflictKind::UntracedMove, _) => false,
                (ConflictKind::ReusedKey, _) => true,
                (ConflictKind::Cell, Undo::Existence | Undo::Restoration) => false,
                (ConflictKind::Existence, Undo::KeyUpdate) => {
                    !self.decided_rows.contains(&cells.row)
                }
                // The loser had restored the row for its writes, and now the row leaves its key again.
                (ConflictKind::Existence, Undo::Existence) => {
                    !self.decided_rows.contains(&cells.row)
                        && self.has_only_undone_deletes(&cells.row, AmendmentKind::Restore)
                }
                _ if is_about_existence => undo != Undo::Existence,
                // The cells have a value again that the winner did not choose.
                _ => sides.list_writes(*winner, *version, &cells)?.is_empty(),
            };
        }
        Ok(match is_caused {
            false => ConflictOrigin::Sides,
            true if is_side_effect && self.discards_values(conflict)? => ConflictOrigin::SideEffect,
            true if self.is_revealed(conflict)? => ConflictOrigin::Sides,
            true => ConflictOrigin::Dependency,
        })
    }

    /// Returns whether the winner has deleted the row of `cells` under a key that a decided conflict has named.
    fn is_deleted_by_winner(&self, cells: &Cells) -> Result<bool> {
        let Choice { sides, version, winner, .. } = self.choice;
        let writes = sides.list_writes(*winner, *version, cells)?;
        Ok(writes.iter().max_by_key(|it| (it.version, it.stamp.position)).is_some_and(|newest| {
            newest.is_removal()
                && !newest.kind.is_key_update()
                && self.decided_rows.contains(&newest.row)
        }))
    }

    /// Returns whether the resolution has restored an insert of `row`, which no decided conflict has
    /// named. The key was free for the loser, so its writes to that key concern another row.
    fn is_key_taken_again(&self, row: &RowId) -> bool {
        let mut undone = self.undone_writes.get(row).into_iter().flatten();
        !self.decided_rows.contains(row)
            && undone.any(|it| matches!(it, (_, AmendmentKind::Restore, RowDelta::Insert(_), _)))
    }

    /// Returns whether the resolution has undone only deletes of `row`, with amendments of `kind`.
    fn has_only_undone_deletes(&self, row: &RowId, kind: AmendmentKind) -> bool {
        let writes = self.undone_writes.get(row).into_iter().flatten();
        let mut writes = writes.filter(|(column, ..)| column.is_none()).peekable();
        writes.peek().is_some()
            && writes.all(|&(_, it, delta, _)| it == kind && matches!(delta, RowDelta::Delete(_)))
    }

    /// Returns whether the winner of `conflict` retracts a delete of its row, which only the retraction
    /// of another delete has revealed.
    fn undoes_second_delete(&self, conflict: &Conflict) -> Result<bool> {
        let is_delete = |it: &SideWrite| it.is_own && it.is_removal() && it.kind == WriteKind::Edit;
        Ok(self.has_only_undone_deletes(&conflict.rows[0], AmendmentKind::Retract)
            && matches!(self.choice.decide_conflict(conflict, &mut 0)?,
                Decision::Undo(writes) if writes.iter().any(is_delete)))
    }

    /// Returns whether the loser of `conflict` loses writes that need none of the undone ones. An
    /// undone write has then only hidden the conflict.
    fn is_revealed(&self, conflict: &Conflict) -> Result<bool> {
        Ok(match conflict.kind {
            ConflictKind::Unique => true,
            ConflictKind::Existence => {
                let row = &conflict.rows[0];
                !self.decided_rows.contains(row)
                    && match self.discards_values(conflict)? {
                        true => self.has_only_undone_deletes(row, AmendmentKind::Retract),
                        // The loser had restored the row in order to delete it.
                        false if self.has_only_undone_deletes(row, AmendmentKind::Restore) => true,
                        false => self.undoes_second_delete(conflict)?,
                    }
            }
            // A restored child needs a parent that another commit than its own has removed.
            ConflictKind::ForeignKey => {
                let (Some((parent, children)), Decision::Undo(writes)) =
                    (conflict.rows.split_last(), self.choice.decide_conflict(conflict, &mut 0)?)
                else {
                    return Ok(false);
                };
                let undone =
                    children.iter().filter_map(|row| self.undone_writes.get(row)).flatten();
                let ids: BTreeSet<_> = undone.clone().map(|(.., id)| *id).collect();
                // The parent's key update has changed the child's key only if the reference is a part of it.
                let table = get_table(&self.choice.merged_rows.schema, conflict.rows[0].table)?;
                let key_names = table.get_column_names(&table.primary_key);
                let is_separate = !conflict.columns.iter().any(|name| key_names.contains(name))
                    && undone.clone().any(|(column, ..)| column.is_none());
                writes.iter().filter(|it| it.row == *parent && it.is_removal()).any(|it| {
                    !ids.contains(&it.stamp.id) || (is_separate && it.kind == WriteKind::FormerKey)
                })
            }
            _ => false,
        })
    }

    /// With `is_about_existence`, an update counts only if it was made under another key.
    fn find_undo(&self, cells: &Cells, is_about_existence: bool) -> Result<Option<Undo>> {
        let Choice { sides, version, winner, .. } = self.choice;
        let mut traced = sides.list_all_writes(winner.to_opposite(), *version, cells)?;
        traced.retain(|write| {
            let amendment = self.resolution.amendments.get(&write.to_part());
            amendment.is_some_and(|(kind, _)| *kind == AmendmentKind::Retract)
        });
        let inserts = traced.iter().filter(|write| matches!(write.delta, RowDelta::Insert(_)));
        if inserts.clone().any(|write| write.kind == WriteKind::KeyUpdate) {
            return Ok(Some(Undo::KeyUpdate));
        }
        let undone = self.undone_writes.get(&cells.row).into_iter().flatten();
        let columns = Vec::from_iter(undone.map(|(column, ..)| *column));
        if columns.contains(&None) || !traced.iter().all(SideWrite::is_update) {
            return Ok(Some(Undo::Existence));
        }
        let is_requested = |column| cells.columns.as_ref().is_none_or(|all| all.contains(column));
        Ok(if traced.iter().any(|write| !is_about_existence || write.row != cells.row) {
            Some(Undo::Update)
        } else {
            let is_amended = !is_about_existence && columns.iter().flatten().any(is_requested);
            is_amended.then_some(Undo::Restoration)
        })
    }

    /// Returns whether the winner of `conflict` removes a row or replaces a value.
    fn discards_values(&self, conflict: &Conflict) -> Result<bool> {
        let is_discarding = |write: &SideWrite| {
            matches!(write.delta, RowDelta::Delete(_)) == (write.undo == AmendmentKind::Restore)
        };
        let mut byte_budget = usize::MAX;
        Ok(match self.choice.decide_conflict(conflict, &mut byte_budget)? {
            Decision::Undo(writes) | Decision::UndoMove(writes) => writes.iter().any(is_discarding),
            Decision::Supersede
            | Decision::Reapply(_)
            | Decision::AcceptConsequences
            | Decision::SearchCauses => true,
            Decision::SetNull(_, writes) => writes.iter().any(is_discarding),
            Decision::Unresolved => false,
        })
    }
}
