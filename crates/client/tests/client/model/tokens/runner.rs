//! Runs one history on a node and three clones, and checks the rows after every step.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_client::{CommitId, Error, ErrorCode, MigrationFile, SchemaVersion, ScriptOptions};
use itertools::Itertools;

use super::super::Counts;
use super::decisions::{
    Batch, BranchState, check_inverted_choices, create_revert, find_listed_changes, format_listing,
};
use super::edits::{describe_write, format_edit};
use super::ledger::{Action, Change, Decision, Effect, EventId, EventSet, Ledger, Status};
use super::merges::Source;
use super::properties::check_rows;
use super::schema::*;
use super::steps::{CLONE_COUNT, Choice, Command, Edit, Method, Step, StepId};
use crate::support::{Remote, SWITCH, TestClone};

pub const BRANCH_NAMES: [&str; 2] = ["main", "topic"];

/// The greatest power of 4 that an insert or an increment adds.
const MAX_AMOUNT: i64 = 1 << 60;

/// A clone, and what its user knows that it has.
pub struct User {
    pub clone: TestClone,
    /// The current branch, with its uncommitted events.
    pub current: BranchState,
    pub other: Option<BranchState>,
    /// An index into [`BRANCH_NAMES`].
    pub branch_index: usize,
    pub uncommitted: Batch,
    /// The local rows of each schema version. The branches of one version share them.
    notes: BTreeMap<u32, BTreeSet<StepId>>,
}

pub struct Runner {
    pub users: Vec<User>,
    admin: TestClone,
    pub remote: Remote,
    pub remote_state: BranchState,
    pub ledger: Ledger,
    /// The index of the clone that runs the current step.
    pub user_index: usize,
    published_migrations: Vec<Migration>,
    pub commits: Vec<Batch>,
    /// The first event of each step that wrote or reverted.
    pub events_by_step: BTreeMap<StepId, EventId>,
    next_amount: i64,
    pub counts: Counts,
    pub transcript: Vec<String>,
}

/// Runs the steps that `next_step` returns, delivers all work, and then reverts it.
pub fn run_history(mut next_step: impl FnMut(&Runner) -> Option<Step>) -> Result<Counts, String> {
    let mut runner = Runner::start(INITIAL_SCHEMA);
    let (initial_rows, mut result) = (runner.remote_state.rows.clone(), Ok(()));
    while result.is_ok()
        && let Some((id, user_index, command)) = next_step(&runner)
    {
        runner.user_index = user_index;
        runner.transcript.push(format!("step {id}, clone {user_index}"));
        result = runner.run_command(id, &command);
    }
    match result.and_then(|()| runner.converge()).and_then(|()| runner.revert_all(&initial_rows)) {
        Ok(()) => Ok(runner.counts),
        Err(failure) => Err(format!("{failure}\n{}", runner.transcript.join("\n"))),
    }
}

pub fn format_error(error: Error) -> String {
    format!("unexpected error: {error}")
}

impl Runner {
    fn start(schema: &str) -> Self {
        let remote = Remote::start(&[schema], INITIAL_ROWS);
        let admin = remote.open_clone("founder", remote.get_options());
        let rows = read_snapshot(&mut admin.connect_sql().unwrap()).unwrap();
        let (mut ledger, mut events) = (Ledger::default(), EventSet::new());
        ledger.add_event(Action::Write(describe_write(&Snapshot::new(), &rows, None)), &mut events);
        ledger.record_footprints(0, &[&rows]);
        let remote_state = BranchState { events, rows };
        let create_user = |index: usize| User {
            clone: remote.create_clone(&index.to_string()),
            current: remote_state.clone(),
            other: None,
            branch_index: 0,
            uncommitted: Batch::default(),
            notes: BTreeMap::new(),
        };
        Self {
            users: (0..CLONE_COUNT).map(create_user).collect(),
            admin,
            remote,
            remote_state,
            ledger,
            user_index: 0,
            published_migrations: Vec::new(),
            commits: Vec::new(),
            events_by_step: BTreeMap::new(),
            next_amount: 1,
            counts: Counts::new(),
            transcript: Vec::new(),
        }
    }

    pub fn get_user(&self) -> &User {
        &self.users[self.user_index]
    }

