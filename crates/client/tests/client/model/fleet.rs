//! Runs one history on a node, four clones and an administrator's clone.

use std::collections::BTreeSet;
use std::fmt;

use anabranch_client::{
    ConflictPolicy, MigrationFile, PushOptions, Repository, SchemaVersion, UpgradeMode,
};

use super::Counts;
use super::action::{Action, CLONE_COUNT, Command, Plan, Resolution};
use super::commands::*;
use super::ledger::FIRST_STATEMENT_ID;
use super::schema::{Contents, INITIAL_ROWS, INITIAL_SCHEMA, Migration, WriteId};
use super::user::{Record, User};
use crate::support::{Remote, SWITCH, TestClone};

/// What the resolutions of a history have reported.
#[derive(PartialEq)]
pub struct Decisions {
    discarded: BTreeSet<WriteId>,
    returned: BTreeSet<WriteId>,
    /// The row and the value of each statement.
    assignments: BTreeSet<(String, Option<i64>)>,
}

pub struct Outcome {
    pub contents: Contents,
    pub conflicted_rows: BTreeSet<(i64, String)>,
    pub decisions: Decisions,
    pub counts: Counts,
    transcript: String,
}

impl fmt::Display for Outcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}\n{:?}\n{:?}", self.transcript, self.conflicted_rows, self.contents)
    }
}

pub struct Fleet {
    clones: Vec<TestClone>,
    admin: TestClone,
    /// Follows the remote, and writes nothing.
    observer: TestClone,
    remote: Remote,
    state: RemoteState,
    record: Record,
    /// The migrations that are not applied yet, the next one last.
    remaining_migrations: Vec<Migration>,
    /// The migrations that the administrator has applied and not yet published.
    staged_migrations: Vec<Migration>,
    /// The version before each published migration that is not an inserted one.
    old_versions: Vec<SchemaVersion>,
}

impl Fleet {
    pub fn run_plan(plan: &Plan) -> Result<Outcome, String> {
        let remote = Remote {
            shares_store: plan.shares_store,
            ..Remote::start(&[INITIAL_SCHEMA], INITIAL_ROWS)
        };
        let mut fleet = Self {
            clones: (0..CLONE_COUNT).map(|index| remote.create_clone(&index.to_string())).collect(),
            admin: remote.open_clone("founder", remote.get_options()),
            observer: remote.create_clone("observer"),
            remote,
            state: RemoteState::default(),
            record: Record::default(),
            remaining_migrations: plan.migrations.clone(),
            staged_migrations: Vec::new(),
            old_versions: Vec::new(),
        };
        let result = plan.actions.iter().try_for_each(|action| fleet.run_action(*action));
        let result = result.and_then(|()| fleet.converge());
        let Record { conflicted_rows, counts, transcript, mut ledger, returned, .. } = fleet.record;
        let transcript = transcript.join("\n");
        result.map_err(|failure| format!("{failure}\n{transcript}"))?;
        // One conflict can need a statement at each of several versions.
        let mut contents = fleet.state.contents;
        contents.receipts.retain(|&id| id < FIRST_STATEMENT_ID);
        ledger.overruled.retain(|&id| id < FIRST_STATEMENT_ID);
        let statements = ledger.writes.split_off(&FIRST_STATEMENT_ID).into_values();
        let assignments = statements.map(|it| (it.row, it.value)).collect();
        let decisions = Decisions { discarded: ledger.overruled, returned, assignments };
        Ok(Outcome { contents, conflicted_rows, decisions, counts, transcript })
    }

