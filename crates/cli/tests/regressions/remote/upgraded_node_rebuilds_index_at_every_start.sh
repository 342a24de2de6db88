#!/usr/bin/env bash
# A node of f550863 should read its logs once after the upgrade.
# That release is expected beside the directory of ANABRANCH_RELEASED_BINARY. CONTROL=1 creates the data with the binary under test.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}/../../f550863/anabranch")
. "$(dirname "$0")/../common.sh"
require_idle_machine
current_binary=$binary
[ -n "${CONTROL:-}" ] || binary=$released_binary
[ -x "$binary" ] || { echo "requires $binary; run scripts/build-earlier-release f550863"; exit 77; }
initialize_cluster 1; set_node_limit checkpoint_entry_count 10; start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a
for index in {1..20}; do push_sql a "$(render_series 5000) INSERT INTO t SELECT $index * 5000 + i FROM series"; done
for index in {1..20}; do run_command a switch -c "b$index"; run_command a push; done
for index in {1..12}; do push_sql a "INSERT INTO t VALUES ($index)"; done
sleep 2
stop_nodes TERM 1
binary=$current_binary
set_node_limit checkpoint_entry_count 20000
start_cluster
sleep 2
stop_nodes TERM 1
start_cluster
# A start without a rebuild takes under 20 clock ticks of CPU time.
assert_ratio "clock ticks of the second start / 20" "$(awk '{ print $14 + $15 }' "/proc/${node_process_ids[1]}/stat")" 20 2
