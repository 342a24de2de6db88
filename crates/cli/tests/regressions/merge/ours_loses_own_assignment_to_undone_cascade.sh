#!/usr/bin/env bash
# Promise (merging.md#resolving): a retracted write is undone "with the effects of its foreign key actions". Clone a's assignment lost only
# to the cascade of b's key update. When a's `ours` undoes that key update, the task silently passes from Bob to Ada in clone a.
# Cause (inferred): b's resolution now retracts the assignment, and nothing restores it when the action that had defeated it is undone.
# CONTROL=1 leaves out b's key update.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE tasks (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users ON DELETE SET NULL ON UPDATE CASCADE)" \
  "INSERT INTO users VALUES (1, 'Ada'), (2, 'Bob'); INSERT INTO tasks VALUES (1, 1)" a b
commit_sql a "UPDATE users SET id = 10 WHERE id = 1"
push_sql a "UPDATE tasks SET owner = 2"
[ -n "${CONTROL:-}" ] || commit_sql b "UPDATE users SET id = 20 WHERE id = 1"
run_command b sync --on-conflict ours
commit_sql a "INSERT INTO users VALUES (1, 'Eve')"
assert_one_of "$(get_outcome a sync --on-conflict ours): $(query_rows a "SELECT name FROM tasks JOIN users ON users.id = owner")" "ok: Bob" "conflict: Bob"
