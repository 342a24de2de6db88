//! Typed lookups over a timeline and the commits that are being merged into it.

use anabranch_base::{decode, decode_prefix};
use anabranch_table::{Key, RowId, SchemaVersion, TableId};
use anabranch_tree::NodeStore;
use serde::de::DeserializeOwned;

use super::records::{
    BulkAmendment, GRAFT_SUBJECT, RowAmendment, encode_amendment_subject, encode_bulk_subject,
    encode_commit_subject, encode_copy_subject, encode_delete_subject, encode_observer_subject,
    encode_relocation_subject, encode_sequence_subject, encode_unlisted_subject,
    encode_write_subject,
};
use super::{Layer, RecordVisitor, Timeline, scan_layers};
use crate::stamp::{Sequence, Stamp};
use crate::{Branch, BulkWrite, CommitId, Result, RowWrite};

const RECORD_NAME: &str = "history record";

/// Selects some of the writes to one row.
#[derive(Clone, Copy)]
pub(crate) struct WriteFilter<'a> {
    pub first_position: u64,
    /// Whether to read the writes that [`RowWrite::is_overwrite`]: nearly all those of a row that
    /// is written often.
    pub includes_overwrites: bool,
    /// Receives the position and the sequence of each write, before the write is decoded.
    pub is_included: &'a dyn Fn(u64, Sequence) -> bool,
}

impl WriteFilter<'_> {
    /// Selects every write at `first_position` or later.
    pub fn from_position(first_position: u64) -> Self {
        Self { first_position, includes_overwrites: true, is_included: &|_, _| true }
    }
}

/// Every lookup returns the records at `first_position` or later, oldest first.
pub(crate) struct TimelineReader<'a> {
    pub nodes: &'a NodeStore,
    /// The branch before the merge.
    pub branch: &'a Branch,
    pub timeline: &'a dyn Timeline,
    /// The records of the incoming commits.
    pub incoming: Layer,
}

impl<'a> TimelineReader<'a> {
    pub fn new(nodes: &'a NodeStore, branch: &'a Branch, timeline: &'a dyn Timeline) -> Self {
        Self { nodes, branch, timeline, incoming: Layer::default() }
    }

    fn visit_values(
        &self,
        subject: &[u8],
        first_position: u64,
        visit: RecordVisitor,
    ) -> Result<()> {
        if first_position < self.branch.end_position {
            self.timeline.scan(self.nodes, self.branch, subject, first_position, visit)?;
        }
        scan_layers([&self.incoming], subject, first_position, visit)
    }

    fn scan<T: DeserializeOwned>(&self, subject: &[u8], first_position: u64) -> Result<Vec<T>> {
        let mut values = Vec::new();
        self.visit_values(subject, first_position, &mut |value| {
            values.push(decode(RECORD_NAME, value)?);
            Ok(())
        })?;
        Ok(values)
    }

    pub fn list_row_writes(
        &self,
        version: SchemaVersion,
        table: TableId,
        key: &Key,
        filter: WriteFilter,
    ) -> Result<Vec<(Stamp, RowWrite)>> {
        let mut writes = Vec::<(Stamp, RowWrite)>::new();
        for is_overwrite in [false].into_iter().chain(filter.includes_overwrites.then_some(true)) {
            let subject = encode_write_subject(version, table, key, is_overwrite);
            self.visit_values(&subject, filter.first_position, &mut |value| {
                // These are the first fields of the stamp.
                let (position, sequence) = decode_prefix(RECORD_NAME, value)?;
                if (filter.is_included)(position, sequence) {
                    writes.push(decode(RECORD_NAME, value)?);
                }
                Ok(())
            })?;
        }
        writes.sort_by_key(|(stamp, _)| stamp.position);
        Ok(writes)
    }

    pub fn list_bulk_writes(
        &self,
        version: SchemaVersion,
        table: TableId,
        first_position: u64,
    ) -> Result<Vec<(Stamp, BulkWrite)>> {
        self.scan_bulk(&encode_bulk_subject(version, table), first_position)
    }

    /// Returns whether a commit deleted `row` or wrote its table in bulk. It reads no update of the
    /// row, of which there can be very many.
    pub fn may_have_delete(
        &self,
        version: SchemaVersion,
        row: &RowId,
        first_position: u64,
    ) -> Result<bool> {
        let subject = encode_delete_subject(version, row.table, &row.key);
        Ok(!self.scan::<()>(&subject, first_position)?.is_empty()
            || !self.list_bulk_writes(version, row.table, first_position)?.is_empty())
    }

    /// Returns the writes of kind [`crate::WriteKind::Copy`] with `identity`, retracted or not.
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
    ) -> Result<Vec<T>> {
        let is_timeline_empty = first_position >= self.branch.bulk_end_position;
        let skipped_position = if is_timeline_empty { self.branch.end_position } else { 0 };
        self.scan(subject, first_position.max(skipped_position))
    }

    pub fn list_row_amendments(
        &self,
        version: SchemaVersion,
        table: TableId,
        key: &Key,
        first_position: u64,
    ) -> Result<Vec<(Stamp, Vec<RowAmendment>)>> {
        self.scan(&encode_amendment_subject(version, table, Some(key)), first_position)
    }

    pub fn list_bulk_amendments(
        &self,
        version: SchemaVersion,
        table: TableId,
        first_position: u64,
    ) -> Result<Vec<(Stamp, Vec<BulkAmendment>)>> {
        self.scan_bulk(&encode_amendment_subject(version, table, None), first_position)
    }

    /// Finds a commit, or else its graft. A clone reads its log as far back as a lookup reaches, so
    /// this tries the positions from `position` on, and then ever longer ranges before it.
    pub fn find_commit_near(&self, id: &CommitId, position: u64) -> Result<Option<Stamp>> {
        let position = position.min(self.branch.end_position);
        let mut first_position = position;
        loop {
            let stamps = self.list_commit_and_grafts(id, first_position)?;
            let stamp = stamps.into_iter().max_by_key(|stamp| stamp.id == *id);
            if stamp.is_some() || first_position == 0 {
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

    pub fn has_grafts(&self, first_position: u64) -> Result<bool> {
        Ok(!self.scan::<()>(GRAFT_SUBJECT, first_position)?.is_empty())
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
