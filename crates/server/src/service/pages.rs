//! The requests for a page of entries, of chunks or of migrations.
//!
//! A page has a few megabytes, so any number of clients may read at once. One entry or chunk can be
//! much longer. A page ends before it, and the request that starts with it waits for its turn.

use std::sync::Arc;
use std::time::Instant;

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, History};
use anabranch_protocol::{
    BranchPath, EntryBlock, LeaseId, MAX_HASH_COUNT, Migrations, PullRequest, Pulled,
};
use anabranch_store::{BulkPriority, ChunkHash, PackedChunks, StoreError};
use anabranch_table::SchemaVersion;
use anabranch_tree::Direction;
use bytes::Bytes;
use serde::Serialize;

use super::entry_cache::EntryCache;
use crate::admission::Admission;
use crate::chunk_access::ChunkAccess;
use crate::error::{Result, ServerError, check_limit};
use crate::pacing::PushPacer;
use crate::response::{encode_reply, encode_result};
use crate::state::{BranchLog, State};
use crate::storage::Storage;
use crate::task::run_blocking;

/// The uncompressed size at which a page of chunks ends. It also ends before a chunk of this size.
const CHUNK_PAGE_BYTES: usize = 4 << 20;
/// A request for fewer chunks takes less time than a sync.
const MIN_DOWNLOAD_CHUNK_COUNT: usize = 64;
/// A thread that serves connections compresses at most this many entries for a pull, and reads only
/// entries this close to the end of the log, which is in memory.
const MAX_INLINE_ENTRY_COUNT: u64 = 4;
const MAX_INLINE_DISTANCE: u64 = 1024;
/// The limit of a reply while the leader is busy. Each entry then has hundreds of commits. In a burst a store
/// lacks about 300, and omitting those would only add a request. See `journal/decisions/bursts-on-the-leader.md`.
const MAX_BUSY_COMMIT_COUNT: u64 = 1024;
/// The length of SQL text at which a page of migrations ends.
const MIGRATION_PAGE_BYTES: usize = 4 << 20;
/// Replaying one commit costs about as much as copying the chunks of this many rows.
const COPIED_ROWS_PER_COMMIT: u64 = 50;

pub(super) trait PageRequest: Send + Sync + 'static {
    type Page: Serialize;

    /// Returns whether the page is one of many, and yields to syncs.
    fn is_download(&self) -> bool {
        false
    }

    /// Returns `None` if the first item is long, or is not readable as it is.
    fn read_short_items(&self, reader: &PageReader) -> Result<Option<Self::Page>>;

    /// Returns at least the first item.
    fn read_any_items(&self, reader: &PageReader) -> Result<Self::Page>;
}

pub(crate) struct PageReader {
    storage: Arc<Storage>,
    admission: Arc<Admission>,
    entry_cache: EntryCache,
    pub pacer: Arc<PushPacer>,
    /// A pull of at most this many commits is always answered with entries.
    tree_difference_commit_count: u64,
}

impl PageReader {
    pub fn new(
        storage: Arc<Storage>,
        admission: Arc<Admission>,
        tree_difference_commit_count: u64,
    ) -> Self {
        let entry_cache = EntryCache::default();
        Self {
            storage,
            admission,
            entry_cache,
            pacer: Arc::default(),
            tree_difference_commit_count,
        }
    }

    pub(super) async fn reply_with_page(
        self: &Arc<Self>,
        request: impl PageRequest,
    ) -> Result<Bytes> {
        let download_permit = match request.is_download() {
            true => Some(self.admission.admit_download().await),
            false => None,
        };
        let read_short = move |reader: &Self| {
            let read = || request.read_short_items(reader).map(|it| it.map(|it| encode_reply(&it)));
            let page = match download_permit {
                Some(_permit) => BulkPriority::Low.run_thread(read),
                None => read(),
            };
            Ok((page?, request))
        };
        let (page, request) = run_blocking(self, read_short).await?;
        if let Some(page) = page {
            return Ok(page);
        }
        let permit = self.admission.admit_long_read().await;
        let read_any = move |reader: &Self| {
            let _permit = permit;
            encode_result(request.read_any_items(reader))
        };
        run_blocking(self, read_any).await
    }

