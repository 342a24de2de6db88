//! Scattered inserts, point reads and a scan on a tree with the keys of a secondary index.

use std::sync::Arc;
use std::time::Instant;

use anabranch_store::{DiskStore, OsFileSystem};
use anabranch_tree::{BulkContext, Edit, NodeStore, Tree, persist_trees};

use crate::{Result, generate_tree, mix_bits};

/// Returns a key of 39 bytes: an issue, a time and a row ID. The tree has the even numbers.
pub fn generate_key(number: u64) -> Vec<u8> {
    let time = 1_700_000_000_000_000 + number % 100 * 1_000_000_000 + mix_bits(number) % 1_000_000;
    let words = [time, mix_bits(!number), mix_bits(number << 1)].map(u64::to_be_bytes);
    [format!("issue-{:08}\0", number / 100).as_bytes(), words.as_flattened()].concat()
}

fn generate_inserts(tree: &Tree, seed: u64, count: u64) -> Vec<Edit> {
    let mut numbers: Vec<_> =
        (0..count).map(|i| mix_bits(seed << 32 | i) % tree.len() * 2 + 1).collect();
    numbers.sort_unstable();
    numbers.dedup();
    numbers.into_iter().map(|number| Edit::put(generate_key(number), "")).collect()
}

pub fn run_benchmark(store: &DiskStore, entry_count: u64) -> Result<()> {
    let start = Instant::now();
    let context = BulkContext::new(&NodeStore::new(Arc::new(store.clone())));
    let tree =
        generate_tree(&context, entry_count, |number| (generate_key(number * 2), Vec::new()))?;
    println!("build: {:.2?}, {} bytes on disk", start.elapsed(), store.get_usage()?.total_bytes);
    let open_nodes = || -> Result<_> {
        Ok(NodeStore::new(Arc::new(DiskStore::open(Arc::new(OsFileSystem), store.directory())?)))
    };
    let (nodes, start) = (open_nodes()?, Instant::now());
    let (mut cursor, mut scanned_count) = (tree.scan(&nodes), 0);
    while cursor.next()?.is_some() {
        scanned_count += 1;
    }
    assert_eq!(scanned_count, entry_count);
    println!("scan, which fills the page cache: {:.2?}", start.elapsed());

    for edit_count in [10, 100, 10_000] {
        for seed in 0..5 {
            let (edits, nodes) =
                (generate_inserts(&tree, edit_count + seed, edit_count), open_nodes()?);
            let start = Instant::now();
            let edited = tree.apply(&nodes, &edits)?;
            let (apply_time, byte_count) = (start.elapsed(), edited.get_unpersisted_bytes());
            persist_trees(&nodes, [&edited])?;
            let persist_time = start.elapsed() - apply_time;
            println!(
                "{edit_count} inserts, empty node cache: apply {apply_time:.2?}, persist {persist_time:.2?}, {byte_count} bytes"
            );
            let keys = tree.diff(&nodes, &edited).map(|difference| difference.unwrap().key);
            assert!(keys.eq(edits.into_iter().map(|edit| edit.key)));
        }
    }
    for batch_length in [100, 1000, 10_000] {
        let batches: Vec<_> = (0..100_000 / batch_length)
            .map(|seed| generate_inserts(&tree, seed, batch_length))
            .collect();
        let start = Instant::now();
        let edited =
            batches.iter().try_fold(tree.clone(), |tree, edits| tree.apply(&nodes, edits))?;
        println!(
            "100000 inserts in batches of {batch_length}, kept in memory: {:.2?}",
            start.elapsed()
        );
        for edit in batches.iter().flatten() {
            assert!(edited.contains_key(&nodes, &edit.key)?);
        }
    }
    for key_count in [10, 1000, 20_000] {
        let keys: Vec<_> =
            (0..key_count).map(|i| generate_key(mix_bits(i) % entry_count * 2)).collect();
        for read_count in [key_count as u32, 1_000_000] {
            let start = Instant::now();
            for key in keys.iter().cycle().take(read_count as usize) {
                assert!(tree.get(&nodes, key)?.is_some());
            }
            println!(
                "{read_count} gets of {key_count} keys: {:.2?} each",
                start.elapsed() / read_count
            );
        }
    }
    Ok(())
}
