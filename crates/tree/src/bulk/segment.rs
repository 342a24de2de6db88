//! A sorted sequence of records, stored as LZ4 blocks in a spill file or in memory.
//!
//! Blocks are stored in descending key order. Key ranges are consumed in ascending order, so
//! truncating the file frees what has been consumed. The file holds nothing but blocks: their
//! index and checksums are in [`Segment`], which the checkpoint records. Files are written with
//! direct I/O, which is several times faster than writeback and delays no other process's sync.

use std::io::ErrorKind;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use anabranch_store::{File, IoResultExt, OpenMode, PAGE_SIZE, get_aligned_pages};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::directory::{LockedDirectory, SpillDirectory};
use super::sample::{KeySample, Sampler};
use super::sort_buffer::{RecordSpan, SortBuffer};
use crate::error::{Result, TreeError};
use crate::tree::KeyRange;

const MIN_BLOCK_SIZE: usize = 4 << 10;
pub(super) const MAX_BLOCK_SIZE: usize = 32 << 10;
/// A key range also reads one block that starts before it, so it should span several.
const BLOCKS_PER_SEGMENT: usize = 1024;
/// Blocks are at least this many times longer than their first key, which bounds the index.
const MIN_BLOCK_TO_KEY_RATIO: usize = 16;
const MAX_READ_SIZE: usize = 512 << 10;
/// Shorter reads go through the page cache, which bulk threads fill in larger windows. The tasks of
/// adjacent key ranges then share one disk operation.
const MIN_DIRECT_READ_SIZE: u64 = 128 << 10;
/// A truncation frees at least this much, because each takes about a millisecond.
const MIN_TRUNCATED_LENGTH: u64 = 1 << 20;
const WRITE_SIZE: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
struct Block {
    /// The position of the first key in `Segment::first_keys`.
    first_key: Range<u32>,
    offset: u64,
    compressed_length: u32,
    length: u32,
    checksum: u64,
}

impl Block {
    fn get_end(&self) -> u64 {
        self.offset + u64::from(self.compressed_length)
    }
}

#[derive(Serialize, Deserialize)]
enum Location {
    Memory(Bytes),
    File(String),
}

/// At least one record, and the index of the blocks in ascending key order.
#[derive(Serialize, Deserialize)]
pub(super) struct Segment {
    location: Location,
    /// Whether the file is synced and in the directory of the checkpoint.
    is_durable: bool,
    blocks: Vec<Block>,
    first_keys: Bytes,
    last_key: Bytes,
    record_count: u64,
    sample: KeySample,
}

impl Segment {
    /// Sorts and stores the records of `buffer`, which must not be empty.
    pub fn write(
        buffer: &mut SortBuffer,
        directory: &SpillDirectory,
        name: String,
    ) -> Result<Self> {
        let byte_count = buffer.get_byte_count();
        let block_size = (byte_count / BLOCKS_PER_SEGMENT).clamp(MIN_BLOCK_SIZE, MAX_BLOCK_SIZE);
        let location = directory.choose_location(byte_count)?;
        let mut file = location.map(|location| FileWriter::create(location, &name)).transpose()?;
        let (mut blocks, mut first_keys, mut output) =
            (Vec::<Block>::new(), Vec::new(), Vec::new());
        let (mut block_records, mut block_length) = (Vec::new(), 0);
        let (mut block, mut compressed) = (Vec::new(), Vec::new());
        let mut records = buffer.sort().rev().peekable();
        let record_count = records.len() as u64;
        let last_key = Bytes::copy_from_slice(records.peek().map_or(&[], |record| get_key(record)));
        let mut sampler = Sampler::new(record_count, byte_count, xxh3_64(&last_key));
        while let Some(record) = records.next() {
            sampler.push_record(record.len(), || get_key(record));
            block_records.push(record);
            block_length += record.len();
            let is_full = block_length >= block_size
                && block_length >= get_key(record).len() * MIN_BLOCK_TO_KEY_RATIO;
            if !is_full && records.peek().is_some() {
                continue;
            }
            block.clear();
            block_records.drain(..).rev().for_each(|record| block.extend_from_slice(record));
            let compressed = compress_block(&block, &mut compressed);
            let key_start = first_keys.len() as u32;
            first_keys.extend_from_slice(get_key(record));
            blocks.push(Block {
                first_key: key_start..first_keys.len() as u32,
                offset: blocks.last().map_or(0, Block::get_end),
                compressed_length: compressed.len() as u32,
                length: std::mem::take(&mut block_length) as u32,
                checksum: xxh3_64(compressed),
            });
            output.extend_from_slice(compressed);
            if let Some(file) = file.as_mut().filter(|_| output.len() >= WRITE_SIZE) {
                file.write_pages(&mut output)?;
            }
        }
        let location = match file {
            None => Location::Memory(output.into_boxed_slice().into()),
            Some(file) => {
                file.finish(output, directory.is_durable())?;
                Location::File(name)
            }
        };
        blocks.reverse();
        blocks.shrink_to_fit();
        let first_keys = first_keys.into_boxed_slice().into();
        Ok(Self {
            location,
            is_durable: directory.is_durable(),
            blocks,
            first_keys,
            last_key,
            record_count,
            sample: sampler.finish(),
        })
    }

