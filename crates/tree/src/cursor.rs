//! Iteration over a key range in either direction.

use std::cmp::Ordering;
use std::ops::{Bound, Range};
use std::sync::Arc;

use bytes::Bytes;

use crate::error::Result;
use crate::fetch::ReadAhead;
use crate::node::Node;
use crate::node_store::{CachePolicy, NodeStore};
use crate::tree::{KeyRange, Tree};

/// The number of nodes that a scan adds to the cache after a seek. Repeated short scans then hit
/// the cache, and a long scan cannot evict the working set.
const CACHED_NODES_PER_SCAN: usize = 32;

/// The order in which a cursor returns entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Direction {
    /// Ascending keys.
    #[default]
    Forward,
    /// Descending keys.
    Backward,
}

impl Direction {
    /// Removes and returns the first of `indexes` in this direction.
    #[inline]
    pub(crate) fn take_next(self, indexes: &mut Range<usize>) -> Option<usize> {
        match self {
            Self::Forward => indexes.next(),
            Self::Backward => indexes.next_back(),
        }
    }

    /// Converts the order of two keys to the order in which a scan returns them.
    #[inline]
    pub(crate) fn orient(self, order: Ordering) -> Ordering {
        if self == Self::Forward { order } else { order.reverse() }
    }
}

/// A node on the path to the current entry.
struct Frame {
    node: Arc<Node>,
    /// The entries that are in the range and not visited yet.
    remaining: Range<usize>,
    /// Whether the subtree may extend past the start and past the end of the range.
    is_clipped: (bool, bool),
}

/// The entries of a key range. It owns what it reads, and returns slices of the nodes.
pub struct Cursor {
    nodes: NodeStore,
    tree: Tree,
    start: Bound<Vec<u8>>,
    end: Bound<Vec<u8>>,
    direction: Direction,
    is_started: bool,
    has_failed: bool,
    path: Vec<Frame>,
    loaded_node_count: usize,
    /// Owns the current entry's value if it is out of line.
    value: Bytes,
}

impl Tree {
    /// Returns a cursor over the entries between `start` and `end`. Nothing is read until its
    /// first [`Cursor::next`].
    pub fn range(
        &self,
        nodes: &NodeStore,
        start: Bound<&[u8]>,
        end: Bound<&[u8]>,
        direction: Direction,
    ) -> Cursor {
        Cursor {
            nodes: nodes.clone(),
            tree: self.clone(),
            start: start.map(<[u8]>::to_vec),
            end: end.map(<[u8]>::to_vec),
            direction,
            is_started: false,
            has_failed: false,
            path: Vec::new(),
            loaded_node_count: 0,
            value: Bytes::new(),
        }
    }

    /// Returns a forward cursor over all entries.
    pub fn scan(&self, nodes: &NodeStore) -> Cursor {
        self.scan_range(nodes, &KeyRange::default())
    }

    /// Returns a forward cursor over the entries in `range`.
    pub fn scan_range(&self, nodes: &NodeStore, range: &KeyRange) -> Cursor {
        self.range(nodes, range.start_bound(), range.end_bound(), Direction::Forward)
    }
}

impl Cursor {
    /// Restarts the cursor on another range of the same tree. Nodes on the current path are
    /// reused, so a seek to a nearby key does not consult the cache.
    pub fn seek(&mut self, start: Bound<&[u8]>, end: Bound<&[u8]>, direction: Direction) {
        assign_bound(&mut self.start, start);
        assign_bound(&mut self.end, end);
        self.direction = direction;
        (self.is_started, self.has_failed) = (false, false);
        self.loaded_node_count = 0;
    }

    /// Keeps the nodes that are read until the next seek out of the cache.
    pub fn stop_caching(&mut self) {
        self.loaded_node_count = CACHED_NODES_PER_SCAN;
    }

    /// Returns the next key and value. After an error, the cursor is exhausted until a seek.
    #[expect(clippy::should_implement_trait, reason = "the item borrows from the cursor")]
    #[inline]
    pub fn next(&mut self) -> Result<Option<(&[u8], &[u8])>> {
        let Some(index) = self.advance()? else { return Ok(None) };
        let leaf = self.get_leaf();
        if leaf.get_inline_value(index).is_none() {
            let value = self.load_long_value(index);
            self.value = value.inspect_err(|_| self.mark_failed())?;
            self.loaded_node_count += 1;
        }
        let leaf = self.get_leaf();
        Ok(Some((leaf.get_key(index), leaf.get_inline_value(index).unwrap_or(&self.value))))
    }

