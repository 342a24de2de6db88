//! Derives the status of a write from its amendments.
//!
//! The newest amendments decide. An author who had a write with another status than it has now
//! built on something that has been undone: that author's view is *stale*.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{ColumnId, Key, SchemaVersion, TableSchema};

use super::cell::DecodedWrite;
use crate::stamp::{Stamp, find_heads};
use crate::timeline::{SkippedCopies, TimelineReader, WriteFilter};
use crate::{AmendmentKind, CommitId, Result, RowDelta, WriteKind};

/// A write with this many amendments keeps its status below an update at a newer version that a choice keeps.
/// Otherwise two clones that keep overruling each other would each amend it again, in a late commit.
const MAX_OLDER_AMENDMENT_COUNT: usize = 8;

/// Whether a write counts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WriteStatus {
    Live,
    Retracted,
    /// Concurrent amendments disagree. The write counts, and conflicts until that is resolved.
    Disputed,
}

/// An insert, a delete or one cell of an update, with all of its amendments.
pub(crate) struct AmendedWrite {
    pub target: Stamp,
    /// The updated column, or `None` for an insert or a delete.
    pub column: Option<ColumnId>,
    /// Whether this is a cell of an update by which another row took the key. Format version 3 amended
    /// such a write by cell, although it is one write of the key.
    pub is_key_reuse: bool,
    /// In position order.
    amendments: Vec<(Stamp, AmendmentKind)>,
}

impl AmendedWrite {
    pub fn get_status(&self) -> WriteStatus {
        self.get_status_in_view(|_| true)
    }

    /// Returns the status for an author who had the commits that `has_seen` accepts.
    pub fn get_status_in_view(&self, has_seen: impl Fn(&Stamp) -> bool) -> WriteStatus {
        let seen = self.amendments.iter().filter(|(stamp, _)| has_seen(stamp));
        let heads = find_heads(seen, |(stamp, _)| stamp);
        match heads.iter().filter(|(_, kind)| *kind == AmendmentKind::Retract).count() {
            0 => WriteStatus::Live,
            count if count == heads.len() => WriteStatus::Retracted,
            _ => WriteStatus::Disputed,
        }
    }

    /// Returns whether the view that `has_seen` describes is stale.
    pub fn is_stale_in_view(&self, has_seen: impl Fn(&Stamp) -> bool) -> bool {
        if !has_seen(&self.target) {
            return false;
        }
        let (seen, current) = (self.get_status_in_view(has_seen), self.get_status());
        seen != current && (seen, current) != (WriteStatus::Disputed, WriteStatus::Live)
    }

    /// Returns the commits whose retractions of this write no later amendment supersedes.
    pub fn list_retractions(&self) -> Vec<&Stamp> {
        let heads = find_heads(self.amendments.iter(), |(stamp, _)| stamp).into_iter();
        heads.filter(|(_, kind)| *kind == AmendmentKind::Retract).map(|(stamp, _)| stamp).collect()
    }

    /// Returns the commit that made this write, and then those that amend it.
    pub fn list_commits(&self) -> impl Iterator<Item = &Stamp> {
        [&self.target].into_iter().chain(self.amendments.iter().map(|(stamp, _)| stamp))
    }

    /// Returns the column of the [`crate::WriteTarget`] of this write.
    pub fn get_target_column(&self) -> Option<ColumnId> {
        self.column.filter(|_| !self.is_key_reuse)
    }

    /// Returns the amending commits with their decisions, in position order.
    pub fn get_amendments(&self) -> &[(Stamp, AmendmentKind)] {
        &self.amendments
    }

    pub fn is_stale_for(&self, write: &DecodedWrite) -> bool {
        self.is_stale_in_view(|stamp| write.stamp.includes(stamp))
    }

    /// Returns whether this write has [`MAX_OLDER_AMENDMENT_COUNT`] amendments or more.
    pub fn is_at_amendment_limit(&self) -> bool {
        self.amendments.len() >= MAX_OLDER_AMENDMENT_COUNT
    }

