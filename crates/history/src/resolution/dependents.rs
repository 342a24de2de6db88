//! Finds the writes that were retracted only because they depended on a write that is now restored,
//! or conflicted with one that is now retracted.
//!
//! Those that both sides have are restored like any write that the losing side retracted. The others
//! must be restored too, or the result would depend on when the winning side last pulled.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use anabranch_table::{MergeRule, RowId, SchemaVersion, TableId, Value};
use itertools::izip;

use super::cascades::is_writing;
use super::choice::Choice;
use super::sides::{Cells, SideWrite};
use super::{AmendedPart, ConflictedMerge, Resolution, Side};
use crate::history::get_table;
use crate::merge::{AmendedWrite, WriteStatus, visit_entries};
use crate::stamp::Stamp;
use crate::{
    AmendmentKind, CellChange, Commit, CommitId, Conflict, ConflictKind, Entry, Result, RowDelta,
};

/// The rows of newer versions that each delete removes.
type MigratedParents = BTreeMap<AmendedPart, BTreeSet<(SchemaVersion, RowId)>>;

/// The entry boundaries and resolution parts among the commits of the losing side.
#[derive(Default)]
pub(super) struct DependencyIndex {
    entry_positions: BTreeSet<u64>,
    /// The entries that were copied from other branches, in position order.
    headers: Vec<Stamp>,
    part_positions: BTreeSet<u64>,
    /// The commit and the table of each write that has been retracted.
    retracted_tables: BTreeSet<(CommitId, TableId)>,
    /// The rows of the listed retractions after the first version.
    retracted_rows: BTreeSet<(SchemaVersion, RowId)>,
    /// The result of [`Choice::index_migrated_parents`].
    migrated_parents: OnceLock<MigratedParents>,
    /// The result of [`Choice::find_pulled_end_position`].
    pulled_end_position: OnceLock<u64>,
}

impl DependencyIndex {
    /// No commit below `side_position` belongs to the losing side alone.
    pub fn new(merge: &ConflictedMerge, incoming: &Entry, side_position: u64) -> Result<Self> {
        let mut index = Self::default();
        visit_entries(merge.history.get_nodes(), merge.branch, side_position, |entry| {
            index.add_entry(entry)
        })?;
        index.add_entry(incoming);
        index.headers.sort_by_key(|header| header.position);
        Ok(index)
    }

    fn add_entry(&mut self, entry: &Entry) {
        self.entry_positions.insert(entry.first_position);
        for (stamp, commit) in entry.list_stamped_commits() {
            for amendment in commit.amendments.iter().filter(|it| it.kind == AmendmentKind::Retract)
            {
                let tables = amendment.writes.tables.iter();
                self.retracted_tables.extend(tables.map(|(table, _)| (amendment.target, *table)));
                let (version, writes) =
                    (amendment.writes.version, amendment.writes.list_row_writes());
                self.retracted_rows
                    .extend(writes.take_while(|_| version.0 > 1).map(|(row, _)| (version, row)));
            }
            if commit.is_resolution_part() {
                self.part_positions.insert(stamp.position);
            } else if commit.is_header() {
                self.headers.push(stamp);
            }
        }
    }

    /// Returns whether `write` is retracted only because `cause` is. An update can be a cause only
    /// through a migration, by moving the row.
    pub fn is_dependent(&self, write: &SideWrite, cause: &SideWrite) -> bool {
        let (Some(amended), Some(amended_cause)) = (&write.amended, &cause.amended) else {
            return false;
        };
        let is_consequence = |retraction: &Stamp| {
            let is_earlier = |it: &Stamp| {
                retraction.descends_from(it) && !self.part_positions.contains(&it.position)
            };
            let was_retracted =
                |it: &AmendedWrite| it.get_status_in_view(is_earlier) == WriteStatus::Retracted;
            amended_cause.get_status_in_view(|it| retraction.includes(it)) == WriteStatus::Retracted
                && !was_retracted(amended)
                // Otherwise its author chose `theirs` before pushing it, so it counts as never made.
                && (!was_retracted(amended_cause) || self.is_pushed_before(&write.stamp, retraction))
        };
        (!cause.is_update() || cause.version < write.version)
            && write.stamp.descends_from(&cause.stamp)
            && amended.list_retractions().into_iter().all(is_consequence)
    }

