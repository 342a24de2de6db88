//! A late commit must not make a migration lose a value of a row that it keeps.

use crate::scenario::run_scenario;

const SCHEMA: &str = "CREATE TABLE accounts (id INTEGER PRIMARY KEY, email TEXT, code TEXT);
    CREATE TABLE logins (id INTEGER PRIMARY KEY, account INTEGER)";
const ROWS: &str = "INSERT INTO accounts VALUES (1, NULL, '1'), (5, 'five', '5'); INSERT INTO logins VALUES (1, 5)";
const IS_FIRST: &str = "id IN (SELECT min(id) FROM accounts GROUP BY email)";
const CREATE_COPY: &str = "CREATE TABLE copy (id INTEGER PRIMARY KEY, email TEXT, code TEXT)";
const REPLACE_BY_COPY: &str = "DROP TABLE accounts; ALTER TABLE copy RENAME TO accounts";

/// Asserts that `write` conflicts with `migration`, directly or behind another one, and that `query` has
/// the `expected` rows after `theirs` and after `ours`. The commit's other write is delivered.
fn check_conflict(migration: &str, write: &str, query: &str, expected: [&str; 2]) {
    for prefix in ["", "CREATE TABLE unrelated (id INTEGER PRIMARY KEY)\na publish "] {
        for (side, expected) in ["theirs", "ours"].into_iter().zip(expected) {
            let script = format!(
                "a publish {prefix}{migration}
                b commit {write}; INSERT INTO logins VALUES (9, NULL)
                b migrate
                b sync => conflict
                b conflicts => migration
                b resolve {side}
                b sync
                remote {query} => {expected}
                remote SELECT count(*) FROM logins WHERE id = 9 => 1
                a sync
                a {query} => {expected}"
            );
            run_scenario(SCHEMA, ROWS, &script);
        }
    }
}

fn check_delivery(migration: &str, write: &str, query: &str, expected: &str) {
    let script = format!(
        "a publish {migration}\nb commit {write}\nb migrate\nb sync\nremote {query} => {expected}"
    );
    run_scenario(SCHEMA, ROWS, &script);
}

#[test]
fn overwritten_cell_of_another_row_conflicts() {
    let rank = "row_number() OVER (PARTITION BY email ORDER BY id)";
    let rebuild = |condition: &str| {
        format!(
            "{CREATE_COPY}; INSERT INTO copy SELECT id, iif({condition}, email, 'none'), code \
             FROM accounts; {REPLACE_BY_COPY}"
        )
    };
    for migration in [
        format!("UPDATE accounts SET email = 'none' WHERE NOT {IS_FIRST}"),
        format!("UPDATE accounts SET email = iif({IS_FIRST}, email, 'none')"),
        format!(
            "UPDATE accounts SET email = 'none' FROM (SELECT id, {rank} AS n FROM accounts) r \
             WHERE r.id = accounts.id AND n > 1"
        ),
        format!(
            "ALTER TABLE accounts ADD new TEXT; UPDATE accounts SET new = iif({IS_FIRST}, email, 'none'); \
             ALTER TABLE accounts DROP email, RENAME new TO email"
        ),
        format!(
            "ALTER TABLE accounts ADD is_first BOOLEAN; UPDATE accounts SET is_first = {IS_FIRST}\n\
             a publish UPDATE accounts SET email = 'none' WHERE NOT is_first"
        ),
        format!(
            "UPDATE accounts SET email = 'none' WHERE NOT {IS_FIRST}; ALTER TABLE accounts REKEY id FROM (code)"
        ),
        rebuild(IS_FIRST),
        rebuild(&format!("{rank} = 1")),
    ] {
        for write in [
            "UPDATE accounts SET email = 'five' WHERE id = 1",
            "INSERT INTO accounts VALUES (2, 'five', '2')",
        ] {
            let query = "SELECT email FROM accounts WHERE code = '5'";
            check_conflict(&migration, write, query, ["five", "none"]);
        }
    }
}

#[test]
fn overwritten_cell_conflicts_if_a_rebuild_renames_its_column_or_table() {
    let rank = "row_number() OVER (PARTITION BY email ORDER BY id) = 1";
    for (condition, table) in itertools::iproduct!([IS_FIRST, rank], ["accounts", "members"]) {
        let migration = format!(
            "CREATE TABLE copy (id INTEGER PRIMARY KEY, address TEXT, code TEXT); \
             INSERT INTO copy SELECT id, iif({condition}, email, 'none'), code FROM accounts; \
             DROP TABLE accounts; ALTER TABLE copy RENAME TO {table}"
        );
        let write = "UPDATE accounts SET email = 'five' WHERE id = 1";
        let query = format!("SELECT address FROM {table} WHERE id = 5");
        check_conflict(&migration, write, &query, ["five", "none"]);
    }
}

