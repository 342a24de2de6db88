//! Applies the guard to single rows of a merge that has conflicts. The merge itself checks references
//! only once no writes conflict.

use anabranch_table::{RowId, SchemaVersion};
use parking_lot::Mutex;

use super::path::PathReader;
use super::retired_sources::RetiredSources;
use crate::merge::index_commits;
use crate::merge::row::RowMerger;
use crate::merge::write_check::WriteCheck;
use crate::resolve::{ConflictedMerge, ExpectedParent};
use crate::stamp::Stamp;
use crate::{Commit, Result};

impl ConflictedMerge<'_> {
    /// Returns the first of `references` whose authors may have meant another row than its parent.
    pub fn find_unproved_reference<'r>(
        &self,
        version: SchemaVersion,
        references: &'r [ExpectedParent],
    ) -> Result<Option<&'r ExpectedParent>> {
        if references.is_empty() {
            return Ok(None);
        }
        let head = &self.history.get_head_at(self.merged, version)?;
        self.run_row_merger(version, |rows| {
            let check = WriteCheck { rows, entry: rows.entry, head, max_conflict_count: 1 };
            check.find_unproved_reference(references)
        })
    }

    /// Returns the first of `keys` that the writes in effect give to another row than [`Self::branch`] does.
    /// The merged rows show that branch's row under a key that is in conflict.
    pub fn find_replaced_row<'r>(
        &self,
        version: SchemaVersion,
        keys: &[&'r RowId],
    ) -> Result<Option<&'r RowId>> {
        if keys.is_empty() {
            return Ok(None);
        }
        self.run_row_merger(version, |rows| {
            let (first_position, retired_sources) =
                (self.branch.end_position, &RetiredSources::default());
            let paths = PathReader { rows, retired_sources, first_position };
            let view = |stamp: &Stamp| stamp.position < first_position;
            for &row in keys {
                if !paths.is_same_row(version, [row, row], &[], &view)? {
                    return Ok(Some(row));
                }
            }
            Ok(None)
        })
    }

    fn run_row_merger<T>(
        &self,
        version: SchemaVersion,
        operation: impl FnOnce(&RowMerger) -> Result<T>,
    ) -> Result<T> {
        let Self { history, branch, timeline, request, merged, .. } = *self;
        let (mut reader, entry) = index_commits(history, branch, timeline, request)?;
        reader.load_recovery_grafts(&entry)?;
        let mut versions = request.commits.iter().filter_map(Commit::get_oldest_written_version);
        let has_new_base = version > branch.get_version() || versions.any(|it| it < version);
        operation(&RowMerger {
            history,
            branch: merged,
            reader: &reader,
            entry: &entry,
            version,
            older_write_end_position: if has_new_base {
                u64::MAX
            } else {
                branch.late_end_position
            },
            rewound: None,
            observers: &Mutex::default(),
        })
    }
}
