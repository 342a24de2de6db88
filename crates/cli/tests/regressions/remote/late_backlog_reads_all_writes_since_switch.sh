#!/usr/bin/env bash
# The cost of delivering an offline backlog across a migration does not depend on the fleet's unrelated writes since the switch.
. "$(dirname "$0")/../common.sh"
require_idle_machine exclusive
export ANABRANCH_DAEMON=off
read_node_ticks() { awk '{ print $14 + $15 }' "/proc/${node_process_ids[1]}/stat"; }
measure_push_ticks() { local ticks=$(read_node_ticks); run_command "$1" push; echo $(($(read_node_ticks) - ticks)); }

create_database "CREATE TABLE events (id INTEGER PRIMARY KEY, kind TEXT); CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT)" "" a early tested
row_count=5100; [ -z "${CONTROL:-}" ] || row_count=4900
for part in 1 2; do
  commit_sql early "$(render_series $row_count) INSERT INTO events SELECT $part * 100000 + i, 'offline' FROM series"
  commit_sql tested "$(render_series $row_count) INSERT INTO events SELECT $part * 100000 + 50000 + i, 'offline' FROM series"
done
publish_migration a "ALTER TABLE events ADD COLUMN length INTEGER; UPDATE events SET length = length(kind)"
run_command early migrate
run_command tested migrate
early_ticks=$(measure_push_ticks early)
start_serve a
write_commits 1 1000 10 "$(render_series 1000) INSERT INTO notes SELECT {index} * 1000 + i, 'unrelated' FROM series"
stop_nodes TERM 1
start_cluster
assert_ratio "the node's CPU ticks for a backlog after 1,000,000 writes to another table / before them" \
  "$(measure_push_ticks tested)" "$early_ticks" 5 20
