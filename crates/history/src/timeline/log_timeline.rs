//! A timeline that indexes the end of a branch's log in memory, as far back as lookups reach.

use std::collections::{BTreeMap, HashSet, VecDeque};

use anabranch_tree::NodeStore;
use parking_lot::RwLock;

use super::copies::Excerpt;
use super::records::{find_written_row, list_written_rows};
use super::{Layer, Lookup, RecordBlock, RecordVisitor, Timeline, list_entry_records, scan_layers};
use crate::log_records::find_last_excerpt;
use crate::{Branch, Commit, Entry, Result};

/// Beyond this many records, a timeline for known commits omits the writes of other rows.
const MAX_UNFILTERED_RECORD_COUNT: usize = 8192;

/// The timeline of a clone. One value serves one state of one branch.
#[derive(Default)]
pub struct LogTimeline {
    indexed: RwLock<IndexedSuffix>,
}

impl LogTimeline {
    /// Returns a timeline for merging `commits`, whose memory does not grow with the log's writes to
    /// other rows. The first lookup that needs an omitted write makes it index everything.
    pub fn for_commits(commits: &[Commit]) -> Self {
        let selected_rows = Some(commits.iter().flat_map(list_written_rows).collect());
        Self { indexed: IndexedSuffix { selected_rows, ..IndexedSuffix::default() }.into() }
    }

    /// Returns the number of records in memory.
    pub fn count_records(&self) -> usize {
        self.indexed.read().layers.iter().map(Layer::get_record_count).sum()
    }
}

#[derive(Default)]
struct IndexedSuffix {
    /// If set, the writes of other rows may be omitted.
    selected_rows: Option<HashSet<Vec<u8>>>,
    is_filtered: bool,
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

    fn is_selected(&self, subject: &[u8]) -> bool {
        let rows = self.selected_rows.as_ref().filter(|_| self.is_filtered);
        rows.zip(find_written_row(subject)).is_none_or(|(rows, row)| rows.contains(row))
    }

    fn add_entry_records(&mut self, entry: &Entry, records: &mut RecordBlock) {
        self.is_filtered |= self.selected_rows.is_some()
            && records.get_record_count() > MAX_UNFILTERED_RECORD_COUNT;
        if !self.is_filtered {
            return list_entry_records(entry, records);
        }
        let mut entry_records = RecordBlock::with_commit_capacity();
        list_entry_records(entry, &mut entry_records);
        records.add_selected(&entry_records, |subject| self.is_selected(subject));
    }

    fn extend(&mut self, nodes: &NodeStore, branch: &Branch, position: u64) -> Result<()> {
        let end_position = self.get_first_position(branch);
        let (mut first_position, mut index) = (end_position, branch.tip.index - self.entry_count);
        let (mut records, mut incomplete) = (RecordBlock::default(), Vec::new());
        while first_position > position {
            let (excerpt_index, excerpt) = find_last_excerpt(nodes, &branch.log, index)?.unzip();
            let mut entries = branch.read_history_after(nodes, excerpt_index.unwrap_or(0), index);
            while first_position > position
                && Some(index) > excerpt_index
                && let Some(entry) = entries.next().transpose()?
            {
                self.add_entry_records(&entry, &mut records);
                (first_position, index) = (entry.first_position, entry.previous.index);
            }
            if let Some(excerpt) = excerpt.filter(|_| first_position > position) {
                excerpt.records.iter().for_each(|(key, value)| records.add_encoded(key, value));
                incomplete.push((excerpt.source, (index, excerpt.positions.end)));
                (first_position, index) = (excerpt.positions.start, index - 1);
            }
        }
        for (source, entry) in incomplete {
            self.incomplete_entries.entry(source).or_default().push_back(entry);
        }
        if first_position < end_position {
            self.layers.push(Layer::new(records, end_position));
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
