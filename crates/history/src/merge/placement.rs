//! Gives each incoming commit its position and its set of ancestors in the log.
//!
//! A copy of another log arrives as the commits of each entry, followed by the entry's header. The
//! headers form one sequence, which is also the source of those commits. One pair in a set of
//! ancestors therefore covers the copy up to any header, however many merges it arrived in.

mod repetitions;

use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicU64, Ordering};

use anabranch_tree::map_batch;

use self::repetitions::{Repetition, RepetitionFinder};
use super::{Merged, PARALLEL_ROW_COUNT};
use crate::stamp::{Sequence, Stamp};
use crate::timeline::{Timeline, TimelineReader, get_loss_time};
use crate::{
    AcceptedCommit, Ancestors, Branch, Commit, CommitId, CommitKind, EntryReference, History,
    HistoryError, Parent, Result,
};

/// The position after each entry of the log that is a parent of an incoming commit.
pub(super) type ParentEnds = HashMap<EntryReference, u64>;

/// Returns the commits that the branch lacks, in order, as the next commits of its log. The lookups of
/// `prepared` are not repeated.
pub(super) fn place_commits(
    reader: &TimelineReader,
    commits: &[Commit],
    token_ids: &[Option<u64>],
    prepared: Option<&Merged>,
) -> Result<(Vec<AcceptedCommit>, ParentEnds)> {
    let mut assigner = PositionAssigner::new(reader, commits);
    if let Some(Merged { entry, parent_ends, .. }) = prepared
        && reader.branch.contains_entry(reader.nodes, &entry.previous)?
    {
        assigner.parent_ends.clone_from(parent_ends);
        let ids = entry.commits.iter().map(|accepted| accepted.commit.id());
        assigner.absent_commits = (ids.collect(), entry.first_position);
    }
    let repetitions = assign_positions(&mut assigner, commits, token_ids)?;
    let PositionAssigner { accepted, parent_ends, .. } = assigner;
    let mut ids = accepted.iter().map(|accepted| accepted.commit.id());
    match ids.find_map(|id| Some((id, repetitions.get(&id)?.other))) {
        Some((commit, other)) if !reader.allows_repetitions => {
            Err(HistoryError::RepeatedCommit { commit, other })
        }
        _ => Ok((accepted, parent_ends)),
    }
}

impl History {
    /// Like [`History::list_missing_commits`], but does not fail on a commit whose writes `branch` has
    /// in another one. Each commit comes with that other one, and whether their writes are equal.
    pub fn list_missing_and_repeated_commits(
        &self,
        branch: &Branch,
        timeline: &dyn Timeline,
        commits: &[Commit],
    ) -> Result<Vec<(Commit, Option<Repetition>)>> {
        let reader = TimelineReader::new(self, branch, timeline);
        let mut assigner = PositionAssigner::new(&reader, commits);
        let repetitions = assign_positions(&mut assigner, commits, &[])?;
        Ok(assigner
            .accepted
            .into_iter()
            .map(|it| (it.commit.clone(), repetitions.get(&it.commit.id()).copied()))
            .collect())
    }
}

fn assign_positions(
    assigner: &mut PositionAssigner,
    commits: &[Commit],
    token_ids: &[Option<u64>],
) -> Result<HashMap<CommitId, Repetition>> {
    let reader = assigner.reader;
    reader.remote.iter().for_each(|remote| remote.set_incoming(commits));
    let (mut finder, mut repetitions) = (RepetitionFinder::new(commits), HashMap::new());
    let ids: HashSet<_> = commits.iter().map(Commit::id).collect();
    let look_up_independent = |commit: &Commit| {
        let is_independent = !commit.parents.iter().any(|parent| ids.contains(&parent.get_id()));
        // A failure is repeated in order, when the grafts among `commits` are known.
        is_independent.then(|| assigner.look_up_commit(commit).ok()).flatten()
    };
    let lookups: Vec<_> =
        map_batch(commits, commits.len(), PARALLEL_ROW_COUNT, look_up_independent);
    for (index, (commit, lookup)) in commits.iter().zip(lookups).enumerate() {
        if assigner.stamps.contains_key(&commit.id()) {
            continue;
        }
        match lookup.map_or_else(|| assigner.look_up_commit(commit), Ok)? {
            Lookup::Entry => {}
            Lookup::Present(stamp) => {
                assigner.stamps.insert(stamp.id, stamp);
            }
            Lookup::Absent(parents, min_position) => {
                let mut first_position = finder.find_first_position(commit, &parents, min_position);
                if commit.list_replacements().is_empty() {
                    first_position = first_position.max(assigner.get_absence_end(&commit.id()));
                }
                assigner.append_commit(commit, parents, token_ids.get(index).copied().flatten());
                let (stamps, id) = (&assigner.stamps, commit.id());
                let repetition = finder.find_repetition(
                    reader,
                    stamps,
                    (commit, &stamps[&id]),
                    first_position,
                )?;
                repetitions.extend(repetition.map(|repetition| (id, repetition)));
            }
        }
    }
    Ok(repetitions)
}

