//! Has the remote repeat statements or a merge, and send all chunks that they read in one reply.
//!
//! A trace only fills the cache. Whatever it omits is fetched by its path as usual.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::marker::PhantomData;

use anabranch_base::{ErrorCode, encode};
use anabranch_protocol::{
    MAX_CHUNK_BATCH_LENGTH, MAX_KNOWN_CHUNK_COUNT, RootId, Trace, TraceRequest, TracedWork,
    get_hash_prefix,
};
use anabranch_sql::Script;
use anabranch_store::{Chunk, StoreError};

use super::LazySource;

/// After a trace that filled its reply, statements are traced again after this many further misses.
const RETRACE_MISS_COUNT: u32 = 8;
/// The longest encoding of traced work. A token of the read role may send a little more.
const MAX_WORK_LENGTH: usize = 900 << 10;

/// The statements that a thread is running.
struct RunningScript {
    script: Script,
    /// The number of misses until the next trace, or 0 if there is none.
    remaining_miss_count: u32,
}

thread_local! {
    static RUNNING_SCRIPT: RefCell<Option<RunningScript>> = const { RefCell::new(None) };
}

/// While it exists, the misses of its thread are those of its script.
pub struct ScriptScope(PhantomData<*const ()>);

impl ScriptScope {
    /// Returns `None` if the thread is in a scope already, or if `create_script` returns none.
    pub fn begin(create_script: impl FnOnce() -> Option<Script>) -> Option<Self> {
        let is_outermost = RUNNING_SCRIPT.with_borrow(Option::is_none);
        let script = is_outermost.then(create_script)?.filter(|it| it.check_size().is_ok())?;
        // A single statement often misses only once, and its path costs the remote less than a trace.
        let remaining_miss_count = if script.statements.len() == 1 { 2 } else { 1 };
        RUNNING_SCRIPT.set(Some(RunningScript { script, remaining_miss_count }));
        Some(Self(PhantomData))
    }
}

impl Drop for ScriptScope {
    fn drop(&mut self) {
        RUNNING_SCRIPT.set(None);
    }
}

/// The hash prefixes of the chunks that were received last, which a trace need not send again.
#[derive(Default)]
pub(super) struct RecentChunks(VecDeque<u32>);

impl RecentChunks {
    pub fn add_chunks(&mut self, chunks: &[Chunk]) {
        self.0.extend(chunks.iter().map(|chunk| get_hash_prefix(&chunk.hash())));
        self.0.drain(..self.0.len().saturating_sub(MAX_KNOWN_CHUNK_COUNT));
    }
}

impl LazySource {
    /// Counts a miss of this thread's script, and traces the script if that is due. Returns the chunks.
    pub(super) fn trace_script(&self) -> Result<Vec<Chunk>, StoreError> {
        let script = RUNNING_SCRIPT.with_borrow_mut(|running| {
            let running = running.as_mut()?;
            running.remaining_miss_count = running.remaining_miss_count.checked_sub(1)?;
            (running.remaining_miss_count == 0).then(|| running.script.clone())
        });
        let Some((script, root)) = script.zip(self.list_roots().into_iter().next()) else {
            return Ok(Vec::new());
        };
        let RootId { branch, entry, oldest_version } = root;
        let work = TracedWork::Script { entry, oldest_version, script };
        let (trace, chunks) = self.request_trace(&branch, work)?;
        RUNNING_SCRIPT.with_borrow_mut(|running| {
            let running = running.as_mut().filter(|_| trace.is_truncated && !chunks.is_empty());
            running.into_iter().for_each(|it| it.remaining_miss_count = RETRACE_MISS_COUNT);
        });
        Ok(chunks)
    }

    /// Returns the trace of `work` and its chunks, which are cached. It is empty if the remote refuses.
    pub(super) fn request_trace(
        &self,
        branch: &str,
        work: TracedWork,
    ) -> Result<(Trace, Vec<Chunk>), StoreError> {
        if encode(&work).len() > MAX_WORK_LENGTH {
            return Ok(Default::default());
        }
        let request =
            TraceRequest { work, known_chunks: self.recent_chunks.lock().0.clone().into() };
        // The fetch that needed the trace would wait as long for an unavailable remote.
        let trace = self.call_remote(|client| match client.trace_work(branch, request) {
            Err(error) if error.get_code() != ErrorCode::Unavailable => Ok(Trace::default()),
            result => result,
        })?;
        let chunks =
            self.cache_prefetched(trace.chunks.unpack(MAX_CHUNK_BATCH_LENGTH).unwrap_or_default());
        Ok((trace, chunks))
    }
}
