//! What distinguishes the storage of a lazy clone: its source of chunks, and the rule for failed fetches.
//!
//! An operation during which a fetch has failed neither writes the state nor returns a result, whatever its
//! code did with the error. [`super::CloneLock`] enforces the former, and [`CloneStorage::check_read_fetches`] the latter.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anabranch_base::{ErrorCode, Record};
use anabranch_history::Branch;
use anabranch_mirror::LazySource;
use anabranch_protocol::{DEFAULT_BRANCH, RootId};
use anabranch_store::{ChunkCache, ChunkHash, ChunkStore};

use super::{BranchState, CloneStorage, Workspace};
use crate::{Error, Options, Result};

const CACHE_DIRECTORY: &str = "cache";

/// Returns the source for the clone whose metadata is in `directory`. It opens no file.
pub(super) fn create_source(options: &Options, directory: &Path) -> Arc<LazySource> {
    let (file_system, path) = (Arc::clone(&options.file_system), directory.join(CACHE_DIRECTORY));
    Arc::new(LazySource::new(
        ChunkCache::new(file_system, &path, options.cache_size),
        options.reply_filter.clone(),
    ))
}

impl CloneStorage {
    /// Like [`Self::check_read_fetches`], and the remote rebuilds an expired root that `operation` reads.
    pub fn check_fetches<T>(&self, operation: impl FnOnce() -> Result<T>) -> Result<T> {
        let _permit = self.get_cache().get_lazy_source().map(|source| source.permit_rebuilds());
        self.check_read_fetches(operation)
    }

    /// Runs `operation`, and replaces its result by the error of any fetch that has failed in it.
    pub fn check_read_fetches<T>(&self, operation: impl FnOnce() -> Result<T>) -> Result<T> {
        let Some(source) = self.get_cache().get_lazy_source() else { return operation() };
        // The operation reports a state that cannot be read.
        if self.read_state().is_ok_and(|state| !state.mode.is_lazy) {
            return operation();
        }
        let count_writes = || self.get_cache().write_count.load(Ordering::Relaxed);
        let (record, write_count) = (source.get_failures().begin_operation(), count_writes());
        let result = operation();
        let Err(failure) = record.finish() else { return result };
        Err(match result {
            Err(error @ (Error::InDoubt(_) | Error::Refused { code: ErrorCode::InDoubt, .. })) => {
                error
            }
            // Damage of the clone's own chunks also causes a fetch.
            Err(error) if [failure.get_code(), ErrorCode::Corrupt].contains(&error.get_code()) => {
                error
            }
            Ok(_) if count_writes() != write_count => Error::refuse_with_hint(
                ErrorCode::InDoubt,
                format!("the command took effect, but its result is unknown: {failure}"),
                "do not repeat the command; check `anabranch status` and the rows",
            ),
            _ => failure.into(),
        })
    }

    /// Applies [`Self::check_fetches`] to each step of `items`, which ends after a failure.
    pub fn check_each_fetch<T, I: Iterator<Item = Result<T>>>(
        &self,
        items: I,
    ) -> impl Iterator<Item = Result<T>> + use<T, I> {
        let (storage, mut items) = (self.clone(), Some(items));
        std::iter::from_fn(move || {
            let item = storage.check_fetches(|| Ok(items.as_mut().and_then(Iterator::next)));
            items.take_if(|_| item.is_err());
            item.unwrap_or_else(|error| Some(Err(error)))
        })
    }
}

impl Workspace {
    /// Fails if this is a lazy clone, in which `operation` is not available.
    pub fn require_full_clone(&self, operation: &str) -> Result<()> {
        if !self.state.mode.is_lazy {
            return Ok(());
        }
        Err(Error::refuse_with_hint(
            ErrorCode::Usage,
            format!("a lazy clone cannot {operation}"),
            "run `anabranch fetch --complete` to download all data, then repeat the command",
        ))
    }

    /// Names the roots that the clone's branches were built on in later fetches, so that a node can
    /// rebuild one that it has not retained.
    pub(super) fn register_roots(&self) -> Result<()> {
        let Some(source) = self.stores.get_lazy_source() else { return Ok(()) };
        let (saved, current) = (self.read_saved_branches()?.0, &self.state.branch);
        let stopped_pins = self.state.stopped_merge.iter().flat_map(|(_, pins)| pins);
        let mut roots = self.list_pinned_roots(current, current.pins.iter().chain(stopped_pins));
        for branch in saved.values() {
            roots.extend(self.list_pinned_roots(branch, &branch.pins));
        }
        source.set_pinned_roots(roots);
        Ok(())
    }

    /// Returns the roots among `pins`, which belong to `branch`. The other pins are runs and lists of pins.
    fn list_pinned_roots<'a>(
        &self,
        branch: &BranchState,
        pins: impl IntoIterator<Item = &'a ChunkHash>,
    ) -> Vec<RootId> {
        let name = branch.upstream.as_ref().map_or(DEFAULT_BRANCH, |upstream| &upstream.branch);
        let (mut pins, mut roots) = (Vec::from_iter(pins.into_iter().copied()), Vec::new());
        while let Some(pin) = pins.pop() {
            // A root that cannot be read only remains unnamed.
            let Ok(chunk) = self.stores.shared.get_chunk(&pin) else { continue };
            if chunk.payload().is_empty() {
                pins.extend(chunk.references());
            } else if let Ok(root) = Branch::from_record(chunk.payload()) {
                roots.push(RootId::new(name, &root));
            }
        }
        roots.sort_by_key(|root| {
            (root.entry != branch.published, std::cmp::Reverse(root.entry.index))
        });
        roots
    }
}
