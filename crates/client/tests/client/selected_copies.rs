//! A newer write stays with its row if a migration selects one of several rows for a key, whether the
//! commit that changes the selection precedes the upgrade or is late.

use crate::scenario::run_scenario;

const SCHEMA: &str =
    "CREATE TABLE users (id INTEGER PRIMARY KEY, team TEXT, name TEXT, score INTEGER);
    CREATE TABLE winners (id INTEGER PRIMARY KEY)";
const ROWS: &str = "INSERT INTO winners VALUES (5), (7); INSERT INTO users VALUES
    (5, 'core', 'Ann', 1), (6, 'core', 'Bob', 0), (7, 'web', 'Cy', 1)";

const SWAP_SCORES: &str = "UPDATE users SET score = 1 - score WHERE team = 'core'";

/// Returns queries that yield a team and a name, each with a write that selects Bob instead of Ann.
fn list_selections() -> Vec<(String, &'static str)> {
    let (swap_winners, rename) =
        ("UPDATE winners SET id = 6 WHERE id = 5", "UPDATE users SET name = 'Zoe' WHERE id = 5");
    let others = "FROM users o WHERE o.team = u.team";
    let selections = [
        (format!("WHERE NOT EXISTS (SELECT 1 {others} AND o.score > u.score)"), SWAP_SCORES),
        (format!("WHERE NOT EXISTS (SELECT 1 {others} AND o.name < u.name)"), rename),
        (format!("WHERE score = (SELECT max(score) {others})"), SWAP_SCORES),
        (format!("WHERE (SELECT count(*) {others} AND o.score >= u.score) = 1"), SWAP_SCORES),
        (format!("WHERE team = 'web' OR EXISTS (SELECT 1 {others} AND o.name > u.name)"), rename),
        (
            "WHERE id IN (SELECT min(id) FROM users GROUP BY team)".into(),
            "UPDATE users SET id = 4 WHERE id = 6",
        ),
        ("WHERE score = 1".into(), SWAP_SCORES),
        ("JOIN winners USING (id)".into(), swap_winners),
    ];
    let results = ["team, name", "DISTINCT team, name", "lower(team), name"];
    let queries = itertools::iproduct!(results, selections).map(|(results, (clause, write))| {
        (format!("WITH u AS (SELECT * FROM users) SELECT {results} FROM u {clause}"), write)
    });
    queries.collect()
}

/// Asserts the outcome of `other`, and of `newer` after `migration`, with `other` before and after the
/// upgrade. `query` then has the `expected` rows, or none after `theirs` has resolved a conflict.
fn check_orders(
    [schema, rows]: [&str; 2],
    migration: &str,
    [other, newer, query]: [&str; 3],
    expected: Option<&str>,
) {
    let (outcome, expected) = expected.map_or((" => conflict", "NULL"), |rows| ("", rows));
    for delivery in [
        format!("b commit {other}\nb sync\nc publish"),
        format!("b commit {other}\nc publish\nb migrate\nb pull ours\nb sync"),
    ] {
        let script = format!(
            "a apply {migration}
            a commit {newer}
            {delivery}
            a sync{outcome}
            a pull theirs
            a sync
            remote {query} => {expected}"
        );
        run_scenario(schema, rows, &script);
    }
}

/// Like [`check_orders`], for a write to the copy of `team` and for a reference to it.
fn check_leader(rows: &str, query: &str, other: &str, team: &str, expected: Option<&str>) {
    let migration = format!(
        "CREATE TABLE leaders (team TEXT PRIMARY KEY, name TEXT, phone TEXT); \
         CREATE TABLE grants (team TEXT PRIMARY KEY REFERENCES leaders); \
         INSERT INTO leaders (team, name) {query}"
    );
    let result = "SELECT max(name) FROM leaders WHERE phone OR team IN (SELECT team FROM grants)";
    for newer in [
        format!("UPDATE leaders SET phone = '1' WHERE team = '{team}'"),
        format!("INSERT INTO grants VALUES ('{team}')"),
    ] {
        check_orders([SCHEMA, rows], &migration, [other, &newer, result], expected);
    }
}

#[test]
fn write_that_selects_another_row_conflicts() {
    for (query, write) in list_selections() {
        check_leader(ROWS, &query, write, "core", None);
    }
}

#[test]
fn write_that_selects_a_row_with_equal_cells_conflicts() {
    let rows = ROWS.replace("Bob", "Ann");
    // A group of equal cells is the same row.
    for (query, write) in list_selections().iter().filter(|it| !it.0.contains("DISTINCT")) {
        if !write.contains("name") {
            check_leader(&rows, query, write, "core", None);
        }
    }
}

#[test]
fn copy_of_the_only_row_with_its_key_merges_with_other_selections() {
    for (query, write) in list_selections().iter().filter(|it| !it.0.contains("lower")) {
        check_leader(ROWS, query, write, "web", Some("Cy"));
    }
}

