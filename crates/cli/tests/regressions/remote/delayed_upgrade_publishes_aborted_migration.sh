#!/usr/bin/env bash
# After `remote cancel-upgrade` and `migrate abort` have succeeded, a delayed attempt of `push --upgrade` publishes nothing.
script_directory=$(dirname "$(realpath "$0")")
. "$(dirname "$0")/../common.sh"
require_idle_machine
require_programs python3
initialize_cluster 3
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1), (2)" a

proxy_port=$((base_port + 7))
python3 "$script_directory/../support/delay_proxy.py" $proxy_port $((base_port + $(list_voters | head -n 1))) 4 &>proxy.log &
wait_until 10 test -e proxy_ready || fail_setup "the proxy does not listen after 10 s: $(<proxy.log)"
run_command a remote set-url origin "anabranch://127.0.0.1:$proxy_port/a"

apply_migration a "DELETE FROM t WHERE id = 2"
if [ -z "${CONTROL:-}" ]; then
  # The request with the migration has a latency of 4 s. The user interrupts the command, which seems to hang.
  printf 'DELETE FROM t' >delay_pattern
  "$binary" -C a push --upgrade &
  until [ ! -e delay_pattern ] || ! kill -0 $!; do sleep 0.005; done
  sleep 0.1
  kill -TERM $!
  wait $!
fi
run_command a remote cancel-upgrade
abort_outcome=$(get_outcome a migrate abort)
[ "$abort_outcome" = ok ] || fail_setup "migrate abort failed with $abort_outcome, so the upgrade was published before it"
[ "$(query_remote "SELECT id FROM t")" = "1;2" ] || fail_setup "the delay of 4 s ended before migrate abort"
[ -n "${CONTROL:-}" ] || wait_until 20 test -e delay_finished || fail_setup "the delayed connection has not ended after 20 s"
sleep 3
assert_one_of "$(query_remote "SELECT id FROM t")" "1;2"
