//! Identifies the equal resolutions that several branches make of the same conflicts.

use std::collections::BTreeSet;

use anabranch_base::encode;
use anabranch_table::Snapshot;

use super::choice::Choice;
use super::{ConflictedMerge, Side};
use crate::{Conflict, ObservedBase, Result};

impl ConflictedMerge<'_> {
    /// Returns a digest of the commits that cause `conflicts`, and of their rows in `resolved`. It
    /// is the same for both sides, and `None` unless each side has such a commit.
    pub fn compute_resolution_digest(
        &self,
        conflicts: &[Conflict],
        resolved: &Snapshot,
    ) -> Result<Option<[u8; 16]>> {
        let Some(first) = conflicts.first() else { return Ok(None) };
        let mut commits = [BTreeSet::new(), BTreeSet::new()];
        Choice::run(self, first.version, Side::Ours, |choice| {
            for (side, ids) in [Side::Ours, Side::Theirs].into_iter().zip(&mut commits) {
                for conflict in conflicts {
                    ids.extend(
                        choice
                            .list_conflicting_writes(side, conflict)?
                            .iter()
                            .map(|it| it.stamp.id),
                    );
                }
            }
            Ok(())
        })?;
        let mut digest = ObservedBase::compute_digest(&encode(&(&commits[0] | &commits[1])));
        for row in BTreeSet::from_iter(conflicts.iter().flat_map(|conflict| &conflict.rows)) {
            let cells = resolved.get_row(self.history.get_nodes(), row.table, &row.key)?;
            digest = ObservedBase::compute_digest(&encode(&(digest, row, cells)));
        }
        Ok(commits.iter().all(|ids| !ids.is_empty()).then_some(digest))
    }
}
