#!/usr/bin/env bash
# Promise (merging.md#limits): against a retired delete, `ours` "is refused if the delete's `ON DELETE` actions changed a child".
# Here the child was reassigned before the delete, so no action ran, but `ours` is refused. The hint, to insert the children again,
# would undo the reassignment.
# Cause: check_retired_actions takes any retired change of the reference for an action, even a new value under ON DELETE CASCADE.
# CONTROL=1 leaves out the retirement.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE tasks (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users ON DELETE CASCADE)" \
  "INSERT INTO users (id) VALUES (1), (2); INSERT INTO tasks VALUES (1, 1)" a b
publish_migration a "CREATE TABLE unrelated (id INTEGER)"
sync_clones a
commit_sql b "UPDATE tasks SET owner = 2"
commit_sql b "DELETE FROM users WHERE id = 1"
run_command b migrate
sync_clones b
[ -n "${CONTROL:-}" ] || run_command b remote retire-version 1
commit_sql a "UPDATE users SET name = 'Ada' WHERE id = 1"
assert_one_of "$(get_outcome a sync --on-conflict ours): $(query_rows a "SELECT owner FROM tasks")" "ok: 2"
