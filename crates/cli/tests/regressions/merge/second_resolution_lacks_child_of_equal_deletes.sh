#!/usr/bin/env bash
# Promise (merging.md#resolving): "A row that a cascade deleted returns once all of its parents have". It does not if two clones had
# deleted the first parent.
# CONTROL=1 leaves out the second delete of the issue.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE, author INTEGER REFERENCES users ON DELETE CASCADE)" \
  "INSERT INTO users VALUES (1, NULL); INSERT INTO issues VALUES (1, NULL); INSERT INTO comments VALUES (1, 1, 1)" a b c d
commit_sql a "DELETE FROM issues"
[ -n "${CONTROL:-}" ] || push_sql d "DELETE FROM issues"
push_sql a "DELETE FROM users"
commit_sql b "UPDATE issues SET title = 'keep'"
require_stop b "foreign_key comments 1" sync --on-conflict ours
require_discards b "comments 1;$([ -n "${CONTROL:-}" ] || echo "comments 1;issues 1;")issues 1;users 1" resolve --ours
run_command b sync --on-conflict ours
commit_sql c "UPDATE users SET name = 'keep'"
run_command c sync --on-conflict ours
assert_one_of "$(query_remote "SELECT title, name, (SELECT count(*) FROM comments) FROM issues, users")" keep,keep,1
