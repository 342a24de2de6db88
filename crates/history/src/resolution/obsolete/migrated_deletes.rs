//! Finds the conflicts of a delete with a write that a migration has rekeyed, derived or dropped, and
//! that leaves no row either.

use std::collections::BTreeSet;

use anabranch_table::{RowId, SchemaVersion};
use itertools::Itertools;

use super::{AgreementSearch, select_required_deletes};
use crate::base_view::LineageView;
use crate::history::get_table;
use crate::merge::{DecodedWrite, VersionedWrite};
use crate::resolution::{ConflictedMerge, Side};
use crate::stamp::find_heads;
use crate::{Branch, Conflict, ConflictKind, Result, WriteKind};

/// A write with its row.
type RowWrites = Vec<(RowId, VersionedWrite)>;

impl AgreementSearch<'_> {
    /// If one side deleted `row`, and the other side's writes to it no longer matter, returns the deletes
    /// that this depends on. Those writes are to discarded columns, or that side deleted the row under
    /// the key that a migration gave it.
    pub(super) fn find_prevailing_deletes(
        &self,
        conflict: &Conflict,
        row: &RowId,
    ) -> Result<Option<RowWrites>> {
        if conflict.kind != ConflictKind::Existence {
            return Ok(None);
        }
        let (version, writes) = (conflict.version, self.read_writes(conflict.version, row)?);
        let (mut deletes, mut opposing): (Vec<_>, Vec<_>) =
            writes.find_heads(|_| true).into_iter().cloned().partition(|it| it.1.is_delete());
        let is_unseen = |write: &&VersionedWrite| {
            !deletes.iter().any(|(_, delete)| delete.stamp.includes(&write.1.stamp))
        };
        opposing.extend(writes.uncopied_updates.iter().filter(is_unseen).cloned());
        if deletes.is_empty()
            || opposing.is_empty()
            || !writes.amended.is_empty()
            || deletes.iter().any(|it| it.0 > version || it.1.is_former_key())
        {
            return Ok(None);
        }
        let mut newer_deletes = RowWrites::new();
        if self.are_discarded(row, &opposing)? {
            if self.has_unseen_older_write(version, row, &deletes)? {
                return Ok(None);
            }
        } else {
            for branch in [Side::Ours, Side::Theirs].map(|side| self.merge.get_side_branch(side)) {
                if let Some(branch) = branch
                    && let Some(found) = self.find_newer_deletes(branch, version, row)?
                {
                    newer_deletes = found;
                }
            }
            let has_seen_all = |(_, (_, delete)): &(RowId, VersionedWrite)| {
                opposing.iter().all(|(_, write)| delete.stamp.includes(&write.stamp))
            };
            if newer_deletes.is_empty() || !newer_deletes.iter().all(has_seen_all) {
                return Ok(None);
            }
            deletes.extend(newer_deletes.iter().map(|(_, delete)| delete.clone()));
            if self.has_unseen_older_write(version, row, &deletes)? {
                return Ok(None);
            }
            deletes = select_required_deletes(&writes, version, &deletes);
            deletes.retain(|it| it.0 == version);
        }
        newer_deletes.extend(deletes.into_iter().map(|delete| (row.clone(), delete)));
        let can_confirm =
            newer_deletes.iter().all(|it| self.can_confirm(std::slice::from_ref(&it.1)));
        Ok(can_confirm.then_some(newer_deletes))
    }

    /// Returns the deletes with which one side has removed `row` of `version` under its newer keys, if
    /// they saw all writes to it. The row can then follow the provisional delete of its parent.
    pub(super) fn find_deletes_of_child(
        &self,
        version: SchemaVersion,
        row: &RowId,
    ) -> Result<Option<RowWrites>> {
        let writes = self.read_writes(version, row)?;
        for branch in [Side::Ours, Side::Theirs].map(|side| self.merge.get_side_branch(side)) {
            let Some(branch) = branch.filter(|_| writes.amended.is_empty()) else { continue };
            let Some(found) = self.find_newer_deletes(branch, version, row)? else { continue };
            let deletes = found.iter().map(|(_, delete)| delete.clone()).collect_vec();
            let mut older =
                writes.list_writes().chain(writes.uncopied_updates.iter().map(|it| &it.1));
            if older.all(|write| deletes.iter().all(|it| it.1.stamp.includes(&write.stamp)))
                && !self.has_unseen_older_write(version, row, &deletes)?
                && self.can_confirm(&deletes)
            {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// Returns whether `writes` to `row` only update columns that a published migration drops unread.
    fn are_discarded(&self, row: &RowId, writes: &[VersionedWrite]) -> Result<bool> {
        let ConflictedMerge { history, branch, incoming_side, .. } = *self.merge;
        for (version, write) in writes {
            // Such an update gives the key to another row, whichever cells differ.
            if write.write.kind.is_key_update() || write.write.kind == WriteKind::Replacement {
                return Ok(false);
            }
            for part in write.write.delta.list_amendable_parts() {
                // Only a pull merges into the remote's branch, whose migrations nobody can abort.
                let Some(column) = part.filter(|_| incoming_side == Side::Ours) else {
                    return Ok(false);
                };
                if !history.is_column_discarded(branch, *version, row.table, column)? {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Returns the deletes of all the rows that `row` of `version` has become in `branch`, or `None` if
    /// one of them remains or is unknown.
    fn find_newer_deletes(
        &self,
        branch: &Branch,
        version: SchemaVersion,
        row: &RowId,
    ) -> Result<Option<RowWrites>> {
        let (history, next) = (self.merge.history, SchemaVersion(version.0 + 1));
        let Some((plan, run)) = history.find_current_run(branch, next)? else { return Ok(None) };
        let targets = plan.find_targets(history.get_nodes(), run, row)?;
        let mut deletes = RowWrites::new();
        for target in &targets {
            let (table, position) = (
                get_table(plan.schema(), target.table)?,
                self.merge.merged.get_first_position(next),
            );
            let (live, amended) =
                self.writes.list_live(next, table, &target.key, position, |_| true)?;
            let heads = find_heads(live.iter(), |write| &write.stamp);
            // A revert finds the older row through the origins, which only a listed write has.
            let is_final =
                |it: &&DecodedWrite| it.is_delete() && !it.is_former_key() && !it.is_bulk;
            if !amended.is_empty() {
                return Ok(None);
            } else if !heads.is_empty() && heads.iter().all(is_final) {
                deletes.extend(heads.into_iter().map(|it| (target.clone(), (next, it.clone()))));
            } else if let Some(later) = self.find_newer_deletes(branch, next, target)?
                && later
                    .iter()
                    .all(|(_, (_, it))| heads.iter().all(|head| it.stamp.includes(&head.stamp)))
            {
                deletes.extend(later);
            } else {
                return Ok(None);
            }
        }
        Ok((!deletes.is_empty()).then_some(deletes))
    }

    /// Returns whether the row of the `moved` conflict was deleted, and a late commit has only removed
    /// it: each row that its source still has was derived from that source for the deleting side too.
    pub(super) fn is_removed_by_both_sides(&self, conflict: &Conflict) -> Result<bool> {
        let ConflictedMerge { history, merged, .. } = *self.merge;
        let (version, Some((row, remaining @ [_, ..]))) =
            (conflict.version, conflict.rows.split_first())
        else {
            return Ok(false);
        };
        let writes = self.read_writes(version, row)?;
        let heads = writes.find_heads(|_| true);
        if heads.is_empty()
            || !heads.iter().all(|(_, it)| it.is_delete() && !it.is_former_key())
            || !writes.amended.is_empty()
            || history.get_base_row(merged, version, row)?.is_some()
        {
            return Ok(false);
        }
        for side in [Side::Ours, Side::Theirs] {
            let branch = self.merge.get_side_branch(side);
            let Some(branch) = branch.filter(|it| it.versions.contains_key(&version)) else {
                continue;
            };
            let Some(sources) = self.list_ancestors(branch, version, row)? else { continue };
            let shares_source = |other| -> Result<bool> {
                let others = self.list_ancestors(branch, version, other)?;
                Ok(others.is_some_and(|others| !others.is_disjoint(&sources)))
            };
            return remaining.iter().map(shares_source).fold_ok(true, |all, it| all && it);
        }
        Ok(false)
    }

    /// Returns the rows of older versions that the base row `row` of `branch` comes from. Returns `None`
    /// if the base lacks it, or if it is one of several identical rows.
    fn list_ancestors(
        &self,
        branch: &Branch,
        version: SchemaVersion,
        row: &RowId,
    ) -> Result<Option<BTreeSet<(SchemaVersion, RowId)>>> {
        let (history, mut ancestors) = (self.merge.history, BTreeSet::new());
        if history.get_base_row(branch, version, row)?.is_none() {
            return Ok(None);
        }
        let mut pending = vec![(version, row.clone())];
        while let Some((version, row)) = pending.pop() {
            for source in LineageView::new(history, branch).list_sources(version, &row)? {
                if source.is_one_of_identical {
                    return Ok(None);
                }
                let source = (SchemaVersion(version.0 - 1), source.row);
                pending.extend(ancestors.insert(source.clone()).then_some(source));
            }
        }
        Ok(Some(ancestors))
    }
}
