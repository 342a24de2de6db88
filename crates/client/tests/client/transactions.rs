//! Transactions of several connections on one clone.

use anabranch_client::{Error, ErrorCode, Format, Options, ScriptOptions};

use crate::support::{Remote, assert_fails, format_rows};

#[test]
fn concurrent_transactions_never_lose_an_update() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    let mut connections = [(); 3].map(|()| clone.connect_sql().unwrap());
    for (connection, id) in connections.iter_mut().zip(["a", "b", "a"]) {
        connection.query("BEGIN", &[]).unwrap();
        connection
            .query("UPDATE issues SET view_count = view_count + 1 WHERE id = $1", &[id.into()])
            .unwrap();
    }
    let [first, other_row, same_row] = &mut connections;
    first.query("COMMIT", &[]).unwrap();
    other_row.query("COMMIT", &[]).unwrap();
    assert_fails(same_row.query("COMMIT", &[]), ErrorCode::Conflict);
    assert_eq!(clone.query("SELECT view_count FROM issues"), "1, 1");
}

#[test]
fn concurrent_transactions_cannot_break_a_constraint_together() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    let mut connection = clone.connect_sql().unwrap();
    connection.query("BEGIN", &[]).unwrap();
    connection.query("INSERT INTO comments VALUES ('c', 'a')", &[]).unwrap();
    clone.run_sql("DELETE FROM issues WHERE id = 'a'");
    assert_fails(connection.query("COMMIT", &[]), ErrorCode::Conflict);
}

#[test]
fn transaction_keeps_its_snapshot_and_its_connection_then_gets_the_version_error() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    let mut connection = clone.connect_sql().unwrap();
    connection.query("BEGIN", &[]).unwrap();
    clone.migrate_to(2);
    clone.collect_garbage(false).unwrap();
    assert_eq!(format_rows(&connection.query("SELECT id FROM events", &[]).unwrap()), "e1, e2");
    connection.query("COMMIT", &[]).unwrap();
    assert_fails(connection.query("SELECT id FROM events", &[]), ErrorCode::SchemaVersion);
    connection.query("SET schema_version = 2", &[]).unwrap();
    assert_eq!(
        format_rows(&connection.query("SELECT length(id) FROM events", &[]).unwrap()),
        "36, 36"
    );
}

#[test]
fn script_with_an_unfinished_transaction_is_refused() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    for end in ["", "BEGIN; ROLLBACK", "BEGIN; COMMIT"] {
        let script = format!("BEGIN; UPDATE issues SET title = 'new'; {end}");
        assert_fails(clone.run_script(&script, ScriptOptions::default()), ErrorCode::Sql);
        assert_eq!(clone.query("SELECT count(*) FROM issues WHERE title = 'new'"), "0");
    }
}

#[test]
fn savepoint_of_a_script_ends_with_its_transaction() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    for end in ["ROLLBACK TO first", "RELEASE first; ROLLBACK"] {
        let script =
            format!("BEGIN; SAVEPOINT first; UPDATE issues SET title = 'new'; COMMIT; {end}");
        assert_fails(clone.run_script(&script, ScriptOptions::default()), ErrorCode::Sql);
    }
}

#[test]
fn failed_script_changes_neither_rows_nor_schema() {
    let remote = Remote::start_tracker();
    let clone = remote.init("local");
    let script = "CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE TABLE u (id INTEGER); INSERT INTO t VALUES (1);
         CREATE INDEX u_by_id ON u (id); INSERT INTO t VALUES (2)";
    assert_fails(
        clone.run_script(&format!("{script}, (1)"), ScriptOptions::default()),
        ErrorCode::Constraint,
    );
    assert_eq!(clone.get_status().unwrap().schema_version.0, 0);
    clone.commit_sql(&format!("{script}; BEGIN; DELETE FROM t; ROLLBACK"));
    assert_eq!(
        (clone.get_status().unwrap().schema_version.0, clone.query("SELECT * FROM t").as_str()),
        (2, "1, 2")
    );
    clone.add_remote("origin", &remote.cluster.get_url("local").to_string()).unwrap();
    assert_fails(clone.run_script("DROP TABLE u", ScriptOptions::default()), ErrorCode::Usage);
    let root = clone.get_root();
    clone.sync();
    assert_eq!(clone.get_root(), root);
}

