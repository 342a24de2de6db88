#!/usr/bin/env bash
# A new child does not pass to a different row that takes its UNIQUE value in a table without a primary key, also if the
# delete that had released the value has lost against a rename. PLAIN=1 leaves out the REPLACE, and CONTROL=1 the rename.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (login TEXT UNIQUE, name TEXT);
  CREATE TABLE grants (id INTEGER PRIMARY KEY, holder TEXT REFERENCES users (login))" "INSERT INTO users VALUES ('al', 'Alice')" a b c
commit_sql b "INSERT INTO grants VALUES (1, 'al')"
commit_sql a "DELETE FROM users"
push_sql a "INSERT INTO users VALUES ('al', 'Albert')"
[ -n "${CONTROL:-}" ] || commit_sql c "UPDATE users SET login = 'alice'"
run_command c sync --on-conflict ours
[ -n "${PLAIN:-}" ] || push_sql c "REPLACE INTO users VALUES ('al', 'Albert Smith')"
assert_one_of "$(get_outcome b sync): $(query_rows b "SELECT name FROM grants JOIN users ON holder = login")" "conflict: Alice"
