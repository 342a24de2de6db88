//! Keeps the few chunks of a small change in the state file, so that the change needs one sync.
//!
//! An [`InlineStore`] delays its puts. The next state takes along the buffered chunks that its roots
//! reach, and spills them to the backing store if they do not fit. Invariants:
//!
//! - In a written state, no stored chunk refers to a chunk that is only inline. Once any chunk has
//!   bypassed the buffers, the next state therefore spills all of them.
//! - A buffer only grows, so a reader keeps its snapshot. Each state gets a new store, which bounds
//!   the growth.
//! - The stores of one [`InlineBuffers`] read each other's chunks, as the views of a
//!   [`DiskStore`](crate::DiskStore) do.

use std::collections::{BTreeMap, HashSet};
use std::sync::{Arc, Weak};

use parking_lot::{Mutex, RwLock};

use crate::{Chunk, ChunkHash, ChunkStore, MAX_STATE_LENGTH, PackedChunks, Result, StateContents};

/// The length of the chunks above which a store stops buffering.
const MAX_BUFFER_LENGTH: usize = 256 << 10;
/// The length of a state's chunks before compression above which they spill. Each reader of the
/// state decompresses and hashes them.
const MAX_INLINE_LENGTH: usize = 64 << 10;

#[derive(Default)]
struct Buffer {
    chunks: BTreeMap<ChunkHash, Chunk>,
    length: usize,
    /// Those of `chunks` that a written state has found in the backing store.
    spilled_hashes: HashSet<ChunkHash>,
    /// The number of writes that have bypassed the buffer. After the first, all do.
    bypass_count: u64,
    /// The value of `bypass_count` at the last spill.
    spilled_bypass_count: u64,
}

impl Buffer {
    fn find_unspilled_chunk(&self, hash: &ChunkHash) -> Option<Chunk> {
        self.chunks.get(hash).filter(|_| !self.spilled_hashes.contains(hash)).cloned()
    }

    fn insert_chunks(&mut self, chunks: &[Chunk]) {
        for chunk in chunks {
            // A collector may have removed the spilled copy.
            self.spilled_hashes.remove(&chunk.hash());
            if self.chunks.insert(chunk.hash(), chunk.clone()).is_none() {
                self.length += chunk.bytes().len();
            }
        }
    }
}

/// The buffers of the [`InlineStore`]s that one handle of a state file has open.
#[derive(Clone, Default)]
pub struct InlineBuffers(Arc<Mutex<Vec<Weak<RwLock<Buffer>>>>>);

impl InlineBuffers {
    /// Returns a store without buffered chunks of its own that spills to `backing`.
    pub fn create_store(&self, backing: Arc<dyn ChunkStore>) -> InlineStore {
        let (buffer, mut buffers) = (Arc::default(), self.0.lock());
        buffers.retain(|buffer| buffer.strong_count() > 0);
        buffers.push(Arc::downgrade(&buffer));
        InlineStore { buffer, siblings: self.clone(), backing }
    }

    /// Keeps the chunks of the open stores readable through the others, even if a store is dropped.
    pub fn retain_buffers(&self) -> RetainedBuffers {
        RetainedBuffers(self.0.lock().iter().rev().filter_map(Weak::upgrade).collect())
    }
}

/// The result of [`InlineBuffers::retain_buffers`].
pub struct RetainedBuffers(Vec<Arc<RwLock<Buffer>>>);

impl RetainedBuffers {
    /// Returns the unspilled chunks that `roots` reach, and `roots` with the other chunks that those
    /// refer to.
    fn trace_chunks(&self, roots: &[ChunkHash]) -> (Vec<Chunk>, Vec<ChunkHash>) {
        let (mut chunks, mut references) = (Vec::new(), roots.to_vec());
        let (mut pending, mut visited) = (roots.to_vec(), HashSet::new());
        while let Some(hash) = pending.pop() {
            if !visited.insert(hash) {
                continue;
            }
            match self.0.iter().find_map(|buffer| buffer.read().find_unspilled_chunk(&hash)) {
                Some(chunk) => pending.extend(chunks.push_mut(chunk).references()),
                None if roots.contains(&hash) => {}
                None => references.push(hash),
            }
        }
        (chunks, references)
    }

    fn list_unspilled_chunks(&self) -> Vec<Chunk> {
        let mut chunks = BTreeMap::new();
        for buffer in self.0.iter().map(|buffer| buffer.read()) {
            let unspilled = buffer.chunks.keys().filter_map(|it| buffer.find_unspilled_chunk(it));
            chunks.extend(unspilled.map(|chunk| (chunk.hash(), chunk)));
        }
        chunks.into_values().collect()
    }
}

