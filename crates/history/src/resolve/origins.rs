//! Tells which conflicts a choice may decide without showing them.
//!
//! A choice may discard what a conflict between the sides names, and what depends on that. Our side
//! needs a user to discard anything else, because the other side's writes may be acknowledged.

use anabranch_table::{ForeignKeyAction, MergeRule, SchemaVersion};

use super::choice::{Choice, Decision};
use crate::stamp::Stamp;
use crate::{Changeset, Conflict, ConflictKind, Result, WriteTarget};

/// How a conflict relates to the resolution so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConflictOrigin {
    /// The writes of the two sides conflict by themselves, although a discarded write may have hidden that.
    Sides,
    /// The same winner completes its choice: the losing writes build on a discarded write.
    Dependency,
    /// The winner would discard writes that no conflict between the sides names: the resolution has
    /// caused the conflict, only a search finds its cause, or the cause takes unrelated writes along.
    SideEffect,
}

impl Choice<'_> {
    /// Keeps those of `decided` whose origins `is_kept` accepts.
    pub fn retain_origins(
        &self,
        decided: &mut Vec<(&Conflict, Decision)>,
        is_kept: impl Fn(ConflictOrigin) -> bool,
    ) -> Result<()> {
        for (conflict, decision) in std::mem::take(decided) {
            if is_kept(self.find_origin(conflict, &decision)?) {
                decided.push((conflict, decision));
            }
        }
        Ok(())
    }

    pub fn find_origin(&self, conflict: &Conflict, decision: &Decision) -> Result<ConflictOrigin> {
        use ConflictKind::{Check, ForeignKey, Migration, Unique};
        use ConflictOrigin::{Dependency, SideEffect, Sides};

        if decision.needs_search
            || self.has_unrelated_writes(conflict, decision)?
            || self.has_counted_row(conflict, decision)?
        {
            return Ok(SideEffect);
        }
        let is_caused = decision.targets.iter().any(|target| self.has_lost(target));
        let mut needs_moved_row = conflict.kind == ForeignKey;
        for key in decision
            .discards
            .iter()
            .filter(|_| conflict.kind.is_write_conflict())
            .map(|it| &it.target)
        {
            let history = self.sides.read_target(key)?;
            let newest = history.list_newest(|it| self.sides.has_commit(self.get_loser(), it));
            needs_moved_row |= key.version == conflict.version
                && newest
                    .iter()
                    .any(|it| it.is_plain_insert() && self.sides.find_side(&it.stamp).is_some());
        }
        let is_named = |target: &WriteTarget| self.resolution.contains(target.version, &target.row);
        Ok(match (is_caused, conflict.kind, decision.parent_action) {
            // Without a write of the winner, only a migration has given its row another key.
            (false, _, None) if needs_moved_row && !self.has_winning_write(decision)? => SideEffect,
            (false, ..) => Sides,
            // A value that violates a constraint does not need the write that had replaced the other one.
            (_, kind, _)
                if !matches!(kind, Unique | Check | Migration)
                    && self.is_dependent(decision)? =>
            {
                Dependency
            }
            // The removal of the parent would have left the child in its table.
            (.., Some(ForeignKeyAction::SetNull | ForeignKeyAction::SetDefault)) => SideEffect,
            // It would have conflicted with the write for which the child has returned.
            (.., Some(_)) if decision.targets.iter().any(is_named) => Sides,
            (.., None) if self.has_winning_write(decision)? => Sides,
            _ => SideEffect,
        })
    }

    fn has_winning_write(&self, decision: &Decision) -> Result<bool> {
        for target in decision.targets.iter().filter(|it| self.sides.is_amendable(it.version)) {
            if !self.sides.list_exclusive(self.winner, &self.sides.read_target(target)?).is_empty()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether each losing write of `decision` builds on a discarded write to one of its targets.
    fn is_dependent(&self, decision: &Decision) -> Result<bool> {
        let (Self { sides, resolution, .. }, loser) = (*self, self.get_loser());
        let mut discarded = Vec::new();
        for target in &decision.targets {
            let Some(restore) = resolution.restores.get(target) else { continue };
            let history = sides.read_target(target)?;
            // A row that has lost a key change still exists, and no conflict has named this key.
            let has_moved_row = !resolution.contains(target.version, &target.row)
                && (history.list_writes()).any(|it| {
                    it.is_key_change() && !it.is_delete() && restore.is_discarded(&it.stamp)
                });
            let stamps = sides.list_exclusive(loser, &history).into_iter();
            discarded
                .extend(stamps.filter(|it| restore.is_discarded(it) && !has_moved_row).cloned());
        }
        // The removal of a parent is a decision of its own, unless its commit removed the child too.
        let needs_discarded_write = |stamp: &Stamp| match decision.parent_action {
            Some(_) => discarded.iter().any(|it| it.id == stamp.id),
            None => discarded.iter().any(|it| stamp.includes(it)),
        };
        for target in decision.discards.iter().map(|it| &it.target) {
            let history = sides.read_target(target)?;
            if !resolution
                .list_losing(sides, loser, target, &history)
                .into_iter()
                .all(needs_discarded_write)
            {
                return Ok(false);
            }
        }
        Ok(!decision.discards.is_empty())
    }

    /// Returns whether the operations of `decision` have unrelated writes, or whether an earlier choice
    /// has brought the next of several late rows under the key of `conflict`.
    fn has_unrelated_writes(&self, conflict: &Conflict, decision: &Decision) -> Result<bool> {
        let is_repeated_move =
            matches!(conflict.kind, ConflictKind::Moved | ConflictKind::UntracedMove)
                && self.resolution.contains(conflict.version, &conflict.rows[0]);
        for discard in decision.discards.iter().filter(|it| it.commit.is_none()) {
            let target = &discard.target;
            if (is_repeated_move && target.column.is_none() && target.version < conflict.version)
                || self
                    .resolution
                    .collect_operation(self.sides, self.get_loser(), discard)?
                    .has_unrelated_writes
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether `decision` may make a row count twice: a migration has read a row whose insert
    /// has lost, and the commit of its delete has changed a counter that remains.
    fn has_counted_row(&self, conflict: &Conflict, decision: &Decision) -> Result<bool> {
        let (merge, loser, mut is_read) = (self.sides.merge, self.get_loser(), false);
        for key in decision.targets.iter().filter(|it| it.column.is_none() && self.has_lost(it)) {
            for version in (key.version.0 + 1..=conflict.version.0).map(SchemaVersion) {
                let plan = merge.history.get_plan(merge.merged, version)?;
                is_read |= plan.get_data_flow().is_input(key.row.table);
            }
        }
        for key in decision
            .discards
            .iter()
            .map(|it| &it.target)
            .filter(|it| is_read && it.column.is_none())
        {
            let history = self.sides.read_target(key)?;
            let Some(&stamp) = self.resolution.list_losing(self.sides, loser, key, &history).last()
            else {
                continue;
            };
            let schema = merge.history.get_schema(merge.merged, key.version)?;
            let commit = self.sides.read_commit(stamp)?;
            let changesets = commit.changesets.iter().filter(|it| it.version == key.version);
            for (row, write) in changesets.flat_map(Changeset::list_row_writes) {
                let table = schema.require_table(row.table)?;
                let mut columns = write.delta.list_amendable_parts().into_iter().flatten();
                if columns.any(|id| {
                    table.get_column(id).is_some_and(|it| it.merge_rule == Some(MergeRule::Sum))
                }) && merge.find_side_row(self.winner, key.version, &row)? != Some(None)
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn has_lost(&self, target: &WriteTarget) -> bool {
        self.resolution.restores.get(target).is_some_and(|it| it.loser == Some(self.get_loser()))
    }
}
