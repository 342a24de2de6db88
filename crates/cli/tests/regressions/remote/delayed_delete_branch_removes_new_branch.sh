#!/usr/bin/env bash
# A push that starts after `remote delete-branch` has returned is kept, even if the network delayed an attempt of that command.
script_directory=$(dirname "$(realpath "$0")")
. "$(dirname "$0")/../common.sh"
require_idle_machine
require_programs python3
initialize_cluster 3
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a b
run_command a switch -c task
commit_sql a "INSERT INTO t VALUES (1)"
run_command a push

proxy_port=$((base_port + 7))
python3 "$script_directory/../support/delay_proxy.py" $proxy_port $((base_port + $(list_voters | head -n 1))) 4 &>proxy.log &
wait_until 10 test -e proxy_ready || fail_setup "the proxy does not listen after 10 s: $(<proxy.log)"

# The connection with the request has a latency of 4 s. The client repeats the request after 400 ms, which succeeds.
[ -n "${CONTROL:-}" ] || printf task >delay_pattern
run_command . remote delete-branch task --url "anabranch://127.0.0.1:$proxy_port/a"

run_command b switch -c task
commit_sql b "INSERT INTO t VALUES (2)"
run_command b push
[ ! -e delay_finished ] || fail_setup "the push took longer than the delay of 4 s"
[ -n "${CONTROL:-}" ] || wait_until 20 test -e delay_finished || fail_setup "the delayed connection has not ended after 20 s"

outcome=$(get_outcome . clone "$cluster_url/a" c --branch task)
[ "$outcome" != ok ] || outcome=$(query_rows c "SELECT id FROM t")
assert_one_of "$outcome" 2