    /// Delivers all work, and checks that every clone then has the remote's rows.
    fn converge(&mut self) -> Result<(), String> {
        for clone in (0..CLONE_COUNT).chain(0..CLONE_COUNT) {
            let side = [anabranch_client::Side::Ours, anabranch_client::Side::Theirs][clone % 2];
            let create_action = |command| Action {
                clone,
                command,
                selector: 0,
                resolution: Resolution::Command(side),
            };
            self.clones[clone]
                .commit("last")
                .map_err(|error| format!("stranded clone: {error}"))?;
            if self.clones[clone].get_status().unwrap().branch != MAIN {
                self.run_action(create_action(Command::ToggleBranch))?;
            }
            self.run_action(create_action(Command::Sync))?;
        }
        let ledger = &self.record.ledger;
        let expected = ledger.writes.keys().filter(|id| !ledger.refused.contains(id));
        ledger.check_contents(&self.state.contents, &expected.copied().collect())?;
        let root = self.remote.create_clone("fresh").get_root();
        match self.clones.iter().position(|clone| {
            clone.verify().unwrap().root_hash != root || clone.count_unpushed() > 0
        }) {
            Some(index) => Err(format!("divergence: clone {index} differs from a new clone")),
            None => Ok(()),
        }
    }

    fn run_action(&mut self, action: Action) -> Result<(), String> {
        let Action { clone, command, selector, resolution } = action;
        self.record.action_number += i64::from(!matches!(command, Command::InsertMigration(_)));
        let clone: &Repository = &self.clones[clone];
        let status = clone.get_status().unwrap();
        let (number, branch, version) =
            (self.record.action_number, &status.branch, status.schema_version);
        self.record.transcript.push(format!(
            "{number}: clone {} on {branch} at version {version} and root {:.8}: {command:?}",
            action.clone, status.root_hash
        ));
        let (user, state) = (
            &mut User {
                clone,
                record: &mut self.record,
                resolution,
                is_branch_merge: false,
                is_merge_abandoned: false,
            },
            &mut self.state,
        );
        match command {
            Command::Write { edit, should_commit } => {
                write_row(user, edit, selector, should_commit)?
            }
            Command::Claim if branch == MAIN => claim_issue(user, state, selector)?,
            Command::Claim | Command::Sync => sync_branch(user, state)?,
            Command::Revert => revert_commit(user, selector)?,
            Command::Reset { is_hard } => reset_branch(user, selector, is_hard)?,
            Command::ToggleBranch if branch == MAIN => {
                commit_at_published_version(user)?;
                clone.create_branch(&format!("topic-{number}"), None, true).unwrap();
            }
            Command::ToggleBranch => {
                merge_into_main(user, state, branch)?;
                state.branches.remove(branch);
                self.remote.cluster.create_client("tracker").delete_branch(branch).unwrap();
            }
            Command::MergeRemoteMain => merge_remote_branch(user, MAIN, &state.contents.receipts)?,
            Command::MergeOtherBranch => {
                if let Some((name, writes)) = state.branches.iter().cycle().nth(selector) {
                    merge_remote_branch(user, name, writes)?;
                }
            }
            Command::ToggleExperiment if user.is_experimenting() => abort_experiment(user)?,
            Command::ToggleExperiment => start_experiment(user)?,
            Command::CollectGarbage => drop(clone.collect_garbage(false).unwrap()),
            Command::Pull => {
                let result = clone.pull(None, ConflictPolicy::Stop);
                accept_refusal(user, "pull", result, &state.list_writes(branch))?;
            }
            Command::Push if branch == MAIN => {
                let result = clone.push(PushOptions::default());
                accept_refusal(user, "push", result, &state.list_writes(branch))?;
            }
            Command::Push | Command::Migrate => {
                let result = clone.migrate(anabranch_client::MigrationSource::Remote, None);
                accept_refusal(user, "migrate", result, &state.list_writes(branch))?;
            }
            Command::Stage => self.stage_migration()?,
            Command::Upgrade => self.stage_migration().and_then(|()| self.switch_version())?,
            Command::InsertMigration(migration) => {
                self.apply_migration(migration);
                // Behind a staged migration it has to wait for the switch.
                if self.staged_migrations.len() == 1 {
                    self.switch_version()?;
                }
            }
            Command::Retire { is_forced } => self.retire_version(is_forced),
        }
        self.record_conversions(action.clone, version)?;
        self.observer.migrate_from_remote();
        self.observer.try_sync().map_err(|error| format!("stranded observer: {error}"))?;
        let connection = &mut self.observer.connect_sql().unwrap();
        self.state.contents = Contents::read(connection, &mut self.record.names_by_key)?;
        self.state.acknowledged.extend(&self.state.contents.receipts);
        self.record.ledger.check_contents(&self.state.contents, &self.state.acknowledged)
    }

