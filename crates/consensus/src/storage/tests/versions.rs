//! Files that release 0.1.0 wrote, and what format version 2 adds.

use anabranch_store::SimulatedFileSystem;

use super::*;

/// The log and the witness of a sole voter after a clean shutdown, without their trailing zeros.
const VERSION_1_SEGMENT: &str = "\
    414e4252524146540100000001000000000000000000000000000000ac2cd28e0802d0af47a3abd65200000000000000\
    917af4332840c28502020000000201010101010f3132372e302e302e313a313135313700002063643034363633363261\
    626533656332353136333261373231343861323931650f3132372e302e302e313a313135313701000000050000000000\
    0000bee2275b96bccf940101010100050000000000000028d2202c1ceee36201010101010600000000000000751d3ba0\
    0cf55fd301020101010007000000000000003bde90e93d321134010201010201002000000000000000b047801f043cb0\
    a6010201010301010200001501ebdd94aaf5b2efa79e84d0ccb2f0b9d693c30300000000000000000000000000d13c7c\
    13";
const VERSION_1_WITNESS: &str = "\
    cffb4c392c01010101010101010103011213e7313649f2440f14ca1c8fcb9465ab308274daaa52ec95aa5aac8ff2185f\
    01";

fn write_padded_file(path: &Path, hexadecimal: &str, length: usize) {
    let mut bytes = hex::decode(hexadecimal).unwrap();
    bytes.resize(length, 0);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, bytes).unwrap();
}

#[tokio::test]
async fn version_1_is_read_and_continued_in_a_new_segment() {
    let directory = TempDir::new().unwrap();
    let witness_path = directory.path().join("witness");
    write_padded_file(&witness_path, VERSION_1_WITNESS, 256);
    write_padded_file(
        &directory.path().join("data/raft/000000000001.log"),
        VERSION_1_SEGMENT,
        1024,
    );
    let config = Config {
        cluster_id: "cd0466362abe3ec251632a72148a291e".into(),
        address: "127.0.0.1:11517".into(),
        witness: Some(WitnessLocation::Persistent(witness_path)),
        ..create_config(directory.path())
    };
    let mut log = reopen_log(&config).unwrap().unwrap();
    assert!(log.is_verified());
    log.blocking_append([create_entry(2, 4, 1)]).await.unwrap();
    log.close();
    assert_eq!(count_entries(&config), Ok(5));
    let versions = list_segment_paths(&config).into_iter().map(|path| fs::read(path).unwrap()[8]);
    assert_eq!(versions.collect::<Vec<_>>(), [1, 4]);
}

#[test]
fn version_2_has_pinned_bytes() {
    let log_id = Some(create_log_id(2, 3));
    let term_starts = log_id.into_iter().collect();
    let metadata =
        Metadata { committed: log_id, missing_entry: log_id, term_starts, ..Metadata::default() };
    let header = SegmentHeader { version: 2, number: 1, previous_length: 2, salt: 3 };
    let bytes = [encode(&metadata.to_records()[1..4]), header.encode_seal(40, log_id)].concat();
    assert_eq!(
        format_hash(&compute_hash(&bytes)),
        "ab182fe7e0479ca339224296904eccf0196b9956d2d35a880f11f2c9fa560fe4"
    );
}

#[tokio::test]
async fn committed_entry_is_known_after_a_kill_and_with_the_next_batch_after_a_power_loss() {
    let configure = |process: &SimulatedFileSystem| Config {
        file_system: process.to_shared(),
        ..create_config(Path::new("/"))
    };
    let read_committed = |process| reopen_log(&configure(&process)).unwrap()?.get_committed();
    let (process, committed) = (SimulatedFileSystem::new(0), Some(create_log_id(1, 0)));
    let mut log = create_log(&configure(&process)).unwrap();
    log.blocking_append([create_entry(1, 0, 1)]).await.unwrap();
    let (sync_count, mutation_count) = (process.get_sync_count(), process.get_mutation_count());
    log.save_committed(committed).await.unwrap();
    log.publish_committed();
    while process.get_mutation_count() == mutation_count {
        tokio::task::yield_now().await;
    }
    assert_eq!(process.get_sync_count(), sync_count);
    assert_eq!(read_committed(process.copy_disk(0)), committed);

    log.blocking_append([create_entry(1, 1, 1)]).await.unwrap();
    assert_eq!(read_committed(process.lose_all_unsynced()), committed);
}
