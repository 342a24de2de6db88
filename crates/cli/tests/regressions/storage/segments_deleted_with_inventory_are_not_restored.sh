#!/usr/bin/env bash
# A sole voter whose segments and inventory are deleted while it runs has all rows after a stop. CONTROL=1 keeps the inventory.
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 1
# The slow rate stands for a large store, whose scrub takes minutes.
set_node_limit scrub_chunks_per_second 20
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, body TEXT)" "$(render_series 100000) INSERT INTO t SELECT i, hex(randomblob(100)) FROM series" a
stop_nodes TERM 1
start_cluster
sync_clones a
store=remote/node1/data/store
[ -n "${CONTROL:-}" ] || rm $store/inventory
rm "$store/segments/$(ls -S $store/segments | head -n 1)"
sleep 3
stop_nodes TERM 1
start_nodes 1
assert_one_of "$(query_remote "SELECT count(*), sum(length(body)) FROM t")" "100000,20000000"
