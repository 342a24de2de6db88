//! A late commit gives a key to another row, while a newer version writes or refers to that key.

use crate::scenario::run_scenario;

/// A late commit and a newer one that must not merge.
struct Redirect<'a> {
    schema: &'a str,
    rows: &'a str,
    migrations: &'a [&'a str],
    /// Each element is one commit.
    late: &'a [&'a str],
    newer: &'a str,
    query: &'a str,
    /// The result of `query` with only the newer commit, and with only the late ones.
    expected: [&'a str; 2],
}

impl Redirect<'_> {
    /// Whichever side arrives second conflicts, also through a later migration, and `theirs` leaves
    /// the remote's rows as they are.
    fn check(self) {
        for later in ["", "a publish CREATE TABLE unrelated (id INTEGER PRIMARY KEY)\n"] {
            for (first, second, expected) in
                [("a", "b", self.expected[0]), ("b", "a", self.expected[1])]
            {
                let migrations: String =
                    self.migrations.iter().map(|it| format!("a publish {it}\n")).collect();
                let late: String = self.late.iter().map(|it| format!("b commit {it}\n")).collect();
                let Self { newer, query, .. } = self;
                let script = format!(
                    "{migrations}{later}a sync
                    a commit {newer}
                    {late}b migrate
                    {first} sync
                    {second} sync => conflict
                    remote {query} => {expected}
                    {second} pull theirs
                    {second} sync
                    remote {query} => {expected}"
                );
                run_scenario(self.schema, self.rows, &script);
            }
        }
    }
}

const USERS: &str = "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE, name TEXT);
    CREATE TABLE grants (id INTEGER PRIMARY KEY, user_id INTEGER REFERENCES users, role TEXT)";
const USER_ROWS: &str = "INSERT INTO users VALUES (1, 'sam', 'Ito'), (2, 'kim', 'Lee')";
const REKEY_USERS: &str = "ALTER TABLE users REKEY id FROM (login)";
const GRANT_ROLE: &str = "INSERT INTO grants SELECT 1, id, 'admin' FROM users WHERE name = 'Ito'";
const SELECT_ADMINS: &str =
    "SELECT count(*), max(name) FROM grants JOIN users ON users.id = user_id";
const INSERT_ROY: &str = "INSERT INTO users VALUES (3, 'sam', 'Roy')";

#[test]
fn reuse_of_a_derived_key_conflicts_with_a_reference() {
    for late in [
        &["UPDATE users SET login = 'sito' WHERE id = 1", INSERT_ROY][..],
        &["DELETE FROM users WHERE id = 1", INSERT_ROY],
        &["UPDATE users SET login = NULL; UPDATE users SET login = iif(id = 1, 'kim', 'sam')"],
    ] {
        Redirect {
            schema: USERS,
            rows: USER_ROWS,
            migrations: &[REKEY_USERS],
            late,
            newer: GRANT_ROLE,
            query: SELECT_ADMINS,
            expected: ["1|Ito", "0|NULL"],
        }
        .check();
    }
}

#[test]
fn key_that_two_pushes_free_and_reuse_conflicts() {
    let copy_users = "CREATE TABLE accounts (login TEXT PRIMARY KEY, name TEXT, state TEXT); \
        WITH w AS (SELECT * FROM users) INSERT INTO accounts SELECT login, name, 'new' FROM w";
    let close_account = "UPDATE accounts SET state = 'closed' WHERE name = 'Ito'";
    for (migration, newer, kind) in
        [(REKEY_USERS, GRANT_ROLE, "foreign_key"), (copy_users, close_account, "moved")]
    {
        let script = format!(
            "a publish {migration}
            a sync
            a commit {newer}
            c commit UPDATE users SET login = 'sito' WHERE id = 1; {INSERT_ROY}
            b commit UPDATE users SET login = 'sito' WHERE id = 1
            b migrate
            b sync
            c migrate
            c sync
            a sync => conflict
            a conflicts => {kind}
            a pull theirs
            a sync
            remote SELECT count(*) FROM grants => 0"
        );
        run_scenario(USERS, USER_ROWS, &script);
    }
}

