//! Starts the disk reads of several nodes before it waits for the first.
//!
//! The kernel does the reads, so this needs no thread. Their number is limited, because the reads of
//! every other request queue behind them. See `journal/decisions/cold-pushes.md`.

use std::collections::VecDeque;
use std::sync::Arc;

use anabranch_store::read_without_blocking;
use bytes::Bytes;

use crate::error::Result;
use crate::node::{Children, Link, Node};
use crate::node_store::{CachePolicy, NodeStore};
use crate::tree::Tree;

/// The most reads that one call, or one diff, has in progress.
pub(crate) const MAX_STARTED_READ_COUNT: usize = 16;

impl NodeStore {
    /// Returns the target of `link` if that needs no read.
    pub(crate) fn find_loaded_node(&self, link: &Link) -> Option<Arc<Node>> {
        link.node.clone().or_else(|| self.find_cached_node(&link.hash))
    }

    /// Returns and caches the target of `link` if that needs no disk. Otherwise it starts the read.
    fn preload_node(&self, link: &Link) -> Option<Arc<Node>> {
        self.find_loaded_node(link).or_else(|| {
            let chunks = self.get_chunk_store();
            let chunk = read_without_blocking(|| {
                chunks.find_chunk(&link.hash).ok_or_else(|| chunks.start_read(&link.hash))
            });
            let node = Arc::new(Node::decode(chunk.ok()?, Children::new()).ok()?);
            self.cache_node(Arc::clone(&node));
            Some(node)
        })
    }
}

impl Tree {
    /// Caches the nodes on the path to `key` that are in the page cache, and starts the read of the first that
    /// is not. Returns the value if the leaf has it. This never waits for the disk, and reports no damage.
    pub fn preload_key(&self, nodes: &NodeStore, key: &[u8]) -> Option<Bytes> {
        let mut node = nodes.preload_node(self.root.as_ref()?)?;
        while !node.is_leaf() {
            // A value node has no entries.
            let index = (node.len() > 0).then(|| node.find_child(key))?;
            let child = nodes.preload_node(&node.get_link(index))?;
            node = (child.level() == node.get_child_level()).then_some(child)?;
        }
        node.get_inline_value(node.find_key(key).ok()?).map(|value| node.share_slice(value))
    }

    /// Starts the reads that lookups of `keys` need, if `nodes` has [`NodeStore::with_read_ahead`].
    /// It waits for all but the last few. Ascending keys are the cheapest.
    pub fn start_key_reads<K: AsRef<[u8]>>(
        &self,
        nodes: &NodeStore,
        keys: impl IntoIterator<Item = K>,
    ) -> Result<()> {
        if !nodes.has_read_ahead() {
            return Ok(());
        }
        let Some(root) = self.load_root(nodes)?.filter(|root| !root.is_leaf()) else {
            return Ok(());
        };
        let policy =
            if nodes.is_write_through() { CachePolicy::LookupOnly } else { CachePolicy::Insert };
        let mut started = VecDeque::<(Arc<Node>, usize)>::new();
        // The previous key, and the entry at which its search ended.
        let mut previous: Option<(K, Arc<Node>, usize)> = None;
        for key in keys {
            if previous.as_ref().is_some_and(|(previous_key, parent, index)| {
                (previous_key.as_ref()..=parent.get_key(*index)).contains(&key.as_ref())
            }) {
                continue;
            }
            let mut parent = Arc::clone(&root);
            let index = loop {
                let index = parent.find_child(key.as_ref());
                let link = parent.get_link(index);
                match nodes.find_loaded_node(&link) {
                    // The lookup reports a node whose level is wrong.
                    Some(child) if child.is_leaf() || child.level() >= parent.level() => {}
                    Some(child) => {
                        parent = child;
                        continue;
                    }
                    None if started.iter().any(|it| it.0.get_link(it.1).hash == link.hash) => {}
                    None => {
                        if started.len() == MAX_STARTED_READ_COUNT
                            && let Some((parent, index)) = started.pop_front()
                        {
                            nodes.load_child(&parent, index, policy)?;
                        }
                        nodes.start_read(&link.hash);
                        started.push_back((Arc::clone(&parent), index));
                    }
                }
                break index;
            };
            previous = Some((key, parent, index));
        }
        Ok(())
    }
}
