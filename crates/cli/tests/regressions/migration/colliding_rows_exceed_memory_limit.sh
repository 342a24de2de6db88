#!/usr/bin/env bash
# A migration stays near its --memory-limit, also if many rows collide in one key.
. "$(dirname "$0")/../common.sh"
require_programs /usr/bin/time
create_local_database "CREATE TABLE events (id INTEGER PRIMARY KEY, kind INTEGER, payload TEXT)" \
  "$(render_series 1500000) INSERT INTO events SELECT i, $([ -n "${CONTROL:-}" ] && echo i || echo 0), printf('%0200d', i) FROM series"
write_migration a "CREATE TABLE samples (kind INTEGER PRIMARY KEY, payload TEXT); INSERT OR IGNORE INTO samples SELECT kind, payload FROM events"
peak_kib=$(measure_peak_kib a migrate --from a.migrations --priority normal --threads 2 --memory-limit 128M) || fail_setup "migrate failed"
assert_ratio "peak KiB / memory limit" "$peak_kib" $((128 * 1024)) 2
