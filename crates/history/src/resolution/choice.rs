//! Resolves conflicts in favor of one side.
//!
//! The rule is to undo what only the losing side did to the conflicting cells, at the newest version
//! where it did anything. Its writes that depended on that conflict in the next round, and are
//! undone in turn. A write that supersedes both sides is used where that is equivalent and cheaper,
//! and where the losing write is at a retired version.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use anabranch_base::encode;
use anabranch_table::{ColumnId, DuplicateRule, MergeRule, Row, RowId, SchemaVersion, Snapshot};
use itertools::izip;

use super::causes::CauseSearch;
use super::dependents::DependencyIndex;
use super::former_keys::remove_earlier_rows;
use super::null_references::NullReferences;
use super::permanent_moves::PermanentMoves;
use super::sides::{Cells, SideWrite, Sides};
use super::trials::Cause;
use super::{AmendedPart, ConflictedMerge, Resolution, Side, WonMove};
use crate::changeset::get_column_index;
use crate::history::get_table;
use crate::merge::{index_commits, visit_entries};
use crate::record::BULK_BYTE_COUNT;
use crate::{
    AmendmentKind, CommitKind, Conflict, ConflictKind, Entry, HistoryError, Result, RowDelta,
    WriteKind, compute_copy_identity,
};

pub(super) struct Choice<'a> {
    pub merge: &'a ConflictedMerge<'a>,
    pub incoming: &'a Entry,
    pub sides: Sides<'a>,
    /// The version of the conflicts.
    pub version: SchemaVersion,
    pub merged_rows: Snapshot,
    pub winner: Side,
    /// Whether a clone's own commits meet its remote. Otherwise another branch has both sides' commits,
    /// or can merge them, and may resolve the same conflicts.
    pub is_private: bool,
    /// The index of the losing side, once it has been needed.
    pub dependency_index: OnceLock<DependencyIndex>,
}

/// How one conflict is resolved.
pub(super) enum Decision {
    Undo(Vec<SideWrite>),
    /// Older updates have moved the row. Those that do not affect its key stand.
    UndoMove(Vec<SideWrite>),
    Supersede,
    /// The row is written again: one that the loser's resolution has restored, with the winner's
    /// updates, or one that does not depend on the writes undone so far.
    Reapply(Row),
    /// Some children outlive their parent, and the writes that gave it the others are undone.
    SetNull(NullReferences, Vec<SideWrite>),
    /// A late write stands, with what a migration then does to other rows.
    AcceptConsequences,
    /// The lineage leads to no write of the losing side.
    SearchCauses,
    Unresolved,
}

/// The changes of a conflicting row whose causes are sought.
#[derive(Clone, Copy, PartialEq)]
enum SearchScope {
    Cells,
    /// Only that the row has left its key.
    Key,
    /// Also which rows have collapsed into it, since it inherits their writes.
    Sources,
}

