//! Changes and reuses keys between aborts, resets, reverts and forced retirements, which the command model
//! runs without key changes and the token model does not run.
//!
//! Each row has an immutable token, from which every value that a statement gives it is derived. After
//! each command, every cell must fit the token of its row, every reference must lead to a parent that an
//! author has given that child, and an initial row may be absent only if an author has deleted it.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_client::{
    ConflictPolicy, ErrorCode, MigrationSource, ResetMode, Result, SchemaVersion, ScriptOptions,
    Side,
};
use itertools::Itertools;
use rand::prelude::*;

use super::Counts;
use super::seeds::{list_seeds, run_seeds, run_with_timeout};
use crate::support::{Remote, SWITCH, TestClone, create_migrations, format_rows};

const SCHEMA: &str = "
    CREATE TABLE parents (
      id INTEGER PRIMARY KEY, token INTEGER NOT NULL, note TEXT, label TEXT, slug INTEGER UNIQUE,
      flag INTEGER, total INTEGER NOT NULL DEFAULT 0 MERGE SUM);
    CREATE TABLE children (
      id INTEGER PRIMARY KEY, token INTEGER NOT NULL, note TEXT, label TEXT,
      parent INTEGER REFERENCES parents ON UPDATE CASCADE ON DELETE CASCADE,
      slug INTEGER REFERENCES parents (slug) ON UPDATE CASCADE ON DELETE SET NULL,
      flag INTEGER, total INTEGER NOT NULL DEFAULT 0 MERGE SUM);";

/// Only these rows have a `note`, and their tokens are below [`FIRST_NEW_TOKEN`].
const ROWS: &str = "
    INSERT INTO parents (id, token, note, label, slug) VALUES
      (1, 101, 'n101', 'l101', 1), (2, 102, 'n102', 'l102', 2), (3, 103, 'n103', 'l103', 3);
    INSERT INTO children (id, token, note, label, parent, slug) VALUES
      (1, 104, 'n104', 'l104', 1, 2), (2, 105, 'n105', 'l105', 2, NULL);";

const MIGRATIONS: [&str; 8] = [
    "ALTER TABLE parents ADD COLUMN extra TEXT; ALTER TABLE children ADD COLUMN extra TEXT;",
    "ALTER TABLE parents DROP COLUMN note;",
    "ALTER TABLE children DROP COLUMN note;",
    "UPDATE parents SET label = upper(label);",
    "CREATE TABLE unrelated (id INTEGER PRIMARY KEY);",
    "UPDATE parents SET id = id + 1;",
    "UPDATE children SET id = id + 1;",
    "UPDATE parents SET slug = slug + 1;",
];

const LAST_MESSAGE_QUERY: &str = "SELECT message FROM anabranch_log LIMIT 1";

const TABLES: [&str; 2] = ["parents", "children"];
const FIRST_NEW_TOKEN: i64 = 200;
const MAX_KEY: i64 = 6;
const CLONE_COUNT: usize = 3;
const COMMAND_COUNT: usize = 25;
const MAX_ATTEMPT_COUNT: usize = 8;

struct Runner {
    random: StdRng,
    remote: Remote,
    clones: Vec<TestClone>,
    published: Vec<String>,
    unused_migrations: Vec<&'static str>,
    retired_count: u32,
    /// The clones that have an unpublished migration.
    experimenting: BTreeSet<usize>,
    next_token: i64,
    /// The references that authors have had after their statements.
    meant_references: BTreeSet<String>,
    /// The initial rows that no author has deleted.
    required_tokens: BTreeSet<i64>,
    counts: Counts,
    transcript: Vec<String>,
}

/// Returns the key of each token.
fn read_keys(clone: &TestClone, table: &str) -> BTreeMap<i64, i64> {
    let rows = clone.query(&format!("SELECT token, id FROM {table}"));
    let numbers = rows.split([',', '|']).filter_map(|text| text.trim().parse::<i64>().ok());
    numbers.tuples().collect()
}

fn read_tokens(clone: &TestClone) -> BTreeSet<i64> {
    TABLES.iter().flat_map(|table| read_keys(clone, table).into_keys()).collect()
}

fn read_references(clone: &TestClone) -> BTreeSet<String> {
    let rows = clone.query(
        "SELECT c.token, 'parent', p.token FROM children c JOIN parents p ON c.parent = p.id
         UNION ALL SELECT c.token, 'slug', p.token FROM children c JOIN parents p USING (slug)",
    );
    rows.split_terminator(", ").map(str::to_owned).collect()
}

impl Runner {
    fn new(seed: u64) -> Self {
        let (mut random, remote) = (StdRng::seed_from_u64(seed), Remote::start(&[SCHEMA], ROWS));
        let clones = (0..CLONE_COUNT).map(|it| remote.create_clone(&it.to_string())).collect_vec();
        let mut unused_migrations = MIGRATIONS.to_vec();
        unused_migrations.shuffle(&mut random);
        Self {
            meant_references: read_references(&clones[0]),
            required_tokens: read_tokens(&clones[0]),
            published: vec![SCHEMA.to_owned()],
            retired_count: 0,
            experimenting: BTreeSet::new(),
            next_token: FIRST_NEW_TOKEN,
            counts: Counts::new(),
            transcript: Vec::new(),
            random,
            remote,
            clones,
            unused_migrations,
        }
    }