#[test]
fn reuse_of_a_key_before_the_upgrade_conflicts_with_an_unpublished_reference() {
    let script = format!(
        "a apply {REKEY_USERS}
        a commit {GRANT_ROLE}
        b push UPDATE users SET login = 'sito' WHERE id = 1; {INSERT_ROY}
        a pull => conflict
        a pull theirs
        a {SELECT_ADMINS} => 0|NULL"
    );
    run_scenario(USERS, USER_ROWS, &script);
}

#[test]
fn reuse_of_a_derived_key_merges_without_a_concurrent_reference() {
    let script = format!(
        "a publish {REKEY_USERS}
        a push INSERT INTO grants SELECT 2, id, 'guest' FROM users WHERE name = 'Lee'
        b commit UPDATE users SET login = 'sito' WHERE id = 1; {INSERT_ROY}
        b migrate
        b commit INSERT INTO grants SELECT 3, id, 'guest' FROM users WHERE name = 'Roy'
        b sync
        a sync
        a push {GRANT_ROLE}
        remote SELECT name FROM grants JOIN users ON users.id = user_id ORDER BY grants.id => Ito, Lee, Roy"
    );
    run_scenario(USERS, USER_ROWS, &script);
}

#[test]
fn late_commit_that_redirects_a_reference_wins_only_by_discarding_it() {
    let setup = format!(
        "a publish {REKEY_USERS}
        a push {GRANT_ROLE}
        b commit UPDATE users SET login = 'sito' WHERE id = 1; {INSERT_ROY}
        b migrate
        b stop => foreign_key: grants 1, users"
    );
    for choice in [
        "b pull theirs\nb repeat UPDATE users SET login = 'sito' WHERE name = 'Ito'".to_owned(),
        format!(
            "b compare ours => grants 1\nremote {SELECT_ADMINS} => 0|NULL\nb push {GRANT_ROLE}"
        ),
    ] {
        run_scenario(
            USERS,
            USER_ROWS,
            &format!("{setup}\n{choice}\nremote {SELECT_ADMINS} => 1|Ito"),
        );
    }
}

#[test]
fn renumbering_of_identical_parents_conflicts() {
    for newer in [
        "UPDATE issues SET state = 'closed'",
        "INSERT INTO comments SELECT 2, id, 'closed' FROM issues",
    ] {
        Redirect {
            schema: "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, state TEXT);
                CREATE TABLE comments (id INTEGER PRIMARY KEY, issue_id INTEGER REFERENCES issues, body TEXT)",
            rows: "INSERT INTO issues VALUES (7, 'flaky', 'open'); INSERT INTO comments VALUES (1, 7, 'parser')",
            migrations: &["ALTER TABLE issues REKEY id ON DUPLICATE KEEP"],
            late: &["INSERT INTO issues VALUES (3, 'flaky', 'open'); INSERT INTO comments VALUES (3, 3, 'server')"],
            newer,
            query: "SELECT count(*), max(body) FROM comments WHERE body <> 'closed' AND issue_id IN \
                (SELECT id FROM issues WHERE state = 'closed' UNION SELECT issue_id FROM comments WHERE id = 2)",
            expected: ["1|parser", "0|NULL"],
        }
        .check();
    }
}

#[test]
fn renumbering_by_an_earlier_migration_conflicts_with_a_reference() {
    let number_users = "ALTER TABLE users ADD number INTEGER; UPDATE users SET number = ranked.number \
        FROM (SELECT name, row_number() OVER (ORDER BY name) AS number FROM users) AS ranked \
        WHERE ranked.name = users.name";
    for (key, late) in [
        ("ALTER TABLE users SET PRIMARY KEY (number)", "DELETE FROM users WHERE name = 'mia'"),
        ("CREATE UNIQUE INDEX by_number ON users (number)", "INSERT INTO users VALUES ('ada')"),
    ] {
        let refer = format!(
            "{key}; CREATE TABLE issues (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users (number))"
        );
        Redirect {
            schema: "CREATE TABLE users (name TEXT PRIMARY KEY)",
            rows: "INSERT INTO users VALUES ('mia'), ('zoe')",
            migrations: &[number_users, &refer],
            late: &[late],
            newer: "INSERT INTO issues SELECT 1, number FROM users WHERE name = 'mia'",
            query: "SELECT count(*), max(name) FROM issues JOIN users ON number = owner",
            expected: ["1|mia", "0|NULL"],
        }
        .check();
    }
}

