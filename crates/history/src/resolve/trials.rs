//! Finds the causes that no conflict names, by merging again without some of the losing writes.
//!
//! A migration can derive a key, a value or a failure from any cell. Each conflict therefore has a list
//! of candidates, newest first, and the search finds the shortest prefix without which it ends. The
//! last write of that prefix is a cause. All conflicts share the trials, so the number of merges is
//! logarithmic in the length of the longest list.

use std::cmp::Reverse;
use std::collections::HashSet;

use anabranch_table::{SchemaVersion, Snapshot, Value};
use itertools::Itertools;

use super::causes::list_named_columns;
use super::choice::{Choice, Decision};
use super::restore::Discard;
use super::{ConflictedMerge, Resolution, Side};
use crate::history::get_table;
use crate::merge::DecodedWrite;
use crate::{
    Commit, CommitContent, Conflict, ConflictKind, Conflicted, MergeOutcome, MergeRequest, Parent,
    Result, WriteTarget,
};

/// Each number of increments up to this one is tried, because a sum can pass through the range that a
/// constraint allows.
const MAX_LINEAR_COUNT: usize = 8;

/// The search for the cause of one conflict.
struct Search<'a> {
    conflict: &'a Conflict,
    candidates: &'a [Discard],
    /// Discarding fewer candidates than this does not end the conflict.
    min_count: usize,
    /// Discarding this many does.
    sufficient_count: Option<usize>,
    /// Whether a trial counts only if it reaches the step of the merge that has the conflict.
    needs_complete_trial: bool,
}

impl<'a> Search<'a> {
    fn new(conflict: &'a Conflict, candidates: &'a [Discard]) -> Self {
        // A trial without discards tells whether this merge has the conflict, or only the remote's.
        let min_count = usize::from(candidates.len() <= 1 || !conflict.causes.is_empty());
        Self {
            conflict,
            candidates,
            min_count,
            sufficient_count: None,
            needs_complete_trial: false,
        }
    }

    /// Returns the number of candidates to discard in the next trial, unless the search has ended.
    fn get_next_count(&self) -> Option<usize> {
        let (low, total) = (self.min_count, self.candidates.len());
        let is_increment = self.candidates.first().is_some_and(|it| it.commit.is_some());
        match self.sufficient_count {
            Some(high) => (low < high).then_some(low.midpoint(high)),
            None if low > total => None,
            None if low <= 1 || (is_increment && low <= MAX_LINEAR_COUNT) => Some(low),
            None => Some(total.min(2 * low)),
        }
    }

    /// Returns whether the conflict is absent without any discard.
    fn is_unreproduced(&self) -> bool {
        self.sufficient_count == Some(0)
    }

    /// Returns the candidate that ends the conflict. An increment comes with the newer ones of its cell.
    fn list_causes(&self) -> Vec<Discard> {
        let prefix = &self.candidates[..self.sufficient_count.unwrap_or(0)];
        let Some(last) = prefix.last() else { return Vec::new() };
        prefix.iter().filter(|it| it.target == last.target).cloned().collect()
    }
}