#[test]
fn write_that_keeps_a_value_conflicts_with_a_concurrent_change() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    let increment = "UPDATE issues SET view_count = view_count + 1 WHERE id = 'a'";
    let decrement = "UPDATE issues SET view_count = view_count - 1 WHERE id = 'a'";
    let keep = "UPDATE issues SET view_count = view_count WHERE id = 'a'";
    let change_other = "UPDATE issues SET view_count = view_count + 1 WHERE id = 'b'";
    for (statements, has_conflict) in [
        (&[keep, change_other][..], true),
        (&[increment, decrement, change_other], true),
        (&["SAVEPOINT s", keep, "ROLLBACK TO s", change_other], false),
    ] {
        let mut connection = clone.connect_sql().unwrap();
        ["BEGIN"].iter().chain(statements).for_each(|sql| _ = connection.query(sql, &[]).unwrap());
        clone.run_sql(increment);
        let code = connection.query("COMMIT", &[]).err().map(|error| error.get_code());
        assert_eq!(code, has_conflict.then_some(ErrorCode::Conflict), "{statements:?}");
    }
    assert_eq!(clone.query("SELECT view_count FROM issues"), "3, 1");
}

#[test]
fn increment_counts_as_a_read_after_a_later_transaction_has_moved_its_row() {
    let schema = "CREATE TABLE jobs (id INTEGER PRIMARY KEY, attempts INTEGER)";
    let remote = Remote::start(&[schema], "INSERT INTO jobs VALUES (1, 0)");
    let clones = ["a", "b"].map(|name| remote.create_clone(name));
    for clone in &clones {
        clone.run_sql("UPDATE jobs SET attempts = attempts + 1");
        clone.commit_sql("UPDATE jobs SET id = 2");
    }
    clones[0].sync();
    assert_fails(clones[1].try_sync(), ErrorCode::Conflict);
}

#[test]
fn claim_guards_the_unique_keys_that_its_upsert_found_absent() {
    let schema = "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT UNIQUE, n INTEGER)";
    let remote = Remote::start(&[schema], "INSERT INTO users VALUES (1, 'ann', 0)");
    let [other, clone] = ["a", "b"].map(|name| remote.create_clone(name));
    other.commit_sql("INSERT INTO users VALUES (2, 'bob', 0)");
    other.sync();
    let upsert = "INSERT INTO users VALUES (2, 'ann', 0)
        ON CONFLICT (id) DO UPDATE SET n = 1 ON CONFLICT (name) DO UPDATE SET n = 2";
    clone.claim(upsert).unwrap();
    assert_eq!(clone.query("SELECT n FROM users"), "0, 1");
}

#[test]
fn script_honors_read_only_and_counts_no_row_that_it_rolled_back() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    let options = ScriptOptions::default();
    assert_fails(
        clone.run_script("BEGIN READ ONLY; DELETE FROM issues; COMMIT", options),
        ErrorCode::Sql,
    );
    let script = "BEGIN READ ONLY; COMMIT; SAVEPOINT s; DELETE FROM issues; ROLLBACK TO s;
        UPDATE issues SET view_count = 1 WHERE id = 'a'";
    let expecting = ScriptOptions { expected_row_count: Some(2), ..options };
    let error = clone.run_script(script, expecting).unwrap_err();
    assert_eq!((error.get_code(), error.get_hint()), (ErrorCode::Conflict, None));
    assert_eq!(
        error.to_string(),
        "the script was rolled back: the first statement changed 0 row(s), not 2"
    );
    assert_eq!(clone.run_script(script, options).unwrap().changed_row_count, 1);
    assert_eq!(clone.query("SELECT view_count FROM issues"), "1, 0");
}

#[test]
fn statement_that_cannot_be_parsed_fails_its_transaction() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    let mut connection = clone.connect_sql().unwrap();
    let results = ["BEGIN", "DELETE FROM issues", "UPDTAE issues", "COMMIT"]
        .map(|sql| connection.query(sql, &[]).is_ok());
    assert_eq!(results, [true, true, false, false]);
    assert_eq!(clone.query("SELECT count(*) FROM issues"), "2");
}

