#!/usr/bin/env bash
# After root has repaired another user's clone whose shared store was deleted, that user can still read it.
# CONTROL=1 lets the owner repair it, and so does a run without root.
. "$(dirname "$0")/../common.sh"
require_programs setpriv
chmod 755 . && cp "$binary" anabranch && mkdir user || fail_setup "cannot prepare the directory of the owner"
prefix=()
if [ $UID = 0 ] && chown 65534 user; then prefix=(setpriv --reuid=65534 --regid=65534 --clear-groups); fi
run_as_owner() { "${prefix[@]}" env HOME="$PWD/user" TMPDIR="$PWD/user" ./anabranch "$@"; }
run_as_owner init user/a --store user/store &&
  run_as_owner -C user/a sql "CREATE TABLE t (id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1)" --commit edit || fail_setup "user 65534 cannot write"
rm -r user/store
if [ -n "${CONTROL:-}" ]; then run_as_owner -C user/a verify --repair; else try_command user/a verify --repair || run_as_owner -C user/a verify --repair; fi
assert_one_of "$(run_as_owner -C user/a sql "SELECT id FROM t" --format csv | tail -n 1)" 1
