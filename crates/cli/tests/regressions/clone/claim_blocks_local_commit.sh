#!/usr/bin/env bash
# A claim that waits for a paused remote blocks no commit of its clone.
. "$(dirname "$0")/../common.sh"
require_idle_machine
require_programs strace
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, owner TEXT)" "INSERT INTO t VALUES (1, NULL)" a
kill -STOP "${node_process_ids[1]}"
if [ -n "${CONTROL:-}" ]; then
  try_command a sql "UPDATE t SET owner = 'ada' WHERE id = 1" --commit edit --sync &
else
  try_claim a "UPDATE t SET owner = 'ada' WHERE id = 1 AND owner IS NULL" &
fi
sleep 1
assert_one_of "$(try_without_waiting a sql "INSERT INTO t VALUES (2, NULL)" --commit edit)" ok
assert_one_of "$(query_rows a "SELECT count(*) FROM t WHERE id = 2")" 1
