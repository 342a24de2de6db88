#!/usr/bin/env bash
# A clone into a store with an older mirror does not hold the entries since that mirror in memory.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, payload TEXT)" "$(render_series 1000) INSERT INTO t SELECT i, '' FROM series" a
[ -n "${CONTROL:-}" ] || run_command . clone "$cluster_url/a" older --store store
for index in {1..60}; do run_command a sql "UPDATE t SET payload = printf('%01000d', id + $index)" --commit edit --sync; done
for index in {1..260}; do run_command a sql "INSERT INTO t VALUES (-$index, '')" --commit edit --sync; done
publish_migration a "ALTER TABLE t ADD COLUMN note TEXT"
baseline_kib=$(measure_peak_kib . clone "$cluster_url/a" separate --store empty_store) || fail_setup "the clone into empty_store failed"
peak_kib=$(measure_peak_kib . clone "$cluster_url/a" newer --store store) || fail_setup "the clone into store failed"
assert_ratio "peak memory relative to a clone into an empty store" "$peak_kib" "$baseline_kib" 6
