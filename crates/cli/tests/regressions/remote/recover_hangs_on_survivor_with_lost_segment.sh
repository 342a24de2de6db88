#!/usr/bin/env bash
# `cluster recover` resumes the cluster, or fails with the reason, if the survivor with the newest log has lost a file of its store.
# CONTROL=1 keeps the files.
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
[ -n "${CONTROL:-}" ] || rm remote/node2/data/store/segments/*

start_nodes 1 2
sleep 3
timeout 30 "$binary" cluster recover --config remote/node1/config.toml --accept-data-loss
[ $? = 124 ] && outcome="no answer in 30 s" || outcome=answered
tail -n 1 node2.log
assert_one_of "$outcome" answered
