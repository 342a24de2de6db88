#!/usr/bin/env bash
# A restarted process still finds a witness under the name without `listen_address`, which f550863 used, and needs only a majority.
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 3
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a
stop_nodes KILL 3
push_sql a "INSERT INTO t VALUES (1)"
stop_nodes TERM 2
# Adding the setting changes the witness's path just as the upgrade from f550863 does for a node that has it.
[ -n "${CONTROL:-}" ] || sed -i "1i listen_address = \"127.0.0.1:$((base_port + 2))\"" remote/node2/config.toml
start_nodes 2
assert_one_of "$(ANABRANCH_RETRY_TIMEOUT=15s get_outcome a sync)" ok
