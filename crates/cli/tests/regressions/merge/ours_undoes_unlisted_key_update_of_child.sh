#!/usr/bin/env bash
# `ours` against a swap of parent keys lists the later key update of a child as discarded. CONTROL=1 leaves out the swap.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE projects (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, project INTEGER REFERENCES projects ON UPDATE CASCADE)" \
  "INSERT INTO projects VALUES (1, 'web'), (2, 'app'); INSERT INTO issues VALUES (1, 'one', 1), (2, 'two', 2)" a b
[ -n "${CONTROL:-}" ] || push_sql a "UPDATE projects SET id = 3 - id"
push_sql a "UPDATE issues SET id = 4 WHERE title = 'one'"
commit_sql b "INSERT INTO issues VALUES (5, 'five', 1)"
expected="issues 1;issues 1 project;issues 2 project;issues 4;projects 1;projects 2"
require_discards b "$([ -n "${CONTROL:-}" ] || echo "$expected")" sync --on-conflict ours
[ -n "${CONTROL:-}" ] || push_sql b "UPDATE issues SET id = 4 WHERE title = 'one'"
assert_one_of "$(query_remote "SELECT id FROM issues WHERE title = 'one'")" 4
