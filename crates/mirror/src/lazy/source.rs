//! The remote of a lazy clone, as the source of its chunks.

use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_history::Branch;
use anabranch_protocol::{
    ExpectedHistory, MAX_CHUNK_BATCH_LENGTH, MAX_ROOT_COUNT, RemoteClient, RemoteError, Root,
    RootId, RootRequest,
};
use anabranch_store::{Chunk, ChunkCache, ChunkHash, StoreError};
use anabranch_tree::PathQuery;
use parking_lot::Mutex;

use super::FailureLog;
use super::overflow::OverflowBuffer;
use super::trace::RecentChunks;

/// Returns the client of the clone's remote.
pub type Connector = Arc<dyn Fn() -> Result<Arc<RemoteClient>, RemoteError> + Send + Sync>;

/// Can change or fail each reply of the remote to a lazy clone. Tests use it to inject faults. Its second argument
/// says whether the clone waits for the reply's data, and not only caches it in advance.
pub type ReplyFilter = Arc<dyn Fn(&mut Vec<Chunk>, bool) -> Result<(), RemoteError> + Send + Sync>;

/// What all views of one handle to a lazy clone share.
pub struct LazySource {
    cache: ChunkCache,
    overflow: Mutex<OverflowBuffer>,
    filter: Option<ReplyFilter>,
    failures: FailureLog,
    /// Has a further owner for each [`RebuildPermit`].
    permits: Arc<()>,
    connector: Mutex<Option<Connector>>,
    /// The roots that the handle has used, the most recent first.
    roots: Mutex<Vec<RootId>>,
    /// All roots that the clone's branches pin, which can exceed `MAX_ROOT_COUNT`.
    pinned_roots: Mutex<Vec<RootId>>,
    /// The last root that was fetched for its migration run.
    pub(super) upgraded_root: Mutex<Option<(RootId, Branch)>>,
    pub(super) recent_chunks: Mutex<RecentChunks>,
}

/// While it exists, a fetch makes the remote rebuild an expired root, at a cost that grows with its age.
pub struct RebuildPermit {
    _owner: Arc<()>,
}

impl LazySource {
    /// Returns a source that keeps its chunks in `cache`. It needs [`Self::set_connector`].
    pub fn new(cache: ChunkCache, filter: Option<ReplyFilter>) -> Self {
        let (failures, permits, connector, roots, upgraded_root, recent_chunks) =
            Default::default();
        let overflow = Mutex::default();
        Self {
            cache,
            overflow,
            filter,
            failures,
            permits,
            connector,
            roots,
            pinned_roots: Mutex::default(),
            upgraded_root,
            recent_chunks,
        }
    }

    /// Sets the remote of later fetches.
    pub fn set_connector(&self, connector: Connector) {
        *self.connector.lock() = Some(connector);
    }

    /// Returns the cache of fetched chunks.
    pub fn get_cache(&self) -> &ChunkCache {
        &self.cache
    }

    /// Returns the record of failed fetches.
    pub fn get_failures(&self) -> &FailureLog {
        &self.failures
    }

    /// Lets fetches succeed on an expired root, for an operation that a pull cannot replace.
    pub fn permit_rebuilds(&self) -> RebuildPermit {
        RebuildPermit { _owner: Arc::clone(&self.permits) }
    }

    /// Makes `root` the first one that later fetches name.
    pub fn add_root(&self, root: RootId) {
        let mut roots = self.roots.lock();
        roots.retain(|known| *known != root);
        roots.insert(0, root);
        roots.truncate(MAX_ROOT_COUNT);
    }

    /// Replaces the roots that the clone's branches pin. Later fetches name them in the order of `roots`.
    pub fn set_pinned_roots(&self, mut roots: Vec<RootId>) {
        // Branches without a pull of their own share a root.
        roots.dedup();
        roots.iter().take(MAX_ROOT_COUNT).rev().for_each(|root| self.add_root(root.clone()));
        *self.pinned_roots.lock() = roots;
    }

    /// Returns the roots that the handle has used, the most recent first.
    pub fn list_roots(&self) -> Vec<RootId> {
        self.roots.lock().clone()
    }

    /// Caches the chunks that came with `root`. They only save later requests.
    pub(super) fn cache_root_chunks(&self, root: &Root) {
        self.cache_prefetched(root.chunks.unpack(MAX_CHUNK_BATCH_LENGTH).unwrap_or_default());
    }

    /// Caches `chunks`, none of which is required, and returns them.
    pub(super) fn cache_prefetched(&self, mut chunks: Vec<Chunk>) -> Vec<Chunk> {
        if self.filter_reply(&mut chunks, false).is_err() || chunks.is_empty() {
            return Vec::new();
        }
        self.cache_chunks(&chunks);
        chunks
    }

    /// Returns a chunk that was fetched earlier.
    pub(super) fn find_chunk(&self, hash: &ChunkHash) -> Option<Chunk> {
        let unstored = self.overflow.lock().find_chunk(hash);
        unstored.or_else(|| self.cache.find_chunk(hash))
    }

