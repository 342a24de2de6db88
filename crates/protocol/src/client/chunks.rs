//! Downloads and uploads of chunks.
//!
//! An upload sends children before their parent, so a chunk that the leader has usually implies
//! its subtree. The leader verifies that, and names the chunks that are missing all the same.

use std::sync::atomic::{AtomicUsize, Ordering};

use anabranch_base::ErrorCode;
use anabranch_store::{Chunk, ChunkFetcher, ChunkHash, ChunkStore, PackedChunks, StoreError};
use serde::de::DeserializeOwned;

use super::{RemoteClient, Response, Result, Target};
use crate::{MAX_CHUNK_BATCH_LENGTH, MAX_HASH_COUNT, RemoteError, Request};

/// The uncompressed size at which an upload request is sent.
const UPLOAD_BATCH_BYTES: usize = 4 << 20;
const UPLOAD_CONNECTION_COUNT: usize = 16;
/// The most missing sibling chunks that one thread takes at a time.
const GROUP_CHUNK_COUNT: usize = 512;

impl RemoteClient {
    /// Uploads what the leader lacks of the chunks reachable from `roots`, then makes the call.
    pub(super) fn call_with_chunks<T: DeserializeOwned>(
        &self,
        request: &Request,
        target: Target,
        source: &dyn ChunkStore,
        mut roots: Vec<ChunkHash>,
    ) -> Result<Response<T>> {
        let mut has_unanswered_attempt = false;
        let mut was_requested = false;
        loop {
            if !roots.is_empty() {
                let spare_thread_count = AtomicUsize::new(UPLOAD_CONNECTION_COUNT - 1);
                let upload = Upload { client: self, source, spare_thread_count };
                upload.send_missing(&roots).map_err(|error| {
                    RemoteError::new(error.get_code(), error.to_string())
                        .with_delivery(has_unanswered_attempt)
                })?;
            }
            let error = match self.call(request, target) {
                Ok(mut response) => {
                    response.has_unanswered_attempt |= has_unanswered_attempt;
                    return Ok(response);
                }
                Err(error) => error.with_delivery(has_unanswered_attempt),
            };
            if error.missing_chunks.is_empty() || (was_requested && error.missing_chunks == roots) {
                return Err(error);
            }
            has_unanswered_attempt = error.may_have_been_delivered();
            (roots, was_requested) = (error.missing_chunks, true);
        }
    }

    fn download_chunks(&self, hashes: &[ChunkHash]) -> Result<Vec<Chunk>> {
        let lease = *self.download_lease.lock();
        let mut chunks = Vec::with_capacity(hashes.len());
        while chunks.len() < hashes.len() {
            let remaining = &hashes[chunks.len()..];
            let hashes = remaining[..remaining.len().min(MAX_HASH_COUNT)].to_vec();
            let target = if lease.is_some() { Target::Background } else { Target::AnyNode };
            let packed: PackedChunks =
                self.call(&Request::GetChunks { hashes, lease }, target)?.reply;
            let received = packed.unpack(MAX_CHUNK_BATCH_LENGTH)?;
            let expected = remaining.iter().take(received.len().max(1));
            if !received.iter().map(Chunk::hash).eq(expected.copied()) {
                let message = "the remote sent chunks other than the requested ones";
                return Err(RemoteError::new(ErrorCode::Corrupt, message));
            }
            chunks.extend(received);
        }
        Ok(chunks)
    }
}

impl ChunkFetcher for RemoteClient {
    fn fetch_chunks(&self, hashes: &[ChunkHash]) -> std::result::Result<Vec<Chunk>, StoreError> {
        self.download_chunks(hashes).map_err(|error| StoreError::External {
            code: error.get_code(),
            message: error.to_string(),
        })
    }
}

struct Upload<'a> {
    client: &'a RemoteClient,
    source: &'a dyn ChunkStore,
    /// Subtrees differ in size by orders of magnitude, so every level may take a spare thread.
    spare_thread_count: AtomicUsize,
}

impl Upload<'_> {
    fn send_missing(&self, hashes: &[ChunkHash]) -> Result<()> {
        for batch in hashes.chunks(MAX_HASH_COUNT) {
            let request = Request::FindMissingChunks { hashes: batch.to_vec() };
            let missing: Vec<ChunkHash> = self.client.call_leader(&request)?;
            std::thread::scope(|scope| {
                let mut threads = Vec::new();
                let mut groups = missing.chunks(GROUP_CHUNK_COUNT).peekable();
                while let Some(group) = groups.next() {
                    if groups.peek().is_none() || !self.try_take_thread() {
                        self.send_subtrees(group)?;
                        continue;
                    }
                    // A failed thread is not returned, so a failing upload soon fails on this one.
                    threads.push(scope.spawn(|| {
                        self.send_subtrees(group)?;
                        self.spare_thread_count.fetch_add(1, Ordering::Relaxed);
                        Ok(())
                    }));
                }
                threads.into_iter().try_for_each(|thread| -> Result<()> {
                    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
                })
            })?;
        }
        Ok(())
    }

    fn try_take_thread(&self) -> bool {
        let decrement = |count: usize| count.checked_sub(1);
        self.spare_thread_count.try_update(Ordering::Relaxed, Ordering::Relaxed, decrement).is_ok()
    }

    fn send_subtrees(&self, hashes: &[ChunkHash]) -> Result<()> {
        let (mut chunks, mut length) = (Vec::new(), 0);
        for (index, hash) in hashes.iter().enumerate() {
            let chunk = self.source.get_chunk(hash)?;
            length += chunk.bytes().len();
            chunks.push(chunk);
            if length < UPLOAD_BATCH_BYTES && index + 1 < hashes.len() {
                continue;
            }
            let children: Vec<_> = chunks.iter().flat_map(Chunk::references).copied().collect();
            self.send_missing(&children)?;
            let packed = PackedChunks::pack(&std::mem::take(&mut chunks));
            self.client.call_leader::<()>(&Request::PutChunks { chunks: packed })?;
            length = 0;
        }
        Ok(())
    }
}
