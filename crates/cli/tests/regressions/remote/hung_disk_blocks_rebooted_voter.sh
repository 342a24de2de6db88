#!/usr/bin/env bash
# Two voters with healthy disks accept pushes after one of them reboots, while the third runs on a disk that hangs.
script_directory=$(dirname "$(realpath "$0")")
. "$(dirname "$0")/../common.sh"
require_idle_machine
require_programs gcc jq
unshare -rm mount -t tmpfs tmpfs /dev/shm || { echo "requires mount namespaces"; exit 77; }
gcc -shared -fPIC -o stall_sync.so "$script_directory/stall_sync.c" || fail_setup "gcc cannot build stall_sync.c"
initialize_cluster 3
for number in 1 2 3; do LD_PRELOAD=$PWD/stall_sync.so STALL_FILE=$PWD/stall$number start_nodes $number; done
wait_until 30 are_all_nodes_voting || fail_setup "$cluster_url does not serve after 30 s"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" a
read -r leader rebooted hung < <(list_voters | paste -sd ' ')
[ -n "${CONTROL:-}" ] || touch "stall$hung"
push_sql a "INSERT INTO t VALUES (2)"

# An empty /dev/shm models the reboot.
stop_nodes TERM "$rebooted"
unshare -rm sh -c "mount -t tmpfs tmpfs /dev/shm && exec '$binary' server --config remote/node$rebooted/config.toml" &>rebooted.log &
commit_sql a "INSERT INTO t VALUES (3)"
outcome=$(ANABRANCH_RETRY_TIMEOUT=25s get_outcome a sync)
kill -0 "${node_process_ids[hung]}" || fail_setup "node $hung has exited"
grep -o '"reason":"[^"]*"' rebooted.log | tail -n 1
assert_one_of "$outcome" ok
