#!/usr/bin/env bash
# A key update and its reversal that a reset has uncommitted do not conflict with an update of the row.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT UNIQUE)" "INSERT INTO users VALUES (1, 'ann'), (2, 'bob')" a b
commit_sql b "UPDATE users SET id = 5 WHERE id = 1"
commit_sql b "UPDATE users SET id = 1 WHERE id = 5"
run_command b reset ${CONTROL:+--hard} HEAD~2
push_sql a "UPDATE users SET name = 'anna' WHERE id = 1"
assert_one_of "$(get_outcome b sync): $(query_rows b "SELECT * FROM users ORDER BY id")" "ok: 1,anna;2,bob"
