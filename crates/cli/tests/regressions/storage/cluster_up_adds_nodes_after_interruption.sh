#!/usr/bin/env bash
# The first `cluster up` is killed before it writes its last file, cluster.toml. A repetition with other ports, as the default of
# free ports gives, either starts a cluster of the requested size or is refused without a change.
# CONTROL=1 keeps that file.
. "$(dirname "$0")/../common.sh"
initialize_cluster 1
[ -n "${CONTROL:-}" ] || rm remote/cluster.toml
outcome=$(get_outcome . cluster up --data remote --nodes 1 --base-port $((base_port + 2)))
[ ! -e remote/cluster.toml ] || try_command . cluster down --data remote
assert_one_of "$outcome: $(cd remote && echo node*)" "ok: node1" "usage: node1"
