//! Moves work off the merging thread if that thread belongs to a pool. Elsewhere it starts none.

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

/// Frees `value`, on another thread if possible.
pub(super) fn drop_in_background(value: impl Send + 'static) {
    if is_pooled() {
        rayon::spawn(|| drop(value));
    }
}
