//! Access to a branch's log. A branch value holds a consecutive end of it, possibly empty.

mod salvage;

use std::ops::RangeInclusive;

use anabranch_base::Record;
use anabranch_tree::{Change, Direction, LayeredTree, NodeStore, map_batch};
use bytes::Bytes;

use crate::log_records::{
    create_excerpt_insertion, decode_index, encode_first_key, list_insertions, read_records,
    remove_records,
};
use crate::memory::list_batches;
use crate::timeline::Excerpt;
use crate::{Branch, Commit, Entry, EntryReference, HistoryError, Result};

/// From this many entries on, the thread pool encodes, decodes and hashes them.
pub const PARALLEL_ENTRY_COUNT: usize = 256;

/// Maps `entries` in order, on several threads if they are many.
pub fn map_entries<'a, T: Send>(
    entries: &'a [Entry],
    map: impl Fn(&'a Entry) -> T + Send + Sync,
) -> Vec<T> {
    map_batch(entries, entries.len(), PARALLEL_ENTRY_COUNT, map)
}

impl Branch {
    /// Returns the index of the first entry that this value holds, or the next index if none.
    pub fn find_first_held_index(&self, nodes: &NodeStore) -> Result<u64> {
        self.log.scan(nodes).next_key()?.map_or(Ok(self.tip.index + 1), decode_index)
    }

    /// Returns whether this value holds the entry with `index`.
    pub(crate) fn holds_entry(&self, nodes: &NodeStore, index: u64) -> Result<bool> {
        Ok(self.log.contains_key(nodes, &encode_first_key(index))?)
    }

    /// Returns the entry with `index`.
    pub fn get_entry(&self, nodes: &NodeStore, index: u64) -> Result<Entry> {
        let encoded =
            read_records(nodes, &self.log, index..=index, Direction::Forward, usize::MAX).next();
        Ok(Entry::from_record(&encoded.ok_or(HistoryError::EntryNotHeld(index))??)?)
    }

    /// Returns the entry that has the commit at `position`. Nearly every entry has a commit, so the
    /// search reads no older part of the log than that implies.
    pub(crate) fn find_entry_at(&self, nodes: &NodeStore, position: u64) -> Result<Entry> {
        let (mut low, mut high) = (0, self.tip.index);
        let mut distance = self.end_position.saturating_sub(position).max(1);
        while low < high {
            let index = low.midpoint(high).max(high.saturating_sub(distance));
            distance = distance.saturating_mul(2);
            let is_earlier = match self.find_entry_end(nodes, index) {
                Err(HistoryError::EntryNotHeld(_)) => true,
                end => end?.is_some_and(|(_, end)| end <= position),
            };
            if is_earlier { low = index + 1 } else { high = index }
        }
        self.get_entry(nodes, low)
    }

    /// Returns the commit at `position`.
    pub(crate) fn get_commit_at(&self, nodes: &NodeStore, position: u64) -> Result<Commit> {
        let entry = self.find_entry_at(nodes, position)?;
        self.require_trees(&entry)?;
        let found = entry.list_stamped_commits().find(|(stamp, _)| stamp.position == position);
        found.map(|(_, commit)| commit.clone()).ok_or_else(|| {
            HistoryError::Inconsistent(format!("the log has no commit at position {position}"))
        })
    }

    /// Returns the ID of the entry with `index`, or `None` if the log is shorter.
    pub fn find_entry_reference(
        &self,
        nodes: &NodeStore,
        index: u64,
    ) -> Result<Option<EntryReference>> {
        Ok(self.find_entry_end(nodes, index)?.map(|(reference, _)| reference))
    }

    /// Returns whether `entry` is an entry of this log.
    pub fn contains_entry(&self, nodes: &NodeStore, entry: &EntryReference) -> Result<bool> {
        Ok(self.find_entry_reference(nodes, entry.index)?.as_ref() == Some(entry))
    }

    /// Returns the number of commits in the entries after the one with `index`.
    pub fn count_commits_after(&self, nodes: &NodeStore, index: u64) -> Result<u64> {
        let end = self.find_entry_end(nodes, index)?;
        Ok(end.map_or(0, |(_, position)| self.end_position - position))
    }

    /// Returns the position after `entry`, if the log has that.
    pub(crate) fn find_position_after(
        &self,
        nodes: &NodeStore,
        entry: &EntryReference,
    ) -> Result<Option<u64>> {
        let found = self.find_entry_end(nodes, entry.index)?;
        Ok(found.filter(|(reference, _)| reference == entry).map(|(_, end_position)| end_position))
    }

