#!/usr/bin/env bash
# Three nodes, their clones and a backup of each earlier release keep their root hashes through the upgrade, and finish their work.
. "$(dirname "$0")/../releases.sh"
require_idle_machine
check_release() {
  initialize_cluster 3
  start_cluster
  create_pending_work
  local root_hashes=$(print_root_hashes a "${pending_clones[@]}")
  stop_nodes TERM 1 2 3

  binary=$current_binary
  assert_one_of "$(print_root_hashes a "${pending_clones[@]}")" "$root_hashes"
  start_cluster
  assert_pending_work_finishes
  run_command . restore backup "$cluster_url/restored"
  assert_one_of "$(query_remote "SELECT title FROM issues" "$cluster_url/restored")" "One;Theirs"
}
for_each_release check_release
