//! A batch of chunks for the wire. Hashes are not sent: the receiver computes them.
//!
//! Each chunk travels as it is stored, so a copy between two stores compresses nothing.

use anabranch_base::{read_varint, write_varint};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Chunk, Result, StoreError};

/// For each chunk: its length, the length of its body, and the body.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedChunks(Bytes);

impl PackedChunks {
    /// Encodes `chunks`.
    pub fn pack(chunks: &[Chunk]) -> Self {
        let mut bytes = Vec::with_capacity(chunks.iter().map(|c| c.bytes().len() + 8).sum());
        let mut buffer = Vec::new();
        for chunk in chunks {
            let body = chunk.encode_body(&mut buffer);
            write_varint(&mut bytes, chunk.bytes().len() as u64);
            write_varint(&mut bytes, body.len() as u64);
            bytes.extend_from_slice(body);
        }
        Self(bytes.into())
    }

    /// Returns the chunks in their original order. They keep the whole batch in memory.
    ///
    /// The input is untrusted: `max_length` bounds the memory of the result, in bytes.
    pub fn unpack(&self, max_length: usize) -> Result<Vec<Chunk>> {
        let (mut chunks, mut offset, mut total_length) = (Vec::new(), 0, 0_usize);
        while offset < self.0.len() {
            let (length, body) = self
                .read_body(&mut offset)
                .ok_or_else(|| StoreError::Malformed("invalid chunk length in batch".into()))?;
            total_length = total_length.saturating_add(length);
            StoreError::check_length("chunk batch", total_length, max_length)?;
            chunks.push(Chunk::from_body(None, length, body)?);
            StoreError::check_length("chunk list", size_of_val(&chunks[..]), max_length)?;
        }
        Ok(chunks)
    }

    /// Returns the length of the encoding in bytes.
    pub fn get_length(&self) -> usize {
        self.0.len()
    }

    /// Returns the memory that the result of [`Self::unpack`] would take, in bytes.
    pub fn get_unpacked_size(&self) -> usize {
        let mut offset = 0;
        let lengths = std::iter::from_fn(|| self.read_body(&mut offset).map(|(length, _)| length));
        lengths
            .fold(0, |size, length| size.saturating_add(length).saturating_add(size_of::<Chunk>()))
    }

    /// Returns the length and the body of the chunk at `offset`, and advances `offset` past it.
    fn read_body(&self, offset: &mut usize) -> Option<(usize, Bytes)> {
        let mut read_length = || usize::try_from(read_varint(&self.0, offset)?).ok();
        let (length, body_length) = (read_length()?, read_length()?);
        let body = self.0[*offset..].get(..body_length).filter(|_| body_length <= length)?;
        *offset += body_length;
        Some((length, self.0.slice_ref(body)))
    }
}
