//! A bounded cache of chunks on disk, which any number of processes use at once.
//!
//! It has two generations, each a [`DiskStore`] that is never synced. A hit in the older one is copied
//! to the newer one. When the newer one is full, a new one starts and the older one is deleted.
//! Damage and every other error is a miss.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

use crate::{Chunk, ChunkHash, ChunkStore, DiskStore, FileSystem, IoResultExt, Result};

/// Keeps recently used chunks. Any of them can disappear at any time.
pub struct ChunkCache {
    file_system: Arc<dyn FileSystem>,
    directory: PathBuf,
    generation_capacity: u64,
    /// `None` until the first use.
    generations: Mutex<Option<Generations>>,
}

#[derive(Clone)]
struct Generations {
    /// The name of the directory of `newer`.
    number: u64,
    newer: DiskStore,
    older: Option<DiskStore>,
}

impl ChunkCache {
    /// Returns the cache in `directory`, which it creates on demand. It exceeds `capacity` bytes by at
    /// most one put for each generation.
    pub fn new(file_system: Arc<dyn FileSystem>, directory: &Path, capacity: u64) -> Self {
        let (directory, generations) = (directory.to_owned(), Mutex::default());
        Self { file_system, directory, generation_capacity: capacity / 2, generations }
    }

    /// Returns the chunk, unless it is absent or in a file that this handle has not opened yet.
    pub fn find_chunk(&self, hash: &ChunkHash) -> Option<Chunk> {
        let generations = self.get_generations().ok()?;
        generations.newer.find_chunk(hash).or_else(|| {
            let chunk = generations.older?.find_chunk(hash)?;
            self.put_chunks(std::slice::from_ref(&chunk));
            Some(chunk)
        })
    }

    /// Like [`Self::find_chunk`], but first opens the files that other processes have created.
    pub fn refresh_and_find_chunk(&self, hash: &ChunkHash) -> Option<Chunk> {
        let generations = self.get_generations().ok()?;
        if self.list_numbers().ok()?.last() != Some(&generations.number) {
            *self.generations.lock() = None;
        } else {
            generations.newer.refresh().ok()?;
        }
        self.find_chunk(hash)
    }

    /// Adds `chunks` if the disk permits.
    pub fn put_chunks(&self, chunks: &[Chunk]) {
        // A new generation replaces a damaged or deleted one, and frees the space of the older one.
        let put = |generations: Generations| generations.newer.put_chunks(chunks);
        let Ok(generations) = self.get_generations() else { return };
        let has_space =
            generations.newer.get_usage().is_ok_and(|it| it.total_bytes < self.generation_capacity);
        let number = generations.number;
        if !has_space || put(generations).is_err() {
            self.advance_generation(number).and_then(put).ok();
        }
    }

    /// Returns the length of the cache's files in bytes.
    pub fn get_size(&self) -> Result<u64> {
        let Generations { newer, older, .. } = self.open_generations(0)?;
        older.iter().chain([&newer]).map(|store| Ok(store.get_usage()?.total_bytes)).sum()
    }

    /// Removes all chunks. Other processes can still read those whose files they have open.
    pub fn clear(&self) -> Result<()> {
        let mut generations = self.generations.lock();
        *generations = None;
        self.file_system.remove_directory_all(&self.directory).with_path("remove", &self.directory)
    }

    fn get_generations(&self) -> Result<Generations> {
        let mut generations = self.generations.lock();
        match &*generations {
            Some(generations) => Ok(generations.clone()),
            None => Ok(generations.insert(self.open_generations(0)?).clone()),
        }
    }

    /// Starts the generation after `number`, unless another thread or process has.
    fn advance_generation(&self, number: u64) -> Result<Generations> {
        let mut generations = self.generations.lock();
        *generations = None;
        Ok(generations.insert(self.open_generations(number + 1)?).clone())
    }

    /// Opens the two newest generations, of which the newer has at least `min_number`.
    fn open_generations(&self, min_number: u64) -> Result<Generations> {
        let numbers = self.list_numbers()?;
        let number = numbers.last().map_or(min_number, |&last| last.max(min_number));
        for &expired in numbers.iter().filter(|&&other| other + 1 < number) {
            // Another process may be writing to it. The next open removes the rest.
            self.file_system.remove_directory_all(&self.get_path(expired)).ok();
        }
        let open = |number| DiskStore::open(Arc::clone(&self.file_system), &self.get_path(number));
        let create =
            |_| DiskStore::open_for_repair(self.file_system.clone(), &self.get_path(number));
        let older = number.checked_sub(1).and_then(|number| open(number).ok());
        Ok(Generations { number, newer: open(number).or_else(create)?, older })
    }

    fn list_numbers(&self) -> Result<Vec<u64>> {
        let names =
            crate::error::ignore_not_found(self.file_system.list_directory(&self.directory));
        let names = names.with_path("list", &self.directory)?.unwrap_or_default();
        // The narrower type leaves room for the next number.
        let parse_number = |name: &String| name.parse::<u32>().ok().map(u64::from);
        let mut numbers = Vec::from_iter(names.iter().filter_map(parse_number));
        numbers.sort_unstable();
        Ok(numbers)
    }

    fn get_path(&self, number: u64) -> PathBuf {
        self.directory.join(number.to_string())
    }
}
