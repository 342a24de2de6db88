#!/usr/bin/env bash
# A command that may not leave its low priority succeeds without a daemon, also if its parent ignores SIGCHLD.
# CONTROL=1 leaves SIGCHLD at its default.
. "$(dirname "$0")/../common.sh"
require_programs setpriv prlimit
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" publisher
run_in_process run_command . clone "$cluster_url/publisher" a --store store
prefix=(prlimit --nice=0 nice -n 10 env)
[ $UID != 0 ] || prefix=(setpriv --bounding-set -sys_nice --inh-caps -sys_nice "${prefix[@]}")
"${prefix[@]}" true || { echo "requires permission to drop CAP_SYS_NICE"; exit 77; }
[ -n "${CONTROL:-}" ] || prefix+=(--ignore-signal=CHLD)
"${prefix[@]}" "$binary" -C a sql "INSERT INTO t VALUES (2)" --commit edit --push
assert_one_of "exit status $?: $(query_remote "SELECT id FROM t" "$cluster_url/publisher")" "exit status 0: 1;2"