#[test]
fn commit_function_keeps_the_isolation_of_its_transaction() {
    let read_b = "SELECT view_count FROM issues WHERE id = 'b'";
    let write_b = "UPDATE issues SET view_count = 1 WHERE id = 'b'";
    let write_a = "UPDATE issues SET view_count = 7 WHERE id = 'a'";
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    for (before, after, has_conflict) in [
        (read_b, write_b, true),
        (read_b, read_b, true),
        (read_b, write_a, false),
        (write_a, "UPDATE issues SET view_count = view_count + 1 WHERE id = 'b'", false),
    ] {
        let mut connection = clone.connect_sql().unwrap();
        ["BEGIN", before].iter().for_each(|sql| _ = connection.query(sql, &[]).unwrap());
        clone.run_sql("UPDATE issues SET view_count = view_count + 100 WHERE id = 'b'");
        connection.query("SELECT anabranch_commit('Edit')", &[]).unwrap();
        let code = connection.query(after, &[]).err().map(|error| error.get_code());
        assert_eq!(code, has_conflict.then_some(ErrorCode::Conflict), "{before}; {after}");
        assert_eq!(connection.query("COMMIT", &[]).is_err(), has_conflict);
    }
    assert_eq!(clone.query("SELECT view_count FROM issues"), "7, 401");
}

#[test]
fn commit_that_timed_out_is_not_confirmed_by_its_repetition() {
    let remote = Remote::start_tracker();
    drop(remote.create_clone("clone"));
    let options = Options { lock_timeout: std::time::Duration::ZERO, ..remote.get_options() };
    let clone = remote.open_clone("clone", options);
    let [mut connection, mut holder] = [(); 2].map(|()| clone.connect_sql().unwrap());
    ["BEGIN", "DELETE FROM issues"].iter().for_each(|sql| _ = connection.query(sql, &[]).unwrap());
    holder.begin_exclusive_transaction().unwrap();
    assert!(matches!(connection.query("COMMIT", &[]), Err(Error::Serialization(_))));
    drop(holder);
    assert_fails(connection.query("COMMIT", &[]), ErrorCode::Sql);
    assert_eq!(clone.query("SELECT count(*) FROM issues"), "2");
}

#[test]
fn script_that_ends_inside_a_transaction_changes_nothing() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    let result = clone.run_script("BEGIN; DELETE FROM issues", ScriptOptions::default());
    assert_fails(result, ErrorCode::Sql);
    assert_eq!(clone.query("SELECT count(*) FROM issues"), "2");
}

#[test]
fn failure_after_a_revert_does_not_advise_to_repeat_it() {
    let remote = Remote::start_tracker();
    drop(remote.create_clone("clone"));
    let options = Options { lock_timeout: std::time::Duration::ZERO, ..remote.get_options() };
    let clone = remote.open_clone("clone", options);
    clone.commit_sql("UPDATE issues SET view_count = 1");
    let [mut connection, mut holder] = [(); 2].map(|()| clone.connect_sql().unwrap());
    let statements = ["BEGIN", "SELECT anabranch_revert('HEAD')"];
    statements.iter().for_each(|sql| _ = connection.query(sql, &[]).unwrap());
    holder.begin_exclusive_transaction().unwrap();
    let error = connection.query("SELECT anabranch_commit('More')", &[]).unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::InDoubt);
    assert!(error.to_string().starts_with("anabranch_revert took effect"), "{error}");
}

#[test]
fn concurrent_transactions_cannot_store_one_content_under_two_ordinals() {
    let schema = "CREATE TABLE tags (id UUID PRIMARY KEY, name TEXT, CONTENT KEY id FROM (name))";
    let remote = Remote::start(
        &[schema],
        "INSERT INTO tags (name) VALUES ('a'); UPDATE tags SET name = 'b'",
    );
    let clone = remote.create_clone("clone");
    let insert = "INSERT INTO tags (name) VALUES ('a')";
    let mut connection = clone.connect_sql().unwrap();
    ["BEGIN", insert].iter().for_each(|sql| _ = connection.query(sql, &[]).unwrap());
    clone.run_sql(&format!("DELETE FROM tags; {insert}"));
    assert_fails(connection.query("COMMIT", &[]), ErrorCode::Conflict);
    assert_eq!(clone.query("SELECT name FROM tags"), "a");
}

