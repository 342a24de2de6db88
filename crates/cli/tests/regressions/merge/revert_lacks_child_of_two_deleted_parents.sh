#!/usr/bin/env bash
# A row that a cascade deleted returns once the deletes of both of its parents have lost or are reverted.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE watches (issue INTEGER REFERENCES issues ON DELETE CASCADE ON UPDATE CASCADE,
    watcher INTEGER REFERENCES users ON DELETE CASCADE ON UPDATE CASCADE, PRIMARY KEY (issue, watcher))" \
  "INSERT INTO issues VALUES (1, NULL); INSERT INTO users VALUES (2, NULL); INSERT INTO watches VALUES (1, 2)" a b
push_sql a "DELETE FROM issues"
if [ -z "${CONTROL:-}" ]; then
  push_sql a "DELETE FROM users"
  delete_id=$(get_head_id a)
fi
commit_sql b "UPDATE issues SET title = 'edited'"
if [ -z "${CONTROL:-}" ]; then
  require_stop b "foreign_key watches 1 2" sync --on-conflict ours
  require_discards b "issues 1;users 2;watches 1 2" resolve --ours
fi
run_command b sync --on-conflict ours
[ -n "${CONTROL:-}" ] || run_command b revert "$delete_id"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT * FROM issues, users, watches")" "ok: 1,edited,2,,1,2"
