#!/usr/bin/env bash
# Promise (docs/merging.md): if `--sql` keeps a deleted row, the updates from before its delete apply; every commit adds its difference to a MERGE SUM cell.
# Cause: subtract_increments discards the error of its second run (`.ok()`), and then takes every increment, in all rows, for an assignment.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE items (id INTEGER PRIMARY KEY, title TEXT, stock INTEGER MERGE SUM CHECK (stock >= 0))" \
  "INSERT INTO items VALUES (1, 'old', 1${CONTROL:+0}0), (2, 'old', 100)" a b
commit_sql b "UPDATE items SET stock = stock - 8"
commit_sql b "DELETE FROM items"
push_sql a "UPDATE items SET title = 'new'"
try_command b sync || try_command b resolve --sql "UPDATE items SET stock = stock - 5"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT stock FROM items WHERE id = 2")" "ok: 87" "conflict: 100"
