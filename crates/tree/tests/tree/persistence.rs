//! When in-memory nodes reach the chunk store.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use anabranch_base::{ErrorCode, Record};
use anabranch_store::{Chunk, ChunkStore};
use anabranch_tree::{Edit, LayeredTree, NodeStore, Tree, VisitTrees, persist_trees};
use rand::SeedableRng;
use rand::rngs::StdRng;
use serde::{Deserialize, Serialize};

use crate::support::*;

fn create_memory_tree(nodes: &NodeStore) -> (Model, Tree) {
    let model = Shape::LargeValues.generate_model(&mut StdRng::seed_from_u64(0), 500);
    let edits: Vec<_> = model.iter().map(|(k, v)| Edit::put(k.clone(), v.clone())).collect();
    (model, Tree::default().apply(nodes, &edits).unwrap())
}

#[test]
fn nodes_are_written_once_and_a_failed_write_can_be_retried() {
    let store = Arc::new(CountingStore::default());
    let nodes = NodeStore::new(store.clone());
    let (model, tree) = create_memory_tree(&nodes);
    let next_tree = tree.apply(&nodes, &[Edit::put("z", "")]).unwrap();
    assert_eq!(store.take_write_count(), 0);

    store.should_fail_writes.store(true, Ordering::Relaxed);
    assert!(persist_trees(&nodes, [&tree]).is_err());
    store.should_fail_writes.store(false, Ordering::Relaxed);
    let unpersisted_bytes = tree.get_unpersisted_bytes();
    persist_trees(&nodes, [&tree, &tree]).unwrap();
    let chunks = store.memory.list_chunks();
    assert_eq!(store.take_write_count(), chunks.len());
    assert_eq!(
        chunks.iter().map(|chunk| chunk.bytes().len() as u64).sum::<u64>(),
        unpersisted_bytes
    );
    assert_eq!(tree.get_unpersisted_bytes(), 0);

    persist_trees(&nodes, [&tree, &next_tree]).unwrap();
    assert!((2..=4).contains(&store.take_write_count()));
    let cold_nodes = NodeStore::new(store.clone());
    let loaded = Tree::load(&cold_nodes, &tree.root_hash().unwrap()).unwrap();
    assert_eq!(read_model(&cold_nodes, &loaded), model);
}

#[test]
fn a_write_to_one_store_does_not_count_for_another() {
    let first_nodes = create_nodes();
    let (_, tree) = create_memory_tree(&first_nodes);
    let stored = store_tree(&first_nodes, &tree);
    let second_nodes = first_nodes.with_chunk_store(Arc::new(CountingStore::default()));
    let error = stored.validate(&second_nodes, &Tree::default()).unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::Missing);
    store_tree(&second_nodes, &tree).validate(&second_nodes, &Tree::default()).unwrap();
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Catalog(String, Vec<Tree>);

impl Record for Catalog {
    const NAME: &'static str = "catalog";
    const FORMAT_VERSION: u8 = 1;
}

impl VisitTrees for Catalog {
    fn visit_trees(&self, visit: &mut dyn FnMut(&LayeredTree)) {
        self.1.iter().for_each(|tree| tree.visit_trees(visit));
    }
}

#[test]
fn an_object_persists_and_references_its_trees() {
    let store = Arc::new(CountingStore::default());
    let nodes = NodeStore::new(store.clone());
    let (model, tree) = create_memory_tree(&nodes);
    let catalog = Catalog("name".into(), vec![Tree::default(), tree.clone()]);
    let extra_reference = Chunk::new(&[], b"extra").hash();
    let hash = nodes.put_object(&catalog, &[extra_reference]).unwrap();
    let expected_references = [tree.root_hash().unwrap(), extra_reference];
    assert_eq!(store.get_chunk(&hash).unwrap().references(), expected_references);

    let cold_nodes = NodeStore::new(store);
    let loaded: Catalog = cold_nodes.get_object(&hash).unwrap();
    assert_eq!(loaded, catalog);
    assert_eq!(read_model(&cold_nodes, &loaded.1[1]), model);
}

#[test]
fn write_through_gives_the_same_tree_and_keeps_little_in_memory() {
    let store = Arc::new(CountingStore::default());
    let nodes = NodeStore::new(store.clone());
    let create_edits = |step, value: &'static str| -> Vec<_> {
        let keys = (0..200_000_u32).step_by(step);
        keys.map(|key| Edit::put(key.to_be_bytes().to_vec(), value.repeat(20))).collect()
    };
    let tree = store_tree(&nodes, &Tree::default().apply(&nodes, &create_edits(1, "old")).unwrap());
    let edits = create_edits(97, "new");
    let expected = tree.apply(&nodes, &edits).unwrap();

    store.should_fail_writes.store(true, Ordering::Relaxed);
    assert!(tree.apply(&nodes.with_write_through(), &edits).is_err());
    store.should_fail_writes.store(false, Ordering::Relaxed);
    let edited = tree.apply(&nodes.with_write_through(), &edits).unwrap();
    assert_eq!(edited, expected);
    assert!(edited.get_unpersisted_bytes() < expected.get_unpersisted_bytes() / 10);
    let stored = store_tree(&nodes, &edited);
    assert_eq!(read_model(&NodeStore::new(store), &stored), read_model(&nodes, &expected));
}

#[test]
fn retained_chunks_reach_all_that_unwritten_trees_need() {
    for is_deferred in [false, true] {
        let store = Arc::new(CountingStore::default());
        let nodes = NodeStore::new(store.clone());
        let (model, tree) = create_memory_tree(&nodes);
        let stored = LayeredTree::from(store_tree(&nodes, &tree));
        let scope = anabranch_tree::DeltaScope::Private;
        let editor = if is_deferred { nodes.with_deferred_edits(scope) } else { nodes.clone() };
        let edit = Edit::put(model.keys().nth(100).unwrap().clone(), "changed");
        let edited = stored.apply(&editor, &[edit]).unwrap();
        store.take_write_count();
        let mut pending = anabranch_tree::list_retained_chunks(&nodes, &edited);
        assert_eq!(store.take_write_count(), 0);

        let collected = Arc::new(anabranch_store::MemoryStore::default());
        while let Some(hash) = pending.pop() {
            let Some(chunk) = store.memory.find_chunk(&hash) else { continue };
            pending.extend(chunk.references());
            collected.put_chunks(&[chunk]).unwrap();
        }
        let old_hashes = Vec::from_iter(store.memory.list_chunks().iter().map(Chunk::hash));
        persist_trees(&nodes, [&edited]).unwrap();
        let mut pending = edited.list_references();
        while let Some(hash) = pending.pop() {
            assert!(!old_hashes.contains(&hash) || collected.find_chunk(&hash).is_some());
            pending.extend(store.memory.get_chunk(&hash).unwrap().references());
        }
    }
}
