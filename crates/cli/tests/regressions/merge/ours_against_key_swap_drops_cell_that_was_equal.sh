#!/usr/bin/env bash
# Promise (docs/merging.md): `ours` is refused if it would undo a key update whose commit wrote other cells of the row.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE steps (position INTEGER PRIMARY KEY, title TEXT, state TEXT)" \
  "INSERT INTO steps VALUES (1, 'build', 'open'), (2, 'test', 'open${CONTROL:-}')" a b
push_sql a "UPDATE steps SET position = 3 - position; UPDATE steps SET state = 'done' WHERE title = 'build'"
commit_sql b "UPDATE steps SET title = 'verify' WHERE position = 2"
try_command b sync --on-conflict ours
assert_one_of "$(query_remote "SELECT state FROM steps WHERE title = 'build'")" done
