//! Reads several deltas as one.

use std::cmp::Ordering;
use std::ops::{Bound, Range};
use std::sync::Arc;

use super::block::{Block, Entry};
use super::delta::{Delta, DeltaLink};
use crate::cursor::Direction;
use crate::error::Result;
use crate::node_store::NodeStore;

/// A position in one delta.
struct Source {
    delta: Arc<Delta>,
    /// The blocks that intersect the range and have not been read.
    blocks: Range<usize>,
    /// The block and the index of the next entry.
    head: Option<(Arc<Block>, usize)>,
}

impl Source {
    #[inline]
    fn peek_key(&self) -> Option<&[u8]> {
        self.head.as_ref().map(|(block, index)| block.get_key(*index))
    }

    /// Moves to the first entry of the remaining blocks, in `direction`, that is within `bound`.
    fn enter_block(
        &mut self,
        nodes: &NodeStore,
        bound: Bound<&[u8]>,
        direction: Direction,
    ) -> Result<()> {
        self.head = None;
        while self.head.is_none()
            && let Some(block_index) = direction.take_next(&mut self.blocks)
        {
            let block = self.delta.blocks[block_index].load(nodes)?;
            let find_upper_bound = |key| block.find_key(key).map_or_else(|it| it, |it| it + 1);
            let mut entries = match (direction, bound) {
                (_, Bound::Unbounded) => 0..block.len(),
                (Direction::Forward, Bound::Included(key)) => {
                    block.find_lower_bound(key)..block.len()
                }
                (Direction::Forward, Bound::Excluded(key)) => find_upper_bound(key)..block.len(),
                (Direction::Backward, Bound::Included(key)) => 0..find_upper_bound(key),
                (Direction::Backward, Bound::Excluded(key)) => 0..block.find_lower_bound(key),
            };
            self.head = direction.take_next(&mut entries).map(|index| (block.clone(), index));
        }
        Ok(())
    }

    fn take_entry(&mut self, nodes: &NodeStore, direction: Direction) -> Result<Option<Entry>> {
        let Some((block, index)) = &mut self.head else { return Ok(None) };
        let entry = Entry::new(block.clone(), *index);
        *index = if direction == Direction::Forward { *index + 1 } else { index.wrapping_sub(1) };
        if *index >= block.len() {
            self.enter_block(nodes, Bound::Unbounded, direction)?;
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
        let sources = deltas.into_iter().map(|delta| Source { delta, blocks: 0..0, head: None });
        Self { sources: sources.collect(), order: Vec::new(), direction: Direction::Forward }
    }

    /// Like [`MergedDeltas::new`], for the targets of `links`.
    pub fn load(nodes: &NodeStore, links: &[DeltaLink]) -> Result<Self> {
        let deltas: Result<Vec<_>> = links.iter().map(|link| link.load(nodes).cloned()).collect();
        deltas.map(Self::new)
    }

    /// Moves to the smallest key.
    pub fn rewind(mut self, nodes: &NodeStore) -> Result<Self> {
        self.seek(nodes, Bound::Unbounded, Bound::Unbounded, Direction::Forward)?;
        Ok(self)
    }

    /// Moves to the first key of a range in `direction`. The bound at which the scan ends only
    /// limits the blocks that are read, so the caller compares the returned keys with it.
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
            let first_block = match start {
                Bound::Included(key) | Bound::Excluded(key) => source.delta.find_block(key),
                Bound::Unbounded => 0,
            };
            let blocks = &source.delta.blocks[first_block..];
            let block_count = match end {
                Bound::Included(key) | Bound::Excluded(key) => {
                    // Most ranges end before the second block.
                    let is_short = blocks.get(1).is_some_and(|block| *key < *block.first_key);
                    let blocks = if is_short { &blocks[..1] } else { blocks };
                    blocks.partition_point(|block| *block.first_key <= *key)
                }
                Bound::Unbounded => blocks.len(),
            };
            source.blocks = first_block..first_block + block_count;
            let bound = if direction == Direction::Forward { start } else { end };
            source.enter_block(nodes, bound, direction)?;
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
