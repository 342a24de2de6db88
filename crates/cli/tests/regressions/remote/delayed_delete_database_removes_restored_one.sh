#!/usr/bin/env bash
# A database that is restored after `remote delete-database` has returned is kept, even if the network delayed an attempt of that command.
script_directory=$(dirname "$(realpath "$0")")
. "$(dirname "$0")/../common.sh"
require_idle_machine
require_programs python3
initialize_cluster 3
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" a
run_command . backup "$cluster_url/a" backup
database_id=$("$binary" -C a remote status --json | jq -er '.databases[0].id') || fail_setup "remote status has no database ID"

proxy_port=$((base_port + 7))
python3 "$script_directory/../support/delay_proxy.py" $proxy_port $((base_port + $(list_voters | head -n 1))) 5 &>proxy.log &
wait_until 10 test -e proxy_ready || fail_setup "the proxy does not listen after 10 s: $(<proxy.log)"

# The connection with the request has a latency of 5 s. The client repeats the request after 400 ms, which succeeds.
[ -n "${CONTROL:-}" ] || printf %b "$(sed 's/../\\x&/g' <<<"$database_id")" >delay_pattern
run_command . remote delete-database --id "$database_id" --url "anabranch://127.0.0.1:$proxy_port/a"

# The procedure of "Damaged data" in docs/operations.md.
run_command . restore backup "$cluster_url/a"
push_sql a "INSERT INTO t VALUES (2)"
[ ! -e delay_finished ] || fail_setup "the restore and the push took longer than the delay of 5 s"
[ -n "${CONTROL:-}" ] || wait_until 20 test -e delay_finished || fail_setup "the delayed connection has not ended after 20 s"
sleep 1
assert_one_of "$(query_remote "SELECT id FROM t")" "1;2"
