//! Applies log entries to a mirror.

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, Entry, HistoryError, PARALLEL_ENTRY_COUNT};
use anabranch_protocol::{EntryBlock, Pulled};
use anabranch_table::SchemaVersion;
use anabranch_tree::DeltaScope;

use crate::lock::WriterLock;
use crate::mismatch::reject_wrong_rows;
use crate::tail::Tail;
use crate::{Mirror, MirrorError, Mirrors, Result, RunCache, VersionRange, Warning};

pub(crate) const APPLYING_PHASE: &str = "applying log entries";

/// The number of entries that are applied and persisted together.
const BATCH_ENTRY_COUNT: usize = 20_000;

/// The fewest commits for which a pull without a fetch daemon requests a background compaction.
/// Applying fewer costs about as much as starting a process.
const MIN_REQUESTED_COUNT: u64 = 32;

/// The process that currently advances the mirror of `range`.
pub(crate) struct MirrorWriter<'a> {
    pub mirrors: &'a Mirrors,
    pub range: VersionRange,
    /// The versions whose rows must be copied from the remote.
    pub irreproducible_versions: &'a [SchemaVersion],
    /// `None` if another writer has reached the same entry.
    pub lock: Option<WriterLock>,
    /// Whether a fetch daemon compacts the mirror.
    pub has_daemon: bool,
}

