//! Restores: the amendments after which exactly the remaining commits decide a key or a cell.

use std::collections::{BTreeMap, HashSet};

use anabranch_table::{Column, RowId, TableSchema, Value};
use bytes::Bytes;
use itertools::{Itertools, izip};
use serde::{Deserialize, Serialize};

use super::sides::Sides;
use super::{Resolution, Side, WriteReport};
use crate::merge::{AmendedWrite, DecodedWrite, TargetHistory, WriteStatus};
use crate::operation::{AUTOMATIC_OPERATION_FLAG, is_automatic_operation};
use crate::stamp::{Stamp, find_heads};
use crate::{
    Amendment, AmendmentKind, Changeset, CommitId, HistoryError, InsertedChild, Result, RowDelta,
    RowWrite, WriteId, WriteKind, WriteMetadata, WriteTarget,
};

/// A choice does not restore a discarded update that this many standing ones supersede. Otherwise two
/// clones that keep overruling each other would each restore all of their earlier updates every time.
pub(super) const MAX_RESTORED_CHAIN_LENGTH: usize = 8;

/// The decision on one key or cell.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Restore {
    /// The side that has lost the last choice.
    pub loser: Option<Side>,
    /// The commits whose write or amendment of the target has lost, in order.
    pub discarded_commits: Vec<CommitId>,
    /// The operation of the amendments, if it has further targets.
    pub operation_index: Option<u32>,
    pub writes: Vec<RestoredWrite>,
}

/// The amendment of one write to the target of a [`Restore`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct RestoredWrite {
    commit: CommitId,
    amendment: AmendmentKind,
    /// Whether the write was in effect on only one side. Otherwise its amendment is repeated.
    is_contested: bool,
    delta: RowDelta,
    /// For an update that is a write to the key, its kind and [`WriteMetadata::inserted_row`].
    key_reuse: Option<Box<(WriteKind, Option<Bytes>)>>,
    /// The children that stay lost although this delete is retracted.
    inserted_children: Vec<InsertedChild>,
}

impl RestoredWrite {
    pub fn new(write: &DecodedWrite, target: &WriteTarget, amendment: AmendmentKind) -> Self {
        let delta = match target.column.and_then(|column| write.find_cell_change(column)) {
            Some(cell) => RowDelta::Update(vec![cell.clone()]),
            None => write.write.delta.clone(),
        };
        let is_reusing_key = target.column.is_none() && matches!(delta, RowDelta::Update(_));
        let inserted_row = write.write.get_inserted_bytes();
        let key_reuse = is_reusing_key.then(|| Box::new((write.write.kind, inserted_row.cloned())));
        let metadata = write.write.metadata.iter().filter(|_| amendment == AmendmentKind::Retract);
        let inserted_children = metadata.flat_map(|it| it.inserted_children.clone()).collect();
        let commit = write.stamp.id;
        Self { commit, amendment, is_contested: true, delta, key_reuse, inserted_children }
    }
}

impl Restore {
    pub fn is_discarded(&self, stamp: &Stamp) -> bool {
        self.discarded_commits.binary_search(&stamp.id).is_ok()
    }

    /// Returns whether no user has chosen this restore.
    pub fn is_automatic(&self) -> bool {
        self.operation_index.is_some_and(is_automatic_operation)
    }

    /// Adds `retraction`, and returns true, unless this restore retracts that write anyway.
    pub fn add_retraction(&mut self, retraction: &RestoredWrite) -> bool {
        let earlier = self.writes.extract_if(.., |it| it.commit == retraction.commit).last();
        self.writes.push(retraction.clone());
        earlier.is_none_or(|it| it.amendment != AmendmentKind::Retract)
    }

    pub fn add_to_report(&self, target: &WriteTarget, report: &mut WriteReport) {
        for write in self.writes.iter().filter(|write| write.is_contested && !self.is_automatic()) {
            let ids = match write.amendment {
                AmendmentKind::Retract => &mut report.discarded,
                AmendmentKind::Restore | AmendmentKind::Confirm => &mut report.kept,
            };
            ids.push(WriteId { commit: write.commit, target: target.clone() });
            for (row, column) in write.inserted_children.iter().cloned() {
                let target = WriteTarget { version: target.version, row, column };
                ids.push(WriteId { commit: write.commit, target });
            }
        }
    }

