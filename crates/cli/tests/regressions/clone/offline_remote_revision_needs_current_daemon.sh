#!/usr/bin/env bash
# While the remote is down, `origin/main` has the rows of the clone's last sync, also if the fetch daemon has missed that sync.
# Promise: a killed or paused daemon costs a timeout, and never an answer.
# A short reply is applied only in the state file of the clone, so the mirror of the store lacks it.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v INTEGER)" "INSERT INTO t VALUES (1, 0)" a
run_command . clone "$cluster_url/a" b --store store
is_daemon_following() { sync_clones b; "$binary" -C b daemon status --json | jq -e '.branches[0]' >/dev/null; }
wait_until 30 is_daemon_following || fail_setup "no daemon follows the branch"
daemon_id=$("$binary" -C b daemon status --json | jq .process_id)
sleep 1
[ -n "${CONTROL:-}" ] || kill -STOP "$daemon_id"
push_sql a "UPDATE t SET v = 1"
push_sql b "INSERT INTO t VALUES (2, 2)"
[ -z "${CONTROL:-}" ] || sleep 1
stop_nodes KILL 1
kill -KILL "$daemon_id"
export ANABRANCH_RETRY_TIMEOUT=100ms
result=$("$binary" -C b sql "SELECT sum(v) AS total FROM t" --as-of origin/main --json | jq -r '.error.code // .rows[0].total')
assert_one_of "$result" 3
