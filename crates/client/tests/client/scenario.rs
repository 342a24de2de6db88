//! Runs scenarios of several clones. Each line is a clone's name, a command and its argument.

use std::collections::BTreeMap;

use anabranch_client::{
    ConflictPolicy, ErrorCode, ListedWrite, MigrationSource, ResetMode, ResolveReport, Result,
    RowDifference, SchemaVersion, Side, Value,
};
use itertools::Itertools;

use crate::support::{Remote, SWITCH, TestClone, copy_directory, create_migrations};

const UNRELATED_MIGRATION: &str = "CREATE TABLE inserted (id TEXT PRIMARY KEY)";

/// A remote, and the clones `a`, `b` and `c` of its first state.
pub struct Scenario {
    remote: Remote,
    clones: BTreeMap<&'static str, TestClone>,
    migrations: Vec<String>,
    /// Whether a side is chosen in a merge of `origin/main`, and not in a sync.
    resolves_in_merge: bool,
    /// The writes that the commands so far have listed as discarded.
    discarded: Vec<ListedWrite>,
}

/// Runs `script` with each way to choose a side.
pub fn run_scenario(schema: &str, rows_sql: &str, script: &str) {
    run_lines(schema, rows_sql, &list_lines(script));
}

/// Like [`run_scenario`], and again with all clones migrating before each line in turn.
pub fn run_scenario_with_migrations(schema: &str, rows_sql: &str, script: &str) {
    let lines = list_lines(script);
    // A migration would end the stopped merge that these commands continue.
    let continues_merge =
        |line: &&str| matches!(line.split(' ').nth(1), Some("conflicts" | "resolve" | "attempt"));
    for index in (1..=lines.len()).filter(|&index| !lines.get(index).is_some_and(continues_merge)) {
        run_lines(schema, rows_sql, &[&lines[..index], &["all migrate"], &lines[index..]].concat());
    }
}

/// Like [`run_scenario_with_migrations`] for a script whose outcome depends on the number of lines before
/// the migration. A line with the prefix `@2,3` runs only for those numbers, and with `@!2,3` for the others.
pub fn run_scenario_by_migration_index(schema: &str, rows_sql: &str, script: &str) {
    for index in 1.. {
        let select_line =
            |line| match str::strip_prefix(line, '@').and_then(|it| it.split_once(' ')) {
                None => Some(line),
                Some((condition, line)) => {
                    let mut indexes = condition.trim_start_matches('!').split(',');
                    (indexes.contains(&&*index.to_string()) != condition.starts_with('!'))
                        .then_some(line)
                }
            };
        let lines = list_lines(script).into_iter().filter_map(select_line).collect_vec();
        let Some((first, rest)) = lines.split_at_checked(index) else { return };
        run_lines(schema, rows_sql, &[first, &["all migrate"], rest].concat());
    }
}

/// Syncs `clone`, which must stop, and makes `side` win every round of conflicts. Returns the keys and cells
/// whose writes are listed as discarded, without generated keys.
fn finish_sync(clone: &TestClone, side: &str, discarded: &mut Vec<ListedWrite>) -> Result<String> {
    let ConflictPolicy::Choose(side) = parse_policy(side) else { panic!("unknown side {side:?}") };
    assert_eq!(clone.try_sync().unwrap_err().get_code(), ErrorCode::Conflict);
    let mut report = clone.resolve(side, None, &[])?;
    while report.remaining_count > 0 {
        report = clone.resolve(side, None, &[])?;
    }
    clone.try_sync()?;
    discarded.extend(report.writes.discarded.clone());
    Ok(format_writes(&report.writes.discarded))
}

fn format_writes(writes: &[ListedWrite]) -> String {
    let names = writes.iter().map(|write| {
        let key = write.key.iter().filter(|it| !matches!(it.1, Value::Uuid(_)));
        let key = key.map(|(_, value)| value.to_sql_literal().replace('\'', ""));
        [write.table.clone()].into_iter().chain(key).chain(write.column.clone()).join(" ")
    });
    names.sorted().dedup().join(", ")
}

/// Like [`finish_sync`], but first chooses `side` unattended in a copy of `clone`. That must give the same
/// listing and rows. If it stops instead, the result starts with `unattended stop; `.
fn compare_choices(
    remote: &Remote,
    clone: &TestClone,
    side: &str,
    discarded: &mut Vec<ListedWrite>,
) -> Result<String> {
    copy_directory(clone.get_directory(), &remote.get_path("unattended"));
    let copy = remote.open_clone("unattended", remote.get_options());
    let result = copy.pull(None, parse_policy(side));
    let listing = finish_sync(clone, side, discarded)?;
    let prefix = match result {
        Err(error) if error.get_code() == ErrorCode::Conflict => "unattended stop; ",
        result => {
            assert_eq!(format_writes(&result?.writes.discarded), listing);
            assert_eq!(copy.get_root(), clone.get_root());
            ""
        }
    };
    drop(copy);
    std::fs::remove_dir_all(remote.get_path("unattended")).unwrap();
    Ok(format!("{prefix}{listing}"))
}

