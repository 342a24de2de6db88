#!/usr/bin/env bash
# Promise: pausing a node may cost time, but never a right answer. The node pauses for 2 s during the sync of b, which succeeds.
# After the later `ours` of a, its own acknowledged assignment of the task to Bob is lost without an error.
# Cause: a push whose first attempt got no answer stays in doubt after `Conflicted`. list_shared_commits counts its commits as pushed,
# so `has_shared_commits` makes `ours` retract the losing writes, as a branch merge does.
# CONTROL=1 leaves out the pause.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE tasks (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users ON DELETE SET NULL ON UPDATE CASCADE)" \
  "INSERT INTO users VALUES (1, 'Ada'), (2, 'Bob'); INSERT INTO tasks VALUES (1, 1)" a b
commit_sql a "UPDATE users SET id = 10 WHERE id = 1"
push_sql a "UPDATE tasks SET owner = 2"
commit_sql b "UPDATE users SET id = 20 WHERE id = 1"
if [ -z "${CONTROL:-}" ]; then
  kill -STOP "${node_process_ids[1]}"
  { sleep 2; kill -CONT "${node_process_ids[1]}"; } &
fi
run_command b sync --on-conflict ours
commit_sql a "INSERT INTO users VALUES (1, 'Eve')"
assert_one_of "$(get_outcome a sync --on-conflict ours): $(query_rows a "SELECT name FROM tasks JOIN users ON users.id = owner")" "ok: Bob" "conflict: Bob"
