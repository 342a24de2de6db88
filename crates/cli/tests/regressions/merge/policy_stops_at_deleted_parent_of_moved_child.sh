#!/usr/bin/env bash
# Promise (docs/merging.md): a policy decides an existence conflict. `undone` is not reported for a parent that the same commit wrote.
# CONTROL=1 updates the title instead of the reference.
. "$(dirname "$0")/../common.sh"
update="project = 2"
[ -z "${CONTROL:-}" ] || update="title = 'edited'"
create_database "CREATE TABLE projects (id INTEGER PRIMARY KEY);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, project INTEGER REFERENCES projects ON DELETE CASCADE, title TEXT)" \
  "INSERT INTO projects VALUES (1), (2); INSERT INTO issues VALUES (1, 1, 'first')" a b
push_sql a "UPDATE issues SET $update"
commit_sql b "DELETE FROM projects"
assert_one_of "$(get_outcome b sync --on-conflict theirs): $(query_rows b "SELECT id FROM issues")" "ok: 1"
