#!/usr/bin/env bash
# A policy that rejects the key update of a parent does not silently undo that of its child.
# CONTROL=1 gives the child another parent.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE projects (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, project INTEGER REFERENCES projects ON UPDATE CASCADE)" \
  "INSERT INTO projects VALUES (1, 'app'), (2, 'web'); INSERT INTO issues VALUES (1, ${CONTROL:-2})" a b
push_sql a "UPDATE projects SET id = 6 WHERE id = 2; UPDATE issues SET id = 5"
commit_sql b "UPDATE projects SET name = 'site' WHERE id = 2"
assert_one_of "$(get_outcome b sync --on-conflict ours): $(query_remote "SELECT id FROM issues")" "ok: 5" "conflict: 5"
