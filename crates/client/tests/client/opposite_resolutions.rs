//! When a resolution meets another one, or a write of the side that lost it, the chosen side's rows result.

use anabranch_client::{ConflictPolicy, ErrorCode, Result, Side};
use itertools::iproduct;

use crate::scenario::{run_scenario, run_scenario_with_migrations};
use crate::support::{Remote, TestClone, copy_directory};

const SCHEMA: &str = "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, owner TEXT,
      slug TEXT UNIQUE, budget INTEGER NOT NULL MERGE SUM CHECK (budget >= 0));
    CREATE TABLE labels (id INTEGER PRIMARY KEY, name TEXT,
      issue INTEGER REFERENCES issues ON DELETE CASCADE ON UPDATE CASCADE)";
const ROWS: &str = "INSERT INTO issues (id, title, budget) VALUES (1, 'one', 100), (2, 'two', 100)";
const SIDES: [Side; 2] = [Side::Ours, Side::Theirs];

const DELETE: &str = "DELETE FROM issues WHERE id = 1";
const REINSERT: &str = "DELETE FROM issues WHERE id = 1
    INSERT INTO issues (id, title, budget) VALUES (1, 'new', 7)";
const UPDATE_KEY: &str = "UPDATE issues SET id = 9 WHERE id = 1";
const UPDATE_TITLE: &str = "UPDATE issues SET title = 'b' WHERE id = 1";
const UPDATE_OWNER: &str = "UPDATE issues SET owner = 'b' WHERE id = 1";
const DECREMENT: &str = "UPDATE issues SET budget = budget - 40 WHERE id = 1";

/// How two sides come to resolve the conflict of the commits of `a` and `b` separately.
#[derive(Clone, Copy, Debug)]
enum Topology {
    /// Each clone syncs its commit with the remote branch that has the other commit.
    RemoteBranches(Method, Method),
    /// `b` syncs `main`, and merges into another branch, which it creates before or after that.
    LocalBranch { is_created_later: bool },
    /// `b` and a copy of its directory pull.
    CopiedClone,
    /// Two clones merge one remote branch into another.
    RepeatedMerge,
}

/// How a clone resolves the conflicts with its upstream.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Method {
    Sync,
    SyncWithOtherBranch,
    SyncWithUncommittedChanges,
    Merge,
}

const METHODS: [Method; 4] =
    [Method::Sync, Method::SyncWithOtherBranch, Method::SyncWithUncommittedChanges, Method::Merge];

fn query_rows(clone: &TestClone) -> String {
    ["issues", "labels"]
        .map(|it| clone.query(&format!("SELECT * FROM {it} ORDER BY id")))
        .join("; ")
}

/// Commits each line of `sql`.
fn commit_lines(clone: &TestClone, sql: &str) -> String {
    sql.lines().fold(String::new(), |_, line| clone.commit_sql(line).to_string())
}

fn create_and_switch(clone: &TestClone, name: &str, revision: Option<&str>) {
    clone.create_branch(name, revision, false).unwrap();
    clone.switch_branch(name).unwrap();
}

fn sync_with_policy(clone: &TestClone, policy: ConflictPolicy) -> Result<()> {
    clone.repository.sync(None, policy).map(drop)
}

/// Makes `side` win the conflicts of `clone` with `upstream`, and pushes the result.
fn resolve_and_push(clone: &TestClone, upstream: &str, method: Method, side: Side) -> Result<()> {
    let policy = ConflictPolicy::Choose(side);
    match method {
        Method::Sync => {}
        Method::SyncWithOtherBranch => clone.create_branch("other", None, false)?,
        Method::SyncWithUncommittedChanges => clone.run_sql("INSERT INTO labels (id) VALUES (99)"),
        Method::Merge => _ = clone.merge(upstream, policy)?,
    }
    sync_with_policy(clone, policy)?;
    clone.run_sql("DELETE FROM labels WHERE id = 99");
    Ok(())
}

/// Two resolutions that are about to be merged.
struct ResolvedSides {
    clone: TestClone,
    /// The revision that has the other resolution, or `None` for the upstream.
    revision: Option<&'static str>,
    their_rows: String,
}

