//! A late commit has the same outcome, whatever the shape of the query that copies its rows.

use crate::scenario::run_scenario;

const SCHEMA: &str = "CREATE TABLE teams (id INTEGER PRIMARY KEY, title TEXT);
    CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT, name TEXT, team INTEGER, manager INTEGER)";
const ROWS: &str = "INSERT INTO teams VALUES (1, 'core'), (2, 'web'); INSERT INTO users VALUES
    (4, 'root', 'Root', 1, 4), (5, 'ann', 'Ann', 1, 4), (6, 'bob', 'Bob', 1, 4)";

const RANKED: &str = "SELECT *, row_number() OVER (PARTITION BY login ORDER BY id) AS n FROM users";
const SWAP_LOGINS: &str =
    "UPDATE users SET login = 'anne' WHERE id = 5; UPDATE users SET login = 'ann' WHERE id = 6";

/// Returns queries that yield a login, a name and a note for the first user of each login.
fn list_deduplications() -> Vec<String> {
    let ranked = format!("WITH u AS ({RANKED}) SELECT u.login, u.name,");
    vec![
        format!("{ranked} t.title FROM u LEFT JOIN teams t ON t.id = u.team WHERE n = 1"),
        format!("{ranked} t.title FROM u JOIN teams t ON t.id = u.team WHERE n = 1"),
        format!("{ranked} coalesce((SELECT title FROM teams WHERE id = team), '') FROM u WHERE n = 1"),
        format!("{ranked} m.name FROM u JOIN users m ON m.id = u.manager WHERE n = 1"),
        "SELECT g.login, u.name, t.title FROM (SELECT login, min(id) AS id FROM users GROUP BY login) g \
         JOIN users u ON u.id = g.id JOIN teams t ON t.id = u.team"
            .into(),
    ]
}

/// Returns queries that yield a login, a name and a note for each user, if logins are unique.
fn list_copies() -> Vec<String> {
    let common = "WITH u AS (SELECT * FROM users) SELECT";
    let mut queries = list_deduplications();
    queries.extend([
        format!("{common} login, name, title FROM u LEFT JOIN teams t ON t.id = team"),
        format!("{common} lower(login), name, title FROM u JOIN teams t ON t.id = team"),
        format!("{common} u.login, u.name, m.name FROM u LEFT JOIN u m ON m.id = u.manager"),
        "SELECT login, name, title FROM teams t JOIN users ON t.id = team".into(),
        "SELECT login, name, rank() OVER (ORDER BY id) FROM users".into(),
        "SELECT login, name, count(*) FROM users JOIN teams t ON t.id >= team GROUP BY login, name"
            .into(),
        "SELECT login, name, '' FROM users UNION SELECT title, title, '' FROM teams".into(),
        "WITH RECURSIVE r AS (SELECT id, login, name, 0 AS depth FROM users WHERE id = manager \
         UNION ALL SELECT u.id, u.login, u.name, depth + 1 FROM users u \
         JOIN r ON u.manager = r.id AND u.id <> r.id) SELECT login, name, depth FROM r"
            .into(),
    ]);
    queries
}

fn create_migration(query: &str) -> String {
    format!(
        "CREATE TABLE accounts (login TEXT PRIMARY KEY, name TEXT, note TEXT, is_admin INTEGER); \
         INSERT INTO accounts (login, name, note) {query}; DROP TABLE users"
    )
}

/// Merges `late` with a grant to Ann in both orders. `expected` is the admin's name, or a conflict.
fn check_grant(rows: &str, query: &str, late: &str, expected: Option<&str>) {
    // A new name is no cause of the conflict, so it stands if the late commit loses.
    let name = if late.contains("upper(name)") { "ANN" } else { "Ann" };
    for (first, second, remaining) in [("a", "b", name), ("b", "a", "NULL")] {
        let outcome = if expected.is_some() { "" } else { " => conflict" };
        let script = format!(
            "a publish {}
            a sync
            a commit UPDATE accounts SET is_admin = 1 WHERE name = 'Ann'
            b commit {late}
            b migrate
            {first} sync
            {second} sync{outcome}
            {second} pull theirs
            {second} sync
            remote SELECT max(name) FROM accounts WHERE is_admin => {}",
            create_migration(query),
            expected.unwrap_or(remaining)
        );
        run_scenario(SCHEMA, rows, &script);
    }
}

