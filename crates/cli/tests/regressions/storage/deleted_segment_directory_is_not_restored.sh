#!/usr/bin/env bash
# A sole voter whose directory of segments is deleted while it runs has all rows after a stop. CONTROL=1 deletes only the files in it.
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 1
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, body TEXT)" "$(render_series 100000) INSERT INTO t SELECT i, hex(randomblob(100)) FROM series" a
stop_nodes TERM 1
start_cluster
sync_clones a
store=remote/node1/data/store
if [ -n "${CONTROL:-}" ]; then rm $store/segments/*; else rm -r $store/segments; fi
sleep 10
stop_nodes TERM 1
start_nodes 1
assert_one_of "$(query_remote "SELECT count(*), sum(length(body)) FROM t")" "100000,20000000"
