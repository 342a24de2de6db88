//! Typed lookups over a timeline and the commits that are being merged into it.

use std::collections::BTreeSet;
use std::ops::Range;

use anabranch_base::{decode, decode_prefix};
use anabranch_table::{ColumnId, Key, RowId, SchemaVersion, TableId, TableSchema};
use anabranch_tree::NodeStore;
use parking_lot::RwLock;
use serde::de::DeserializeOwned;

use super::copies::CopiedRanges;
use super::records::{
    AmendedBulkWrite, BulkAmendment, COPIED_RANGE_SUBJECT, GRAFT_SUBJECT, KEY_CHANGE_SUBJECT,
    RECOVERY_GRAFT_SUBJECT, RowAmendment, encode_amendment_subject, encode_bulk_subject,
    encode_commit_subject, encode_copy_subject, encode_delete_subject,
    encode_key_update_amendment_subject, encode_observer_subject, encode_omission_subject,
    encode_redirect_subject, encode_relocation_subject, encode_replacement_subject,
    encode_sequence_subject, encode_table_delete_subject, encode_unlisted_subject,
    encode_write_subject,
};
use super::recovery_grafts::RecoveryGraft;
use super::superseded_values::WriteList;
use super::{
    Layer, Lookup, RecordVisitor, RemoteLookups, RemoteTimeline, SkippedCopies, Timeline,
    scan_layers,
};
use crate::commit::Replacement;
use crate::effect::Redirect;
use crate::memory::MemoryBudget;
use crate::omitted_write::WriteSummary;
use crate::stamp::{Sequence, Stamp};
use crate::{Ancestors, Branch, BulkWrite, CommitId, History, Result, RowDelta, RowWrite};

const RECORD_NAME: &str = "history record";

/// The writes of one row keep all of their values up to this size.
const MIN_DROPPING_SIZE: usize = 1 << 20;

/// Selects some of the writes to one row.
#[derive(Clone, Copy)]
pub(crate) struct WriteFilter<'a> {
    pub first_position: u64,
    /// Whether to read the writes that [`RowWrite::is_overwrite`]: nearly all those of a row that
    /// is written often.
    pub includes_overwrites: bool,
    /// Receives the position and the sequence of each write, before the write is decoded.
    pub is_included: &'a dyn Fn(u64, Sequence) -> bool,
    /// Commits whose writes `is_included` rejects anyway.
    pub skipped: &'a SkippedCopies,
    /// Whether the caller uses only the newest values of each cell, so that others may read as NULL.
    pub drops_superseded_values: bool,
    /// If set, a [`RowWrite::is_cell_edit`] of none of these columns may be left out.
    pub columns: Option<&'a [ColumnId]>,
}

impl WriteFilter<'_> {
    /// Selects every write at `first_position` or later.
    pub fn from_position(first_position: u64) -> Self {
        Self {
            first_position,
            includes_overwrites: true,
            is_included: &|_, _| true,
            skipped: &SkippedCopies::None,
            drops_superseded_values: false,
            columns: None,
        }
    }

    fn has_columns_of(&self, write: &RowWrite) -> bool {
        match (self.columns, &write.delta) {
            (Some(columns), RowDelta::Update(cells)) if write.is_cell_edit() => {
                cells.iter().any(|cell| columns.contains(&cell.column))
            }
            _ => true,
        }
    }
}

/// Every lookup returns the records at `first_position` or later, oldest first.
pub(crate) struct TimelineReader<'a> {
    pub nodes: &'a NodeStore,
    /// The branch before the merge.
    pub branch: &'a Branch,
    /// If the merge can change a base, `branch` with the runs that replay has left behind propagated.
    pub refreshed_branch: Option<Branch>,
    pub timeline: &'a dyn Timeline,
    /// See [`History::allow_repetitions`].
    pub allows_repetitions: bool,
    #[cfg(debug_assertions)]
    pub mutation: Option<crate::Mutation>,
    /// The records of the incoming commits.
    pub incoming: Layer,
    /// The newest incoming commits whose ancestors another merge has accepted, perhaps by earlier rules:
    /// log entries, and commits of release 0.1.0.
    pub merged_commits: Vec<Stamp>,
    /// See [`crate::MergeRequest::skips_guard`].
    pub skips_guard: bool,
    /// The grafts of lost commits that one of the incoming commits may not have seen.
    pub recovery_grafts: Vec<RecoveryGraft>,
    /// The budget of the merge that the lookups belong to.
    pub budget: MemoryBudget,
    copied_ranges: RwLock<CopiedRanges>,
    /// Present in a lazy clone.
    pub remote: Option<RemoteLookups<'a>>,
}

