#!/usr/bin/env bash
# An uncommitted insert of a copied clone applies once, also if the copy changes its key and keeps another inherited insert.
# CONTROL=1 commits the inserts in the copy first.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT)" "INSERT INTO users VALUES (1, 'Ann')" a
run_command a sql "INSERT INTO users VALUES (2, 'Bob'), (4, 'Dee')"
cp -a a b
run_command a commit -m edit
sync_clones a
[ -z "${CONTROL:-}" ] || run_command b commit -m edit
commit_sql b "UPDATE users SET id = 3 WHERE id = 2"
try_command b sync
try_command b sync
assert_one_of "$(query_remote "SELECT count(*) FROM users WHERE name = 'Bob'")" 1
