//! Adds the older versions of an earlier state of a branch to a later state that lacks them.
//!
//! Only late commits change an older version, so this costs far less than replaying every entry on the
//! earlier state. The result shares the log and the newer trees with the later state.

use anabranch_migrate::MigrationRun;
use anabranch_table::SchemaVersion;
use anabranch_tree::Direction;

use crate::{Branch, Entry, History, HistoryError, Result};

impl Branch {
    /// Returns whether a version below the newest may have changed since `earlier`, a state of this log.
    pub fn has_late_commits_after(&self, earlier: &Self) -> bool {
        self.late_end_position > earlier.end_position
    }
}

impl History {
    /// Returns `later` with the older versions that `earlier` holds, verified against the entries in
    /// between. `earlier` must hold the version below the oldest of `later`, which must have the last
    /// entry of `earlier` and hold all further ones. `run` is a run of the migration between those
    /// two versions, on any input. The result's runs are current.
    pub fn add_older_versions(
        &self,
        later: &Branch,
        earlier: &Branch,
        run: Option<MigrationRun>,
    ) -> Result<Branch> {
        let (nodes, boundary) = (self.get_nodes(), later.get_oldest_held_version());
        if !later.contains_entry(nodes, &earlier.tip)? {
            return Err(HistoryError::BrokenLog { index: earlier.tip.index + 1, tip: earlier.tip });
        }
        earlier.get_state(SchemaVersion(boundary.0.saturating_sub(1)))?;
        let older = earlier.versions.range(later.first_live_version.min(boundary)..boundary);
        let mut branch = later.clone();
        branch.versions.extend(older.map(|(&version, state)| (version, state.clone())));
        branch.get_state_mut(boundary)?.run = run;
        branch.release_versions_below(later.first_live_version);
        let versions = (branch.get_oldest_held_version().0..boundary.0).map(SchemaVersion);

        if earlier.get_version() < later.get_version() || later.has_late_commits_after(earlier) {
            let indexes = earlier.tip.index + 1..=later.tip.index;
            for batch in later.read_entry_batches(nodes, indexes, Direction::Forward)? {
                let batch = batch?;
                for version in versions.clone() {
                    self.apply_version_effects(&mut branch, version, &batch)?;
                }
                branch.spill_trees(nodes)?;
                // Neither an upgrade nor a late commit follows.
                if batch.last().is_some_and(|it| it.get_end_position() > later.late_end_position) {
                    break;
                }
            }
        }
        self.refresh_runs(&branch)
    }

    /// Applies and verifies what `entries` do to the rows of `version`.
    fn apply_version_effects(
        &self,
        branch: &mut Branch,
        version: SchemaVersion,
        entries: &[Entry],
    ) -> Result<()> {
        let effects = entries.iter().filter_map(|entry| Some((entry, entry.get_effect(version)?)));
        let effects = Vec::from_iter(effects);
        let Some(&(entry, effect)) = effects.last() else { return Ok(()) };
        effects.iter().try_for_each(|(entry, _)| branch.require_trees(entry))?;
        self.apply_row_effects(branch, version, &effects, Direction::Forward)?;
        branch.compact_head(self.get_nodes(), version)?;
        self.verify_root(branch, entry, effect)
    }
}