#[test]
fn copy_without_lineage_does_not_hide_a_move_or_a_reinsert() {
    for query in [
        "WITH w AS (SELECT * FROM users) SELECT login, name, 'new' FROM w",
        "SELECT DISTINCT login, name, 'new' FROM users",
        "SELECT login, max(name), 'new' FROM users GROUP BY login",
    ] {
        let migration = format!(
            "CREATE TABLE accounts (login TEXT PRIMARY KEY, name TEXT, state TEXT); \
             INSERT INTO accounts {query}; DROP TABLE grants; DROP TABLE users"
        );
        let close_account = "UPDATE accounts SET state = 'closed' WHERE name = 'Ito'";
        for (late, newer, expected) in [
            (
                &["UPDATE users SET login = 'sito' WHERE id = 1"][..],
                "DELETE FROM accounts WHERE name = 'Ito'",
                ["Lee|new", "Lee|new, Ito|new"],
            ),
            (
                &["DELETE FROM users WHERE id = 1", "INSERT INTO users VALUES (1, 'sam', 'Roy')"],
                close_account,
                ["Lee|new, Ito|closed", "Lee|new, Roy|new"],
            ),
            (
                &["DELETE FROM users WHERE id = 1", INSERT_ROY],
                close_account,
                ["Lee|new, Ito|closed", "Lee|new, Roy|new"],
            ),
        ] {
            let (migrations, query) = (&[&*migration], "SELECT name, state FROM accounts");
            Redirect { schema: USERS, rows: USER_ROWS, migrations, late, newer, query, expected }
                .check();
        }
    }
}

#[test]
fn copy_without_lineage_merges_updates_and_equal_deletes() {
    run_scenario(
        USERS,
        USER_ROWS,
        "a publish CREATE TABLE accounts (login TEXT PRIMARY KEY, name TEXT, state TEXT); \
            WITH w AS (SELECT * FROM users) INSERT INTO accounts SELECT login, name, 'new' FROM w
        a push UPDATE accounts SET state = 'closed'; DELETE FROM accounts WHERE name = 'Lee'
        b commit UPDATE users SET name = 'Sam Ito' WHERE id = 1; DELETE FROM users WHERE id = 2
        b migrate
        b sync
        remote SELECT name, state FROM accounts => Sam Ito|closed",
    );
}

#[test]
fn renumbering_of_a_seeded_row_conflicts() {
    let edit = "INSERT INTO labels (name) VALUES ('bug'); UPDATE labels SET name = 'defect'";
    let refer = |name| format!("INSERT INTO issues SELECT 1, id FROM labels WHERE name = '{name}'");
    let (delete, unrelated) = ("DELETE FROM labels", "INSERT INTO issues VALUES (9, NULL)");
    for (rows, late, newer, expected) in [
        (edit, delete, &*refer("defect"), ["bug|NULL, defect|1", "bug|NULL"]),
        (edit, delete, "DELETE FROM labels WHERE name = 'bug'", ["defect|NULL", "bug|NULL"]),
        (unrelated, edit, &refer("bug"), ["bug|1", "bug|NULL, defect|NULL"]),
    ] {
        Redirect {
            schema: "CREATE TABLE labels (id UUID, name TEXT, CONTENT KEY id FROM (name));
                CREATE TABLE issues (id INTEGER PRIMARY KEY, label UUID REFERENCES labels (id))",
            rows,
            migrations: &["INSERT OR IGNORE INTO labels (name) VALUES ('bug')"],
            late: &[late],
            newer,
            query: "SELECT name, issues.id FROM labels LEFT JOIN issues ON label = labels.id ORDER BY name",
            expected,
        }
        .check();
    }
}

#[test]
fn late_insert_of_a_seeded_row_merges_with_a_reference() {
    run_scenario(
        "CREATE TABLE labels (id UUID, name TEXT, color TEXT, CONTENT KEY id FROM (name));
        CREATE TABLE issues (id INTEGER PRIMARY KEY, label UUID REFERENCES labels (id))",
        "INSERT INTO labels (name) VALUES ('task')",
        "a publish INSERT OR IGNORE INTO labels (name) VALUES ('bug')
        a push INSERT INTO issues SELECT 1, id FROM labels WHERE name = 'bug'
        b commit DELETE FROM labels; INSERT INTO labels (name, color) VALUES ('bug', 'red')
        b migrate
        b sync
        remote SELECT name, color FROM issues JOIN labels ON labels.id = label => bug|red",
    );
}

