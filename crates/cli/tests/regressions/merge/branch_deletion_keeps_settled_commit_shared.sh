#!/usr/bin/env bash
# Promise: an outage may cost time, but never a right answer. A variant of node_pause_changes_result_of_ours.
# Cause: `branch -D` calls record_pushed_commits, which stores commits in doubt as pushed. A settlement does not remove them.
# CONTROL=1 leaves out the outage.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE tasks (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users ON DELETE SET NULL ON UPDATE CASCADE)" \
  "INSERT INTO users VALUES (1, 'Ada'), (2, 'Bob'); INSERT INTO tasks VALUES (1, 1)" a b
commit_sql a "UPDATE users SET id = 10 WHERE id = 1"
push_sql a "UPDATE tasks SET owner = 2"
run_command b branch unused
commit_sql b "UPDATE users SET id = 20 WHERE id = 1"
if [ -z "${CONTROL:-}" ]; then
  kill -STOP "${node_process_ids[1]}"
  get_outcome b push --retry-timeout 100ms
  kill -CONT "${node_process_ids[1]}"
fi
run_command b branch -D unused
run_command b sync --on-conflict ours
commit_sql a "INSERT INTO users VALUES (1, 'Eve')"
assert_one_of "$(get_outcome a sync --on-conflict ours): $(query_rows a "SELECT name FROM tasks JOIN users ON users.id = owner")" "ok: Bob" "conflict: Bob"
