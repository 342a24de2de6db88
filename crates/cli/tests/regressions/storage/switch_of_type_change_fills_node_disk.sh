#!/usr/bin/env bash
# An upgrade that does not fit on a node's disk stops while there is still room for the pushes of other databases.
[ -n "${IS_IN_MOUNT_NAMESPACE:-}" ] || { unshare -rm true || exit 77; IS_IN_MOUNT_NAMESPACE=1 exec unshare -rm bash "$0"; }
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 1
mv remote/node1 original && mkdir remote/node1 && mount -t tmpfs -o size=1200m tmpfs remote/node1 || fail_setup "cannot mount a tmpfs"
unmount_and_remove() { local exit_status=$?; umount -l "$work_directory/remote/node1"; (exit $exit_status); remove_work_directory; }
trap unmount_and_remove EXIT
cp -a original/. remote/node1
start_cluster
get_free_mib() { df --output=avail -m remote/node1 | tail -n 1 | tr -d ' '; }
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, body TEXT, code TEXT)" "$(render_series 500000) INSERT INTO t SELECT i, hex(randomblob(100)), i FROM series" a
create_database "CREATE TABLE samples (body BLOB)" "" other
apply_migration a "UPDATE t SET body = lower(body); CREATE INDEX by_body ON t (body); ALTER TABLE t ALTER code TYPE INTEGER ${CONTROL:+USING CAST(code AS INTEGER)}"
run_command a push --upgrade --stage
# The build's intermediate results are garbage, which must be gone before the disk is sized.
sleep 45
fallocate -l "$(($(get_free_mib) - 150))M" remote/node1/filler || fail_setup "cannot fill the disk"
try_command a push --upgrade &
sleep 15
outcome=ok min_free_mib=150
# These pushes have 20 MB in all, which is more than the log has allocated in advance.
for ((index = 0; index < 200; index++)); do
  commit_sql other "$(render_series 10) INSERT INTO samples SELECT randomblob(10000) FROM series"
  outcome=$(get_outcome other sync 2>sync.log)
  free_mib=$(get_free_mib)
  ((free_mib >= min_free_mib)) || min_free_mib=$free_mib
  [ "$outcome" = ok ] || break
done
cat sync.log
try_command a remote status
echo "least free space: $min_free_mib MiB"
assert_one_of "$outcome, disk is full: $((min_free_mib < 32))" "ok, disk is full: 0"
