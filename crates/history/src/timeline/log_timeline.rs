//! A timeline that indexes the end of a branch's log in memory, as far back as lookups reach.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::Arc;

use anabranch_base::Record;
use anabranch_table::{Key, RowId, TableSchema, Value};
use anabranch_tree::{Direction, NodeStore, map_batch};
use bytes::Bytes;
use parking_lot::RwLock;

use super::copies::Excerpt;
use super::entry_index::{EntryIndex, IndexReader};
use super::records::{find_written_row, select_entry_records};
use super::{Layer, Lookup, RecordBlock, RecordVisitor, Timeline, scan_layers};
use crate::log_records::{find_last_excerpt, read_records};
use crate::memory::list_batches;
use crate::{Branch, Commit, Entry, History, HistoryError, PARALLEL_ENTRY_COUNT, Result, RowWrite};

/// Beyond entries of this many bytes, a timeline for known commits omits the writes of other rows.
const MAX_UNFILTERED_LENGTH: usize = 128 << 10;
/// The entries that one task decodes and indexes.
const TASK_ENTRY_COUNT: usize = 64;

/// The timeline of a clone. One value serves one state of one branch.
#[derive(Default)]
pub struct LogTimeline {
    indexed: RwLock<IndexedSuffix>,
    index_reader: Option<Box<IndexReader>>,
}

impl LogTimeline {
    /// Returns a timeline for merging `commits`, whose memory does not grow with the log's writes to
    /// other rows. The first lookup that needs an omitted write makes it index everything.
    /// `schemas` is a branch that has the versions of those commits.
    pub fn for_commits(history: &History, schemas: &Branch, commits: &[Commit]) -> Self {
        let mut timeline = Self::default();
        timeline.select_commits(history, schemas, commits);
        timeline
    }

    /// Adds `commits` to those of [`Self::for_commits`], and forgets what is indexed.
    pub fn select_commits(&mut self, history: &History, schemas: &Branch, commits: &[Commit]) {
        let mut rows = self.indexed.get_mut().selected_rows.take().unwrap_or_default();
        for changeset in commits.iter().flat_map(|commit| commit.list_affected_changesets()) {
            let schema = history.get_schema(schemas, changeset.version).ok();
            for (row, write) in changeset.list_row_writes() {
                let table = schema.as_ref().and_then(|schema| schema.get_table(row.table));
                rows.extend(
                    list_related_rows(table.map(Arc::as_ref), write).into_iter().chain([row]),
                );
            }
        }
        self.indexed = IndexedSuffix { selected_rows: Some(rows), ..Default::default() }.into();
    }

    /// Returns this timeline, which then decodes only those entries of `index` that its lookups need.
    /// An index of another log has no effect.
    pub fn with_entry_index(mut self, index: Option<EntryIndex>) -> Self {
        self.index_reader = index.map(|index| {
            let selected_rows = self.indexed.get_mut().selected_rows.clone();
            let indexed = IndexedSuffix { selected_rows, ..Default::default() }.into();
            IndexReader::new(index, Self { indexed, index_reader: None }).into()
        });
        self
    }

    /// Returns the number of records in memory.
    pub fn count_records(&self) -> usize {
        self.indexed.read().layers.iter().map(Layer::get_record_count).sum::<usize>()
            + self.index_reader.as_ref().map_or(0, |reader| reader.count_records())
    }
}

/// Returns the other rows whose writes the guard usually reads for `write` to `table`: the parents that it
/// refers to, and the sources of those rows and of its own at older versions.
fn list_related_rows(table: Option<&TableSchema>, write: &RowWrite) -> Vec<RowId> {
    let parents = write.metadata.iter().flat_map(|metadata| &metadata.parents);
    let origins = write.observed_base.iter().flat_map(|base| &base.origins);
    let origins = origins.chain(parents.clone().flat_map(|parent| &parent.origins));
    let mut rows = Vec::from_iter(origins.map(|origin| origin.source.clone()));
    let Some(table) = table.filter(|table| !table.foreign_keys.is_empty()) else { return rows };
    let unwritten = Some(vec![Value::Null; table.columns.len()]);
    let Ok(Some(cells)) = write.delta.apply(table, &write.key, unwritten) else { return rows };
    for (index, foreign_key) in (0..).zip(&table.foreign_keys) {
        let observed = parents.clone().find(|parent| parent.foreign_key_index == index);
        let values = table.get_column_indexes(&foreign_key.columns).map(|it| &cells[it]);
        let key =
            observed.and_then(|it| it.key.clone()).unwrap_or_else(|| Key::from_values(values));
        rows.push(RowId { table: foreign_key.parent_table, key });
    }
    rows
}

#[derive(Default)]
struct IndexedSuffix {
    /// If set, the writes of other rows may be omitted.
    selected_rows: Option<HashSet<RowId>>,
    /// The encoded length of the entries that were read.
    read_length: usize,
    /// Newest first.
    layers: Vec<Layer>,
    entry_count: u64,
    position_count: u64,
    /// For each source, the index and the end position of the entries of which only the excerpt is
    /// indexed, newest first.
    incomplete_entries: BTreeMap<u64, VecDeque<(u64, u64)>>,
}

impl IndexedSuffix {
    fn get_first_position(&self, branch: &Branch) -> u64 {
        branch.end_position - self.position_count
    }

    /// Returns the only rows whose writes are indexed, if the others are omitted.
    fn get_selected_rows(&self) -> Option<&HashSet<RowId>> {
        self.selected_rows.as_ref().filter(|_| self.read_length > MAX_UNFILTERED_LENGTH)
    }

