//! Fetches the subtrees in which two trees differ, one level in each request.

use std::collections::HashSet;
use std::sync::Arc;

use super::Side;
use crate::error::Result;
use crate::fetch::create_child_query;
use crate::node::Node;
use crate::node_store::{CachePolicy, NodeStore};
use crate::paths::PathTarget;

/// The most subtrees of one side in a request, at first and at most. In between, it is the number of nodes
/// that the diff has read, so a caller that stops early wastes little.
const WINDOW_LENGTHS: (usize, usize) = (4, 512);

/// An entry of an internal node.
type Item = (Arc<Node>, usize);

impl Side {
    /// Returns the unvisited subtrees in key order.
    fn list_subtrees(&self) -> Vec<Item> {
        let frames = self.path.iter().rev().filter(|(node, _)| !node.is_leaf());
        frames.flat_map(|(node, index)| list_items(node, *index)).collect()
    }

    fn is_next_subtree_absent(&self, nodes: &NodeStore) -> bool {
        self.peek()
            .is_some_and(|(node, index)| !node.is_leaf() && !nodes.has_node(&node.get_link(index)))
    }
}

fn list_items(node: &Arc<Node>, first_index: usize) -> impl Iterator<Item = Item> + use<> {
    let node = Arc::clone(node);
    (first_index..node.len()).map(move |index| (Arc::clone(&node), index))
}

/// If one of the `expanded` sides lacks its next subtree, fetches the next differing subtrees of `sides`.
pub(super) fn fetch_differences(
    nodes: &NodeStore,
    sides: [&Side; 2],
    expanded: [bool; 2],
) -> Result<()> {
    let Some(fetcher) = nodes.get_fetcher() else { return Ok(()) };
    if !(0..2).any(|index| expanded[index] && sides[index].is_next_subtree_absent(nodes)) {
        return Ok(());
    }
    let node_count = sides[0].loaded_node_count + sides[1].loaded_node_count;
    let window_length = node_count.clamp(WINDOW_LENGTHS.0, WINDOW_LENGTHS.1);
    let get_hash = |(node, index): &Item| node.get_link(*index).hash;
    let mut items = sides.map(Side::list_subtrees);
    loop {
        let hashes =
            items.each_ref().map(|items| HashSet::<_>::from_iter(items.iter().map(get_hash)));
        for (items, other_hashes) in items.iter_mut().zip(hashes.iter().rev()) {
            items.retain(|item| !other_hashes.contains(&get_hash(item)));
            items.truncate(window_length);
        }
        let absent =
            items.iter().flatten().filter(|(node, index)| !nodes.has_node(&node.get_link(*index)));
        let queries = Vec::from_iter(
            absent.map(|(node, index)| create_child_query(node, *index, PathTarget::Node)),
        );
        fetcher.fetch_paths(&queries)?;
        if items.iter().flatten().all(|(node, _)| node.level() == 1) {
            return Ok(());
        }
        for items in &mut items {
            for (node, index) in std::mem::take(items) {
                match node.level() {
                    1 => items.push((node, index)),
                    // A reply can omit any node but the first.
                    _ if !nodes.has_node(&node.get_link(index)) => return Ok(()),
                    _ => items.extend(list_items(
                        &nodes.load_child(&node, index, CachePolicy::Insert)?,
                        0,
                    )),
                }
            }
        }
    }
}
