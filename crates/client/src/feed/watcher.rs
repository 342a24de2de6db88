//! Reads the feed one page at a time.

use std::collections::VecDeque;
use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_base::ErrorCode;
use anabranch_history::RowDelta;
use anabranch_protocol::{
    Cursor, DatabaseId, FeedCommit, FeedCommitInfo, FeedPage, FeedRequest, FeedSelection,
    RemoteClient,
};
use anabranch_table::{RowId, Schema, SchemaVersion};

use super::cursor::{WatchCursor, encode_suffix};
use super::overlap::{Overlap, Replacements, find_overlap, shorten_id};
use crate::connections::ConnectionCache;
use crate::remote::open_client;
use crate::storage::CloneStorage;
use crate::{Error, Result, RowDifference};

/// Where a [`Watcher`] starts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum WatchStart {
    /// With the commits that the clone lacks, so that nothing lies between its rows and the feed.
    #[default]
    Clone,
    /// After the commits that the remote has acknowledged so far.
    Now,
    /// After this position. [`WatchCursor::default`] precedes the first commit.
    After(WatchCursor),
}

impl FromStr for WatchStart {
    type Err = Error;

    /// Accepts `now`, `start` and a cursor.
    fn from_str(text: &str) -> Result<Self> {
        Ok(match text {
            "now" => Self::Now,
            "start" => Self::After(WatchCursor::default()),
            cursor => Self::After(cursor.parse()?),
        })
    }
}

/// The settings of [`crate::Repository::watch`].
#[derive(Clone, Debug, Default)]
pub struct WatchOptions<'a> {
    /// The remote, or else the default one.
    pub remote: Option<&'a str>,
    /// If set, only the commits that write or change this table are listed, with its changes.
    pub table: Option<&'a str>,
    /// The first commit.
    pub start: WatchStart,
}

/// The branch and the table that are watched.
pub(super) struct FeedSource {
    client: Arc<RemoteClient>,
    branch_name: String,
    database_id: Option<DatabaseId>,
    table: Option<String>,
}

impl FeedSource {
    pub(super) fn get_table_name(&self) -> Option<&str> {
        self.table.as_deref()
    }

    pub(super) fn read_page(&self, request: FeedRequest) -> Result<FeedPage> {
        let request =
            FeedRequest { database_id: self.database_id, table: self.table.clone(), ..request };
        self.client.read_feed(&self.branch_name, request).map_err(|error| match error.get_code() {
            ErrorCode::HistoryMismatch => Error::refuse_with_hint(
                ErrorCode::HistoryMismatch,
                format!("the cursor belongs to another history: {error}"),
                "read the rows again from a new clone, and watch that clone without --since",
            ),
            _ => error.into(),
        })
    }
}

/// Returns each commit of a remote branch once, in the order of the remote's log.
///
/// After an error it continues from the same position. It holds no lock and no data of the clone.
pub struct Watcher {
    source: Arc<FeedSource>,
    /// The position after the last commit that was returned or skipped.
    cursor: WatchCursor,
    /// The commits that were received and not yet returned, and the position after their page. The first
    /// is none that the feed omits.
    pending: VecDeque<FeedCommit>,
    page_cursor: Cursor,
    schema: Arc<Schema>,
    /// The part of the overlap that follows `cursor`.
    overlap: Overlap,
}

/// A commit that the remote has acknowledged.
pub struct WatchedCommit {
    /// The commit, and its position in the remote's log.
    pub info: FeedCommitInfo,
    /// The cursor that continues after it.
    pub cursor: WatchCursor,
    /// The remote's version when it accepted the commit. The changes are of this version.
    pub remote_schema_version: SchemaVersion,
    /// The rows that the commit changed on the remote.
    pub changes: Changes,
}

/// Yields the changes of one commit in order of table and key, and downloads those of a large commit
/// as it reaches them. After an error it continues from the same row.
#[derive(Clone)]
pub struct Changes {
    source: Arc<FeedSource>,
    schema: Arc<Schema>,
    cursor: Cursor,
    received: std::vec::IntoIter<(RowId, RowDelta)>,
    continuation: Option<RowId>,
    /// For the rows after `continuation`.
    replacements: Replacements,
}

/// Implements [`crate::Repository::watch`].
pub(crate) fn start_watcher(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    options: WatchOptions,
) -> Result<Watcher> {
    let workspace = storage.load_workspace()?;
    let remote = connections.get_remote_branch(&workspace, options.remote)?;
    let cursor = match &options.start {
        WatchStart::Clone => Some(workspace.state.branch.published.into()),
        WatchStart::Now => None,
        WatchStart::After(cursor) => Some(cursor.position),
    };
    let source = Arc::new(FeedSource {
        // A client of its own, without the leader's address, spreads watchers over the nodes.
        client: open_client(remote.client.get_url().clone(), storage.get_options(), None)?,
        branch_name: remote.upstream.branch,
        database_id: remote.database_id,
        table: options.table.map(str::to_owned),
    });
    let page = source.read_page(FeedRequest { cursor, ..FeedRequest::default() })?;
    let cursor = cursor.unwrap_or(page.cursor);
    let overlap = match options.start {
        WatchStart::Clone => find_overlap(&workspace, &source)?,
        WatchStart::Now => Overlap::default(),
        WatchStart::After(cursor) => cursor.decode_overlap()?,
    };
    let mut watcher = Watcher {
        source,
        cursor: WatchCursor { position: cursor, suffix: encode_suffix(&overlap) },
        pending: VecDeque::new(),
        page_cursor: cursor,
        schema: Arc::default(),
        overlap,
    };
    watcher.add_page(page);
    Ok(watcher)
}

