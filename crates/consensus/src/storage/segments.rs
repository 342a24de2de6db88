//! The numbered segment files of a log.
//!
//! A segment is filled with zeros and synced in the background before it is needed, so appending
//! changes no file metadata and a full disk is found when a segment is allocated. Segments are
//! removed oldest first. Every operation can be repeated after an error.

use std::collections::VecDeque;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use anabranch_base::{decode, encode};
use anabranch_store::{File, FileSystem, LockMode, OpenMode};

use super::format::{
    BATCH_HEADER_LENGTH, FORMAT_VERSION, SEAL_LENGTH, SEGMENT_HEADER_LENGTH, SegmentHeader,
};
use super::image::{LogImage, LogRecord, Metadata};
use crate::error::WithPath;
use crate::platform::{ThreadHandle, spawn_thread};
use crate::types::LogId;
use crate::{Config, LogError};

const SEGMENT_SUFFIX: &str = ".log";
const ZERO_BLOCK_LENGTH: u64 = 256 << 10;

/// The directory of a log, locked against other processes.
pub(crate) struct LogDirectory {
    file_system: Arc<dyn FileSystem>,
    pub(super) path: PathBuf,
    segment_length: u64,
    _lock_file: Arc<dyn File>,
}

impl LogDirectory {
    pub fn open(config: &Config) -> Result<Arc<Self>, LogError> {
        let file_system = config.file_system.clone();
        let path = config.data_directory.join("raft");
        file_system.create_directory_all(&path).with_path(&path)?;
        let file = file_system.open(&path.join("lock"), OpenMode::OpenOrCreate).with_path(&path)?;
        if !file.try_lock(0..1, LockMode::Exclusive).with_path(&path)? {
            return Err(LogError::Locked(path));
        }
        let segment_length = config.segment_length;
        Ok(Arc::new(Self { file_system, path, segment_length, _lock_file: file }))
    }

    /// Removes every segment, newest first: an interruption leaves a rolled-back log.
    pub(super) fn remove_all_segments(&self) -> Result<(), LogError> {
        self.list_segments()?.into_iter().rev().try_for_each(|number| self.remove_segment(number))
    }

    fn get_segment_path(&self, number: u64) -> PathBuf {
        self.path.join(format!("{number:012}{SEGMENT_SUFFIX}"))
    }

    fn get_spare_path(&self) -> PathBuf {
        self.path.join("spare")
    }

    fn list_segments(&self) -> Result<Vec<u64>, LogError> {
        let names = self.file_system.list_directory(&self.path).with_path(&self.path)?;
        Ok(names
            .iter()
            .filter_map(|name| name.strip_suffix(SEGMENT_SUFFIX)?.parse().ok())
            .collect())
    }

    fn remove_segment(&self, number: u64) -> Result<(), LogError> {
        let path = self.get_segment_path(number);
        self.file_system.remove_file(&path).with_path(&path)?;
        self.sync()
    }

    fn sync(&self) -> Result<(), LogError> {
        self.file_system.sync_directory(&self.path).with_path(&self.path)
    }

    /// Removes the segments before `first_needed_number` and returns a file of durable zeros.
    fn prepare_spare(&self, first_needed_number: u64) -> Result<Arc<dyn File>, LogError> {
        for number in self.list_segments()? {
            if number < first_needed_number {
                self.remove_segment(number)?;
            }
        }
        let path = self.get_spare_path();
        let file = self.file_system.open(&path, OpenMode::OpenOrCreate).with_path(&path)?;
        file.set_length(self.segment_length)
            .and_then(|()| write_zeros(&*file, 0..self.segment_length))
            .and_then(|()| file.sync_data())
            .with_path(&path)?;
        Ok(file)
    }
}

fn write_zeros(file: &dyn File, range: Range<u64>) -> std::io::Result<()> {
    let zeros = vec![0; range.end.saturating_sub(range.start).min(ZERO_BLOCK_LENGTH) as usize];
    range.clone().step_by(ZERO_BLOCK_LENGTH as usize).try_for_each(|offset| {
        file.write_all_at(&zeros[..(range.end - offset).min(ZERO_BLOCK_LENGTH) as usize], offset)
    })
}

struct ActiveSegment {
    header: SegmentHeader,
    file: Arc<dyn File>,
    /// The end of the last durable batch.
    length: u64,
}

/// Appends batches to a sequence of segments.
pub(super) struct Segments {
    directory: Arc<LogDirectory>,
    active: Option<ActiveSegment>,
    /// The number and greatest entry index of each needed segment. The last is the active one.
    last_indexes: VecDeque<(u64, Option<u64>)>,
    spare: Option<ThreadHandle<Result<Arc<dyn File>, LogError>>>,
}

impl Segments {
    /// Starts a sequence in an empty directory. The first append creates its first segment.
    pub fn new(directory: Arc<LogDirectory>) -> Self {
        Self { directory, active: None, last_indexes: VecDeque::new(), spare: None }
    }

    /// Replays the segments and makes what it read durable. Returns `None` if there are none.
    pub fn open(directory: Arc<LogDirectory>) -> Result<Option<(Self, LogImage)>, LogError> {
        let mut segments = Self::new(directory.clone());
        let mut image = LogImage::default();
        let numbers = directory.list_segments()?;
        for &number in &numbers {
            segments.replay_segment(number, Some(&number) == numbers.last(), &mut image)?;
        }
        if let Some(index) = image.find_missing_index() {
            return Err(LogError::damaged(&directory.path, format!("entry {index} is missing")));
        }
        if numbers.is_empty() {
            return Ok(None);
        }
        directory.sync()?;
        segments.write_seal(image.metadata.committed);
        segments.start_spare(&image.metadata);
        Ok(Some((segments, image)))
    }

