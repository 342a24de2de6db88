#!/usr/bin/env bash
# Under ON DUPLICATE KEEP, two clones that delete a row and insert an identical one get two rows or a conflict, also at two schema versions.
. "$(dirname "$0")/../common.sh"
insert_sql="INSERT INTO events (kind) VALUES ('ping')"
create_database "CREATE TABLE events (id UUID, kind TEXT, CONTENT KEY id ON DUPLICATE KEEP)" "$insert_sql" a b
[ -n "${CONTROL:-}" ] || publish_migration a "CREATE TABLE unrelated (id TEXT PRIMARY KEY)"
for clone in a b; do
  commit_sql $clone "DELETE FROM events"
  commit_sql $clone "$insert_sql"
done
run_command a sync
assert_one_of "$(deliver_commits b): $(query_remote "SELECT count(*) FROM events")" "ok: 2" "conflict: 1"