const STEPS: &str = "CREATE TABLE issues (id INTEGER PRIMARY KEY, steps JSON)";
const STEP_ROWS: &str = "INSERT INTO issues VALUES (1, json_array('test', 'deploy'))";
const EXPAND_STEPS: &str = "CREATE TABLE steps (issue_id INTEGER, position INTEGER, title TEXT, \
    is_done INTEGER DEFAULT 0, PRIMARY KEY (issue_id, position)); \
    INSERT INTO steps (issue_id, position, title) \
    SELECT issues.id, step.key, step.value FROM issues, json_each(issues.steps) step; \
    ALTER TABLE issues DROP COLUMN steps";
const FINISH_STEP: &str = "UPDATE steps SET is_done = 1 WHERE title = 'test'";

#[test]
fn shift_of_an_array_conflicts_with_a_write_to_an_element() {
    Redirect {
        schema: STEPS,
        rows: STEP_ROWS,
        migrations: &[EXPAND_STEPS],
        late: &["UPDATE issues SET steps = json_array('backup', 'test', 'deploy')"],
        newer: FINISH_STEP,
        query: "SELECT count(*), max(title) FROM steps WHERE is_done",
        expected: ["1|test", "0|NULL"],
    }
    .check();
}

#[test]
fn element_that_is_appended_to_an_array_merges() {
    let script = format!(
        "a publish {EXPAND_STEPS}
        a push {FINISH_STEP}
        b commit UPDATE issues SET steps = json_array('test', 'deploy', 'backup')
        b migrate
        b sync
        remote SELECT title, is_done FROM steps => test|1, deploy|0, backup|0"
    );
    run_scenario(STEPS, STEP_ROWS, &script);
}

#[test]
fn reference_conflicts_only_with_a_reuse_of_its_key_after_two_retirements() {
    let schema = "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT, size INTEGER);
        CREATE TABLE comments (id TEXT PRIMARY KEY, issue TEXT REFERENCES issues)";
    let split = "CREATE TABLE sizes (id TEXT PRIMARY KEY, size INTEGER); \
        INSERT INTO sizes SELECT id, size FROM issues";
    let rekey = "ALTER TABLE issues REKEY id FROM (title, size)";
    let edited = &format!("{rekey}\na push UPDATE issues SET size = 9 WHERE title = 'one'");
    let insert = "INSERT INTO issues VALUES ('3', 'three', 1)";
    let reuse = "UPDATE issues SET title = 'first' WHERE id = '1'; \
        INSERT INTO issues VALUES ('3', 'one', 1)";
    for (migration, late, outcome) in [
        (split, insert, ""),
        (rekey, insert, ""),
        ("ALTER TABLE issues REKEY id FROM (title, size) ORDERED BY size", insert, ""),
        (edited, insert, ""),
        (rekey, "UPDATE issues SET title = 'second' WHERE id = '2'", ""),
        (rekey, reuse, " => conflict"),
    ] {
        let script = format!(
            "a publish {migration}
            a publish CREATE TABLE unrelated (id INTEGER)
            a sync
            a commit INSERT INTO comments SELECT 'c', id FROM issues WHERE title = 'one'
            b commit {late}
            b migrate
            b sync
            b retire 2
            a sync{outcome}"
        );
        run_scenario(schema, "INSERT INTO issues VALUES ('1', 'one', 1), ('2', 'two', 1)", &script);
    }
}

const EVENTS: &str = "CREATE TABLE events (id TEXT PRIMARY KEY DEFAULT 'e1', kind TEXT)";
const REKEY_EVENTS: &str = "ALTER TABLE events REKEY id ON DUPLICATE KEEP";
const CREATE_UNRELATED: &str = "CREATE TABLE unrelated (id INTEGER PRIMARY KEY)";
const INSERT_EVENT: &str = "INSERT INTO events (kind) VALUES ('ping')";
const COUNT_EVENTS: &str = "SELECT count(*) FROM events";