    /// Runs `command`, which may be refused, and returns the code of that error.
    fn run_command<T>(
        &mut self,
        index: usize,
        name: &str,
        command: impl FnOnce(&TestClone) -> Result<T>,
    ) -> Result<Option<ErrorCode>, String> {
        use ErrorCode::{Conflict, Constraint, NotFound, SchemaVersion, Sql, Usage};
        let error = command(&self.clones[index]).err();
        let outcome = error.as_ref().map_or_else(|| "ok".to_owned(), ToString::to_string);
        self.transcript.push(format!("clone {index}: {name}: {outcome}"));
        match error.map(|error| error.get_code()) {
            None => {
                *self.counts.entry(name.split(' ').next().unwrap().to_owned()).or_default() += 1;
                Ok(None)
            }
            Some(code @ (Conflict | Constraint | NotFound | SchemaVersion | Sql | Usage)) => {
                Ok(Some(code))
            }
            Some(_) => Err(format!("unexpected error: {outcome}")),
        }
    }

    fn check_rows(&self, index: usize) -> Result<(), String> {
        let clone = &self.clones[index];
        for table in TABLES {
            let wrong_cells = clone.query(&format!(
                "SELECT * FROM {table} t WHERE flag <> token OR total % token <> 0
                   OR lower(label) IS NOT 'l' || token
                   OR (SELECT count(*) FROM {table} WHERE token = t.token) > 1"
            ));
            let notes = format!(
                "SELECT * FROM {table} WHERE note IS NOT iif(token < {FIRST_NEW_TOKEN}, 'n' || token, NULL)"
            );
            // A migration can have dropped that column.
            let wrong_notes = clone.connect_sql().unwrap().query(&notes, &[]);
            let rows = wrong_cells + &wrong_notes.map(|it| format_rows(&it)).unwrap_or_default();
            if !rows.is_empty() {
                return Err(format!("cell of another row: {table} has {rows}"));
            }
        }
        if let Some(reference) = read_references(clone).difference(&self.meant_references).next() {
            return Err(format!("reference to another row: {reference}"));
        }
        match self.required_tokens.difference(&read_tokens(clone)).next() {
            Some(token) => Err(format!("lost row: {token}")),
            None => Ok(()),
        }
    }

    fn draw_statements(&mut self, index: usize) -> String {
        let (clone, random) = (&self.clones[index], &mut self.random);
        let table = *["parents", "parents", "children"].choose(random).unwrap();
        let mut draw_row = |table| read_keys(clone, table).into_iter().choose(random);
        let [(token, id), (_, other_id), (parent, _)] =
            [table, table, "parents"].map(|table| draw_row(table).unwrap_or_default());
        let (key, new) = (random.random_range(1..=MAX_KEY), self.next_token);
        self.next_token += 1;
        let format_insert = |id: i64| match table {
            "parents" => format!(
                "INSERT INTO parents (id, token, label, slug) VALUES ({id}, {new}, 'l{new}', {key})"
            ),
            _ => format!(
                "INSERT INTO children (id, token, label, parent, slug)
                 SELECT {id}, {new}, 'l{new}', id, slug FROM parents WHERE token = {parent}"
            ),
        };
        let delete = format!("DELETE FROM {table} WHERE token = {token}");
        match random.random_range(0..13) {
            0..3 => format!("UPDATE {table} SET flag = token WHERE token = {token}"),
            3 => format!("UPDATE {table} SET total = total + token"),
            4 => delete,
            5 => format_insert(key),
            6 | 7 => format!("{delete}; {}", format_insert(id)),
            8 => format!(
                "{delete}; {}; UPDATE {table} SET extra = 'set' WHERE token = {new}",
                format_insert(id)
            ),
            9 => format!("UPDATE {table} SET id = {key} WHERE token = {token}"),
            10 => format!(
                "UPDATE {table} SET id = {id} + {other_id} - id WHERE id IN ({id}, {other_id})"
            ),
            11 => format!("UPDATE parents SET slug = {MAX_KEY} + 1 - slug"),
            _ => format!(
                "UPDATE children SET parent = (SELECT id FROM parents WHERE token = {parent})
                 WHERE id = {id}"
            ),
        }
    }

