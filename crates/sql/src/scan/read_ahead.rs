//! Reads the remainder of a long range on several threads, ahead of SQLite.
//!
//! The range is divided by rank into parts, which the workers take in turn and the consumer
//! receives in the same order. Workers load the nodes, fetch the rows of index entries, and drop
//! rows that fail a condition. See `journal/decisions/read-path.md`.

use std::collections::VecDeque;
use std::ops::{Bound, Range};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::JoinHandle;

use anabranch_table::{Index, KeyRange, RowReader};
use anabranch_tree::{Direction, LayeredTree, NodeStore};
use bytes::Bytes;

use super::plan::Route;
use super::search::Entry;
use crate::SqlError;

/// SQLite's thread limits a scan beyond this many workers.
pub(super) const MAX_WORKER_COUNT: usize = 8;
/// A part is sent in several batches if its entries exceed this many bytes.
const MAX_BATCH_SIZE: usize = 1 << 20;

/// What one worker reads. Each has a copy.
#[derive(Clone)]
pub(super) struct RangeReader {
    pub(super) nodes: NodeStore,
    pub(super) tree: LayeredTree,
    pub(super) ranks: Range<u64>,
    pub(super) direction: Direction,
    pub(super) part_length: u64,
    pub(super) is_primary: bool,
    /// The index and the primary tree, if `tree` is an index that is not covering.
    pub(super) lookup: Option<(Index, LayeredTree)>,
    pub(super) row_reader: RowReader,
    /// Column indexes, with the ascending ranges that their cells must be in.
    pub(super) filters: Vec<(usize, Vec<KeyRange>)>,
}

/// Copies of entries. Sharing the nodes instead would make the consumer free them, which doubles
/// the time of a scan.
#[derive(Default)]
struct Batch {
    bytes: Bytes,
    /// The lengths of each key and value in `bytes`. An index entry has no value.
    lengths: VecDeque<(usize, Option<usize>)>,
    /// The number of entries read, including rows that failed a filter.
    read_count: u64,
    /// What ended the scan after these entries.
    error: Option<SqlError>,
    ends_part: bool,
}

pub(super) struct ReadAhead {
    /// One for each of `threads`.
    receivers: Vec<Receiver<Batch>>,
    threads: Vec<JoinHandle<()>>,
    /// The parts that have not been received completely.
    parts: Range<u64>,
    batch: Batch,
}

impl ReadAhead {
    /// Starts the workers, or returns `None` if the system refuses a thread.
    pub(super) fn start(reader: &RangeReader, worker_count: usize) -> Option<Self> {
        let parts = 0..(reader.ranks.end - reader.ranks.start).div_ceil(reader.part_length);
        let (receivers, threads, batch) = Default::default();
        let mut read_ahead = Self { receivers, threads, parts, batch };
        for index in 0..worker_count {
            let (reader, (sender, receiver)) = (reader.clone(), sync_channel(1));
            let parts = read_ahead.parts.clone().skip(index).step_by(worker_count);
            let thread = std::thread::Builder::new().spawn(|| reader.send_parts(parts, sender));
            read_ahead.receivers.push(receiver);
            read_ahead.threads.push(thread.ok()?);
        }
        Some(read_ahead)
    }

    /// Returns the next entry of `route`, and adds the entries read for it to `read_count`.
    pub(super) fn read_next_entry(
        &mut self,
        &Route { layout, is_covering, .. }: &Route,
        read_count: &mut u64,
    ) -> Result<Option<Entry>, SqlError> {
        loop {
            let Batch { bytes, lengths, error, .. } = &mut self.batch;
            if let Some((key_length, value_length)) = lengths.pop_front() {
                let key = bytes.split_to(key_length);
                return Ok(Some(match value_length {
                    Some(length) => Entry::Row { key, value: bytes.split_to(length) },
                    None => Entry::Index { layout, key, is_covering },
                }));
            }
            if error.is_some() || self.parts.is_empty() {
                return error.take().map_or(Ok(None), Err);
            }
            let receiver = &self.receivers[self.parts.start as usize % self.receivers.len()];
            self.batch = receiver.recv().map_err(|_| {
                SqlError::Evaluation("a scan thread ended before the end of its range".into())
            })?;
            self.parts.start += u64::from(self.batch.ends_part);
            *read_count += self.batch.read_count;
        }
    }
}

