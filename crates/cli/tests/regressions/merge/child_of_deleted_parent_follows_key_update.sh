#!/usr/bin/env bash
# A new child of a deleted parent conflicts, although a later key update has given that key to another row.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users)" \
  "INSERT INTO users VALUES (1, 'ada'), (2, 'bob')" a b
push_sql a "DELETE FROM users WHERE name = 'bob'"
[ -n "${CONTROL:-}" ] || push_sql a "UPDATE users SET id = 2 WHERE name = 'ada'"
commit_sql b "INSERT INTO issues SELECT 1, id FROM users WHERE name = 'bob'"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT name FROM issues JOIN users ON users.id = owner")" "conflict: "
