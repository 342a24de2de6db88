//! The rule of `revert`: which writes it discards, and when it is refused.

use std::collections::BTreeMap;

use super::log::{CommitSet, Kind, Log, Target, Write, Writes};
use crate::model::schema::Rule;

/// For each key or cell, whether each decided write stands.
pub type Decisions = BTreeMap<Target, BTreeMap<usize, bool>>;

impl Log {
    /// Adds a restore to `commit` for each key and cell of `decisions`.
    pub fn add_restores(&mut self, commit: usize, decisions: &Decisions) {
        for (&target, decisions) in decisions {
            let (kept, undone): (Writes, Writes) = decisions.keys().partition(|&it| decisions[it]);
            let ancestors = self.commits[commit].ancestors;
            let mut history = kept.clone();
            if self.get_rule(target) != Some(Rule::Sum) {
                // A write that one side has discarded returns only if a restore names it.
                let earlier = &self.find_effective(ancestors, target) - &undone;
                history.extend(earlier.into_iter().filter(|&it| !self.is_discarded(ancestors, it)));
            }
            self.add_write(Write {
                history,
                undone,
                kept,
                ..Write::new(commit, target, Kind::Restore)
            });
        }
    }

    /// Returns whether `write` is named by restores of `commits`, of which all newest ones discard it.
    fn is_discarded(&self, commits: CommitSet, write: usize) -> bool {
        let discards = |restore: &usize| self.writes[*restore].undone.contains(&write);
        let mut restores = self.list_writes(commits, self.writes[write].target);
        restores.retain(|it| discards(it) || self.writes[*it].kept.contains(&write));
        !restores.is_empty() && self.list_newest(&restores).iter().all(discards)
    }

    /// Adds a commit to `commits` that discards the writes of `reverted` which are in effect. Returns
    /// `None` if a later write has overwritten one of them. The result can still violate a merge rule.
    pub fn add_revert(&mut self, commits: CommitSet, reverted: usize) -> Option<usize> {
        let (ancestors, mut decisions) = (self.commits[reverted].ancestors, Decisions::new());
        for &index in &self.commits[reverted].writes {
            let target = self.writes[index].target;
            let before = self.find_effective(ancestors, target);
            let after = self.find_effective(ancestors.with_commit(reverted), target);
            let added =
                after.difference(&before).filter_map(|&it| self.find_effective_copy(commits, it));
            let removed = before
                .difference(&after)
                .filter(|&&it| self.find_effective_copy(commits, it).is_none());
            for (write, stands) in added.map(|it| (it, false)).chain(removed.map(|&it| (it, true)))
            {
                let target = self.writes[write].target;
                let effective = self.find_effective(commits, target);
                let is_overwritten = match self.writes[index].kind {
                    Kind::Restore if target == self.writes[index].target => effective != after,
                    _ => effective
                        .iter()
                        .any(|&it| it != write && self.writes[it].history.contains(&write)),
                };
                if is_overwritten && self.get_rule(target).is_none() {
                    return None;
                }
                decisions.entry(target).or_default().insert(write, stands);
            }
        }
        let commit = self.add_commit(commits, false);
        self.add_restores(commit, &decisions);
        Some(commit)
    }
}
