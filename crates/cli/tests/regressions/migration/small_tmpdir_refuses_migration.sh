#!/usr/bin/env bash
# A migration whose temporary files take about 90 MB succeeds with a temporary directory of 256 MiB, as it does at f550863. Needs root.
[ -n "${IS_IN_MOUNT_NAMESPACE:-}" ] || { unshare --mount true 2>/dev/null && IS_IN_MOUNT_NAMESPACE=1 exec unshare --mount "$0"; } \
  || { echo "requires a mount namespace"; exit 77; }
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE events (id INTEGER PRIMARY KEY, payload TEXT)" \
  "$(render_series 400000) INSERT INTO events SELECT i, printf('%0200d', i * 7919 % 1000003) FROM series"
size=256m
[ -z "${CONTROL:-}" ] || size=1g
mkdir small && mount -t tmpfs -o size=$size tmpfs small || fail_setup "cannot mount a tmpfs"
outcome=$(SQLITE_TMPDIR=$PWD/small try_migration a "CREATE TABLE payloads (payload TEXT PRIMARY KEY, event_count INTEGER);
  INSERT INTO payloads SELECT payload, count(*) FROM events GROUP BY payload")
umount small
assert_one_of "$outcome" ok
