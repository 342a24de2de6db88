//! Writes and reads of layered trees, against canonical trees with the same entries.
//!
//! A commit updates two rows, inserts six index entries and appends one log entry. Each measured
//! operation runs in `run_measured`, so `callgrind --dump-after` can count its instructions.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anabranch_base::Record;
use anabranch_store::{Chunk, ChunkHash, ChunkStore, DiskStore, OsFileSystem, StoreError};
use anabranch_tree::{
    BulkContext, Change, DeltaScope, Direction, Edit, LayeredTree, NodeStore, VisitTrees,
};
use serde::{Deserialize, Serialize};

use crate::edits::generate_key;
use crate::{Result, generate_tree, mix_bits};

/// Row trees come first, then indexes, and the log is last.
const ROW_TREE_COUNT: usize = 6;
const LOG_TREE_INDEX: usize = 20;

#[derive(Serialize, Deserialize)]
struct Database(Vec<LayeredTree>);

impl Record for Database {
    const NAME: &'static str = "database";
    const FORMAT_VERSION: u8 = 1;
}

impl VisitTrees for Database {
    fn visit_trees(&self, visit: &mut dyn FnMut(&LayeredTree)) {
        self.0.iter().for_each(visit);
    }
}

#[derive(Default)]
struct Counter {
    chunk_count: AtomicU64,
    byte_count: AtomicU64,
}

impl Counter {
    fn add_chunk(&self, chunk: &Chunk) {
        self.chunk_count.fetch_add(1, Relaxed);
        self.byte_count.fetch_add(chunk.bytes().len() as u64, Relaxed);
    }

    fn take_means(&self, operation_count: u64) -> String {
        let take_mean = |total: &AtomicU64| total.swap(0, Relaxed) as f64 / operation_count as f64;
        format!(
            "{:.1} chunks, {:.1} kB",
            take_mean(&self.chunk_count),
            take_mean(&self.byte_count) / 1e3
        )
    }
}

struct MeteredStore {
    disk: DiskStore,
    reads: Arc<Counter>,
    writes: Counter,
}

impl ChunkStore for MeteredStore {
    fn get_chunk(&self, hash: &ChunkHash) -> std::result::Result<Chunk, StoreError> {
        self.disk.get_chunk(hash).inspect(|chunk| self.reads.add_chunk(chunk))
    }

    fn contains_chunk(&self, hash: &ChunkHash) -> std::result::Result<bool, StoreError> {
        self.disk.contains_chunk(hash)
    }

    fn put_chunks(&self, chunks: &[Chunk]) -> std::result::Result<(), StoreError> {
        chunks.iter().for_each(|chunk| self.writes.add_chunk(chunk));
        self.disk.put_chunks(chunks)
    }

    fn sync(&self) -> std::result::Result<(), StoreError> {
        self.disk.sync()
    }

    fn create_bulk_writer(&self) -> std::result::Result<Arc<dyn ChunkStore>, StoreError> {
        self.disk.create_bulk_writer()
    }
}

#[inline(never)]
fn run_measured(operation: &mut dyn FnMut() -> Result<()>) -> Result<Duration> {
    let start = Instant::now();
    operation().map(|()| start.elapsed())
}

/// Returns `length` bytes, which LZ4 compresses by about a third.
fn generate_value(seed: u64, length: u64) -> Vec<u8> {
    let get_word = |index| if index < length / 14 { mix_bits(seed << 8 | index) } else { index };
    (0..length / 8).flat_map(|index| get_word(index).to_le_bytes()).collect()
}

