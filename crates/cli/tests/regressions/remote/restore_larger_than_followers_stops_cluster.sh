#!/usr/bin/env bash
# A restore that fits the leader's disk but not the followers' fails, and the other databases accept pushes again within 15 s.
[ -n "${IS_IN_MOUNT_NAMESPACE:-}" ] || { unshare -rm true || exit 77; IS_IN_MOUNT_NAMESPACE=1 exec unshare -rm bash "$0"; }
. "$(dirname "$0")/../common.sh"
require_idle_machine
# A backup of about 45 MiB, from another cluster.
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, body BLOB)" "$(render_series 45000) INSERT INTO t SELECT i, randomblob(1000) FROM series" large
run_command . backup "$cluster_url/large" backup
stop_nodes KILL 1
rm -r remote

trap 'exit_status=$?; umount -l remote/node?/data; (exit $exit_status); remove_work_directory' EXIT
initialize_cluster 3
for number in 1 2 3; do mount -t tmpfs -o size=300m none remote/node$number/data || { echo "requires tmpfs"; exit 77; }; done
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a

# Each follower has 30 MiB free, which suffices for small pushes. The control leaves their disks at 300 MiB.
[ -n "${CONTROL:-}" ] || for number in $(list_voters | tail -n 2); do
  fallocate -l "$(($(df --output=avail -m "remote/node$number/data" | tail -n 1) - 30))M" "remote/node$number/data/filler" || fail_setup "fallocate failed"
done
push_sql a "INSERT INTO t VALUES (1)"

try_command . restore backup "anabranch://127.0.0.1:$((base_port + $(list_voters | head -n 1)))/large" --retry-timeout 0s
commit_sql a "INSERT INTO t VALUES (2)"
outcome=blocked
! wait_until 14 try_command a sync --retry-timeout 0s || outcome=ok
assert_one_of $outcome ok