impl Choice<'_> {
    /// Decides those of the `open` conflicts that a losing write on the paths of their rows causes.
    pub fn search_row_writes(
        &self,
        mut open: Vec<(&Conflict, &mut Decision)>,
        rows: &Snapshot,
    ) -> Result<()> {
        let mut lists = Vec::with_capacity(open.len());
        for (conflict, decision) in &mut open {
            let targets = self.list_row_targets(conflict, rows)?;
            lists.push(self.list_candidates(&targets)?);
            if decision.targets.is_empty() {
                decision.targets = targets;
            }
        }
        let searches =
            open.iter().zip(&lists).map(|(it, candidates)| Search::new(it.0, candidates));
        let mut searches = searches.collect_vec();
        self.run_searches(&mut searches)?;
        for ((conflict, decision), search) in open.into_iter().zip(searches) {
            if search.is_unreproduced() {
                decision.discards = self.select_named_candidates(conflict, search.candidates)?;
                continue;
            }
            decision.discards = search.list_causes();
            // Our side cannot win against a retired write by discarding an unrelated one.
            let has_retired_cause = self.winner == Side::Ours
                && conflict.causes.iter().any(|it| !self.sides.is_amendable(it.version));
            decision.needs_search = decision.discards.is_empty() && !has_retired_cause;
        }
        Ok(())
    }

    /// Decides some of the conflicts of `decided` whose causes can be any writes of the losing side.
    pub fn search_all_writes(&self, decided: &mut [(&Conflict, Decision)]) -> Result<()> {
        let Some((conflict, decision)) = decided.iter_mut().find(|it| it.1.needs_search) else {
            return Ok(());
        };
        let (history, mut targets) = (self.sides.merge.history, Vec::new());
        for (_, commit) in self.sides.list_commits(self.get_loser())? {
            let changesets = commit.list_affected_changesets();
            for changeset in changesets.filter(|it| it.version <= conflict.version) {
                let schema = history.get_schema(self.sides.merge.merged, changeset.version)?;
                for (table, writes) in &changeset.tables {
                    let table = get_table(&schema, *table)?;
                    for write in writes.list_writes(history.get_nodes(), table) {
                        targets.extend(write?.list_targets(changeset.version, table.id));
                    }
                }
            }
        }
        let candidates = self.list_candidates(&targets.into_iter().unique().collect_vec())?;
        // The cause may be a retired write, so that no candidate ends the conflict. A candidate that only
        // stops the trial earlier is then unrelated. The remote's side has no conflict of its own.
        let is_remote_winning =
            (self.winner, self.sides.merge.incoming_side) == (Side::Theirs, Side::Ours);
        let needs_complete_trial = !is_remote_winning && !self.sides.is_amendable(SchemaVersion(1));
        let mut searches = [Search { needs_complete_trial, ..Search::new(conflict, &candidates) }];
        self.run_searches(&mut searches)?;
        decision.discards = searches[0].list_causes();
        Ok(())
    }

    /// Makes the [`Decision::superseded_inputs`] of `decided` lose, unless the newest version provably has
    /// the same rows either way.
    pub fn discard_visible_inputs(&self, decided: &mut Vec<(&Conflict, Decision)>) -> Result<()> {
        if decided.iter().all(|(_, it)| it.superseded_inputs.is_empty()) {
            return Ok(());
        }
        let mut extended = decided.clone();
        extended.iter_mut().for_each(|(_, it)| it.discards.append(&mut it.superseded_inputs));
        if !self.sides.merge.allows_late_trials || !self.have_equal_outcomes(decided, &extended)? {
            *decided = extended;
        }
        Ok(())
    }

    /// Returns whether the decisions `left` and `right` leave the same rows and conflicts at the newest version.
    fn have_equal_outcomes(
        &self,
        left: &[(&Conflict, Decision)],
        right: &[(&Conflict, Decision)],
    ) -> Result<bool> {
        let (history, version) = (self.sides.merge.history, self.sides.merge.merged.get_version());
        let mut outcomes = Vec::new();
        for decided in [left, right] {
            let mut trial = self.resolution.clone();
            trial.apply_decisions(self.sides, self.winner, decided)?;
            let (branch, conflicts) = match merge_trial(self.sides.merge, &trial)? {
                MergeOutcome::Merged(merged) => (Some(merged.branch), Vec::new()),
                MergeOutcome::Conflicted(conflicted) => (conflicted.branch, conflicted.conflicts),
                MergeOutcome::Unchanged => (None, Vec::new()),
            };
            let is_complete = conflicts.iter().all(|it| it.version == version);
            let Some(branch) = branch.filter(|_| is_complete) else { return Ok(false) };
            let conflicts = conflicts.into_iter().map(|it| (it.kind, it.rows, it.columns));
            outcomes.push((history.get_head(&branch)?, conflicts.collect_vec()));
        }
        Ok(outcomes[0].1 == outcomes[1].1
            && outcomes[0].0.has_equal_tables(history.get_nodes(), &outcomes[1].0)?)
    }

    /// Returns the written keys and cells on the paths of the rows of `conflict`.
    fn list_row_targets(&self, conflict: &Conflict, rows: &Snapshot) -> Result<Vec<WriteTarget>> {
        let columns = list_named_columns(conflict, rows)?;
        let columns = (conflict.kind == ConflictKind::Cell).then_some(&columns[..]);
        let mut targets = Vec::new();
        for row in &conflict.rows {
            let (cells, keys) = self.list_path_targets(conflict.version, row, columns)?;
            targets.extend(cells.into_iter().chain(keys));
        }
        Ok(targets.into_iter().unique().collect())
    }

    /// Returns the losing writes of `targets`, newest first. The increments of a `MERGE SUM` cell are
    /// candidates one by one, if they have the sign of their side's net change.
    fn list_candidates(&self, targets: &[WriteTarget]) -> Result<Vec<Discard>> {
        let (sides, mut candidates) = (self.sides, Vec::new());
        let is_open = |target: &&WriteTarget| {
            let restore = self.resolution.restores.get(target);
            sides.is_amendable(target.version)
                && restore.is_none_or(|it| it.loser != Some(self.winner))
        };
        for target in targets.iter().filter(is_open) {
            let history = sides.read_target(target)?;
            let losing = self.resolution.list_losing(sides, self.get_loser(), target, &history);
            let (Some(oldest), Some(newest)) = (losing.first(), losing.last()) else { continue };
            let mut position = newest.position;
            if history.is_sum() {
                let positions: HashSet<_> = losing.iter().map(|stamp| stamp.position).collect();
                let mut increments = history.list_effective(|stamp| !sides.is_resolving(stamp));
                increments.retain(|write| positions.contains(&write.stamp.position));
                let net_change: i128 = increments.iter().map(|it| get_difference(it, target)).sum();
                increments.retain(|it| get_difference(it, target).signum() == net_change.signum());
                let create_discard = |write: &DecodedWrite| {
                    let commit = Some(write.stamp.id);
                    (write.stamp.position, Discard { commit, ..target.clone().into() })
                };
                candidates.extend(increments.iter().map(|write| create_discard(write)));
                if increments.len() == losing.len() {
                    continue;
                }
                position = oldest.position;
            }
            candidates.push((position, Discard::from(target.clone())));
        }
        // A row that is discarded before its cells leaves them in conflict.
        candidates.sort_by_key(|(position, it)| (Reverse(*position), it.target.column.is_none()));
        Ok(candidates.into_iter().map(|(_, discard)| discard).collect())
    }

    /// Returns the `candidates` that lose a conflict which only the remote can find. They are those that
    /// write the columns of `conflict`, or all. Our side must not discard a write on such a guess.
    fn select_named_candidates(
        &self,
        conflict: &Conflict,
        candidates: &[Discard],
    ) -> Result<Vec<Discard>> {
        let (merge, mut named) = (self.sides.merge, Vec::new());
        for discard in candidates {
            let WriteTarget { version, row, column } = &discard.target;
            let schema = merge.history.get_schema(merge.merged, *version)?;
            let column = column.and_then(|id| schema.get_table(row.table)?.get_column(id));
            if column.is_none_or(|column| conflict.columns.contains(&column.name)) {
                named.push(discard.clone());
            }
        }
        Ok(match self.winner {
            Side::Theirs if named.is_empty() => candidates.to_vec(),
            Side::Theirs | Side::Ours => named,
        })
    }

    fn run_searches(&self, searches: &mut [Search]) -> Result<()> {
        loop {
            let open = searches.iter_mut().filter_map(|it| Some((it.get_next_count()?, it)));
            let open = open.collect_vec();
            if open.is_empty() {
                return Ok(());
            }
            let discards = open.iter().flat_map(|(count, search)| &search.candidates[..*count]);
            let mut trial = self.resolution.clone();
            trial.discard_writes(self.sides, self.get_loser(), &discards.cloned().collect_vec())?;
            let conflicts = self.run_trial(trial, open[0].1.conflict)?;
            let by_row = conflicts.iter().into_group_map_by(|it| it.rows.first());
            let distinct = conflicts.iter().unique_by(|it| (it.version, it.kind)).collect_vec();
            for (count, search) in open {
                let Conflict { version, kind, rows, columns, .. } = search.conflict;
                let rows = rows.iter().map(Some).chain(rows.is_empty().then_some(None));
                let is_same = |other: &&Conflict| {
                    (other.version, other.kind) == (*version, *kind)
                        && (*kind != ConflictKind::Check || other.columns == *columns)
                };
                let is_stopped = !distinct.is_empty()
                    && !distinct.iter().any(|it| has_reached(it, search.conflict));
                match (is_stopped && search.needs_complete_trial)
                    || rows.filter_map(|row| by_row.get(&row)).flatten().any(is_same)
                {
                    true => search.min_count = count + 1,
                    false => search.sufficient_count = Some(count),
                }
            }
        }
    }

    /// Returns the conflicts of the merge with `trial`. Those that end the merge before it reaches
    /// `sought` are decided first, as far as they name their causes.
    fn run_trial(&self, mut trial: Resolution, sought: &Conflict) -> Result<Vec<Conflict>> {
        loop {
            let MergeOutcome::Conflicted(conflicted) = merge_trial(self.sides.merge, &trial)?
            else {
                return Ok(Vec::new());
            };
            let Conflicted { conflicts, branch: Some(branch), .. } = *conflicted else {
                return Ok(Vec::new());
            };
            if conflicts.iter().any(|conflict| has_reached(conflict, sought)) {
                return Ok(conflicts);
            }
            let rows = self.sides.merge.history.get_head_at(&branch, conflicts[0].version)?;
            let choice = Choice { resolution: &trial, ..*self };
            let decide = |conflict: &Conflict| match conflict.consequences.is_empty() {
                true => choice.find_causes(conflict, &rows).map(Decision::from),
                false => Ok(Decision { accepts_consequences: true, ..Decision::default() }),
            };
            let decided =
                conflicts.iter().map(|it| Ok((it, decide(it)?))).collect::<Result<Vec<_>>>()?;
            let accepted_count = trial.accepted_consequences.len();
            if trial.apply_decisions(self.sides, self.winner, &decided)?.is_empty()
                && trial.accepted_consequences.len() == accepted_count
            {
                return Ok(conflicts);
            }
        }
    }
}

