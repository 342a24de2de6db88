#!/usr/bin/env bash
# A restored row does not get the cascaded child of a later row with its key.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id TEXT PRIMARY KEY, name TEXT, note TEXT);
  CREATE TABLE grants (id INTEGER PRIMARY KEY, holder TEXT REFERENCES users ON DELETE CASCADE)" \
  "INSERT INTO users VALUES ('al', 'Alice', NULL)" a b
commit_sql a "DELETE FROM users"
commit_sql a "INSERT INTO users VALUES ('al', 'Albert', NULL); INSERT INTO grants VALUES (1, 'al')"
[ -z "${CONTROL:-}" ] || commit_sql a "DELETE FROM grants"
push_sql a "DELETE FROM users"
commit_sql b "UPDATE users SET note = 'edited'"
try_command b sync --on-conflict ours
assert_one_of "$(query_remote "SELECT name FROM grants JOIN users ON holder = users.id")" ""
