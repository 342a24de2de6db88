#!/usr/bin/env bash
# A UNIQUE value that we corrected after a migration does not conflict, and its children follow the correction.
# Cause: constraints are checked at each version, and the old one lacks the correction.
# CONTROL=1 has no migration.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE);
  CREATE TABLE notes (id INTEGER PRIMARY KEY, login TEXT REFERENCES users (login) ON UPDATE CASCADE)" "" a b
push_sql a "INSERT INTO users VALUES (1, 'sam')"
commit_sql b "INSERT INTO users VALUES (2, 'sam'); INSERT INTO notes VALUES (1, 'sam')"
[ -n "${CONTROL:-}" ] || { publish_migration a "CREATE TABLE unrelated (id INTEGER PRIMARY KEY)"; run_command b migrate; }
commit_sql b "UPDATE users SET login = 'sam2' WHERE id = 2"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT login FROM notes")" "ok: sam2"