    pub fn get_user_mut(&mut self) -> &mut User {
        &mut self.users[self.user_index]
    }

    fn get_version(&self) -> u32 {
        self.get_user().clone.get_status().unwrap().schema_version.0
    }

    pub fn log(&mut self, name: &str, details: impl std::fmt::Display) {
        *self.counts.entry(name.to_owned()).or_default() += 1;
        self.transcript.push(format!("    {name} {details}"));
    }

    pub fn add_event(&mut self, action: Action) -> EventId {
        self.ledger.add_event(action, &mut self.users[self.user_index].current.events)
    }

    fn run_command(&mut self, id: StepId, command: &Command) -> Result<(), String> {
        let is_on_main = self.get_user().branch_index == 0;
        match *command {
            Command::RestartWithoutCounters => {
                *self = Self::start(&INITIAL_SCHEMA.replace("DEFAULT 0 MERGE SUM", "DEFAULT 0"));
                self.next_amount = 0;
                self.log("start without counters", "");
            }
            Command::Write(ref edit) => self.write_rows(id, edit)?,
            Command::Commit(ref edit) => self.write_rows(id, edit).and_then(|()| self.commit())?,
            Command::WriteLocal => {
                let sql = format!(
                    "INSERT INTO notes (id) VALUES ({id}); \
                     INSERT INTO note_totals VALUES (1, {id}) \
                     ON CONFLICT (id) DO UPDATE SET total = total + {id}"
                );
                self.log("local write", &sql);
                let version = self.get_version();
                self.get_user().clone.run_sql(&sql);
                self.get_user_mut().notes.entry(version).or_default().insert(id);
            }
            Command::Revert(step_id) => {
                self.commit()?;
                let (target, revert_id) =
                    (self.events_by_step.get(&step_id), self.ledger.events.len());
                if let Some(&target) = target
                    && self.revert_commits(&[target])?
                {
                    self.events_by_step.insert(id, revert_id);
                }
            }
            Command::Sync(choice) if is_on_main => self.merge(Source::Sync, choice)?,
            Command::Pull(choice) if is_on_main => self.merge(Source::Pull, choice)?,
            Command::Sync(choice) | Command::Pull(choice) => {
                self.merge(Source::RemoteMain, choice)?
            }
            Command::Merge(choice) if self.get_user().other.is_some() => {
                self.merge(Source::OtherBranch, choice)?
            }
            Command::Switch | Command::Merge(_) => self.switch_branch()?,
            Command::Upgrade(migration) => self.publish_migration(migration)?,
        }
        self.check_user()
    }

    /// Checks the rows of the current clone, with and without its uncommitted changes.
    pub fn check_user(&mut self) -> Result<(), String> {
        let rows = read_snapshot(&mut self.get_user().clone.connect_sql().unwrap())?;
        if rows != self.get_user().current.rows {
            self.transcript.push(format!("    = {}", format_snapshot(&rows)));
        }
        self.get_user_mut().current.rows = rows;
        let user = self.get_user();
        check_rows(&self.ledger, &user.current.events, &user.current.rows)?;
        if !user.uncommitted.events.is_empty() {
            let BranchState { events, rows } = self.read_head()?;
            check_rows(&self.ledger, &events, &rows)
                .map_err(|failure| format!("{failure}, at HEAD {}", format_snapshot(&rows)))?;
        }
        let notes = user.notes.get(&self.get_version()).cloned().unwrap_or_default();
        let expected = [notes.iter().join(", "), notes.iter().sum::<i64>().to_string()];
        let actual =
            ["SELECT id FROM notes ORDER BY id", "SELECT coalesce(sum(total), 0) FROM note_totals"]
                .map(|sql| user.clone.query(sql));
        if actual != expected {
            return Err(format!("property 3, wrong local rows: {actual:?}, expected {expected:?}"));
        }
        Ok(())
    }

    pub fn read_head(&self) -> Result<BranchState, String> {
        let user = self.get_user();
        let rows = read_snapshot(&mut user.clone.connect_sql_at("HEAD").unwrap())?;
        Ok(BranchState { events: &user.current.events - &user.uncommitted.events, rows })
    }

