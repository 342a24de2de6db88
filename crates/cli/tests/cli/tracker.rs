//! A real work tracker's export is imported, pushed and rekeyed. It has orphans, and 22 of its
//! 2,123 events are identical copies of others apart from their IDs.

use crate::support::{CloneDirectory, Sandbox};

const SCHEMA: &str = "
CREATE TABLE issues (
  id TEXT PRIMARY KEY, title TEXT NOT NULL, description TEXT, design TEXT, notes TEXT,
  status TEXT NOT NULL, priority INTEGER NOT NULL, issue_type TEXT NOT NULL, assignee TEXT,
  created_by TEXT, created_at TIMESTAMP NOT NULL, updated_at TIMESTAMP NOT NULL MERGE MAX,
  closed_at TIMESTAMP, close_reason TEXT, metadata TEXT
);
CREATE TABLE dependencies (
  issue_id TEXT, depends_on_id TEXT, type TEXT NOT NULL, created_by TEXT, created_at TIMESTAMP,
  PRIMARY KEY (issue_id, depends_on_id)
);
CREATE TABLE labels (issue_id TEXT, label TEXT, PRIMARY KEY (issue_id, label));
CREATE TABLE comments (
  id INTEGER PRIMARY KEY, issue_id TEXT NOT NULL, author TEXT, text TEXT, created_at TIMESTAMP
);
CREATE TABLE events (
  id INTEGER PRIMARY KEY, issue_id TEXT NOT NULL, event_type TEXT NOT NULL, actor TEXT NOT NULL,
  old_value TEXT, new_value TEXT, comment TEXT, created_at TIMESTAMP NOT NULL
);
CREATE INDEX events_by_issue ON events (issue_id, created_at);";
const ROW_COUNTS: [(&str, u64); 5] =
    [("issues", 298), ("dependencies", 244), ("labels", 165), ("comments", 2), ("events", 2123)];
const CONTENT: &str = "issue_id, event_type, actor, old_value, new_value, comment, created_at";

/// Returns a cluster that has the tracker, and a directory of migrations for each duplicate rule.
fn publish_tracker() -> Sandbox {
    let data_directory = anabranch_manual::get_data_set_path("tracker");
    let sandbox = Sandbox::with_cluster(3);
    for rule in ["KEEP", "COLLAPSE", "FAIL"] {
        sandbox.write_file(&format!("{rule}/0001_create.sql"), SCHEMA);
        let rekey =
            format!("ALTER TABLE events REKEY id ORDERED BY created_at ON DUPLICATE {rule};");
        sandbox.write_file(&format!("{rule}/0002_rekey_events.sql"), rekey);
    }
    sandbox.run_json(&["init", "source"]);
    let source = sandbox.get_clone("source");
    source.run_json(&["migrate", "--from", "KEEP", "--to", "1"]);
    for (table, row_count) in ROW_COUNTS {
        let path = data_directory.join(format!("{table}.jsonl"));
        assert_eq!(
            source.run_json(&["import", table, path.to_str().unwrap()])["row_count"],
            row_count
        );
    }
    source.run_json(&["commit", "-m", "Import the tracker"]);
    source.run_json(&["remote", "add", "origin", sandbox.get_database_url()]);
    source.run_json(&["push"]);
    sandbox
}

fn list_event_contents(clone: &CloneDirectory) -> serde_json::Value {
    clone.run_json(&["sql", &format!("SELECT {CONTENT} FROM events ORDER BY {CONTENT}")])["rows"]
        .take()
}

#[test]
#[ignore = "needs the data sets in the directory ANABRANCH_TEST_DATA"]
fn data_set_rekey_keeps_collapses_or_lists_the_duplicates() {
    let sandbox = publish_tracker();
    for (rule, expected_count) in [("KEEP", 2123), ("COLLAPSE", 2101)] {
        let clone = sandbox.create_clone(&format!("clone-{rule}"));
        let report = clone.run_json(&["migrate", "--from", rule]);
        assert_eq!(report["dropped_row_count"], 2123 - expected_count);
        assert_eq!(clone.query_cell("SELECT count(*) FROM events"), expected_count);
        clone.run_json(&["verify"]);
    }

    let clone = sandbox.create_clone("clone-FAIL");
    let status = clone.run_json(&["status"]);
    let message = clone.expect_error(&["migrate", "--from", "FAIL"], "constraint");
    let duplicates =
        format!("SELECT min(id) AS id FROM events GROUP BY {CONTENT} HAVING count(*) > 1");
    let numbers: Vec<u64> =
        message.split(|c: char| !c.is_ascii_digit()).flat_map(str::parse).collect();
    let groups = clone.run_json(&["sql", &duplicates])["rows"].take();
    let is_listed = |group: &serde_json::Value| numbers.contains(&group["id"].as_u64().unwrap());
    assert!(groups.as_array().unwrap().iter().all(is_listed), "{groups} are not all in: {message}");
    assert_eq!(clone.run_json(&["status"]), status);
}

