#!/usr/bin/env bash
# A child that returns with one parent does not bring back its other parent, which was deleted after a rekey.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT); CREATE TABLE users (id TEXT PRIMARY KEY, name TEXT);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE, author TEXT REFERENCES users ON DELETE CASCADE)" \
  "INSERT INTO issues VALUES (1, 'old'); INSERT INTO users VALUES ('ada', 'Ada'), ('bob', 'Bob'); INSERT INTO comments VALUES (1, 1, 'ada'), (2, 1, 'bob')" a b
push_sql a "DELETE FROM issues"
commit_sql b "UPDATE issues SET title = 'new'"
if [ -z "${CONTROL:-}" ]; then
  publish_migration a "ALTER TABLE users REKEY id FROM (name)"
else
  publish_migration a "ALTER TABLE users ADD COLUMN email TEXT"
fi
push_sql a "DELETE FROM users WHERE name = 'Bob'"
assert_one_of "$(run_command b migrate; get_outcome b sync --on-conflict ours): $(query_remote "SELECT name, comments.id FROM users LEFT JOIN comments ON author = users.id")" \
  "ok: Ada,1" "conflict: Ada,"
