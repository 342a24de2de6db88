//! A parent returns with its children, and no child gets another parent.

use crate::resolution_scope::format_choice;
use crate::scenario::{run_scenario, run_scenario_with_migrations};

const SCHEMA: &str = "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, slug TEXT UNIQUE,
      epic INTEGER REFERENCES issues ON DELETE SET NULL);
    CREATE TABLE links (source INTEGER REFERENCES issues ON DELETE CASCADE,
      target INTEGER REFERENCES issues ON DELETE CASCADE, PRIMARY KEY (source, target));
    CREATE TABLE comments (id INTEGER PRIMARY KEY, issue_id INTEGER REFERENCES issues ON DELETE CASCADE,
      reply_to INTEGER REFERENCES comments);
    CREATE TABLE aliases (name TEXT PRIMARY KEY, slug TEXT REFERENCES issues (slug))";
const ROWS: &str = "INSERT INTO issues (id, epic) VALUES (1, NULL), (2, 1);
    INSERT INTO links VALUES (1, 2);
    INSERT INTO comments VALUES (1, 1, NULL), (2, 1, 1), (3, 1, 3); UPDATE comments SET reply_to = 2 WHERE id = 1";
const DELETES: [&str; 2] = ["DELETE FROM issues WHERE id = 1", "DELETE FROM issues WHERE id = 2"];
const RESTORED_ROWS: &str = "remote SELECT id, epic FROM issues ORDER BY id => 1|NULL, 2|1
    remote SELECT * FROM links => 1|2
    remote SELECT id, reply_to FROM comments ORDER BY id => 1|2, 2|1, 3|3";

#[test]
fn rejected_deletes_of_several_commits_are_undone_with_their_actions() {
    for deletes in [DELETES, [DELETES[1], DELETES[0]]] {
        for side in ["ours", "theirs"] {
            let choice = format_choice(&deletes, "UPDATE issues SET title = 'kept'", side);
            run_scenario_with_migrations(SCHEMA, ROWS, &format!("{choice}\n{RESTORED_ROWS}"));
        }
    }
}

