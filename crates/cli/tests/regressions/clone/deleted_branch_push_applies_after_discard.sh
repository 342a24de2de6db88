#!/usr/bin/env bash
# A commit in doubt that `branch -D` has discarded is never accepted, as after `reset --hard`.
script_directory=$(dirname "$(realpath "$0")")
. "$(dirname "$0")/../common.sh"
require_idle_machine
require_programs python3
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" a
proxy_port=$((base_port + 7))
python3 "$script_directory/../support/delay_proxy.py" $proxy_port $((base_port + 1)) 4 &>proxy.log &
wait_until 10 test -e proxy_ready || fail_setup "the proxy does not listen after 10 s: $(<proxy.log)"
run_command . clone "anabranch://127.0.0.1:$proxy_port/a" b
run_command b branch other

# The push has a latency of 4 s, and the user interrupts it.
commit_sql b "DELETE FROM t"
printf edit >delay_pattern
"$binary" -C b push &
wait_until 10 test ! -e delay_pattern || fail_setup "the push has not reached the proxy after 10 s"
kill -TERM $!
wait $! && fail_setup "the push has ended before its interruption"

if [ "${CONTROL:-0}" = 1 ]; then
  run_command b reset --hard HEAD~1
else
  run_command b switch other
  [ "$(get_outcome b branch -D main)" = ok ] || exit 0
fi
[ "$(query_remote "SELECT id FROM t")" = 1 ] || fail_setup "the delay of 4 s ended before the commit was discarded"
wait_until 20 test -e delay_finished || fail_setup "the delayed connection has not ended after 20 s"
assert_one_of "$(query_remote "SELECT id FROM t")" 1
