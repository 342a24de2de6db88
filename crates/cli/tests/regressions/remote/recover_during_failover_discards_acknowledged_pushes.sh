#!/usr/bin/env bash
# `cluster recover` is refused if the cluster has a leader, and otherwise keeps the newest log among the nodes that answer.
# So while four of five voters answer, it loses no acknowledged push and makes no voter diverge.
# CONTROL=1 runs the command 2 s later, when it is refused.
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 5
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a b c
write_rows() {
  local id=$2
  while [ ! -e stop ]; do
    "$binary" -C "$1" sql "INSERT INTO t VALUES ($((id += 10)))" --commit edit --sync && echo $id >>acknowledged
  done &>/dev/null
}

# The node that receives the command refuses it if that node wins the election, so there are several attempts.
for attempt in 1 2 3 4 5; do
  voters=($(list_voters))
  rm -f stop
  writer_ids=()
  for clone in a b c; do write_rows $clone $((attempt * 1000000 + ${#writer_ids[@]})) & writer_ids+=($!); done
  sleep 0.5
  kill -STOP "${node_process_ids[voters[0]]}"
  [ -z "${CONTROL:-}" ] || sleep 2
  outcome=$(get_outcome . cluster recover --config "remote/node${voters[attempt % 4 + 1]}/config.toml" --accept-data-loss)
  sleep 2
  touch stop
  wait "${writer_ids[@]}"
  lost_count=$(comm -23 <(sort acknowledged) <(query_remote "SELECT id FROM t" | tr ';' '\n' | sort) | wc -l)
  alarm_count=$("$binary" cluster status --data remote --json | jq '[.nodes[] | select(.alarm)] | length')
  assert_one_of "$lost_count lost pushes, $alarm_count diverged nodes" "0 lost pushes, 0 diverged nodes"
  kill -CONT "${node_process_ids[voters[0]]}"
  wait_until 30 are_all_nodes_voting || fail_setup "not all nodes vote after 30 s"
done
