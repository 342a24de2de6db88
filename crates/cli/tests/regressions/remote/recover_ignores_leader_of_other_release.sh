#!/usr/bin/env bash
# Promise (docs/operations.md#lost-voters): `cluster recover` "is refused if the cluster has a leader".
# One of three nodes has the new binary, while the others still run the earlier release and acknowledge a push. The new node recommends
# `cluster recover`, and that succeeds. Once the others are upgraded, they have diverged and the cluster lacks the acknowledged row.
# Cause: run_probe_round (consensus/src/recovery/probe.rs) treats a refusal with unsupported_format as silence, so force_recovery sees no leader.
# CONTROL=1 upgrades all nodes before the command. ANABRANCH_RELEASED_BINARY is f550863 or d29060c.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}")
. "$(dirname "$0")/../common.sh"
require_idle_machine
[ -x "$released_binary" ] || { echo "requires ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
initialize_cluster 3
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" a
stop_nodes TERM 1
push_sql a "INSERT INTO t VALUES (2)"
binary=$current_binary
start_nodes 1
upgrade_other_nodes() { stop_nodes TERM 2 3; start_nodes 2 3; wait_until 10 are_all_nodes_voting; }
[ -z "${CONTROL:-}" ] || upgrade_other_nodes
sleep 3
try_command . cluster recover --config remote/node1/config.toml --accept-data-loss
[ -n "${CONTROL:-}" ] || upgrade_other_nodes
assert_one_of "$(query_remote "SELECT id FROM t")" "1;2"
