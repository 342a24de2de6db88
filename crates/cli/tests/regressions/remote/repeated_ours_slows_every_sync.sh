#!/usr/bin/env bash
# Two clones take turns writing one cell and syncing with `--on-conflict ours`. Each sync has missed one write, so late syncs
# cost the leader about as much as early ones.
source "$(dirname "$0")/../common.sh"
require_idle_machine

create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, value INTEGER)" "INSERT INTO t VALUES (1, 0)" a clone0 clone1

get_leader_cpu_ms() { awk -v rate="$(getconf CLK_TCK)" '{ print ($14 + $15) * 1000 / rate }' "/proc/${node_process_ids[1]}/stat"; }

# measure_syncs FIRST LAST: prints the leader's CPU time for those syncs.
measure_syncs() {
  local index start_ms=$(get_leader_cpu_ms)
  for ((index = $1; index <= $2; index++)); do
    [ -z "${CONTROL:-}" ] || run_command clone$((index % 2)) pull
    run_command clone$((index % 2)) sql "UPDATE t SET value = $index" --commit edit --sync --on-conflict ours
  done
  echo $(($(get_leader_cpu_ms) - start_ms))
}

first_ms=$(measure_syncs 1 40)
measure_syncs 41 220 >/dev/null
last_ms=$(measure_syncs 221 260)
assert_one_of "$(query_remote "SELECT value FROM t")" 260
assert_ratio "leader's CPU time for syncs 221..260 / for syncs 1..40" "$last_ms" "$first_ms" 4 200
