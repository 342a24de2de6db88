mod crashes;
mod versions;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anabranch_base::{ErrorCode, compute_hash, encode, format_hash};
use bytes::Bytes;
use openraft::storage::{RaftLogStorage, RaftLogStorageExt};
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{EntryPayload, RaftLogReader, StorageError};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

use super::format::{BATCH_HEADER_LENGTH, SegmentHeader};
use super::image::{LogRecord, Metadata};
use super::*;
use crate::applier::Applier;
use crate::context::Context;
use crate::summary::LogSummary;
use crate::types::{
    Checkpoint, CheckpointData, Command, Entry, LeaderId, LogId, Member, Membership, ProposalId,
    RaftTypes, SnapshotMeta, StoredMembership, Vote,
};
use crate::{
    ApplicationError, CheckpointWriter, Config, LogError, Peer, StateMachine, WitnessLocation,
};

const NODE_ID: u64 = 7;

/// Records the payloads that it applies.
#[derive(Default)]
struct RecordingApplication(parking_lot::Mutex<Vec<Bytes>>);

impl StateMachine for RecordingApplication {
    fn apply(&self, proposals: &[(u64, &Bytes)]) -> Result<usize, ApplicationError> {
        self.0.lock().extend(proposals.iter().map(|&(_, payload)| payload.clone()));
        Ok(proposals.len())
    }

    fn capture_checkpoint(&self) -> CheckpointWriter {
        Box::new(|| Ok(Bytes::new()))
    }

    fn restore_checkpoint(&self, _: Option<&Bytes>) -> Result<(), ApplicationError> {
        Ok(())
    }

    fn fetch_checkpoint(&self, _: &Bytes, _: &Peer) -> Result<(), ApplicationError> {
        Ok(())
    }

    fn fetch_dependencies(&self, _: &Bytes, _: &Peer) -> Result<(), ApplicationError> {
        Ok(())
    }

    fn handle_peer_call(&self, request: Bytes) -> Bytes {
        request
    }
}

fn create_config(directory: &Path) -> Config {
    let address = String::from("127.0.0.1:1");
    let data_directory = directory.join("data");
    let config =
        Config::new("cluster".into(), address.clone(), vec![address], data_directory, "a".into());
    Config { segment_length: 1024, ..config }
}

fn create_log(config: &Config) -> Result<Log, LogError> {
    create_empty_log(config, &LogDirectory::open(config)?, NODE_ID)
}

fn reopen_log(config: &Config) -> Result<Option<Log>, LogError> {
    open_log(config, &LogDirectory::open(config)?)
}

fn create_applier(config: Config, application: Arc<dyn StateMachine>) -> (Log, Applier) {
    let log = create_log(&config).unwrap();
    let context = Context::new(config, application, tokio::runtime::Handle::current());
    (log.clone(), Applier::new(context, log))
}

fn create_log_id(term: u64, index: u64) -> LogId {
    LogId::new(LeaderId { term, node_id: NODE_ID }, index)
}

fn create_proposal(epoch: u64, sequence: u64, payload: Bytes) -> EntryPayload<Command, Membership> {
    let id = ProposalId { epoch, sequence };
    EntryPayload::Normal(Command::Proposal { id, has_dependencies: false, payload })
}

fn create_entry(term: u64, index: u64, length: usize) -> Entry {
    let payload = create_proposal(0, index, vec![0xab; length].into());
    Entry { log_id: create_log_id(term, index), payload }
}

fn list_segment_paths(config: &Config) -> Vec<PathBuf> {
    let get_path = |number: u64| config.data_directory.join(format!("raft/{number:012}.log"));
    (1..100).map(get_path).filter(|path| path.exists()).collect()
}

/// Writes one batch for each of `entry_count` entries.
async fn write_sample_log(config: &Config, entry_count: u64) {
    let mut log = create_log(config).unwrap();
    for index in 0..entry_count {
        log.blocking_append([create_entry(1, index, 100)]).await.unwrap();
    }
}

fn count_entries(config: &Config) -> Result<u64, ErrorCode> {
    let log = reopen_log(config).map_err(|error| error.get_code())?.unwrap();
    Ok(log.get_position().last_log_id.map_or(0, |log_id| log_id.index + 1))
}

#[tokio::test]
async fn openraft_storage_suite_passes() {
    struct Builder;

    impl StoreBuilder<RaftTypes, Log, Applier, TempDir> for Builder {
        async fn build(&self) -> Result<(TempDir, Log, Applier), StorageError<RaftTypes>> {
            let directory = TempDir::new().unwrap();
            let application = Arc::new(RecordingApplication::default());
            let (log, applier) = create_applier(create_config(directory.path()), application);
            Ok((directory, log, applier))
        }
    }

    Suite::test_all(Builder).await.unwrap();
}

