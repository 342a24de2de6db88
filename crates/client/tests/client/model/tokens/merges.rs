//! Merges and their resolutions, with the checks of properties 6 to 8.

use anabranch_client::{
    CommitId, ConflictKind, ConflictPolicy, ConflictReport, Error, Repository, ResolveReport, Side,
    WriteListing,
};
use itertools::Itertools;

use super::decisions::{
    Batch, BranchState, check_winning_changes, find_listed_changes, find_token, format_listing,
    list_possibly_stashed_changes,
};
use super::ledger::{Action, Change, Decision, Effect, EventSet};
use super::runner::{BRANCH_NAMES, Runner, format_error};
use super::schema::{Column, Snapshot, format_snapshot, read_snapshot};
use super::scope::list_discardable_changes;
use super::steps::{Choice, Method};
use crate::support::copy_directory;

/// A merge that still has conflicts after this many resolutions never ends.
const MAX_ROUND_COUNT: usize = 40;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Source {
    Sync,
    Pull,
    RemoteMain,
    OtherBranch,
}

impl Source {
    fn run(
        self,
        clone: &Repository,
        other: &str,
        policy: ConflictPolicy,
    ) -> Result<WriteListing, Error> {
        match self {
            Self::Sync => clone.sync(None, policy).map(|it| it.writes),
            Self::Pull => clone.pull(None, policy).map(|it| it.writes),
            Self::RemoteMain => clone.merge("origin/main", policy).map(|it| it.writes),
            Self::OtherBranch => clone.merge(other, policy).map(|it| it.writes),
        }
    }
}

/// The choices of one merge, and what its last command has reported.
#[derive(Default)]
struct Outcome {
    winners: Vec<Side>,
    /// The changes that `resolve --sql` has made.
    changes: Vec<Change>,
    commit: Option<CommitId>,
    listing: WriteListing,
}

impl Outcome {
    fn set_report(&mut self, report: ResolveReport) {
        (self.commit, self.listing) = (report.commit, report.writes);
    }
}

impl Runner {
    /// Merges `source` to the end, and resolves its conflicts by `choice`.
    pub fn merge(&mut self, source: Source, choice: Choice) -> Result<(), String> {
        if matches!(source, Source::RemoteMain | Source::OtherBranch) {
            self.commit()?;
        }
        self.migrate()?;
        let (user, uncommitted) = (self.get_user(), self.read_uncommitted()?);
        let other_name = BRANCH_NAMES[1 - user.branch_index];
        let theirs = user.other.as_ref().filter(|_| source == Source::OtherBranch);
        let sides = [user.current.clone(), theirs.unwrap_or(&self.remote_state).clone()];
        let (side, method) = match choice {
            Choice::Ours(method) => (Side::Ours, method),
            Choice::Theirs(method) => (Side::Theirs, method),
        };
        self.get_user_mut().current.events.extend(&sides[1].events);
        if !uncommitted.events.is_empty() {
            let merged_events = uncommitted.events.clone();
            self.get_user_mut().uncommitted = Batch { merged_events, ..uncommitted.clone() };
        }
        self.log(&format!("{source:?}"), format_args!("{choice:?}"));
        let run_merge = |runner: &Self, policy| {
            runner.run_refusable(|clone| source.run(clone, other_name, policy))
        };
        if run_merge(self, ConflictPolicy::Stop)?.is_err() {
            let mut outcome = None;
            if method == Method::Policy {
                let expected_rows = self.preview_policy(source, other_name, side)?;
                match run_merge(self, ConflictPolicy::Choose(side))? {
                    Ok(listing) => {
                        self.check_policy_rows(&expected_rows)?;
                        outcome =
                            Some(Outcome { winners: vec![side], listing, ..Outcome::default() });
                    }
                    Err(error) if side == Side::Ours => self.log("stopped policy", error),
                    Err(error) => return Err(format!("property 8, stopped theirs: {error}")),
                }
            }
            if outcome.is_none() {
                outcome = self.resolve_conflicts(side, method)?;
            }
            if outcome.is_none() {
                self.log("merge --abort", "");
                self.get_user().clone.abort_merge().map_err(format_error)?;
                run_merge(self, ConflictPolicy::Stop)?.unwrap_err();
                outcome = self.resolve_conflicts(side, Method::All)?;
            }
            self.record_outcome(outcome.unwrap(), &sides, &uncommitted)?;
            self.check_user()?;
            run_merge(self, ConflictPolicy::Stop)?
                .map_err(|error| format!("property 8, conflict after a resolution: {error}"))?;
        }
        if source == Source::Sync {
            self.remote_state = self.read_head()?;
        }
        Ok(())
    }

