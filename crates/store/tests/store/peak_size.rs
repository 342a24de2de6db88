//! The disk space of a store under continuous updates, removed files that are still open included.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anabranch_store::*;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};

use crate::support::*;

/// The mean length. A collector estimates live bytes from length classes, so the leaves span several.
const LEAF_LENGTH: usize = 128 << 10;
const MEBIBYTE: u64 = 1 << 20;

/// A store whose only root refers to incompressible leaves.
struct Workload {
    disk: SimulatedFileSystem,
    leaves: Vec<ChunkHash>,
    payload: Vec<u8>,
    next_value: u64,
    random: StdRng,
    peak_bytes: Arc<AtomicU64>,
}

impl Workload {
    /// Writes `live_bytes` as a download does.
    fn new(live_bytes: u64) -> Self {
        let (disk, mut random) = (SimulatedFileSystem::new(0), StdRng::seed_from_u64(0));
        let mut payload = vec![0; LEAF_LENGTH * 3 / 2];
        random.fill_bytes(&mut payload);
        let (leaves, peak_bytes) = Default::default();
        let mut workload = Self { disk, leaves, payload, next_value: 0, random, peak_bytes };
        let store = create_store(&workload.disk);
        store.run_live_write(|| {
            let writer = store.create_bulk_writer().unwrap();
            for _ in 0..live_bytes / LEAF_LENGTH as u64 {
                let hash = workload.put_leaf(&*writer);
                workload.leaves.push(hash);
            }
            workload.publish_root(&store, &*writer);
        });
        workload
    }

    fn put_leaf(&mut self, writer: &dyn ChunkStore) -> ChunkHash {
        self.next_value += 1;
        self.payload[..8].copy_from_slice(&self.next_value.to_le_bytes());
        let length = self.random.random_range(LEAF_LENGTH / 2..=self.payload.len());
        let leaf = Chunk::new(&[], &self.payload[..length]);
        writer.put_chunks(std::slice::from_ref(&leaf)).unwrap();
        leaf.hash()
    }

    fn publish_root(&self, store: &DiskStore, writer: &dyn ChunkStore) {
        let root = Chunk::new(&self.leaves, b"");
        writer.put_chunks(std::slice::from_ref(&root)).unwrap();
        writer.sync().unwrap();
        store.write_reference("head", &root.hash()).unwrap();
    }

    /// Replaces random leaves among the first `hot_percent`, which together have `byte_count`.
    fn update_leaves(&mut self, hot_percent: usize, byte_count: u64) {
        let store = open_store(&self.disk);
        for _ in 0..byte_count / LEAF_LENGTH as u64 {
            let index = self.random.random_range(0..self.leaves.len() * hot_percent / 100);
            self.leaves[index] = self.put_leaf(&store);
        }
        self.publish_root(&store, &store);
        self.peak_bytes.fetch_max(self.disk.get_used_bytes(), Ordering::Relaxed);
    }

    fn collect_if_due(&self) -> GcReport {
        if !open_store(&self.disk).should_collect_garbage().unwrap() {
            return GcReport::default();
        }
        // A collection tests for a cancellation after each part that it has copied.
        let record_size = || {
            self.peak_bytes.fetch_max(self.disk.get_used_bytes(), Ordering::Relaxed);
            false
        };
        let options = GcOptions { is_cancelled: Some(&record_size), ..GcOptions::inline() };
        open_store(&self.disk).collect_garbage(&options).unwrap()
    }

    fn assert_complete(&self) {
        let store = open_store(&self.disk);
        assert!(self.leaves.iter().all(|hash| store.get_chunk(hash).is_ok()));
    }
}

