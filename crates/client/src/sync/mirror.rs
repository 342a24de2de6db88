//! The shared store's copies of a remote branch.
//!
//! A *mirror* is a verified state of the remote branch that holds a range of versions. It stops
//! before the upgrade entry above that range. Usually a store has one for each live version, which
//! holds that version alone; a clone with pending work at an old version needs a wider one.
//!
//! Whichever clone first needs an entry applies it for all. Mirrors are caches: any process may
//! advance or replace one, and the lock only avoids duplicate work.

use std::time::Duration;

use anabranch_base::{ErrorCode, Hasher, format_hash};
use anabranch_history::{Branch, Entry, EntryReference, History, HistoryError};
use anabranch_protocol::{DatabaseId, EntryBlock, PullRequest, Pulled, SyncReply};
use anabranch_store::{ChunkHash, ChunkStore};
use anabranch_table::SchemaVersion;
use itertools::Itertools;

use super::RemoteBranch;
use super::download::Downloader;
use super::mirror_lock::MirrorLock;
use crate::storage::Stores;
use crate::upgrade::RunCache;
use crate::{Error, Options, Result, Warning};

const REFERENCE_PREFIX: &str = "mirror-";

/// How long a pull waits for another process that is applying the same entries, before it takes that
/// process as paused: a fixed time, and more for each entry and each upgrade.
const LOCK_TIMEOUT: Duration = Duration::from_millis(500);
const ENTRY_TIMEOUT: Duration = Duration::from_millis(1);
const UPGRADE_TIMEOUT: Duration = Duration::from_secs(10);

/// More entries than this are downloaded only under the mirror's lock, and so once for a store.
pub(super) const MAX_REPLY_ENTRY_COUNT: u64 = 1000;
/// The same limit while another process advances the mirror. Applying this few entries is as fast as
/// waiting for that process.
const MAX_CONTENDED_REPLY_ENTRY_COUNT: u64 = 3;

/// The number of entries that are applied and persisted together.
const BATCH_ENTRY_COUNT: usize = 20_000;

/// The versions that a mirror must hold, as far as the remote has them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct VersionRange {
    pub oldest: SchemaVersion,
    pub newest: SchemaVersion,
}

impl VersionRange {
    pub fn from_version(version: SchemaVersion) -> Self {
        Self { oldest: version, newest: version }
    }

    fn from_branch(branch: &Branch) -> Self {
        Self { oldest: branch.get_oldest_held_version(), newest: branch.get_version() }
    }

    /// Parses the end of a mirror's reference name.
    fn parse(name: &str) -> Option<Self> {
        let (newest, oldest) = name.rsplit('-').map(str::parse).next_tuple()?;
        Some(Self { oldest: SchemaVersion(oldest.ok()?), newest: SchemaVersion(newest.ok()?) })
    }
}

/// What an operation has found missing from a branch value so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct MissingHistory {
    pub oldest_version: Option<SchemaVersion>,
    pub first_index: Option<u64>,
}

impl MissingHistory {
    /// Adds what `error` says is missing. Returns `error` if that is nothing new, so that a retry
    /// would not help.
    pub fn add(&mut self, error: Error) -> Result<()> {
        match error {
            Error::History(HistoryError::VersionNotHeld(version))
                if self.oldest_version.is_none_or(|oldest| version < oldest) =>
            {
                self.oldest_version = Some(version);
            }
            Error::History(HistoryError::EntryNotHeld(index))
                if self.first_index.is_none_or(|first| index < first) =>
            {
                self.first_index = Some(index);
            }
            error => return Err(error),
        }
        Ok(())
    }
}

/// Returns the error for a remote whose log lacks an entry that the clone has.
pub(crate) fn create_lost_entry_error(entry: EntryReference) -> Error {
    let EntryReference { index, id } = entry;
    let message =
        format!("the remote does not have log entry {index} ({id:.12}), which this clone has seen");
    Error::refuse(ErrorCode::HistoryMismatch, message)
}

/// A state of a remote branch whose chunks are durable in the shared store.
#[derive(Clone)]
pub(crate) struct Mirror {
    pub branch: Branch,
    pub hash: ChunkHash,
}

/// Reads and advances the mirrors of one remote branch. The caller holds write guards.
pub(crate) struct Mirrors {
    stores: Stores,
    options: Options,
    remote: RemoteBranch,
    prefix: String,
    /// Whether the caller is the follower, which other pulls wait for.
    pub(super) is_follower: bool,
}

/// Returns the name and the versions of every mirror in the shared store.
pub(crate) fn list_mirrors(stores: &Stores) -> Result<Vec<(String, VersionRange)>> {
    let references = stores.shared.list_references(REFERENCE_PREFIX)?.into_iter();
    Ok(references
        .filter_map(|(name, _)| VersionRange::parse(&name).map(|range| (name, range)))
        .collect())
}

