//! Finds the incoming commits whose writes the log already has in another commit.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::Parents;
use crate::commit::Replacement;
use crate::stamp::Stamp;
use crate::timeline::TimelineReader;
use crate::{Commit, CommitId, Result};

/// An incoming commit that shares an original with a concurrent one.
#[derive(Clone, Copy, Debug)]
pub struct Repetition {
    /// The concurrent commit.
    pub other: CommitId,
    /// Whether both have exactly the same writes.
    pub is_exact: bool,
}

#[derive(Default)]
pub(super) struct RepetitionFinder {
    /// For each new commit, the position from which the log can have a replacement of it.
    first_positions: HashMap<CommitId, u64>,
    /// The new commits that replace each original.
    replacements: HashMap<CommitId, Vec<(Stamp, Replacement)>>,
    /// The originals that an incoming commit retracts.
    retracted_ids: HashSet<CommitId>,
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
        let mut repeated = BTreeMap::<CommitId, bool>::new();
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
                    *repeated.entry(other.id).or_default() |=
                        [own, replacement] == [Replacement::Exact; 2];
                }
            }
        }
        // Two commits together never have exactly the writes of one of them.
        let repetition =
            repeated.iter().min_by_key(|(_, is_exact)| **is_exact).map(|(&other, &is_exact)| {
                Repetition { other, is_exact: is_exact && repeated.len() == 1 }
            });
        for (id, replacement) in replacements.into_iter().filter(|_| repetition.is_none()) {
            self.replacements.entry(id).or_default().push((stamp.clone(), replacement));
        }
        Ok(repetition)
    }

    /// Returns whether the commit with `stamp` is retracted for a replacement.
    fn is_retracted(&self, reader: &TimelineReader, stamp: &Stamp) -> Result<bool> {
        let replacements = reader.list_replacements(&stamp.id, stamp.position)?;
        Ok(self.retracted_ids.contains(&stamp.id)
            || replacements.iter().any(|(_, it)| *it == Replacement::Retraction))
    }
}
