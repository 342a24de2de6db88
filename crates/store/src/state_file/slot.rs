//! The two copies of one state record.
//!
//! They meet at the page boundary in the middle of their slot, so one write stores both, and they
//! share no page. The primary copy starts there. The backup copy ends there, and has its first
//! [`PREFIX_LENGTH`] bytes last. Both headers thus have fixed offsets, and one read returns them.
//!
//! Format version 1 had the backup copy at the start of the slot.

use std::io;
use std::path::Path;

use crate::envelope::{self, Magic};
use crate::{File, IoResultExt, PAGE_SIZE, Result};

const MAGIC: Magic = *b"ABst";
pub const FORMAT_VERSION: u32 = 2;
const COPY_CAPACITY: usize = super::MAX_STATE_LENGTH + PAGE_SIZE;
/// Covers the header, and the generation at the start of the body.
const PREFIX_LENGTH: usize = envelope::HEADER_LENGTH + 10;

/// An intact record.
pub struct SlotRecord {
    pub generation: u64,
    pub format_version: u32,
    pub checksum: u64,
    pub body: Vec<u8>,
}

/// The unverified prefixes of the backup copy and the primary copy.
pub struct Prefixes([[u8; PREFIX_LENGTH]; 2]);

impl Prefixes {
    fn are_equal(&self) -> bool {
        self.0[0] == self.0[1]
    }

    /// Returns whether both copies claim a generation below `generation`. An unused slot claims 0.
    pub fn precede(&self, generation: u64) -> bool {
        let claimed = decode_generation(&self.0[1][envelope::HEADER_LENGTH..]);
        self.are_equal() && claimed.is_some_and(|claimed| claimed < generation)
    }

    pub fn get_checksum(&self) -> u64 {
        envelope::read_u64(&self.0[1], 0)
    }

    /// Returns a length up to which each copy has disk space.
    pub fn get_allocated_length(&self) -> usize {
        let length = get_record_length(&self.0[1]).next_multiple_of(PAGE_SIZE);
        if self.are_equal() { length } else { 0 }
    }
}

/// The part of a state file that holds the even or the odd generations.
pub struct Slot<'a> {
    file: &'a dyn File,
    path: &'a Path,
    middle_offset: u64,
}

impl<'a> Slot<'a> {
    pub fn new(file: &'a dyn File, path: &'a Path, generation: u64) -> Self {
        Self { file, path, middle_offset: get_middle_offset(generation) }
    }

    pub fn read_prefixes(&self) -> Result<Prefixes> {
        let mut prefixes = [[0; PREFIX_LENGTH]; 2];
        self.read_bytes(prefixes.as_flattened_mut(), self.middle_offset - PREFIX_LENGTH as u64)?;
        Ok(Prefixes(prefixes))
    }

    /// Returns the newest intact copy.
    pub fn read_record(&self, prefixes: &Prefixes) -> Result<Option<SlotRecord>> {
        let [backup_prefix, primary_prefix] = &prefixes.0;
        let primary = self.read_copy(get_record_length(primary_prefix), self.middle_offset)?;
        if primary.is_some() && prefixes.are_equal() {
            return Ok(primary);
        }
        let length = get_record_length(backup_prefix);
        let mut backup = vec![0; length];
        self.read_bytes(&mut backup, self.middle_offset - length as u64)?;
        backup.rotate_right(PREFIX_LENGTH);
        let version_1_backup =
            self.read_copy(COPY_CAPACITY, self.middle_offset - COPY_CAPACITY as u64)?;
        let copies = [version_1_backup, self.decode_record(&backup)?, primary];
        Ok(copies.into_iter().flatten().max_by_key(|record| record.generation))
    }

    /// Writes both copies of `record`, without a sync. Each has `allocated_length` bytes of space.
    pub fn write_record(&self, record: &[u8], allocated_length: usize) -> io::Result<()> {
        let (offset, bytes) = arrange_copies(self.middle_offset, record);
        if record.len() > allocated_length {
            // A full disk must fail the write before its first copy becomes visible.
            self.file.allocate(offset..offset + bytes.len() as u64)?;
        }
        self.file.write_all_at(&bytes, offset)
    }

    fn read_copy(&self, length: usize, offset: u64) -> Result<Option<SlotRecord>> {
        let mut bytes = vec![0; length];
        self.read_bytes(&mut bytes, offset)?;
        self.decode_record(&bytes)
    }

    fn read_bytes(&self, buffer: &mut [u8], offset: u64) -> Result<()> {
        self.file.read_at(buffer, offset).map(drop).with_path("read", self.path)
    }

    fn decode_record(&self, bytes: &[u8]) -> Result<Option<SlotRecord>> {
        let record = envelope::decode_versions(MAGIC, FORMAT_VERSION, bytes, self.path)?;
        Ok(record.and_then(|(format_version, body)| {
            let (generation, checksum) = (decode_generation(body)?, envelope::read_u64(bytes, 0));
            Some(SlotRecord { generation, format_version, checksum, body: body.to_vec() })
        }))
    }
}

/// Returns one copy of the record with `body`.
pub fn encode_record(format_version: u32, body: &[u8]) -> Vec<u8> {
    let mut record = envelope::encode_version(MAGIC, format_version, body);
    record.resize(record.len().max(PREFIX_LENGTH), 0);
    record
}

/// Returns the offset and the bytes of the write that stores both copies of `record`.
pub fn arrange_copies(middle_offset: u64, record: &[u8]) -> (u64, Vec<u8>) {
    let (prefix, remainder) = record.split_at(PREFIX_LENGTH);
    (middle_offset - record.len() as u64, [remainder, prefix, record].concat())
}

pub fn get_middle_offset(generation: u64) -> u64 {
    PAGE_SIZE as u64 + (generation % 2 * 2 + 1) * COPY_CAPACITY as u64
}

fn get_record_length(prefix: &[u8]) -> usize {
    envelope::get_declared_length(prefix).unwrap_or(0).clamp(PREFIX_LENGTH, COPY_CAPACITY)
}

fn decode_generation(body: &[u8]) -> Option<u64> {
    anabranch_base::decode_prefix("state", body).ok()
}