    /// Returns whether `write` is retracted only because it lost to `mover`, an older write that gave
    /// its row another key. Both cannot be live in one state, so no revert can have met them.
    pub fn has_lost_to(&self, write: &SideWrite, mover: &SideWrite) -> bool {
        let Some(amended) = &write.amended else { return false };
        let is_consequence = |retraction: &Stamp| {
            let is_earlier = |it: &Stamp| {
                retraction.descends_from(it) && !self.part_positions.contains(&it.position)
            };
            retraction.descends_from(&mover.stamp)
                && amended.get_status_in_view(is_earlier) != WriteStatus::Retracted
                // Otherwise its author chose `theirs` before pushing it, so it counts as never made.
                && self.is_pushed_before(&write.stamp, retraction)
        };
        mover.version < write.version
            && !write.stamp.includes(&mover.stamp)
            && amended.list_retractions().into_iter().all(is_consequence)
    }

    /// Returns whether `update` is retracted only because it conflicted with one of the `deletes` of its row.
    fn has_lost_to_delete(&self, update: &SideWrite, deletes: &[&SideWrite]) -> bool {
        let Some(amended) = &update.amended else { return false };
        let is_consequence = |retraction: &Stamp| {
            let is_earlier = |it: &Stamp| {
                retraction.descends_from(it) && !self.part_positions.contains(&it.position)
            };
            amended.get_status_in_view(is_earlier) != WriteStatus::Retracted
                // An update that one delete supersedes conflicts with no other.
                && !deletes.iter().any(|it| it.stamp.includes(&update.stamp) && is_earlier(&it.stamp))
        };
        deletes.iter().any(|delete| update.is_defeated_by(delete))
            && amended.list_retractions().into_iter().all(is_consequence)
    }

    /// Returns whether some log entry has `commit` without `retraction`.
    fn is_pushed_before(&self, commit: &Stamp, retraction: &Stamp) -> bool {
        let start = self.headers.partition_point(|it| it.position < commit.position);
        let first = self.headers[start..].iter().find(|it| it.descends_from(commit));
        first.is_some_and(|header| !header.descends_from(retraction))
            || self
                .entry_positions
                .range(commit.position + 1..=retraction.position)
                .next()
                .is_some()
    }
}

