//! Brings the mirrors of one remote branch up to date.
//!
//! A pull has three steps, so that the caller can send the request together with a push and holds
//! nothing meanwhile: [`Mirrors::prepare_pull`], the round trip, and [`Mirrors::complete_pull`].
//!
//! Other processes move a mirror meanwhile, perhaps along another history. A pull therefore returns
//! only a mirror whose last entry its own remote has confirmed by ID.

use std::cmp::Reverse;
use std::time::Duration;

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, EntryReference, HistoryError};
use anabranch_protocol::{PullRequest, SyncReply, SyncRequest};
use anabranch_store::Lock;
use anabranch_table::SchemaVersion;
use anabranch_tree::DeltaScope;

use crate::catalog::list_all_hashes;
use crate::lock::{MIN_WRITER_TIMEOUT, WaitOptions};
use crate::writer::MirrorWriter;
use crate::{
    Catalog, Downloader, MAX_GAP_COMMIT_COUNT, Mirror, MirrorError, MirrorStore, MissingHistory,
    RemoteLog, Result, RunCache, VersionRange, extension,
};

/// The time that a writer gets for each entry and each upgrade, before it is taken as paused.
const ENTRY_TIMEOUT: Duration = Duration::from_millis(1);
const UPGRADE_TIMEOUT: Duration = Duration::from_secs(10);

/// More entries than this are downloaded only by the mirror's writer, and so once for a store.
const MAX_REPLY_ENTRY_COUNT: u64 = 4096;
/// The same limit while another pull advances the mirror. Applying this few entries is as fast as
/// waiting for that process.
const MAX_CONTENDED_REPLY_ENTRY_COUNT: u64 = 3;

/// Reads and advances the mirrors of one remote branch.
pub struct Mirrors {
    catalog: Catalog,
    remote: RemoteLog,
    /// Whether the caller is the fetch daemon.
    pub(crate) is_daemon: bool,
}

/// A pull whose request is ready to be sent.
pub struct PreparedPull {
    /// The request for the entries that the store lacks.
    pub request: PullRequest,
    /// Its chunks may be collected during the round trip, so they are not read.
    start: Mirror,
    pub(crate) range: VersionRange,
    /// Whether a fetch daemon followed the mirror before the request.
    pub(crate) has_daemon: bool,
    /// Present if the request has no limit.
    _reply_permit: Option<Lock>,
}

impl Mirrors {
    /// Opens the mirrors of `remote`. It asks for the database's ID if that is not known.
    pub fn open(store: &MirrorStore, mut remote: RemoteLog) -> Result<Self> {
        let database_id = match remote.database_id {
            Some(id) => id,
            None => *remote.database_id.insert(remote.client.get_database_status()?.id),
        };
        let catalog =
            Catalog::new(store, remote.client.get_url(), database_id, &remote.branch_name);
        Ok(Self { catalog, remote, is_daemon: false })
    }

    /// Returns the stored mirrors.
    pub fn get_catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// Returns the log that the mirrors copy.
    pub fn get_remote_log(&self) -> &RemoteLog {
        &self.remote
    }

    pub(crate) fn get_store(&self) -> &MirrorStore {
        &self.catalog.store
    }

