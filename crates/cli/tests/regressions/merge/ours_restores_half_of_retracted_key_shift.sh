#!/usr/bin/env bash
# A write that wins against the retraction of a renumbering leaves each row exactly once.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE steps (position INTEGER PRIMARY KEY, title TEXT, state TEXT)" \
  "INSERT INTO steps VALUES (1, 'build', 'open'), (2, 'test', 'open'), (3, 'ship', 'open')" a b
offset=1; [ "${CONTROL:-0}" != 1 ] || offset=10
push_sql a "UPDATE steps SET position = position + $offset"
commit_sql a "UPDATE steps SET state = 'done' WHERE title = 'ship'"
commit_sql b "UPDATE steps SET state = 'done' WHERE title = 'build'"
run_command b sync --on-conflict ours
try_command a sync --on-conflict ours
assert_one_of "$(query_remote "SELECT title FROM steps ORDER BY title")" "build;ship;test"
