#!/usr/bin/env bash
# Concurrent writes of two copies of a clone conflict, also if the clone had an uncommitted insert when it was copied.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT)" "INSERT INTO issues VALUES (1, NULL)" a
run_command a sql "INSERT INTO issues VALUES (2, NULL)"
[ -z "${CONTROL:-}" ] || run_command a commit -m edit
cp -a a b
push_sql a "UPDATE issues SET owner = 'ada' WHERE id = 1 AND owner IS NULL"
commit_sql b "UPDATE issues SET owner = 'bob' WHERE id = 1 AND owner IS NULL"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT owner FROM issues WHERE id = 1")" "conflict: ada"
