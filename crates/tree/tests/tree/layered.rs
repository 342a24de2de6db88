//! Layered trees give the same answers as canonical trees, at a bounded cost.

use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anabranch_base::{ErrorCode, Record, decode, encode};
use anabranch_store::{Chunk, ChunkHash, ChunkStore, MemoryStore};
use anabranch_tree::{
    Change, DeltaScope, Direction, Edit, LayeredTree, MAX_KEY_LENGTH, NodeStore, Result, Tree,
    VisitTrees, persist_trees,
};
use bytes::Bytes;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::support::{
    CountingStore, SHAPES, Shape, build_tree, create_nodes, generate_bytes, read_model, store_tree,
};

#[derive(Serialize, Deserialize)]
struct Catalog(Vec<LayeredTree>);

impl Record for Catalog {
    const NAME: &'static str = "catalog";
    const FORMAT_VERSION: u8 = 1;
}

impl VisitTrees for Catalog {
    fn visit_trees(&self, visit: &mut dyn FnMut(&LayeredTree)) {
        self.0.iter().for_each(visit);
    }
}

fn list_reachable_chunks(nodes: &NodeStore, mut pending: Vec<ChunkHash>) -> Vec<Chunk> {
    let (mut chunks, mut seen) = (Vec::new(), std::collections::HashSet::new());
    while let Some(hash) = pending.pop() {
        if seen.insert(hash) {
            chunks.push(nodes.get_chunk_store().get_chunk(&hash).unwrap());
            pending.extend(chunks[chunks.len() - 1].references());
        }
    }
    chunks
}

/// Returns `trees` in a new store that has only the chunks that a garbage collection would keep.
fn reopen_trees(nodes: &NodeStore, trees: Vec<LayeredTree>) -> (NodeStore, Vec<LayeredTree>) {
    let (hash, reopened) = (nodes.put_object(&Catalog(trees), &[]).unwrap(), create_nodes());
    reopened.get_chunk_store().put_chunks(&list_reachable_chunks(nodes, vec![hash])).unwrap();
    let Catalog(trees) = reopened.get_object(&hash).unwrap();
    (reopened, trees)
}

/// Asserts that `tree` reads as `expected`, which is in memory, at and between `keys`.
fn assert_equal_reads(
    random: &mut StdRng,
    nodes: &NodeStore,
    tree: &LayeredTree,
    expected: &Tree,
    keys: &[Bytes],
) -> Result<()> {
    assert_eq!(tree.len(), expected.len(), "length");
    for _ in 0..20 {
        let (key, rank) = (keys.choose(random).unwrap(), random.random_range(0..=tree.len()));
        assert_eq!(tree.get(nodes, key)?, expected.get(nodes, key)?);
        assert_eq!(tree.contains_key(nodes, key)?, expected.contains_key(nodes, key)?);
        let key_rank = expected.get_rank(nodes, key)?;
        assert_eq!(tree.get_rank(nodes, key)?, key_rank, "rank");
        for rank in [rank, key_rank] {
            assert_eq!(tree.get_key_at(nodes, rank)?, expected.get_key_at(nodes, rank)?, "rank");
        }
    }
    assert_eq!(tree.split_ranges(nodes, 3)?, expected.split_ranges(nodes, 3)?);
    let (mut cursor, mut expected_cursor) = (tree.scan(nodes), expected.scan(nodes));
    for read_count in [tree.len() + 2, 0, 1, 5, 60, 60, 60, 60, tree.len() + 2] {
        for index in 0..read_count {
            match index % 3 {
                0 => assert_eq!(cursor.next()?, expected_cursor.next()?),
                1 => assert_eq!(cursor.next_shared()?, expected_cursor.next_shared()?),
                _ => assert_eq!(cursor.next_key()?, expected_cursor.next_key()?),
            }
        }
        let [start, end] = [(); 2].map(|()| {
            let key = &keys.choose(random).unwrap()[..];
            *[Bound::Included(key), Bound::Excluded(key), Bound::Unbounded].choose(random).unwrap()
        });
        let direction = *[Direction::Forward, Direction::Backward].choose(random).unwrap();
        cursor.seek(start, end, direction);
        expected_cursor.seek(start, end, direction);
    }
    Ok(())
}