/// Returns the changes of each tree. The first row tree and the first index get the most.
fn generate_changes(commits: std::ops::Range<u64>, entry_count: u64) -> Vec<Vec<Change>> {
    let mut changes = vec![BTreeMap::new(); LOG_TREE_INDEX + 1];
    for number in commits.start * 9..commits.end * 9 {
        let choose_tree = |count: usize| (mix_bits(!number) as usize % 100).pow(2) * count / 10_000;
        let (key, suffix) =
            (generate_key(mix_bits(number) % entry_count * 2), number.to_be_bytes());
        let (tree, key, length) = match number % 9 {
            0 => (LOG_TREE_INDEX, suffix.to_vec(), 448),
            1 | 2 => (choose_tree(ROW_TREE_COUNT), key, 128),
            _ => (ROW_TREE_COUNT + choose_tree(14), [&key[..], &suffix[4..]].concat(), 0),
        };
        let edit = Edit::put(key, generate_value(!number, length));
        changes[tree].insert(edit.key.clone(), Change { edit, existed: tree < ROW_TREE_COUNT });
    }
    changes.into_iter().map(|changes| changes.into_values().collect()).collect()
}

/// Applies batches of commits as pulls do, and returns the hash of the last database.
fn measure_writes(
    store: &DiskStore,
    mut hash: ChunkHash,
    (entry_count, batch_count, batch_length): (u64, u64, u64),
    is_deferred: bool,
) -> Result<ChunkHash> {
    let metered = Arc::new(MeteredStore {
        disk: store.clone(),
        reads: Arc::default(),
        writes: Counter::default(),
    });
    let nodes = NodeStore::new(metered.clone()).with_write_through();
    let nodes = if is_deferred { nodes.with_deferred_edits(DeltaScope::Shared) } else { nodes };
    let batches = (0..batch_count).map(|index| index * batch_length..(index + 1) * batch_length);
    let batches = Vec::from_iter(batches.map(|commits| generate_changes(commits, entry_count)));
    let mut times = Vec::new();
    let total_time = run_measured(&mut || {
        for batch in &batches {
            let (start, Database(trees)) = (Instant::now(), nodes.get_object(&hash)?);
            let trees = trees.iter().zip(batch).map(|(tree, it)| tree.apply_changes(&nodes, it));
            hash =
                nodes.put_object(&Database(trees.collect::<anabranch_tree::Result<_>>()?), &[])?;
            times.push(start.elapsed());
        }
        Ok(())
    })?;
    times.sort_unstable();
    println!(
        "batch of {batch_length}, {}: mean {:.2?}, p99 {:.2?}; writes {}; reads {}",
        if is_deferred { "deltas" } else { "canonical" },
        total_time / batch_count as u32,
        times[times.len() * 99 / 100],
        metered.writes.take_means(batch_count),
        metered.reads.take_means(batch_count),
    );
    Ok(hash)
}

#[derive(Clone, Copy, Debug)]
enum Query {
    Point,
    /// 50 index entries.
    Range,
    /// 100 seeks of one cursor to ranges of about one index entry, as in a join.
    Seeks,
    /// 50 index entries, and a point read for each.
    RangeWithRows,
    RowScan,
    IndexScan,
}

/// Returns a checksum of the result.
fn run_query(nodes: &NodeStore, trees: &[LayeredTree], query: Query, seed: u64) -> Result<u64> {
    let row_count = trees[0].len();
    let choose_key = |seed| generate_key(mix_bits(seed) % row_count * 2);
    let key = choose_key(seed);
    let (tree, start, limit) = match query {
        Query::Point => {
            return Ok(trees[0].get(nodes, &key)?.ok_or("a row is missing")?[0].into());
        }
        Query::Seeks => {
            let (mut cursor, mut length) = (trees[ROW_TREE_COUNT].scan(nodes), 0);
            for start in (0..100).map(|index| choose_key(seed ^ index)) {
                let end = [&start[..], &[0xff]].concat();
                cursor.seek(Bound::Included(&start), Bound::Excluded(&end), Direction::Forward);
                while let Some((key, _)) = cursor.next_shared()? {
                    length += key.len() as u64;
                }
            }
            return Ok(length);
        }
        Query::Range | Query::RangeWithRows => (ROW_TREE_COUNT, Bound::Included(&key[..]), 50),
        Query::RowScan => (0, Bound::Unbounded, usize::MAX),
        Query::IndexScan => (ROW_TREE_COUNT, Bound::Unbounded, usize::MAX),
    };
    let mut checksum = 0u64;
    for entry in trees[tree]
        .range(nodes, start, Bound::Unbounded, Direction::Forward)
        .into_entries()
        .take(limit)
    {
        let (key, value) = entry?;
        let word =
            u64::from_le_bytes(*value.first_chunk().or(key.last_chunk()).ok_or("short key")?);
        checksum = checksum.rotate_left(1) ^ word;
        if let Query::RangeWithRows = query {
            checksum ^= run_query(nodes, trees, Query::Point, word)?;
        }
    }
    Ok(checksum)
}

