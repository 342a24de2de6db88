#!/usr/bin/env bash
# A late child conflicts with the reuse of a rewritten UNIQUE value, also if its new holder has a concurrent write before the migration.
# Cause: read_value_writes_from cannot tell whether an older write has given the value to that row.
# CONTROL=1 leaves out that write.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE, note TEXT);
  CREATE TABLE grants (id INTEGER PRIMARY KEY, holder TEXT REFERENCES users (login) ON UPDATE CASCADE)" \
  "INSERT INTO users (id, login) VALUES (1, 'al'), (2, 'bo')" a b
commit_sql b "INSERT INTO grants VALUES (1, 'al')"
[ -n "${CONTROL:-}" ] || push_sql a "UPDATE users SET note = 'edited' WHERE id = 2"
publish_migration a "UPDATE users SET login = upper(login)"
push_sql a "UPDATE users SET login = (SELECT login FROM users other WHERE other.id != users.id)"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT users.id FROM grants JOIN users ON holder = login")" "conflict: "
