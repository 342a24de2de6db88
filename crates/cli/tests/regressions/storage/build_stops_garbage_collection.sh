#!/usr/bin/env bash
# A store that builds a staged version still collects the garbage of its compactions.
. "$(dirname "$0")/../common.sh"
measure_size() { du -sk store/segments | cut -f 1; }
is_building() { compgen -G "store/*/migration-*" >/dev/null; }
is_small() { run_command reader pull; commit_sql reader "UPDATE jobs SET cost = cost + 1 WHERE id = 1"; (($(measure_size) < 3 * live_size)); }

initialize_cluster 1
set_node_limit query_cpu_seconds 3600
start_cluster
create_database "CREATE TABLE jobs (id INTEGER PRIMARY KEY, cost INTEGER); CREATE TABLE notes (id INTEGER PRIMARY KEY, count INTEGER, body TEXT)" "" a writer
# The migration is instant in `a`, which lacks the rows. In the store it takes minutes, as a large rekey does.
apply_migration a "UPDATE jobs SET cost = length(replace(hex(zeroblob(cost)), '0', 'ab'))"
push_sql writer "$(render_series 20000) INSERT INTO jobs SELECT i, 2000000 FROM series;
  $(render_series 24000) INSERT INTO notes SELECT i, 0, hex(randomblob(1000)) FROM series"
run_command . clone "$cluster_url/a" reader --store store
run_command reader pull
initial_size=$(measure_size)
live_size=$initial_size
if [ -z "${CONTROL:-}" ]; then
  # The build needs its input, and the updates replace every note, so both copies are live.
  live_size=$((2 * initial_size))
  "$binary" -C a push --upgrade --stage >&2 &
  wait_until 30 is_building || fail_setup "the daemon does not build the version"
fi
# Each 20 MiB of deltas cause a compaction, which rewrites most leaves of `notes`.
for index in {1..120}; do
  push_sql writer "UPDATE notes SET count = count + 1 WHERE id % 40 = $((index % 40))"
  run_command reader pull
done
wait_until 20 is_small
[ -n "${CONTROL:-}" ] || is_building || fail_setup "the build has ended"
assert_ratio "KiB of the store / live KiB" "$(measure_size)" "$live_size" 3
run_command reader gc
[ -n "${CONTROL:-}" ] || is_building || fail_setup "the build has ended"
assert_ratio "KiB of the store after gc / KiB after the clone" "$(measure_size)" "$initial_size" 3
