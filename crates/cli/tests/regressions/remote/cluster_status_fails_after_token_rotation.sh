#!/usr/bin/env bash
# `cluster status` and `cluster up` work after the first admin token is revoked, if ANABRANCH_TOKEN has a valid one, as their hint says.
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 1
start_cluster
ANABRANCH_TOKEN=$("$binary" token create --url "$cluster_url" --role admin) || fail_setup "token create failed"
[ -n "${CONTROL:-}" ] || run_command . token revoke 1 --url "$cluster_url"
assert_one_of "$(get_outcome . cluster status --data remote), $(get_outcome . cluster up --data remote)" "ok, ok"
