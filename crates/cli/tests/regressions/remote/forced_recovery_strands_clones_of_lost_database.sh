#!/usr/bin/env bash
# After `cluster recover`, an admin's `push --recover --upgrade` delivers the pushes that only the lost voters held, also if the
# database was created after the end of the surviving log.
# CONTROL=1 creates the database before node 3 stops.
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 3
start_cluster
[ -n "${CONTROL:-}" ] || stop_nodes KILL 3
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" a b
[ -z "${CONTROL:-}" ] || { sleep 1; stop_nodes KILL 3; }
push_sql b "INSERT INTO t VALUES (2)"
stop_nodes KILL 1 2
start_nodes 3
wait_until 20 try_command . cluster recover --config remote/node3/config.toml --accept-data-loss || fail_setup "cluster recover failed"
assert_one_of "$(get_outcome a push --recover --upgrade) $(get_outcome b push --recover): $(query_remote "SELECT id FROM t")" "ok ok: 1;2"
