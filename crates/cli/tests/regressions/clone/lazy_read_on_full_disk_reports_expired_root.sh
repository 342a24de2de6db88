#!/usr/bin/env bash
# A lazy clone whose token has --database scans a table and reads a row while its disk is full.
# Promise: the cache is optional, and `root_expired` means that the remote has discarded the root.
# Cause: a fetched node that the cache could not store was requested again by its hash alone.
if [ -z "${HAS_MOUNT_NAMESPACE:-}" ]; then
  for options in -m -rm; do unshare $options true 2>/dev/null && HAS_MOUNT_NAMESPACE=1 exec unshare $options "$0"; done
  echo "requires a mount namespace"; exit 77
fi
. "$(dirname "$0")/../common.sh"
trap 'exit_status=$?; umount -l disk; (exit $exit_status); remove_work_directory' EXIT
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" \
  "$(render_series 20000) INSERT INTO t SELECT i, printf('%0100d', i) FROM series" a
[ -n "${CONTROL:-}" ] || ANABRANCH_TOKEN=$("$binary" -C a token create --role write --database a --json | jq -r .token)
mkdir disk && mount -t tmpfs -o size=4m none disk || fail_setup "cannot mount tmpfs"
run_command . clone "$cluster_url/a" disk/b --lazy
run_command disk/b daemon stop
export ANABRANCH_DAEMON=off
cat /dev/zero >disk/filler 2>/dev/null
assert_one_of "$(query_rows disk/b "SELECT sum(id) FROM t"): $(query_rows disk/b "SELECT id FROM t WHERE id = 9999")" "200010000: 9999"
