//! Databases with migrations that release 0.1.0 compiled wrongly or that are refused today.
//! `scripts/fixtures/migrations.sh` describes them.

use itertools::Itertools;
use serde_json::json;

use crate::compatibility::{Fixture, query_csv};
use crate::support::{CloneDirectory, wait_until};

/// Each published database, with the issues that 0.1.0 computed.
const PUBLISHED_ISSUES: [(&str, &str); 6] = [
    ("join", "1,bob,ada@x\n2,ada,bob@x\n"),
    ("tie", "1,bob,[0.0]\n2,ada,[null]\n"),
    ("limit", ""),
    ("number", "1,bob,\n2,ada,\n"),
    ("depth", "1,bob,deep\n2,ada,deep\n"),
    ("stored-depth", "1,bob,deep\n2,ada,deep\n"),
];

const ALL_NOTES: &str = "after,-\nauthor,-\nbefore,-\ndirty,-\nstaged,-";

/// Runs `test` with the unpacked archive and the URL of its running node.
fn run_with_node(test: impl FnOnce(&Fixture, &str)) {
    let mut fixture = Fixture::unpack_scenario("migrations/0.1.0.txt");
    fixture.sandbox.allows_copied_versions = true;
    let (url, _node) = fixture.start_node();
    test(&fixture, url.trim_end_matches("/tracker"));
}

/// Returns the clone `DATABASE-role`, which must still have the root that 0.1.0 computed.
fn connect_clone<'a>(
    fixture: &'a Fixture,
    url: &str,
    database: &str,
    role: &str,
) -> CloneDirectory<'a> {
    let clone = fixture.verify_clone(&format!("{database}-{role}"));
    clone.run_json(&["remote", "set-url", "origin", &format!("{url}/{database}")]);
    clone
}

fn wait_until_irreproducible(clone: &CloneDirectory, database: &str) {
    wait_until("the node has checked the migration", || {
        let status = clone.run_json(&["remote", "status"]);
        let mut databases = status["databases"].as_array().unwrap().iter();
        let status = databases.find(|status| status["name"] == database).unwrap();
        status["branches"][0]["irreproducible_versions"] == json!([2])
    });
}

#[test]
fn published_results_stay_and_old_clones_deliver_what_bypasses_the_migration() {
    run_with_node(|fixture, url| {
        for (database, issues) in PUBLISHED_ISSUES {
            let [author, old] =
                ["author", "old"].map(|role| connect_clone(fixture, url, database, role));
            fixture.sandbox.run_json(&["clone", &format!("{url}/{database}"), database]);
            let fresh = fixture.verify_clone(database);
            wait_until_irreproducible(&fresh, database);
            author.run_json(&["sync"]);

            let warning = old.run_command(&["migrate"]).expect_success().stderr;
            assert!(warning.starts_with("warning: copied schema version 2 "), "{warning}");
            let holder =
                if database == "join" || database.ends_with("depth") { "OLD" } else { "old" };
            assert_eq!(query_csv(&old, "SELECT holder FROM leases"), holder);
            assert_eq!(query_csv(&old, "SELECT * FROM issues"), issues.trim_end(), "{database}");

            let output = old.run_command(&["sync", "--json"]);
            let message = output.expect_error("schema_version");
            assert!(message.starts_with("1 commit(s)") && message.contains("before-migration-2"));
            let hint = output.parse_json()["error"]["hint"].as_str().unwrap().to_owned();
            let shown = old.run_command(&["show", &hint.split_once('(').unwrap().1[..12]]).stdout;
            assert!(shown.contains("Input") && shown.contains("'ada'"), "{shown}");
            fresh.run_json(&["pull"]);
            assert_eq!(query_csv(&fresh, "SELECT id FROM notes"), "after\nauthor\nbefore\nstaged");

            old.run_json(&[
                "sql",
                "INSERT INTO issues VALUES (3, 'ada', NULL)",
                "--commit",
                "Again",
            ]);
            for clone in [&old, &author, &fresh] {
                clone.run_json(&["sync"]);
                clone.run_json(&["gc"]);
                assert_eq!(query_csv(clone, "SELECT * FROM notes"), ALL_NOTES);
                let expected = format!("{issues}3,ada,\n4,eve,eve@x");
                assert_eq!(query_csv(clone, "SELECT * FROM issues"), expected, "{database}");
                assert_eq!(clone.run_json(&["verify"])["root_hash"], old.get_root_hash());
            }
        }
    });
}

