#!/usr/bin/env bash
# If the survivor with the newest log has lost its checkpoint, `cluster recover` names it. Without that node it resumes from the
# older log, and a clone delivers the later commits again.
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 5
set_node_limit checkpoint_entry_count 20
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a
for id in {1..40}; do push_sql a "INSERT INTO t VALUES ($id)"; done
sleep 1
stop_nodes KILL 1
for id in {41..80}; do push_sql a "INSERT INTO t VALUES ($id)"; done
sleep 1
stop_nodes KILL 2 3 4 5
rm remote/node2/data/store/segments/*

recover() { timeout 120 "$binary" cluster recover --config remote/node$1/config.toml --accept-data-loss; }
is_refused() { ! recover 2 2>message && grep "127.0.0.1:$((base_port + 2)) has the newest log, but cannot load its checkpoint" message; }
start_nodes 1 2
wait_until 30 is_refused || assert_one_of "$(<message)" "a refusal that names node 2"
stop_nodes KILL 2
wait_until 30 recover 1
assert_one_of "$(get_outcome a push --recover): $(query_remote "SELECT count(*) FROM t")" "ok: 80"
