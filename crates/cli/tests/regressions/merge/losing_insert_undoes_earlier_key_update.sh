#!/usr/bin/env bash
# A row that loses a unique conflict takes along the key update that freed its key, and the choice lists it.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE)" "INSERT INTO users VALUES (1, 'ada')" a b
push_sql a "INSERT INTO users VALUES (3, 'bob')"
commit_sql b "UPDATE users SET id = 2"
commit_sql b "INSERT INTO users VALUES (1, 'bob')"
require_discards b "users 1;users 1;users 2" sync --on-conflict theirs
push_sql b "UPDATE users SET id = 2 WHERE id = 1"
assert_one_of "$(query_remote "SELECT * FROM users")" "2,ada;3,bob"