impl MirrorWriter<'_> {
    /// Returns `mirror` with the entries that `pulled` has or announces.
    pub fn apply_pull(mut self, mut mirror: Mirror, pulled: &Pulled) -> Result<Mirror> {
        if pulled.is_tree_difference_cheaper {
            let branch = self.mirrors.download_branch(self.range)?;
            return self.mirrors.get_catalog().publish_branch(&branch);
        }
        let (start_index, last_index) = (mirror.get_last_index(), pulled.last_index);
        // Other writers may have moved the mirror since the request.
        let mut received = EntryBlock::decode_entries(&pulled.blocks)?;
        received.retain(|entry| entry.get_index() > start_index);
        if received.first().is_some_and(|entry| entry.previous.index != start_index) {
            received.clear();
        }
        let other_indexes = start_index + received.len() as u64 + 1..=last_index;
        let mut entries = received
            .into_iter()
            .map(Ok)
            .chain(self.mirrors.get_remote_log().stream_entries(other_indexes));
        while mirror.get_last_index() < last_index {
            let batch: Vec<_> = entries.by_ref().take(BATCH_ENTRY_COUNT).collect::<Result<_>>()?;
            if batch.is_empty() {
                return Err(MirrorError::UnansweredPull(mirror.get_last_index()));
            }
            let store = self.mirrors.get_store();
            mirror = match self.apply_entries(mirror, &batch)? {
                Ok(branch) => self.publish_branch(&branch, last_index)?,
                Err(warning) => {
                    let downloaded = self.mirrors.download_mirror(self.range);
                    return downloaded.inspect(|_| store.report_warning(&warning));
                }
            };
            if batch.len() >= PARALLEL_ENTRY_COUNT {
                // Freeing the entries would take a tenth of a large pull.
                rayon::spawn(|| drop(batch));
            }
            let done = mirror.get_last_index().min(last_index) - start_index;
            store.report_progress(APPLYING_PHASE, done, last_index - start_index);
        }
        Ok(mirror)
    }

    /// Returns `mirror` with `entries`, or the reason to copy the remote's trees instead.
    fn apply_entries(&self, mirror: Mirror, entries: &[Entry]) -> Result<Result<Branch, Warning>> {
        let history = &self.mirrors.get_store().history;
        self.mirrors.get_downloader().download_entry_trees(entries, &[mirror.hash])?;
        let mut branch = mirror.branch;
        branch.release_versions_below(self.range.oldest.min(branch.get_version()));
        for group in
            entries.chunk_by(|left, right| left.upgrades.is_empty() && right.upgrades.is_empty())
        {
            if group[0].upgrades.is_empty() {
                branch = self.append_entries(&branch, group)?;
                continue;
            }
            branch = self.publish_migration_input(&branch)?;
            branch = match self.apply_upgrade(&branch, &group[0])? {
                Ok(upgraded) => upgraded,
                warning => return Ok(warning),
            };
            branch.release_versions_below(self.range.oldest.min(branch.get_version()));
        }
        Ok(Ok(history.refresh_runs(&branch)?))
    }

    /// Returns `branch` with `entries`, none of which is an upgrade. They extend its tail if a
    /// background compaction follows and the tail stays within its limits.
    fn append_entries(&self, branch: &Branch, entries: &[Entry]) -> Result<Branch> {
        let (catalog, store) = (self.mirrors.get_catalog(), self.mirrors.get_store());
        let reference = catalog.get_reference_name(VersionRange::from_branch(branch));
        let (history, policy, had_tail) = (&store.history, &store.tail_policy, branch.has_deltas());
        let commit_count = entries.iter().map(|entry| entry.commits.len() as u64).sum();
        let may_start = commit_count >= MIN_REQUESTED_COUNT && policy.admits_commits(commit_count);
        let may_defer = policy.commit_count > 0
            && (self.has_daemon || store.compaction_request.is_some() && (had_tail || may_start));
        let append = || -> Result<Branch> {
            if !had_tail && !may_defer {
                return Ok(history.apply_and_write_entries(branch, entries)?);
            }
            // The daemon's next batch makes the large merges, for which no user then waits.
            let deferring = match self.has_daemon && !self.mirrors.is_daemon {
                true => history.with_nodes(&history.get_nodes().with_short_merges()),
                false => history.clone(),
            };
            let appended = match deferring.defer_entries(branch, entries, DeltaScope::Shared) {
                // A wrong delta can make a later entry inapplicable.
                Err(error) if had_tail && error.get_code() == ErrorCode::Corrupt => {
                    return Err(history.verify_head(branch).err().unwrap_or(error).into());
                }
                appended => appended?,
            };
            if !may_defer
                || policy.is_exceeded(&Tail::measure(store, &reference, branch, &appended))
            {
                // The waiting pulls allow only for their entries, and would each compact the tail too.
                let compact = || Ok(history.compact_branch(&appended)?);
                return match &self.lock {
                    Some(lock) => lock.run_long_step(&store.chunks, compact),
                    None => compact(),
                };
            }
            Ok(appended)
        };
        append().map_err(|error| match had_tail {
            true => reject_wrong_rows(store, &reference, branch, error),
            false => error,
        })
    }

    /// Publishes `branch` as the last mirror of its version, and returns it without deltas.
    fn publish_migration_input(&self, branch: &Branch) -> Result<Branch> {
        let mirror = self.mirrors.get_catalog().publish_branch(branch)?;
        Ok(self.mirrors.compact_state(mirror)?.branch)
    }

    /// Returns `branch` with the upgrade `entry`, or the reason to copy the remote's trees instead.
    fn apply_upgrade(&self, branch: &Branch, entry: &Entry) -> Result<Result<Branch, Warning>> {
        let (store, file) = (self.mirrors.get_store(), &entry.upgrades[0]);
        let irreproducible = Warning::IrreproducibleMigration(file.version);
        if self.irreproducible_versions.contains(&file.version) {
            return Ok(Err(irreproducible));
        }
        let plan = match store.history.compile_plan(branch, file) {
            Err(HistoryError::Migrate(_)) => return Ok(Err(irreproducible)),
            plan => plan?,
        };
        match RunCache::new(store, &plan).apply_upgrade(branch, entry, &[]) {
            Err(MirrorError::History(HistoryError::DivergedMigration { version, cause })) => {
                Ok(Err(Warning::DivergedMigration { version, cause }))
            }
            result => result.map(Ok),
        }
    }

    /// Makes `branch` the mirror. Before `last_index`, this process remains its writer.
    fn publish_branch(&mut self, branch: &Branch, last_index: u64) -> Result<Mirror> {
        let catalog = self.mirrors.get_catalog();
        let mirror = Mirror::write(&catalog.store, branch)?;
        let next_lock = match mirror.get_last_index() < last_index {
            true => catalog.get_lock(self.range).try_acquire(&mirror, 0)?,
            false => None,
        };
        let is_only_writer = VersionRange::from_branch(branch) == self.range
            && self.lock.as_ref().is_some_and(WriterLock::is_exclusive);
        match is_only_writer {
            true => catalog.write_reference(&mirror)?,
            false => catalog.advance_reference(&mirror)?,
        }
        self.lock = next_lock;
        Ok(mirror)
    }
}
