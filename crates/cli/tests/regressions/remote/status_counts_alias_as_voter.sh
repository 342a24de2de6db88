#!/usr/bin/env bash
# `remote status` shows the nodes of the cluster. After `add-node` of another name of a running voter, which never joins, it must not
# list a further serving voter. (`remove-node` of that name then prints "is not a member", although it removes it.)
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 3
start_cluster
# The control adds an address at which no node listens.
port=$((base_port + 3)); [ -z "${CONTROL:-}" ] || port=$((base_port + 4))
try_command . remote add-node "localhost:$port" --url "$cluster_url"
try_command . remote status --url "$cluster_url"
assert_one_of "$(list_voters | wc -l)" 3
