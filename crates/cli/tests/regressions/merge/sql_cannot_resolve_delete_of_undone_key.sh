#!/usr/bin/env bash
# `resolve --sql` deletes a row whose key change was undone. The conflict of the key that neither side has needs a side.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE items (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO items VALUES (1, 'one')" a b
push_sql a "UPDATE items SET id = 5"
sync_clones b
commit_sql b "DELETE FROM items"
run_command a revert HEAD
sync_clones a
require_stop b "existence items 5"
if [ -n "${CONTROL:-}" ]; then try_command b resolve --ours; else try_command b resolve --sql "DELETE FROM items WHERE id IN (1, 5)"; fi
[ -n "${CONTROL:-}" ] || require_discards b "items 5;items 5" resolve --theirs
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT count(*) FROM items")" "ok: 0"
