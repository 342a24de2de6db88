//! Kills, power losses and full disks at every operation.

use std::path::Path;

use anabranch_base::ErrorCode;
use anabranch_store::*;

use crate::support::*;

fn open_client(process: &SimulatedFileSystem) -> Result<Client> {
    Client::open(process.to_shared(), Path::new("/"), 1)
}

/// Commits and collects garbage, and stores each generation once it is acknowledged.
fn run_workload(process: &SimulatedFileSystem, acknowledged: &mut u64) -> Result<()> {
    let client = open_client(process)?;
    for is_exhaustive in [true, false] {
        for _ in 0..3 {
            *acknowledged = client.commit()?;
        }
        client.store.collect_garbage(&GcOptions { is_exhaustive, ..GcOptions::default() })?;
    }
    Ok(())
}

/// Kills a process at each mutation, then its successor too, and then cuts the power. Returns the
/// number of runs that lost acknowledged data.
fn count_failed_recoveries(seeds: std::ops::Range<u64>, is_sync_ignored: bool) -> usize {
    let mut failure_count = 0;
    for seed in seeds {
        for mutation_count in 0.. {
            let mut process = SimulatedFileSystem::new(seed << 16 | mutation_count);
            process.ignore_syncs(is_sync_ignored);
            process.kill_after(mutation_count);
            let mut acknowledged = 1;
            if run_workload(&process, &mut acknowledged).is_ok() {
                assert!(mutation_count > 100);
                break;
            }
            assert!(!process.is_alive());
            if seed > 0 {
                process = process.spawn_process();
                process.kill_after(seed);
                let _ = run_workload(&process, &mut acknowledged);
                assert!(!process.is_alive());
            }
            let recover = || {
                let process = process.lose_power();
                let client = open_client(&process)?;
                let generation = client.check()?;
                run_workload(&process, &mut 0)?;
                Ok::<_, StoreError>(generation >= acknowledged && client.check()? == generation + 6)
            };
            let result = recover();
            if !matches!(result, Ok(true)) {
                println!("seed {seed}, mutation {mutation_count}: {result:?}");
                failure_count += 1;
            }
        }
    }
    failure_count
}

#[test]
fn acknowledged_commits_survive_a_crash_at_every_operation() {
    assert_eq!(count_failed_recoveries(0..30, false), 0);
}

#[test]
fn crash_checker_fails_without_syncs() {
    assert!(count_failed_recoveries(0..1, true) > 20);
}

#[test]
fn full_disk_acknowledges_nothing_and_recovers() {
    let mut failure_count = 0;
    for block_count in 0..60 {
        let process = SimulatedFileSystem::new(block_count);
        process.set_capacity(Some(block_count * 4096));
        let mut acknowledged = 1;
        if let Err(error) = run_workload(&process, &mut acknowledged) {
            assert_eq!(error.get_code(), ErrorCode::DiskFull, "{error}");
            // A commit writes its reference after the state file has acknowledged it.
            acknowledged += u64::from(error.to_string().contains("/store/references/"));
            failure_count += 1;
        }
        process.set_capacity(None);
        let client = open_client(&process).unwrap();
        assert_eq!(client.check().unwrap(), acknowledged);
        client.commit().unwrap();
        assert_eq!(open_client(&process.lose_power()).unwrap().check().unwrap(), acknowledged + 1);
    }
    assert!((40..60).contains(&failure_count), "{failure_count}");
}

#[test]
fn retry_after_a_failed_sync_is_durable() {
    let process = SimulatedFileSystem::new(0);
    let store = create_store(&process);
    let root = put_tree(&store, create_leaves(0..20, 500));
    for _ in 0..2 {
        process.fail_next_sync();
        assert_eq!(store.sync().unwrap_err().get_code(), ErrorCode::DiskFull);
    }
    store.sync().unwrap();
    let store = open_store(&process.lose_all_unsynced());
    assert_eq!(read_leaves(&store, &root).unwrap(), create_leaves(0..20, 500));
}

#[test]
fn syncs_resume_once_the_puts_that_a_failed_sync_lost_are_discarded() {
    let (process, chunk) = (SimulatedFileSystem::new(0), create_leaf(1, 500));
    let store = create_store(&process);
    store.put_chunks(std::slice::from_ref(&chunk)).unwrap();
    process.fail_next_sync();
    store.sync().unwrap_err();
    assert!(!store.has_lost_puts());
    let mut files = process.list_files().into_iter();
    let (path, length) =
        files.find(|(path, _)| path.parent().unwrap().ends_with("segments")).unwrap();
    process.flip_byte(&path, length - 100).unwrap();
    store.sync().unwrap_err();
    assert!(store.has_lost_puts());
    store.discard_lost_puts();
    store.put_chunks(std::slice::from_ref(&chunk)).unwrap();
    store.sync().unwrap();
    assert_eq!(open_store(&process.lose_all_unsynced()).get_chunk(&chunk.hash()).unwrap(), chunk);
}