#[test]
#[ignore = "needs the data sets in the directory ANABRANCH_TEST_DATA"]
fn data_set_three_clones_edit_rekey_at_different_commits_and_converge_without_conflicts() {
    let sandbox = publish_tracker();
    let clones = ["a", "b", "c"].map(|name| sandbox.create_clone(name));
    // The source never migrates or syncs. It gets every edit, and so has the expected contents.
    let source = sandbox.get_clone("source");
    let list_ids = |condition: &str| {
        let sql = format!(
            "SELECT min(id) AS id FROM events GROUP BY {CONTENT} HAVING {condition} ORDER BY 1"
        );
        let rows = source.run_json(&["sql", &sql])["rows"].take();
        rows.as_array().unwrap().iter().map(|row| row["id"].as_i64().unwrap()).collect::<Vec<_>>()
    };
    let (unique_ids, duplicate_ids) = (list_ids("count(*) = 1"), list_ids("count(*) > 1"));
    for (index, clone) in clones.iter().enumerate() {
        let edit = format!(
            "INSERT INTO events (id, issue_id, event_type, actor, created_at)
               VALUES ({}, 'bd-019', 'commented', 'agent-{index}', '2025-06-01');
             UPDATE events SET comment = 'edited by {index}' WHERE id IN ({}, {});
             DELETE FROM events WHERE id IN ({}, {})",
            100_000 + index,
            unique_ids[index * 2],
            duplicate_ids[index * 2],
            unique_ids[index * 2 + 1],
            duplicate_ids[index * 2 + 1],
        );
        assert_eq!(
            clone.run_json(&["sql", &edit, "--commit", "Edit events"])["changed_row_count"],
            5
        );
        source.run_json(&["sql", &edit]);
    }

    // The first migrates after pushing, the second with the first's commit, the third with neither.
    clones[0].run_json(&["sync"]);
    assert_eq!(clones[1].run_json(&["pull"])["pulled_commit_count"], 1);
    for clone in &clones {
        assert_eq!(
            clone.run_json(&["migrate", "--from", "KEEP"])["applied"],
            serde_json::json!([2])
        );
    }
    clones[0].run_json(&["push", "--upgrade"]);
    for clone in clones.iter().chain(&clones) {
        assert_eq!(clone.run_json(&["sync"])["resolved_conflict_count"], 0);
    }

    let (expected_contents, fresh_clone) =
        (list_event_contents(&source), sandbox.create_clone("fresh"));
    assert_eq!(expected_contents.as_array().unwrap().len(), 2123 + 3 - 6);
    for clone in &clones {
        assert_eq!(clone.get_root_hash(), fresh_clone.get_root_hash());
        assert!(list_event_contents(clone) == expected_contents);
        assert_eq!(clone.run_json(&["migrate"])["applied"], serde_json::json!([]));
        clone.run_json(&["verify"]);
    }
}

#[test]
fn script_that_reads_and_drops_a_column_can_write_and_be_pushed() {
    let sandbox = Sandbox::with_cluster(1);
    let script = "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, title TEXT);
        INSERT INTO t VALUES (1, 'a', NULL); UPDATE t SET title = name; ALTER TABLE t DROP COLUMN name;
        UPDATE t SET title = upper(title); INSERT INTO t VALUES (2, 'b')";
    let url = sandbox.get_database_url();
    sandbox.run_json(&["init", "a"]);
    sandbox.run_json(&["-C", "a", "sql", script, "--commit", "Create t"]);
    sandbox.run_json(&["-C", "a", "remote", "add", "origin", url]);
    sandbox.run_json(&["-C", "a", "push"]);
    sandbox.run_json(&["clone", url, "b"]);
    let result = sandbox.run_json(&["-C", "b", "sql", "SELECT group_concat(title) FROM t"]);
    assert!(result.to_string().contains(r#""A,b""#), "{result}");
}
