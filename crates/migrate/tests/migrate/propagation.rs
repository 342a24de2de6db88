//! Seeded properties over random migration chains and edits.
//!
//! `ANABRANCH_TEST_SEEDS` overrides the number of seeds.

use anabranch_migrate::MigrateError;
use anabranch_table::Key;
use anabranch_table::RowId;
use anabranch_tree::BulkContext;
use rand::prelude::*;

use crate::fixture::{Database, Migration, TRACKER_SCHEMA};

/// DML, which an ordinary transaction can also run. Those that do not compile in a chain are skipped.
pub const DATA_STATEMENTS: &[&str] = &[
    "UPDATE issues SET status = 'done', priority = priority + 1 WHERE status = 'closed'",
    "UPDATE issues SET kind = upper(kind)",
    "UPDATE issues SET priority = (SELECT count(*) FROM comments WHERE issue_id = issues.id)",
    "UPDATE issues SET priority = (SELECT sum(e.kind = 'bug') FROM events e WHERE e.issue_id = issues.id) WHERE kind IS NOT NULL",
    "UPDATE issues SET kind = (SELECT p.kind FROM issues p WHERE p.id = issues.parent_id)",
    "UPDATE issues SET kind = (SELECT group_concat(label ORDER BY label) FROM labels WHERE issue_id = issues.parent_id)",
    "UPDATE issues SET priority = (SELECT count(*) FROM dependencies d JOIN issues t ON t.id = d.target WHERE d.issue_id = issues.id AND t.status = 'open')",
    "UPDATE issues SET priority = (SELECT count(t.id) FROM dependencies d LEFT JOIN issues t ON t.id = d.target AND t.kind = issues.kind WHERE d.issue_id = issues.id)",
    "UPDATE issues SET kind = (SELECT value FROM config WHERE key = 'k1') WHERE priority > 1",
    "UPDATE issues SET priority = (SELECT count(*) FROM events WHERE events.id > issues.priority)",
    "UPDATE issues SET priority = (SELECT count(*) FROM events WHERE events.id = issues.kind)",
    "UPDATE issues SET priority = c.n FROM (SELECT issue_id, count(*) AS n FROM comments GROUP BY 1) c WHERE c.issue_id = issues.id",
    "UPDATE issues SET id = id || '!' WHERE status = 'open'",
    "UPDATE issues SET status = 'child' WHERE parent_id IN (SELECT DISTINCT id FROM issues WHERE kind = 'bug')",
    "UPDATE issues SET status = 'lone' WHERE parent_id NOT IN (SELECT issue_id FROM events)",
    "WITH RECURSIVE r (id) AS (SELECT id FROM issues WHERE kind = 'bug' UNION SELECT i.id FROM issues i JOIN r ON i.parent_id = r.id)
     UPDATE issues SET status = 'blocked' WHERE id IN (SELECT id FROM r)",
    "UPDATE events SET kind = i.status FROM issues i WHERE i.id = events.issue_id AND i.priority > 0",
    "UPDATE events SET kind = CASE WHEN issue_id IN (SELECT issue_id FROM labels) THEN 'labelled' ELSE kind END",
    "UPDATE events SET id = id / 2 + 100 WHERE kind = 'agent'",
    "UPDATE comments SET body = json_extract(iif(body = 'agent' AND id < 2, body, '[1]'), '$[0]')",
    "UPDATE dependencies SET issue_id = target, target = issue_id",
    "DELETE FROM issues WHERE kind = 'agent'",
    "DELETE FROM events WHERE issue_id NOT IN (SELECT id FROM issues WHERE status = 'open')",
    "DELETE FROM events WHERE EXISTS (SELECT 1 FROM events twin WHERE twin.issue_id = events.issue_id AND twin.id < events.id)",
    "DELETE FROM dependencies WHERE NOT EXISTS (SELECT 1 FROM open_issues o WHERE o.id = target) OR kind = 'bug'",
    "DELETE FROM comments ORDER BY body, id LIMIT 2",
    "DELETE FROM notes",
    "INSERT INTO notes SELECT body FROM comments UNION ALL SELECT kind FROM issues WHERE priority = 1 UNION ALL VALUES ('bug')",
    "INSERT INTO notes SELECT i.kind FROM events e LEFT JOIN issues i ON i.id = e.issue_id",
    "INSERT INTO notes SELECT e.kind FROM issues i RIGHT JOIN events e ON i.id = e.issue_id WHERE i.id IS NULL",
    "INSERT INTO notes SELECT DISTINCT kind FROM events",
    "INSERT INTO notes SELECT body FROM notes",
    "INSERT INTO notes SELECT i.status || count(*) FROM issues i JOIN labels l ON l.issue_id = i.id GROUP BY i.status, l.label",
    "INSERT OR IGNORE INTO labels SELECT issues.id, tag.value FROM issues, json_each(tags) tag",
    "INSERT OR IGNORE INTO config VALUES ('k1', 'default')",
    "INSERT INTO config SELECT 'n' || kind, count(*) FROM events WHERE kind IS NOT NULL GROUP BY kind",
    "INSERT INTO events (issue_id, kind, created_at) SELECT id, kind, '2026-01-01' FROM issues",
];

