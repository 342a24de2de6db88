#!/usr/bin/env bash
# When two successive renumberings lose a conflict, each row remains exactly once.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE steps (position INTEGER PRIMARY KEY, title TEXT, state TEXT)" \
  "INSERT INTO steps VALUES (1, 'build', 'open'), (2, 'test', 'open'), (3, 'ship', 'open')" a b
push_sql a "UPDATE steps SET position = position + 1"
[ "${CONTROL:-0}" = 1 ] || push_sql a "UPDATE steps SET position = position + 1"
commit_sql b "UPDATE steps SET state = 'done' WHERE title = 'build'"
assert_one_of "$(get_outcome b sync --on-conflict ours): $(query_remote "SELECT title, state FROM steps ORDER BY title")" \
  "ok: build,done;ship,open;test,open" "conflict: build,open;ship,open;test,open"
