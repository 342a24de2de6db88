#!/usr/bin/env bash
# A node frees retired versions while a scrub is running. The slow rate stands for a large store, whose scrub takes hours.
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 1
set_node_limit checkpoint_entry_count 4
set_node_limit scrub_chunks_per_second "$([ -n "${CONTROL:-}" ] && echo 1000000 || echo 20)"
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, body TEXT)" "$(render_series 100000) INSERT INTO t SELECT i, hex(randomblob(100)) FROM series" a
measure_store_kib() { du -sk remote/node1/data/store | cut -f 1; }
initial_kib=$(measure_store_kib)
for index in 1 2 3 4 5 6; do publish_migration a "UPDATE t SET body = body || '$index'"; done
sync_clones a a
stop_nodes TERM 1
start_cluster
sleep 3
run_command a remote retire-version 6
for id in {1..9}; do push_sql a "INSERT INTO t VALUES (-$id, '')"; done
# A node collects 70 s after its start.
is_released() { [ "$(measure_store_kib)" -le $((initial_kib * 3)) ]; }
wait_until 90 is_released
assert_ratio "KiB of the node's store after the retirement / with one version" "$(measure_store_kib)" "$initial_kib" 3
