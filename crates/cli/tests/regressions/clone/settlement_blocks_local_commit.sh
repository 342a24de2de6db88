#!/usr/bin/env bash
# A `branch` that settles a commit in doubt with a paused remote blocks no commit of its clone.
. "$(dirname "$0")/../common.sh"
require_idle_machine
require_programs strace
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a
commit_sql a "INSERT INTO t VALUES (1)"
kill -STOP "${node_process_ids[1]}"
[ -n "${CONTROL:-}" ] || try_command a sync --retry-timeout 1s
try_command a branch topic &
sleep 1
assert_one_of "$(try_without_waiting a sql "INSERT INTO t VALUES (2)" --commit edit)" ok
assert_one_of "$(query_rows a "SELECT count(*) FROM t WHERE id = 2")" 1