#[test]
fn key_that_passes_to_another_row_conflicts() {
    for query in list_copies() {
        for late in [
            SWAP_LOGINS,
            &format!(
                "{SWAP_LOGINS}; UPDATE users SET name = upper(name); UPDATE teams SET title = id"
            ),
            "DELETE FROM users WHERE id = 5; INSERT INTO users VALUES (7, 'ann', 'Cy', 1, 4)",
        ] {
            check_grant(ROWS, &query, late, None);
        }
    }
}

const COPY_BY_ID: &str = "CREATE TABLE accounts (id INTEGER PRIMARY KEY, name TEXT, is_admin INTEGER); \
    INSERT INTO accounts (id, name) WITH u AS (SELECT * FROM users) SELECT id, name FROM u; \
    DROP TABLE users";

/// Returns the lines that publish [`COPY_BY_ID`], alone and after each kind of earlier migration.
fn list_copy_chains() -> [String; 4] {
    let rebuild = |query| {
        format!(
            "a publish CREATE TABLE next (id INTEGER PRIMARY KEY, name TEXT); \
                INSERT INTO next {query}; DROP TABLE users; ALTER TABLE next RENAME TO users\n"
        )
    };
    [
        String::new(),
        "a publish ALTER TABLE users ADD COLUMN note TEXT\n".into(),
        rebuild("SELECT id, name FROM users"),
        rebuild("WITH u AS (SELECT * FROM users) SELECT id, name FROM u"),
    ]
    .map(|earlier| format!("{earlier}a publish {COPY_BY_ID}"))
}

#[test]
fn primary_key_update_of_a_source_conflicts_with_a_write_to_its_copy() {
    let (grant, delete) = ("UPDATE accounts SET is_admin = 1", "DELETE FROM accounts");
    let (swap, renumber) = ("SET id = 11 - id WHERE id > 4", "SET id = 9 WHERE id = 5");
    for migrations in list_copy_chains() {
        for (late, newer, newer_rows, late_rows) in [
            (swap, grant, "4|Root|0, 5|Ann|1, 6|Bob|0", "4|Root|0, 5|Bob|0, 6|Ann|0"),
            (swap, delete, "4|Root|0, 6|Bob|0", "4|Root|0, 5|Bob|0, 6|Ann|0"),
            (renumber, delete, "4|Root|0, 6|Bob|0", "4|Root|0, 6|Bob|0, 9|Ann|0"),
        ] {
            for (first, second, expected) in [("a", "b", newer_rows), ("b", "a", late_rows)] {
                let script = format!(
                    "{migrations}
                    a commit {newer} WHERE name = 'Ann'
                    b commit UPDATE users {late}
                    b migrate
                    {first} sync
                    {second} sync => conflict
                    {second} pull theirs
                    {second} sync
                    remote SELECT id, name, is_admin IS 1 FROM accounts => {expected}"
                );
                run_scenario(SCHEMA, ROWS, &script);
            }
        }
    }
}

#[test]
fn late_revert_of_a_key_swap_conflicts_with_a_write_to_a_copy() {
    let script = format!(
        "b push UPDATE users SET id = 11 - id WHERE id > 4
        a sync
        b revert HEAD
        a publish {COPY_BY_ID}
        a push UPDATE accounts SET is_admin = 1 WHERE name = 'Ann'
        b migrate
        b sync => conflict
        b pull theirs
        b sync
        remote SELECT id, name FROM accounts WHERE is_admin => 6|Ann"
    );
    run_scenario(SCHEMA, ROWS, &script);
}

