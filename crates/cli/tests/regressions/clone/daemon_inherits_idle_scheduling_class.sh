#!/usr/bin/env bash
# A command in the idle scheduling classes leaves no daemon in them. It starts one in the default classes, or none.
# CONTROL=1 runs the command in the default classes.
. "$(dirname "$0")/../common.sh"
require_programs chrt ionice
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" publisher
[ -n "${CONTROL:-}" ] && prefix=() || prefix=(chrt --idle 0 ionice --class 3)
"${prefix[@]}" "$binary" clone "$cluster_url/publisher" a --store store || fail_setup "the clone failed"
sync_clones a
read_daemon_id() { daemon_id=$("$binary" -C a daemon status --json | jq -e .process_id); }
wait_until 30 read_daemon_id || fail_setup "no daemon runs"
assert_one_of "$({ chrt --pid "$daemon_id"; ionice --pid "$daemon_id"; } | grep -ci idle) idle classes" "0 idle classes"
