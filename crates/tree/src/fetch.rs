//! Reads of trees whose chunk store lacks nodes, which a [`PathFetcher`] supplies.
//!
//! Before a read descends, it asks for the whole path below the first absent node. That affects only
//! the number of requests: the read itself still takes each node from the chunk store, by the hash in
//! its parent. Every request starts with a node that the read needs.

use std::ops::Range;
use std::sync::Arc;

use anabranch_store::StoreError;
use bytes::Bytes;

use crate::cursor::Direction;
use crate::error::Result;
use crate::layered::LayeredTree;
use crate::node::{Link, Node};
use crate::node_store::NodeStore;
use crate::paths::{PathQuery, PathTarget, find_child_by_rank};
use crate::tree::Tree;

/// The typical length of a leaf in bytes, and the typical number of children of an internal node.
const LEAF_LENGTH: u32 = 4 << 10;
const CHILD_COUNT: u32 = 32;
/// A scan's read-ahead is twice what it has read, within these limits.
const MIN_READ_AHEAD_BYTES: u32 = 16 << 10;
const MAX_READ_AHEAD_BYTES: u32 = 1 << 20;
/// The most paths in one request.
const MAX_PATH_COUNT: usize = 1024;

/// The source of the nodes that a chunk store lacks.
pub trait PathFetcher: Send + Sync {
    /// Makes the subtree chunk of the first query readable from the chunk store, together with any
    /// number of the other chunks of `queries`.
    fn fetch_paths(&self, queries: &[PathQuery]) -> Result<(), StoreError>;
}

/// What a scan reads after its next entry.
pub(crate) struct ReadAhead<'a> {
    pub direction: Direction,
    /// The number of nodes that the scan has read.
    pub loaded_node_count: usize,
    /// The bound at which it stops.
    pub end_key: Option<&'a [u8]>,
}

impl ReadAhead<'_> {
    fn get_byte_count(&self) -> u32 {
        let node_count = u32::try_from(self.loaded_node_count).unwrap_or(u32::MAX);
        node_count.saturating_mul(2 * LEAF_LENGTH).clamp(MIN_READ_AHEAD_BYTES, MAX_READ_AHEAD_BYTES)
    }

    /// Returns the target of a scan's first entry in a subtree.
    fn get_first_target(&self) -> PathTarget {
        PathTarget::Rank(if self.direction == Direction::Forward { 0 } else { u64::MAX })
    }

    fn extend_query(&self, query: PathQuery, read_ahead_bytes: u32) -> PathQuery {
        let end_key = self.end_key.map(Bytes::copy_from_slice);
        PathQuery { direction: self.direction, read_ahead_bytes, end_key, ..query }
    }
}

pub(crate) fn create_child_query(parent: &Node, index: usize, target: PathTarget) -> PathQuery {
    let last_key = Some(Bytes::copy_from_slice(parent.get_key(index)));
    PathQuery { last_key, ..PathQuery::new(parent.get_link(index).hash, target) }
}

impl NodeStore {
    /// Fetches the child or the value of entry `index` of `parent` if it is absent.
    #[inline]
    pub(crate) fn fetch_child(&self, parent: &Node, index: usize) -> Result<()> {
        match self.get_fetcher() {
            Some(fetcher) if !self.has_node(&parent.get_link(index)) => {
                Ok(fetcher.fetch_paths(&[create_child_query(parent, index, PathTarget::Node)])?)
            }
            _ => Ok(()),
        }
    }

    /// If the child `index` of `parent` is absent, fetches it and what a scan reads next. `later`
    /// lists the entries that the scan has yet to visit, for `parent` and then for each ancestor.
    pub(crate) fn fetch_next_children<'a>(
        &self,
        (parent, index): (&'a Node, usize),
        later: impl Iterator<Item = (&'a Node, Range<usize>)>,
        read_ahead: &ReadAhead,
    ) -> Result<()> {
        let Some(fetcher) = self.get_fetcher() else { return Ok(()) };
        if self.has_node(&parent.get_link(index)) {
            return Ok(());
        }
        let later = later.flat_map(|(node, mut indexes)| {
            std::iter::from_fn(move || Some((node, read_ahead.direction.take_next(&mut indexes)?)))
        });
        let (mut queries, mut byte_count) = (Vec::new(), read_ahead.get_byte_count());
        for (node, index) in std::iter::once((parent, index)).chain(later) {
            if node.is_leaf() && node.get_inline_value(index).is_some() {
                continue;
            }
            if queries.is_empty() || !self.has_node(&node.get_link(index)) {
                let target = match node.is_leaf() {
                    true => PathTarget::Node,
                    false => read_ahead.get_first_target(),
                };
                let query = create_child_query(node, index, target);
                queries.push(read_ahead.extend_query(query, byte_count));
            }
            let length = match node.level().checked_sub(1) {
                None => u32::try_from(node.get_child_count(index)).unwrap_or(u32::MAX),
                Some(level) => CHILD_COUNT.saturating_pow(level.into()).saturating_mul(LEAF_LENGTH),
            };
            byte_count = byte_count.saturating_sub(length);
            if byte_count == 0 {
                break;
            }
        }
        Ok(fetcher.fetch_paths(&queries)?)
    }
}

impl Tree {
    /// Returns the query for the absent part of the path to `target`.
    fn find_absent_path(
        &self,
        nodes: &NodeStore,
        mut target: PathTarget,
    ) -> Result<Option<PathQuery>> {
        let Some(root) = &self.root else { return Ok(None) };
        let Some(mut node) = nodes.find_node(root)? else {
            return Ok(Some(PathQuery::new(root.hash, target)));
        };
        while !node.is_leaf() {
            let index = match &mut target {
                PathTarget::Node => break,
                PathTarget::Key(key) => node.find_child(key),
                PathTarget::Rank(rank) => find_child_by_rank(&node, rank),
            };
            node = match nodes.find_node(&node.get_link(index))? {
                // The read reports a node whose level is wrong.
                Some(child) if child.level() != node.get_child_level() => break,
                Some(child) => child,
                None => return Ok(Some(create_child_query(&node, index, target))),
            };
        }
        Ok(None)
    }

