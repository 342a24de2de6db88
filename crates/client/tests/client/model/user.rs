//! A user who resolves conflicts and follows hints, and records which writes that overrules.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_client::{
    ConflictKind, ConflictPolicy, ConflictReport, Error, ErrorCode, MigrationSource, Repository,
    Side, Value,
};
use itertools::Itertools;

use super::Counts;
use super::action::Resolution;
use super::ledger::{Effect, Ledger, Write, is_within};
use super::schema::{Contents, WriteId, format_key, get_event_table};
use crate::support::SWITCH;

/// A command that still fails after this many hints and resolutions has stranded its clone.
const MAX_ATTEMPT_COUNT: usize = 24;

/// What has happened in one history.
#[derive(Default)]
pub struct Record {
    pub ledger: Ledger,
    pub names_by_key: BTreeMap<String, String>,
    /// The writes that a resolution or a revert has decided about. An opposite decision conflicts.
    pub decided: BTreeSet<WriteId>,
    /// Those of them that a revert has undone in some clone.
    pub reverted: BTreeSet<WriteId>,
    /// The updates that have lost a conflict of the current merge, and must not be visible after it.
    pub defeated: BTreeSet<WriteId>,
    /// The number of the current action, without an inserted migration.
    pub action_number: i64,
    /// Each action that had conflicts, with the issues that they concerned.
    pub conflicted_rows: BTreeSet<(i64, String)>,
    /// The newest version that was retired by force, or 0.
    pub forcibly_retired_version: u32,
    /// The number of powers of 4 that inserts and increments have added to `views`.
    pub amount_count: u32,
    /// The actions in which a merge was aborted because neither side could win, with their number of aborts.
    pub abort_counts: BTreeMap<i64, usize>,
    pub counts: Counts,
    pub transcript: Vec<String>,
}

impl Record {
    pub fn add_event(&mut self, name: &str, details: impl std::fmt::Display) {
        *self.counts.entry(name.to_owned()).or_default() += 1;
        self.transcript.push(format!("    {name} {details}"));
    }
}

pub struct User<'a> {
    pub clone: &'a Repository,
    pub record: &'a mut Record,
    pub resolution: Resolution,
}