    fn write_rows(&mut self, id: StepId, edit: &Edit) -> Result<(), String> {
        let applied = &self.published_migrations[..self.get_version() as usize - 1];
        let get_key_offset =
            |table| KEY_OFFSET * i64::from(applied.contains(&Migration::OffsetKeys(table)));
        let (user, amount) = (self.get_user(), self.next_amount);
        let sql = format_edit(id, edit, &user.current.rows, amount, get_key_offset);
        let Some(sql) = sql.filter(|_| amount <= MAX_AMOUNT) else {
            self.log("skipped write", "");
            return Ok(());
        };
        match user.clone.run_script(&sql, ScriptOptions::default()) {
            Err(error) if error.get_code() == ErrorCode::Constraint => {
                self.log("skipped write", error);
                return Ok(());
            }
            result => result.map_err(format_error)?,
        };
        let rows = read_snapshot(&mut user.clone.connect_sql().unwrap())?;
        let deleted = if let Edit::Delete(token) = edit { Some(*token) } else { None };
        let write = describe_write(&user.current.rows, &rows, deleted);
        if let Edit::Insert(..) | Edit::Increment(_) = edit {
            self.next_amount = amount.saturating_mul(4);
        }
        let event_id = self.add_event(Action::Write(write));
        self.ledger
            .record_footprints(event_id, &[&self.users[self.user_index].current.rows, &rows]);
        self.ledger.events[event_id].version = Some(self.get_version());
        self.log("write", format_args!("{event_id}: {sql}"));
        self.events_by_step.insert(id, event_id);
        self.get_user_mut().uncommitted.events.insert(event_id);
        self.mark_overwritten_writes(event_id, &rows)?;
        self.check_user()
    }

    /// Marks the uncommitted writes that the write `last_id`, which gave `rows`, has removed from
    /// the net change.
    fn mark_overwritten_writes(&mut self, last_id: EventId, rows: &Snapshot) -> Result<(), String> {
        let (head, last) = (self.read_head()?.rows, self.ledger.get_changes(last_id).to_vec());
        for id in self.get_user().uncommitted.events.clone() {
            let is_overwritten = |change: &Change| {
                let overwrites = |it: &Change| {
                    it.token == change.token
                        && !matches!(it.effect, Effect::FollowKey(_) | Effect::Add(_))
                        && it.get_column().is_none_or(|column| Some(column) == change.get_column())
                };
                let is_unchanged = |column| {
                    let [old, new] = [&head, rows].map(|it| it.get(&change.token));
                    old.zip(new).is_some_and(|(old, new)| {
                        old.stored_cells[&column] == new.stored_cells[&column]
                    })
                };
                matches!(change.effect, Effect::Set(..) | Effect::Add(_))
                    && (id != last_id && last.iter().any(overwrites)
                        || change.get_column().is_some_and(is_unchanged))
            };
            let changes = self.ledger.get_changes(id);
            let is_overwritten = match changes.iter().find(|it| it.effect == Effect::Insert) {
                Some(insert) => !rows.contains_key(&insert.token),
                None => changes.iter().any(is_overwritten),
            };
            self.ledger.events[id].is_optional |= is_overwritten;
            // The commit records the insert with the NULL that an action has since given its reference.
            if let Action::Write(changes) = &mut self.ledger.events[id].action
                && changes.iter().any(|it| it.effect == Effect::Insert)
                && !self.users[self.user_index].uncommitted.merged_events.contains(&id)
            {
                for Change { token, effect } in changes {
                    if let Effect::Set(column, value) = effect
                        && last
                            .contains(&Change { token: *token, effect: Effect::SetNull(*column) })
                    {
                        *value = None;
                    }
                }
            }
        }
        Ok(())
    }

    /// Returns the uncommitted events of the current clone, with the rows before and after them.
    pub fn read_uncommitted(&self) -> Result<Batch, String> {
        let mut batch = self.get_user().uncommitted.clone();
        batch.snapshots.extend([self.read_head()?.rows, self.get_user().current.rows.clone()]);
        Ok(batch)
    }

    pub fn add_commit(&mut self, commit: CommitId, mut batch: Batch) {
        let parents = self.get_user().clone.describe_commit(&commit.to_string()).unwrap().parents;
        batch.commit_ids = [vec![commit], parents].concat();
        for &id in &batch.events {
            self.ledger.events[id].commit = Some(self.commits.len());
        }
        self.log("commit", format_args!("{} is {commit:.12}", self.commits.len()));
        self.commits.push(batch);
    }

