#!/usr/bin/env bash
# `ours` gives no child to a row that replaced its parent at a retired version, also if a migration has rekeyed the parents.
# CONTROL=1 has an unrelated migration.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT, name TEXT);
  CREATE TABLE grants (id INTEGER PRIMARY KEY, holder INTEGER REFERENCES users ON DELETE CASCADE, role TEXT)" \
  "INSERT INTO users VALUES (1, 'al', 'Alice'); INSERT INTO grants VALUES (1, 1, 'reader')" a b
commit_sql b "DELETE FROM users"
commit_sql b "INSERT INTO users VALUES (1, 'al', 'Albert')"
migration="ALTER TABLE users REKEY id FROM (login)"; [ -z "${CONTROL:-}" ] || migration="CREATE TABLE labels (id INTEGER PRIMARY KEY)"
publish_migration a "$migration"
run_command b migrate
sync_clones b
run_command a remote retire-version 1 --force
commit_sql a "UPDATE grants SET role = 'admin'"
try_command a sync --on-conflict ours || run_command a sync --on-conflict theirs
assert_one_of "$(query_remote "SELECT name FROM grants JOIN users ON holder = users.id")" "" Alice
