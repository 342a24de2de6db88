#!/usr/bin/env bash
# An uncommitted insert applies once if a copy of its clone pushes it, and the original migrates it and then changes its key.
# CONTROL=1 commits the inserts before the copy.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT)" "INSERT INTO users VALUES (1, 'Ann')" a b
run_command b sql "INSERT INTO users VALUES (2, 'Bob'), (4, 'Dee')"
[ -z "${CONTROL:-}" ] || run_command b commit -m edit
cp -a b copy
publish_migration a "UPDATE users SET name = upper(name)"
run_command b migrate
commit_sql b "UPDATE users SET id = 3 WHERE id = 2"
[ -n "${CONTROL:-}" ] || run_command copy commit -m edit
run_command copy sync --migrate
try_command b sync
run_command b sync
assert_one_of "$(query_remote "SELECT count(*) FROM users WHERE name = 'BOB'")" 1