/// Returns scattered edits, an append, or the edits that restore one of `versions`.
fn generate_batch(random: &mut StdRng, shape: Shape, versions: &[Tree]) -> Vec<Edit> {
    let (nodes, tree) = (create_nodes(), &versions[versions.len() - 1]);
    let count = *[1, 3, 20, shape.get_large_count() / 15].choose(random).unwrap();
    match random.random_range(0..10) {
        0 => (tree.diff(&nodes, versions.choose(random).unwrap()).map(Result::unwrap))
            .map(|difference| Edit { key: difference.key, value: difference.after })
            .collect(),
        1 => vec![Edit::put(shape.generate_key(random), generate_bytes(random, 100_000))],
        2 | 3 => {
            let create_key = |index| format!("~{:03}{index:06}", versions.len());
            (0..count).map(|it| Edit::put(create_key(it), shape.generate_value(random))).collect()
        }
        _ => shape.generate_edits(random, &read_model(&nodes, tree), count),
    }
}

/// Checks one random history, and returns the largest number of deltas in it.
fn check_history(seed: u64) -> Result<usize> {
    let (random, shape) = (&mut StdRng::seed_from_u64(seed), SHAPES[seed as usize % SHAPES.len()]);
    let (mut nodes, count) =
        (create_nodes(), [0, 10, shape.get_large_count() / 6][seed as usize % 3]);
    let model = shape.generate_model(random, count);
    let mut keys = Vec::from_iter(model.keys().step_by(16).cloned().chain([Bytes::new()]));
    let inserts = Vec::from_iter(model.into_iter().map(|(key, value)| Edit::put(key, value)));
    let mut expected = vec![Tree::default().apply(&nodes, &inserts)?];
    let mut trees = vec![LayeredTree::default().apply(&nodes, &inserts)?];
    for step in 0..25 {
        let edits = generate_batch(random, shape, &expected);
        keys.extend(edits.sample(random, 8).chain(edits.last()).map(|edit| edit.key.clone()));
        let editor = match random.random_range(0..20) {
            0 => nodes.with_eager_edits(),
            1..=3 => nodes.with_deferred_edits(DeltaScope::Private),
            _ => nodes.with_deferred_edits(DeltaScope::Shared),
        };
        trees.push(trees[step].apply(&editor, &edits)?);
        expected.push(expected[step].apply(&nodes, &edits)?);
        match random.random_range(0..8) {
            0 => (nodes, trees) = reopen_trees(&nodes, trees),
            1 => persist_trees(&nodes, &trees[step..])?,
            2 => {
                persist_trees(&nodes, &trees[step + 1..])?;
                trees[step + 1] = trees[step + 1].to_stored();
            }
            3 => drop(encode(&trees[step + 1])),
            _ => {}
        }
        let (tree, expected_tree) = (&trees[step + 1], &expected[step + 1]);
        assert_equal_reads(random, &nodes, tree, expected_tree, &keys)?;
        for (from, to) in [(step, step + 1), (step + 1, random.random_range(0..=step))] {
            let differences = trees[from].diff(&nodes, &trees[to]).map(Result::unwrap);
            assert!(differences.eq(expected[from].diff(&nodes, &expected[to]).map(Result::unwrap)));
            let is_equal = expected[from] == expected[to];
            assert_eq!(trees[from].has_equal_entries(&nodes, &trees[to])?, is_equal);
            assert!(is_equal || !trees[from].is_identical(&trees[to]));
        }
        if step % 4 == 0 {
            tree.validate(&nodes)?;
            assert_eq!(tree.compute_root_hash(&nodes)?, expected_tree.root_hash());
            assert_eq!(tree.compact(&nodes)?, *expected_tree);
        }
    }
    Ok(trees.iter().map(LayeredTree::get_delta_count).max().unwrap())
}

#[test]
fn every_read_equals_that_of_the_canonical_tree() {
    let seed_count =
        std::env::var("ANABRANCH_SEED_COUNT").map_or(36, |count| count.parse().unwrap());
    let delta_counts = (0..seed_count).map(|seed| {
        println!("seed {seed}");
        check_history(seed).unwrap()
    });
    assert!(delta_counts.max().unwrap() >= 6);
}

