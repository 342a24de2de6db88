#!/usr/bin/env bash
# `branch -d` refuses to lose commits. It asks the remote before it deletes a pushed branch that is not merged.
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 3
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" a b
run_command . clone "anabranch://127.0.0.1:$((base_port + 3))/a" third_node_reader
stop_nodes KILL 3
run_command b switch -c feature
push_sql b "INSERT INTO t VALUES (2)"
run_command b switch main

stop_nodes KILL 1 2
start_nodes 3
wait_until 20 try_command . cluster recover --config remote/node3/config.toml --accept-data-loss || fail_setup "cluster recover failed"
# The control writes once after the recovery.
[ -z "${CONTROL:-}" ] || push_sql a "INSERT INTO t VALUES (3)"
try_command b branch -d feature
assert_one_of "$("$binary" -C b branch | tr -d '* ' | paste -sd ' ')" "feature main"
