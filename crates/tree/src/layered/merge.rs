//! Reads several deltas as one.

use std::cmp::Ordering;
use std::ops::{Bound, Range};
use std::sync::Arc;

use super::block::{Block, Entry};
use super::delta::{Delta, DeltaLink};
use crate::cursor::Direction;
use crate::error::Result;
use crate::node_store::NodeStore;

/// A block's index in its delta, and an entry's index in that block.
type Position = (usize, usize);

/// The unread part of one delta.
struct Source {
    delta: Arc<Delta>,
    /// The positions of the range.
    range: Range<Position>,
    /// The blocks of `range` that have not been entered.
    blocks: Range<usize>,
    /// The current block, the index of the next entry, and the other entries that remain in it.
    head: Option<(Arc<Block>, usize, Range<usize>)>,
}

/// Returns the position after the keys that are less than `key`, or equal to it if `skips_key`.
/// It reads a block only if `key` is within that block's keys.
fn find_position(
    nodes: &NodeStore,
    delta: &Delta,
    key: &[u8],
    skips_key: bool,
) -> Result<Position> {
    let block_index = delta.find_block(key);
    let link = delta.blocks.get(block_index);
    let Some(link) = link.filter(|it| it.block.get().is_some() || *it.first_key <= *key) else {
        return Ok((block_index, 0));
    };
    let block = link.load(nodes)?;
    let index = if skips_key { block.find_upper_bound(key) } else { block.find_lower_bound(key) };
    Ok((block_index, index))
}

impl Source {
    #[inline]
    fn peek_key(&self) -> Option<&[u8]> {
        self.head.as_ref().map(|(block, index, _)| block.get_key(*index))
    }

    fn set_range(
        &mut self,
        nodes: &NodeStore,
        start: Bound<&[u8]>,
        end: Bound<&[u8]>,
    ) -> Result<()> {
        let start = match start {
            Bound::Included(key) => find_position(nodes, &self.delta, key, false)?,
            Bound::Excluded(key) => find_position(nodes, &self.delta, key, true)?,
            Bound::Unbounded => (0, 0),
        };
        let end = match end {
            Bound::Included(key) => find_position(nodes, &self.delta, key, true)?,
            Bound::Excluded(key) => find_position(nodes, &self.delta, key, false)?,
            Bound::Unbounded => (self.delta.blocks.len(), 0),
        };
        self.blocks = if start < end { start.0..end.0 + usize::from(end.1 > 0) } else { 0..0 };
        self.range = start..end;
        Ok(())
    }

    /// Moves to the first entry of the remaining blocks in `direction`.
    fn enter_block(&mut self, nodes: &NodeStore, direction: Direction) -> Result<()> {
        self.head = None;
        while self.head.is_none()
            && let Some(block_index) = direction.take_next(&mut self.blocks)
        {
            let (block, Range { start, end }) =
                (self.delta.blocks[block_index].load(nodes)?, &self.range);
            let first_index = if block_index == start.0 { start.1 } else { 0 };
            let mut entries = first_index..if block_index == end.0 { end.1 } else { block.len() };
            self.head =
                direction.take_next(&mut entries).map(|index| (block.clone(), index, entries));
        }
        Ok(())
    }

    fn take_entry(&mut self, nodes: &NodeStore, direction: Direction) -> Result<Option<Entry>> {
        let Some((block, index, entries)) = &mut self.head else { return Ok(None) };
        let entry = Entry::new(block.clone(), *index);
        match direction.take_next(entries) {
            Some(next_index) => *index = next_index,
            None => self.enter_block(nodes, direction)?,
        }
        Ok(Some(entry))
    }
}

/// Returns one entry for each key of some consecutive deltas, in key order.
pub(super) struct MergedDeltas {
    /// Oldest first.
    sources: Vec<Source>,
    /// The indexes of the sources that have entries left. The last has the next key and, of the
    /// sources with that key, is the newest.
    order: Vec<usize>,
    direction: Direction,
}

impl MergedDeltas {
    /// Returns a reader of `deltas`, which are given oldest first. It is exhausted until a seek.
    pub fn new(deltas: impl IntoIterator<Item = Arc<Delta>>) -> Self {
        let sources = deltas.into_iter().map(|delta| Source {
            delta,
            range: Range::default(),
            blocks: 0..0,
            head: None,
        });
        Self { sources: sources.collect(), order: Vec::new(), direction: Direction::Forward }
    }

    /// Like [`MergedDeltas::new`], for the targets of `links`.
    pub fn load(nodes: &NodeStore, links: &[DeltaLink]) -> Result<Self> {
        let deltas: Result<Vec<_>> = links.iter().map(|link| link.load(nodes).cloned()).collect();
        deltas.map(Self::new)
    }

    /// Selects all keys, in ascending order.
    pub fn select_all_keys(mut self, nodes: &NodeStore) -> Result<Self> {
        self.seek(nodes, Bound::Unbounded, Bound::Unbounded, Direction::Forward)?;
        Ok(self)
    }

    /// Moves to the first key of a range in `direction`.
    pub fn seek(
        &mut self,
        nodes: &NodeStore,
        start: Bound<&[u8]>,
        end: Bound<&[u8]>,
        direction: Direction,
    ) -> Result<()> {
        self.direction = direction;
        self.order.clear();
        for index in 0..self.sources.len() {
            let source = &mut self.sources[index];
            source.set_range(nodes, start, end)?;
            source.enter_block(nodes, direction)?;
            self.insert_source(index);
        }
        Ok(())
    }

    /// Adds source `index` to `order`. The largest delta usually has the next key too, so a linear
    /// search from the end takes few comparisons.
    fn insert_source(&mut self, index: usize) {
        let key @ Some(_) = self.sources[index].peek_key() else { return };
        let precedes = |&other: &usize| {
            let key_order = self.direction.orient(key.cmp(&self.sources[other].peek_key()));
            key_order.then(other.cmp(&index)) == Ordering::Less
        };
        let position = self.order.iter().rposition(precedes).map_or(0, |position| position + 1);
        self.order.insert(position, index);
    }

    #[inline]
    pub fn peek_key(&self) -> Option<&[u8]> {
        self.sources[*self.order.last()?].peek_key()
    }

    fn take_entry(&mut self, nodes: &NodeStore) -> Result<Option<Entry>> {
        let Some(index) = self.order.pop() else { return Ok(None) };
        let entry = self.sources[index].take_entry(nodes, self.direction)?;
        self.insert_source(index);
        Ok(entry)
    }

    pub fn read_entry(&mut self, nodes: &NodeStore) -> Result<Option<Entry>> {
        let Some(mut entry) = self.take_entry(nodes)? else { return Ok(None) };
        while self.peek_key() == Some(entry.key())
            && let Some(older) = self.take_entry(nodes)?
        {
            entry.existed = older.existed;
        }
        Ok(Some(entry))
    }
}
