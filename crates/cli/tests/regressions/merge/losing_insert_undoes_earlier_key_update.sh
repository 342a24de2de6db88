#!/usr/bin/env bash
# A row that loses a unique conflict does not take along the key update that freed its key.
# CONTROL=1 inserts another key.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE)" "INSERT INTO users VALUES (1, 'ada')" a b
push_sql a "INSERT INTO users VALUES (3, 'bob')"
commit_sql b "UPDATE users SET id = 2"
commit_sql b "INSERT INTO users VALUES (1${CONTROL:-}, 'bob')"
assert_one_of "$(get_outcome b sync --on-conflict theirs): $(query_remote "SELECT * FROM users")" "ok: 2,ada;3,bob"
