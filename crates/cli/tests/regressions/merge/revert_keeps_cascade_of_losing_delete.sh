#!/usr/bin/env bash
# A row that two concurrent cascades deleted returns once one delete has lost and the other is reverted.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE watches (issue INTEGER REFERENCES issues ON DELETE CASCADE ON UPDATE CASCADE,
    watcher INTEGER REFERENCES users ON DELETE CASCADE ON UPDATE CASCADE, PRIMARY KEY (issue, watcher))" \
  "INSERT INTO issues VALUES (1, NULL); INSERT INTO users VALUES (2, NULL); INSERT INTO watches VALUES (1, 2)" a b
commit_sql b "UPDATE users SET name = 'ada'"
commit_sql b "DELETE FROM issues"
delete_id=$(get_head_id b)
[ -n "${CONTROL:-}" ] || push_sql a "DELETE FROM users"
run_command b sync --on-conflict ours
run_command b revert "$delete_id"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT * FROM issues, users, watches")" "ok: 1,,2,ada,1,2"
