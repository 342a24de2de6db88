#!/usr/bin/env bash
# `switch` keeps uncommitted changes if the other branch is at the same commit, also beside a fetch daemon.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" "INSERT INTO t VALUES (1, 'a')" publisher
[ -z "${CONTROL:-}" ] || export ANABRANCH_DAEMON=off
run_command . clone "$cluster_url/publisher" a --store store
has_follower() { "$binary" -C a daemon status --json | jq -e '.branches[0]' >/dev/null; }
[ -n "${CONTROL:-}" ] || { wait_until 30 has_follower && sleep 1; } || fail_setup "no daemon follows the branch"
push_sql a "UPDATE t SET v = 'b'"
run_command a branch task
# The daemon compacts within two minutes. These commands do that at once.
run_command a daemon stop
run_command a fetch
run_command a daemon stop
run_command a gc
sync_clones a
run_command a sql "UPDATE t SET v = 'c'"
assert_one_of "$(get_outcome a switch task): $(query_rows a "SELECT v FROM t")" "ok: c"
