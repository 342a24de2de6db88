#!/usr/bin/env bash
# When a key update loses, a new row that has since taken the new key stays.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO issues VALUES (1, 'old')" a b
push_sql a "UPDATE issues SET title = 'edited'"
new_id=$([ -n "${CONTROL:-}" ] && echo 8 || echo 7)
commit_sql b "UPDATE issues SET id = 7; DELETE FROM issues; INSERT INTO issues VALUES ($new_id, 'new')"
assert_one_of "$(get_outcome b sync --on-conflict theirs): $(query_remote "SELECT title FROM issues ORDER BY id")" "ok: edited;new"