/// Returns whether a merge that stops at `found` has come to the step that finds `sought`. It checks the
/// writes of a version, then its constraints, its references, its moved rows, and the next migration.
fn has_reached(found: &Conflict, sought: &Conflict) -> bool {
    // The first and the last step that can find a conflict.
    let get_steps = |kind| match kind {
        ConflictKind::Unique | ConflictKind::ForeignKey | ConflictKind::Check => (1, 1),
        ConflictKind::ReusedKey => (2, 2),
        ConflictKind::Moved | ConflictKind::UntracedMove => (0, 3),
        ConflictKind::Migration => (4, 4),
        _ => (0, 0),
    };
    (found.version, found.kind) == (sought.version, sought.kind)
        || (found.version, get_steps(found.kind).0) >= (sought.version, get_steps(sought.kind).1)
}

/// Returns what the increment `write` adds to the cell `target`.
fn get_difference(write: &DecodedWrite, target: &WriteTarget) -> i128 {
    let convert =
        |value: &Value| if let Value::Integer(value) = value { i128::from(*value) } else { 0 };
    let cell = target.column.and_then(|column| write.find_cell_change(column));
    cell.map_or(0, |cell| convert(&cell.after) - convert(&cell.before))
}

/// Repeats `merge` with a further commit that holds `trial`.
fn merge_trial(merge: &ConflictedMerge, trial: &Resolution) -> Result<MergeOutcome> {
    let ConflictedMerge { history, branch, timeline, request, merged, .. } = *merge;
    let schemas = request.commits.iter().map(|it| (it.get_required_version(), it.chain_hash));
    let own_schema = (branch.get_version(), branch.get_chain_hash());
    let (schema_version, chain_hash) =
        schemas.chain([own_schema]).max_by_key(|(version, _)| *version).unwrap_or(own_schema);
    let mut commits = request.commits.to_vec();
    commits.retain(|commit| Some(commit.id()) != merge.resolving_commit);
    let covered: HashSet<_> =
        commits.iter().flat_map(|it| &it.parents).map(Parent::get_id).collect();
    let tips = commits.iter().filter(|it| !covered.contains(&it.id())).map(Commit::to_parent);
    let parents = [Parent::Entry(branch.get_tip())].into_iter().chain(tips).collect();
    let header = CommitContent { parents, schema_version, chain_hash, ..Default::default() };
    let mut content = trial.to_commit_content(header);
    history.compact_amendments(merged, &mut content.amendments)?;
    commits.push(Commit::new(content));
    let request = MergeRequest {
        commits: &commits,
        checks_late_commits: true,
        keeps_conflicted_rows: true,
        lists_all_conflicts: true,
        ..request
    };
    history.merge(branch, timeline, request)
}