/// Resolves the conflict of `sql` twice. In `winners`, [`Side::Ours`] stands for the commit of `b`.
fn resolve_twice(
    remote: &Remote,
    sql: [&str; 2],
    topology: Topology,
    winners: [Side; 2],
) -> Result<ResolvedSides> {
    let [a, b] = ["a", "b"].map(|name| remote.create_clone(name));
    let ids = [commit_lines(&a, sql[0]), commit_lines(&b, sql[1])];
    let policies = winners.map(ConflictPolicy::Choose);
    match topology {
        Topology::RemoteBranches(main_method, release_method) => {
            a.create_branch("release", None, false)?;
            create_and_switch(&b, "release", None);
            a.sync();
            b.sync();
            for (clone, name, other) in [(&a, "release", "main"), (&b, "main", "release")] {
                clone.switch_branch(name)?;
                clone.delete_branch(other, true)?;
            }
            resolve_and_push(&b, "origin/main", main_method, winners[0])?;
            resolve_and_push(&a, "origin/release", release_method, winners[1].to_opposite())?;
            let revision = Some("origin/release");
            Ok(ResolvedSides { clone: b, revision, their_rows: query_rows(&a) })
        }
        Topology::LocalBranch { is_created_later } => {
            a.sync();
            if is_created_later {
                sync_with_policy(&b, policies[0])?;
            }
            create_and_switch(&b, "feature", Some(&ids[1]));
            b.merge(if is_created_later { &ids[0] } else { "origin/main" }, policies[1])?;
            let their_rows = query_rows(&b);
            b.switch_branch("main")?;
            sync_with_policy(&b, policies[0])?;
            Ok(ResolvedSides { clone: b, revision: Some("feature"), their_rows })
        }
        Topology::CopiedClone => {
            a.sync();
            copy_directory(&remote.get_path("b"), &remote.get_path("copy"));
            let copy = remote.open_clone("copy", remote.get_options());
            b.pull(None, policies[0])?;
            sync_with_policy(&copy, policies[1])?;
            Ok(ResolvedSides { clone: b, revision: None, their_rows: query_rows(&copy) })
        }
        Topology::RepeatedMerge => {
            a.sync();
            create_and_switch(&b, "release", None);
            b.sync();
            let c = remote.create_clone("c");
            for (clone, winner) in [&c, &a].into_iter().zip(winners) {
                clone.merge("origin/release", ConflictPolicy::Choose(winner.to_opposite()))?;
            }
            a.sync();
            Ok(ResolvedSides { clone: c, revision: None, their_rows: query_rows(&a) })
        }
    }
}

/// Merges two resolutions of the conflict of `sql`, for every topology and choice of sides.
fn check_resolution_pairs(sql: [&str; 2]) {
    let methods = iproduct!(METHODS, METHODS)
        .filter(|(main, release)| main == release || [main, release].contains(&&Method::Sync));
    let topologies =
        methods.map(|(main, release)| Topology::RemoteBranches(main, release)).chain([
            Topology::LocalBranch { is_created_later: false },
            Topology::LocalBranch { is_created_later: true },
            Topology::CopiedClone,
            Topology::RepeatedMerge,
        ]);
    let mut failures = Vec::new();
    // Equal resolutions need no choice.
    let choices = [None, Some(Side::Ours), Some(Side::Theirs)];
    for (topology, winner, choice) in iproduct!(topologies, SIDES, choices) {
        let remote = Remote::start(&[SCHEMA], ROWS);
        let winners = [winner, if choice.is_some() { winner.to_opposite() } else { winner }];
        let ResolvedSides { clone, revision, their_rows } =
            resolve_twice(&remote, sql, topology, winners).unwrap();
        let our_rows = query_rows(&clone);
        assert_eq!(our_rows == their_rows, choice.is_none(), "{topology:?} {winners:?}");
        let merge_sides = |policy| match revision {
            Some(revision) => clone.merge(revision, policy).map(drop),
            None => sync_with_policy(&clone, policy),
        };
        let result = match (merge_sides(ConflictPolicy::Stop), choice) {
            (Err(error), Some(side)) if error.get_code() == ErrorCode::Conflict => {
                merge_sides(ConflictPolicy::Choose(side)).map_err(|error| error.to_string())
            }
            (Ok(()), Some(_)) => Err("no conflict".to_owned()),
            (result, _) => result.map_err(|error| error.to_string()),
        };
        let actual = result.map(|()| {
            clone.sync();
            query_rows(&remote.create_clone("reader"))
        });
        let expected = if choice == Some(Side::Ours) { our_rows } else { their_rows };
        if actual.as_ref() != Ok(&expected) {
            failures
                .push(format!("{topology:?} {winners:?} {choice:?}: {actual:?}, not {expected}"));
        }
    }
    assert!(failures.is_empty(), "{sql:?}\n{}", failures.join("\n"));
}

#[test]
fn resolutions_of_two_updates_merge() {
    check_resolution_pairs(["UPDATE issues SET title = 'a' WHERE id = 1", UPDATE_TITLE]);
}

#[test]
fn resolutions_of_repeated_updates_merge() {
    let sql = ["a", "b"].map(|name| {
        format!(
            "UPDATE issues SET title = '{name}1' WHERE id = 1
             UPDATE issues SET title = '{name}2' WHERE id = 1"
        )
    });
    check_resolution_pairs([&sql[0], &sql[1]]);
}

