#!/usr/bin/env bash
# An update conflicts if its row was replaced under a temporary key and the new row took the former key.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, owner TEXT)" "INSERT INTO issues VALUES (1, 'old', NULL)" a b
new_id=$([ -n "${CONTROL:-}" ] && echo 8 || echo 7)
push_sql a "UPDATE issues SET id = 7; DELETE FROM issues; INSERT INTO issues VALUES ($new_id, 'new', NULL); UPDATE issues SET id = 1"
commit_sql b "UPDATE issues SET owner = 'ada'"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT * FROM issues")" "conflict: 1,new,"
