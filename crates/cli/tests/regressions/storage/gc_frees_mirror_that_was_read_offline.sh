#!/usr/bin/env bash
# A read of `origin/BRANCH` while the remote is unavailable keeps that branch's mirror, as any other read does.
# CONTROL=1 also reads the branch before the node stops.
. "$(dirname "$0")/../common.sh"
export ANABRANCH_DAEMON=off
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" publisher
for clone in a task; do run_command . clone "$cluster_url/publisher" $clone --store store; done
run_command task switch -c task
push_sql task "INSERT INTO t VALUES (2)"
rm -rf task
count_rows() { "$binary" -C a sql "SELECT count(*) FROM t" --as-of origin/task --retry-timeout 0s --format csv | tail -n +2 | tr -d '\r'; }
[ -z "${CONTROL:-}" ] || count_rows >&2
stop_nodes TERM 1
[ "$(count_rows)" = 2 ] || fail_setup "the store has no mirror of the branch task"
run_command a gc
assert_one_of "$(count_rows) rows" "2 rows"