#[test]
fn old_clones_upgrade_from_their_own_files() {
    run_with_node(|fixture, url| {
        for (database, issues) in PUBLISHED_ISSUES {
            let old = connect_clone(fixture, url, database, "old");
            old.run_json(&["migrate", "--from", &format!("{database}.migrations")]);
            old.expect_error(&["sync"], "schema_version");
            old.run_json(&["sync"]);
            assert_eq!(query_csv(&old, "SELECT * FROM notes"), ALL_NOTES);
            assert_eq!(query_csv(&old, "SELECT * FROM issues"), issues.trim_end(), "{database}");
        }
    });
}

#[test]
fn old_clones_cross_a_later_migration_and_a_retirement() {
    run_with_node(|fixture, url| {
        let retired_versions = ["0", "1", "2", "2", "0", "1"];
        for ((database, issues), retired) in PUBLISHED_ISSUES.into_iter().zip_eq(retired_versions) {
            let [author, old] =
                ["author", "old"].map(|role| connect_clone(fixture, url, database, role));
            let directory = format!("{database}.migrations");
            fixture
                .sandbox
                .write_file(&format!("{directory}/0003_fill.sql"), "UPDATE notes SET body = id");
            author.run_json(&["migrate", "--from", &directory]);
            author.run_json(&["push", "--upgrade"]);
            author.run_json(&["sync"]);
            // Release 0.1.0 stopped before it had stored the clones of the other databases.
            if matches!(database, "join" | "tie") {
                author.expect_error(&["remote", "retire-version", "1"], "usage");
            }
            author.run_json(&["remote", "retire-version", retired, "--force"]);

            assert_eq!(old.run_json(&["migrate"])["applied"], json!([2, 3]));
            old.run_json(&["sql", "INSERT INTO notes VALUES ('new', 'new')", "--commit", "New"]);
            old.expect_error(&["sync"], "schema_version");
            let notes = if retired == "0" {
                "after author before dirty new staged"
            } else {
                "author new staged"
            };
            for clone in [&old, &author] {
                clone.run_json(&["sync"]);
                assert_eq!(query_csv(clone, "SELECT body FROM notes").replace('\n', " "), notes);
                assert_eq!(
                    query_csv(clone, "SELECT * FROM issues"),
                    format!("{issues}4,eve,eve@x")
                );
            }
        }
    });
}

#[test]
fn unpublished_migration_is_computed_again_or_refused() {
    run_with_node(|fixture, url| {
        let author = connect_clone(fixture, url, "unpublished-join", "author");
        author.run_json(&["push", "--upgrade"]);
        author.run_json(&["sync"]);
        assert_eq!(query_csv(&author, "SELECT * FROM issues"), "1,bob,bob@x\n2,ada,ada@x");
        assert_eq!(query_csv(&author, "SELECT id FROM notes"), "author");

        for (database, code) in [
            ("unpublished-number", "nondeterministic"),
            ("staged-number", "nondeterministic"),
            ("unpublished-depth", "limit"),
            ("staged-depth", "limit"),
        ] {
            let author = connect_clone(fixture, url, database, "author");
            author.run_json(&["pull"]);
            author.expect_error(&["push", "--upgrade"], code);
            author.run_json(&["migrate", "abort"]);
            author.run_json(&["sync"]);
            assert_eq!(query_csv(&author, "SELECT * FROM notes"), "author");
        }
        for name in ["staged-number-author", "staged-depth-author"] {
            let author = fixture.sandbox.get_clone(name);
            wait_until("the staged upgrade has failed", || {
                author
                    .run_command(&["remote", "status"])
                    .stdout
                    .contains("version 2 (change) failed")
            });
        }
    });
}