    /// Returns the rows that a user gets who chooses `side` in a copy of the clone.
    fn preview_policy(
        &mut self,
        source: Source,
        other_name: &str,
        side: Side,
    ) -> Result<Snapshot, String> {
        let path = self.remote.get_path("copy");
        copy_directory(self.get_user().clone.get_directory(), &path);
        let copy = self.remote.open_clone("copy", self.remote.get_options());
        let source = if source == Source::Sync { Source::Pull } else { source };
        drop(source.run(&copy, other_name, ConflictPolicy::Stop));
        for _ in 0..MAX_ROUND_COUNT {
            let conflicts = copy.list_conflicts().map_err(format_error)?;
            if conflicts.is_empty() {
                break;
            }
            self.log_conflicts(&conflicts);
            copy.resolve(side, None, &[])
                .map_err(|error| format!("property 8, refused first side: {error}"))?;
        }
        let rows = read_snapshot(&mut copy.connect_sql().unwrap());
        drop(copy);
        std::fs::remove_dir_all(path).unwrap();
        rows
    }

    fn check_policy_rows(&mut self, expected: &Snapshot) -> Result<(), String> {
        self.log("policy", "");
        let actual = read_snapshot(&mut self.get_user().clone.connect_sql().unwrap())?;
        if actual != *expected {
            let [actual, expected] = [&actual, expected].map(format_snapshot);
            return Err(format!(
                "property 8, policy differs from resolve: {actual}, not {expected}"
            ));
        }
        Ok(())
    }

    /// Returns `None` if the choices so far let neither side win a conflict.
    fn resolve_conflicts(&mut self, side: Side, method: Method) -> Result<Option<Outcome>, String> {
        let mut outcome = Outcome::default();
        for round in 0..MAX_ROUND_COUNT {
            let conflicts = self.get_user().clone.list_conflicts().map_err(format_error)?;
            if conflicts.is_empty() && round == 0 {
                return Err("property 8, stopped merge without conflicts: see below".into());
            } else if conflicts.is_empty() {
                return Ok(Some(outcome));
            }
            self.log_conflicts(&conflicts);
            if method == Method::Sql && self.resolve_with_sql(&conflicts[0], &mut outcome)? {
                continue;
            }
            let is_opposite = method == Method::Alternating && round % 2 == 1;
            let side = if is_opposite { side.to_opposite() } else { side };
            if !self.choose_side(side, method, &mut outcome)?
                && !self.choose_side(side.to_opposite(), method, &mut outcome)?
            {
                return Ok(None);
            }
        }
        Err("property 8, conflicts without end: see below".into())
    }

    /// Returns whether `resolve` has decided conflicts for `side`. It may refuse only if an earlier
    /// choice of the merge was another one, and must then name `merge --abort`.
    fn choose_side(
        &mut self,
        side: Side,
        method: Method,
        outcome: &mut Outcome,
    ) -> Result<bool, String> {
        let listed = self.get_user().clone.list_conflicts().map_err(format_error)?;
        let (table, key) = (&listed[0].table, &listed[0].key);
        let has_key = matches!(method, Method::Key | Method::Alternating);
        let table = (has_key || method == Method::Table).then_some(table.as_str());
        let keys = key.iter().filter(|_| has_key).map(|(_, value)| value.to_string()).collect_vec();
        let command = format!("{side:?} {} {}", table.unwrap_or_default(), keys.join(" "));
        let is_mixed = outcome.winners.contains(&side.to_opposite()) || !outcome.changes.is_empty();
        match self.run_refusable(|clone| clone.resolve(side, table, &keys))? {
            Ok(report) => {
                self.log("resolve", command);
                outcome.set_report(report);
            }
            Err(error) if !is_mixed => {
                return Err(format!("property 8, refused first side: {command}: {error}"));
            }
            Err(error) if !error.get_hint().unwrap().contains("merge --abort") => {
                return Err(format!("property 8, hint without an abort: {command}: {error}"));
            }
            Err(error) => {
                self.log("refused resolve", format_args!("{command}: {error}"));
                return match self.get_user().clone.list_conflicts().unwrap() == listed {
                    true => Ok(false),
                    false => Err(format!("property 8, refusal that changed the merge: {command}")),
                };
            }
        }
        outcome.winners.push(side);
        Ok(true)
    }

