#!/usr/bin/env bash
# A reference conflicts with a reinsert of its parent's key, also if a migration has replaced the columns in which the rows differ.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id TEXT PRIMARY KEY, name TEXT);
  CREATE TABLE grants (id INTEGER PRIMARY KEY, holder TEXT REFERENCES users ON DELETE CASCADE)" "INSERT INTO users VALUES ('al', 'Alice')" a b
commit_sql b "INSERT INTO grants VALUES (1, 'al')"
push_sql a "DELETE FROM users"
drop="ALTER TABLE users DROP COLUMN name"; [ -z "${CONTROL:-}" ] || drop=
publish_migration a "ALTER TABLE users ADD COLUMN display_name TEXT; UPDATE users SET display_name = upper(name); $drop"
push_sql a "INSERT INTO users (id, display_name) VALUES ('al', 'ALBERT')"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT display_name FROM grants JOIN users ON holder = users.id")" "conflict: "
