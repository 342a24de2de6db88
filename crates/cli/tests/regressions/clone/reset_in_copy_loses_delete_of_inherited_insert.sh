#!/usr/bin/env bash
# A copy's delete of an inherited uncommitted insert is delivered or reported, also if the copy resets its commit and commits again.
# Cause: the reset removes the mark of the inherited commits, so the insert and its delete cancel out.
# CONTROL=1 omits the reset.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT)" "INSERT INTO users VALUES (1, 'Ann')" a
run_command a sql "INSERT INTO users VALUES (2, 'Bob')"
cp -a a b
run_command a commit -m edit
sync_clones a
commit_sql b "DELETE FROM users WHERE id = 2"
[ -n "${CONTROL:-}" ] || run_command b reset HEAD~1
commit_sql b "INSERT INTO users VALUES (3, 'Cy')"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT name FROM users")" "ok: Ann;Cy" "conflict: Ann;Bob"
