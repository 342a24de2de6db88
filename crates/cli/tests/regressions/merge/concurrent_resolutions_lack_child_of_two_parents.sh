#!/usr/bin/env bash
# Promise (merging.md#resolving): "A row that a cascade deleted returns once all of its parents have". It does not if the two resolutions
# are concurrent. The known concurrent_revert_lacks_child_of_two_parents needs a revert, and this case does not.
# CONTROL=1 leaves out the pull.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE, author INTEGER REFERENCES users ON DELETE CASCADE)" \
  "INSERT INTO users VALUES (1, NULL); INSERT INTO issues VALUES (1, NULL); INSERT INTO comments VALUES (1, 1, 1)" a b c d
commit_sql a "DELETE FROM issues"
push_sql a "DELETE FROM users"
commit_sql b "UPDATE issues SET title = 'keep'"
commit_sql c "UPDATE users SET name = 'keep'"
[ -n "${CONTROL:-}" ] || run_command c pull --on-conflict ours
require_stop b "foreign_key comments 1" sync --on-conflict ours
require_discards b "comments 1;issues 1;users 1" resolve --ours
run_command b sync --on-conflict ours
run_command c sync --on-conflict ours
assert_one_of "$(query_remote "SELECT title, name, (SELECT count(*) FROM comments) FROM issues, users")" keep,keep,1