#[test]
fn local_table_of_a_revision_does_not_read_as_empty() {
    let schema = "CREATE TABLE t (n INTEGER); CREATE LOCAL TABLE notes (n INTEGER)";
    let remote = Remote::start(&[schema], "INSERT INTO t VALUES (1)");
    let clone = remote.create_clone("clone");
    clone.run_sql("INSERT INTO notes VALUES (1)");
    let mut connection = clone.connect_sql_at("HEAD").unwrap();
    assert_fails(connection.query("SELECT count(*) FROM notes", &[]), ErrorCode::Sql);
    assert_eq!(format_rows(&connection.query("SELECT n FROM t", &[]).unwrap()), "1");
    assert_fails(
        clone.export_rows("notes", Some("HEAD"), Vec::new(), Format::JsonLines),
        ErrorCode::Sql,
    );
}

#[test]
fn commit_of_a_forked_reader_stores_nothing() {
    let schema = "CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER)";
    let remote = Remote::start(&[schema], "INSERT INTO accounts VALUES (1, 100)");
    let clone = remote.create_clone("clone");
    let mut connection = clone.connect_sql().unwrap();
    connection.query("BEGIN", &[]).unwrap();
    connection.query("UPDATE accounts SET balance = 95", &[]).unwrap();
    let mut reader = connection.fork_reader().unwrap();
    reader.query("SELECT balance FROM accounts", &[]).unwrap();
    reader.query("COMMIT", &[]).unwrap();
    connection.query("ROLLBACK", &[]).unwrap();
    assert_eq!(clone.query("SELECT balance FROM accounts"), "100");
}

#[test]
fn new_child_of_an_open_transaction_keeps_its_parent_or_fails() {
    let schema = "CREATE TABLE steps (id INTEGER PRIMARY KEY, title TEXT);
        CREATE TABLE notes (id TEXT PRIMARY KEY, step INTEGER REFERENCES steps ON UPDATE CASCADE)";
    let (shift, rename) = ("UPDATE steps SET id = id + 1", "UPDATE steps SET title = upper(title)");
    for (sql, expected) in [(shift, ""), (rename, "DEPLOY")] {
        for delivery in ["edit", "commit", "pull"] {
            let remote =
                Remote::start(&[schema], "INSERT INTO steps VALUES (1, 'build'), (2, 'deploy')");
            let [clone, other] = ["clone", "other"].map(|name| remote.create_clone(name));
            let mut connection = clone.connect_sql().unwrap();
            connection.query("BEGIN", &[]).unwrap();
            connection.query("INSERT INTO notes VALUES ('of deploy', 2)", &[]).unwrap();
            match delivery {
                "edit" => clone.run_sql(sql),
                "commit" => _ = clone.commit_sql(sql),
                _ => _ = (other.commit_sql(sql), other.sync(), clone.sync()),
            }
            let result = connection.query("COMMIT", &[]);
            match expected {
                "" => assert_fails(result, ErrorCode::Conflict),
                _ => drop(result.unwrap()),
            }
            assert_eq!(
                clone.query("SELECT title FROM notes JOIN steps ON step = steps.id"),
                expected
            );
        }
    }
}

const GRANTS_SCHEMA: &str =
    "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE, name TEXT);
    CREATE TABLE grants (role TEXT PRIMARY KEY, id INTEGER REFERENCES users ON UPDATE CASCADE,
        login TEXT REFERENCES users (login) ON UPDATE CASCADE)";
const USERS: &str = "INSERT INTO users VALUES (1, 'a', 'Ann'), (2, 'b', 'Bob')";
const GRANTEE_QUERY: &str =
    "SELECT name FROM grants g JOIN users u ON g.id = u.id OR g.login = u.login";

