//! Fetches the subtrees in which two trees differ, one level in each request, or reads them ahead.

use std::collections::HashSet;
use std::sync::Arc;

use anabranch_store::ChunkHash;

use super::Side;
use crate::error::Result;
use crate::fetch::create_child_query;
use crate::node::{Link, Node};
use crate::node_store::{CachePolicy, NodeStore};
use crate::paths::PathTarget;
use crate::read_ahead::MAX_STARTED_READ_COUNT;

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

    fn find_next_subtree(&self) -> Option<Link> {
        self.peek().filter(|(node, _)| !node.is_leaf()).map(|(node, index)| node.get_link(index))
    }
}

/// Returns the subtrees that the `expanded` ones of `sides` read next.
fn list_next_subtrees(sides: [&Side; 2], expanded: [bool; 2]) -> impl Iterator<Item = Link> {
    (0..2).filter(move |&it| expanded[it]).filter_map(move |it| sides[it].find_next_subtree())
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
    if list_next_subtrees(sides, expanded).all(|link| nodes.has_node(&link)) {
        return Ok(());
    }
    let node_count = sides[0].loaded_node_count + sides[1].loaded_node_count;
    let window_length = node_count.clamp(WINDOW_LENGTHS.0, WINDOW_LENGTHS.1);
    visit_differences(nodes, sides, window_length, |items| {
        let absent = items.filter(|(node, index)| !nodes.has_node(&node.get_link(*index)));
        let queries = Vec::from_iter(
            absent.map(|(node, index)| create_child_query(node, *index, PathTarget::Node)),
        );
        Ok(fetcher.fetch_paths(&queries)?)
    })
}

/// If one of the `expanded` sides has to read a subtree that is not in `started`, starts the reads of the
/// next differing subtrees of `sides`, which then replace `started`.
pub(super) fn start_difference_reads(
    nodes: &NodeStore,
    sides: [&Side; 2],
    expanded: [bool; 2],
    started: &mut Vec<ChunkHash>,
) -> Result<()> {
    let needs_read = |link: &Link, started: &[ChunkHash]| {
        nodes.find_loaded_node(link).is_none() && !started.contains(&link.hash)
    };
    if !nodes.has_read_ahead()
        || !list_next_subtrees(sides, expanded).any(|link| needs_read(&link, started))
    {
        return Ok(());
    }
    started.clear();
    visit_differences(nodes, sides, MAX_STARTED_READ_COUNT / 2, |items| {
        for link in items.map(|(node, index)| node.get_link(*index)) {
            if needs_read(&link, started) {
                nodes.start_read(&link.hash);
                started.push(link.hash);
            }
        }
        Ok(())
    })
}

/// Calls `visit` with the next `window_length` differing subtrees of each side, once for each level.
fn visit_differences(
    nodes: &NodeStore,
    sides: [&Side; 2],
    window_length: usize,
    mut visit: impl FnMut(&mut dyn Iterator<Item = &Item>) -> Result<()>,
) -> Result<()> {
    let get_hash = |(node, index): &Item| node.get_link(*index).hash;
    let mut items = sides.map(Side::list_subtrees);
    loop {
        let hashes =
            items.each_ref().map(|items| HashSet::<_>::from_iter(items.iter().map(get_hash)));
        for (items, other_hashes) in items.iter_mut().zip(hashes.iter().rev()) {
            items.retain(|item| !other_hashes.contains(&get_hash(item)));
            items.truncate(window_length);
        }
        visit(&mut items.iter().flatten())?;
        if items.iter().flatten().all(|(node, _)| node.level() == 1) {
            return Ok(());
        }
        for items in &mut items {
            for (node, index) in std::mem::take(items) {
                match node.level() {
                    1 => items.push((node, index)),
                    // A reply can omit any node but the first.
                    _ if nodes.get_fetcher().is_some()
                        && !nodes.has_node(&node.get_link(index)) =>
                    {
                        return Ok(());
                    }
                    _ => items.extend(list_items(
                        &nodes.load_child(&node, index, CachePolicy::Insert)?,
                        0,
                    )),
                }
            }
        }
    }
}
