//! Resolutions of writes to a row that a retired version moved to another table or among its siblings.

use crate::scenario::run_scenario;

const SCHEMA: &str = "CREATE TABLE issues
    (id TEXT PRIMARY KEY, state TEXT, body TEXT, total INTEGER NOT NULL MERGE SUM)";
const ROW: &str = "INSERT INTO issues VALUES ('1', 'open', 'old', 1)";
const NOTES: &str =
    "CREATE TABLE notes (id TEXT PRIMARY KEY, content TEXT, total INTEGER NOT NULL MERGE SUM)";
const MOVE_CLOSED: &str = "SELECT id, body, total FROM issues WHERE state = 'closed'; \
    DELETE FROM issues WHERE state = 'closed'";

/// The migration fills `notes` with `select`. Clone `a` then runs `sql`, while a late commit closes
/// the issue. `script` starts with their conflict, after the retirement and an increment by 100.
fn run_after_move(select: &str, sql: &str, script: &str) {
    let script = format!("a pull => conflict\na conflicts => moved\n{}", script.trim());
    run_after_retirement(select, sql, &script);
}

/// Like [`run_after_move`], but `script` starts before clone `a` pulls.
fn run_after_retirement(select: &str, sql: &str, script: &str) {
    let script = format!(
        "b commit UPDATE issues SET state = 'closed'
         a publish {NOTES}; INSERT INTO notes {select}
         a commit {sql}
         b migrate
         b sync
         b push UPDATE notes SET total = total + 100
         c migrate
         c sync
         a retire 1
         {script}"
    );
    run_scenario(SCHEMA, ROW, &script);
}

#[test]
fn write_is_repeated_on_a_row_that_moved_into_another_table() {
    let update = "UPDATE issues SET body = 'ours', total = total + 2";
    let increment = "c push UPDATE notes SET total = total + 10";
    for (sql, third_write, expected) in [
        (update, increment, "ours|113"),
        (update, "c push DELETE FROM notes => conflict", "ours|103"),
        ("DELETE FROM issues", &format!("{increment} => conflict"), ""),
    ] {
        let repeated = sql.replace("issues", "notes").replace("body", "content");
        let script = format!(
            "a stop => moved: issues 1, notes 1
             a pull ours => conflict
             a pull theirs
             a push {repeated}
             {third_write}
             remote SELECT count(*) FROM issues => 0
             remote SELECT content, total FROM notes => {expected}"
        );
        run_after_move(MOVE_CLOSED, sql, script.trim_end_matches(" => "));
    }
}

#[test]
fn write_is_repeated_on_its_moved_row_and_leaves_the_sibling_unchanged() {
    let select =
        "SELECT state, body, total FROM issues UNION ALL SELECT id, body, total FROM issues";
    for (sql, expected) in [
        ("UPDATE notes SET content = 'ours', total = total + 2", "1|old|101, closed|ours|103"),
        ("DELETE FROM notes", "1|old|101"),
    ] {
        let script = format!(
            "a stop => moved: notes open, issues 1, notes 1, notes closed
             a pull ours => conflict
             a pull theirs
             a push {sql} WHERE id = 'closed'
             remote SELECT * FROM notes => {expected}"
        );
        run_after_move(select, &format!("{sql} WHERE id = 'open'"), &script);
    }
}

#[test]
fn write_cannot_win_if_its_new_row_or_column_is_unknown() {
    let both_moved = "SELECT state, body, total FROM issues UNION ALL SELECT state || '2', body, total FROM issues";
    let removed = "SELECT state, body, total FROM issues WHERE state = 'open' UNION ALL";
    let sibling_kept = format!("{removed} SELECT id, body, total FROM issues");
    let sibling_moved = format!("{removed} SELECT state || '2', body, total FROM issues");
    let delete = "DELETE FROM notes WHERE id = 'open'";
    for (select, sql, expected) in [
        (MOVE_CLOSED, "UPDATE issues SET state = 'ours'", "1|old|101"),
        (both_moved, delete, "closed|old|101, closed2|old|101"),
        (&sibling_kept, "UPDATE notes SET content = 'ours' WHERE id = 'open'", "1|old|101"),
        (&sibling_moved, delete, "closed2|old|101"),
    ] {
        let script = format!(
            "a pull ours => conflict
             a pull theirs
             a sync
             remote SELECT * FROM notes => {expected}"
        );
        run_after_move(select, sql, &script);
    }
    // Both sides have removed the row, and its sibling is unchanged.
    let script = "a stop => moved: notes open, issues 1, notes 1
        a choose theirs
        remote SELECT * FROM notes => 1|old|101";
    run_after_retirement(&sibling_kept, delete, script);
}

