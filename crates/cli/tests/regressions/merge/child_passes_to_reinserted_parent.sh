#!/usr/bin/env bash
# A concurrent child of a deleted row does not pass to a different row that a later commit inserts under its key.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id TEXT PRIMARY KEY, name TEXT);
  CREATE TABLE grants (id INTEGER PRIMARY KEY, holder TEXT REFERENCES users ON DELETE CASCADE)" \
  "INSERT INTO users VALUES ('al', 'Alice')" a b
commit_sql a "DELETE FROM users"
push_sql a "INSERT INTO users VALUES ('al${CONTROL:-}', 'Albert')"
commit_sql b "INSERT INTO grants VALUES (1, 'al')"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT name FROM grants JOIN users ON holder = users.id")" "conflict: "
