#!/usr/bin/env bash
# Two clones that give one row different keys get a conflict or one row, also if a migration converted the keys between them.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE steps (position INTEGER PRIMARY KEY, title TEXT, state TEXT)" \
  "INSERT INTO steps VALUES (1, 'build', 'open'), (2, 'test', 'open'), (3, 'ship', 'open')" a b
migration="ALTER TABLE steps ALTER COLUMN position TYPE TEXT"
[ "${CONTROL:-0}" != 1 ] || migration="ALTER TABLE steps ADD COLUMN owner TEXT"
commit_sql b "UPDATE steps SET position = 7 WHERE title = 'test'"
publish_migration a "$migration"
push_sql a "UPDATE steps SET position = 8 WHERE title = 'test'"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT title FROM steps ORDER BY title")" "conflict: build;ship;test" "ok: build;ship;test"
