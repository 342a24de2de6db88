//! Checks every reachable chunk against its hash.

use std::collections::HashSet;
use std::path::PathBuf;

use anabranch_base::compute_hash;

use super::DiskStore;
use crate::{ChunkHash, ChunkStore, Result, StoreError};

/// The result of [`DiskStore::verify`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VerifyReport {
    /// The number of distinct chunks that are reachable and intact.
    pub chunk_count: u64,
    /// Their uncompressed length in bytes.
    pub byte_count: u64,
    /// Reachable chunks without a copy. Their descendants are not checked.
    pub missing_chunks: Vec<ChunkHash>,
    /// Reachable chunks with only damaged copies. Their descendants are not checked.
    pub corrupt_chunks: Vec<ChunkHash>,
    /// References and pins that cannot be read.
    pub corrupt_files: Vec<PathBuf>,
}

impl VerifyReport {
    /// Returns whether nothing is missing or corrupt.
    pub fn is_intact(&self) -> bool {
        self.missing_chunks.is_empty()
            && self.corrupt_chunks.is_empty()
            && self.corrupt_files.is_empty()
    }

    /// Records a damaged file instead of failing.
    fn record_damage<T: Default>(&mut self, result: Result<T>) -> Result<T> {
        match result {
            Err(StoreError::CorruptFile { path, .. }) => {
                self.corrupt_files.push(path);
                Ok(T::default())
            }
            result => result,
        }
    }
}

impl DiskStore {
    /// Hashes every chunk that is reachable from the references, the pins and `extra_roots`. A
    /// chunk that this store lacks is read from `lower_layer`.
    ///
    /// A pin may also name roots that live in another store, so the absence of a pin's own
    /// references is not reported. The owner of the pin passes them as `extra_roots`.
    pub fn verify(
        &self,
        extra_roots: &[ChunkHash],
        lower_layer: Option<&dyn ChunkStore>,
    ) -> Result<VerifyReport> {
        let mut report = VerifyReport::default();
        let mut pending = extra_roots.to_vec();
        let guard = self.begin_write()?;
        for (_, path) in self.list_reference_files()? {
            pending.extend(report.record_damage(self.read_reference_file(&path))?);
        }
        for pin in report.record_damage(self.list_pin_files())? {
            // A power loss can undo the marker of a state whose predecessor is partly collected.
            let state =
                self.open_pinned_file(&pin).and_then(|it| it.map(|it| it.read()).transpose());
            let roots =
                report.record_damage(state)?.into_iter().flat_map(|it| it.contents.references);
            pending.extend(
                roots.filter(|root| !matches!(self.get_chunk(root), Err(StoreError::Missing(_)))),
            );
        }
        self.refresh()?;
        drop(guard);

        // Half of each hash identifies it well enough, in half the memory.
        let mut visited = HashSet::new();
        while let Some(hash) = pending.pop() {
            if !visited.insert(hash.0.first_chunk::<16>().copied()) {
                continue;
            }
            let result = match (self.get_chunk(&hash), lower_layer) {
                (Err(StoreError::Missing(_)), Some(lower)) => lower.get_chunk(&hash),
                (Err(error), Some(lower)) => lower.get_chunk(&hash).map_err(|_| error),
                (result, _) => result,
            };
            match result {
                Ok(chunk) if compute_hash(chunk.bytes()) == hash.0 => {
                    report.chunk_count += 1;
                    report.byte_count += chunk.bytes().len() as u64;
                    pending.extend(chunk.references().iter().rev());
                }
                Ok(_) | Err(StoreError::Corrupt { .. } | StoreError::Malformed(_)) => {
                    report.corrupt_chunks.push(hash)
                }
                Err(StoreError::Missing(_)) => report.missing_chunks.push(hash),
                Err(error) => return Err(error),
            }
        }
        Ok(report)
    }
}
