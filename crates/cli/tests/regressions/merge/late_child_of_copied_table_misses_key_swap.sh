#!/usr/bin/env bash
# A late child conflicts with a swap of its parent's key, also if a migration has copied the child's table under the same keys.
. "$(dirname "$0")/../common.sh"
columns="(id TEXT PRIMARY KEY, issue INTEGER REFERENCES issues ON UPDATE CASCADE)"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT); CREATE TABLE comments $columns" "INSERT INTO issues VALUES (1, 'one'), (2, 'two')" a b
commit_sql b "INSERT INTO comments VALUES ('on-one', 1)"
if [ -z "${CONTROL:-}" ]; then
  publish_migration a "CREATE TABLE notes $columns; INSERT INTO notes SELECT * FROM comments; DROP TABLE comments"
else
  publish_migration a "ALTER TABLE comments RENAME TO notes"
fi
push_sql a "UPDATE issues SET id = 3 - id"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT notes.id, title FROM notes JOIN issues ON issue = issues.id")" "conflict: " "ok: on-one,one"
