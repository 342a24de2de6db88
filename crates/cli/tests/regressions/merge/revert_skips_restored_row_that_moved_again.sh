#!/usr/bin/env bash
# Reverting a revert's revert removes its `ON DUPLICATE KEEP` row again, also if the row has moved to a second ordinal since.
# CONTROL=1 leaves out the insert that moves the row again.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE events (id UUID, kind TEXT, CONTENT KEY id ON DUPLICATE KEEP)" "" a b
insert="INSERT INTO events (kind) VALUES ('opened')"
push_sql a "$insert"
commit_sql b "$insert"
insert_id=$(get_head_id b)
run_command b pull
run_command b revert "$insert_id"
run_command b revert HEAD
restoring_id=$(get_head_id b)
[ -n "${CONTROL:-}" ] || push_sql a "$insert"
sync_clones b
row_count=$(query_rows b "SELECT count(*) FROM events")
assert_one_of "$(get_outcome b revert "$restoring_id"): $(query_rows b "SELECT count(*) FROM events")" "ok: $((row_count - 1))" "conflict: $row_count"
