//! Makes one side win conflicts.
//!
//! The losing side gives up the keys and cells that a conflict names. If it has none of them, trial
//! merges find the cause among its writes to the conflict's rows, and then among all of its writes.
//! The writes that depended on the discarded ones conflict in the next round.

use std::collections::HashSet;

use anabranch_table::{ForeignKeyAction, Snapshot};

use super::causes::Causes;
use super::restore::Discard;
use super::sides::Sides;
use super::{ConflictOrigin, ConflictedMerge, Resolution, Side};
use crate::{Conflict, ConflictKind, Result, WriteTarget};

/// Reads what `winner` must discard, given the choices so far.
#[derive(Clone, Copy)]
pub(super) struct Choice<'a> {
    pub sides: &'a Sides<'a>,
    pub resolution: &'a Resolution,
    pub winner: Side,
}

/// How one conflict is decided.
#[derive(Clone, Default)]
pub(super) struct Decision {
    /// What the losing side gives up.
    pub discards: Vec<Discard>,
    /// The keys and cells that the conflict names.
    pub targets: Vec<WriteTarget>,
    /// See [`Causes::parent_action`].
    pub parent_action: Option<ForeignKeyAction>,
    /// See [`Causes::superseded_inputs`].
    pub superseded_inputs: Vec<Discard>,
    /// Whether a late write stands, with what a migration then does to other rows.
    pub accepts_consequences: bool,
    /// Whether the cause must be sought among all writes of the losing side.
    pub needs_search: bool,
}

impl From<Causes> for Decision {
    fn from(causes: Causes) -> Self {
        let Causes { losing, targets, first_position, parent_action, superseded_inputs } = causes;
        let create_discard = |target: WriteTarget| Discard { first_position, ..target.into() };
        Self {
            discards: losing.into_iter().map(create_discard).collect(),
            superseded_inputs: superseded_inputs.into_iter().map(create_discard).collect(),
            targets,
            parent_action,
            ..Self::default()
        }
    }
}

impl Resolution {
    /// Makes `winner` win those of `conflicts` that it can, which are some or all of those of `merge`.
    /// Returns `false`, and changes nothing, if it can win none. Fails with
    /// [`crate::HistoryError::RefusedChoice`] if an earlier choice has given a key or a cell of one of
    /// them to the other side.
    pub fn choose_side(
        &mut self,
        merge: &ConflictedMerge,
        conflicts: &[Conflict],
        winner: Side,
    ) -> Result<bool> {
        Ok(self.decide_conflicts(merge, conflicts, winner, false)? > 0)
    }

    /// Like [`Self::choose_side`] for a choice that no user has seen the conflicts of, and returns the
    /// number that it has decided. [`Side::Ours`] decides no [`ConflictOrigin::SideEffect`].
    pub fn choose_unattended(
        &mut self,
        merge: &ConflictedMerge,
        conflicts: &[Conflict],
        winner: Side,
    ) -> Result<usize> {
        self.decide_conflicts(merge, conflicts, winner, true)
    }

    /// Returns the origin of each of `conflicts`, which `winner` is about to win.
    pub fn list_origins(
        &self,
        merge: &ConflictedMerge,
        conflicts: &[Conflict],
        winner: Side,
    ) -> Result<Vec<ConflictOrigin>> {
        let Some(first) = conflicts.first() else { return Ok(Vec::new()) };
        let rows = merge.history.get_head_at(merge.merged, first.version)?;
        Sides::run(merge, |sides| {
            let choice = Choice { sides, resolution: self, winner };
            let decided = conflicts.iter().zip(choice.list_decisions(conflicts, &rows)?);
            decided.map(|(conflict, decision)| choice.find_origin(conflict, &decision)).collect()
        })
    }

    fn decide_conflicts(
        &mut self,
        merge: &ConflictedMerge,
        conflicts: &[Conflict],
        winner: Side,
        is_unattended: bool,
    ) -> Result<usize> {
        let Some(first) = conflicts.first() else { return Ok(0) };
        let rows = merge.history.get_head_at(merge.merged, first.version)?;
        let (mut next, mut decided_count) = (self.clone(), 0);
        Sides::run(merge, |sides| {
            let choice = Choice { sides, resolution: self, winner };
            let mut decided =
                Vec::from_iter(conflicts.iter().zip(choice.list_decisions(conflicts, &rows)?));
            let is_decidable =
                |origin| winner == Side::Theirs || origin != ConflictOrigin::SideEffect;
            if is_unattended && winner == Side::Ours {
                choice.retain_origins(&mut decided, is_decidable)?;
            }
            if decided.iter().all(|(_, it)| it.discards.is_empty() && !it.accepts_consequences) {
                choice.search_all_writes(&mut decided)?;
            }
            decided.retain(|(_, it)| !it.discards.is_empty() || it.accepts_consequences);
            decided_count = decided.len();
            choice.discard_visible_inputs(&mut decided)?;
            let discarded = next.apply_decisions(sides, winner, &decided)?;
            if decided
                .iter()
                .any(|it| matches!(it.0.kind, ConflictKind::ForeignKey | ConflictKind::Unique))
            {
                let is_followed = |origin| {
                    origin == ConflictOrigin::Dependency || (is_unattended && is_decidable(origin))
                };
                next.discard_dependents(sides, winner, rows, discarded, is_followed)?;
            }
            Ok(())
        })?;
        if next.restores == self.restores
            && next.accepted_consequences == self.accepted_consequences
        {
            return Ok(0);
        }
        *self = next;
        Ok(decided_count)
    }

