//! Damages the data directory of a stopped node.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anabranch_store::{ChunkHash, ChunkStore, DiskStore, OsFileSystem, StateFile};
use anyhow::Result;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::files::visit_files;
use crate::random::{Random, Stream};

/// The bytes that a heavy fault inverts in each segment of a chunk store.
const SEGMENT_FLIP_COUNT: usize = 50;
/// The chunks of each saved migration result that are damaged.
const RESULT_CHUNK_COUNT: usize = 8;

/// Deletes one or two files of the chunk store, one of them a segment.
pub fn delete_store_files(directory: &Path, seed: u64) -> Result<()> {
    let mut random = Random::new(seed, Stream::Faults, 0);
    for subdirectory in ["store/segments", "store"].iter().take(1 + (seed % 2) as usize) {
        let paths = list_non_empty_files(&directory.join(subdirectory))?;
        if !paths.is_empty() {
            fs::remove_file(random.choose_item(&paths))?;
        }
    }
    Ok(())
}

/// Damages leaves of each migration result that the node has saved.
pub fn damage_migration_results(directory: &Path, seed: u64) -> Result<()> {
    let mut random = Random::new(seed, Stream::Faults, 0);
    let mut hashes = Vec::new();
    for path in list_non_empty_files(&directory.join("upgrades"))? {
        hashes.extend(
            (0..RESULT_CHUNK_COUNT).filter_map(|_| draw_leaf(directory, &path, &mut random)),
        );
    }
    for path in list_non_empty_files(&directory.join("store/segments"))? {
        let (bytes, file) = (fs::read(&path)?, File::options().write(true).open(&path)?);
        // The header of a record has the hash at a multiple of 8.
        for (offset, window) in bytes.windows(32).enumerate().step_by(8) {
            if hashes.iter().any(|hash| hash.0 == window) {
                file.write_all_at(&[!window[0]], offset as u64)?;
            }
        }
    }
    Ok(())
}

/// Follows random references from the state file at `path`, unless an earlier fault prevents that.
fn draw_leaf(directory: &Path, path: &Path, random: &mut Random) -> Option<ChunkHash> {
    let store = DiskStore::open(Arc::new(OsFileSystem), &directory.join("store")).ok()?;
    let state = StateFile::open(Arc::new(OsFileSystem), path).ok()?.read().ok()?;
    let mut chunk = store.find_chunk(state.references.first()?)?;
    while !chunk.references().is_empty() {
        chunk = store.find_chunk(random.choose_item(chunk.references()))?;
    }
    Some(chunk.hash())
}

/// Returns the paths of the non-empty files under `directory`, in order.
fn list_non_empty_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    if !directory.exists() {
        return Ok(paths);
    }
    visit_files(directory, &mut |path, metadata| {
        paths.extend((metadata.len() > 0).then(|| path.to_owned()));
    })?;
    paths.sort();
    Ok(paths)
}

pub fn compute_checksum(directory: &Path) -> Result<u64> {
    let paths = list_non_empty_files(directory)?;
    paths.iter().try_fold(0, |checksum, path| Ok(xxh3_64_with_seed(&fs::read(path)?, checksum)))
}

/// Inverts up to four bytes in the files under `directory`. So few rarely hit a chunk that is read
/// again, so an even `seed` also inverts bytes in every segment of the chunk store.
pub fn flip_bytes(directory: &Path, seed: u64) -> Result<()> {
    let mut random = Random::new(seed, Stream::Faults, 0);
    let paths = list_non_empty_files(directory)?;
    let flip_count = if paths.is_empty() { 0 } else { 1 + random.draw_below(4) };
    for _ in 0..flip_count {
        let path = random.choose_item(&paths);
        flip_file_bytes(path, 1, &mut random)?;
    }
    if seed.is_multiple_of(2) {
        let segments_directory = directory.join("store/segments");
        for path in paths.iter().filter(|path| path.starts_with(&segments_directory)) {
            flip_file_bytes(path, SEGMENT_FLIP_COUNT, &mut random)?;
        }
    }
    Ok(())
}

/// Zero bytes are skipped, because most of them are unused preallocated space.
fn flip_file_bytes(path: &Path, flip_count: usize, random: &mut Random) -> Result<()> {
    let (bytes, file) = (fs::read(path)?, File::options().write(true).open(path)?);
    let offsets: Vec<usize> = (0..bytes.len()).filter(|&offset| bytes[offset] != 0).collect();
    for _ in 0..flip_count.min(offsets.len()) {
        let offset = *random.choose_item(&offsets);
        file.write_all_at(&[!bytes[offset]], offset as u64)?;
    }
    Ok(())
}
