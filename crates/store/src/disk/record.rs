//! A chunk as it is stored in a segment.
//!
//! A record's checksum covers the chunk's hash, which was computed before the record was encoded.
//! A read that verifies the checksum therefore need not hash the chunk again.

use anabranch_base::HASH_LENGTH;
use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use crate::envelope::{read_u32, read_u64};
use crate::{Chunk, ChunkHash, MAX_CHUNK_LENGTH, Result, StoreError};

const BODY_LENGTH_OFFSET: usize = 8;
const CHUNK_LENGTH_OFFSET: usize = 12;
const HASH_OFFSET: usize = 16;
const HEADER_LENGTH: usize = HASH_OFFSET + HASH_LENGTH;

/// Records start at multiples of this many bytes.
pub const RECORD_ALIGNMENT: u64 = 8;

/// An intact record: a header, and a body that is compressed if it is shorter than the chunk.
pub struct Record {
    bytes: Vec<u8>,
    has_references: bool,
}

impl Record {
    pub fn encode_all(chunks: &[Chunk]) -> Result<Vec<Self>> {
        let max_length = chunks.iter().map(|chunk| chunk.bytes().len()).max().unwrap_or(0);
        StoreError::check_length("chunk", max_length, MAX_CHUNK_LENGTH)?;
        let mut buffer = Vec::new();
        let encode = |chunk: &Chunk| {
            let (plain, body) = (&chunk.bytes()[..], chunk.encode_body(&mut buffer));
            let [body_length, chunk_length] = [body, plain].map(|b| (b.len() as u32).to_le_bytes());
            let mut bytes =
                [&[0; 8][..], &body_length, &chunk_length, &chunk.hash().0, body].concat();
            let checksum = xxh3_64(&bytes[BODY_LENGTH_OFFSET..]);
            bytes[..BODY_LENGTH_OFFSET].copy_from_slice(&checksum.to_le_bytes());
            Self { bytes, has_references: !chunk.references().is_empty() }
        };
        Ok(chunks.iter().map(encode).collect())
    }

    /// Returns the record at the start of `bytes`, or `None` if it is not intact.
    pub fn parse(mut bytes: Vec<u8>, has_references: bool) -> Option<Self> {
        let body_length = read_u32(bytes.get(..HEADER_LENGTH)?, BODY_LENGTH_OFFSET) as usize;
        let covered = bytes.get(BODY_LENGTH_OFFSET..HEADER_LENGTH + body_length)?;
        if read_u64(&bytes, 0) != xxh3_64(covered) {
            return None;
        }
        bytes.truncate(HEADER_LENGTH + body_length);
        Some(Self { bytes, has_references })
    }

    pub fn hash(&self) -> ChunkHash {
        ChunkHash(*self.bytes[HASH_OFFSET..].first_chunk().expect("a record has a whole header"))
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns the distance from the start of this record to that of the next.
    pub fn get_padded_length(&self) -> usize {
        self.bytes.len().next_multiple_of(RECORD_ALIGNMENT as usize)
    }

    pub fn has_references(&self) -> bool {
        self.has_references
    }

    pub fn get_chunk_length(&self) -> usize {
        read_u32(&self.bytes, CHUNK_LENGTH_OFFSET) as usize
    }

    pub fn into_chunk(self) -> Result<Chunk> {
        let (hash, chunk_length) = (self.hash(), self.get_chunk_length());
        Chunk::from_body(Some(hash), chunk_length, Bytes::from(self.bytes).slice(HEADER_LENGTH..))
    }
}

/// Fills `output` with the padded `records`, followed by zeros.
pub fn copy_records<'a>(records: impl IntoIterator<Item = &'a Record>, mut output: &mut [u8]) {
    for record in records {
        let padded;
        (padded, output) = output.split_at_mut(record.get_padded_length());
        let (bytes, padding) = padded.split_at_mut(record.bytes.len());
        bytes.copy_from_slice(&record.bytes);
        padding.fill(0);
    }
    output.fill(0);
}

/// Returns the total length of `records` in bytes.
pub fn sum_lengths(records: &[Record]) -> u64 {
    records.iter().map(|record| record.bytes.len() as u64).sum()
}
