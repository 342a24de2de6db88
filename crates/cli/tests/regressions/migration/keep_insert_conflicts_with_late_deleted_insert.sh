#!/usr/bin/env bash
# Under ON DUPLICATE KEEP, an insert merges with a late clone's insert and delete of an identical row, as it does without a migration.
. "$(dirname "$0")/../common.sh"
insert_sql="INSERT INTO events (kind) VALUES ('ping')"
create_database "CREATE TABLE events (id UUID, kind TEXT, CONTENT KEY id ON DUPLICATE KEEP)" "" a b
[ -n "${CONTROL:-}" ] || publish_migration a "CREATE TABLE unrelated (id TEXT PRIMARY KEY)"
commit_sql a "$insert_sql"
commit_sql b "$insert_sql"
commit_sql b "DELETE FROM events"
run_command b migrate
run_command b sync
assert_one_of "$(get_outcome a sync): $(query_remote "SELECT count(*) FROM events")" "ok: 1"