impl User<'_> {
    pub fn read_contents(&mut self) -> Result<Contents, String> {
        Contents::read(&mut self.clone.connect_sql().unwrap(), &mut self.record.names_by_key)
    }

    pub fn read_committed_receipts(&mut self) -> Result<BTreeSet<WriteId>, String> {
        let connection = &mut self.clone.connect_sql_at("HEAD").unwrap();
        Ok(Contents::read(connection, &mut self.record.names_by_key)?.receipts)
    }

    /// Records each delete that cancels an insert which is missing from `committed`. They share a
    /// commit, which records only the net change.
    pub fn record_net_changes(&mut self, committed: &BTreeSet<WriteId>) -> Result<(), String> {
        let (uncommitted, ledger) =
            (&self.read_contents()?.receipts - committed, &mut self.record.ledger);
        let mut first_effects = BTreeMap::new();
        for (_, write) in ledger.writes.iter_mut().filter(|(id, _)| uncommitted.contains(id)) {
            let first_effect = *first_effects.entry(write.row.clone()).or_insert(write.effect);
            write.cancels_insert = (first_effect, write.effect) == (Effect::Insert, Effect::Delete);
        }
        // The commit of a delete has none of the row's earlier uncommitted updates.
        let writes = ledger.writes.iter().filter(|(id, _)| uncommitted.contains(id));
        for id in ledger.note_deletions.intersection(&uncommitted) {
            let is_reinserted = writes.clone().any(|(later_id, it)| {
                later_id > id && (it.effect, &it.row) == (Effect::Insert, &ledger.writes[id].row)
            });
            ledger.replaced_notes.extend(is_reinserted.then_some(id));
        }
        for (id, update) in writes.clone().filter(|(_, write)| write.get_column().is_some()) {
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

    /// Runs `command`, which merges a side that has `their_writes`, until it succeeds.
    pub fn run_to_completion<T>(
        &mut self,
        name: &str,
        their_writes: &BTreeSet<WriteId>,
        command: impl Fn(&Repository, ConflictPolicy) -> Result<T, Error>,
    ) -> Result<(), String> {
        let mut last_error = String::new();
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
            // A policy also decides conflicts that nobody sees, and those of cells reveal no others.
            let is_predictable = self.clone.get_status().unwrap().schema_version.0 == 1
                && !self.clone.get_status().unwrap().is_dirty
                && conflicts.iter().all(|conflict| conflict.kind == ConflictKind::Cell)
                && !self.record.ledger.writes.values().any(|write| write.effect == Effect::Delete);
            match (error.get_code(), self.resolution) {
                (ErrorCode::Conflict, Resolution::Policy(side)) if is_predictable => {
                    self.record.defeated.clear();
                    self.record_choice(&conflicts, side, their_writes)?;
                    if command(self.clone, ConflictPolicy::Choose(side)).is_ok() {
                        self.record.add_event("policy", "");
                        return self.check_defeated_writes();
                    }
                }
                _ => self.follow_hint(&error, their_writes)?,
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
                ["migrate", "abort"] => clone.abort_migration().map(drop),
                ["push", "--upgrade"] => clone.push(SWITCH).map(drop),
                ["merge", name] => clone.merge(name, ConflictPolicy::Stop).map(drop),
                ["pull"] => clone.pull(None, ConflictPolicy::Stop).map(drop),
                ["sync", ..] => clone.sync(None, ConflictPolicy::Stop).map(drop),
                ["commit", ..] => {
                    clone.commit(&format!("commit {:03}", self.record.action_number)).map(drop)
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
        self.record.defeated.clear();
        let undecided = (self.record.ledger.overruled.clone(), self.record.ledger.restored.clone());
        let mut refusal_count = 0;
        for _ in 0..MAX_ATTEMPT_COUNT {
            let conflicts = self
                .clone
                .list_conflicts()
                .map_err(|error| format!("no conflict list: {error}"))?;
            if conflicts.is_empty() {
                return self.check_defeated_writes().map(Ok);
            }
            self.record_choice(&conflicts, side, their_writes)?;
            // Without a table, `resolve` would also decide the conflicts that it reveals.
            let table = Some(conflicts[0].table.as_str());
            // The method must not depend on which other conflicts are listed with those of cells.
            let script: String =
                conflicts.iter().filter_map(|it| format_resolution(it, side)).collect();
            let abort_count = self.record.abort_counts.get(&self.record.action_number);
            let mut result = match self.resolution {
                // Each side has been tried from the start, so only the hint's `--sql` is left.
                _ if abort_count >= Some(&2) && conflicts[0].kind == ConflictKind::Unique => {
                    self.record_choice(&conflicts[..1], side.to_opposite(), their_writes)?;
                    let script = format_delete(&conflicts[0]);
                    self.record.add_event("resolve --sql", &script);
                    self.clone.resolve_with_sql(&script)
                }
                Resolution::Sql(_) if !script.is_empty() => {
                    self.record.add_event("resolve --sql", &script);
                    self.clone.resolve_with_sql(&script)
                }
                _ => self.clone.resolve(side, table, &[]),
            };
            // A side can be impossible, as when it violates a constraint. The hint names the other.
            if let Err(error) = &result
                && error.get_hint().is_some_and(|hint| hint.contains("--sql"))
            {
                self.record.add_event("impossible side", error);
                let names_abort =
                    |error: &Error| error.get_hint().is_some_and(|it| it.contains("merge --abort"));
                let is_abort_hinted = names_abort(error);
                let restored = self.record.ledger.restored.clone();
                self.record_choice(&conflicts, side.to_opposite(), their_writes)?;
                self.record.defeated.clear();
                result = self.clone.resolve(side.to_opposite(), table, &[]);
                let is_abort_hinted = is_abort_hinted || result.as_ref().is_err_and(names_abort);
                // The other side cannot undo the earlier choices of this merge.
                let remaining = self.clone.list_conflicts().unwrap();
                if remaining.iter().any(|it| it.message == conflicts[0].message) {
                    self.record.ledger.restored = restored;
                }
                let needs_other_choices = conflicts[0].kind == ConflictKind::Unique
                    && result
                        .as_ref()
                        .is_err_and(|it| it.to_string().contains("an earlier choice"));
                if !needs_other_choices {
                    result = result.or_else(|_| {
                        self.clone.resolve_with_sql(&format_child_deletes(&remaining))
                    });
                }
                // The other side can lead back to the conflict of an earlier round.
                refusal_count += 1;
                let is_exhausted = match &result {
                    Ok(_) => refusal_count >= MAX_ATTEMPT_COUNT / 3,
                    Err(error) => error.to_string().contains("write none"),
                };
                if needs_other_choices || is_exhausted && is_abort_hinted {
                    self.record.add_event("merge --abort", "");
                    *self.record.abort_counts.entry(self.record.action_number).or_default() += 1;
                    (self.record.ledger.overruled, self.record.ledger.restored) = undecided;
                    self.resolution = Resolution::Command(side.to_opposite());
                    return Ok(self.clone.abort_merge().map(drop));
                }
            }
            if let Err(error) = result {
                return Ok(Err(error));
            }
        }
        Err("stranded clone: resolving reveals conflicts without end".into())
    }

    fn check_defeated_writes(&mut self) -> Result<(), String> {
        let contents = self.read_contents()?;
        match self.record.defeated.iter().find(|&&id| self.record.ledger.is_visible(id, &contents))
        {
            Some(id) => Err(format!("visible loser of a conflict: write {id}, in {contents:?}")),
            None => Ok(()),
        }
    }

    /// Records that the writes which `conflicts` name, and which `winner` lacks, are overruled.
    fn record_choice(
        &mut self,
        conflicts: &[ConflictReport],
        winner: Side,
        their_writes: &BTreeSet<WriteId>,
    ) -> Result<(), String> {
        let our_writes = self.read_contents()?.receipts;
        let (winning_writes, losing_writes) = match winner {
            Side::Ours => (&our_writes, their_writes),
            Side::Theirs => (their_writes, &our_writes),
        };
        let record = &mut *self.record;
        let previously_decided = record.decided.clone();
        let previously_overruled = record.ledger.overruled.clone();
        for conflict in conflicts {
            let rows = list_named_rows(conflict, &record.names_by_key);
            let details = format!(
                "at version {} of {rows:?}, {winner:?}: {}",
                conflict.schema_version, conflict.message
            );
            record.add_event(&format!("{:?} conflict", conflict.kind), details);
            let issues = rows.iter().map(|row| row.split('/').next().unwrap().to_owned());
            record.conflicted_rows.extend(issues.map(|issue| (record.action_number, issue)));
            let (winning_row, losing_row) = match winner {
                Side::Ours => (&conflict.ours, &conflict.theirs),
                Side::Theirs => (&conflict.theirs, &conflict.ours),
            };
            let unshared = Vec::from_iter(
                losing_writes.difference(winning_writes).map(|id| &record.ledger.writes[id]),
            );
            let has_losing = |effect, row: &String| {
                unshared.iter().any(|it| it.effect == effect && it.row == *row)
            };
            // The winner lacks them, or has another row of that name.
            let lost_rows =
                rows.iter().filter(|&row| winning_row.is_none() || has_losing(Effect::Insert, row));
            let lost_rows = lost_rows.cloned().collect_vec();
            // If a delete loses, the updates that preceded it return.
            let deletes = unshared.iter().filter(|it| it.effect == Effect::Delete);
            let restored_rows = deletes.map(|it| it.row.clone()).collect_vec();
            for id in our_writes.union(their_writes).chain(&previously_decided) {
                let write = &record.ledger.writes[id];
                let is_named = |row: &String| match (conflict.kind, write.get_column()) {
                    (ConflictKind::Cell, Some(column)) => {
                        *row == write.row && conflict.columns.iter().any(|it| it == column)
                    }
                    (ConflictKind::Cell, None) => false,
                    // The title changes the key of the issue that the note is a copy of.
                    (ConflictKind::Moved, Some("title")) if conflict.table == "notes" => {
                        *row == write.row && write.version < conflict.schema_version.0
                    }
                    _ if conflict.table != "notes" && record.ledger.note_updates.contains(id) => {
                        false
                    }
                    (_, Some(column)) if conflict.table == "notes" && column != "note" => false,
                    _ => {
                        // A title can change the key that the issue's comments reference.
                        let moves_issue = write.effect == Effect::Set("title")
                            && write.version < conflict.schema_version.0;
                        let is_cause = (write.effect == Effect::Delete || moves_issue)
                            && is_within(row, &write.row);
                        // A foreign key conflict is about the existence of its parent alone.
                        let is_subject = *row == write.row
                            && (conflict.kind != ConflictKind::ForeignKey
                                || row.contains('/')
                                || write.effect == Effect::Insert);
                        let has_lost_parent = is_within(&write.row, row) && lost_rows.contains(row);
                        is_cause || is_subject || has_lost_parent
                    }
                };
                // The winner can have a write and a concurrent delete that a second delete covered.
                let is_deleted =
                    winning_writes.iter().map(|id| &record.ledger.writes[id]).any(|other| {
                        other.effect == Effect::Delete
                            && is_within(&write.row, &other.row)
                            && !other.seen.contains(id)
                    });
                // `ours` accepts that a migration drops our own row.
                let has_lost = !winning_writes.contains(id)
                    || conflict.kind == ConflictKind::Migration
                    || conflict.kind == ConflictKind::Existence
                        && write.get_column().is_some()
                        && is_deleted;
                // A side whose revert has lost has the write without its receipt.
                let is_winning_value = winning_row.iter().flatten().any(|(column, value)| {
                    matches!(write.effect, Effect::Set(written) if written == column)
                        && *value == Value::Integer(*id)
                });
                if rows.iter().any(is_named) {
                    // The loser lacks a write that it has reverted, so that revert is what loses.
                    if winning_writes.contains(id)
                        && !losing_writes.contains(id)
                        && record.reverted.contains(id)
                    {
                        record.ledger.restored.insert(*id);
                    } else if has_lost && losing_writes.contains(id) && !is_winning_value {
                        record.ledger.restored.remove(id);
                    }
                    record.decided.insert(*id);
                    record.ledger.overruled.extend(has_lost.then_some(id));
                    let is_defeated = !winning_writes.contains(id)
                        && write.get_column().is_some()
                        && rows.contains(&write.row)
                        && match conflict.kind {
                            ConflictKind::Cell => losing_row
                                .iter()
                                .flatten()
                                .any(|(_, it)| *it == Value::Integer(*id)),
                            ConflictKind::Existence => {
                                // An update that lost with the winner's insert returns with it.
                                let is_returning = write.seen.iter().any(|insert| {
                                    let Write { effect, row, .. } = &record.ledger.writes[insert];
                                    (*effect, row) == (Effect::Insert, &write.row)
                                        && winning_writes.contains(insert)
                                        && [insert, id]
                                            .iter()
                                            .all(|it| previously_overruled.contains(it))
                                        && !losing_row
                                            .iter()
                                            .flatten()
                                            .any(|it| it.1 == Value::Integer(*id))
                                });
                                !is_returning
                                    && !restored_rows.iter().any(|row| is_within(&write.row, row))
                            }
                            _ => false,
                        };
                    if is_defeated {
                        record.defeated.insert(*id);
                    }
                }
            }
        }
        Ok(())
    }

    /// Adds a write of the current action to the ledger, and returns the insert of its receipt.
    pub fn record_write(&mut self, row: &str, effect: Effect, seen: BTreeSet<WriteId>) -> String {
        let version =
            self.clone.get_status().unwrap().schema_version.0 - u32::from(self.is_experimenting());
        let id = self.record.action_number;
        if version <= self.record.forcibly_retired_version {
            self.record.ledger.withdrawn.insert(id);
        }
        self.record.ledger.writes.insert(
            id,
            Write { row: row.to_owned(), effect, seen, version, cancels_insert: false },
        );
        let event = get_event_table(id).map(|table| {
            let key = format_key(&mut self.clone.connect_sql().unwrap(), table, &id.to_string());
            format!("; INSERT INTO {table} VALUES ({key}, 'identical')")
        });
        format!("INSERT INTO receipts VALUES ({id}){}", event.unwrap_or_default())
    }
}

fn list_named_rows(
    conflict: &ConflictReport,
    names_by_key: &BTreeMap<String, String>,
) -> BTreeSet<String> {
    let related_keys = conflict.related_rows.iter().map(|(_, key)| key);
    let rows = related_keys.chain([&conflict.key]).chain(&conflict.ours).chain(&conflict.theirs);
    let names = rows.flatten().filter_map(|(column, value)| match column.as_str() {
        "name" => Some(value.to_string()),
        "id" => names_by_key.get(&value.to_string()).cloned(),
        _ => None,
    });
    names.collect()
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

/// Returns statements that delete the comments without an issue, and those that `conflicts` list
/// because another issue has taken the key of theirs.
fn format_child_deletes(conflicts: &[ConflictReport]) -> String {
    let children = conflicts.iter().filter(|it| it.kind == ConflictKind::ReusedKey);
    let deletes = children.map(format_delete);
    deletes
        .chain(["DELETE FROM comments WHERE issue_id NOT IN (SELECT id FROM issues)".into()])
        .join("")
}

fn format_delete(conflict: &ConflictReport) -> String {
    format!("DELETE FROM {} WHERE id = {};", conflict.table, conflict.key[0].1.to_sql_literal())
}