#[test]
fn migration_with_an_equal_root_and_another_schema_is_irreproducible() {
    let from_files = ["migrate", "--from", "default.migrations"];
    for (arguments, is_retired) in
        [(&["migrate"][..], false), (&["migrate"], true), (&from_files, false)]
    {
        run_with_node(|fixture, url| {
            let [author, old] =
                ["author", "old"].map(|role| connect_clone(fixture, url, "default", role));
            let query = "SELECT level FROM users";
            assert_eq!(query_csv(&author, query), "7\n7");
            wait_until("the node has checked the migration", || {
                author.run_command(&["remote", "status"]).stdout.contains("is irreproducible")
            });
            author.run_json(&["sync"]);
            if is_retired {
                author.run_json(&["remote", "retire-version", "1", "--force"]);
            }

            old.run_json(arguments);
            // A valid file is applied without a request to the remote.
            let expected = if arguments == from_files { "7.0\n7.0" } else { "7\n7" };
            assert_eq!(query_csv(&old, query), expected, "{arguments:?}");
            if is_retired {
                old.expect_error(&["sync"], "schema_version");
            }
            for clone in [&old, &author] {
                clone.run_json(&["sync"]);
                assert_eq!(query_csv(clone, query), "7\n7", "{arguments:?}");
            }
        });
    }
}

#[test]
fn clone_copies_an_unmarked_version_for_which_it_computes_another_root() {
    run_with_node(|fixture, url| {
        let [author, old] = ["author", "old"].map(|role| connect_clone(fixture, url, "join", role));
        author.run_json(&["sync"]);
        // The remote marks a migration only while it holds the previous version.
        author.run_json(&["remote", "retire-version", "1", "--force"]);
        assert!(!author.run_command(&["remote", "status"]).stdout.contains("irreproducible"));

        old.run_json(&["migrate", "--from", "join.migrations"]);
        let query = "SELECT email FROM issues WHERE id < 3";
        assert_eq!(query_csv(&old, query), "bob@x\nada@x");
        let stderr = old.run_command(&["sync"]).stderr;
        let expected =
            "warning: copied schema version 2 from the remote, because its migration diverged";
        assert!(stderr.contains(expected) && stderr.contains("root hash"), "{stderr}");
        old.run_json(&["commit", "-m", "Add the uncommitted note"]);
        for clone in [&old, &author] {
            clone.run_json(&["sync"]);
            assert_eq!(query_csv(clone, query), "ada@x\nbob@x");
        }
        assert_eq!(old.run_json(&["verify"])["root_hash"], author.get_root_hash());
    });
}

/// `scripts/fixtures/unstored-switch.sh` describes the archive.
#[test]
fn switch_that_cannot_be_replayed_suspends_only_its_database() {
    let fixture = Fixture::unpack_scenario("unstored-switch/0.1.0.txt");
    let (url, _node) = fixture.start_node();
    let sandbox = &fixture.sandbox;
    sandbox.run_json(&["clone", &url.replace("/tracker", "/unrelated"), "unrelated"]);
    let unrelated = fixture.verify_clone("unrelated");
    unrelated.run_json(&["sql", "DELETE FROM issues WHERE id = 1", "--commit", "Delete", "--sync"]);

    let status = unrelated.run_json(&["remote", "status"]);
    let id = status["nodes"][0]["damage"]["suspended_databases"]["tracker"].as_str().unwrap();
    sandbox.run_json(&["remote", "delete-database", "--id", id, "--url", &url]);
    sandbox.run_json(&["restore", "backup", &url]);
    sandbox.run_json(&["clone", &url, "tracker"]);
    let emails = query_csv(&fixture.verify_clone("tracker"), "SELECT email FROM issues");
    assert_eq!(emails, "ada@x\nbob@x\n");
}

#[test]
fn a_branch_does_not_compute_an_irreproducible_migration_of_main() {
    run_with_node(|fixture, url| {
        let clone = connect_clone(fixture, url, "join", "old");
        wait_until_irreproducible(&clone, "join");
        clone.run_json(&["commit", "-m", "Continue"]);
        clone.run_json(&["switch", "-c", "task"]);
        clone.expect_error(&["migrate", "--from-branch", "origin/main"], "schema_version");
        clone.expect_error(&["diff", "task", "origin/main"], "schema_version");
        clone.expect_error(&["diff", "origin/main", "task"], "schema_version");
        clone.run_json(&["switch", "-c", "upgraded", "origin/main"]);
        // The commit that writes the migration's input is undeliverable.
        clone.expect_error(&["merge", "task"], "schema_version");
        clone.run_json(&["merge", "task"]);
        assert_eq!(query_csv(&clone, "SELECT * FROM issues"), PUBLISHED_ISSUES[0].1.trim_end());
        assert_eq!(query_csv(&clone, "SELECT * FROM notes"), ALL_NOTES);
    });
}