    /// Returns whether a commit that had the present status of `older` has restored or confirmed this write.
    pub fn is_kept_over(&self, older: &Self) -> bool {
        let keeping = self.amendments.iter().filter(|it| it.1 != AmendmentKind::Retract);
        keeping.map(|it| &it.0).any(|choice| {
            choice.includes(&older.target) && !older.is_stale_in_view(|it| choice.includes(it))
        })
    }

    /// Returns this write with only the amendments that `has_seen` accepts.
    pub fn select_amendments(&self, has_seen: impl Fn(&Stamp) -> bool) -> Self {
        let amendments = self.amendments.iter().filter(|it| has_seen(&it.0)).cloned().collect();
        Self { target: self.target.clone(), amendments, ..*self }
    }

    pub fn is_amended_since(&self, position: u64) -> bool {
        self.amendments.last().is_some_and(|(stamp, _)| stamp.position >= position)
    }

    /// Returns whether this write precedes `position`, and later commits have discarded or restored it.
    pub fn has_changed_since(&self, position: u64) -> bool {
        let was_retracted =
            || self.get_status_in_view(|it| it.position < position) == WriteStatus::Retracted;
        self.target.position < position
            && self.is_amended_since(position)
            && was_retracted() != (self.get_status() == WriteStatus::Retracted)
    }

    /// Returns whether the key identifies another row, or none, without this write.
    pub fn is_replacing_row(&self) -> bool {
        self.column.is_none() || self.is_key_reuse
    }

    pub fn is_writing(&self, column: ColumnId) -> bool {
        self.column.is_none_or(|amended| amended == column)
    }
}

type AmendmentLists = BTreeMap<(CommitId, Option<ColumnId>), Vec<(Stamp, AmendmentKind)>>;

/// Returns the writes to one row that a commit at `first_position` or later amends.
pub(crate) fn list_amended_writes(
    reader: &TimelineReader,
    version: SchemaVersion,
    table: &TableSchema,
    key: &Key,
    first_position: u64,
) -> Result<Vec<AmendedWrite>> {
    AmendmentReader { reader, version, table, key }
        .list_writes(first_position, &SkippedCopies::None)
}

/// Reads the amendments of one row.
pub(super) struct AmendmentReader<'a> {
    pub reader: &'a TimelineReader<'a>,
    pub version: SchemaVersion,
    pub table: &'a TableSchema,
    pub key: &'a Key,
}