impl Watcher {
    /// Returns the next commit, or `None` if the remote has acknowledged none within `timeout`.
    pub fn wait_for_commit(&mut self, timeout: Duration) -> Result<Option<WatchedCommit>> {
        self.receive_commits(timeout).map(|_| self.take_commit())
    }

    /// The first half of [`Self::wait_for_commit`]. Returns whether [`Self::take_commit`] has a commit.
    pub fn receive_commits(&mut self, timeout: Duration) -> Result<bool> {
        let (start_time, mut is_at_end) = (Instant::now(), false);
        while self.pending.is_empty() {
            self.cursor.position = self.page_cursor;
            let max_wait = timeout.saturating_sub(start_time.elapsed());
            if is_at_end && max_wait.is_zero() {
                return Ok(false);
            }
            let page = self.source.read_page(FeedRequest {
                cursor: Some(self.page_cursor),
                known_version: Some(self.schema.version),
                max_wait,
                ..FeedRequest::default()
            })?;
            is_at_end = page.is_at_end && page.commits.is_empty();
            self.add_page(page);
        }
        Ok(true)
    }

    /// Returns the next commit if it has been received. It makes no request.
    pub fn take_commit(&mut self) -> Option<WatchedCommit> {
        let commit = self.pending.pop_front()?;
        let info = commit.info.clone();
        self.cursor.position = info.cursor;
        let replacements = self.overlap.replacements.remove(&shorten_id(info.id));
        if self.skip_known_commits() || replacements.is_some() {
            self.cursor.suffix = encode_suffix(&self.overlap);
        }
        let mut replacements = replacements.unwrap_or_default();
        // The cursor can be that of a watcher of all tables.
        if let Some(name) = self.source.get_table_name() {
            let table = self.schema.find_table(name).map(|table| table.id);
            replacements.retain(|row, _| Some(row.table) == table);
        }
        let changes = Changes::new(&self.source, &self.schema, commit, replacements);
        let (cursor, remote_schema_version) = (self.get_cursor(), self.schema.version);
        Some(WatchedCommit { info, cursor, remote_schema_version, changes })
    }

    /// Returns the position from which another watcher would return the same commits as this one.
    /// With a table, it also moves past the commits that are not listed.
    pub fn get_cursor(&self) -> WatchCursor {
        self.cursor.clone()
    }

    /// Returns whether [`Self::wait_for_commit`] will return a commit without a request.
    pub fn has_received_commit(&self) -> bool {
        !self.pending.is_empty()
    }

    /// Moves past the next commits that the feed omits, and returns whether there were any.
    fn skip_known_commits(&mut self) -> bool {
        let count = self.pending.len();
        while let Some(commit) = self
            .pending
            .pop_front_if(|it| self.overlap.known_commits.remove(&shorten_id(it.info.id)))
        {
            self.cursor.position = commit.info.cursor;
        }
        self.pending.len() < count
    }

    fn add_page(&mut self, page: FeedPage) {
        self.pending.extend(page.commits);
        if self.skip_known_commits() {
            self.cursor.suffix = encode_suffix(&self.overlap);
        }
        self.page_cursor = page.cursor;
        if let Some(schema) = page.schema {
            self.schema = schema;
        }
    }
}

impl Changes {
    pub(super) fn new(
        source: &Arc<FeedSource>,
        schema: &Arc<Schema>,
        commit: FeedCommit,
        replacements: Replacements,
    ) -> Self {
        let mut changes = Self {
            source: Arc::clone(source),
            schema: Arc::clone(schema),
            cursor: commit.info.cursor,
            received: Vec::new().into_iter(),
            continuation: None,
            replacements,
        };
        changes.receive_page(commit);
        changes
    }

    fn receive_page(&mut self, FeedCommit { mut changes, continuation, .. }: FeedCommit) {
        if !self.replacements.is_empty() {
            let mut rows = Replacements::from_iter(changes.drain(..).map(|it| (it.0, Some(it.1))));
            let is_in_page = |row: &RowId| continuation.as_ref().is_none_or(|last| row <= last);
            rows.extend(self.replacements.extract_if(.., |row, _| is_in_page(row)));
            changes.extend(rows.into_iter().filter_map(|(row, delta)| Some((row, delta?))));
        }
        (self.received, self.continuation) = (changes.into_iter(), continuation);
    }

    /// Returns whether all remaining changes have been downloaded.
    pub fn is_received(&self) -> bool {
        self.continuation.is_none()
    }

    fn read_next(&mut self) -> Result<Option<RowDifference>> {
        let Some((row, delta)) = self.read_delta()? else { return Ok(None) };
        let table = self.schema.require_table(row.table)?;
        RowDifference::new(self.schema.version, table, &row.key, delta).map(Some)
    }

    pub(super) fn read_delta(&mut self) -> Result<Option<(RowId, RowDelta)>> {
        loop {
            if let Some(change) = self.received.next() {
                return Ok(Some(change));
            }
            let Some(row) = self.continuation.clone() else { return Ok(None) };
            let mut page = self.source.read_page(FeedRequest {
                cursor: Some(self.cursor),
                selection: FeedSelection::ChangesAfter(row),
                known_version: Some(self.schema.version),
                ..FeedRequest::default()
            })?;
            // A migration can give the table's name to another table in the meantime.
            let commit = page.commits.pop().ok_or_else(|| {
                Error::refuse(ErrorCode::SchemaVersion, "the watched table has been replaced")
            })?;
            self.receive_page(commit);
        }
    }
}

impl Iterator for Changes {
    type Item = Result<RowDifference>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_next().transpose()
    }
}
