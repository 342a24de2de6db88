#!/usr/bin/env bash
# `theirs` retracts the conflicting writes and those that depend on them.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE projects (id INTEGER PRIMARY KEY, name TEXT, budget INTEGER);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, project INTEGER REFERENCES projects ON UPDATE CASCADE);
  CREATE TABLE members (name TEXT PRIMARY KEY, project INTEGER REFERENCES projects ON UPDATE CASCADE)" \
  "INSERT INTO projects VALUES (1, 'web', 0), (2, 'app', 0), (3, 'docs', 0); INSERT INTO issues VALUES (1, 'one', 3), (2, 'two', 3)" a b
run_command b sql "UPDATE projects SET id = 3 - id WHERE id < 3" ${CONTROL:+--commit edit}
commit_sql b "UPDATE issues SET id = 3 - id"
commit_sql b "INSERT INTO members VALUES ('ada', 2); UPDATE projects SET budget = 7 WHERE name = 'web'"
push_sql a "UPDATE issues SET title = 'first' WHERE id = 1"
assert_one_of "$(get_outcome b sync --on-conflict theirs)" ok
assert_one_of "$(query_remote "SELECT budget, members.name FROM projects LEFT JOIN members ON project = id WHERE projects.name = 'web'")" "7,ada"