#[test]
fn group_merges_while_it_keeps_a_member() {
    let rows = ROWS.replace("Bob", "Ann");
    let query = "SELECT DISTINCT team, name FROM users";
    for (write, expected) in [
        ("INSERT INTO users VALUES (8, 'core', 'Ann', 0)", Some("Ann")),
        ("DELETE FROM users WHERE id = 5", Some("Ann")),
        ("UPDATE users SET team = iif(team = 'core', 'web', 'core')", None),
    ] {
        check_leader(&rows, query, write, "core", expected);
    }
}

#[test]
fn shift_of_a_list_conflicts_with_a_write_to_an_element() {
    let database = [
        "CREATE TABLE issues (id INTEGER PRIMARY KEY, list JSON, owner TEXT)",
        r#"INSERT INTO issues VALUES (1, '["build","deploy"]', 'ann'), (2, '["test"]', 'ann')"#,
    ];
    for source in ["issues", "(SELECT * FROM issues)"] {
        let migration = format!(
            "CREATE TABLE steps (issue INTEGER, position INTEGER, title TEXT, is_done INTEGER, \
             PRIMARY KEY (issue, position)); INSERT INTO steps (issue, position, title) \
             SELECT i.id, j.key, j.value FROM {source} i, json_each(list) j"
        );
        let newer = "UPDATE steps SET is_done = 1 WHERE title = 'deploy'";
        let query = "SELECT max(title) FROM steps WHERE is_done";
        for (other, expected) in [
            (r#"UPDATE issues SET list = '["audit","build","deploy"]' WHERE id = 1"#, None),
            (r#"UPDATE issues SET list = '["audit","test"]' WHERE id = 2"#, Some("deploy")),
            ("UPDATE issues SET owner = 'bob'", Some("deploy")),
        ] {
            check_orders(database, &migration, [other, newer, query], expected);
        }
    }
}

#[test]
fn selection_by_an_earlier_migration_or_statement_conflicts() {
    let create = "CREATE TABLE members (id INTEGER PRIMARY KEY, team TEXT, name TEXT, score INTEGER); \
        INSERT INTO members SELECT * FROM users";
    let select = "CREATE TABLE leaders (team TEXT PRIMARY KEY, name TEXT, phone TEXT); \
        INSERT INTO leaders (team, name) SELECT team, name FROM (SELECT * FROM members) WHERE score";
    let newer = "UPDATE leaders SET phone = '1' WHERE team = 'core'";
    let query = "SELECT max(name) FROM leaders WHERE phone";
    for separator in ["; ", "\na apply "] {
        let migration = format!("{create}{separator}{select}");
        check_orders([SCHEMA, ROWS], &migration, [SWAP_SCORES, newer, query], None);
    }
}

#[test]
fn copy_of_a_row_that_an_equal_one_replaces_conflicts() {
    let reinsert =
        "DELETE FROM users WHERE id = 7\nb commit INSERT INTO users VALUES (7, 'web', 'Cy', 1)";
    for (query, _) in list_selections().iter().filter(|it| !it.0.contains("DISTINCT")) {
        check_leader(ROWS, query, reinsert, "web", None);
    }
}

#[test]
fn child_of_a_removed_row_conflicts_with_an_insert_of_its_key() {
    let create = "CREATE TABLE grants (id INTEGER PRIMARY KEY, user INTEGER REFERENCES users)";
    let rebuild = "CREATE TABLE copy (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO copy \
        SELECT id, name FROM (SELECT * FROM users) WHERE score; DROP TABLE users; \
        ALTER TABLE copy RENAME TO users";
    for migration in ["DELETE FROM users WHERE NOT score", rebuild] {
        for (first, second, expected) in [("a", "b", "Cy"), ("b", "a", "NULL")] {
            let script = format!(
                "a publish {migration}; {create}
                a commit INSERT INTO grants VALUES (1, 7)
                b commit UPDATE users SET score = 0 WHERE id = 7
                b migrate
                b pull ours
                b commit INSERT INTO users (id, name) VALUES (7, 'Di')
                {first} sync
                {second} sync => conflict
                {second} pull theirs
                {second} sync
                remote SELECT max(name) FROM users JOIN grants ON user = users.id => {expected}"
            );
            run_scenario(SCHEMA, ROWS, &script);
        }
    }
}

#[test]
fn late_commit_between_two_upgrades_conflicts_with_a_write_after_both() {
    let script = format!(
        "b commit {SWAP_SCORES}
        a apply CREATE TABLE leaders (team TEXT PRIMARY KEY, name TEXT, phone TEXT); \
            INSERT INTO leaders (team, name) SELECT team, name FROM users WHERE score = 1
        a publish
        b migrate
        b sync
        a apply ALTER TABLE winners ADD COLUMN note TEXT
        a commit UPDATE leaders SET phone = '1' WHERE team = 'core'
        b publish
        a sync => conflict
        a pull theirs
        a sync
        remote SELECT count(phone) FROM leaders => 0"
    );
    run_scenario(SCHEMA, ROWS, &script);
}

#[test]
fn ranking_behind_any_query_conflicts_with_an_equal_source() {
    let ranked = "(SELECT *, row_number() OVER (PARTITION BY team ORDER BY score DESC, id) AS n \
        FROM users) WHERE n = 1";
    let (rows, copies) = (ROWS.replace("Bob", "Ann"), format!("SELECT team, name FROM {ranked}"));
    for query in [
        format!("SELECT * FROM ({copies} UNION ALL SELECT 'api', 'Di')"),
        format!("{copies} UNION SELECT 'api', 'Di'"),
        format!("{copies} EXCEPT SELECT 'api', 'Di'"),
        format!("{copies} GROUP BY team, name"),
        format!("SELECT DISTINCT * FROM ({copies})"),
        format!(
            "WITH RECURSIVE r (team, name) AS ({copies} \
             UNION ALL SELECT 'api', name FROM r WHERE team = 'web') SELECT * FROM r"
        ),
    ] {
        check_leader(&rows, &query, SWAP_SCORES, "core", None);
    }
}

#[test]
fn delete_of_a_copy_merges_only_if_its_source_is_deleted() {
    let migration = "CREATE TABLE leaders (team TEXT PRIMARY KEY, name TEXT); \
        INSERT INTO leaders SELECT team, name FROM (SELECT *, row_number() \
        OVER (PARTITION BY team ORDER BY score DESC, id) AS n FROM users) WHERE n = 1";
    let (delete, query) = (
        "DELETE FROM leaders WHERE team = 'web'",
        "SELECT max(name) FROM leaders WHERE name = 'Cy'",
    );
    let delete_source = "DELETE FROM users WHERE id = 7";
    check_orders([SCHEMA, ROWS], migration, [delete_source, delete, query], Some("NULL"));
    let script = format!(
        "b push UPDATE users SET team = 'api' WHERE id = 7
        a apply {migration}
        a commit {delete}
        c publish
        a sync => conflict
        a pull theirs
        a sync
        remote SELECT team FROM leaders WHERE name = 'Cy' => api"
    );
    run_scenario(SCHEMA, ROWS, &script);
}

#[test]
fn update_stays_with_a_row_whose_key_differs_only_at_an_intermediate_version() {
    let script = "a publish ALTER TABLE users REKEY id FROM (name, score)
        a publish ALTER TABLE users REKEY id FROM (name)
        a push UPDATE users SET team = 'api' WHERE name = 'Cy'
        b commit UPDATE users SET score = 9 WHERE id = 7
        b migrate
        b sync
        remote SELECT name, score FROM users WHERE team = 'api' => Cy|9";
    run_scenario(SCHEMA, ROWS, script);
}

#[test]
fn write_to_a_group_without_a_key_merges_with_a_write_to_another_group() {
    let copy = "CREATE TABLE totals (team TEXT, total INTEGER, note TEXT, spare TEXT); \
        INSERT INTO totals SELECT team, count(*), NULL, max(name) FROM users GROUP BY team";
    let newer = "UPDATE totals SET note = 'checked' WHERE team = 'core'";
    let other = "INSERT INTO users VALUES (8, 'docs', 'Di', 1)";
    let query = "SELECT max(team) FROM totals WHERE note IS NOT NULL";
    for later in [
        "",
        "; ALTER TABLE totals DROP COLUMN spare",
        "; ALTER TABLE totals SET PRIMARY KEY (team)",
        "; ALTER TABLE totals REKEY id FROM (team)",
    ] {
        let migration = format!("{copy}{later}");
        check_orders([SCHEMA, ROWS], &migration, [other, newer, query], Some("core"));
    }
}

#[test]
fn rekeyed_copy_conflicts_only_with_changes_of_its_own_candidates() {
    let migration = "CREATE TABLE copies (id INTEGER PRIMARY KEY, name TEXT, team TEXT, note TEXT); \
        INSERT INTO copies SELECT id, name, team, NULL FROM (SELECT * FROM users); \
        ALTER TABLE copies REKEY id FROM (name)";
    let newer = "UPDATE copies SET note = 'checked' WHERE name = 'Ann'";
    let query = "SELECT max(team) FROM copies WHERE note IS NOT NULL";
    for (other, expected) in [
        ("UPDATE users SET name = iif(id = 5, 'Cy', 'Ann') WHERE id IN (5, 7)", None),
        ("UPDATE users SET name = 'Zoe' WHERE id = 7", Some("core")),
        ("DELETE FROM users WHERE id = 6", Some("core")),
        ("INSERT INTO users VALUES (8, 'web', 'Di', 1)", Some("core")),
    ] {
        check_orders([SCHEMA, ROWS], migration, [other, newer, query], expected);
    }
}
