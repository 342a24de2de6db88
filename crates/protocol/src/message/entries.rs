//! Log entries on the wire.

use anabranch_base::{DecodeError, Record, decode, encode};
use anabranch_history::{Entry, PARALLEL_ENTRY_COUNT};
use anabranch_tree::map_batch;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// LZ4 cannot expand its input by more than this factor.
const MAX_COMPRESSION_RATIO: usize = 255;

/// Consecutive encoded entries, compressed together. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryBlock {
    entry_count: u64,
    uncompressed_length: usize,
    compressed: Bytes,
}

impl EntryBlock {
    /// Compresses `records`, each of which is an encoded [`Entry`].
    pub fn compress_records(records: &[Bytes]) -> Self {
        let encoded = encode(records);
        Self {
            entry_count: records.len() as u64,
            uncompressed_length: encoded.len(),
            compressed: lz4_flex::block::compress(&encoded).into(),
        }
    }

    /// Returns the number of entries.
    pub fn get_entry_count(&self) -> u64 {
        self.entry_count
    }

    /// Returns the size on the wire, in bytes.
    pub fn get_compressed_length(&self) -> usize {
        self.compressed.len()
    }

    /// Returns the length of the encoded entries.
    pub fn get_uncompressed_length(&self) -> usize {
        self.uncompressed_length
    }

    /// Returns the entries of `blocks`, in order.
    pub fn decode_entries(blocks: &[Self]) -> Result<Vec<Entry>, DecodeError> {
        let entry_count =
            blocks.iter().map(|block| block.entry_count as usize).fold(0, usize::saturating_add);
        let decode_block = |block: &Self| {
            block.decompress_records()?.iter().map(|record| Entry::from_record(record)).collect()
        };
        let decoded: Result<Vec<Vec<Entry>>, DecodeError> =
            map_batch(blocks, entry_count, PARALLEL_ENTRY_COUNT, decode_block);
        Ok(decoded?.into_iter().flatten().collect())
    }

    fn decompress_records(&self) -> Result<Vec<Bytes>, DecodeError> {
        const NAME: &str = "entry block";
        let create_error = |reason| DecodeError::Malformed { record: NAME, reason };
        let length = self.uncompressed_length;
        if length / MAX_COMPRESSION_RATIO > self.compressed.len() {
            return Err(create_error(format!("uncompressed_length {length} is impossible")));
        }
        let encoded = lz4_flex::block::decompress(&self.compressed, length)
            .map_err(|error| create_error(error.to_string()))?;
        decode(NAME, &encoded)
    }
}