/// Returns whether `discarded` names the row of `difference`, and each cell if that is an update.
fn is_listed(discarded: &[ListedWrite], difference: &RowDifference) -> bool {
    // A write is listed under the key that it had before a later `REKEY`.
    let is_rekeyed = |write: &ListedWrite| {
        write.schema_version < difference.schema_version
            && difference.key.iter().any(|(_, value)| matches!(value, Value::Uuid(_)))
    };
    let writes = discarded
        .iter()
        .filter(|it| it.table == difference.table && (it.key == difference.key || is_rekeyed(it)))
        .collect_vec();
    match (&difference.before, &difference.after) {
        (Some(_), Some(cells)) => cells.iter().all(|(name, _)| {
            writes.iter().any(|it| it.column.as_ref().is_none_or(|column| column == name))
        }),
        _ => writes.iter().any(|it| it.column.is_none()),
    }
}

/// Returns `script` with all clones migrating after its first `line_count` lines.
pub fn insert_migration(script: &str, line_count: usize) -> String {
    let mut lines = list_lines(script);
    lines.insert(line_count, "all migrate");
    lines.join("\n")
}

fn list_lines(script: &str) -> Vec<&str> {
    script.trim().lines().map(str::trim).collect()
}

fn run_lines(schema: &str, rows_sql: &str, lines: &[&str]) {
    let has_choice =
        lines.iter().any(|line| line.contains(" choose ") || line.contains(" stop ours"));
    for resolves_in_merge in [false].into_iter().chain(has_choice.then_some(true)) {
        let remote = Remote::start(&[schema], rows_sql);
        let clones = ["a", "b", "c"].map(|name| (name, remote.create_clone(name))).into();
        let migrations = vec![schema.to_owned()];
        let mut scenario =
            Scenario { remote, clones, migrations, resolves_in_merge, discarded: Vec::new() };
        for (index, line) in lines.iter().enumerate() {
            let (command, expected) = line.split_once(" => ").unwrap_or((line, ""));
            let actual =
                scenario.run_command(command).unwrap_or_else(|error| match error.get_code() {
                    ErrorCode::Conflict if expected == "conflict" => expected.to_owned(),
                    ErrorCode::Usage if expected == "refused" => expected.to_owned(),
                    ErrorCode::SchemaVersion if expected == "version" => expected.to_owned(),
                    _ => error.to_string(),
                });
            let context = lines[..=index].join("\n");
            assert_eq!(actual, expected, "resolves_in_merge = {resolves_in_merge}\n{context}");
        }
    }
}

/// Runs `resolve --sql`, and asserts that a refusal changes neither the rows nor the conflicts.
pub fn resolve_with_checked_refusal(clone: &TestClone, sql: &str) -> Result<ResolveReport> {
    let read_state = || (clone.get_root(), clone.list_conflicts().ok());
    let state = read_state();
    clone.resolve_with_sql(sql).inspect_err(|error| assert_eq!(read_state(), state, "{error}"))
}

fn parse_policy(name: &str) -> ConflictPolicy {
    match name {
        "ours" => ConflictPolicy::Choose(Side::Ours),
        "theirs" => ConflictPolicy::Choose(Side::Theirs),
        _ => ConflictPolicy::Stop,
    }
}

impl Scenario {
    fn apply_migrations(&self, clone: &TestClone) -> Result<()> {
        let files = create_migrations(&Vec::from_iter(self.migrations.iter().map(String::as_str)));
        clone.migrate(MigrationSource::Files(&files), None).map(drop)
    }

