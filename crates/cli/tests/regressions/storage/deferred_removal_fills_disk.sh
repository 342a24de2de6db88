#!/usr/bin/env bash
# A large write succeeds if the disk has room for it once the garbage that the last collection has found is removed.
# CONTROL=1 runs `gc` before that write.
[ -n "${IS_IN_MOUNT_NAMESPACE:-}" ] || {
  unshare -rm true 2>/dev/null || { echo "requires a mount namespace"; exit 77; }
  IS_IN_MOUNT_NAMESPACE=1 exec unshare -rm bash "$0"
}
. "$(dirname "$0")/../common.sh"
require_programs pgrep
mkdir disk && mount -t tmpfs -o size=80m none disk || { echo "requires tmpfs"; exit 77; }
create_local_database "CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE LOCAL TABLE cache (id INTEGER PRIMARY KEY, body BLOB)" ""
mv a disk/a
# The disk holds two versions of these 30 MB, but not three.
replace_rows="DELETE FROM cache; $(render_series 300) INSERT INTO cache SELECT i, randomblob(100000) FROM series"
has_no_collector() { ! pgrep -f -- "-C $PWD/disk/a gc --auto" >/dev/null; }
for _ in 1 2; do
  run_command disk/a sql "$replace_rows"
  wait_until 120 has_no_collector || fail_setup "the collector has not exited"
done
[ -z "${CONTROL:-}" ] || run_command disk/a gc
outcome="$(get_outcome disk/a sql "$replace_rows"): $(query_rows disk/a "SELECT sum(length(body)) FROM cache")"
wait_until 120 has_no_collector
umount -l disk
assert_one_of "$outcome" "ok: 30000000"
