//! Answers the lookups of clones from a [`WriteIndex`], as of an earlier entry and in bounded pages.

use std::collections::HashMap;
use std::ops::{Bound, ControlFlow, Range};

use anabranch_tree::{Direction, NodeStore, TreeError};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::layer::{decode_record_key, encode_record_key};
use super::{Lookup, RecordVisitor, Timeline, WriteIndex};
use crate::{Branch, Result};

/// A record counts as this many further bytes, so that empty values fill a page too.
const RECORD_OVERHEAD: usize = 32;
/// The same for each tree that a query searches.
const SEARCH_OVERHEAD: usize = 512;

/// Asks for the records of `subject` at `first_position` or later.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TimelineQuery {
    /// The start of the records' keys.
    pub subject: Bytes,
    /// The smallest position.
    pub first_position: u64,
}

/// The answer to a [`TimelineQuery`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineRecords {
    /// The position and the value of each record, oldest first.
    pub records: Vec<(u64, Bytes)>,
    /// If set, the records from this position on did not fit.
    pub next_position: Option<u64>,
}

/// The answer under construction.
struct Page {
    answer: TimelineRecords,
    free_length: usize,
}

impl Page {
    /// An answer ends between two positions, and has at least one.
    fn add_record(&mut self, position: u64, value: &[u8]) -> ControlFlow<()> {
        let records = &mut self.answer.records;
        if self.free_length == 0 && records.last().is_some_and(|(last, _)| *last < position) {
            self.answer.next_position = Some(position);
            return ControlFlow::Break(());
        }
        self.free_length = self.free_length.saturating_sub(RECORD_OVERHEAD + value.len());
        records.push((position, Bytes::copy_from_slice(value)));
        ControlFlow::Continue(())
    }
}

impl WriteIndex {
    /// Returns the records up to the entry of `branch` with `entry_index`, for a non-empty prefix of
    /// `queries`. The result ends soon after `max_length` bytes.
    pub fn answer_queries(
        &self,
        nodes: &NodeStore,
        branch: &Branch,
        entry_index: u64,
        queries: &[TimelineQuery],
        max_length: usize,
    ) -> Result<Vec<TimelineRecords>> {
        let end_position = branch.end_position - branch.count_commits_after(nodes, entry_index)?;
        let mut page = Page { answer: TimelineRecords::default(), free_length: max_length };
        let mut answers = Vec::new();
        for TimelineQuery { subject, first_position } in queries {
            self.read_records(nodes, subject, *first_position..end_position, &mut page)?;
            answers.push(std::mem::take(&mut page.answer));
            if page.free_length == 0 {
                break;
            }
        }
        Ok(answers)
    }

    fn read_records(
        &self,
        nodes: &NodeStore,
        subject: &[u8],
        positions: Range<u64>,
        page: &mut Page,
    ) -> Result<()> {
        let [start, end] =
            [positions.start, positions.end].map(|it| encode_record_key(subject, it));
        for partition in self.list_partitions(positions.clone()) {
            page.free_length = page.free_length.saturating_sub(SEARCH_OVERHEAD);
            let (start, end) = (Bound::Included(&start[..]), Bound::Excluded(&end[..]));
            let mut cursor = partition.tree.range(nodes, start, end, Direction::Forward);
            while let Some((key, value)) = cursor.next()? {
                let (found_subject, position) = decode_record_key(key);
                // A client can name a subject that is only the start of others.
                if found_subject != subject {
                    break;
                }
                if page.add_record(position, value).is_break() {
                    return Ok(());
                }
            }
        }
        let records = self.list_layers().flat_map(|it| it.find_records(subject, positions.start));
        let _ = (records.take_while(|(position, _)| *position < positions.end))
            .try_for_each(|(position, value)| page.add_record(position, value));
        Ok(())
    }
}

/// The timeline of any earlier state of an index's log. It keeps the answers that it gives.
pub struct RecordingTimeline<'a> {
    /// The store of the index, which need not be that of the merge.
    nodes: &'a NodeStore,
    index: &'a WriteIndex,
    /// The answers, and how many bytes further ones may have.
    recording: Mutex<(HashMap<TimelineQuery, TimelineRecords>, usize)>,
}

impl<'a> RecordingTimeline<'a> {
    /// Returns a timeline whose lookups fail as cancelled once their answers have `max_length` bytes.
    pub fn new(nodes: &'a NodeStore, index: &'a WriteIndex, max_length: usize) -> Self {
        Self { nodes, index, recording: Mutex::new((HashMap::new(), max_length)) }
    }

    /// Returns each lookup that has succeeded, with its answer.
    pub fn into_lookups(self) -> impl Iterator<Item = (TimelineQuery, TimelineRecords)> + use<> {
        self.recording.into_inner().0.into_iter()
    }
}

impl Timeline for RecordingTimeline<'_> {
    fn is_complete(&self) -> bool {
        true
    }

    fn scan(
        &self,
        _: &NodeStore,
        branch: &Branch,
        lookup: &Lookup,
        visit: RecordVisitor,
    ) -> Result<()> {
        let (subject, first_position) =
            (Bytes::copy_from_slice(lookup.subject), lookup.first_position);
        let (query, mut recording) =
            (TimelineQuery { subject, first_position }, self.recording.lock());
        if !recording.0.contains_key(&query) {
            let free_length = recording.1.saturating_sub(RECORD_OVERHEAD + query.subject.len());
            let mut page = Page { answer: TimelineRecords::default(), free_length };
            let positions = first_position..branch.end_position;
            self.index.read_records(self.nodes, lookup.subject, positions, &mut page)?;
            recording.1 = page.free_length;
            if page.free_length == 0 {
                return Err(TreeError::Cancelled.into());
            }
            recording.0.insert(query.clone(), page.answer);
        }
        let records = recording.0[&query].records.clone();
        drop(recording);
        records.iter().try_for_each(|(_, value)| visit(value))
    }
}
