#!/usr/bin/env bash
# Concurrent upserts that increment a cell without a merge rule conflict, also if one side has incremented it twice.
# CONTROL=1 leaves out the second increment of clone a.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE hits (page TEXT PRIMARY KEY, hit_count INTEGER)" "" a b
increment="INSERT INTO hits VALUES ('home', 1) ON CONFLICT DO UPDATE SET hit_count = hit_count + 1"
push_sql a "$increment"
[ -n "${CONTROL:-}" ] || push_sql a "$increment"
remote_count=$(query_remote "SELECT hit_count FROM hits")
commit_sql b "$increment"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT hit_count FROM hits")" "conflict: $remote_count" "ok: $((remote_count + 1))"
