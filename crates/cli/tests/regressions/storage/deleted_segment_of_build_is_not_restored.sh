#!/usr/bin/env bash
# A sole voter keeps its rows if a segment of a staged version is deleted while it runs. CONTROL=1 deletes nothing.
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 1
set_node_limit checkpoint_entry_count 50
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" other
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, body TEXT)" "$(render_series 100000) INSERT INTO t SELECT i, hex(randomblob(100)) FROM series" a
apply_migration a "UPDATE t SET body = body || 'x'"
segment_directory=remote/node1/data/store/segments
ls $segment_directory >initial_names
run_command a push --upgrade --stage
is_built() { grep -q 'built a schema version.*"version":2' node1.log; }
wait_until 60 is_built || fail_setup "the node has not built version 2"
name=$(ls -S $segment_directory | grep -vFf initial_names | head -n 1)
[ -n "${CONTROL:-}" ] || rm "$segment_directory/$name"
sleep 5
run_command a push --upgrade
# These pushes cause a checkpoint, after which a restart no longer repeats the build.
for id in {1..60}; do push_sql other "INSERT INTO t VALUES ($id)"; done
sleep 5
stop_nodes TERM 1
start_nodes 1
result=$(query_remote "SELECT count(*), sum(length(body)) FROM t")
grep -E 'WARN|ERROR|scrubbed|shutting|collected|built' node1.log | cut -c 1-260 | head -n 20
assert_one_of "$result" "100000,20100000"
