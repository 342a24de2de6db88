#!/usr/bin/env bash
# Promise (merging.md): commits that agree merge. Clone a reverts both deletes, and clone b has only restored the issue.
# CONTROL=1 leaves out the comment that has both parents.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE, author INTEGER REFERENCES users ON DELETE CASCADE)" \
  "INSERT INTO users VALUES (1, 'Ada'); INSERT INTO issues (id) VALUES (1), (2); INSERT INTO comments VALUES (1, 1 + ${CONTROL:-0}, 1), (2, 2, 1)" a b
commit_sql a "DELETE FROM issues WHERE id = 1"
delete_id=$(get_head_id a)
push_sql a "DELETE FROM users"
run_command a revert HEAD
run_command a revert "$delete_id"
commit_sql b "UPDATE issues SET title = 'keep' WHERE id = 1"
if [ -z "${CONTROL:-}" ]; then
  require_stop b "foreign_key comments 1" sync --on-conflict ours
  require_discards b "comments 1;comments 2;issues 1;users 1" resolve --ours
fi
run_command b sync --on-conflict ours
assert_one_of "$(get_outcome a sync --on-conflict theirs): $(query_remote "SELECT name, count(*) FROM users, comments")" "ok: Ada,2"
