#!/usr/bin/env bash
# Two choices against one key update count its increment once.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE items (id INTEGER PRIMARY KEY, title TEXT, owner TEXT, stock INTEGER MERGE SUM)" \
  "INSERT INTO items VALUES (1, 'old', NULL, 10)" a b c
push_sql a "UPDATE items SET id = 2, stock = stock + 5"
commit_sql b "UPDATE items SET title = 'new'"
commit_sql c "UPDATE items SET owner = 'ada'"
try_command b pull --on-conflict ours || run_command b pull --on-conflict theirs
[ -z "${CONTROL:-}" ] || sync_clones b
try_command c pull --on-conflict ours
sync_clones b
assert_one_of "$(get_outcome c sync): $(query_remote "SELECT stock FROM items")" "ok: 15" "conflict: 15"
