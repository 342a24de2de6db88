//! Two inserts of one key join only if both authors meant one row.

use crate::scenario::{run_scenario, run_scenario_with_migrations};

const SCHEMA: &str = "
    CREATE TABLE sequences (name TEXT PRIMARY KEY, total INTEGER NOT NULL MERGE SUM, top INTEGER MERGE MAX);
    CREATE TABLE jobs (id INTEGER PRIMARY KEY, kind TEXT);
    CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT MERGE LATEST);
    CREATE TABLE labels (id INTEGER PRIMARY KEY, slug TEXT UNIQUE, uses INTEGER DEFAULT 1 MERGE SUM);
    CREATE TABLE tickets (id INTEGER PRIMARY KEY);
    CREATE TABLE grants (job INTEGER REFERENCES jobs, role TEXT, PRIMARY KEY (job, role));
    CREATE TABLE staging (id INTEGER, kind TEXT);
    CREATE LOCAL TABLE drafts (id INTEGER PRIMARY KEY, kind TEXT);
    CREATE TABLE hits (page TEXT PRIMARY KEY, plain INTEGER, total INTEGER DEFAULT 0 MERGE SUM)";

const ROWS: &str =
    "INSERT INTO sequences VALUES ('jobs', 1, 1); INSERT INTO jobs VALUES (1, 'lint');
    INSERT INTO notes VALUES (1, 'first'); INSERT INTO tickets VALUES (1);
    INSERT INTO staging VALUES (5, 'test')";

const INCREMENT: &str =
    "INSERT INTO hits VALUES ('home', 1, 0) ON CONFLICT DO UPDATE SET plain = plain + 1";

const ADVANCE: &str = "UPDATE sequences SET total = total + 1";

