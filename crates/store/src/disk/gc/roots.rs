//! Finds the roots while writers replace them.
//!
//! A scan is not atomic, and a writer may hold a root that has since been replaced. Three grace
//! periods, each a wait for the write guards that exist at its start, close these gaps:
//!
//! 1. After the first, every writer sees the barrier and records each reference that it writes in
//!    the `retained` directory. Then the references are read. Every value that a reference has
//!    from now on is thus either read or recorded.
//! 2. After the second, every writer that may have read an older value has published its result.
//!    Then the pins and leases are read. Neither regains chunks that it has released, so its later
//!    values derive from the one that is read, from known reference values, and from chunks that are
//!    not condemned.
//! 3. After the third, every writer that may have read an older value of a pin has finished, and
//!    the recorded references are read.
//!
//! The store need never be idle: a grace period ends even if guards overlap without a gap.

use std::time::{Duration, Instant};

use super::GcOptions;
use crate::disk::control::BARRIER_LOCK;
use crate::disk::lease::{LeaseCollector, Roots};
use crate::disk::{DiskStore, RETAINED_DIRECTORY};
use crate::lock::wait_until;
use crate::{ChunkHash, LockMode, Result, StoreError};

impl DiskStore {
    pub(super) fn scan_roots(
        &self,
        leases: &LeaseCollector,
        options: &GcOptions<'_>,
    ) -> Result<Roots> {
        let start = Instant::now();
        let mut roots = Roots::default();
        let pass_grace_period = |roots: &mut Vec<ChunkHash>| {
            if !options.dry_run {
                self.wait_for_writers(
                    options.writer_timeout.saturating_sub(start.elapsed()),
                    options,
                )?;
            }
            roots.extend(options.extra_roots.map_or(Ok(Vec::new()), |list_roots| list_roots())?);
            Ok::<_, StoreError>(())
        };
        let _barrier = if options.dry_run {
            None
        } else {
            self.take_retained_roots()?;
            self.shared.control.lock(BARRIER_LOCK, LockMode::Exclusive, Duration::MAX)?
        };

        pass_grace_period(&mut roots.hashes)?;
        roots.hashes.extend(self.list_references("")?.into_iter().map(|(_, hash)| hash));
        pass_grace_period(&mut roots.hashes)?;
        for pin in self.list_pin_files()? {
            roots.hashes.extend(self.read_pinned_roots(&pin)?);
        }
        leases.add_roots(&mut roots, options.dry_run)?;
        if !options.dry_run {
            pass_grace_period(&mut roots.hashes)?;
            roots.hashes.extend(self.take_retained_roots()?);
        }
        Ok(roots)
    }

    fn wait_for_writers(&self, timeout: Duration, options: &GcOptions<'_>) -> Result<()> {
        let have_guards_ended = self.shared.control.advance_epoch()?;
        if wait_until(timeout, || options.check_cancellation().and_then(|()| have_guards_ended()))?
        {
            return Ok(());
        }
        Err(StoreError::Busy(format!(
            "a write to {} did not end within {:?}, so no garbage was collected",
            self.directory().display(),
            options.writer_timeout
        )))
    }

    /// Returns and removes the values that writers recorded for the barrier.
    fn take_retained_roots(&self) -> Result<Vec<ChunkHash>> {
        let mut roots = Vec::new();
        for (name, path) in self.list_subdirectory(RETAINED_DIRECTORY)? {
            // Any other name is that of a marker which is being created.
            let Ok(root) = name.parse() else { continue };
            roots.push(root);
            self.remove_file(&path)?;
        }
        Ok(roots)
    }
}
