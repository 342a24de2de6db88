#!/usr/bin/env bash
# Promise (merging.md): resolve --sql is refused only if an action changes the child of the other row. This schema has no action.
# CONTROL=1 adds a WHERE clause.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE);
  CREATE TABLE sessions (id INTEGER PRIMARY KEY, login TEXT REFERENCES users (login))" "" a b
push_sql a "INSERT INTO users VALUES (1, 'sam'); INSERT INTO sessions VALUES (1, 'sam')"
commit_sql b "INSERT INTO users VALUES (2, 'sam'); INSERT INTO sessions VALUES (2, 'sam')"
try_command b sync
assert_one_of "$(get_outcome b resolve --sql "DELETE FROM sessions ${CONTROL:+WHERE login = login}; DELETE FROM users WHERE id = 2")" ok