    pub(super) async fn reply_with_migrations(
        &self,
        state: Arc<State>,
        path: BranchPath,
        after: SchemaVersion,
    ) -> Result<Bytes> {
        let permit = self.admission.admit_migration_read().await;
        let read = move |storage: &Storage| {
            let _permit = permit;
            encode_result(read_migration_page(&storage.history, &state, &path, after))
        };
        run_blocking(&self.storage, read).await
    }

    /// Returns whether [`Self::pull_entries`] is short enough for a thread that serves connections.
    pub(super) fn is_pull_cheap(&self, log: &BranchLog, pull: &PullRequest) -> bool {
        let (after, last) = (pull.after.index, get_last_index(&log.branch, pull));
        log.branch.get_tip().index.saturating_sub(after) <= MAX_INLINE_DISTANCE
            && (self.is_too_long(&log.branch, pull).unwrap_or(false)
                || self.entry_cache.is_mostly_cached(log, after + 1, last, MAX_INLINE_ENTRY_COUNT))
    }

    /// Returns the first page of the entries that `pull` asks for.
    pub(super) fn pull_entries(&self, log: &BranchLog, pull: &PullRequest) -> Result<Pulled> {
        let (after, last_index) = (pull.after.index, get_last_index(&log.branch, pull));
        let is_tree_difference_cheaper = pull.accepts_tree_difference
            && last_index == log.branch.get_tip().index
            && self.is_tree_difference_cheaper(&log.branch, after)?;
        let blocks = match is_tree_difference_cheaper || self.is_too_long(&log.branch, pull)? {
            true => Vec::new(),
            false => {
                self.entry_cache.read_page(self.storage.get_nodes(), log, after + 1, last_index)?
            }
        };
        Ok(Pulled { blocks, last_index, is_tree_difference_cheaper })
    }

    /// Returns whether the entries of `pull` are left to the one process that advances the caller's store.
    fn is_too_long(&self, branch: &Branch, pull: &PullRequest) -> Result<bool> {
        let Some(limit) = pull.max_entry_count else { return Ok(false) };
        let (nodes, after) = (self.storage.get_nodes(), pull.after.index);
        Ok(get_last_index(branch, pull).saturating_sub(after) > limit
            || (self.pacer.is_busy(Instant::now())
                && branch.count_commits_after(nodes, after)? > MAX_BUSY_COMMIT_COUNT))
    }

    fn is_tree_difference_cheaper(&self, branch: &Branch, after_index: u64) -> Result<bool> {
        let commit_count = branch.count_commits_after(self.storage.get_nodes(), after_index)?;
        if commit_count <= self.tree_difference_commit_count {
            return Ok(false);
        }
        let row_count = self.storage.history.get_head(branch)?.count_rows();
        Ok(commit_count > row_count / COPIED_ROWS_PER_COMMIT)
    }
}

/// Returns the index of the last entry that `pull` may receive.
pub(super) fn get_last_index(branch: &Branch, pull: &PullRequest) -> u64 {
    pull.max_version.map_or(branch.get_tip().index, |version| branch.get_version_end(version))
}

pub(super) struct EntryRequest {
    log: Arc<BranchLog>,
    first: u64,
    last: u64,
}

impl EntryRequest {
    pub fn new(state: &State, path: &BranchPath, first: u64, last: u64) -> Result<Self> {
        let log = Arc::clone(state.get_log(path)?);
        let tip_index = log.branch.get_tip().index;
        if !(1..=tip_index).contains(&first) {
            let message = format!("the remote's {path} has entries 1 to {tip_index}, not {first}");
            return Err(ServerError::refuse(ErrorCode::HistoryMismatch, message));
        }
        Ok(Self { log, first, last: last.min(tip_index) })
    }
}

impl PageRequest for EntryRequest {
    type Page = Vec<EntryBlock>;

    fn read_short_items(&self, reader: &PageReader) -> Result<Option<Self::Page>> {
        let nodes = reader.storage.get_nodes();
        let blocks = reader.entry_cache.read_page(nodes, &self.log, self.first, self.last)?;
        Ok(Some(blocks).filter(|blocks| !blocks.is_empty() || self.first > self.last))
    }

    fn read_any_items(&self, reader: &PageReader) -> Result<Self::Page> {
        let (nodes, indexes) = (reader.storage.get_nodes(), self.first..=self.first);
        let records = self.log.branch.read_encoded_entries(nodes, indexes, Direction::Forward)?;
        Ok(vec![EntryBlock::compress_records(&records.collect::<Result<Vec<_>, _>>()?)])
    }
}