/// What the log says about one incoming commit.
enum Lookup {
    /// The commit is an entry of the log.
    Entry,
    Present(Stamp),
    /// With the first position that the commit could have had.
    Absent(Parents, u64),
}

/// The parents of one commit, as the log has them.
#[derive(Default)]
struct Parents {
    /// The position after the last parent that is an entry of the log itself.
    prefix: u64,
    /// Those entries, each with the position after it.
    entry_ends: Vec<(EntryReference, u64)>,
    /// The other parents.
    commits: Vec<ParentCommit>,
    /// The position and the sequence of each parent whose sequence the commit could continue.
    sequence_ends: Vec<(u64, Sequence)>,
}

impl Parents {
    fn collect_ancestors(&self) -> Ancestors {
        let mut ancestors = Ancestors::from_prefix(self.prefix);
        for parent in &self.commits {
            match parent.is_header && !parent.has_lost_ancestors {
                true => ancestors.add_copied(&parent.stamp),
                false => ancestors.add_sequence(&parent.stamp),
            }
        }
        ancestors
    }
}

struct ParentCommit {
    stamp: Stamp,
    is_header: bool,
    /// Whether `stamp` is that of a graft for commits that a restore has lost. The prefix of a
    /// descendant ends before it, so that each merge of the descendant finds the graft.
    has_lost_ancestors: bool,
}

struct PositionAssigner<'a> {
    reader: &'a TimelineReader<'a>,
    /// The commits of the entries whose headers are incoming. A header among them was copied by the
    /// other log from a third.
    copied_ids: HashSet<CommitId>,
    /// The stamps of the incoming commits so far, new or not.
    stamps: HashMap<CommitId, Stamp>,
    /// The stamps of the new grafts, by the ID of the missing commit.
    grafts: HashMap<CommitId, Stamp>,
    /// The log is known to have no graft at this position or a later one.
    graft_end_position: AtomicU64,
    /// The positions of the commits whose sequence an incoming commit continues.
    continued: HashSet<u64>,
    accepted: Vec<AcceptedCommit>,
    parent_ends: ParentEnds,
    /// Commits, and a position below which the log has neither them nor a repetition of them.
    absent_commits: (HashSet<CommitId>, u64),
    /// The parents of each of the last copied commits, whose header has not been placed yet.
    parents_before_header: Vec<Vec<ParentCommit>>,
}

impl<'a> PositionAssigner<'a> {
    fn new(reader: &'a TimelineReader<'a>, commits: &[Commit]) -> Self {
        let headers = commits.iter().filter(|commit| commit.is_header());
        let copied = headers.flat_map(|header| header.parents.iter().skip(1));
        Self {
            reader,
            copied_ids: copied.map(Parent::get_id).collect(),
            stamps: HashMap::new(),
            grafts: HashMap::new(),
            graft_end_position: reader.branch.end_position.into(),
            continued: HashSet::new(),
            accepted: Vec::new(),
            parent_ends: ParentEnds::new(),
            absent_commits: Default::default(),
            parents_before_header: Vec::new(),
        }
    }

    fn get_next_position(&self) -> u64 {
        self.reader.branch.end_position + self.accepted.len() as u64
    }

