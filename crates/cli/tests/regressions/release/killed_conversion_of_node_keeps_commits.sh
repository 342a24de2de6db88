#!/usr/bin/env bash
# The first run of this release on a node of an earlier one is killed before each of its writes, up to its first checkpoint, with a
# new node each time. After a restart the node has the same root hash, its history and its staged upgrade, and takes a late commit.
. "$(dirname "$0")/../releases.sh"
require_programs strace
require_idle_machine
export ANABRANCH_DAEMON=off

has_ended_or_checkpointed() { ! kill -0 "${node_process_ids[1]}" 2>/dev/null || grep -q 'wrote a checkpoint' traced.log; }

# check_kill_point KILL_POINT
check_kill_point() {
  mkdir "$1" && cd "$1" && binary=$released_binary
  initialize_cluster 1
  start_cluster
  create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT)" "INSERT INTO t VALUES (1, 'a')" a late
  publish_migration a "UPDATE t SET name = upper(name)"
  push_sql a "INSERT INTO t VALUES (2, 'b')"
  local root_hash=$(get_root_hash a)
  apply_migration a "ALTER TABLE t ADD COLUMN n INTEGER DEFAULT 7"
  run_command a push --upgrade --stage
  stop_nodes TERM 1

  binary=$current_binary
  set_node_limit checkpoint_entry_count 2
  sed -i '1i log_level = "debug"' remote/node1/config.toml
  run_traced "$1" server --config remote/node1/config.toml &>traced.log &
  node_process_ids[1]=$!
  wait_until 60 has_ended_or_checkpointed || fail_setup "$1: the node has neither ended nor written a checkpoint: $(tail -n 2 traced.log)"
  stop_nodes TERM 1
  (($? != 137)) || echo "$1" >>../killed

  start_cluster
  assert_one_of "$1: $(query_remote "SELECT root_hash FROM anabranch_status")" "$1: $root_hash"
  commit_sql late "INSERT INTO t VALUES (3, 'c')"
  assert_one_of "$(get_outcome a push --upgrade) $(deliver_commits late): $(query_remote "SELECT * FROM t")" "ok ok: 1,A,7;2,b,7;3,C,7"
  stop_nodes TERM 1
  cd .. && rm -r "$1"
}

check_release() {
  local kill_points kill_count shard index process_id process_ids=() exit_status=0 shard_count=3
  check_kill_point none
  kill_points=($(list_kill_points))
  : >killed
  for ((shard = 0; shard < shard_count; shard++)); do
    (
      trap 'exec 2>/dev/null; kill -KILL $(jobs -pr; jobs -ps); wait' EXIT
      base_port= # Each shard reserves its own ports.
      for ((index = shard; index < ${#kill_points[@]}; index += shard_count)); do check_kill_point "${kill_points[index]}"; done
    ) &
    process_ids+=($!)
  done
  for process_id in "${process_ids[@]}"; do wait "$process_id" || exit_status=$?; done
  ((exit_status == 0)) || exit $exit_status
  kill_count=$(wc -l <killed)
  echo "killed $kill_count of ${#kill_points[@]} nodes"
  ((2 * kill_count > ${#kill_points[@]})) || fail_setup "only $kill_count of ${#kill_points[@]} nodes were killed"
}
for_each_release check_release
