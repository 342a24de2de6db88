#!/usr/bin/env bash
# An exchange of keys conflicts with a new child, also if the table has only key columns.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE lists (id INTEGER PRIMARY KEY${CONTROL:+, name TEXT});
  CREATE TABLE items (id TEXT PRIMARY KEY, list INTEGER REFERENCES lists ON UPDATE CASCADE)" \
  "INSERT INTO lists (id) VALUES (1), (2); INSERT INTO items VALUES ('x', 1), ('y', 2)" a b
push_sql a "UPDATE lists SET id = 3 - id"
commit_sql b "INSERT INTO items SELECT 'beside y', list FROM items WHERE id = 'y'"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT * FROM items ORDER BY id")" "conflict: x,2;y,1" "ok: beside y,1;x,2;y,1"
