#!/usr/bin/env bash
# A copy does not silently deliver an inherited uncommitted insert that the original has deleted before its own sync.
# Cause: the original's insert and delete cancel out, so no commit tells the remote of the delete.
# CONTROL=1 commits the insert before the copy.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT)" "INSERT INTO users VALUES (1, 'Ann')" a
run_command a sql "INSERT INTO users VALUES (2, 'Bob')"
[ -z "${CONTROL:-}" ] || run_command a commit -m edit
cp -a a b
commit_sql a "DELETE FROM users WHERE id = 2"
sync_clones a
[ -n "${CONTROL:-}" ] || run_command b commit -m edit
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT name FROM users")" "ok: Ann" "conflict: Ann"