    /// Adds `commits` to [`Self::discarded_commits`], and derives [`Self::writes`] from those.
    fn discard_commits(
        &mut self,
        sides: &Sides,
        target: &WriteTarget,
        commits: Vec<CommitId>,
    ) -> Result<()> {
        self.discarded_commits.extend(commits);
        self.discarded_commits.sort_unstable();
        self.discarded_commits.dedup();
        let history = sides.read_target(target)?;
        let schema = sides.merge.history.get_schema(sides.merge.merged, target.version)?;
        let table = schema.require_table(target.row.table)?;
        let has_content_key = table.content_key.is_some();
        let is_merged = |stamp: &Stamp| !sides.is_resolving(stamp);
        let remains = |stamp: &Stamp| is_merged(stamp) && !self.is_discarded(stamp);
        let count_sides = |write| {
            let has_write = |side| history.is_effective(write, |it| sides.has_commit(side, it));
            usize::from(has_write(Side::Ours)) + usize::from(has_write(Side::Theirs))
        };
        // An update that neither side has in effect does not return with the loss of its retraction. An
        // insert does, because that retraction has moved it to another content key.
        let may_stand = |write| target.column.is_none() || count_sides(write) > 0;
        let stands = |write| history.is_effective(write, remains) && may_stand(write);
        let mut newest = Vec::new();
        if self.operation_index.is_none() && is_independent_cell(sides, table, target, &history)? {
            let standing =
                history.list_writes().rev().filter(|it| is_merged(&it.stamp) && stands(it));
            newest.extend(standing.take(MAX_RESTORED_CHAIN_LENGTH));
        }
        // Other clones may be building on a write that the remote has in effect.
        let stays_discarded = |write: &DecodedWrite| {
            newest.len() == MAX_RESTORED_CHAIN_LENGTH
                && !history.is_effective(write, |it| sides.has_commit(Side::Theirs, it))
                && newest.iter().all(|it| it.stamp.descends_from(&write.stamp))
        };
        let (mut writes, mut kept) = (Vec::new(), Vec::new());
        for write in history.list_writes().filter(|write| is_merged(&write.stamp)) {
            let (amended, is_contested) = (history.find_amended(write), count_sides(write) == 1);
            let status = amended.map_or(WriteStatus::Live, |it| it.get_status_in_view(is_merged));
            match (stands(write), status) {
                // If both sides have moved an insert, one retraction must supersede theirs.
                (false, WriteStatus::Retracted) if !is_contested => {
                    let mut amendments = amended.into_iter().flat_map(|it| it.get_amendments());
                    if target.column.is_none() && amendments.any(|it| self.is_discarded(&it.0)) {
                        let retraction = RestoredWrite::new(write, target, AmendmentKind::Retract);
                        let is_contested = has_content_key
                            && self.is_discarded(&write.stamp)
                            && !write.is_delete();
                        writes.push(RestoredWrite { is_contested, ..retraction });
                    }
                }
                (false, _) => {
                    // A row is not discarded while the copy that the winner has made of it stands.
                    let mut instances = Vec::new();
                    if has_content_key && amended.is_some() && write.is_plain_insert() {
                        instances = sides.writes.list_instances(target.version, table, write)?;
                    }
                    let is_contested = !instances.iter().any(|it| {
                        let side = sides.find_side(&it.write.stamp);
                        it.key != *target
                            && side.is_some()
                            && side != self.loser
                            && it.is_effective()
                    });
                    let retraction = RestoredWrite::new(write, target, AmendmentKind::Retract);
                    writes.push(RestoredWrite { is_contested, ..retraction })
                }
                (true, WriteStatus::Live) => kept.extend(is_contested.then_some(write)),
                (true, WriteStatus::Retracted) if stays_discarded(write) => {}
                (true, _) => writes.push(RestoredWrite::new(write, target, AmendmentKind::Restore)),
            }
        }
        // The commit of a write that is not an increment had all earlier writes in effect.
        if !history.is_sum() {
            kept = find_heads(kept.into_iter(), |write| &write.stamp);
        }
        writes.extend(kept.iter().map(|it| RestoredWrite::new(it, target, AmendmentKind::Confirm)));
        if writes.is_empty() {
            // The resolving commit must be a head of the target, to meet a concurrent amendment.
            let amendments = history.list_writes().flat_map(|write| {
                let amended = history.find_amended(write).into_iter();
                amended.flat_map(|it| it.get_amendments()).map(move |it| (write, it))
            });
            let newest = amendments.filter(|it| remains(&it.1.0)).max_by_key(|it| it.1.0.position);
            writes.extend(newest.map(|(write, _)| {
                let kind =
                    if stands(write) { AmendmentKind::Confirm } else { AmendmentKind::Retract };
                RestoredWrite { is_contested: false, ..RestoredWrite::new(write, target, kind) }
            }));
        }
        self.writes = writes;
        Ok(())
    }
}

