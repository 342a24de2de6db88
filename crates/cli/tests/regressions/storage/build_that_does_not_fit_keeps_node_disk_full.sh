#!/usr/bin/env bash
# A node frees the partial build of an upgrade that does not fit on its disk, so that pushes keep their space while the upgrade waits.
# It builds the version once there is room.
[ -n "${IS_IN_MOUNT_NAMESPACE:-}" ] || { unshare -rm true || exit 77; IS_IN_MOUNT_NAMESPACE=1 exec unshare -rm bash "$0"; }
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 1
mv remote/node1 original && mkdir remote/node1 && mount -t tmpfs -o size=700m tmpfs remote/node1 || fail_setup "cannot mount a tmpfs"
unmount_and_remove() { local exit_status=$?; umount -l "$work_directory/remote/node1"; (exit $exit_status); remove_work_directory; }
trap unmount_and_remove EXIT
cp -a original/. remote/node1
start_cluster
get_free_mib() { df --output=avail -m remote/node1 | tail -n 1 | tr -d ' '; }
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, body TEXT)" "$(render_series 500000) INSERT INTO t SELECT i, hex(randomblob(100)) FROM series" a b
apply_migration a "UPDATE t SET body = lower(body); CREATE INDEX by_body ON t (body)"
commit_sql b "$(render_series 20000) INSERT INTO t SELECT -i, '' FROM series"
# The collection that follows the import must precede the build.
sleep 12
fallocate -l "$(($(get_free_mib) - 170))M" remote/node1/filler
[ -z "${CONTROL:-}" ] || rm remote/node1/filler
run_command a push --upgrade --stage &
upgrade_process_id=$!
[ -n "${CONTROL:-}" ] || wait_until 60 grep -q "retrying an upgrade" node1.log || fail_setup "the build has not met the full disk after 60 s"
is_pushed() { outcome=$(get_outcome b push 2>/dev/null); [ "$outcome" = ok ] || { sleep 2; false; }; }
wait_until 200 is_pushed
echo "free: $(get_free_mib) of 170 MiB"
assert_one_of "$outcome" ok
rm -f remote/node1/filler
wait $upgrade_process_id
run_command a push --upgrade
run_command a pull
assert_one_of "$(query_rows a "SELECT count(*) FROM t WHERE body = lower(body)")" 520000