    pub fn is_durable(&self) -> bool {
        self.is_durable
    }

    pub fn record_count(&self) -> u64 {
        self.record_count
    }

    pub fn last_key(&self) -> &Bytes {
        &self.last_key
    }

    pub fn get_first_key(&self) -> &[u8] {
        self.get_block_key(&self.blocks[0])
    }

    fn get_block_key(&self, block: &Block) -> &[u8] {
        &self.first_keys[block.first_key.start as usize..block.first_key.end as usize]
    }

    pub fn sample(&self) -> &KeySample {
        &self.sample
    }

    /// Returns the blocks that may hold keys in `range`.
    pub fn find_blocks(&self, range: &KeyRange) -> Range<usize> {
        let count_before =
            |key: &[u8]| self.blocks.partition_point(|block| self.get_block_key(block) < key);
        let start = range.start.as_deref().unwrap_or_default();
        if *self.last_key < *start {
            return 0..0;
        }
        count_before(start).saturating_sub(1)
            ..range.end.as_deref().map_or(self.blocks.len(), count_before)
    }

    /// Replaces `records` with as many of `blocks` as fit in `read_size` bytes, but at least one.
    /// Returns the index of the first block that was not read.
    pub fn read_blocks(
        &self,
        directory: &SpillDirectory,
        blocks: Range<usize>,
        read_size: usize,
        read_buffer: &mut Vec<u8>,
        records: &mut Vec<u8>,
    ) -> Result<usize> {
        let (mut end, mut length) = (blocks.start + 1, self.blocks[blocks.start].length as usize);
        while end < blocks.end
            && length + self.blocks[end].length as usize <= read_size.min(MAX_READ_SIZE)
        {
            length += self.blocks[end].length as usize;
            end += 1;
        }
        let extent = self.blocks[end - 1].offset..self.blocks[blocks.start].get_end();
        let (stored, stored_offset, name) = match &self.location {
            Location::Memory(bytes) => (&bytes[..], 0, ""),
            Location::File(name) => {
                let (bytes, offset) = self.read_file(directory, name, extent, read_buffer)?;
                (bytes, offset, name.as_str())
            }
        };
        records.reserve_exact(length.saturating_sub(records.len()));
        records.resize(length, 0);
        let mut output_offset = 0;
        for block in &self.blocks[blocks.start..end] {
            let output = &mut records[output_offset..][..block.length as usize];
            output_offset += output.len();
            let decompressed_length = stored
                .get(
                    (block.offset - stored_offset) as usize
                        ..(block.get_end() - stored_offset) as usize,
                )
                .filter(|compressed| xxh3_64(compressed) == block.checksum)
                .and_then(|compressed| lz4_flex::block::decompress_into(compressed, output).ok());
            if decompressed_length != Some(block.length as usize) {
                directory.mark_damaged();
                let (path, offset) = (directory.get_path(name), block.offset);
                return Err(TreeError::SpillDamaged { path, offset });
            }
        }
        Ok(end)
    }