    fn is_selected(&self, subject: &[u8]) -> bool {
        let Some(rows) = self.get_selected_rows() else { return true };
        find_written_row(subject).is_none_or(|row| rows.contains(&row))
    }

    /// Returns the records of the `encoded` entries.
    fn list_records(&mut self, branch: &Branch, encoded: &[Bytes]) -> Result<Vec<RecordBlock>> {
        self.read_length += encoded.iter().map(Bytes::len).sum::<usize>();
        let selected_rows = self.get_selected_rows();
        let list_group_records = |group: &&[Bytes]| {
            let mut records = RecordBlock::default();
            for encoded in *group {
                let entry = Entry::from_record(encoded)?;
                branch.require_trees(&entry)?;
                select_entry_records(&entry, selected_rows, &mut records);
            }
            Ok(records)
        };
        let groups = Vec::from_iter(encoded.chunks(TASK_ENTRY_COUNT));
        // A thread of the pool could steal a task that waits for the lock of this value.
        let blocks: Vec<_> = match rayon::current_thread_index() {
            Some(_) => groups.iter().map(list_group_records).collect(),
            None => map_batch(&groups, encoded.len(), PARALLEL_ENTRY_COUNT, list_group_records),
        };
        blocks.into_iter().collect()
    }

    fn extend(&mut self, nodes: &NodeStore, branch: &Branch, position: u64) -> Result<()> {
        let end_position = self.get_first_position(branch);
        let (mut first_position, mut index) = (end_position, branch.tip.index - self.entry_count);
        let (mut blocks, mut incomplete) = (Vec::new(), Vec::new());
        while first_position > position {
            let (excerpt_index, excerpt) = find_last_excerpt(nodes, &branch.log, index)?.unzip();
            let indexes = excerpt_index.unwrap_or(0) + 1..=index;
            let mut log =
                read_records(nodes, &branch.log, indexes, Direction::Backward, usize::MAX);
            let entries = std::iter::from_fn(|| {
                (first_position > position && Some(index) > excerpt_index).then(|| -> Result<_> {
                    let encoded = log.next().ok_or(HistoryError::EntryNotHeld(index))??;
                    let (previous, start) = Entry::decode_start(&encoded)?;
                    (first_position, index) = (start, previous.index);
                    Ok(encoded)
                })
            });
            for batch in list_batches(entries, Bytes::len) {
                blocks.extend(self.list_records(branch, &batch?)?);
            }
            if let Some(excerpt) = excerpt.filter(|_| first_position > position) {
                let records = blocks.push_mut(RecordBlock::default());
                excerpt.records.iter().for_each(|(key, value)| records.add_encoded(key, value));
                incomplete.push((excerpt.source, (index, excerpt.positions.end)));
                (first_position, index) = (excerpt.positions.start, index - 1);
            }
        }
        for (source, entry) in incomplete {
            self.incomplete_entries.entry(source).or_default().push_back(entry);
        }
        if first_position < end_position {
            self.layers.push(Layer::new(RecordBlock::concatenate(blocks), end_position));
        }
        self.entry_count = branch.tip.index - index;
        self.position_count = branch.end_position - first_position;
        Ok(())
    }

    /// Returns whether `lookup` needs records that an excerpt omits.
    fn lacks_copies(&self, lookup: &Lookup) -> bool {
        self.incomplete_entries.iter().any(|(&source, entries)| {
            entries.front().is_some_and(|&(_, end)| end > lookup.get_first_position_of(source))
        })
    }

    /// Indexes the omitted records that `lookup` needs.
    fn add_copies(&mut self, nodes: &NodeStore, branch: &Branch, lookup: &Lookup) -> Result<()> {
        let (mut records, mut remaining) =
            (RecordBlock::default(), self.incomplete_entries.clone());
        for (&source, entries) in &mut remaining {
            // Reaching twice as far back keeps the number of calls logarithmic.
            let position = lookup.get_first_position_of(source).min(branch.end_position);
            let position = position.saturating_sub(branch.end_position - position);
            while let Some((index, _)) = entries.pop_front_if(|(_, end)| *end > position) {
                let entry = branch.get_entry(nodes, index)?;
                branch.require_trees(&entry)?;
                Excerpt::list_omitted_records(&entry, source, &mut records);
            }
        }
        // These positions lie between those of the other layers.
        let added = Layer::new(records, branch.end_position);
        let others = self.layers.iter().rev().fold(Layer::default(), |all, newer| all.merge(newer));
        (self.layers, self.incomplete_entries) = (vec![others.merge(&added)], remaining);
        Ok(())
    }
}

impl Timeline for LogTimeline {
    fn scan(
        &self,
        nodes: &NodeStore,
        branch: &Branch,
        lookup: &Lookup,
        visit: RecordVisitor,
    ) -> Result<()> {
        let first_position = match &self.index_reader {
            Some(reader) => reader.scan_start(nodes, branch, lookup, visit)?,
            None => lookup.first_position,
        };
        let lookup = &Lookup { first_position, ..*lookup };
        loop {
            let indexed = self.indexed.read();
            if indexed.get_first_position(branch) <= lookup.first_position
                && !indexed.lacks_copies(lookup)
                && indexed.is_selected(lookup.subject)
            {
                return scan_layers(indexed.layers.iter().rev(), lookup, visit);
            }
            drop(indexed);
            let mut indexed = self.indexed.write();
            if !indexed.is_selected(lookup.subject) {
                *indexed = IndexedSuffix::default();
            }
            indexed.extend(nodes, branch, lookup.first_position)?;
            if indexed.lacks_copies(lookup) {
                indexed.add_copies(nodes, branch, lookup)?;
            }
        }
    }
}
