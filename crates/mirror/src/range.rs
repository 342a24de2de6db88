//! The versions and entries that a mirror holds.

use anabranch_history::{Branch, HistoryError};
use anabranch_table::SchemaVersion;

/// The versions that a mirror must hold, as far as the remote has them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VersionRange {
    /// The first version whose rows are held.
    pub oldest: SchemaVersion,
    /// The mirror stops before the upgrade from this version.
    pub newest: SchemaVersion,
}

impl VersionRange {
    /// Returns the range of `version` alone.
    pub fn from_version(version: SchemaVersion) -> Self {
        Self { oldest: version, newest: version }
    }

    pub(crate) fn from_branch(branch: &Branch) -> Self {
        Self { oldest: branch.get_oldest_held_version(), newest: branch.get_version() }
    }
}

/// What an operation has found missing from a branch value so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MissingHistory {
    /// The oldest version whose rows it needs.
    pub oldest_version: Option<SchemaVersion>,
    /// The index of the oldest entry that it needs.
    pub first_index: Option<u64>,
}

impl MissingHistory {
    /// Adds what `error` says is missing. Returns whether that is new, so that a retry can help.
    pub fn insert(&mut self, error: &HistoryError) -> bool {
        match *error {
            HistoryError::VersionNotHeld(version)
                if self.oldest_version.is_none_or(|oldest| version < oldest) =>
            {
                self.oldest_version = Some(version);
            }
            HistoryError::EntryNotHeld(index)
                if self.first_index.is_none_or(|first| index < first) =>
            {
                self.first_index = Some(index);
            }
            _ => return false,
        }
        true
    }

    /// Returns this value together with the versions that `branch` holds.
    pub fn with_held_versions(self, branch: &Branch) -> Self {
        let held = branch.get_oldest_held_version();
        Self { oldest_version: Some(self.oldest_version.map_or(held, |it| it.min(held))), ..self }
    }
}
