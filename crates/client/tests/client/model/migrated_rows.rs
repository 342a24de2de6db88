//! Races one older commit against a newer write behind a generated chain of migrations.
//!
//! The chains copy rows with and without lineage, into tables with and without a key, and then rekey or
//! select them. The older commit precedes the upgrade or is late, and each history runs with and without an
//! unforced retirement. Each row has an immutable token. The newer update, delete or reference must reach the
//! row with the token that it names, or conflict. It must not conflict if the older commit only edits another row,
//! in a cell that no migration reads.

use anabranch_client::{
    CloneRequest, ConflictPolicy, ErrorCode, MigrationSource, Result, SchemaVersion, Side,
};
use itertools::Itertools;
use rand::prelude::*;

use super::Counts;
use super::seeds::{list_seeds, run_seeds, run_with_timeout};
use crate::support::{Remote, SWITCH, TestClone, create_migrations};

const COLUMNS: &str = "token INTEGER NOT NULL, code INTEGER NOT NULL, team INTEGER, \
    flag INTEGER NOT NULL, note TEXT";

const ROWS: &str = "INSERT INTO teams VALUES (1, 'web', NULL), (2, 'app', NULL);
    INSERT INTO items VALUES (1, 101, 1, 1, 1, NULL), (2, 102, 2, 1, 0, NULL),
      (3, 103, 3, 2, 1, NULL), (4, 104, 4, 2, 0, NULL)";

const UNRELATED_WRITE: &str = "UPDATE teams SET note = 'edited' WHERE id = 2";

const OLDER_WRITES: [&str; 14] = [
    UNRELATED_WRITE,
    "UPDATE items SET id = 3 - id WHERE id < 3",
    "UPDATE items SET code = 3 - code WHERE id < 3",
    "UPDATE items SET code = 9 WHERE id = 1; INSERT INTO items VALUES (5, 105, 1, 1, 1, NULL)",
    "UPDATE items SET flag = 1 - flag WHERE id < 3",
    "UPDATE items SET team = 3 - team WHERE id IN (1, 3)",
    "UPDATE items SET code = 9 WHERE id = 1",
    "UPDATE teams SET name = iif(name = 'web', 'app', 'web')",
    "DELETE FROM items WHERE id = 1",
    "DELETE FROM items WHERE id = 1; INSERT INTO items VALUES (1, 105, 1, 1, 1, NULL)",
    "DELETE FROM items WHERE id = 1; INSERT INTO items VALUES (5, 105, 1, 1, 1, NULL)",
    "DELETE FROM items WHERE id = 1; UPDATE items SET code = 1, flag = 1 WHERE id = 2",
    "INSERT INTO items VALUES (0, 105, 0, 1, 1, NULL)",
    "INSERT INTO items VALUES (5, 105, 5, 2, 1, NULL)",
];

