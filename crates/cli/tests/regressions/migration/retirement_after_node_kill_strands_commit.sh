#!/usr/bin/env bash
# An unforced retirement waits for a clone that has called the remote, also if the node was killed just afterwards.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a
run_command . clone "$cluster_url/a" b
[ -z "${CONTROL:-}" ] || sleep 5
stop_nodes KILL 1
start_cluster
commit_sql b "INSERT INTO t VALUES (2)"
publish_migration a "CREATE TABLE unrelated (id INTEGER PRIMARY KEY)"
run_command a sync
try_command a remote retire-version 1
assert_one_of "$(deliver_commits b): $(query_remote "SELECT id FROM t")" "ok: 2"
