//! Lazy clones. `model::lazy` also runs the histories of the models with them.

mod commands;
mod costs;
mod differential;
mod expiry;
mod traces;

use anabranch_client::CloneRequest;

use crate::support::{Remote, TestClone};

/// Version 2 rekeys events, and version 3 backfills a count.
const MIGRATIONS: [&str; 3] = [
    "CREATE TABLE issues (
       id INTEGER PRIMARY KEY, title TEXT NOT NULL, status TEXT NOT NULL DEFAULT 'open',
       priority INTEGER NOT NULL, assignee TEXT, slug TEXT UNIQUE, body TEXT,
       view_count INTEGER NOT NULL DEFAULT 0 MERGE SUM);
     CREATE INDEX issues_by_status ON issues (status, priority);
     CREATE TABLE comments (
       id INTEGER PRIMARY KEY, text TEXT,
       issue_id INTEGER NOT NULL REFERENCES issues (id) ON DELETE CASCADE);
     CREATE INDEX comments_by_issue ON comments (issue_id);
     CREATE TABLE events (id TEXT PRIMARY KEY, issue_id INTEGER, kind TEXT);
     CREATE INDEX events_by_issue ON events (issue_id);
     CREATE LOCAL TABLE leases (issue_id INTEGER PRIMARY KEY);",
    "ALTER TABLE events REKEY id ON DUPLICATE KEEP;",
    "ALTER TABLE issues ADD COLUMN comment_count INTEGER NOT NULL DEFAULT 0 MERGE SUM;
     UPDATE issues SET comment_count = (SELECT count(*) FROM comments WHERE issue_id = issues.id);",
];

/// Returns a script that inserts `row_count` rows into each synced table. Every 500th body is stored out of line.
fn format_rows(row_count: usize) -> String {
    let series = format!(
        "WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < {row_count})"
    );
    format!(
        "INSERT INTO issues (id, title, priority, slug, body) {series}
           SELECT n, 'issue ' || n, n * 7919 % {row_count}, 'slug-' || n,
             printf('%.*c', CASE WHEN n % 500 = 0 THEN 5000 ELSE 100 END, 'x') || n FROM series;
         INSERT INTO comments {series} SELECT n, 'comment ' || n, n * 31 % {row_count} + 1 FROM series;
         INSERT INTO events {series} SELECT 'e' || n, n, 'created' FROM series;"
    )
}

fn start_remote(row_count: usize) -> Remote {
    Remote::start(&MIGRATIONS, &format_rows(row_count))
}

fn create_lazy_clone(remote: &Remote, name: &str) -> TestClone {
    remote.create_clone_with(name, CloneRequest { is_lazy: true, ..CloneRequest::default() })
}

/// Deletes what the clone has fetched. Handles that are open keep their files.
fn remove_cache(clone: &TestClone) {
    std::fs::remove_dir_all(clone.get_metadata_directory().join("cache")).ok();
}
