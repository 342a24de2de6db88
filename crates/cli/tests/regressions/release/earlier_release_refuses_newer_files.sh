#!/usr/bin/env bash
# An earlier release refuses the clones, the node and the backup that this one has written, and damages none. Its fetch daemon keeps
# running through the upgrade, and it still commits and collects garbage in an unconverted clone of the same store.
# The build 7ea545e6 has this protocol version, so its daemon and its clones go on working, and it may restore the whole backup.
. "$(dirname "$0")/../releases.sh"
require_idle_machine

get_released_outcome() { binary=$released_binary get_outcome "$@"; }

check_release() {
  local clone command root_hashes has_same_protocol=
  [ $release != 7ea545e6 ] || has_same_protocol=1
  initialize_cluster 1
  start_cluster
  create_pending_work
  run_command . clone "$cluster_url/a" unconverted --store store
  "$binary" -C unconverted fetch --follow &>daemon.log &
  local daemon_process_id=$!
  sleep 1
  kill -STOP $daemon_process_id
  stop_nodes TERM 1

  binary=$current_binary
  start_cluster
  assert_pending_work_finishes
  kill -CONT $daemon_process_id
  if [ -z "$has_same_protocol" ]; then
    wait $daemon_process_id
    assert_one_of "$?: $(grep -c 'uses protocol version' daemon.log)" "1: 1"
  fi

  run_command . clone "$cluster_url/a" created --store store
  push_sql a "INSERT INTO issues (id) VALUES (3)"
  run_command created pull
  run_command . backup "$cluster_url/a" backup
  root_hashes=$(print_root_hashes created "${pending_clones[@]}")
  for clone in created edited private; do
    for command in status 'commit -m edit' sync gc 'verify --repair'; do
      assert_one_of "$clone $command: $(get_released_outcome $clone $command)" "$clone $command: unsupported_format"
    done
  done
  assert_one_of "$(get_released_outcome unconverted sql "INSERT INTO issues (id) VALUES (4)" --commit edit)" ok
  if [ -z "$has_same_protocol" ]; then
    assert_one_of "$(get_released_outcome unconverted sync)" unsupported_format
  else
    assert_one_of "$(binary=$released_binary deliver_commits unconverted): $(query_remote "SELECT id FROM issues")" "ok: 1;2;3;4"
    assert_one_of "running: $(jobs -pr | grep -cx $daemon_process_id)" "running: 1"
    kill -TERM $daemon_process_id
    wait $daemon_process_id
  fi
  assert_one_of "$(get_released_outcome unconverted gc)" ok unsupported_format
  run_command edited daemon stop

  stop_nodes TERM 1
  timeout 20 "$released_binary" server --config remote/node1/config.toml &>refusal.log
  assert_one_of "$?: $(grep -c 'has format version' refusal.log)" "1: 1"
  assert_one_of "$(print_root_hashes created "${pending_clones[@]}")" "$root_hashes"
  start_cluster
  assert_one_of "$(deliver_commits unconverted): $(query_remote "SELECT id FROM issues")" "ok: 1;2;3;4"
  stop_nodes TERM 1

  mv remote upgraded_remote
  binary=$released_binary
  initialize_cluster 1
  start_cluster
  local outcome=$(get_outcome . restore backup "$cluster_url/a")
  if [[ -n $has_same_protocol && $outcome = ok ]]; then
    run_command . clone "$cluster_url/a" restored
    assert_one_of "$(get_root_hash restored)" "$(binary=$current_binary get_root_hash created)"
    return
  fi
  assert_one_of "$outcome" unsupported_format refused
  [ -n "$has_same_protocol" ] || assert_one_of "$(binary=$current_binary get_outcome a sync)" unsupported_format
}
for_each_release check_release
