//! The segments that one handle has open.
//!
//! Garbage collection copies live records before it removes a segment, so after a refresh the view
//! holds every chunk that is live at that moment. It keeps them for as long as it exists, unless
//! [`View::remove_vanished_segments`] is called.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use parking_lot::RwLock;

use super::index::{IndexKey, Slot};
use super::record::Record;
use super::segment::{Segment, SegmentName};
use crate::{ChunkHash, FileSystem, IoResultExt, Result};

/// A record this close after the previous one is left to the kernel's readahead, which needs fewer requests.
const SEQUENTIAL_DISTANCE: u64 = 16 << 10;

/// Segments in descending order of name, which is newest first.
pub type SegmentList = Arc<[Arc<Segment>]>;

/// An intact copy of a chunk.
pub struct Location {
    pub segment: Arc<Segment>,
    pub slot: Slot,
    pub record: Record,
}

pub struct View {
    file_system: Arc<dyn FileSystem>,
    pub directory: PathBuf,
    /// `None` until the first use, so that opening a store lists no directory.
    segments: RwLock<Option<SegmentList>>,
    /// The position in `segments` where [`View::find_any_record`] last found a chunk.
    last_segment_index: AtomicUsize,
    /// The file offset of the last record that [`View::start_read`] found.
    last_started_offset: AtomicU64,
}

impl View {
    pub fn new(file_system: Arc<dyn FileSystem>, directory: PathBuf) -> Self {
        let (segments, last_segment_index, last_started_offset) = Default::default();
        Self { file_system, directory, segments, last_segment_index, last_started_offset }
    }

    /// Returns a view that shares this one's open files, except for those of removed segments.
    pub fn fork(&self) -> Self {
        let view = Self::new(self.file_system.clone(), self.directory.clone());
        // After an error the new view is unlisted, so its first use reports the error.
        if let Ok(segments) = self.refresh() {
            *view.segments.write() = Some(segments);
        }
        view
    }

    /// Like [`View::fork`], but keeps the removed segments other than those at `paths`.
    pub fn fork_without(&self, paths: &[PathBuf]) -> Self {
        // The refresh adds the segments that have received their live records.
        let view = self.fork();
        if let Some(segments) = &mut *view.segments.write() {
            let known = self.segments.read().clone().unwrap_or_default();
            *segments = known.iter().filter(|it| !paths.contains(&it.path)).cloned().collect();
        }
        view
    }

    /// Returns all segments seen so far, removed ones included.
    pub fn get_segments(&self) -> Result<SegmentList> {
        let segments = self.segments.read().clone();
        segments.map_or_else(|| self.refresh(), Ok)
    }

