//! Checks that a clone's pins reach every chunk that it needs from the shared store.

use std::collections::HashSet;

use anabranch_store::{Chunk, ChunkHash, ChunkStore, StateContents};

use super::{CloneState, Stores};

/// Returns a chunk that `state`, which is saved with `contents`, needs and that a collection of the shared
/// store may remove. It reads every chunk of the clone. Chunks that are already lost do not count.
pub(super) fn find_unpinned_chunk(
    stores: &Stores,
    state: &CloneState,
    contents: &StateContents,
) -> Option<ChunkHash> {
    let private = stores.private.as_ref()?;
    let (mut pending, mut visited) = (state.list_shared_roots(), HashSet::new());
    while let Some(hash) = pending.pop() {
        if visited.insert(hash) {
            pending.extend(stores.shared.get_chunk(&hash).ok()?.references());
        }
    }
    let inline_chunks = contents.inline_chunks.unpack(usize::MAX).ok()?;
    let find_own_chunk = |hash: ChunkHash| -> Option<Chunk> {
        let inline = inline_chunks.iter().find(|chunk| chunk.hash() == hash).cloned();
        inline.or_else(|| private.get_chunk(&hash).ok())
    };
    pending = state.list_roots();
    while let Some(hash) = pending.pop() {
        if visited.insert(hash) {
            match find_own_chunk(hash) {
                Some(chunk) => pending.extend(chunk.references()),
                None if stores.shared.get_chunk(&hash).is_ok() => return Some(hash),
                None => {}
            }
        }
    }
    None
}
