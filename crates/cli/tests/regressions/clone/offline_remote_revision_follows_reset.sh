#!/usr/bin/env bash
# While the remote is down, `origin/main` does not move back with a reset, also if the fetch daemon has missed the last sync.
# Promise: offline, `origin/main` is never older than what the clone has pushed or pulled.
# Only the local branch records a short reply, so the reset first gives it to the store.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v INTEGER)" "INSERT INTO t VALUES (1, 0)" a
run_command . clone "$cluster_url/a" b --store store
is_daemon_following() { sync_clones b; "$binary" -C b daemon status --json | jq -e '.branches[0]' >/dev/null; }
wait_until 30 is_daemon_following || fail_setup "no daemon follows the branch"
daemon_id=$("$binary" -C b daemon status --json | jq .process_id)
sleep 1
if [ -n "${CONTROL:-}" ]; then run_command b daemon stop; export ANABRANCH_DAEMON=off; else kill -STOP "$daemon_id"; fi
push_sql a "UPDATE t SET v = 1"
push_sql b "INSERT INTO t VALUES (2, 2)"
stop_nodes KILL 1
[ -n "${CONTROL:-}" ] || kill -KILL "$daemon_id"
export ANABRANCH_RETRY_TIMEOUT=100ms
run_command b reset --hard HEAD~1
result=$("$binary" -C b sql "SELECT sum(v) AS total FROM t" --as-of origin/main --json | jq -r '.error.code // .rows[0].total')
assert_one_of "$result" 3 unavailable
