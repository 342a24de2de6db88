//! Finds the writes that only one side of a merge has.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_base::encode;
use anabranch_table::{ColumnId, Key, RowId, SchemaVersion};

use super::unrelated_updates::remove_updates_of_other_tables;
use super::{AmendedPart, ConflictedMerge, Side};
use crate::base_view::LineageView;
use crate::history::get_table;
use crate::merge::{AmendedWrite, WriteReader, WriteStatus, index_commits, list_amended_writes};
use crate::stamp::{Stamp, find_heads};
use crate::timeline::{TimelineReader, WriteFilter};
use crate::{AmendmentKind, Commit, CommitId, Entry, Origin, Result, RowDelta, WriteKind};

/// Some cells of one row.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Cells {
    pub row: RowId,
    /// `None` for all of them.
    pub columns: Option<Vec<ColumnId>>,
}

/// An insert, a delete or one cell of an update that has another status without one side.
pub(super) struct SideWrite {
    pub version: SchemaVersion,
    pub row: RowId,
    pub stamp: Stamp,
    pub delta: RowDelta,
    /// Whether its statements read one of the requested cells.
    pub is_relative: bool,
    pub kind: WriteKind,
    /// See [`crate::RowWrite::original_key`].
    pub original_key: Option<Key>,
    /// Whether the side made the write. Otherwise it amended a write that both sides have.
    pub is_own: bool,
    /// The amendment that undoes what the side did.
    pub undo: AmendmentKind,
    /// Its amendments before this resolution, if they retract it or disagree.
    pub amended: Option<AmendedWrite>,
    /// Whether the write follows an insert or a delete of the row that the resolution has undone.
    follows_undone_write: bool,
    /// Whether the other side has amended the write in the opposite way.
    pub is_disputed: bool,
}

impl SideWrite {
    pub fn encode_identity(&self) -> Vec<u8> {
        encode(&(self.stamp.position, self.version, &self.row, &self.delta))
    }

    pub fn to_part(&self) -> AmendedPart {
        let [column] = self.delta.list_amendable_parts()[..] else {
            unreachable!("the write of a side is one insert, delete or cell");
        };
        (self.version, self.stamp.id, self.row.clone(), column)
    }

    pub fn is_update(&self) -> bool {
        matches!(self.delta, RowDelta::Update(_))
    }

    /// Returns whether this is the side's live write to the former key of a key update.
    pub fn is_departure(&self) -> bool {
        self.is_own && (self.kind, self.undo) == (WriteKind::FormerKey, AmendmentKind::Retract)
    }

    /// Returns the row under [`Self::original_key`].
    pub fn get_original_row(&self) -> Option<RowId> {
        Some(RowId { table: self.row.table, key: self.original_key.clone()? })
    }

    /// Returns whether the side made the write and it is retracted, so that it has no effect to undo.
    pub fn is_own_and_retracted(&self) -> bool {
        self.is_own && self.undo == AmendmentKind::Restore
    }

    /// Returns whether the side has retracted this write, and only by commits that met it with the
    /// concurrent write `winner`. If the two conflict, those are resolutions and not reverts.
    pub fn is_defeated_by(&self, winner: &Self) -> bool {
        let mut retractions = self.amended.iter().flat_map(|it| it.list_retractions()).peekable();
        self.undo == AmendmentKind::Restore
            && !self.stamp.includes(&winner.stamp)
            && !winner.stamp.includes(&self.stamp)
            && retractions.peek().is_some()
            && retractions.all(|retraction| retraction.descends_from(&winner.stamp))
    }

    /// Returns whether `writes`, those of the side to this row, insert it before this delete. Undoing
    /// the delete then restores that row, and not the one that the other side has.
    pub fn deletes_other_row(&self, writes: &[Self]) -> bool {
        let earlier = writes.iter().filter(|it| self.stamp.descends_from(&it.stamp));
        let earlier = earlier.filter(|it| !it.is_update() && it.undo == AmendmentKind::Retract);
        let first = earlier.min_by_key(|it| it.stamp.position);
        first.is_some_and(|it| matches!(it.delta, RowDelta::Insert(_)))
    }

