#!/usr/bin/env bash
# A copy's delete of an inherited uncommitted insert is delivered or reported, if the original has committed that insert.
# CONTROL=1 commits the insert in the copy first.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT)" "INSERT INTO users VALUES (1, 'Ann')" a
run_command a sql "INSERT INTO users VALUES (2, 'Bob')"
cp -a a b
run_command a commit -m edit
sync_clones a
[ -z "${CONTROL:-}" ] || run_command b commit -m edit
commit_sql b "DELETE FROM users WHERE id = 2"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT name FROM users")" "ok: Ann" "conflict: Ann;Bob"