#[test]
fn write_that_two_branches_have_is_discarded_and_repeated_once() {
    for attempt in ["a pull ours => conflict", "a stop => moved: issues 1, notes 1"] {
        let script = format!(
            "a branch topic
             a switch topic
             a commit UPDATE issues SET body = 'topic', total = total + 10
             a switch main
             {attempt}
             a pull theirs
             a merge topic theirs => conflict
             a merge topic ours
             a SELECT content, total FROM notes => old|101
             a push UPDATE notes SET content = 'topic', total = total + 12
             remote SELECT content, total FROM notes => topic|113"
        );
        run_after_move(MOVE_CLOSED, "UPDATE issues SET total = total + 2", &script);
    }
}

#[test]
fn second_update_that_is_repeated_after_a_retired_delete_keeps_the_first() {
    let script = "
        a publish CREATE TABLE unrelated (id TEXT PRIMARY KEY)
        a sync
        b migrate
        c commit DELETE FROM issues
        c migrate
        c sync
        a retire 1
        a commit UPDATE issues SET total = total + 20, state = 'a'
        b commit UPDATE issues SET total = total + 300, body = 'b'
        a stop => existence: issues 1
        a pull ours => conflict
        a resolve INSERT INTO issues VALUES ('1', 'a', 'old', 21)
        a sync
        b stop => existence: issues 1
        b resolve UPDATE issues SET total = total + 300, body = 'b'
        b sync
        remote SELECT state, body, total FROM issues => a|b|321";
    run_scenario(SCHEMA, ROW, script);
}

const COUNTER_SCHEMA: &str = "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, owner TEXT,
      views INTEGER NOT NULL DEFAULT 0 MERGE SUM);
    CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues)";
const COUNTER_ROWS: &str = "INSERT INTO issues VALUES (1, 'first', NULL, 0)";

#[test]
fn choice_for_a_child_of_a_moved_parent_keeps_older_updates_of_other_columns() {
    let script = "a push UPDATE issues SET title = 'second'
        a branch retitle
        b sync
        b commit UPDATE issues SET views = views + 1
        a publish ALTER TABLE issues REKEY id FROM (title)
        b migrate
        b commit UPDATE issues SET owner = 'Bob'
        a revert retitle
        a push INSERT INTO comments SELECT 1, id FROM issues
        b sync => conflict
        b resolve ours issues
        b conflicts => foreign_key
        b resolve theirs => conflict
        b resolve UPDATE comments SET issue = (SELECT id FROM issues)
        b sync
        remote SELECT title, owner, views FROM issues JOIN comments ON issue = issues.id => second|Bob|1";
    run_scenario(COUNTER_SCHEMA, COUNTER_ROWS, script);
}

#[test]
fn undone_move_does_not_restore_a_reverted_update_from_before_the_rekey() {
    let script = "c commit UPDATE issues SET title = 'second'
        a publish CREATE TABLE unrelated (id INTEGER PRIMARY KEY)
        a commit UPDATE issues SET views = views + 1
        a branch increment
        b migrate
        b publish ALTER TABLE issues REKEY id FROM (title)
        b commit UPDATE issues SET owner = 'Bob'
        c migrate
        c sync
        a migrate
        a sync
        a revert increment
        a sync
        b choose ours
        remote SELECT title, owner, views FROM issues => first|Bob|0";
    run_scenario(COUNTER_SCHEMA, COUNTER_ROWS, script);
}