    /// Like [`Cursor::next`], but returns only the key and never reads an out-of-line value.
    #[inline]
    pub fn next_key(&mut self) -> Result<Option<&[u8]>> {
        Ok(self.advance()?.map(|index| self.get_leaf().get_key(index)))
    }

    /// Like [`Cursor::next`], but returns shared handles, which keep their node in memory.
    pub fn next_shared(&mut self) -> Result<Option<(Bytes, Bytes)>> {
        let Some(index) = self.advance()? else { return Ok(None) };
        let leaf = self.get_leaf();
        let key = leaf.share_slice(leaf.get_key(index));
        if let Some(value) = leaf.get_inline_value(index) {
            return Ok(Some((key, leaf.share_slice(value))));
        }
        let value = self.load_long_value(index).inspect_err(|_| self.mark_failed())?;
        self.loaded_node_count += 1;
        Ok(Some((key, value)))
    }

    /// Returns the out-of-line value of entry `index` of the current leaf.
    fn load_long_value(&self, index: usize) -> Result<Bytes> {
        self.fetch_next_children(self.path.len() - 1, index)?;
        self.nodes.load_value(self.get_leaf(), index, self.get_cache_policy())
    }

    /// Fetches the target of entry `index` at `depth`, with a read-ahead, if the store lacks it.
    #[inline]
    fn fetch_next_children(&self, depth: usize, index: usize) -> Result<()> {
        if self.nodes.get_fetcher().is_none() {
            return Ok(());
        }
        let later = self.path[..=depth].iter().rev().map(|it| (&*it.node, it.remaining.clone()));
        self.nodes.fetch_next_children(
            (&self.path[depth].node, index),
            later,
            &self.get_read_ahead().1,
        )
    }

    /// Returns the bound at which the scan begins, and what it reads from there.
    fn get_read_ahead(&self) -> (Option<&[u8]>, ReadAhead<'_>) {
        let [start, end] = [&self.start, &self.end].map(|bound| match bound {
            Bound::Included(key) | Bound::Excluded(key) => Some(key.as_slice()),
            Bound::Unbounded => None,
        });
        let Self { direction, loaded_node_count, .. } = *self;
        let (start_key, end_key) =
            if direction == Direction::Forward { (start, end) } else { (end, start) };
        (start_key, ReadAhead { direction, loaded_node_count, end_key })
    }

    /// Converts the cursor to an iterator over [`Cursor::next_shared`].
    pub fn into_entries(mut self) -> impl Iterator<Item = Result<(Bytes, Bytes)>> + use<> {
        std::iter::from_fn(move || self.next_shared().transpose())
    }

    pub(crate) fn nodes(&self) -> &NodeStore {
        &self.nodes
    }

    pub(crate) fn get_range(&self) -> (Bound<&[u8]>, Bound<&[u8]>, Direction) {
        (
            self.start.as_ref().map(Vec::as_slice),
            self.end.as_ref().map(Vec::as_slice),
            self.direction,
        )
    }

    /// Returns how many of the next entries, within one leaf, the scan returns before `key`. If the
    /// next entry has `key`, it is skipped.
    pub(crate) fn count_or_skip_to(&mut self, key: &[u8]) -> Result<usize> {
        let Some(index) = self.advance()? else { return Ok(0) };
        let depth = self.path.len() - 1;
        let Frame { node, remaining, .. } = &mut self.path[depth];
        let compare = |index| self.direction.orient(node.get_key(index).cmp(key));
        let order = compare(index);
        let last_index = match self.direction {
            _ if order.is_eq() => return Ok(0),
            Direction::Forward => {
                remaining.start = index;
                remaining.end - 1
            }
            Direction::Backward => {
                remaining.end = index + 1;
                remaining.start
            }
        };
        Ok(match self.direction {
            _ if order.is_gt() => 0,
            _ if compare(last_index).is_lt() => remaining.len(),
            // The clamps matter only for a damaged leaf whose keys are out of order.
            Direction::Forward => node.find_lower_bound(key).saturating_sub(index).max(1),
            Direction::Backward => (index + 1).saturating_sub(node.find_upper_bound(key)).max(1),
        })
    }

    /// Returns whether a read has failed since the last seek.
    pub(crate) fn has_failed(&self) -> bool {
        self.has_failed
    }

    fn mark_failed(&mut self) {
        self.has_failed = true;
        self.path.clear();
    }

