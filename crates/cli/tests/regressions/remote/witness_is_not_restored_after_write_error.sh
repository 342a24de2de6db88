#!/usr/bin/env bash
# A voter whose disk works again resumes through its witness after a process restart, while another voter is down.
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
prlimit --pid "${node_process_ids[failing]}" --fsize=0:
push_sql a "INSERT INTO t VALUES (2)"

# A voter reboots during the write error, or with CONTROL=1 after it. An empty /dev/shm models the reboot.
[ -z "${CONTROL:-}" ] || { prlimit --pid "${node_process_ids[failing]}" --fsize=unlimited:; sleep 1; }
stop_nodes TERM "$rebooted"
unshare -rm sh -c "mount -t tmpfs tmpfs /dev/shm && exec '$binary' server --config remote/node$rebooted/config.toml" &>rebooted.log &
node_process_ids[rebooted]=$!
ANABRANCH_RETRY_TIMEOUT=30s push_sql a "INSERT INTO t VALUES (3)"
prlimit --pid "${node_process_ids[failing]}" --fsize=unlimited:
wait_until 30 are_all_nodes_voting || fail_setup "node $failing does not vote 30 s after its write error ended"

# The recovered voter acknowledges a push, so its log is durable. Its process then restarts.
stop_nodes KILL "$rebooted"
ANABRANCH_RETRY_TIMEOUT=30s push_sql a "INSERT INTO t VALUES (4)"
stop_nodes TERM "$failing"
start_nodes "$failing"
commit_sql a "INSERT INTO t VALUES (5)"
outcome=$(ANABRANCH_RETRY_TIMEOUT=20s get_outcome a sync)
grep -o '"reason":"[^"]*"' "node$failing.log" | tail -n 1
assert_one_of "$outcome" ok
