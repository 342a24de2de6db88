#!/usr/bin/env bash
# A commit that reports success while a store is moved again, from another file system than its clone's, is readable afterwards.
# Cause: only a hard link in the clone's directory keeps the original segment, and none can cross file systems.
[ -n "${IS_IN_MOUNT_NAMESPACE:-}" ] || { unshare -rm true || exit 77; IS_IN_MOUNT_NAMESPACE=1 exec unshare -rm bash "$0"; }
. "$(dirname "$0")/../common.sh"
mkdir volume && mount -t tmpfs tmpfs volume || fail_setup "cannot mount a tmpfs"
unmount_and_remove() { local exit_status=$?; umount -l "$work_directory/volume"; (exit $exit_status); remove_work_directory; }
trap unmount_and_remove EXIT
create_local_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v BLOB)" "INSERT INTO t VALUES (1, randomblob(100000))"
mv a/.anabranch/store volume && ln -s "$PWD/volume/store" a/.anabranch/store
write_row() { outcome=$(get_outcome a sql "INSERT INTO t VALUES (2, randomblob(100000))" --commit edit); }
# These are the steps of `mv` across file systems. CONTROL=1 writes after them.
cp -a volume/store moved
[ -n "${CONTROL:-}" ] || write_row
rm -r volume/store
ln -sfn "$PWD/moved" a/.anabranch/store
[ -z "${CONTROL:-}" ] || write_row
assert_one_of "$outcome: $(query_rows a "SELECT sum(length(v)) FROM t")" "ok: 200000"
