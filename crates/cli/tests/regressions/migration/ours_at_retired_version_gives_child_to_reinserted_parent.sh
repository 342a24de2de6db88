#!/usr/bin/env bash
# `ours` gives no child to a row that replaced its parent at a retired version.
# CONTROL=1 leaves out the retirement.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id TEXT PRIMARY KEY, name TEXT);
  CREATE TABLE grants (id INTEGER PRIMARY KEY, holder TEXT REFERENCES users ON DELETE CASCADE, role TEXT)" \
  "INSERT INTO users VALUES ('al', 'Alice'); INSERT INTO grants VALUES (1, 'al', 'reader')" a b
commit_sql b "DELETE FROM users"
commit_sql b "INSERT INTO users VALUES ('al', 'Albert')"
publish_migration a "CREATE TABLE labels (id INTEGER PRIMARY KEY)"
run_command b migrate
sync_clones a b
[ -n "${CONTROL:-}" ] || run_command a remote retire-version 1
commit_sql a "UPDATE grants SET role = 'admin'"
try_command a sync --on-conflict ours
assert_one_of "$(query_remote "SELECT name FROM grants JOIN users ON holder = users.id")" "" Alice