#[test]
fn sync_covers_chunks_that_another_process_left_unsynced() {
    for has_sync_failed in [false, true] {
        let (process, chunk) = (SimulatedFileSystem::new(0), create_leaf(1, 500));
        let store = create_store(&process);
        store.put_chunks(std::slice::from_ref(&chunk)).unwrap();
        if has_sync_failed {
            process.fail_next_sync();
            store.sync().unwrap_err();
        }
        process.kill();
        let store = open_store(&process.spawn_process());
        assert!(store.contains_chunk(&chunk.hash()).unwrap());
        store.sync().unwrap();
        assert_eq!(
            open_store(&process.lose_all_unsynced()).get_chunk(&chunk.hash()).unwrap(),
            chunk
        );
    }
}

#[test]
fn synced_bulk_writes_survive_a_crash_at_every_operation() {
    let chunks = create_leaves((0..150).map(|value| value * 2 + 1), 64 << 10);
    for mutation_count in 0.. {
        let process = SimulatedFileSystem::new(mutation_count);
        let writer = create_store(&process).create_bulk_writer().unwrap();
        // Index writes are most of the mutations, so the later ones are sampled.
        process.kill_after(mutation_count + mutation_count.pow(2) / 8);
        let write = |part: &&[Chunk]| writer.put_chunks(part).and_then(|()| writer.sync()).is_ok();
        let synced_count = chunks.chunks(75).take_while(write).count() * 75;
        let store = open_store(&process.lose_power());
        for chunk in &chunks[..synced_count] {
            assert_eq!(&store.get_chunk(&chunk.hash()).unwrap(), chunk);
        }
        if synced_count == chunks.len() {
            return;
        }
    }
}

#[test]
fn bulk_writer_never_syncs_after_losing_records() {
    let process = SimulatedFileSystem::new(0);
    let writer = create_store(&process).create_bulk_writer().unwrap();
    process.set_capacity(Some(1 << 20));
    let result = writer.put_chunks(&[create_leaf(1, 5 << 20)]).and_then(|()| writer.sync());
    assert_eq!(result.unwrap_err().get_code(), ErrorCode::DiskFull);
    process.set_capacity(None);
    assert_eq!(writer.sync().unwrap_err().get_code(), ErrorCode::DiskFull);
}

#[test]
fn collection_never_trusts_a_state_or_a_reference_whose_sync_failed() {
    let options = GcOptions { is_exhaustive: true, ..GcOptions::default() };
    for mutation_count in 0..60 {
        let disk = SimulatedFileSystem::new(mutation_count);
        let (client, process) = (open_client(&disk).unwrap(), disk.spawn_process());
        client.commit().unwrap();
        client.store.collect_garbage(&options).unwrap();
        let failing_client = open_client(&process).unwrap();
        let (observer, failing_mutation) =
            (process.clone(), process.get_mutation_count() + mutation_count);
        process.set_operation_hook(move || {
            if observer.get_mutation_count() == failing_mutation {
                observer.fail_next_sync();
            }
        });
        let _ =
            failing_client.commit().and_then(|_| failing_client.store.collect_garbage(&options));
        process.kill();
        client.store.collect_garbage(&options).unwrap();
        disk.sync_directory(Path::new("/store/segments")).unwrap();
        assert!(open_client(&disk.lose_all_unsynced()).unwrap().check().unwrap() >= 2);
    }
}

#[test]
fn collection_never_trusts_a_state_that_a_power_loss_can_undo() {
    for mutation_count in 0..20 {
        let disk = SimulatedFileSystem::new(mutation_count);
        let (client, process) = (open_client(&disk).unwrap(), disk.spawn_process());
        client.commit().unwrap();
        let killed_client = open_client(&process).unwrap();
        process.kill_after(mutation_count);
        let _ = killed_client.commit();
        process.kill();
        client.store.delete_reference("head/1").unwrap();
        client
            .store
            .collect_garbage(&GcOptions { is_exhaustive: true, ..GcOptions::default() })
            .unwrap();
        disk.sync_directory(Path::new("/store/segments")).unwrap();
        assert!(open_client(&disk.lose_all_unsynced()).unwrap().check().unwrap() >= 2);
    }
}

#[test]
fn large_puts_survive_a_crash_at_every_operation_and_a_full_disk() {
    // Together the batches fill the first segment.
    let batches: Vec<_> =
        (0..12).map(|index| create_leaves(index * 20..index * 20 + 20, 16_000)).collect();
    let put_batch = |store: &DiskStore, batch: &[Chunk]| {
        // Only a put that follows another takes a reserved range.
        store.put_chunks(&batch[10..11])?;
        store.put_chunks(batch)?;
        store.sync()
    };
    for is_disk_full in [false, true] {
        for step in 0.. {
            let process = SimulatedFileSystem::new(step);
            let store = create_store(&process);
            match is_disk_full {
                true => process.set_capacity(Some(step * 100_000)),
                false => process.kill_after(step),
            }
            let acknowledged_count =
                batches.iter().take_while(|batch| put_batch(&store, batch).is_ok()).count();
            process.set_capacity(None);
            let store = open_store(&process.lose_power());
            batches[acknowledged_count..]
                .iter()
                .for_each(|batch| put_batch(&store, batch).unwrap());
            for chunk in batches.iter().flatten() {
                assert_eq!(store.get_chunk(&chunk.hash()).unwrap().bytes(), chunk.bytes());
            }
            if acknowledged_count == batches.len() {
                assert!(step > 20);
                break;
            }
        }
    }
}