    pub fn commit(&mut self) -> Result<(), String> {
        let batch = self.read_uncommitted()?;
        let commit = self.get_user().clone.commit("edit").map_err(format_error)?;
        let user = &mut self.users[self.user_index];
        user.uncommitted = Batch::default();
        let mut seen = &user.current.events - &batch.events;
        for &id in &batch.events {
            // The commit also supersedes the writes that were pulled after the edit.
            let is_write = |it: &&EventId| !self.ledger.get_changes(**it).is_empty();
            let writes = seen.iter().filter(is_write).copied().collect_vec();
            self.ledger.events[id].seen.extend(writes);
            seen.insert(id);
        }
        if let Some(commit) = commit {
            self.add_commit(commit, batch);
        }
        Ok(())
    }

    /// Reverts the commits that have the events `targets` together, and returns whether that made a commit.
    fn revert_commits(&mut self, targets: &[EventId]) -> Result<bool, String> {
        let known = self.get_user().current.events.clone();
        let targets = targets.iter().filter(|id| known.contains(id));
        let indexes =
            targets.filter_map(|&id| self.ledger.events[id].commit).unique().collect_vec();
        if indexes.is_empty() {
            return Ok(false);
        }
        let revisions =
            indexes.iter().map(|&it| self.commits[it].commit_ids[0].to_string()).collect_vec();
        let revisions = revisions.iter().map(String::as_str).collect_vec();
        let report = match self.run_refusable(|clone| clone.revert_commits(&revisions))? {
            Ok(report) => report,
            Err(error) => {
                self.log("refused revert", format_args!("of commits {indexes:?}: {error}"));
                return Ok(false);
            }
        };
        self.log(
            "revert",
            format_args!("of commits {indexes:?}{}", format_listing(&report.writes)),
        );
        let [skipped, discarded, kept] =
            [&report.writes.skipped, &report.writes.discarded, &report.writes.kept]
                .map(|it| find_listed_changes(&self.ledger, it, &self.commits, &Batch::default()));
        let mut revert = Decision { discarded, kept };
        check_inverted_choices(&self.ledger, &revert, indexes.iter().map(|&it| &self.commits[it]))?;
        for &index in &indexes {
            let part = create_revert(&self.ledger, &self.commits[index], &known, &skipped)?;
            revert.discarded.extend(part.discarded);
            revert.kept.extend(part.kept);
        }
        let id = self.add_event(Action::Revert(revert));
        self.check_user()?;
        match report.commit {
            Some(commit) => {
                self.add_commit(commit, Batch { events: [id].into(), ..Batch::default() })
            }
            // The writes were not in effect, as the check has shown, and nothing was recorded.
            None => self.get_user_mut().current.events = known,
        }
        Ok(report.commit.is_some())
    }

    /// Runs a command that may be refused with `conflict`, and must then have changed nothing.
    pub fn run_refusable<T>(
        &self,
        command: impl FnOnce(&TestClone) -> Result<T, Error>,
    ) -> Result<Result<T, Error>, String> {
        let clone = &self.get_user().clone;
        let read_state = || clone.get_status().map(|it| (it.root_hash, it.commit_count)).unwrap();
        let before = read_state();
        match command(clone) {
            Err(error) if error.get_code() != ErrorCode::Conflict => Err(format_error(error)),
            Err(error) if read_state() != before => {
                Err(format!("property 8, refusal that changed the clone: {error}"))
            }
            Err(error) if error.get_hint().is_none() => {
                Err(format!("property 8, refusal without a hint: {error}"))
            }
            result => Ok(result),
        }
    }

    fn switch_branch(&mut self) -> Result<(), String> {
        self.commit()?;
        let user = self.get_user_mut();
        user.branch_index = 1 - user.branch_index;
        let name = BRANCH_NAMES[user.branch_index];
        let result = match user.other.replace(user.current.clone()) {
            Some(other) => {
                user.current = other;
                user.clone.switch_branch(name)
            }
            None => user.clone.create_branch(name, None, true),
        };
        self.log("switch", name);
        result.map_err(format_error)
    }

