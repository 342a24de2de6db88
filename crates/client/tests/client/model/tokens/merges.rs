//! Merges and their resolutions, with the checks of property 8.

use anabranch_client::{ConflictKind, ConflictPolicy, ConflictReport, Error, Repository, Side};
use itertools::Itertools;

use super::decisions::{BranchState, create_decision, describe_blind_delete, find_token};
use super::ledger::{Action, Change, Decision, Effect, Write};
use super::runner::{BRANCH_NAMES, Runner, format_error};
use super::schema::Column;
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
    fn run(self, clone: &Repository, other: &str, policy: ConflictPolicy) -> Result<(), Error> {
        match self {
            Self::Sync => clone.sync(None, policy).map(drop),
            Self::Pull => clone.pull(None, policy).map(drop),
            Self::RemoteMain => clone.merge("origin/main", policy).map(drop),
            Self::OtherBranch => clone.merge(other, policy).map(drop),
        }
    }
}

/// Our side and their side, as they were before a merge.
type Sides = [BranchState; 2];

impl Runner {
    /// Merges `source` to the end, and resolves its conflicts by `choice`.
    pub fn merge(&mut self, source: Source, choice: Choice) -> Result<(), String> {
        if matches!(source, Source::RemoteMain | Source::OtherBranch) {
            self.commit()?;
        }
        self.migrate()?;
        let user = self.get_user();
        let other_name = BRANCH_NAMES[1 - user.branch_index];
        let theirs = user.other.as_ref().filter(|_| source == Source::OtherBranch);
        let sides = [user.current.clone(), theirs.unwrap_or(&self.remote_state).clone()];
        let (side, method) = match choice {
            Choice::Ours(method) => (Side::Ours, method),
            Choice::Theirs(method) => (Side::Theirs, method),
        };
        self.get_user_mut().current.events.extend(&sides[1].events);
        self.log(&format!("{source:?}"), format_args!("{choice:?}"));
        let run_merge = |runner: &Self, policy| {
            runner.run_refusable(|clone| source.run(clone, other_name, policy))
        };
        if run_merge(self, ConflictPolicy::Stop)?.is_err() {
            let mut is_complete = false;
            if method == Method::Policy {
                self.preview_policy(source, other_name, &sides, side)?;
                let result = run_merge(self, ConflictPolicy::Choose(side))?;
                is_complete = result.is_ok();
                let name = if is_complete { "policy" } else { "stopped policy" };
                self.log(name, result.err().map_or(String::new(), |error| error.to_string()));
            }
            if !is_complete {
                self.resolve_conflicts(&sides, side, method)?;
            }
            self.check_user()?;
            run_merge(self, ConflictPolicy::Stop)?
                .map_err(|error| format!("property 8, conflict after a resolution: {error}"))?;
        }
        if source == Source::Sync {
            self.remote_state = self.read_head()?;
        }
        Ok(())
    }

    /// A policy prints no conflicts. It may cost only what a user who chooses `side` in a copy of the
    /// clone is shown.
    fn preview_policy(
        &mut self,
        source: Source,
        other_name: &str,
        sides: &Sides,
        side: Side,
    ) -> Result<(), String> {
        let path = self.remote.get_path("copy");
        copy_directory(self.get_user().clone.get_directory(), &path);
        let copy = self.remote.open_clone("copy", self.remote.get_options());
        let source = if source == Source::Sync { Source::Pull } else { source };
        let mut is_stopped = source.run(&copy, other_name, ConflictPolicy::Stop).is_err();
        for _ in 0..MAX_ROUND_COUNT {
            let conflicts = copy.list_conflicts().map_err(format_error)?;
            if !is_stopped || conflicts.is_empty() {
                break;
            }
            self.record_decision(&conflicts, sides, side);
            is_stopped = copy.resolve(side, None, &[]).is_ok();
        }
        drop(copy);
        std::fs::remove_dir_all(path).unwrap();
        Ok(())
    }

    fn resolve_conflicts(
        &mut self,
        sides: &Sides,
        side: Side,
        method: Method,
    ) -> Result<(), String> {
        for round in 0..MAX_ROUND_COUNT {
            let conflicts = self.get_user().clone.list_conflicts().map_err(format_error)?;
            if conflicts.is_empty() && round == 0 {
                return Err("property 8, stopped merge without conflicts: see below".into());
            } else if conflicts.is_empty() {
                return Ok(());
            }
            if method == Method::Sql && self.resolve_with_sql(&conflicts[0])? {
                continue;
            }
            let is_opposite = method == Method::Alternating && round % 2 == 1;
            let side = if is_opposite { side.to_opposite() } else { side };
            // The hint of a refused choice names the other side and `--sql`.
            let attempts =
                [method, Method::Key].into_iter().cartesian_product([side, side.to_opposite()]);
            let mut is_resolved = false;
            for (method, side) in attempts {
                is_resolved = is_resolved || self.choose_side(sides, side, method)?;
            }
            if !is_resolved {
                self.delete_conflicting_row(&conflicts[0], sides)?;
            }
        }
        Err("property 8, conflicts without end: see below".into())
    }