    /// Applies the decisions of one round, and returns the targets that have lost.
    pub(super) fn apply_decisions(
        &mut self,
        sides: &Sides,
        winner: Side,
        decided: &[(&Conflict, Decision)],
    ) -> Result<Vec<WriteTarget>> {
        let (loser, mut discarded) = (winner.to_opposite(), HashSet::new());
        for (conflict, decision) in decided {
            self.decided_rows
                .extend(conflict.rows.iter().map(|row| (conflict.version, row.clone())));
            if decision.accepts_consequences {
                self.accepted_consequences.extend(conflict.consequences.iter().cloned());
            }
            // Another conflict of this round has taken a different cause, which may have ended this one.
            let own: HashSet<_> = decision.discards.iter().map(|it| &it.target).collect();
            if decision.targets.iter().any(|it| discarded.contains(it) && !own.contains(it)) {
                continue;
            }
            // A cell that has won at an older version can still lose to a newer write.
            for target in own.into_iter().filter(|it| it.version < conflict.version) {
                if conflict.kind == ConflictKind::Cell
                    && target.column.is_some()
                    && let Some(restore) = self.restores.get_mut(target)
                    && restore.operation_index.is_none()
                {
                    restore.loser = None;
                }
            }
            discarded.extend(self.discard_writes(sides, loser, &decision.discards)?);
        }
        for target in decided.iter().flat_map(|(_, decision)| &decision.targets) {
            self.confirm_writes(sides, winner, target)?;
        }
        Ok(Vec::from_iter(discarded))
    }
}

impl Choice<'_> {
    pub fn get_loser(&self) -> Side {
        self.winner.to_opposite()
    }

    pub fn has_losing(&self, target: &WriteTarget) -> Result<bool> {
        self.resolution.has_losing(self.sides, self.get_loser(), target)
    }

    /// Increments do not build on each other. If the sides disagree on some of them, only the losing
    /// side's amendments and corrections of their cell lose.
    fn spare_increments(&self, conflict: &Conflict, mut decision: Decision) -> Result<Decision> {
        for discard in std::mem::take(&mut decision.discards) {
            let target = &discard.target;
            let (history, mut commits) = (self.sides.read_target(target)?, Vec::new());
            if conflict.kind == ConflictKind::Cell && history.is_sum() && history.is_disputed() {
                let plain = history.list_writes().filter(|it| !it.write.kind.is_resolution());
                let writers: HashSet<_> = plain.map(|it| it.stamp.id).collect();
                let losing =
                    self.resolution.list_losing(self.sides, self.get_loser(), target, &history);
                commits.extend(
                    losing.iter().map(|it| it.id).filter(|id| !writers.contains(id)).map(Some),
                );
            }
            commits.extend(commits.is_empty().then_some(None));
            decision
                .discards
                .extend(commits.into_iter().map(|commit| Discard { commit, ..discard.clone() }));
        }
        Ok(decision)
    }

    /// Returns the decision of each of `conflicts`, which `rows` have.
    fn list_decisions(&self, conflicts: &[Conflict], rows: &Snapshot) -> Result<Vec<Decision>> {
        let mut decisions = Vec::with_capacity(conflicts.len());
        for conflict in conflicts {
            let accepts_consequences =
                !conflict.consequences.is_empty() && self.winner == self.sides.merge.incoming_side;
            decisions.push(match accepts_consequences {
                true => Decision { accepts_consequences, ..Decision::default() },
                false => {
                    self.spare_increments(conflict, self.find_causes(conflict, rows)?.into())?
                }
            });
        }
        let open = conflicts.iter().zip(&mut decisions);
        let open = open.filter(|(_, it)| it.discards.is_empty() && !it.accepts_consequences);
        self.search_row_writes(open.collect(), rows)?;
        Ok(decisions)
    }
}
