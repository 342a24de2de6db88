#!/usr/bin/env bash
# A late child conflicts with the reuse of its UNIQUE value, also if a migration has rewritten that value.
# CONTROL=1 rewrites another column.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE, note TEXT);
  CREATE TABLE grants (id INTEGER PRIMARY KEY, holder TEXT REFERENCES users (login) ON UPDATE CASCADE)" \
  "INSERT INTO users (id, login) VALUES (1, 'al'), (2, 'bo')" a b
commit_sql b "INSERT INTO grants VALUES (1, 'al')"
column=login; [ -z "${CONTROL:-}" ] || column=note
publish_migration a "UPDATE users SET $column = upper($column)"
push_sql a "UPDATE users SET login = (SELECT login FROM users other WHERE other.id != users.id)"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT users.id FROM grants JOIN users ON holder = login")" "conflict: "
