#!/usr/bin/env bash
# A segment that was deleted on a full disk is restored at the latest when the sole voter stops, if there is space by then.
# CONTROL=1 does not fill the disk.
[ -n "${IS_IN_MOUNT_NAMESPACE:-}" ] || { unshare -rm true || exit 77; IS_IN_MOUNT_NAMESPACE=1 exec unshare -rm bash "$0"; }
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 1
mv remote/node1 original && mkdir remote/node1 && mount -t tmpfs -o size=300m tmpfs remote/node1 || fail_setup "cannot mount a tmpfs"
unmount_and_remove() { local exit_status=$?; umount -l "$work_directory/remote/node1"; (exit $exit_status); remove_work_directory; }
trap unmount_and_remove EXIT
cp -a original/. remote/node1
# The slow rate stands for a large store, whose scrub takes minutes.
set_node_limit scrub_chunks_per_second 20
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, body TEXT)" "$(render_series 100000) INSERT INTO t SELECT i, hex(randomblob(100)) FROM series" a
stop_nodes TERM 1
start_cluster
sync_clones a
store=remote/node1/data/store
[ -n "${CONTROL:-}" ] || cat /dev/zero >remote/node1/filler 2>/dev/null
rm "$store/segments/$(ls -S $store/segments | head -n 1)"
sleep 3
rm -f remote/node1/filler
sleep 3
stop_nodes TERM 1
start_nodes 1
assert_one_of "$(query_remote "SELECT count(*), sum(length(body)) FROM t")" "100000,20000000"
