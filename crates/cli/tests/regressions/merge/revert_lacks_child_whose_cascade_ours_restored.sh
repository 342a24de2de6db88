#!/usr/bin/env bash
# Promise (merging.md): "A row that a revert or a resolution restores gets back the children that an earlier resolution left deleted ...
# only because that row was absent". The clone has pulled everything before its revert.
# Cause (inferred): a's `ours` restores the cascade of the user's retracted delete because the issue is absent, and
# ActionSearch::list_candidates exempts every write that a resolution has restored.
# CONTROL=1 pulls the restored comment before the delete of the issue.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE, author INTEGER REFERENCES users ON DELETE CASCADE)" \
  "INSERT INTO users VALUES (1, NULL); INSERT INTO issues VALUES (1, NULL); INSERT INTO comments VALUES (1, 1, 1)" a b
push_sql a "DELETE FROM users"
commit_sql b "UPDATE users SET name = 'keep'"
run_command b sync --on-conflict ours
[ -z "${CONTROL:-}" ] || sync_clones a
commit_sql a "DELETE FROM issues"
delete_id=$(get_head_id a)
run_command a sync --on-conflict ours
run_command a revert "$delete_id"
sync_clones a
assert_one_of "$(query_remote "SELECT name, (SELECT count(*) FROM comments) FROM issues, users")" keep,1
