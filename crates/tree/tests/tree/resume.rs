//! Bulk jobs resume after kills, power loss, a full disk, garbage collection and damage.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anabranch_base::ErrorCode;
use anabranch_store::{ChunkStore, DiskStore, GcOptions, SimulatedFileSystem};
use anabranch_tree::{BulkContext, NodeStore, Tree, TreeError};

use crate::bulk::{Distribution, compute_expected_trees, generate_rows, run_rekey};
use crate::support::*;

const ROW_COUNT: u64 = 3200;
/// The map and the reduce each count every row.
const TOTAL_WORK: u64 = 2 * ROW_COUNT;

#[derive(Clone, Copy)]
struct Limits {
    thread_count: usize,
    memory_limit: usize,
}

const ONE_THREAD: Limits = Limits { thread_count: 1, memory_limit: 64 << 20 };
const MANY_THREADS: Limits = Limits { thread_count: 8, memory_limit: 1 << 30 };
/// Too little memory to merge all runs at once.
const LOW_MEMORY: Limits = Limits { thread_count: 1, memory_limit: 1 << 20 };

/// A simulated host whose store holds the input table.
struct Host {
    file_system: SimulatedFileSystem,
    table: Tree,
    expected: [Tree; 2],
    work: AtomicU64,
}

impl Host {
    fn new(seed: u64) -> Self {
        let file_system = SimulatedFileSystem::new(seed);
        let store = DiskStore::create(file_system.to_shared(), Path::new("/store")).unwrap();
        let nodes = NodeStore::new(Arc::new(store.clone()));
        let rows = generate_rows(Distribution::Uniform, ROW_COUNT);
        let table = store_tree(&nodes, &build_tree(&nodes, &rows));
        store.sync().unwrap();
        file_system.kill();
        let (file_system, expected) = (file_system.spawn_process(), compute_expected_trees(&rows));
        Self { file_system, table, expected, work: AtomicU64::new(0) }
    }

    fn open_store(&self) -> Result<DiskStore, TreeError> {
        Ok(DiskStore::open(self.file_system.to_shared(), Path::new("/store"))?)
    }

    fn create_context(&self, limits: Limits) -> Result<BulkContext, TreeError> {
        let store = self.open_store()?;
        Ok(BulkContext::new(&NodeStore::new(Arc::new(store.clone())))
            .with_scratch_directory(self.file_system.to_shared(), "/scratch")
            .with_checkpoints(&store)
            .with_records_per_task(ROW_COUNT / 32)
            .with_thread_count(limits.thread_count)
            .with_memory_limit(limits.memory_limit))
    }

    fn run_job(&self, limits: Limits) -> Result<[Tree; 2], TreeError> {
        run_rekey(&self.create_context(limits)?, &self.table, &self.work)
    }

    /// Runs the job until its process is killed, and starts another process.
    fn interrupt_job(&mut self, limits: Limits, mutation_count: u64, is_power_lost: bool) {
        self.file_system.kill_after(mutation_count);
        let _ = self.run_job(limits);
        self.file_system.kill();
        self.file_system = if is_power_lost {
            self.file_system.lose_power()
        } else {
            self.file_system.spawn_process()
        };
    }

    /// Finishes the job and checks that its result is correct and survives a power loss.
    fn finish_job(&mut self, limits: Limits) {
        assert_eq!(self.run_job(limits).unwrap(), self.expected);
        assert_eq!(self.list_spill_files(), Vec::<PathBuf>::new());
        self.file_system = self.file_system.lose_all_unsynced();
        let nodes = NodeStore::new(Arc::new(self.open_store().unwrap()));
        for tree in &self.expected {
            tree.to_stored().validate(&nodes, &Tree::default()).unwrap();
        }
    }

    fn list_spill_files(&self) -> Vec<PathBuf> {
        let paths = self.file_system.list_files().into_iter().map(|(path, _)| path);
        paths
            .filter(|path| path.extension().is_some_and(|extension| extension == "spill"))
            .collect()
    }

    fn collect_garbage(&self) {
        let list_roots = || Ok(self.table.root_hash().into_iter().collect());
        let options = GcOptions {
            extra_roots: Some(&list_roots),
            is_exhaustive: true,
            ..GcOptions::default()
        };
        self.open_store().unwrap().collect_garbage(&options).unwrap();
    }
}

fn count_mutations(limits: Limits) -> u64 {
    let host = Host::new(0);
    host.run_job(limits).unwrap();
    host.file_system.get_mutation_count()
}

#[test]
fn a_crash_at_any_point_repeats_under_a_tenth_of_the_work() {
    const CRASH_COUNT: u64 = 60;
    let mutation_count = count_mutations(ONE_THREAD);
    for seed in 0..CRASH_COUNT {
        println!("seed {seed}");
        let mut host = Host::new(seed);
        host.interrupt_job(
            ONE_THREAD,
            mutation_count * seed / CRASH_COUNT + seed % 7,
            seed % 3 > 0,
        );
        host.finish_job(ONE_THREAD);
        let work = host.work.load(Ordering::Relaxed);
        assert!((TOTAL_WORK..TOTAL_WORK * 11 / 10).contains(&work), "{work}");
    }
}

#[test]
fn repeated_crashes_with_changing_limits_and_garbage_collection_converge() {
    let mutation_count = count_mutations(LOW_MEMORY);
    for seed in 0..12 {
        println!("seed {seed}");
        let mut host = Host::new(seed);
        let get_limits =
            |attempt: u64| [LOW_MEMORY, MANY_THREADS, ONE_THREAD][((seed + attempt) % 3) as usize];
        for attempt in 0..8 {
            host.interrupt_job(
                get_limits(attempt),
                mutation_count / 12 + seed * 5,
                attempt % 2 == 0,
            );
            host.collect_garbage();
        }
        host.finish_job(get_limits(8));
    }
}

