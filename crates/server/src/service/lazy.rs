//! The requests of lazy clones: roots, their paths and history records.
//!
//! Clients choose the hashes, so these reads never ask a peer for an absent chunk.

use std::collections::HashSet;
use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, EntryReference, HistoryError, TimelineQuery, TimelineRecords};
use anabranch_protocol::{BranchPath, MAX_QUERY_COUNT, MAX_ROOT_COUNT, Root, RootId, RootRequest};
use anabranch_store::{Chunk, ChunkHash, PackedChunks};
use anabranch_tree::{NodeStore, PathCollector, PathQuery, Tree, VisitTrees};
use bytes::Bytes;

use super::root_chunks::collect_root_chunks;
use crate::admission::Admission;
use crate::error::{Result, ServerError, check_limit, is_damage};
use crate::response::encode_reply;
use crate::roots::{RootKey, RootRetainer, RootSeries, RootTarget};
use crate::state::State;
use crate::storage::Storage;
use crate::task::run_blocking;

/// The uncompressed size at which a reply of paths or of history records ends.
const PAGE_BYTES: usize = 2 << 20;

pub(crate) struct LazyHandler {
    pub storage: Arc<Storage>,
    pub retainer: Arc<RootRetainer>,
    pub admission: Arc<Admission>,
    /// These bound the traces that run at one time. After an upgrade, scripts do not wait for the merges.
    pub script_traces: Arc<tokio::sync::Semaphore>,
    pub merge_traces: Arc<tokio::sync::Semaphore>,
}

/// The arguments of `GetPaths`.
pub(super) struct PathRequest {
    pub database: String,
    pub roots: Vec<RootId>,
    pub queries: Vec<PathQuery>,
    /// Whether the caller may read only this database, so that each hash must be found in a root.
    pub is_restricted: bool,
}

impl LazyHandler {
    /// Returns the root of `request`, and the successor of `state` whose log it was selected from.
    pub(super) async fn get_root(
        &self,
        state: &Arc<State>,
        path: &BranchPath,
        request: RootRequest,
    ) -> Result<(Root, Arc<State>)> {
        check_limit("warm_paths", request.warm_paths.len(), MAX_QUERY_COUNT)?;
        let RootRequest { max_entry_index, max_version, oldest_version, .. } = request;
        let target =
            RootTarget { path: path.clone(), max_entry_index, max_version, oldest_version };
        let root = self.retainer.builder.build_root(state, &target, u64::MAX).await?;
        let root = root.ok_or_else(|| create_expiry(&path.database))?;
        self.retainer.record_sent_root(&root);
        let previous =
            request.previous.map(|id| create_key(state, &path.database, id)).transpose()?;
        let collect = move |storage: &Storage| {
            let previous = previous.and_then(|key| storage.find_retained_root(&key).ok()?);
            let history = &storage.unrepaired_history;
            let chunks =
                collect_root_chunks(history, &root.branch, previous.as_ref(), &request.warm_paths);
            Ok((Root { branch: root.branch, chunks: PackedChunks::pack(&chunks) }, root.state))
        };
        run_blocking(&self.storage, collect).await
    }

    /// Like [`Self::get_root`] for a sync, which also succeeds if the root's version is retired.
    pub(super) async fn pull_root(
        &self,
        state: Arc<State>,
        path: &BranchPath,
        request: Option<RootRequest>,
    ) -> Result<(Option<Box<Root>>, Arc<State>)> {
        let Some(request) = request else { return Ok((None, state)) };
        match self.get_root(&state, path, request).await {
            Ok((root, state)) => Ok((Some(Box::new(root)), state)),
            Err(ServerError::History(HistoryError::RetiredVersion(_))) => {
                Ok((None, self.retainer.states.get_successor(&state)?))
            }
            Err(error) => Err(error),
        }
    }

