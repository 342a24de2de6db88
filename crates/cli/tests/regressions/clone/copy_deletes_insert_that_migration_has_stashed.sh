#!/usr/bin/env bash
# A copy's delete of an inherited uncommitted insert is delivered, also if the clone had migrated that insert before it was copied.
# CONTROL=1 commits the insert before the copy.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT)" "INSERT INTO users VALUES (1, 'Ann')" a b
run_command b sql "INSERT INTO users VALUES (2, 'Bob')"
publish_migration a "UPDATE users SET name = upper(name)"
run_command b migrate
[ -z "${CONTROL:-}" ] || run_command b commit -m edit
cp -a b copy
[ -n "${CONTROL:-}" ] || run_command b commit -m edit
sync_clones b
commit_sql copy "DELETE FROM users WHERE id = 2"
assert_one_of "$(get_outcome copy sync): $(query_remote "SELECT name FROM users")" "ok: ANN"
