//! Seeded interleavings, in which other processes act between any two operations of a paused one.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anabranch_store::*;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::*;

/// Moves chunks between one shared reference and a pin of its own, one step at a time.
struct Writer {
    store: DiskStore,
    pin: StateFile,
    /// Whether collectors know the roots of `pin` only from a lease.
    has_lease: bool,
    guard: Option<WriteGuard>,
    /// The roots that were read or relied on under the guard.
    held: Vec<ChunkHash>,
    /// Whether this guard has emptied the pin, after which the pin may not regain `held`.
    has_released: bool,
}

impl Writer {
    fn write_state(&self, roots: &[ChunkHash]) {
        let write = || self.pin.write(roots, b"");
        let lease = Lease::new(&self.store, &self.pin);
        if self.has_lease { lease.update(roots, b"", write) } else { write() }.unwrap();
    }

    fn take_step(&mut self, random: &mut StdRng, garbage: &ChunkHash, is_guarded: bool) {
        if self.guard.is_none() && is_guarded {
            self.guard = Some(self.store.begin_write().unwrap());
        }
        let publish = |references: &[ChunkHash], random: &mut StdRng| {
            let root = Chunk::new(references, &random.random::<u64>().to_le_bytes());
            self.store.put_chunks(std::slice::from_ref(&root)).unwrap();
            self.store.sync().unwrap();
            root.hash()
        };
        match random.random_range(0..16) {
            0..3 => self.held = self.store.read_reference("head").unwrap().into_iter().collect(),
            3..6 => self.held = self.pin.read().unwrap().contents.references,
            6..8 => self.store.write_reference("head", &publish(&self.held, random)).unwrap(),
            8..10 => {
                let root = publish(if self.has_released { &[] } else { &self.held }, random);
                self.write_state(&[root]);
            }
            10 => self.store.write_reference("head", &publish(&[], random)).unwrap(),
            11 => {
                self.write_state(&[]);
                self.has_released = true;
            }
            12 => self.held.extend(self.store.contains_chunk(garbage).unwrap().then_some(*garbage)),
            _ => (self.guard, self.held, self.has_released) = (None, Vec::new(), false),
        }
    }
}

/// Returns whether all roots are intact after a collection beside three writers.
fn run_collection(seed: u64, is_guarded: bool, has_lease: bool) -> bool {
    let disk = SimulatedFileSystem::new(seed);
    let store = create_store(&disk);
    let [garbage, head] = [0, 1].map(|value| put_tree(&store, vec![create_leaf(value, 8)]));
    store.write_reference("head", &head).unwrap();
    let writers = [2, 3, 4].map(|id| {
        let (process, root) = (disk.spawn_process(), put_tree(&store, vec![create_leaf(id, 8)]));
        let pin =
            StateFile::create(process.to_shared(), Path::new(&format!("/{id}")), &[root], b"")
                .unwrap();
        if has_lease {
            Lease::new(&store, &pin).acquire(&[root], b"").unwrap();
            process.rename(pin.path(), Path::new(&format!("/hidden-{id}"))).unwrap();
            process.rename(Path::new("/liveness"), Path::new(&format!("/liveness-{id}"))).unwrap();
        } else {
            store.register_pin(&id.to_string(), &pin).unwrap();
        }
        Writer {
            store: open_store(&process),
            pin,
            has_lease,
            guard: None,
            held: Vec::new(),
            has_released: false,
        }
    });
    store.sync().unwrap();

    // New writes start in a few bursts. They continue only while the collector waits for them.
    let mut random = StdRng::seed_from_u64(seed);
    let bursts = [(); 8].map(|()| random.random_range(10..if has_lease { 190 } else { 130 }));
    let state = Arc::new(Mutex::new((writers, random, 0)));
    let (collector, hook_state) = (disk.spawn_process(), state.clone());
    collector.set_operation_hook(move || {
        let (writers, random, operation_count) = &mut *hook_state.lock();
        *operation_count += 1;
        if bursts.contains(operation_count) {
            for _ in 0..6 {
                writers[random.random_range(0..3)].take_step(random, &garbage, is_guarded);
            }
        }
    });
    let continue_writes = || {
        let (writers, random, _) = &mut *state.lock();
        for writer in writers.iter_mut().filter(|writer| writer.guard.is_some()) {
            writer.take_step(random, &garbage, is_guarded);
        }
        false
    };
    let options = GcOptions {
        is_exhaustive: true,
        is_cancelled: Some(&continue_writes),
        ..GcOptions::default()
    };
    open_store(&collector).collect_garbage(&options).unwrap();

    let writers = &state.lock().0;
    let mut roots: Vec<_> =
        writers.iter().flat_map(|writer| writer.pin.read().unwrap().contents.references).collect();
    roots.extend(writers.iter().flat_map(|writer| &writer.held));
    open_store(&disk).verify(&roots, None).unwrap().is_intact()
}

#[test]
fn collection_keeps_what_concurrent_writers_publish() {
    std::thread::scope(|scope| {
        for seeds in (0..8).map(|thread| thread * 1000..(thread + 1) * 1000) {
            scope.spawn(|| {
                for seed in seeds {
                    assert!(run_collection(seed, true, false), "pins, seed {seed}");
                    assert!(run_collection(seed, true, true), "leases, seed {seed}");
                }
            });
        }
    });
}