#[test]
fn open_transaction_gives_no_concurrent_child_to_another_parent() {
    let (by_id, by_login) = ("('admin', 2, NULL)", "('admin', NULL, 'b')");
    let rename = "UPDATE users SET login = 'c' WHERE id = 2";
    for (statements, grant, is_conflict) in [
        (&["UPDATE users SET id = id + 1"][..], by_id, true),
        (&[rename, "UPDATE users SET login = 'b' WHERE id = 1"], by_login, true),
        (&[rename, "INSERT INTO users VALUES (3, 'b', 'Ben')"], by_login, true),
        (&[rename, "UPDATE users SET id = 7 WHERE id = 1"], by_id, false),
    ] {
        let remote = Remote::start(&[GRANTS_SCHEMA], USERS);
        let clone = remote.create_clone("clone");
        let mut connection = clone.connect_sql().unwrap();
        for sql in ["BEGIN"].iter().chain(statements) {
            connection.query(sql, &[]).unwrap();
        }
        clone.run_sql(&format!("INSERT INTO grants VALUES {grant}"));
        match connection.query("COMMIT", &[]) {
            result if is_conflict => assert_fails(result, ErrorCode::Conflict),
            result => drop(result.unwrap()),
        }
        assert_eq!(clone.query(GRANTEE_QUERY), "Bob", "{statements:?}");
    }
}

#[test]
fn new_child_of_an_open_transaction_fails_if_its_parent_was_replaced() {
    let remote = Remote::start(&[GRANTS_SCHEMA], USERS);
    let clone = remote.create_clone("clone");
    let mut connection = clone.connect_sql().unwrap();
    connection.query("BEGIN", &[]).unwrap();
    connection.query("INSERT INTO grants VALUES ('admin', 2, NULL)", &[]).unwrap();
    clone.commit_sql("DELETE FROM users WHERE id = 2");
    clone.commit_sql("INSERT INTO users VALUES (2, 'b', 'Ben')");
    assert_fails(connection.query("COMMIT", &[]), ErrorCode::Conflict);
    assert_eq!(clone.query(GRANTEE_QUERY), "");
}

#[test]
fn concurrent_child_does_not_pass_to_an_uncommitted_reinsert() {
    let (delete, insert) =
        ("DELETE FROM users WHERE id = 2", "INSERT INTO users VALUES (2, 'b', 'Ben')");
    let many_deletes =
        "WITH RECURSIVE s(i) AS (SELECT 3 UNION ALL SELECT i + 1 FROM s WHERE i < 400)
        INSERT INTO users (id) SELECT i FROM s; DELETE FROM users WHERE id > 2";
    let cases = [
        (format!("{delete}; {insert}"), None),
        (format!("DELETE FROM users; {insert}"), None),
        (format!("{delete}; {many_deletes}; {insert}"), None),
        (
            format!(
                "REPLACE INTO users VALUES (3, 'b', 'Bo'); {}",
                insert.replace("INSERT", "REPLACE")
            ),
            None,
        ),
        (format!("DELETE FROM users; {USERS}"), Some("Bob")),
        (insert.replace("INSERT", "REPLACE"), Some("Ben")),
        (format!("{insert} ON CONFLICT (id) DO UPDATE SET name = excluded.name"), Some("Ben")),
        ("DELETE FROM users WHERE id = 1; UPDATE users SET name = 'Ben'".to_owned(), Some("Ben")),
    ];
    let grant = "INSERT INTO grants VALUES ('admin', 2, NULL)";
    for ((sql, expected), is_grant_open, are_users_committed) in
        itertools::iproduct!(&cases, [false, true], [false, true])
    {
        let remote = Remote::start(&[GRANTS_SCHEMA], USERS);
        let clone = remote.create_clone("clone");
        if !are_users_committed {
            clone.commit_sql("DELETE FROM users");
            clone.run_sql(USERS);
        }
        let (open, other) = if is_grant_open { (grant, &**sql) } else { (&**sql, grant) };
        let mut connection = clone.connect_sql().unwrap();
        for statement in ["BEGIN"].into_iter().chain(open.split(';')) {
            connection.query(statement, &[]).unwrap();
        }
        other.split(';').for_each(|statement| clone.run_sql(statement));
        match connection.query("COMMIT", &[]) {
            result if expected.is_none() => assert_fails(result, ErrorCode::Conflict),
            result => drop(result.unwrap()),
        }
        let expected = expected.unwrap_or(if is_grant_open { "" } else { "Bob" });
        assert_eq!(clone.query(GRANTEE_QUERY), expected, "{open} / {other}");
    }
}

