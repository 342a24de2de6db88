#!/usr/bin/env bash
# After a failover, `push --upgrade --wait 0s` switches within seconds if a majority has built the version long before.
. "$(dirname "$0")/../common.sh"
require_idle_machine exclusive
require_programs taskset
is_building() { compgen -G "store/*/migration-*.progress" >/dev/null; }
have_nodes_built() { [ "$(grep -l 'built a schema version.*"version":2' node?.log | wc -l)" = 3 ]; }
has_new_leader() { [ "$(list_voters | wc -l)" = 2 ]; }
is_following() { "$binary" -C agent pull >&2 && "$binary" -C agent daemon status --json | jq -e '.branches[0]' >/dev/null; }

initialize_cluster 3
start_cluster
create_database "CREATE TABLE jobs (id INTEGER PRIMARY KEY, size INTEGER)" "" a writer
apply_migration a "UPDATE jobs SET size = length(replace(hex(zeroblob(size)), '0', 'ab'))"
push_sql writer "$(render_series 20000) INSERT INTO jobs SELECT i, 12000 FROM series"
run_command . clone "$cluster_url/a" agent --store store
wait_until 10 is_following || fail_setup "no daemon follows the branch"
daemon_id=$("$binary" -C agent daemon status --json | jq .process_id)
taskset --all-tasks --cpu-list --pid "$(awk -F '[\t,-]' '/^Cpus_allowed_list/ { print $2 }' /proc/self/status)" "$daemon_id" >/dev/null
"$binary" -C a push --upgrade >&2 &
upgrade_id=$!
wait_until 30 is_building || fail_setup "the daemon does not build the version"
# The store is slow: its daemon runs on one core for 30 ms in each second.
for _ in {1..200}; do kill -STOP "$daemon_id"; sleep 1; kill -CONT "$daemon_id"; sleep 0.03; done &
throttle_id=$!
trap 'exit_status=$?; kill $throttle_id; wait $throttle_id; kill -CONT "$daemon_id"; (exit $exit_status); remove_work_directory' EXIT
wait_until 30 have_nodes_built || fail_setup "the nodes have not built the version"
sleep 60
kill $upgrade_id || fail_setup "the switch has not waited for the store"

# The node returns without a result and cannot build one. At full size, it reads and updates its result for minutes.
read -r leader follower _ <<<"$(list_voters | paste -sd ' ')"
victim=$leader; [ -z "${CONTROL:-}" ] || victim=$follower
stop_nodes KILL $victim
wait_until 30 has_new_leader || fail_setup "no node leads"
rm -r remote/node$victim/data/upgrades && touch remote/node$victim/data/upgrades
start_nodes $victim
wait_until 30 are_all_nodes_voting || fail_setup "the node has not returned"
switch_ms=$(measure_wall_ms run_command a push --upgrade --wait 0s)
assert_ratio "seconds until the forced switch" "$switch_ms" 1000 10
