//! The rule of `revert`: which writes it discards, and when it is refused.

use super::log::{CommitSet, Kind, Log, Target, Write, Writes};
use crate::model::schema::Rule;

impl Log {
    /// Returns the write after which exactly `standing` is in effect on `target`. In a `MERGE SUM` cell,
    /// it decides only the increments `contested`.
    pub fn build_restore(
        &self,
        commit: usize,
        target: Target,
        standing: Writes,
        contested: &Writes,
    ) -> Write {
        let (history, undone) = match self.get_rule(target) {
            Some(Rule::Sum) => (contested & &standing, contested - &standing),
            _ => (standing, Writes::new()),
        };
        Write { history, undone, ..Write::new(commit, target, Kind::Restore) }
    }

    /// Adds a commit to `commits` that discards the writes of `reverted` which are in effect. Returns
    /// `None` if a later write has overwritten one of them. The result can still violate a merge rule.
    pub fn add_revert(&mut self, commits: CommitSet, reverted: usize) -> Option<usize> {
        let (ancestors, mut restores) = (self.commits[reverted].ancestors, Vec::new());
        for &index in &self.commits[reverted].writes {
            let target = self.writes[index].target;
            let effective = self.find_effective(commits, target);
            let before = self.find_effective(ancestors, target);
            let after = self.find_effective(ancestors.with_commit(reverted), target);
            let (added, removed) =
                (&(&after - &before) & &effective, &(&before - &after) - &effective);
            if added.is_empty() && removed.is_empty() {
                continue;
            }
            let is_overwritten = match self.writes[index].kind {
                Kind::Restore => effective != self.writes[index].history,
                _ => effective
                    .iter()
                    .any(|&it| it != index && self.writes[it].history.contains(&index)),
            };
            if is_overwritten && self.get_rule(target).is_none() {
                return None;
            }
            let standing = &(&effective - &added) | &removed;
            restores.push(self.build_restore(
                self.commits.len(),
                target,
                standing,
                &(&added | &removed),
            ));
        }
        let commit = self.add_commit(commits, false);
        restores.into_iter().for_each(|write| _ = self.add_write(write));
        Some(commit)
    }
}