/// DDL, and DML whose result in a transaction depends on row order.
pub const OTHER_STATEMENTS: &[&str] = &[
    "INSERT OR REPLACE INTO config SELECT 'k' || priority, kind FROM issues WHERE priority IS NOT NULL",
    "INSERT OR IGNORE INTO config SELECT 'k' || priority, kind FROM issues",
    "ALTER TABLE events REKEY id ORDERED BY created_at ON DUPLICATE KEEP",
    "ALTER TABLE events REKEY id ON DUPLICATE KEEP",
    "ALTER TABLE events REKEY id FROM (kind) ON DUPLICATE COLLAPSE",
    "DELETE FROM config WHERE value = 'bug'; INSERT OR IGNORE INTO config VALUES ('k1', 'x'), ('k2', 'y')",
    "ALTER TABLE comments REKEY id",
    "ALTER TABLE issues REKEY id FROM (status, kind) ON DUPLICATE COLLAPSE",
    "ALTER TABLE issues REKEY id ON DUPLICATE KEEP",
    "ALTER TABLE notes REKEY id ON DUPLICATE COLLAPSE",
    "ALTER TABLE dependencies SET PRIMARY KEY (target, issue_id)",
    "ALTER TABLE comments ALTER id TYPE TEXT",
    "ALTER TABLE issues ALTER id TYPE TEXT USING 'x' || id",
    "ALTER TABLE issues ALTER priority TYPE REAL",
    "ALTER TABLE issues ADD COLUMN weight INTEGER NOT NULL DEFAULT 3",
    "UPDATE issues SET weight = weight + length(status) WHERE priority = 1",
    "ALTER TABLE issues DROP COLUMN tags",
    "ALTER TABLE issues RENAME COLUMN cost TO price",
    "ALTER TABLE issues ADD CHECK (priority < 3 OR status != 'closed' OR kind != 'bug')",
    "ALTER TABLE comments ALTER body SET NOT NULL",
    "CREATE INDEX events_by_kind ON events (kind, issue_id)",
    "CREATE UNIQUE INDEX one_comment ON comments (issue_id, body)",
    "DROP INDEX events_by_time",
    "UPDATE issues SET parent_id = NULL WHERE parent_id NOT IN (SELECT id FROM issues);
     ALTER TABLE issues ADD FOREIGN KEY (parent_id) REFERENCES issues ON DELETE CASCADE ON UPDATE SET NULL",
    "ALTER TABLE dependencies ADD FOREIGN KEY (issue_id) REFERENCES issues",
    "CREATE TABLE archive (id INTEGER PRIMARY KEY, kind TEXT); INSERT INTO archive SELECT id, kind FROM events WHERE id % 2 = 0;
     DELETE FROM events WHERE id IN (SELECT id FROM archive)",
    "CREATE TABLE staging (body TEXT); INSERT INTO staging SELECT body FROM comments; INSERT INTO notes SELECT * FROM staging; DROP TABLE staging",
];

fn list_seeds(default_count: u64) -> std::ops::Range<u64> {
    0..std::env::var("ANABRANCH_TEST_SEEDS").map_or(default_count, |count| count.parse().unwrap())
}