/// What a choice discards from one key or cell.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Discard {
    pub target: WriteTarget,
    /// In a `MERGE SUM` cell, the only commit that loses. Without it, all of the losing side's do.
    pub commit: Option<CommitId>,
    /// If the conflict follows from a discarded write, its position. The earlier writes may then stand.
    pub first_position: u64,
}

impl From<WriteTarget> for Discard {
    fn from(target: WriteTarget) -> Self {
        Self { target, commit: None, first_position: 0 }
    }
}

/// Writes that cannot be discarded separately.
#[derive(Default)]
pub(super) struct DiscardedOperation {
    /// The losing commits of each target.
    pub targets: BTreeMap<WriteTarget, Vec<CommitId>>,
    /// Whether a commit has recorded no operations, a key change has also edited its row, or another
    /// commit has written one of the further keys.
    pub has_unrelated_writes: bool,
}

impl Resolution {
    /// Returns the commits of `loser` whose writes or amendments of `target` have not lost yet, oldest
    /// first. `history` is that of `target`.
    pub(super) fn list_losing<'h>(
        &self,
        sides: &Sides,
        loser: Side,
        target: &WriteTarget,
        history: &'h TargetHistory,
    ) -> Vec<&'h Stamp> {
        let mut stamps = sides.list_exclusive(loser, history);
        if let Some(restore) = self.restores.get(target) {
            stamps.retain(|stamp| !restore.is_discarded(stamp));
        }
        stamps
    }

    /// Returns whether `target` has writes of `loser` that can still be discarded.
    pub(super) fn has_losing(
        &self,
        sides: &Sides,
        loser: Side,
        target: &WriteTarget,
    ) -> Result<bool> {
        Ok(sides.is_amendable(target.version)
            && !self.list_losing(sides, loser, target, &sides.read_target(target)?).is_empty())
    }

    /// Returns the writes of `loser` to `first` with the rest of their operations, and its later writes to
    /// those further targets. Its earlier ones stand, unless the winner has written that target or a side has changed a status in it.
    pub(super) fn collect_operation(
        &self,
        sides: &Sides,
        loser: Side,
        Discard { target: first, first_position, .. }: &Discard,
    ) -> Result<DiscardedOperation> {
        let mut result = DiscardedOperation::default();
        // Each target comes with the commit whose operation has led to it.
        let mut pending = vec![(first.clone(), None::<Stamp>)];
        let (mut visited, mut collected, mut first_commits) =
            (HashSet::new(), HashSet::new(), HashSet::new());
        while let Some((target, cause)) = pending.pop() {
            let history = sides.read_target(&target)?;
            let mut losing = self.list_losing(sides, loser, &target, &history);
            let keeps_status = |write: &AmendedWrite| {
                let status = write.get_status_in_view(|it| {
                    sides.find_side(it).is_none() && !sides.is_resolving(it)
                });
                let mut own =
                    write.get_amendments().iter().filter(|it| sides.find_side(&it.0).is_some());
                own.all(|it| (it.1 == AmendmentKind::Retract) == (status == WriteStatus::Retracted))
            };
            let is_later = |stamp: &&Stamp| match &cause {
                Some(cause) => stamp.includes(cause),
                None => stamp.position >= *first_position,
            };
            if (cause.is_some() || losing.iter().any(is_later))
                && history.list_amended().all(keeps_status)
                && sides.list_exclusive(loser.to_opposite(), &history).is_empty()
            {
                losing.retain(is_later);
            }
            losing.retain(|stamp| collected.insert((target.clone(), stamp.id)));
            let has_lost = |stamp: &Stamp| {
                losing.binary_search_by_key(&stamp.position, |it| it.position).is_ok()
            };
            let is_single = |write: &&DecodedWrite| {
                let metadata = write.write.metadata.as_ref();
                metadata.is_some_and(|it| it.get_operation_index(target.column).is_none())
            };
            let singles = history.list_writes().filter(is_single);
            let singles: HashSet<_> = singles.map(|write| write.stamp.position).collect();
            // A resolution of format version 3 does not tell which of its amendments belong together,
            // but the commits of the amended writes do.
            let amended = history.list_amended().flat_map(|write| {
                let amendments = write.get_amendments().iter();
                let lost =
                    amendments.filter(|it| it.1 != AmendmentKind::Confirm && has_lost(&it.0));
                lost.map(|(cause, _)| (&write.target, cause))
            });
            let stamps = losing.iter().map(|&stamp| (stamp, stamp)).chain(amended).collect_vec();
            // A choice between an insert and its moved copy loses whole, or the row would have neither.
            let schema = sides.merge.history.get_schema(sides.merge.merged, target.version)?;
            let table = schema.require_table(target.row.table)?;
            for insert in history.list_writes().filter(|_| table.content_key.is_some()) {
                let mut amendments =
                    history.find_amended(insert).into_iter().flat_map(|it| it.get_amendments());
                if let Some((cause, _)) =
                    amendments.find(|it| it.1 == AmendmentKind::Restore && has_lost(&it.0))
                    && insert.is_plain_insert()
                {
                    let instances = sides.writes.list_instances(target.version, table, insert)?;
                    let retracted = instances.into_iter().filter(|it| {
                        it.get_amended().is_some_and(|it| it.list_commits().contains(cause))
                    });
                    pending.extend(retracted.map(|it| (it.key, Some(cause.clone()))));
                }
            }
            if target == *first {
                first_commits.extend(stamps.iter().map(|(stamp, _)| stamp.id));
            }
            let keys =
                history.list_effective(|it| target.column.is_none() && !sides.is_resolving(it));
            for write in keys.into_iter().filter(|it| has_lost(&it.stamp)) {
                result.has_unrelated_writes |= !first_commits.contains(&write.stamp.id)
                    || has_edited_cells(sides, &target, write)?;
            }
            for (stamp, cause) in stamps.into_iter().filter(|it| !singles.contains(&it.0.position))
            {
                if let Some(operation) = sides.find_operation(stamp, &target)?
                    && visited.insert((stamp.id, cause.id, operation.targets[0].clone()))
                {
                    result.has_unrelated_writes |= !operation.is_recorded;
                    pending.extend(
                        operation.targets.iter().map(|it| (it.clone(), Some(cause.clone()))),
                    );
                }
            }
            result.targets.entry(target).or_default().extend(losing.iter().map(|stamp| stamp.id));
        }
        result.targets.retain(|_, commits| !commits.is_empty());
        Ok(result)
    }

    /// Applies `discards` to the writes of `loser`, and returns the targets that have lost. Fails if an
    /// earlier choice has given one of them to `loser`.
    pub(super) fn discard_writes(
        &mut self,
        sides: &Sides,
        loser: Side,
        discards: &[Discard],
    ) -> Result<Vec<WriteTarget>> {
        let mut targets = Vec::new();
        let mut increments = BTreeMap::<_, Vec<_>>::new();
        for discard in discards {
            match discard.commit {
                Some(commit) => increments.entry(&discard.target).or_default().push(commit),
                None => {
                    let operation = self.collect_operation(sides, loser, discard)?;
                    targets.extend(operation.targets.keys().cloned());
                    self.discard_operation(sides, loser, operation.targets)?;
                }
            }
        }
        for (target, commits) in increments {
            targets.push(target.clone());
            self.discard_operation(sides, loser, BTreeMap::from([(target.clone(), commits)]))?;
        }
        Ok(targets)
    }

    fn discard_operation(
        &mut self,
        sides: &Sides,
        loser: Side,
        targets: BTreeMap<WriteTarget, Vec<CommitId>>,
    ) -> Result<()> {
        let operation_index = (targets.len() > 1).then_some(self.operation_count);
        self.operation_count += u32::from(operation_index.is_some());
        for (target, commits) in targets {
            let history = sides.read_target(&target)?;
            let restore = self.restores.entry(target.clone()).or_default();
            if restore.loser.replace(loser) == Some(loser.to_opposite())
                || (loser == Side::Theirs && has_lost_in_part(sides, &history))
            {
                let schema = sides.merge.history.get_schema(sides.merge.merged, target.version)?;
                let table = schema.require_table(target.row.table)?;
                return Err(HistoryError::RefusedChoice(format!(
                    "an earlier choice has given row {} of {} to the other side",
                    table.format_key(&target.row.key),
                    table.name
                )));
            }
            restore.operation_index = operation_index;
            restore.discard_commits(sides, &target, commits)?;
        }
        Ok(())
    }

    /// Like [`Self::discard_operation`], without a user's choice. A target without commits is confirmed.
    pub(super) fn discard_automatically(
        &mut self,
        sides: &Sides,
        loser: Side,
        targets: BTreeMap<WriteTarget, Vec<CommitId>>,
    ) -> Result<()> {
        // Operations that share a key become one.
        let earlier = targets.keys().filter_map(|it| self.restores.get(it)?.operation_index);
        let mut earlier = Vec::from_iter(earlier.unique());
        let index = earlier.pop().unwrap_or(self.operation_count | AUTOMATIC_OPERATION_FLAG);
        self.operation_count += 1;
        if !earlier.is_empty() {
            let indexes = self.restores.values_mut().filter_map(|it| it.operation_index.as_mut());
            indexes.filter(|it| earlier.contains(it)).for_each(|it| *it = index);
        }
        for (target, commits) in targets {
            let restore = self.restores.entry(target.clone()).or_default();
            restore.loser = restore.loser.or((!commits.is_empty()).then_some(loser));
            restore.operation_index = Some(index);
            restore.discard_commits(sides, &target, commits)?;
        }
        Ok(())
    }

    /// Keeps what both sides of `merge` have done to `targets`, because a user's write builds on it.
    pub fn confirm_both_sides(
        &mut self,
        merge: &super::ConflictedMerge,
        targets: &[WriteTarget],
    ) -> Result<()> {
        Sides::run(merge, |sides| {
            let mut pairs = targets.iter().cartesian_product([Side::Ours, Side::Theirs]);
            pairs.try_for_each(|(target, side)| self.confirm_writes(sides, side, target))
        })
    }

    /// Repeats what `winner` has done to `target`, so that an opposite choice elsewhere is a conflict.
    pub(super) fn confirm_writes(
        &mut self,
        sides: &Sides,
        winner: Side,
        target: &WriteTarget,
    ) -> Result<()> {
        // No amendment may pass through an irreproducible migration.
        let barrier = sides.merge.merged.list_irreproducible_versions().max();
        if self.restores.contains_key(target)
            || !sides.is_amendable(target.version)
            || Some(target.version) < barrier
        {
            return Ok(());
        }
        let history = sides.read_target(target)?;
        // A restore would hide a disagreement about `target`, which needs a choice of its own.
        if !sides.list_exclusive(winner, &history).is_empty() && !history.is_disputed() {
            self.restores.entry(target.clone()).or_default().discard_commits(
                sides,
                target,
                Vec::new(),
            )?;
        }
        Ok(())
    }
}

