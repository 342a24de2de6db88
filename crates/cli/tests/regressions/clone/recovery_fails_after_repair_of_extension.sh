#!/usr/bin/env bash
# A clone has commits that a restored remote has lost, as a private extension. Its store is deleted, and `verify --repair` succeeds.
# Expected: `push --recover` delivers those commits. It fails with "log entry N is not stored here", and asks for another repair.
# Cause: the repair releases all pulled entries if any chunk of the log is lost, also those that the clone holds itself.
. "$(dirname "$0")/../common.sh"

require_idle_machine
export ANABRANCH_DAEMON=off ANABRANCH_NO_FORWARDING=1
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (0)" a
for clone in b c; do run_command . clone "$cluster_url/a" $clone --store store; done
run_command . backup "$cluster_url/a" backup
"$binary" -C c fetch --follow >/dev/null &
daemon_id=$!
sleep 1
kill -STOP $daemon_id
for index in $(seq "${COUNT:-3}"); do push_sql b "INSERT INTO t VALUES ($index)"; done
kill -KILL $daemon_id
wait $daemon_id 2>/dev/null
stop_nodes KILL 1
rm -r remote
initialize_cluster 1
start_cluster
run_command . restore backup "$cluster_url/a"
[ -n "${CONTROL:-}" ] || rm -r store
run_command b verify --repair
outcome=$(get_outcome b push --recover)
assert_one_of "$outcome: $(query_remote "SELECT count(*) - 1 FROM t")" "ok: ${COUNT:-3}"
