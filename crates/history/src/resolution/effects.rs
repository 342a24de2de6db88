//! Extends the writes that a choice undoes by their effects on other rows.

use std::collections::BTreeSet;

use anabranch_table::{RowId, SchemaVersion};

use super::cascades::list_cascaded_cells;
use super::choice::Choice;
use super::sides::{Cells, SideWrite};
use super::{AmendedPart, Resolution, Side};
use crate::{AmendmentKind, CommitId, Result, RowDelta, WriteKind};

impl Choice<'_> {
    /// Adds to `undone` its foreign key actions and the writes to the children of its rows, and returns
    /// the commits that have such actions. The `replaced` inserts lose without being undone. What cannot be
    /// undone by an amendment is written to `resolution`.
    pub fn add_effects(
        &self,
        resolution: &mut Resolution,
        undone: &mut Vec<SideWrite>,
        replaced: Vec<SideWrite>,
        keeps_children: bool,
    ) -> Result<BTreeSet<CommitId>> {
        let side_position = self.sides.get_first_position(self.winner.to_opposite());
        let (referenced_tables, mut visited) = (self.list_referenced_tables()?, BTreeSet::new());
        loop {
            self.add_writes_of_reused_keys(undone)?;
            let is_removed_later =
                |id, version, row| self.is_removed_later(undone, id, version, row);
            let cascades =
                list_cascaded_cells(self, resolution, undone, side_position, is_removed_later)?;
            let cascading_ids = cascades.cells.iter().map(|(id, ..)| *id).collect();
            let effects = self.list_effects(undone, cascades.cells)?;
            let mut parts =
                BTreeSet::from_iter(undone.iter().chain(&effects).map(SideWrite::to_part));
            let mut children = Vec::new();
            for write in undone.iter().chain(&effects).chain(&replaced) {
                if !referenced_tables.contains(&write.row.table) || !visited.insert(write.to_part())
                {
                    continue;
                }
                let mut related = self.list_restored_children(write)?;
                related.extend(self.list_deletes_of_new_key(write)?);
                children.extend(related.into_iter().filter(|it| parts.insert(it.to_part())));
                // A user who writes the row has made it one row of both sides.
                if keeps_children || resolution.writes.is_updated(write.version, &write.row) {
                    continue;
                }
                for child in self.list_redirected_children(write)? {
                    if !self.has_new_parent(resolution, &child.row, &write.row)?
                        && parts.insert(child.to_part())
                    {
                        // `ours` discards no row that the conflict does not name.
                        if self.winner == Side::Ours {
                            return Err(self.refuse_redirection(&child)?);
                        }
                        children.push(child);
                    }
                }
            }
            if children.is_empty() {
                undone.extend(self.list_repeated_cascades(&effects, &parts)?);
                undone.extend(effects);
                self.add_repeated_deletes(undone)?;
                self.restore_references(resolution, undone, cascades.restored_references)?;
                self.check_cells_of_key_updates(undone)?;
                self.check_vacated_keys(undone)?;
                return Ok(cascading_ids);
            }
            undone.extend(children);
        }
    }

    /// Returns the deletes with which the loser's choices have repeated cascades among `effects`, because
    /// the opposing write was at a retired version. Those in `parts` are left out.
    fn list_repeated_cascades(
        &self,
        effects: &[SideWrite],
        parts: &BTreeSet<AmendedPart>,
    ) -> Result<Vec<SideWrite>> {
        let mut repeated = Vec::new();
        let mut branches = [self.merge.merged].into_iter().chain(self.merge.incoming_branch);
        if branches.all(|branch| branch.first_live_version.0 <= 1) {
            return Ok(repeated);
        }
        let is_delete = |it: &SideWrite| it.is_own && it.is_removal() && !it.kind.is_key_update();
        for cascade in effects.iter().filter(|it| is_delete(it)) {
            let version = self.sides.find_last_version(cascade.version, &cascade.row)?;
            let cells = Cells { row: cascade.row.clone(), columns: None };
            let mut later = self.sides.list_writes(self.winner.to_opposite(), version, &cells)?;
            // A repeated delete also settles the other deletes of the row against the retired write.
            later.retain(|it| {
                it.stamp.descends_from(&cascade.stamp)
                    || (is_delete(it)
                        && !cascade.stamp.includes(&it.stamp)
                        && !parts.contains(&it.to_part()))
            });
            // A statement's delete of such a child has a mark, which makes it relative.
            let is_repeated = |it: &SideWrite| {
                is_delete(it) && it.kind == WriteKind::Resolution && !it.is_relative
            };
            if later.iter().all(is_repeated) {
                later.retain(|it| it.stamp.descends_from(&cascade.stamp));
                repeated.extend(later.into_iter().filter(|it| !parts.contains(&it.to_part())));
            }
        }
        Ok(repeated)
    }

    /// Where `undone` returns a row to its former key, adds the loser's writes that inserted and deleted
    /// other rows there. The last delete would remove this row. Their children stay deleted.
    fn add_repeated_deletes(&self, undone: &mut Vec<SideWrite>) -> Result<()> {
        let (mut parts, mut added) =
            (BTreeSet::from_iter(undone.iter().map(SideWrite::to_part)), Vec::new());
        let is_delete = |it: &SideWrite| it.is_own && matches!(it.delta, RowDelta::Delete(_));
        for delete in undone.iter().filter(|it| is_delete(it) && it.kind == WriteKind::FormerKey) {
            let version = self.sides.find_last_version(delete.version, &delete.row)?;
            let cells = Cells { row: delete.row.clone(), columns: None };
            let mut later = self.sides.list_writes(self.winner.to_opposite(), version, &cells)?;
            later.retain(|it| {
                it.is_own && it.row == delete.row && it.stamp.descends_from(&delete.stamp)
            });
            if later.iter().max_by_key(|it| it.stamp.position).is_some_and(is_delete)
                && later.iter().all(|it| !it.kind.is_key_update())
            {
                added.extend(later.into_iter().filter(|it| parts.insert(it.to_part())));
            }
        }
        undone.extend(added);
        Ok(())
    }

    /// Returns whether the loser's last write to `row` removes it after `version`, or whether it has
    /// deleted the row since the commit `id` and inserted its key again. Writes in `undone` do not count.
    fn is_removed_later(
        &self,
        undone: &[SideWrite],
        id: CommitId,
        version: SchemaVersion,
        row: RowId,
    ) -> Result<bool> {
        let last_version = self.sides.find_last_version(version, &row)?;
        let cells = Cells { row, columns: None };
        let writes = self.sides.list_writes(self.winner.to_opposite(), last_version, &cells)?;
        let last_write = writes.iter().max_by_key(|it| (it.version, it.stamp.position));
        let is_standing = |write: &SideWrite| {
            write.is_removal()
                && !write.kind.is_key_update()
                && undone.iter().all(|it| it.row != write.row || it.stamp.id != write.stamp.id)
        };
        for delete in writes.iter().filter(|it| it.is_own && is_standing(it)) {
            let commit = self.sides.get_reader().find_commit_near(&id, u64::MAX)?;
            if commit.is_some_and(|it| delete.stamp.includes(&it)) {
                return Ok(true);
            }
        }
        Ok(last_write.is_some_and(|last| last.version > version && is_standing(last)))
    }

    /// Returns the loser's writes to `cascades`, the cells of the foreign key actions of `undone`. An
    /// update is left out if a later one replaced its value and stands.
    fn list_effects(
        &self,
        undone: &[SideWrite],
        cascades: Vec<(CommitId, SchemaVersion, Cells)>,
    ) -> Result<Vec<SideWrite>> {
        let (loser, mut effects) = (self.winner.to_opposite(), Vec::new());
        for (id, version, cells) in cascades {
            let writes = self.sides.list_writes(loser, version, &cells)?;
            effects.extend(writes.into_iter().filter(|it| match it.version == version {
                true => it.stamp.id == id,
                false => it.kind == WriteKind::Provisional,
            }));
        }
        let parts: BTreeSet<_> = undone.iter().chain(&effects).map(SideWrite::to_part).collect();
        let mut selected = Vec::new();
        for effect in effects {
            if let (version, _, row, Some(column)) = effect.to_part()
                && effect.undo == AmendmentKind::Retract
            {
                let version = self.sides.find_last_version(version, &row)?;
                let cells = Cells { row, columns: Some(vec![column]) };
                let is_replacing = |later: &SideWrite| {
                    later.is_update()
                        && later.undo == AmendmentKind::Retract
                        && later.stamp.descends_from(&effect.stamp)
                        && !parts.contains(&later.to_part())
                };
                if self.sides.list_writes(loser, version, &cells)?.iter().any(is_replacing) {
                    continue;
                }
            }
            selected.push(effect);
        }
        Ok(selected)
    }
}
