//! The change feed.
//!
//! A watcher asks for one page at a time and its cursor is in each request, so a node keeps nothing
//! for it. All watchers share the work of dividing an entry's changes among its commits.

use std::sync::Arc;
use std::time::Duration;

use anabranch_base::{ErrorCode, Record};
use anabranch_history::{Entry, EntryChanges, EntryReference, RowDelta};
use anabranch_protocol::{
    BranchPath, Cursor, ExpectedHistory, FeedCommit, FeedCommitInfo, FeedPage, FeedRequest,
    FeedSelection, MAX_FEED_WAIT, Role, TokenHash,
};
use anabranch_table::{RowId, Schema, TableId};
use bytes::Bytes;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::time::{Instant, timeout_at};

use crate::admission::Admission;
use crate::authorization::authorize_token;
use crate::error::{Result, ServerError};
use crate::response::{encode_reply, encode_result};
use crate::state::{BranchLog, BranchLogId, State};
use crate::state_store::StateStore;
use crate::storage::Storage;
use crate::task::run_blocking;

/// The approximate size at which a page ends.
const PAGE_BYTES: usize = 256 << 10;
/// What an entry, a commit or a row adds to the size of a page, even if the page omits it.
const ITEM_BYTES: usize = 32;
/// The longest entry that a thread which serves connections divides.
const MAX_INLINE_ENTRY_BYTES: usize = 16 << 10;
/// Such a thread reads only entries this close to the end of the log, which is in memory.
const MAX_INLINE_ENTRY_COUNT: u64 = 64;
/// A longer entry waits for its turn as a long read.
const MAX_SHORT_ENTRY_BYTES: usize = 256 << 10;
const CACHE_BYTES: u64 = 128 << 20;
const ESTIMATED_ENTRY_COUNT: usize = 8192;
/// The memory of a divided entry, as a multiple of its encoded length.
const MEMORY_FACTOR: usize = 3;
/// A watcher at the end of the log gets a page at most once in this time for each waiting watcher, so
/// that many watchers of a busy branch get its commits in batches. See `journal/decisions/change-feed.md`.
const INTERVAL_PER_WATCHER: Duration = Duration::from_micros(100);
const MAX_INTERVAL: Duration = Duration::from_millis(30);
/// A timer is not more precise.
const MIN_INTERVAL: Duration = Duration::from_millis(1);
/// For this long after a read barrier, a node serves commits without another one.
const MAX_BARRIER_AGE: Duration = Duration::from_millis(250);

struct DividedEntry {
    reference: EntryReference,
    commits: Vec<FeedCommitInfo>,
    changes: EntryChanges,
    has_trees: bool,
    encoded_length: usize,
}

#[derive(Clone)]
struct EntryWeighter;

impl Weighter<(BranchLogId, u64), Arc<DividedEntry>> for EntryWeighter {
    /// Even the longest entry fits, because each of its pages would otherwise divide it again.
    fn weight(&self, _: &(BranchLogId, u64), entry: &Arc<DividedEntry>) -> u64 {
        ((entry.encoded_length * MEMORY_FACTOR + 512) as u64).min(CACHE_BYTES / 2)
    }
}

/// How much work an attempt to read a page may do. It ends before an entry that needs more.
#[derive(Clone, Copy, PartialEq)]
enum Effort {
    Inline,
    Short,
    Long,
}

pub(crate) struct FeedHandler {
    storage: Arc<Storage>,
    states: Arc<StateStore>,
    admission: Arc<Admission>,
    entries: Cache<(BranchLogId, u64), Arc<DividedEntry>, EntryWeighter>,
    /// Each pending request holds a reference.
    pending_requests: Arc<()>,
    /// The start of a read barrier that has succeeded, and the generation of its state.
    last_barrier: Mutex<Option<(Instant, u64)>>,
}

impl FeedHandler {
    pub fn new(storage: Arc<Storage>, states: Arc<StateStore>, admission: Arc<Admission>) -> Self {
        let options = quick_cache::OptionsBuilder::new()
            .shards(1)
            .estimated_items_capacity(ESTIMATED_ENTRY_COUNT)
            .weight_capacity(CACHE_BYTES)
            .build()
            .expect("the options are constant and valid");
        let entries =
            Cache::with_options(options, EntryWeighter, Default::default(), Default::default());
        let (pending_requests, last_barrier) = Default::default();
        Self { storage, states, admission, entries, pending_requests, last_barrier }
    }