/// Times `query` on both databases alternately, and compares the results.
fn measure_reads(
    store: &DiskStore,
    hashes: [ChunkHash; 2],
    query: Query,
    count: u64,
    is_warm: bool,
) -> Result<()> {
    let reads = [(); 2].map(|()| Arc::<Counter>::default());
    let open_database = |side: usize| -> Result<(NodeStore, Database)> {
        let disk = DiskStore::open(Arc::new(OsFileSystem), store.directory())?;
        let metered = MeteredStore { disk, reads: reads[side].clone(), writes: Counter::default() };
        let nodes = NodeStore::new(Arc::new(metered));
        Ok((nodes.clone(), nodes.get_object(&hashes[side])?))
    };
    let (databases, mut times) = ([open_database(0)?, open_database(1)?], [Duration::MAX; 2]);
    let mut read_means = [String::new(), String::new()];
    for _ in 0..5 {
        let mut checksums = [0, 0];
        for side in 0..2 {
            times[side] = times[side].min(run_measured(&mut || {
                for seed in 0..count {
                    let reopened = (!is_warm).then(|| open_database(side)).transpose()?;
                    let (nodes, database) = reopened.as_ref().unwrap_or(&databases[side]);
                    checksums[side] ^= run_query(nodes, &database.0, query, !seed << 20)?;
                }
                Ok(())
            })?);
            read_means[side] = reads[side].take_means(count);
        }
        assert_eq!(checksums[0], checksums[1], "{query:?}");
    }
    let ([time, canonical_time], [reads, canonical_reads]) =
        (times.map(|it| it / count as u32), read_means);
    let state = if is_warm { "warm" } else { "new store" };
    println!(
        "{query:?}, {state}: {time:.2?} ({reads}); canonical {canonical_time:.2?} ({canonical_reads})"
    );
    Ok(())
}

pub fn run_benchmark(
    store: &DiskStore,
    entry_count: u64,
    commit_count: u64,
    batch_length: u64,
) -> Result<()> {
    let nodes = NodeStore::new(Arc::new(store.clone())).with_write_through();
    let generate = |length| {
        let generate_entry = |number| (generate_key(number * 2), generate_value(number, length));
        generate_tree(&BulkContext::new(&nodes), entry_count, generate_entry).map(LayeredTree::from)
    };
    let mut trees = vec![generate(128)?; ROW_TREE_COUNT];
    trees.resize(LOG_TREE_INDEX, generate(0)?);
    trees.push(LayeredTree::default());
    let (initial, batch_count) =
        (nodes.put_object(&Database(trees), &[])?, commit_count.div_ceil(batch_length));
    measure_writes(
        store,
        initial,
        (entry_count, 500u64.div_ceil(batch_length), batch_length),
        false,
    )?;
    let layered = measure_writes(store, initial, (entry_count, batch_count, batch_length), true)?;

    let Database(trees) = nodes.get_object(&layered)?;
    println!(
        "rows: {:?}\nindex: {:?}\nlog: {:?}",
        trees[0], trees[ROW_TREE_COUNT], trees[LOG_TREE_INDEX]
    );
    let compacted = trees.iter().map(|tree| Ok(tree.compact(&nodes)?.into()));
    let compacted = nodes.put_object(&Database(compacted.collect::<Result<_>>()?), &[])?;
    for (query, count) in [
        (Query::Point, 5000),
        (Query::Seeks, 50),
        (Query::Range, 2000),
        (Query::RangeWithRows, 200),
        (Query::RowScan, 1),
        (Query::IndexScan, 1),
    ] {
        measure_reads(store, [layered, compacted], query, count, true)?;
        measure_reads(store, [layered, compacted], query, count.min(20), false)?;
    }
    Ok(())
}
