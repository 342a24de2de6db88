#!/usr/bin/env bash
# `ours` does not restore cells that a second key update has corrected.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE items (id INTEGER PRIMARY KEY, title TEXT, owner TEXT, stock INTEGER MERGE SUM)" \
  "INSERT INTO items VALUES (1, 'old', 'ada', 10)" a b
push_sql a "UPDATE items SET id = $([ -n "${CONTROL:-}" ] && echo 1 || echo 2), owner = 'mistake', stock = stock + 500"
push_sql a "UPDATE items SET id = 1, owner = 'ada', stock = stock - 500"
commit_sql b "UPDATE items SET title = 'new'"
assert_one_of "$(get_outcome b sync --on-conflict ours): $(query_remote "SELECT * FROM items")" "ok: 1,new,ada,10" "conflict: 1,old,ada,10"
