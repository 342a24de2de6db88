//! Decides how far back the guard reads the history of one key.

use anabranch_table::{Row, TableSchema};

use super::key_check::{KeyCheck, RowFindings};
use super::target_history::KeyHistory;
use crate::merge::amended::AmendedWrite;
use crate::merge::row::RowMerger;
use crate::stamp::Stamp;
use crate::{Result, WriteTarget};

/// Which writes of a key the merge has read.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::merge) enum ReadExtent {
    /// At least the incoming ones, and those that one of their authors lacked.
    Unseen,
    /// All of the version.
    All,
}

impl KeyHistory {
    /// Returns whether a commit at `position` or later amends a write, or has missed an amendment of one
    /// that it had.
    pub(in crate::merge) fn has_new_amendments(&self, position: u64) -> bool {
        let new = &self.writes[self.writes.partition_point(|it| it.stamp.position < position)..];
        let is_stale = |write: &AmendedWrite| new.iter().any(|it| write.is_stale_for(it));
        self.amended.iter().any(|write| write.is_amended_since(position) || is_stale(write))
    }
}

impl RowMerger<'_> {
    /// Checks the writes to `key`, of which `history` has `extent`. Only an amendment makes it read
    /// more of them.
    pub(in crate::merge) fn guard_row(
        &self,
        table: &TableSchema,
        key: WriteTarget,
        base: Option<&(Row, [u8; 16])>,
        (history, extent): (&KeyHistory, ReadExtent),
    ) -> Result<RowFindings> {
        if self.reader.skips_guard {
            return Ok(RowFindings::default());
        }
        let end_position = self.reader.branch.end_position;
        let has_changed_status =
            history.amended.iter().any(|it| it.has_changed_since(end_position));
        let is_all_new = extent == ReadExtent::All || has_changed_status;
        let extended = match extent {
            ReadExtent::Unseen => self.extend_history(&key, history)?,
            ReadExtent::All => None,
        };
        let check = KeyCheck::new(self, table, key, base, extended.as_ref().unwrap_or(history));
        check.run(if is_all_new { 0 } else { end_position })
    }

    /// Returns a longer history of `key`, if the rules need one.
    fn extend_history(
        &self,
        key: &WriteTarget,
        history: &KeyHistory,
    ) -> Result<Option<KeyHistory>> {
        let end_position = self.reader.branch.end_position;
        let incoming = history.writes.iter().filter(|it| it.stamp.position >= end_position);
        if !history.has_new_amendments(end_position) {
            return Ok(None);
        }
        let newest = history.list_newest_key_writes();
        let amending = history.amended.iter().flat_map(AmendedWrite::list_commits);
        let changed = history.amended.iter().filter(|it| it.has_changed_since(end_position));
        // A change of status can expose what the remaining writes to the key did not have.
        let stamps = (incoming.map(|it| &it.stamp))
            .chain(amending.filter(|it| it.position >= end_position))
            .chain(changed.map(|it| &it.target))
            .chain(newest.iter().map(|it| it.get_stamp()));
        let position = find_least_prefix(stamps, end_position);
        self.get_writes().read_key_for_guard(key, position).map(Some)
    }
}

/// Returns a position, at most `limit`, below which the authors of `commits` had every commit.
pub(in crate::merge) fn find_least_prefix<'a>(
    commits: impl IntoIterator<Item = &'a Stamp>,
    limit: u64,
) -> u64 {
    commits.into_iter().map(|stamp| stamp.ancestors.get_prefix()).fold(limit, u64::min)
}