#[test]
fn a_finished_job_is_remembered_and_pinned_until_its_checkpoint_is_cleared() {
    let mut host = Host::new(0);
    host.finish_job(MANY_THREADS);
    host.collect_garbage();
    host.finish_job(LOW_MEMORY);
    assert_eq!(host.work.load(Ordering::Relaxed), TOTAL_WORK);

    host.create_context(ONE_THREAD).unwrap().clear_checkpoints().unwrap();
    let files = host.file_system.list_files().into_iter().map(|(path, _)| path);
    assert!(files.filter(|path| path.starts_with("/scratch")).eq([Path::new("/scratch/lock")]));
    host.collect_garbage();
    let store = host.open_store().unwrap();
    assert!(store.list_pins().unwrap().is_empty());
    assert!(!store.contains_chunk(&host.expected[0].root_hash().unwrap()).unwrap());
}

#[test]
fn a_damaged_spill_file_or_checkpoint_restarts_the_job() {
    let mutation_count = count_mutations(ONE_THREAD);
    for damage in ["flip", "remove", "checkpoint"] {
        let mut host = Host::new(0);
        host.interrupt_job(ONE_THREAD, mutation_count / 8, false);
        let (file_system, paths) = (host.file_system.to_shared(), host.list_spill_files());
        let checkpoint_path = paths[0].with_file_name("checkpoint");
        match damage {
            "flip" => host.file_system.flip_byte(&paths[0], 100).unwrap(),
            "remove" => file_system.remove_file(&paths[0]).unwrap(),
            _ => file_system.write_file_atomically(&checkpoint_path, b"damaged").unwrap(),
        }
        let earlier_work = host.work.load(Ordering::Relaxed);
        host.finish_job(ONE_THREAD);
        assert!(host.work.load(Ordering::Relaxed) >= earlier_work + TOTAL_WORK, "{damage}");
    }
}

#[test]
fn a_full_disk_is_reported_and_the_job_resumes_when_there_is_space() {
    let mut host = Host::new(0);
    let mut capacity = host.file_system.get_used_bytes();
    let mut failure_count = 0;
    loop {
        host.file_system.set_capacity(Some(capacity));
        let Err(error) = host.run_job(MANY_THREADS) else { break };
        assert_eq!(error.get_code(), ErrorCode::DiskFull, "{error}");
        (capacity, failure_count) = (capacity + (100 << 10), failure_count + 1);
    }
    assert!(failure_count >= 5, "{failure_count}");
    host.file_system.set_capacity(None);
    host.finish_job(ONE_THREAD);
}

#[test]
fn a_job_leaves_disk_space_to_other_writers() {
    let mut host = Host::new(0);
    let capacity = host.file_system.get_used_bytes() + (64 << 20) + (300 << 10);
    host.file_system.set_capacity(Some(capacity));
    host.file_system.report_capacity();
    let error = host.run_job(ONE_THREAD).unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::DiskFull, "{error}");
    assert!(host.work.load(Ordering::Relaxed) > 0);
    assert!(capacity - host.file_system.get_used_bytes() > 63 << 20);
    host.file_system.set_capacity(None);
    host.finish_job(ONE_THREAD);
}

#[test]
fn a_job_that_another_process_is_running_is_run_privately() {
    let host = Host::new(0);
    let context = host.create_context(LOW_MEMORY).unwrap();
    let run_paused_job = |job: &mut anabranch_tree::bulk::Job| {
        let stage = anabranch_tree::bulk::Stage::new("paused");
        job.run_tasks(&stage, 1, u64::MAX, |_, _| {
            assert_eq!(host.run_job(LOW_MEMORY)?, host.expected);
            host.create_context(LOW_MEMORY)?.clear_checkpoints()
        })
    };
    context.run_job([1; 32], run_paused_job).unwrap();
    assert_eq!(host.open_store().unwrap().list_pins().unwrap().len(), 1);
}

#[test]
fn a_stage_frees_short_spill_files_while_it_reads_them() {
    use anabranch_tree::bulk::Stage;
    use rand::{Rng, SeedableRng};

    const TASK_COUNT: usize = 8;
    const RECORDS_PER_TASK: usize = 4096;
    let host = Host::new(0);
    let sum_spill_lengths = || -> u64 {
        let spill_files = host.list_spill_files();
        let files = host.file_system.list_files().into_iter();
        files.filter(|(path, _)| spill_files.contains(path)).map(|(_, length)| length).sum()
    };
    let context = host.create_context(Limits { thread_count: 1, memory_limit: 12 << 20 }).unwrap();
    let record_count = (TASK_COUNT * RECORDS_PER_TASK) as u64;
    let run_stages = |job: &mut anabranch_tree::bulk::Job| {
        let stage = Stage::new("emit").with_streams(1);
        let mut output = job.run_tasks(&stage, TASK_COUNT, record_count, |index, output| {
            let (mut random, mut record) =
                (rand::rngs::StdRng::seed_from_u64(index as u64), [0; 1024]);
            (0..RECORDS_PER_TASK).try_for_each(|_| {
                random.fill_bytes(&mut record);
                output.emit(0, &record[..16], &record[16..])
            })
        })?;
        let stream = output.streams.remove(0);
        job.reduce(&Stage::new("measure"), stream, |_, _| Ok::<_, TreeError>(sum_spill_lengths()))
    };
    let lengths = context.run_job([1; 32], run_stages).unwrap().results;
    assert!(lengths[0] > 32 << 20 && lengths[lengths.len() - 1] < lengths[0] / 2, "{lengths:?}");
}