    /// Returns the ID of the entry with `index` and the position after its commits.
    pub(crate) fn find_entry_end(
        &self,
        nodes: &NodeStore,
        index: u64,
    ) -> Result<Option<(EntryReference, u64)>> {
        if index == 0 {
            return Ok(Some((EntryReference::default(), 0)));
        }
        if index >= self.tip.index {
            return Ok((index == self.tip.index).then_some((self.tip, self.end_position)));
        }
        let encoded = self.log.get(nodes, &encode_first_key(index + 1))?;
        let encoded = encoded.ok_or(HistoryError::EntryNotHeld(index + 1))?;
        Ok(Some(Entry::decode_start(&encoded)?))
    }

    /// Returns whether the first entry has format version 1 or 2, or cannot be read.
    pub fn has_legacy_entries(&self, nodes: &NodeStore) -> bool {
        let entries = self.read_encoded_entries(nodes, 1..=1, Direction::Forward);
        let first = entries.and_then(|mut entries| entries.next().transpose());
        first.map_or(true, |record| record.is_some_and(|it| matches!(it.first(), Some(1 | 2))))
    }

    /// Returns the encoded entries with the given indexes, in `direction`.
    pub fn read_encoded_entries(
        &self,
        nodes: &NodeStore,
        indexes: RangeInclusive<u64>,
        direction: Direction,
    ) -> Result<impl Iterator<Item = Result<Bytes>> + use<>> {
        self.require_held(nodes, &indexes)?;
        Ok(read_records(nodes, &self.log, indexes, direction, usize::MAX))
    }

    /// Returns the encoded entries with the given indexes, up to the first that is longer than
    /// `max_length`. No more of that one is read.
    pub fn read_short_entries(
        &self,
        nodes: &NodeStore,
        indexes: RangeInclusive<u64>,
        max_length: usize,
    ) -> Result<impl Iterator<Item = Result<Bytes>> + use<>> {
        self.require_held(nodes, &indexes)?;
        Ok(read_records(nodes, &self.log, indexes, Direction::Forward, max_length))
    }

    fn require_held(&self, nodes: &NodeStore, indexes: &RangeInclusive<u64>) -> Result<()> {
        let (first, last) = (*indexes.start().max(&1), *indexes.end());
        if first <= last.min(self.tip.index) && !self.holds_entry(nodes, first)? {
            return Err(HistoryError::EntryNotHeld(first));
        }
        Ok(())
    }

    /// Returns the entries with the given indexes, in `direction`.
    pub fn read_entries(
        &self,
        nodes: &NodeStore,
        indexes: RangeInclusive<u64>,
        direction: Direction,
    ) -> Result<impl Iterator<Item = Result<Entry>> + use<>> {
        let encoded_entries = self.read_encoded_entries(nodes, indexes, direction)?;
        Ok(encoded_entries.map(|encoded| Ok(Entry::from_record(&encoded?)?)))
    }

    /// Returns the held entries up to `last_index`, newest first. It reads no chunk before the first is requested,
    /// and never those at the start of the log in advance.
    pub fn read_held_entries_backward(
        &self,
        nodes: &NodeStore,
        last_index: u64,
    ) -> impl Iterator<Item = Result<Entry>> + use<> {
        let (nodes, log) = (nodes.clone(), self.log.clone());
        let read =
            move || read_records(&nodes, &log, 1..=last_index, Direction::Backward, usize::MAX);
        std::iter::once_with(read).flatten().map(|encoded| Ok(Entry::from_record(&encoded?)?))
    }

    /// Adds older `entries`, oldest first, that end directly before the first held entry. The hash
    /// chain verifies them. A merge or a rewind reads them only after [`Branch::retain_trees`].
    pub fn prepend_entries(&mut self, nodes: &NodeStore, entries: &[Entry]) -> Result<()> {
        let index = self.find_first_held_index(nodes)? - 1;
        let mut expected = self.find_entry_reference(nodes, index)?.unwrap_or(self.tip);
        for entry in entries.iter().rev() {
            if entry.compute_reference() != expected {
                return Err(HistoryError::BrokenLog { index: entry.get_index(), tip: expected });
            }
            expected = entry.previous;
        }
        self.insert_log_records(nodes, entries)
    }

    /// Returns whether this value holds an entry up to `last_index`, or its trees, and `other` does not.
    pub fn holds_more_history(
        &self,
        nodes: &NodeStore,
        other: &Self,
        last_index: u64,
    ) -> Result<bool> {
        if self
            .bulk_trees
            .range(..=last_index)
            .any(|(index, _)| !other.bulk_trees.contains_key(index))
        {
            return Ok(true);
        }
        let last_absent = (other.find_first_held_index(nodes)? - 1).min(last_index);
        Ok(last_absent > 0 && self.holds_entry(nodes, last_absent)?)
    }

    /// Returns the tree of the held entries, and the trees that those name.
    pub fn list_log_trees(&self) -> impl Iterator<Item = LayeredTree> {
        self.bulk_trees.values().flatten().map(|tree| tree.clone().into()).chain([self.log.clone()])
    }