/// Applies random edits. The domains are small, so that rows collide and refer to each other.
fn edit_randomly(database: &mut Database, random: &mut StdRng, edit_count: usize) {
    for _ in 0..edit_count {
        let [issue, other] = [(); 2].map(|()| format!("'i{}'", random.random_range(0..6)));
        let reference = if random.random_bool(0.15) { "NULL" } else { &other };
        let word = ["'bug'", "'task'", "'agent'", "'1'", "NULL"].choose(random).unwrap();
        let status = ["'open'", "'closed'"].choose(random).unwrap();
        let (id, small) = (random.random_range(0..10), random.random_range(0..4));
        let sql = match random.random_range(0..22) {
            0..=2 => format!(
                "INSERT INTO issues VALUES ({issue}, {status}, {word}, {small}, {reference}, json_array('bug', 't{small}', 't1'), NULL)"
            ),
            3 => format!(
                "UPDATE issues SET status = {status}, priority = {small} WHERE id = {issue}"
            ),
            4 => format!("UPDATE issues SET kind = {word} WHERE id = {issue}"),
            5 => format!("UPDATE issues SET parent_id = {reference} WHERE id = {issue}"),
            6 => format!("UPDATE issues SET cost = {id} WHERE id = {issue}"),
            7 => format!("DELETE FROM issues WHERE id = {issue}"),
            8 | 9 => format!(
                "INSERT OR REPLACE INTO comments VALUES ({id}, {reference}, coalesce({word}, {id}))"
            ),
            10 => format!("DELETE FROM comments WHERE id = {id}"),
            11..=13 => format!(
                "INSERT OR REPLACE INTO events VALUES ({id}, {}, {word}, '2026-01-01')",
                if small < 2 { "'i0'" } else { reference }
            ),
            14 => format!("DELETE FROM events WHERE id = {id}"),
            15 => format!("INSERT INTO labels VALUES ({issue}, {word})"),
            16 | 17 => {
                format!("INSERT OR REPLACE INTO dependencies VALUES ({issue}, {other}, {word})")
            }
            18 => format!(
                "DELETE FROM dependencies WHERE target = {issue}; DELETE FROM labels WHERE issue_id = {other}"
            ),
            19 => format!(
                "INSERT OR REPLACE INTO config VALUES ('k{small}', {word}); DELETE FROM config WHERE key = 'k{id}'"
            ),
            20 => format!("INSERT INTO notes VALUES ({word})"),
            _ => format!(
                "DELETE FROM notes WHERE body = {word}; UPDATE comments SET body = NULL WHERE id = {id} + 8"
            ),
        };
        if let Err(error) = database.try_execute(&sql) {
            assert_eq!(error.get_code(), anabranch_base::ErrorCode::Constraint, "{sql}: {error}");
        }
    }
}

fn create_random_database(random: &mut StdRng) -> Database {
    let mut database = Database::new(
        &format!(
            "{TRACKER_SCHEMA} CREATE VIEW open_issues AS SELECT id FROM issues WHERE status = 'open'"
        ),
        "",
    );
    edit_randomly(&mut database, random, 40);
    database
}

/// Returns a migration of up to `statement_count` statements that succeeds on `database`.
fn create_random_migration(
    database: &Database,
    random: &mut StdRng,
    statement_count: usize,
) -> Migration {
    let (mut text, mut migration) = (String::new(), database.migrate(""));
    for _ in 0..statement_count {
        let statements = [DATA_STATEMENTS, OTHER_STATEMENTS].choose(random).unwrap();
        let extended = format!("{text}{};\n", statements.choose(random).unwrap());
        match database.try_migrate(&extended) {
            Ok(longer) => (text, migration) = (extended, longer),
            Err(MigrateError::Statement { .. } | MigrateError::RowsRejected { .. }) => {}
            Err(error) => panic!("{extended}: {error}"),
        }
    }
    println!("-- migration\n{text}");
    migration
}

fn list_row_ids(database: &Database) -> Vec<RowId> {
    let list_rows = |&table| {
        let entries = database.snapshot.get_rows_tree(table).scan(&database.nodes).into_entries();
        entries.map(move |entry| RowId { table, key: Key(entry.unwrap().0) })
    };
    database.snapshot.schema.tables.keys().flat_map(list_rows).collect()
}