#[test]
fn child_after_a_commit_function_fails_if_its_parent_was_renumbered() {
    let remote = Remote::start(&[GRANTS_SCHEMA], USERS);
    let clone = remote.create_clone("clone");
    let mut connection = clone.connect_sql().unwrap();
    connection.query("BEGIN", &[]).unwrap();
    connection.query("SELECT id FROM users WHERE name = 'Bob'", &[]).unwrap();
    clone.run_sql("UPDATE users SET id = id + 1");
    connection.query("SELECT anabranch_commit('Checkpoint')", &[]).unwrap();
    let result = connection.query("INSERT INTO grants VALUES ('admin', 2, NULL)", &[]);
    assert_fails(result, ErrorCode::Conflict);
    drop(connection);
    assert_eq!(clone.query(GRANTEE_QUERY), "");
}

#[test]
fn imported_row_does_not_take_the_writes_of_a_deleted_row() {
    let remote = Remote::start(&[GRANTS_SCHEMA], USERS);
    let [clone, other] = ["clone", "other"].map(|name| remote.create_clone(name));
    other.commit_sql("UPDATE users SET login = 'ann' WHERE id = 1");
    other.sync();
    clone.run_sql("UPDATE users SET id = 5 WHERE id = 1; DELETE FROM users WHERE id = 5");
    clone.import_rows("users", &b"id,login,name\n5,a,Amy\n"[..], &Default::default()).unwrap();
    clone.commit_sql("UPDATE users SET id = 1 WHERE id = 5");
    assert_fails(clone.try_sync(), ErrorCode::Conflict);
    assert_eq!(clone.query("SELECT login, name FROM users WHERE id = 1"), "a|Amy");
}

#[test]
fn equal_inserts_conflict_only_if_they_are_computed_from_their_table() {
    let schema =
        "CREATE TABLE ledger (id INTEGER PRIMARY KEY, amount INTEGER, kind TEXT DEFAULT 'cash')";
    for (rows, is_conflict) in [
        ("SELECT id + 1, amount - 10 FROM ledger ORDER BY id DESC LIMIT 1", true),
        ("SELECT max(id) + 1, 90 FROM ledger", true),
        ("SELECT count(*) + 1, 90 FROM ledger", true),
        ("VALUES ((SELECT max(id) + 1 FROM ledger), 90)", true),
        ("SELECT 2, 90 WHERE NOT EXISTS (SELECT 1 FROM ledger WHERE amount = 90)", false),
        ("SELECT 2, 90 UNION ALL SELECT 3, 0 WHERE NOT EXISTS (SELECT 1 FROM ledger)", false),
        (
            "SELECT a, b FROM (SELECT 2 a), (SELECT 90 b) LEFT JOIN ledger ON id = a WHERE id IS NULL",
            false,
        ),
        ("VALUES (2, 90)", false),
    ] {
        let remote = Remote::start(&[schema], "INSERT INTO ledger (id, amount) VALUES (1, 100)");
        let [clone, other] = ["clone", "other"].map(|name| remote.create_clone(name));
        for writer in [&clone, &other] {
            writer.commit_sql(&format!("INSERT INTO ledger (id, amount) {rows}"));
        }
        other.sync();
        let code = clone.try_sync().err().map(|error| error.get_code());
        assert_eq!(code, is_conflict.then_some(ErrorCode::Conflict), "{rows}");
        assert_eq!(clone.query("SELECT id, amount FROM ledger"), "1|100, 2|90");
    }
}