    /// Returns whether the side removed the row with this write or with its retraction.
    pub fn is_removal(&self) -> bool {
        matches!(
            (&self.delta, self.undo),
            (RowDelta::Delete(_), AmendmentKind::Retract)
                | (RowDelta::Insert(_), AmendmentKind::Restore)
        )
    }
}

/// Attributes writes to the sides of one merge.
#[derive(Clone)]
pub(super) struct Sides<'a> {
    merge: &'a ConflictedMerge<'a>,
    writes: WriteReader<'a>,
    /// The incoming commits without descendants, leaving out the resolving commit.
    incoming_tips: Vec<Stamp>,
    /// The resolving commit and its parts.
    resolving_ids: BTreeSet<CommitId>,
    /// The updates that count as writes of neither side, so that no choice undoes them.
    pub excluded_updates: BTreeSet<AmendedPart>,
}

impl<'a> Sides<'a> {
    /// `reader` has indexed `incoming`, the entry of `merge`.
    pub fn new(merge: &'a ConflictedMerge, reader: &'a TimelineReader, incoming: &Entry) -> Self {
        let commits = incoming.commits.iter().map(|accepted| &accepted.commit);
        let resolving = commits.clone().rfind(|it| Some(it.id()) == merge.resolving_commit);
        let parts = commits.filter(|it| {
            resolving.is_some_and(|whole| it.is_resolution_part() && it.nonce == whole.nonce)
        });
        let resolving_ids: BTreeSet<_> = parts.chain(resolving).map(Commit::id).collect();
        let stamps = incoming.list_stamped_commits().map(|(stamp, _)| stamp);
        let stamps = stamps.filter(|it| !merge.separating_commits.contains(&it.id));
        let stamps: Vec<_> = stamps.filter(|it| !resolving_ids.contains(&it.id)).collect();
        let incoming_tips = find_heads(stamps.iter(), |it| it).into_iter().cloned().collect();
        let writes = WriteReader { history: merge.history, branch: merge.merged, reader };
        Self { merge, writes, incoming_tips, resolving_ids, excluded_updates: BTreeSet::new() }
    }

    /// Calls `operation` with the sides of `merge`.
    pub fn run<T>(
        merge: &ConflictedMerge,
        operation: impl FnOnce(&Sides) -> Result<T>,
    ) -> Result<T> {
        let (mut reader, entry) =
            index_commits(merge.history, merge.branch, merge.timeline, merge.request)?;
        reader.load_recovery_grafts(&entry)?;
        operation(&Sides::new(merge, &reader, &entry))
    }