    /// An applied state holds only committed commands, so a page with commits is right even if the node
    /// lags. It needs only a recent read barrier, which shows that the node still belongs to the cluster.
    /// Any other reply says that something does not exist, and needs a barrier of its own.
    pub(super) async fn reply_with_page(
        self: &Arc<Self>,
        token: TokenHash,
        path: BranchPath,
        request: FeedRequest,
    ) -> Result<Bytes> {
        let _pending = Arc::clone(&self.pending_requests);
        let deadline = Instant::now() + request.max_wait.min(MAX_FEED_WAIT);
        let interval = self.compute_interval(&self.states.get_applied(), &path, &request);
        if interval >= MIN_INTERVAL {
            tokio::time::sleep(interval).await;
        }
        let last_barrier = *self.last_barrier.lock();
        if let Some((time, generation)) = last_barrier
            && time.elapsed() < MAX_BARRIER_AGE
            && request.cursor.is_some()
            && let Ok(page) = self.wait_for_page(token, generation, &path, &request, deadline).await
            && !page.commits.is_empty()
        {
            return Ok(encode_reply(&page));
        }
        let time = Instant::now();
        let generation = self.states.read_current().await?.generation;
        *self.last_barrier.lock() = Some((time, generation));
        encode_result(self.wait_for_page(token, generation, &path, &request, deadline).await)
    }

    /// Reads applied states until one has a commit or an upgrade, or until `deadline`.
    async fn wait_for_page(
        self: &Arc<Self>,
        token: TokenHash,
        generation: u64,
        path: &BranchPath,
        request: &FeedRequest,
        deadline: Instant,
    ) -> Result<FeedPage> {
        let (mut request, mut applied) = (request.clone(), self.states.watch_applied());
        loop {
            let state = self.states.get_applied_of(generation)?;
            authorize_token(&state, token, Role::Read)?;
            let (database_id, entry) = (request.database_id, request.cursor.map(|it| it.entry));
            let nodes = self.storage.get_nodes();
            state.require_history(nodes, path, &ExpectedHistory { database_id, entry })?;
            let log = Arc::clone(state.get_log(path)?);
            let page = self.read_page(&log, &request).await?;
            let is_same_version = request.known_version == Some(page.version);
            if !page.commits.is_empty() || !page.is_at_end || !is_same_version {
                return Ok(page);
            }
            request.cursor = Some(page.cursor);
            let seen = (log.id, log.branch.get_tip());
            // A waiting request must not keep an old state in memory.
            drop((log, state));
            let has_changed = |state: &Arc<State>| {
                !state.get_log(path).is_ok_and(|log| (log.id, log.branch.get_tip()) == seen)
            };
            let wait = async { applied.wait_for(has_changed).await.is_ok() };
            if Instant::now() >= deadline || timeout_at(deadline, wait).await != Ok(true) {
                return Ok(page);
            }
        }
    }

    /// Returns how long `request` waits even if there is a commit. One that catches up does not wait.
    fn compute_interval(
        &self,
        state: &State,
        path: &BranchPath,
        request: &FeedRequest,
    ) -> Duration {
        if !state.get_log(path).is_ok_and(|log| is_near_end(log, request)) {
            return Duration::ZERO;
        }
        let interval = INTERVAL_PER_WATCHER * Arc::strong_count(&self.pending_requests) as u32;
        interval.min(MAX_INTERVAL).min(request.max_wait)
    }

