#!/usr/bin/env bash
# After `ours` against a key update, a revert of that commit leaves none of its cells.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE items (id INTEGER PRIMARY KEY, title TEXT, owner TEXT, stock INTEGER MERGE SUM)" \
  "INSERT INTO items VALUES (1, 'old', 'ada', 10)" a b
push_sql a "UPDATE items SET id = $([ -n "${CONTROL:-}" ] && echo 1 || echo 2), owner = 'mistake', stock = stock + 500"
commit_id=$(get_head_id a)
commit_sql b "UPDATE items SET title = 'new'"
try_command b sync --on-conflict ours
sync_clones a
assert_one_of "$(get_outcome a revert "$commit_id")" ok
sync_clones a
assert_one_of "$(query_remote "SELECT owner, stock FROM items")" "ada,10"
