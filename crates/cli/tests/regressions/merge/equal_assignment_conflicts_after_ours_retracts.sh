#!/usr/bin/env bash
# Promise (merging.md): equal values merge, and "a retracted write does not affect a third clone".
# Both sides have owner = 3, but c's sync reports a `cell` conflict.
# Cause: has_possible_action takes a plain assignment for an action if its commit writes any row of the parent
# table. `ours` then retracts the losing write, and c's write, which had overwritten that one, is stale.
# CONTROL=1 leaves out the write to users.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE tasks (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users ON DELETE SET NULL)" \
  "INSERT INTO users (id) VALUES (1), (2), (3); INSERT INTO tasks VALUES (1, 1)" a b c
push_sql a "UPDATE tasks SET owner = 2"
sync_clones c
[ -n "${CONTROL:-}" ] || run_command b sql "UPDATE users SET name = 'Ada' WHERE id = 3"
commit_sql b "UPDATE tasks SET owner = 3"
run_command b sync --on-conflict ours
commit_sql c "UPDATE tasks SET owner = 3"
assert_one_of "$(get_outcome c sync)" ok