    /// Returns whether `resolve` has decided conflicts for `side`.
    fn choose_side(&mut self, sides: &Sides, side: Side, method: Method) -> Result<bool, String> {
        let listed = self.get_user().clone.list_conflicts().map_err(format_error)?;
        let (table, key) = (&listed[0].table, &listed[0].key);
        let has_key = matches!(method, Method::Key | Method::Alternating);
        let table = (has_key || method == Method::Table).then_some(table.as_str());
        let keys = key.iter().filter(|_| has_key).map(|(_, value)| value.to_string()).collect_vec();
        let is_selected = |conflict: &&ConflictReport| {
            let related = conflict.related_rows.iter().map(|(table, key)| (table, key));
            related.chain([(&conflict.table, &conflict.key)]).any(|(row_table, row_key)| {
                table.is_none_or(|table| table == row_table) && (!has_key || row_key == key)
            })
        };
        let selected = listed.iter().filter(is_selected).cloned().collect_vec();
        let result = self.run_refusable(|clone| clone.resolve(side, table, &keys))?;
        // A choice can succeed for the listed conflicts, and be refused for one that depends on them.
        let is_decided =
            result.is_ok() || self.get_user().clone.list_conflicts().unwrap() != listed;
        if is_decided {
            self.record_decision(&selected, sides, side);
        }
        let command = format!("{side:?} {} {}", table.unwrap_or_default(), keys.join(" "));
        match result {
            Ok(_) => self.log("resolve", command),
            Err(error) => self.log("refused resolve", format_args!("{command}: {error}")),
        }
        Ok(is_decided)
    }

    fn record_decision(&mut self, conflicts: &[ConflictReport], sides: &Sides, winner: Side) {
        for ConflictReport { kind, schema_version, message, .. } in conflicts {
            self.log(&format!("{kind:?} conflict"), format_args!("at {schema_version}: {message}"));
        }
        let [ours, theirs] = sides;
        let (winner, loser) = if winner == Side::Ours { (ours, theirs) } else { (theirs, ours) };
        let decision = create_decision(&self.ledger, conflicts, winner, loser);
        self.transcript.push(format!("    {decision:?}"));
        self.add_event(Action::Decision(decision));
    }

    /// Deletes the row of a conflict that no side can win.
    fn delete_conflicting_row(
        &mut self,
        conflict: &ConflictReport,
        sides: &Sides,
    ) -> Result<(), String> {
        let key =
            conflict.key.iter().map(|(name, value)| format!("{name} = {value}")).join(" AND ");
        let sql = format!("DELETE FROM {} WHERE {key}", conflict.table);
        self.log(
            &format!("delete for a {:?} conflict", conflict.kind),
            format_args!("{sql}; for {}", conflict.message),
        );
        let report = self.get_user().clone.resolve_with_sql(&sql);
        let report = report.map_err(|error| format!("property 8, refused SQL: {error}"))?;
        if report.resolved_count == 0 {
            return Err(format!("property 8, no hint works: {}", conflict.message));
        }
        let write = describe_blind_delete(&self.ledger, conflict, sides);
        self.add_event(Action::Decision(Decision::default()));
        let id = self.add_event(Action::Write(write));
        self.ledger.events[id].is_optional = true;
        Ok(())
    }

    /// Writes a new title or removes a slug if that settles `conflict`, and returns whether it did.
    fn resolve_with_sql(&mut self, conflict: &ConflictReport) -> Result<bool, String> {
        let tokens = [&conflict.ours, &conflict.theirs].into_iter().filter_map(find_token);
        let (column, value) = match (conflict.kind, &conflict.columns[..]) {
            (ConflictKind::Cell, [name]) if name == "title" => {
                (Column::Title, Some(1000 + self.ledger.events.len() as i64))
            }
            (ConflictKind::Unique, _) => (Column::Slug, None),
            _ => return Ok(false),
        };
        let is_committed = self.get_user().uncommitted.is_empty();
        let Some(token) = tokens.dedup().exactly_one().ok().filter(|_| is_committed) else {
            return Ok(false);
        };
        let literal = value.map_or("NULL".to_owned(), |value| value.to_string());
        let (table, name) = (&conflict.table, column.get_name());
        let sql = format!("UPDATE {table} SET {name} = {literal} WHERE token = {token}");
        self.log("resolve --sql", format_args!("{sql}; for {}", conflict.message));
        self.get_user().clone.resolve_with_sql(&sql).map_err(format_error)?;
        self.add_event(Action::Decision(Decision::default()));
        let changes = vec![Change { token, effect: Effect::Set(column, value) }];
        self.add_event(Action::Write(Write { changes, ..Write::default() }));
        Ok(true)
    }
}
