//! Merges and resolves until no conflict remains.

use itertools::Itertools;

use super::{ConflictedMerge, Resolution, Side, WriteReport};
use crate::{
    Branch, Commit, CommitContent, Conflict, History, HistoryError, MergeOutcome, MergeRequest,
    Result, Timeline,
};

/// How [`History::resolve_conflicts`] resolves a merge.
#[derive(Clone, Copy)]
pub struct ResolveOptions<'a> {
    /// The other fields of the resolving commit. Its parents must cover both sides.
    pub header: &'a CommitContent,
    /// See [`ConflictedMerge::incoming_side`].
    pub incoming_side: Side,
    /// See [`ConflictedMerge::incoming_branch`].
    pub incoming_branch: Option<&'a Branch>,
    /// Whether the choices are those of [`Resolution::choose_unattended`].
    pub is_unattended: bool,
}

/// The result of [`History::resolve_conflicts`].
#[derive(Debug)]
pub struct ResolvedMerge {
    /// The last merge. It has the conflicts that were not decided, if there are any.
    pub outcome: MergeOutcome,
    /// The resolving commit of that merge, if one was needed.
    pub commit: Option<Commit>,
    /// The writes that `commit` decides on.
    pub report: WriteReport,
}

impl History {
    /// Like [`History::merge`], and resolves the conflicts with a further commit in the same entry.
    /// `choose_winner` returns the side that wins a conflict, or `None` to leave it undecided.
    pub fn resolve_conflicts(
        &self,
        branch: &Branch,
        timeline: &dyn Timeline,
        request: MergeRequest,
        options: &ResolveOptions,
        mut choose_winner: impl FnMut(&Conflict) -> Option<Side>,
    ) -> Result<ResolvedMerge> {
        let request =
            MergeRequest { keeps_conflicted_rows: true, lists_all_conflicts: true, ..request };
        let mut rounds =
            Rounds { history: self, branch, timeline, request, options, has_moves: false };
        let result = rounds.run(&mut choose_winner, true);
        let is_stopped = match &result {
            Ok(resolved) => matches!(resolved.outcome, MergeOutcome::Conflicted(_)),
            Err(error) => matches!(error, HistoryError::RefusedChoice(_)),
        };
        // A moved insert can block a choice.
        if is_stopped && rounds.has_moves {
            return rounds.run(&mut choose_winner, false);
        }
        result
    }

    /// Like [`Self::resolve_conflicts`], where the incoming commits are [`Side::Ours`] and `winner` wins
    /// every conflict that it can.
    pub fn merge_and_resolve(
        &self,
        branch: &Branch,
        timeline: &dyn Timeline,
        request: MergeRequest,
        header: &CommitContent,
        winner: Side,
    ) -> Result<MergeOutcome> {
        let options = ResolveOptions {
            header,
            incoming_side: Side::Ours,
            incoming_branch: None,
            is_unattended: false,
        };
        Ok(self.resolve_conflicts(branch, timeline, request, &options, |_| Some(winner))?.outcome)
    }
}

struct Rounds<'a> {
    history: &'a History,
    branch: &'a Branch,
    timeline: &'a dyn Timeline,
    request: MergeRequest<'a>,
    options: &'a ResolveOptions<'a>,
    /// Whether a round has renumbered an insert.
    has_moves: bool,
}

impl Rounds<'_> {
    fn run(
        &mut self,
        choose_winner: &mut impl FnMut(&Conflict) -> Option<Side>,
        renumbers_inserts: bool,
    ) -> Result<ResolvedMerge> {
        let Self { history, branch, timeline, options, .. } = *self;
        let (mut resolution, mut commit) = (Resolution::default(), None);
        loop {
            let commits = &[self.request.commits, commit.as_slice()].concat();
            let request = MergeRequest { commits, ..self.request };
            let outcome = history.merge(branch, timeline, request)?;
            let MergeOutcome::Conflicted(conflicted) = &outcome else {
                return Ok(ResolvedMerge { outcome, commit, report: resolution.create_report() });
            };
            let merge = ConflictedMerge {
                resolving_commit: commit.as_ref().map(Commit::id),
                incoming_side: options.incoming_side,
                incoming_branch: options.incoming_branch,
                ..ConflictedMerge::new(history, branch, timeline, request, conflicted)
            };
            let conflicts = &conflicted.conflicts;
            if renumbers_inserts && resolution.renumber_inserts(&merge, conflicts, Side::Ours)? {
                self.has_moves = true;
            } else if !self.choose_sides(&mut resolution, &merge, conflicts, choose_winner)? {
                return Ok(ResolvedMerge { outcome, commit, report: resolution.create_report() });
            }
            let mut content = resolution.to_commit_content(options.header.clone());
            history.compact_amendments(merge.merged, &mut content.amendments)?;
            commit = Some(Commit::new(content));
        }
    }

    /// Decides the conflicts of one winner, and returns whether there are any. Those of the other may
    /// have ended with them, so they wait for the next round.
    fn choose_sides(
        &self,
        resolution: &mut Resolution,
        merge: &ConflictedMerge,
        conflicts: &[Conflict],
        choose_winner: &mut impl FnMut(&Conflict) -> Option<Side>,
    ) -> Result<bool> {
        let chosen = conflicts.iter().filter_map(|it| Some((choose_winner(it)?, it))).collect_vec();
        for winner in chosen.iter().map(|(winner, _)| *winner).unique() {
            let won =
                chosen.iter().filter(|it| it.0 == winner).map(|it| it.1.clone()).collect_vec();
            let is_decided = match self.options.is_unattended {
                true => resolution.choose_unattended(merge, &won, winner)? > 0,
                false => resolution.choose_side(merge, &won, winner)?,
            };
            if is_decided {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
