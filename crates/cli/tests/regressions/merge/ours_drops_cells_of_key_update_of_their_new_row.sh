#!/usr/bin/env bash
# Promise (docs/merging.md): `ours` is refused if it would undo a key update whose commit wrote other cells of the row.
# CONTROL=1 pulls the insert first.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE items (id INTEGER PRIMARY KEY, title TEXT, stock INTEGER MERGE SUM)" "" a b
push_sql a "INSERT INTO items VALUES (1, 'bolt', 10)"
[ -z "${CONTROL:-}" ] || sync_clones b
push_sql a "UPDATE items SET id = 2, stock = stock + 100"
commit_sql b "INSERT INTO items VALUES (2, 'nut', 0)"
try_command b sync --on-conflict ours
assert_one_of "$(query_remote "SELECT stock FROM items WHERE title = 'bolt'")" 110
