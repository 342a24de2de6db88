#!/usr/bin/env bash
# Under ON DUPLICATE KEEP, a row that resolve --sql inserts and an identical concurrent insert are two rows.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT);
  CREATE TABLE events (id UUID, issue TEXT, kind TEXT, CONTENT KEY id ON DUPLICATE KEEP)" "INSERT INTO issues VALUES ('a-1', 'old')" a b
insert_sql="INSERT INTO events (issue, kind) VALUES ('a-1', 'edited')"
push_sql a "UPDATE issues SET title = 'first'"
commit_sql b "UPDATE issues SET title = 'second'"
[ "$(get_outcome b sync)" = conflict ] || fail_setup "the sync has no conflict"
if [ -z "${CONTROL:-}" ]; then
  run_command b resolve --sql "UPDATE issues SET title = 'both'; $insert_sql"
else
  run_command b resolve --sql "UPDATE issues SET title = 'both'"
  commit_sql b "$insert_sql"
fi
sync_clones b
commit_sql a "$insert_sql"
assert_one_of "$(get_outcome a sync): $(query_remote "SELECT count(*) FROM events")" "ok: 2" "conflict: 1"
