#!/usr/bin/env bash
# `remote delete-branch` deletes a branch that receives a push during each round trip, or reports a conflict promptly.
script_directory=$(dirname "$(realpath "$0")")
. "$(dirname "$0")/../common.sh"
require_idle_machine
require_programs python3
create_database "CREATE TABLE t (value INTEGER)" "" a
run_command a switch -c task
push_sql a "INSERT INTO t VALUES (0)"

# With CONTROL=1 the proxy's command only reads.
proxy_port=$((base_port + 7))
arguments=(sql "INSERT INTO t SELECT count(*) FROM t" --commit edit --sync)
[ -z "${CONTROL:-}" ] || arguments=(sync)
python3 "$script_directory/push_before_request_proxy.py" $proxy_port $((base_port + 1)) task "$binary" -C a "${arguments[@]}" &>proxy.log &
wait_until 10 test -e proxy_ready || fail_setup "the proxy does not listen after 10 s: $(<proxy.log)"
output=$(timeout 30 "$binary" --json remote delete-branch task --url "anabranch://127.0.0.1:$proxy_port/a")
exit_status=$?
echo "$output"
assert_one_of "$exit_status: $(jq -r '.error.code // "ok"' <<<"$output")" "0: ok" "3: conflict"
