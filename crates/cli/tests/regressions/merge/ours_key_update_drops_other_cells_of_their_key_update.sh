#!/usr/bin/env bash
# Promise (docs/merging.md): `ours` is refused if it would undo a key update whose commit wrote other cells of the row.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE items (id INTEGER PRIMARY KEY, title TEXT, note TEXT, stock INTEGER MERGE SUM)" "INSERT INTO items VALUES (1, 'old', NULL, 10)" a b
push_sql a "UPDATE items SET id = 2, title = 'new', stock = stock + 100"
commit_sql b "UPDATE items SET $([ -n "${CONTROL:-}" ] && echo note || echo id) = 3"
try_command b sync --on-conflict ours
assert_one_of "$(query_remote "SELECT title, stock FROM items")" "new,110"
