#!/usr/bin/env bash
# An unforced retirement waits for a known clone, also after a copy of its disk image has upgraded.
if [ -z "${IN_MOUNT_NAMESPACE:-}" ]; then
  unshare -m true || { echo "requires unshare -m"; exit 77; }
  IN_MOUNT_NAMESPACE=1 exec unshare -m "$0"
fi
. "$(dirname "$0")/../common.sh"
require_programs mkfs.ext4
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a
truncate -s 64M original.img && mkfs.ext4 -q original.img && mkdir original copy || fail_setup "mkfs.ext4 failed"
mount -o loop original.img original || { echo "requires loop devices"; exit 77; }
trap 'status=$?; umount -lq original copy; (exit $status); remove_work_directory' EXIT
run_command . clone "$cluster_url/a" original/b
run_command original/b sync
fsfreeze -f original; cp original.img copy.img; fsfreeze -u original
mount -o loop copy.img copy || fail_setup "copy.img cannot be mounted"
commit_sql original/b "INSERT INTO t VALUES (1)"
publish_migration a "CREATE TABLE unrelated (id INTEGER PRIMARY KEY)"
run_command a sync

# The copy runs under another boot ID and the same machine ID. With CONTROL=1 its files are copied instead of its image.
[ -z "${CONTROL:-}" ] || { cp -a copy/b copy/new && rm -r copy/b && mv copy/new copy/b; }
cat /proc/sys/kernel/random/uuid >boot_id
unshare -m sh -c 'mount --bind boot_id /proc/sys/kernel/random/boot_id && "$0" -C copy/b migrate && "$0" -C copy/b sync' "$binary" ||
  fail_setup "the copy did not upgrade"
try_command a remote retire-version 1
assert_one_of "$(deliver_commits original/b): $(query_remote "SELECT id FROM t")" "ok: 1"
