//! The file that lists the segments whose live records a collection has copied, without removing them.
//!
//! Its first line is the caller's tag, and each further one names a segment. The list only makes the next
//! collection prefer the copies when it marks. That collection finds out by itself which segments are
//! dead, so a file that is lost, damaged or restored from a backup cannot cost a chunk.

use crate::disk::DiskStore;
use crate::disk::segment::SegmentName;
use crate::{IoResultExt, Result};

const FILE_NAME: &str = "deferred-removal";

impl DiskStore {
    /// Returns the result of [`GcOptions::defer_removal`](super::GcOptions::defer_removal) in the last
    /// collection, if that has left segments to the next one.
    pub fn find_deferral_tag(&self) -> Option<u64> {
        self.read_deferral().lines().next()?.parse().ok()
    }

    pub(super) fn list_deferred_segments(&self) -> Vec<SegmentName> {
        self.read_deferral().lines().filter_map(SegmentName::parse).collect()
    }

    fn read_deferral(&self) -> String {
        let bytes = self.shared.file_system.read_file(&self.directory().join(FILE_NAME));
        String::from_utf8(bytes.unwrap_or_default()).unwrap_or_default()
    }

    pub(super) fn write_deferral(&self, tag: u64, names: &[SegmentName]) -> Result<()> {
        let text = names.iter().fold(format!("{tag}\n"), |text, name| format!("{text}{name}\n"));
        let path = self.directory().join(FILE_NAME);
        self.shared
            .file_system
            .write_file_atomically(&path, text.as_bytes())
            .with_path("write", &path)
    }

    pub(super) fn clear_deferral(&self) -> Result<()> {
        self.remove_file(&self.directory().join(FILE_NAME))
    }
}