#[test]
fn child_returns_when_a_later_choice_restores_its_other_parent() {
    for [first, second] in [[1, 2], [2, 1]] {
        let script = format!(
            "a push {}
             a push {}
             b commit UPDATE issues SET title = 'kept'
             b sync => conflict
             b resolve ours issues {first}
             b resolve ours issues {second}
             b sync
             {RESTORED_ROWS}",
            DELETES[0], DELETES[1]
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn restored_row_restores_the_other_parent_of_its_children_only_if_that_was_deleted_later() {
    let select = "remote SELECT id, (SELECT count(*) FROM links) FROM issues ORDER BY id";
    let discarded = "comments 1, comments 2, comments 3, issues 1";
    let both = format!(
        "{discarded}, issues 2, issues 2 epic, links 1 2\n{select} => 1|1, 2|1\nb repeat {}",
        DELETES[1]
    );
    for (deletes, outcome) in [(DELETES, &*both), ([DELETES[1], DELETES[0]], discarded)] {
        for side in ["ours", "theirs"] {
            let choice =
                format_choice(&deletes, "UPDATE issues SET title = 'kept' WHERE id = 1", side);
            let script =
                format!("{} => {outcome}\n{select} => 1|0", choice.replace("choose", "compare"));
            run_scenario_with_migrations(SCHEMA, ROWS, &script);
        }
    }
}

const OWNED_ROWS: &str = "INSERT INTO users (id) VALUES ('nobody'), ('ada'), ('bob');
    INSERT INTO issues VALUES (1, 'ada'), (2, 'ada')";
const DELETE_OWNER: &str = "DELETE FROM users WHERE id = 'ada'";
const REASSIGN: &str = "UPDATE issues SET owner = 'bob' WHERE id = 1";

/// Runs the lines that `format_script` returns for each side, and checks the issues and the users.
fn check_owners(action: &str, format_script: impl Fn(&str) -> String, [issues, users]: [&str; 2]) {
    let schema = format!(
        "CREATE TABLE users (id TEXT PRIMARY KEY, name TEXT);
         CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT DEFAULT 'nobody' REFERENCES users ON DELETE {action})"
    );
    for side in ["ours", "theirs"] {
        let script = format!(
            "{}
             remote SELECT * FROM issues ORDER BY id => {issues}
             remote SELECT id FROM users ORDER BY id => {users}",
            format_script(side)
        );
        run_scenario_with_migrations(&schema, OWNED_ROWS, &script);
    }
}

/// Like [`format_choice`], if the choice leaves a child without its parent, which `ours` does not decide.
fn format_choice_with_orphan(loser: &[&str], winner: &str, side: &str) -> String {
    let stop = " => conflict\nb conflicts => foreign_key\nb resolve ours\nb sync";
    format_choice(loser, winner, side) + if side == "ours" { stop } else { "" }
}

#[test]
fn rejected_delete_undoes_only_the_defaults_that_it_wrote() {
    let (loser, winner) = (format!("{REASSIGN}; {DELETE_OWNER}"), "UPDATE users SET name = 'kept'");
    check_owners(
        "SET DEFAULT",
        |side| format_choice(&[&loser], winner, side),
        ["1|bob, 2|ada", "ada, bob, nobody"],
    );
}

#[test]
fn restored_child_that_has_moved_returns_with_the_parent_whose_delete_removed_it() {
    let format_script = |side: &str| {
        format!(
            "{}
             remote SELECT * FROM issues ORDER BY id => 1|bob, 2|ada
             b repeat {DELETE_OWNER}",
            format_choice(&[DELETE_OWNER], REASSIGN, side)
        )
    };
    check_owners("CASCADE", format_script, ["1|bob", "bob, nobody"]);
}

#[test]
fn rejected_reassignment_restores_the_former_parent() {
    let format_script = |side: &str| {
        format!(
            "{}
             remote SELECT * FROM issues ORDER BY id => 1|ada, 2|ada
             b repeat {DELETE_OWNER}",
            format_choice_with_orphan(
                &[REASSIGN, DELETE_OWNER],
                "DELETE FROM users WHERE id = 'bob'",
                side
            )
        )
    };
    check_owners("SET NULL", format_script, ["1|NULL, 2|NULL", "nobody"]);
}

/// An insert of each side, and a later write of one side that refers to its own row.
const COLLISIONS: [(&str, &str, &str); 3] = [
    ("(7, 'loser', NULL)", "(7, 'winner', NULL)", "INSERT INTO comments VALUES (7, 7, NULL)"),
    ("(7, 'loser', NULL)", "(7, 'winner', NULL)", "UPDATE comments SET issue_id = 7"),
    ("(8, 'loser', 'x')", "(7, 'winner', 'x')", "INSERT INTO aliases VALUES ('loser', 'x')"),
];
const INSERT: &str = "INSERT INTO issues (id, title, slug) VALUES";
const COUNT_CHILDREN: &str = "remote SELECT (SELECT count(*) FROM comments WHERE issue_id = 7), \
    (SELECT count(*) FROM aliases), (SELECT count(*) FROM comments WHERE id < 7)";

#[test]
fn theirs_retracts_the_references_to_our_retracted_row() {
    for (losing, winning, reference) in COLLISIONS {
        let loser = [&format!("{INSERT} {losing}"), reference];
        let choice = format_choice(&loser, &format!("{INSERT} {winning}"), "theirs");
        run_scenario_with_migrations(SCHEMA, ROWS, &format!("{choice}\n{COUNT_CHILDREN} => 0|0|3"));
    }
}

#[test]
fn ours_discards_the_references_to_their_discarded_row() {
    let listings = [
        "comments 7, issues 7",
        "comments 1 issue_id, comments 2 issue_id, comments 3 issue_id, issues 7",
        "aliases loser, issues 8",
    ];
    for ((losing, winning, reference), discarded) in COLLISIONS.into_iter().zip(listings) {
        let choice = format_choice(
            &[&format!("{INSERT} {losing}"), reference],
            &format!("{INSERT} {winning}"),
            "ours",
        );
        let script = format!(
            "{} => {discarded}
             remote SELECT title FROM issues WHERE id > 2 => winner
             {COUNT_CHILDREN} => 0|0|3",
            choice.replace("choose", "compare")
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn children_of_both_sides_stay_with_a_row_that_sql_has_written() {
    let script = format!(
        "a push {INSERT} (7, 'a', NULL); INSERT INTO comments VALUES (7, 7, NULL)
         b commit {INSERT} (7, 'b', NULL); INSERT INTO comments VALUES (8, 7, NULL)
         b sync => conflict
         b attempt UPDATE issues SET title = 'both' WHERE id = 7
         b conflicts => foreign_key
         b resolve UPDATE comments SET issue_id = 7 WHERE id = 8
         b sync
         {COUNT_CHILDREN} => 2|0|3"
    );
    run_scenario(SCHEMA, ROWS, &script);
}

#[test]
fn equal_children_of_conflicting_inserts_stay() {
    let format_insert =
        |title| format!("{INSERT} (7, '{title}', NULL); INSERT INTO comments VALUES (7, 7, NULL)");
    for side in ["ours", "theirs"] {
        let choice = format_choice(&[&format_insert("loser")], &format_insert("winner"), side);
        run_scenario(SCHEMA, ROWS, &format!("{choice}\n{COUNT_CHILDREN} => 1|0|3"));
    }
}

#[test]
fn restored_insert_returns_without_the_children_that_were_retracted_with_it() {
    let script = format!(
        "a branch topic
         a push {INSERT} (7, 'winner', 'x'); INSERT INTO comments VALUES (7, 7, NULL)
         a push INSERT INTO comments VALUES (8, 1, 7)
         a branch winner
         a switch topic
         a commit {INSERT} (8, 'loser', 'x')
         a switch winner
         a merge topic ours
         a switch main
         a merge topic theirs
         a merge winner theirs
         a sync
         remote SELECT title, (SELECT count(*) FROM comments WHERE id > 3) FROM issues WHERE id > 2 => winner|0
         a repeat INSERT INTO comments VALUES (7, 7, NULL), (8, 1, 7)
         remote SELECT id FROM comments WHERE id > 3 ORDER BY id => 7, 8"
    );
    run_scenario(SCHEMA, ROWS, &script);
}

#[test]
fn ours_discards_the_references_to_our_deleted_row_and_sql_can_set_them_to_null() {
    let select = "remote SELECT id, epic FROM issues ORDER BY id";
    for resolution in [
        format!("b compare ours => issues 3, issues 4 epic\n{select} => 2|NULL, 4|2"),
        format!(
            "b sync => conflict
             b resolve UPDATE issues SET epic = iif(id = 4, 2, NULL) WHERE id > 2
             b sync
             {select} => 2|NULL, 3|NULL, 4|2"
        ),
    ] {
        let script = format!(
            "a push INSERT INTO issues (id, title, epic) VALUES (3, 'new', 1), (4, 'new', 2)
             a push UPDATE issues SET epic = 1 WHERE id = 4
             b commit DELETE FROM issues WHERE id = 1
             {resolution}"
        );
        run_scenario_with_migrations(SCHEMA, ROWS, &script);
    }
}

#[test]
fn restored_child_restores_a_second_parent_whose_delete_sets_null() {
    let schema = "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
        CREATE TABLE agents (name TEXT PRIMARY KEY);
        CREATE TABLE comments (issue_id INTEGER PRIMARY KEY REFERENCES issues ON DELETE CASCADE,
          body TEXT, author TEXT REFERENCES agents ON DELETE SET NULL)";
    let rows = "INSERT INTO issues VALUES (1, NULL); INSERT INTO agents VALUES ('ada');
        INSERT INTO comments VALUES (1, NULL, 'ada')";
    let select = "remote SELECT issue_id, author, (SELECT count(*) FROM agents) FROM comments";
    for winner in ["UPDATE issues SET title = 'kept'", "UPDATE comments SET body = 'kept'"] {
        for side in ["ours", "theirs"] {
            let script = format!(
                "{}\n{select} => 1|ada|1\nb repeat DELETE FROM agents\n{select} => 1|NULL|0",
                format_choice_with_orphan(
                    &["DELETE FROM issues", "DELETE FROM agents"],
                    winner,
                    side
                )
            );
            run_scenario_with_migrations(schema, rows, &script);
        }
    }
}

#[test]
fn child_that_moved_to_its_deleted_parent_in_the_same_commit_returns_with_it() {
    let loser = "UPDATE comments SET issue_id = 2; DELETE FROM comments WHERE id = 3; \
        DELETE FROM issues WHERE id = 2";
    for side in ["ours", "theirs"] {
        let choice = format_choice(&[loser], "UPDATE issues SET title = 'kept' WHERE id = 2", side);
        let script = format!("{choice}\nremote SELECT id, issue_id FROM comments => 1|1, 2|1");
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn directly_deleted_child_outlives_a_rejected_update_beside_many_replacements() {
    let schema = "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
        CREATE TABLE comments (issue_id INTEGER PRIMARY KEY REFERENCES issues ON DELETE CASCADE)";
    for (row_count, children) in [(5000, "(1)"), (10_005, "(1)"), (10_005, "(1), (2)")] {
        let rows = format!(
            "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < {row_count})
             INSERT INTO issues SELECT i, 'old' FROM s; INSERT INTO comments VALUES {children}"
        );
        let script = "
            a push UPDATE issues SET title = 'a' WHERE id = 1
            b edit DELETE FROM comments WHERE issue_id = 1; UPDATE issues SET title = 'b' WHERE id = 1
            b commit REPLACE INTO issues SELECT id, 'replaced' FROM issues WHERE id > 1
            b pull theirs
            b SELECT title, (SELECT count(*) FROM comments) FROM issues WHERE id = 1 => a|0";
        run_scenario(schema, &rows, script);
    }
}

#[test]
fn cascade_conflicts_with_the_undoing_of_the_move_that_it_followed() {
    let setup = [
        "a push UPDATE comments SET issue_id = 2",
        "b commit DELETE FROM issues WHERE id = 2",
        "b pull ours",
        "b sync",
        "a commit DELETE FROM issues WHERE id = 2",
        "a sync => conflict",
    ];
    for (side, expected) in [("theirs", "3"), ("ours", "0")] {
        for index in 1..=setup.len() {
            // If the two deletes have different versions, the restored move conflicts with the older one.
            let stop = match (side, index) {
                ("ours", 2..=4) => {
                    " => conflict\na conflicts => foreign_key\na resolve ours\na sync"
                }
                _ => "",
            };
            let script = format!(
                "{}
                 a choose {side}{stop}
                 remote SELECT count(*) FROM comments => {expected}",
                [&setup[..index], &["all migrate"], &setup[index..]].concat().join("\n")
            );
            run_scenario(SCHEMA, ROWS, &script);
        }
    }
}

#[test]
fn children_of_equal_inserts_outlive_a_conflict_between_later_updates() {
    for (side, title) in [("ours", "b"), ("theirs", "a")] {
        let script = format!(
            "a commit {INSERT} (7, 'same', NULL); INSERT INTO comments VALUES (7, 7, NULL)
             b commit {INSERT} (7, 'same', NULL); INSERT INTO comments VALUES (8, 7, NULL)
             a push UPDATE issues SET title = 'a' WHERE id = 7
             b commit UPDATE issues SET title = 'b' WHERE id = 7
             b choose {side}
             remote SELECT title FROM issues WHERE id = 7 => {title}
             {COUNT_CHILDREN} => 2|0|3"
        );
        run_scenario_with_migrations(SCHEMA, ROWS, &script);
    }
}

#[test]
fn child_of_a_reinserted_row_stays_deleted_when_another_delete_loses() {
    let rows = "INSERT INTO issues (id) VALUES (1), (2); INSERT INTO comments (id, issue_id) VALUES (1, 1), (2, 2)";
    for loser in [
        "DELETE FROM issues; INSERT INTO issues (id) VALUES (1)",
        "REPLACE INTO issues (id) VALUES (1); DELETE FROM issues WHERE id = 2",
    ] {
        for side in ["ours", "theirs"] {
            let choice =
                format_choice(&[loser], "UPDATE issues SET title = 'kept' WHERE id = 2", side);
            let script = format!("{choice}\nremote SELECT id FROM comments => 2");
            run_scenario_with_migrations(SCHEMA, rows, &script);
        }
    }
}