    fn edit_rows(&mut self, index: usize) -> Result<(), String> {
        let (sql, tokens) = (self.draw_statements(index), read_tokens(&self.clones[index]));
        let script = format!("BEGIN; {sql}; COMMIT");
        let run_script = |clone: &TestClone| clone.run_script(&script, ScriptOptions::default());
        self.run_command(index, &format!("sql {sql}"), run_script)?;
        self.meant_references.extend(read_references(&self.clones[index]));
        self.required_tokens =
            &self.required_tokens - &(&tokens - &read_tokens(&self.clones[index]));
        if self.random.random_bool(0.8) {
            self.run_command(index, "commit", |clone| clone.commit("edit"))?;
        }
        Ok(())
    }

    /// Syncs the clone. `first_side` wins the conflicts of the first attempt, and the remote those of the others.
    fn sync_clone(&mut self, index: usize, first_side: Side) -> Result<(), String> {
        if self.experimenting.remove(&index) {
            if self.run_command(index, "abort", |clone| clone.abort_migration())?.is_some() {
                return Err("refused abort: see the last command".to_owned());
            }
            self.check_rows(index)?;
        }
        let mut side = first_side;
        for _ in 0..MAX_ATTEMPT_COUNT {
            let sync =
                |clone: &TestClone| clone.repository.sync(None, ConflictPolicy::Choose(side));
            let error = self.run_command(index, &format!("sync {side:?}"), sync)?;
            self.check_rows(index)?;
            match error {
                None => return Ok(()),
                Some(ErrorCode::SchemaVersion) => self.migrate_clone(index)?,
                Some(_) => side = Side::Theirs,
            }
        }
        Err(format!("stranded clone: no sync in {MAX_ATTEMPT_COUNT} attempts"))
    }

    fn migrate_clone(&mut self, index: usize) -> Result<(), String> {
        let migrate = |clone: &TestClone| clone.migrate(MigrationSource::Remote, None);
        self.run_command(index, "migrate", migrate).map(drop)
    }

    /// Applies `text` after the migrations that the clone has.
    fn apply_migration(&self, clone: &TestClone, text: &str) -> Result<()> {
        let version = clone.get_status()?.schema_version.0 as usize;
        let texts = self.published[..version].iter().map(String::as_str).chain([text]);
        let files = create_migrations(&texts.collect_vec());
        clone.migrate(MigrationSource::Files(&files), None).map(drop)
    }

    fn publish_migration(&mut self) {
        let Some(text) = self.unused_migrations.pop() else { return };
        let admin = self.remote.create_clone(&format!("admin{}", self.unused_migrations.len()));
        self.apply_migration(&admin, text).unwrap();
        admin.push(SWITCH).unwrap();
        self.published.push(text.to_owned());
        self.transcript.push(format!("publish {text}"));
        if self.random.random_bool(0.5) {
            self.retired_count += 1;
            let client = self.remote.cluster.create_client("tracker");
            client.retire_version("main", SchemaVersion(self.retired_count), true).unwrap();
            self.transcript.push(format!("retire version {}", self.retired_count));
        }
    }

    fn start_experiment(&mut self, index: usize) {
        let Some(text) = self.unused_migrations.choose(&mut self.random) else { return };
        let text = format!("{text} CREATE TABLE experiment (id INTEGER PRIMARY KEY);");
        if self.apply_migration(&self.clones[index], &text).is_ok() {
            self.experimenting.insert(index);
            self.transcript.push(format!("clone {index}: apply {text}"));
        }
    }

    fn run_history(&mut self) -> Result<(), String> {
        for _ in 0..COMMAND_COUNT {
            let index = self.random.random_range(0..CLONE_COUNT);
            let side = *[Side::Ours, Side::Theirs].choose(&mut self.random).unwrap();
            let is_experimenting = self.experimenting.contains(&index);
            match self.random.random_range(0..20) {
                0..2 => self.sync_clone(index, side)?,
                2..4 => self.publish_migration(),
                4..7 if !is_experimenting => self.migrate_clone(index)?,
                7..9 if !is_experimenting => self.start_experiment(index),
                9 => {
                    let reset = |clone: &TestClone| clone.reset("HEAD~1", ResetMode::KeepChanges);
                    self.run_command(index, "reset", reset)?;
                }
                10 if self.clones[index].query(LAST_MESSAGE_QUERY) == "edit" => {
                    self.run_command(index, "revert", |clone| clone.revert("HEAD"))?;
                }
                _ => self.edit_rows(index)?,
            }
            self.check_rows(index)?;
        }
        for index in (0..CLONE_COUNT).chain(0..CLONE_COUNT) {
            self.run_command(index, "commit", |clone| clone.commit("edit"))?;
            self.sync_clone(index, Side::Ours)?;
        }
        Ok(())
    }
}

#[test]
fn cells_and_references_stay_with_their_rows_through_aborts_and_retirements() {
    run_seeds(list_seeds("ANABRANCH_REUSED_KEY_SEEDS", 0..100, &[]), |seed| {
        run_with_timeout(move || {
            let mut runner = Runner::new(seed);
            match runner.run_history() {
                Ok(()) => Ok(runner.counts),
                Err(failure) => Err(format!("{failure}\n{}", runner.transcript.join("\n"))),
            }
        })
    });
}
