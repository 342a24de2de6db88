#!/usr/bin/env bash
# A backup whose manifest and chunks are intact restores, also if the one page of `store/control` is lost. That file has no data.
# CONTROL=1 leaves the file intact.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" a
run_command . backup "$cluster_url/a" backup
stop_nodes KILL 1
rm -r remote
initialize_cluster 1
start_cluster
[ -n "${CONTROL:-}" ] || dd if=/dev/zero of=backup/store/control bs=556 count=1 conv=notrunc status=none
assert_one_of "$(get_outcome . restore backup "$cluster_url/a"): $(query_remote "SELECT id FROM t")" "ok: 1"