    /// Answers from the store. If it lacks the first subtree, the named roots are rebuilt in turn.
    pub(super) async fn get_paths(
        self: &Arc<Self>,
        state: Arc<State>,
        request: PathRequest,
    ) -> Result<Bytes> {
        check_limit("roots", request.roots.len(), MAX_ROOT_COUNT)?;
        check_limit("queries", request.queries.len(), MAX_QUERY_COUNT)?;
        let keys = request.roots.iter().map(|id| create_key(&state, &request.database, id.clone()));
        let mut keys = keys.collect::<Result<Vec<_>>>()?;
        keys.iter().for_each(|key| self.retainer.renew_root(key));
        let request = Arc::new(request);
        if let Some(reply) = self.read_paths(&request, &keys).await? {
            return Ok(reply);
        }
        let mut remaining_distance = self.retainer.max_distance;
        for index in 0..keys.len() {
            let Some(target) = self.find_rebuild_target(&state, &keys[index]).await? else {
                continue;
            };
            let root =
                match self.retainer.builder.build_root(&state, &target, remaining_distance).await {
                    Ok(Some(root)) => root,
                    Ok(None) => continue,
                    Err(ServerError::History(HistoryError::RetiredVersion(_))) => continue,
                    Err(error) => return Err(error),
                };
            remaining_distance = remaining_distance.saturating_sub(root.distance);
            self.retainer.record_sent_root(&root);
            keys[index] = root.key;
            if let Some(reply) = self.read_paths(&request, &keys).await? {
                return Ok(reply);
            }
        }
        Err(create_expiry(&request.database))
    }

    /// Returns `None` if the root is retained, or if no branch of its database has its entry.
    async fn find_rebuild_target(
        &self,
        state: &Arc<State>,
        key: &RootKey,
    ) -> Result<Option<RootTarget>> {
        if self.storage.roots.find_object(key).is_some() {
            return Ok(None);
        }
        let (state, RootKey { series, entry }) = (Arc::clone(state), key.clone());
        let find = move |storage: &Storage| {
            let path = find_branch_with_entry(storage.get_nodes(), &state, &series.path, &entry)?;
            Ok(path.map(|it| RootTarget::from_entry_index(it, entry.index, series.oldest_version)))
        };
        run_blocking(&self.storage, find).await
    }

    /// Returns `None` if the caller cannot have the first subtree from what this node stores.
    async fn read_paths(
        self: &Arc<Self>,
        request: &Arc<PathRequest>,
        keys: &[RootKey],
    ) -> Result<Option<Bytes>> {
        let mut permit = None;
        loop {
            let (request, keys, held_permit) = (Arc::clone(request), keys.to_vec(), permit.take());
            let read = move |handler: &Self| {
                let chunks = handler.collect_paths(&request, &keys, held_permit.is_some())?;
                let encode = |chunks: Vec<Chunk>| {
                    (!chunks.is_empty()).then(|| encode_reply(&PackedChunks::pack(&chunks)))
                };
                Ok(chunks.map(encode))
            };
            if let Some(reply) = run_blocking(self, read).await? {
                return Ok(reply);
            }
            permit = Some(self.admission.admit_long_read().await);
        }
    }

    /// Returns no chunks if the first subtree is absent, and `None` if it is long unless `is_long`.
    fn collect_paths(
        &self,
        request: &PathRequest,
        keys: &[RootKey],
        is_long: bool,
    ) -> Result<Option<Vec<Chunk>>> {
        let Some(first) = request.queries.first() else {
            return Err(ServerError::refuse(ErrorCode::InvalidInput, "queries is empty"));
        };
        let (disk, nodes) = (self.storage.get_disk(), self.storage.unrepaired_history.get_nodes());
        let mut proof = SubtreeProof::new(&self.storage, keys);
        let mut collector = PathCollector::new(nodes, PAGE_BYTES);
        for (index, query) in request.queries.iter().enumerate() {
            if collector.is_full() || (request.is_restricted && !proof.contains_subtree(query)) {
                break;
            }
            let max_length = if is_long && index == 0 { usize::MAX } else { PAGE_BYTES };
            match disk.find_short_chunk(&query.subtree, max_length) {
                // The rest of a path is optional, and the request for it finds what is wrong.
                Some(chunk) => drop(collector.add_query(chunk, query)),
                None if index > 0 => {}
                None if is_long => break,
                None => return Ok(None),
            }
        }
        let chunks = collector.into_chunks();
        if chunks.is_empty() && (proof.contains_subtree(first) || proof.has_damage) {
            // The next attempt rebuilds the root from the node's own state, which a scrub repairs.
            self.storage.roots.discard_all();
            self.storage.repairer.damage.request_scrub();
            let message = format!("the node has lost a chunk on the path to {}", first.subtree);
            return Err(ServerError::create_unavailable(message));
        }
        Ok(Some(chunks))
    }