#[test]
fn wrong_existence_flags_fail_the_comparison_and_validation() {
    let nodes = create_nodes().with_deferred_edits(DeltaScope::Shared);
    let canonical = Tree::default().apply(&nodes, &[Edit::put("a", "1")]).unwrap();
    let edits = [Edit::put("a", "2"), Edit::put("b", "2")];
    let expected = canonical.apply(&nodes, &edits).unwrap();
    // The two faults cancel in the length.
    let changes = edits.map(|edit| Change { existed: edit.key == "b", edit });
    let tree = LayeredTree::from(canonical.clone()).apply_changes(&nodes, &changes).unwrap();
    let random = &mut StdRng::seed_from_u64(0);
    let compare = || assert_equal_reads(random, &nodes, &tree, &expected, &["b".into()]);
    let panic = std::panic::catch_unwind(std::panic::AssertUnwindSafe(compare)).unwrap_err();
    assert!(panic.downcast_ref::<String>().unwrap().contains("rank"));
    assert_eq!(tree.validate(&nodes).unwrap_err().get_code(), ErrorCode::Corrupt);
    let tree = LayeredTree::from(canonical).apply_changes(&nodes, &changes[..1]).unwrap();
    assert_eq!(tree.compact(&nodes).unwrap_err().get_code(), ErrorCode::Corrupt);
}

#[test]
fn edits_are_eager_by_default_and_then_encode_as_a_canonical_tree() {
    let nodes = create_nodes();
    for edits in [&[][..], &[Edit::put("a", "1")]] {
        let expected = Tree::default().apply(&nodes, edits).unwrap();
        let bytes = encode(&LayeredTree::default().apply(&nodes, edits).unwrap());
        assert_eq!(bytes, encode(&expected));
        assert_eq!(decode::<LayeredTree>("tree", &bytes).unwrap().as_canonical(), Some(&expected));
    }
}

#[test]
fn the_encoding_of_deltas_is_stable() {
    let nodes = create_nodes().with_deferred_edits(DeltaScope::Shared);
    let tree = Tree::default().apply(&nodes, &[Edit::put("a", ""), Edit::put("b", "")]).unwrap();
    let edits = [Edit::delete("a"), Edit::put("b", "x"), Edit::put("c", "")];
    let layered = LayeredTree::from(tree.clone()).apply(&nodes, &edits).unwrap();
    let pack = Chunk::new(&[], b"\x01\xfe\x0a\x01\x01a\x01\x05bx\x01\x02c").hash();
    let expected = [&[2], &encode(&tree)[..], &[1], &pack.0, &[0, 0, 3, 10, 0]].concat();
    assert_eq!(encode(&layered), expected);
    assert!(decode::<Tree>("tree", &expected).is_err());
    let indexed = LayeredTree::default().apply(&nodes, &create_rows(0..1000)).unwrap();
    assert_eq!(format!("{:.16}", indexed.list_references()[0]), "430bac5c27d78b12");
}

#[test]
fn invalid_batches_are_refused() {
    let nodes = create_nodes().with_deferred_edits(DeltaScope::Shared);
    let get_code = |edits| LayeredTree::default().apply(&nodes, edits).unwrap_err().get_code();
    let repeated = [Edit::put("a", ""), Edit::put("a", "")];
    assert_eq!(get_code(&repeated), ErrorCode::Internal);
    let too_long = [Edit::put(vec![0; MAX_KEY_LENGTH + 1], "")];
    assert_eq!(get_code(&too_long), ErrorCode::Limit);
}

/// Returns sorted inserts of about 110 bytes each.
fn create_rows(numbers: impl IntoIterator<Item = u32>) -> Vec<Edit> {
    let numbers = std::collections::BTreeSet::from_iter(numbers);
    numbers.into_iter().map(|it| Edit::put(format!("{it:010}"), format!("{it:0100}"))).collect()
}

fn create_counted_nodes() -> (Arc<CountingStore>, NodeStore) {
    let store = Arc::new(CountingStore::default());
    (store.clone(), NodeStore::new(store).with_deferred_edits(DeltaScope::Shared))
}

