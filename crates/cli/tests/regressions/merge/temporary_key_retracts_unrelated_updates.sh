#!/usr/bin/env bash
# Updates of different cells merge, also if one commit moved the rows to temporary keys and back.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE steps (position INTEGER PRIMARY KEY, title TEXT, state TEXT)" \
  "INSERT INTO steps VALUES (1, 'build', 'open'), (2, 'test', 'open'), (3, 'ship', 'open')" a b
reordering="UPDATE steps SET position = -position; UPDATE steps SET position = CASE position WHEN -1 THEN 2 WHEN -2 THEN 1 ELSE -position END"
[ "${CONTROL:-0}" != 1 ] || reordering="UPDATE steps SET position = 3 - position WHERE position < 3"
push_sql a "$reordering; UPDATE steps SET state = 'done' WHERE position = 3"
commit_sql b "UPDATE steps SET title = 'release' WHERE position = 3"
assert_one_of "$(get_outcome b sync --on-conflict ours): $(query_remote "SELECT * FROM steps ORDER BY position")" \
  "ok: 1,test,open;2,build,open;3,release,done"
