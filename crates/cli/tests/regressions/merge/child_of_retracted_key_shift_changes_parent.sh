#!/usr/bin/env bash
# When a renumbering loses, a child that its author added afterwards stays with its parent or is retracted.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE steps (position INTEGER PRIMARY KEY, title TEXT, state TEXT);
  CREATE TABLE notes (id TEXT PRIMARY KEY, step INTEGER REFERENCES steps ON UPDATE CASCADE)" \
  "INSERT INTO steps VALUES (1, 'build', 'open'), (2, 'test', 'open')" a b
offset=1; [ "${CONTROL:-0}" != 1 ] || offset=10
push_sql a "UPDATE steps SET state = 'done' WHERE title = 'build'"
commit_sql b "UPDATE steps SET position = position + $offset"
commit_sql b "INSERT INTO notes SELECT 'note', position FROM steps WHERE title = 'build'"
assert_one_of "$(get_outcome b sync --on-conflict theirs): $(query_remote "SELECT title FROM notes JOIN steps ON step = position")" "ok: build" "ok: "
