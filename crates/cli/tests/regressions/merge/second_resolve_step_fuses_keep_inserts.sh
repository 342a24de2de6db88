#!/usr/bin/env bash
# Under ON DUPLICATE KEEP, the inserts of two resolutions never become one row. They conflict, and the repeated one is a second row.
# CONTROL=1 leaves out the second write to the event.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE events (id UUID, kind TEXT, CONTENT KEY id ON DUPLICATE KEEP)" "INSERT INTO issues (id) VALUES (1), (2)" a b c
push_sql a "UPDATE issues SET title = 'a'"
edit="; UPDATE events SET kind = 'resolved'"; [ -z "${CONTROL:-}" ] || edit=
for clone in b c; do
  commit_sql $clone "UPDATE issues SET title = '$clone'"
  try_command $clone pull
  try_command $clone resolve --sql "UPDATE issues SET title = 'both' WHERE id = 1; INSERT INTO events (kind) VALUES ('resolving')"
  run_command $clone resolve --sql "UPDATE issues SET title = 'both' WHERE id = 2$edit"
done
sync_clones b
require_stop c "existence events"
run_command c resolve --theirs
push_sql c "INSERT INTO events (kind) VALUES ('resolving')$edit"
assert_one_of "$(query_remote "SELECT count(*) FROM events")" 2