impl AmendmentReader<'_> {
    /// Like [`list_amended_writes`], but may leave out the writes that only `skipped` commits amend.
    pub fn list_writes(
        &self,
        first_position: u64,
        skipped: &SkippedCopies,
    ) -> Result<Vec<AmendedWrite>> {
        let mut writes = Vec::new();
        for ((id, column), amendments) in self.read_amendments(first_position, skipped)? {
            // A log that was restored from a backup can have a graft in place of the target.
            if let Some(target) = self.reader.find_commit_near(&id, amendments[0].0.position)?
                && target.id == id
            {
                writes.push(AmendedWrite { target, column, is_key_reuse: false, amendments });
            }
        }
        // Earlier amendments of the same writes lie between their targets and `first_position`, or were skipped.
        let oldest_position = writes.iter().map(|write| write.target.position).min();
        if let Some(position) = oldest_position.filter(|&position| {
            position < first_position || !matches!(skipped, SkippedCopies::None)
        }) {
            let mut all = self.read_amendments(position, &SkippedCopies::None)?;
            for write in &mut writes {
                write.amendments = all.remove(&(write.target.id, write.column)).unwrap_or_default();
                debug_assert!(!write.amendments.is_empty(), "a longer scan lost an amendment");
            }
        }
        writes.sort_by_key(|write| (write.target.position, write.column));
        self.mark_key_updates(&mut writes)?;
        #[cfg(debug_assertions)]
        if self.reader.mutation == Some(crate::Mutation::RestoreDeleteImplicitly) {
            self.restore_deletes(&mut writes)?;
        }
        Ok(writes)
    }

    /// Implements [`crate::Mutation::RestoreDeleteImplicitly`].
    #[cfg(debug_assertions)]
    fn restore_deletes(&self, writes: &mut [AmendedWrite]) -> Result<()> {
        let Self { reader, version, table, key } = *self;
        let stamps = writes.iter().flat_map(|write| &write.amendments).map(|it| &it.0);
        let Some(newest) = stamps.max_by_key(|it| it.position).cloned() else { return Ok(()) };
        let filter = WriteFilter::from_position(writes[0].target.position);
        for (stamp, write) in reader.list_row_writes(version, table, key, filter)? {
            let is_amended = |it: &&mut AmendedWrite| {
                it.target == stamp && !it.is_amended_since(newest.position)
            };
            if let Some(amended) = writes.iter_mut().find(is_amended)
                && matches!(write.delta, RowDelta::Delete { .. })
            {
                amended.amendments.push((newest.clone(), AmendmentKind::Restore));
            }
        }
        Ok(())
    }

    fn mark_key_updates(&self, writes: &mut [AmendedWrite]) -> Result<()> {
        let Self { reader, version, table, key } = *self;
        let cells = writes.iter().filter(|write| write.column.is_some());
        let targets: BTreeSet<_> = cells.map(|write| write.target.position).collect();
        let Some(&first_position) = targets.first() else { return Ok(()) };
        let filter = WriteFilter {
            includes_overwrites: false,
            drops_superseded_values: true,
            is_included: &|position, _| targets.contains(&position),
            ..WriteFilter::from_position(first_position)
        };
        let mut departures = BTreeSet::new();
        for (stamp, write) in reader.list_row_writes(version, table, key, filter)? {
            departures.extend((write.kind == WriteKind::FormerKey).then_some(stamp.position));
        }
        for (stamp, write) in
            reader.list_bulk_writes(version, table.id, first_position, filter.skipped)?
        {
            departures.extend(write.is_key_update(reader.nodes, key)?.then_some(stamp.position));
        }
        for write in writes.iter_mut().filter(|write| write.column.is_some()) {
            write.is_key_reuse = departures.contains(&write.target.position);
        }
        Ok(())
    }

    fn read_amendments(
        &self,
        first_position: u64,
        skipped: &SkippedCopies,
    ) -> Result<AmendmentLists> {
        let Self { reader, version, table, key } = *self;
        let mut records =
            reader.list_row_amendments(version, table.id, key, first_position, skipped)?;
        for (stamp, amendments) in
            reader.list_bulk_amendments(version, table.id, first_position, skipped)?
        {
            for (target, kind, write) in amendments {
                if let Some(write) = write.find_row_write(reader.nodes, table, key)? {
                    records
                        .push((stamp.clone(), vec![(target, kind, write.list_amendable_parts())]));
                }
            }
        }
        records.sort_by_key(|(stamp, _)| stamp.position);
        let mut lists = AmendmentLists::new();
        for (stamp, amendments) in records {
            for (target, kind, columns) in amendments {
                for column in columns {
                    lists.entry((target, column)).or_default().push((stamp.clone(), kind));
                }
            }
        }
        Ok(lists)
    }
}

/// Removes from `writes`, which are in position order, what is retracted in the view `has_seen`.
pub(crate) fn remove_retracted(
    writes: &mut Vec<DecodedWrite>,
    amended: &[AmendedWrite],
    has_seen: impl Fn(&Stamp) -> bool,
) {
    let mut retracted: BTreeMap<u64, Vec<Option<ColumnId>>> = BTreeMap::new();
    for write in amended {
        if write.get_status_in_view(&has_seen) == WriteStatus::Retracted {
            retracted.entry(write.target.position).or_default().push(write.column);
        }
    }
    writes.retain_mut(|write| {
        match (retracted.get(&write.stamp.position), &mut write.write.delta) {
            (Some(columns), _) if columns.contains(&None) => false,
            (Some(columns), RowDelta::Update(cells)) => {
                cells.retain(|cell| !columns.contains(&Some(cell.column)));
                !cells.is_empty()
            }
            _ => true,
        }
    });
}