    pub(crate) fn get_downloader(&self) -> Downloader<'_> {
        Downloader { store: self.get_store(), remote: &self.remote }
    }

    /// Starts a pull of `range`. Returns `None` if the store has no mirror to replay from, so that
    /// only [`Mirrors::fetch_mirror`] helps.
    pub fn prepare_pull(&self, range: VersionRange) -> Result<Option<PreparedPull>> {
        Ok(self.find_recent_start(range)?.map(|start| self.prepare_pull_from(start, range)))
    }

    /// Like [`Catalog::find_start`], after composing a mirror of several versions from the store's others.
    fn find_recent_start(&self, range: VersionRange) -> Result<Option<Mirror>> {
        // If that fails, the pull replays the entries, and reports what is wrong with them.
        self.catalog.compose_mirror(range).ok();
        self.catalog.find_start(range)
    }

    fn prepare_pull_from(&self, start: Mirror, range: VersionRange) -> PreparedPull {
        let (has_daemon, lock) = (self.has_daemon(range), self.catalog.get_lock(range));
        let reply_permit =
            (has_daemon && !self.is_daemon).then(|| lock.try_acquire_reply_permit()).flatten();
        let max_entry_count = match has_daemon {
            _ if self.is_daemon => MAX_REPLY_ENTRY_COUNT,
            true => extension::MAX_ENTRY_COUNT,
            false if lock.has_writer(&start) => MAX_CONTENDED_REPLY_ENTRY_COUNT,
            false => MAX_REPLY_ENTRY_COUNT,
        };
        let request = PullRequest {
            after: start.branch.get_tip(),
            max_version: Some(range.newest),
            max_entry_count: reply_permit.is_none().then_some(max_entry_count),
            accepts_tree_difference: range.oldest == range.newest,
            should_wait: false,
            build: None,
        };
        PreparedPull { request, start, range, has_daemon, _reply_permit: reply_permit }
    }

    fn has_daemon(&self, range: VersionRange) -> bool {
        self.is_daemon
            || self.get_store().tail_policy.assumes_daemon
            // A mirror of several versions shares the tail of its newest.
            || self.catalog.get_lock(VersionRange::from_version(range.newest)).has_daemon()
    }

    /// Returns a mirror with the entries that `reply` has or announces. It applies them unless
    /// another process does.
    pub fn complete_pull(&self, pull: PreparedPull, reply: &SyncReply) -> Result<Mirror> {
        let read_mirror = || self.catalog.find_start(pull.range);
        match self.advance_mirror(&pull, reply, read_mirror)? {
            Some(mirror) => Ok(mirror),
            None => Ok(self.fetch_mirror(pull.range)?.0),
        }
    }

    /// Returns a mirror of `range` with everything that was acknowledged before the call.
    pub fn fetch_mirror(&self, range: VersionRange) -> Result<(Mirror, SyncReply)> {
        if let Some(source) = &self.get_store().lazy_source {
            return self.fetch_root(source, range);
        }
        let mut stored = self.find_recent_start(range)?;
        let is_from_sibling = stored.is_none();
        if is_from_sibling {
            stored = self.catalog.find_sibling_start(range)?;
        }
        let mut removed = Vec::new();
        loop {
            let is_downloaded = stored.is_none();
            let download = |range| self.download_successor(range, removed.clone());
            let start = match stored.take() {
                Some(mirror) => mirror,
                None => match download(VersionRange::from_version(range.oldest)) {
                    // The oldest version is retired, and the remote serves the live ones instead.
                    Err(error) if error.get_code() == ErrorCode::SchemaVersion => download(range)?,
                    mirror => mirror?,
                },
            };
            let pull = self.prepare_pull_from(start, range);
            let reply = match self.request_entries(pull.request.clone()) {
                // The mirror has entries that the remote lost. The caller checks its own entry.
                Err(error) if error.get_code() == ErrorCode::HistoryMismatch && !is_downloaded => {
                    if !is_from_sibling {
                        removed = self.catalog.list_sibling_branches()?;
                        self.catalog.remove_all()?;
                    }
                    continue;
                }
                reply => reply?,
            };
            if is_from_sibling && !is_downloaded {
                self.catalog.advance_reference(&pull.start)?;
            }
            // The caller's guard has kept the start, even if its reference is gone.
            let read_mirror = || {
                let is_later = |it: &Mirror| it.get_last_index() > pull.start.get_last_index();
                let later = self.catalog.find_start(range)?.filter(is_later);
                Ok(later.or_else(|| Some(pull.start.clone())))
            };
            if let Some(mirror) = self.advance_mirror(&pull, &reply, read_mirror)? {
                return Ok((mirror, reply));
            }
        }
    }

    /// Like [`Mirrors::fetch_mirror`] for `version` alone. It replays from an older version only if
    /// the store has the results of the migrations in between, because copying is cheaper.
    pub fn fetch_version(&self, version: SchemaVersion) -> Result<Mirror> {
        let range = VersionRange::from_version(version);
        if let Some(source) = &self.get_store().lazy_source {
            return Ok(self.fetch_root(source, range)?.0);
        }
        let Some(start) = self.catalog.find_start(range)? else {
            return self.download_mirror(range);
        };
        let start_version = start.branch.get_version();
        if start_version < version {
            let chain = self.remote.client.get_migrations(&self.remote.branch_name, version)?.chain;
            for info in chain.iter().take(version.0 as usize).skip(start_version.0 as usize) {
                if !RunCache::contains(self.get_store(), &info.chain_hash)? {
                    return self.download_mirror(range);
                }
            }
        }
        Ok(self.fetch_mirror(range)?.0)
    }

    pub(crate) fn request_entries(&self, pull: PullRequest) -> Result<SyncReply> {
        let store = self.get_store();
        let request = SyncRequest { pull: Some(pull), ..SyncRequest::default() };
        Ok(self.remote.send_request(store, request, &*store.chunks)?.reply)
    }

    /// Copies the trees of the live versions in `range`, or of the remote's newest if that is older.
    pub(crate) fn download_mirror(&self, range: VersionRange) -> Result<Mirror> {
        self.download_successor(range, Vec::new())
    }

    /// Like [`Mirrors::download_mirror`], after the mirrors `removed` have left the catalog.
    ///
    /// A pull gives its clone the mirror's log, from which `push --recover` delivers lost commits. The
    /// download therefore continues the log of an earlier mirror that reaches back furthest.
    fn download_successor(&self, range: VersionRange, removed: Vec<Branch>) -> Result<Mirror> {
        let (branch, nodes) = (self.download_branch(range)?, self.get_store().history.get_nodes());
        let mut earlier_branches = [removed, self.catalog.list_sibling_branches()?].concat();
        earlier_branches.sort_by_cached_key(|it| {
            (it.find_first_held_index(nodes).unwrap_or(u64::MAX), Reverse(it.get_tip().index))
        });
        for earlier in &earlier_branches {
            match self.get_downloader().continue_log(&branch, earlier, MAX_GAP_COMMIT_COUNT) {
                Ok(Some(continued)) => return self.catalog.publish_branch(&continued),
                // A damaged mirror is left to the repair.
                Err(error)
                    if !matches!(error.get_code(), ErrorCode::Corrupt | ErrorCode::Missing) =>
                {
                    return Err(error);
                }
                _ => {}
            }
        }
        self.catalog.publish_branch(&branch)
    }

    /// Publishes the mirror `branch` with the older history of `pinned`, a state that a clone has kept.
    /// Returns `None` if more than `max_gap` commits lie between them, or if that history is damaged.
    pub fn continue_pinned_log(
        &self,
        branch: &Branch,
        pinned: &Branch,
        max_gap: u64,
    ) -> Result<Option<Mirror>> {
        let downloader = self.get_downloader();
        let result = downloader.continue_log(branch, pinned, max_gap).and_then(|continued| {
            let Some(continued) = continued else { return Ok(None) };
            // A repair removes the mirrors in order to remove their damage, which must not return.
            let roots = pinned.list_log_trees().flat_map(|tree| tree.list_references());
            downloader
                .download_chunks(&Vec::from_iter(roots), &list_all_hashes(self.get_store())?)?;
            self.catalog.publish_branch(&continued).map(Some)
        });
        match result {
            Err(error) if matches!(error.get_code(), ErrorCode::Corrupt | ErrorCode::Missing) => {
                Ok(None)
            }
            result => result,
        }
    }

    /// Like [`Mirrors::download_mirror`], with only the end of the log and without a reference.
    pub(crate) fn download_branch(&self, range: VersionRange) -> Result<Branch> {
        let mut complete_roots = RunCache::list_roots(self.get_store())?;
        complete_roots.extend(list_all_hashes(self.get_store())?);
        self.get_downloader().download_branch(range, &complete_roots)
    }

    /// Continues the result of `read_mirror` as its writer, or waits until another process has.
    /// Returns `None` if the mirror was removed, or had entries that the remote lacks.
    fn advance_mirror(
        &self,
        pull: &PreparedPull,
        reply: &SyncReply,
        read_mirror: impl Fn() -> Result<Option<Mirror>>,
    ) -> Result<Option<Mirror>> {
        let (start, range, start_index) = (&pull.start, pull.range, pull.start.get_last_index());
        let pulled = reply.pulled.as_ref().ok_or(MirrorError::UnansweredPull(start_index))?;
        let last_version = range.newest.0.min(reply.chain.len() as u32);
        let upgrade_count = last_version.saturating_sub(start.branch.get_version().0);
        let entry_count = pulled.last_index.saturating_sub(start_index);
        let options = WaitOptions {
            last_index: pulled.last_index,
            timeout: MIN_WRITER_TIMEOUT
                + ENTRY_TIMEOUT * u32::try_from(entry_count).unwrap_or(u32::MAX)
                + UPGRADE_TIMEOUT * upgrade_count,
        };
        let acquired = self.catalog.get_lock(range).acquire(start, &options, read_mirror)?;
        let Some((mut mirror, lock)) = acquired else { return Ok(None) };
        let irreproducible_versions = &reply.irreproducible_versions;
        if mirror.get_last_index() < pulled.last_index {
            let tip = mirror.branch.get_tip();
            let has_daemon = pull.has_daemon;
            let writer =
                MirrorWriter { mirrors: self, range, irreproducible_versions, lock, has_daemon };
            mirror = match writer.apply_pull(mirror, pulled) {
                Err(error) if error.get_code() != ErrorCode::Unavailable => {
                    // The entries of the reply cannot continue another history.
                    return match self.is_entry_confirmed(tip, pull, reply) {
                        Ok(false) => self.catalog.remove_all().map(|()| None),
                        _ => Err(error),
                    };
                }
                result => result?,
            };
        }
        if !self.is_entry_confirmed(mirror.branch.get_tip(), pull, reply)? {
            return self.catalog.remove_all().map(|()| None);
        }
        if !pull.has_daemon {
            self.get_store().request_compaction(&mirror.branch);
        }
        self.release_unused_versions(mirror, range, irreproducible_versions).map(Some)
    }

    /// Returns whether the remote's log has `entry`. It asks unless `reply` shows that.
    fn is_entry_confirmed(
        &self,
        entry: EntryReference,
        pull: &PreparedPull,
        reply: &SyncReply,
    ) -> Result<bool> {
        if entry == reply.tip || entry == pull.request.after {
            return Ok(true);
        }
        let request = SyncRequest { required_entry: Some(entry), ..SyncRequest::default() };
        match self.remote.send_request(self.get_store(), request, &*self.get_store().chunks) {
            Err(error) if error.get_code() == ErrorCode::HistoryMismatch => Ok(false),
            result => Ok(result.map(|_| true)?),
        }
    }

    /// Returns `mirror` without the versions below `range` and the runs of `irreproducible` ones.
    fn release_unused_versions(
        &self,
        mirror: Mirror,
        range: VersionRange,
        irreproducible: &[SchemaVersion],
    ) -> Result<Mirror> {
        let oldest = range.oldest.min(mirror.branch.get_version());
        if mirror.branch.get_oldest_held_version() >= oldest
            && irreproducible.iter().all(|&version| mirror.branch.get_run(version).is_none())
        {
            return Ok(mirror);
        }
        let mut branch = mirror.branch;
        branch.release_versions_below(oldest);
        irreproducible.iter().for_each(|&version| branch.replace_run(version, None));
        self.catalog.publish_branch(&branch)
    }

    /// Returns the remote's state at `entry`, when its newest version was `version`, with the older
    /// versions and entries that `missing` lists. The network is used only for what the store lacks.
    pub fn load_state(
        &self,
        entry: EntryReference,
        version: SchemaVersion,
        missing: MissingHistory,
    ) -> Result<Mirror> {
        let oldest = missing.oldest_version.unwrap_or(version).min(version);
        let range = VersionRange { oldest, newest: version };
        if let Some(source) = &self.get_store().lazy_source {
            return self.fetch_root_at(source, entry, range);
        }
        if let Some(stored) = self.catalog.read_mirror(range)?
            && stored.get_last_index() >= entry.index
        {
            match self.rewind_mirror(&stored, entry, missing) {
                // The stored mirror can be from before a restore of the remote.
                Err(
                    MirrorError::LostEntry(_)
                    | MirrorError::History(HistoryError::BrokenLog { .. }),
                ) => {}
                result => return result,
            }
        }
        self.rewind_mirror(&self.fetch_mirror(range)?.0, entry, missing)
    }

    fn rewind_mirror(
        &self,
        mirror: &Mirror,
        entry: EntryReference,
        missing: MissingHistory,
    ) -> Result<Mirror> {
        let (history, downloader) = (&self.get_store().history, self.get_downloader());
        let first_index = missing.first_index.unwrap_or(u64::MAX).min(entry.index + 1);
        let extended =
            downloader.extend_log(history, &mirror.branch, first_index, &[mirror.hash])?;
        let mirror = self.catalog.publish_branch(&extended)?;
        if !mirror.branch.contains_entry(history.get_nodes(), &entry)? {
            return Err(MirrorError::LostEntry(entry));
        }
        // An eager edit would compact the tail.
        let history = match mirror.branch.has_deltas() {
            true => {
                history.with_nodes(&history.get_nodes().with_deferred_edits(DeltaScope::Shared))
            }
            false => history.clone(),
        };
        Mirror::write(self.get_store(), &history.rewind(&mirror.branch, entry.index)?)
    }
}
