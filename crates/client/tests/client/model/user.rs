//! A user who resolves conflicts and follows hints.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_client::{
    ConflictKind, ConflictPolicy, ConflictReport, Error, ErrorCode, ListedWrite, MigrationSource,
    NamedRow, Repository, Side, Value, WriteListing,
};
use itertools::Itertools;

use super::Counts;
use super::action::Resolution;
use super::commands::MAIN;
use super::ledger::{Effect, Ledger, Write, is_within};
use super::schema::{Contents, WriteId, format_key, get_event_table};
use crate::support::SWITCH;

/// A command that still fails after this many hints and resolutions has stranded its clone.
const MAX_ATTEMPT_COUNT: usize = 24;

/// One cell can conflict at each version, and in the commits as well as in the uncommitted changes.
const MAX_SCRIPT_COUNT: usize = 6;

/// What has happened in one history.
#[derive(Default)]
pub struct Record {
    pub ledger: Ledger,
    pub names_by_key: BTreeMap<String, String>,
    /// The writes that a revert has undone in some clone.
    pub reverted: BTreeSet<WriteId>,
    /// The discarded writes that a later resolution has listed as kept.
    pub returned: BTreeSet<WriteId>,
    /// The number of the current action, without an inserted migration.
    pub action_number: i64,
    /// Each action that had conflicts, with the issues that they concerned.
    pub conflicted_rows: BTreeSet<(i64, String)>,
    /// The newest version that was retired by force, or 0.
    pub forcibly_retired_version: u32,
    pub has_retired_version: bool,
    /// The number of powers of 4 that inserts and increments have added to `views`.
    pub amount_count: u32,
    /// The number of writes that `resolve --sql` has made.
    pub statement_count: i64,
    /// Those whose merges are not complete.
    pub pending_statements: BTreeMap<WriteId, Write>,
    pub counts: Counts,
    pub transcript: Vec<String>,
}

impl Record {
    pub fn add_event(&mut self, name: &str, details: impl std::fmt::Display) {
        *self.counts.entry(name.to_owned()).or_default() += 1;
        self.transcript.push(format!("    {name} {details}"));
    }

    pub fn list_named_rows(&self, conflict: &ConflictReport) -> BTreeSet<String> {
        let related_keys = conflict.related_rows.iter().map(|(_, key)| key);
        let rows =
            related_keys.chain([&conflict.key]).chain(&conflict.ours).chain(&conflict.theirs);
        let names = rows.flatten().filter_map(|(column, value)| match column.as_str() {
            "name" => Some(value.to_string()),
            "id" => self.names_by_key.get(&value.to_string()).cloned(),
            _ => None,
        });
        names.collect()
    }

    fn add_conflicts(&mut self, conflicts: &[ConflictReport], winner: Side) {
        for conflict @ ConflictReport { kind, schema_version, message, .. } in conflicts {
            let rows = self.list_named_rows(conflict);
            let details = format!("at version {schema_version} of {rows:?}, {winner:?}: {message}");
            self.add_event(&format!("{kind:?} conflict"), details);
        }
    }

    fn add_conflicted_rows(&mut self, rows: Vec<String>) {
        let issues = rows.iter().map(|row| row.split('/').next().unwrap().to_owned());
        self.conflicted_rows.extend(issues.map(|issue| (self.action_number, issue)));
    }

    pub fn find_listed_row(&self, listed: &ListedWrite) -> Option<String> {
        self.find_row(&listed.table, &listed.key)
    }

    pub fn find_row(&self, table: &str, key: &NamedRow) -> Option<String> {
        let key = key[0].1.to_string();
        match table {
            "issues" | "comments" => self.names_by_key.get(&key).cloned(),
            "notes" => Some(key),
            _ => None,
        }
    }
}

pub struct User<'a> {
    pub clone: &'a Repository,
    pub record: &'a mut Record,
    pub resolution: Resolution,
    /// Whether the current command merges a branch, and is therefore no sync or pull.
    pub is_branch_merge: bool,
    /// Whether a hint has said to leave the current branch instead of merging into it.
    pub is_merge_abandoned: bool,
}