/// Returns the script in which both clones delete the only event. Then `a`, which has `migrations`,
/// commits `newer`, and `b` commits `late`.
fn format_event_replacement(migrations: &[&str], newer: Option<&str>, late: &str) -> String {
    let migrations: String = migrations.iter().map(|it| format!("a publish {it}\n")).collect();
    let newer = newer.map(|it| format!("a commit {it}\n")).unwrap_or_default();
    format!(
        "{migrations}a sync
        a commit DELETE FROM events
        {newer}b commit DELETE FROM events
        b commit {late}
        b migrate"
    )
}

#[test]
fn reinserts_of_an_identical_row_at_two_versions_conflict() {
    let keyed_events = format!("{EVENTS}; {REKEY_EVENTS}");
    for (schema, migrations) in [
        (keyed_events.as_str(), &[CREATE_UNRELATED][..]),
        (EVENTS, &[REKEY_EVENTS]),
        (EVENTS, &[REKEY_EVENTS, CREATE_UNRELATED]),
    ] {
        let setup = format_event_replacement(migrations, Some(INSERT_EVENT), INSERT_EVENT);
        for (first, second, side) in [("a", "b", "ours"), ("b", "a", "theirs")] {
            let script = format!(
                "{setup}
                {first} sync
                {second} sync => conflict
                remote {COUNT_EVENTS} => 1
                {second} compare {side} => events
                remote {COUNT_EVENTS} => 1
                a pull
                a push {INSERT_EVENT}
                remote {COUNT_EVENTS} => 2
                {first} pull
                {first} push {INSERT_EVENT}
                remote {COUNT_EVENTS} => 3"
            );
            run_scenario(schema, INSERT_EVENT, &script);
        }
    }
}

#[test]
fn deletes_of_different_identical_rows_conflict() {
    let publish_unrelated = format!("a publish {CREATE_UNRELATED}\n");
    let insert_other = "INSERT INTO events VALUES ('e1', 'other')";
    for later in ["", &publish_unrelated] {
        let repeat_delete = format!("remote {COUNT_EVENTS} => 1\nc push DELETE FROM events\n");
        // In the last two cases, an insert loses with its delete.
        for (rows_sql, side, discarded, repetition) in [
            (insert_other, "theirs", "events", &*repeat_delete),
            (insert_other, "ours", "events, events b", ""),
            (INSERT_EVENT, "theirs", "events, events c", ""),
        ] {
            let script = format!(
                "a publish {REKEY_EVENTS}
                {later}b commit INSERT INTO events VALUES ('b', 'ping')
                c commit INSERT INTO events VALUES ('c', 'ping')
                b migrate
                c migrate
                b push DELETE FROM events
                c push DELETE FROM events => conflict
                remote {COUNT_EVENTS} => 0
                c compare {side} => {discarded}
                {repetition}remote {COUNT_EVENTS} => 0"
            );
            run_scenario(EVENTS, rows_sql, &script);
        }
    }
}

#[test]
fn delete_conflicts_with_the_renumbering_of_its_identical_row() {
    let script = format!(
        "a publish {REKEY_EVENTS}
        a push DELETE FROM events
        b commit INSERT INTO events VALUES ('b', 'ping')
        b migrate
        b commit DELETE FROM events
        b stop => moved: events
        b compare ours => events
        remote {COUNT_EVENTS} => 0"
    );
    run_scenario(EVENTS, INSERT_EVENT, &script);
}

#[test]
fn child_of_a_collapsed_row_conflicts_when_its_last_seen_source_leaves() {
    let schema = "CREATE TABLE labels (id INTEGER PRIMARY KEY, name TEXT);
        CREATE TABLE uses (id INTEGER PRIMARY KEY, label INTEGER REFERENCES labels)";
    let script = "a publish ALTER TABLE labels REKEY id FROM (name) ON DUPLICATE COLLAPSE
        a push INSERT INTO uses SELECT 1, id FROM labels
        b commit INSERT INTO labels VALUES (2, 'bug')
        b migrate
        b sync
        c commit UPDATE labels SET name = 'feature' WHERE id = 1
        c migrate
        c sync => conflict
        c pull theirs
        c sync
        remote SELECT name FROM labels => bug";
    run_scenario(schema, "INSERT INTO labels VALUES (1, 'bug')", script);
}
