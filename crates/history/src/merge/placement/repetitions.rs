//! Finds the incoming commits whose writes the log already has in another commit.

use std::collections::{BTreeMap, HashMap, HashSet};

use anabranch_tree::NodeStore;

use super::Parents;
use crate::commit::Replacement;
use crate::stamp::Stamp;
use crate::timeline::TimelineReader;
use crate::{Branch, Commit, CommitId, Result};

/// An incoming commit that shares an original with a concurrent one.
#[derive(Clone, Copy, Debug)]
pub struct Repetition {
    /// The concurrent commit.
    pub other: CommitId,
    /// Its position in the log, which the incoming commits continue.
    other_position: u64,
    /// Whether both have exactly the same writes.
    pub is_exact: bool,
    /// Whether it is exact, and the incoming commit descends from every ancestor of `other` or from an
    /// equivalent of it. Only then have the authors of its descendants seen all that `other` implies.
    pub is_equivalent: bool,
}

impl Repetition {
    /// Returns the concurrent commit. It is in `branch` or among the incoming commits that it lacks, `missing`.
    pub fn read_other(
        &self,
        nodes: &NodeStore,
        branch: &Branch,
        missing: &[(Commit, Option<Self>)],
    ) -> Result<Commit> {
        let index = self.other_position.checked_sub(branch.end_position);
        match index.and_then(|index| missing.get(index as usize)) {
            Some((commit, _)) => Ok(commit.clone()),
            None => branch.get_commit_at(nodes, self.other_position),
        }
    }
}

#[derive(Default)]
pub(super) struct RepetitionFinder {
    /// For each new commit, the position from which the log can have a replacement of it.
    first_positions: HashMap<CommitId, u64>,
    /// The new commits that replace each original.
    replacements: HashMap<CommitId, Vec<(Stamp, Replacement)>>,
    /// The originals that an incoming commit retracts.
    retracted_ids: HashSet<CommitId>,
    /// Each incoming commit that has an equivalent, with that one.
    equivalents: Vec<(Stamp, Stamp)>,
}

impl RepetitionFinder {
    pub fn new(incoming: &[Commit]) -> Self {
        let originals = incoming.iter().flat_map(|commit| &commit.replaced_commits);
        let retracted = originals.filter(|original| original.writes_digest.is_none());
        Self { retracted_ids: retracted.map(|original| original.id).collect(), ..Self::default() }
    }

    /// Returns the position from which to search for `commit`, which has `parents` and is new.
    /// `min_position` is the first that it could have itself.
    pub fn find_first_position(
        &mut self,
        commit: &Commit,
        parents: &Parents,
        min_position: u64,
    ) -> u64 {
        // A replacement need not descend from the parents of its original, which it may replace too.
        let inherited =
            parents.commits.iter().filter_map(|it| self.first_positions.get(&it.stamp.id));
        let position = match commit.replaced_commits.is_empty() {
            true => inherited.copied().fold(min_position, u64::min),
            false => {
                let headers = parents.commits.iter().filter(|it| it.is_header);
                headers
                    .map(|it| it.stamp.position)
                    .min()
                    .filter(|_| parents.prefix == 0)
                    .unwrap_or(0)
            }
        };
        let position = position.max(parents.prefix);
        self.first_positions.insert(commit.id(), position);
        position
    }

    /// Compares the new `commit`, which has `stamp`, with the log from `first_position` on and with
    /// the earlier incoming commits, which have `stamps`.
    pub fn find_repetition(
        &mut self,
        reader: &TimelineReader,
        stamps: &HashMap<CommitId, Stamp>,
        (commit, stamp): (&Commit, &Stamp),
        first_position: u64,
    ) -> Result<Option<Repetition>> {
        if !commit.has_writes() || self.retracted_ids.contains(&commit.id()) {
            return Ok(None);
        }
        let mut replacements = commit.list_replacements();
        replacements.retain(|_, replacement| *replacement != Replacement::Retraction);
        // For each repeated commit, whether both have exactly the writes of one original.
        let mut repeated = BTreeMap::<CommitId, (bool, Stamp)>::new();
        for (&id, &own) in [(&commit.id(), &Replacement::Exact)].into_iter().chain(&replacements) {
            let mut others = reader.list_replacements(&id, first_position)?;
            others.extend(self.replacements.get(&id).into_iter().flatten().cloned());
            if id != commit.id() {
                let original = reader.find_commit(&id, first_position)?;
                let original = original.or_else(|| stamps.get(&id).cloned());
                others.extend(original.map(|it| (it, Replacement::Exact)));
            }
            for (other, replacement) in others {
                // A commit that descends from the other was written with both in view.
                if replacement != Replacement::Retraction
                    && !stamp.descends_from(&other)
                    && !self.is_retracted(reader, &other)?
                {
                    repeated.entry(other.id).or_insert((false, other)).0 |=
                        [own, replacement] == [Replacement::Exact; 2];
                }
            }
        }
        // Two commits together never have exactly the writes of one of them.
        let repetition = repeated.values().min_by_key(|(is_exact, _)| *is_exact);
        let repetition = repetition.map(|(is_exact, other)| {
            let is_exact = *is_exact && repeated.len() == 1;
            let is_equivalent = is_exact && self.has_seen_ancestors(stamp, other);
            self.equivalents.extend(is_equivalent.then(|| (stamp.clone(), other.clone())));
            Repetition { other: other.id, other_position: other.position, is_exact, is_equivalent }
        });
        for (id, replacement) in replacements.into_iter().filter(|_| repetition.is_none()) {
            self.replacements.entry(id).or_default().push((stamp.clone(), replacement));
        }
        Ok(repetition)
    }

    fn has_seen_ancestors(&self, stamp: &Stamp, other: &Stamp) -> bool {
        let mut seen = stamp.ancestors.clone();
        for (_, equivalent) in self.equivalents.iter().filter(|(it, _)| stamp.descends_from(it)) {
            // `other` can name it by its position or by its sequence.
            seen.add_sequence(equivalent);
            seen.add_range(equivalent.position..equivalent.position + 1);
        }
        seen.contains_all(&other.ancestors)
    }

    /// Returns whether the commit with `stamp` is retracted for a replacement.
    fn is_retracted(&self, reader: &TimelineReader, stamp: &Stamp) -> Result<bool> {
        let replacements = reader.list_replacements(&stamp.id, stamp.position)?;
        Ok(self.retracted_ids.contains(&stamp.id)
            || replacements.iter().any(|(_, it)| *it == Replacement::Retraction))
    }
}