    /// Returns the position from which the log can have the commit with `id`, by an earlier placement.
    fn get_absence_end(&self, id: &CommitId) -> u64 {
        let (ids, end_position) = &self.absent_commits;
        if ids.contains(id) { *end_position } else { 0 }
    }

    fn append_commit(&mut self, commit: &Commit, parents: Parents, token_id: Option<u64>) {
        let (id, position) = (commit.id(), self.get_next_position());
        self.parent_ends.extend(parents.entry_ends.iter().copied());
        let continued = parents.sequence_ends.iter().find(|(end, _)| self.continued.insert(*end));
        let first = continued.map_or(position, |(_, sequence)| sequence.first);
        let (ancestors, source) = match commit.is_header() {
            true => self.place_header(commit, &parents, first),
            false => (parents.collect_ancestors(), None),
        };
        match self.copied_ids.contains(&id) {
            true => self.parents_before_header.push(parents.commits),
            false => self.parents_before_header.clear(),
        }
        debug_assert!(ancestors.get_upper_bound() <= position, "{ancestors:?} at {position}");
        let sequence = Sequence { first, source };
        let stamp = Stamp { position, sequence, ancestors, time: commit.time, id };
        self.accepted.push(AcceptedCommit::new(commit.clone(), &stamp, token_id));
        if let CommitKind::Graft { missing } = commit.kind {
            self.grafts.insert(missing, stamp.clone());
        }
        self.stamps.insert(id, stamp);
    }

    /// Returns the ancestors and the source of `header`, whose sequence starts at `first`. The
    /// commits of its entry that directly precede it get the same source.
    fn place_header(
        &mut self,
        header: &Commit,
        parents: &Parents,
        first: u64,
    ) -> (Ancestors, Option<u64>) {
        let positions: HashSet<_> = parents.commits.iter().map(|it| it.stamp.position).collect();
        let (end, mut earlier) = (self.get_next_position(), Vec::from_iter(&parents.commits));
        let mut start = end;
        for commit_parents in self.parents_before_header.iter().rev() {
            if !positions.contains(&(start - 1)) {
                break;
            }
            start -= 1;
            earlier.extend(commit_parents);
        }
        // In a complete log the previous header descends from all of these. The header is untrusted,
        // and a graft leaves a part of the log out, so each is added unless it is covered.
        earlier.retain(|parent| parent.stamp.position < start);
        earlier.sort_by_key(|parent| (!parent.is_header, parent.stamp.position));
        let mut ancestors = Ancestors::from_prefix(parents.prefix);
        for parent in earlier {
            match parent.has_lost_ancestors {
                true => ancestors.add_sequence(&parent.stamp),
                false => ancestors.add_copied(&parent.stamp),
            }
        }

        let first_index = self.accepted.len() - (end - start) as usize;
        let preceding = &mut self.accepted[first_index..];
        let prefix = preceding.iter().map(|accepted| accepted.ancestors.get_prefix()).max();
        ancestors.add_range(0..prefix.unwrap_or(0));
        if start <= ancestors.get_prefix() || self.copied_ids.contains(&header.id()) {
            ancestors.add_range(start..end);
            return (ancestors, None);
        }
        for accepted in preceding {
            accepted.relative_sequence.source = Some(first);
            let stamp = self.stamps.entry(accepted.commit.id());
            stamp.and_modify(|stamp| stamp.sequence.source = Some(first));
        }
        ancestors.add_source(first, end - 1);
        (ancestors, Some(first))
    }

    /// The incoming parents of `commit` must have been placed.
    fn look_up_commit(&self, commit: &Commit) -> Result<Lookup> {
        let id = commit.id();
        if let Parent::Entry(entry) = commit.to_parent()
            && self.find_entry_end(&entry)?.is_some()
        {
            return Ok(Lookup::Entry);
        }
        let mut parents = self.find_parents(commit)?;
        let min_position = self.find_min_position(&parents)?;
        let first_position = min_position.max(self.get_absence_end(&id));
        if let Some(stamp) = self.reader.find_commit(&id, first_position)? {
            self.reader.budget.reserve(stamp.ancestors.get_size())?;
            return Ok(Lookup::Present(stamp));
        }
        for ParentCommit { stamp, is_header, .. } in &parents.commits {
            let can_continue = match commit.is_header() {
                true => {
                    stamp.sequence.is_source()
                        && commit.parents[0].get_id() == stamp.id
                        && !self.copied_ids.contains(&id)
                }
                false => !is_header && !stamp.sequence.is_source(),
            };
            if can_continue && !self.reader.has_successor(stamp)? {
                parents.sequence_ends.push((stamp.position, stamp.sequence));
            }
        }
        Ok(Lookup::Absent(parents, min_position))
    }

