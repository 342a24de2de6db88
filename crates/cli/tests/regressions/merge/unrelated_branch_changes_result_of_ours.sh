#!/usr/bin/env bash
# Promise: the loss of node_pause_changes_result_of_ours, without a fault. Clone b only has a second, unused local branch.
# After the later `ours` of a, its own acknowledged assignment of the task to Bob is lost without an error.
# Cause: any saved branch sets `has_unmerged_writes`, so `ours` retracts the losing writes as it does for shared commits.
# CONTROL=1 leaves out the branch.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE tasks (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users ON DELETE SET NULL ON UPDATE CASCADE)" \
  "INSERT INTO users VALUES (1, 'Ada'), (2, 'Bob'); INSERT INTO tasks VALUES (1, 1)" a b
commit_sql a "UPDATE users SET id = 10 WHERE id = 1"
push_sql a "UPDATE tasks SET owner = 2"
[ -n "${CONTROL:-}" ] || run_command b branch unused
commit_sql b "UPDATE users SET id = 20 WHERE id = 1"
run_command b sync --on-conflict ours
commit_sql a "INSERT INTO users VALUES (1, 'Eve')"
assert_one_of "$(get_outcome a sync --on-conflict ours): $(query_rows a "SELECT name FROM tasks JOIN users ON users.id = owner")" "ok: Bob" "conflict: Bob"
