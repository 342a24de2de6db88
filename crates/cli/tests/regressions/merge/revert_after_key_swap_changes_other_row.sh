#!/usr/bin/env bash
# Reverting an increment whose row has since exchanged its key with another row fails, or changes that row only.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE steps (position INTEGER PRIMARY KEY, title TEXT, minutes INTEGER NOT NULL DEFAULT 0 MERGE SUM)" \
  "INSERT INTO steps VALUES (1, 'build', 10), (2, 'test', 30)"
sum=3; [ "${CONTROL:-0}" != 1 ] || sum=13
commit_sql a "UPDATE steps SET minutes = minutes + 5 WHERE title = 'test'"
increment_id=$(get_head_id a)
commit_sql a "UPDATE steps SET position = $sum - position"
try_command a revert "$increment_id"
assert_one_of "$(query_rows a "SELECT title, minutes FROM steps ORDER BY title")" "build,10;test,35" "build,10;test,30"
