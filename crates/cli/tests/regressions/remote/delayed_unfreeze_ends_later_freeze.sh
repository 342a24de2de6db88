#!/usr/bin/env bash
# A database stays frozen after `remote freeze` has returned, even if the network delayed an attempt of an earlier `remote unfreeze`.
script_directory=$(dirname "$(realpath "$0")")
. "$(dirname "$0")/../common.sh"
require_idle_machine
require_programs python3
initialize_cluster 3
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" tracker
proxy_port=$((base_port + 7))
python3 "$script_directory/../support/delay_proxy.py" $proxy_port $((base_port + $(list_voters | head -n 1))) 4 &>proxy.log &
wait_until 10 test -e proxy_ready || fail_setup "the proxy does not listen after 10 s: $(<proxy.log)"
run_command tracker remote freeze

# The connection with the request has a latency of 4 s. The client repeats the request after 400 ms, which succeeds.
[ "${CONTROL:-0}" = 1 ] || printf tracker >delay_pattern
run_command . remote unfreeze --url "anabranch://127.0.0.1:$proxy_port/tracker"
run_command tracker remote freeze
[ ! -e delay_finished ] || fail_setup "the freeze took longer than the delay of 4 s"
[ "${CONTROL:-0}" = 1 ] || wait_until 20 test -e delay_finished || fail_setup "the delayed connection has not ended after 20 s"
commit_sql tracker "INSERT INTO t VALUES (1)"
assert_one_of "$(get_outcome tracker --retry-timeout 500ms push)" unavailable
