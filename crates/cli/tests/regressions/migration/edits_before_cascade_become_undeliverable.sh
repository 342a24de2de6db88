#!/usr/bin/env bash
# Uncommitted edits of tables that no migration touches are delivered after a forced retirement, also if a cascading delete follows them.
# Cause: the edits before that delete are a stashed commit, which stays at its version, while plain edits move to the new one.
# CONTROL=1 deletes the child before its parent.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE projects (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, project INTEGER REFERENCES projects ON DELETE CASCADE)" \
  "INSERT INTO projects VALUES (1, 'one'), (2, 'two')" a b
run_command b sql "INSERT INTO issues VALUES (1, 1); UPDATE projects SET name = 'edited' WHERE id = 2;
  ${CONTROL:+DELETE FROM issues;} DELETE FROM projects WHERE id = 1"
publish_migration a "CREATE TABLE notes (id INTEGER PRIMARY KEY)"
run_command b migrate
run_command a remote retire-version 1 --force
run_command b commit --message edits
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT * FROM projects")" "ok: 2,edited"
