#!/usr/bin/env bash
# A claim that waits for a paused remote blocks no explicit transaction of its clone that writes another row.
# CONTROL=1 runs the same statement without BEGIN and COMMIT.
. "$(dirname "$0")/../common.sh"
require_idle_machine
require_programs strace
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, owner TEXT)" "INSERT INTO t VALUES (1, NULL)" a
kill -STOP "${node_process_ids[1]}"
try_claim a "UPDATE t SET owner = 'ada' WHERE id = 1 AND owner IS NULL" &
sleep 1
sql="INSERT INTO t VALUES (2, NULL)"
[ -n "${CONTROL:-}" ] || sql="BEGIN; $sql; COMMIT"
assert_one_of "$(try_without_waiting a sql "$sql")" ok