#[test]
fn version_control_tables_describe_the_revision_that_is_read() {
    let remote = Remote::start(&[GRANTS_SCHEMA], USERS);
    let clone = remote.create_clone("clone");
    let query = "SELECT root_hash, (SELECT count(*) FROM anabranch_log),
        (SELECT count(*) FROM anabranch_history('users', 1)) FROM anabranch_status";
    let expected = clone.connect_sql().unwrap().query(query, &[]).unwrap().rows;
    clone.commit_sql("UPDATE users SET name = 'committed'");
    clone.run_sql("UPDATE users SET name = 'uncommitted'");
    assert_eq!(clone.connect_sql_at("HEAD~1").unwrap().query(query, &[]).unwrap().rows, expected);
    let query = "SELECT count(*) FROM anabranch_diff('users', 'main~1', 'main') WHERE after ->> 'name' = 'committed'";
    assert_eq!(clone.query_at("HEAD~1", query), "2");
}

#[test]
fn subtraction_below_the_smallest_integer_is_refused() {
    let remote =
        Remote::start(&[GRANTS_SCHEMA], "INSERT INTO users (id) VALUES (-9223372036854775800)");
    let clone = remote.create_clone("clone");
    assert!(clone.connect_sql().unwrap().query("UPDATE users SET id = id - 100", &[]).is_err());
    clone.run_sql("UPDATE users SET id = id - 8");
    assert_eq!(clone.query("SELECT id FROM users"), i64::MIN.to_string());
}

#[test]
fn deferred_schema_version_is_that_of_the_first_script() {
    let migrations =
        [GRANTS_SCHEMA, "ALTER TABLE users ADD COLUMN age INTEGER", "DROP TABLE grants"];
    let remote = Remote::start(&migrations, USERS);
    let clone = remote.create_clone("clone");
    let mut connection = clone.connect_sql().unwrap();
    connection.defer_schema_version();
    let mut run_update = || {
        let mut rows = anabranch_client::ResultSet::default();
        connection.execute_script("UPDATE users SET age = 7", Default::default(), &mut rows)
    };
    clone.migrate_to(2);
    assert_eq!(run_update().unwrap().changed_row_count, 2);
    clone.migrate_to(3);
    assert_fails(run_update(), ErrorCode::SchemaVersion);
}

#[test]
fn transaction_commits_after_the_permissions_of_its_clone_were_set() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    let mut connection = clone.connect_sql().unwrap();
    connection.query("BEGIN", &[]).unwrap();
    connection.query("SELECT count(*) FROM issues", &[]).unwrap();
    let mut command = std::process::Command::new("chmod");
    assert!(command.args(["-R", "u+rw"]).arg(clone.get_directory()).status().unwrap().success());
    let other = remote.open_clone("clone", remote.get_options());
    other.run_sql("UPDATE issues SET view_count = 2 WHERE id = 'b'");
    connection.query("SELECT anabranch_commit('Count')", &[]).unwrap();
    connection.query("COMMIT", &[]).unwrap();
    assert_eq!(clone.query_at("HEAD", "SELECT view_count FROM issues"), "0, 2");
}

#[test]
fn equal_inserts_conflict_if_a_query_has_searched_for_the_greatest_key() {
    let schema = "CREATE TABLE ledger (account INTEGER, id INTEGER, amount INTEGER, PRIMARY KEY (account, id));
        CREATE INDEX by_amount ON ledger (amount)";
    for (first, outcome) in [
        ("SELECT max(id) FROM ledger WHERE account = 1", " => conflict"),
        ("SELECT max(id) FROM ledger", " => conflict"),
        ("SELECT id FROM ledger WHERE account = 1 ORDER BY id DESC LIMIT 1", " => conflict"),
        ("SELECT max(id) FROM ledger WHERE account = 2", ""),
        ("SELECT id FROM ledger WHERE account = 1 AND id IN (1, 2, 3)", ""),
        ("SELECT id FROM ledger WHERE id = 2", ""),
        ("SELECT count(*) FROM ledger", ""),
        ("DELETE FROM ledger WHERE id > 1", ""),
    ] {
        let sql = format!("{first}; INSERT INTO ledger VALUES (1, 2, -10)");
        let script = format!("a push {sql}\nb commit {sql}\nb sync{outcome}");
        crate::scenario::run_scenario(schema, "INSERT INTO ledger VALUES (1, 1, 100)", &script);
    }
}

