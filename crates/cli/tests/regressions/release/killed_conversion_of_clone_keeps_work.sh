#!/usr/bin/env bash
# The first sync of this release in a clone of an earlier one is killed before each of its writes, in a new clone and store each time.
# The clone keeps its local table, and delivers its commit and its uncommitted changes once.
. "$(dirname "$0")/../releases.sh"
require_programs strace
export ANABRANCH_DAEMON=off

# upgrade_remote DIRECTORY CLONE...: creates the clones with the earlier release in DIRECTORY, and upgrades only their remote.
upgrade_remote() {
  local clone
  mkdir "$1" && cd "$1" && binary=$released_binary
  initialize_cluster 1
  start_cluster
  create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER MERGE SUM); CREATE LOCAL TABLE leases (id INTEGER PRIMARY KEY)" \
    "INSERT INTO t VALUES (1, 0)" a
  for clone in "${@:2}"; do
    run_command . clone "$cluster_url/a" "$clone" --store "$clone.store"
    commit_sql "$clone" "UPDATE t SET n = n + 1"
    run_command "$clone" sql "UPDATE t SET n = n + 1000; INSERT INTO leases VALUES (1)"
  done
  stop_nodes TERM 1
  binary=$current_binary
  start_cluster
  push_sql a "INSERT INTO t VALUES (2, 0)"
}

check_release() {
  local clone kill_points kill_count=0 expected_sum=0
  upgrade_remote traced b
  (run_traced none -C b sync) || fail_setup "the traced sync failed"
  stop_nodes TERM 1
  kill_points=($(list_kill_points))
  upgrade_remote ../killed "${kill_points[@]}"
  for clone in "${kill_points[@]}"; do
    (run_traced "$clone" -C "$clone" sync)
    ((kill_count += $? == 137, expected_sum += 1001))
    assert_one_of "$clone: $(get_outcome "$clone" gc) $(get_outcome "$clone" verify)" "$clone: ok ok"
    assert_one_of "$clone: $(get_outcome "$clone" commit -m edit) $(get_outcome "$clone" sync)" "$clone: ok ok"
    assert_one_of "$(query_rows "$clone" "SELECT n FROM t WHERE id = 1 UNION ALL SELECT count(*) FROM leases")" "$expected_sum;1"
  done
  echo "killed $kill_count of ${#kill_points[@]} commands"
  ((2 * kill_count > ${#kill_points[@]})) || fail_setup "only $kill_count of ${#kill_points[@]} commands were killed"
}
for_each_release check_release
