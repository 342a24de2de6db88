#!/usr/bin/env bash
# An unattended `ours` does not overrule the resolution that has restored a user and its comment. Once the delete of the issue is
# repeated, its revert restores that comment.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE, author INTEGER REFERENCES users ON DELETE CASCADE)" \
  "INSERT INTO users VALUES (1, NULL); INSERT INTO issues VALUES (1, NULL); INSERT INTO comments VALUES (1, 1, 1)" a b
push_sql a "DELETE FROM users"
commit_sql b "UPDATE users SET name = 'keep'"
run_command b sync --on-conflict ours
commit_sql a "DELETE FROM issues"
[ "$(get_outcome a sync --on-conflict ours)" = conflict ] || fail_setup "the policy did not stop"
run_command a merge --abort
run_command a sync --on-conflict theirs
push_sql a "DELETE FROM issues"
run_command a revert HEAD
sync_clones a
assert_one_of "$(query_remote "SELECT name, (SELECT count(*) FROM comments) FROM issues, users")" keep,1