/// A store that holds small puts in memory until [`InlineStore::write_state`].
pub struct InlineStore {
    buffer: Arc<RwLock<Buffer>>,
    siblings: InlineBuffers,
    backing: Arc<dyn ChunkStore>,
}

impl InlineStore {
    /// Returns the buffers that this store was created from.
    pub fn get_siblings(&self) -> &InlineBuffers {
        &self.siblings
    }

    /// Makes the inline chunks of `state` readable.
    pub fn load_state(&self, state: &StateContents) -> Result<()> {
        self.buffer.write().insert_chunks(&state.inline_chunks.unpack(MAX_INLINE_LENGTH)?);
        Ok(())
    }

    /// Calls `write` with the contents of a state that has `roots` and `payload`. Each chunk that the
    /// roots reach is then inline or durable. The caller holds a write guard of the backing store.
    pub fn write_state<T>(
        &self,
        roots: &[ChunkHash],
        payload: &[u8],
        write: impl FnOnce(StateContents) -> Result<T>,
    ) -> Result<T> {
        let buffers = self.siblings.retain_buffers();
        let bypass_counts: Vec<_> = buffers.0.iter().map(|it| it.read().bypass_count).collect();
        let has_bypass = std::iter::zip(&buffers.0, &bypass_counts)
            .any(|(buffer, count)| buffer.read().spilled_bypass_count != *count);
        let mut contents = StateContents::new(roots, payload);
        let spilled = if has_bypass {
            buffers.list_unspilled_chunks()
        } else {
            let (chunks, references) = buffers.trace_chunks(roots);
            let inline_chunks = PackedChunks::pack(&chunks);
            let inline = StateContents { references, payload: payload.to_vec(), inline_chunks };
            if inline.get_length() <= MAX_STATE_LENGTH
                && inline.inline_chunks.get_unpacked_size() <= MAX_INLINE_LENGTH
            {
                contents = inline;
                Vec::new()
            } else {
                chunks
            }
        };
        self.spill_chunks(&spilled)?;
        // If this fails, the spilled copies are garbage, and the old state needs its inline ones.
        let result = write(contents)?;
        for (buffer, bypass_count) in std::iter::zip(&buffers.0, bypass_counts) {
            let Buffer { chunks, spilled_hashes, spilled_bypass_count, .. } = &mut *buffer.write();
            spilled_hashes
                .extend(spilled.iter().map(Chunk::hash).filter(|it| chunks.contains_key(it)));
            *spilled_bypass_count = bypass_count;
        }
        Ok(result)
    }

    /// Without `chunks`, the sync costs nothing unless the backing store has other unsynced puts.
    fn spill_chunks(&self, chunks: &[Chunk]) -> Result<()> {
        if !chunks.is_empty() {
            self.backing.put_chunks(chunks)?;
        }
        self.backing.sync()
    }
}

impl ChunkStore for InlineStore {
    fn get_chunk(&self, hash: &ChunkHash) -> Result<Chunk> {
        self.find_chunk(hash).map_or_else(|| self.backing.get_chunk(hash), Ok)
    }

    fn find_chunk(&self, hash: &ChunkHash) -> Option<Chunk> {
        let find_buffered = |buffer: &Arc<RwLock<Buffer>>| buffer.read().chunks.get(hash).cloned();
        find_buffered(&self.buffer)
            .or_else(|| self.backing.find_chunk(hash))
            .or_else(|| self.siblings.retain_buffers().0.iter().find_map(find_buffered))
    }

    fn start_read(&self, hash: &ChunkHash) {
        self.backing.start_read(hash);
    }

    fn contains_chunk(&self, hash: &ChunkHash) -> Result<bool> {
        let is_buffered = self.buffer.read().find_unspilled_chunk(hash).is_some();
        Ok(is_buffered || self.backing.contains_chunk(hash)?)
    }

    fn put_chunks(&self, chunks: &[Chunk]) -> Result<()> {
        let length: usize = chunks.iter().map(|chunk| chunk.bytes().len()).sum();
        let mut buffer = self.buffer.write();
        if buffer.bypass_count == 0 && buffer.length + length <= MAX_BUFFER_LENGTH {
            buffer.insert_chunks(chunks);
            return Ok(());
        }
        buffer.bypass_count += 1;
        drop(buffer);
        self.backing.put_chunks(chunks)
    }

    fn sync(&self) -> Result<()> {
        self.spill_chunks(&self.siblings.retain_buffers().list_unspilled_chunks())
    }

    /// The writer reads only the backing store, so the buffered chunks are put there first.
    fn create_bulk_writer(&self) -> Result<Arc<dyn ChunkStore>> {
        self.buffer.write().bypass_count += 1;
        let writer = self.backing.create_bulk_writer()?;
        writer.put_chunks(&self.siblings.retain_buffers().list_unspilled_chunks())?;
        Ok(writer)
    }
}
