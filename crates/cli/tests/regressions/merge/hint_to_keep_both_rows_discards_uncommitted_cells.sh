#!/usr/bin/env bash
# Promise: the hint of a refused choice delivers the work.
# CONTROL=1 inserts our row under their key.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE items (id INTEGER PRIMARY KEY, title TEXT, stock INTEGER MERGE SUM)" "INSERT INTO items VALUES (1, 'nut', 10)" a b
push_sql a "INSERT INTO items VALUES (7, 'bolt', 0)"
if [ -n "${CONTROL:-}" ]; then commit_sql b "DELETE FROM items; INSERT INTO items VALUES (7, 'nut', 10)"; else commit_sql b "UPDATE items SET id = 7"; fi
run_command b sql "UPDATE items SET id = 8, stock = stock + 100"
output=$(try_command b pull --on-conflict ours 2>&1)
echo "$output"
run_command b commit -m edit
if [[ $output == *--theirs* ]]; then
  run_command b sync --on-conflict theirs
else
  try_command b sync || run_command b resolve --sql "UPDATE items SET id = 9 WHERE id = 7"
  push_sql b "UPDATE items SET id = 7 WHERE id = 9"
fi
assert_one_of "$(query_remote "SELECT * FROM items")" "7,bolt,0;8,nut,110"