    fn log_conflicts(&mut self, conflicts: &[ConflictReport]) {
        for ConflictReport { kind, schema_version, message, .. } in conflicts {
            self.log(&format!("{kind:?} conflict"), format_args!("at {schema_version}: {message}"));
        }
    }

    /// Adds the events of a complete resolution. `sides` are ours and theirs before the merge.
    fn record_outcome(
        &mut self,
        Outcome { winners, changes, commit, listing }: Outcome,
        sides: &[BranchState; 2],
        uncommitted: &Batch,
    ) -> Result<(), String> {
        self.log("listing", format_listing(&listing));
        let [mut ours, theirs] = sides.each_ref().map(|side| side.events.clone());
        if let Some(commit) = commit {
            let events: EventSet =
                changes.iter().map(|&it| self.add_event(Action::Write(vec![it]))).collect();
            let snapshots =
                vec![sides[0].rows.clone(), sides[1].rows.clone(), self.read_head()?.rows];
            for &id in &events {
                self.ledger.record_footprints(id, &snapshots.iter().collect_vec());
            }
            // The statements count as ours in the later rounds.
            ours.extend(&events);
            self.add_commit(commit, Batch { events, snapshots, ..Batch::default() });
        }
        let discardable = list_discardable_changes(&self.ledger, [&ours, &theirs]);
        for write in listing.discarded.chunks(1) {
            let changes = find_listed_changes(&self.ledger, write, &self.commits, uncommitted);
            if !changes.is_empty() && changes.is_disjoint(&discardable) {
                return Err(format!("property 7, discarded unrelated write: {}", write[0]));
            }
        }
        let [discarded, kept] = [&listing.discarded, &listing.kept]
            .map(|writes| find_listed_changes(&self.ledger, writes, &self.commits, uncommitted));
        let mut decision = Decision { discarded, kept };
        for side in [Side::Ours, Side::Theirs] {
            if !winners.contains(&side.to_opposite()) {
                let sides = if side == Side::Ours { [&ours, &theirs] } else { [&theirs, &ours] };
                check_winning_changes(&self.ledger, &decision, sides, &changes)?;
            }
        }
        // A change that is both discarded and kept is optional.
        decision.kept.extend(list_possibly_stashed_changes(
            &self.ledger,
            &listing.discarded,
            &self.commits,
        ));
        let id = self.add_event(Action::Resolution(decision.clone()));
        if !uncommitted.events.is_empty() {
            // The listing does not say which part of the resolution is among the uncommitted changes.
            self.ledger.events[id].is_optional = true;
            let dropped = decision.discarded.iter().filter(|it| uncommitted.events.contains(&it.0));
            let batch = &mut self.users[self.user_index].uncommitted;
            batch.dropped_changes.extend(dropped);
            let is_committed = |id| self.commits.iter().any(|it| it.commit_ids.contains(&id));
            let writes = listing.discarded.into_iter().filter(|it| !is_committed(it.commit));
            batch.dropped_writes.extend(writes);
            let id = self.add_event(Action::Resolution(decision));
            self.get_user_mut().uncommitted.events.insert(id);
        }
        Ok(())
    }

    /// Writes a new title or removes a slug if that settles `conflict`, and returns whether it did.
    fn resolve_with_sql(
        &mut self,
        conflict: &ConflictReport,
        outcome: &mut Outcome,
    ) -> Result<bool, String> {
        let tokens = [&conflict.ours, &conflict.theirs].into_iter().filter_map(find_token);
        let (column, value) = match (conflict.kind, &conflict.columns[..]) {
            (ConflictKind::Cell, [name]) if name == "title" => {
                let number = 1000 + self.ledger.events.len() + outcome.changes.len();
                (Column::Title, Some(number as i64))
            }
            (ConflictKind::Unique, _) => (Column::Slug, None),
            _ => return Ok(false),
        };
        let is_committed = self.get_user().uncommitted.events.is_empty();
        let Some(token) = tokens.dedup().exactly_one().ok().filter(|_| is_committed) else {
            return Ok(false);
        };
        let literal = value.map_or("NULL".to_owned(), |value| value.to_string());
        let (table, name) = (&conflict.table, column.get_name());
        let sql = format!("UPDATE {table} SET {name} = {literal} WHERE token = {token}");
        self.log("resolve --sql", &sql);
        outcome.set_report(self.get_user().clone.resolve_with_sql(&sql).map_err(format_error)?);
        outcome.changes.push(Change { token, effect: Effect::Set(column, value) });
        Ok(true)
    }
}