    #[inline]
    fn get_leaf(&self) -> &Node {
        &self.path[self.path.len() - 1].node
    }

    fn get_cache_policy(&self) -> CachePolicy {
        match self.loaded_node_count {
            ..CACHED_NODES_PER_SCAN => CachePolicy::Insert,
            _ => CachePolicy::LookupOnly,
        }
    }

    /// Returns the index of the next entry in the leaf at the end of the path.
    #[inline]
    fn advance(&mut self) -> Result<Option<usize>> {
        if self.is_started
            && let Some(index) = self.take_index(self.path.len().wrapping_sub(1))
        {
            return Ok(Some(index));
        }
        self.advance_leaf().inspect_err(|_| self.mark_failed())
    }

    #[inline]
    fn take_index(&mut self, depth: usize) -> Option<usize> {
        self.direction.take_next(&mut self.path.get_mut(depth)?.remaining)
    }

    fn advance_leaf(&mut self) -> Result<Option<usize>> {
        let mut depth = self.path.len().saturating_sub(1);
        if !std::mem::replace(&mut self.is_started, true) {
            if self.nodes.get_fetcher().is_some() {
                let (start_key, read_ahead) = self.get_read_ahead();
                self.tree.fetch_scan_start(&self.nodes, start_key, &read_ahead)?;
            }
            let root = match self.path.first() {
                Some(frame) => Some(frame.node.clone()),
                None => self.tree.load_root(&self.nodes)?,
            };
            let Some(root) = root else { return Ok(None) };
            depth = 0;
            self.set_frame(0, root, (true, true));
        }
        loop {
            let Some(index) = self.take_index(depth) else {
                if depth == 0 {
                    // Frames from before a seek must not yield entries.
                    self.path.iter_mut().for_each(|frame| frame.remaining = 0..0);
                    return Ok(None);
                }
                depth -= 1;
                continue;
            };
            let frame = &self.path[depth];
            if frame.node.is_leaf() {
                return Ok(Some(index));
            }
            // Only the first and the last remaining child can extend past the range. A child at
            // the side where the scan began is the first one taken.
            let is_last_taken = frame.remaining.is_empty();
            let (is_clipped, still_clipped) = match (self.direction, frame.is_clipped) {
                (Direction::Forward, (start, end)) => ((start, end && is_last_taken), (false, end)),
                (Direction::Backward, (start, end)) => {
                    ((start && is_last_taken, end), (start, false))
                }
            };
            self.fetch_next_children(depth, index)?;
            let mut link = frame.node.get_link(index);
            let previous_child = self.path.get(depth + 1).map(|frame| &frame.node);
            link.node =
                previous_child.filter(|node| node.hash() == link.hash).cloned().or(link.node);
            let child = self.nodes.load_child_link(&frame.node, link, self.get_cache_policy())?;
            self.path[depth].is_clipped = still_clipped;
            self.loaded_node_count += 1;
            depth += 1;
            self.set_frame(depth, child, is_clipped);
            self.nodes.add_work(self.path[depth].remaining.len() as u64 / 4)?;
        }
    }

    fn set_frame(&mut self, depth: usize, node: Arc<Node>, is_clipped: (bool, bool)) {
        let first = match &self.start {
            Bound::Included(key) if is_clipped.0 => node.find_lower_bound(key),
            Bound::Excluded(key) if is_clipped.0 => node.find_upper_bound(key),
            _ => 0,
        };
        let end = match &self.end {
            Bound::Included(key) | Bound::Excluded(key) if is_clipped.1 && !node.is_leaf() => {
                node.find_child(key) + 1
            }
            Bound::Included(key) if is_clipped.1 => node.find_upper_bound(key),
            Bound::Excluded(key) if is_clipped.1 => node.find_lower_bound(key),
            _ => node.len(),
        };
        let frame = Frame { node, remaining: first..end, is_clipped };
        match self.path.get_mut(depth) {
            Some(previous) => *previous = frame,
            None => self.path.push(frame),
        }
    }
}

/// Copies `source` to `target`, reusing its allocation.
fn assign_bound(target: &mut Bound<Vec<u8>>, source: Bound<&[u8]>) {
    let mut buffer = match std::mem::replace(target, Bound::Unbounded) {
        Bound::Included(buffer) | Bound::Excluded(buffer) => buffer,
        Bound::Unbounded => Vec::new(),
    };
    *target = source.map(|key| {
        key.clone_into(&mut buffer);
        buffer
    });
}