    /// Reads at least `extent`, and returns the bytes and their offset. A missing file reads as
    /// empty, and so fails its checksums. The file is opened for each read, because a merge has
    /// more runs than a process may have open files.
    fn read_file<'a>(
        &self,
        directory: &SpillDirectory,
        name: &str,
        extent: Range<u64>,
        buffer: &'a mut Vec<u8>,
    ) -> Result<(&'a [u8], u64)> {
        let Some(directory) = directory.get_directory() else { return Ok((&[], extent.start)) };
        let is_short = extent.end - extent.start < MIN_DIRECT_READ_SIZE;
        let offset = extent.start - extent.start % PAGE_SIZE as u64;
        let pages = get_aligned_pages(buffer, (extent.end - offset) as usize);
        let (path, mode) =
            (directory.path.join(name), if is_short { OpenMode::Read } else { OpenMode::Direct });
        let length = match directory.file_system.open(&path, mode) {
            Err(error) if error.kind() == ErrorKind::NotFound => 0,
            file => file.and_then(|file| file.read_at(pages, offset)).with_path("read", &path)?,
        };
        Ok((&pages[..length], offset))
    }

    /// Frees the disk space of the blocks that only keys before `start` need, or of all blocks.
    /// A failure is ignored, because the space is freed at the end of the job.
    pub fn release_blocks(&self, directory: &SpillDirectory, start: Option<&Bytes>) {
        let (Location::File(name), Some(directory)) = (&self.location, directory.get_directory())
        else {
            return;
        };
        let (file_system, path) = (&directory.file_system, directory.path.join(name));
        let needed = start.map(|start| KeyRange { start: Some(start.clone()), end: None });
        let _ = match needed.and_then(|range| self.find_blocks(&range).next()) {
            None => file_system.remove_file(&path),
            Some(index) if index == 0 || self.blocks[0].get_end() < MIN_TRUNCATED_LENGTH => Ok(()),
            Some(first_index) => file_system.open(&path, OpenMode::ReadWrite).and_then(|file| {
                let length = self.blocks[first_index].get_end().next_multiple_of(PAGE_SIZE as u64);
                match file.get_metadata()?.length >= length + MIN_TRUNCATED_LENGTH {
                    true => file.set_length(length),
                    false => Ok(()),
                }
            }),
        };
    }
}

fn get_key(record: &[u8]) -> &[u8] {
    RecordSpan::parse(record, 0).unwrap_or_default().get_record(record).0
}

fn compress_block<'a>(block: &[u8], buffer: &'a mut Vec<u8>) -> &'a [u8] {
    buffer.resize(lz4_flex::block::get_maximum_output_size(block.len()).max(buffer.len()), 0);
    let length = lz4_flex::block::compress_into(block, buffer).expect("the buffer fits any block");
    &buffer[..length]
}

struct FileWriter {
    file: Arc<dyn File>,
    path: PathBuf,
    offset: u64,
    buffer: Vec<u8>,
}

impl FileWriter {
    /// Creates the file, or empties the one that an interrupted attempt of the same task left.
    fn create(directory: &LockedDirectory, name: &str) -> Result<Self> {
        let (file_system, path) = (&directory.file_system, directory.path.join(name));
        let file = file_system
            .open(&path, OpenMode::OpenOrCreate)
            .and_then(|file| file.set_length(0))
            .and_then(|()| file_system.open(&path, OpenMode::Direct))
            .with_path("create", &path)?;
        Ok(Self { file, path, offset: 0, buffer: Vec::new() })
    }

    /// Writes and removes the whole pages at the start of `output`.
    fn write_pages(&mut self, output: &mut Vec<u8>) -> Result<()> {
        let length = output.len() - output.len() % PAGE_SIZE;
        let pages = get_aligned_pages(&mut self.buffer, length);
        pages.copy_from_slice(&output[..length]);
        self.file.write_all_at(pages, self.offset).with_path("write", &self.path)?;
        self.offset += length as u64;
        output.drain(..length);
        Ok(())
    }

    fn finish(mut self, mut output: Vec<u8>, is_durable: bool) -> Result<()> {
        output.resize(output.len().next_multiple_of(PAGE_SIZE), 0);
        self.write_pages(&mut output)?;
        if is_durable {
            self.file.sync_data().with_path("sync", &self.path)?;
        }
        Ok(())
    }
}
