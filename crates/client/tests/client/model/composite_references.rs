//! Writes references with several columns or with merge rules, between reverts, choices and a migration.
//!
//! Every combination of the referring values has a parent, so no constraint hides a mixed reference. After
//! each command, each reference must be one that a statement has left in that row, and `theirs` must finish
//! every sync.

use std::collections::BTreeSet;

use anabranch_client::{ConflictPolicy, ErrorCode, MigrationSource, ScriptOptions, Side};
use rand::prelude::*;

use super::Counts;
use super::seeds::{list_seeds, run_seeds, run_with_timeout};
use crate::support::{Remote, SWITCH, TestClone, create_migrations};

const RULES: [&str; 7] = ["", "", "", "MERGE MAX", "MERGE MIN", "MERGE LATEST", "MERGE SUM"];

const ROWS: &str = "WITH RECURSIVE n (i) AS (SELECT -9 UNION ALL SELECT i + 1 FROM n WHERE i < 12)
      INSERT INTO parents SELECT a.i, b.i FROM n a, n b;
    INSERT INTO children VALUES (1, 1, 1, 1), (2, 2, 2, 2)";

const MIGRATIONS: [&str; 3] = [
    "CREATE TABLE unrelated (id INTEGER PRIMARY KEY)",
    "ALTER TABLE children ADD COLUMN note TEXT",
    "CREATE TABLE rebuilt (note TEXT, COLUMNS);
     INSERT INTO rebuilt (id, major, minor, slug) SELECT id, major, minor, slug FROM children;
     DROP TABLE children; ALTER TABLE rebuilt RENAME TO children",
];

const REFERENCES_QUERY: &str = "SELECT id, major, minor FROM children";
const CLONE_COUNT: usize = 3;
const COMMAND_COUNT: usize = 24;

struct Runner {
    random: StdRng,
    remote: Remote,
    clones: Vec<TestClone>,
    migrations: [String; 2],
    is_published: bool,
    /// The rows of [`REFERENCES_QUERY`] that the statements have left.
    written: BTreeSet<String>,
    counts: Counts,
    transcript: Vec<String>,
}

impl Runner {
    fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let [major, minor] = [(); 2].map(|()| RULES.choose(&mut random).unwrap());
        let columns = format!(
            "id INTEGER PRIMARY KEY, major INTEGER NOT NULL {major}, minor INTEGER NOT NULL {minor},
             slug INTEGER, UNIQUE (major, slug), FOREIGN KEY (major, minor) REFERENCES parents"
        );
        let schema = format!(
            "CREATE TABLE parents (major INTEGER, minor INTEGER, PRIMARY KEY (major, minor));
             CREATE TABLE children ({columns})"
        );
        let migration = MIGRATIONS.choose(&mut random).unwrap().replace("COLUMNS", &columns);
        let remote = Remote::start(&[&schema], ROWS);
        Self {
            random,
            clones: Vec::from_iter((0..CLONE_COUNT).map(|it| remote.create_clone(&it.to_string()))),
            remote,
            transcript: vec![schema.clone(), migration.clone()],
            migrations: [schema, migration],
            is_published: false,
            written: ["1|1|1", "2|2|2"].map(String::from).into(),
            counts: Counts::new(),
        }
    }

    fn record_command(&mut self, index: usize, name: &str, command: &str, is_ok: bool) {
        let outcome = if is_ok { "" } else { " refused" };
        *self.counts.entry(format!("{name}{outcome}")).or_default() += 1;
        self.transcript.push(format!("clone {index}: {name} {command}{outcome}"));
    }

    fn write_reference(&mut self, index: usize) {
        let [id, major, minor, slug] = [(); 4].map(|()| self.random.random_range(1..=3));
        let sql = match self.random.random_range(0..5) {
            0 => format!("UPDATE children SET major = {major} WHERE id = {id}"),
            1 => format!("UPDATE children SET minor = {minor} WHERE id = {id}"),
            2 => format!("UPDATE children SET slug = {slug} WHERE id = {id}"),
            _ => format!(
                "INSERT INTO children (id, major, minor, slug) VALUES ({id}, {major}, {minor}, {id})
                 ON CONFLICT (id) DO UPDATE SET major = {major}, minor = {minor}"
            ),
        };
        let options = ScriptOptions { commit_message: Some("edit"), ..ScriptOptions::default() };
        let is_ok = self.clones[index].run_script(&sql, options).is_ok();
        let row = self.clones[index].query(&format!("{REFERENCES_QUERY} WHERE id = {id}"));
        self.written.insert(row);
        self.record_command(index, "write", &sql, is_ok);
    }

    fn revert_commit(&mut self, index: usize) {
        let offset = self.random.random_range(0..4);
        let id = self.clones[index].query(&format!(
            "SELECT id FROM anabranch_log WHERE message = 'edit' LIMIT 1 OFFSET {offset}"
        ));
        let is_ok = !id.is_empty() && self.clones[index].revert(&id).is_ok();
        self.record_command(index, "revert", &offset.to_string(), is_ok);
    }

    fn sync_clone(&mut self, index: usize, side: Side) -> Result<(), String> {
        let clone = &self.clones[index];
        // The clone's rows can violate no constraint of the migration.
        if self.is_published {
            clone.migrate(MigrationSource::Remote, None).map_err(|it| format!("migrate: {it}"))?;
        }
        let result = clone.repository.sync(None, ConflictPolicy::Choose(side));
        self.record_command(index, "sync", &format!("{side:?}"), result.is_ok());
        match result {
            Err(error) if side == Side::Ours && error.get_code() == ErrorCode::Conflict => {
                self.sync_clone(index, Side::Theirs)
            }
            result => result.map(drop).map_err(|error| format!("sync: {error}")),
        }
    }

    fn publish_migration(&mut self) {
        let files = create_migrations(&self.migrations.each_ref().map(String::as_str));
        let publisher = self.remote.create_clone("publisher");
        publisher.migrate(MigrationSource::Files(&files), None).unwrap();
        publisher.push(SWITCH).unwrap();
        self.is_published = true;
        self.transcript.push("publish".into());
    }

    fn check_references(&self, index: usize) -> Result<(), String> {
        let rows = self.clones[index].query(REFERENCES_QUERY);
        match rows.split(", ").find(|row| !self.written.contains(*row)) {
            Some(row) => Err(format!("unwritten reference: clone {index} has {row}")),
            None => Ok(()),
        }
    }

    fn run_history(&mut self) -> Result<(), String> {
        for _ in 0..COMMAND_COUNT {
            let index = self.random.random_range(0..CLONE_COUNT);
            match self.random.random_range(0..20) {
                0..3 => self.sync_clone(index, Side::Ours)?,
                3..6 => self.sync_clone(index, Side::Theirs)?,
                6..9 => self.revert_commit(index),
                9 if !self.is_published => self.publish_migration(),
                _ => self.write_reference(index),
            }
            self.check_references(index)?;
        }
        for index in 0..CLONE_COUNT {
            self.sync_clone(index, Side::Ours)?;
            self.check_references(index)?;
        }
        Ok(())
    }
}

#[test]
fn merged_references_are_those_that_an_author_wrote() {
    run_seeds(list_seeds("ANABRANCH_REFERENCE_SEEDS", 0..100, &[]), |seed| {
        run_with_timeout(move || {
            let mut runner = Runner::new(seed);
            match runner.run_history() {
                Ok(()) => Ok(runner.counts),
                Err(failure) => Err(format!("{failure}\n{}", runner.transcript.join("\n"))),
            }
        })
    });
}
