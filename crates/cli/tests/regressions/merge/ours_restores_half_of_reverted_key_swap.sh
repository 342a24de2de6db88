#!/usr/bin/env bash
# A write that wins against the revert of an exchange of keys loses no row and duplicates none.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE steps (position INTEGER PRIMARY KEY, title TEXT, state TEXT)" \
  "INSERT INTO steps VALUES (1, 'build', 'open'), (2, 'test', 'open'), (3, 'ship', 'open')" a b
sum=3; [ "${CONTROL:-0}" != 1 ] || sum=13
push_sql a "UPDATE steps SET position = $sum - position WHERE position < 3"
sync_clones b
run_command a revert HEAD
sync_clones a
commit_sql b "UPDATE steps SET state = 'done' WHERE title = 'test'"
assert_one_of "$(get_outcome b sync --on-conflict ours): $(query_remote "SELECT title, state FROM steps ORDER BY title")" \
  "ok: build,open;ship,open;test,done" "conflict: build,open;ship,open;test,open"
