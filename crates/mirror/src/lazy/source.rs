//! The remote of a lazy clone, as the source of its chunks.

use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_history::Branch;
use anabranch_protocol::{
    MAX_CHUNK_BATCH_LENGTH, MAX_ROOT_COUNT, RemoteClient, RemoteError, Root, RootId,
};
use anabranch_store::{Chunk, ChunkCache, ChunkHash, StoreError};
use anabranch_tree::PathQuery;
use parking_lot::Mutex;

use super::FailureLog;

/// Returns the client of the clone's remote.
pub type Connector = Arc<dyn Fn() -> Result<Arc<RemoteClient>, RemoteError> + Send + Sync>;

/// Can change or fail each reply of the remote to a lazy clone. Tests use it to inject faults.
pub type ReplyFilter = Arc<dyn Fn(&mut Vec<Chunk>) -> Result<(), RemoteError> + Send + Sync>;

/// What all views of one handle to a lazy clone share.
pub struct LazySource {
    cache: ChunkCache,
    filter: Option<ReplyFilter>,
    failures: FailureLog,
    connector: Mutex<Option<Connector>>,
    /// The roots that the handle has used, the most recent first.
    roots: Mutex<Vec<RootId>>,
    /// The last root that was fetched for its migration run.
    pub(super) upgraded_root: Mutex<Option<(RootId, Branch)>>,
}

impl LazySource {
    /// Returns a source that keeps its chunks in `cache`. It needs [`Self::set_connector`].
    pub fn new(cache: ChunkCache, filter: Option<ReplyFilter>) -> Self {
        let (failures, connector, roots, upgraded_root) = Default::default();
        Self { cache, filter, failures, connector, roots, upgraded_root }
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

    /// Makes `root` the first one that later fetches name.
    pub fn add_root(&self, root: RootId) {
        let mut roots = self.roots.lock();
        roots.retain(|known| *known != root);
        roots.insert(0, root);
        roots.truncate(MAX_ROOT_COUNT);
    }

    /// Returns the roots that the handle has used, the most recent first.
    pub fn list_roots(&self) -> Vec<RootId> {
        self.roots.lock().clone()
    }

    /// Caches the chunks that came with `root`. They only save later requests.
    pub(super) fn cache_root_chunks(&self, root: &Root) {
        let mut chunks = root.chunks.unpack(MAX_CHUNK_BATCH_LENGTH).unwrap_or_default();
        if self.filter_reply(&mut chunks).is_ok() && !chunks.is_empty() {
            self.cache.put_chunks(&chunks);
        }
    }

    /// Requests `queries`, caches the reply, and returns its chunk with `hash`.
    pub(super) fn request_paths(
        &self,
        hash: &ChunkHash,
        queries: &[PathQuery],
    ) -> Result<Chunk, StoreError> {
        self.record_call(|client| {
            let mut chunks = client.get_paths(&self.list_roots(), queries)?;
            self.filter_reply(&mut chunks)?;
            self.cache.put_chunks(&chunks);
            chunks.into_iter().find(|chunk| chunk.hash() == *hash).ok_or_else(|| {
                RemoteError::new(ErrorCode::Corrupt, format!("the reply lacks chunk {hash}"))
            })
        })
    }

    fn filter_reply(&self, chunks: &mut Vec<Chunk>) -> Result<(), RemoteError> {
        self.filter.as_ref().map_or(Ok(()), |filter| filter(chunks))
    }

    /// Makes a request for data that a full clone would hold, and records its failure.
    pub fn call_remote<T>(
        &self,
        call: impl FnOnce(&RemoteClient) -> Result<T, RemoteError>,
    ) -> Result<T, StoreError> {
        self.record_call(|client| self.filter_reply(&mut Vec::new()).and_then(|()| call(client)))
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

fn convert_error(error: RemoteError) -> StoreError {
    let code = match error.get_code() {
        code
        @ (ErrorCode::RootExpired | ErrorCode::Unauthorized | ErrorCode::UnsupportedFormat) => code,
        // Callers take any other class for a statement about the clone's own data or its history.
        _ => ErrorCode::NotCached,
    };
    create_error(code, &error.to_string())
}

fn create_error(code: ErrorCode, cause: &str) -> StoreError {
    let message = format!("this lazy clone cannot fetch data that it has not cached: {cause}");
    StoreError::External { code, message }
}