/// Returns `tree` after `batches`, each of which is persisted.
fn apply_batches(
    nodes: &NodeStore,
    tree: LayeredTree,
    batches: impl IntoIterator<Item = Vec<Edit>>,
) -> LayeredTree {
    batches.into_iter().fold(tree, |tree, edits| {
        let tree = tree.apply(nodes, &edits).unwrap();
        persist_trees(nodes, [&tree]).unwrap();
        tree.to_stored()
    })
}

/// Returns a stored tree of `batch_count` scattered batches of `batch_length` rows.
fn create_backlog(nodes: &NodeStore, batch_count: usize, batch_length: usize) -> LayeredTree {
    let mut random = StdRng::seed_from_u64(0);
    let batches = (0..batch_count).map(|_| create_rows((0..batch_length).map(|_| random.random())));
    apply_batches(nodes, LayeredTree::default(), batches)
}

#[test]
fn small_changes_of_many_trees_read_nothing_and_share_one_chunk() {
    let (store, nodes) = create_counted_nodes();
    let tree = store_tree(&nodes, &Tree::default().apply(&nodes, &create_rows(0..5000)).unwrap());
    let nodes = NodeStore::new(store.clone()).with_deferred_edits(DeltaScope::Shared);
    let update_row = |edit| {
        LayeredTree::from(tree.clone()).apply_changes(&nodes, &[Change { edit, existed: true }])
    };
    let trees: Result<Vec<_>> = create_rows(0..20).into_iter().map(update_row).collect();
    let trees = trees.unwrap();
    store.take_write_count();
    store.should_fail_writes.store(true, Ordering::Relaxed);
    assert!(persist_trees(&nodes, &trees).is_err() && trees[0].get_unpersisted_bytes() > 0);
    store.should_fail_writes.store(false, Ordering::Relaxed);
    for expected_count in [1, 0] {
        persist_trees(&nodes, &trees).unwrap();
        assert_eq!((store.take_read_count(), store.take_write_count()), (0, expected_count));
    }
    assert_eq!(trees[0].get_unpersisted_bytes(), 0);
    assert_eq!(trees[0].compute_root_hash(&nodes).unwrap(), tree.root_hash());
    assert_eq!(store.take_write_count(), 0);
}

#[test]
fn private_edits_neither_read_nor_copy_shared_deltas() {
    let (store, nodes) = create_counted_nodes();
    let head = create_backlog(&nodes, 100, 2);
    let nodes = NodeStore::new(store.clone()).with_deferred_edits(DeltaScope::Private);
    let _ = (store.take_read_count(), store.take_write_count());
    let insert_row =
        |tree: LayeredTree, edit| tree.apply_changes(&nodes, &[Change { edit, existed: false }]);
    let edited = create_rows(0..200).into_iter().try_fold(head.clone(), insert_row).unwrap();
    persist_trees(&nodes, [&edited]).unwrap();
    assert_eq!(head.diff(&nodes, &edited).count(), 200);
    assert_eq!((store.take_read_count(), store.take_write_count()), (0, 1));
    let grown = edited.apply(&nodes, &create_rows(200..32_768)).unwrap();
    assert!(grown.as_canonical().is_none());
    let compacted = grown.apply(&nodes, &create_rows([32_768])).unwrap();
    assert_eq!(compacted.as_canonical().unwrap().len(), head.len() + 32_769);
}

#[test]
fn deltas_stay_few_and_filters_avoid_reading_blocks() {
    let (store, nodes) = create_counted_nodes();
    let tree = create_backlog(&nodes, 300, 100);
    assert!(tree.get_delta_count() <= 8, "{tree:?}");
    let nodes = NodeStore::new(store.clone());
    store.take_read_count();
    for edit in create_rows((0..100).map(|index| index * 40_000_000)) {
        assert_eq!(tree.get(&nodes, &edit.key).unwrap(), None);
    }
    assert!(store.take_read_count() <= 3 * tree.get_delta_count());
    let nodes = nodes.with_deferred_edits(DeltaScope::Shared);
    assert!(create_backlog(&nodes, 30, 6000).get_delta_count() <= 16);
}

#[test]
fn merges_of_appends_reuse_blocks() {
    let (store, nodes) = create_counted_nodes();
    let batches = (0..200).map(|index| create_rows(index * 200..(index + 1) * 200));
    let tree = apply_batches(&nodes, LayeredTree::default(), batches);
    assert!(tree.get_delta_count() <= 6 && tree.len() == 40_000, "{tree:?}");
    // Each batch writes its block, and at most an index.
    assert!(store.take_write_count() <= 2 * 200);
}