impl<'a> TimelineReader<'a> {
    pub fn new(history: &'a History, branch: &'a Branch, timeline: &'a dyn Timeline) -> Self {
        Self {
            nodes: history.get_nodes(),
            branch,
            timeline,
            incoming: Layer::default(),
            merged_commits: Vec::new(),
            skips_guard: false,
            refreshed_branch: None,
            recovery_grafts: Vec::new(),
            allows_repetitions: history.allows_repetitions,
            #[cfg(debug_assertions)]
            mutation: history.mutation,
            budget: MemoryBudget::new(history.max_merge_size),
            copied_ranges: RwLock::new(CopiedRanges::new(branch.end_position, Vec::new())),
            remote: history
                .remote_timeline
                .as_deref()
                .filter(|_| !timeline.is_complete())
                .map(RemoteTimeline::begin_merge),
        }
    }

    fn visit_values(&self, lookup: Lookup, visit: RecordVisitor) -> Result<()> {
        let visit: RecordVisitor = &mut |value| {
            self.nodes.add_work(1)?;
            visit(value)
        };
        if lookup.first_position < self.branch.end_position {
            match &self.remote {
                Some(remote) => {
                    remote.scan(self.timeline, self.nodes, self.branch, &lookup, visit)?
                }
                None => self.timeline.scan(self.nodes, self.branch, &lookup, visit)?,
            }
        }
        scan_layers([&self.incoming], &lookup, visit)
    }

    fn scan<T: DeserializeOwned>(&self, subject: &[u8], first_position: u64) -> Result<Vec<T>> {
        self.scan_except(subject, first_position, &SkippedCopies::None)
    }

    fn scan_except<T: DeserializeOwned>(
        &self,
        subject: &[u8],
        first_position: u64,
        skipped: &SkippedCopies,
    ) -> Result<Vec<T>> {
        let (mut values, mut total_size) = (Vec::new(), 0);
        self.visit_values(Lookup { subject, first_position, skipped }, &mut |value| {
            let size = size_of::<T>() + value.len();
            total_size += size;
            self.budget.reserve(size)?;
            values.push(decode(RECORD_NAME, value)?);
            Ok(())
        })?;
        // The caller drops the values when it has evaluated one row.
        self.budget.release(total_size);
        Ok(values)
    }