    /// Returns whether a copy has replaced the file of any segment seen so far.
    pub fn has_replaced_segment(&self) -> Result<bool> {
        let segments = self.segments.read().clone().unwrap_or_default();
        for segment in segments.iter() {
            if segment.is_replaced(&*self.file_system)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Like [`View::has_replaced_segment`] if all segments were moved together, in constant time.
    pub fn has_moved_segments(&self) -> Result<bool> {
        let segments = self.segments.read().clone().unwrap_or_default();
        // Garbage collection may have removed either.
        let mut ends = segments.first().into_iter().chain(segments.last());
        ends.try_fold(false, |is_moved, it| Ok(is_moved || it.is_replaced(&*self.file_system)?))
    }

    /// Opens the segments that are new, and returns those that currently exist.
    pub fn refresh(&self) -> Result<SegmentList> {
        let known = self.segments.read().clone().unwrap_or_default();
        let mut vanished = Vec::new();
        'listing: loop {
            let names = self
                .file_system
                .list_directory(&self.directory)
                .with_path("list", &self.directory)?;
            let mut current = Vec::with_capacity(names.len());
            for name in names.iter().rev().filter_map(|name| SegmentName::parse(name)) {
                let segment = match find_segment(&known, name) {
                    Ok(index) => Some(known[index].clone()),
                    Err(_) => Segment::open(&*self.file_system, &self.directory, name)?,
                };
                if segment.is_none() && !vanished.contains(&name) {
                    // Its records may have moved to a segment that this listing lacks.
                    vanished.push(name);
                    continue 'listing;
                }
                current.extend(segment);
            }
            self.add_segments(&current);
            return Ok(current.into());
        }
    }

    /// Refreshes the view, and closes the segments that no longer exist.
    pub fn remove_vanished_segments(&self) -> Result<()> {
        // A segment that another thread adds after this may be newer than the listing.
        let Some(known) = self.segments.read().clone() else { return Ok(()) };
        let current = self.refresh()?;
        let has_vanished =
            |name| find_segment(&known, name).is_ok() && find_segment(&current, name).is_err();
        if let Some(segments) = &mut *self.segments.write() {
            *segments = segments.iter().filter(|it| !has_vanished(it.name)).cloned().collect();
        }
        // Dropping `known` closes the files, which can take long and so happens outside the lock.
        Ok(())
    }

    /// Adds the segments that the view lacks. The view must have been listed, unless `segments`
    /// is a complete listing.
    pub fn add_segments(&self, segments: &[Arc<Segment>]) {
        let mut guard = self.segments.write();
        let known = guard.get_or_insert_default();
        let mut added: Vec<_> = segments
            .iter()
            .filter(|segment| find_segment(known, segment.name).is_err())
            .cloned()
            .collect();
        if !added.is_empty() {
            added.extend_from_slice(known);
            added.sort_unstable_by_key(|segment| std::cmp::Reverse(segment.name));
            *known = added.into();
        }
    }

    /// Replaces the segment with the name of `segment`, whose file has the same records.
    pub fn replace_segment(&self, segment: Arc<Segment>) {
        if let Some(known) = &mut *self.segments.write()
            && let Ok(index) = find_segment(known, segment.name)
        {
            Arc::make_mut(known)[index] = segment;
        }
    }

    /// Returns the newest intact copy of a chunk in the segments seen so far. If there is none,
    /// but there is a copy that is damaged or unreadable, returns that error.
    pub fn find_record(&self, hash: &ChunkHash) -> Result<Option<Location>> {
        search_segments(&self.get_segments()?, hash, u64::MAX)
    }

    /// Returns any intact copy of a chunk in the segments seen so far. The nodes of a tree are
    /// written together, so this tries the segment of the previous result first.
    pub fn find_any_record(&self, hash: &ChunkHash) -> Option<Record> {
        self.find_short_record(hash, u64::MAX)
    }

    /// Like [`View::find_any_record`], but reads no record that may be longer than `max_length`.
    pub fn find_short_record(&self, hash: &ChunkHash, max_length: u64) -> Option<Record> {
        let segments = self.get_segments().ok()?;
        let hint = self.last_segment_index.load(Ordering::Relaxed);
        list_search_order(hint, segments.len()).find_map(|index| {
            let location =
                search_segments(segments.get(index..=index)?, hash, max_length).ok()??;
            if index != hint {
                self.last_segment_index.store(index, Ordering::Relaxed);
            }
            Some(location.record)
        })
    }

    /// Starts to load the record that [`View::find_any_record`] would read first.
    pub fn start_read(&self, hash: &ChunkHash) {
        let Ok(segments) = self.get_segments() else { return };
        let hint = self.last_segment_index.load(Ordering::Relaxed);
        let (key, mut candidates) = (IndexKey::new(hash), Vec::new());
        for segment in list_search_order(hint, segments.len()).filter_map(|it| segments.get(it)) {
            if segment.find_candidates(key, &mut candidates).is_ok()
                && let Some(candidate) = candidates.drain(..).find(|it| it.slot.is_intact())
            {
                let offset = segment.get_data_start() + candidate.slot.get_data_offset();
                let previous = self.last_started_offset.swap(offset, Ordering::Relaxed);
                // A repeated call means that the caller is waiting for this record.
                if !(previous + 1..previous + SEQUENTIAL_DISTANCE).contains(&offset) {
                    segment.file.start_short_read(offset..offset + candidate.slot.get_max_length());
                }
                return;
            }
        }
    }

    /// Like [`View::find_record`], but looks for new segments before it gives up.
    pub fn find_record_with_refresh(&self, hash: &ChunkHash) -> Result<Option<Location>> {
        if let Ok(Some(location)) = self.find_record(hash) {
            return Ok(Some(location));
        }
        self.refresh()?;
        self.find_record(hash)
    }
}

fn list_search_order(hint: usize, segment_count: usize) -> impl Iterator<Item = usize> {
    std::iter::once(hint).chain((0..segment_count).filter(move |&index| index != hint))
}

/// Returns the first intact copy of a chunk in `segments`, reading no record above `max_length`.
pub fn search_segments(
    segments: &[Arc<Segment>],
    hash: &ChunkHash,
    max_length: u64,
) -> Result<Option<Location>> {
    let key = IndexKey::new(hash);
    let (mut candidates, mut outcome) = (Vec::new(), Ok(None));
    for segment in segments {
        if let Err(error) = segment.find_candidates(key, &mut candidates) {
            outcome = Err(error);
        }
        let slots = candidates.drain(..).map(|candidate| candidate.slot);
        for slot in slots.filter(|slot| !slot.is_intact() || slot.get_max_length() <= max_length) {
            match segment.read_matching_record(slot, hash) {
                Ok(Some(record)) => {
                    return Ok(Some(Location { segment: segment.clone(), slot, record }));
                }
                Ok(None) => {}
                Err(error) => outcome = Err(error),
            }
        }
    }
    outcome
}

fn find_segment(segments: &[Arc<Segment>], name: SegmentName) -> Result<usize, usize> {
    segments.binary_search_by(|segment| name.cmp(&segment.name))
}

/// Returns the total length of `segments` in bytes.
pub fn sum_segment_lengths(segments: &[Arc<Segment>]) -> Result<u64> {
    segments.iter().map(|segment| segment.get_length()).sum()
}