    /// Returns the rows of a query, and nothing for another command.
    fn run_command(&mut self, line: &str) -> Result<String> {
        let (name, rest) = line.split_once(' ').unwrap();
        let (command, argument) = rest.split_once(' ').unwrap_or((rest, ""));
        if name == "all" || matches!(command, "apply" | "publish") && !argument.is_empty() {
            self.migrations.push(if name == "all" { UNRELATED_MIGRATION } else { argument }.into());
        }
        if command == "withdraw" {
            self.migrations.pop();
            return Ok(String::new());
        }
        let Some(clone) = self.clones.get(name) else {
            let fresh = self.remote.create_clone(name);
            let mut rows = String::new();
            if name == "all" {
                self.apply_migrations(&fresh)?;
                fresh.push(SWITCH)?;
                self.clones.values().try_for_each(|clone| self.apply_migrations(clone))?;
            } else {
                rows = fresh.query(rest);
            }
            std::fs::remove_dir_all(fresh.get_directory()).unwrap();
            return Ok(rows);
        };
        let discarded = &mut self.discarded;
        match command {
            "SELECT" => return Ok(clone.query(rest)),
            "edit" => clone.run_sql(argument),
            "commit" if argument.is_empty() => _ = clone.commit("edits")?,
            "commit" => _ = clone.commit_sql(argument),
            "push" if argument.is_empty() => _ = clone.push(Default::default())?,
            "push" => _ = (clone.commit_sql(argument), clone.try_sync()?),
            // Like `push`, for statements whose every write an earlier choice must have listed.
            "repeat" => {
                clone.run_sql(argument);
                let differences: Vec<_> = clone.read_diff(None, None, None)?.try_collect()?;
                assert!(!differences.is_empty(), "{argument} changes no row");
                for difference in differences {
                    assert!(is_listed(discarded, &difference), "{difference:?} in {discarded:?}");
                }
                clone.commit(argument)?;
                clone.try_sync()?;
            }
            "sync" => _ = clone.try_sync()?,
            "stop" => {
                let policy = parse_policy(argument);
                let merge = || match policy {
                    ConflictPolicy::Choose(_) if self.resolves_in_merge => {
                        clone.merge("origin/main", policy).map(drop)
                    }
                    _ => clone.repository.sync(None, policy).map(drop),
                };
                return Ok(self.remote.run_until_conflict(clone, merge));
            }
            "pull" => discarded.extend(clone.pull(None, parse_policy(argument))?.writes.discarded),
            "choose" if self.resolves_in_merge => {
                discarded
                    .extend(clone.merge("origin/main", parse_policy(argument))?.writes.discarded);
                clone.try_sync()?;
            }
            "choose" => discarded
                .extend(clone.repository.sync(None, parse_policy(argument))?.writes.discarded),
            "resolve" if let ConflictPolicy::Choose(side) = parse_policy(argument) => {
                discarded.extend(clone.resolve(side, None, &[])?.writes.discarded);
            }
            "resolve" => match argument.split_once(' ').map(|it| (parse_policy(it.0), it.1)) {
                // With a table, it resolves one round of conflicts.
                Some((ConflictPolicy::Choose(side), table)) => {
                    let mut words = table.split(' ');
                    let table = words.next();
                    let key = Vec::from_iter(words.map(str::to_owned));
                    discarded.extend(clone.resolve(side, table, &key)?.writes.discarded);
                }
                _ => {
                    let report = resolve_with_checked_refusal(clone, argument)?;
                    assert_eq!(report.remaining_count, 0);
                    discarded.extend(report.writes.discarded);
                }
            },
            // Unlike `resolve`, the statements need not resolve every conflict.
            "attempt" => _ = resolve_with_checked_refusal(clone, argument)?,
            "conflicts" => {
                return Ok(clone.list_conflicts()?.iter().map(|it| it.kind.as_str()).join(", "));
            }
            "finish" => return finish_sync(clone, argument, discarded),
            "compare" => return compare_choices(&self.remote, clone, argument, discarded),
            "retire" => {
                let version = SchemaVersion(argument.parse().unwrap());
                let client = self.remote.cluster.create_client("tracker");
                client.retire_version("main", version, true).unwrap();
            }
            "migrate" => _ = clone.migrate_from_remote(),
            "apply" => self.apply_migrations(clone)?,
            "publish" => _ = (self.apply_migrations(clone)?, clone.push(SWITCH)?),
            "abort" => _ = clone.abort_migration()?,
            "revert" => _ = clone.revert(argument)?,
            "reset" => match argument.strip_prefix("--hard ") {
                Some(revision) => clone.reset(revision, ResetMode::Hard)?,
                None => clone.reset(argument, ResetMode::KeepChanges)?,
            },
            "branch" => match argument.split_once(' ') {
                Some(("-D", name)) => clone.delete_branch(name, true)?,
                Some((name, revision)) => clone.create_branch(name, Some(revision), false)?,
                None => clone.create_branch(argument, None, false)?,
            },
            "switch" => {
                clone.switch_branch(argument)?;
                self.apply_migrations(clone)?;
            }
            "merge" => {
                let (revision, side) = argument.split_once(' ').unwrap_or((argument, ""));
                discarded.extend(clone.merge(revision, parse_policy(side))?.writes.discarded);
            }
            _ => panic!("unknown command {command:?}"),
        }
        clone.verify()?;
        Ok(String::new())
    }
}