    async fn read_page(
        self: &Arc<Self>,
        log: &Arc<BranchLog>,
        request: &FeedRequest,
    ) -> Result<FeedPage> {
        if is_near_end(log, request)
            && let Some(page) = self.try_read_page(log, request, Effort::Inline)?
        {
            return Ok(page);
        }
        for effort in [Effort::Short, Effort::Long] {
            let permit = match effort {
                Effort::Long => Some(self.admission.admit_long_read().await),
                _ => None,
            };
            let (log, request) = (Arc::clone(log), request.clone());
            let read = move |handler: &Self| {
                let _permit = permit;
                handler.try_read_page(&log, &request, effort)
            };
            if let Some(page) = run_blocking(self, read).await? {
                return Ok(page);
            }
        }
        Err(ServerError::refuse(ErrorCode::Internal, "the next log entry is not readable"))
    }

    /// Returns `None` if the first entry needs more than `effort`.
    fn try_read_page(
        &self,
        log: &BranchLog,
        request: &FeedRequest,
        effort: Effort,
    ) -> Result<Option<FeedPage>> {
        let (branch, history) = (&log.branch, &self.storage.history);
        let start = request.cursor.unwrap_or(branch.get_tip().into());
        let is_continuation = matches!(request.selection, FeedSelection::ChangesAfter(_));
        let starts_in_entry = is_continuation || start.remaining_count > 0;
        let first_index = start.entry.index + u64::from(!starts_in_entry);
        let version = branch.get_version_at(first_index);
        let schema = history.get_schema(branch, version)?;
        let table = request.table.as_ref().map(|name| self.find_table(log, &schema, name));
        let table = table.transpose()?;
        let mut page = FeedPage {
            version,
            schema: None,
            commits: Vec::new(),
            cursor: start,
            is_at_end: false,
        };
        let mut size = 0;
        'entries: for index in first_index..=branch.get_version_end(version) {
            let Some(entry) = self.load_entry(log, index, &schema, effort)? else {
                match index == first_index {
                    true => return Ok(None),
                    false => break,
                }
            };
            let commit_count = entry.commits.len();
            let mut offsets = 0..commit_count;
            if index == start.entry.index {
                let skipped = start.remaining_count as usize + usize::from(is_continuation);
                offsets.start =
                    commit_count.checked_sub(skipped).ok_or_else(create_cursor_error)?;
            }
            for offset in offsets {
                let info = &entry.commits[offset];
                page.cursor = info.cursor;
                size += ITEM_BYTES;
                let is_listed = match table {
                    Some(table) => table.is_some_and(|id| entry.changes.affects_table(offset, id)),
                    None => !info.is_part || entry.changes.affects_any_table(offset),
                };
                if is_listed {
                    let (table, selection) = (table.flatten(), &request.selection);
                    page.commits
                        .push(self.read_commit(&entry, offset, table, selection, &mut size)?);
                }
                if is_continuation || size >= PAGE_BYTES {
                    break 'entries;
                }
            }
            page.cursor = entry.reference.into();
            size += ITEM_BYTES;
            if is_continuation || size >= PAGE_BYTES {
                break;
            }
        }
        page.is_at_end = page.cursor == branch.get_tip().into();
        let needs_schema = request.selection != FeedSelection::CommitsWithoutChanges;
        page.schema = (needs_schema && request.known_version != Some(version)).then_some(schema);
        Ok(Some(page))
    }

    /// Returns the table that has `name` in `schema`, or else the one that has it now. An older
    /// version may lack both, but the newest must have the table, or its watcher would wait forever.
    fn find_table(&self, log: &BranchLog, schema: &Schema, name: &str) -> Result<Option<TableId>> {
        let newest = self.storage.history.get_schema(&log.branch, log.branch.get_version())?;
        match schema.find_table(name).or(newest.find_table(name)) {
            Some(table) if table.is_local => {
                let message = format!("{name} is a local table, so no commit changes it");
                Err(ServerError::refuse(ErrorCode::Usage, message))
            }
            None if schema.version == newest.version => {
                let version = schema.version;
                let message =
                    format!("the remote has no table {name:.200?} at schema version {version}");
                Err(ServerError::refuse(ErrorCode::NotFound, message))
            }
            table => Ok(table.map(|table| table.id)),
        }
    }

    /// Returns `None` if the entry needs more than `effort`.
    fn load_entry(
        &self,
        log: &BranchLog,
        index: u64,
        schema: &Arc<Schema>,
        effort: Effort,
    ) -> Result<Option<Arc<DividedEntry>>> {
        if index == 0 {
            return Err(create_cursor_error());
        }
        let is_too_slow = |has_trees| has_trees && effort == Effort::Inline;
        if let Some(entry) = self.entries.get(&(log.id, index)) {
            return Ok(Some(entry).filter(|entry| !is_too_slow(entry.has_trees)));
        }
        let max_length = match effort {
            Effort::Inline => MAX_INLINE_ENTRY_BYTES,
            Effort::Short => MAX_SHORT_ENTRY_BYTES,
            Effort::Long => usize::MAX,
        };
        let nodes = self.storage.get_nodes();
        let record = log.branch.read_short_entries(nodes, index..=index, max_length)?.next();
        let Some(record) = record.transpose()? else { return Ok(None) };
        let entry = Entry::from_record(&record)?;
        let has_trees = !entry.list_trees().is_empty();
        if is_too_slow(has_trees) {
            return Ok(None);
        }
        let reference = entry.compute_reference();
        let divided = Arc::new(DividedEntry {
            reference,
            commits: describe_commits(&entry, reference),
            changes: EntryChanges::compute(nodes, &entry, Arc::clone(schema))?,
            has_trees,
            encoded_length: record.len(),
        });
        self.entries.insert((log.id, index), Arc::clone(&divided));
        Ok(Some(divided))
    }

    /// Returns the commit at `offset` with as many changes as fit, and adds them to `size`.
    fn read_commit(
        &self,
        entry: &DividedEntry,
        offset: usize,
        table: Option<TableId>,
        selection: &FeedSelection,
        size: &mut usize,
    ) -> Result<FeedCommit> {
        let info = entry.commits[offset].clone();
        *size += size_of::<FeedCommitInfo>() + info.author.len() + info.message.len();
        let mut commit = FeedCommit { info, changes: Vec::new(), continuation: None };
        let after = match selection {
            FeedSelection::CommitsWithoutChanges => return Ok(commit),
            FeedSelection::Commits => None,
            FeedSelection::ChangesAfter(row) => Some(row),
        };
        let mut changes =
            entry.changes.list_changes(self.storage.get_nodes(), offset, table, after);
        while let Some((row, delta)) = changes.next().transpose()? {
            *size += estimate_size(&row, delta.as_ref());
            commit.continuation = (*size >= PAGE_BYTES).then(|| row.clone());
            commit.changes.extend(delta.map(|delta| (row, delta)));
            if commit.continuation.is_some() {
                commit.continuation.take_if(|_| changes.next().is_none());
                break;
            }
        }
        Ok(commit)
    }
}

