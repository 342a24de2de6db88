#!/usr/bin/env bash
# A backup does not silently replace one that has acknowledged commits which the remote has lost, here through `cluster recover`.
# CONTROL=1 leaves out the second backup.
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 3
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" a
stop_nodes KILL 3
push_sql a "INSERT INTO t VALUES (2)"
run_command . backup "$cluster_url/a" backup
stop_nodes KILL 1 2
rm -r a remote/node[12]/data
start_nodes 3
wait_until 20 try_command . cluster recover --config remote/node3/config.toml --accept-data-loss || fail_setup "cluster recover failed"
[ "$(query_remote "SELECT id FROM t")" = 1 ] || fail_setup "the recovery has not lost row 2"

# The scheduled backup runs before the operator has restored the previous one.
[ -n "${CONTROL:-}" ] || try_command . backup "$cluster_url/a" backup
run_command . restore backup "$cluster_url/restored"
assert_one_of "$(query_remote "SELECT id FROM t" "$cluster_url/restored")" "1;2"
