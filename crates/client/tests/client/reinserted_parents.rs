//! The concurrent children of a row that is deleted, and whose key or value is inserted again.

use anabranch_client::{ConflictPolicy, Side};
use itertools::iproduct;

use crate::scenario::run_scenario;
use crate::support::Remote;

const SCHEMA: &str = "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE, name TEXT,
      visits INTEGER NOT NULL DEFAULT 0 MERGE SUM);
    CREATE TABLE grants (id INTEGER PRIMARY KEY, holder INTEGER REFERENCES users ON DELETE CASCADE,
      login TEXT REFERENCES users (login) ON UPDATE CASCADE ON DELETE CASCADE)";
const ROWS: &str = "INSERT INTO users VALUES (1, 'al', 'Alice', 0), (2, 'bo', 'Bob', 0)";
const DELETE: &str = "DELETE FROM users WHERE id = 1";
const INSERT: &str = "INSERT INTO users VALUES (1, 'al', 'Albert', 0)";
const GRANTS: [&str; 2] =
    ["INSERT INTO grants VALUES (1, 1, NULL)", "INSERT INTO grants VALUES (1, NULL, 'al')"];
const HOLDERS: &str = "remote SELECT g.id, name FROM grants g \
    JOIN users u ON holder = u.id OR g.login = u.login ORDER BY 1";

