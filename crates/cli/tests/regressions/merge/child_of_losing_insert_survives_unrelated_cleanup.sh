#!/usr/bin/env bash
# theirs retracts the child of a losing insert, also if a migration between the two deletes rows of another table.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT); CREATE TABLE events (id TEXT PRIMARY KEY, kind TEXT);
  CREATE TABLE comments (id TEXT PRIMARY KEY, issue TEXT REFERENCES issues)" "INSERT INTO issues VALUES ('a-1', 'old')" a b
push_sql a "INSERT INTO issues VALUES ('a-2', 'theirs')"
commit_sql b "INSERT INTO issues VALUES ('a-2', 'ours')"
if [ -z "${CONTROL:-}" ]; then
  publish_migration a "DELETE FROM events WHERE kind = 'debug'"
else
  publish_migration a "ALTER TABLE events ADD COLUMN author TEXT"
fi
run_command b migrate
commit_sql b "INSERT INTO comments VALUES ('c-1', 'a-2')"
assert_one_of "$(get_outcome b sync --on-conflict theirs): $(query_remote "SELECT title, comments.id FROM issues JOIN comments ON issue = issues.id")" \
  "ok: " "conflict: "