    /// Returns the first position that a commit with `parents` can have. It follows all of them,
    /// unless a graft substituted for one that arrived later.
    fn find_min_position(&self, parents: &Parents) -> Result<u64> {
        let stamps = parents.commits.iter().map(|parent| &parent.stamp);
        let last = stamps.filter(|it| it.position >= parents.prefix).max_by_key(|it| it.position);
        let Some(last) = last else { return Ok(parents.prefix) };
        // A commit does not descend from its own graft.
        let graft_position = last.ancestors.get_prefix();
        if graft_position < self.graft_end_position.load(Ordering::Relaxed) {
            if self.reader.has_grafts(graft_position)? {
                return Ok(graft_position);
            }
            self.graft_end_position.fetch_min(graft_position, Ordering::Relaxed);
        }
        Ok(last.position + 1)
    }

    fn find_parents(&self, commit: &Commit) -> Result<Parents> {
        let mut parents = Parents::default();
        // The first parent is the last entry that the author had, and the others follow it.
        let mut search_position = None;
        for parent in &commit.parents {
            let id = parent.get_id();
            let stamp = if let Some(stamp) = self.stamps.get(&id) {
                stamp.clone()
            } else if let Parent::Entry(entry) = parent
                && let Some(end_position) = self.find_entry_end(entry)?
            {
                parents.prefix = parents.prefix.max(end_position);
                parents.entry_ends.push((*entry, end_position));
                search_position.get_or_insert(end_position);
                continue;
            } else {
                let stamp = self.find_parent(&id, search_position)?;
                stamp.ok_or(HistoryError::UnknownParent { commit: commit.id(), parent: id })?
            };
            // The ancestors of a commit are at most those of its parents together.
            self.reader.budget.reserve(stamp.ancestors.get_size())?;
            search_position.get_or_insert(stamp.position);
            let is_header = matches!(parent, Parent::Entry(_));
            let has_lost_ancestors = stamp.id != id && get_loss_time(&stamp).is_some();
            parents.commits.push(ParentCommit { stamp, is_header, has_lost_ancestors });
        }
        Ok(parents)
    }

    /// Returns the position after `entry`, if it is an entry of the branch's own log.
    fn find_entry_end(&self, entry: &EntryReference) -> Result<Option<u64>> {
        match self.parent_ends.get(entry) {
            Some(&end_position) => Ok(Some(end_position)),
            None => self.reader.branch.find_position_after(self.reader.nodes, entry),
        }
    }

    /// Returns the stamp of the commit with `id`, or else of its graft. A clone reads its log as far
    /// back as a lookup reaches, so this starts at `search_position` and tries ever longer ends.
    fn find_parent(&self, id: &CommitId, search_position: Option<u64>) -> Result<Option<Stamp>> {
        let end_position = self.reader.branch.end_position;
        let search_position = search_position.filter(|&position| position > 0);
        let mut first_position = search_position.unwrap_or(end_position).min(end_position);
        loop {
            let mut stamps = self.reader.list_commit_and_grafts(id, first_position)?;
            if let Some(index) = stamps.iter().position(|stamp| stamp.id == *id) {
                return Ok(Some(stamps.swap_remove(index)));
            }
            let graft = stamps.first().or(self.grafts.get(id));
            let get_limit = |graft: &Stamp| search_position.unwrap_or(graft.ancestors.get_prefix());
            if first_position <= graft.map_or(0, get_limit) {
                return Ok(graft.cloned());
            }
            first_position =
                first_position.saturating_sub(4 * (end_position - first_position) + 64);
        }
    }
}
