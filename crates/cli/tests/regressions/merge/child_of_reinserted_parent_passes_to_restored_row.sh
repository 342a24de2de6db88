#!/usr/bin/env bash
# A concurrent child of a reinserted row does not pass to the earlier row that a resolution restores.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id TEXT PRIMARY KEY, name TEXT, note TEXT);
  CREATE TABLE grants (id INTEGER PRIMARY KEY, holder TEXT REFERENCES users ON DELETE CASCADE)" \
  "INSERT INTO users VALUES ('al', 'Alice', NULL)" a b
commit_sql a "DELETE FROM users"
push_sql a "INSERT INTO users VALUES ('al', 'Albert', NULL)"
commit_sql a "INSERT INTO grants VALUES (2, 'al')"
[ -z "${CONTROL:-}" ] || run_command a sync
commit_sql b "INSERT INTO grants VALUES (1, 'al')"
try_command b sync --on-conflict ours
try_command a sync
assert_one_of "$(query_remote "SELECT name FROM grants JOIN users ON holder = users.id WHERE grants.id = 2")" "" Albert