#[test]
fn open_transaction_fails_only_if_the_table_of_its_changed_parent_lost_rows() {
    let schema = format!(
        "{GRANTS_SCHEMA}; CREATE TABLE nodes (id INTEGER PRIMARY KEY, parent INTEGER REFERENCES nodes)"
    );
    let nodes = "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 400)
        INSERT INTO nodes (id) SELECT i FROM s";
    for is_reset in [false, true] {
        let remote = Remote::start(&[&schema], nodes);
        let clone = remote.create_clone("clone");
        clone.run_sql(&format!("{USERS}; DELETE FROM users; {USERS}"));
        let mut connection = clone.connect_sql().unwrap();
        connection.query("BEGIN", &[]).unwrap();
        connection.query("INSERT INTO grants VALUES ('admin', 2, NULL)", &[]).unwrap();
        clone.run_sql("DELETE FROM nodes");
        if is_reset {
            clone.reset("HEAD", anabranch_client::ResetMode::Hard).unwrap();
        }
        clone.run_sql("REPLACE INTO users VALUES (2, 'b', 'Ben')");
        assert_eq!(connection.query("COMMIT", &[]).is_err(), is_reset);
        assert_eq!(clone.query(GRANTEE_QUERY), if is_reset { "" } else { "Ben" });
    }
}

#[test]
fn query_for_the_greatest_key_counts_for_the_copies_of_its_table() {
    let columns = "(id INTEGER PRIMARY KEY, amount INTEGER)";
    let schema = format!("CREATE TABLE ledger {columns}; CREATE TABLE other {columns}");
    let copy = |query: &str| format!("CREATE TABLE copy {columns}; INSERT INTO copy {query};");
    let replace = "DROP TABLE ledger; ALTER TABLE copy RENAME TO ledger";
    let stage = "CREATE TABLE staged (id INTEGER, amount INTEGER);
        INSERT INTO staged SELECT * FROM ledger; DROP TABLE ledger";
    let backfill = "UPDATE other SET amount = (SELECT amount FROM ledger WHERE id = other.id)";
    for (migrations, table, is_conflict) in [
        (vec![copy("SELECT * FROM ledger") + replace], "ledger", true),
        (vec![copy("SELECT id, sum(amount) FROM ledger GROUP BY id") + replace], "ledger", true),
        (vec![copy("SELECT * FROM ledger")], "copy", true),
        (vec![copy("SELECT id + 0, amount FROM ledger")], "copy", true),
        (vec![stage.into(), copy("SELECT * FROM staged")], "copy", true),
        (vec![copy("SELECT amount, id FROM ledger")], "copy", false),
        (vec![copy("SELECT * FROM other")], "copy", false),
        (vec![backfill.into()], "other", false),
    ] {
        // An open transaction still reads the old table after the migration.
        for is_query_late in [false, true] {
            let texts =
                Vec::from_iter([&schema].into_iter().chain(&migrations).map(String::as_str));
            let remote = Remote::start(&texts, "INSERT INTO ledger VALUES (1, 100)");
            let clones = ["first", "second"].map(|name| remote.create_clone(name));
            remote.upgrade_to(texts.len() as u32);
            for clone in &clones {
                let (mut reader, query) =
                    (clone.connect_sql().unwrap(), "SELECT max(id) FROM ledger");
                reader.query("BEGIN", &[]).unwrap();
                reader
                    .query(if is_query_late { "SELECT * FROM other" } else { query }, &[])
                    .unwrap();
                clone.migrate_from_remote();
                reader.query(query, &[]).unwrap();
            }
            for clone in &clones {
                clone.commit_sql(&format!("INSERT INTO {table} VALUES (2, -10)"));
            }
            clones[0].sync();
            let code = clones[1].try_sync().err().map(|error| error.get_code());
            assert_eq!(code, is_conflict.then_some(ErrorCode::Conflict), "{migrations:?}");
        }
    }
}