#[tokio::test]
async fn proposals_after_a_gap_or_from_an_ended_epoch_are_skipped() {
    use openraft::storage::RaftStateMachine;

    let directory = TempDir::new().unwrap();
    let application = Arc::new(RecordingApplication::default());
    let (_, mut applier) = create_applier(create_config(directory.path()), application.clone());
    let payloads = [
        EntryPayload::Normal(Command::BeginEpoch),
        create_proposal(0, 0, "first".into()),
        create_proposal(0, 2, "after a gap".into()),
        EntryPayload::Normal(Command::BeginEpoch),
        create_proposal(0, 1, "ended epoch".into()),
        create_proposal(3, 0, "second".into()),
        EntryPayload::Blank,
        create_proposal(3, 1, "previous leader".into()),
    ];
    let entries = (0..)
        .zip(payloads)
        .map(|(index, payload)| Ok((Entry { log_id: create_log_id(1, index), payload }, None)));
    applier.apply(futures_util::stream::iter(entries)).await.unwrap();
    assert_eq!(*application.0.lock(), ["first", "second"]);
}

#[test]
fn segment_has_pinned_bytes() {
    let log_id = create_log_id(2, 3);
    let membership = Membership::from(std::collections::BTreeMap::from([(1, Member::default())]));
    let last_membership = StoredMembership::new(Some(log_id), membership.clone());
    let checkpoint = Checkpoint {
        meta: SnapshotMeta { last_log_id: Some(log_id), last_membership },
        data: CheckpointData { next_proposal: None, manifest: "manifest".into() },
    };
    let records = vec![
        LogRecord::Metadata(Metadata::default()),
        LogRecord::Vote(Vote::new_committed(2, NODE_ID)),
        LogRecord::Entry(create_entry(2, 4, 3)),
        LogRecord::Entry(Entry { log_id, payload: EntryPayload::Membership(membership) }),
        LogRecord::TruncateFrom(5),
        LogRecord::PurgeThrough(log_id),
        LogRecord::Checkpoint(Arc::new(checkpoint)),
    ];
    let header = SegmentHeader { version: 1, number: 1, previous_length: 2, salt: 3 };
    let bytes = [header.encode(), header.encode_batch(40, &encode(&records))].concat();
    assert_eq!(
        format_hash(&compute_hash(&bytes)),
        "f645537a509c4f9e654719b70f6dce8c02fdef3bf5e5bf97ee130056640ab0f5"
    );
}

#[tokio::test]
async fn other_format_version_is_not_mistaken_for_damage() {
    let directory = TempDir::new().unwrap();
    let config = create_config(directory.path());
    write_sample_log(&config, 1).await;
    let path = list_segment_paths(&config).remove(0);
    let mut bytes = fs::read(&path).unwrap();
    bytes[8] += 1;
    let checksum = crc32fast::hash(&bytes[..36]);
    bytes[36..40].copy_from_slice(&checksum.to_le_bytes());
    fs::write(path, bytes).unwrap();
    assert_eq!(count_entries(&config), Err(ErrorCode::UnsupportedFormat));
}

#[tokio::test]
async fn directory_is_locked_while_the_log_is_open() {
    let directory = TempDir::new().unwrap();
    let config = create_config(directory.path());
    let log = create_log(&config).unwrap();
    assert!(matches!(reopen_log(&config), Err(LogError::Locked(_))));
    log.close();
    assert_eq!(count_entries(&config), Ok(0));
}

#[tokio::test]
async fn every_flipped_byte_of_a_durable_batch_is_damage() {
    let directory = TempDir::new().unwrap();
    let config = create_config(directory.path());
    write_sample_log(&config, 10).await;
    let paths = list_segment_paths(&config);
    assert_eq!(paths.len(), 2);
    for path in paths {
        let bytes = fs::read(&path).unwrap();
        let header = SegmentHeader::decode(&path, &bytes).unwrap();
        for offset in 0..header.parse_batches(&path, &bytes).unwrap().length {
            let mut damaged = bytes.clone();
            damaged[offset] ^= 1 << (offset % 8);
            fs::write(&path, damaged).unwrap();
            assert_eq!(count_entries(&config), Err(ErrorCode::Corrupt), "offset {offset}");
        }
        fs::write(&path, bytes).unwrap();
    }
    assert_eq!(count_entries(&config), Ok(10));
}

#[tokio::test]
async fn missing_or_shortened_segment_is_damage() {
    let directory = TempDir::new().unwrap();
    let config = create_config(directory.path());
    write_sample_log(&config, 20).await;
    for path in &list_segment_paths(&config)[..2] {
        let bytes = fs::read(path).unwrap();
        fs::write(path, &bytes[..500]).unwrap();
        assert_eq!(count_entries(&config), Err(ErrorCode::Corrupt));
        fs::remove_file(path).unwrap();
        assert_eq!(count_entries(&config), Err(ErrorCode::Corrupt));
        fs::write(path, bytes).unwrap();
    }
}

