//! The difference of two trees.
//!
//! Each side is a sequence of pending items, which are subtrees or leaf entries, and everything
//! before both sequences has been compared. Equal first items are skipped without being read.
//! Otherwise the larger one is expanded until both are leaf entries.

mod chunks;
mod fetch;

use std::cmp::Ordering;
use std::sync::Arc;

use anabranch_store::ChunkHash;
use bytes::Bytes;

use crate::error::Result;
use crate::node::Node;
use crate::node_store::{CachePolicy, NodeStore};
use crate::tree::Tree;

/// The number of nodes that one side of a diff adds to the cache.
const CACHED_NODES_PER_DIFF: usize = 1024;

/// A key whose value differs between two trees.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Difference {
    /// The key.
    pub key: Bytes,
    /// The value in the first tree.
    pub before: Option<Bytes>,
    /// The value in the second tree.
    pub after: Option<Bytes>,
}

/// An iterator over the differences of two trees in key order. It ends after an error.
pub struct Diff {
    nodes: NodeStore,
    /// The trees, until their roots are loaded.
    trees: Option<[Tree; 2]>,
    /// The last key to skip, until the roots are loaded.
    start: Option<Bytes>,
    before: Side,
    after: Side,
    /// The nodes whose reads were started last.
    started_reads: Vec<ChunkHash>,
}

/// The unvisited part of a tree: a stack of nodes, each with the index of its next entry.
#[derive(Default)]
struct Side {
    path: Vec<(Arc<Node>, usize)>,
    loaded_node_count: usize,
}

impl Side {
    fn peek(&self) -> Option<(&Node, usize)> {
        self.path.last().map(|(node, index)| (&**node, *index))
    }

    fn skip_item(&mut self) {
        self.skip_items(1);
    }

    /// Removes the first `count` items, which belong to one node.
    fn skip_items(&mut self, count: usize) {
        if let Some((node, index)) = self.path.last_mut() {
            *index += count;
            if *index == node.len() {
                self.path.pop();
            }
        }
    }

    fn get_cache_policy(&self) -> CachePolicy {
        match self.loaded_node_count {
            ..CACHED_NODES_PER_DIFF => CachePolicy::Insert,
            _ => CachePolicy::LookupOnly,
        }
    }

    /// Replaces the first item, a subtree, with its children.
    fn expand_item(&mut self, nodes: &NodeStore) -> Result<()> {
        if let Some((node, index)) = self.peek() {
            let child = nodes.load_child(node, index, self.get_cache_policy())?;
            nodes.add_work(child.len() as u64 / 32)?;
            self.skip_item();
            self.path.push((child, 0));
            self.loaded_node_count += 1;
        }
        Ok(())
    }

    /// Removes the entries up to and including `key`.
    fn skip_through(&mut self, nodes: &NodeStore, key: &[u8]) -> Result<()> {
        while let Some((node, index)) = self.peek() {
            match (node.get_key(index) <= key, node.level()) {
                (true, _) => self.skip_item(),
                (false, 0) => break,
                (false, _) => self.expand_item(nodes)?,
            }
        }
        Ok(())
    }

    /// Removes and returns the first item, a leaf entry, if `is_selected`.
    fn take_entry(
        &mut self,
        nodes: &NodeStore,
        is_selected: bool,
    ) -> Result<Option<(Bytes, Bytes)>> {
        let Some((leaf, index)) = self.peek().filter(|_| is_selected) else { return Ok(None) };
        let key = leaf.share_slice(leaf.get_key(index));
        let value = nodes.load_value(leaf, index, self.get_cache_policy())?;
        self.skip_item();
        Ok(Some((key, value)))
    }
}

impl Tree {
    /// Returns the changes that turn this tree into `other`. Shared subtrees are not read.
    pub fn diff(&self, nodes: &NodeStore, other: &Tree) -> Diff {
        let trees = (self != other).then(|| [self.clone(), other.clone()]);
        let (before, after, started_reads) = Default::default();
        Diff { nodes: nodes.clone(), trees, start: None, before, after, started_reads }
    }
}

impl Diff {
    /// Omits the keys up to and including `start`, and reads no subtree that has only such keys.
    pub fn start_after(self, start: Option<Bytes>) -> Self {
        Self { start, ..self }
    }

    pub(crate) fn nodes(&self) -> &NodeStore {
        &self.nodes
    }

    fn find_next(&mut self) -> Result<Option<Difference>> {
        let Self { nodes, trees, start, before, after, started_reads } = self;
        if let Some([before_tree, after_tree]) = trees.take() {
            before.path.extend(before_tree.load_root(nodes)?.map(|root| (root, 0)));
            after.path.extend(after_tree.load_root(nodes)?.map(|root| (root, 0)));
        }
        if let Some(start) = start.take() {
            before.skip_through(nodes, &start)?;
            after.skip_through(nodes, &start)?;
        }
        loop {
            // The side whose item is larger: `Less` is `before`. Of two subtrees at one level, the
            // one with the smaller last key goes first, because the other may still be matched.
            let (level, order) = match (before.peek(), after.peek()) {
                (None, None) => return Ok(None),
                (Some((node, _)), None) => (node.level(), Ordering::Less),
                (None, Some((node, _))) => (node.level(), Ordering::Greater),
                (Some((left, left_index)), Some((right, right_index))) => {
                    let level_order = right.level().cmp(&left.level());
                    if level_order.is_eq()
                        && let count @ 1.. =
                            left.count_equal_entries(left_index, right, right_index)
                    {
                        before.skip_items(count);
                        after.skip_items(count);
                        continue;
                    }
                    let compare_keys = || left.get_key(left_index).cmp(right.get_key(right_index));
                    (left.level().max(right.level()), level_order.then_with(compare_keys))
                }
            };
            if level > 0 {
                let (sides, expanded) = ([&*before, &*after], [order.is_le(), order.is_ge()]);
                fetch::fetch_differences(nodes, sides, expanded)?;
                fetch::start_difference_reads(nodes, sides, expanded, started_reads)?;
                if order.is_le() {
                    before.expand_item(nodes)?;
                }
                if order.is_ge() {
                    after.expand_item(nodes)?;
                }
                continue;
            }
            nodes.add_work(2)?;
            let (before_key, before) = before.take_entry(nodes, order.is_le())?.unzip();
            let (after_key, after) = after.take_entry(nodes, order.is_ge())?.unzip();
            return Ok(after_key.or(before_key).map(|key| Difference { key, before, after }));
        }
    }
}

impl Iterator for Diff {
    type Item = Result<Difference>;

    fn next(&mut self) -> Option<Self::Item> {
        let difference = self.find_next();
        if difference.is_err() {
            (self.before, self.after) = Default::default();
        }
        difference.transpose()
    }
}
