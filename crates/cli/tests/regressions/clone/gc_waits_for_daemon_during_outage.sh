#!/usr/bin/env bash
# While the remote is down, `gc` of a small shared store does not wait for the fetch daemon's retry timeout.
# CONTROL=1 starts no daemon.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY)" "INSERT INTO issues VALUES (1)" a
export ANABRANCH_RETRY_TIMEOUT=6s ${CONTROL:+ANABRANCH_DAEMON=off}
run_command . clone "$cluster_url/a" b --store store
sync_clones b
is_daemon_following() { "$binary" -C b daemon status --json | jq -e '.branches[0]' >/dev/null; }
[ -n "${CONTROL:-}" ] || wait_until 30 is_daemon_following || fail_setup "no daemon follows the branch after 30 s"
stop_nodes TERM 1
deadline=$((SECONDS + 12))
while [ $SECONDS -lt $deadline ]; do measure_wall_ms run_command b gc; sleep 0.5; done >durations
run_command b daemon stop
assert_ratio "longest gc / half of the retry timeout" "$(compute_maximum <durations)" 3000 1
