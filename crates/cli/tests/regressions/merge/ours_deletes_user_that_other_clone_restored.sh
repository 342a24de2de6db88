#!/usr/bin/env bash
# Promise (merging.md#resolving): `ours` keeps our conflicting writes. Clone b never deleted the user, and only edited an issue.
# Cause (f813b4b0): b's resolution confirms a's delete, so b's next `ours` undoes a's pushed revert of it, with a's later edit and all comments.
# CONTROL=1 leaves out the comment that has both parents.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE, author INTEGER REFERENCES users ON DELETE CASCADE)" \
  "INSERT INTO users VALUES (1, 'Ada'); INSERT INTO issues (id) VALUES (1), (2); INSERT INTO comments VALUES (1, 1 + ${CONTROL:-0}, 1), (2, 2, 1)" a b
commit_sql a "DELETE FROM issues WHERE id = 1"
push_sql a "DELETE FROM users"
commit_sql b "UPDATE issues SET title = 'keep' WHERE id = 1"
if [ -z "${CONTROL:-}" ]; then
  require_stop b "foreign_key comments 1" pull --on-conflict ours
  run_command b resolve --sql "DELETE FROM comments"
fi
run_command b pull --on-conflict ours
run_command a revert HEAD
push_sql a "UPDATE users SET name = 'Ada L'"
assert_one_of "$(get_outcome b sync --on-conflict ours): $(query_remote "SELECT name FROM users, comments WHERE comments.id = 2")" "ok: Ada L" "conflict: Ada L"
