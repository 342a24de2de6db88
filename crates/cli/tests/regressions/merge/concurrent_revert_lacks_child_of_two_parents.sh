#!/usr/bin/env bash
# A row that a cascade deleted returns if one parent returns by a resolution and the other by a concurrent revert.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY); CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE, author INTEGER REFERENCES users ON DELETE CASCADE)" \
  "INSERT INTO users VALUES (1); INSERT INTO issues VALUES (1, NULL); INSERT INTO comments VALUES (1, 1, 1)" a b
commit_sql a "DELETE FROM issues"
push_sql a "DELETE FROM users"
delete_id=$(get_head_id a)
commit_sql b "UPDATE issues SET title = 'keep'"
require_stop b "foreign_key comments 1" sync --on-conflict ours
require_discards b "comments 1;issues 1;users 1" resolve --ours
run_command b sync --on-conflict ours
[ -z "${CONTROL:-}" ] || run_command a sync
run_command a revert "$delete_id"
run_command a sync
assert_one_of "$(query_remote "SELECT count(*) FROM comments")" 1
