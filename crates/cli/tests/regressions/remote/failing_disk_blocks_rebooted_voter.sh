#!/usr/bin/env bash
# Two voters with healthy disks accept pushes after one of them reboots, while the third runs but cannot write its log.
. "$(dirname "$0")/../common.sh"
require_idle_machine
require_programs prlimit
unshare -rm mount -t tmpfs tmpfs /dev/shm || { echo "requires mount namespaces"; exit 77; }
# With SIGXFSZ ignored, a file size limit makes writes fail with EFBIG.
trap '' XFSZ
initialize_cluster 3
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" a
read -r leader rebooted failing < <(list_voters | paste -sd ' ')
[ -n "${CONTROL:-}" ] || prlimit --pid "${node_process_ids[failing]}" --fsize=0
push_sql a "INSERT INTO t VALUES (2)"

# An empty /dev/shm models the reboot.
stop_nodes TERM "$rebooted"
unshare -rm sh -c "mount -t tmpfs tmpfs /dev/shm && exec '$binary' server --config remote/node$rebooted/config.toml" &>rebooted.log &
commit_sql a "INSERT INTO t VALUES (3)"
outcome=$(ANABRANCH_RETRY_TIMEOUT=25s get_outcome a sync)
kill -0 "${node_process_ids[failing]}" || fail_setup "node $failing has exited"
grep -o '"reason":"[^"]*"' rebooted.log | tail -n 1
assert_one_of "$outcome" ok