/// Returns whether `write` is discarded although a choice has kept the updates that build on it, because those
/// were [`MAX_RESTORED_CHAIN_LENGTH`] or more.
pub(super) fn is_unrestored(history: &TargetHistory, write: &DecodedWrite) -> bool {
    let later = || history.list_writes().rev().filter(|it| it.stamp.descends_from(&write.stamp));
    let amendments =
        later().filter_map(|it| history.find_amended(it)).flat_map(AmendedWrite::get_amendments);
    let choices = amendments.filter(|it| it.1 != AmendmentKind::Retract).map(|it| &it.0);
    !history.is_effective(write, |_| true)
        && choices.unique_by(|choice| choice.position).any(|choice| {
            let stands =
                |write: &DecodedWrite| history.is_effective(write, |it| choice.includes(it));
            !stands(write)
                && later().filter(|it| stands(it)).nth(MAX_RESTORED_CHAIN_LENGTH - 1).is_some()
        })
}

/// Returns whether `side` has [`MAX_RESTORED_CHAIN_LENGTH`] updates of `target` in effect, and no earlier one
/// can matter to a merge.
pub(super) fn has_long_chain(sides: &Sides, side: Side, target: &WriteTarget) -> Result<bool> {
    let history = sides.read_target(target)?;
    let schema = sides.merge.history.get_schema(sides.merge.merged, target.version)?;
    Ok(history.list_effective(|it| sides.has_commit(side, it)).len() >= MAX_RESTORED_CHAIN_LENGTH
        && is_independent_cell(sides, schema.require_table(target.row.table)?, target, &history)?)
}

