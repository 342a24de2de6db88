#!/usr/bin/env bash
# A late update that is concurrent with an exchange of keys conflicts or follows its row, also if a migration converted the keys.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE steps (position INTEGER PRIMARY KEY, title TEXT, state TEXT)" \
  "INSERT INTO steps VALUES (1, 'build', 'open'), (2, 'test', 'open'), (3, 'ship', 'open')" a b
migration="ALTER TABLE steps ALTER COLUMN position TYPE TEXT"
[ "${CONTROL:-0}" != 1 ] || migration="ALTER TABLE steps ADD COLUMN owner TEXT"
commit_sql b "UPDATE steps SET state = 'done' WHERE title = 'test'"
publish_migration a "$migration"
push_sql a "UPDATE steps SET position = 3 - CAST(position AS INTEGER) WHERE title <> 'ship'"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT title, state FROM steps ORDER BY title")" \
  "ok: build,open;ship,open;test,done" "conflict: build,open;ship,open;test,open"