/// When the older commit reaches the remote.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Order {
    BeforeUpgrade,
    BeforeNewerWrite,
    AfterNewerWrite,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum NewerWrite {
    Update,
    Delete,
    /// A reference to the named column.
    Reference(&'static str),
}

/// Generates the statements of the migrations.
struct ChainGenerator {
    random: StdRng,
    /// The table that has the rows or their newest copies.
    table: String,
    /// The type of its column `id`, if that is unique.
    id_type: Option<&'static str>,
    is_id_primary: bool,
    has_rekeyed_teams: bool,
    step_count: usize,
}

impl ChainGenerator {
    fn choose<T: Copy>(&mut self, options: &[T]) -> T {
        *options.choose(&mut self.random).unwrap()
    }

    fn generate_step(&mut self) -> String {
        self.step_count += 1;
        let (table, is_integer) = (self.table.clone(), self.id_type == Some("INTEGER"));
        match self.random.random_range(0..14) {
            0..4 => self.generate_copy(),
            4..7 if self.is_id_primary || self.id_type.is_none() => {
                (self.id_type, self.is_id_primary) = (Some("UUID"), true);
                let columns = self.choose(&["code", "code", "team, flag", "team, code", "token"]);
                let rule = if columns == "token" { "KEEP" } else { "FAIL" };
                format!("ALTER TABLE {table} REKEY id FROM ({columns}) ON DUPLICATE {rule}")
            }
            7 if is_integer => {
                let key = self.choose(&["code", "code + 10 * flag", "id + 1"]);
                format!("UPDATE {table} SET id = {key}")
            }
            8 if is_integer && self.is_id_primary => {
                self.is_id_primary = false;
                let columns = self.choose(&["code", "token", "team, flag"]);
                format!(
                    "CREATE UNIQUE INDEX index_{} ON {table} (id); \
                     ALTER TABLE {table} SET PRIMARY KEY ({columns})",
                    self.step_count
                )
            }
            9 => format!("DELETE FROM {table} WHERE NOT flag"),
            10 if table == "items"
                && is_integer
                && self.is_id_primary
                && !self.has_rekeyed_teams =>
            {
                (self.has_rekeyed_teams, self.id_type) = (true, Some("UUID"));
                "ALTER TABLE teams REKEY id FROM (name); \
                 ALTER TABLE items REKEY id FROM (team, flag)"
                    .into()
            }
            11 if self.id_type != Some("UUID") => {
                format!("UPDATE {table} SET code = code + 10 * flag")
            }
            12 if !self.has_rekeyed_teams => self.generate_replacing_copy(),
            _ => format!("CREATE TABLE unrelated_{} (id INTEGER)", self.step_count),
        }
    }

    /// Returns a copy of one row of each team by two statements, of which the later can replace the earlier.
    fn generate_replacing_copy(&mut self) -> String {
        let (source, table) = (self.table.clone(), format!("copies_{}", self.step_count));
        // Two rows with lineage that collide are members of one group, which either of them continues.
        let untraced = format!("(SELECT * FROM {source})");
        let sources = self.choose(&[[&source, &untraced], [&untraced, &source], [&untraced; 2]]);
        let [first, second] = sources.map(|source| {
            format!("INTO {table} SELECT team, token, code, team, flag, NULL FROM {source}")
        });
        let replacement = match self.random.random_range(0..3) {
            0 => format!("INSERT OR IGNORE {second} WHERE NOT flag"),
            1 => format!("INSERT OR REPLACE {second} WHERE code = 2"),
            _ => format!(
                "DELETE FROM {table} WHERE code = 2; \
                 INSERT {second} WHERE NOT flag AND team NOT IN (SELECT id FROM {table})"
            ),
        };
        (self.table, self.id_type, self.is_id_primary) = (table.clone(), Some("INTEGER"), true);
        format!(
            "CREATE TABLE {table} (id INTEGER PRIMARY KEY, {COLUMNS}); \
             INSERT {first} WHERE flag; {replacement}"
        )
    }

    fn generate_copy(&mut self) -> String {
        let table = self.table.clone();
        let sources = [
            format!("{table} t"),
            format!("(SELECT * FROM {table}) t"),
            format!("(SELECT DISTINCT * FROM {table}) t"),
            format!("(SELECT * FROM {table}) t GROUP BY t.token, t.code, t.team, t.flag"),
            format!("teams JOIN {table} t ON teams.id = t.team"),
            format!(
                "(SELECT * FROM {table} WHERE flag UNION ALL SELECT * FROM {table} WHERE NOT flag) t"
            ),
            format!("(SELECT * FROM {table}) t WHERE flag"),
            format!(
                "(SELECT *, rank() OVER (PARTITION BY team ORDER BY code) AS position FROM {table}) t \
                 WHERE position = 1"
            ),
            format!(
                "{table} t WHERE code = (SELECT min(code) FROM {table} o WHERE o.team = t.team)"
            ),
        ];
        let index = self.random.random_range(0..sources.len());
        let mut keys = vec!["t.code", "t.code + 10 * t.flag", ""];
        keys.extend((self.id_type == Some("INTEGER")).then_some(["t.id"; 2]).into_iter().flatten());
        keys.extend(
            (index >= 6 && !self.has_rekeyed_teams).then_some(["t.team"; 3]).into_iter().flatten(),
        );
        let key = self.choose(&keys);
        let (definition, key) = match key {
            "" => ("", String::new()),
            key => ("id INTEGER PRIMARY KEY, ", format!("{key}, ")),
        };
        (self.id_type, self.is_id_primary) =
            ((!key.is_empty()).then_some("INTEGER"), !key.is_empty());
        self.table = format!("copies_{}", self.step_count);
        let columns = match self.has_rekeyed_teams {
            true => COLUMNS.replace("team INTEGER", "team UUID"),
            false => COLUMNS.into(),
        };
        format!(
            "CREATE TABLE {0} ({definition}{columns}); \
             INSERT INTO {0} SELECT {key}t.token, t.code, t.team, t.flag, NULL FROM {1}",
            self.table, sources[index]
        )
    }
}

#[derive(Clone, Debug)]
struct History {
    migrations: Vec<String>,
    table: String,
    older_write: &'static str,
    newer_write: NewerWrite,
    order: Order,
}

impl History {
    fn generate(seed: u64) -> Self {
        let mut generator = ChainGenerator {
            random: StdRng::seed_from_u64(seed),
            table: "items".into(),
            id_type: Some("INTEGER"),
            is_id_primary: true,
            has_rekeyed_teams: false,
            step_count: 0,
        };
        let mut migrations = vec![format!(
            "CREATE TABLE teams (id INTEGER PRIMARY KEY, name TEXT, note TEXT);
             CREATE TABLE items (id INTEGER PRIMARY KEY, {COLUMNS}, FOREIGN KEY (team) REFERENCES teams)"
        )];
        let step_counts: [&[usize]; 7] = [&[1], &[2], &[3], &[1, 1], &[2, 1], &[1, 2], &[1, 1, 1]];
        for &count in generator.choose(&step_counts) {
            migrations.push((0..count).map(|_| generator.generate_step()).join(";\n"));
        }
        let (table, mut children) = (generator.table.clone(), String::new());
        let (referenced_column, column_type) = match generator.id_type {
            Some(id_type) if generator.random.random_ratio(3, 4) => ("id", id_type),
            _ => {
                children = format!(";\nCREATE UNIQUE INDEX codes ON {table} (code)");
                ("code", "INTEGER")
            }
        };
        let newer_write = generator.choose(&[
            NewerWrite::Update,
            NewerWrite::Delete,
            NewerWrite::Reference(referenced_column),
        ]);
        if matches!(newer_write, NewerWrite::Reference(_)) {
            *migrations.last_mut().unwrap() += &format!(
                "{children};\nCREATE TABLE children (token INTEGER PRIMARY KEY, \
                 parent {column_type} REFERENCES {table} ({referenced_column}))"
            );
        }
        Self {
            migrations,
            older_write: generator.choose(&OLDER_WRITES),
            newer_write,
            order: generator.choose(&[
                Order::BeforeUpgrade,
                Order::BeforeNewerWrite,
                Order::AfterNewerWrite,
            ]),
            table,
        }
    }

    /// Returns how the history ends, if the versions up to `retired_version` are retired before the newer write
    /// reaches the remote.
    fn run(&self, retired_version: Option<u32>) -> Result<&'static str, String> {
        let texts = self.migrations.iter().map(String::as_str).collect_vec();
        let (remote, files) = (Remote::start(&texts[..1], ROWS), create_migrations(&texts));
        let request = || CloneRequest { is_ephemeral: true, ..CloneRequest::default() };
        let [older, newer] = ["older", "newer"].map(|it| remote.create_clone_with(it, request()));
        let founder = remote.open_clone("founder", remote.get_options());
        let migrate = |clone: &TestClone| clone.migrate(MigrationSource::Files(&files), None);
        if migrate(&newer).is_err() {
            return Ok("refused migration");
        }
        let table = &self.table;
        if newer.query(&format!("SELECT token FROM {table} WHERE token = 101")).is_empty() {
            return Ok("unselected row");
        }
        newer.commit_sql(&match self.newer_write {
            NewerWrite::Update => format!("UPDATE {table} SET note = token WHERE token = 101"),
            NewerWrite::Delete => format!("DELETE FROM {table} WHERE token = 101"),
            NewerWrite::Reference(column) => {
                format!(
                    "INSERT INTO children SELECT token, {column} FROM {table} WHERE token = 101"
                )
            }
        });
        older.commit_sql(self.older_write);
        if self.order == Order::BeforeUpgrade {
            older.sync();
        }
        if migrate(&older).is_err() {
            return Ok("failed migration");
        }
        if self.order == Order::BeforeUpgrade {
            older.push(SWITCH).map_err(|error| format!("upgrade: {error}"))?;
        } else {
            migrate(&founder).and_then(|_| founder.push(SWITCH)).unwrap();
        }
        let [first, second] = match self.order {
            Order::AfterNewerWrite => [&newer, &older],
            _ => [&older, &newer],
        };
        if !is_merged(first.try_sync())? {
            return Ok("conflict of the first commit");
        }
        let tokens_query = format!("SELECT token FROM {table} WHERE token != 101 ORDER BY token");
        let other_tokens = older.query(&tokens_query);
        if let Some(version) = retired_version {
            founder.migrate_from_remote();
            founder.sync();
            let client = remote.cluster.create_client("tracker");
            client
                .retire_version("main", SchemaVersion(version), false)
                .map_err(|error| format!("retirement: {error}"))?;
        }
        let has_merged = is_merged(second.try_sync())?;
        if !has_merged {
            if self.older_write == UNRELATED_WRITE {
                return Err("false conflict: no migration reads the older write".into());
            }
            let policy = ConflictPolicy::Choose(Side::Theirs);
            second.repository.sync(None, policy).map_err(|error| format!("theirs: {error}"))?;
        }
        first.sync();
        let is_written = self.check_rows(first)?;
        if has_merged && !is_written {
            return Err("lost write: the merge had no conflict".into());
        }
        if (has_merged || self.order != Order::AfterNewerWrite)
            && first.query(&tokens_query) != other_tokens
        {
            return Err(format!("other rows: expected the tokens {other_tokens}"));
        }
        Ok(if has_merged { "merged" } else { "conflict" })
    }

    /// Returns whether the newer write has reached its row. Fails if it has reached another one.
    fn check_rows(&self, clone: &TestClone) -> Result<bool, String> {
        let table = &self.table;
        let tokens = clone.query(&match self.newer_write {
            NewerWrite::Update => format!("SELECT token FROM {table} WHERE note = '101'"),
            NewerWrite::Delete => {
                format!("SELECT 101 WHERE NOT EXISTS (SELECT 1 FROM {table} WHERE token = 101)")
            }
            NewerWrite::Reference(column) => {
                format!("SELECT t.token FROM children JOIN {table} t ON t.{column} = parent")
            }
        });
        match tokens.as_str() {
            "" | "101" => Ok(!tokens.is_empty()),
            _ => Err(format!("wrong row: the write to 101 has reached {tokens}")),
        }
    }
}