    fn cache_chunks(&self, chunks: &[Chunk]) {
        self.cache.put_chunks(chunks);
        let mut ends = chunks.first().into_iter().chain(chunks.last());
        if ends.any(|chunk| self.cache.find_chunk(&chunk.hash()).is_none()) {
            self.overflow.lock().add_chunks(chunks);
        }
        self.recent_chunks.lock().add_chunks(chunks);
    }

    /// Requests `queries`, caches the reply, and returns its chunk with `hash`.
    pub(super) fn request_paths(
        &self,
        hash: &ChunkHash,
        queries: &[PathQuery],
    ) -> Result<Chunk, StoreError> {
        if let Some(chunk) = self.trace_script()?.into_iter().find(|chunk| chunk.hash() == *hash) {
            return Ok(chunk);
        }
        self.record_call(|client| {
            let mut chunks = self.get_paths(client, queries)?;
            self.filter_reply(&mut chunks, true)?;
            self.cache_chunks(&chunks);
            chunks.into_iter().find(|chunk| chunk.hash() == *hash).ok_or_else(|| {
                RemoteError::new(ErrorCode::Corrupt, format!("the reply lacks chunk {hash}"))
            })
        })
    }

    fn get_paths(
        &self,
        client: &RemoteClient,
        queries: &[PathQuery],
    ) -> Result<Vec<Chunk>, RemoteError> {
        let recent_roots = self.list_roots();
        let mut result = client.get_paths(&recent_roots, queries);
        let is_expired = |result: &Result<_, RemoteError>| {
            result.as_ref().is_err_and(|error| error.get_code() == ErrorCode::RootExpired)
        };
        if !is_expired(&result) {
            return result;
        }
        // A request names at most `MAX_ROOT_COUNT` roots, so the other pinned ones follow in batches.
        let mut other_roots = self.pinned_roots.lock().clone();
        other_roots.retain(|root| !recent_roots.contains(root));
        for batch in other_roots.chunks(MAX_ROOT_COUNT) {
            result = client.get_paths(batch, queries);
            if !is_expired(&result) {
                return result;
            }
        }
        if Arc::strong_count(&self.permits) == 1 {
            return result;
        }
        for batch in [&recent_roots[..]].into_iter().chain(other_roots.chunks(MAX_ROOT_COUNT)) {
            for root in batch {
                request_rebuild(client, root)?;
                result = client.get_paths(batch, queries);
                if !is_expired(&result) {
                    return result;
                }
            }
        }
        result
    }

    fn filter_reply(&self, chunks: &mut Vec<Chunk>, is_required: bool) -> Result<(), RemoteError> {
        self.filter.as_ref().map_or(Ok(()), |filter| filter(chunks, is_required))
    }

    /// Makes a request for data that a full clone would hold, and records its failure.
    pub fn call_remote<T>(
        &self,
        call: impl FnOnce(&RemoteClient) -> Result<T, RemoteError>,
    ) -> Result<T, StoreError> {
        self.record_call(|client| {
            self.filter_reply(&mut Vec::new(), true).and_then(|()| call(client))
        })
    }

    fn record_call<T>(
        &self,
        call: impl FnOnce(&RemoteClient) -> Result<T, RemoteError>,
    ) -> Result<T, StoreError> {
        let connector = self.connector.lock().clone();
        let result = match connector {
            Some(connect) => connect().and_then(|client| call(&client)).map_err(convert_error),
            None => Err(create_error(ErrorCode::NotCached, "it has no remote")),
        };
        result.inspect_err(|error| self.failures.record_failure(error))
    }
}

/// Makes the remote rebuild `root`. Fails only if the remote is unavailable.
fn request_rebuild(client: &RemoteClient, root: &RootId) -> Result<(), RemoteError> {
    let (max_entry_index, oldest_version) = (Some(root.entry.index), Some(root.oldest_version));
    let request = RootRequest { max_entry_index, oldest_version, ..RootRequest::default() };
    let history = ExpectedHistory { database_id: None, entry: Some(root.entry) };
    match client.get_root(&root.branch, history, request) {
        Err(error) if error.get_code() == ErrorCode::Unavailable => Err(error),
        // A root whose version is retired or whose branch is deleted may not be the needed one.
        _ => Ok(()),
    }
}

fn convert_error(error: RemoteError) -> StoreError {
    let code = match error.get_code() {
        code
        @ (ErrorCode::RootExpired | ErrorCode::Unauthorized | ErrorCode::UnsupportedFormat) => code,
        // The database or the branch is deleted, so repeating the fetch cannot help.
        ErrorCode::NotFound | ErrorCode::HistoryMismatch => ErrorCode::RootExpired,
        // Callers take any other class for a statement about the clone's own data or its history.
        _ => ErrorCode::NotCached,
    };
    create_error(code, &error.to_string())
}

fn create_error(code: ErrorCode, cause: &str) -> StoreError {
    let message = format!("this lazy clone cannot fetch data that it has not cached: {cause}");
    StoreError::External { code, message }
}
