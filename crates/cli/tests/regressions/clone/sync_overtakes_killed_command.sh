#!/usr/bin/env bash
# A sync starts while the process of a killed script still has its locks, as a daemon's worker does for a moment after its command
# has exited. That sync reports the script, which takes effect.
# CONTROL=1 starts the sync after the process has ended.
. "$(dirname "$0")/../common.sh"
require_idle_machine
export ANABRANCH_DAEMON=off ANABRANCH_RETRY_TIMEOUT=2m
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)" "INSERT INTO t VALUES (1, 0)" a
kill -STOP "${node_process_ids[1]}"
"$binary" -C a sql "UPDATE t SET n = n + 1 RETURNING n" --commit Add --on-remote &
script_id=$!
is_request_recorded() { [ "$("$binary" -C a status --json | jq .request_in_doubt)" = true ]; }
wait_until 30 is_request_recorded || fail_setup "the request was not recorded"
kill_script() { kill -KILL $script_id; wait $script_id; } 2>/dev/null
[ -z "${CONTROL:-}" ] || kill_script
"$binary" -C a sync --json >report &
sync_id=$!
sleep 1
[ -n "${CONTROL:-}" ] || kill_script
kill -CONT "${node_process_ids[1]}"
wait $sync_id || fail_setup "the sync failed: $(<report)"
run_command a sync
assert_one_of "learned $(jq -c '[.settled_scripts[]?.rows[0].n]' report) of $(query_remote "SELECT n FROM t")" "learned [1] of 1"