#[test]
fn text_that_is_converted_in_a_dropped_table_without_lineage_conflicts() {
    let migration = "CREATE TABLE staging (id INTEGER PRIMARY KEY, code TEXT); \
        INSERT INTO staging WITH a AS (SELECT * FROM accounts) SELECT id, code FROM a; \
        ALTER TABLE staging ALTER code TYPE INTEGER; \
        CREATE TABLE codes (id INTEGER PRIMARY KEY, code INTEGER); \
        INSERT INTO codes SELECT * FROM staging; DROP TABLE staging";
    for write in [
        "INSERT INTO accounts VALUES (2, 'two', '01234')",
        "UPDATE accounts SET code = '+1234' WHERE id = 1",
    ] {
        check_conflict(migration, write, "SELECT max(code) FROM codes", ["5", "1234"]);
    }
}

#[test]
fn cell_that_a_late_delete_overwrites_conflicts() {
    check_conflict(
        "UPDATE accounts SET email = 'none' WHERE id NOT IN (SELECT account FROM logins WHERE account > 0)",
        "DELETE FROM logins WHERE id = 1",
        "SELECT email FROM accounts WHERE id = 5",
        ["five", "none"],
    );
}

#[test]
fn backfill_follows_a_late_commit() {
    let add_column = "ALTER TABLE accounts ADD n INTEGER NOT NULL DEFAULT 0";
    let backfill =
        "UPDATE accounts SET n = (SELECT count(*) FROM logins WHERE account = accounts.id)";
    let (write, query) =
        ("INSERT INTO logins VALUES (2, 1)", "SELECT n FROM accounts WHERE id = 1");
    for separator in ["; ", "\na publish "] {
        check_delivery(&format!("{add_column}{separator}{backfill}"), write, query, "1");
    }
    let fill = "UPDATE accounts SET email = 'active' WHERE email IS NULL AND id IN (SELECT account FROM logins)";
    check_delivery(fill, write, "SELECT email FROM accounts WHERE id = 1", "active");
    let script = format!(
        "a publish {add_column} MERGE SUM\nb migrate\nb sync\na publish {backfill}
        b commit {write}\nb migrate\nb sync\nremote {query} => 1"
    );
    run_scenario(SCHEMA, ROWS, &script);
}

#[test]
fn text_that_a_type_change_would_refuse_conflicts() {
    let convert = "ALTER TABLE accounts ALTER code TYPE";
    let query = "SELECT CAST(max(code) AS INTEGER) FROM accounts";
    for migration in [
        format!("{convert} INTEGER"),
        format!("{convert} REAL"),
        format!("ALTER TABLE accounts SET PRIMARY KEY (code); {convert} INTEGER"),
        format!("ALTER TABLE accounts REKEY id FROM (email)\na publish {convert} INTEGER"),
        format!(
            "{CREATE_COPY}; INSERT INTO copy SELECT * FROM accounts; {REPLACE_BY_COPY}; {convert} INTEGER"
        ),
    ] {
        for write in [
            "INSERT INTO accounts VALUES (2, 'two', '01234')",
            "UPDATE accounts SET code = '+1234' WHERE id = 1",
        ] {
            check_conflict(&migration, write, query, ["5", "1234"]);
        }
    }
    let pad = "UPDATE accounts SET code = '0' || code WHERE id = 1 AND id IN (SELECT account FROM logins)";
    let write = "INSERT INTO logins VALUES (2, 1)";
    check_conflict(
        &format!("{pad}; {convert} INTEGER"),
        write,
        "SELECT count(*) FROM logins",
        ["2", "3"],
    );
}

#[test]
fn conversion_without_a_new_loss_is_delivered() {
    let (convert, query) =
        ("ALTER TABLE accounts ALTER code TYPE INTEGER", "SELECT code FROM accounts WHERE id = 2");
    let insert = "INSERT INTO accounts VALUES (2, 'two', '01234')";
    check_delivery(convert, "INSERT INTO accounts VALUES (2, 'two', '1234')", query, "1234");
    check_delivery(&format!("{convert} USING CAST(code AS INTEGER)"), insert, query, "1234");
    check_delivery(
        &format!("UPDATE accounts SET code = ltrim(code, '0'); {convert}"),
        insert,
        query,
        "1234",
    );
    let script = format!(
        "a publish {convert}\nb commit {insert}\nc commit UPDATE accounts SET email = 'one' WHERE id = 1
        b migrate\nb sync => conflict\nb resolve ours\nb sync\nc migrate\nc sync\nremote {query} => 1234"
    );
    run_scenario(SCHEMA, ROWS, &script);
}

#[test]
fn child_follows_the_key_that_a_late_commit_gives_its_parent() {
    let schema = "CREATE TABLE issues (id INTEGER PRIMARY KEY, code INTEGER);
        CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON UPDATE CASCADE)";
    let rows = "INSERT INTO issues VALUES (1, 1), (2, 2); INSERT INTO comments VALUES (7, 1)";
    for (migration, outcome) in [
        ("UPDATE issues SET id = code", "b sync\nremote SELECT issue FROM comments => 3"),
        // The comment would get another parent.
        (
            "UPDATE comments SET issue = (SELECT id FROM issues ORDER BY code, id LIMIT 1)",
            "b sync => conflict",
        ),
    ] {
        let write = "UPDATE issues SET code = 3 WHERE id = 1";
        let script = format!("a publish {migration}\nb commit {write}\nb migrate\n{outcome}");
        run_scenario(schema, rows, &script);
    }
}
