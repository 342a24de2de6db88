#!/usr/bin/env bash
# A sole voter whose segments are deleted while it runs has all rows after a stop that follows at once.
# CONTROL=1 deletes nothing.
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 1
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, body TEXT)" "$(render_series 20000) INSERT INTO t SELECT i, hex(randomblob(100)) FROM series" a
stop_nodes TERM 1
start_cluster
sync_clones a
[ -n "${CONTROL:-}" ] || rm remote/node1/data/store/segments/*
stop_nodes TERM 1
start_nodes 1
assert_one_of "$(get_outcome . clone "$cluster_url/a" b): $(query_rows b "SELECT count(*) FROM t")" "ok: 20000"
