//! Merges pushes ahead of time, on an earlier state of their branch.
//!
//! If the branch has not changed since, the prepared result is adopted as it is. Otherwise a merge
//! only has to account for the commits that were accepted meanwhile.

use anabranch_store::Chunk;
use anabranch_tree::{NodeStore, Tree};

use super::{BatchOutcome, Push, PushResult, split_group};
use crate::effect::TreeEffect;
use crate::{Branch, Entry, History, MergeOutcome, PreparedMerge, Result, Upgrade, WriteIndex};

/// The result of merging pushes ahead of time.
#[derive(Debug)]
pub enum Preparation {
    /// All pushes merge, as one entry.
    Ready(Box<PreparedMerge>),
    /// The result of each push, on the state that was given.
    Decided(PushResult),
    /// Some of several pushes are refused. These groups of their indexes must be merged apart, in order.
    Divided(Vec<Vec<usize>>),
}

impl History {
    /// Merges `pushes` as one entry, whatever that costs. An earlier preparation of the same pushes,
    /// in the first of them, is brought up to `branch`. It is lost if a late commit or a bulk commit
    /// to a [related table](Self::list_related_tables) was accepted in between.
    pub fn prepare_pushes(
        &self,
        (branch, index): (&Branch, &WriteIndex),
        pushes: &[Push],
        staged: Option<&Upgrade>,
        time: i64,
    ) -> Preparation {
        let outcome =
            self.merge_members(branch, index, &Vec::from_iter(pushes), staged, time, true);
        Preparation::new(outcome, branch, pushes, staged)
    }

    /// Like [`Self::prepare_pushes`], under the limits with which [`Self::merge_pushes`] would merge `push`.
    pub fn rehearse_push(
        &self,
        (branch, index): (&Branch, &WriteIndex),
        push: &Push,
        staged: Option<&Upgrade>,
        time: i64,
    ) -> Preparation {
        let outcome = self.merge_members(branch, index, &[push], staged, time, false);
        Preparation::new(outcome, branch, std::slice::from_ref(push), staged)
    }

    /// Merges all or none of `pushes`, the first of which has their preparation. Each gets the same
    /// result, so a refusal of several pushes does not tell which is to blame.
    pub fn merge_prepared_pushes(
        &self,
        (branch, index): (&Branch, &WriteIndex),
        pushes: &[Push],
        staged: Option<&Upgrade>,
        time: i64,
    ) -> BatchOutcome {
        let mut outcome = BatchOutcome::new(branch, index, staged);
        let prepared = pushes.first().and_then(|push| push.prepared.as_ref());
        let result = match prepared.filter(|it| it.is_current(branch, staged)) {
            Some(prepared) => outcome.add_merged(prepared.merged.clone()),
            None => self.merge_group(&mut outcome, &Vec::from_iter(pushes), time),
        };
        outcome.results.push(result);
        outcome
    }
}

impl Preparation {
    /// Returns the prepared merge, if all pushes merge.
    pub fn into_ready(self) -> Option<PreparedMerge> {
        if let Self::Ready(prepared) = self { Some(*prepared) } else { None }
    }

    fn new(
        outcome: Result<MergeOutcome>,
        branch: &Branch,
        pushes: &[Push],
        staged: Option<&Upgrade>,
    ) -> Self {
        let refusal = match outcome {
            Ok(MergeOutcome::Merged(merged)) => {
                let staged_file = staged.map(|staged| staged.file.clone());
                return Self::Ready(Box::new(PreparedMerge { merged: *merged, staged_file }));
            }
            Ok(MergeOutcome::Unchanged) => PushResult::Accepted { entry_index: branch.tip.index },
            Ok(MergeOutcome::Conflicted(result)) => PushResult::from_conflicts(result.conflicts),
            Err(error) => PushResult::Failed(error),
        };
        match pushes.len() {
            1 => Self::Decided(refusal),
            count => Self::Divided(split_group(Vec::from_iter(0..count), pushes, &refusal)),
        }
    }
}

impl PreparedMerge {
    /// Returns whether this was merged into exactly `branch` and checked against `staged`, so that
    /// merging it again would give the same result.
    pub fn is_current(&self, branch: &Branch, staged: Option<&Upgrade>) -> bool {
        self.merged.entry.previous == branch.tip
            && self.staged_file.as_ref() == staged.map(|staged| &staged.file)
    }

    /// Returns the chunks that a store with [`Self::list_trees`] needs to have the trees of `entry`,
    /// which is a later merge of the same pushes. Returns `None` if one of those has no counterpart.
    pub fn list_added_chunks(
        &self,
        nodes: &NodeStore,
        entry: &Entry,
    ) -> Result<Option<Vec<Chunk>>> {
        // A merge reuses the prepared effects, apart from those on the newest head.
        let mut pairs: Vec<(&Tree, &Tree)> = Vec::new();
        if let Some((effect, prepared)) = entry.effects.last().zip(self.merged.entry.effects.last())
        {
            for (table, effect) in &effect.head {
                if let TreeEffect::Replace { before, after } = effect
                    && let Some(TreeEffect::Replace { before: old_before, after: old_after }) =
                        prepared.head.get(table)
                {
                    pairs.extend([(before, old_before), (after, old_after)]);
                }
            }
        }
        let (prepared_trees, mut chunks) = (self.list_trees(), Vec::new());
        for tree in entry.list_trees().iter().filter(|tree| !prepared_trees.contains(tree)) {
            let Some((_, base)) = pairs.iter().find(|(new, _)| *new == tree) else {
                return Ok(None);
            };
            chunks.extend(tree.list_added_chunks(nodes, base)?);
        }
        chunks.sort_unstable_by_key(Chunk::hash);
        chunks.dedup_by_key(|chunk| chunk.hash());
        Ok(Some(chunks))
    }
}
