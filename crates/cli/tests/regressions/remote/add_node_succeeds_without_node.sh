#!/usr/bin/env bash
# `remote add-node` fails for a node that has not started, and succeeds once it runs.
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 1
start_cluster
initialize_cluster 2
add_node() { get_outcome . remote add-node "127.0.0.1:$((base_port + 2))" --url "anabranch://127.0.0.1:$((base_port + 1))" "$@"; }
[ -n "${CONTROL:-}" ] || assert_one_of "$(add_node --retry-timeout 1s)" unavailable
start_nodes 2
assert_one_of "$(add_node)" ok
assert_one_of "$(wait_until 30 are_all_nodes_voting; list_voters | wc -l)" 2
