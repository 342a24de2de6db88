#!/usr/bin/env bash
# A node that starts on a disk without any free space frees the versions that it has retired, and then accepts bulk pushes.
[ -n "${IS_IN_MOUNT_NAMESPACE:-}" ] || { unshare -rm true || exit 77; IS_IN_MOUNT_NAMESPACE=1 exec unshare -rm bash "$0"; }
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 1
mv remote/node1 original && mkdir remote/node1 && mount -t tmpfs -o size=900m tmpfs remote/node1 || fail_setup "cannot mount a tmpfs"
unmount_and_remove() { local exit_status=$?; umount -l "$work_directory/remote/node1"; (exit $exit_status); remove_work_directory; }
trap unmount_and_remove EXIT
cp -a original/. remote/node1
set_node_limit checkpoint_entry_count 4
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, body TEXT)" "$(render_series 200000) INSERT INTO t SELECT i, hex(randomblob(100)) FROM series" a
for index in 1 2 3 4 5 6; do publish_migration a "UPDATE t SET body = body || '$index'"; done
push_rows() { for id in "$@"; do push_sql a "INSERT INTO t VALUES ($id, '')"; done; }
# The checkpoints after these pushes release the builds, and then the retired versions.
push_rows {1000001..1000008}
sleep 10
sync_clones a a
run_command a remote retire-version 6
push_rows {2000001..2000009}
stop_nodes KILL 1
(($(du -sm remote/node1/data/store | cut -f 1) > 250)) || fail_setup "the node has already freed the retired versions"
[ -n "${CONTROL:-}" ] || cat /dev/zero >remote/node1/filler 2>/dev/null
start_nodes 1
commit_sql a "$(render_series 20000) INSERT INTO t SELECT -i, '' FROM series"
is_pushed() { outcome=$(get_outcome a push 2>/dev/null); [ "$outcome" = ok ] || { sleep 5; false; }; }
wait_until 100 is_pushed
assert_one_of "$outcome" ok