#[test]
fn child_merges_with_a_write_that_keeps_its_row() {
    let writes = [
        format!("{DELETE}; {ROWS} ON CONFLICT DO NOTHING; UPDATE users SET visits = 0"),
        INSERT.replace("INSERT", "REPLACE"),
        format!("{INSERT} ON CONFLICT (id) DO UPDATE SET name = excluded.name"),
    ];
    for (write, grant) in iproduct!(&writes, GRANTS) {
        let name = if write.starts_with(DELETE) { "Alice" } else { "Albert" };
        let script = format!(
            "a push {write}; INSERT INTO users (id) VALUES (3)\nb push {grant}\n{HOLDERS} => 1|{name}"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn child_conflicts_with_a_different_reinsert_within_one_commit() {
    let writes = [
        format!("{DELETE}; {INSERT}"),
        format!("DELETE FROM users; {ROWS}; UPDATE users SET name = 'Albert' WHERE id = 1"),
    ];
    for (write, grant) in iproduct!(&writes, GRANTS) {
        let script = format!(
            "a push {write}
             b commit {grant}
             b stop => foreign_key: grants 1, users 1
             b resolve UPDATE grants SET holder = holder, login = login
             b sync
             {HOLDERS} => 1|Albert"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn child_of_an_undone_reinsert_does_not_pass_to_the_former_row() {
    for grant in GRANTS {
        let script = format!(
            "a commit {DELETE}
             a push {INSERT}
             a commit {grant}
             b commit UPDATE users SET name = 'Ali' WHERE id = 1
             b choose ours
             a sync => conflict
             a choose theirs
             {HOLDERS}"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn revert_of_a_reinsert_restores_the_former_row_with_its_child() {
    for grant in GRANTS {
        let script = format!(
            "a push {grant}
             a push {DELETE}; {INSERT}; INSERT INTO grants VALUES (2, 1, NULL)
             a revert HEAD
             a sync
             {HOLDERS} => 1|Alice
             a revert HEAD
             a sync
             {HOLDERS} => 2|Albert"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn new_child_does_not_follow_an_imported_row_that_replaces_its_parent() {
    for login in ["al", "bert"] {
        let remote = Remote::start(&[SCHEMA], ROWS);
        let [clone, other] = ["clone", "other"].map(|name| remote.create_clone(name));
        other.commit_sql(GRANTS[1]);
        other.sync();
        clone.run_sql("DELETE FROM users");
        let input = format!("id,login,name\n1,{login},Alice\n");
        clone.import_rows("users", input.as_bytes(), &Default::default()).unwrap();
        clone.commit_sql("UPDATE users SET login = upper(login)");
        let report = clone.pull(None, ConflictPolicy::Choose(Side::Ours)).unwrap();
        assert_eq!(Vec::from_iter(report.writes.discarded.iter().map(|it| &it.table)), ["grants"]);
        assert_eq!(clone.query("SELECT login FROM grants"), "");
        assert_eq!(clone.query("SELECT login FROM users"), login.to_uppercase());
    }
}

#[test]
fn new_child_conflicts_with_our_rename_after_a_reload() {
    let grants = "INSERT INTO grants SELECT id + 1, id, NULL FROM users";
    let reload = format!("DELETE FROM users; {ROWS}, (3, 'cy', 'Cy', 0)");
    let (many_users, delete) = (render_user_inserts(5000), "DELETE FROM users WHERE id > 2");
    for (rows, edit) in [
        ("", &*reload),
        ("", &reload.replace("Alice", "Ali")),
        (grants, &format!("{reload}; {grants}")),
        (&many_users, delete),
        (&render_user_inserts(10_100), delete),
        (&format!("{many_users}; {grants}"), delete),
    ] {
        let script = format!(
            "a push {}
             b edit {edit}
             b commit UPDATE users SET login = 'alice' WHERE id = 1
             b stop => foreign_key: grants 1, users 1
             b resolve UPDATE grants SET login = 'alice' WHERE id = 1
             b sync
             remote SELECT login FROM grants WHERE id = 1 => alice",
            GRANTS[1]
        );
        run_scenario(SCHEMA, &format!("{ROWS}; {rows}"), &script);
    }
}

#[test]
fn new_child_conflicts_with_a_rename_among_many_replacements() {
    for last_id in [4300, 10_100] {
        let users = render_user_inserts(last_id);
        let replacements = users.replace("(id) SELECT i", "(id, login) SELECT i, 'new' || i");
        let script = format!(
            "a push {}
             b edit DELETE FROM users WHERE id > 2; {replacements}
             b commit UPDATE users SET login = 'alice' WHERE id = 1
             b stop => foreign_key: grants 1, users 1
             b resolve UPDATE grants SET login = 'alice'
             b sync
             {HOLDERS} => 1|Alice",
            GRANTS[1]
        );
        run_scenario(SCHEMA, &format!("{ROWS}; {users}"), &script);
    }
}

/// Returns a statement that inserts the users from 3 to `last_id`.
fn render_user_inserts(last_id: usize) -> String {
    format!(
        "WITH RECURSIVE s(i) AS (SELECT 3 UNION ALL SELECT i + 1 FROM s WHERE i < {last_id}) \
         INSERT INTO users (id) SELECT i FROM s"
    )
}

#[test]
fn late_child_conflicts_with_a_reinsert_after_a_migration() {
    let (add, drop) =
        ("ALTER TABLE users ADD COLUMN title TEXT", "ALTER TABLE users DROP COLUMN name");
    for (migration, cells) in [
        (&*format!("{add}; UPDATE users SET title = name; {drop}"), "0, 'Albert'"),
        (&*format!("{add}; UPDATE users SET title = name; {drop}"), "0, NULL"),
        (add, "'Alice', 0, 'Dr'"),
        (drop, "0"),
    ] {
        let script = format!(
            "b commit {grant}
             a push {DELETE}
             a publish {migration}
             a push INSERT INTO users VALUES (1, 'al', {cells})
             b migrate
             b stop => foreign_key: grants 1, users 1
             b pull theirs
             b SELECT count(*) FROM grants => 0
             b repeat {grant}
             remote SELECT id, holder FROM grants => 1|1",
            grant = GRANTS[0]
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn child_is_not_written_again_for_a_rekeyed_row_that_replaced_its_parent() {
    let schema =
        "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT, name TEXT); CREATE TABLE grants
        (id INTEGER PRIMARY KEY, holder INTEGER REFERENCES users ON DELETE CASCADE, role TEXT)";
    let rows =
        "INSERT INTO users VALUES (1, 'al', 'Alice'); INSERT INTO grants VALUES (1, 1, 'reader')";
    let repeat = "a commit INSERT INTO grants SELECT 1, id, 'admin' FROM users\n";
    for (late, repeat, expected) in [
        ("DELETE FROM users; INSERT INTO users VALUES (2, 'al', 'Albert')", "", "NULL"),
        ("DELETE FROM users; INSERT INTO users VALUES (1, 'al', 'Albert')", "", "NULL"),
        ("DELETE FROM grants; UPDATE users SET name = 'Ali'", repeat, "Ali"),
    ] {
        let script = format!(
            "b commit {late}
            a publish ALTER TABLE users REKEY id FROM (login)
            b migrate
            b sync
            a retire 1
            a commit UPDATE grants SET role = 'admin'
            a stop => existence: grants 1
            a pull ours => conflict
            a pull theirs
            {repeat}a sync
            remote SELECT max(name) FROM grants JOIN users ON holder = users.id => {expected}"
        );
        run_scenario(schema, rows, &script);
    }
}

#[test]
fn late_child_conflicts_with_the_reuse_of_a_value_that_a_migration_rewrote() {
    let writes = [
        ("UPDATE users SET login = iif(id = 1, 'BO', 'AL')", " => conflict", ""),
        ("DELETE FROM users; INSERT INTO users VALUES (3, 'AL', 'Albert', 0)", " => conflict", ""),
        ("UPDATE users SET login = 'BOB' WHERE id = 2", "", " => 1|Alice"),
    ];
    for (write, outcome, holders) in writes {
        let script = format!(
            "b commit {}
             a publish UPDATE users SET login = upper(login)
             a push {write}
             b migrate
             b sync{outcome}
             b choose theirs
             {HOLDERS}{holders}",
            GRANTS[1]
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn write_before_a_migration_does_not_hide_the_reuse_of_a_rewritten_value() {
    let swap = "UPDATE users SET login = iif(id = 1, 'BO', 'AL')";
    let writes = [
        ("name = 'Bobby'", swap, " => conflict", ""),
        ("login = 'bob'", swap, " => conflict", ""),
        ("name = 'Bobby'", "UPDATE users SET login = 'BOB' WHERE id = 2", "", " => 1|Alice"),
    ];
    for (older, write, outcome, holders) in writes {
        let script = format!(
            "b commit {}
             a push UPDATE users SET {older} WHERE id = 2
             a publish UPDATE users SET login = upper(login)
             a push {write}
             b migrate
             b sync{outcome}
             b choose theirs
             {HOLDERS}{holders}",
            GRANTS[1]
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn sql_resolution_of_a_duplicate_value_does_not_cascade_to_the_child_of_the_other_row() {
    let insert = |id, name| {
        format!(
            "INSERT INTO users VALUES ({id}, 'sam', '{name}', 0); INSERT INTO grants VALUES ({id}, NULL, 'sam')"
        )
    };
    for ((id, other_id, other_name), migration) in
        iproduct!([(3, 4, "Samira"), (4, 3, "Samuel")], ["b conflicts", "all migrate"])
    {
        let rename = format!("UPDATE users SET login = 'sam2' WHERE id = {id}");
        let delete = format!("DELETE FROM users WHERE id = {id}");
        for (last, holders) in
            [("", "3|Samuel, 4|Samira"), (&delete, &format!("{other_id}|{other_name}"))]
        {
            let script = format!(
                "a push {}
                 b commit {}
                 {migration}
                 b sync => conflict
                 b resolve {rename}; {last} => refused
                 b resolve {delete} => refused
                 b resolve UPDATE grants SET holder = 1 WHERE id > 0; {rename} => refused
                 b resolve {rename}; UPDATE grants SET login = 'sam' WHERE id = {other_id}; {last}
                 b sync
                 {HOLDERS} => {holders}",
                insert(3, "Samuel"),
                insert(4, "Samira")
            );
            run_scenario(SCHEMA, ROWS, &script);
        }
    }
}

#[test]
fn sql_resolution_of_a_duplicate_value_follows_updated_primary_keys() {
    let rename = "UPDATE users SET login = 'sam2' WHERE id = 4";
    for statements in [
        "UPDATE users SET id = 9, login = 'sam2' WHERE id = 4".to_owned(),
        format!("{rename}; UPDATE users SET id = 9 WHERE id = 4"),
        format!("{rename}; UPDATE users SET id = 8 WHERE id = 3"),
        format!("UPDATE grants SET id = 7; {rename}"),
    ] {
        let script = format!(
            "a push INSERT INTO users VALUES (3, 'sam', 'Samuel', 0); INSERT INTO grants VALUES (3, NULL, 'sam')
             b commit INSERT INTO users VALUES (4, 'sam', 'Samira', 0)
             b sync => conflict
             b resolve {statements} => refused
             b resolve {statements}; UPDATE grants SET login = 'sam'
             b sync
             remote SELECT name FROM grants JOIN users USING (login) => Samuel"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn sql_resolution_of_a_duplicate_value_can_delete_all_children() {
    let script = "a push INSERT INTO users VALUES (3, 'sam', '', 0); INSERT INTO grants VALUES (3, NULL, 'sam')
        b commit INSERT INTO users VALUES (4, 'sam', '', 0)
        b sync => conflict
        b resolve DELETE FROM grants; DELETE FROM users WHERE id = 4
        b SELECT count(*) FROM grants => 0";
    run_scenario(SCHEMA, ROWS, script);
}

#[test]
fn sql_delete_of_a_duplicate_value_does_not_cascade_to_a_moved_child_of_the_other_row() {
    let schema =
        "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE); CREATE TABLE grants
        (id INTEGER PRIMARY KEY, login TEXT REFERENCES users (login) ON DELETE CASCADE)";
    let script = "a push INSERT INTO users VALUES (3, 'sam'); INSERT INTO grants VALUES (3, 'sam')
        b commit INSERT INTO users VALUES (4, 'sam')
        b sync => conflict
        b resolve UPDATE grants SET id = 13; DELETE FROM users WHERE id = 4 => refused
        b choose theirs
        remote SELECT * FROM grants => 3|sam";
    run_scenario(schema, "INSERT INTO users VALUES (1, 'al')", script);
}

const KEYLESS_SCHEMA: &str = "CREATE TABLE users (login TEXT UNIQUE, name TEXT);
    CREATE TABLE grants (id INTEGER PRIMARY KEY, login TEXT REFERENCES users (login))";
const KEYLESS_ROWS: &str = "INSERT INTO users VALUES ('al', 'Alice')";
const KEYLESS_GRANT: &str = "INSERT INTO grants VALUES (1, 'al')";
const KEYLESS_HOLDERS: &str = "remote SELECT name FROM grants JOIN users USING (login)";

/// Returns the lines in which the sync of `clone` stops, and the child is given to Ali.
fn format_reassignment(clone: &str) -> String {
    format!(
        "{clone} stop => foreign_key: grants 1, users
         {clone} resolve UPDATE grants SET login = 'al'
         {clone} sync
         {KEYLESS_HOLDERS} => Ali"
    )
}

#[test]
fn child_conflicts_with_another_row_that_takes_a_value_without_a_primary_key() {
    let insert = "INSERT INTO users VALUES ('al', 'Albert')";
    for writes in [
        format!("a commit DELETE FROM users\na commit {insert}"),
        format!(
            "a commit DELETE FROM users\na commit {insert}\na commit DELETE FROM users; {insert}"
        ),
        format!("a commit UPDATE users SET login = 'alice'; {insert}"),
    ] {
        // The deleted row returns beside the new one, which is a second conflict.
        let second_choice = if writes.contains("DELETE") { "b resolve ours\n" } else { "" };
        for script in [ format!("a sync\nb sync => conflict\nb choose theirs\n{KEYLESS_HOLDERS}"),
            format!("b sync\na sync => conflict\na choose theirs\n{KEYLESS_HOLDERS} => Alice"),
            format!(
                "a sync\nb stop => foreign_key: grants 1, users\nb resolve ours\n{second_choice}b sync
                 {KEYLESS_HOLDERS} => Alice"
            ),
            format!(
                "a sync\nb sync => conflict\nb resolve UPDATE grants SET login = 'al'
                 b sync\n{KEYLESS_HOLDERS} => Albert"
            ),
        ] {
            let script = format!("b commit {KEYLESS_GRANT}\n{writes}\n{script}");
            run_scenario(KEYLESS_SCHEMA, KEYLESS_ROWS, &script);
        }
    }
}

#[test]
fn child_conflicts_with_the_replacement_of_a_row_without_a_primary_key() {
    let replace = "a commit REPLACE INTO users VALUES ('al', 'Ali')";
    let (delete, insert) = ("a commit DELETE FROM users", "INSERT INTO users VALUES ('al', 'Ali')");
    for writes in [
        format!("{delete}; {insert}"),
        format!("{replace}\n{delete}\na commit {insert}"),
        format!("{delete}\na commit {KEYLESS_ROWS}\n{replace}"),
        format!("{delete}\na revert HEAD\n{replace}"),
        format!(
            "a commit UPDATE users SET login = 'x'\na commit UPDATE users SET login = 'al'\n{replace}"
        ),
    ] {
        for (first, second) in [("a", "b"), ("b", "a")] {
            let script = format!(
                "b commit {KEYLESS_GRANT}\n{writes}\n{first} sync\n{}",
                format_reassignment(second)
            );
            run_scenario(KEYLESS_SCHEMA, KEYLESS_ROWS, &script);
        }
    }
}

#[test]
fn child_conflicts_with_a_replace_after_deletes_of_rows_that_it_did_not_refer_to() {
    let replace = |name| format!("REPLACE INTO users VALUES ('al', '{name}')");
    for (deletes, writes) in iproduct!(
        [
            "b commit DELETE FROM users",
            "b commit DELETE FROM users\nb commit INSERT INTO users VALUES ('al', 'Alma')
         b commit DELETE FROM users",
        ],
        [
            format!("b commit {}", replace("Ali")),
            format!(
                "b commit DELETE FROM users\nb commit {}\nb commit {}",
                replace("Albert"),
                replace("Ali")
            ),
        ]
    ) {
        let script = format!(
            "{deletes}
             a push {}
             b pull
             a push {KEYLESS_GRANT}
             {writes}
             {}",
            replace("Albert"),
            format_reassignment("b")
        );
        run_scenario(KEYLESS_SCHEMA, KEYLESS_ROWS, &script);
    }
}

#[test]
fn child_conflicts_with_a_bulk_delete_of_a_parent_without_a_primary_key() {
    let discard = format!("b sync => conflict\nb choose theirs\n{KEYLESS_HOLDERS}");
    for (name, resolution) in [("Alice", format_reassignment("b")), ("Albert", discard)] {
        let script = format!(
            "b commit {KEYLESS_GRANT}
             a commit DELETE FROM users
             a commit INSERT INTO users VALUES ('al', '{name}'); WITH RECURSIVE series(i) AS \
                 (SELECT 1 UNION ALL SELECT i + 1 FROM series WHERE i < 10100) \
                 INSERT INTO users SELECT 'u' || i, '' FROM series
             a push DELETE FROM users; INSERT INTO users VALUES ('al', 'Ali')
             {resolution}"
        );
        run_scenario(KEYLESS_SCHEMA, KEYLESS_ROWS, &script);
    }
}

/// Returns histories in which `b` has an unpushed child of Alice, and the remote has retracted her
/// insert or her delete and given her login to a row with `name`.
fn list_keyless_retractions(name: &str) -> [String; 4] {
    let insert = format!("INSERT INTO users VALUES ('al', '{name}')");
    let child = format!("a push {KEYLESS_ROWS}\nb pull\nb commit {KEYLESS_GRANT}");
    [
        format!("{child}\na revert HEAD\na push {insert}"),
        format!("a push INSERT INTO users VALUES ('al', 'Alma')\na push DELETE FROM users WHERE login = 'al'
                 {child}\na revert HEAD\na push {insert}"),
        format!("c commit {insert}\n{child}\nc pull ours\nc sync"),
        format!(
            "{child}\nc pull\nc commit UPDATE users SET login = 'alice' WHERE login = 'al'
             a commit DELETE FROM users WHERE login = 'al'\na push {insert}\nc pull ours\nc sync"
        ),
    ]
}

#[test]
fn child_conflicts_with_another_row_after_a_retraction_without_a_primary_key() {
    for (writes, replace, script) in iproduct!(
        list_keyless_retractions("Albert"),
        [
            "",
            "a pull\na push DELETE FROM users WHERE login = 'al'; INSERT INTO users VALUES ('al', 'Albert')\n"
        ],
        [
            format!("b choose theirs\n{KEYLESS_HOLDERS}"),
            format!(
                "b resolve UPDATE grants SET login = 'al'\nb sync\n{KEYLESS_HOLDERS} => Albert"
            ),
        ]
    ) {
        let script = format!("{writes}\n{replace}b sync => conflict\n{script}");
        run_scenario(KEYLESS_SCHEMA, "INSERT INTO users VALUES (NULL, 'Bob')", &script);
    }
}

#[test]
fn child_conflicts_with_a_replace_after_a_retraction_without_a_primary_key() {
    let replace = |name| format!("REPLACE INTO users VALUES ('al', '{name}')");
    let child = format!("b pull\nb commit {KEYLESS_GRANT}");
    let [reverted, _, replaced, _] = list_keyless_retractions("Alice");
    for writes in [
        reverted,
        replaced,
        // The child's author had the retraction.
        format!("a commit {}\na revert HEAD\na push {KEYLESS_ROWS}\n{child}", replace("Alma")),
        // The retracted writes belong to the same row.
        format!("a push {KEYLESS_ROWS}\na push {}\n{child}\na revert HEAD\na sync", replace("Al")),
        format!("a push {KEYLESS_ROWS}\n{child}\na revert HEAD\na revert HEAD\na sync"),
    ] {
        let script =
            format!("{writes}\na pull\na push {}\n{}", replace("Ali"), format_reassignment("b"));
        run_scenario(KEYLESS_SCHEMA, "INSERT INTO users VALUES (NULL, 'Bob')", &script);
    }
}
