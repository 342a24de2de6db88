#!/usr/bin/env bash
# An exchange of keys conflicts with a concurrent late update of one of its rows, also if a migration recomputed the updated column.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE steps (position INTEGER PRIMARY KEY, title TEXT, state TEXT)" \
  "INSERT INTO steps VALUES (1, 'build', 'open'), (2, 'test', 'open')" a b
migration="UPDATE steps SET state = upper(state)"
[ "${CONTROL:-0}" != 1 ] || migration="ALTER TABLE steps ADD COLUMN owner TEXT"
commit_sql b "UPDATE steps SET state = 'done' WHERE title = 'test'"
publish_migration a "$migration"
commit_sql a "UPDATE steps SET position = 3 - position"
run_command b migrate
sync_clones b
assert_one_of "$(get_outcome a sync): $(query_remote "SELECT title, lower(state) FROM steps ORDER BY title")" \
  "ok: build,open;test,done" "conflict: build,open;test,done"
