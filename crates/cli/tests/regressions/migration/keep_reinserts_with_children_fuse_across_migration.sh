#!/usr/bin/env bash
# Under ON DUPLICATE KEEP, two reinserts of an identical row at two schema versions stay two rows or conflict, also if each has a child.
# CONTROL=1 leaves out the children.
. "$(dirname "$0")/../common.sh"
insert_sql="INSERT INTO events (kind) VALUES ('ping')"
create_database "CREATE TABLE events (id UUID, kind TEXT, CONTENT KEY id ON DUPLICATE KEEP);
  CREATE TABLE notes (id TEXT PRIMARY KEY, event_id UUID REFERENCES events ON DELETE CASCADE ON UPDATE CASCADE)" "$insert_sql" a b
publish_migration a "CREATE TABLE unrelated (id TEXT PRIMARY KEY)"
for clone in a b; do
  commit_sql $clone "DELETE FROM events"
  commit_sql $clone "$insert_sql"
  [ -n "${CONTROL:-}" ] || commit_sql $clone "INSERT INTO notes SELECT '$clone', id FROM events"
done
run_command a sync
assert_one_of "$(deliver_commits b): $(query_remote "SELECT count(*) FROM events")" "ok: 2" "conflict: 1"
