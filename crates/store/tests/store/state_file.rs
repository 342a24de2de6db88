//! `StateFile`.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anabranch_base::ErrorCode;
use anabranch_store::*;

const PATH: &str = "/state";
/// The offset at which the two copies of an odd generation meet.
const ODD_SLOT_MIDDLE: u64 = 4096 + 3 * (36 << 10);

fn create_payload(generation: u64) -> Vec<u8> {
    vec![generation as u8; [10, 3000, 9000][generation as usize % 3]]
}

fn create(process: &SimulatedFileSystem) -> StateFile {
    StateFile::create(process.to_shared(), Path::new(PATH), &[], &create_payload(1)).unwrap()
}

fn open(process: &SimulatedFileSystem) -> StateFile {
    StateFile::open(process.to_shared(), Path::new(PATH)).unwrap()
}

fn read_generation(file: &StateFile) -> u64 {
    let state = file.read().unwrap();
    assert_eq!(state.payload, create_payload(state.generation));
    state.generation
}

fn write_next(file: &StateFile) -> Result<u64, StoreError> {
    file.write(&[], &create_payload(file.read()?.generation + 1))
}

#[test]
fn write_costs_one_sync_and_checks_the_limit() {
    let disk = SimulatedFileSystem::new(0);
    create(&disk);
    let process = disk.spawn_process();
    let (file, references) = (open(&process), vec![ChunkHash([3; 32])]);
    let payload = vec![5; MAX_STATE_LENGTH - 32];
    assert_eq!(file.write(&references, &payload).unwrap(), 2);
    assert_eq!(process.get_sync_count(), 1);
    assert_eq!(
        file.write(&references, &[0; MAX_STATE_LENGTH]).unwrap_err().get_code(),
        ErrorCode::Limit
    );
    let state = open(&disk.lose_all_unsynced()).read().unwrap();
    assert_eq!((state.generation, state.contents), (2, StateContents::new(&references, &payload)));
}

#[test]
fn state_that_another_writer_has_replaced_is_not_written_again() {
    let disk = SimulatedFileSystem::new(0);
    let file = create(&disk);
    let outdated = file.read().unwrap();
    for generation in 2..5 {
        assert_eq!(write_next(&open(&disk.spawn_process())).unwrap(), generation);
        let results = [
            file.replace(&outdated, StateContents::new(&[], b"lost")),
            file.annotate(&outdated, b"a"),
        ];
        assert!(results.iter().all(|it| matches!(it, Err(StoreError::StaleHandle(_)))));
        assert_eq!(read_generation(&file), generation);
    }
}

#[test]
fn two_interrupted_writers_and_a_power_loss_keep_the_acknowledged_state() {
    for seed in 0..5000 {
        let disk = SimulatedFileSystem::new(seed);
        let mut acknowledged = read_generation(&create(&disk));
        for mutation_count in [seed % 13, seed / 13 % 13] {
            let process = disk.spawn_process();
            let file = open(&process);
            process.kill_after(mutation_count);
            if seed % 5 == 0 {
                process.fail_next_sync();
            }
            while let Ok(generation) = write_next(&file) {
                acknowledged = generation;
            }
        }
        assert!(read_generation(&open(&disk.lose_power())) >= acknowledged, "seed {seed}");
    }
}

#[test]
fn damage_is_healed_or_reported_but_never_rolls_back() {
    let process = SimulatedFileSystem::new(0);
    let file = create(&process);
    (0..2).for_each(|_| drop(write_next(&file)));
    let flip = |offset| process.flip_byte(Path::new(PATH), offset).unwrap();
    let bytes = process.read_file(Path::new(PATH)).unwrap();
    for offset in (0..bytes.len() as u64).filter(|offset| (offset + 64) % 4096 < 128) {
        flip(offset);
        assert_eq!(read_generation(&file), 3);
        flip(offset);
    }
    flip(ODD_SLOT_MIDDLE - 5);
    flip(ODD_SLOT_MIDDLE + 25);
    assert_eq!(file.read().unwrap_err().get_code(), ErrorCode::Corrupt);
}

