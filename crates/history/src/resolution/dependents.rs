//! Finds the writes that were retracted only because they depended on a write that is now restored.
//!
//! Those that both sides have are restored like any write that the losing side retracted. The others
//! must be restored too, or the result would depend on when the winning side last pulled.

use std::collections::BTreeSet;

use super::ConflictedMerge;
use super::sides::SideWrite;
use crate::merge::{AmendedWrite, WriteStatus, visit_entries};
use crate::stamp::Stamp;
use crate::{Entry, Result};

/// The entry boundaries and resolution parts among the commits of the losing side.
#[derive(Default)]
pub(super) struct DependencyIndex {
    entry_positions: BTreeSet<u64>,
    /// The entries that were copied from other branches, in position order.
    headers: Vec<Stamp>,
    part_positions: BTreeSet<u64>,
}

impl DependencyIndex {
    /// No commit below `side_position` belongs to the losing side alone.
    pub fn new(merge: &ConflictedMerge, incoming: &Entry, side_position: u64) -> Result<Self> {
        let mut index = Self::default();
        visit_entries(merge.history.get_nodes(), merge.branch, side_position, |entry| {
            index.add_entry(entry)
        })?;
        index.add_entry(incoming);
        index.headers.sort_by_key(|header| header.position);
        Ok(index)
    }

    fn add_entry(&mut self, entry: &Entry) {
        self.entry_positions.insert(entry.first_position);
        for (stamp, commit) in entry.list_stamped_commits() {
            if commit.is_resolution_part() {
                self.part_positions.insert(stamp.position);
            } else if commit.is_header() {
                self.headers.push(stamp);
            }
        }
    }

    /// Returns whether `write` is retracted only because `cause` is. An update can be a cause only
    /// through a migration, by moving the row.
    pub fn is_dependent(&self, write: &SideWrite, cause: &SideWrite) -> bool {
        let (Some(amended), Some(amended_cause)) = (&write.amended, &cause.amended) else {
            return false;
        };
        let is_consequence = |retraction: &Stamp| {
            let is_earlier = |it: &Stamp| {
                retraction.descends_from(it) && !self.part_positions.contains(&it.position)
            };
            let was_retracted =
                |it: &AmendedWrite| it.get_status_in_view(is_earlier) == WriteStatus::Retracted;
            amended_cause.get_status_in_view(|it| retraction.includes(it)) == WriteStatus::Retracted
                && !was_retracted(amended)
                // Otherwise its author chose `theirs` before pushing it, so it counts as never made.
                && (!was_retracted(amended_cause) || self.is_pushed_before(&write.stamp, retraction))
        };
        (!cause.is_update() || cause.version < write.version)
            && write.stamp.descends_from(&cause.stamp)
            && amended.list_retractions().into_iter().all(is_consequence)
    }

    /// Returns whether `write` is retracted only because it lost to `mover`, an older write that gave
    /// its row another key. Both cannot be live in one state, so no revert can have met them.
    pub fn has_lost_to(&self, write: &SideWrite, mover: &SideWrite) -> bool {
        let Some(amended) = &write.amended else { return false };
        let is_consequence = |retraction: &Stamp| {
            let is_earlier = |it: &Stamp| {
                retraction.descends_from(it) && !self.part_positions.contains(&it.position)
            };
            retraction.descends_from(&mover.stamp)
                && amended.get_status_in_view(is_earlier) != WriteStatus::Retracted
                // Otherwise its author chose `theirs` before pushing it, so it counts as never made.
                && self.is_pushed_before(&write.stamp, retraction)
        };
        mover.version < write.version
            && !write.stamp.includes(&mover.stamp)
            && amended.list_retractions().into_iter().all(is_consequence)
    }

    /// Returns whether some log entry has `commit` without `retraction`.
    fn is_pushed_before(&self, commit: &Stamp, retraction: &Stamp) -> bool {
        let start = self.headers.partition_point(|it| it.position < commit.position);
        let first = self.headers[start..].iter().find(|it| it.descends_from(commit));
        first.is_some_and(|header| !header.descends_from(retraction))
            || self
                .entry_positions
                .range(commit.position + 1..=retraction.position)
                .next()
                .is_some()
    }
}
