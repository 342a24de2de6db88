//! A chunk is a varint count, that many referenced hashes, and a payload.
//!
//! The hash covers these uncompressed bytes. Because references have a fixed position, garbage
//! collection and copying trace them without knowing the payload's format.

use anabranch_base::{HASH_LENGTH, compute_hash, define_hash_type, read_varint, write_varint};
use bytes::Bytes;

use crate::{Result, StoreError};

/// The maximum length of a chunk that a store accepts, references included.
pub const MAX_CHUNK_LENGTH: usize = 256 << 20;

const MAX_VARINT_LENGTH: usize = 5;

/// LZ4 cannot expand its input by more than this factor.
const MAX_EXPANSION: usize = 255;

define_hash_type!(
    /// The hash of a chunk's bytes.
    ChunkHash
);

/// An immutable, content-addressed byte string. Cloning is cheap.
#[derive(Clone)]
pub struct Chunk {
    hash: ChunkHash,
    bytes: Bytes,
    references_offset: usize,
    payload_offset: usize,
    /// The body that the chunk was decoded from, so that a copy need not compress it again.
    body: Option<Bytes>,
}

impl Chunk {
    /// Encodes and hashes a chunk.
    pub fn new(references: &[ChunkHash], payload: &[u8]) -> Self {
        let capacity = MAX_VARINT_LENGTH + references.len() * HASH_LENGTH + payload.len();
        let mut bytes = Vec::with_capacity(capacity);
        write_varint(&mut bytes, references.len() as u64);
        let references_offset = bytes.len();
        for reference in references {
            bytes.extend_from_slice(&reference.0);
        }
        let payload_offset = bytes.len();
        bytes.extend_from_slice(payload);
        let hash = ChunkHash(compute_hash(&bytes));
        Self { hash, bytes: bytes.into(), references_offset, payload_offset, body: None }
    }

    /// Parses and hashes the result of [`Chunk::bytes`].
    pub fn from_bytes(bytes: Bytes) -> Result<Self> {
        Self::from_body(None, bytes.len(), bytes).map(Self::without_body)
    }

    /// Decodes the result of [`Chunk::encode_body`] for a chunk of `length` bytes. The chunk is
    /// hashed unless a checksum already binds it to `known_hash`.
    pub(crate) fn from_body(
        known_hash: Option<ChunkHash>,
        length: usize,
        body: Bytes,
    ) -> Result<Self> {
        StoreError::check_length("chunk", length, MAX_CHUNK_LENGTH)?;
        let bytes = if body.len() == length { body.clone() } else { decompress(&body, length)? };
        let hash = known_hash.unwrap_or_else(|| ChunkHash(compute_hash(&bytes)));
        let mut references_offset = 0;
        let reference_count = read_varint(&bytes, &mut references_offset)
            .and_then(|count| usize::try_from(count).ok())
            .ok_or_else(|| StoreError::Malformed("invalid reference count".into()))?;
        if reference_count > (bytes.len() - references_offset) / HASH_LENGTH {
            return Err(StoreError::Malformed(format!(
                "{reference_count} references do not fit in {} bytes",
                bytes.len()
            )));
        }
        let payload_offset = references_offset + reference_count * HASH_LENGTH;
        Ok(Self { hash, bytes, references_offset, payload_offset, body: Some(body) })
    }

    /// Returns the form in which the chunk is stored and sent: an LZ4 block if that is shorter by an
    /// eighth, and otherwise its bytes. `buffer` is scratch space.
    pub(crate) fn encode_body<'a>(&'a self, buffer: &'a mut Vec<u8>) -> &'a [u8] {
        if let Some(body) = &self.body {
            return body;
        }
        let length = self.bytes.len();
        // Hashes do not compress.
        if self.payload().len() <= length / 2 {
            return &self.bytes;
        }
        buffer.resize(lz4_flex::block::get_maximum_output_size(length).max(buffer.len()), 0);
        match lz4_flex::block::compress_into(&self.bytes, buffer) {
            Ok(body_length) if body_length < length - length / 8 => &buffer[..body_length],
            _ => &self.bytes,
        }
    }

    /// Returns the chunk without the compressed form that it was read in, which a cache does not need.
    pub fn without_body(self) -> Self {
        Self { body: None, ..self }
    }

    /// Returns the hash of [`Chunk::bytes`].
    pub fn hash(&self) -> ChunkHash {
        self.hash
    }

    /// Returns the whole encoding.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns the hashes of the chunks that this chunk refers to.
    pub fn references(&self) -> &[ChunkHash] {
        let bytes = &self.bytes[self.references_offset..self.payload_offset];
        // SAFETY: `ChunkHash` is a transparent wrapper of `[u8; HASH_LENGTH]`.
        unsafe { std::slice::from_raw_parts(bytes.as_ptr().cast(), bytes.len() / HASH_LENGTH) }
    }

    /// Returns the bytes after the references.
    pub fn payload(&self) -> &[u8] {
        &self.bytes[self.payload_offset..]
    }

    /// Returns [`Chunk::payload`] as a buffer that shares the chunk's allocation.
    pub fn payload_bytes(&self) -> Bytes {
        self.bytes.slice(self.payload_offset..)
    }
}

impl PartialEq for Chunk {
    fn eq(&self, other: &Self) -> bool {
        self.hash == other.hash
    }
}

impl Eq for Chunk {}

impl std::fmt::Debug for Chunk {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Chunk({:.12}, {} bytes)", self.hash, self.bytes.len())
    }
}

/// Decompresses an LZ4 block whose output must have exactly `length` bytes.
fn decompress(compressed: &[u8], length: usize) -> Result<Bytes> {
    if length / MAX_EXPANSION <= compressed.len() {
        let mut bytes = vec![0; length];
        if lz4_flex::block::decompress_into(compressed, &mut bytes).is_ok_and(|n| n == length) {
            return Ok(bytes.into());
        }
    }
    Err(StoreError::Malformed(format!("LZ4 block does not decompress to {length} bytes")))
}
