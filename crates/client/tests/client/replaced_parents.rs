//! No child passes to a different row that has taken the key or the UNIQUE value of its parent.

use itertools::iproduct;

use crate::scenario::{run_scenario, run_scenario_with_migrations};

const SCHEMA: &str = "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, slug TEXT UNIQUE);
    CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues,
      slug TEXT REFERENCES issues (slug));
    CREATE TABLE events (id INTEGER PRIMARY KEY)";
const ROWS: &str = "INSERT INTO issues VALUES (1, 'first', 'f'), (2, 'second', 's')";
const PARENTS: &str =
    "remote SELECT title FROM comments c JOIN issues i ON c.issue = i.id OR c.slug = i.slug";
const WINNER: &str = "INSERT INTO issues VALUES (7, 'winner', 'x')";
/// An insert that conflicts with `WINNER`, and its child.
const LOSERS: [(&str, &str); 2] = [
    ("INSERT INTO issues VALUES (7, 'loser', NULL)", "INSERT INTO comments VALUES (1, 7, NULL)"),
    ("INSERT INTO issues VALUES (8, 'loser', 'x')", "INSERT INTO comments VALUES (1, NULL, 'x')"),
];

#[test]
fn theirs_retracts_a_child_that_follows_a_migration_which_drops_other_rows() {
    let migrations =
        ["DELETE FROM events WHERE id > 1", "DROP TABLE events", "DELETE FROM issues WHERE id = 2"];
    for ((loser, child), migration) in iproduct!(LOSERS, migrations) {
        let script = format!(
            "a push {WINNER}
             b commit {loser}
             a publish {migration}
             b migrate
             b commit {child}
             b choose theirs
             {PARENTS}"
        );
        run_scenario(SCHEMA, ROWS, &script);
        run_scenario(SCHEMA, ROWS, &script.replace("b migrate", "all migrate"));
    }
}

#[test]
fn theirs_retracts_an_uncommitted_child() {
    for (loser, child) in LOSERS {
        let script = format!(
            "a push {WINNER}
             b commit {loser}
             b edit {child}; INSERT INTO comments VALUES (2, 1, NULL)
             b pull theirs
             b commit
             b sync
             {PARENTS} => first"
        );
        run_scenario_with_migrations(SCHEMA, ROWS, &script);
    }
}