pub(super) struct ChunkRequest {
    hashes: Vec<ChunkHash>,
    /// False if the request names a lease that this node does not have.
    has_lease: bool,
    access: ChunkAccess,
}

impl ChunkRequest {
    /// Renews `lease`, and keeps the prefix of `hashes` that `access` allows.
    pub async fn new(
        reader: &PageReader,
        access: ChunkAccess,
        hashes: Vec<ChunkHash>,
        lease: Option<LeaseId>,
    ) -> Result<Self> {
        check_limit("hashes", hashes.len(), MAX_HASH_COUNT)?;
        let has_lease = lease.is_none_or(|lease| reader.storage.leases.renew(lease));
        let request = Self { hashes, has_lease, access };
        match request.access.is_restricted() {
            true => tokio::task::spawn_blocking(|| request.restrict()).await?,
            false => Ok(request),
        }
    }

    fn restrict(mut self) -> Result<Self> {
        match (self.access.count_readable(&self.hashes)?, self.hashes.first()) {
            (0, Some(_)) if !self.has_lease => return Err(create_lost_lease_error()),
            (0, Some(hash)) => {
                let message = format!("the token's database has no chunk {hash}");
                return Err(ServerError::refuse(ErrorCode::Missing, message));
            }
            (count, _) => self.hashes.truncate(count),
        }
        Ok(self)
    }
}

impl PageRequest for ChunkRequest {
    type Page = PackedChunks;

    fn is_download(&self) -> bool {
        self.hashes.len() >= MIN_DOWNLOAD_CHUNK_COUNT
    }

    fn read_short_items(&self, reader: &PageReader) -> Result<Option<PackedChunks>> {
        let (disk, mut chunks, mut byte_count) = (reader.storage.get_disk(), Vec::new(), 0);
        while byte_count < CHUNK_PAGE_BYTES
            && let Some(hash) = self.hashes.get(chunks.len())
            && let Some(chunk) = disk.find_short_chunk(hash, CHUNK_PAGE_BYTES)
        {
            byte_count += chunk.bytes().len();
            chunks.push(chunk);
        }
        self.access.record_download(&chunks);
        Ok((!chunks.is_empty()).then(|| PackedChunks::pack(&chunks)))
    }

    fn read_any_items(&self, reader: &PageReader) -> Result<PackedChunks> {
        let storage = &reader.storage;
        storage.read_chunks_with_repair(&self.hashes, |error| {
            if matches!(error, StoreError::Missing(_)) && !self.has_lease {
                return Err(create_lost_lease_error());
            }
            // The client chose the hash, so its absence on all nodes does not show damage.
            match storage.repairer.repair_chunk(&storage.get_disk(), error) {
                Err(error) if error.get_code() == ErrorCode::Missing => {
                    Err(ServerError::refuse(ErrorCode::Missing, error.to_string()))
                }
                result => result,
            }
        })
    }
}

fn create_lost_lease_error() -> ServerError {
    let message = "the node that served the download has failed or restarted";
    ServerError::refuse(ErrorCode::Unavailable, message)
}

/// Returns the first published migrations above version `after`. Only the last page has the staged one.
fn read_migration_page(
    history: &History,
    state: &State,
    path: &BranchPath,
    after: SchemaVersion,
) -> Result<Migrations> {
    let branch = &state.get_log(path)?.branch;
    let mut numbers = after.0..branch.get_version().0;
    let (mut published, mut byte_count) = (Vec::new(), 0);
    while byte_count < MIGRATION_PAGE_BYTES
        && let Some(number) = numbers.next()
    {
        let file = history.get_migration(branch, SchemaVersion(number + 1))?;
        byte_count += file.name.len() + file.text.len();
        published.push(file);
    }
    let versions = published.iter().map(|file| file.version);
    let upgrade = state.find_active_upgrade(path).filter(|_| numbers.is_empty());
    Ok(Migrations {
        chain: branch.get_chain().to_vec(),
        first_live_version: branch.get_first_live_version(),
        irreproducible_versions: history.list_copied_versions(branch, versions)?,
        published,
        staged: upgrade.map(|upgrade| upgrade.migration.clone()),
    })
}