impl User<'_> {
    pub fn read_contents(&mut self) -> Result<Contents, String> {
        Contents::read(&mut self.clone.connect_sql().unwrap(), &mut self.record.names_by_key)
    }

    pub fn read_head(&mut self) -> Result<Contents, String> {
        Contents::read(
            &mut self.clone.connect_sql_at("HEAD").unwrap(),
            &mut self.record.names_by_key,
        )
    }

    /// Records each delete that cancels an insert which is missing from `committed`. They share a
    /// commit, which records only the net change.
    pub fn record_net_changes(&mut self, committed: &Contents) -> Result<(), String> {
        let (uncommitted, ledger) =
            (&self.read_contents()?.receipts - &committed.receipts, &mut self.record.ledger);
        ledger.record_replacements(committed, &uncommitted);
        let mut first_effects = BTreeMap::new();
        for (_, write) in ledger.writes.iter_mut().filter(|(id, _)| uncommitted.contains(id)) {
            let first_effect = *first_effects.entry(write.row.clone()).or_insert(write.effect);
            write.cancels_insert = (first_effect, write.effect) == (Effect::Insert, Effect::Delete);
        }
        let writes = ledger.writes.iter().filter(|(id, _)| uncommitted.contains(id));
        for id in ledger.note_deletions.intersection(&uncommitted) {
            let is_reinserted = writes.clone().any(|(later_id, it)| {
                later_id > id && (it.effect, &it.row) == (Effect::Insert, &ledger.writes[id].row)
            });
            ledger.replaced_notes.extend(is_reinserted.then_some(id));
        }
        // The commit of a delete has none of the earlier uncommitted updates and comments of the row.
        let is_dropped = |it: &Write| {
            it.get_column().is_some() || it.effect == Effect::Insert && it.row.contains('/')
        };
        for (id, update) in writes.clone().filter(|(_, write)| is_dropped(write)) {
            if writes.clone().any(|(later_id, later)| {
                later_id > id
                    && later.effect == Effect::Delete
                    && is_within(&update.row, &later.row)
            }) {
                ledger.overruled.insert(*id);
            }
        }
        Ok(())
    }

    pub fn is_experimenting(&self) -> bool {
        self.clone
            .connect_sql()
            .unwrap()
            .query("SELECT experiment FROM issues LIMIT 0", &[])
            .is_ok()
    }

    /// Returns the clone's schema version, without an experiment.
    pub fn get_published_version(&self) -> u32 {
        self.clone.get_status().unwrap().schema_version.0 - u32::from(self.is_experimenting())
    }

    /// Returns whether `side` must be able to win every conflict. In a branch merge, the losing write
    /// can be at a retired version, where nothing can be discarded.
    fn must_win(&self, side: Side) -> bool {
        side == Side::Theirs && !(self.is_branch_merge && self.record.has_retired_version)
    }

    /// Runs `command`, which merges a side that has `their_writes`, until it succeeds.
    pub fn run_to_completion(
        &mut self,
        name: &str,
        their_writes: &BTreeSet<WriteId>,
        command: impl Fn(&Repository, ConflictPolicy) -> Result<WriteListing, Error>,
    ) -> Result<(), String> {
        let mut last_error = String::new();
        self.is_branch_merge = name.starts_with("merge");
        for _ in 0..MAX_ATTEMPT_COUNT {
            let Err(error) = command(self.clone, ConflictPolicy::Stop) else {
                self.record.add_event(name, "");
                return self.read_contents().map(drop);
            };
            last_error = error.to_string();
            self.record.transcript.push(format!("    {name} failed: {error}"));
            let conflicts = self
                .clone
                .list_conflicts()
                .map_err(|error| format!("no conflict list: {error}"))?;
            match (error.get_code(), self.resolution) {
                (ErrorCode::Conflict, Resolution::Policy(side)) if !conflicts.is_empty() => {
                    let mut choices = self.start_choices(their_writes)?;
                    self.record.add_conflicts(&conflicts, side);
                    self.record_choice(&mut choices, &conflicts, side, false);
                    match command(self.clone, ConflictPolicy::Choose(side)) {
                        Ok(listing) => {
                            self.record.add_event("policy", "");
                            // Only its listing shows the conflicts of the later versions.
                            let writes = listing.discarded.iter();
                            let rows = writes.filter_map(|it| self.record.find_listed_row(it));
                            self.record.add_conflicted_rows(rows.collect());
                            return self.record_listing(choices, &listing);
                        }
                        Err(Error::AfterResolution {
                            discarded_writes: discarded,
                            accepted_losses,
                            ..
                        }) => {
                            let listing = WriteListing {
                                discarded,
                                accepted_losses,
                                ..WriteListing::default()
                            };
                            self.record_listing(choices, &listing)?;
                        }
                        Err(error) if self.must_win(side) => {
                            return Err(format!("refused theirs: {error}"));
                        }
                        Err(error) => {
                            self.record.add_event("stopped policy", &error);
                            self.resolution = Resolution::Command(side);
                        }
                    }
                }
                _ => self.follow_hint(&error, their_writes)?,
            }
            if std::mem::take(&mut self.is_merge_abandoned) {
                self.record.add_event("abandoned merge", "");
                return Ok(());
            }
        }
        Err(format!("stranded clone: {name} keeps failing with: {last_error}"))
    }

    /// Does what the hint of `error` says, and then what the hints of that command say.
    pub fn follow_hint(
        &mut self,
        error: &Error,
        their_writes: &BTreeSet<WriteId>,
    ) -> Result<(), String> {
        let (clone, mut hint, mut message) = (self.clone, error.get_hint(), error.to_string());
        for _ in 0..MAX_ATTEMPT_COUNT {
            let text = hint.unwrap_or_default();
            let commands =
                text.split('`').filter_map(|part| part.strip_prefix("anabranch ")).collect_vec();
            let should_abort = commands.contains(&"migrate abort") && self.is_experimenting();
            let command =
                if should_abort { "migrate abort" } else { commands.first().unwrap_or(&"") };
            let result = match command.split(' ').collect_vec()[..] {
                ["conflicts"] => self.resolve_conflicts(their_writes)?,
                ["migrate"] => clone.migrate(MigrationSource::Remote, None).map(drop),
                ["migrate", "--from-branch", name] => {
                    clone.migrate(MigrationSource::Branch(name), None).map(drop)
                }
                ["migrate", "abort"] => match clone.abort_migration() {
                    Ok(report)
                        if !report.skipped_commits.is_empty() || report.has_skipped_changes =>
                    {
                        return Err(format!("abort skips a write that fits: {report:?}"));
                    }
                    result => result.map(drop),
                },
                ["push", "--upgrade"] => clone.push(SWITCH).map(drop),
                ["merge", name] => clone.merge(name, ConflictPolicy::Stop).map(drop),
                ["pull"] => clone.pull(None, ConflictPolicy::Stop).map(drop),
                ["sync", ..] => clone.sync(None, ConflictPolicy::Stop).map(drop),
                ["commit", ..] => {
                    clone.commit(&format!("commit {:03}", self.record.action_number)).map(drop)
                }
                // The branch is at a version that was retired by force, and is delivered through `main`.
                ["switch", "main"] if self.is_branch_merge => {
                    self.is_merge_abandoned = true;
                    clone.abort_merge().map(drop)
                }
                // The commits were written at a version that was retired by force.
                ["show", _] => Ok(()),
                _ => {
                    return Err(format!(
                        "stranded clone: no command in the hint {text:?} of: {message}"
                    ));
                }
            };
            let Err(error) = result else {
                self.record.transcript.push(format!("    hinted {command}"));
                return self.read_contents().map(drop);
            };
            self.record.transcript.push(format!("    hinted {command} failed: {error}"));
            (hint, message) = (error.get_hint(), error.to_string());
        }
        Err(format!("stranded clone: the hints form a cycle at: {message}"))
    }

    fn resolve_conflicts(
        &mut self,
        their_writes: &BTreeSet<WriteId>,
    ) -> Result<Result<(), Error>, String> {
        let (Resolution::Policy(side) | Resolution::Command(side) | Resolution::Sql(side)) =
            self.resolution;
        let (mut choices, mut listing) =
            (self.start_choices(their_writes)?, WriteListing::default());
        let mut scripts = Vec::new();
        for _ in 0..MAX_ATTEMPT_COUNT {
            let conflicts = self
                .clone
                .list_conflicts()
                .map_err(|error| format!("no conflict list: {error}"))?;
            if conflicts.is_empty() {
                return self.record_listing(choices, &listing).map(Ok);
            }
            self.record.add_conflicts(&conflicts, side);
            let rows = conflicts.iter().flat_map(|it| self.record.list_named_rows(it));
            self.record.add_conflicted_rows(rows.collect());
            // Without a table, `resolve` would also decide the conflicts that it reveals.
            let table = &conflicts[0].table;
            // The method must not depend on which other conflicts are listed with those of cells.
            let script: String =
                conflicts.iter().filter_map(|it| format_resolution(it, side)).collect();
            // If a later choice has discarded the statements, their conflicts need a side.
            let mut is_sql = matches!(self.resolution, Resolution::Sql(_))
                && !script.is_empty()
                && scripts.iter().filter(|it| **it == script).count() < MAX_SCRIPT_COUNT;
            scripts.push(script.clone());
            let mut result = if is_sql {
                self.record.add_event("resolve --sql", &script);
                let receipts = self.record_statements(&choices, &conflicts, side);
                self.clone.resolve_with_sql(&(script + &receipts))
            } else {
                self.clone.resolve(side, Some(table), &[])
            };
            // Statements cannot write a retired version, or decide every conflict of a key.
            if let Err(error) = &result
                && error.get_hint().is_some_and(|it| it.starts_with("choose a side"))
            {
                self.record.add_event("refused resolve --sql", error);
                (is_sql, result) = (false, self.clone.resolve(side, Some(table), &[]));
            }
            let mut winner = side;
            // A side can be impossible, as when a migration drops its row. The hint names the other.
            if let Err(error) = &result
                && error.get_code() == ErrorCode::Conflict
                && !is_sql
            {
                self.record.add_event("impossible side", error);
                if self.must_win(side) && !choices.winners.contains(&Side::Ours) {
                    return Err(format!("refused theirs: {error}"));
                }
                let names_abort =
                    |error: &Error| error.get_hint().is_some_and(|it| it.contains("merge --abort"));
                let is_abort_hinted = names_abort(error);
                winner = side.to_opposite();
                result = self.clone.resolve(winner, Some(table), &[]);
                if result.as_ref().is_err_and(|error| is_abort_hinted || names_abort(error)) {
                    self.record.add_event("merge --abort", "");
                    self.resolution = Resolution::Command(winner);
                    let needs_sync = result.is_err_and(|it| {
                        it.get_hint().is_some_and(|hint| hint.contains("`anabranch sync`"))
                    });
                    let is_on_main = self.clone.get_status().unwrap().branch == MAIN;
                    self.is_merge_abandoned = needs_sync && !is_on_main && self.is_branch_merge;
                    return Ok(self.clone.abort_merge().and_then(|_| {
                        match needs_sync && is_on_main {
                            true => self.clone.sync(None, ConflictPolicy::Stop).map(drop),
                            false => Ok(()),
                        }
                    }));
                }
            }
            match result {
                Ok(report) => listing = report.writes,
                Err(error) => return Ok(Err(error)),
            }
            let decided = conflicts.iter().filter(|it| is_sql || it.table == *table);
            self.record_choice(&mut choices, &decided.cloned().collect_vec(), winner, is_sql);
        }
        Err("stranded clone: resolving reveals conflicts without end".into())
    }

    /// Adds a write of the current action to the ledger, and returns the insert of its receipt.
    pub fn record_write(&mut self, row: &str, effect: Effect, seen: BTreeSet<WriteId>) -> String {
        let version = self.get_published_version();
        let id = self.record.action_number;
        if version <= self.record.forcibly_retired_version {
            self.record.ledger.withdrawn.insert(id);
        }
        self.record.ledger.writes.insert(
            id,
            Write {
                row: row.to_owned(),
                effect,
                value: Some(id),
                seen,
                version,
                newest_version: version,
                cancels_insert: false,
            },
        );
        let event = get_event_table(id).map(|table| {
            let key = format_key(&mut self.clone.connect_sql().unwrap(), table, &id.to_string());
            format!("; INSERT INTO {table} VALUES ({key}, 'identical')")
        });
        format!("INSERT INTO receipts VALUES ({id}){}", event.unwrap_or_default())
    }
}

/// Returns a statement that gives the conflicting cells the values of `side`.
fn format_resolution(conflict: &ConflictReport, side: Side) -> Option<String> {
    let row = if side == Side::Ours { &conflict.ours } else { &conflict.theirs };
    let row = row.as_ref().filter(|_| conflict.kind == ConflictKind::Cell)?;
    let format_cell =
        |(column, value): &(String, Value)| format!("{column} = {}", value.to_sql_literal());
    let cells = row
        .iter()
        .filter(|(column, _)| conflict.columns.contains(column))
        .map(format_cell)
        .join(", ");
    Some(format!("UPDATE {} SET {cells} WHERE {};", conflict.table, format_cell(&conflict.key[0])))
}
