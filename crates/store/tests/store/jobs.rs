//! Garbage collection beside a job, which holds no write guard.

use anabranch_store::*;

use crate::support::*;

/// Fails if a write guard exists.
fn collect(store: &DiskStore) -> GcReport {
    store.collect_garbage(&GcOptions { is_exhaustive: true, ..GcOptions::inline() }).unwrap()
}

fn count_leaves(process: &SimulatedFileSystem, root: &ChunkHash) -> usize {
    read_leaves(&open_store(process), root).map_or(0, |leaves| leaves.len())
}

#[test]
fn collections_keep_every_kind_of_write_of_a_job_and_remove_other_garbage() {
    let process = SimulatedFileSystem::new(0);
    let store = create_store(&process);
    let job = store.begin_job().unwrap();
    let mut roots = Vec::new();
    // Small puts, puts that fill a segment, and bulk writers below and above one batch.
    for (index, (count, is_bulk)) in (1..).zip([(3, false), (90, false), (3, true), (90, true)]) {
        let values = index * 1000..index * 1000 + count;
        let garbage = put_tree(&store, create_leaves(values.clone(), 100));
        let writer = match is_bulk {
            true => job.get_store().create_bulk_writer().unwrap(),
            false => std::sync::Arc::new(job.get_store().clone()),
        };
        roots.push(put_tree(&*writer, create_leaves(values, 100_000)));
        writer.sync().unwrap();
        drop(writer);
        collect(&store);
        assert_eq!(count_leaves(&process, &garbage), 0);
    }
    let count_all = || Vec::from_iter(roots.iter().map(|root| count_leaves(&process, root)));
    assert_eq!(count_all(), [3, 90, 3, 90]);
    let guard = job.finish().unwrap();
    assert!(store.collect_garbage(&GcOptions::inline()).is_err());
    store.write_reference("result", &roots[1]).unwrap();
    drop(guard);
    collect(&store);
    assert_eq!(count_all(), [0, 90, 0, 0]);
}

#[test]
fn job_keeps_a_chunk_that_it_has_found_in_a_shared_segment() {
    let process = SimulatedFileSystem::new(0);
    let (store, leaves) = (create_store(&process), create_leaves(0..1, 100));
    store.put_chunks(&leaves).unwrap();
    let job = store.begin_job().unwrap();
    assert!(job.get_store().contains_chunk(&leaves[0].hash()).unwrap());
    collect(&store);
    assert!(open_store(&process).get_chunk(&leaves[0].hash()).is_ok());
    drop(job);
    collect(&store);
    assert!(open_store(&process).get_chunk(&leaves[0].hash()).is_err());
}

#[test]
fn job_makes_no_collection_due_and_hides_no_garbage() {
    let store = create_store(&SimulatedFileSystem::new(0));
    store.write_reference("head", &put_tree(&store, create_leaves(0..80, 100_000))).unwrap();
    collect(&store);
    let job = store.begin_job().unwrap();
    let result = put_tree(job.get_store(), create_leaves(100..700, 100_000));
    job.get_store().write_reference("checkpoint", &result).unwrap();
    let is_due_after_garbage = |values| {
        put_tree(&store, create_leaves(values, 100_000));
        store.should_collect_garbage().unwrap()
    };
    for _ in 0..2 {
        assert!(!is_due_after_garbage(1000..1010));
        assert!(is_due_after_garbage(1010..1120));
        collect(&store);
    }
    job.count_as_live();
    drop(job.finish().unwrap());
    assert!(!is_due_after_garbage(1000..1300));
    assert!(is_due_after_garbage(1300..1450));
}

#[test]
fn job_closes_collected_segments_and_still_reads_its_input() {
    let process = SimulatedFileSystem::new(0);
    let input = put_tree(&create_store(&process), create_leaves(0..10, 1000));
    open_store(&process).write_reference("input", &input).unwrap();
    let job = open_store(&process).begin_job().unwrap();
    let files = job.get_store().list_segment_files().unwrap();
    collect(&open_store(&process));
    job.get_store().close_removed_segments().unwrap();
    assert_eq!(read_leaves(job.get_store(), &input).unwrap().len(), 10);
    // This ends the job's own thread, which may be closing the same segments.
    let store = job.get_store().clone();
    drop(job);
    assert_eq!(Vec::from_iter(files.iter().map(|file| file.strong_count())), [0]);
    drop(store);
}
