//! Lets a traversal that knows only hashes, such as an upload, read trees whose nodes have to be fetched.
//!
//! A remote may serve a node only with its key in the parent, which proves that a root contains it.

use std::collections::HashMap;
use std::sync::Arc;

use anabranch_store::{Chunk, ChunkHash, ChunkStore, StoreError};
use parking_lot::Mutex;

use crate::fetch::create_child_query;
use crate::node::{Node, VALUE_LEVEL};
use crate::node_store::NodeStore;
use crate::paths::PathTarget;

/// The chunks of a node store, for a reader that takes each parent before its children.
pub struct TraversalStore {
    nodes: NodeStore,
    /// The entry that names each unread child of the nodes that were read.
    parents: Mutex<HashMap<ChunkHash, (Arc<Node>, usize)>>,
}

impl TraversalStore {
    /// Returns a store that reads and writes the chunks of `nodes`.
    pub fn new(nodes: &NodeStore) -> Self {
        Self { nodes: nodes.clone(), parents: Mutex::default() }
    }
}

impl ChunkStore for TraversalStore {
    fn get_chunk(&self, hash: &ChunkHash) -> Result<Chunk, StoreError> {
        let chunks = self.nodes.get_chunk_store();
        let Some(fetcher) = self.nodes.get_fetcher() else { return chunks.get_chunk(hash) };
        let parent = self.parents.lock().remove(hash);
        if let Some((parent, index)) = parent.filter(|_| chunks.find_chunk(hash).is_none()) {
            fetcher.fetch_paths(&[create_child_query(&parent, index, PathTarget::Node)])?;
        }
        let chunk = chunks.get_chunk(hash)?;
        let node =
            Node::decode(chunk.clone(), Vec::new()).ok().filter(|it| it.level() != VALUE_LEVEL);
        if let Some(node) = node.map(Arc::new) {
            let mut parents = self.parents.lock();
            for index in 0..node.len() {
                let children = node.get_references(index..index + 1).iter();
                parents.extend(children.map(|child| (*child, (Arc::clone(&node), index))));
            }
        }
        Ok(chunk)
    }

    fn find_chunk(&self, hash: &ChunkHash) -> Option<Chunk> {
        self.nodes.get_chunk_store().find_chunk(hash)
    }

    fn contains_chunk(&self, hash: &ChunkHash) -> Result<bool, StoreError> {
        self.nodes.get_chunk_store().contains_chunk(hash)
    }

    fn put_chunks(&self, chunks: &[Chunk]) -> Result<(), StoreError> {
        self.nodes.get_chunk_store().put_chunks(chunks)
    }

    fn sync(&self) -> Result<(), StoreError> {
        self.nodes.get_chunk_store().sync()
    }

    fn create_bulk_writer(&self) -> Result<Arc<dyn ChunkStore>, StoreError> {
        self.nodes.get_chunk_store().create_bulk_writer()
    }
}