/// Returns whether `result` is that of a sync without a conflict. Fails for any other error.
fn is_merged<T>(result: Result<T>) -> Result<bool, String> {
    match result {
        Err(error) if error.get_code() != ErrorCode::Conflict => Err(format!("sync: {error}")),
        result => Ok(result.is_ok()),
    }
}

fn run_seed(seed: u64) -> Result<Counts, String> {
    let (history, mut counts) = (History::generate(seed), Counts::new());
    let versions = (1..history.migrations.len() as u32).map(Some);
    let retirements = versions.filter(|_| history.order != Order::AfterNewerWrite);
    for retired_version in [None].into_iter().chain(retirements) {
        let outcome = history.run(retired_version).map_err(|failure| {
            format!("{failure}\nretired_version = {retired_version:?}\n{history:?}")
        })?;
        let suffix = if retired_version.is_some() { " after a retirement" } else { "" };
        *counts.entry(format!("{outcome}{suffix}")).or_default() += 1;
        if !matches!(outcome, "merged" | "conflict") {
            break;
        }
    }
    Ok(counts)
}

#[test]
fn newer_writes_stay_with_their_rows_through_copies_rekeys_and_retirements() {
    run_seeds(list_seeds("ANABRANCH_MIGRATED_ROW_SEEDS", 0..200, &[]), |seed| {
        run_with_timeout(move || run_seed(seed))
    });
}

#[test]
fn copy_without_lineage_does_not_pass_to_the_row_that_an_earlier_rekey_gives_its_source_key() {
    run_seeds(vec![2825, 2851], run_seed);
}