    fn replay_segment(
        &mut self,
        number: u64,
        is_last: bool,
        image: &mut LogImage,
    ) -> Result<(), LogError> {
        let path = self.directory.get_segment_path(number);
        let bytes = self.directory.file_system.read_file(&path).with_path(&path)?;
        let header = SegmentHeader::decode(&path, &bytes)?;
        let follows_previous = self.active.as_ref().is_none_or(|previous| {
            (previous.header.number + 1, previous.length) == (number, header.previous_length)
        });
        if header.number != number || !follows_previous {
            return Err(LogError::damaged(&path, "the segment does not continue the previous one"));
        }
        let contents = header.parse_batches(&path, &bytes)?;
        let mut last_index = None;
        for payload in &contents.payloads {
            let records: Vec<LogRecord> =
                decode("log batch", payload).map_err(|error| LogError::damaged(&path, error))?;
            for record in &records {
                last_index = last_index.max(record.get_entry_index());
                image.apply_record(record);
            }
        }
        let file = self.directory.file_system.open(&path, OpenMode::ReadWrite).with_path(&path)?;
        let length = contents.length as u64;
        if let Some(last_payload) = contents.payloads.last().filter(|_| is_last) {
            image.raise_committed(header.read_seal(&bytes, contents.length));
            // The last batch may be in the page cache only, even marked clean by a failed sync.
            let start = contents.length - last_payload.len() - BATCH_HEADER_LENGTH;
            let seal = header.encode_seal(length, image.metadata.committed);
            let is_sealed = bytes[contents.length..].starts_with(&seal);
            let zeros_start = length + if is_sealed { seal.len() as u64 } else { 0 };
            file.write_all_at(&bytes[start..contents.length], start as u64)
                .and_then(|()| write_zeros(&*file, zeros_start..contents.written_length as u64))
                .and_then(|()| file.sync_data())
                .with_path(&path)?;
        }
        self.active = Some(ActiveSegment { header, file, length });
        self.last_indexes.push_back((number, last_index));
        Ok(())
    }

    /// Makes `records` durable, normally with one write and one sync, and returns the byte count.
    /// `metadata` is the state after them.
    pub fn append(&mut self, records: &[LogRecord], metadata: &Metadata) -> Result<u64, LogError> {
        let payload = encode(records);
        let batch_length = (BATCH_HEADER_LENGTH + payload.len()) as u64;
        let capacity = self.directory.segment_length.saturating_sub(SEAL_LENGTH as u64);
        match &mut self.active {
            Some(active)
                if active.header.version == FORMAT_VERSION
                    && active.length + batch_length <= capacity =>
            {
                let batch = active.header.encode_batch(active.length, &payload);
                let file = &active.file;
                if let Err(error) =
                    file.write_all_at(&batch, active.length).and_then(|()| file.sync_data())
                {
                    return Err(error)
                        .with_path(&self.directory.get_segment_path(active.header.number));
                }
                active.length += batch_length;
            }
            _ => self.start_segment(records, metadata)?,
        }
        if let Some((_, last_index)) = self.last_indexes.back_mut() {
            *last_index =
                records.iter().map(LogRecord::get_entry_index).fold(*last_index, Ord::max);
        }
        Ok(batch_length)
    }

    /// Records that the last batch is durable, and that the entry `committed` is committed.
    pub fn write_seal(&self, committed: Option<LogId>) {
        if let Some(ActiveSegment { header, file, length }) = &self.active {
            // Without a seal, damage to the last batch is handled as a rollback.
            let _ = file.write_all_at(&header.encode_seal(*length, committed), *length);
        }
    }

    fn start_segment(
        &mut self,
        records: &[LogRecord],
        metadata: &Metadata,
    ) -> Result<(), LogError> {
        let directory = self.directory.clone();
        let file = match self.spare.take().map(ThreadHandle::join) {
            Some(Ok(Ok(file))) => file,
            _ => directory.prepare_spare(self.last_indexes.front().map_or(0, |first| first.0))?,
        };
        let header = SegmentHeader {
            version: FORMAT_VERSION,
            number: self.active.as_ref().map_or(1, |active| active.header.number + 1),
            previous_length: self.active.as_ref().map_or(0, |active| active.length),
            salt: directory.file_system.generate_nonce(),
        };
        let payload = encode(&[records, &metadata.to_records()].concat());
        let mut bytes = header.encode();
        bytes.extend(header.encode_batch(SEGMENT_HEADER_LENGTH as u64, &payload));
        let path = directory.get_segment_path(header.number);
        file.write_all_at(&bytes, 0)
            .and_then(|()| file.sync_data())
            .and_then(|()| directory.file_system.rename(&directory.get_spare_path(), &path))
            .with_path(&path)?;
        directory.sync()?;
        self.active = Some(ActiveSegment { header, file, length: bytes.len() as u64 });
        self.last_indexes.push_back((header.number, None));
        self.start_spare(metadata);
        Ok(())
    }

    /// Removes purged segments and prepares the next one in the background. `metadata` is durable.
    fn start_spare(&mut self, metadata: &Metadata) {
        let purged_index = metadata.last_purged.map(|log_id| log_id.index);
        while self.last_indexes.len() > 1 && self.last_indexes[0].1 <= purged_index {
            self.last_indexes.pop_front();
        }
        let first_needed_number = self.last_indexes[0].0;
        let directory = self.directory.clone();
        // If this fails in any way, `start_segment` repeats it and reports the error.
        self.spare =
            spawn_thread("raft-spare", move || directory.prepare_spare(first_needed_number)).ok();
    }
}

impl Drop for Segments {
    fn drop(&mut self) {
        self.spare.take().map(ThreadHandle::join);
    }
}
