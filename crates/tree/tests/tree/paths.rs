//! The chunks that are collected for a reader without the tree.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::Arc;

use anabranch_store::{Chunk, ChunkStore, MemoryStore};
use anabranch_tree::{
    Direction, Edit, NodeStore, PathCollector, PathQuery, PathTarget, Tree, persist_trees,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::{Model, SHAPES};

fn create_nodes(chunks: &[Chunk]) -> NodeStore {
    let store = MemoryStore::default();
    store.put_chunks(chunks).unwrap();
    NodeStore::new(Arc::new(store))
}

fn collect_chunks(nodes: &NodeStore, query: &PathQuery, max_length: usize) -> Vec<Chunk> {
    let mut collector = PathCollector::new(nodes, max_length);
    let subtree = nodes.get_chunk_store().get_chunk(&query.subtree).unwrap();
    collector.add_query(subtree, query).unwrap();
    collector.into_chunks()
}

#[test]
fn collected_paths_answer_their_reads_and_stay_within_their_limits() {
    let mut random = StdRng::seed_from_u64(1);
    for shape in SHAPES {
        let mut generate = |_| (shape.generate_key(&mut random), shape.generate_value(&mut random));
        let (model, nodes) = (Model::from_iter((0..1500).map(&mut generate)), create_nodes(&[]));
        let edits = model.iter().map(|(key, value)| Edit::put(key.clone(), value.clone()));
        let tree = Tree::default().apply(&nodes, &edits.collect::<Vec<_>>()).unwrap();
        persist_trees(&nodes, [&tree]).unwrap();
        let (tree, entries) = (tree.to_stored(), model.into_iter().collect::<Vec<_>>());
        let root = tree.root_hash().unwrap();
        for _ in 0..30 {
            let first = random.random_range(0..entries.len());
            let last = random.random_range(first..entries.len().min(first + 100));
            let (key, value) = &entries[first];
            let query = PathQuery::new(root, PathTarget::Key(key.clone()));
            let path = collect_chunks(&nodes, &query, 1 << 20);
            assert_eq!(tree.get(&create_nodes(&path), key).unwrap().as_ref(), Some(value));
            let by_rank = PathQuery::new(root, PathTarget::Rank(first as u64));
            assert_eq!(collect_chunks(&nodes, &by_rank, 1 << 20), path);
            for chunk in &path {
                let subtree = PathQuery::new(chunk.hash(), PathTarget::Node);
                assert_eq!(tree.contains_subtree(&nodes, &subtree).unwrap(), chunk.hash() == root);
                let located = PathQuery { last_key: Some(key.clone()), ..subtree };
                assert!(tree.contains_subtree(&nodes, &located).unwrap());
                assert!(!Tree::default().contains_subtree(&nodes, &located).unwrap());
            }

            let last_key = &entries[last].0;
            let scans = [(Direction::Forward, key, last_key), (Direction::Backward, last_key, key)];
            let [forward, backward] = scans.map(|(direction, start, end)| {
                let query = PathQuery {
                    direction,
                    read_ahead_bytes: u32::MAX,
                    end_key: Some(end.clone()),
                    ..PathQuery::new(root, PathTarget::Key(start.clone()))
                };
                assert_eq!(collect_chunks(&nodes, &query, 1).len(), 1);
                collect_chunks(&nodes, &query, 64 << 20)
            });
            let list_hashes =
                |chunks: &[Chunk]| BTreeSet::from_iter(chunks.iter().map(Chunk::hash));
            assert_eq!(list_hashes(&forward), list_hashes(&backward));
            let (start, end) = (Bound::Included(&key[..]), Bound::Included(&last_key[..]));
            let cursor = tree.range(&create_nodes(&forward), start, end, Direction::Forward);
            let read = cursor.into_entries().take(last - first + 1).map(Result::unwrap);
            assert!(read.eq(entries[first..=last].iter().cloned()));
        }
    }
}
