//! The chunks in which one tree differs from another.

use std::collections::HashSet;
use std::sync::Arc;

use anabranch_store::Chunk;

use crate::error::Result;
use crate::node::{Link, Node};
use crate::node_store::{CachePolicy, NodeStore};
use crate::tree::Tree;

impl Tree {
    /// Returns the chunks that a store with all of `base` needs to have this tree too. Subtrees that
    /// both trees have are not read.
    pub fn list_added_chunks(&self, nodes: &NodeStore, base: &Tree) -> Result<Vec<Chunk>> {
        let mut chunks = Vec::new();
        if self == base {
            return Ok(chunks);
        }
        let mut added = Vec::from_iter(self.load_root(nodes)?);
        let mut removed = Vec::from_iter(base.load_root(nodes)?);
        while let Some(level) = added.first().map(|node| node.level()) {
            // The nodes of each list have one level, and only the higher list descends.
            let removed_level = removed.first().map_or(0, |node| node.level());
            if removed_level > level {
                removed = load_links(nodes, list_links(&removed), &HashSet::new())?;
                continue;
            }
            chunks.extend(added.iter().map(|node| node.chunk().clone()));
            let (links, removed_links) = (list_links(&added), list_links(&removed));
            let [hashes, removed_hashes] = [&links, &removed_links]
                .map(|links| HashSet::from_iter(links.iter().map(|(_, link)| link.hash)));
            let children = load_links(nodes, links, &removed_hashes)?;
            if level == 0 {
                chunks.extend(children.iter().map(|value| value.chunk().clone()));
                break;
            }
            if removed_level == level {
                removed = load_links(nodes, removed_links, &hashes)?;
            }
            added = children;
        }
        Ok(chunks)
    }
}

/// Returns the links to the children and the long values of `parents`, each with its parent.
fn list_links(parents: &[Arc<Node>]) -> Vec<(&Node, Link)> {
    let links = parents.iter().flat_map(|parent| {
        let indexes = (0..parent.len()).filter(|&it| !parent.get_references(it..it + 1).is_empty());
        indexes.map(|index| (&**parent, parent.get_link(index)))
    });
    links.collect()
}

fn load_links(
    nodes: &NodeStore,
    links: Vec<(&Node, Link)>,
    skipped: &HashSet<anabranch_store::ChunkHash>,
) -> Result<Vec<Arc<Node>>> {
    let links = links.into_iter().filter(|(_, link)| !skipped.contains(&link.hash));
    links
        .map(|(parent, link)| nodes.load_child_link(parent, link, CachePolicy::LookupOnly))
        .collect()
}