impl Choice<'_> {
    /// Calls `operation` with the choice of `winner` for the conflicts of `merge` at `version`.
    pub fn run<T>(
        merge: &ConflictedMerge,
        version: SchemaVersion,
        winner: Side,
        operation: impl FnOnce(&Choice) -> Result<T>,
    ) -> Result<T> {
        let (mut reader, entry) =
            index_commits(merge.history, merge.branch, merge.timeline, merge.request)?;
        reader.load_recovery_grafts(&entry)?;
        let mut commits = entry.commits.iter().map(|accepted| &accepted.commit);
        operation(&Choice {
            merge,
            incoming: &entry,
            sides: Sides::new(merge, &reader, &entry),
            merged_rows: merge.history.get_head_at(merge.merged, version)?,
            version,
            winner,
            dependency_index: OnceLock::new(),
            is_private: merge.incoming_side == Side::Ours
                && !merge.has_shared_commits
                && commits.all(|commit| commit.is_visible() || commit.kind == CommitKind::Stashed),
        })
    }

    /// Adds to `resolution` what makes the winner win `conflicts`, as far as that is possible. With
    /// `keeps_children`, the children of a losing row may refer to the winning one.
    pub fn resolve(
        &self,
        resolution: &mut Resolution,
        conflicts: &[Conflict],
        keeps_children: bool,
    ) -> Result<()> {
        self.check_converted_keys(conflicts)?;
        let (mut undone, mut superseded, mut untraced) = (Vec::new(), Vec::new(), Vec::new());
        let (mut moves, mut won_moves, mut byte_budget) = (Vec::new(), Vec::new(), BULK_BYTE_COUNT);
        let (loser, mut ambiguous, mut null_references) =
            (self.winner.to_opposite(), Vec::new(), Vec::new());
        let (mut counter_conflicts, mut repeated_inserts) = (Vec::new(), Vec::new());
        let accepts_references = self.precedes_all_references(conflicts)?;
        for conflict in conflicts {
            if self.write_recovered_rows(resolution, conflict, accepts_references)? {
                continue;
            }
            match self.decide_conflict(conflict, &mut byte_budget)? {
                Decision::Undo(writes) if Self::needs_trials(conflict) => {
                    ambiguous.push((conflict, writes))
                }
                Decision::Undo(writes)
                    if matches!(conflict.kind, ConflictKind::Check | ConflictKind::Unique)
                        && self.has_several_increments(&writes)? =>
                {
                    counter_conflicts.push((conflict, writes))
                }
                Decision::Undo(writes) => {
                    // An update that an earlier round made must not outlive the row beneath it.
                    if conflict.kind != ConflictKind::Cell
                        && !writes.iter().all(SideWrite::is_update)
                    {
                        for row in &conflict.rows {
                            resolution.writes.take_update(self.version, row);
                        }
                    }
                    let inserts = self.remove_repeated_counts(resolution, conflict, &writes)?;
                    if (conflict.kind, self.winner) == (ConflictKind::Moved, Side::Ours) {
                        let parts = writes.iter().chain(&inserts).map(SideWrite::to_part);
                        won_moves.push((conflict, parts.collect()));
                    }
                    repeated_inserts.extend(inserts);
                    undone.extend(writes);
                }
                Decision::UndoMove(updates) => moves.push((conflict, updates)),
                Decision::Supersede => superseded.push(conflict),
                Decision::Reapply(row) => {
                    let (ConflictedMerge { history, merged, .. }, id) =
                        (*self.merge, &conflict.rows[0]);
                    resolution.writes.set_row(
                        history,
                        merged,
                        self.version,
                        id,
                        Some(&row),
                        None,
                    )?;
                }
                Decision::SetNull(references, writes) => {
                    null_references.push(references);
                    undone.extend(writes);
                }
                Decision::AcceptConsequences => {
                    resolution.accepted_consequences.extend(conflict.consequences.iter().cloned())
                }
                Decision::SearchCauses => untraced.push(conflict),
                Decision::Unresolved => continue,
            }
            self.confirm_winner(resolution, conflict)?;
        }
        undone.extend(self.select_causes(resolution, ambiguous, &mut counter_conflicts)?);
        undone.extend(self.select_violating_increments(counter_conflicts)?);
        let traced_count = undone.len();
        undone.extend(self.select_moving_updates(loser, moves)?);
        if undone.is_empty() && !untraced.is_empty() {
            undone = self.search_causes(loser, &untraced, SearchScope::Cells)?;
            if undone.is_empty() {
                undone = self.search_causes(loser, &untraced, SearchScope::Sources)?;
            }
            if undone.is_empty() {
                let mut moves = PermanentMoves::new(
                    self.merge,
                    &self.sides,
                    &self.merged_rows,
                    self.winner,
                    resolution,
                );
                for conflict in untraced {
                    if !keeps_children && conflict.kind == ConflictKind::Existence {
                        self.check_retired_actions(&conflict.rows[0])?;
                        self.check_retired_counts(&conflict.rows[0])?;
                    }
                    undone.extend(self.write_winning_rows(resolution, &mut moves, conflict)?);
                }
            }
        }
        // These causes can reach their conflicts through lookups, which the lineage does not record.
        for write in &undone[traced_count..] {
            resolution.scope.named_rows.entry(write.row.clone()).or_insert(write.version);
        }
        let side_position = self.sides.get_first_position(loser);
        let (referenced_tables, mut replaced) = (self.list_referenced_tables()?, Vec::new());
        for conflict in superseded.iter().filter(|it| referenced_tables.contains(&it.rows[0].table))
        {
            let losing = self.list_conflicting_writes(loser, conflict)?;
            replaced.extend(losing.into_iter().filter(|write| !write.is_update()));
        }
        undone.extend(self.list_overruled_retractions(resolution, &undone)?);
        let cause_count = undone.len();
        let cascading_ids = self.add_effects(resolution, &mut undone, replaced, keeps_children)?;
        // The migration's copy is the same row, so the children of such an insert stay.
        undone.extend(repeated_inserts);
        // No update may outlive the row beneath it. If its conflict remains, the next round has it.
        let effects = undone[cause_count..].iter().filter(|write| !write.is_update());
        let mut removed_rows = BTreeSet::new();
        for write in effects.filter(|write| !write.is_removal()) {
            resolution.writes.take_update(write.version, &write.row);
            removed_rows.insert(&write.row);
        }
        superseded.retain(|conflict| !removed_rows.contains(&conflict.rows[0]));
        // A write must not return without its foreign key actions.
        won_moves.retain(|(_, parts): &(_, Vec<AmendedPart>)| {
            parts.iter().all(|(_, id, ..)| !cascading_ids.contains(id))
        });
        self.record_won_moves(resolution, won_moves)?;
        undone.extend(self.list_dependent_writes(conflicts, &undone, side_position)?);
        undone.extend(self.list_defeated_updates(conflicts, &undone)?);
        for write in &undone {
            resolution.writes.remove_provisional(write.version, &write.row);
        }
        for write in undone.iter().filter(|write| write.undo == AmendmentKind::Retract) {
            // `theirs` makes our write count as never made, even if it won an earlier round.
            if let (Side::Theirs, RowDelta::Update(cells)) = (self.winner, &write.delta) {
                resolution.writes.remove_copies(write.version, &write.row, &cells[0]);
            }
        }
        // A write records the base underneath it, which an amendment of an older version changes.
        if undone.iter().all(|write| write.version == self.version) {
            superseded.iter().try_for_each(|it| self.supersede_writes(resolution, it))?;
            // Another conflict can restore the parent.
            let undone_rows: BTreeSet<_> = undone.iter().map(|write| &write.row).collect();
            // So can the next round, if a row that this one restores needs it.
            let restores_rows = undone.iter().any(SideWrite::is_removal);
            null_references.retain(|it| !(restores_rows && it.is_parent_restorable));
            for references in null_references.iter().filter(|it| !undone_rows.contains(&it.parent))
            {
                self.write_nulls(resolution, references)?;
            }
        }
        undone.into_iter().for_each(|write| resolution.amend_write(write.undo, write));
        Ok(())
    }

    /// Returns the writes that cause the `ambiguous` conflicts. Each has those that its columns name.
    /// A conflict that several increments cause is added to `counter_conflicts` instead.
    fn select_causes<'c>(
        &self,
        resolution: &mut Resolution,
        ambiguous: Vec<(&'c Conflict, Vec<SideWrite>)>,
        counter_conflicts: &mut Vec<(&'c Conflict, Vec<SideWrite>)>,
    ) -> Result<Vec<SideWrite>> {
        let (conflicts, named): (Vec<_>, Vec<_>) = ambiguous.into_iter().unzip();
        let (causes, mut selected) = (self.find_causes_by_trials(&conflicts)?, Vec::new());
        for (conflict, cause, named) in izip!(conflicts, causes, named) {
            let is_unnamed = |write: &SideWrite| {
                let table = self.merged_rows.schema.get_table(write.row.table);
                let column = write.to_part().3.and_then(|id| table?.get_column(id));
                column.is_some_and(|column| !conflict.columns.contains(&column.name))
            };
            let writes = match cause {
                Cause::Updates(updates) if self.has_several_increments(&updates)? => {
                    counter_conflicts.push((conflict, self.select_newest_writes(updates)?));
                    continue;
                }
                Cause::Updates(updates) => self.select_newest_writes(updates)?,
                Cause::Unknown if self.winner == Side::Ours && named.iter().any(is_unnamed) => {
                    return Err(HistoryError::RefusedChoice(format!(
                        "it is unknown which of the other side's writes cause it: {}",
                        conflict.message
                    )));
                }
                Cause::Row | Cause::Unknown => named,
            };
            if !writes.iter().all(SideWrite::is_update) {
                for row in &conflict.rows {
                    resolution.writes.take_update(self.version, row);
                }
            }
            selected.extend(writes);
        }
        Ok(selected)
    }

    /// Records which writes of the winner have defeated the `losers` of each conflict.
    fn record_won_moves(
        &self,
        resolution: &mut Resolution,
        won_moves: Vec<(&Conflict, Vec<AmendedPart>)>,
    ) -> Result<()> {
        let (first_index, mut moves) = (resolution.won_moves.len(), Vec::new());
        for (conflict, losers) in won_moves {
            let winning = self.list_conflicting_writes(self.winner, conflict)?;
            let winners = winning.iter().map(SideWrite::to_part).collect();
            resolution.won_moves.push(WonMove { winners, losers });
            moves.extend(self.are_older_updates(&winning).then_some((conflict, winning)));
        }
        let mut unrelated: BTreeSet<_> =
            moves.iter().flat_map(|(_, updates)| updates).map(SideWrite::to_part).collect();
        for update in self.select_moving_updates(self.winner, moves)? {
            unrelated.remove(&update.to_part());
        }
        for won_move in &mut resolution.won_moves[first_index..] {
            won_move.winners.retain(|part| !unrelated.contains(part));
        }
        Ok(())
    }

    /// Returns whether `writes` are several older updates, of which only some may have moved the row.
    fn are_older_updates(&self, writes: &[SideWrite]) -> bool {
        writes.len() > 1 && writes.iter().all(|it| it.is_update() && it.version < self.version)
    }

    /// Returns the loser's retracted updates of the rows of `conflicts` that depend on a write which
    /// `undone` restores, or that lost to a move which it retracts. The winner keeps its row, so a delete, a reinsert and its updates stay retracted.
    fn list_dependent_writes(
        &self,
        conflicts: &[Conflict],
        undone: &[SideWrite],
        side_position: u64,
    ) -> Result<Vec<SideWrite>> {
        let restored = Vec::from_iter(undone.iter().filter(|it| it.undo == AmendmentKind::Restore));
        let movers = undone.iter().filter(|it| {
            it.undo == AmendmentKind::Retract && it.is_update() && it.version < self.version
        });
        let movers: BTreeSet<_> = movers.map(SideWrite::to_part).collect();
        if restored.is_empty() && movers.is_empty() {
            return Ok(Vec::new());
        }
        let identities: BTreeSet<_> = restored.iter().map(|it| it.encode_identity()).collect();
        let index = DependencyIndex::new(self.merge, self.incoming, side_position)?;
        let mut dependents = Vec::new();
        for conflict in conflicts {
            for cells in self.list_cells(conflict)?.iter().filter(|it| it.columns.is_none()) {
                let version = self.sides.find_last_version(self.version, &cells.row)?;
                let writes =
                    self.sides.list_all_writes(self.winner.to_opposite(), version, cells)?;
                let (retracted, traced): (Vec<_>, _) =
                    writes.into_iter().partition(SideWrite::is_own_and_retracted);
                let causes = traced.iter().filter(|it| identities.contains(&it.encode_identity()));
                // The lineage does not lead to a write that moved the row through a lookup.
                let causes = if traced.is_empty() { &restored } else { &causes.collect() };
                let (updates, replacements): (Vec<_>, _) =
                    retracted.into_iter().partition(SideWrite::is_update);
                let movers =
                    Vec::from_iter(traced.iter().filter(|it| movers.contains(&it.to_part())));
                let is_dependent = |write: &SideWrite| {
                    !replacements.iter().any(|it| {
                        matches!(it.delta, RowDelta::Insert(_)) && write.stamp.includes(&it.stamp)
                    }) && (causes.iter().any(|it| index.is_dependent(write, it))
                        || movers.iter().any(|it| index.has_lost_to(write, it)))
                };
                dependents.extend(updates.into_iter().filter(is_dependent));
            }
        }
        Ok(dependents)
    }

    /// Superseding writes cannot be stored as trees, so `byte_budget` limits the avoidable ones.
    pub fn decide_conflict(
        &self,
        conflict: &Conflict,
        byte_budget: &mut usize,
    ) -> Result<Decision> {
        if !conflict.consequences.is_empty() && self.winner == self.merge.incoming_side {
            return Ok(Decision::AcceptConsequences);
        }
        if conflict.kind == ConflictKind::ReusedKey {
            return self.decide_reused_key(conflict);
        }
        let mut losing = self.list_conflicting_writes(self.winner.to_opposite(), conflict)?;
        if conflict.kind == ConflictKind::Cell
            && !losing.iter().all(SideWrite::is_update)
            && let updates = self.list_reverted_updates(conflict)?
            && !updates.is_empty()
        {
            return Ok(Decision::Undo(updates));
        }
        self.check_separated_rows(conflict, &losing)?;
        // The incoming write cannot follow its row, so it stands only if the move can be undone.
        if conflict.kind == ConflictKind::UntracedMove
            && self.winner == self.merge.incoming_side
            && losing.first().is_none_or(|newest| newest.version == self.version)
        {
            return Ok(Decision::Unresolved);
        }
        if self.winner == Side::Ours && conflict.kind == ConflictKind::Cell {
            let winning = self.list_conflicting_writes(self.winner, conflict)?;
            let lengths = winning.iter().map(|write| encode(&(&write.row, &write.delta)).len());
            *byte_budget = byte_budget.saturating_sub(lengths.sum());
            // The winner has no write to repeat if an earlier round restored one that both sides have.
            let can_repeat = *byte_budget > 0 && !winning.is_empty();
            // Only a retraction undoes foreign key actions.
            let prefers_write = self.is_private
                && (can_repeat || losing.is_empty())
                && losing.iter().all(|write| write.kind != WriteKind::Replacement)
                // A repeated action would outlive its cause.
                && (losing.is_empty() || !self.has_possible_action(&winning)?)
                // A repeated write would conflict with our later writes that are not merged yet.
                && !(self.merge.has_unmerged_writes
                    && !losing.is_empty()
                    && losing.iter().all(SideWrite::is_update));
            if (prefers_write || self.has_other_cells(conflict, &losing, &winning)?)
                && winning.iter().all(|write| write.is_own)
                && !self.has_counter(conflict)?
                && !self.needs_retraction(conflict, &losing)?
            {
                return Ok(Decision::Supersede);
            }
        }
        if let Some(row) = self.find_independent_row(conflict, &losing)? {
            return Ok(Decision::Reapply(row));
        }
        if let Some(decision) = self.keep_equal_insert(conflict, &mut losing)? {
            return Ok(decision);
        }
        self.select_resolving_increments(conflict, &mut losing)?;
        if let Some(row) = self.update_restored_row(conflict, &losing)? {
            return Ok(Decision::Reapply(row));
        }
        if let Some(references) = self.follow_updated_parent(conflict)? {
            return Ok(Decision::SetNull(references, Vec::new()));
        }
        let absent_parent = self.find_absent_parent(conflict)?;
        if let Some(parent) = &absent_parent {
            let version = self.sides.find_last_version(self.version, &parent.row)?;
            let list_writes = |side| self.sides.list_decisive_writes(side, version, parent, false);
            let (winning, losing_parent) =
                (list_writes(self.winner)?, list_writes(self.winner.to_opposite())?);
            let winning_row = self.merge.find_side_row(self.winner, self.version, &parent.row)?;
            let winner_has_parent = winning_row.flatten().is_some();
            let all_losing = self.sides.list_writes(self.winner.to_opposite(), version, parent)?;
            let is_moved_by_loser =
                winner_has_parent && all_losing.iter().any(|write| write.version < self.version);
            // The winner can have removed one insert of the parent and kept another.
            if winning.iter().any(SideWrite::is_removal) && !winner_has_parent {
                // The parent stays absent, whatever the loser did to it.
                losing.truncate(losing.len() - losing_parent.len());
                if !self.are_older_updates(&losing) {
                    losing = self.select_newest_writes(losing)?;
                }
                if let Some(references) =
                    self.take_inserted_children(conflict, &parent.row, &winning, &mut losing)?
                {
                    return Ok(Decision::SetNull(references, losing));
                }
            } else if let Some(references) =
                self.select_restored_children(conflict, &parent.row, &losing_parent)?
            {
                return Ok(Decision::SetNull(references, Vec::new()));
            } else if is_moved_by_loser || losing_parent.iter().any(SideWrite::is_removal) {
                // The update that moved the parent can precede those under its newest key.
                losing =
                    if self.are_older_updates(&all_losing) { all_losing } else { losing_parent };
            } else if self.winner == Side::Ours && !self.is_undeliverable_parent(&parent.row)? {
                // Nobody deleted the parent, so its children must not be discarded.
                return Ok(Decision::Unresolved);
            }
        } else if let Some(references) = self.follow_updated_value(conflict, &mut losing)? {
            return Ok(Decision::SetNull(references, losing));
        }
        let may_be_move = conflict.kind == ConflictKind::Moved || absent_parent.is_some();
        if may_be_move && self.are_older_updates(&losing) {
            return Ok(Decision::UndoMove(losing));
        }
        if losing.is_empty() {
            return Ok(Decision::SearchCauses);
        }
        if !conflict.kind.is_write_conflict() && !conflict.columns.is_empty() {
            losing = self.select_newest_writes(losing)?;
            if conflict.kind != ConflictKind::Migration {
                remove_earlier_rows(&mut losing, absent_parent.as_ref().map(|it| &it.row));
            }
        }
        Ok(Decision::Undo(losing))
    }

    /// Returns whether only the losing side has the absent `parent`, because a graft stands for its insert.
    fn is_undeliverable_parent(&self, parent: &RowId) -> Result<bool> {
        let loser = self.winner.to_opposite();
        let has_parent = |side| {
            self.merge.find_side_row(side, self.version, parent).map(|it| it.flatten().is_some())
        };
        let mut commits = self.merge.request.commits.iter();
        Ok(loser == self.merge.incoming_side
            && commits.any(|commit| !commit.omitted_writes.is_empty())
            && has_parent(loser)?
            && !has_parent(self.winner)?
            && self
                .sides
                .list_all_writes(
                    loser,
                    self.version,
                    &Cells { row: parent.clone(), columns: None },
                )?
                .is_empty())
    }

    /// Fails if the winner wrote a row that the loser has moved to another content key. The old key
    /// belongs to a different row, which undoing the `losing` writes would delete or overwrite.
    pub fn check_separated_rows(&self, conflict: &Conflict, losing: &[SideWrite]) -> Result<()> {
        if !conflict.kind.is_write_conflict() && conflict.kind != ConflictKind::ReusedKey {
            return Ok(());
        }
        let inserts = losing.iter().filter(|it| matches!(it.delta, RowDelta::Insert(_)));
        for insert in inserts.clone().filter(|it| it.undo == AmendmentKind::Restore) {
            let schema = self.merge.history.get_schema(self.merge.merged, insert.version)?;
            let table = get_table(&schema, insert.row.table)?;
            let Some(content_key) = &table.content_key else { continue };
            let identity = match insert.kind {
                WriteKind::Copy(identity) => identity,
                _ => compute_copy_identity(&insert.row, insert.stamp.id),
            };
            let reader = self.sides.get_reader();
            let copies = reader.list_copies(insert.version, &identity, insert.stamp.position)?;
            let copy = copies.iter().rfind(|(stamp, _)| stamp.descends_from(&insert.stamp));
            // A row that was deleted before its move has no copy.
            let has_other_row = content_key.on_duplicate == DuplicateRule::Keep
                && inserts.clone().any(|it| it.is_own && !it.stamp.includes(&insert.stamp));
            let location = match copy {
                Some((_, copy)) => format!("has moved to the key {}", table.format_key(&copy.key)),
                None if has_other_row => "no longer exists".to_owned(),
                None => continue,
            };
            return Err(HistoryError::RefusedChoice(format!(
                "the row of {} that it wrote {location}, and the key {} belongs to another row",
                table.name,
                table.format_key(&insert.row.key)
            )));
        }
        Ok(())
    }

    /// Removes from `losing`, which violate a constraint, the writes whose values a later one replaced.
    /// They return in the next round if they violate it too.
    pub fn select_newest_writes(&self, losing: Vec<SideWrite>) -> Result<Vec<SideWrite>> {
        let mut updates = BTreeMap::<_, Vec<&SideWrite>>::new();
        for write in losing.iter().filter(|it| it.is_update() && it.undo == AmendmentKind::Retract)
        {
            updates.entry(&write.row).or_default().push(write);
        }
        let mut are_replaced = Vec::with_capacity(losing.len());
        for write in &losing {
            let (_, _, _, column) = write.to_part();
            let schema = self.merge.history.get_schema(self.merge.merged, write.version)?;
            let table = get_table(&schema, write.row.table)?;
            let rule = column.and_then(|id| table.get_column(id)).and_then(|it| it.merge_rule);
            let mut later = updates.get(&write.row).into_iter().flatten().rev();
            // An increment replaces no other one.
            are_replaced.push(
                rule != Some(MergeRule::Sum)
                    && later.any(|it| {
                        it.stamp.descends_from(&write.stamp)
                            && column.is_none_or(|_| it.to_part().3 == column)
                    }),
            );
        }
        let writes = losing.into_iter().zip(are_replaced);
        Ok(writes.filter_map(|(write, is_replaced)| (!is_replaced).then_some(write)).collect())
    }

    /// Returns those updates of `moves` that changed a key, or all of them if none is found to.
    fn select_moving_updates(
        &self,
        side: Side,
        moves: Vec<(&Conflict, Vec<SideWrite>)>,
    ) -> Result<Vec<SideWrite>> {
        if moves.is_empty() {
            return Ok(Vec::new());
        }
        let (conflicts, updates): (Vec<_>, Vec<_>) = moves.into_iter().unzip();
        let causes = self.search_causes(side, &conflicts, SearchScope::Key)?;
        let causes: BTreeSet<_> = causes.iter().map(SideWrite::encode_identity).collect();
        let (moving, others): (Vec<_>, _) =
            updates.into_iter().flatten().partition(|it| causes.contains(&it.encode_identity()));
        Ok(if moving.is_empty() { others } else { moving })
    }

    /// Returns whether undoing the `losing` writes would change cells that do not conflict. Without
    /// rules, two inserts at one version have no such cell.
    fn has_other_cells(
        &self,
        conflict: &Conflict,
        losing: &[SideWrite],
        winning: &[SideWrite],
    ) -> Result<bool> {
        let table = get_table(&self.merged_rows.schema, conflict.rows[0].table)?;
        let is_insert = |write: &SideWrite| write.version == self.version && !write.is_update();
        let are_plain_inserts = [losing, winning].iter().all(|writes| writes.iter().any(is_insert))
            && table.columns.iter().all(|column| column.merge_rule.is_none());
        Ok(!losing.iter().all(SideWrite::is_update) && !are_plain_inserts)
    }

    pub fn has_counter(&self, conflict: &Conflict) -> Result<bool> {
        let table = get_table(&self.merged_rows.schema, conflict.rows[0].table)?;
        let mut columns = table.columns.iter().filter(|it| conflict.columns.contains(&it.name));
        Ok(columns.any(|column| column.merge_rule == Some(MergeRule::Sum)))
    }

    /// Returns the parent that a foreign key conflict names last, if the merged rows lack it.
    pub fn find_absent_parent(&self, conflict: &Conflict) -> Result<Option<Cells>> {
        let Some(row) = conflict.rows.last().filter(|_| conflict.kind == ConflictKind::ForeignKey)
        else {
            return Ok(None);
        };
        let merged =
            self.merged_rows.get_row(self.merge.history.get_nodes(), row.table, &row.key)?;
        Ok(merged.is_none().then(|| Cells { row: row.clone(), columns: None }))
    }

    /// Returns the cells whose values make up `conflict`.
    pub fn list_cells(&self, conflict: &Conflict) -> Result<Vec<Cells>> {
        let (schema, absent_parent) =
            (&self.merged_rows.schema, self.find_absent_parent(conflict)?);
        let select_cells = |row: &RowId| {
            if let Some(parent) = absent_parent.as_ref().filter(|parent| parent.row == *row) {
                return Ok(parent.clone());
            }
            if conflict.kind == ConflictKind::ReusedKey && *row != conflict.rows[0] {
                return Ok(Cells { row: row.clone(), columns: None });
            }
            let subject = get_table(schema, conflict.rows[0].table)?;
            let named = subject.columns.iter().filter(|it| conflict.columns.contains(&it.name));
            let mut columns: Vec<ColumnId> =
                named.filter(|_| row.table == subject.id).map(|column| column.id).collect();
            if conflict.kind == ConflictKind::ForeignKey {
                let keys = subject.foreign_keys.iter().filter(|it| it.parent_table == row.table);
                columns.extend(keys.flat_map(|key| &key.parent_columns));
            }
            Ok(Cells { row: row.clone(), columns: (!columns.is_empty()).then_some(columns) })
        };
        let has_one_subject =
            conflict.kind == ConflictKind::Moved || !conflict.consequences.is_empty();
        let row_count = if has_one_subject { 1 } else { usize::MAX };
        conflict.rows.iter().take(row_count).map(select_cells).collect()
    }

    pub fn list_conflicting_writes(
        &self,
        side: Side,
        conflict: &Conflict,
    ) -> Result<Vec<SideWrite>> {
        let mut writes = Vec::new();
        let absent_parent = self.find_absent_parent(conflict)?;
        for cells in self.list_cells(conflict)? {
            let is_existence = conflict.kind == ConflictKind::Existence;
            // A side's writes at newer versions also decide whether it has the row.
            let version = match is_existence
                || absent_parent.as_ref() == Some(&cells)
                || (conflict.kind == ConflictKind::Cell && self.has_restored_row(side, &cells)?)
            {
                true => self.sides.find_last_version(self.version, &cells.row)?,
                false => self.version,
            };
            writes.extend(self.sides.list_decisive_writes(side, version, &cells, is_existence)?);
        }
        // A migration names the columns of its failing statement, which may be computed from others.
        if conflict.kind == ConflictKind::Migration
            && writes.is_empty()
            && !conflict.columns.is_empty()
        {
            return self.list_conflicting_writes(
                side,
                &Conflict { columns: Vec::new(), ..conflict.clone() },
            );
        }
        Ok(writes)
    }

    /// Returns whether `side` has retracted a delete of the row of `cells` that both sides have, and
    /// that is newer than the conflict.
    fn has_restored_row(&self, side: Side, cells: &Cells) -> Result<bool> {
        let version = self.sides.find_last_version(self.version, &cells.row)?;
        let is_retracted_delete = |write: &SideWrite| {
            write.version > self.version
                && matches!(
                    (&write.delta, write.undo),
                    (RowDelta::Delete(_), AmendmentKind::Restore)
                )
        };
        Ok(version > self.version
            && self.sides.list_writes(side, version, cells)?.iter().any(is_retracted_delete))
    }

    /// Returns the writes of `side` that cause `conflicts` through lookups and aggregates.
    fn search_causes(
        &self,
        side: Side,
        conflicts: &[&Conflict],
        scope: SearchScope,
    ) -> Result<Vec<SideWrite>> {
        let ConflictedMerge { history, branch, merged, incoming_side, .. } = *self.merge;
        let (mut version, mut targets) = (self.version, Vec::new());
        if conflicts[0].kind == ConflictKind::Migration {
            version.0 += 1;
        } else {
            for conflict in conflicts {
                targets.extend(self.list_cells(conflict)?);
                let has_new_rows =
                    conflict.kind == ConflictKind::Moved && scope != SearchScope::Key;
                let new_rows = conflict.rows.iter().skip(1).filter(|_| has_new_rows);
                targets.extend(new_rows.map(|row| Cells { row: row.clone(), columns: None }));
            }
        }
        let oldest_version = branch.first_live_version.max(SchemaVersion(1));
        if version <= oldest_version {
            return Ok(Vec::new());
        }
        let (before, after) = if side == incoming_side {
            (branch.clone(), merged)
        } else if let Some(incoming) = self.merge.incoming_branch.filter(|incoming| {
            (conflicts[0].kind, side) == (ConflictKind::Migration, Side::Ours)
                && incoming.get_oldest_held_version() <= self.version
        }) {
            // Our writes make the migration fail only together with theirs.
            (incoming.clone(), merged)
        } else {
            let (mut index, position) = (branch.tip.index, self.sides.get_first_position(side));
            visit_entries(history.get_nodes(), branch, position, |it| index = it.previous.index)?;
            let oldest = branch.get_version_info(oldest_version).unwrap_or_default();
            (history.rewind(branch, index.max(oldest.entry_index))?, branch)
        };
        let compares_sources = scope == SearchScope::Sources;
        let search = CauseSearch { merge: self.merge, before: &before, after, compares_sources };
        // An update cannot have moved a row whose key the later migrations keep.
        let (moves, others): (Vec<&Conflict>, Vec<_>) =
            conflicts.iter().partition(|it| it.kind == ConflictKind::Moved);
        let mut unmoved_rows: BTreeSet<_> = moves.iter().flat_map(|it| &it.rows).collect();
        others.iter().flat_map(|it| &it.rows).for_each(|row| _ = unmoved_rows.remove(row));
        let mut writes = Vec::new();
        while version > oldest_version && writes.is_empty() {
            if !unmoved_rows.is_empty() {
                let record = history.get_record(merged, version)?;
                unmoved_rows.retain(|row| record.lineage_map.is_identity(row.table));
            }
            if scope == SearchScope::Key {
                // Only an insert or a delete affects an empty list of columns.
                targets.iter_mut().for_each(|cells| _ = cells.columns.get_or_insert_default());
            }
            let mut causes = search.find_causes(version, &targets)?;
            if causes.is_empty() || compares_sources {
                // Two rows can exchange their keys, which leaves the conflicting cells as they are.
                for cells in &targets {
                    self.sides.add_sources(version, cells, &[], &mut causes)?;
                }
            }
            targets = causes;
            version.0 -= 1;
            for cells in
                targets.iter().filter(|it| scope != SearchScope::Key || it.columns.is_some())
            {
                writes.extend(self.sides.list_decisive_writes(side, version, cells, false)?);
            }
            writes.retain(|write| !write.is_update() || !unmoved_rows.contains(&write.row));
            if targets.is_empty() {
                break;
            }
        }
        Ok(writes)
    }

    /// Confirms the winner's newest write, so that the opposite resolution conflicts with this one.
    fn confirm_winner(&self, resolution: &mut Resolution, conflict: &Conflict) -> Result<()> {
        if self.is_private {
            return Ok(());
        }
        for write in self.list_confirmable_writes(self.winner, conflict, true)? {
            resolution.amend_write(AmendmentKind::Confirm, write);
        }
        Ok(())
    }

    /// Returns the writes that `side` has made to the cells of `conflict`, or only its newest ones.
    pub fn list_confirmable_writes(
        &self,
        side: Side,
        conflict: &Conflict,
        only_newest: bool,
    ) -> Result<Vec<SideWrite>> {
        let mut writes = self.list_conflicting_writes(side, conflict)?;
        // No amendment may pass through an irreproducible migration, not even a confirmation.
        let barriers = self.merge.merged.list_irreproducible_versions();
        let barrier = barriers.filter(|&version| version <= self.version).max();
        writes.retain(|write| write.is_own && Some(write.version) >= barrier);
        let newest_position = writes.iter().map(|write| write.stamp.position).max();
        writes.retain(|write| !only_newest || Some(write.stamp.position) == newest_position);
        Ok(writes)
    }

    /// Writes the winner's values of the conflicting cells again.
    fn supersede_writes(&self, resolution: &mut Resolution, conflict: &Conflict) -> Result<()> {
        let ConflictedMerge { history, merged, incoming_side, .. } = *self.merge;
        let (version, row) = (self.version, &conflict.rows[0]);
        let merged_row = self.merged_rows.get_row(history.get_nodes(), row.table, &row.key)?;
        let Some(mut chosen) = merged_row else { return Ok(()) };
        let table = get_table(&self.merged_rows.schema, row.table)?;
        let (mut indexes, mut read_columns) = (Vec::new(), Vec::new());
        for column in self.list_cells(conflict)?.swap_remove(0).columns.unwrap_or_default() {
            let cells = Cells { row: row.clone(), columns: Some(vec![column]) };
            let writes = self.sides.list_writes(self.winner, version, &cells)?;
            let newest = writes.iter().max_by_key(|write| (write.version, write.stamp.position));
            let winning_row = match newest.filter(|write| write.version == version) {
                // A conflicting cell of the merged row has the value of the branch.
                _ if self.winner != incoming_side => None,
                Some(write) => write.delta.apply(table, &row.key, Some(chosen.clone()))?,
                None => match self.sides.find_common_write(self.winner, version, row, column)? {
                    Some(delta) => delta.apply(table, &row.key, Some(chosen.clone()))?,
                    None => history.get_base_row(merged, version, row)?,
                },
            };
            let index = get_column_index(table, column)?;
            if let Some(mut winning_row) = winning_row {
                chosen[index] = winning_row.swap_remove(index);
            }
            indexes.push(index);
            read_columns.extend(newest.filter(|write| write.is_relative).map(|_| column));
        }
        let indexes = (!self.has_counter(conflict)?).then_some(&indexes[..]);
        resolution.writes.set_row(history, merged, version, row, Some(&chosen), indexes)?;
        resolution.writes.record_reads(version, table, row, read_columns);
        Ok(())
    }

    /// Resolves a write conflict whose losing write cannot be undone. Returns other writes to undo.
    fn write_winning_rows(
        &self,
        resolution: &mut Resolution,
        moves: &mut PermanentMoves,
        conflict: &Conflict,
    ) -> Result<Vec<SideWrite>> {
        match conflict.kind {
            ConflictKind::Cell => self.supersede_writes(resolution, conflict)?,
            ConflictKind::Moved if conflict.rows.len() > 1 => {
                return moves.follow_move(resolution, &conflict.rows[0], &conflict.rows[1..]);
            }
            ConflictKind::Existence if moves.may_have_untraced_move(&conflict.rows[0])? => {}
            ConflictKind::Existence | ConflictKind::Moved => {
                moves.write_winning_row(&mut resolution.writes, &conflict.rows[0])?
            }
            // An earlier round has written children again, but could not restore their parent.
            ConflictKind::ForeignKey if let Some(parent) = self.find_absent_parent(conflict)? => {
                let (loser, mut undone) = (self.winner.to_opposite(), Vec::new());
                for row in conflict.rows.iter().filter(|row| **row != parent.row) {
                    if self.merge.find_side_row(self.winner, self.version, row)? == Some(None)
                        && resolution.writes.take_insert(self.version, row).is_some()
                    {
                        let version = self.sides.find_last_version(self.version, row)?;
                        let cells = Cells { row: row.clone(), columns: None };
                        undone
                            .extend(self.sides.list_decisive_writes(loser, version, &cells, true)?);
                    }
                }
                return Ok(undone);
            }
            _ => {}
        }
        Ok(Vec::new())
    }
}