#[test]
fn resolutions_of_a_delete_and_updates_merge() {
    check_resolution_pairs([DELETE, &[UPDATE_TITLE, DECREMENT].join("\n")]);
}

#[test]
fn resolutions_of_updates_and_a_delete_merge() {
    check_resolution_pairs([&[UPDATE_TITLE, DECREMENT].join("\n"), DELETE]);
}

#[test]
fn resolutions_of_a_reinsert_and_an_update_merge() {
    check_resolution_pairs([REINSERT, UPDATE_OWNER]);
}

#[test]
fn resolutions_of_a_key_update_and_an_update_merge() {
    check_resolution_pairs([UPDATE_KEY, UPDATE_TITLE]);
}

#[test]
fn resolutions_of_two_inserts_merge() {
    let sql = ["a", "b"].map(|name| format!("INSERT INTO labels VALUES (1, '{name}', NULL)"));
    check_resolution_pairs([&sql[0], &sql[1]]);
}

#[test]
fn resolutions_of_two_increments_merge() {
    check_resolution_pairs(["UPDATE issues SET budget = budget - 70 WHERE id = 1", DECREMENT]);
}

#[test]
fn resolutions_of_a_unique_value_merge() {
    let sql = [1, 2].map(|id| format!("UPDATE issues SET slug = 's' WHERE id = {id}"));
    check_resolution_pairs([&sql[0], &sql[1]]);
}

#[test]
fn resolutions_of_a_deleted_parent_merge() {
    check_resolution_pairs([DELETE, "INSERT INTO labels VALUES (1, 'b', 1)"]);
}

/// `removal` defeats a pushed update of its row, and then meets a further update by `b`. The
/// first update stays discarded unless the second overwrites it, and `b` can then repeat it.
fn check_update_after_lost_conflict(removal: &str) {
    let updates = [
        (UPDATE_TITLE, UPDATE_OWNER),
        (UPDATE_TITLE, "UPDATE issues SET title = 'later' WHERE id = 1"),
        (DECREMENT, DECREMENT),
    ];
    let (methods, mut failures) = ([Method::Sync, Method::Merge], Vec::new());
    for case in iproduct!(updates, ["b", "c"], methods, methods, SIDES) {
        let ((first_update, second_update), first_author, first_method, second_method, side) = case;
        let remote = Remote::start(&[SCHEMA], ROWS);
        let [a, b, c] = ["a", "b", "c"].map(|name| remote.create_clone(name));
        let reference = remote.create_clone("reference");
        reference.commit_sql(second_update);
        commit_lines(&a, removal);
        let author = if first_author == "b" { &b } else { &c };
        author.commit_sql(first_update);
        author.sync();
        resolve_and_push(&a, "origin/main", first_method, Side::Ours).unwrap();
        b.commit_sql(second_update);
        let actual = resolve_and_push(&b, "origin/main", second_method, side)
            .map(|()| query_rows(&remote.create_clone("reader")))
            .map_err(|error| error.to_string());
        let expected = query_rows(if side == Side::Ours { &reference } else { &a });
        if actual.as_ref() != Ok(&expected) {
            failures.push(format!("{case:?}: {actual:?}, not {expected}"));
        }
        if side == Side::Ours && first_author == "b" {
            _ = [&b, &reference].map(|clone| clone.commit_sql(first_update));
            b.sync();
            assert_eq!(query_rows(&remote.create_clone("later")), query_rows(&reference));
        }
    }
    assert!(failures.is_empty(), "{removal}\n{}", failures.join("\n"));
}

#[test]
fn undone_delete_keeps_only_the_update_that_defeats_it() {
    check_update_after_lost_conflict(DELETE);
}

#[test]
fn undone_reinsert_keeps_only_the_update_that_defeats_it() {
    check_update_after_lost_conflict(REINSERT);
}

#[test]
fn undone_key_update_keeps_only_the_update_that_defeats_it() {
    check_update_after_lost_conflict(UPDATE_KEY);
}

