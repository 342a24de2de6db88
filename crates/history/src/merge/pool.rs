//! Moves work off the merging thread if that thread belongs to a pool. Elsewhere it starts none.

use anabranch_tree::map_batch;

use crate::Result;

/// Returns whether the caller runs in a thread pool.
pub(super) fn is_pooled() -> bool {
    rayon::current_thread_index().is_some()
}

/// Runs both functions, in parallel if the caller runs in a thread pool.
pub fn run_both<A: Send, B: Send>(
    first: impl FnOnce() -> A + Send,
    second: impl FnOnce() -> B + Send,
) -> (A, B) {
    match is_pooled() {
        true => rayon::join(first, second),
        false => (first(), second()),
    }
}

/// Maps `rows` in order, in parallel if the caller runs in a thread pool. It stops at an error or a `None`.
pub(super) fn map_in_pool<T: Sync, U: Send>(
    rows: &[T],
    map: impl Fn(&T) -> Result<Option<U>> + Send + Sync,
) -> Result<Option<Vec<U>>> {
    map_batch(rows, rows.len(), usize::MAX, map)
}

/// Frees `value`, on another thread if possible.
pub(super) fn drop_in_background(value: impl Send + 'static) {
    if is_pooled() {
        rayon::spawn(|| drop(value));
    }
}