fn is_near_end(log: &BranchLog, request: &FeedRequest) -> bool {
    let tip = log.branch.get_tip();
    let entry = request.cursor.map_or(tip, |cursor| cursor.entry);
    tip.index.saturating_sub(entry.index) <= MAX_INLINE_ENTRY_COUNT
}

fn describe_commits(entry: &Entry, reference: EntryReference) -> Vec<FeedCommitInfo> {
    let remaining_counts = (0..entry.commits.len() as u32).rev();
    (entry.commits.iter().map(|accepted| &accepted.commit).zip(remaining_counts))
        .map(|(commit, remaining_count)| FeedCommitInfo {
            cursor: Cursor { entry: reference, remaining_count },
            id: commit.id(),
            author: commit.author.clone(),
            time: commit.time,
            message: commit.message.clone(),
            schema_version: commit.schema_version,
            is_part: !commit.is_visible(),
        })
        .collect()
}

fn estimate_size(row: &RowId, delta: Option<&RowDelta>) -> usize {
    let delta_size = match delta {
        None => 0,
        Some(RowDelta::Insert(row) | RowDelta::Delete(row)) => row.len(),
        Some(RowDelta::Update(cells)) => {
            cells.iter().map(|cell| cell.before.estimate_size() + cell.after.estimate_size()).sum()
        }
    };
    ITEM_BYTES + row.key.len() + delta_size
}

fn create_cursor_error() -> ServerError {
    ServerError::refuse(ErrorCode::Usage, "the cursor names a commit that its log entry lacks")
}
