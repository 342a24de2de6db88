#!/usr/bin/env bash
# A second resolve --sql gives a MERGE SUM cell the assigned value, also if a side choice has changed the cell since the first.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT, views INTEGER MERGE SUM)" "INSERT INTO issues VALUES ('a-1', 'old', 0)" a b
push_sql a "UPDATE issues SET title = 'theirs'; INSERT INTO issues VALUES ('a-2', 'theirs', 1)"
commit_sql b "UPDATE issues SET title = 'ours'; INSERT INTO issues VALUES ('a-2', 'ours', 10)"
[ "$(get_outcome b sync)" = conflict ] || fail_setup "the sync has no conflict"
# A write to a row that both sides inserted chooses the side whose row is shown.
if [ -n "${CONTROL:-}" ]; then
  run_command b resolve --theirs issues a-2
else
  run_command b resolve --sql "UPDATE issues SET views = views + 1 WHERE id = 'a-2'"
fi
run_command b resolve --sql "UPDATE issues SET title = 'both' WHERE id = 'a-1'; UPDATE issues SET views = 50 WHERE id = 'a-2'"
assert_one_of "$(query_rows b "SELECT views FROM issues WHERE id = 'a-2'")" 50
