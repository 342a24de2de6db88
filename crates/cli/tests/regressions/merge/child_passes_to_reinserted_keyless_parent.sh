#!/usr/bin/env bash
# A concurrent child does not pass to a different row that takes its UNIQUE value in a table without a primary key.
# CONTROL=1 declares a primary key.
. "$(dirname "$0")/../common.sh"
constraint=UNIQUE; [ -z "${CONTROL:-}" ] || constraint="PRIMARY KEY"
create_database "CREATE TABLE users (login TEXT $constraint, name TEXT);
  CREATE TABLE grants (id INTEGER PRIMARY KEY, holder TEXT REFERENCES users (login))" "INSERT INTO users VALUES ('al', 'Alice')" a b
commit_sql a "DELETE FROM users"
push_sql a "INSERT INTO users VALUES ('al', 'Albert')"
commit_sql b "INSERT INTO grants VALUES (1, 'al')"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT name FROM grants JOIN users ON holder = login")" "conflict: "