#[test]
fn equal_inserts_with_computed_keys_conflict() {
    for sql in [
        &format!("{ADVANCE}; INSERT INTO jobs SELECT total, 'build' FROM sequences"),
        &format!("INSERT INTO jobs SELECT total + 1, 'build' FROM sequences; {ADVANCE}"),
        &format!("{ADVANCE} RETURNING total; INSERT INTO jobs VALUES (2, 'build')"),
        &format!("SELECT total FROM sequences; INSERT INTO jobs VALUES (2, 'build'); {ADVANCE}"),
        &format!("{ADVANCE}; INSERT INTO hits (page) SELECT 'page ' || total FROM sequences"),
        &format!("{ADVANCE} RETURNING total; INSERT INTO hits (page) VALUES ('page 2')"),
        "UPDATE sequences SET top = top + 1; REPLACE INTO jobs VALUES ((SELECT top FROM sequences), 'build')",
        "INSERT INTO jobs VALUES (-1, 'build'); UPDATE jobs SET id = (SELECT max(id) + 1 FROM jobs) WHERE id = -1",
        "INSERT INTO jobs SELECT max(id) + 1, 'build' FROM tickets",
        "INSERT INTO notes SELECT max(id) + 1, 'second' FROM notes",
        "INSERT INTO tickets SELECT max(id) + 1 FROM tickets",
        "INSERT INTO tickets SELECT count(*) + 1 FROM tickets",
        "INSERT INTO jobs SELECT id + 1, 'build' FROM staging",
        "INSERT INTO jobs SELECT total + 1, 'build' FROM sequences WHERE EXISTS (SELECT 1 FROM jobs WHERE id = 1)",
        "INSERT INTO jobs SELECT total + 1, 'build' FROM sequences WHERE (SELECT count(kind) FROM jobs) < 9",
        "INSERT INTO jobs SELECT max(id) + 1, max(kind) FROM staging",
        "INSERT INTO jobs SELECT total + 1, name FROM sequences",
        "INSERT INTO drafts VALUES (7, 'test'); INSERT INTO jobs SELECT id, 'build' FROM drafts",
        "SELECT max(id) FROM tickets; INSERT INTO tickets VALUES (2)",
        "SELECT max(id) FROM notes; INSERT INTO notes VALUES (2, 'second')",
        &format!("{ADVANCE} RETURNING total; REPLACE INTO jobs VALUES (2, 'build')"),
        &format!(
            "{ADVANCE} RETURNING total; INSERT INTO jobs VALUES (2, 'build') ON CONFLICT DO UPDATE SET kind = 'build'"
        ),
        &format!(
            "{ADVANCE} RETURNING total; INSERT INTO labels (id) VALUES (2) ON CONFLICT (slug) DO NOTHING"
        ),
        "SELECT max(id) FROM tickets; REPLACE INTO tickets VALUES (2)",
        "INSERT INTO labels (id) SELECT total FROM sequences WHERE true ON CONFLICT (slug) DO UPDATE SET uses = uses + 1",
        "INSERT INTO labels (id, slug) SELECT total, 'label ' || total FROM sequences WHERE true ON CONFLICT (slug) DO NOTHING",
        "INSERT INTO jobs SELECT max(total) + 1, 'build' FROM sequences GROUP BY name",
        "INSERT INTO jobs SELECT total + 1, 'build' FROM sequences GROUP BY name",
        "INSERT INTO tickets SELECT count(*) + 1 FROM jobs GROUP BY kind",
        "INSERT INTO tickets SELECT count(*) OVER () + 1 FROM jobs",
        "INSERT INTO jobs SELECT total + 1, 'build' FROM sequences WHERE name IS 'jobs' AND EXISTS (SELECT 1 FROM jobs)",
        "INSERT OR IGNORE INTO tickets SELECT max(id) + 1 FROM tickets",
        "INSERT OR IGNORE INTO tickets SELECT id + 1 FROM tickets ORDER BY id DESC LIMIT 1",
        "INSERT INTO staging VALUES (6, 'test'); INSERT OR IGNORE INTO tickets SELECT count(*) FROM staging",
    ] {
        let script = format!("a push {sql}\nb commit {sql}\nb sync => conflict\nb choose theirs");
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn no_statement_form_hides_a_counter_that_its_transaction_advances() {
    let upsert =
        "INSERT INTO sequences VALUES ('jobs', 1, 1) ON CONFLICT DO UPDATE SET total = total + 1";
    for insert in [
        "INSERT OR IGNORE INTO jobs SELECT total + 1, 'build' FROM sequences",
        "INSERT INTO jobs SELECT total + 1, 'build' FROM sequences WHERE true ON CONFLICT DO NOTHING",
        "INSERT INTO labels (id) SELECT total FROM sequences WHERE true ON CONFLICT DO UPDATE SET uses = uses + 1",
        "INSERT INTO jobs SELECT DISTINCT total + 1, 'build' FROM sequences",
        "INSERT INTO jobs SELECT total + 1, 'build' FROM sequences GROUP BY total",
        "INSERT INTO tickets SELECT total + 1 FROM sequences EXCEPT SELECT id FROM tickets",
        "INSERT INTO jobs SELECT total + 1, 'build' FROM sequences WHERE NOT EXISTS (SELECT 1 FROM jobs WHERE kind = 'stop')",
    ] {
        for sql in [[ADVANCE, insert], [insert, ADVANCE], [upsert, insert]].map(|it| it.join("; "))
        {
            run_scenario(
                SCHEMA,
                ROWS,
                &format!("a push {sql}\nb commit {sql}\nb sync => conflict"),
            );
        }
    }
}

#[test]
fn an_advance_that_is_rolled_back_neither_marks_an_insert_nor_hides_a_later_one() {
    let insert = "INSERT OR IGNORE INTO jobs SELECT total + 1, 'build' FROM sequences";
    let undone = format!("SAVEPOINT s; {ADVANCE}; ROLLBACK TO s");
    for (sql, outcome) in [
        (format!("{insert}; {undone}; {ADVANCE}"), " => conflict"),
        (format!("{undone}; {insert}"), ""),
    ] {
        run_scenario(SCHEMA, ROWS, &format!("a push {sql}\nb commit {sql}\nb sync{outcome}"));
    }
}

#[test]
fn inserts_of_one_row_join() {
    for sql in [
        "INSERT INTO jobs VALUES (2, 'build')",
        &format!("{ADVANCE}; INSERT INTO jobs VALUES (2, 'build')"),
        "INSERT OR IGNORE INTO jobs SELECT total + 1, 'build' FROM sequences",
        "INSERT INTO jobs SELECT total + 1, 'build' FROM sequences WHERE true ON CONFLICT DO NOTHING",
        "INSERT INTO jobs SELECT total + 1, 'build' FROM sequences
           WHERE NOT EXISTS (SELECT 1 FROM jobs WHERE kind = 'build')",
        "INSERT INTO jobs SELECT id + 100, body FROM notes",
        "INSERT INTO jobs SELECT DISTINCT total + 1, 'build' FROM sequences",
        "INSERT INTO jobs SELECT id, kind FROM staging; DELETE FROM staging",
        "INSERT INTO drafts VALUES (7, 'test'); INSERT INTO jobs SELECT * FROM drafts",
        "INSERT INTO tickets SELECT * FROM (SELECT DISTINCT id FROM staging)",
        "INSERT INTO tickets SELECT id FROM staging WHERE id NOT IN (SELECT id FROM tickets)",
        "INSERT INTO tickets SELECT s.id FROM staging s LEFT JOIN tickets t USING (id) WHERE t.id IS NULL",
        "INSERT INTO tickets SELECT id FROM staging EXCEPT SELECT id FROM jobs",
        "INSERT INTO hits SELECT 'page ' || id, 0, 1 FROM staging WHERE true
           ON CONFLICT DO UPDATE SET total = total + 1",
        "INSERT INTO grants SELECT id, 'admin' FROM jobs",
        "INSERT INTO hits SELECT 'jobs', count(*), 0 FROM jobs",
        "INSERT INTO hits SELECT name, total, 0 FROM sequences",
        "SELECT total FROM sequences; INSERT INTO hits (page) VALUES ('home')",
        "INSERT INTO hits VALUES ('home', 0, 1) ON CONFLICT DO UPDATE SET total = total + 1",
        "INSERT INTO hits VALUES ('home', 1, 0) ON CONFLICT DO UPDATE SET plain = excluded.plain",
        "REPLACE INTO jobs VALUES (2, 'build')",
        &format!("{ADVANCE} RETURNING total; INSERT OR IGNORE INTO jobs VALUES (2, 'build')"),
        &format!(
            "{ADVANCE}; INSERT INTO labels (id, slug) SELECT total, 'bug' FROM sequences WHERE true
               ON CONFLICT (slug) DO UPDATE SET uses = uses + 1"
        ),
        &format!("{ADVANCE}; INSERT INTO jobs SELECT id, kind FROM staging"),
        "INSERT INTO jobs SELECT min(id) + 100, kind FROM staging GROUP BY kind",
        "INSERT INTO jobs SELECT max(id), kind FROM staging GROUP BY kind",
        "INSERT INTO jobs SELECT total + 1, 'build' FROM sequences GROUP BY total",
        "INSERT INTO jobs SELECT row_number() OVER (ORDER BY body) + 1, body FROM notes",
        "INSERT INTO jobs SELECT id + 100, body FROM notes ORDER BY id LIMIT 1000",
    ] {
        let sql = sql.replace('\n', " ");
        run_scenario(SCHEMA, ROWS, &format!("a push {sql}\nb commit {sql}\nb sync"));
    }
}

#[test]
fn plain_inserts_conflict_once_their_clones_have_asked_for_the_greatest_key() {
    let insert = "INSERT INTO jobs VALUES (2, 'build')";
    for (query, sql, outcome) in [
        ("SELECT max(id) FROM jobs", insert, " => conflict"),
        ("SELECT coalesce((SELECT max(id) FROM jobs), 0) + 1", insert, " => conflict"),
        ("SELECT count(*) + 1 FROM jobs", insert, " => conflict"),
        ("SELECT * FROM jobs ORDER BY id DESC LIMIT 1", insert, " => conflict"),
        ("SELECT id FROM jobs ORDER BY 1 DESC LIMIT 1", insert, " => conflict"),
        ("SELECT max(id) FROM jobs", "REPLACE INTO jobs VALUES (2, 'build')", " => conflict"),
        ("SELECT max(id) FROM jobs", "INSERT OR IGNORE INTO jobs VALUES (2, 'build')", ""),
        ("SELECT (SELECT id FROM jobs ORDER BY id DESC LIMIT 1) + 1", insert, " => conflict"),
        (
            "WITH j AS (SELECT * FROM jobs ORDER BY id DESC LIMIT 1) SELECT id FROM j",
            insert,
            " => conflict",
        ),
        ("SELECT * FROM jobs WHERE id = (SELECT max(id) FROM jobs)", insert, " => conflict"),
        ("SELECT id FROM jobs UNION ALL SELECT 0 ORDER BY 1 DESC LIMIT 1", insert, " => conflict"),
        ("SELECT count(*) + min(id) FROM jobs", insert, " => conflict"),
        (
            "SELECT (SELECT count(*) FROM jobs) + (SELECT count(*) FROM notes) + 1",
            insert,
            " => conflict",
        ),
        ("SELECT (SELECT count(*) FROM jobs) + (SELECT count(*) FROM notes)", insert, ""),
        ("SELECT count(*) - count(kind) FROM jobs", insert, ""),
        ("SELECT id, (SELECT kind FROM jobs ORDER BY id DESC LIMIT 1) FROM notes", insert, ""),
        ("SELECT max(id) FROM notes", insert, ""),
        ("SELECT id, max(kind) FROM jobs", insert, ""),
        ("SELECT count(*) FROM jobs", insert, ""),
        ("SELECT * FROM jobs ORDER BY id DESC LIMIT 20", insert, ""),
        ("SELECT * FROM jobs ORDER BY id LIMIT 1", insert, ""),
    ] {
        let script = format!(
            "a edit {query}\nb edit {query}\na push {sql}\nb commit {sql}\nb sync{outcome}"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
    let script = format!("b edit SELECT max(id) FROM jobs\na push {insert}\nb push {insert}");
    run_scenario(SCHEMA, ROWS, &script);
}

#[test]
fn first_increments_conflict_whatever_follows_them() {
    let seed =
        "INSERT OR IGNORE INTO hits VALUES ('home', 0, 0); UPDATE hits SET plain = plain + 1";
    for sql in [INCREMENT, seed] {
        for (first_lines, count) in [
            (format!("a push {sql}\na push {sql}\nb commit {sql}"), 1),
            (format!("a push {sql}\nb commit {sql}\nb commit {sql}"), 2),
        ] {
            let script = format!(
                "{first_lines}
                 b sync => conflict
                 b choose ours
                 fresh SELECT plain FROM hits => {count}"
            );
            run_scenario_with_migrations(SCHEMA, ROWS, &script);
        }
    }
}

#[test]
fn computed_inserts_conflict_beside_a_plain_one() {
    let sql = "INSERT INTO tickets SELECT max(id) + 1 FROM tickets";
    let script = format!(
        "a commit {sql}\nb commit {sql}\nc commit INSERT INTO tickets VALUES (2)
         a sync\nc sync\nb sync => conflict"
    );
    run_scenario_with_migrations(SCHEMA, ROWS, &script);
}

#[test]
fn late_computed_insert_conflicts_with_a_newer_one() {
    let sql = "INSERT INTO notes SELECT max(id) + 1, 'second' FROM notes";
    let script = format!(
        "b commit {sql}
         a publish ALTER TABLE notes ADD COLUMN extra TEXT
         a push INSERT INTO notes (id, body) SELECT max(id) + 1, 'other' FROM notes
         b migrate
         b sync => conflict
         b choose theirs
         fresh SELECT body FROM notes ORDER BY id => first, other"
    );
    run_scenario(SCHEMA, ROWS, &script);
}

#[test]
fn computed_key_survives_a_reset_and_a_pull() {
    let sql = "INSERT INTO notes SELECT max(id) + 1, 'from b' FROM notes";
    let script = format!(
        "b commit {sql}
         b reset HEAD~1
         c push INSERT INTO tickets VALUES (7)
         b pull
         b commit
         a push INSERT INTO notes SELECT max(id) + 1, 'from a' FROM notes
         b sync => conflict
         b conflicts => cell
         b resolve UPDATE notes SET body = 'from a' WHERE id = 2; INSERT INTO notes VALUES (3, 'from b')
         b sync
         fresh SELECT body FROM notes ORDER BY id => first, from a, from b"
    );
    run_scenario(SCHEMA, ROWS, &script);
}

#[test]
fn bulk_inserts_with_computed_keys_conflict() {
    let sql = "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 10001) \
        INSERT INTO tickets SELECT total + i FROM n, sequences";
    run_scenario(SCHEMA, ROWS, &format!("a push {sql}\nb commit {sql}\nb sync => conflict"));
}

#[test]
fn only_an_inserted_row_marks_the_inserts_of_a_bulk_write() {
    let insert = "WITH RECURSIVE n (i) AS (SELECT 10 UNION ALL SELECT i + 1 FROM n WHERE i < 10011) \
        INSERT OR IGNORE INTO tickets SELECT i FROM n";
    let script = format!(
        "c push INSERT INTO tickets VALUES (2)
         b sync
         a push UPDATE tickets SET id = -1 WHERE id = 1; {insert}
         b push UPDATE tickets SET id = -2 WHERE id = 2; {insert}
         fresh SELECT count(*) FROM tickets => 10004"
    );
    run_scenario(SCHEMA, ROWS, &script);
    let sql =
        format!("INSERT INTO tickets VALUES (0); UPDATE tickets SET id = 5 WHERE id = 0; {insert}");
    run_scenario(SCHEMA, ROWS, &format!("a push {sql}\nb commit {sql}\nb sync => conflict"));
}

#[test]
fn equal_content_outlives_the_revert_of_one_of_its_inserts() {
    let schema = "CREATE TABLE labels (id UUID, name TEXT, CONTENT KEY id FROM (name))";
    let insert = "INSERT INTO labels (name) VALUES ('bug')";
    let script = format!(
        "a commit {insert}
         a push UPDATE labels SET name = 'defect' WHERE name = 'bug'
         a push {insert}
         b push {insert}
         a revert HEAD
         a sync
         fresh SELECT name FROM labels ORDER BY name => bug, defect, other"
    );
    run_scenario(schema, "INSERT INTO labels (name) VALUES ('other')", &script);
}
