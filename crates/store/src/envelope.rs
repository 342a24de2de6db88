//! The framing of every small on-disk record: checksum, magic number, format version and length.

use std::path::Path;

use xxhash_rust::xxh3::xxh3_64;

use crate::{Result, StoreError};

/// The version of each record that states no other.
const FORMAT_VERSION: u32 = 1;

/// The number of bytes before the body.
pub const HEADER_LENGTH: usize = 20;

/// Identifies the type of a record.
pub type Magic = [u8; 4];

/// Returns `body` with its header.
pub fn encode(magic: Magic, body: &[u8]) -> Vec<u8> {
    encode_version(magic, FORMAT_VERSION, body)
}

pub fn encode_version(magic: Magic, version: u32, body: &[u8]) -> Vec<u8> {
    let length = (body.len() as u32).to_le_bytes();
    let mut bytes = [&magic[..], &version.to_le_bytes(), &length, body].concat();
    let checksum = xxh3_64(&bytes);
    bytes.splice(..0, checksum.to_le_bytes());
    bytes
}

/// Returns the total length that the header at the start of `bytes` declares, unverified.
pub fn get_declared_length(bytes: &[u8]) -> Option<usize> {
    (bytes.len() >= HEADER_LENGTH).then(|| HEADER_LENGTH + read_u32(bytes, 16) as usize)
}

/// Returns the body of the record at the start of `bytes`, or `None` if it is not intact.
pub fn decode<'a>(magic: Magic, bytes: &'a [u8], path: &Path) -> Result<Option<&'a [u8]>> {
    Ok(decode_versions(magic, FORMAT_VERSION, bytes, path)?.map(|(_, body)| body))
}

/// Like [`decode`], for a record of any version up to `max_version`, which it also returns.
pub fn decode_versions<'a>(
    magic: Magic,
    max_version: u32,
    bytes: &'a [u8],
    path: &Path,
) -> Result<Option<(u32, &'a [u8])>> {
    let record = get_declared_length(bytes).and_then(|length| bytes.get(..length));
    let Some(record) = record.filter(|r| r[8..12] == magic && read_u64(r, 0) == xxh3_64(&r[8..]))
    else {
        return Ok(None);
    };
    match read_u32(record, 12) {
        version if (1..=max_version).contains(&version) => {
            Ok(Some((version, &record[HEADER_LENGTH..])))
        }
        actual => {
            let path = path.to_owned();
            Err(StoreError::UnsupportedFormat { path, expected: max_version, actual })
        }
    }
}

/// Returns the little-endian integer at `offset`, which must be in bounds.
pub fn read_u32(bytes: &[u8], offset: usize) -> u32 {
    u32::from_le_bytes(*bytes[offset..].first_chunk().expect("the caller checked the length"))
}

/// Returns the little-endian integer at `offset`, which must be in bounds.
pub fn read_u64(bytes: &[u8], offset: usize) -> u64 {
    u64::from_le_bytes(*bytes[offset..].first_chunk().expect("the caller checked the length"))
}