    /// Returns copied commits of the log that each of `sets` contains.
    pub fn find_seen_copies<'b>(
        &self,
        sets: impl Iterator<Item = &'b Ancestors> + Clone,
    ) -> Result<SkippedCopies> {
        let names_log_commit = |set: &&Ancestors| {
            set.list_sequences().any(|(first, _)| first < self.branch.end_position)
        };
        let oldest = sets.clone().min_by_key(|set| set.get_prefix()).filter(names_log_commit);
        let Some(oldest) = oldest else { return Ok(SkippedCopies::None) };
        let prefix = oldest.get_prefix();
        if prefix < self.copied_ranges.read().first_position {
            let ranges = self.scan_except(COPIED_RANGE_SUBJECT, prefix, &SkippedCopies::All)?;
            *self.copied_ranges.write() = CopiedRanges::new(prefix, ranges);
        }
        Ok(self.copied_ranges.read().find_common(oldest, sets).unwrap_or(SkippedCopies::None))
    }

    pub fn list_row_writes(
        &self,
        version: SchemaVersion,
        table: &TableSchema,
        key: &Key,
        filter: WriteFilter,
    ) -> Result<Vec<(Stamp, RowWrite)>> {
        let mut writes = Vec::<(Stamp, RowWrite)>::new();
        for is_overwrite in [false].into_iter().chain(filter.includes_overwrites.then_some(true)) {
            let subject = encode_write_subject(version, table.id, key, is_overwrite);
            let mut found = self.read_writes(&subject, table, filter, BTreeSet::new())?;
            if !found.superseding_commits.is_empty() {
                let amended =
                    self.list_amended_commits(version, table.id, key, filter.first_position)?;
                if !amended.is_disjoint(&found.superseding_commits) {
                    found = self.read_writes(&subject, table, filter, amended)?;
                }
            }
            if writes.is_empty() { writes = found.writes } else { writes.extend(found.writes) }
        }
        writes.sort_by_key(|(stamp, _)| stamp.position);
        Ok(writes)
    }

    fn read_writes(
        &self,
        subject: &[u8],
        table: &TableSchema,
        filter: WriteFilter,
        amended_commits: BTreeSet<CommitId>,
    ) -> Result<WriteList> {
        let WriteFilter { first_position, skipped, is_included, .. } = filter;
        // The rules on content keys and on lost commits compare earlier values too.
        let drops_values = filter.drops_superseded_values
            && table.content_key.is_none()
            && self.recovery_grafts.is_empty();
        let (mut list, mut total_size) = (WriteList::default(), 0);
        list.amended_commits = amended_commits;
        self.visit_values(Lookup { subject, first_position, skipped }, &mut |value| {
            // These are the first fields of the stamp.
            let (position, sequence) = decode_prefix(RECORD_NAME, value)?;
            if is_included(position, sequence) {
                let (stamp, write) = decode(RECORD_NAME, value)?;
                if !filter.has_columns_of(&write) {
                    return Ok(());
                }
                let size = size_of::<(Stamp, RowWrite)>() + value.len();
                total_size += size;
                self.budget.reserve(size)?;
                // The incoming updates of a `MAX` or `MIN` cell are applied one by one, with their values.
                let is_logged = position < self.branch.end_position;
                if drops_values && is_logged && total_size > MIN_DROPPING_SIZE {
                    let freed_size = list.add_write(stamp, write);
                    self.budget.release(freed_size);
                    total_size -= freed_size;
                } else {
                    list.writes.push((stamp, write));
                }
            }
            Ok(())
        })?;
        // The caller drops the writes when it has evaluated one row.
        self.budget.release(total_size);
        Ok(list)
    }

    /// Returns the commits whose writes to the row with `key` may be amended.
    fn list_amended_commits(
        &self,
        version: SchemaVersion,
        table: TableId,
        key: &Key,
        first_position: u64,
    ) -> Result<BTreeSet<CommitId>> {
        let skipped = &SkippedCopies::None;
        let listed = self.list_row_amendments(version, table, key, first_position, skipped)?;
        let bulk = self.list_bulk_amendments(version, table, first_position, skipped)?;
        let bulk = bulk.iter().flat_map(|it| &it.1).map(|it| it.0);
        Ok(listed.iter().flat_map(|it| &it.1).map(|it| it.0).chain(bulk).collect())
    }

    pub fn list_bulk_writes(
        &self,
        version: SchemaVersion,
        table: TableId,
        first_position: u64,
        skipped: &SkippedCopies,
    ) -> Result<Vec<(Stamp, BulkWrite)>> {
        self.scan_bulk(&encode_bulk_subject(version, table), first_position, skipped)
    }

    /// Returns whether a commit deleted `row` or wrote its table in bulk. It reads no update of the
    /// row, of which there can be very many.
    pub fn may_have_delete(
        &self,
        version: SchemaVersion,
        row: &RowId,
        first_position: u64,
        skipped: &SkippedCopies,
    ) -> Result<bool> {
        let subject = encode_delete_subject(version, row.table, &row.key);
        Ok(!self.scan_except::<()>(&subject, first_position, skipped)?.is_empty()
            || !self.list_bulk_writes(version, row.table, first_position, skipped)?.is_empty())
    }

    /// Returns whether a commit amended a write to `row`, or a bulk write to its table.
    pub fn may_have_amendment(
        &self,
        version: SchemaVersion,
        row: &RowId,
        first_position: u64,
    ) -> Result<bool> {
        Ok(!self.list_amended_commits(version, row.table, &row.key, first_position)?.is_empty())
    }

    /// Returns the position of the first commit that may delete rows of `table`, at any version.
    pub fn find_first_delete(
        &self,
        table: TableId,
        first_position: u64,
        skipped: &SkippedCopies,
    ) -> Result<Option<u64>> {
        let subject = encode_table_delete_subject(table);
        Ok(self.scan_except(&subject, first_position, skipped)?.first().copied())
    }

    /// Returns the tables in which a commit updates a primary key or amends a write.
    pub fn list_key_change_tables(
        &self,
        first_position: u64,
        skipped: &SkippedCopies,
    ) -> Result<BTreeSet<TableId>> {
        let lists =
            self.scan_except::<Vec<TableId>>(KEY_CHANGE_SUBJECT, first_position, skipped)?;
        Ok(lists.into_iter().flatten().collect())
    }

    /// Returns the commits that make or confirm a [`crate::WriteKind::Copy`] with `identity`, each
    /// with its row. The copy may have been retracted since.
    pub fn list_copies(
        &self,
        version: SchemaVersion,
        identity: &[u8; 16],
        first_position: u64,
    ) -> Result<Vec<(Stamp, RowId)>> {
        self.scan(&encode_copy_subject(version, identity), first_position)
    }

    /// Like [`Self::scan`], for a subject that only commits with trees have.
    fn scan_bulk<T: DeserializeOwned>(
        &self,
        subject: &[u8],
        first_position: u64,
        skipped: &SkippedCopies,
    ) -> Result<Vec<T>> {
        let is_timeline_empty = first_position >= self.branch.bulk_end_position;
        let skipped_position = if is_timeline_empty { self.branch.end_position } else { 0 };
        self.scan_except(subject, first_position.max(skipped_position), skipped)
    }

    pub fn list_row_amendments(
        &self,
        version: SchemaVersion,
        table: TableId,
        key: &Key,
        first_position: u64,
        skipped: &SkippedCopies,
    ) -> Result<Vec<(Stamp, Vec<RowAmendment>)>> {
        let subject = encode_amendment_subject(version, table, Some(key));
        self.scan_except(&subject, first_position, skipped)
    }

    pub fn list_bulk_amendments(
        &self,
        version: SchemaVersion,
        table: TableId,
        first_position: u64,
        skipped: &SkippedCopies,
    ) -> Result<Vec<(Stamp, Vec<AmendedBulkWrite>)>> {
        let subject = encode_amendment_subject(version, table, None);
        let plain =
            self.scan_bulk::<(Stamp, Vec<BulkAmendment>)>(&subject, first_position, skipped)?;
        let subject = encode_key_update_amendment_subject(version, table);
        let mut records = self.scan_bulk(&subject, first_position, skipped)?;
        let convert = |(target, kind, before, after)| {
            (target, kind, BulkWrite { before, after, ..BulkWrite::default() })
        };
        for (stamp, amendments) in plain {
            records.push((stamp, amendments.into_iter().map(convert).collect()));
        }
        records.sort_by_key(|(stamp, _): &(Stamp, _)| stamp.position);
        Ok(records)
    }

    /// Finds a commit, or else its graft. A clone reads its log as far back as a lookup reaches, so
    /// this tries the positions from `position` on, and then ever longer ranges before it.
    pub fn find_commit_near(&self, id: &CommitId, position: u64) -> Result<Option<Stamp>> {
        let position = position.min(self.branch.end_position);
        let mut first_position = position;
        loop {
            let stamps = self.list_commit_and_grafts(id, first_position)?;
            let stamp = stamps.into_iter().max_by_key(|stamp| stamp.id == *id);
            // A log can have both a commit and its graft, which does not descend from it.
            let is_final = |it: &Stamp| it.id == *id || first_position <= it.ancestors.get_prefix();
            if stamp.as_ref().is_some_and(is_final) || first_position == 0 {
                return Ok(stamp);
            }
            first_position = first_position.saturating_sub(position - first_position + 1);
        }
    }

    pub fn find_commit(&self, id: &CommitId, first_position: u64) -> Result<Option<Stamp>> {
        let stamps = self.list_commit_and_grafts(id, first_position)?;
        Ok(stamps.into_iter().find(|stamp| stamp.id == *id))
    }

    /// Returns the stamps of the commit with `id` and of the grafts that substitute for it.
    pub fn list_commit_and_grafts(&self, id: &CommitId, first_position: u64) -> Result<Vec<Stamp>> {
        self.scan(&encode_commit_subject(id), first_position)
    }

    /// Returns the commits that replace `original`, or retract it for a replacement.
    pub fn list_replacements(
        &self,
        original: &CommitId,
        first_position: u64,
    ) -> Result<Vec<(Stamp, Replacement)>> {
        self.scan(&encode_replacement_subject(original), first_position)
    }

    pub fn has_grafts(&self, first_position: u64) -> Result<bool> {
        Ok(!self.scan_except::<()>(GRAFT_SUBJECT, first_position, &SkippedCopies::All)?.is_empty())
    }

    pub(super) fn list_recovery_graft_stamps(&self, first_position: u64) -> Result<Vec<Stamp>> {
        self.scan_except(RECOVERY_GRAFT_SUBJECT, first_position, &SkippedCopies::All)
    }

    /// Returns the grafts whose missing commits may have written `row`, each with those writes.
    pub fn list_omitted_writes(
        &self,
        version: SchemaVersion,
        row: &RowId,
        first_position: u64,
    ) -> Result<Vec<(Stamp, Vec<WriteSummary>)>> {
        let mut writes = Vec::<(Stamp, _)>::new();
        for key in [None, Some(&row.key)] {
            let subject = encode_omission_subject(version, row.table, key);
            writes.extend(self.scan_except(&subject, first_position, &SkippedCopies::All)?);
        }
        writes.sort_by_key(|(stamp, _)| stamp.position);
        Ok(writes)
    }

    /// Returns whether a later commit belongs to the sequence of `stamp`.
    pub fn has_successor(&self, stamp: &Stamp) -> Result<bool> {
        let subject = encode_sequence_subject(stamp.sequence.first);
        Ok(!self.scan::<()>(&subject, stamp.position + 1)?.is_empty())
    }

    /// Returns the written rows whose authors saw them migrated from `source` into `version`.
    pub fn list_observers(
        &self,
        version: SchemaVersion,
        source: &RowId,
        first_position: u64,
    ) -> Result<Vec<(SchemaVersion, RowId)>> {
        let subject = encode_observer_subject(version, source, false);
        let mut rows = self.scan::<Vec<_>>(&subject, first_position)?;
        if first_position < self.branch.bulk_end_position {
            let subject = encode_observer_subject(version, source, true);
            rows.extend(self.scan(&subject, first_position)?);
        }
        Ok(rows.concat())
    }

    /// Returns whether an entry changed the base of `version` without listing its relocations.
    pub fn has_unlisted_relocations(
        &self,
        version: SchemaVersion,
        first_position: u64,
    ) -> Result<bool> {
        Ok(!self.scan::<()>(&encode_unlisted_subject(version), first_position)?.is_empty())
    }

    /// Returns the redirects of keys of `version`, with the positions of the entry that made them.
    pub fn list_redirects(
        &self,
        version: SchemaVersion,
        first_position: u64,
    ) -> Result<Vec<(Range<u64>, Vec<Redirect>)>> {
        self.scan(&encode_redirect_subject(version), first_position)
    }

    /// Returns the rows of `version` that `source` was last relocated to.
    pub fn find_relocation(
        &self,
        version: SchemaVersion,
        source: &RowId,
        first_position: u64,
    ) -> Result<Option<Vec<RowId>>> {
        Ok(self.scan(&encode_relocation_subject(version, source), first_position)?.pop())
    }
}