#[test]
fn interleaving_checker_fails_without_write_guards() {
    for has_lease in [false, true] {
        assert!((0..1000).any(|seed| !run_collection(seed, false, has_lease)));
    }
}

#[test]
fn process_paused_at_any_operation_blocks_no_other() {
    let open_client = |process: &SimulatedFileSystem, id| {
        Client::open(process.to_shared(), Path::new("/"), id).unwrap()
    };
    for pause_index in 0.. {
        let disk = SimulatedFileSystem::new(pause_index);
        let other = open_client(&disk, 1);
        other.commit().unwrap();
        let process = disk.spawn_process();
        let operation_count = Arc::new(AtomicU64::new(0));
        let hook_count = operation_count.clone();
        process.set_operation_hook(move || {
            if hook_count.fetch_add(1, Ordering::Relaxed) == pause_index {
                other.commit().unwrap();
                let result = other
                    .store
                    .collect_garbage(&GcOptions { is_exhaustive: true, ..GcOptions::inline() });
                assert!(matches!(result, Ok(_) | Err(StoreError::Busy(_))), "{result:?}");
                other.commit().unwrap();
            }
        });
        let paused = open_client(&process, 2);
        paused.commit().unwrap();
        paused.store.collect_garbage(&GcOptions::default()).unwrap();
        paused.commit().unwrap();
        assert_eq!(paused.check().unwrap(), 3);
        let has_paused = operation_count.load(Ordering::Relaxed) > pause_index;
        let process = disk.lose_power();
        assert_eq!(
            [1, 2].map(|id| open_client(&process, id).check().unwrap()),
            [if has_paused { 4 } else { 2 }, 3]
        );
        if !has_paused {
            return;
        }
    }
}

/// A collector that polls for cancellation this often is waiting for a guard or past its root scan.
const BLOCKED_POLL_COUNT: u64 = 5;

/// At every operation of a collector, a writer takes the only root out of a reference or a pin. It
/// publishes the root in the other as late as the collector allows.
#[test]
fn root_that_moves_between_a_reference_and_a_pin_survives() {
    for (start_index, is_from_pin) in (0..150).flat_map(|index| [(index, false), (index, true)]) {
        let disk = SimulatedFileSystem::new(0);
        let store = create_store(&disk);
        let root = put_tree(&store, vec![create_leaf(0, 8)]);
        let pin = StateFile::create(disk.to_shared(), Path::new("/state"), &[], b"").unwrap();
        store.register_pin("clone", &pin).unwrap();
        let writer = store.clone();
        let set_root = Arc::new(move |is_pin, root: Option<ChunkHash>| match (is_pin, root) {
            (true, _) => drop(pin.write(root.as_slice(), b"").unwrap()),
            (false, Some(root)) => writer.write_reference("head", &root).unwrap(),
            (false, None) => writer.delete_reference("head").unwrap(),
        });
        set_root(is_from_pin, Some(root));

        let guard = Arc::new(Mutex::new(None));
        let (collector, operation_count) = (disk.spawn_process(), AtomicU64::new(0));
        let (hook_guard, hook_set_root) = (guard.clone(), set_root.clone());
        collector.set_operation_hook(move || {
            if operation_count.fetch_add(1, Ordering::Relaxed) == start_index {
                *hook_guard.lock() = Some(store.begin_write().unwrap());
                hook_set_root(is_from_pin, None);
            }
        });
        let finish_write = || {
            if let Some(_guard) = guard.lock().take() {
                set_root(!is_from_pin, Some(root));
            }
        };
        let poll_count = AtomicU64::new(0);
        let poll = || {
            if poll_count.fetch_add(1, Ordering::Relaxed) >= BLOCKED_POLL_COUNT {
                finish_write();
            }
            false
        };
        let options = GcOptions { is_cancelled: Some(&poll), ..GcOptions::default() };
        open_store(&collector).collect_garbage(&options).unwrap();
        finish_write();
        assert!(
            open_store(&disk).get_chunk(&root).is_ok(),
            "operation {start_index}, from pin: {is_from_pin}"
        );
    }
}

#[test]
fn reference_survives_a_collection_that_starts_during_its_write() {
    for start_index in 0..30 {
        let (disk, (sender, receiver)) = (SimulatedFileSystem::new(0), std::sync::mpsc::channel());
        create_store(&disk);
        let process = disk.spawn_process();
        let store = open_store(&process);
        let guard = store.begin_write().unwrap();
        let root = put_tree(&store, vec![create_leaf(0, 8)]);
        let (collector, operation_count) = (open_store(&disk), AtomicU64::new(0));
        process.set_operation_hook(move || {
            if operation_count.fetch_add(1, Ordering::Relaxed) == start_index {
                let (collector, (poll_sender, polls)) =
                    (collector.clone(), std::sync::mpsc::channel());
                let collect = move || {
                    let poll = || {
                        let _ = poll_sender.send(());
                        false
                    };
                    collector.collect_garbage(&GcOptions {
                        is_cancelled: Some(&poll),
                        ..GcOptions::default()
                    })
                };
                sender.send(std::thread::spawn(collect)).unwrap();
                polls.iter().take(BLOCKED_POLL_COUNT as usize).for_each(drop);
            }
        });
        store.write_reference("head", &root).unwrap();
        drop(guard);
        for thread in receiver.try_iter() {
            thread.join().unwrap().unwrap();
        }
        assert!(open_store(&disk).get_chunk(&root).is_ok(), "operation {start_index}");
    }
}
