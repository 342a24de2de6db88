#!/usr/bin/env bash
# A choice for a key that an uncommitted change has since left lists their row, and keeps the uncommitted cells.
# CONTROL=1 inserts our row under their key.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE items (id INTEGER PRIMARY KEY, title TEXT, stock INTEGER MERGE SUM)" "INSERT INTO items VALUES (1, 'nut', 10)" a b
push_sql a "INSERT INTO items VALUES (7, 'bolt', 0)"
if [ -n "${CONTROL:-}" ]; then commit_sql b "DELETE FROM items; INSERT INTO items VALUES (7, 'nut', 10)"; else commit_sql b "UPDATE items SET id = 7"; fi
run_command b sql "UPDATE items SET id = 8, stock = stock + 100"
[ -n "${CONTROL:-}" ] || require_stop b "existence items 7" pull
require_discards b "items 7" pull --on-conflict ours
run_command b commit -m edit
push_sql b "INSERT INTO items VALUES (7, 'bolt', 0)"
assert_one_of "$(query_remote "SELECT * FROM items")" "7,bolt,0;8,nut,110"
