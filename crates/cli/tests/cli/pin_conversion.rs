//! Replaces the pins of release 0.1.0 on a simulated disk, with a crash at each step.

use std::collections::HashMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anabranch_client::{GarbageCollector, Options, Repository, Result};
use anabranch_store::{DiskStore, FileSystem, GcOptions, SimulatedFileSystem, StateFile};

use crate::support::Sandbox;

/// The archived clones name their store below this directory.
const ROOT: &str = "/proc/self/cwd";

/// Copies `source` to the simulated disk. `copies` has the files copied so far, by inode.
fn import_tree(
    disk: &SimulatedFileSystem,
    source: &Path,
    destination: &Path,
    copies: &mut HashMap<u64, PathBuf>,
) {
    let metadata = source.metadata().unwrap();
    if metadata.is_dir() {
        disk.create_directory_all(destination).unwrap();
        for entry in source.read_dir().unwrap().map(|entry| entry.unwrap()) {
            import_tree(disk, &entry.path(), &destination.join(entry.file_name()), copies);
        }
    } else if let Some(copy) = copies.insert(metadata.ino(), destination.to_owned()) {
        disk.create_hard_link(&copy, destination).unwrap();
    } else {
        disk.write_file_atomically(destination, &std::fs::read(source).unwrap()).unwrap();
    }
}

/// Opens and uses a clone, which converts it.
fn open_clone(process: &SimulatedFileSystem, name: &str) -> Result<Repository> {
    let options = Options {
        file_system: process.to_shared(),
        garbage_collector: GarbageCollector::Manual,
        retry_timeout: Some(Duration::ZERO),
        ..Options::default()
    };
    let clone = Repository::open(&Path::new(ROOT).join(name), options)?;
    clone.get_status().map(|_| clone)
}

#[test]
fn interrupted_conversion_never_leaves_a_clone_unpinned() {
    let (mut sandbox, template) = (Sandbox::new(), SimulatedFileSystem::new(0));
    sandbox.set_variable(
        "ARCHIVE",
        concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/0.1.0.tar.gz"),
    );
    // Without the mirrors, only the pins keep any chunk.
    let unpack = "tar -xzf \"$ARCHIVE\" && rm -r remote host/store/references/*";
    sandbox.run_shell(unpack).expect_success();
    import_tree(&template, sandbox.get_directory(), ROOT.as_ref(), &mut HashMap::new());

    for (name, store) in
        [("old", "host/store"), ("shared", "host/store"), ("private", "private/.anabranch/store")]
    {
        let count_live_chunks = |process: &SimulatedFileSystem| {
            let store = DiskStore::open(process.to_shared(), &Path::new(ROOT).join(store)).unwrap();
            let options = GcOptions { is_exhaustive: true, ..GcOptions::inline() };
            store.collect_garbage(&options).unwrap().live_chunk_count
        };
        let initial_count = count_live_chunks(&template.copy_disk(0));
        let process = template.copy_disk(0);
        let clone = open_clone(&process, name).unwrap();
        let (step_count, expected_report) = (process.get_mutation_count(), clone.verify().unwrap());
        assert!(step_count > 5 && initial_count > 5);
        // The unpacked clone is a copy, so the write of its state also replaces its uncommitted changes.
        let converted_count = count_live_chunks(&process);
        let is_dirty = clone.get_status().unwrap().is_dirty;
        assert!(converted_count == initial_count || is_dirty);
        let state_path = Path::new(ROOT).join(name).join(".anabranch/state");
        let read_generation = |process: &SimulatedFileSystem| {
            StateFile::open(process.to_shared(), &state_path).unwrap().read().unwrap().generation
        };
        let initial_generation = read_generation(&template.copy_disk(0));
        for seed in 0..8 * (step_count + 1) {
            let process = template.copy_disk(seed);
            process.kill_after(seed / 8);
            drop(open_clone(&process, name));
            process.kill();
            let process =
                if seed % 8 == 0 { process.spawn_process() } else { process.lose_power() };
            // A collection also keeps the chunks of the former state until the new one is durable.
            let is_converted = read_generation(&process) > initial_generation;
            let count = count_live_chunks(&process);
            assert!(
                count == initial_count || is_converted && count == converted_count,
                "{name}, seed {seed}: {count} chunks"
            );
            let mut report = open_clone(&process, name).unwrap().verify().unwrap();
            // The time and the nonce of the stashed changes affect the lengths and boundaries of chunks.
            if is_dirty {
                report.byte_count = expected_report.byte_count;
                report.chunk_count = expected_report.chunk_count;
            }
            assert_eq!(report, expected_report);
            assert_eq!(process.get_metadata(&state_path).unwrap().link_count, 1);
            let final_count = count_live_chunks(&process);
            assert!(
                final_count == converted_count || is_converted && final_count == count,
                "{name}, seed {seed}: {final_count} chunks"
            );
        }
    }
}