/// Returns the hashes of the mirrors of the remote branch `name`, without contacting the remote.
pub(crate) fn list_mirror_hashes(
    stores: &Stores,
    database_id: DatabaseId,
    name: &str,
) -> Result<Vec<ChunkHash>> {
    let references = stores.shared.list_references(&format_reference_prefix(database_id, name))?;
    Ok(references.into_iter().map(|(_, hash)| hash).collect())
}

fn format_reference_prefix(database_id: DatabaseId, branch_name: &str) -> String {
    let mut hasher = Hasher::with_domain("mirror");
    hasher.update(&database_id.0).update(branch_name.as_bytes());
    format!("{REFERENCE_PREFIX}{:.24}-", format_hash(&hasher.finalize()))
}

impl Mirrors {
    pub fn open(stores: &Stores, options: &Options, remote: &mut RemoteBranch) -> Result<Self> {
        let prefix = format_reference_prefix(remote.get_database_id()?, remote.get_name());
        Ok(Self {
            stores: stores.clone(),
            options: options.clone(),
            remote: remote.clone(),
            prefix,
            is_follower: false,
        })
    }

    fn get_history(&self) -> &History {
        &self.stores.shared_history
    }

    pub fn get_downloader(&self) -> Downloader<'_> {
        Downloader { stores: &self.stores, options: &self.options, remote: &self.remote }
    }

    fn get_reference_name(&self, range: VersionRange) -> String {
        format!("{}{}-{}", self.prefix, range.oldest, range.newest)
    }

    pub(super) fn get_lock(&self, range: VersionRange) -> MirrorLock<'_> {
        MirrorLock { store: &self.stores.shared, reference: self.get_reference_name(range) }
    }

    /// Returns the mirror that holds exactly `range`.
    pub fn read(&self, range: VersionRange) -> Result<Option<Mirror>> {
        let Some(hash) = self.stores.shared.read_reference(&self.get_reference_name(range))? else {
            return Ok(None);
        };
        Ok(Some(Mirror { branch: self.get_history().get_nodes().get_object(&hash)?, hash }))
    }

    fn list_ranges(&self) -> Result<Vec<VersionRange>> {
        let references = self.stores.shared.list_references(&self.prefix)?;
        Ok(references.iter().filter_map(|(name, _)| VersionRange::parse(name)).collect())
    }

    /// Returns the newest version that a mirror holds.
    pub fn find_newest_version(&self) -> Result<Option<SchemaVersion>> {
        Ok(self.list_ranges()?.iter().map(|range| range.newest).max())
    }

    /// Returns the most recent mirror from which replay reaches `range`.
    pub fn find_start(&self, range: VersionRange) -> Result<Option<Mirror>> {
        if let Some(mirror) = self.read(range)? {
            return Ok(Some(mirror));
        }
        let mut candidates = Vec::new();
        for held in self.list_ranges()? {
            if held.oldest <= range.oldest && held.newest <= range.newest {
                candidates.extend(self.read(held)?);
            }
        }
        Ok(candidates.into_iter().max_by_key(|mirror| mirror.branch.get_tip().index))
    }

    /// Removes all mirrors of the branch. Clones keep the states that they have pinned.
    pub fn remove_all(&self) -> Result<()> {
        for range in self.list_ranges()? {
            self.stores.shared.delete_reference(&self.get_reference_name(range))?;
        }
        Ok(())
    }

    /// Returns the request for the entries that bring `start` to `range`.
    pub fn create_pull_request(&self, start: &Mirror, range: VersionRange) -> PullRequest {
        let max_entry_count = match self.get_lock(range).is_contended() {
            true => MAX_CONTENDED_REPLY_ENTRY_COUNT,
            false => MAX_REPLY_ENTRY_COUNT,
        };
        PullRequest {
            after: start.branch.get_tip(),
            max_version: Some(range.newest),
            max_entry_count: Some(max_entry_count),
            accepts_tree_difference: range.oldest == range.newest,
            should_wait: false,
        }
    }

    /// Returns a mirror of `range` with everything that was acknowledged before the call.
    pub fn fetch(&self, range: VersionRange) -> Result<(Mirror, SyncReply)> {
        let mut start = self.find_start(range)?;
        loop {
            let is_downloaded = start.is_none();
            let mirror = match start.take() {
                Some(mirror) => mirror,
                None => match self.download(VersionRange::from_version(range.oldest)) {
                    // The oldest version is retired, and the remote serves the live ones instead.
                    Err(error) if error.get_code() == ErrorCode::SchemaVersion => {
                        self.download(range)?
                    }
                    mirror => mirror?,
                },
            };
            match self.request_entries(self.create_pull_request(&mirror, range)) {
                // The mirror has entries that the remote lost. The caller checks its own entry.
                Err(error) if error.get_code() == ErrorCode::HistoryMismatch && !is_downloaded => {
                    self.remove_all()?;
                }
                reply => {
                    let mut reply = reply?;
                    return Ok((self.advance(mirror, range, &mut reply)?, reply));
                }
            }
        }
    }

    pub fn request_entries(&self, pull: PullRequest) -> Result<SyncReply> {
        self.remote.exchange(&self.stores, Vec::new(), None, Some(pull))
    }

    /// Copies the trees of the live versions in `range`, or of the remote's newest if that is older.
    pub fn download(&self, range: VersionRange) -> Result<Mirror> {
        let mut complete_roots = RunCache::list_roots(&self.stores)?;
        let mirrors = self.stores.shared.list_references(REFERENCE_PREFIX)?;
        complete_roots.extend(mirrors.into_iter().map(|(_, hash)| hash));
        self.publish(&self.get_downloader().download_branch(range, &complete_roots)?)
    }

    /// Applies the entries that `reply` offers after `start`, unless another process has done so.
    pub fn advance(
        &self,
        start: Mirror,
        range: VersionRange,
        reply: &mut SyncReply,
    ) -> Result<Mirror> {
        let Some(Pulled { blocks, last_index, is_tree_difference_cheaper }) = reply.pulled.take()
        else {
            return Err(Error::refuse(ErrorCode::Internal, "the remote did not answer the pull"));
        };
        let is_current = |mirror: &Mirror| mirror.branch.get_tip().index >= last_index;
        if is_current(&start) {
            return self.narrow(start, range, reply);
        }
        let first_index = start.branch.get_tip().index;
        let upgrade_count = range
            .newest
            .0
            .min(reply.chain.len() as u32)
            .saturating_sub(start.branch.get_version().0);
        let entry_count = u32::try_from(last_index - first_index).unwrap_or(u32::MAX);
        let timeout = LOCK_TIMEOUT + ENTRY_TIMEOUT * entry_count + UPGRADE_TIMEOUT * upgrade_count;
        let is_finished = || Ok(self.read(range)?.is_some_and(|mirror| is_current(&mirror)));
        let yields_to_follower = blocks.is_empty() && !self.is_follower;
        let _lock = self.get_lock(range).acquire(timeout, yields_to_follower, is_finished)?;
        let latest =
            self.find_start(range)?.filter(|latest| latest.branch.get_tip().index > first_index);
        let mut mirror = latest.unwrap_or(start);
        if is_tree_difference_cheaper && !is_current(&mirror) {
            return self.download(range);
        }
        let mut entries =
            if is_current(&mirror) { Vec::new() } else { EntryBlock::decode_entries(&blocks)? };
        entries.retain(|entry| entry.get_index() > mirror.branch.get_tip().index);
        if entries
            .first()
            .is_some_and(|entry| entry.previous.index != mirror.branch.get_tip().index)
        {
            entries.clear();
        }
        while !is_current(&mirror) {
            let next_index = mirror.branch.get_tip().index + entries.len() as u64 + 1;
            if next_index <= last_index && entries.len() < BATCH_ENTRY_COUNT {
                entries.extend(
                    self.remote
                        .client
                        .get_entries(self.remote.get_name(), next_index..=last_index)?,
                );
                continue;
            }
            mirror = self.apply(mirror, range, &std::mem::take(&mut entries), reply)?;
            let done = mirror.branch.get_tip().index.min(last_index) - first_index;
            self.options.report_progress("applying log entries", done, last_index - first_index);
        }
        self.narrow(mirror, range, reply)
    }

    /// Returns `mirror` without the versions below `range`, and without the runs of the migrations
    /// that `reply` lists as irreproducible.
    fn narrow(&self, mirror: Mirror, range: VersionRange, reply: &SyncReply) -> Result<Mirror> {
        let oldest = range.oldest.min(mirror.branch.get_version());
        let irreproducible = &reply.irreproducible_versions;
        if mirror.branch.get_oldest_held_version() >= oldest
            && irreproducible.iter().all(|&version| mirror.branch.get_run(version).is_none())
        {
            return Ok(mirror);
        }
        let mut branch = mirror.branch;
        branch.release_versions_below(oldest);
        irreproducible.iter().for_each(|&version| branch.replace_run(version, None));
        self.publish(&branch)
    }

    /// Returns `mirror` with `entries`, or a later state if a migration among them must be copied.
    fn apply(
        &self,
        mirror: Mirror,
        range: VersionRange,
        entries: &[Entry],
        reply: &SyncReply,
    ) -> Result<Mirror> {
        let history = self.get_history();
        self.get_downloader().download_entry_trees(entries, &[mirror.hash])?;
        let mut branch = mirror.branch;
        branch.release_versions_below(range.oldest.min(branch.get_version()));
        for group in
            entries.chunk_by(|left, right| left.upgrades.is_empty() && right.upgrades.is_empty())
        {
            if group[0].upgrades.is_empty() {
                branch = history.apply_and_write_entries(&branch, group)?;
                continue;
            }
            // Clones that stay on the old version pull up to here.
            branch = self.publish(&branch)?.branch;
            branch = match self.apply_upgrade(&branch, &group[0], reply)? {
                Ok(upgraded) => upgraded,
                Err(warning) => {
                    return self.download(range).inspect(|_| self.options.report_warning(warning));
                }
            };
            branch.release_versions_below(range.oldest.min(branch.get_version()));
        }
        self.publish(&history.refresh_runs(&branch)?)
    }

    /// Returns `branch` with the upgrade `entry`, or the reason to copy the remote's trees instead.
    fn apply_upgrade(
        &self,
        branch: &Branch,
        entry: &Entry,
        reply: &SyncReply,
    ) -> Result<Result<Branch, Warning>> {
        let (file, version) = (&entry.upgrades[0], entry.upgrades[0].version);
        if reply.irreproducible_versions.contains(&version) {
            return Ok(Err(Warning::IrreproducibleMigration(version)));
        }
        let plan = match self.get_history().compile_plan(branch, file) {
            Err(HistoryError::Migrate(_)) => {
                return Ok(Err(Warning::IrreproducibleMigration(version)));
            }
            plan => plan?,
        };
        match RunCache::new(&self.stores, &plan).apply_upgrade(branch, entry, &[]) {
            Err(Error::History(HistoryError::DivergedMigration { version, cause })) => {
                Ok(Err(Warning::DivergedMigration { version, cause }))
            }
            result => result.map(Ok),
        }
    }

    /// Makes `branch` durable, and records it unless the store has a later mirror of its versions.
    pub fn publish(&self, branch: &Branch) -> Result<Mirror> {
        let mirror = self.store(branch)?;
        let range = VersionRange::from_branch(branch);
        let existing = self.read(range).ok().flatten();
        if existing.is_none_or(|existing| existing.branch.get_tip().index <= branch.get_tip().index)
        {
            self.stores.shared.write_reference(&self.get_reference_name(range), &mirror.hash)?;
        }
        Ok(mirror)
    }

    fn store(&self, branch: &Branch) -> Result<Mirror> {
        let hash = self.get_history().get_nodes().put_object(branch, &[])?;
        self.stores.shared.sync()?;
        Ok(Mirror { branch: branch.to_stored()?, hash })
    }

    /// Returns the remote's state at `entry`, when its newest version was `version`, with the older
    /// versions and entries that `needs` lists. The network is used only for what the store lacks.
    pub fn load_state(
        &self,
        entry: EntryReference,
        version: SchemaVersion,
        missing: MissingHistory,
    ) -> Result<Mirror> {
        let range = VersionRange {
            oldest: missing.oldest_version.unwrap_or(version).min(version),
            newest: version,
        };
        let stored =
            self.read(range)?.filter(|mirror| mirror.branch.get_tip().index >= entry.index);
        let mirror = match stored {
            Some(mirror) => mirror,
            None => self.fetch(range)?.0,
        };
        let history = self.get_history();
        let first_index = missing.first_index.unwrap_or(u64::MAX).min(entry.index + 1);
        let extended = self.get_downloader().extend_log(
            history,
            &mirror.branch,
            first_index,
            &[mirror.hash],
        )?;
        let mirror = self.publish(&extended)?;
        if !mirror.branch.contains_entry(history.get_nodes(), &entry)? {
            return Err(create_lost_entry_error(entry));
        }
        self.store(&history.rewind(&mirror.branch, entry.index)?)
    }

    /// Fails unless the remote's log, of which `mirror` is a state, has `entry`.
    pub fn require_entry(&self, mirror: &Mirror, entry: EntryReference) -> Result<()> {
        match mirror.branch.find_entry_reference(self.get_history().get_nodes(), entry.index) {
            Ok(Some(found)) if found == entry => Ok(()),
            Ok(Some(_)) => Err(create_lost_entry_error(entry)),
            Ok(None) | Err(HistoryError::EntryNotHeld(_)) => {
                self.remote.require_entry(&self.stores, entry)
            }
            Err(error) => Err(error.into()),
        }
    }
}
