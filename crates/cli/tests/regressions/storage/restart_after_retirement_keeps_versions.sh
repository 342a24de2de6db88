#!/usr/bin/env bash
# `remote retire-version` frees the space of those versions, also on a node that restarts soon afterwards.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, body TEXT)" "$(render_series 100000) INSERT INTO t SELECT i, hex(randomblob(100)) FROM series" a
# The collection that follows the import must precede the builds.
sleep 12
measure_store_kib() { du -sk remote/node1/data/store | cut -f 1; }
initial_kib=$(measure_store_kib)
for index in 1 2 3 4 5 6; do publish_migration a "UPDATE t SET body = body || '$index'"; done
sync_clones a a
run_command a remote retire-version 6
sleep 70
[ -n "${CONTROL:-}" ] || { stop_nodes TERM 1; start_cluster; }
row_id=0
is_released() { push_sql a "INSERT INTO t VALUES (-$((++row_id)), '')"; [ "$(measure_store_kib)" -le $((initial_kib * 3)) ] || { sleep 5; false; }; }
wait_until 240 is_released
assert_ratio "KiB of the node's store after the retirement / with one version" "$(measure_store_kib)" "$initial_kib" 3