    /// Adds the entries up to `common`, and their trees, that only `other` holds. Both logs must have
    /// that entry, and this value must hold the later ones. Only those are read.
    pub fn adopt_entries(
        &mut self,
        nodes: &NodeStore,
        other: &Self,
        common: EntryReference,
    ) -> Result<()> {
        if !self.contains_entry(nodes, &common)? || !other.contains_entry(nodes, &common)? {
            return Err(HistoryError::BrokenLog { index: common.index, tip: self.tip });
        }
        if other.find_first_held_index(nodes)? < self.find_first_held_index(nodes)? {
            let later_indexes = common.index + 1..=u64::MAX;
            let log = remove_records(nodes, &other.log, later_indexes.clone())?;
            let mut extended = Self { log, ..self.clone() };
            for batch in self.read_entry_batches(nodes, later_indexes, Direction::Forward)? {
                extended.insert_log_records(nodes, &batch?)?;
                nodes.put_object(&extended, &[])?;
                extended = extended.to_stored()?;
            }
            *self = extended;
        }
        let trees = other.bulk_trees.range(..=common.index);
        self.bulk_trees.extend(trees.map(|(&index, trees)| (index, trees.clone())));
        Ok(())
    }

    /// Records that the chunks of [`Entry::list_trees`] are present for this entry of the log.
    pub fn retain_trees(&mut self, entry: &Entry) {
        let trees = entry.list_trees();
        if !trees.is_empty() {
            self.bulk_trees.insert(entry.get_index(), trees);
            self.bulk_end_position = self.bulk_end_position.max(entry.get_end_position());
        }
    }

    /// Returns the entries from `last_index` backward, and then an error that names the first entry
    /// which is absent or whose trees are. The caller stops before that if it needs no more.
    pub fn read_history<'a>(
        &'a self,
        nodes: &NodeStore,
        last_index: u64,
    ) -> Result<impl Iterator<Item = Result<Entry>> + use<'a>> {
        let indexes = 1..=last_index;
        let mut records = read_records(nodes, &self.log, indexes, Direction::Backward, usize::MAX);
        Ok((0..=last_index.min(self.tip.index)).rev().map(move |index| {
            let record = records.next().ok_or(HistoryError::EntryNotHeld(index))??;
            let entry = Entry::from_record(&record)?;
            self.require_trees(&entry).map(|()| entry)
        }))
    }

    /// Like [`Self::read_entries`], in batches of bounded size.
    pub fn read_entry_batches(
        &self,
        nodes: &NodeStore,
        indexes: RangeInclusive<u64>,
        direction: Direction,
    ) -> Result<impl Iterator<Item = Result<Vec<Entry>>> + use<>> {
        let batches =
            list_batches(self.read_encoded_entries(nodes, indexes, direction)?, Bytes::len);
        Ok(batches
            .map(|batch| batch?.iter().map(|record| Ok(Entry::from_record(record)?)).collect()))
    }

    /// Fails unless the chunks of [`Entry::list_trees`] are present for this entry of the log.
    pub fn require_trees(&self, entry: &Entry) -> Result<()> {
        match self.bulk_trees.contains_key(&entry.get_index()) || entry.list_trees().is_empty() {
            true => Ok(()),
            false => Err(HistoryError::EntryNotHeld(entry.get_index())),
        }
    }

    /// Appends `entries` to the log and advances the counters. The caller applies their effects.
    pub(crate) fn append_entries(&mut self, nodes: &NodeStore, entries: &[Entry]) -> Result<()> {
        for (entry, reference) in entries.iter().zip(map_entries(entries, Entry::compute_reference))
        {
            if entry.previous != self.tip || entry.first_position != self.end_position {
                return Err(HistoryError::BrokenLog { index: entry.get_index(), tip: self.tip });
            }
            self.tip = reference;
            self.end_position = entry.get_end_position();
            self.visible_commit_count += entry.count_visible_commits();
            if entry.effects.iter().any(|effect| effect.base.is_some()) {
                self.late_end_position = self.end_position;
            }
            self.retain_trees(entry);
        }
        self.insert_log_records(nodes, entries)
    }

    fn insert_log_records(&mut self, nodes: &NodeStore, entries: &[Entry]) -> Result<()> {
        let list_edits =
            |entry: &Entry| list_insertions(entry.get_index(), entry.to_record().into());
        let mut edits: Vec<_> = map_entries(entries, list_edits).into_iter().flatten().collect();
        for entry in entries {
            let excerpt = Excerpt::from_entry(entry);
            edits.extend(excerpt.map(|it| create_excerpt_insertion(entry.get_index(), &it)));
        }
        let insertions = edits.into_iter().map(|edit| Change { edit, existed: false });
        self.log = self.log.apply_changes(nodes, &Vec::from_iter(insertions))?;
        Ok(())
    }
}
