//! The calls of lazy clones.

use anabranch_base::ErrorCode;
use anabranch_history::{EntryReference, TimelineQuery, TimelineRecords};
use anabranch_store::{Chunk, PackedChunks};
use anabranch_tree::PathQuery;
use serde::de::DeserializeOwned;

use super::{RemoteClient, Result, Target};
use crate::{
    ExpectedHistory, MAX_CHUNK_BATCH_LENGTH, MAX_QUERY_COUNT, MAX_ROOT_COUNT, RemoteError, Request,
    Root, RootId, RootRequest, Trace, TraceRequest,
};

impl RemoteClient {
    fn call_reader<T: DeserializeOwned>(&self, request: &Request) -> Result<T> {
        Ok(self.call(request, Target::Reader)?.reply)
    }

    /// Returns a root of `branch`, which must continue `history`. A sync with
    /// [`crate::SyncRequest::root`] returns the same, together with the state of the branch.
    pub fn get_root(
        &self,
        branch: &str,
        history: ExpectedHistory,
        request: RootRequest,
    ) -> Result<Root> {
        self.call_any_node(&Request::GetRoot { path: self.create_path(branch)?, history, request })
    }

    /// Returns the subtree chunk of the first query, and as many of the other chunks of `queries` as
    /// fit in one reply. `roots` are those that the subtrees may belong to, the most likely first.
    pub fn get_paths(&self, roots: &[RootId], queries: &[PathQuery]) -> Result<Vec<Chunk>> {
        let Some(first) = queries.first() else { return Ok(Vec::new()) };
        let request = Request::GetPaths {
            database: self.get_database()?,
            roots: roots.iter().take(MAX_ROOT_COUNT).cloned().collect(),
            queries: queries.iter().take(MAX_QUERY_COUNT).cloned().collect(),
        };
        let mut result = self.call_reader::<PackedChunks>(&request);
        // A node that has joined or restarted may lack a root that another one retains.
        for _ in 1..self.url.get_addresses().len() {
            if result.as_ref().is_err_and(|error| error.get_code() == ErrorCode::RootExpired) {
                self.router.lock().select_next_reader();
                result = self.call_reader(&request);
            }
        }
        let packed = result?;
        let chunks = packed.unpack(MAX_CHUNK_BATCH_LENGTH)?;
        if chunks.first().map(Chunk::hash) != Some(first.subtree) {
            let message = format!("the remote's reply does not start with chunk {}", first.subtree);
            return Err(RemoteError::new(ErrorCode::Corrupt, message));
        }
        Ok(chunks)
    }

    /// Returns what the work of `request` reads. `branch` most likely has its entry.
    pub fn trace_work(&self, branch: &str, request: TraceRequest) -> Result<Trace> {
        self.call_reader(&Request::Trace {
            path: self.create_path(branch)?,
            request: request.into(),
        })
    }

    /// Implements [`anabranch_history::TimelineSource::scan_timeline`]. `branch` is the one of the
    /// database's branches that most likely has `entry`.
    pub fn scan_timeline(
        &self,
        branch: &str,
        entry: EntryReference,
        queries: &[TimelineQuery],
    ) -> Result<Option<Vec<TimelineRecords>>> {
        let queries = queries.iter().take(MAX_QUERY_COUNT).cloned().collect();
        self.call_reader(&Request::ScanTimeline { path: self.create_path(branch)?, entry, queries })
    }
}