#[tokio::test]
async fn torn_last_batch_is_dropped_and_overwritten() {
    let directory = TempDir::new().unwrap();
    let config = create_config(directory.path());
    write_sample_log(&config, 2).await;
    let path = list_segment_paths(&config).remove(0);
    let bytes = fs::read(&path).unwrap();
    let header = SegmentHeader::decode(&path, &bytes).unwrap();
    let start = header.parse_batches(&path, &bytes).unwrap().length;
    let payload = encode(&vec![LogRecord::Entry(create_entry(1, 2, 200))]);
    let batch = header.encode_batch(start as u64, &payload);
    for split in (1..batch.len()).step_by(BATCH_HEADER_LENGTH - 1) {
        for written in [0..split, split..batch.len()] {
            let mut torn = bytes.clone();
            torn[start..][written.clone()].copy_from_slice(&batch[written]);
            fs::write(&path, torn).unwrap();
            assert_eq!(count_entries(&config), Ok(2), "split at {split}");
            assert!(fs::read(&path).unwrap() == bytes, "split at {split}");
        }
    }
}

#[test]
fn mutated_batches_never_panic_the_decoder() {
    let mut random = StdRng::seed_from_u64(1);
    let records =
        vec![LogRecord::Metadata(Metadata::default()), LogRecord::Entry(create_entry(1, 0, 9))];
    let header = SegmentHeader { version: 2, number: 1, previous_length: 0, salt: 0 };
    for _ in 0..20_000 {
        let mut mutate = |mut bytes: Vec<u8>| {
            let index = random.random_range(0..2 * bytes.len());
            bytes.get_mut(index).into_iter().for_each(|byte| *byte = random.random());
            bytes.truncate(random.random_range(1..4 * bytes.len()));
            bytes
        };
        let batch = header.encode_batch(40, &mutate(encode(&records)));
        let bytes = mutate([header.encode(), batch].concat());
        let path = Path::new("segment");
        let contents = SegmentHeader::decode(path, &bytes)
            .and_then(|header| header.parse_batches(path, &bytes));
        for payload in contents.map_or(Vec::new(), |contents| contents.payloads) {
            let records = anabranch_base::decode::<Vec<LogRecord>>("batch", payload);
            let mut image = super::image::LogImage::default();
            records.unwrap_or_default().iter().for_each(|record| image.apply_record(record));
        }
    }
}

#[tokio::test]
async fn conflicting_checkpoint_truncates_no_entry_that_it_covers() {
    let directory = TempDir::new().unwrap();
    let config = create_config(directory.path());
    write_sample_log(&config, 6).await;
    let mut log = reopen_log(&config).unwrap().unwrap();
    let last = Some(create_log_id(2, 4));
    let term_starts = vec![create_log_id(1, 0), create_log_id(2, 3)];
    let checkpoint = Checkpoint {
        meta: SnapshotMeta { last_log_id: last, ..SnapshotMeta::default() },
        data: CheckpointData { next_proposal: None, manifest: Bytes::new() },
    };
    log.retain_checkpoint_prefix(&checkpoint, &LogSummary { term_starts, last, committed: last });
    log.truncate_after(None).await.unwrap();
    log.close();
    assert_eq!(count_entries(&config), Ok(3));
}

#[tokio::test]
async fn witness_proves_only_a_log_that_holds_every_promise() {
    let directory = TempDir::new().unwrap();
    let witness_path = directory.path().join("witness");
    let config = Config {
        witness: Some(WitnessLocation::Persistent(witness_path.clone())),
        ..create_config(directory.path())
    };
    let is_verified = || reopen_log(&config).unwrap().unwrap().is_verified();
    write_sample_log(&config, 1).await;
    let path = list_segment_paths(&config).remove(0);
    let old_segment = fs::read(&path).unwrap();

    let mut log = reopen_log(&config).unwrap().unwrap();
    log.save_vote(&Vote::new(5, 1)).await.unwrap();
    let witness_before_close = fs::read(&witness_path).unwrap();
    log.close();
    assert!(is_verified());
    fs::write(&witness_path, &witness_before_close).unwrap();
    assert_eq!(is_verified(), cfg!(target_os = "linux"), "after a kill during this boot");

    fs::write(&path, old_segment).unwrap();
    assert!(!is_verified(), "the vote was rolled back");
    assert!(!is_verified(), "a restart must not adopt the rolled-back state");

    for (floor_index, expected) in [(1, false), (0, true)] {
        let log = reopen_log(&config).unwrap().unwrap();
        let last_log_id = Some(create_log_id(1, floor_index));
        log.set_verified(Position { leader_id: None, last_log_id }).await.unwrap();
        log.close();
        assert_eq!(is_verified(), expected, "floor at index {floor_index}");
    }
}

/// The segment with the last entry is lost, and the next one has only metadata.
#[test]
fn committed_entry_after_the_last_one_is_missing() {
    let [last_purged, committed] = [41, 42].map(|index| Some(create_log_id(1, index)));
    let mut image = super::image::LogImage::default();
    for record in (Metadata { last_purged, committed, ..Metadata::default() }).to_records() {
        image.apply_record(&record);
    }
    assert_eq!(image.find_missing_index(), Some(42));
    image.apply_record(&LogRecord::Entry(create_entry(1, 42, 1)));
    assert_eq!(image.find_missing_index(), None);
}
