//! Runs upserts that increment a cell and inserts that compute their keys, between pulls and a migration.
//!
//! Each statement adds one event to a total. A clone whose sync conflicts drops its commits, and the remote's
//! totals must always be those of the acknowledged events.

use anabranch_client::{ErrorCode, MigrationSource, ResetMode};
use rand::prelude::*;

use super::Counts;
use super::seeds::{list_seeds, run_seeds, run_with_timeout};
use crate::support::{Remote, SWITCH, create_migrations};

const RULES: [&str; 4] = ["", "", "MERGE MAX", "MERGE LATEST"];

const ROWS: &str = "INSERT INTO sequences VALUES ('events', 0)";

const MIGRATIONS: [&str; 2] = [
    "CREATE TABLE unrelated (id INTEGER PRIMARY KEY)",
    "ALTER TABLE events ADD COLUMN note TEXT; ALTER TABLE hits ADD COLUMN note TEXT",
];

const UPSERTS: [&str; 2] = [
    "INSERT INTO hits (page, hit_count) VALUES (PAGE, 1) ON CONFLICT DO UPDATE SET hit_count = hit_count + 1",
    "INSERT OR IGNORE INTO hits (page, hit_count) VALUES (PAGE, 0);
     UPDATE hits SET hit_count = hit_count + 1 WHERE page = PAGE",
];

const APPENDS: [&str; 3] = [
    "UPDATE sequences SET value = value + 1; INSERT INTO events (id, kind) SELECT value, 'build' FROM sequences",
    "INSERT INTO events (id, kind) SELECT coalesce(max(id), 0) + 1, 'build' FROM events",
    "INSERT INTO events (id, kind) VALUES (0, 'build');
     UPDATE events SET id = (SELECT max(id) + 1 FROM events) WHERE id = 0",
];

const TOTAL_QUERY: &str =
    "SELECT (SELECT count(*) FROM events) + (SELECT coalesce(sum(hit_count), 0) FROM hits)";
const CLONE_COUNT: usize = 3;
const COMMAND_COUNT: usize = 24;

fn run_history(seed: u64, transcript: &mut Vec<String>) -> Result<Counts, String> {
    let mut random = StdRng::seed_from_u64(seed);
    let schema = format!(
        "CREATE TABLE sequences (name TEXT PRIMARY KEY, value INTEGER NOT NULL MERGE SUM);
         CREATE TABLE events (id INTEGER PRIMARY KEY, kind TEXT {});
         CREATE TABLE hits (page INTEGER PRIMARY KEY, hit_count INTEGER)",
        RULES.choose(&mut random).unwrap()
    );
    let migrations = [schema.as_str(), MIGRATIONS.choose(&mut random).unwrap()];
    let append = APPENDS.choose(&mut random).unwrap();
    transcript.extend(migrations.map(String::from));
    let remote = Remote::start(&[&schema], ROWS);
    let clones = Vec::from_iter((0..CLONE_COUNT).map(|it| remote.create_clone(&it.to_string())));
    let (mut pending_counts, mut acknowledged_count) = ([0; CLONE_COUNT], 0);
    let (mut counts, mut is_published) = (Counts::new(), false);
    for _ in 0..COMMAND_COUNT {
        let index = random.random_range(0..CLONE_COUNT);
        let clone = &clones[index];
        match random.random_range(0..20) {
            0..7 => {
                let mut result = Ok(());
                if is_published {
                    result = clone.migrate(MigrationSource::Remote, None).map(drop);
                }
                let outcome = match result.and_then(|()| clone.try_sync().map(drop)) {
                    Ok(()) => {
                        acknowledged_count += pending_counts[index];
                        "sync"
                    }
                    Err(error) if error.get_code() == ErrorCode::Conflict => {
                        let reset = clone.reset("origin/main", ResetMode::Hard);
                        reset.map_err(|error| format!("reset: {error}"))?;
                        "conflict"
                    }
                    Err(error) => return Err(format!("sync: {error}")),
                };
                pending_counts[index] = 0;
                *counts.entry(outcome.into()).or_default() += 1;
                transcript.push(format!("clone {index}: {outcome}"));
                let total = clone.query(TOTAL_QUERY);
                if total != acknowledged_count.to_string() {
                    return Err(format!("wrong total: {total} of {acknowledged_count} events"));
                }
            }
            7 if !is_published => {
                let publisher = remote.create_clone("publisher");
                let files = create_migrations(&migrations);
                publisher.migrate(MigrationSource::Files(&files), None).unwrap();
                publisher.push(SWITCH).unwrap();
                is_published = true;
                transcript.push("publish".into());
            }
            choice => {
                let template =
                    if choice < 14 { UPSERTS.choose(&mut random).unwrap() } else { append };
                let sql = template.replace("PAGE", &random.random_range(0..3).to_string());
                transcript.push(format!("clone {index}: {sql}"));
                clone.commit_sql(&sql);
                pending_counts[index] += 1;
            }
        }
    }
    Ok(counts)
}

#[test]
fn acknowledged_upserts_and_appends_all_count() {
    run_seeds(list_seeds("ANABRANCH_INSERT_SEEDS", 0..60, &[]), |seed| {
        run_with_timeout(move || {
            let mut transcript = Vec::new();
            run_history(seed, &mut transcript)
                .map_err(|failure| format!("{failure}\n{}", transcript.join("\n")))
        })
    });
}