    /// Fetches the absent nodes of the path to `key`.
    #[inline]
    pub(crate) fn fetch_key(&self, nodes: &NodeStore, key: &[u8]) -> Result<()> {
        if nodes.get_fetcher().is_none() {
            return Ok(());
        }
        self.fetch_path(nodes, PathTarget::Key(Bytes::copy_from_slice(key)), None)
    }

    /// Fetches the absent nodes of the path to `target`, where a scan with `read_ahead` may start.
    pub(crate) fn fetch_path(
        &self,
        nodes: &NodeStore,
        target: PathTarget,
        read_ahead: Option<&ReadAhead>,
    ) -> Result<()> {
        let Some(fetcher) = nodes.get_fetcher() else { return Ok(()) };
        let Some(query) = self.find_absent_path(nodes, target)? else { return Ok(()) };
        Ok(fetcher.fetch_paths(&[match read_ahead {
            Some(read_ahead) => read_ahead.extend_query(query, read_ahead.get_byte_count()),
            None => query,
        }])?)
    }

    /// Fetches the absent nodes of the path at which a scan from `start_key` begins.
    pub(crate) fn fetch_scan_start(
        &self,
        nodes: &NodeStore,
        start_key: Option<&[u8]>,
        read_ahead: &ReadAhead,
    ) -> Result<()> {
        let target = start_key.map(|key| PathTarget::Key(Bytes::copy_from_slice(key)));
        // A scan from a key without an end usually reads only the next entry.
        let extension = Some(read_ahead).filter(|it| start_key.is_none() || it.end_key.is_some());
        self.fetch_path(nodes, target.unwrap_or(read_ahead.get_first_target()), extension)
    }

    /// Requests the absent paths to `keys` once, for a read that may stop before the last of them.
    pub fn prefetch_keys<K: AsRef<[u8]>>(
        &self,
        nodes: &NodeStore,
        keys: impl IntoIterator<Item = K>,
    ) -> Result<()> {
        let Some(fetcher) = nodes.get_fetcher() else { return Ok(()) };
        let targets =
            keys.into_iter().map(|key| PathTarget::Key(Bytes::copy_from_slice(key.as_ref())));
        let absent = targets.filter_map(|target| self.find_absent_path(nodes, target).transpose());
        Ok(fetcher.fetch_paths(&absent.take(MAX_PATH_COUNT).collect::<Result<Vec<_>>>()?)?)
    }

    /// Fetches the absent nodes of the paths to `keys`, in one request for up to 1,024 paths. Without a
    /// fetcher, this is [`Self::start_key_reads`].
    pub fn fetch_keys<K: AsRef<[u8]>>(
        &self,
        nodes: &NodeStore,
        keys: impl IntoIterator<Item = K>,
    ) -> Result<()> {
        let Some(fetcher) = nodes.get_fetcher() else { return self.start_key_reads(nodes, keys) };
        // A reply can end early, so the paths that are still absent are requested again.
        let fetch_paths = |mut queries: Vec<PathQuery>| -> Result<()> {
            let mut previous_count = usize::MAX;
            while !queries.is_empty() && queries.len() < previous_count {
                fetcher.fetch_paths(&queries)?;
                previous_count = queries.len();
                let absent = queries.into_iter().map(|it| self.find_absent_path(nodes, it.target));
                queries = absent.filter_map(Result::transpose).collect::<Result<_>>()?;
            }
            Ok(())
        };
        let mut queries = Vec::new();
        for key in keys {
            let target = PathTarget::Key(Bytes::copy_from_slice(key.as_ref()));
            queries.extend(self.find_absent_path(nodes, target)?);
            if queries.len() == MAX_PATH_COUNT {
                fetch_paths(std::mem::take(&mut queries))?;
            }
        }
        fetch_paths(queries)
    }
}

impl LayeredTree {
    /// Returns whether a lookup of `key` has to fetch a node.
    #[inline]
    pub fn needs_fetch(&self, nodes: &NodeStore, key: &[u8]) -> Result<bool> {
        if nodes.get_fetcher().is_none() || self.has_edit(nodes, key)? {
            return Ok(false);
        }
        let target = PathTarget::Key(Bytes::copy_from_slice(key));
        Ok(self.get_canonical_layer().find_absent_path(nodes, target)?.is_some())
    }
}

impl NodeStore {
    pub(crate) fn has_node(&self, link: &Link) -> bool {
        self.find_loaded_node(link).is_some()
            || self.get_chunk_store().find_chunk(&link.hash).is_some()
    }

    /// Returns the target of `link` unless it has to be fetched.
    fn find_node(&self, link: &Link) -> Result<Option<Arc<Node>>> {
        if let Some(node) = self.find_loaded_node(link) {
            return Ok(Some(node));
        }
        let Some(chunk) = self.get_chunk_store().find_chunk(&link.hash) else { return Ok(None) };
        let node = Arc::new(Node::decode(chunk, Vec::new())?);
        self.cache_node(Arc::clone(&node));
        Ok(Some(node).filter(|node| node.level() != crate::node::VALUE_LEVEL))
    }
}