#[test]
fn deletes_of_a_source_and_of_its_copy_merge() {
    for migrations in list_copy_chains() {
        let script = format!(
            "{migrations}
            a commit DELETE FROM accounts WHERE id = 5
            b commit DELETE FROM users WHERE id = 5; UPDATE users SET id = 9 WHERE id = 6
            b migrate
            b sync
            a sync
            remote SELECT id FROM accounts => 4, 9"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn row_that_keeps_its_key_merges() {
    for query in list_copies() {
        for late in [
            "UPDATE users SET name = upper(name); UPDATE teams SET title = id",
            "UPDATE users SET name = 'ANN' WHERE id = 5; DELETE FROM users WHERE id = 6; \
             INSERT INTO users VALUES (1, 'cy', 'Cy', 2, 5)",
        ] {
            check_grant(ROWS, &query, late, Some("ANN"));
        }
    }
}

#[test]
fn rows_of_a_large_commit_are_told_apart() {
    let rows = format!(
        "{ROWS}; WITH RECURSIVE series(i) AS (SELECT 10 UNION ALL SELECT i + 1 FROM series \
         WHERE i < 1100) INSERT INTO users SELECT i, 'login' || i, 'name' || i, 2, 4 FROM series"
    );
    let (query, rename) = (&list_deduplications()[1], "UPDATE users SET name = upper(name)");
    check_grant(&rows, query, rename, Some("ANN"));
    check_grant(&rows, query, &format!("{rename}; {SWAP_LOGINS}"), None);
}

#[test]
fn row_that_loses_a_deduplication_conflicts() {
    for query in list_deduplications() {
        for id in [1, 9] {
            let script = format!(
                "a publish {}
                b commit INSERT INTO users VALUES ({id}, 'ann', 'Cy', 1, 4), (8, 'di', 'Di', 1, 4)
                b migrate
                b sync => conflict
                b pull theirs
                b sync
                remote SELECT name FROM accounts => Ann, Bob, Di, Root",
                create_migration(&query)
            );
            run_scenario(SCHEMA, ROWS, &script);
        }
    }
}

#[test]
fn lookup_that_selects_another_winner_of_a_deduplication_conflicts() {
    let rows = format!("{ROWS}, (7, 'ann', 'Cy', 2, 4)");
    let query = "WITH u AS (SELECT login, name, title, \
        row_number() OVER (PARTITION BY login ORDER BY title, users.id) AS n \
        FROM users JOIN teams t ON t.id = team) SELECT login, name, title FROM u WHERE n = 1";
    check_grant(&rows, query, "UPDATE teams SET title = 'base' WHERE id = 1", Some("Ann"));
    for other_write in ["", "; UPDATE users SET name = 'BOB' WHERE id = 6"] {
        let script = format!(
            "a publish {}
            a push UPDATE accounts SET is_admin = 1 WHERE name = 'Ann'
            b commit UPDATE teams SET title = 'api' WHERE id = 2{other_write}
            b migrate
            b sync => conflict
            b pull theirs
            b sync
            remote SELECT name FROM accounts WHERE is_admin => Ann",
            create_migration(query)
        );
        run_scenario(SCHEMA, &rows, &script);
    }
}

#[test]
fn other_winner_conflicts_if_every_cell_reads_the_lookup() {
    let rows = format!("{ROWS}, (7, 'ann', 'Cy', 2, 4)");
    let query = "WITH u AS (SELECT login, name, title, \
        row_number() OVER (PARTITION BY login ORDER BY title, users.id) AS n \
        FROM users JOIN teams t ON t.id = team) SELECT login, coalesce(name, title), title FROM u WHERE n = 1";
    check_grant(&rows, query, "UPDATE teams SET title = 'base' WHERE id = 1", Some("Ann"));
    let script = format!(
        "a publish {}
        a push UPDATE accounts SET is_admin = 1 WHERE name = 'Ann'
        b commit UPDATE teams SET title = 'api' WHERE id = 2
        b migrate
        b sync => conflict
        b pull theirs
        b sync
        remote SELECT name FROM accounts WHERE is_admin => Ann",
        create_migration(query)
    );
    run_scenario(SCHEMA, &rows, &script);
}

#[test]
fn cell_that_reads_a_lookup_changes_without_a_conflict_if_no_other_is_copied() {
    let query = "WITH u AS (SELECT * FROM users) \
        SELECT login, iif(title = 'core', name, upper(name)), '' FROM u JOIN teams t ON t.id = team";
    let late = "UPDATE teams SET title = 'base' WHERE id = 1; INSERT INTO teams VALUES (3, 'docs')";
    check_grant(ROWS, query, late, Some("ANN"));
}

#[test]
fn insert_that_selects_another_winner_conflicts_if_every_cell_reads_another_lookup() {
    for (user, outcome) in [(6, " => conflict"), (4, "")] {
        let script = format!(
            "a publish CREATE TABLE leaders (team INTEGER PRIMARY KEY, label TEXT, phone TEXT); \
                INSERT INTO leaders (team, label) SELECT team, label FROM (SELECT team, name || title AS label, \
                row_number() OVER (PARTITION BY team ORDER BY (SELECT count(*) FROM votes WHERE id = u.id) DESC, \
                u.id, t.id) AS n FROM users u JOIN teams t ON t.id = team) WHERE n = 1
            a push UPDATE leaders SET phone = '1'
            b commit INSERT INTO votes VALUES ({user}); UPDATE teams SET title = '!'
            b migrate
            b sync{outcome}
            remote SELECT substr(label, 1, 4), phone FROM leaders => Root|1"
        );
        run_scenario(
            &format!("{SCHEMA}; CREATE TABLE votes (id INTEGER PRIMARY KEY)"),
            ROWS,
            &script,
        );
    }
}

#[test]
fn row_that_only_selects_the_copied_row_is_not_its_source() {
    let rows = "INSERT INTO users VALUES (5, 'ann', 'Ann', 1, 10), (6, 'bob', 'Bob', 1, 20)";
    for query in [
        "SELECT team, name, manager FROM (SELECT *, \
         row_number() OVER (PARTITION BY team ORDER BY manager DESC, id) AS n FROM users) WHERE n = 2",
        "WITH u AS (SELECT * FROM users) SELECT team, name, manager FROM u \
         WHERE EXISTS (SELECT 1 FROM users o WHERE o.team = u.team AND o.manager > u.manager)",
    ] {
        for (assignment, outcome) in [
            ("manager = 30 WHERE id = 5", " => conflict"),
            ("manager = 30, name = 'ANN' WHERE id = 5", " => conflict"),
            ("manager = 0 WHERE id = 6", " => conflict"),
            ("manager = 30 - manager", " => conflict"),
            ("manager = 15, name = 'ANN' WHERE id = 5", ""),
            ("manager = manager + 100, name = upper(name)", ""),
        ] {
            let script = format!(
                "a publish CREATE TABLE deputies (team INTEGER PRIMARY KEY, name TEXT, \
                    manager INTEGER, phone TEXT); INSERT INTO deputies (team, name, manager) {query}
                a push UPDATE deputies SET phone = '1'
                b commit UPDATE users SET {assignment}
                b migrate
                b sync{outcome}
                b pull theirs
                b sync
                remote SELECT name, phone FROM deputies => {}|1",
                if assignment.contains("name") { "ANN" } else { "Ann" }
            );
            run_scenario(SCHEMA, rows, &script);
        }
    }
}

#[test]
fn rename_that_gives_the_second_rank_to_another_row_conflicts() {
    let ranked = "SELECT *, row_number() OVER (PARTITION BY team ORDER BY name DESC, id) AS n";
    let rows = "INSERT INTO users VALUES (5, '', 'Ann', 1, 4), (6, '', 'Bob', 1, 4)";
    let view = "CREATE VIEW members AS SELECT id, login, team, name FROM users";
    for query in [
        format!("SELECT team, name FROM ({ranked} FROM users) WHERE n = 2"),
        format!("WITH r AS ({ranked} FROM members) SELECT team, trim(name) FROM r WHERE n = 2"),
        "WITH u AS (SELECT * FROM members) SELECT team, name FROM u \
         WHERE EXISTS (SELECT 1 FROM u o WHERE o.team = u.team AND o.name > u.name)"
            .into(),
        "SELECT 1, name FROM users ORDER BY name DESC, id LIMIT 1 OFFSET 1".into(),
    ] {
        for (name, outcome, expected) in [("Zoe", " => conflict", "Ann"), ("Anne", "", "Anne")] {
            let script = format!(
                "a publish {view}; CREATE TABLE deputies (team INTEGER PRIMARY KEY, name TEXT, \
                    phone TEXT); INSERT INTO deputies (team, name) {query}
                a push UPDATE deputies SET phone = '1'
                b commit UPDATE users SET name = '{name}' WHERE id = 5
                b migrate
                b sync{outcome}
                b pull theirs
                b sync
                remote SELECT name, phone FROM deputies => {expected}|1"
            );
            run_scenario(SCHEMA, rows, &script);
        }
    }
}

#[test]
fn key_that_passed_to_another_row_before_the_upgrade_conflicts() {
    let (grant, child) = (
        "UPDATE accounts SET is_admin = 1 WHERE name = 'Ann'",
        "INSERT INTO grants SELECT login FROM accounts WHERE name = 'Ann'",
    );
    let admins =
        "remote SELECT name FROM accounts WHERE is_admin OR login IN (SELECT login FROM grants)";
    for query in
        list_copies().iter().filter(|it| !it.contains("GROUP BY") && !it.contains("UNION SELECT"))
    {
        for (earlier, newer, is_conflict) in [
            (SWAP_LOGINS, grant, true),
            (SWAP_LOGINS, child, true),
            (
                "DELETE FROM users WHERE id = 5; INSERT INTO users VALUES (7, 'ann', 'Cy', 1, 4)",
                grant,
                true,
            ),
            ("UPDATE users SET name = 'Bo' WHERE id = 6", grant, false),
        ] {
            let script = format!(
                "b push {earlier}
                a apply {}; CREATE TABLE grants (login TEXT PRIMARY KEY REFERENCES accounts)
                a commit {newer}
                c publish
                a sync{}
                a pull theirs
                a sync
                {admins}{}",
                create_migration(query),
                if is_conflict { " => conflict" } else { "" },
                if is_conflict { "" } else { " => Ann" },
            );
            run_scenario(SCHEMA, ROWS, &script);
        }
    }
}

#[test]
fn unranked_copy_merges_with_earlier_changes_of_other_keys() {
    let script = format!(
        "b push DELETE FROM users WHERE id = 6; INSERT INTO users VALUES (7, 'cy', 'Cy', 1, 4)
        b push UPDATE users SET name = 'Anne', team = 2 WHERE id = 5
        a apply {}
        a commit UPDATE accounts SET is_admin = 1 WHERE name = 'Ann'
        c publish
        a sync
        remote SELECT name, note FROM accounts WHERE is_admin => Anne|web",
        create_migration(
            "WITH u AS (SELECT * FROM users) SELECT login, name, title FROM u JOIN teams t ON t.id = team"
        )
    );
    run_scenario(SCHEMA, ROWS, &script);
}

#[test]
fn copy_of_a_late_row_of_its_author_conflicts_if_another_late_row_outranks_it() {
    let script =
        "a publish CREATE TABLE leaders (team INTEGER PRIMARY KEY, name TEXT, phone TEXT); \
            INSERT INTO leaders (team, name) SELECT team, name FROM (SELECT *, row_number() \
            OVER (PARTITION BY team ORDER BY id) AS n FROM users) WHERE n = 1
        b commit INSERT INTO users VALUES (8, 'cy', 'Cy', 2, 4)
        b migrate
        b commit UPDATE leaders SET phone = 'phone of Cy' WHERE team = 2
        c commit INSERT INTO users VALUES (7, 'di', 'Di', 2, 4)
        c migrate
        c sync
        b sync => conflict
        b pull theirs
        b sync
        remote SELECT name, phone FROM leaders WHERE team = 2 => Di|NULL";
    run_scenario(SCHEMA, ROWS, script);
}

#[test]
fn ranked_copy_that_passes_to_a_row_with_equal_cells_conflicts() {
    let rows = "INSERT INTO users VALUES (5, 'a', 'Ann', 1, 4), (6, 'b', 'Ann', 1, 4)";
    for (late, outcome) in [
        ("UPDATE users SET login = 'c' WHERE id = 5", " => conflict"),
        ("INSERT INTO users VALUES (7, '', 'Ann', 1, 4)", " => conflict"),
        (
            "DELETE FROM users WHERE id = 6 \n b commit INSERT INTO users VALUES (6, 'b', 'Ann', 1, 9)",
            " => conflict",
        ),
        ("UPDATE users SET login = 'c' WHERE id = 6", ""),
        ("INSERT INTO users VALUES (7, 'c', 'Ann', 1, 4)", ""),
        ("DELETE FROM users WHERE id = 5; INSERT INTO users VALUES (7, '', 'Bob', 1, 4)", ""),
    ] {
        let script = format!(
            "a publish CREATE TABLE deputies (team INTEGER PRIMARY KEY, name TEXT, phone TEXT); \
                INSERT INTO deputies (team, name) SELECT team, name FROM (SELECT *, row_number() \
                OVER (PARTITION BY team ORDER BY login, id) AS n FROM users) WHERE n = 2
            a push UPDATE deputies SET phone = '1'
            b commit {late}
            b migrate
            b sync{outcome}
            remote SELECT name, phone FROM deputies => Ann|1"
        );
        run_scenario(SCHEMA, rows, &script);
    }
}

#[test]
fn change_of_a_ranking_without_source_keys_conflicts_if_the_copy_changes() {
    let ranked = "(SELECT *, row_number() OVER (PARTITION BY team ORDER BY name DESC, id) AS n \
                  FROM users) WHERE n = 2";
    let rows = "INSERT INTO teams VALUES (1, 'core'); \
                INSERT INTO users VALUES (5, '', 'Ann', 1, 4), (6, '', 'Bob', 1, 4)";
    for query in [
        format!("SELECT DISTINCT team, name || login FROM {ranked}"),
        format!("SELECT team, name || login FROM {ranked} GROUP BY team, name, login"),
        format!("SELECT team, name || login FROM {ranked} UNION SELECT 2, 'Cy'"),
        "SELECT team_id, name || login FROM (SELECT t.id AS team_id, name, login, row_number() OVER \
         (PARTITION BY team ORDER BY name DESC, users.id) AS n FROM users JOIN teams t ON t.id = team) \
         WHERE n = 2".into(),
        format!(
            "WITH RECURSIVE r (team, name) AS (SELECT team, name || login FROM {ranked} \
                 UNION ALL SELECT 2, name FROM r WHERE team = 1) SELECT team, name FROM r"
        ),
        "SELECT DISTINCT 1, name || login \
         FROM (SELECT * FROM users ORDER BY name DESC, id LIMIT 1 OFFSET 1)"
            .into(),
    ] {
        for (late, outcome, expected) in [
            ("UPDATE users SET name = 'Zoe' WHERE id = 5", " => conflict", "Ann"),
            ("INSERT INTO users VALUES (7, '', 'Zoe', 1, 4)", " => conflict", "Ann"),
            ("UPDATE users SET name = 'Zoe' WHERE id = 6", "", "Ann"),
            ("UPDATE users SET login = 'e' WHERE id = 5", "", "Anne"),
        ] {
            // These queries also select by the copied login.
            if expected == "Anne" && !query.contains("teams") {
                continue;
            }
            let script = format!(
                "a publish CREATE TABLE deputies (team INTEGER PRIMARY KEY, name TEXT, phone TEXT); \
                    INSERT INTO deputies (team, name) {query}
                a push UPDATE deputies SET phone = '1'
                b commit {late}
                b migrate
                b sync{outcome}
                b pull theirs
                b sync
                remote SELECT name, phone FROM deputies WHERE team = 1 => {expected}|1"
            );
            run_scenario(SCHEMA, rows, &script);
        }
    }
}

#[test]
fn insert_into_a_lookup_that_every_cell_reads_conflicts_only_if_it_selects_another_winner() {
    let query = "WITH u AS (SELECT login, coalesce(name, title) AS name, \
        row_number() OVER (PARTITION BY login ORDER BY title, users.id) AS n \
        FROM users JOIN teams t ON t.id = team) SELECT login, name, '' FROM u WHERE n = 1";
    for (title, outcome) in [("api", " => conflict"), ("docs", "")] {
        let script = format!(
            "a publish {}
            a push UPDATE accounts SET is_admin = 1 WHERE name = 'Ann'
            b commit INSERT INTO teams VALUES (3, '{title}')
            b migrate
            b sync{outcome}
            b pull theirs
            b sync
            remote SELECT name FROM accounts WHERE is_admin => Ann",
            create_migration(query).trim_end_matches("; DROP TABLE users")
        );
        run_scenario(SCHEMA, &format!("{ROWS}, (7, 'ann', 'Cy', 3, 4)"), &script);
    }
}

#[test]
fn changed_tie_breaker_of_another_group_hides_no_change_of_rank() {
    let query = "SELECT team, name, '' FROM (SELECT *, \
        row_number() OVER (PARTITION BY team ORDER BY manager, name, id) AS n FROM users) WHERE n = 2";
    let rows = "INSERT INTO users VALUES (5, '', 'Ann', 1, 20), (6, '', 'Bob', 1, 10), (7, '', 'Cy', 2, 10)";
    for (manager, outcome, expected) in [(5, " => conflict", "Ann"), (15, "", "ANN")] {
        let script = format!(
            "a publish {}
            a push UPDATE accounts SET is_admin = 1
            b commit UPDATE users SET name = upper(name) WHERE id = 7 OR {manager} > 10
            b commit UPDATE users SET manager = {manager} WHERE id = 5
            b migrate
            b sync{outcome}
            b pull theirs
            b sync
            remote SELECT name FROM accounts WHERE is_admin => {expected}",
            create_migration(query).trim_end_matches("; DROP TABLE users")
        );
        run_scenario(SCHEMA, rows, &script);
    }
}

#[test]
fn cell_that_depends_on_a_lookup_changes_without_a_conflict() {
    for note in [
        "EXISTS (SELECT 1 FROM teams WHERE id = team AND title = 'core')",
        "name || coalesce(flag, '')",
        "team IN (SELECT id FROM teams WHERE title = 'core')",
    ] {
        let query = format!(
            "WITH u AS (SELECT * FROM users) SELECT login, name, {note} FROM u \
             LEFT JOIN (SELECT id, '*' AS flag FROM teams WHERE title = 'core') t ON t.id = team"
        );
        check_grant(ROWS, &query, "UPDATE teams SET title = 'base' WHERE id = 1", Some("Ann"));
    }
}

#[test]
fn key_that_an_earlier_statement_computes_passes_to_another_row() {
    let script = format!(
        "a publish UPDATE users SET login = lower(name); {}
        a push UPDATE accounts SET is_admin = 1 WHERE login = 'ann'
        b commit UPDATE users SET name = iif(id = 5, 'Anne', 'ANN') WHERE id > 4
        b migrate
        b sync => conflict",
        create_migration("WITH u AS (SELECT * FROM users) SELECT login, name, '' FROM u")
    );
    run_scenario(SCHEMA, ROWS, &script);
}

#[test]
fn group_with_a_backfilled_count_keeps_its_identity() {
    for query in [
        "SELECT DISTINCT team FROM users",
        "SELECT team FROM users UNION SELECT manager FROM users",
        "WITH u AS (SELECT * FROM users) SELECT team FROM u GROUP BY team",
    ] {
        for (late, expected) in [
            ("UPDATE users SET team = 2 WHERE id = 5", 2),
            ("UPDATE users SET team = iif(id = 5, 2, 1), name = upper(name)", 2),
            ("DELETE FROM users WHERE id = 5", 2),
            ("INSERT INTO users VALUES (1, 'cy', 'Cy', 1, 4)", 4),
        ] {
            let script = format!(
                "a publish CREATE TABLE units (id INTEGER PRIMARY KEY, size INTEGER, note TEXT); \
                    INSERT INTO units (id) {query}; DROP TABLE teams; \
                    UPDATE units SET size = (SELECT count(*) FROM users WHERE team = units.id)
                a push UPDATE units SET note = 'new'
                b commit {late}
                b migrate
                b sync
                remote SELECT size, note FROM units WHERE id = 1 => {expected}|new"
            );
            run_scenario(SCHEMA, ROWS, &script);
        }
    }
}

#[test]
fn only_a_shift_of_a_list_conflicts_with_a_write_to_an_element() {
    let array = "'[\"' || replace(list, ',', '\",\"') || '\"]'";
    let element = format!("json_extract({array}, '$[' || n || ']')");
    for query in [
        format!("SELECT i.id, j.key, j.value, owner FROM issues i, json_each({array}) j"),
        format!(
            "SELECT i.id, row_number() OVER (PARTITION BY i.id ORDER BY j.value, j.key), j.value, \
             owner FROM issues i, json_each({array}) j"
        ),
        format!("SELECT id, n, {element}, owner FROM issues JOIN numbers ON {element} IS NOT NULL"),
        format!(
            "WITH s(n) AS (VALUES (0), (1), (2)) \
             SELECT id, n, {element}, owner FROM s JOIN issues ON {element} IS NOT NULL"
        ),
        "WITH RECURSIVE s(id, n, word, owner, rest) AS (SELECT id, 0, '', owner, list || ',' \
         FROM issues UNION ALL SELECT id, n + 1, substr(rest, 1, instr(rest, ',') - 1), owner, \
         substr(rest, instr(rest, ',') + 1) FROM s WHERE rest <> '') \
         SELECT id, n, word, owner FROM s WHERE n > 0"
            .into(),
    ] {
        for (assignment, outcome) in [
            ("list = 'audit,build,deploy'", " => conflict"),
            ("list = 'deploy'", " => conflict"),
            ("list = 'build,deploy,verify', owner = 'bob'", ""),
        ] {
            let script = format!(
                "a publish CREATE TABLE steps (issue INTEGER, position INTEGER, title TEXT, \
                    owner TEXT, is_done INTEGER, PRIMARY KEY (issue, position)); \
                    INSERT INTO steps (issue, position, title, owner) {query}
                a push UPDATE steps SET is_done = 1 WHERE title = 'build'
                b commit UPDATE issues SET {assignment}
                b migrate
                b sync{outcome}
                b pull theirs
                b sync
                remote SELECT title FROM steps WHERE is_done => build"
            );
            run_scenario(
                "CREATE TABLE issues (id INTEGER PRIMARY KEY, list TEXT, owner TEXT);
                CREATE TABLE numbers (n INTEGER PRIMARY KEY)",
                "INSERT INTO issues VALUES (1, 'build,deploy', 'ann');
                INSERT INTO numbers VALUES (0), (1), (2)",
                &script,
            );
        }
    }
}
