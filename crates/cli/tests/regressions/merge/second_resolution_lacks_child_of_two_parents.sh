#!/usr/bin/env bash
# A row that a cascade deleted returns if two resolutions restore one of its parents each.
# CONTROL=1 restores both parents in one resolution.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE, author INTEGER REFERENCES users ON DELETE CASCADE)" \
  "INSERT INTO users VALUES (1, NULL); INSERT INTO issues VALUES (1, NULL); INSERT INTO comments VALUES (1, 1, 1)" a b c
commit_sql a "DELETE FROM issues"
push_sql a "DELETE FROM users"
commit_sql b "UPDATE issues SET title = 'keep'"
[ -z "${CONTROL:-}" ] || commit_sql b "UPDATE users SET name = 'keep'"
if [ -z "${CONTROL:-}" ]; then
  require_stop b "foreign_key comments 1" sync --on-conflict ours
  require_discards b "comments 1;issues 1;users 1" resolve --ours
fi
run_command b sync --on-conflict ours
commit_sql c "UPDATE users SET name = 'keep'"
run_command c sync --on-conflict ours
assert_one_of "$(query_remote "SELECT count(*) FROM comments")" 1
