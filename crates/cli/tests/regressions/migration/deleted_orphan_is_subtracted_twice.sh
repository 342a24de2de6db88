#!/usr/bin/env bash
# A late delete of a parent does not remove its deleted child a second time from a count that a migration made.
# CONTROL=1 does not delete the issue.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY); CREATE TABLE issues (id INTEGER PRIMARY KEY);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues, author INTEGER REFERENCES users)" \
  "INSERT INTO users VALUES (1); INSERT INTO issues VALUES (1)" a b
[ -n "${CONTROL:-}" ] || commit_sql b "DELETE FROM issues"
push_sql a "INSERT INTO comments VALUES (1, 1, 1)"
publish_migration a "ALTER TABLE users ADD COLUMN comment_count INTEGER NOT NULL DEFAULT 0 MERGE SUM;
  UPDATE users SET comment_count = (SELECT count(*) FROM comments WHERE author = users.id)"
push_sql a "DELETE FROM comments; UPDATE users SET comment_count = comment_count - 1"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT comment_count FROM users")" "ok: 0" "conflict: 0"
