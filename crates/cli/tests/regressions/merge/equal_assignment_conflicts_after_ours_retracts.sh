#!/usr/bin/env bash
# A write that has overwritten a discarded one conflicts, even if it equals the winner. Its value stands after the choice.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE tasks (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users ON DELETE SET NULL)" \
  "INSERT INTO users (id) VALUES (1), (2), (3); INSERT INTO tasks VALUES (1, 1)" a b c
push_sql a "UPDATE tasks SET owner = 2"
sync_clones c
run_command b sql "UPDATE users SET name = 'Ada' WHERE id = 3"
commit_sql b "UPDATE tasks SET owner = 3"
run_command b sync --on-conflict ours
commit_sql c "UPDATE tasks SET owner = 3"
require_stop c "cell tasks 1"
require_discards c "tasks 1 owner;tasks 1 owner" sync --on-conflict theirs
assert_one_of "$(query_remote "SELECT owner FROM tasks")" 3
