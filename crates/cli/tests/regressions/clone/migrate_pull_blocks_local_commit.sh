#!/usr/bin/env bash
# A `migrate` that waits for the remote, at any of its requests, blocks no commit of its clone.
script_directory=$(realpath "$(dirname "$0")")
. "$(dirname "$0")/../common.sh"
require_idle_machine
require_programs python3 strace
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a
# With CONTROL=1 the waiting command is `pull`.
command=$([ -n "${CONTROL:-}" ] && echo pull || echo migrate)
for budget in {0..7}; do run_command . clone "$cluster_url/a" "b$budget"; done
push_sql a "INSERT INTO t VALUES (0)"
publish_migration a "CREATE TABLE unrelated (id INTEGER PRIMARY KEY)"
for budget in {0..7}; do
  rm -f proxy_ready request_delayed request_budget
  python3 "$script_directory/../support/request_gate.py" $((base_port + 8 + budget)) $((base_port + 1)) &
  wait_until 10 test -e proxy_ready || fail_setup "the proxy does not listen after 10 s"
  run_command "b$budget" remote set-url origin "anabranch://127.0.0.1:$((base_port + 8 + budget))/a"
  echo $budget >request_budget
  "$binary" -C "b$budget" $command --retry-timeout 5s &>/dev/null &
  wait_until 3 test -e request_delayed || break
  assert_one_of "$(try_without_waiting "b$budget" sql "INSERT INTO t VALUES (1)" --commit edit)" ok
  rm request_budget
  wait $!
done
exit 0