impl Choice<'_> {
    fn get_dependency_index(&self) -> Result<&DependencyIndex> {
        if let Some(index) = self.dependency_index.get() {
            return Ok(index);
        }
        let position = self.sides.get_first_position(self.winner.to_opposite());
        let index = DependencyIndex::new(self.merge, self.incoming, position)?;
        Ok(self.dependency_index.get_or_init(|| index))
    }

    /// Returns the loser's writes to `cells` of `version`, with the retracted ones that the winner has
    /// pulled since its last commit. None of the winner's commits descends from those.
    pub fn list_losing_and_pulled_writes(
        &self,
        version: SchemaVersion,
        cells: &Cells,
    ) -> Result<Vec<SideWrite>> {
        let mut writes = self.sides.list_all_writes(self.winner.to_opposite(), version, cells)?;
        if !writes.iter().any(SideWrite::is_own_and_retracted) {
            return Ok(writes);
        }
        let cached = &self.get_dependency_index()?.pulled_end_position;
        let end_position =
            cached.get().copied().map_or_else(|| self.find_pulled_end_position(), Ok)?;
        let is_pulled = |stamp: &Stamp| stamp.position < *cached.get_or_init(|| end_position);
        for write in
            writes.iter_mut().filter(|it| it.is_own_and_retracted() && is_pulled(&it.stamp))
        {
            let status = write.amended.as_ref().map(|it| it.get_status_in_view(is_pulled));
            write.is_own = status != Some(WriteStatus::Live);
        }
        writes.retain(|write| !write.is_own_and_retracted());
        Ok(writes)
    }

    /// Returns the end position of the entries that an incoming winner's log shares with the loser's.
    fn find_pulled_end_position(&self) -> Result<u64> {
        let ConflictedMerge { history, branch, incoming_branch, incoming_side, .. } = *self.merge;
        let is_pull = (self.winner, incoming_side) == (Side::Ours, Side::Ours);
        let Some(winning) = incoming_branch.filter(|_| is_pull) else { return Ok(0) };
        let side_position = self.sides.get_first_position(Side::Theirs);
        for index in (1..=winning.tip.index.min(branch.tip.index)).rev() {
            if let Some((entry, position)) = branch.find_entry_end(history.get_nodes(), index)?
                && (position <= side_position
                    || winning.contains_entry(history.get_nodes(), &entry)?)
            {
                return Ok(position);
            }
        }
        Ok(0)
    }

    /// Returns the rows that migrations have made of the row of `delete`, as far as the winner has children
    /// of them with retracted writes.
    pub fn list_migrated_parents(
        &self,
        delete: &SideWrite,
    ) -> Result<BTreeSet<(SchemaVersion, RowId)>> {
        let index = self.get_dependency_index()?;
        let parents = match index.migrated_parents.get() {
            Some(parents) => parents,
            None => {
                let parents = self.index_migrated_parents(index)?;
                index.migrated_parents.get_or_init(|| parents)
            }
        };
        Ok(parents.get(&delete.to_part()).cloned().unwrap_or_default())
    }

    /// The merged rows have no targets of a deleted row, so this follows the winner's lineage backward.
    fn index_migrated_parents(&self, index: &DependencyIndex) -> Result<MigratedParents> {
        let (nodes, mut parents) = (self.merge.history.get_nodes(), BTreeSet::new());
        let is_held = |version| self.merge.merged.get_state(version).is_ok();
        for (version, row) in index.retracted_rows.iter().filter(|it| is_held(it.0)) {
            let rows = self.find_side_rows(self.winner, *version)?;
            let Some(rows) = rows.filter(|it| it.schema.version == *version) else { continue };
            let Some(child) = rows.get_row(nodes, row.table, &row.key)? else { continue };
            let table = get_table(&rows.schema, row.table)?;
            for key in &table.foreign_keys {
                let values = Vec::from_iter(
                    table.get_column_indexes(&key.columns).map(|it| child[it].clone()),
                );
                let parent_table = get_table(&rows.schema, key.parent_table)?;
                if !values.iter().any(Value::is_null) {
                    let keys =
                        rows.find_keys(nodes, parent_table, &key.parent_columns, &values, 1)?;
                    parents.extend(
                        keys.into_iter()
                            .map(|key| (*version, RowId { table: parent_table.id, key })),
                    );
                }
            }
        }
        let mut migrated = MigratedParents::new();
        for (version, row) in parents {
            let cells = Cells { row, columns: None };
            let writes = self.sides.list_writes(self.winner.to_opposite(), version, &cells)?;
            for delete in writes.iter().filter(|it| it.version < version && it.is_removal()) {
                let last_version = self.sides.find_last_version(version, &cells.row)?;
                migrated
                    .entry(delete.to_part())
                    .or_default()
                    .insert((last_version, cells.row.clone()));
            }
        }
        Ok(migrated)
    }

    /// Returns the updates of the cells of `conflict` that the loser has restored with their row, and that
    /// the winner has reverted. The winner has not decided against the row's return.
    pub fn list_reverted_updates(&self, conflict: &Conflict) -> Result<Vec<SideWrite>> {
        let mut updates = Vec::new();
        for cells in self.list_cells(conflict)? {
            for write in self.sides.list_writes(self.winner.to_opposite(), self.version, &cells)? {
                if write.is_disputed
                    && write.is_update()
                    && write.undo == AmendmentKind::Retract
                    && self.is_retracted_twice(&write)?
                {
                    updates.push(write);
                }
            }
        }
        Ok(updates)
    }

    /// Returns whether `write` was reverted after a resolution had retracted it.
    pub fn is_retracted_twice(&self, write: &SideWrite) -> Result<bool> {
        let Some(amended) = &write.amended else { return Ok(false) };
        let part_positions = &self.get_dependency_index()?.part_positions;
        Ok(amended.list_retractions().into_iter().any(|retraction| {
            let is_earlier =
                |it: &Stamp| retraction.descends_from(it) && !part_positions.contains(&it.position);
            amended.get_status_in_view(is_earlier) == WriteStatus::Retracted
        }))
    }

    /// Returns whether `write` cannot be restored alone: it is a part of a key update, or may be the
    /// foreign key action of a write that the loser has retracted.
    pub fn needs_retracted_write(&self, write: &SideWrite) -> Result<bool> {
        let (version, id, row, column) = write.to_part();
        let schema = self.merge.history.get_schema(self.merge.merged, version)?;
        let retracted_tables = &self.get_dependency_index()?.retracted_tables;
        Ok(write.kind.is_key_update()
            || get_table(&schema, row.table)?.foreign_keys.iter().any(|key| {
                column.is_some_and(|it| key.columns.contains(&it))
                    && (is_writing(key.on_delete) || is_writing(key.on_update))
                    && retracted_tables.contains(&(id, key.parent_table))
            }))
    }

    /// Returns the winner's updates that the loser's resolutions retracted in favor of a delete which
    /// `undone` or the winner retracts. They cause no conflict, so no later round would restore them.
    pub fn list_defeated_updates(
        &self,
        conflicts: &[Conflict],
        undone: &[SideWrite],
    ) -> Result<Vec<SideWrite>> {
        let deletes =
            undone.iter().filter(|it| it.undo == AmendmentKind::Retract && it.is_removal());
        let disputed =
            undone.iter().filter(|it| it.undo == AmendmentKind::Restore && it.is_disputed);
        let parts = BTreeSet::from_iter(deletes.clone().map(SideWrite::to_part));
        // A migration can have given the deleted row another key.
        let named =
            conflicts.iter().filter(|it| it.kind == ConflictKind::Existence && !parts.is_empty());
        let named = BTreeSet::from_iter(named.map(|it| &it.rows[0]));
        let mut rows = BTreeSet::from_iter(named.iter().map(|&row| (self.version, row)));
        rows.extend(deletes.chain(disputed).map(|it| (it.version, &it.row)));
        let mut defeated = Vec::new();
        for (version, row) in rows {
            let version = self.sides.find_last_version(version, row)?;
            let cells = Cells { row: row.clone(), columns: None };
            let writes = self.list_losing_and_pulled_writes(version, &cells)?.into_iter();
            let (updates, others): (Vec<_>, Vec<_>) =
                writes.partition(|it| it.is_update() && it.undo == AmendmentKind::Restore);
            let removals = others.iter().filter(|it| it.is_removal());
            let removals = Vec::from_iter(removals);
            if updates.is_empty()
                || removals.iter().any(|it| it.deletes_other_row(&others))
                || !removals.iter().all(|it| parts.contains(&it.to_part()))
            {
                continue;
            }
            let index = self.get_dependency_index()?;
            let winning = self.sides.list_writes(self.winner, version, &cells)?;
            let precedes_removals = |write: &&SideWrite| {
                write.is_update() && !removals.iter().any(|it| write.stamp.includes(&it.stamp))
            };
            let (retracted, mut kept): (Vec<_>, Vec<_>) = winning.iter().partition(|it| {
                matches!((&it.delta, it.undo), (RowDelta::Delete(_), AmendmentKind::Restore))
            });
            kept.extend(others.iter().filter(precedes_removals));
            let deletes = Vec::from_iter(removals.iter().copied().chain(retracted));
            for update in updates {
                let can_win = named.contains(row);
                if index.has_lost_to_delete(&update, &deletes)
                    && !self.needs_retracted_write(&update)?
                    && (can_win || !self.has_conflicting_write(&update, &kept)?)
                {
                    defeated.push(update);
                }
            }
        }
        Ok(defeated)
    }

    /// Returns the winner's writes that a resolution of the loser has retracted, if `undone` retracts the
    /// last of the writes that it confirmed, apart from the winners of other cell conflicts.
    /// The opposite resolution confirms nothing if its commits
    /// were private at that time, and then those retractions cause no conflict of their own.
    pub fn list_overruled_retractions(
        &self,
        resolution: &Resolution,
        undone: &[SideWrite],
    ) -> Result<Vec<SideWrite>> {
        let disputed =
            undone.iter().filter(|it| it.undo == AmendmentKind::Retract && it.is_disputed);
        let retractions = disputed.flat_map(|it| &it.amended).flat_map(|it| it.list_retractions());
        let winning_ids = BTreeSet::from_iter(retractions.map(|stamp| stamp.id));
        if winning_ids.is_empty() {
            return Ok(Vec::new());
        }
        let mut confirming = Vec::new();
        let mut add_entry = |entry: &Entry| {
            let commits = entry.commits.iter().map(|accepted| &accepted.commit);
            let is_confirming =
                |it: &&Commit| it.amendments.iter().any(|it| it.kind == AmendmentKind::Confirm);
            confirming.extend(commits.filter(is_confirming).cloned());
        };
        let position = self.sides.get_first_position(self.merge.incoming_side.to_opposite());
        visit_entries(self.merge.history.get_nodes(), self.merge.branch, position, &mut add_entry)?;
        add_entry(self.incoming);
        if confirming.iter().any(|commit| winning_ids.contains(&commit.id())) {
            return Ok(Vec::new());
        }
        let parts = BTreeSet::from_iter(undone.iter().map(SideWrite::to_part));
        let mut retracted = BTreeSet::new();
        for commit in confirming {
            let confirmed = self.list_amended_parts(&commit, AmendmentKind::Confirm)?;
            let was_retracted =
                |part| matches!(resolution.amendments.get(part), Some((AmendmentKind::Retract, _)));
            if !confirmed.iter().any(|part| parts.contains(part)) {
                continue;
            }
            // A confirmation that stands has decided a cell conflict if the commit retracts another update of its cell.
            let standing = confirmed.iter().filter(|&it| !parts.contains(it) && !was_retracted(it));
            let standing = BTreeSet::from_iter(standing.map(|(_, _, row, column)| (row, *column)));
            let (defeated, others): (Vec<_>, Vec<_>) =
                (self.list_amended_parts(&commit, AmendmentKind::Retract)?.into_iter()).partition(
                    |(_, _, row, column)| column.is_some() && standing.contains(&(row, *column)),
                );
            if standing == defeated.iter().map(|(_, _, row, column)| (row, *column)).collect() {
                retracted.extend(others);
            }
        }
        retracted.retain(|part| !parts.contains(part));
        let mut writes = Vec::new();
        for (version, row) in BTreeSet::from_iter(retracted.iter().map(|it| (it.0, &it.2))) {
            let cells = Cells { row: row.clone(), columns: None };
            writes.extend(self.sides.list_writes(self.winner.to_opposite(), version, &cells)?);
        }
        writes.retain(|it| it.undo == AmendmentKind::Restore && retracted.remove(&it.to_part()));
        Ok(writes)
    }

    /// Returns the writes at live versions that the amendments of `kind` in `commit` name.
    fn list_amended_parts(&self, commit: &Commit, kind: AmendmentKind) -> Result<Vec<AmendedPart>> {
        let (ConflictedMerge { history, branch, merged, .. }, mut parts) =
            (*self.merge, Vec::new());
        for amendment in commit.amendments.iter().filter(|it| it.kind == kind) {
            let version = amendment.writes.version;
            if !(branch.first_live_version..=merged.get_version()).contains(&version) {
                continue;
            }
            let schema = history.get_schema(merged, version)?;
            for &(table, ref writes) in &amendment.writes.tables {
                for delta in writes.list_deltas(history.get_nodes(), get_table(&schema, table)?) {
                    let (key, delta) = delta?;
                    let columns = delta.list_amendable_parts().into_iter();
                    let row = RowId { table, key };
                    parts.extend(columns.map(|it| (version, amendment.target, row.clone(), it)));
                }
            }
        }
        Ok(parts)
    }

    /// Returns how the loser's older writes change each `MERGE SUM` cell of the base of the winner's `row`.
    /// A migration can scale an increment, or compute the cell from other rows.
    fn list_migrated_increments(&self, row: &RowId) -> Result<Vec<CellChange>> {
        let ConflictedMerge { history, branch, merged, .. } = *self.merge;
        let cells = Cells { row: row.clone(), columns: None };
        let winning = self.sides.list_writes(self.winner, self.version, &cells)?;
        let (Some(before), Some(after), true) = (
            history.get_base_row(branch, self.version, row)?,
            history.get_base_row(merged, self.version, row)?,
            winning.iter().all(|write| write.is_update() || write.version < self.version),
        ) else {
            return Ok(Vec::new());
        };
        let cells = izip!(&get_table(&self.merged_rows.schema, row.table)?.columns, before, after);
        let counters = cells.filter(|(column, ..)| column.merge_rule == Some(MergeRule::Sum));
        Ok(counters
            .map(|(it, before, after)| CellChange { column: it.id, before, after })
            .collect())
    }

    /// Returns whether `update` would not merge with `writes`, which are to the same row.
    fn has_conflicting_write(&self, update: &SideWrite, writes: &[&SideWrite]) -> Result<bool> {
        let (version, _, row, column) = update.to_part();
        let schema = self.merge.history.get_schema(self.merge.merged, version)?;
        let table = get_table(&schema, row.table)?;
        let has_rule = column.and_then(|id| table.get_column(id)?.merge_rule).is_some();
        let mut unseen = writes.iter().filter(|it| !update.stamp.includes(&it.stamp));
        Ok(unseen.any(|it| !it.is_update() || (!has_rule && it.to_part().3 == column)))
    }
}

