#!/usr/bin/env bash
# A commit of 4 MB succeeds on a disk with 12 MB free, also if the daemon's compaction needs more. Needs permission to mount a tmpfs.
if [ -z "${HAS_MOUNT_NAMESPACE:-}" ]; then
  unshare -m true 2>/dev/null || { echo "requires permission to create a mount namespace"; exit 77; }
  HAS_MOUNT_NAMESPACE=1 exec unshare -m bash "$0"
fi
. "$(dirname "$0")/../common.sh"
require_idle_machine
mkdir disk && mount -t tmpfs -o size=200m tmpfs disk || fail_setup "cannot mount a tmpfs"
trap 'exit_status=$?; "$binary" -C disk/a daemon stop; umount -l "$work_directory/disk"; (exit $exit_status); remove_work_directory' EXIT
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER, v BLOB); CREATE TABLE files (v BLOB); CREATE TABLE notes (v BLOB)" \
  "$(render_series 150000) INSERT INTO t SELECT i, 0, randomblob(200) FROM series" publisher
run_command . clone "$cluster_url/publisher" disk/a --store disk/store
# push_and_wait SQL: returns once the daemon has advanced the mirror.
push_and_wait() {
  local references=$(cat disk/store/references/* | cksum)
  has_advanced() { [ "$(cat disk/store/references/* | cksum)" != "$references" ]; }
  push_sql publisher "$1"
  wait_until 30 has_advanced || fail_setup "the daemon does not advance the mirror"
}
# The compaction rewrites 30 MB of leaves. It is due after two minutes, or once the tail has 20 MB.
push_and_wait "UPDATE t SET n = 1 WHERE id % 20 = 0"
for index in {1..8}; do push_and_wait "INSERT INTO files VALUES (randomblob(1000000))"; done
run_command disk/a gc
# The daemon keeps the removed segments open until its next batch.
push_and_wait "INSERT INTO notes VALUES (x'00')"
has_released_segments() { [ "$(df -m --output=used disk | tail -n 1)" -lt $(($(du -sm disk | cut -f 1) + 4)) ]; }
wait_until 60 has_released_segments || fail_setup "the removed segments are still open"
# CONTROL=1 leaves enough space.
[ -n "${CONTROL:-}" ] || fallocate -l $(($(df -B1 --output=avail disk | tail -n 1) - 16000000)) disk/filler
push_and_wait "INSERT INTO files VALUES (randomblob(1000000)), (randomblob(1000000))"
has_warning() { "$binary" -C disk/a daemon status --json | jq -e '.messages[0]'; }
wait_until 10 has_warning
df -m disk
assert_one_of "$(get_outcome disk/a sql "INSERT INTO notes VALUES (randomblob(1000000)), (randomblob(1000000))" --commit edit)" ok
