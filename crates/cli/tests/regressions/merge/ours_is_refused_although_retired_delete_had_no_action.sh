#!/usr/bin/env bash
# `ours` cannot discard a retired delete, and changes nothing. The other side and an insert of the row keep the reassignment of its child.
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
if [ -z "${CONTROL:-}" ]; then
  require_stop a "existence users 1" sync --on-conflict ours
  require_discards a "users 1 name" sync --on-conflict theirs
  push_sql a "INSERT INTO users VALUES (1, 'Ada')"
else
  require_discards a "users 1" sync --on-conflict ours
fi
assert_one_of "$(query_remote "SELECT owner, (SELECT name FROM users WHERE id = 1) FROM tasks")" "2,Ada"
