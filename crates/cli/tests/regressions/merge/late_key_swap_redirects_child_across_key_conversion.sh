#!/usr/bin/env bash
# A late exchange of keys conflicts with a new child, also if a migration in between converts the keys.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE steps (id INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE notes (id TEXT PRIMARY KEY, step INTEGER REFERENCES steps ON UPDATE CASCADE)" \
  "INSERT INTO steps VALUES (1, 'build'), (2, 'test')" a b
commit_sql b "UPDATE steps SET id = 3 - id"
if [ -z "${CONTROL:-}" ]; then
  publish_migration a "ALTER TABLE steps ALTER COLUMN id TYPE TEXT"
else
  publish_migration a "CREATE TABLE unrelated (id TEXT PRIMARY KEY)"
fi
push_sql a "INSERT INTO notes SELECT 'of test', id FROM steps WHERE title = 'test'"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT title FROM notes JOIN steps ON step = steps.id")" "conflict: test" "ok: test"