impl Drop for ReadAhead {
    /// No worker outlives the statement. Each stops at its next send.
    fn drop(&mut self) {
        self.receivers.clear();
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}

impl RangeReader {
    fn send_parts(mut self, parts: impl Iterator<Item = u64>, sender: SyncSender<Batch>) {
        for part in parts {
            let end = ((part + 1) * self.part_length).min(self.ranks.end - self.ranks.start);
            let mut offsets = part * self.part_length..end;
            while !offsets.is_empty() {
                let (mut batch, mut bytes) = (Batch::default(), Vec::new());
                batch.error = self.fill_batch(&mut batch, &mut bytes, &mut offsets).err();
                (batch.bytes, batch.ends_part) = (bytes.into(), offsets.is_empty());
                let has_failed = batch.error.is_some();
                if sender.send(batch).is_err() || has_failed {
                    return;
                }
            }
        }
    }

    /// Takes entries from `offsets`, which count in the scan's direction, until `bytes` is full.
    fn fill_batch(
        &mut self,
        batch: &mut Batch,
        bytes: &mut Vec<u8>,
        offsets: &mut Range<u64>,
    ) -> Result<(), SqlError> {
        let is_forward = self.direction == Direction::Forward;
        let Range { start, end } = self.ranks;
        let rank = if is_forward { start + offsets.start } else { end - 1 - offsets.start };
        let first_key = self.tree.get_key_at(&self.nodes, rank)?.unwrap_or_default();
        let (first, last) = (Bound::Included(&first_key[..]), Bound::Unbounded);
        let (start, end) = if is_forward { (first, last) } else { (last, first) };
        let mut cursor = self.tree.range(&self.nodes, start, end, self.direction);
        cursor.stop_caching();
        let mut cell = Vec::new();
        while bytes.len() < MAX_BATCH_SIZE
            && offsets.next().is_some()
            && let Some((key, value)) = cursor.next()?
        {
            batch.read_count += 1;
            let fetched_row = self.fetch_row(key);
            let (key, row) = match &fetched_row {
                Some((primary_key, row)) => (*primary_key, Some(&row[..])),
                None => (key, self.is_primary.then_some(value)),
            };
            // The first row always passes, so that SQLite keeps checking for cancellation.
            if let Some(row) = row.filter(|_| batch.read_count > 1)
                && !self.may_match(key, row, &mut cell)?
            {
                continue;
            }
            bytes.extend_from_slice(key);
            bytes.extend_from_slice(row.unwrap_or_default());
            batch.lengths.push_back((key.len(), row.map(<[u8]>::len)));
        }
        Ok(())
    }

    /// After a failure, the table's cursor repeats the lookup and reports the error.
    fn fetch_row<'k>(&self, index_key: &'k [u8]) -> Option<(&'k [u8], Bytes)> {
        let (index, rows) = self.lookup.as_ref()?;
        let key = index.get_primary_key(index_key).ok()?;
        Some((key, rows.get(&self.nodes, key).ok()??))
    }

    fn may_match(
        &mut self,
        key: &[u8],
        value: &[u8],
        cell: &mut Vec<u8>,
    ) -> Result<bool, SqlError> {
        if self.filters.is_empty() {
            return Ok(true);
        }
        let row = self.row_reader.read_row(key, value)?;
        for (column, ranges) in &self.filters {
            cell.clear();
            row.append_key_cells(&[*column], cell)?;
            let index = ranges.partition_point(|range| range.end <= *cell);
            if ranges.get(index).is_none_or(|range| range.start > *cell) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
