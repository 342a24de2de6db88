//! Lists the rows that `ON DUPLICATE COLLAPSE` dropped because of a push of late commits.

use std::collections::HashSet;
use std::ops::RangeInclusive;

use anabranch_migrate::{MigrationRun, Plan};
use anabranch_tree::Direction;

use crate::{Branch, CommitId, History, Result};

impl History {
    /// Describes at most `limit` rows that were dropped when `branch` accepted the commits with `ids`.
    /// `earlier` is its state before their latest push, which may have repeated an unanswered one.
    pub fn list_dropped_rows(
        &self,
        earlier: &Branch,
        branch: &Branch,
        ids: &HashSet<CommitId>,
        limit: usize,
    ) -> Result<Vec<String>> {
        let mut descriptions = Vec::new();
        let mut runs = branch.versions.keys().filter_map(|&version| branch.get_run(version));
        if runs.all(|run| run.count_dropped_rows() == 0) {
            return Ok(descriptions);
        }
        let Some(indexes) = self.find_entry_range(branch, ids)? else { return Ok(descriptions) };
        let mut rewound = None;
        for &version in branch.versions.keys() {
            let Some((plan, run)) = self.find_current_run(branch, version)? else { continue };
            if run.count_dropped_rows() == 0 {
                continue;
            }
            let (earlier_run, run) = if *indexes.start() > earlier.tip.index {
                (earlier.get_run(version).cloned(), run.clone())
            } else if version <= branch.get_version_at(indexes.start() - 1) {
                let [before, after] = match &rewound {
                    Some(states) => states,
                    None => {
                        let after = self.rewind(branch, *indexes.end())?;
                        rewound.insert([self.rewind(&after, indexes.start() - 1)?, after])
                    }
                };
                let run = self.propagate_to_head(&plan, run, after)?;
                (Some(self.propagate_to_head(&plan, &run, before)?), run)
            } else {
                // The commits were not late for this migration.
                continue;
            };
            let (nodes, limit) = (self.get_nodes(), limit - descriptions.len());
            let rows = plan.list_dropped_rows(nodes, &run, earlier_run.as_ref(), limit)?;
            descriptions.extend(rows.into_iter().map(|row| row.message));
        }
        Ok(descriptions)
    }

    /// Returns the indexes from the first to the last entry of `branch` that has one of `ids`.
    fn find_entry_range(
        &self,
        branch: &Branch,
        ids: &HashSet<CommitId>,
    ) -> Result<Option<RangeInclusive<u64>>> {
        let (mut remaining_count, mut last_index) = (ids.len(), None);
        for entry in branch.read_entries(self.get_nodes(), 1..=u64::MAX, Direction::Backward)? {
            let entry = entry?;
            let count = entry.commits.iter().filter(|it| ids.contains(&it.commit.id())).count();
            remaining_count = remaining_count.saturating_sub(count);
            last_index = last_index.or((count > 0).then_some(entry.get_index()));
            if remaining_count == 0 {
                return Ok(last_index.map(|last_index| entry.get_index()..=last_index));
            }
        }
        Ok(None)
    }

    /// Returns `run` of `plan` for the input that `branch` has.
    fn propagate_to_head(
        &self,
        plan: &Plan,
        run: &MigrationRun,
        branch: &Branch,
    ) -> Result<MigrationRun> {
        let version = plan.previous_schema().version;
        Ok(plan.propagate(self.get_context(), run, &self.get_head_at(branch, version)?)?)
    }
}