    /// Records the version of the uncommitted writes of a clone, if it has migrated from `old_version`.
    fn record_conversions(
        &mut self,
        index: usize,
        old_version: SchemaVersion,
    ) -> Result<(), String> {
        let (clone, record) = (&self.clones[index], &mut self.record);
        let version = clone.get_status().unwrap().schema_version;
        if version > old_version {
            let [current, head] = [clone.connect_sql(), clone.connect_sql_at("HEAD")]
                .map(|it| Contents::read(&mut it.unwrap(), &mut record.names_by_key));
            for id in current?.receipts.difference(&head?.receipts) {
                record.ledger.writes.entry(*id).and_modify(|it| it.newest_version = version.0);
            }
        }
        Ok(())
    }

    fn apply_migration(&mut self, migration: Migration) {
        let version = self.admin.migrations.len() as u32 + 1;
        let (name, text) = ("step".into(), migration.get_text().into());
        self.admin.migrations.push(MigrationFile { version: SchemaVersion(version), name, text });
        self.admin.migrate_to(version);
        self.staged_migrations.push(migration);
    }

    fn stage_migration(&mut self) -> Result<(), String> {
        let Some(migration) =
            self.remaining_migrations.pop_if(|_| self.staged_migrations.is_empty())
        else {
            return Ok(());
        };
        self.apply_migration(migration);
        self.record.add_event("stage", format_args!("{migration:?}"));
        let options = PushOptions { upgrade: UpgradeMode::Stage, ..SWITCH };
        self.admin.push(options).map(drop).map_err(|error| format!("failed staging: {error}"))
    }

    fn switch_version(&mut self) -> Result<(), String> {
        let old_version = self.observer.get_status().unwrap().schema_version;
        self.admin.push(SWITCH).map_err(|error| format!("failed upgrade: {error}"))?;
        self.admin.try_sync().map_err(|error| format!("stranded administrator: {error}"))?;
        for migration in std::mem::take(&mut self.staged_migrations) {
            let is_inserted = matches!(migration, Migration::AddTable | Migration::AddColumn);
            self.old_versions.extend((!is_inserted).then_some(old_version));
            if migration == Migration::DeleteSpam {
                let (Contents { receipts, rows, .. }, ledger) =
                    (&self.state.contents, &mut self.record.ledger);
                let is_spam =
                    |row| rows.get(row).is_some_and(|cells| cells.get("is_spam") == Some(&1));
                ledger.dropped.extend(receipts.iter().filter(|id| is_spam(&ledger.writes[id].row)));
                ledger.overruled.extend(&ledger.dropped);
            }
        }
        Ok(())
    }

    fn retire_version(&mut self, is_forced: bool) {
        let Some(&version) = self.old_versions.first() else { return };
        match self.remote.cluster.create_client("tracker").retire_version(MAIN, version, is_forced)
        {
            Ok(()) => self
                .record
                .add_event(if is_forced { "forced retirement" } else { "retirement" }, version),
            Err(error) => return self.record.add_event("refused retirement", error),
        }
        self.old_versions.remove(0);
        self.record.has_retired_version = true;
        if is_forced {
            self.record.forcibly_retired_version = version.0;
        }
        let ledger = &mut self.record.ledger;
        let undelivered = ledger.writes.iter().filter(|(id, write)| {
            is_forced && write.version <= version.0 && !self.state.acknowledged.contains(id)
        });
        ledger.withdrawn.extend(undelivered.map(|(id, _)| id));
    }
}