/// Returns whether only the newest updates in `history`, which is that of `target`, can matter to a merge.
/// The earlier ones also matter to a sum, to a removal of the row, to a reference to the cell, and to a
/// write at a newer version.
fn is_independent_cell(
    sides: &Sides,
    table: &TableSchema,
    target: &WriteTarget,
    history: &TargetHistory,
) -> Result<bool> {
    let (Some(column), Some(first)) = (target.column, history.list_writes().next()) else {
        return Ok(false);
    };
    let key = sides.read_key(target.version, &target.row)?;
    Ok(!history.is_sum()
        && target.version == sides.merge.merged.get_version()
        && table.indexes.iter().all(|it| !it.is_unique || !it.columns.contains(&column))
        && key.list_key_writes().all(|it| it.get_stamp().position < first.stamp.position))
}

/// Returns whether `write` has brought a row to `key`, and its commit has also changed a cell of that row
/// other than a key or a reference. The commit stores both as one write.
fn has_edited_cells(sides: &Sides, key: &WriteTarget, write: &DecodedWrite) -> Result<bool> {
    let Some((former_key, row)) = write.get_former_key().zip(write.get_inserted_row()) else {
        return Ok(false);
    };
    let schema = sides.merge.history.get_schema(sides.merge.merged, key.version)?;
    let table = schema.require_table(key.row.table)?;
    let former =
        sides.read_key(key.version, &RowId { table: table.id, key: former_key.clone() })?;
    let Some(removal) = former.writes.iter().find(|it| it.stamp.id == write.stamp.id) else {
        return Ok(false);
    };
    let inverse = removal.write.delta.clone().invert();
    let before =
        inverse.apply(table, former_key, removal.get_inserted_row().or(Some(row)).cloned())?;
    let is_edited = |(column, before, after): (&Column, &Value, &Value)| {
        before != after
            && !table.primary_key.contains(&column.id)
            && table.foreign_keys.iter().all(|it| !it.columns.contains(&column.id))
    };
    Ok(before.is_some_and(|before| izip!(&table.columns, &before, row).any(is_edited)))
}