    fn publish_migration(&mut self, migration: Migration) -> Result<(), String> {
        let (version, text) = (self.admin.migrations.len() as u32 + 1, migration.format_text());
        let text = if self.next_amount == 0 { text.replace(" MERGE SUM", "") } else { text };
        self.log("upgrade", text.split_whitespace().join(" "));
        let file = MigrationFile { version: SchemaVersion(version), name: "step".into(), text };
        self.admin.migrations.push(file);
        self.admin.try_sync().map_err(format_error)?;
        self.admin.migrate_to(version);
        self.published_migrations.push(migration);
        self.admin.push(SWITCH).map(drop).map_err(format_error)
    }

    /// Applies the published migrations to the current branch, without a pull.
    pub fn migrate(&mut self) -> Result<(), String> {
        let (old_version, files) = (self.get_version(), self.admin.migrations.clone());
        if old_version as usize == files.len() {
            return Ok(());
        }
        self.log("migrate", files.len());
        let user = self.get_user_mut();
        let source = anabranch_client::MigrationSource::Files(&files);
        user.clone.migrate(source, None).map_err(format_error)?;
        let notes = user.notes.range(old_version..).flat_map(|(_, it)| it).copied().collect_vec();
        user.notes.entry(files.len() as u32).or_default().extend(notes);
        self.check_user()
    }

    /// Delivers all work, and checks that every clone then has the remote's rows.
    fn converge(&mut self) -> Result<(), String> {
        for index in (0..CLONE_COUNT).chain(0..CLONE_COUNT - 1) {
            let choice = [Choice::Ours, Choice::Theirs][index % 2](Method::All);
            self.user_index = index;
            self.transcript.push(format!("end, clone {index}"));
            self.commit()?;
            if self.get_user().branch_index != 0 {
                self.run_command(0, &Command::Switch)?;
            }
            if self.get_user().other.is_some() {
                self.run_command(0, &Command::Merge(choice))?;
            }
            self.run_command(0, &Command::Sync(choice))?;
        }
        let root = self.remote.create_clone("fresh").get_root();
        match self.users.iter().position(|user| user.clone.get_root() != root) {
            Some(index) => Err(format!("divergence: clone {index} differs from a new clone")),
            None => Ok(()),
        }
    }

    /// Reverts each commit of writes, the newest first. Unless the history has resolutions, which
    /// cannot be reverted, that must restore `initial_rows`.
    fn revert_all(&mut self, initial_rows: &Snapshot) -> Result<(), String> {
        self.transcript.push(format!("reverts, clone {}", self.user_index));
        let (mut has_progress, mut is_first_round) = (true, true);
        while std::mem::take(&mut has_progress) {
            let mut tried_commits = BTreeSet::new();
            for id in (1..self.ledger.events.len()).rev() {
                let (event, known) = (&self.ledger.events[id], &self.get_user().current.events);
                let is_in_effect =
                    |index| self.ledger.get_status((id, index), known) != Status::Discarded;
                if ((0..self.ledger.get_changes(id).len()).any(is_in_effect) || is_first_round)
                    && matches!(event.action, Action::Write(_))
                    && tried_commits.insert(event.commit)
                {
                    has_progress |= self.revert_commits(&[id])?;
                }
            }
            is_first_round = false;
        }
        if !self.ledger.events.iter().any(|it| matches!(it.action, Action::Resolution(_))) {
            self.log("complete revert", "");
            let known = &self.get_user().current.events;
            let mut remaining = self.ledger.list_changes(known).collect_vec();
            remaining.retain(|&(id, _)| self.ledger.get_status(id, known) == Status::Required);
            // Concurrent deletes of a row can each be the only one that had one of its updates.
            let deletes = remaining
                .iter()
                .filter(|it| matches!(it.1.effect, Effect::Delete | Effect::Cascade));
            if !deletes.map(|(_, change)| change.token).all_unique() {
                self.revert_commits(&remaining.iter().map(|(id, _)| id.0).collect_vec())?;
            }
            if self.get_user().current.rows != *initial_rows {
                return Err("property 5, rows that differ from the initial ones: see below".into());
            }
        }
        self.get_user().clone.try_sync().map_err(format_error)?;
        self.check_user()
    }
}