    pub fn get_reader(&self) -> &TimelineReader<'_> {
        self.writes.reader
    }

    /// Returns a position below which no commit belongs to `side` alone.
    pub fn get_first_position(&self, side: Side) -> u64 {
        let end_position = self.merge.branch.end_position;
        let prefix = self.incoming_tips.iter().map(|tip| tip.ancestors.get_prefix()).max();
        prefix.filter(|_| side != self.merge.incoming_side).unwrap_or(u64::MAX).min(end_position)
    }

    /// Returns whether `stamp` is the resolving commit or a part of it.
    pub fn is_resolving(&self, stamp: &Stamp) -> bool {
        self.resolving_ids.contains(&stamp.id)
    }

    pub fn has_commit(&self, side: Side, stamp: &Stamp) -> bool {
        !self.is_resolving(stamp) && self.find_side(stamp) != Some(side.to_opposite())
    }

    /// Returns the side that alone has the commit `stamp`.
    pub fn find_side(&self, stamp: &Stamp) -> Option<Side> {
        let incoming_side = self.merge.incoming_side;
        if stamp.position >= self.merge.branch.end_position {
            return (!self.resolving_ids.contains(&stamp.id)).then_some(incoming_side);
        }
        let is_common = self.incoming_tips.iter().any(|tip| tip.descends_from(stamp));
        (!is_common).then_some(incoming_side.to_opposite())
    }

    /// Returns the writes of `side` to `cells` of `version` and to the cells of older live versions
    /// that they were migrated from. Newer versions are first, and each is in position order.
    pub fn list_writes(
        &self,
        side: Side,
        version: SchemaVersion,
        cells: &Cells,
    ) -> Result<Vec<SideWrite>> {
        let mut writes = self.list_all_writes(side, version, cells)?;
        writes.retain(|write| !write.is_own_and_retracted());
        Ok(writes)
    }

    /// Like [`Self::list_writes`], with the writes that `side` made and that are retracted.
    pub fn list_all_writes(
        &self,
        side: Side,
        mut version: SchemaVersion,
        cells: &Cells,
    ) -> Result<Vec<SideWrite>> {
        let (mut found, mut origins, mut pending) = (Vec::new(), Vec::new(), vec![cells.clone()]);
        while version >= self.merge.branch.first_live_version && !pending.is_empty() {
            let mut sources = Vec::new();
            for cells in &pending {
                self.add_writes(side, version, cells, &mut found, &mut origins)?;
                self.add_sources(version, cells, &origins, &mut sources)?;
            }
            sources.sort();
            sources.dedup();
            (version, pending) = (SchemaVersion(version.0 - 1), sources);
        }
        if !self.excluded_updates.is_empty() {
            found.retain(|write| !self.excluded_updates.contains(&write.to_part()));
        }
        Ok(found)
    }

    /// Returns the newest version up to which the migrations keep `row` of `version` under its key.
    pub fn find_last_version(
        &self,
        mut version: SchemaVersion,
        row: &RowId,
    ) -> Result<SchemaVersion> {
        let ConflictedMerge { history, merged, .. } = *self.merge;
        while let next = SchemaVersion(version.0 + 1)
            && merged.get_run(next).is_some()
            && let plan = history.get_plan(merged, next)?
            && plan.lineage_map().is_identity(row.table)
            && plan.schema().get_table(row.table).is_some()
            && let data_flow = plan.get_data_flow()
            && !(data_flow.can_drop_rows()
                && data_flow.is_input(row.table)
                && self.may_drop_row(version, row)?)
        {
            version = next;
        }
        Ok(version)
    }

    /// Returns whether a side may have had `row` at `version` and lost it in the next migration.
    fn may_drop_row(&self, version: SchemaVersion, row: &RowId) -> Result<bool> {
        let ConflictedMerge { history, .. } = *self.merge;
        for side in [Side::Ours, Side::Theirs] {
            let Some(branch) = self.merge.get_side_branch(side) else { return Ok(true) };
            let next = SchemaVersion(version.0 + 1).max(branch.get_oldest_held_version());
            if next <= branch.get_version()
                && !matches!(self.merge.find_side_row(side, version, row)?, Some(None))
                && (history.get_schema(branch, next)?.get_table(row.table).is_none()
                    || history.get_base_row(branch, next, row)?.is_none())
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns those of [`Self::list_writes`] that decide `cells`: the newest ones that were made
    /// under one key, without the updates that precede an insert or a delete. With `spans_keys`, an
    /// insert or a delete brings along those that were made under an earlier key, and the updates of a
    /// source row that do not reach the row of `cells` are left out.
    pub fn list_decisive_writes(
        &self,
        side: Side,
        version: SchemaVersion,
        cells: &Cells,
        spans_keys: bool,
    ) -> Result<Vec<SideWrite>> {
        let mut writes = self.list_writes(side, version, cells)?;
        let Some(&SideWrite { version: mut key_version, ref row, .. }) = writes.first() else {
            return Ok(writes);
        };
        let ConflictedMerge { history, merged, .. } = *self.merge;
        while key_version.0 > 1
            && history.get_record(merged, key_version)?.lineage_map.is_identity(row.table)
        {
            key_version.0 -= 1;
        }
        if !spans_keys
            || writes.iter().all(|write| write.version < key_version || write.is_update())
        {
            writes.retain(|write| write.version >= key_version);
        }
        let replacements =
            writes.iter().filter(|write| !write.is_update() || write.follows_undone_write);
        let replacements: Vec<_> = replacements.map(|write| write.stamp.clone()).collect();
        writes.retain(|write| {
            replacements.is_empty() || replacements.iter().any(|it| write.stamp.includes(it))
        });
        // The other updates of a cell merge once the dispute is resolved, or conflict in the next round.
        // One that was retracted in favor of a disputed write would do neither.
        if cells.columns.is_some()
            && replacements.is_empty()
            && writes.iter().any(|write| write.is_disputed)
        {
            let disputed = writes.iter().filter(|it| it.is_disputed);
            let disputed = Vec::from_iter(disputed.flat_map(|it| &it.amended));
            let is_decisive = |write: &SideWrite| {
                let mut retractions = write.amended.iter().flat_map(|it| it.list_retractions());
                write.is_disputed
                    || retractions
                        .any(|commit| disputed.iter().any(|it| it.is_confirmed_by(commit)))
            };
            let mut are_decisive = Vec::from_iter(writes.iter().map(is_decisive)).into_iter();
            writes.retain(|_| are_decisive.next() == Some(true));
        }
        if spans_keys {
            remove_updates_of_other_tables(self.merge, version, cells.row.table, &mut writes)?;
        }
        Ok(writes)
    }

    /// Adds the writes of `side` at `version` alone, and the origins that either side's writes name.
    fn add_writes(
        &self,
        side: Side,
        version: SchemaVersion,
        Cells { row, columns }: &Cells,
        found: &mut Vec<SideWrite>,
        origins: &mut Vec<Origin>,
    ) -> Result<()> {
        let schema = self.merge.history.get_schema(self.merge.merged, version)?;
        let table = get_table(&schema, row.table)?;
        let first_position = self.get_first_position(self.merge.incoming_side.to_opposite());
        let amended =
            list_amended_writes(self.writes.reader, version, table, &row.key, first_position)?;
        let amended: BTreeMap<_, _> =
            amended.iter().map(|write| ((write.target.position, write.column), write)).collect();
        let positions = amended.keys().map(|(position, _)| *position);
        let filter = WriteFilter::from_position(positions.fold(first_position, u64::min));
        let is_requested = |column| columns.as_ref().is_none_or(|all| all.contains(&column));
        let is_own = |stamp: &Stamp| self.find_side(stamp) == Some(side);
        let is_merged = |stamp: &Stamp| !self.resolving_ids.contains(&stamp.id);
        for write in self.writes.select_all(version, table, &row.key, filter)? {
            for origin in write.write.observed_base.iter().flat_map(|base| &base.origins) {
                if !origins.contains(origin) {
                    origins.push(origin.clone());
                }
            }
            for (column, delta) in write.write.delta.split() {
                let amended = amended.get(&(write.stamp.position, column));
                let status = amended.map_or(WriteStatus::Live, |it| it.get_status());
                let other_status = amended.map(|it| it.get_status_in_view(|it| !is_own(it)));
                let is_made_live = match is_own(&write.stamp) {
                    true => status != WriteStatus::Retracted,
                    false => other_status == Some(WriteStatus::Retracted),
                };
                let (undo, undone_status) = match is_made_live {
                    true => (AmendmentKind::Retract, WriteStatus::Retracted),
                    false => (AmendmentKind::Restore, WriteStatus::Live),
                };
                // An earlier resolution can have left the write disputed without this side.
                let is_affected = is_own(&write.stamp) || other_status != Some(status);
                if is_affected && status != undone_status && column.is_none_or(is_requested) {
                    found.push(SideWrite {
                        version,
                        row: row.clone(),
                        stamp: write.stamp.clone(),
                        delta,
                        is_relative: write.write.relative_columns.iter().copied().any(is_requested),
                        kind: match write.write.kind {
                            WriteKind::Resolution if write.write.is_replacement() => {
                                WriteKind::Replacement
                            }
                            kind => kind,
                        },
                        original_key: write.write.original_key.clone(),
                        is_own: is_own(&write.stamp),
                        undo,
                        amended: amended
                            .map(|it| it.select_amendments(is_merged).remove_cancelled_reverts())
                            .filter(|it| it.get_status() != WriteStatus::Live),
                        follows_undone_write: false,
                        is_disputed: status == WriteStatus::Disputed && !is_own(&write.stamp),
                    });
                }
                if column.is_none()
                    && let Some(amended) =
                        amended.filter(|it| it.get_status_in_view(is_merged) != status)
                {
                    for newer in found.iter_mut().filter(|it| it.version > version) {
                        newer.follows_undone_write |= newer.stamp.includes(&amended.target);
                    }
                }
            }
        }
        Ok(())
    }

    /// Returns the newest write to `column` of `row` that both sides have, that is live for `side` and
    /// in the merge, and that can conflict again because the other side's resolution was undone.
    pub fn find_common_write(
        &self,
        side: Side,
        version: SchemaVersion,
        row: &RowId,
        column: ColumnId,
    ) -> Result<Option<RowDelta>> {
        let schema = self.merge.history.get_schema(self.merge.merged, version)?;
        let table = get_table(&schema, row.table)?;
        let cells = Cells { row: row.clone(), columns: Some(vec![column]) };
        let opposing = self.list_writes(side.to_opposite(), version, &cells)?;
        // The lineage leads to no opposing write if a migration computes the cell.
        let prefix = opposing.iter().map(|write| write.stamp.ancestors.get_prefix()).min();
        let position = prefix.unwrap_or(0).max(self.merge.merged.get_first_position(version));
        let has_seen = |stamp: &Stamp| self.has_commit(side, stamp);
        let (seen, _) = self.writes.list_live(version, table, &row.key, position, has_seen)?;
        let (live, _) = self.writes.list_live(version, table, &row.key, position, |_| true)?;
        let is_writing = |delta: &RowDelta| {
            delta.list_amendable_parts().iter().any(|part| part.is_none_or(|it| it == column))
        };
        let seen = seen.iter().filter(|it| has_seen(&it.stamp) && is_writing(&it.write.delta));
        let positions: BTreeSet<_> = seen.map(|it| it.stamp.position).collect();
        let common = live.into_iter().filter(|it| positions.contains(&it.stamp.position));
        Ok(common.map(|it| it.write.delta).rfind(is_writing))
    }

    /// Adds the cells of the previous version that either side or the merge migrated to `cells`.
    pub fn add_sources(
        &self,
        version: SchemaVersion,
        Cells { row, columns }: &Cells,
        origins: &[Origin],
        sources: &mut Vec<Cells>,
    ) -> Result<()> {
        let ConflictedMerge { history, branch, merged, incoming_branch, .. } = *self.merge;
        let branches = [merged, branch].into_iter().chain(incoming_branch);
        for branch in branches.filter(|branch| version <= branch.get_version()) {
            for source in LineageView::new(history, branch).list_sources(version, row)? {
                // A column that a migration computes in place usually depends on its old value.
                let find_source_column = |&column: &ColumnId| {
                    let copy = source.copied_columns.iter().find(|(target, _)| *target == column);
                    let same_column = (source.row.table == row.table).then_some(column);
                    copy.map(|&(_, source)| source).or(same_column)
                };
                let columns = columns.as_ref().map(|all| all.iter().filter_map(find_source_column));
                sources
                    .push(Cells { columns: columns.map(Vec::from_iter), row: source.row.clone() });
            }
        }
        if columns.is_none() {
            let origins = origins.iter().filter(|it| it.version == version && it.target == *row);
            sources.extend(origins.map(|it| Cells { row: it.source.clone(), columns: None }));
        }
        Ok(())
    }
}