    pub(super) fn scan_timeline(
        &self,
        state: &State,
        path: &BranchPath,
        entry: &EntryReference,
        queries: &[TimelineQuery],
    ) -> Result<Option<Vec<TimelineRecords>>> {
        check_limit("queries", queries.len(), MAX_QUERY_COUNT)?;
        let nodes = self.storage.get_nodes();
        let Some(path) = find_branch_with_entry(nodes, state, path, entry)? else {
            return Ok(None);
        };
        let log = state.get_log(&path)?;
        Ok(Some(log.index.answer_queries(nodes, &log.branch, entry.index, queries, PAGE_BYTES)?))
    }
}

/// Finds subtrees in the retained ones of some roots.
struct SubtreeProof<'a> {
    storage: &'a Storage,
    unread_keys: std::slice::Iter<'a, RootKey>,
    /// The distinct trees of the roots that have been read. The last match is first.
    trees: Vec<Tree>,
    hashes: HashSet<Option<ChunkHash>>,
    /// Whether a chunk of a retained root was absent or damaged.
    has_damage: bool,
}

impl<'a> SubtreeProof<'a> {
    fn new(storage: &'a Storage, keys: &'a [RootKey]) -> Self {
        let (trees, hashes) = Default::default();
        Self { storage, unread_keys: keys.iter(), trees, hashes, has_damage: false }
    }

    fn contains_subtree(&mut self, query: &PathQuery) -> bool {
        let result = self.find_subtree(query);
        self.has_damage |= result.as_ref().is_err_and(|error| is_damage(error.get_code()));
        result.unwrap_or(false)
    }

    fn find_subtree(&mut self, query: &PathQuery) -> Result<bool> {
        let (nodes, mut index) = (self.storage.unrepaired_history.get_nodes(), 0);
        loop {
            while let Some(tree) = self.trees.get(index) {
                if tree.contains_subtree(nodes, query)? {
                    self.trees.swap(0, index);
                    return Ok(true);
                }
                index += 1;
            }
            let Some(key) = self.unread_keys.next() else { return Ok(false) };
            self.storage.find_retained_root(key)?.iter().for_each(|root: &Branch| {
                root.visit_trees(&mut |tree| {
                    let tree = tree.get_canonical_layer();
                    self.trees.extend(self.hashes.insert(tree.root_hash()).then(|| tree.clone()));
                });
            });
        }
    }
}

fn create_key(state: &State, database: &str, id: RootId) -> Result<RootKey> {
    let path = BranchPath { database: database.to_owned(), branch: id.branch };
    let (database_id, oldest_version) = (state.get_database(database)?.id, id.oldest_version);
    Ok(RootKey { series: RootSeries { database_id, path, oldest_version }, entry: id.entry })
}

/// Returns `path` if its log has `entry`, or else another branch of its database that does.
pub(super) fn find_branch_with_entry(
    nodes: &NodeStore,
    state: &State,
    path: &BranchPath,
    entry: &EntryReference,
) -> Result<Option<BranchPath>> {
    let branches = &state.get_database(&path.database)?.branches;
    for (name, log) in branches.get_key_value(&path.branch).into_iter().chain(branches) {
        if log.branch.contains_entry(nodes, entry)? {
            return Ok(Some(BranchPath { database: path.database.clone(), branch: name.clone() }));
        }
    }
    Ok(None)
}

fn create_expiry(database: &str) -> ServerError {
    let message =
        format!("the remote no longer has the state of database {database:?} that the clone reads");
    ServerError::refuse(ErrorCode::RootExpired, message)
}
