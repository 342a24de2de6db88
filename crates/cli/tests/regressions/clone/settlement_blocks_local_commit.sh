#!/usr/bin/env bash
# A `branch` that settles a commit in doubt with a paused remote blocks no commit of its clone.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a
commit_sql a "INSERT INTO t VALUES (1)"
kill -STOP "${node_process_ids[1]}"
[ -n "${CONTROL:-}" ] || try_command a sync --retry-timeout 1s
try_command a branch topic &
sleep 1
assert_ratio "ms for a commit / 1000" "$(measure_wall_ms try_command a sql "INSERT INTO t VALUES (2)" --commit edit)" 1000 3
assert_one_of "$(query_rows a "SELECT count(*) FROM t WHERE id = 2")" 1