#[test]
fn child_on_another_branch_conflicts_with_the_retraction_of_its_parent() {
    for ((loser, child), (side, parent)) in
        iproduct!(LOSERS, [("ours", ""), ("theirs", " => loser")])
    {
        let script = format!(
            "a push {WINNER}
             b commit {loser}
             b branch topic
             b switch topic
             b commit {child}
             b switch main
             b choose theirs
             b merge topic => conflict
             b conflicts => foreign_key
             b merge topic {side}
             b sync
             {PARENTS}{parent}"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn child_of_a_third_clone_conflicts_with_the_replacement_of_its_parent() {
    let orders = [("b", "c", ""), ("c", "b", " => loser")];
    for ((loser, child), (first, second, parent)) in iproduct!(LOSERS, orders) {
        let script = format!(
            "a push {loser}
             c sync
             c commit {child}
             b commit {WINNER}
             b pull ours
             {first} sync
             {second} sync => conflict
             {second} choose theirs
             {PARENTS}{parent}"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

/// Statements that give a child another parent must assign its reference.
#[test]
fn sql_gives_a_child_to_the_row_that_it_has_made_of_both_inserts() {
    let resolutions = [
        (
            "edit",
            "b attempt UPDATE issues SET title = 'both', slug = 'x' WHERE id = 7
             b conflicts => foreign_key
             b resolve UPDATE comments SET issue = 7",
            "both",
        ),
        (
            "commit",
            "b resolve DELETE FROM issues WHERE id = 8 => refused
             b resolve DELETE FROM issues WHERE id = 8; UPDATE comments SET slug = 'x'",
            "winner",
        ),
    ];
    for ((loser, child), (command, resolution, parent)) in LOSERS.into_iter().zip(resolutions) {
        let script = format!(
            "a push {WINNER}
             b commit {loser}
             b {command} {child}
             b sync => conflict
             {resolution}
             b push INSERT INTO events VALUES (1)
             {PARENTS} => {parent}"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn child_conflicts_with_the_reuse_of_its_unique_value() {
    let child = "INSERT INTO comments VALUES (1, NULL, 'f')";
    for reuse in [
        "UPDATE issues SET slug = 'g' WHERE id = 1; UPDATE issues SET slug = 'f' WHERE id = 2",
        "DELETE FROM issues WHERE id = 1; INSERT INTO issues VALUES (3, 'third', 'f')",
    ] {
        for (pushed, committed, side, parent) in [
            (reuse, child, "theirs", ""),
            (reuse, child, "ours => conflict\nb conflicts => unique\nb resolve ours", " => first"),
            (child, reuse, "theirs", " => first"),
            (child, reuse, "ours", ""),
        ] {
            let script = format!(
                "a push {pushed}
                 b commit {committed}
                 b sync => conflict
                 b pull {side}
                 b sync
                 {PARENTS}{parent}"
            );
            run_scenario(SCHEMA, ROWS, &script);
        }
    }
}

#[test]
fn second_choice_of_a_branch_merge_returns_the_unique_value_to_its_row() {
    let script = format!(
        "a push UPDATE issues SET slug = 'g' WHERE id = 1; UPDATE issues SET slug = 'f' WHERE id = 2
         b commit INSERT INTO comments VALUES (1, NULL, 'f')
         b merge origin/main ours => conflict
         b resolve ours
         b sync
         {PARENTS} => first"
    );
    run_scenario(SCHEMA, ROWS, &script);
}

#[test]
fn null_reference_merges_with_a_concurrent_null_value() {
    for (first, second) in [("a", "b"), ("b", "a")] {
        let script = format!(
            "a commit INSERT INTO issues VALUES (3, 'third', NULL)
             b commit INSERT INTO comments VALUES (1, 1, NULL)
             {first} sync
             {second} sync
             {PARENTS} => first"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn child_merges_if_its_parent_has_its_unique_value_again() {
    for ([earlier, later], (first, second)) in iproduct!(
        [
            [
                "UPDATE issues SET slug = 'g' WHERE id = 1",
                "UPDATE issues SET slug = 'f' WHERE id = 1"
            ],
            ["UPDATE issues SET id = 3 WHERE id = 1", "UPDATE issues SET slug = 't' WHERE id = 2"],
        ],
        [("a", "b"), ("b", "a")]
    ) {
        let script = format!(
            "a commit {earlier}
             a commit {later}
             b commit INSERT INTO comments VALUES (1, NULL, 'f')
             {first} sync
             {second} sync
             {PARENTS} => first"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn child_conflicts_with_an_equal_reinsert_in_a_later_commit() {
    for (first, second) in [("a", "b"), ("b", "a")] {
        let script = format!(
            "a commit DELETE FROM issues WHERE id = 1
             a commit INSERT INTO issues VALUES (1, 'first', 'f')
             b commit INSERT INTO comments VALUES (1, NULL, 'f')
             {first} sync
             {second} stop => foreign_key: comments 1, issues 1
             {second} resolve UPDATE comments SET slug = 'f'
             {second} sync
             {PARENTS} => first"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn child_merges_if_two_clones_gave_its_parent_the_same_unique_value() {
    let writes = [
        "INSERT INTO issues VALUES (3, 'first', 'x')",
        "UPDATE issues SET slug = 'x' WHERE id = 1",
    ];
    for (write, (first, second)) in iproduct!(writes, [("a", "b"), ("b", "a")]) {
        let script = format!(
            "a commit {write}
             b push {write}
             b commit INSERT INTO comments VALUES (1, NULL, 'x')
             {first} sync
             {second} sync
             {PARENTS} => first"
        );
        run_scenario_with_migrations(SCHEMA, ROWS, &script);
    }
}

#[test]
fn child_keeps_its_unique_value_while_its_parent_takes_the_key_of_another_row() {
    for (first, second) in [("a", "b"), ("b", "a")] {
        let script = format!(
            "a commit UPDATE issues SET id = id + 1
             b commit INSERT INTO comments VALUES (1, NULL, 'f')
             {first} sync
             {second} sync
             {PARENTS} => first"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn child_merges_with_ordinary_writes_to_its_parent() {
    let writes = [
        "UPDATE issues SET title = 'first' || ''",
        "INSERT OR REPLACE INTO issues VALUES (1, 'first', 'f'), (3, 'third', 't')",
        "UPDATE issues SET slug = NULL WHERE id = 2; INSERT INTO issues VALUES (3, 'third', NULL)",
        "WITH RECURSIVE s(i) AS (SELECT 3 UNION ALL SELECT i + 1 FROM s WHERE i < 10100) \
         INSERT INTO issues SELECT i, 'bulk', 's' || i FROM s",
    ];
    for (write, (first, second)) in iproduct!(writes, [("a", "b"), ("b", "a")]) {
        let script = format!(
            "a commit {write}; INSERT INTO events VALUES (1)
             b commit INSERT INTO comments VALUES (1, 1, 'f')
             {first} sync
             {second} sync
             {PARENTS} => first"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn late_parent_that_a_migration_makes_equal_to_a_newer_one_keeps_its_child() {
    let schema = "CREATE TABLE users (id TEXT PRIMARY KEY, login TEXT UNIQUE);
        CREATE TABLE posts (id INTEGER PRIMARY KEY, author TEXT REFERENCES users (login) ON UPDATE CASCADE)";
    for (login, migration, newer) in [
        ("Cy", "UPDATE users SET login = lower(login)", "VALUES ('cy', 'cy')"),
        ("cy", "ALTER TABLE users REKEY id FROM (login)", "(login) VALUES ('cy')"),
    ] {
        for (first, second) in [("a", "b"), ("b", "a")] {
            let script = format!(
                "b commit INSERT INTO users VALUES ('cy', '{login}'); INSERT INTO posts VALUES (1, '{login}')
                 a publish {migration}
                 a commit INSERT INTO users {newer}
                 b migrate
                 {first} sync
                 {second} sync
                 remote SELECT author FROM posts => cy"
            );
            run_scenario(schema, "INSERT INTO users VALUES ('ada', 'ada')", &script);
        }
    }
}

#[test]
fn child_conflicts_with_the_replacement_of_a_parent_that_has_no_primary_key() {
    let schema = "CREATE TABLE labels (name TEXT UNIQUE);
        CREATE TABLE issues (id INTEGER PRIMARY KEY, label TEXT REFERENCES labels (name))";
    let script = "a push DELETE FROM labels; INSERT INTO labels VALUES ('bug')
         b commit INSERT INTO issues VALUES (1, 'bug')
         b stop => foreign_key: issues 1, labels
         b resolve UPDATE issues SET label = 'bug'
         b sync
         remote SELECT label FROM issues => bug";
    run_scenario(schema, "INSERT INTO labels VALUES ('bug')", script);
}

#[test]
fn key_update_does_not_hide_the_reuse_of_a_unique_value() {
    let script = "a commit UPDATE issues SET slug = 'g' WHERE id = 1; UPDATE issues SET slug = 'f' WHERE id = 2
         a push UPDATE issues SET id = 3 WHERE id = 2
         b commit INSERT INTO comments VALUES (1, NULL, 'f')
         b sync => conflict";
    run_scenario(SCHEMA, ROWS, script);
}

const DELETE: &str = "DELETE FROM issues WHERE id = 1";
const REINSERT: &str = "INSERT INTO issues VALUES (1, 'other', 'f')";
const CHILDREN: [&str; 2] =
    ["INSERT INTO comments VALUES (1, 1, NULL)", "INSERT INTO comments VALUES (1, NULL, 'f')"];

#[test]
fn child_conflicts_with_a_different_row_under_the_key_of_its_deleted_parent() {
    let cases = [
        ("a", "b", "theirs", ""),
        ("a", "b", "ours", " => first"),
        ("b", "a", "theirs", " => first"),
        ("b", "a", "ours", ""),
    ];
    for (child, (first, second, side, parent)) in iproduct!(CHILDREN, cases) {
        let script = format!(
            "a commit {DELETE}
             a commit {REINSERT}
             b commit {child}
             {first} sync
             {second} sync => conflict
             {second} choose {side}
             {PARENTS}{parent}"
        );
        run_scenario(SCHEMA, ROWS, &script);
        run_scenario(SCHEMA, ROWS, &script.replace(DELETE, &format!("{DELETE}\nall migrate")));
    }
}

#[test]
fn revert_does_not_give_a_child_to_a_different_row_under_the_key_of_its_parent() {
    for child in CHILDREN {
        let script = format!(
            "a push {child}
             a push DELETE FROM comments
             a push {DELETE}
             a push {REINSERT}
             a revert HEAD~2 => conflict"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn child_of_a_reinserted_parent_stays_if_its_side_wins_against_an_equal_reinsert() {
    for (child, (first, second, side)) in
        iproduct!(CHILDREN, [("a", "b", "ours"), ("b", "a", "theirs")])
    {
        let script = format!(
            "a commit {DELETE}
             a commit {REINSERT}
             b commit {DELETE}
             b commit {REINSERT}
             b commit {child}
             {first} sync
             {second} stop => existence: issues 1
             {second} choose {side}
             {PARENTS} => other"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn choice_in_a_cell_conflict_does_not_hide_the_reuse_of_a_unique_value() {
    let schema = SCHEMA.replace("(slug))", "(slug) ON UPDATE CASCADE)");
    let rename = |id, slug| format!("UPDATE issues SET slug = '{slug}' WHERE id = {id}");
    for (pushed, slug) in [
        (rename(2, "t"), "f"),
        (format!("{}; {}", rename(1, "h"), rename(2, "f")), "f"),
        (rename(1, "h"), "h"),
    ] {
        let script = format!(
            "a push INSERT INTO comments VALUES (1, NULL, 'f')
             a push {pushed}
             b commit {}; {}
             b sync => conflict
             b resolve ours
             b sync => conflict
             b choose theirs
             {PARENTS} => first",
            rename(1, "g"),
            rename(2, slug)
        );
        run_scenario(&schema, ROWS, &script);
    }
}

#[test]
fn child_of_a_row_whose_delete_was_reverted_does_not_pass_to_a_winning_insert() {
    for child in CHILDREN {
        let script = format!(
            "a push {DELETE}
             b sync
             a revert HEAD
             a push {child}
             b commit {REINSERT}
             b stop => existence: issues 1"
        );
        run_scenario(SCHEMA, ROWS, &format!("{script}\nb choose theirs\n{PARENTS} => first"));
        let script = format!(
            "{script}\nb compare ours => comments 1\nremote SELECT count(*) FROM comments => 0"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn child_conflicts_with_a_reinsert_in_a_bulk_write() {
    let script = format!(
        "a commit {DELETE}
         a edit WITH RECURSIVE s(i) AS (SELECT 3 UNION ALL SELECT i + 1 FROM s WHERE i < 10100) \
           INSERT INTO issues SELECT i, 'bulk', NULL FROM s
         a push {REINSERT}; UPDATE issues SET title = 'edited' WHERE id = 1
         b commit {}
         b sync => conflict",
        CHILDREN[0]
    );
    run_scenario(SCHEMA, ROWS, &script);
}

#[test]
fn insert_of_a_key_loses_with_its_child_although_one_row_has_moved() {
    let (insert, child) = LOSERS[0];
    let moved =
        "INSERT INTO issues VALUES (8, 'winner', 'x'); INSERT INTO comments VALUES (2, 8, NULL)";
    for (first, second, discarded, standing, repetition) in [
        ("a", "b", "comments 1, issues 7", "winner", &*format!("{insert}; {child}")),
        // The choice also discards the row 8, which is no part of the conflict.
        ("b", "a", "unattended stop; comments 2, issues 7, issues 8", "loser", moved),
    ] {
        let script = format!(
            "a commit {insert}; {child}
             b commit {WINNER}
             b commit UPDATE issues SET id = 8 WHERE id = 7; INSERT INTO comments VALUES (2, 8, NULL)
             {first} sync
             {second} compare ours => {discarded}
             {PARENTS} => {standing}
             {second} repeat {repetition}
             {PARENTS} ORDER BY c.id => loser, winner"
        );
        run_scenario_with_migrations(SCHEMA, ROWS, &script);
    }
}

#[test]
fn child_keeps_its_unique_value_when_the_key_update_of_its_parent_loses() {
    for (first, second, side) in [("a", "b", "ours"), ("b", "a", "theirs")] {
        let script = format!(
            "a commit UPDATE issues SET id = 3 WHERE id = 1
             a commit INSERT INTO comments VALUES (1, NULL, 'f')
             b commit UPDATE issues SET title = 'edited' WHERE id = 1
             {first} sync
             {second} choose {side}
             {PARENTS} => edited"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn opposite_choice_does_not_write_a_deleted_child_again() {
    let script = format!(
        "a push INSERT INTO comments VALUES (1, NULL, 'f', NULL)
         b sync
         c sync
         b commit DELETE FROM issues WHERE id = 2
         b commit UPDATE issues SET slug = 's'
         c push {DELETE}
         c commit INSERT INTO comments VALUES (2, NULL, 's', NULL)
         a commit UPDATE comments SET body = 'edited'
         a pull ours
         a sync
         b sync
         c pull ours => conflict
         c resolve theirs => conflict
         c pull theirs
         c sync
         {PARENTS} => first"
    );
    let schema =
        SCHEMA.replace("(slug))", "(slug) ON UPDATE CASCADE ON DELETE CASCADE, body TEXT)");
    run_scenario(&schema, ROWS, &script);
}

#[test]
fn sql_gives_a_child_to_the_reinserted_row_by_assigning_its_reference() {
    for child in CHILDREN {
        let script = format!(
            "a commit {DELETE}
             a push {REINSERT}
             b commit {child}
             b sync => conflict
             b resolve UPDATE comments SET issue = issue, slug = slug
             b sync
             {PARENTS} => other"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn child_conflicts_with_the_key_update_of_a_parent_that_both_sides_inserted() {
    for command in ["commit", "push"] {
        let script = format!(
            "a {command} {WINNER}
             b push {WINNER}; INSERT INTO comments VALUES (1, 7, NULL)
             a commit UPDATE issues SET id = 8 WHERE id = 7
             a compare ours => comments 1, issues 7
             a SELECT count(*) FROM comments => 0
             a repeat INSERT INTO comments VALUES (1, 8, NULL)
             {PARENTS} => winner"
        );
        run_scenario(&SCHEMA.replace("issues,", "issues ON UPDATE CASCADE,"), ROWS, &script);
    }
}

#[test]
fn child_of_a_reinserted_row_does_not_pass_to_the_row_that_a_choice_restores() {
    let script = format!(
        "a commit {DELETE}
         a push {REINSERT}
         a commit {}
         b commit UPDATE issues SET title = 'edited' WHERE id = 1
         b choose ours
         a sync => conflict
         a choose theirs
         {PARENTS}",
        CHILDREN[0]
    );
    run_scenario(SCHEMA, ROWS, &script);
}
