//! The bytes of a segment. Integers are little-endian and checksums are CRC-32.
//!
//! ```text
//! segment: "ANBRRAFT" | version: u32 | number: u64 | previous_length: u64 | salt: u64 | checksum
//!          batch ... | seal | zeros
//! batch:   length: u64 | payload_checksum: u32 | header_checksum: u32 | payload
//! seal:    a batch with no payload | term: u64 | leader: u64 | index: u64 | checksum: u32
//! ```
//!
//! A batch is written only after the one before it is durable. The seal is written, without a sync,
//! after the last batch is durable, and the next batch overwrites it. So an invalid batch with a
//! valid header anywhere after it was durable and is damaged; otherwise it is a torn write.
//! `header_checksum` also covers the salt and the batch's offset, so payload bytes cannot be
//! mistaken for a header.
//!
//! The seal names the last committed entry, which is known only after that entry's batch is durable.
//! Version 1 has no such entry in its seal, and lacks some kinds of record. Version 3 added a
//! further kind. Version 4 has the same records, but its proposals can have commands that release
//! 0.2.0 would take for damage. Raise the version whenever an earlier release cannot apply a proposal.

use std::path::Path;

use crate::LogError;
use crate::types::{LeaderId, LogId};

const MAGIC: &[u8; 8] = b"ANBRRAFT";
pub(super) const FORMAT_VERSION: u32 = 4;
pub(super) const SEGMENT_HEADER_LENGTH: usize = 40;
pub(super) const BATCH_HEADER_LENGTH: usize = 16;
pub(super) const SEAL_LENGTH: usize = BATCH_HEADER_LENGTH + 28;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct SegmentHeader {
    pub version: u32,
    pub number: u64,
    /// The end of the last batch in the previous segment.
    pub previous_length: u64,
    pub salt: u64,
}

/// The valid prefix of a segment.
pub(super) struct SegmentContents<'a> {
    pub payloads: Vec<&'a [u8]>,
    /// The end of the last batch.
    pub length: usize,
    /// The end of the bytes that are not zero, which is at least `length`.
    pub written_length: usize,
}

impl SegmentHeader {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = [&MAGIC[..], &self.version.to_le_bytes()].concat();
        for field in [self.number, self.previous_length, self.salt] {
            bytes.extend(field.to_le_bytes());
        }
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes
    }

    pub fn decode(path: &Path, bytes: &[u8]) -> Result<Self, LogError> {
        let header = bytes
            .get(..SEGMENT_HEADER_LENGTH)
            .filter(|header| header.starts_with(MAGIC))
            .filter(|header| crc32fast::hash(&header[..36]) == read_u32(header, 36))
            .ok_or_else(|| LogError::damaged(path, "the segment header is invalid"))?;
        let actual = read_u32(header, 8);
        if !(1..=FORMAT_VERSION).contains(&actual) {
            let (path, expected) = (path.to_owned(), FORMAT_VERSION);
            return Err(LogError::UnsupportedVersion { path, expected, actual });
        }
        let [number, previous_length, salt] = [12, 20, 28].map(|offset| read_u64(header, offset));
        Ok(Self { version: actual, number, previous_length, salt })
    }

    /// Returns the batch that holds `payload` at `offset`.
    pub fn encode_batch(&self, offset: u64, payload: &[u8]) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(BATCH_HEADER_LENGTH + payload.len());
        bytes.extend((payload.len() as u64).to_le_bytes());
        bytes.extend(crc32fast::hash(payload).to_le_bytes());
        bytes.extend(self.compute_header_checksum(offset, &bytes).to_le_bytes());
        bytes.extend(payload);
        bytes
    }

    /// Returns the seal at `offset` that names the entry `committed`.
    pub fn encode_seal(&self, offset: u64, committed: Option<LogId>) -> Vec<u8> {
        let mut bytes = self.encode_batch(offset, &[]);
        if let Some(LogId { leader_id, index }) = committed {
            let fields = [leader_id.term, leader_id.node_id, index].map(u64::to_le_bytes);
            bytes.extend(fields.as_flattened());
            bytes.extend(self.compute_header_checksum(offset, fields.as_flattened()).to_le_bytes());
        }
        bytes
    }

    /// Returns the committed entry that a seal at `offset` names.
    pub fn read_seal(&self, bytes: &[u8], offset: usize) -> Option<LogId> {
        let fields = bytes.get(offset + BATCH_HEADER_LENGTH..offset + SEAL_LENGTH)?;
        let [term, node_id, index] = [0, 8, 16].map(|offset| read_u64(fields, offset));
        (self.compute_header_checksum(offset as u64, &fields[..24]) == read_u32(fields, 24))
            .then(|| LogId::new(LeaderId { term, node_id }, index))
    }

    /// Splits the segment `bytes` into batches, ignoring a torn write at the end.
    pub fn parse_batches<'a>(
        &self,
        path: &Path,
        bytes: &'a [u8],
    ) -> Result<SegmentContents<'a>, LogError> {
        let mut payloads = Vec::new();
        let mut length = SEGMENT_HEADER_LENGTH;
        while let Some(payload) = self.read_payload(bytes, length) {
            length += BATCH_HEADER_LENGTH + payload.len();
            payloads.push(payload);
        }
        let written_length = bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
        // The first batch is durable before the segment gets its name.
        if payloads.is_empty()
            || (length + 1..written_length).any(|offset| self.read_header(bytes, offset).is_some())
        {
            return Err(LogError::damaged(
                path,
                format!("the batch at offset {length} is invalid"),
            ));
        }
        Ok(SegmentContents { payloads, length, written_length: written_length.max(length) })
    }

    fn read_payload<'a>(&self, bytes: &'a [u8], offset: usize) -> Option<&'a [u8]> {
        let (length, checksum) = self.read_header(bytes, offset)?;
        let payload = bytes[offset + BATCH_HEADER_LENGTH..].get(..usize::try_from(length).ok()?)?;
        (length > 0 && crc32fast::hash(payload) == checksum).then_some(payload)
    }

    /// Returns the length and checksum of the payload, if a valid header is at `offset`.
    fn read_header(&self, bytes: &[u8], offset: usize) -> Option<(u64, u32)> {
        let header = bytes.get(offset..offset + BATCH_HEADER_LENGTH)?;
        let length = read_u64(header, 0);
        // The bound on `length` makes a match by chance in a long torn write negligible.
        let is_valid = length <= bytes.len() as u64
            && self.compute_header_checksum(offset as u64, &header[..12]) == read_u32(header, 12);
        is_valid.then(|| (length, read_u32(header, 8)))
    }

    fn compute_header_checksum(&self, offset: u64, fields: &[u8]) -> u32 {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&self.salt.to_le_bytes());
        hasher.update(&offset.to_le_bytes());
        hasher.update(fields);
        hasher.finalize()
    }
}

fn read_u32(bytes: &[u8], offset: usize) -> u32 {
    u32::from_le_bytes(std::array::from_fn(|index| bytes[offset + index]))
}

fn read_u64(bytes: &[u8], offset: usize) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| bytes[offset + index]))
}