/// Asserts that `find_targets` is the inverse of `get_sources`, and that copied cells are equal.
fn check_lineage(migration: &Migration) {
    let (input, output) = (&migration.input, migration.get_output());
    let read_cell = |database: &Database, row: &RowId, column| {
        let cells = database.snapshot.get_row(&database.nodes, row.table, &row.key).unwrap()?;
        Some(
            cells[database.snapshot.schema.tables[&row.table].get_column_index(column).unwrap()]
                .clone(),
        )
    };
    let mut pairs = Vec::new();
    for target in list_row_ids(&output) {
        for source in migration.list_sources(&target) {
            for (target_column, source_column) in source.copied_columns {
                let expected = read_cell(input, &source.row, source_column);
                assert!(
                    expected.is_none() || read_cell(&output, &target, target_column) == expected,
                    "{target:?} from {:?}",
                    source.row
                );
            }
            pairs.push((source.row, target.clone()));
        }
    }
    let context = BulkContext::new(&input.nodes);
    let mut passage = migration.plan.get_passage(&context, &migration.run).unwrap();
    passage.prefetch_targets(&list_row_ids(input)).unwrap();
    for source in list_row_ids(input) {
        let expected =
            pairs.iter().filter(|(row, _)| *row == source).map(|(_, target)| target.clone());
        assert_eq!(migration.find_targets(&source), Vec::from_iter(expected), "{source:?}");
        assert_eq!(passage.find_targets(&source).unwrap(), migration.find_targets(&source));
    }
}

#[test]
fn propagation_equals_recomputation_through_a_chain() {
    let (mut success_count, mut failure_count) = (0, 0);
    for seed in list_seeds(120) {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let mut chain = vec![create_random_migration(&create_random_database(random), random, 4)];
        for _ in 0..random.random_range(0..3) {
            chain.push(create_random_migration(&chain[chain.len() - 1].get_output(), random, 3));
        }
        for _ in 0..12 {
            let (mut input, edit_count) = (chain[0].input.clone(), random.random_range(1..6));
            edit_randomly(&mut input, random, edit_count);
            for migration in &mut chain {
                if migration.propagate_to(input).is_err() {
                    failure_count += 1;
                    break;
                }
                (input, success_count) = (migration.get_output(), success_count + 1);
            }
        }
        chain.iter().for_each(check_lineage);
    }
    assert!(
        success_count > 10 * failure_count / 4 && failure_count > 0,
        "{success_count} and {failure_count}"
    );
}

#[test]
fn results_do_not_depend_on_tasks_threads_or_memory() {
    for seed in list_seeds(40) {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let Migration { mut input, plan, .. } =
            create_random_migration(&create_random_database(random), random, 5);
        edit_randomly(&mut input, random, 10);
        let directory = tempfile::tempdir().unwrap();
        let context = input.create_context();
        let divided = context.clone().with_records_per_task(1).with_thread_count(3);
        let spilling = divided.clone().with_memory_limit(1024).with_scratch_directory(
            std::sync::Arc::new(anabranch_store::OsFileSystem),
            directory.path(),
        );
        let [expected, others @ ..] = [context, divided, spilling].map(|context| {
            plan.run(&context, &input.snapshot).map_err(|error| format!("{error:?}"))
        });
        others.iter().for_each(|actual| assert_eq!(*actual, expected));
    }
}

#[test]
fn data_statements_do_what_they_do_in_a_transaction() {
    for seed in list_seeds(15) {
        let database = create_random_database(&mut StdRng::seed_from_u64(seed));
        for sql in DATA_STATEMENTS {
            let mut expected = database.clone();
            let (Ok(migration), is_valid) =
                (database.try_migrate(sql), expected.try_execute(sql).is_ok())
            else {
                assert!(database.clone().try_execute(sql).is_err(), "seed {seed}: {sql}");
                continue;
            };
            assert!(is_valid, "seed {seed}: {sql}");
            let output = migration.get_output();
            for table in database.snapshot.schema.tables.values() {
                let query = format!("SELECT * FROM {}", table.name);
                assert_eq!(output.query(&query), expected.query(&query), "seed {seed}: {sql}");
            }
        }
    }
}
