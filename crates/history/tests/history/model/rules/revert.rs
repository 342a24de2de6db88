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

    /// Returns the last copy that the renumberings in `commits` have made of `write`, or else `write`.
    fn follow_renumberings(&self, commits: CommitSet, write: usize) -> usize {
        let is_copy = |copy: &Write| {
            copy.renumbering.is_some_and(|it| {
                self.writes[it].undone.contains(&write) && self.is_in_effect(commits, it)
            })
        };
        self.writes
            .iter()
            .position(is_copy)
            .map_or(write, |copy| self.follow_renumberings(commits, copy))
    }

    /// Returns `writes` with the renumberings that made copies among them, and with the inserts that those moved.
    pub fn add_renumbered_inserts(&self, writes: &Writes) -> Writes {
        let renumberings: Writes =
            writes.iter().filter_map(|&it| self.writes[it].renumbering).collect();
        let moved = renumberings
            .iter()
            .flat_map(|&it| self.add_renumbered_inserts(&self.writes[it].undone));
        moved.chain(writes | &renumberings).collect()
    }

    /// Adds a commit to `commits` that discards the writes of `reverted` which are in effect. Returns
    /// `None` if a later write has overwritten one of them. The result can still violate a merge rule.
    pub fn add_revert(&mut self, commits: CommitSet, reverted: usize) -> Option<usize> {
        let mut restores = Vec::new();
        for &write in &self.commits[reverted].writes {
            let index = self.follow_renumberings(commits, write);
            let Write { target, commit, .. } = self.writes[index];
            let ancestors = self.commits[commit].ancestors;
            let effective = self.find_effective(commits, target);
            let before = self.find_effective(ancestors, target);
            let after = self.find_effective(ancestors.with_commit(commit), target);
            let (added, removed) =
                (&(&after - &before) & &effective, &(&before - &after) - &effective);
            if added.is_empty() && removed.is_empty() {
                continue;
            }
            let is_overwritten = match self.writes[index].kind {
                Kind::Restore => effective != self.writes[index].history,
                _ => effective.iter().any(|&it| {
                    it != index
                        && self.writes[it].kind != Kind::Renumber
                        && self.writes[it].history.contains(&index)
                }),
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