#[test]
fn published_rows_are_kept_if_a_remote_computes_their_migration_again() {
    run_with_node(|fixture, url| {
        fixture.sandbox.run_json(&["clone", &format!("{url}/join"), "join"]);
        let clone = fixture.verify_clone("join");
        let published_rows = query_csv(&clone, "SELECT * FROM issues");
        clone.run_json(&["remote", "add", "other", &format!("{url}/other")]);
        let output = clone.run_command(&["push", "other", "--json"]);
        assert!(output.expect_error("schema_version").contains("before-recovery"), "{output:?}");
        clone.run_json(&["push", "other", "--upgrade"]);
        clone.run_json(&["sync", "other"]);
        assert_ne!(query_csv(&clone, "SELECT * FROM issues"), published_rows);
        clone.run_json(&["switch", "before-recovery"]);
        assert_eq!(query_csv(&clone, "SELECT * FROM issues"), published_rows);
    });
}

#[test]
fn published_rows_are_kept_if_a_remote_computes_their_migration_on_other_rows() {
    for flags in [&["--upgrade"][..], &["--upgrade", "--recover"]] {
        run_with_node(|fixture, url| {
            let old = connect_clone(fixture, url, "join", "old");
            fixture.sandbox.run_json(&["clone", &format!("{url}/join"), "join"]);
            let clone = fixture.verify_clone("join");
            let published_rows = query_csv(&clone, "SELECT * FROM issues");
            for clone in [&old, &clone] {
                clone.run_json(&["remote", "add", "other", &format!("{url}/other")]);
            }
            old.run_json(&["push", "other"]);
            let push = [&["push", "other", "--json"], flags].concat();
            let output = clone.run_command(&push);
            assert!(
                output.expect_error("schema_version").contains("before-recovery"),
                "{output:?}"
            );
            clone.run_command(&push).expect_success();
            clone.run_json(&["sync", "other"]);
            assert_ne!(query_csv(&clone, "SELECT * FROM issues"), published_rows);
            clone.run_json(&["switch", "before-recovery"]);
            assert_eq!(query_csv(&clone, "SELECT * FROM issues"), published_rows);
        });
    }
}

#[test]
fn a_branch_does_not_compute_the_file_of_an_irreproducible_migration() {
    run_with_node(|fixture, url| {
        let clone = connect_clone(fixture, url, "join", "old");
        wait_until_irreproducible(&clone, "join");
        clone.run_json(&["commit", "-m", "Continue"]);
        clone.run_json(&["switch", "-c", "task"]);
        clone.expect_error(&["migrate", "--from", "join.migrations"], "schema_version");
        assert_eq!(clone.run_json(&["status"])["schema_version"], 1);
    });
}

#[test]
fn branch_that_has_computed_an_irreproducible_migration_offline_does_not_merge_main() {
    let cases = [
        ("join", "SELECT email FROM issues", "ada@x\nbob@x"),
        ("default", "SELECT level FROM users", "7\n7"),
    ];
    for (database, query, published_rows) in cases {
        run_with_node(|fixture, url| {
            let clone = connect_clone(fixture, url, database, "old");
            // The remaining unpushed commit writes no input of the migration.
            clone.run_json(&["reset", "--hard", "HEAD~2"]);
            clone.run_json(&["remote", "set-url", "origin", &format!("{url}/absent")]);
            let migrate = ["migrate", "--from", &format!("{database}.migrations")];
            clone.run_json(&["switch", "-c", "offline"]);
            clone.expect_error(&migrate, "unavailable");
            clone.run_json(&["switch", "main"]);
            clone.run_json(&migrate);
            clone.run_json(&["switch", "-c", "task"]);
            clone.run_json(&["remote", "set-url", "origin", &format!("{url}/{database}")]);
            clone.run_json(&["sql", "INSERT INTO notes (id) VALUES ('task')", "--commit", "Task"]);
            assert_ne!(query_csv(&clone, query), published_rows);
            let root_hash = clone.get_root_hash();
            clone.expect_error(&["merge", "origin/main"], "schema_version");
            assert_eq!(clone.get_root_hash(), root_hash);

            clone.run_json(&["switch", "-c", "upgraded", "origin/main"]);
            clone.run_json(&["merge", "task"]);
            assert_eq!(query_csv(&clone, query), published_rows);
            assert_eq!(query_csv(&clone, "SELECT id FROM notes"), "author\nbefore\nstaged\ntask");
        });
    }
}