/// Returns whether one of the merge's parts has changed the status of a write that our side has.
fn has_lost_in_part(sides: &Sides, history: &TargetHistory) -> bool {
    let is_ours = |stamp: &Stamp| sides.has_commit(Side::Ours, stamp);
    history.list_amended().filter(|it| is_ours(&it.target)).any(|write| {
        write.get_status_in_view(is_ours)
            != write.get_status_in_view(|it| is_ours(it) && !sides.is_part(it))
    })
}

/// Returns the amendments of `restores`, with one for each version, commit and kind.
pub(super) fn list_amendments(restores: &BTreeMap<WriteTarget, Restore>) -> Vec<Amendment> {
    let mut groups = BTreeMap::<_, BTreeMap<RowId, RowWrite>>::new();
    for (WriteTarget { version, row, column }, restore) in restores {
        for RestoredWrite { commit, amendment, delta, key_reuse, .. } in &restore.writes {
            let writes = groups.entry((*version, *commit, *amendment)).or_default();
            let write = writes.entry(row.clone()).and_modify(|write| {
                if let (RowDelta::Update(cells), RowDelta::Update(more)) = (&mut write.delta, delta)
                {
                    cells.extend_from_slice(more);
                }
            });
            let write =
                write.or_insert_with(|| RowWrite::from_delta(row.key.clone(), delta.clone()));
            let metadata = write.metadata.get_or_insert_with(WriteMetadata::default);
            if let Some(key_reuse) = key_reuse {
                (write.kind, metadata.inserted_row) = *key_reuse.clone();
            }
            metadata.operation_indexes.extend(restore.operation_index.map(|it| (*column, it)));
        }
    }
    let create_amendment = |((version, target, kind), writes)| Amendment {
        target,
        kind,
        writes: Changeset::from_rows(version, &writes),
    };
    groups.into_iter().map(create_amendment).collect_vec()
}