#[test]
fn references_that_lost_to_a_delete_can_be_repeated_once_it_is_undone() {
    let schema = "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
        CREATE TABLE comments (id INTEGER PRIMARY KEY, body TEXT,
          issue INTEGER DEFAULT 2 REFERENCES issues ON DELETE CASCADE)";
    let rows = "INSERT INTO issues (id) VALUES (1), (2);
        INSERT INTO comments VALUES (1, 'old', 1), (2, 'old', 2)";
    let later_writes =
        ["UPDATE issues SET title = 'b' WHERE id = 1", "INSERT INTO comments VALUES (4, 'b', 1)"];
    let select = "remote SELECT * FROM comments WHERE id < 4 ORDER BY id";
    let actions = [("CASCADE", "old"), ("SET NULL", "b"), ("SET DEFAULT", "b")];
    for ((action, body), later) in iproduct!(actions, later_writes) {
        let script = format!(
            "a commit {DELETE}
             b commit INSERT INTO comments VALUES (3, 'old', 1); UPDATE comments SET issue = 1
             b push UPDATE comments SET body = 'b'
             a choose ours
             b commit {later}
             b choose ours
             {select} => 1|{body}|1, 2|b|2
             b repeat INSERT INTO comments VALUES (3, 'b', 1); UPDATE comments SET issue = 1, body = 'b'
             {select} => 1|b|1, 2|b|1, 3|b|1"
        );
        run_scenario_with_migrations(&schema.replace("CASCADE", action), rows, &script);
    }
}

#[test]
fn updates_that_lost_to_a_delete_stay_discarded_at_any_version() {
    let script = format!(
        "a commit {DELETE}
         b push {UPDATE_TITLE}
         c push {DECREMENT}
         b sync
         a choose ours
         b commit {UPDATE_OWNER}
         b choose ours
         remote SELECT title, owner, budget FROM issues WHERE id = 1 => one|b|100
         b repeat {UPDATE_TITLE}; {DECREMENT}
         remote SELECT title, owner, budget FROM issues WHERE id = 1 => b|b|60"
    );
    run_scenario_with_migrations(SCHEMA, ROWS, &script);
}

#[test]
fn undone_delete_restores_no_reverted_or_dropped_update() {
    for history in [
        format!("b push {UPDATE_TITLE}\na sync\na revert HEAD\na push {DELETE}"),
        format!(
            "b push {UPDATE_TITLE}\na sync\na commit {DELETE}\na revert HEAD~1 => conflict
             a revert HEAD\na revert HEAD~2\na push {DELETE}"
        ),
        format!("a commit {DELETE}\nb push {UPDATE_TITLE}\nc sync\nc revert HEAD\nc sync\na sync"),
        format!(
            "a commit {DELETE}\nb push {UPDATE_TITLE}\nc sync\nc branch update\nc push {DELETE}
             c branch delete\na sync\nc sync\nc revert update => conflict
             c revert delete => conflict\nc reset --hard delete\nc revert delete\nc revert update\nc sync"
        ),
        format!(
            "a commit {DELETE}\nc push {UPDATE_TITLE}\nc branch update\na pull ours\na sync
             c sync\nc revert update\nc sync"
        ),
        format!("a push {DELETE}\nc commit {UPDATE_TITLE}\nc pull theirs\nc sync"),
    ] {
        let script = format!(
            "{history}
             b commit {UPDATE_OWNER}
             b choose ours
             remote SELECT title, owner FROM issues WHERE id = 1 => one|b"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn assignment_replaces_the_updates_that_a_rejected_delete_had_hidden() {
    let update = "UPDATE issues SET title = 'hidden', budget = budget + 3 WHERE id = 1";
    let histories = [
        format!("a commit {update}\na commit {DELETE}\nb push {UPDATE_OWNER}\na sync"),
        format!(
            "b commit {update}\nb commit {DELETE}\nb sync\na commit {UPDATE_OWNER}\na merge origin/main"
        ),
    ];
    let assignments = [
        ("title = 'one'", "one|b|103"),
        ("title = 'new'", "new|b|103"),
        ("budget = 100", "hidden|b|100"),
        ("budget = 0", "hidden|b|0"),
        ("budget = budget + 1", "hidden|b|104"),
        ("owner = 'b'", "hidden|b|103"),
    ];
    for (history, (assignment, expected)) in iproduct!(histories, assignments) {
        let script = format!(
            "{history} => conflict
             a resolve UPDATE issues SET {assignment} WHERE id = 1 AND budget = 100
             a sync
             remote SELECT title, owner, budget FROM issues WHERE id = 1 => {expected}"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn undone_delete_restores_no_write_without_its_cause() {
    let schema = "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
        CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, body TEXT,
          owner INTEGER REFERENCES users ON DELETE SET NULL ON UPDATE CASCADE)";
    let rows = "INSERT INTO users (id) VALUES (1);
        INSERT INTO issues VALUES (1, NULL, 'one', 1), (2, NULL, 'two', NULL)";
    for cause in ["DELETE FROM users", "UPDATE users SET id = 2", "UPDATE issues SET id = 3 - id"] {
        let script = format!(
            "a commit {DELETE}; UPDATE users SET name = 'a'
             c push {cause}
             a choose ours
             b commit {UPDATE_TITLE}
             b choose ours
             remote SELECT * FROM issues ORDER BY id => 1|b|one|1, 2|NULL|two|NULL"
        );
        run_scenario(schema, rows, &script);
    }
}
