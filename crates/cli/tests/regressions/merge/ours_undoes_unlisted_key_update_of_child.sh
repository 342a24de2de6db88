#!/usr/bin/env bash
# `ours` against a swap of parent keys keeps the later key update of a child that no conflict names, or stops.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE projects (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, project INTEGER REFERENCES projects ON UPDATE CASCADE)" \
  "INSERT INTO projects VALUES (1, 'web'), (2, 'app'); INSERT INTO issues VALUES (1, 'one', 1), (2, 'two', 2)" a b
[ -n "${CONTROL:-}" ] || push_sql a "UPDATE projects SET id = 3 - id"
push_sql a "UPDATE issues SET id = 4 WHERE title = 'one'"
commit_sql b "INSERT INTO issues VALUES (5, 'five', 1)"
outcome=$(get_outcome b sync --on-conflict ours)
assert_one_of "$outcome: $(query_remote "SELECT id FROM issues WHERE title = 'one'")" "ok: 4" "conflict: 4"