#[test]
fn concurrent_reader_never_sees_a_torn_or_older_state() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("state");
    let file = StateFile::create(Arc::new(OsFileSystem), &path, &[], &create_payload(1)).unwrap();
    let lock = file.lock(Duration::ZERO).unwrap().unwrap();
    assert!(file.lock(Duration::from_millis(1)).unwrap().is_none());
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| while write_next(&file).unwrap() < 100 {});
        let mut previous = 0;
        while !writer.is_finished() {
            let generation = read_generation(&file);
            assert!(generation >= previous);
            previous = generation;
        }
    });
    drop(lock);
    assert!(file.lock(Duration::ZERO).unwrap().is_some());
}

#[test]
fn is_current_ends_as_soon_as_an_interrupted_write_is_readable() {
    let mut replaced_count = 0;
    for seed in 0..200 {
        let disk = SimulatedFileSystem::new(seed);
        let reader = create(&disk);
        let generation = (0..=seed % 3).map(|_| write_next(&reader).unwrap()).max().unwrap();
        let state = reader.read().unwrap();
        assert!(reader.is_current(&state).unwrap());
        for mutation_count in [seed % 5, seed / 5 % 8] {
            let process = disk.spawn_process();
            let writer = open(&process);
            process.kill_after(mutation_count);
            let _ = write_next(&writer);
            if read_generation(&reader) != generation {
                assert!(!reader.is_current(&state).unwrap(), "seed {seed}");
                replaced_count += 1;
            }
        }
    }
    assert!(replaced_count > 100, "{replaced_count}");
}

#[test]
fn handle_of_a_removed_or_replaced_file_cannot_lock_it() {
    let (file_system, path) = (SimulatedFileSystem::new(0).to_shared(), "/state".as_ref());
    let create_file = || StateFile::create(file_system.clone(), path, &[], b"").unwrap();
    let (stale, timeout) = (create_file(), std::time::Duration::ZERO);
    file_system.remove_file(path).unwrap();
    assert!(matches!(stale.lock(timeout), Err(StoreError::StaleHandle(_))));
    let current = create_file();
    assert!(matches!(stale.lock(timeout), Err(StoreError::StaleHandle(_))));
    assert!(current.lock(timeout).unwrap().is_some());
}

#[test]
fn annotation_costs_no_sync_and_lasts_until_the_next_generation() {
    let disk = SimulatedFileSystem::new(0);
    let reader = create(&disk);
    let (unannotated, process) = (reader.read().unwrap(), disk.spawn_process());
    let (writer, annotation) = (open(&process), [7; MAX_ANNOTATION_LENGTH]);
    let annotated = writer.annotate(&unannotated, &annotation).unwrap();
    assert_eq!((process.get_mutation_count(), process.get_sync_count()), (1, 0));
    assert!(!reader.is_current(&unannotated).unwrap() && reader.is_current(&annotated).unwrap());
    assert_eq!(reader.read().unwrap().annotation, annotation);

    write_next(&writer).unwrap();
    assert!(reader.read().unwrap().annotation.is_empty());

    writer.annotate(&writer.read().unwrap(), &annotation).unwrap();
    let rebooted = open(&disk.lose_all_unsynced());
    assert_eq!((read_generation(&rebooted), rebooted.read().unwrap().annotation), (2, vec![]));
}

#[test]
fn file_of_format_version_1_is_read_from_either_copy_and_converted_atomically() {
    // The marker and one copy of generation 2, as release 0.1.0 wrote them.
    let (marker, record) = include_bytes!("state_version_1.bin").split_at(28);
    let offsets = [4096, 4096 + (36 << 10)];
    for seed in 0..900 {
        let disk = SimulatedFileSystem::new(seed);
        let mut bytes = vec![0; ODD_SLOT_MIDDLE as usize + record.len()];
        if seed / 3 % 2 == 0 {
            bytes[..marker.len()].copy_from_slice(marker);
        }
        for &offset in [&offsets[..], &offsets[..1], &offsets[1..]][seed as usize % 3] {
            bytes[offset..][..record.len()].copy_from_slice(record);
        }
        disk.write_file_atomically(Path::new(PATH), &bytes).unwrap();
        let process = disk.spawn_process();
        let file = open(&process);
        let old = file.read().unwrap();
        assert_eq!((old.generation, old.references.len()), (2, 1));
        assert!(record.ends_with(&old.payload) && old.payload.len() > 100);

        process.kill_after(seed / 6 % 10);
        let acknowledged = write_next(&file).unwrap_or(2);
        let state = open(&disk.lose_power()).read().unwrap();
        let is_old = acknowledged == 2 && state.contents == old.contents;
        assert!(is_old || state.payload == create_payload(3), "seed {seed}");
    }
}
