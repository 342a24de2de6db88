//! Finds the grafts of lost commits, and those commits if a clone has since recovered them.

use super::{Timeline, TimelineReader};
use crate::stamp::Stamp;
use crate::{Branch, CommitKind, Entry, History, Result};

/// The graft of a lost commit.
pub(crate) struct RecoveryGraft {
    pub stamp: Stamp,
    /// The lost commit, if the log or the incoming commits have it.
    pub recovered: Option<Stamp>,
}

/// Returns a time that follows the lost commits for which `graft` stands, and precedes the restore.
/// The grafts of undeliverable or repeated commits have none, nor have those of earlier releases.
pub(crate) fn get_loss_time(graft: &Stamp) -> Option<i64> {
    (graft.time != 0).then_some(graft.time)
}

impl History {
    /// Returns whether `branch`, which `timeline` describes, has only a graft for some lost commit.
    pub fn has_lost_commits(&self, branch: &Branch, timeline: &dyn Timeline) -> Result<bool> {
        let grafts = TimelineReader::new(self, branch, timeline).list_recovery_grafts(0, None)?;
        Ok(grafts.iter().any(|graft| graft.recovered.is_none()))
    }
}

impl TimelineReader<'_> {
    /// Sets [`Self::recovery_grafts`] for the incoming commits, which are those of `entry`.
    pub fn load_recovery_grafts(&mut self, entry: &Entry) -> Result<()> {
        if let Some(prefix) = entry.commits.iter().map(|it| it.ancestors.get_prefix()).min() {
            self.recovery_grafts = self.list_recovery_grafts(prefix, Some(entry))?;
        }
        Ok(())
    }

    fn list_recovery_grafts(
        &self,
        first_position: u64,
        incoming: Option<&Entry>,
    ) -> Result<Vec<RecoveryGraft>> {
        let mut grafts = Vec::new();
        for stamp in self.list_recovery_graft_stamps(first_position)? {
            let find_missing_id = |entry: &Entry| {
                let offset = stamp.position.checked_sub(entry.first_position)?;
                match entry.commits.get(offset as usize)?.commit.kind {
                    CommitKind::Graft { missing } => Some(missing),
                    _ => None,
                }
            };
            let missing_id = match stamp.position < self.branch.end_position {
                true => find_missing_id(&self.branch.find_entry_at(self.nodes, stamp.position)?),
                false => incoming.and_then(find_missing_id),
            };
            let recovered = missing_id.map(|id| self.find_commit(&id, stamp.position));
            grafts.push(RecoveryGraft { recovered: recovered.transpose()?.flatten(), stamp });
        }
        Ok(grafts)
    }
}
