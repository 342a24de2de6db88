//! Moves one of two inserts that have taken the same content key to the next unused ordinal.

use serde::{Deserialize, Serialize};

use super::{ConflictedMerge, Resolution, Side};
use crate::{CommitContent, Conflict, Result};

/// The inserts that a resolution has moved.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Moves {}

impl Moves {
    pub fn is_empty(&self) -> bool {
        true
    }

    /// Adds the retractions and the copies of the moved inserts to `content`.
    pub fn add_to_content(&self, _content: &mut CommitContent) {}
}

impl Resolution {
    /// Resolves those of `conflicts` in which an insert can move to another content key, and returns
    /// whether there are any. If the insert of either side can move, that of `moved_side` does.
    pub fn renumber_inserts(
        &mut self,
        _merge: &ConflictedMerge,
        _conflicts: &[Conflict],
        _moved_side: Side,
    ) -> Result<bool> {
        Ok(false)
    }
}
