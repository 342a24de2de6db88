#!/usr/bin/env bash
# `resolve --sql` resolves a conflict by writing its row.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE items (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO items VALUES (1, 'one')" a b
push_sql a "UPDATE items SET id = 5"
sync_clones b
commit_sql b "DELETE FROM items"
run_command a revert HEAD
sync_clones a
try_command b sync
if [ -n "${CONTROL:-}" ]; then try_command b resolve --ours; else try_command b resolve --sql "DELETE FROM items WHERE id IN (1, 5)"; fi
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT count(*) FROM items")" "ok: 0"
