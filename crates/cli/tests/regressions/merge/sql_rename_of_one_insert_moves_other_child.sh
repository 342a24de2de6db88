#!/usr/bin/env bash
# If `resolve --sql` gives one of two conflicting inserts another key, the cascade does not take the child of the other insert.
# CONTROL=1 gives only the renamed row a child.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id TEXT PRIMARY KEY, issue_id INTEGER REFERENCES issues ON UPDATE CASCADE)" "" a b
push_sql a "INSERT INTO issues VALUES (1, 'a'); INSERT INTO comments VALUES ('a', 1)"
commit_sql b "INSERT INTO issues VALUES (1, 'b')"
[ -n "${CONTROL:-}" ] || commit_sql b "INSERT INTO comments VALUES ('b', 1)"
[ "$(get_outcome b sync)" = conflict ] || fail_setup "the inserts do not conflict"
try_command b resolve --sql "UPDATE issues SET id = 2 WHERE id = 1; INSERT INTO issues VALUES (1, 'b')"
assert_one_of "$(query_rows b "SELECT count(*) FROM comments JOIN issues ON issues.id = issue_id WHERE comments.id <> title")" 0