impl Resolution {
    /// Returns the updates that take effect on each row of `conflicts` because [`Self::keep_written_rows`]
    /// has undone its delete. The rows of `merge` lack them.
    pub fn list_revealed_updates(
        &self,
        merge: &ConflictedMerge,
        conflicts: &[Conflict],
    ) -> Result<BTreeMap<RowId, Vec<CellChange>>> {
        let mut revealed = BTreeMap::<_, Vec<_>>::new();
        let Some(first) = conflicts.first() else { return Ok(revealed) };
        Choice::run(merge, first.version, merge.incoming_side.to_opposite(), |choice| {
            for row in conflicts.iter().map(|conflict| &conflict.rows[0]) {
                let cells = Cells { row: row.clone(), columns: None };
                let migrated = choice.list_migrated_increments(row)?;
                for write in
                    choice.sides.list_all_writes(merge.incoming_side, first.version, &cells)?
                {
                    let amendment = self.amendments.get(&write.to_part());
                    let is_undone = amendment.is_some_and(|(kind, _)| *kind == write.undo);
                    let is_migrated = write.version < first.version
                        && migrated.iter().any(|it| write.to_part().3 == Some(it.column));
                    let delta = match (write.is_own_and_retracted(), is_undone, write.undo) {
                        (false, false, _) if is_migrated => continue,
                        (false, true, AmendmentKind::Retract) if is_migrated => {
                            write.delta.invert()
                        }
                        (false, true, _) if is_migrated => write.delta,
                        (true, true, _) | (false, false, AmendmentKind::Retract) => write.delta,
                        (false, false, _) => write.delta.invert(),
                        _ => continue,
                    };
                    if let (RowDelta::Update(cells), true) = (delta, write.row.table == row.table) {
                        revealed.entry(row.clone()).or_default().extend(cells);
                    }
                }
                revealed.entry(row.clone()).or_default().extend(migrated);
            }
            Ok(revealed)
        })
    }
}
