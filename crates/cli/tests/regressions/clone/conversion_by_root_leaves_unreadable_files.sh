#!/usr/bin/env bash
# The owner of a clone of 0.1.0 can copy it and change its mode after root has converted it.
# CONTROL=1 converts it as the owner, and so does a run without root.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires ANABRANCH_RELEASED_BINARY"; exit 77; }
require_programs setpriv
cp "$released_binary" released && cp "$binary" current || fail_setup "cannot copy the binaries"
prefix=()
if [ $UID = 0 ] && chown -R 22001 .; then prefix=(setpriv --reuid 22001 --regid 22001 --clear-groups); fi
run_as_owner() { "${prefix[@]}" "$@"; }
run_as_owner ./released init a --store store || fail_setup "init failed"
if [ -n "${CONTROL:-}" ]; then run_as_owner ./current -C a status; else ./current -C a status; fi || fail_setup "status failed"
assert_one_of "chmod=$(run_as_owner chmod -R go-rwx a; echo $?) cp=$(run_as_owner cp -a a copy; echo $?)" "chmod=0 cp=0"
