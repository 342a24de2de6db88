#!/usr/bin/env bash
# `remote remove-node` with an address that is no member's does not report that it has removed a node.
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 3
start_cluster
# The members are 127.0.0.1:PORT. The control uses that spelling.
host=localhost
[ -z "${CONTROL:-}" ] || host=127.0.0.1
output=$("$binary" remote remove-node "$host:$((base_port + $(list_voters | tail -n 1)))" --url "$cluster_url" 2>&1)
echo "$output"
[[ $output == Removed* ]] || exit 0
assert_one_of "$("$binary" remote status --url "$cluster_url" --json | jq '.nodes | length') members" "2 members"
