//! Bounds the chunks that operations read and write.

use std::sync::Arc;

use anabranch_tree::{Edit, NodeStore, Preloader, Tree};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::support::*;

/// Returns a stored tree of four levels and about 4,000 leaves.
fn create_large_tree() -> (Arc<CountingStore>, Tree) {
    let store = Arc::new(CountingStore::default());
    let nodes = NodeStore::new(store.clone());
    let model = Shape::Rows.generate_model(&mut StdRng::seed_from_u64(0), 100_000);
    let tree = store_tree(&nodes, &build_tree(&nodes, &model));
    assert!(store.take_write_count() > 3000);
    (store, tree)
}

#[test]
fn edit_diff_and_validation_costs_follow_the_change() {
    const EDIT_COUNT: usize = 200;
    let (store, tree) = create_large_tree();
    let create_cold_nodes = || NodeStore::new(store.clone());
    let mut random = StdRng::seed_from_u64(1);
    let mut totals = [0; 4];
    for _ in 0..EDIT_COUNT {
        let edit = Edit::put(Shape::Rows.generate_key(&mut random), vec![0; 150]);
        let nodes = create_cold_nodes();
        let edited = store_tree(&nodes, &tree.apply(&nodes, &[edit]).unwrap());
        totals[0] += store.take_read_count();
        totals[1] += store.take_write_count();
        assert_eq!(tree.diff(&create_cold_nodes(), &edited).count(), 1);
        totals[2] += store.take_read_count();
        edited.validate(&create_cold_nodes(), &tree).unwrap();
        totals[3] += store.take_read_count();
    }
    for (total, limit) in totals.into_iter().zip([5, 5, 10, 15]) {
        assert!((3 * EDIT_COUNT..=limit * EDIT_COUNT).contains(&total), "{totals:?}");
    }
}

#[test]
fn diff_skips_shared_subtrees_of_trees_with_different_heights() {
    let (store, tree) = create_large_tree();
    let nodes = NodeStore::new(store.clone());
    let keys = tree.scan(&nodes).into_entries().skip(1000);
    let deletes: Vec<_> = keys.map(|entry| Edit::delete(entry.unwrap().0)).collect();
    let prefix = store_tree(&nodes, &tree.apply(&nodes, &deletes).unwrap());
    store.take_read_count();
    let first = prefix.diff(&NodeStore::new(store.clone()), &tree).next().unwrap().unwrap();
    assert_eq!(first.key, deletes[0].key);
    assert!(store.take_read_count() <= 10);
}

#[test]
fn a_long_scan_does_not_evict_the_working_set() {
    let (store, tree) = create_large_tree();
    let nodes = NodeStore::with_cache_size(store.clone(), 4 << 20);
    let read_keys =
        || (0..50).for_each(|index| drop(tree.get_key_at(&nodes, index * 1500).unwrap()));
    read_keys();
    assert_eq!(tree.scan(&nodes).into_entries().count() as u64, tree.len());
    store.take_read_count();
    read_keys();
    assert_eq!(store.take_read_count(), 0);
}

#[test]
fn lookup_in_a_preloaded_tree_reads_only_its_leaf() {
    let (store, tree) = create_large_tree();
    let nodes = NodeStore::new(store.clone());
    let mut total_read_count = 0;
    loop {
        let mut preloader = Preloader::new(&nodes, usize::MAX, 10);
        preloader.preload_tree(&tree).unwrap();
        let read_count = store.take_read_count();
        assert!(read_count <= 11, "{read_count}");
        total_read_count += read_count;
        if !preloader.has_reached_read_limit() {
            break;
        }
    }
    assert!((20..200).contains(&total_read_count), "{total_read_count}");
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..100 {
        tree.get(&nodes, &Shape::Rows.generate_key(&mut random)).unwrap();
        assert!(store.take_read_count() <= 1);
    }
    Preloader::new(&NodeStore::new(store.clone()), 20_000, usize::MAX).preload_tree(&tree).unwrap();
    assert!(store.take_read_count() <= 12);
}