#[test]
fn large_store_peaks_below_four_thirds_of_its_live_size() {
    let live_bytes = 1024 * MEBIBYTE;
    let mut workload = Workload::new(live_bytes);
    let (mut written_bytes, mut copied_bytes) = (0, 0);
    while written_bytes < live_bytes {
        workload.update_leaves(20, 32 * MEBIBYTE);
        written_bytes += 32 * MEBIBYTE;
        copied_bytes += workload.collect_if_due().copied_bytes;
    }
    let peak_bytes = workload.peak_bytes.load(Ordering::Relaxed);
    assert!(peak_bytes < live_bytes * 4 / 3, "peak_bytes = {peak_bytes}");
    assert!(copied_bytes < written_bytes, "copied_bytes = {copied_bytes}");
    workload.assert_complete();
}

#[test]
fn scattered_updates_do_not_fill_a_disk_of_four_thirds_of_the_live_size() {
    let live_bytes = 640 * MEBIBYTE;
    let mut workload = Workload::new(live_bytes);
    workload.disk.report_capacity();
    workload.disk.set_capacity(Some(live_bytes * 4 / 3));
    for _ in 0..40 {
        workload.update_leaves(100, 8 * MEBIBYTE);
        workload.collect_if_due();
    }
    workload.assert_complete();
}

#[test]
fn reader_of_the_removed_segments_stops_the_copies() {
    let live_bytes = 512 * MEBIBYTE;
    let mut workload = Workload::new(live_bytes);
    workload.update_leaves(100, live_bytes / 2);
    let reader = open_store(&workload.disk);
    reader.refresh().unwrap();
    let options = GcOptions { blocked_copy_timeout: Some(Duration::ZERO), ..GcOptions::inline() };
    let blocked = open_store(&workload.disk).collect_garbage(&options).unwrap();
    drop(reader);
    let rest = open_store(&workload.disk).collect_garbage(&options).unwrap();
    assert!(blocked.copied_bytes < live_bytes * 2 / 5, "{blocked:?}");
    assert!(blocked.copied_bytes + rest.copied_bytes > live_bytes / 2, "{rest:?}");
    workload.assert_complete();
}

#[test]
fn collection_leaves_a_few_live_segments_of_moderate_size_unmerged() {
    let mut workload = Workload::new(256 * MEBIBYTE);
    let store = open_store(&workload.disk);
    for _ in 0..8 {
        let writer = store.create_bulk_writer().unwrap();
        for _ in 0..40 {
            let hash = workload.put_leaf(&*writer);
            workload.leaves.push(hash);
        }
        workload.publish_root(&store, &*writer);
    }
    assert!(store.collect_garbage(&GcOptions::inline()).unwrap().copied_bytes < MEBIBYTE);
}

#[test]
fn collection_runs_while_the_previous_one_waits_to_release_its_segments() {
    let disk = SimulatedFileSystem::new(0);
    let store = create_store(&disk);
    let put_garbage = |values| {
        let root = put_tree(&store, create_leaves(values, 1000));
        store.sync().map(|()| root).unwrap()
    };
    let first_root = put_garbage(0..8);
    let is_finished = std::sync::atomic::AtomicBool::new(false);
    let is_cancelled = || is_finished.load(Ordering::Relaxed);
    let delayed = GcOptions {
        release_delay: Duration::from_hours(1),
        release_views: Some(&|_| panic!("the segments were released before release_delay")),
        is_cancelled: Some(&is_cancelled),
        ..GcOptions::default()
    };
    std::thread::scope(|scope| {
        scope.spawn(|| open_store(&disk).collect_garbage(&delayed));
        while !list_segments(&disk).is_empty() {
            std::thread::yield_now();
        }
        let second_root = put_garbage(8..16);
        let released = Mutex::new(Vec::new());
        let release_views = |paths: &[PathBuf]| released.lock().extend_from_slice(paths);
        let result = store.collect_garbage(&GcOptions {
            release_views: Some(&release_views),
            collector_timeout: Duration::from_secs(60),
            ..GcOptions::default()
        });
        is_finished.store(true, Ordering::Relaxed);
        assert_eq!(result.unwrap().removed_segment_count, 1);
        let view = store.get_view_without(&released.lock());
        assert_eq!(read_leaves(&view, &first_root).unwrap().len(), 8);
        assert!(matches!(view.get_chunk(&second_root), Err(StoreError::Missing(_))));
    });
}