#[test]
fn a_missing_chunk_is_an_error_that_ends_a_scan_or_a_diff() {
    let (random, nodes) = (&mut StdRng::seed_from_u64(0), create_nodes());
    let model = Shape::Rows.generate_model(random, 300);
    let batches = [900, 5].map(|count| Shape::Rows.generate_edits(random, &model, count));
    let editor = nodes.with_deferred_edits(DeltaScope::Shared);
    let tree = apply_batches(&editor, build_tree(&nodes, &model).into(), batches);
    let chunks = list_reachable_chunks(&nodes, tree.list_references());
    for index in 0..chunks.len() {
        let store = Arc::new(MemoryStore::new());
        store.put_chunks(&[&chunks[..index], &chunks[index + 1..]].concat()).unwrap();
        let (nodes, tree) = (NodeStore::new(store), tree.to_stored());
        assert_eq!(tree.scan(&nodes).into_entries().skip_while(Result::is_ok).count(), 1);
        assert_eq!(tree.diff(&nodes, &LayeredTree::default()).skip_while(Result::is_ok).count(), 1);
        assert!(tree.validate(&nodes).is_err());
    }
}

/// Runs every kind of read and a merge, and returns the scanned entries.
fn exercise_tree(
    nodes: &NodeStore,
    tree: &LayeredTree,
    edits: &[Edit],
) -> Result<Vec<(Bytes, Bytes)>> {
    for (rank, edit) in (0..).zip(edits) {
        let _ = (tree.get_rank(nodes, &edit.key), tree.get_key_at(nodes, rank));
    }
    let _ = (tree.apply(nodes, edits), tree.compute_root_hash(nodes));
    LayeredTree::default().diff(nodes, tree).for_each(drop);
    let end = Bound::Excluded(&edits[3].key[..]);
    tree.range(nodes, Bound::Unbounded, end, Direction::Backward).into_entries().for_each(drop);
    tree.scan(nodes).into_entries().collect()
}

#[test]
fn mutated_deltas_never_panic_and_are_consistent_if_they_validate() {
    let (random, mut valid_count) = (&mut StdRng::seed_from_u64(0), 0);
    let nodes = create_nodes().with_deferred_edits(DeltaScope::Shared);
    // The first delta is a block in a pack, and the second has an index.
    for value_length in [2, 12_000] {
        let edits =
            Vec::from_iter((1..7).map(|key| Edit::put(vec![key; 2], vec![1; value_length])));
        let tree = apply_batches(&nodes, LayeredTree::default(), [edits.clone()]);
        let chunk = nodes.get_chunk_store().get_chunk(&tree.list_references()[0]).unwrap();
        for _ in 0..4000 {
            let (mut payload, mut link) = (chunk.payload().to_vec(), encode(&tree)[35..].to_vec());
            let bytes = if random.random_bool(0.8) { &mut payload } else { &mut link };
            let offset = random.random_range(0..bytes.len());
            match random.random_range(0..5) {
                0 => bytes.truncate(offset),
                1 => drop(bytes.splice(offset..=offset, [0xff; 9].into_iter().chain([1]))),
                2 => bytes[offset] = random.random(),
                _ => bytes[offset] ^= 1 << random.random_range(0..8),
            }
            let mutated = Chunk::new(chunk.references(), &payload);
            let bytes = [&[2, 0, 1], &mutated.hash().0[..], &link].concat();
            nodes.get_chunk_store().put_chunks(&[mutated]).unwrap();
            let Ok(tree) = decode::<LayeredTree>("tree", &bytes) else { continue };
            let entries = exercise_tree(&nodes, &tree, &edits);
            if tree.validate(&nodes).is_ok() {
                let (entries, compacted) = (entries.unwrap(), tree.compact(&nodes).unwrap());
                assert_eq!(entries, Vec::from_iter(read_model(&nodes, &compacted)));
                for (key, value) in entries {
                    assert_eq!(tree.get(&nodes, &key).unwrap(), Some(value));
                }
                valid_count += 1;
            }
        }
    }
    assert!((100..4000).contains(&valid_count), "{valid_count}");
}
