#!/usr/bin/env bash
# A late delete merges with a newer delete of the same row if the migration copies the row through a join.
# CONTROL=1 names the copied table first in the join.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT); CREATE TABLE selected (id INTEGER PRIMARY KEY)" \
  "INSERT INTO issues VALUES (1, 'one'); INSERT INTO selected VALUES (1)" a b
commit_sql b "DELETE FROM issues"
tables=$([ -n "${CONTROL:-}" ] && echo "issues JOIN selected" || echo "selected JOIN issues")
publish_migration a "CREATE TABLE tasks (id INTEGER PRIMARY KEY, title TEXT);
  INSERT INTO tasks SELECT issues.* FROM $tables ON issues.id = selected.id; DROP TABLE issues"
push_sql a "DELETE FROM tasks"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT count(*) FROM tasks")" "ok: 0"

# The delete of a row whose key a late commit has changed is not lost.
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT); CREATE TABLE selected (id INTEGER PRIMARY KEY)" \
  "INSERT INTO issues VALUES (1, 'one'); INSERT INTO selected VALUES (1), (2)" c d
commit_sql d "UPDATE issues SET id = 2"
publish_migration c "CREATE TABLE tasks (id INTEGER PRIMARY KEY, title TEXT);
  INSERT INTO tasks SELECT issues.* FROM $tables ON issues.id = selected.id; DROP TABLE issues"
push_sql c "DELETE FROM tasks"
assert_one_of "$(deliver_commits d)" conflict
